//! Names that another node changes in the middle of a call, or behind the kernel's back.

use std::collections::HashSet;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Barrier;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use nix::fcntl::{AT_FDCWD, FallocateFlags, OFlag, RenameFlags, fallocate, renameat2};
use nix::sys::stat::Mode;
use nix::sys::statvfs::statvfs;
use rustix::fs::inotify;

use crate::farm::{Farm, eventually, seconds};
use crate::permissions::as_user;
use crate::sizes::Mapping;

/// Runs two calls at once. Each round shifts one against the other by a different amount.
fn race<T: Send, U>(
    round: u64,
    one: impl FnOnce() -> T + Send,
    other: impl FnOnce() -> U,
) -> (T, U) {
    let start = Barrier::new(2);
    scope(|scope| {
        let one = scope.spawn(|| {
            start.wait();
            sleep(Duration::from_micros(round * 131 % 500));
            one()
        });
        start.wait();
        sleep(Duration::from_micros(round * 617 % 2000));
        let other = other();
        (one.join().unwrap(), other)
    })
}

fn rounds(duration: Duration) -> impl Iterator<Item = u64> {
    let end = Instant::now() + duration;
    (0..).take_while(move |&round| round < 20 || Instant::now() < end)
}

fn touch(path: impl AsRef<Path>) -> io::Result<()> {
    File::create_new(path).map(drop)
}

