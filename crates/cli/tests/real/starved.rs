//! A thread that has been answered, but gets no processor to take the answer in.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::Barrier;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant, UNIX_EPOCH};

use nix::sys::resource::{UsageWho, getrusage};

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

/// Counts faults and not time, so a busy machine makes it no stricter.
#[test]
fn a_load_across_two_pages_gets_both_though_another_node_keeps_rewriting_them() {
    for policy in ["defer", "bounce"] {
        let farm = Farm::start(&format!("--nodes 2 --hot-policy {policy}"));
        fs::write(farm.on(0, "pair"), [0; 8192]).unwrap();
        let writer = File::options().write(true).open(farm.on(0, "pair")).unwrap();
        let reader = File::open(farm.on(1, "pair")).unwrap();
        let mapping = memmap2::MmapOptions::new().map_raw_read_only(&reader).unwrap();
        // As the kernel ends up doing by itself, once enough of its guesses have been in vain.
        mapping.advise(memmap2::Advice::Random).unwrap();
        let faults = || getrusage(UsageWho::RUSAGE_THREAD).unwrap().major_page_faults();
        let is_over = AtomicBool::new(false);
        let most_faults = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(SeqCst) {
                    writer.write_all_at(&[1; 8192], 0).unwrap();
                }
            });
            let (start, mut most) = (Instant::now(), 0);
            while start.elapsed() < seconds(3) {
                std::thread::sleep(Duration::from_millis(10));
                let before = faults();
                #[expect(
                    unsafe_code,
                    reason = "it must be one instruction, on memory that changes"
                )]
                // SAFETY: both pages are mapped, and any bytes are a number.
                let word = unsafe { mapping.as_ptr().add(4092).cast::<u64>().read_unaligned() };
                std::hint::black_box(word);
                most = most.max(faults() - before);
            }
            is_over.store(true, SeqCst);
            most
        });
        assert!((2..=20).contains(&most_faults), "one load took {most_faults} faults ({policy})");
        drop((mapping, reader, writer));
        farm.stop_and_check();
    }
}
