//! A thread that has been answered, but gets no processor to take the answer in.

use std::fs::{self, File};
use std::process::Command;
use std::sync::Barrier;
use std::time::{Duration, Instant, UNIX_EPOCH};

use crate::farm::{Farm, Job, eventually, seconds};

const STARVATION: Duration = Duration::from_millis(700);

/// Of two threads that have called this, one runs only when the other sleeps.
fn share_one_processor() {
    let thread = nix::unistd::gettid().to_string();
    let status = procfs::process::Process::myself().unwrap().status().unwrap();
    let processor = status.cpus_allowed_list.unwrap()[0].0.to_string();
    Job::start(Command::new("taskset").args(["-pc", &processor, &thread])).succeeds();
    Job::start(Command::new("chrt").args(["-fp", "1", &thread])).succeeds();
}

#[test]
fn a_time_that_another_node_has_seen_is_seen_on_the_node_that_set_it() {
    let farm = Farm::start("--nodes 2");
    let file = File::create_new(farm.on(0, "touched")).unwrap();
    let is_touched = |seen: fs::Metadata| seen.modified().unwrap() == UNIX_EPOCH;
    let (ready, go) = (Barrier::new(3), Barrier::new(2));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            share_one_processor();
            ready.wait();
            std::thread::sleep(STARVATION / 10);
            assert!(!is_touched(file.metadata().unwrap()));
            go.wait();
            file.set_modified(UNIX_EPOCH).unwrap();
        });
        scope.spawn(|| {
            share_one_processor();
            ready.wait();
            go.wait();
            let start = Instant::now();
            while start.elapsed() < STARVATION {}
        });
        ready.wait();
        std::thread::sleep(STARVATION / 3);
        let is_seen = || is_touched(fs::metadata(farm.on(1, "touched")).unwrap());
        eventually("the other node sees the new time", seconds(10), is_seen);
        assert!(is_touched(file.metadata().unwrap()));
    });
    drop(file);
    farm.stop_and_check();
}

#[test]
fn a_name_that_another_node_has_seen_come_or_go_has_done_so_on_the_node_that_changed_it() {
    let farm = Farm::start("--nodes 2");
    for (directory, is_removed) in [("removing", true), ("creating", false)] {
        fs::create_dir(farm.on(0, directory)).unwrap();
        let [here, there] = [0, 1].map(|node| farm.on(node, directory).join("name"));
        if is_removed {
            File::create_new(&here).unwrap();
        }
        // A name earns its timeout with its age, and that of its directory's last change.
        assert_eq!(here.exists(), is_removed);
        std::thread::sleep(4 * STARVATION);
        let (ready, go) = (Barrier::new(3), Barrier::new(2));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                share_one_processor();
                ready.wait();
                std::thread::sleep(STARVATION / 10);
                assert_eq!(here.exists(), is_removed);
                go.wait();
                if is_removed { fs::remove_file(&here) } else { File::create(&here).map(drop) }
                    .unwrap();
            });
            scope.spawn(|| {
                share_one_processor();
                ready.wait();
                go.wait();
                let start = Instant::now();
                while start.elapsed() < STARVATION {}
            });
            ready.wait();
            std::thread::sleep(STARVATION / 3);
            eventually("the other node sees it", seconds(10), || there.exists() != is_removed);
            assert_ne!(here.exists(), is_removed);
        });
    }
    farm.stop_and_check();
}
