//! `scan`, compared with what a walk of the mount finds.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, chown};

use serde_json::json;

use crate::farm::{Farm, Job, eventually, glockworks, seconds, shell};

fn paths(text: &str, end: char) -> BTreeSet<&str> {
    text.split_terminator(end).collect()
}

#[test]
// needs: kind=waits cores=2 seconds=20
fn a_scan_agrees_with_du_and_find_while_mounted_and_after_every_node_is_killed() {
    let farm = Farm::start("--nodes 2 --size 4G");
    let run = |node, script| Job::start(shell(script).current_dir(farm.on(node, "")));
    run(0, "mkdir -p comet/wide comet/a/b/c nova; head -c 1M /dev/zero >comet/a/b/c/plate")
        .succeeds();
    run(1, "ln comet/a/b/c/plate comet/twin; ln -s nowhere nova/link; echo x >'nova/odd\nname'")
        .succeeds();
    // More names than are read at a time, from two nodes, so that the directory is hot.
    let makers = [
        run(0, "cd comet/wide; seq 1 2 4500 | xargs touch; sync ."),
        run(1, "cd comet/wide; seq 2 2 4500 | xargs touch; sync ."),
    ];
    makers.into_iter().for_each(|it| drop(it.succeeds()));
    chown(farm.on(1, "comet/twin"), Some(4321), None).unwrap();
    let found = run(0, "find . ! -type d -print0").succeeds();
    let sync = || (0..2).for_each(|node| drop(run(node, "sync -f .").succeeds()));
    sync();
    let sums = farm.run("scan --json --depth 1").json();
    let names = farm.run("scan --print0").succeeds();

    assert_eq!(paths(&names, '\0'), paths(&found, '\0'));
    assert_eq!(names.len(), found.len());
    let inodes = run(0, "du -s --inodes comet | cut -f1").succeeds();
    assert_eq!(sums["folders"]["/comet"]["files"].to_string(), inodes.trim());
    assert_eq!(sums["folders"].as_object().unwrap().len(), 3);
    let bytes = fs::metadata(farm.on(0, "comet/twin")).unwrap().blocks() * 512;
    assert_eq!(sums["users"]["4321"], json!({ "bytes": bytes, "files": 1 }));

    run(1, "rm comet/wide/7; touch comet/wide/last").succeeds();
    sync();
    ["node-0", "node-1"].into_iter().for_each(|node| farm.kill(node));
    let after = farm.run("scan --list /comet/wide/").succeeds();
    let after = paths(&after, '\n');
    assert!(
        after.len() == 4500
            && after.contains("./comet/wide/last")
            && !after.contains("./comet/wide/7")
    );
    assert!(farm.run("scan comet").succeeds().contains(" 4,501  /comet/wide"));
    for (words, advice) in [
        ("scan /mnt/farm/comet", "without the mount point"),
        ("scan comet/twin", "no folder /comet/twin"),
        ("scan --unused-for 6m", "such as 90d"),
        ("scan --unused-for 1y6m", "6months"),
        ("scan --older-than 90", "with its unit"),
        ("scan --user no-such-user", "the user's number"),
    ] {
        let (code, output) = farm.run(words).ends();
        assert!(code != Some(0) && output.contains(advice), "{words}: {output}");
    }
}

#[test]
// needs: kind=waits cores=2 seconds=15
fn a_scan_chooses_files_by_owner_and_age_and_sees_another_nodes_open() {
    // No call can set a file's ctime back, so the farm's first clock is behind.
    let farm = Farm::empty();
    let clock = [
        ("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1"),
        ("FAKETIME", "-100d"),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
        ("FAKETIME_DISABLE_SHM", "1"),
        ("NO_FAKE_STAT", "1"),
    ];
    Job::start(glockworks("up --nodes 2 --size 4G").arg(farm.path("")).envs(clock)).succeeds();
    ["cold", "texture"].iter().for_each(|name| fs::write(farm.on(0, name), [1; 5000]).unwrap());
    chown(farm.on(0, "cold"), Some(4321), None).unwrap();
    let others = "ln -s texture latest; mkfifo pipe; touch -h -d 2001-01-01 latest pipe";
    Job::start(shell(others).current_dir(farm.on(0, ""))).succeeds();
    Job::start(glockworks("down").arg(farm.path(""))).succeeds();
    farm.up("").succeeds();
    fs::write(farm.on(0, "new"), [1; 5000]).unwrap();
    File::open(farm.on(0, "new")).unwrap().sync_all().unwrap();
    fs::metadata(farm.on(1, "cold")).unwrap();
    fs::read(farm.on(1, "texture")).unwrap();
    let list = |words: &str| farm.run(&format!("scan --list {words}")).succeeds();
    let old = ["./cold", "./latest", "./pipe", "./texture"];
    assert_eq!(paths(&list("--older-than 90d"), '\n'), old.into());
    assert_eq!(paths(&list("--older-than 101d"), '\n'), ["./latest", "./pipe"].into());
    assert_eq!(list("--user 4321"), "./cold\n");
    eventually("the open is recorded", seconds(20), || list("--unused-for 90d") == "./cold\n");
    let sums = farm.run("scan --json").json();
    assert_eq!(sums["modified_days_ago"]["90"], json!({ "bytes": 16384, "files": 2 }));
    // The link and the pipe have no blocks.
    assert_eq!(sums["last_used_days_ago"]["90"], json!({ "bytes": 8192, "files": 3 }));

    fs::read(farm.on(1, "latest")).unwrap();
    assert_eq!(list("--unused-for 90d"), "./cold\n", "nothing records the use of a link or a pipe");
    // As from a variable that was never set.
    let unnamed = Job::start(shell(r#""$GLOCKWORKS" scan "" --print0"#).current_dir(farm.path("")));
    assert!(unnamed.fails().contains("for the whole volume"));
    farm.stop_and_check();
}

#[test]
// needs: kind=waits cores=2 seconds=8
fn top_adds_many_quiet_files_up_by_their_folder() {
    let farm = Farm::start("--nodes 1");
    let files = Vec::from_iter((0..1000).map(|it| farm.on(0, &format!("show/shot/{it}"))));
    fs::create_dir_all(farm.on(0, "show/shot")).unwrap();
    files.iter().for_each(|file| fs::write(file, "x").unwrap());
    eventually("the folder has most of the calls", seconds(60), || {
        let mut top = farm.run("top --json --interval 1");
        while top.is_running() {
            files.iter().for_each(|file| fs::write(file, "y").unwrap());
        }
        let frame = top.json();
        let calls = |row: &serde_json::Value| row["calls_per_s"].as_u64().unwrap_or(0);
        let folder = &frame["folders"][0];
        folder["path"] == "/show/shot" && calls(folder) * 2 > calls(&frame["total"])
    });
    farm.stop_and_check();
}
