//! `glockworks remove`: trees that go at once, and whose room comes back later.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use nix::sys::ptrace::{self, Options};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;
use serde_json::{Value, json};

use crate::farm::{Farm, Job, eventually, glockworks, is_running, seconds, shell};

/// Every machine knows this user. The program's own folder may be closed to it.
const AS_NOBODY: &str = r#"exec 3<"$GLOCKWORKS"; exec setpriv --reuid 65534 --regid 65534"#;
/// More than one read of a folder returns.
const MANY: usize = 2_000;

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
    // A worker that has only just been started has no command line yet.
    let is_settled = || removals(farm, node).iter().all(|it| it["state"] == "failed");
    eventually("no removal is left to do", seconds(240), is_settled);
    eventually("the workers end", seconds(240), || workers(farm, node).is_empty());
}

fn fill(folder: &Path) {
    fs::create_dir_all(folder).unwrap();
    (0..MANY).for_each(|number| drop(File::create(folder.join(number.to_string())).unwrap()));
}

/// Waits until a traced process stops for something other than a signal. True if it has forked.
fn outwait_step(pid: Pid, go_on: fn(Pid, Option<Signal>) -> nix::Result<()>) -> bool {
    loop {
        match waitpid(pid, Some(WaitPidFlag::__WALL)).unwrap() {
            WaitStatus::Stopped(_, signal) => go_on(pid, Some(signal)).unwrap(),
            WaitStatus::PtraceEvent(_, _, event) => return event != libc::PTRACE_EVENT_STOP,
            WaitStatus::PtraceSyscall(_) => return false,
            end => panic!("it ended too soon: {end:?}"),
        }
    }
}

/// Runs a script that ends by `exec` of a removal, whose worker is taken one call at a time, and
/// stopped after its first deletion in `folder`.
fn interrupt(farm: &Farm, script: &str, folder: &str) -> Pid {
    let folder = File::open(farm.on(0, folder)).unwrap();
    let changed = || folder.metadata().unwrap().modified().unwrap();
    let (filled, traced) = (changed(), farm.path("traced"));
    let job = run(farm, 0, &format!("until [ -e {traced:?} ]; do :; done; {script}"));
    let command = Pid::from_raw(job.pid() as i32);
    let forks = Options::PTRACE_O_TRACEFORK | Options::PTRACE_O_TRACEVFORK;
    ptrace::seize(command, forks | Options::PTRACE_O_TRACESYSGOOD).unwrap();
    File::create(traced).unwrap();
    assert!(outwait_step(command, ptrace::cont));
    let worker = Pid::from_raw(ptrace::getevent(command).unwrap() as i32);
    ptrace::detach(command, None).unwrap();
    while !outwait_step(worker, ptrace::syscall) && changed() == filled {
        ptrace::syscall(worker, None).unwrap();
    }
    // First, since a parent's end would hang up on a stopped worker.
    job.succeeds();
    kill(worker, Signal::SIGSTOP).unwrap();
    ptrace::detach(worker, None).unwrap();
    let state = || procfs::process::Process::new(worker.as_raw()).unwrap().stat().unwrap().state;
    eventually("the worker stops", seconds(60), || state() == 'T');
    worker
}

fn hidden_in(farm: &Farm, parent: &str) -> PathBuf {
    let hidden = names(&farm.on(0, parent)).into_iter().find(|it| it.starts_with(".removing-"));
    Path::new(parent).join(hidden.expect("the tree is hidden, and not yet gone"))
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
    let weakened = "setpriv --bounding-set=-all --inh-caps=-all /proc/self/fd/3 remove show/keep";
    let output = run(&farm, 0, &format!("exec 3<\"$GLOCKWORKS\"; {weakened}")).fails();
    assert!(output.contains("CAP_FOWNER"), "{output}");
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
// needs: kind=busy cores=2 seconds=10
fn a_folder_that_is_moved_out_from_under_the_worker_keeps_what_it_has() {
    let farm = Farm::start("--nodes 2 --size 4G");
    fill(&farm.on(0, "old/shot/frames"));
    let worker = interrupt(&farm, "exec $GLOCKWORKS remove old", "old/shot/frames");
    let hidden = hidden_in(&farm, "");
    assert_eq!(removals(&farm, 1)[0]["state"], "running");
    run(&farm, 1, "$GLOCKWORKS remove --resume .").succeeds();
    fs::rename(farm.on(1, "").join(hidden).join("shot"), farm.on(1, "rescued")).unwrap();
    assert_eq!(names(&farm.on(1, "rescued/frames")).len(), MANY - 1);
    kill(worker, Signal::SIGCONT).unwrap();
    outwait_workers(&farm, 0);
    assert_eq!(names(&farm.on(1, "rescued/frames")).len(), MANY - 1);
    assert_eq!(names(&farm.on(1, "")), [".removals", "rescued"]);
    assert!(removals(&farm, 1).is_empty());
    farm.stop_and_check();
}

#[test]
// needs: kind=busy cores=2 seconds=25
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
    let worker = interrupt(&farm, &ask, "home/old/frames");
    let hidden = hidden_in(&farm, "home");
    farm.kill("node-0");
    eventually("the worker ends with its lock", seconds(60), || !is_running(worker.as_raw()));
    assert!(!farm.on(1, "home/old").exists());
    eventually("the removal waits", seconds(60), || removals(&farm, 1)[0]["state"] == "waiting");

    // The user claims another group, and neither root's copy of the record nor a `chown` of it may
    // lend it root's rights.
    let forge = r#"set -e; record=$(echo .removals/*); name=${record#*/}
        text=$(sed 's/"groups":\[65534/&,4321/' $record); grep -q 4321 <<<$text; echo "$text" >$record
        cp $record .removals/copy; chmod 4600 .removals/copy; mkfifo .removals/pipe
        install -m 4600 /dev/null .removals/frozen; chattr +i .removals/frozen
        chown 0 $record; $GLOCKWORKS remove --resume .; test -e home/.removing-$name/roots/file
        chown 65534 $record; chmod 4600 $record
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
