//! Daemons that freeze, are fenced or die.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use nix::mount::{MntFlags, umount2};
use nix::sys::sendfile::sendfile;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::double::UNREACHABLE;
use crate::farm::Farm;
use crate::helper::Helper;
use crate::tools::{Mapping, PAGE, eventually, is_mounted, open_both, rounds, together};

const PAST_THE_LEASE: Duration = Duration::from_millis(2500);

pub fn stores_survive_a_freeze_that_is_not_fenced() {
    let farm = Farm::start(2);
    fs::write(farm.path(0, "file"), vec![0; 64 * PAGE]).unwrap();
    let mapping = Mapping::of(&open_both(farm.path(0, "file")));
    (0..64).for_each(|page| mapping.word(page * PAGE).store(7, SeqCst));
    farm.signal_all(Signal::SIGSTOP);
    sleep(PAST_THE_LEASE);
    scope(|scope| {
        let load = scope.spawn(|| mapping.word(63 * PAGE).load(SeqCst));
        sleep(Duration::from_millis(200));
        let answered_without_a_lease = load.is_finished();
        farm.signal_all(Signal::SIGCONT);
        assert!(!answered_without_a_lease);
        assert_eq!(load.join().unwrap(), 7);
    });
    mapping.sync().unwrap();
    let seen = fs::read(farm.path(1, "file")).unwrap();
    assert!(seen.chunks(PAGE).all(|page| page[..8] == 7u64.to_ne_bytes()));
}

pub fn purging_many_dirty_pages_takes_few_threads() {
    const PAGES: usize = 16_384;
    let farm = Farm::start(1);
    let file = open_both(farm.path(0, "file"));
    file.set_len((PAGES * PAGE) as u64).unwrap();
    let mapping = Mapping::of(&file);
    (0..PAGES).for_each(|page| mapping.word(page * PAGE).store(7, SeqCst));
    farm.signal_all(Signal::SIGSTOP);
    sleep(2 * PAST_THE_LEASE);
    let threads = farm.supervisor_threads();
    farm.signal_all(Signal::SIGCONT);
    assert!((2..200).contains(&threads), "{threads} threads");
    assert!((0..PAGES).all(|page| mapping.word(page * PAGE).load(SeqCst) == 7));
}

pub fn a_fenced_node_shows_nothing_old_and_writes_nothing_late() {
    let farm = Farm::start(2);
    for name in ["clean", "dirty"] {
        fs::write(farm.path(1, name), [0; PAGE]).unwrap();
    }
    let dirty = open_both(farm.path(0, "dirty"));
    let storer = Helper::start("store", dirty.try_clone().unwrap());
    let clean = Mapping::of(&open_both(farm.path(0, "clean")));
    assert_eq!(clean.word(0).load(SeqCst), 0);

    farm.set_frozen(0, true);
    sleep(PAST_THE_LEASE);
    for name in ["clean", "dirty"] {
        open_both(farm.path(1, name)).write_all_at(&2u64.to_ne_bytes(), 0).unwrap();
    }
    scope(|scope| {
        let load = scope.spawn(|| clean.word(0).load(SeqCst));
        sleep(Duration::from_millis(200));
        farm.set_frozen(0, false);
        assert_eq!(load.join().unwrap(), 2);
    });
    clean.sync().unwrap();
    assert!(storer.was_killed());
    // Processes can share a handle, so one error would reach only one of them.
    for _ in 0..2 {
        assert_eq!(dirty.sync_all().unwrap_err().raw_os_error(), Some(libc::EIO));
    }
    for node in [0, 1] {
        assert_eq!(fs::read(farm.path(node, "dirty")).unwrap()[..8], 2u64.to_ne_bytes());
    }
}

// needs: kind=waits seconds=26
pub fn calls_on_a_frozen_daemon_end_in_time_even_when_queued_behind_each_other() {
    let farm = Farm::start(1);
    fs::create_dir(farm.path(0, "folder")).unwrap();
    farm.signal_all(Signal::SIGSTOP);
    let started = Instant::now();
    let outcomes = together(4, |index| File::create(farm.path(0, &format!("folder/{index}"))));
    assert!(started.elapsed() < Duration::from_secs(30));
    assert!(outcomes.iter().all(Result::is_err));
    farm.signal_all(Signal::SIGCONT);
    eventually("the mount works again", || File::create(farm.path(0, "folder/later")).is_ok());
}

// needs: kind=waits seconds=33
pub fn a_call_ends_in_time_though_it_is_several_slow_requests_or_queues_behind_others() {
    let farm = Farm::start(3);
    fs::create_dir(farm.path(0, "folder")).unwrap();
    let names = (0..5).map(|index| format!("contested-{index}"));
    let winding_path: String = names.clone().map(|name| name + "/../").collect();
    names.for_each(|name| fs::create_dir(farm.path(0, &name)).unwrap());
    let started = Instant::now();
    let outcomes = together(7, |index| {
        let outcome = match index {
            // Each holds the directory's kernel lock for one slow lookup.
            0..5 => fs::create_dir(farm.path(0, &format!("folder/contested-{index}"))),
            5 => fs::metadata(farm.path(1, &winding_path)).map(drop),
            // Calls that follow each other do not add up.
            _ => (0..4).try_for_each(|_| File::open(farm.path(2, "contested-0")).map(drop)),
        };
        (outcome.is_ok(), started.elapsed() < Duration::from_secs(30))
    });
    let count = |outcome| outcomes[..5].iter().filter(|&&other| other == outcome).count();
    assert_eq!((count((true, true)), count((false, true))), (3, 2), "{outcomes:?}");
    assert_eq!(outcomes[5..], [(false, true), (true, false)]);
}

