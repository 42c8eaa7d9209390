//! Permissions that another node changes while this node's kernel has its own copy of them.
//!
//! Root works on node 0, and the user on node 1.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, chown, fchown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{scope, sleep};
use std::time::{Duration, UNIX_EPOCH};

use nix::sys::signal::Signal;
use rustix::fs::{Access, AtFlags, CWD, Gid, Mode, OFlags, Uid, XattrFlags};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};

use crate::farm::{Farm, Job, eventually, seconds, shell};

const USER: u32 = 54321;
/// The user has this as a supplementary group, which no request names.
const CREW: u32 = 54322;
const STRANGERS: u32 = 54323;
const MOMENT: Duration = Duration::from_millis(1);

#[test]
fn a_node_judges_by_the_owners_and_modes_that_another_node_has_set() {
    let farm = Farm::start("--nodes 3");
    set_mode(&farm.path(""), 0o755);
    let parts: [fn(&Farm); 6] = [
        nothing_changes_once_the_right_has_been_taken_away,
        the_kernels_own_verdicts_follow_a_mode_while_root_is_busy,
        a_new_owner_is_not_refused,
        the_set_group_id_bit_goes_by_the_new_group,
        a_change_by_a_stranger_to_the_group_clears_the_set_group_id_bit,
        capabilities_in_a_user_namespace_reach_only_its_own_files,
    ];
    side_by_side(parts, |part| part(&farm));
    farm.stop_and_check();
}

#[test]
fn a_node_that_was_out_during_a_chown_learns_the_owners_of_what_is_open() {
    let farm = Farm::start("--nodes 2");
    make_file(&farm.on(0, "file"), (0, 0), 0o644);
    fs::create_dir(farm.on(0, "directory")).unwrap();
    let names = ["file", "directory"];
    let open = names.map(|name| File::open(farm.on(1, name)).unwrap());
    farm.signal("node-1", Signal::SIGSTOP);
    names.iter().for_each(|name| chown(farm.on(0, name), Some(USER), None).unwrap());
    farm.signal("node-1", Signal::SIGCONT);
    for file in open {
        let change = || file.set_permissions(Permissions::from_mode(0o700));
        eventually("the new owner may change the mode", seconds(20), || as_user(change).is_ok());
    }
    farm.stop_and_check();
}

fn side_by_side<T: Send>(cases: impl IntoIterator<Item = T>, run: impl Fn(T) + Sync) {
    scope(|scope| cases.into_iter().for_each(|case| drop(scope.spawn(|| run(case)))));
}

pub fn as_user<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let work = || {
        let (user, group) = (Uid::from_raw(USER), Gid::from_raw(USER));
        set_thread_groups(&[Gid::from_raw(CREW)]).unwrap();
        set_thread_res_gid(group, group, group).unwrap();
        set_thread_res_uid(user, user, user).unwrap();
        work()
    };
    scope(|scope| scope.spawn(work).join().unwrap())
}

fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

fn mode_of(path: &Path) -> u32 {
    fs::metadata(path).unwrap().mode() & 0o7777
}

fn make_file(path: &Path, (user, group): (u32, u32), mode: u32) {
    fs::write(path, "contents").unwrap();
    chown(path, Some(user), Some(group)).unwrap();
    set_mode(path, mode);
}

/// Keeps the inode in the kernel, and gives a path to it that needs no lookup.
fn hold(path: &Path) -> (OwnedFd, PathBuf) {
    let held = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap();
    rustix::fs::fstat(&held).unwrap();
    let path = format!("/proc/thread-self/fd/{}", held.as_raw_fd());
    (held, path.into())
}