/// A path that starts at an open file, as one that is relative to a working directory does.
fn through(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

/// The cases share a cluster, and each has a directory on it, given by node.
fn side_by_side(cases: &[fn(&[PathBuf])]) {
    let farm = Farm::start("--nodes 3");
    scope(|scope| {
        for (number, case) in cases.iter().enumerate() {
            let homes = [0, 1, 2].map(|node| farm.on(node, &format!("case-{number}")));
            fs::create_dir(&homes[0]).unwrap();
            scope.spawn(move || case(&homes));
        }
    });
    farm.stop_and_check();
}

#[test]
fn a_call_acts_on_what_its_names_stand_for_when_it_takes_effect() {
    side_by_side(&[
        one_of_two_renames_wins,
        a_directory_that_escapes_removal_stays_alive,
        a_file_that_is_replaced_unawares_loses_its_link,
        a_file_can_be_linked_after_losing_another_name,
        a_file_that_is_being_written_can_be_linked_after_losing_another_name,
    ]);
}

#[test]
fn a_rename_that_keeps_meeting_others_gets_the_right_answer() {
    side_by_side(&[
        a_forbidden_exchange_never_succeeds,
        opposite_exchanges_of_directories_all_succeed,
        the_sticky_bit_is_judged_before_the_types,
    ]);
}

#[test]
fn the_kernel_follows_what_other_nodes_do_to_directories() {
    side_by_side(&[
        a_directory_in_use_has_its_new_parent,
        paths_lead_through_directories_that_have_just_moved,
        what_has_been_freed_can_still_be_examined,
        a_hot_directory_has_a_new_time_after_every_change,
        a_directory_keeps_its_path_when_a_walk_races_with_its_rename,
        a_directory_always_has_a_path_while_walks_race_with_its_renames,
        exchanged_directories_always_have_a_path,
        a_directory_has_no_path_once_its_removal_has_returned,
        a_removed_directory_has_the_parent_that_it_had_last,
        what_is_held_without_being_open_outlives_its_removal,
    ]);
}

fn one_of_two_renames_wins(on: &[PathBuf]) {
    for round in rounds(seconds(4)) {
        let (job, claimed) = (format!("job-{round}"), format!("claimed-{round}"));
        let make = if round / 2 % 2 == 0 { touch } else { fs::create_dir };
        make(on[round as usize % 2].join(&job)).unwrap();
        let flags = [RenameFlags::empty(), RenameFlags::RENAME_NOREPLACE][round as usize / 4 % 2];
        let claim =
            |on: &Path| renameat2(AT_FDCWD, &on.join(&job), AT_FDCWD, &on.join(&claimed), flags);
        let (one, other) = race(round, || claim(&on[0]), || claim(&on[1]));
        let lost = Err(nix::errno::Errno::ENOENT);
        assert!([(Ok(()), lost), (lost, Ok(()))].contains(&(one, other)), "{one:?} and {other:?}");
    }
}

fn exchange(on: &Path, one: &str, other: &str) -> nix::Result<()> {
    renameat2(AT_FDCWD, &on.join(one), AT_FDCWD, &on.join(other), RenameFlags::RENAME_EXCHANGE)
}

/// The kernel grants it by itself if it finds one inode under both names. The file has a dirty page,
/// which the caller's own thread may write back between its two lookups.
fn a_forbidden_exchange_never_succeeds(on: &[PathBuf]) {
    fs::set_permissions(&on[0], Permissions::from_mode(0o1777)).unwrap();
    fs::create_dir(on[0].join("other")).unwrap();
    fs::write(on[0].join("frame"), [0; 100]).unwrap();
    let frame = File::options().read(true).write(true).open(on[0].join("frame")).unwrap();
    let (mapping, home) = (Mapping::of(&frame), File::open(&on[0]).unwrap());
    scope(|scope| {
        scope.spawn(|| {
            for round in rounds(seconds(5)) {
                mapping.store(0, &round.to_ne_bytes());
                sleep(Duration::from_micros(100));
            }
        });
        scope
            .spawn(|| rounds(seconds(5)).for_each(|_| exchange(&on[1], "frame", "other").unwrap()));
        let flags = RenameFlags::RENAME_EXCHANGE;
        let attempt = |_| renameat2(&home, "frame", &home, "other", flags);
        let answers: HashSet<_> = as_user(|| {
            rounds(seconds(5)).map(attempt).map(|answer| format!("{answer:?}")).collect()
        });
        assert_eq!(Vec::from_iter(answers), ["Err(EPERM)"]);
    });
}

/// Nearly every one of these must start over, and the kernel allows that only once.
fn opposite_exchanges_of_directories_all_succeed(on: &[PathBuf]) {
    let names = ["left/shot", "right/shot", "left/take"];
    names.iter().for_each(|name| fs::create_dir_all(on[0].join(name)).unwrap());
    scope(|scope| {
        for racer in 0..6 {
            let (one, other) = (names[racer % 3], names[(racer + 1 + racer / 3) % 3]);
            let race = move |_| exchange(&on[racer / 2], one, other).unwrap();
            scope.spawn(move || rounds(seconds(5)).for_each(race));
        }
    });
}

/// The kernel finds the new name free, so the verdict on the directory that appears there is ours.
fn the_sticky_bit_is_judged_before_the_types(on: &[PathBuf]) {
    fs::set_permissions(&on[0], Permissions::from_mode(0o1777)).unwrap();
    let (home, taken) = (File::open(&on[0]).unwrap(), on[1].join("taken"));
    let rename = |from: &str, to: &str| renameat2(&home, from, &home, to, RenameFlags::empty());
    scope(|scope| {
        scope.spawn(|| {
            for _ in rounds(seconds(5)) {
                _ = fs::create_dir(&taken).and_then(|()| fs::remove_dir(&taken));
            }
        });
        as_user(|| {
            nix::fcntl::openat(&home, "mine", OFlag::O_CREAT, Mode::S_IRWXU).unwrap();
            for _ in rounds(seconds(5)) {
                match rename("mine", "taken") {
                    Ok(()) => rename("taken", "mine").unwrap(),
                    Err(error) => assert_eq!(error, nix::errno::Errno::EPERM),
                }
            }
        });
    });
}

fn a_directory_that_escapes_removal_stays_alive(on: &[PathBuf]) {
    for round in rounds(seconds(4)) {
        let at = |node: usize, name: &str| on[node].join(format!("{name}-{round}"));
        ["old", "new"].into_iter().for_each(|name| fs::create_dir(at(0, name)).unwrap());
        let in_use = File::open(at(0, "old")).unwrap();
        let rescue = || fs::rename(at(1, "old"), at(1, "kept")).unwrap();
        race(round, rescue, || fs::rename(at(0, "new"), at(0, "old")).unwrap());
        if fs::metadata(at(1, "kept")).unwrap().ino() == in_use.metadata().unwrap().ino() {
            touch(at(0, "kept").join("frame")).unwrap();
        }
    }
}

fn a_file_that_is_replaced_unawares_loses_its_link(on: &[PathBuf]) {
    for round in rounds(seconds(4)) {
        let at = |node: usize, name: &str| on[node].join(format!("{name}-{round}"));
        ["ours", "theirs", "target"].into_iter().for_each(|name| touch(at(0, name)).unwrap());
        let theirs = File::open(at(0, "theirs")).unwrap();
        let replace = |node, name| fs::rename(at(node, name), at(node, "target")).unwrap();
        while_examining(&theirs, || race(round, || replace(1, "theirs"), || replace(0, "ours")));
        let seen = theirs.metadata().unwrap();
        let has_a_name = fs::metadata(at(1, "target")).unwrap().ino() == seen.ino();
        assert_eq!(seen.nlink(), u64::from(has_a_name));
    }
}

fn a_file_can_be_linked_after_losing_another_name(on: &[PathBuf]) {
    let at = |node: usize, name: &str| on[node].join(name);
    touch(at(0, "first")).unwrap();
    let file = File::open(at(0, "first")).unwrap();
    for _ in rounds(seconds(4)) {
        fs::hard_link(at(0, "first"), at(0, "second")).unwrap();
        while_examining(&file, || fs::remove_file(at(0, "second")).unwrap());
    }
}

/// Each write that ends makes the kernel drop the attributes that are on their way to it.
fn a_file_that_is_being_written_can_be_linked_after_losing_another_name(on: &[PathBuf]) {
    let (first, second) = (on[0].join("first"), on[0].join("second"));
    let mut file = File::options().create_new(true).append(true).open(&first).unwrap();
    scope(|scope| {
        scope.spawn(move || {
            for _ in rounds(seconds(4)) {
                file.write_all(b".").unwrap();
                sleep(Duration::from_micros(100));
            }
        });
        for _ in rounds(seconds(4)) {
            // This kernel does not hear of the new link, and so counts down from one.
            fs::hard_link(on[1].join("first"), on[1].join("second")).unwrap();
            fs::remove_file(&second).unwrap();
            fs::hard_link(&first, &second).unwrap();
            fs::remove_file(&second).unwrap();
        }
    });
}

fn while_examining<T>(file: &File, work: impl FnOnce() -> T) {
    while_repeating(|| _ = file.metadata().unwrap(), work);
}

fn while_repeating<T>(step: impl Fn() + Sync, work: impl FnOnce() -> T) {
    /// Ends the other thread even if the work panics.
    struct Done<'a>(&'a AtomicBool);
    impl Drop for Done<'_> {
        fn drop(&mut self) {
            self.0.store(true, SeqCst);
        }
    }
    let is_done = AtomicBool::new(false);
    scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(SeqCst) {
                step();
                sleep(Duration::from_micros(20));
            }
        });
        let _done = Done(&is_done);
        work();
    });
}

