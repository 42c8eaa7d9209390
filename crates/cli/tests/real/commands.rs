//! The operator's commands, on clusters without mounts.

use std::fs;
use std::process::Command;

use nix::sys::signal::Signal;

use crate::farm::{Farm, Job, glockworks, is_running};

const SERVERS: [&str; 5] = ["store", "etcd-0", "master-0", "master-1", "master-2"];

#[track_caller]
fn assert_one_line(output: &str, expected: &str) {
    assert!(output.lines().count() == 1 && output.contains(expected), "{output}");
}

#[test]
fn up_starts_only_what_is_not_running() {
    let farm = Farm::start("--nodes 0");
    let pids = SERVERS.map(|name| farm.pid(name));
    assert!(farm.is_healthy());

    farm.kill("master-1");
    assert!(farm.run("status").needs_attention().contains("attention: master-1"));
    farm.up("").succeeds();
    for (name, pid) in SERVERS.into_iter().zip(pids) {
        assert_eq!(farm.pid(name) == pid, name != "master-1", "{name}");
    }

    // With no wait for them to die, as a script would do it.
    for name in SERVERS {
        farm.signal(name, Signal::SIGKILL);
    }
    farm.up("").succeeds();
    farm.run("bench locks --nodes 2 --seconds 0.5 --rate 500").succeeds();
    farm.stop_and_check();
}

#[test]
fn down_ends_paused_processes_and_spares_a_stranger_with_a_recorded_pid() {
    let farm = Farm::start("--nodes 0");
    let pids = SERVERS.map(|name| farm.pid(name));
    farm.kill("master-2");
    let mut stranger = Command::new("sleep").arg("60").spawn().unwrap();
    for file in ["run/master-2.pid", "run/master-2.id"].map(|file| farm.path(file)) {
        let text = fs::read_to_string(&file).unwrap();
        fs::write(file, text.replacen(&pids[4].to_string(), &stranger.id().to_string(), 1))
            .unwrap();
    }
    for name in &SERVERS[..4] {
        farm.signal(name, Signal::SIGSTOP);
    }

    farm.down();
    assert!(!pids.into_iter().any(is_running));
    assert!(is_running(stranger.id() as i32));
    stranger.kill().unwrap();
    stranger.wait().unwrap();
}

#[test]
fn two_clusters_share_a_machine() {
    let first = Farm::start("--nodes 0");
    let second = first.start_another("--nodes 0 --no-tls --masters 1 --size 40T");
    let benches = [&first, &second].map(|farm| farm.run("bench locks --seconds 1 --rate 1000"));
    for bench in benches {
        bench.succeeds();
    }
    first.stop_and_check();
    assert!(second.is_healthy());
    second.stop_and_check();
}

#[test]
fn an_emptied_store_is_reported_and_not_formatted_again() {
    let farm = Farm::start("--nodes 0");
    farm.down();
    fs::remove_dir_all(farm.path("store")).unwrap();
    farm.run("fsck").fails();
    assert_one_line(&farm.up("").fails(), "holds no disk");
}

#[test]
fn mistakes_get_one_clear_line() {
    let farm = Farm::start("--nodes 0 --size 4G");
    assert_one_line(&farm.up("--size 8G").fails(), "size is 4G");
    assert_one_line(&farm.up("--only node-0").fails(), "no node-0");
    assert_one_line(&farm.up("--node-memory 1K").fails(), "at least 16M");
    assert_one_line(&farm.run("format").fails(), "--force");
    assert_one_line(&farm.run("master --index 3").fails(), "only 3 masters");
    assert_one_line(&farm.run("master --index 0").fails(), "cannot listen");
    for (words, expected) in [
        ("status --config /no/such/cluster.toml", "cannot read"),
        ("down /no/such", "no cluster"),
        ("up /dev/null", "cannot use"),
        ("bench render /no/such", "cannot use"),
    ] {
        assert_one_line(&Job::start(&mut glockworks(words)).fails(), expected);
    }
    farm.down();
    assert_one_line(&farm.run("bench locks").fails(), "not running");
}
