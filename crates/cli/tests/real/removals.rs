//! `glockworks remove`: trees that go at once, and whose room comes back later.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};

use crate::farm::{Farm, Job, eventually, glockworks, is_running, seconds, shell};

/// Every machine knows this user. The program's own folder may be closed to it.
const AS_NOBODY: &str = r#"exec 3<"$GLOCKWORKS"; setpriv --reuid 65534 --regid 65534"#;
/// Far more than can be deleted between a command's end and a signal to its worker.
const MANY: usize = 20_000;

fn run(farm: &Farm, node: usize, script: &str) -> Job {
    Job::start(shell(script).current_dir(farm.on(node, "")))
}

fn removals(farm: &Farm, node: usize) -> Vec<Value> {
    let status = Job::start(glockworks("remove --status --json").arg(farm.on(node, ""))).json();
    status["removals"].as_array().unwrap().clone()
}

fn names(folder: &Path) -> Vec<String> {
    let name = |it: std::io::Result<fs::DirEntry>| it.unwrap().file_name().into_string().unwrap();
    let mut names = Vec::from_iter(fs::read_dir(folder).unwrap().map(name));
    names.sort();
    names
}

/// The processes that work through this node's mount.
fn workers(farm: &Farm, node: usize) -> Vec<i32> {
    let is_worker = |words: Vec<String>| matches!(&words[..], [_, _, it, at] if it == "--resume" && Path::new(at) == farm.on(node, ""));
    let all = procfs::process::all_processes().unwrap().flatten();
    all.filter(|it| it.cmdline().is_ok_and(is_worker)).map(|it| it.pid).collect()
}

fn outwait_workers(farm: &Farm, node: usize) {
    eventually("the workers end", seconds(240), || workers(farm, node).is_empty());
}

fn fill(folder: &Path) {
    fs::create_dir_all(folder).unwrap();
    (0..MANY).for_each(|number| drop(File::create(folder.join(number.to_string())).unwrap()));
}

/// Stops the worker once it has begun on the files in `inside`, and returns it and the hidden tree.
fn interrupt(farm: &Farm, parent: &str, inside: &str) -> (Pid, PathBuf) {
    let hidden = names(&farm.on(0, parent)).into_iter().find(|it| it.starts_with(".removing-"));
    let hidden = Path::new(parent).join(hidden.expect("the tree is hidden, and not yet gone"));
    let folder = farm.on(0, "").join(&hidden).join(inside);
    let is_inside = |&pid: &i32| {
        let files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        files.filter_map(|it| fs::read_link(it.path()).ok()).any(|it| it == folder)
    };
    let mut worker = None;
    eventually("the worker is in the folder", seconds(60), || {
        worker = workers(farm, 0).into_iter().find(is_inside);
        worker.is_some()
    });
    let worker = Pid::from_raw(worker.unwrap());
    kill(worker, Signal::SIGSTOP).unwrap();
    let state = || procfs::process::Process::new(worker.as_raw()).unwrap().stat().unwrap().state;
    eventually("the worker stops", seconds(60), || state() == 'T');
    (worker, hidden)
}

#[test]
// needs: kind=waits cores=2 seconds=10
fn a_tree_goes_from_a_full_quota_and_what_is_linked_open_mounted_or_frozen_stays() {
    let farm = Farm::start("--nodes 2 --size 4G");
    let set_up = r#"set -e; mkdir -p show/keep show/{old,pinned}/a/b show/pinned/bind show/old/shot
        echo kept >show/keep/file; ln show/keep/file show/old/a/hard; ln -s ../../keep show/old/a/soft
        ln -s keep show/link; mkfifo show/old/pipe; head -c 8M /dev/zero >show/old/shot/plate
        echo open >show/old/a/b/open; touch show/old/$'\xff\n' show/pinned/a/b/{frozen,loose}
        mkdir -p show/old/$(printf 'a-long-name-for-a-folder-in-a-path-beyond-all-limits/%.0s' {1..100})
        chattr +i show/pinned/a/b/frozen
        $GLOCKWORKS quota set show/old/shot; $GLOCKWORKS quota set show --bytes 1M --files 1"#;
    run(&farm, 1, set_up).succeeds();
    for (words, advice) in [
        ("show/link/", "not a folder"),
        ("show/keep/file", "not a folder"),
        ("show/keep/.", "by its name"),
        ("show/keep/..", "by its name"),
        ("show/missing", "No such file"),
        ("\"$PWD\"", "mount point"),
        ("../../log", "under a node's mount point"),
        (".removals", "No such file"),
    ] {
        let output = run(&farm, 0, &format!("$GLOCKWORKS remove {words}")).fails();
        assert!(output.contains(advice), "{words}: {output}");
    }
    assert_eq!(names(&farm.on(0, "")), ["show"]);

    let open = File::open(farm.on(1, "show/old/a/b/open")).unwrap();
    let from_within = "mount --bind show/keep show/pinned/bind && cd show/old/a && \
        $GLOCKWORKS remove ../../pinned ../../missing ../../old/";
    assert!(run(&farm, 0, from_within).fails().contains("missing"));
    assert!(!farm.on(1, "show/old").exists() && !farm.on(1, "show/pinned").exists());
    outwait_workers(&farm, 0);
    assert_eq!(std::io::read_to_string(open).unwrap(), "open\n");
    assert_eq!(fs::read(farm.on(1, "show/keep/file")).unwrap(), b"kept\n");
    let [failed] = &removals(&farm, 1)[..] else { panic!("one of the two must be left") };
    assert_eq!([&failed["state"], &failed["removed"]], [&json!("failed"), &json!(1)]);
    assert!(failed["problem"].as_str().unwrap().starts_with("2 left"), "{failed}");
    run(&farm, 1, "$GLOCKWORKS remove --status .").needs_attention();
    assert!(run(&farm, 1, "$GLOCKWORKS remove .removals").fails().contains("list of removals"));

    let thaw = "set -e; umount show/.removing-*/bind; chattr -i show/.removing-*/a/b/frozen
        chattr +i show/keep; $GLOCKWORKS remove show/.removing-* show/keep";
    assert!(run(&farm, 0, thaw).fails().contains("not permitted"));
    outwait_workers(&farm, 0);
    assert_eq!(names(&farm.on(1, "show")), ["keep", "link"]);
    assert!(names(&farm.on(1, ".removals")).is_empty());
    eventually("the room is back", seconds(60), || {
        let quota = run(&farm, 0, "$GLOCKWORKS quota get --json show").json();
        quota["quotas"][0]["files"] == 4 && quota["quotas"][0]["bytes"] == 0
    });
    farm.stop_and_check();
}

