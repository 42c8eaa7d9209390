//! A volume on a block device with 4 KiB sectors. A loop device cannot fence, so it needs an agent.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::Command;

use nix::sys::signal::Signal;

use crate::farm::{Job, eventually, glockworks, mock_agent, seconds, shell};

pub struct LoopDevice(pub String);

impl LoopDevice {
    pub fn on(file: &Path, sector_bytes: u32) -> Self {
        let mut attach = Command::new("losetup");
        attach.args(["--find", "--show", "--sector-size", &sector_bytes.to_string()]).arg(file);
        Self(Job::start(&mut attach).succeeds().trim().to_owned())
    }
}

impl Drop for LoopDevice {
    fn drop(&mut self) {
        Command::new("losetup").args(["--detach", &self.0]).status().unwrap();
    }
}

#[test]
fn a_device_that_cannot_fence_works_only_with_an_agent() {
    let folder = tempfile::tempdir().unwrap();
    Job::start(shell("mkdir mnt; truncate -s 1G disk").current_dir(&folder)).succeeds();
    let device = LoopDevice::on(&folder.path().join("disk"), 4096);
    let run = |words: &str| Job::start(glockworks(words).current_dir(&folder));
    let ip = format!("127.255.239.{}", rand::random_range(1..255));
    run(&format!("init . --allow-file-leases --device {} --masters {ip} --etcd {ip}", device.0))
        .succeeds();
    assert!(run("format").fails().contains("cannot fence"));

    let edit = |old: &str, new: &str| {
        let path = folder.path().join("cluster.toml");
        fs::write(&path, fs::read_to_string(&path).unwrap().replace(old, new)).unwrap();
    };
    edit("fencing = \"reservations\"", "fencing = \"agent\"");
    assert!(run("format").fails().contains("needs fence_agent"));
    // It never succeeds, so only the machine's return can free its locks.
    let agent = mock_agent(folder.path(), "false");
    edit("fence_agent = \"\"", &format!("fence_agent = {agent:?}"));
    edit("# machines =", "machines =");
    run("format").succeeds();

    let _servers = [run("etcd"), run("master")];
    assert!(run("mount mnt --name stranger").fails().contains("could not be fenced"));
    let mut node = run("mount mnt --name render-01");
    let (path, contents) = (folder.path().join("mnt/frame"), vec![7; 100_001]);
    eventually("it is mounted", seconds(60), || {
        fs::read_to_string("/proc/self/mounts").unwrap().contains(folder.path().to_str().unwrap())
    });
    let mut file = File::create(&path).unwrap();
    file.write_all(&contents).and_then(|()| file.sync_all()).unwrap();
    drop(file);

    node.signal(Signal::SIGKILL);
    node.ends();
    assert!(run("format --force").fails().contains("unmount"));
    node = run("mount mnt --name render-01");
    eventually("the file is back", seconds(60), || fs::read(&path).is_ok_and(|it| it == contents));
    node.signal(Signal::SIGTERM);
    node.succeeds();
    assert!(run("fsck").succeeds().contains("1 files"));
}
