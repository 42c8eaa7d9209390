//! What an operator does on purpose, under load: fencing, draining, restarting and unmounting.

use std::fs;

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP, SIGTERM};

use crate::farm::{Farm, eventually, is_running, seconds};
use crate::workloads::render;

pub fn stop(farm: &Farm, name: &str) {
    let pid = farm.pid(name);
    farm.signal(name, SIGTERM);
    eventually(&format!("{name} ends"), seconds(30), || !is_running(pid));
}

#[test]
// needs: cores=8 seconds=16
fn draining_restarting_and_unmounting_under_load_give_no_error_and_fence_nobody() {
    let farm = Farm::start("--nodes 4");
    let mut job = render(&farm, 3, "--seconds 12 --textures 128 --rate 50");
    job.wait_for_line("Rendering");
    let masters = ["master-0", "master-1", "master-2"];
    for name in masters {
        stop(&farm, name);
        farm.up("").succeeds();
        farm.run(&format!("drain --undo {name}")).succeeds();
    }
    farm.run("drain master-0").succeeds();
    farm.run("drain master-1").succeeds();
    assert!(farm.run("drain master-2").fails().contains("no other master is serving"));
    fs::write(farm.on(3, "last-words"), "unsynced").unwrap();
    stop(&farm, "node-3");
    assert_eq!(fs::read(farm.on(0, "last-words")).unwrap(), b"unsynced");
    assert!(job.is_running(), "the load ended before the trouble did");
    farm.run("drain --undo master-0").succeeds();

    let report = job.json();
    assert_eq!([&report["errors"], &report["wrong"], &report["hung"]], [0, 0, 0]);
    let logs = masters.map(|name| farm.log(name)).concat();
    assert!(!logs.contains("members lost a master") && !logs.contains("marked dead"), "{logs}");
    farm.stop_and_check();
}

#[test]
fn an_operator_fences_a_node_and_the_log_says_who_why_and_how_long() {
    let farm = Farm::start("--nodes 2");
    assert!(farm.run("fence node-9").fails().contains("no node is called node-9"));
    farm.signal("node-1", SIGSTOP);
    farm.run("fence node-1").succeeds();
    farm.signal("node-1", SIGCONT);

    eventually("it is logged", seconds(5), || farm.log("node-0").contains("fencing done"));
    let log = farm.log("node-0");
    let line = log.lines().find(|line| line.contains("fencing done")).expect("node-0 did it");
    for field in [r#"node="node-1""#, r#"by="node-0""#, "an operator", "lease_ms=", "replay_ms="] {
        assert!(line.contains(field), "{line}");
    }
    eventually("node-1 works again", seconds(30), || fs::write(farm.on(1, "back"), "").is_ok());
    farm.stop_and_check();
}
