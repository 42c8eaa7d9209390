//! A thread that has been answered, but gets no processor to take the answer in.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::Barrier;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant, UNIX_EPOCH};

use nix::sys::resource::{UsageWho, getrusage};
use nix::unistd::Pid;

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

/// Moves a thread to the last processor, which the other tests here leave alone, with this policy.
fn crowd_in(thread: Pid, policy: &str) {
    let (thread, status) =
        (thread.to_string(), procfs::process::Process::myself().unwrap().status());
    let processor = status.unwrap().cpus_allowed_list.unwrap().last().unwrap().1.to_string();
    Job::start(Command::new("taskset").args(["-pc", &processor, &thread])).succeeds();
    Job::start(Command::new("chrt").args([policy, "-p", "0", &thread])).succeeds();
}

/// Each lookup keeps the directory locked until its thread has run again. No other node is involved,
/// so there is no recall whose delay would show that.
#[test]
// needs: seconds=8
fn lookups_that_get_no_processor_do_not_keep_others_out_of_a_directory() {
    const BUSY_THREADS: usize = 8;
    const STARVED_THREADS: usize = 16;
    let farm = Farm::start("--nodes 1");
    let (ready, is_over) =
        (Barrier::new(BUSY_THREADS + STARVED_THREADS + 1), AtomicBool::new(false));
    let (tell, threads) = std::sync::mpsc::channel();
    let made = std::thread::scope(|scope| {
        for index in 0..BUSY_THREADS + STARVED_THREADS {
            let (farm, ready, is_over, tell) = (&farm, &ready, &is_over, &tell);
            scope.spawn(move || {
                let is_starved = index >= BUSY_THREADS;
                tell.send((nix::unistd::gettid(), if is_starved { "--idle" } else { "--other" }))
                    .unwrap();
                ready.wait();
                for round in (0_u64..).take_while(|_| !is_over.load(SeqCst)) {
                    assert!(!(is_starved && farm.on(0, &format!("{index}-{round}")).exists()));
                }
            });
        }
        let all = threads.iter().take(BUSY_THREADS + STARVED_THREADS);
        all.for_each(|(thread, policy)| crowd_in(thread, policy));
        ready.wait();
        std::thread::sleep(STARVATION);
        let began = Instant::now();
        let rounds = (0..100).take_while(|_| began.elapsed() < seconds(20));
        let made = rounds.filter(|round| {
            std::thread::sleep(Duration::from_millis(10));
            fs::create_dir(farm.on(0, &format!("new-{round}"))).is_ok()
        });
        let made = made.count();
        is_over.store(true, SeqCst);
        made
    });
    assert_eq!(made, 100);
    farm.stop_and_check();
}

/// Threads that keep asking could otherwise take each page away before a fault has got it.
#[test]
fn a_stat_of_a_hot_file_leaves_its_pages_in_the_kernel() {
    const ROUNDS: i64 = 100;
    let farm = Farm::start("--nodes 2");
    fs::write(farm.on(0, "hot"), [0; 64 << 12]).unwrap();
    let open = |node| File::options().read(true).write(true).open(farm.on(node, "hot")).unwrap();
    let files = [0, 1].map(open);
    let mapping = memmap2::MmapOptions::new().map_raw(&files[0]).unwrap();
    mapping.advise(memmap2::Advice::Random).unwrap();
    let faults = || getrusage(UsageWho::RUSAGE_THREAD).unwrap().major_page_faults();
    let before = faults();
    for _ in 0..ROUNDS {
        files.iter().for_each(|file| file.write_all_at(&[1], 63 << 12).unwrap());
        assert_eq!(fs::metadata(farm.on(0, "hot")).unwrap().len(), 64 << 12);
        mapping.advise_range(memmap2::Advice::PopulateRead, 0, 4096).unwrap();
    }
    assert!(faults() - before < ROUNDS / 2, "{} faults", faults() - before);
    drop((mapping, files));
    farm.stop_and_check();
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
