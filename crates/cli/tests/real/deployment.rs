//! The steps of docs/deployment.md for separate machines, with a loopback address for each.

use std::fs;
use std::process::Command;

use nix::sys::signal::Signal;

use crate::farm::{Job, eventually, glockworks, seconds};

#[test]
fn a_cluster_put_together_by_hand_works() {
    let folder = tempfile::tempdir().unwrap();
    let network = format!("127.255.{}", rand::random_range(240..255));
    let run = |words: &str| Job::start(glockworks(words).current_dir(&folder));
    run(&format!("init . --allow-file-leases --size 4G --store {network}.1 --masters {network}.2 --etcd {network}.3"))
        .succeeds();

    // Before anything else, since the order must not matter.
    let _master = run("master --index 0");
    let (clients, peers) =
        (format!("https://{network}.3:7402"), format!("https://{network}.3:7403"));
    let flags = format!(
        "--name a --data-dir etcd --listen-client-urls {clients} --advertise-client-urls {clients} \
         --listen-peer-urls {peers} --initial-advertise-peer-urls {peers} \
         --initial-cluster a={peers} \
         --client-cert-auth --trusted-ca-file tls/ca-cert.pem \
         --cert-file tls/client-cert.pem --key-file tls/client-key.pem \
         --peer-client-cert-auth --peer-trusted-ca-file tls/ca-cert.pem \
         --peer-cert-file tls/client-cert.pem --peer-key-file tls/client-key.pem"
    );
    let _etcd = Job::start(Command::new("etcd").args(flags.split(' ')).current_dir(&folder));
    assert!(run("store").fails().contains("--create"));
    let store = run("store --create");
    eventually("the store is ready", seconds(30), || store.output().contains("ready"));

    assert!(run("mount a").fails().contains("does not exist"));
    let [a, b] = ["a", "b"].map(|name| folder.path().join(name));
    fs::create_dir(&a).and_then(|()| fs::create_dir(&b)).unwrap();
    assert!(run("mount a").fails().contains("names no fence agent"));
    let path = folder.path().join("cluster.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace("fence_agent = \"\"", "fence_agent = \"none\"")).unwrap();
    assert!(run("mount a").fails().contains("glockworks format"));
    run("format").succeeds();

    let nodes = [run("mount a"), run("mount b")];
    eventually("both are mounted", seconds(30), || {
        let table = fs::read_to_string("/proc/self/mounts").unwrap();
        table.matches(folder.path().to_str().unwrap()).count() == 2
    });
    fs::write(a.join("greeting"), "hello").unwrap();
    assert_eq!(fs::read_to_string(b.join("greeting")).unwrap(), "hello");
    assert!(run("format --force").fails().contains("unmount"));

    nodes[0].signal(Signal::SIGTERM);
    Job::start(Command::new("umount").arg(&b)).succeeds();
    for node in nodes {
        node.succeeds();
    }
    assert!(run("fsck").succeeds().contains("1 files"));
    run("format --force").succeeds();
    assert!(run("fsck").succeeds().contains("0 files"));

    // The new volume must mount, though etcd and the master remember the old one.
    let node = run("mount a");
    eventually("it is mounted", seconds(30), || {
        assert!(!node.output().contains("glockworks: "), "{}", node.output());
        fs::read_to_string("/proc/self/mounts").unwrap().contains(a.to_str().unwrap())
    });
    node.signal(Signal::SIGTERM);
    node.succeeds();
}

#[test]
fn a_node_that_starts_before_its_network_waits_for_it() {
    let folder = tempfile::tempdir().unwrap();
    let script = r#"
        set -e
        "$0" init . --fence-agent none --allow-file-leases --store 192.0.2.1 --masters 192.0.2.1 --etcd 192.0.2.1
        mkdir mnt
        timeout 60 "$0" mount mnt 2>log &
        trap 'cat log; kill $!' EXIT
        says() { until grep -q "$1" log; do kill -0 $!; sleep 0.05; done; }
        says 'Waiting for the network'
        ip link set lo up && ip address add 192.0.2.1 dev lo
        says 'waiting for the block store'
    "#;
    let mut command = Command::new("unshare");
    command.args(["--net", "bash", "-c", script, env!("CARGO_BIN_EXE_glockworks")]);
    Job::start(command.current_dir(&folder)).succeeds();
}
