//! Snapshots of a mounted volume, taken under load.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::sys::signal::Signal;
use serde_json::json;

use crate::device::LoopDevice;
use crate::farm::{Farm, Job, eventually, glockworks, mock_agent, seconds, shell};
use crate::publishers::{Publishers, check_copy};

/// Sets a key of `[snapshots]`.
pub fn configure(farm: &Farm, key: &str, value: impl Into<toml::Value>) {
    let path = farm.path("cluster.toml");
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    config["snapshots"][key] = value.into();
    fs::write(path, config.to_string()).unwrap();
}

pub fn mounts(farm: &Farm, count: usize) -> Vec<PathBuf> {
    (0..count).map(|node| farm.on(node, "")).collect()
}

pub struct Mounted(pub PathBuf);

impl Mounted {
    fn snapshot(farm: &Farm, name: &str) -> Self {
        let folder = farm.path(&format!("view-{name}"));
        fs::create_dir_all(&folder).unwrap();
        farm.run(&format!("snapshot mount {name} {}", folder.display())).succeeds();
        Self(folder)
    }

    /// It has reflinks, and a sync of it waits for no other test's writes.
    pub fn new_xfs(folder: PathBuf) -> Self {
        let script = r#"set -e; mkdir "$0"; truncate -s 8G "$0.img"; mkfs.xfs -q "$0.img"
            mount -o loop "$0.img" "$0"; rm "$0.img""#;
        Job::start(shell(script).arg(&folder)).succeeds();
        Self(folder)
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        let is_unmounted = Command::new("umount").arg(&self.0).status().unwrap().success();
        assert!(is_unmounted || std::thread::panicking());
    }
}

/// Each is judged only after all are taken, so that later writes have had their chance to spoil it.
fn take_and_check(farm: &Farm, load: &Publishers) {
    let taken = ["first", "second", "third"].map(|name| {
        let before = load.synced();
        println!("{}", farm.run(&format!("snapshot create {name}")).succeeds());
        let after = load.synced();
        load.await_progress();
        (name, before, after)
    });
    let listed = farm.run("snapshot list").succeeds();
    assert!(listed.split_whitespace().step_by(2).eq(["first", "second", "third"]), "{listed}");
    assert!(farm.run("snapshot create first").fails().contains("already a snapshot"));
    for (name, before, after) in &taken {
        farm.run(&format!("fsck --snapshot {name}")).succeeds();
        let view = Mounted::snapshot(farm, name);
        check_copy(&view.0, before, after);
        let refusal = fs::write(view.0.join("new"), "").unwrap_err();
        assert_eq!(refusal.kind(), ErrorKind::ReadOnlyFilesystem);
    }
    let (view, (_, before, after)) = (Mounted::snapshot(farm, "first"), &taken[0]);
    assert!(farm.run("snapshot delete first").fails().contains("in use"));
    check_copy(&view.0, before, after);
    drop(view);
    for (name, ..) in taken {
        farm.run(&format!("snapshot delete {name}")).succeeds();
    }
    assert_eq!(farm.run("snapshot list --json").json(), json!([]));
    assert!(farm.run("snapshot delete first").fails().contains("no snapshot called"));
}

