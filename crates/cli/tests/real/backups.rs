//! Follows docs/backup.md under load, restores into new clusters, and compares every file.

use std::fs;
use std::path::Path;

use crate::farm::{Farm, Job, glockworks, shell};
use crate::publishers::{Publishers, check_copy};
use crate::snapshots::{Mounted, configure, mounts};

const MANUAL: &str = include_str!("../../../../docs/backup.md");

const MAKE_SHOW: &str = r#"set -e; mkdir -p show/{a,b,empty}; cd show
    head -c 3000000 /dev/urandom >a/plate; head -c 70000 /dev/urandom >a/frame; echo old >b/gone
    truncate -s 40M a/sparse; echo end >>a/sparse; ln a/plate b/link; ln -s ../a/frame b/symlink
    echo note >'b/café note'; chown 1234:99 b/c*; chmod 2750 b; mkfifo pipe
    python3 -c 'import os; os.setxattr("a/plate", "user.take", b"3")'; sync -f ."#;
/// The store through a mapping changes no size.
const CHANGE_SHOW: &str = r#"set -e; cd show; rm b/gone; mv b c; echo new >a/new
    python3 -c 'import mmap; f = open("a/frame", "r+b"); m = mmap.mmap(f.fileno(), 0); m[9:13] = b"tile"; m.flush()'
    sync -f ."#;

/// Runs the manual's block that begins with this comment.
fn follow(title: &str, farm: &Farm, variables: &[(&str, &Path)]) {
    let (_, rest) = MANUAL.split_once(&format!("```sh\n# {title}\n")).unwrap();
    let mut script = shell(rest.split_once("```").unwrap().0);
    let programs = Path::new(env!("CARGO_BIN_EXE_glockworks")).parent().unwrap();
    script.env("PATH", format!("{}:{}", programs.display(), std::env::var("PATH").unwrap()));
    script.env("GLOCKWORKS_CONFIG", farm.path("")).envs(variables.iter().copied());
    Job::start(&mut script).succeeds();
}

/// Every name, with its kind, owner, mode, links, time, attributes and bytes.
fn describe(folder: &Path) -> String {
    let script = r#"set -e -o pipefail; find . -printf '%p %y %U:%G %m %n %T@ %l\n' | sort
        find . -type f -exec sha256sum {} + | sort
        python3 -c 'import os; print(os.getxattr("a/plate", "user.take"))'"#;
    Job::start(shell(script).current_dir(folder.join("show"))).succeeds()
}

/// Only its configuration, as `init` leaves a cluster.
fn unformatted(farm: &Farm, flags: &str) -> Farm {
    let new = farm.start_another(&format!("--nodes 2 --only master-0 {flags}"));
    new.down();
    new
}

fn check(restored: Farm, show: &str, (before, after): (Vec<u64>, Vec<u64>)) {
    assert_eq!(describe(&restored.on(1, "")), show);
    check_copy(&restored.on(1, ""), &before, &after);
    let mut render = glockworks("bench render --seconds 1 --textures 16");
    Job::start(render.args(mounts(&restored, 2))).succeeds();
    restored.stop_and_check();
}

