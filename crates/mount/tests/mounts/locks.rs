//! Applications' locks, across mounts.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::thread::{scope, sleep};
use std::time::Duration;

use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};

use crate::farm::Farm;
use crate::helper::Helper;
use crate::tools::{eventually, open_both, rounds, together};

fn bytes(kind: i32, start: i64, length: i64) -> libc::flock {
    libc::flock { l_type: kind as i16, l_whence: 0, l_start: start, l_len: length, l_pid: 0 }
}

pub fn a_total_kept_under_flock_is_exact() {
    let farm = Farm::start(3);
    fs::write(farm.path(0, "total"), [0; 8]).unwrap();
    let counts = together(6, |worker| {
        let add_one = |_: &u64| {
            let (file, mut total) = (open_both(farm.path(worker % 3, "total")), [0; 8]);
            file.lock().unwrap();
            file.read_exact_at(&mut total, 0).unwrap();
            file.write_all_at(&(u64::from_ne_bytes(total) + 1).to_ne_bytes(), 0).unwrap();
        };
        rounds(1).inspect(add_one).count() as u64
    });
    assert_eq!(fs::read(farm.path(0, "total")).unwrap(), counts.iter().sum::<u64>().to_ne_bytes());
}

pub fn closing_any_descriptor_drops_a_process_lock_at_once() {
    let farm = Farm::start(2);
    let [first, second] = [0, 1].map(|node| open_both(farm.path(node, "file")));
    let (wanted, mut found) = (bytes(libc::F_WRLCK, 10, 0), bytes(libc::F_RDLCK, 0, 11));
    fcntl(&first, FcntlArg::F_SETLK(&wanted)).unwrap();
    assert_eq!(fcntl(&second, FcntlArg::F_SETLK(&wanted)), Err(Errno::EAGAIN));
    fcntl(&second, FcntlArg::F_SETLK(&bytes(libc::F_WRLCK, 0, 10))).unwrap();
    fcntl(&second, FcntlArg::F_GETLK(&mut found)).unwrap();
    assert_eq!((found.l_type, found.l_start, found.l_len), (wanted.l_type, 10, 0));

    drop(File::open(farm.path(0, "file")).unwrap());
    fcntl(&second, FcntlArg::F_SETLK(&wanted)).unwrap();
}

/// A mapping keeps a description alive after its descriptor has been closed.
pub fn a_process_lock_ends_with_a_close_and_not_with_a_later_release() {
    let farm = Farm::start(2);
    let try_lock = |file: &File, kind| fcntl(file, FcntlArg::F_SETLK(&bytes(kind, 0, 0)));
    let is_free = |rival: &File| {
        try_lock(rival, libc::F_WRLCK).and_then(|_| try_lock(rival, libc::F_UNLCK)).is_ok()
    };
    fs::write(farm.path(1, "file"), "contents").unwrap();
    let rival = open_both(farm.path(1, "file"));
    let [reader, bystander] = [0, 0].map(|node| File::open(farm.path(node, "file")).unwrap());
    let mapping = memmap2::MmapOptions::new().map_raw_read_only(&reader).unwrap();
    try_lock(&reader, libc::F_RDLCK).unwrap();
    drop(reader);
    let was_freed_by_its_close = is_free(&rival);

    let writer = open_both(farm.path(0, "file"));
    try_lock(&writer, libc::F_WRLCK).unwrap();
    drop(mapping);
    // This comes to the node after the release.
    writer.sync_all().unwrap();
    sleep(Duration::from_millis(100));
    let was_lost = is_free(&rival);
    drop(bystander);
    assert_eq!((was_freed_by_its_close, was_lost, is_free(&rival)), (true, false, true));
}

pub fn a_wait_on_a_node_that_stops_gets_an_error_that_programs_know() {
    let mut farm = Farm::start(1);
    let [holder, waiter] = [0, 0].map(|node| open_both(farm.path(node, "file")));
    holder.lock().unwrap();
    scope(|scope| {
        let wait = scope.spawn(|| waiter.lock());
        sleep(Duration::from_millis(300));
        farm.stop();
        assert_eq!(wait.join().unwrap().unwrap_err().raw_os_error(), Some(libc::ENOTCONN));
    });
}

pub fn a_description_lock_lasts_until_its_last_descriptor_is_closed() {
    let farm = Farm::start(2);
    let [first, second] = [0, 1].map(|node| open_both(farm.path(node, "file")));
    let try_lock = |file: &File| fcntl(file, FcntlArg::F_OFD_SETLK(&bytes(libc::F_WRLCK, 0, 0)));
    try_lock(&first).unwrap();
    drop(first.try_clone().unwrap());
    assert_eq!(try_lock(&second), Err(Errno::EAGAIN));
    drop(first);
    eventually("the lock is free", || try_lock(&second).is_ok());
}

pub fn a_signal_ends_a_wait_and_leaves_no_lock() {
    let farm = Farm::start(2);
    let holder = open_both(farm.path(0, "file"));
    holder.lock().unwrap();
    let waiter =
        Command::new("flock").arg("--timeout=0.3").arg(farm.path(1, "file")).arg("true").status();
    assert_eq!(waiter.unwrap().code(), Some(1));
    holder.unlock().unwrap();
    holder.try_lock().unwrap();
}

/// Late in a long outage the supervisor fails calls that the daemon has yet to finish, or to see.
// needs: kind=waits seconds=26
pub fn calls_that_failed_in_an_outage_leave_no_lock_behind() {
    let farm = Farm::start(2);
    let [(awaited, closed), (their_awaited, their_closed)] = [0, 1]
        .map(|node| (open_both(farm.path(node, "awaited")), open_both(farm.path(node, "closed"))));
    let whole = bytes(libc::F_WRLCK, 0, 0);
    fcntl(&closed, FcntlArg::F_SETLK(&whole)).unwrap();
    their_awaited.lock().unwrap();
    scope(|scope| {
        let waiter = scope.spawn(|| awaited.lock());
        sleep(Duration::from_millis(200));
        farm.set_frozen(0, true);
        assert!(waiter.join().unwrap().is_err());
    });
    drop(closed.try_clone().unwrap());
    farm.set_frozen(0, false);
    eventually("the mount works again", || awaited.metadata().is_ok());
    their_awaited.unlock().unwrap();
    eventually("the failed wait holds nothing", || their_awaited.try_lock().is_ok());
    eventually("the close has unlocked", || {
        fcntl(&their_closed, FcntlArg::F_SETLK(&whole)).is_ok()
    });
}

pub fn a_fencing_ends_a_locks_holder_and_breaks_its_handle() {
    let farm = Farm::start(2);
    drop(open_both(farm.path(0, "file")));
    let by_description = Helper::start("flock", File::open(farm.path(0, "file")).unwrap());
    let [shared, plain] = [0, 0].map(|node| open_both(farm.path(node, "file")));
    let by_process = Helper::start("fcntl", shared.try_clone().unwrap());
    farm.set_frozen(0, true);
    sleep(Duration::from_millis(2500));
    let rival = open_both(farm.path(1, "file"));
    rival.write_all_at(b"new", 0).unwrap();
    farm.set_frozen(0, false);
    rival.lock().unwrap();
    assert_eq!(shared.write_at(b"old", 0).unwrap_err().raw_os_error(), Some(libc::EIO));
    assert_eq!(plain.read_at(&mut [0; 8], 0).unwrap(), 3);
    assert!(by_description.was_killed() && by_process.was_killed());
}
