//! Names and attributes, seen from several mounts at once.

use std::fs::{self, File, Permissions};
use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt, chown};
use std::path::Path;
use std::sync::Barrier;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{scope, sleep};
use std::time::Duration;

use nix::unistd::{Uid, setfsuid};

use crate::double::{SLOW_TO_CHANGE, SLOW_TO_CREATE};
use crate::farm::Farm;
use crate::tools::{eventually, rounds, run_in_real_time, together, turn_to_starve};

/// Asks for a name until it has earned a long timeout.
fn make_familiar(path: &Path) -> bool {
    let _first_sighting = path.exists();
    sleep(Duration::from_millis(200));
    path.exists()
}

pub fn cached_names_and_their_absence_are_recalled() {
    let farm = Farm::start(2);
    assert!(!make_familiar(&farm.path(1, "name")));
    fs::write(farm.path(0, "name"), "one").unwrap();
    assert!(make_familiar(&farm.path(1, "name")));
    fs::write(farm.path(0, "name"), "three").unwrap();
    assert_eq!(fs::metadata(farm.path(1, "name")).unwrap().len(), 5);
    fs::remove_file(farm.path(0, "name")).unwrap();
    assert!(!farm.path(1, "name").exists());
}

pub fn a_file_that_is_being_replaced_is_never_missing_or_old() {
    let farm = Farm::start(3);
    fs::write(farm.path(0, "current"), "0").unwrap();
    let published = AtomicU64::new(0);
    together(5, |worker| {
        for round in rounds(4) {
            if worker == 0 {
                fs::write(farm.path(0, "next"), (round + 1).to_string()).unwrap();
                fs::rename(farm.path(0, "next"), farm.path(0, "current")).unwrap();
                published.store(round + 1, SeqCst);
            } else {
                let least = published.load(SeqCst);
                let seen = fs::read_to_string(farm.path(1 + worker % 2, "current")).unwrap();
                assert!(seen.parse::<u64>().unwrap() >= least, "read {seen} after {least}");
            }
        }
    });
    assert!(published.into_inner() > 3);
}

pub fn racing_creates_all_open_the_file_and_exclusive_ones_have_one_winner() {
    let farm = Farm::start(4);
    let start = Barrier::new(4);
    let outcomes = together(4, |node| {
        let race = |round| {
            start.wait();
            let shared = File::create(farm.path(node, &format!("shared-{round}"))).map(drop);
            let exclusive =
                File::create_new(farm.path(node, &format!("exclusive-{round}"))).map(drop);
            (shared.map_err(|error| error.kind()), exclusive.map_err(|error| error.kind()))
        };
        (0..100).map(race).collect::<Vec<_>>()
    });
    for round in 0..100 {
        let (shared, mut exclusive): (Vec<_>, Vec<_>) = outcomes.iter().map(|it| it[round]).unzip();
        exclusive.retain(|outcome| *outcome != Err(ErrorKind::AlreadyExists));
        assert_eq!((shared, exclusive), (vec![Ok(()); 4], vec![Ok(())]));
    }
}

pub fn a_renamed_entry_is_recalled_with_its_new_directory() {
    let farm = Farm::start(2);
    fs::create_dir(farm.path(0, "from")).unwrap();
    fs::create_dir(farm.path(0, "to")).unwrap();
    let _kept_alive = File::create(farm.path(0, "from/file")).unwrap();
    assert!(make_familiar(&farm.path(0, "from/file")));
    fs::rename(farm.path(0, "from/file"), farm.path(0, "to/file")).unwrap();
    fs::remove_file(farm.path(1, "to/file")).unwrap();
    assert!(!farm.path(0, "to/file").exists());
}

pub fn a_recall_leaves_a_directory_in_use_attached() {
    let farm = Farm::start(2);
    fs::create_dir(farm.path(0, "home")).unwrap();
    assert!(make_familiar(&farm.path(1, "home")));
    let home = File::open(farm.path(1, "home")).unwrap();
    fs::write(farm.path(0, "neighbour"), "").unwrap();
    let shown = fs::read_link(format!("/proc/self/fd/{}", home.as_raw_fd())).unwrap();
    assert_eq!(shown, farm.path(1, "home"));
}

/// The expiry of the new name queues for the directory's kernel lock, behind a slow call.
pub fn a_name_that_is_renamed_into_a_hot_directory_is_not_left_cached() {
    let farm = Farm::start(2);
    fs::create_dir(farm.path(0, "cold")).unwrap();
    fs::rename(farm.path(0, "cold"), farm.path(0, "hot")).unwrap();
    File::create(farm.path(0, "file")).unwrap();
    assert!(make_familiar(&farm.path(0, "file")));
    scope(|scope| {
        scope.spawn(|| {
            // Between the rename's lookup of its new name and its end.
            sleep(Duration::from_millis(25));
            fs::remove_dir(farm.path(0, "hot/slower")).unwrap_err();
        });
        fs::rename(farm.path(0, "file"), farm.path(0, "hot/slow")).unwrap();
        fs::rename(farm.path(1, "hot/slow"), farm.path(1, "hot/elsewhere")).unwrap();
        assert!(!farm.path(0, "hot/slow").exists());
    });
}

/// The expiry queues for the directory's kernel lock, behind a slow call.
pub fn a_name_that_outlives_its_directorys_lock_is_not_found() {
    let farm = Farm::start(2);
    File::create(farm.path(0, "file")).unwrap();
    assert!(make_familiar(&farm.path(1, "file")));
    scope(|scope| {
        scope.spawn(|| fs::remove_dir(farm.path(1, "slower")).unwrap_err());
        sleep(Duration::from_millis(25));
        fs::rename(farm.path(0, "file"), farm.path(0, "other")).unwrap();
        assert!(!farm.path(1, "file").exists());
    });
}