/// The user keeps making a change, so that one is waiting for the lock when root takes the right away.
fn nothing_changes_once_the_right_has_been_taken_away(farm: &Farm) {
    type Change = fn(&Path, &Path, u64) -> io::Result<()>;
    let changes: [(&str, Change); 10] = [
        ("create", |at, _, n| File::create_new(at.join(format!("new-{n}"))).map(drop)),
        ("mkdir", |at, _, n| fs::create_dir(at.join(format!("new-{n}")))),
        ("link", |at, file, n| fs::hard_link(file, at.join(format!("new-{n}")))),
        ("rename", |at, _, n| {
            fs::rename(at.join(format!("new-{}", n - 1)), at.join(format!("new-{n}")))
        }),
        ("unlink", |at, _, n| match n % 2 {
            0 => File::create_new(at.join("new-0")).map(drop),
            _ => fs::remove_file(at.join("new-0")),
        }),
        ("truncate", |_, file, n| Ok(nix::unistd::truncate(file, n as i64)?)),
        ("chmod", |_, file, n| {
            fs::set_permissions(file, Permissions::from_mode(0o600 | n as u32 & 0o111))
        }),
        ("chgrp", |_, file, n| chown(file, None, Some([USER, CREW][n as usize % 2]))),
        ("utimes", |_, file, n| {
            let time = nix::sys::time::TimeVal::new(n as i64, 0);
            Ok(nix::sys::stat::utimes(file, &time, &time)?)
        }),
        ("setxattr", |_, file, n| {
            Ok(rustix::fs::setxattr(file, "user.n", &n.to_le_bytes(), XattrFlags::empty())?)
        }),
    ];
    let cases = changes.into_iter().flat_map(|change| [(change, false), (change, true)]);
    side_by_side(cases, |((name, change), is_hot)| {
        let name = format!("{name}-{is_hot}");
        let [directory, theirs, rivals] = [0, 1, 2].map(|node| farm.on(node, &name));
        let (file, their_file) = (directory.join("file"), theirs.join("file"));
        fs::create_dir(&directory).unwrap();
        chown(&directory, None, Some(CREW)).unwrap();
        make_file(&file, (USER, USER), 0o644);
        File::create_new(directory.join("new-0")).unwrap();
        let take_away_names = ["create", "mkdir", "link", "rename", "unlink"];
        let changes_names = take_away_names.iter().any(|it| name.starts_with(it));
        let look = || {
            let names = fs::read_dir(&directory).unwrap().map(|it| it.unwrap().file_name());
            let mut names: Vec<_> = names.filter(|it| it != "rival").collect();
            names.sort();
            let file = fs::metadata(&file).unwrap();
            (names, (!changes_names).then(|| (file.ctime(), file.ctime_nsec())))
        };
        let done = AtomicU64::new(0);
        for _ in 0..6 {
            set_mode(&directory, 0o775);
            chown(&file, Some(USER), Some(USER)).unwrap();
            let (is_heating, enough) = (AtomicBool::new(is_hot), done.load(SeqCst) + 5);
            let (before, refusal) = scope(|scope| {
                let user = scope.spawn(|| {
                    as_user(|| {
                        loop {
                            match change(&theirs, &their_file, done.load(SeqCst) + 1) {
                                Ok(()) => done.fetch_add(1, SeqCst),
                                Err(refusal) => return refusal,
                            };
                        }
                    })
                });
                let rival = scope.spawn(|| {
                    while is_heating.load(SeqCst) {
                        if changes_names {
                            File::create(rivals.join("rival")).unwrap();
                            fs::remove_file(rivals.join("rival")).unwrap();
                        } else {
                            let log = File::options().append(true).open(rivals.join("file"));
                            log.unwrap().write_all(b"line").unwrap();
                        }
                    }
                });
                let has_begun = || done.load(SeqCst) >= enough || user.is_finished();
                eventually("the user makes changes", seconds(60), has_begun);
                is_heating.store(false, SeqCst);
                rival.join().unwrap();
                match changes_names {
                    true => set_mode(&directory, 0o755),
                    false => chown(&file, Some(0), Some(0)).unwrap(),
                }
                (look(), user.join().unwrap())
            });
            assert!(done.load(SeqCst) >= enough, "{name} was refused too early: {refusal}");
            assert_eq!(refusal.kind(), io::ErrorKind::PermissionDenied, "{name}: {refusal}");
            assert!(before == look(), "{name} took effect after the right to it had gone");
        }
    });
}

/// Root's work recalls the attributes at once, and the kernel drops a reply that a recall overtakes.
fn the_kernels_own_verdicts_follow_a_mode_while_root_is_busy(farm: &Farm) {
    type Use = fn(&Path) -> io::Result<()>;
    let uses: [(&str, Use); 4] = [
        ("open", |path| File::open(path).map(drop)),
        ("access", |path| Ok(rustix::fs::accessat(CWD, path, Access::READ_OK, AtFlags::empty())?)),
        ("search", |path| fs::metadata(path.join(".")).map(drop)),
        ("fifo", |path| {
            File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path).map(drop)
        }),
    ];
    side_by_side(uses, |(name, use_it)| {
        for round in 0..20 {
            let [ours, theirs] = [0, 1].map(|node| farm.on(node, &format!("{name}-{round}")));
            match name {
                "search" => fs::create_dir(&ours).unwrap(),
                "fifo" => nix::unistd::mkfifo(&ours, nix::sys::stat::Mode::empty()).unwrap(),
                _ => fs::write(&ours, "public").unwrap(),
            }
            let is_allowed = round % 2 == 0;
            let [old, new] = if is_allowed { [0o700, 0o755] } else { [0o755, 0o700] };
            set_mode(&ours, old);
            let (_held, path) = hold(&theirs);
            set_mode(&ours, new);
            let is_busy = AtomicBool::new(true);
            let outcome = scope(|scope| {
                scope.spawn(|| {
                    while is_busy.load(SeqCst) {
                        set_mode(&ours, new);
                    }
                });
                sleep(5 * MOMENT);
                let outcome = as_user(|| use_it(&path));
                is_busy.store(false, SeqCst);
                outcome
            });
            let expected = if is_allowed { Ok(()) } else { Err(io::ErrorKind::PermissionDenied) };
            assert_eq!(outcome.map_err(|it| it.kind()), expected, "{name} at mode {new:o}");
        }
    });
}