/// Starts a snapshot whose command says when it has begun, and then waits to be let go.
fn begin_slow_snapshot(farm: &Farm) -> Job {
    ["began", "go"].iter().for_each(|signal| drop(fs::remove_file(farm.path(signal))));
    configure(farm, "create", r#"touch "$TARGET" began; until [ -e go ]; do sleep 0.02; done"#);
    let command = farm.run("snapshot create slow");
    eventually("the hold begins", seconds(60), || farm.path("began").exists());
    command
}

fn a_forgotten_hold_spoils_only_its_snapshot(farm: &Farm, load: &Publishers) {
    let command = begin_slow_snapshot(farm);
    command.signal(Signal::SIGSTOP);
    let held = load.synced();
    std::thread::sleep(seconds(1));
    assert!(load.synced().iter().zip(held).all(|(now, held)| *now <= held + 1));
    fs::write(farm.path("go"), "").unwrap();
    load.await_progress();
    command.signal(Signal::SIGCONT);
    assert!(command.fails().contains("no snapshot was taken"));
    assert_eq!(farm.run("snapshot list --json").json(), json!([]));

    drop(begin_slow_snapshot(farm));
    load.await_progress();
    assert!(farm.run("snapshot list").succeeds().contains("unfinished"));
    assert!(farm.run("fsck --snapshot slow").fails().contains("never finished"));
    farm.run("snapshot delete slow").succeeds();
}

fn times_of_files(folder: &Path) -> Vec<(PathBuf, std::time::SystemTime)> {
    let entries = fs::read_dir(folder).unwrap().map(Result::unwrap);
    entries.map(|entry| (entry.path(), entry.metadata().unwrap().modified().unwrap())).collect()
}

#[test]
// needs: kind=busy cores=2 seconds=70
fn snapshots_of_the_store_have_all_that_was_synced() {
    let farm = Farm::start("--nodes 3 --size 4G");
    configure(&farm, "hold_seconds", 8);
    let load = Publishers::start(&mounts(&farm, 3));
    take_and_check(&farm, &load);
    a_forgotten_hold_spoils_only_its_snapshot(&farm, &load);

    let command = begin_slow_snapshot(&farm);
    let still = times_of_files(&farm.path("store"));
    std::thread::sleep(seconds(3));
    assert_eq!(times_of_files(&farm.path("store")), still);
    farm.kill("store");
    fs::write(farm.path("go"), "").unwrap();
    farm.up("").succeeds();
    assert!(command.fails().contains("hold ran out"));

    load.await_progress();
    load.stop();
    assert!((0..3).all(|node| !farm.log(&format!("node-{node}")).contains("incarnation is over")));
    farm.stop_and_check();
}

#[test]
// needs: kind=busy cores=2 seconds=50
fn snapshots_of_a_device_have_all_that_was_synced() {
    let farm = Farm::empty();
    Job::start(shell("mkdir -p mnt/{0,1,2}; truncate -s 1G disk").current_dir(farm.path("")))
        .succeeds();
    // A machine opens its device exclusively, so each node has its own way to the one file.
    let devices = [0, 1, 2].map(|_| LoopDevice::on(&farm.path("disk"), 4096));
    let ip = format!("127.255.238.{}", rand::random_range(1..255));
    let init =
        format!("init . --allow-file-leases --device {} --masters {ip} --etcd {ip}", devices[0].0);
    Job::start(glockworks(&init).current_dir(farm.path(""))).succeeds();
    let agent = mock_agent(&farm.path(""), "false");
    let config = (fs::read_to_string(farm.path("cluster.toml")).unwrap())
        .replace("fencing = \"reservations\"", "fencing = \"agent\"")
        .replace("fence_agent = \"\"", &format!("fence_agent = {agent:?}"))
        .replace("# machines =", "machines = { n0 = {}, n1 = {}, n2 = {} } #");
    fs::write(farm.path("cluster.toml"), &config).unwrap();
    farm.run("format").succeeds();
    let _servers = [farm.run("etcd"), farm.run("master")];
    let start_node = |node: usize| {
        let own = config.replace(&devices[0].0, &devices[node].0);
        fs::write(farm.path(&format!("{node}.toml")), own).unwrap();
        let words = format!("mount mnt/{node} --name n{node} --config {node}.toml");
        let job = Job::start(glockworks(&words).current_dir(farm.path("")));
        eventually("it joins", seconds(60), || job.output().contains("joined"));
        job
    };
    let nodes = [start_node(0), start_node(1)];
    for mount in mounts(&farm, 2) {
        let is_mounted =
            || Command::new("mountpoint").arg("-q").arg(&mount).status().unwrap().success();
        eventually("it is mounted", seconds(60), is_mounted);
    }

    assert!(farm.run("snapshot create first").fails().contains("only the array"));
    configure(&farm, "hold_seconds", 8);
    configure(&farm, "create", r#"cp disk "$TARGET""#);
    let load = Publishers::start(&mounts(&farm, 2));
    take_and_check(&farm, &load);
    a_forgotten_hold_spoils_only_its_snapshot(&farm, &load);

    let command = begin_slow_snapshot(&farm);
    let newcomer = start_node(2);
    fs::write(farm.path("go"), "").unwrap();
    assert!(command.fails().contains("a node joined"));

    fs::write(
        farm.path("other.toml"),
        config.replace(&format!("{:032x}", farm.config().cluster_id), &format!("{:032x}", 7)),
    )
    .unwrap();
    let mut adopt = glockworks("snapshot adopt --config other.toml");
    assert!(Job::start(adopt.current_dir(farm.path(""))).fails().contains("it is no copy"));

    load.await_progress();
    load.stop();
    for node in nodes.into_iter().chain([newcomer]) {
        node.signal(Signal::SIGTERM);
        assert!(!node.succeeds().contains("incarnation is over"));
    }
    farm.run("fsck").succeeds();
}

#[test]
// needs: kind=waits cores=2 seconds=10
fn a_bad_order_for_a_snapshot_changes_nothing() {
    let farm = Farm::start("--nodes 1 --size 1G");
    for name in ["..", "a/b", ".hidden", &"x".repeat(65)] {
        let (code, output) = farm.run(&format!("snapshot create {name}")).ends();
        assert!(code == Some(2) && output.contains("letters, digits"), "{output}");
    }
    let mount =
        |folder: &str| farm.run(&format!("snapshot mount x {}", farm.path(folder).display()));
    assert!(mount("log").fails().contains("no snapshot called x"));
    assert!(mount("nowhere").fails().contains("create it first"));
    assert!(farm.run("snapshot adopt").fails().contains("this cluster's already"));
    configure(&farm, "hold_seconds", 11);
    assert!(farm.run("snapshot create x").fails().contains("at most 10"));
    configure(&farm, "hold_seconds", 10);
    for (script, complaint) in [("false; touch \"$TARGET\"", "failed"), ("true", "did not make")] {
        configure(&farm, "create", script);
        assert!(farm.run("snapshot create x").fails().contains(complaint));
    }
    assert_eq!(farm.run("snapshot list --json").json(), json!([]));
    configure(&farm, "folder", ".");
    assert!(farm.run("snapshot delete store").fails().contains("no snapshot called"));
    farm.stop_and_check();
}

#[test]
// needs: kind=busy cores=3 seconds=80 gigabytes=4
fn snapshots_on_ceph_have_all_that_was_synced() {
    let farm = Farm::start("--nodes 3 --size 2G --disk ceph");
    configure(&farm, "hold_seconds", 8);
    let load = Publishers::start(&mounts(&farm, 2));
    take_and_check(&farm, &load);

    // It would not hear of the snapshot, and could change that when it woke.
    farm.signal("node-2", Signal::SIGSTOP);
    assert!(farm.run("snapshot create frozen").fails().contains("node-2 does not answer"));
    farm.signal("node-2", Signal::SIGCONT);
    assert_eq!(farm.run("snapshot list --json").json(), json!([]));
    eventually("it is back", seconds(60), || fs::read(farm.on(2, "log")).is_ok());
    load.stop();
    farm.stop_and_check();
}