#[test]
// needs: kind=busy cores=3 seconds=40
fn backups_taken_under_load_restore_every_file() {
    let farm = Farm::start("--nodes 3 --size 4G");
    configure(&farm, "hold_seconds", 10);
    let elsewhere = tempfile::tempdir().unwrap();
    let (backups, view) = (Mounted::new_xfs(elsewhere.path().join("backups")), farm.path("view"));
    fs::create_dir(&view).unwrap();
    let load = Publishers::start(&mounts(&farm, 3));
    let back_up = |title, name: &str| {
        let (before, snapshots) = (load.synced(), farm.path("snapshots"));
        let variables = [
            ("NAME", Path::new(name)),
            ("VIEW", &view),
            ("BACKUPS", &backups.0),
            ("SNAPSHOTS", &snapshots),
        ];
        follow(title, &farm, &variables);
        (before, load.synced())
    };
    Job::start(shell(MAKE_SHOW).current_dir(farm.on(0, ""))).succeeds();
    let monday = describe(&farm.on(2, ""));
    back_up("Back up the files", "monday");
    Job::start(shell(CHANGE_SHOW).current_dir(farm.on(1, ""))).succeeds();
    let of_files = back_up("Back up the files", "tuesday");
    let of_store = back_up("Back up the store", "wednesday");
    let tuesday = describe(&farm.on(2, ""));
    load.stop();
    farm.stop_and_check();

    let restored = farm.start_another("--nodes 2 --size 2G");
    follow(
        "Restore the files",
        &restored,
        &[("BACKUPS", &backups.0), ("MOUNT", &restored.on(0, ""))],
    );
    let mut copy =
        shell(r#"test monday/show/a/plate -ef tuesday/show/a/plate && rsync -aHAXS monday "$0""#);
    Job::start(copy.arg(restored.on(0, "")).current_dir(&backups.0)).succeeds();
    assert_eq!(describe(&restored.on(1, "monday")), monday);
    check(restored, &tuesday, of_files);

    let restored = unformatted(&farm, "--size 4G");
    let store = restored.path("store");
    fs::create_dir(&store).unwrap();
    let variables = [("BACKUPS", &*backups.0), ("NAME", Path::new("wednesday")), ("STORE", &store)];
    follow("Restore the store", &restored, &variables);
    restored.up("").succeeds();
    check(restored, &tuesday, of_store);
}

#[test]
// needs: kind=busy cores=2 seconds=20
fn a_backup_of_the_files_keeps_quotas_and_immutable_flags() {
    let farm = Farm::start("--nodes 1 --size 1G");
    configure(&farm, "hold_seconds", 10);
    let make = r#"set -e; odd=$'it\'s\n$(exit 1) \xff'; mkdir -p -- show/v1 -dash "$odd"
        touch show/v1/{1..250} show/draft "$odd/$odd"; head -c 99999 /dev/zero >show/plate
        chown 77 show/plate; ln -s v1 show/latest; mkfifo show/pipe
        $GLOCKWORKS quota set show --bytes 8K; $GLOCKWORKS quota set show/v1 --files 300
        $GLOCKWORKS quota set ./-dash --bytes 0; $GLOCKWORKS quota set "$odd"
        $GLOCKWORKS quota set . --user 77 --bytes 5T --files 9
        chattr -R +i show/v1 ./-dash "$odd/$odd"; chattr +i .; sync -f ."#;
    Job::start(shell(make).current_dir(farm.on(0, ""))).succeeds();
    let describe = |farm: &Farm| {
        let script = r#"set -e -o pipefail; export LC_ALL=C
            find . -type f,d -exec lsattr -d {} + | sort
            $GLOCKWORKS quota list . --json | sed 's/"bytes":[0-9]*,//g'"#;
        Job::start(shell(script).current_dir(farm.on(0, ""))).succeeds()
    };
    let original = describe(&farm);
    assert_eq!((original.matches("-i-").count(), original.matches("\"tree\"").count()), (254, 6));

    let (backups, view) = (Mounted::new_xfs(farm.path("backups")), farm.path("view"));
    fs::create_dir(&view).unwrap();
    let variables = [("NAME", Path::new("monday")), ("VIEW", &view), ("BACKUPS", &backups.0)];
    follow("Back up the files", &farm, &variables);
    for (folder, complaint) in [(view, "not in a volume"), (farm.on(0, "show"), "not the top")] {
        assert!(Job::start(glockworks("snapshot extras").arg(folder)).fails().contains(complaint));
    }
    let restored = farm.start_another("--nodes 1 --size 1G");
    let variables = [("BACKUPS", &*backups.0), ("MOUNT", &restored.on(0, ""))];
    follow("Restore the files", &restored, &variables);
    assert_eq!(describe(&restored), original);
    restored.stop_and_check();
}

#[test]
// needs: kind=busy cores=3 seconds=80 gigabytes=4
fn backups_of_a_ceph_image_restore_every_file() {
    let farm = Farm::start("--nodes 2 --size 2G --disk ceph");
    configure(&farm, "hold_seconds", 10);
    let backups = tempfile::tempdir().unwrap();
    let follow_on = |farm: &Farm, title, name: &str, previous: &str| {
        let (ceph, image) = (farm.path("ceph.conf"), Path::new("glockworks/volume"));
        let places = [("CEPH_CONF", &*ceph), ("IMAGE", image), ("BACKUPS", backups.path())];
        let names = [("NAME", Path::new(name)), ("PREVIOUS", Path::new(previous))];
        follow(title, farm, &[&places[..], &names].concat());
    };
    let load = Publishers::start(&mounts(&farm, 2));
    Job::start(shell(MAKE_SHOW).current_dir(farm.on(0, ""))).succeeds();
    follow_on(&farm, "Back up the image", "day-1", "");
    Job::start(shell(CHANGE_SHOW).current_dir(farm.on(1, ""))).succeeds();
    let before = load.synced();
    follow_on(&farm, "Back up the image", "day-2", "day-1");
    let (after, show) = (load.synced(), describe(&farm.on(0, "")));
    load.stop();
    farm.down();

    let restored = unformatted(&farm, "--size 2G --disk ceph");
    // This starts the new cluster's own Ceph, which has no image yet.
    restored.run("fsck").fails();
    follow_on(&restored, "Restore the image", "", "");
    restored.up("").succeeds();
    check(restored, &show, (before, after));
}