fn a_directory_in_use_has_its_new_parent(on: &[PathBuf]) {
    let make = |path: &str| fs::create_dir_all(on[0].join(path)).unwrap();
    let mv = |from: &str, to: &str| fs::rename(on[1].join(from), on[1].join(to)).unwrap();
    make("draft/shot");
    let shot = File::open(on[0].join("draft/shot")).unwrap();
    // The new parent is one that this node has never seen.
    fs::create_dir_all(on[1].join("final/cut")).unwrap();
    mv("draft/shot", "final/cut/shot");
    let parent = fs::metadata(through(&shot).join("..")).unwrap();
    assert_eq!(parent.ino(), fs::metadata(on[1].join("final/cut")).unwrap().ino());

    // Like `getcwd`, this asks the file system nothing.
    mv("final", "done");
    let is_shown = || fs::read_link(through(&shot)).unwrap() == on[0].join("done/cut/shot");
    eventually("the kernel has the new path", seconds(20), is_shown);

    make("outer/inner");
    let inner = File::open(on[0].join("outer/inner")).unwrap();
    mv("outer/inner", "inner");
    mv("outer", "inner/outer");
    assert!(fs::metadata(through(&inner).join("outer")).unwrap().is_dir());

    // This rename holds the very lock that its lookup would need to move the directory.
    make("first/moving");
    ["second", "third"].into_iter().for_each(make);
    mv("first/moving", "second/moving");
    fs::rename(on[0].join("second/moving"), on[0].join("third/moving")).unwrap();
}