/// The kernel asks for no attributes before it judges these.
fn a_new_owner_is_not_refused(farm: &Farm) {
    type Change = fn(&File) -> io::Result<()>;
    let changes: [(&str, Change); 3] = [
        ("fchmod", |file| file.set_permissions(Permissions::from_mode(0o600))),
        ("fchown", |file| fchown(file, None, Some(CREW))),
        ("futimens", |file| file.set_modified(UNIX_EPOCH)),
    ];
    for (name, change) in changes {
        make_file(&farm.on(0, name), (0, 0), 0o644);
        let file = File::open(farm.on(1, name)).unwrap();
        chown(farm.on(0, name), Some(USER), None).unwrap();
        as_user(|| change(&file)).unwrap_or_else(|error| panic!("{name}: {error}"));
    }
}

fn the_set_group_id_bit_goes_by_the_new_group(farm: &Farm) {
    for (old, new, expected) in [(CREW, STRANGERS, 0o755), (STRANGERS, CREW, 0o2755)] {
        let name = format!("regrouped-{new}");
        make_file(&farm.on(0, &name), (USER, old), 0o755);
        let file = File::open(farm.on(1, &name)).unwrap();
        chown(farm.on(0, &name), None, Some(new)).unwrap();
        as_user(|| file.set_permissions(Permissions::from_mode(0o2755))).unwrap();
        assert_eq!(mode_of(&farm.on(0, &name)), expected, "chmod g+s in group {new}");
    }
}

/// Even where the group may not execute the file, as since Linux 6.2.
fn a_change_by_a_stranger_to_the_group_clears_the_set_group_id_bit(farm: &Farm) {
    type Change = fn(&File) -> io::Result<()>;
    let changes: [(&str, Change); 3] = [
        ("write", |mut file| file.write_all(b"more")),
        ("ftruncate", |file| file.set_len(1)),
        ("fallocate", |file| {
            Ok(rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, 9999)?)
        }),
    ];
    for (name, change) in changes {
        for (group, expected) in [(STRANGERS, 0o666), (CREW, 0o2666)] {
            let name = format!("{name}-{group}");
            make_file(&farm.on(0, &name), (0, group), 0o666);
            let file = File::options().write(true).open(farm.on(1, &name)).unwrap();
            set_mode(&farm.on(0, &name), 0o6666);
            as_user(|| change(&file)).unwrap();
            assert_eq!(mode_of(&farm.on(0, &name)), expected, "{name}");
        }
    }
}

/// In each case the user has opened the file, and root then changes it.
fn capabilities_in_a_user_namespace_reach_only_its_own_files(farm: &Farm) {
    let as_inner_root = |name: &str, owner, script: &str| {
        make_file(&farm.on(0, name), (USER, USER), 0o644);
        let file = File::open(farm.on(1, name)).unwrap();
        chown(farm.on(0, name), Some(owner), Some(owner)).unwrap();
        set_mode(&farm.on(0, name), 0);
        let mut command = shell(&format!("unshare --map-root-user {script}"));
        command.uid(USER).gid(USER).current_dir("/").env("LC_ALL", "C").stdin(file);
        let output = command.output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    // Some systems keep user namespaces from ordinary users, who then have nothing to try.
    let mut probe = shell("unshare --map-root-user true");
    if Job::start(probe.uid(USER).gid(USER).current_dir("/")).ends().0 != Some(0) {
        return;
    }
    // The `chmod` command would call `stat` first, and so renew the kernel's copy.
    let output = as_inner_root("taken", 0, "perl -e 'chmod 04777, \\*STDIN or print $!'");
    assert_eq!((&*output, mode_of(&farm.on(0, "taken"))), ("Operation not permitted", 0));
    assert_eq!(as_inner_root("kept", USER, "cat /dev/stdin"), "contents");
}