// needs: kind=waits seconds=26
pub fn a_call_that_is_old_already_when_its_daemon_freezes_ends_in_time() {
    let farm = Farm::start(1);
    let names = ["contested-0", "contested-1"];
    names.iter().for_each(|name| fs::create_dir(farm.path(0, name)).unwrap());
    let started = Instant::now();
    scope(|scope| {
        scope.spawn(|| {
            sleep(Duration::from_secs(12));
            farm.signal_all(Signal::SIGSTOP);
        });
        assert!(fs::metadata(farm.path(0, &names.join("/../"))).is_err());
    });
    let waited = started.elapsed();
    farm.signal_all(Signal::SIGCONT);
    assert!(waited < Duration::from_secs(30), "it took {waited:?}");
}

pub fn a_dead_daemon_leaves_only_errors_and_no_cached_page() {
    let farm = Farm::start(1);
    fs::write(farm.path(0, "file"), [1; PAGE]).unwrap();
    let (file, sink) =
        (File::open(farm.path(0, "file")).unwrap(), File::create("/dev/null").unwrap());
    assert_eq!(sendfile(&sink, &file, Some(&mut 0), 1), Ok(1));
    farm.signal_all(Signal::SIGKILL);
    eventually("calls fail", || {
        let failure = fs::read_dir(farm.root(0)).err();
        failure.is_some_and(|error| error.kind() == ErrorKind::NotConnected)
            && sendfile(&sink, &file, Some(&mut 0), 1).is_err()
    });
    drop(file);
    sleep(Duration::from_secs(1));
    assert!(is_mounted(&farm.root(0)));
    assert_eq!(File::create(farm.path(0, "new")).unwrap_err().kind(), ErrorKind::NotConnected);
    umount2(&farm.root(0), MntFlags::MNT_DETACH).unwrap();
}

/// The test plays a supervisor that has the calls sent again, and reads none before it hands back.
pub fn an_append_that_is_sent_again_as_the_mount_is_handed_back_is_done_once() {
    let farm = Farm::start(1);
    let mut log = File::options().append(true).create(true).open(farm.path(0, "log")).unwrap();
    let resend = [&16u32.to_ne_bytes()[..], &7i32.to_ne_bytes(), &[0; 8]].concat();
    scope(|scope| {
        scope.spawn(|| log.write(b"slower"));
        sleep(Duration::from_millis(300));
        // Kernels before 6.9 refuse, and then nothing is sent twice.
        let _unsupported = farm.device().write(&resend);
    });
    sleep(Duration::from_secs(1));
    assert_eq!(fs::read(farm.path(0, "log")).unwrap(), b"slower");
}

pub fn killing_a_daemon_with_its_supervisor_during_a_recall_leaves_no_call_stuck() {
    let farm = Farm::start(1);
    fs::write(farm.path(0, "cached"), [1; PAGE]).unwrap();
    fs::write(farm.path(0, "awaited"), UNREACHABLE).unwrap();
    let [cached, awaited] =
        ["cached", "awaited"].map(|name| File::open(farm.path(0, name)).unwrap());
    let sink = File::create("/dev/null").unwrap();
    assert_eq!(sendfile(&sink, &cached, Some(&mut 0), 1), Ok(1));
    // A recall meets a page with an unanswered read only in a race, so the test sends one itself.
    // It keeps the device open just as a thread of the daemon would.
    let (mut device, node) = (farm.device(), awaited.metadata().unwrap().ino());
    let header = [40u32.to_ne_bytes(), 2u32.to_ne_bytes()].concat();
    let recall = [&header[..], &[0; 8], &node.to_ne_bytes(), &[0; 16]].concat();
    let reader = std::thread::spawn(move || awaited.read_at(&mut [0], 0));
    sleep(Duration::from_millis(300));
    let notifier = std::thread::spawn(move || device.write(&recall).map(drop));
    sleep(Duration::from_millis(300));
    assert!(!reader.is_finished() && !notifier.is_finished());

    let supervisor = Pid::from_raw(farm.supervisors()[0]);
    farm.signal_all(Signal::SIGSTOP);
    kill(supervisor, Signal::SIGKILL).unwrap();
    farm.signal_all(Signal::SIGKILL);
    let has_ended = rounds(10).any(|_| {
        sleep(Duration::from_millis(10));
        reader.is_finished() && notifier.is_finished() && fs::read_dir(farm.root(0)).is_err()
    });
    let is_purged =
        has_ended && rounds(5).any(|_| sendfile(&sink, &cached, Some(&mut 0), 1).is_err());
    umount2(&farm.root(0), MntFlags::MNT_FORCE | MntFlags::MNT_DETACH).unwrap();
    assert!(has_ended && is_purged, "ended: {has_ended}, purged: {is_purged}");
}