fn a_directory_keeps_its_path_when_a_walk_races_with_its_rename(on: &[PathBuf]) {
    for round in rounds(seconds(3)) {
        let [old, new] = ["old", "new"].map(|name| on[0].join(format!("{name}-{round}")));
        // Made elsewhere, so that the rename has locks to wait for.
        fs::create_dir(on[1].join(old.file_name().unwrap())).unwrap();
        let in_use = File::open(&old).unwrap();
        let walk = || while old.exists() {};
        race(round, walk, || fs::rename(&old, &new).unwrap());
        // Like `getcwd`, this asks the file system nothing.
        let is_shown = || fs::read_link(through(&in_use)).unwrap() == new;
        eventually("the kernel has the new path", seconds(20), is_shown);
    }
}

/// Like `getcwd`, this asks the file system nothing.
fn path_of(file: &File) -> PathBuf {
    fs::read_link(through(file)).unwrap()
}

fn hold(path: impl AsRef<Path>) -> File {
    File::options().read(true).custom_flags(libc::O_PATH).open(path).unwrap()
}

fn a_directory_always_has_a_path_while_walks_race_with_its_renames(on: &[PathBuf]) {
    let names = ["a/one", "a/two", "b/three"];
    ["a/one", "b"].into_iter().for_each(|name| fs::create_dir_all(on[1].join(name)).unwrap());
    let (in_use, paths) = (hold(on[0].join(names[0])), names.map(|name| on[0].join(name)));
    let watch = || {
        let path = path_of(&in_use);
        assert!(paths.contains(&path), "{path:?}");
    };
    let walk = || paths.iter().for_each(|path| _ = path.exists());
    let rename = || {
        for round in rounds(seconds(3)).map(|round| round as usize) {
            let [from, to] = [round, round + 1].map(|it| on[round % 2].join(names[it % 3]));
            fs::rename(from, to).unwrap();
            let has_followed = || path_of(&in_use) == paths[(round + 1) % 3];
            eventually("the kernel has the new path", seconds(20), has_followed);
        }
    };
    while_repeating(watch, || while_repeating(walk, rename));
}

fn exchanged_directories_always_have_a_path(on: &[PathBuf]) {
    let names = ["a/one", "b/two"];
    names.into_iter().for_each(|name| fs::create_dir_all(on[1].join(name)).unwrap());
    let paths = names.map(|name| on[0].join(name));
    let in_use = paths.each_ref().map(hold);
    let watch = || {
        in_use.iter().map(path_of).for_each(|path| assert!(paths.contains(&path), "{path:?}"));
    };
    while_repeating(watch, || {
        for round in rounds(seconds(3)) {
            let [one, two] = names.map(|name| on[1].join(name));
            renameat2(AT_FDCWD, &one, AT_FDCWD, &two, RenameFlags::RENAME_EXCHANGE).unwrap();
            let has_followed = || path_of(&in_use[0]) == paths[1 - round as usize % 2];
            eventually("the kernel has the new path", seconds(20), has_followed);
        }
    });
}

fn a_directory_has_no_path_once_its_removal_has_returned(on: &[PathBuf]) {
    let at = |node: usize, name: &str| on[node].join(name);
    for round in rounds(seconds(3)) {
        fs::create_dir_all(at(round as usize % 3, "old")).unwrap();
        let in_use = hold(at(0, "old"));
        if round % 2 == 0 {
            fs::remove_dir(at(1, "old")).unwrap();
        } else {
            fs::create_dir(at(1, "new")).unwrap();
            fs::rename(at(1, "new"), at(1, "old")).unwrap();
        }
        assert_eq!(path_of(&in_use), at(0, "old (deleted)"));
    }
}

fn a_removed_directory_has_the_parent_that_it_had_last(on: &[PathBuf]) {
    ["from", "to"].into_iter().for_each(|name| fs::create_dir(on[1].join(name)).unwrap());
    let parent = fs::metadata(on[1].join("to")).unwrap().ino();
    for _ in rounds(seconds(3)) {
        fs::create_dir(on[1].join("from/shot")).unwrap();
        let in_use = hold(on[0].join("from/shot"));
        fs::rename(on[1].join("from/shot"), on[1].join("to/shot")).unwrap();
        let has_followed = path_of(&in_use) == on[0].join("to/shot");
        fs::remove_dir(on[1].join("to/shot")).unwrap();
        match fs::metadata(through(&in_use).join("..")) {
            Err(error) if !has_followed => assert_eq!(error.raw_os_error(), Some(libc::ENOENT)),
            found => assert_eq!(found.unwrap().ino(), parent),
        }
    }
}