#[test]
// needs: kind=busy cores=2 seconds=30
fn a_folder_that_is_moved_out_from_under_the_worker_keeps_what_it_has() {
    let farm = Farm::start("--nodes 2 --size 4G");
    fill(&farm.on(0, "old/shot/frames"));
    run(&farm, 0, "$GLOCKWORKS remove old").succeeds();
    let (worker, hidden) = interrupt(&farm, "", "shot/frames");
    assert_eq!(removals(&farm, 1)[0]["state"], "running");
    run(&farm, 1, "$GLOCKWORKS remove --resume .").succeeds();
    fs::rename(farm.on(1, "").join(hidden).join("shot"), farm.on(1, "rescued")).unwrap();
    let rescued = names(&farm.on(1, "rescued/frames")).len();
    assert!(rescued > 1, "the worker was stopped too late");
    kill(worker, Signal::SIGCONT).unwrap();
    outwait_workers(&farm, 0);
    // It may have been stopped between a check and its deletion.
    assert!(names(&farm.on(1, "rescued/frames")).len() >= rescued - 1);
    assert_eq!(names(&farm.on(1, "")), [".removals", "rescued"]);
    assert!(removals(&farm, 1).is_empty());
    farm.stop_and_check();
}

#[test]
// needs: kind=busy cores=2 seconds=40
fn another_node_finishes_a_dead_ones_removal_with_only_the_rights_of_who_asked() {
    let farm = Farm::start("--nodes 2 --size 4G");
    fs::set_permissions(farm.path(""), fs::Permissions::from_mode(0o755)).unwrap();
    fill(&farm.on(0, "home/old/frames"));
    let set_up = "set -e; cd home; mkdir old/{roots,groups} mine; touch old/{roots,groups}/file
        chown 65534 . mine old old/frames; chgrp 4321 old/groups; chmod 775 old/groups";
    run(&farm, 0, set_up).succeeds();
    let ask = format!("{AS_NOBODY} --clear-groups /proc/self/fd/3 remove home/old");
    assert!(run(&farm, 0, &ask).fails().contains("install -d -m 1777"));
    run(&farm, 0, "install -d -m 1777 .removals").succeeds();
    run(&farm, 0, &ask).succeeds();
    let (worker, hidden) = interrupt(&farm, "home", "frames");
    farm.kill("node-0");
    eventually("the worker ends with its lock", seconds(60), || !is_running(worker.as_raw()));
    assert!(!farm.on(1, "home/old").exists());
    eventually("the removal waits", seconds(60), || removals(&farm, 1)[0]["state"] == "waiting");

    // The user claims another group, and root's copy of the record must not lend it root's rights.
    let forge = r#"set -e; record=$(echo .removals/*); name=${record#*/}
        text=$(sed 's/"groups":\[65534/&,4321/' $record); grep -q 4321 <<<$text; echo "$text" >$record
        cp $record .removals/copy; chmod 600 .removals/copy; mkfifo .removals/pipe
        mv home/.removing-$name home/.removing-copy; mv $record home/record
        $GLOCKWORKS remove --resume .; test -e home/.removing-copy/roots/file
        mv home/.removing-copy home/.removing-$name; mv home/record $record"#;
    run(&farm, 1, forge).succeeds();
    run(&farm, 1, "mkdir moved && mv home moved && mkdir home").succeeds();
    // Its new kernel knows none of these folders.
    farm.up("").succeeds();
    run(&farm, 0, "$GLOCKWORKS remove --resume .").succeeds();
    let left = farm.on(1, "moved").join(hidden);
    assert_eq!(names(&left), ["groups", "roots"]);
    let [failed] = &removals(&farm, 1)[..] else { panic!("only one is a record") };
    assert_eq!([&failed["state"], &failed["user"]], [&json!("failed"), &json!(65534)]);
    assert!(failed["problem"].as_str().unwrap().starts_with("2 left"), "{failed}");
    fs::remove_dir_all(farm.on(1, "moved")).unwrap();
    run(&farm, 1, "$GLOCKWORKS remove --resume .").succeeds();
    assert!(removals(&farm, 1).is_empty());
    farm.stop_and_check();
}
