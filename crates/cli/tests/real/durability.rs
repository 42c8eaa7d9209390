//! What `fsync` and `syncfs` confirm is still there after a fencing or a crash.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;

use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, syncfs};

use crate::farm::{Farm, Job, eventually, is_running, seconds, shell};

fn sync_afresh(path: &Path) -> std::io::Result<()> {
    File::open(path)?.sync_all()
}

#[test]
// needs: kind=waits seconds=31
fn no_sync_confirms_names_or_attributes_that_a_fencing_undid() {
    let farm = Farm::start("--nodes 2 --size 4G");
    let here = |name| farm.on(0, name);
    for name in ["renames", "removals"] {
        fs::create_dir(here(name)).unwrap();
    }
    for name in ["renames/old", "removals/doomed", "private", "closed"] {
        fs::write(here(name), "old").unwrap();
    }
    let mut innocent = File::create(here("innocent")).unwrap();
    innocent.write_all(b"synced").and_then(|()| innocent.sync_all()).unwrap();
    let [renames, private] = ["renames", "private"].map(|name| File::open(here(name)).unwrap());

    // The node still has its locks and its lease, but can commit nothing.
    let cut = farm.cut_off("node-0");
    fs::rename(here("renames/old"), here("renames/new")).unwrap();
    fs::remove_file(here("removals/doomed")).unwrap();
    for name in ["private", "closed"] {
        fs::set_permissions(here(name), Permissions::from_mode(0o600)).unwrap();
    }
    assert!(farm.on(1, "renames/old").exists() && farm.on(1, "removals/doomed").exists());
    assert_ne!(fs::metadata(farm.on(1, "private")).unwrap().mode() & 0o777, 0o600);
    drop(cut);
    eventually("the node is back", seconds(30), || fs::read(here("renames/old")).is_ok());

    // As `sync FILE` would, from a thread that changed nothing. That must not use up our error.
    let removals = here("removals");
    let stranger = std::thread::spawn(move || sync_afresh(&removals));
    assert!(stranger.join().unwrap().is_err());
    assert!(renames.sync_all().is_err() && private.sync_all().is_err());
    for name in ["removals", "closed"] {
        assert!(sync_afresh(&here(name)).is_err(), "{name} was confirmed");
        sync_afresh(&here(name)).expect("the error is given once");
    }
    innocent.write_all(b", and more").and_then(|()| innocent.sync_all()).unwrap();
    assert!(syncfs(&innocent).is_err());
    syncfs(&innocent).unwrap();
    drop((innocent, renames, private));
    farm.stop_and_check();
}

#[test]
// needs: kind=waits seconds=11
fn a_strangers_syncfs_does_not_use_up_the_error_of_a_program_whose_child_lost_a_change() {
    let farm = Farm::start("--nodes 2 --size 4G");
    let run = |script| shell(script).current_dir(farm.on(0, "")).output().unwrap().status.success();
    let root = File::open(farm.on(0, "")).unwrap();
    assert!(run("echo old > frame && sync frame"));
    let cut = farm.cut_off("node-0");
    // By its path, since the close of a handle would commit it.
    assert!(run(r#"python3 -c 'import os; os.truncate("frame", 1)'"#));
    assert_eq!(fs::read(farm.on(1, "frame")).unwrap(), b"old\n");
    drop(cut);
    eventually("the node is back", seconds(30), || fs::read(farm.on(0, "frame")).is_ok());
    assert!(!run("sync -f ."));
    assert!(syncfs(&root).is_err());
    syncfs(&root).expect("the error is given once");
    assert!(run("sync -f ."), "a program that began later has lost nothing");
    drop(root);
    farm.stop_and_check();
}

#[test]
fn what_syncfs_confirmed_survives_the_nodes_death() {
    let farm = Farm::start("--nodes 2 --size 4G");
    let frame = File::create_new(farm.on(0, "frame")).unwrap();
    frame.set_len(4096).unwrap();
    let mapping = memmap2::MmapRaw::map_raw(&frame).unwrap();
    let memory = File::options().write(true).open("/proc/self/mem").unwrap();
    memory.write_all_at(b"stored", mapping.as_ptr().addr() as u64).unwrap();
    // A close would commit them.
    let still_open = Vec::from_iter((0..200).map(|number| {
        let mut file = File::create(farm.on(0, &number.to_string())).unwrap();
        file.write_all(&[number; 20_000]).unwrap();
        file
    }));
    syncfs(&frame).unwrap();
    farm.kill("node-0");
    for number in 0..200 {
        assert!(fs::read(farm.on(1, &number.to_string())).unwrap() == [number; 20_000]);
    }
    assert!(fs::read(farm.on(1, "frame")).unwrap().starts_with(b"stored"));
    drop((mapping, frame, still_open));
    farm.up("").succeeds();
    farm.stop_and_check();
}

/// The price of `syncfs` is that the last to let go of the mount waits for our answer.
#[test]
fn a_node_that_is_killed_as_the_last_in_its_mount_namespace_ends() {
    let farm = Farm::start("--nodes 1 --size 4G");
    fs::create_dir(farm.path("apart")).unwrap();
    for kills_supervisor in [true, false] {
        let mut command = shell("exec unshare --mount \"$GLOCKWORKS\" mount --config . apart");
        let node = Job::start(command.current_dir(farm.path("")));
        let daemon = node.pid() as i32;
        let inside = format!("/proc/{daemon}/cwd/apart/file");
        fs::write(farm.on(0, "file"), "there").unwrap();
        eventually("it has mounted", seconds(60), || Path::new(&inside).exists());
        let children = fs::read_to_string(format!("/proc/{daemon}/task/{daemon}/children"));
        let supervisor: i32 = children.unwrap().trim().parse().unwrap();
        // Each of the two is the last to end in one of the rounds.
        let (first, last) =
            if kills_supervisor { (supervisor, daemon) } else { (daemon, supervisor) };
        kill(Pid::from_raw(last), Signal::SIGSTOP).unwrap();
        for pid in [first, last] {
            kill(Pid::from_raw(pid), Signal::SIGKILL).unwrap();
            eventually("it ends", seconds(20), || !is_running(pid));
        }
        eventually("it has been fenced", seconds(60), || farm.is_healthy());
    }
    farm.stop_and_check();
}