pub fn a_user_who_has_lost_a_file_on_another_node_cannot_change_its_permissions() {
    let farm = Farm::start(2);
    let give_to = |user| chown(farm.path(0, "file"), Some(user), None).unwrap();
    let file = File::create(farm.path(1, "file")).unwrap();
    let open_up = || file.set_permissions(Permissions::from_mode(0o666)).map_err(|it| it.kind());
    let as_user = |user| {
        together(1, |_| {
            setfsuid(Uid::from_raw(user));
            open_up()
        })[0]
    };
    give_to(100);
    assert_eq!(file.metadata().unwrap().uid(), 100);
    assert_eq!(as_user(100), Ok(()));
    give_to(200);
    assert_eq!(as_user(100), Err(ErrorKind::PermissionDenied));
}

pub fn a_change_that_takes_effect_and_fails_leaves_no_old_name() {
    let farm = Farm::start(1);
    let (path, other) = (farm.path(0, "doubtful"), farm.path(0, "other"));
    assert!(!make_familiar(&path));
    File::create(&path).unwrap_err();
    assert!(path.exists());

    fs::write(&other, "new").unwrap();
    assert!(make_familiar(&other) && make_familiar(&path));
    fs::rename(&other, &path).unwrap_err();
    assert!(!other.exists());
    assert_eq!(fs::read(&path).unwrap(), b"new");

    assert!(make_familiar(&path));
    fs::remove_file(&path).unwrap_err();
    assert!(!path.exists());
}

pub fn a_name_is_gone_here_once_it_shows_in_a_hot_directory_elsewhere() {
    let farm = Farm::start(2);
    fs::create_dir(farm.path(0, "cold")).unwrap();
    fs::create_dir(farm.path(0, "other")).unwrap();
    fs::rename(farm.path(0, "other"), farm.path(0, "hot")).unwrap();
    File::create(farm.path(0, "cold/file")).unwrap();
    assert!(!farm.path(1, "hot/lingering").exists());
    assert!(make_familiar(&farm.path(0, "cold/file")));
    scope(|scope| {
        scope.spawn(|| {
            fs::rename(farm.path(0, "cold/file"), farm.path(0, "hot/lingering")).unwrap()
        });
        eventually("the new name shows", || farm.path(1, "hot/lingering").exists());
        // Unlike `stat`, this asks for nothing about the file, whose attributes have been recalled.
        let found =
            File::options().read(true).custom_flags(libc::O_PATH).open(farm.path(0, "cold/file"));
        assert_eq!(found.unwrap_err().kind(), ErrorKind::NotFound);
    });
}

/// A thread of higher priority takes the looker's only processor while its lookup is out.
pub fn a_lookup_that_is_starved_past_a_recall_leaves_no_old_name() {
    let _turn = turn_to_starve();
    let farm = Farm::start(2);
    File::create(farm.path(0, "slower")).unwrap();
    assert!(make_familiar(&farm.path(1, "slower")));
    sleep(Duration::from_millis(400));
    let (start, renamed) = (Barrier::new(3), AtomicU64::new(0));
    together(3, |part| {
        if part > 0 {
            run_in_real_time(part);
        }
        start.wait();
        match part {
            0 => {
                sleep(Duration::from_millis(800));
                fs::rename(farm.path(0, "slower"), farm.path(0, "other")).unwrap();
                renamed.store(1, SeqCst);
            }
            1 => {
                assert!(farm.path(1, "slower").exists());
                assert!(renamed.load(SeqCst) == 1, "the recall waited for the starved thread");
                assert!(!farm.path(1, "slower").exists());
            }
            _ => {
                sleep(Duration::from_millis(300));
                rounds(4).for_each(drop);
            }
        }
    });
}

pub fn a_create_that_meets_a_rival_empties_it_only_once() {
    together(2, |case| a_rival_is_emptied_once(case == 0));
}

/// The creating node may know the rival by another name beforehand, or learn of it during the call.
fn a_rival_is_emptied_once(is_known: bool) {
    let farm = Farm::start(2);
    fs::create_dir(farm.path(0, "folder")).unwrap();
    fs::write(farm.path(1, "rival"), [1; SLOW_TO_CHANGE as usize]).unwrap();
    let rival = File::options().write(true).open(farm.path(1, "rival")).unwrap();
    if is_known {
        fs::metadata(farm.path(0, "rival")).unwrap();
    }
    let name = format!("folder/{SLOW_TO_CREATE}");
    let mut emptyings = 0;
    scope(|scope| {
        // It looks the name up, fails to make it, and looks again. It truncates from 1.8 s to 2.1 s.
        let create = scope.spawn(|| File::create(farm.path(0, &name)).map(drop));
        let other_handle = scope.spawn(|| {
            sleep(Duration::from_millis(1950));
            File::open(farm.path(0, "rival")).unwrap()
        });
        // A link's own lookup and change take 900 ms. The create wins only if we are starved.
        if fs::hard_link(farm.path(1, "rival"), farm.path(1, &name)).is_err() {
            return emptyings = 1;
        }
        let mut is_over = false;
        while !is_over {
            is_over = create.is_finished();
            if rival.metadata().unwrap().len() == 0 {
                emptyings += 1;
                rival.write_all_at(b"confirmed", 0).and_then(|()| rival.sync_all()).unwrap();
            }
            sleep(Duration::from_millis(10));
        }
        create.join().unwrap().unwrap();
        other_handle.join().unwrap();
    });
    assert_eq!(emptyings, 1);
}