fn what_is_held_without_being_open_outlives_its_removal(on: &[PathBuf]) {
    const BYTES: u64 = 256 << 20;
    fs::write(on[1].join("file"), "frame").unwrap();
    let large = File::options().write(true).open(on[1].join("file")).unwrap();
    fallocate(large, FallocateFlags::FALLOC_FL_KEEP_SIZE, 0, BYTES as i64).unwrap();
    fs::write(on[0].join("own"), "frame").unwrap();
    fs::create_dir(on[1].join("directory")).unwrap();
    let all = ["file", "own", "directory"].map(|name| hold(on[0].join(name)));
    // This kernel only caches and watches it, which must not keep it from being freed.
    let watcher = inotify::init(inotify::CreateFlags::CLOEXEC).unwrap();
    inotify::add_watch(&watcher, on[2].join("file"), inotify::WatchFlags::MODIFY).unwrap();
    for name in ["file", "own", "directory"] {
        let path = on[usize::from(name != "own")].join(name);
        fs::set_permissions(&path, Permissions::from_mode(0o700)).unwrap();
        fs::remove_file(&path).or_else(|_| fs::remove_dir(&path)).unwrap();
    }
    // Long enough for them to be freed, if nothing kept them.
    sleep(seconds(3));
    for held in &all {
        let seen = held.metadata().unwrap();
        assert_eq!((seen.mode() & 0o777, seen.nlink()), (0o700, 0));
        assert!(seen.is_dir() || fs::read(through(held)).unwrap() == b"frame");
    }
    let free = || statvfs(&on[2]).map(|it| it.blocks_free() * it.fragment_size()).unwrap();
    let before = free();
    drop(all);
    eventually("the space has come back", seconds(30), || free() > before + BYTES / 2);
}

fn paths_lead_through_directories_that_have_just_moved(on: &[PathBuf]) {
    ["from", "to"].into_iter().for_each(|name| fs::create_dir(on[0].join(name)).unwrap());
    scope(|scope| {
        for worker in 0..4 {
            let (here, there) = (&on[worker % 2], &on[1 - worker % 2]);
            scope.spawn(move || {
                for round in rounds(seconds(3)) {
                    let [from, to] = ["from", "to"].map(|it| format!("{it}/{worker}-{round}"));
                    fs::create_dir(here.join(&from)).unwrap();
                    touch(here.join(&from).join("file")).unwrap();
                    fs::rename(there.join(&from), there.join(&to)).unwrap();
                    File::open(here.join(&to).join("file")).unwrap();
                }
            });
        }
    });
}

fn what_has_been_freed_can_still_be_examined(on: &[PathBuf]) {
    fs::write(on[0].join("file"), "seven b").unwrap();
    fs::create_dir(on[0].join("directory")).unwrap();
    let [file, directory] = ["file", "directory"].map(|name| {
        File::options().read(true).custom_flags(libc::O_PATH).open(on[0].join(name)).unwrap()
    });
    fs::remove_file(on[1].join("file")).unwrap();
    fs::remove_dir(on[1].join("directory")).unwrap();
    for _ in rounds(seconds(3)) {
        let (file, inside) = (file.metadata().unwrap(), directory.metadata().unwrap());
        assert_eq!((file.len(), file.nlink(), inside.is_dir(), inside.nlink()), (7, 0, true, 0));
        assert_eq!(touch(through(&directory).join("new")).unwrap_err().kind(), ErrorKind::NotFound);
        sleep(Duration::from_millis(50));
    }
}

/// Python lists a directory again only if its time has changed.
fn a_hot_directory_has_a_new_time_after_every_change(on: &[PathBuf]) {
    let time = |node: usize| fs::metadata(&on[node]).unwrap().modified().unwrap();
    for round in rounds(seconds(4)) {
        let (changer, watcher) = (round as usize % 3, (round as usize + 1) % 3);
        touch(on[watcher].join(format!("own-{round}"))).unwrap();
        let before = time(watcher);
        touch(on[changer].join(format!("module-{round}"))).unwrap();
        assert_ne!(time(watcher), before);
    }
}
