//! Several real mounts of one volume. Their daemons share a process, but not with the tests: a
//! thread that waits for a mount can hold its own process's memory map locked.

use std::cell::Cell;
use std::fs::File;
use std::future::poll_fn;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::{Child, Command, Stdio};
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use futures::future::join_all;
use glockworks_mount::{Ended, Mount, MountSettings};
use glockworks_runtime::{block_on, now, sleep};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rustix::process::{PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use tempfile::TempDir;
use tokio::sync::{mpsc, watch};

use crate::cluster;
use crate::double::{Node, Volume};
use crate::tools::{eventually, is_mounted};

pub struct Farm {
    daemons: Child,
    folder: TempDir,
}

impl Farm {
    pub fn start(nodes: usize) -> Self {
        let folder = TempDir::new().unwrap();
        let daemons = Command::new(std::env::current_exe().unwrap())
            .arg("daemons")
            .args((0..nodes).map(|node| folder.path().join(node.to_string())))
            .stdin(Stdio::piped())
            .spawn()
            .unwrap();
        let farm = Self { daemons, folder };
        eventually("all are mounted", || (0..nodes).all(|node| is_mounted(&farm.root(node))));
        farm
    }

    pub fn root(&self, node: usize) -> PathBuf {
        self.folder.path().join(node.to_string())
    }

    pub fn path(&self, node: usize, name: &str) -> PathBuf {
        self.root(node).join(name)
    }

    /// Stops or resumes one daemon. It is fenced if another node needs its locks after its lease.
    pub fn set_frozen(&self, node: usize, frozen: bool) {
        writeln!(self.daemons.stdin.as_ref().unwrap(), "{node} {frozen}").unwrap();
    }

    /// Tells the daemons to stop, without waiting for them.
    pub fn stop(&mut self) {
        self.daemons.stdin.take();
    }

    pub fn supervisor_threads(&self) -> usize {
        let threads = |process| std::fs::read_dir(format!("/proc/{process}/task")).unwrap().count();
        self.supervisors().into_iter().map(threads).sum()
    }

    /// Each is the child of the thread that started it until that has ended, and then of the first
    /// thread. So that one is read last.
    pub fn supervisors(&self) -> Vec<i32> {
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.daemons.id())).unwrap();
        let lists = Vec::from_iter(threads.flatten().map(|thread| thread.path().join("children")));
        let children: String = lists.iter().rev().flat_map(std::fs::read_to_string).collect();
        let children = children.split_whitespace().map(|child| child.parse().unwrap());
        std::collections::BTreeSet::from_iter(children).into_iter().collect()
    }

    /// A copy of the first daemon's `/dev/fuse`.
    pub fn device(&self) -> File {
        let files = std::fs::read_dir(format!("/proc/{}/fd", self.daemons.id())).unwrap().flatten();
        let devices = files.filter(|it| it.path().read_link().is_ok_and(|to| to == *"/dev/fuse"));
        let number = devices.filter_map(|it| it.file_name().to_str()?.parse().ok()).min().unwrap();
        let process = rustix::process::Pid::from_child(&self.daemons);
        let process = pidfd_open(process, PidfdFlags::empty()).unwrap();
        pidfd_getfd(process, number, PidfdGetfdFlags::empty()).unwrap().into()
    }

    pub fn signal_all(&self, signal: Signal) {
        kill(Pid::from_raw(self.daemons.id() as i32), signal).unwrap();
    }
}

impl Drop for Farm {
    fn drop(&mut self) {
        self.signal_all(Signal::SIGCONT);
        // Closing their input stops the daemons.
        self.daemons.wait().unwrap();
    }
}

pub fn run_daemons(mount_points: Vec<PathBuf>) {
    let (orders, mut incoming) = mpsc::unbounded_channel();
    std::thread::spawn(move || {
        BufReader::new(std::io::stdin())
            .lines()
            .for_each(|line| orders.send(line.unwrap()).unwrap());
    });
    let environment = cluster::environment();
    let volume = Volume::new();
    let frozen: Vec<Rc<Cell<_>>> = mount_points.iter().map(|_| Rc::default()).collect();
    let (stop, stopped) = watch::channel(());
    let obey = async {
        while let Some(order) = incoming.recv().await {
            let (node, freeze) = order.split_once(' ').unwrap();
            frozen[node.parse::<usize>().unwrap()].set((freeze == "true").then(now));
        }
        frozen.iter().for_each(|since| since.set(None));
        drop(stop);
    };
    let daemon = async |(path, frozen_since): (&PathBuf, &Rc<Cell<_>>)| {
        let mut mount = prepare(path).await;
        loop {
            let node = Node::join(
                Rc::clone(&volume),
                cluster::join(&environment).await,
                mount.upper_cache(),
                Rc::clone(frozen_since),
            );
            let stop = async { drop(stopped.clone().changed().await) };
            let serving = mount.serve(node.clone(), &node, stop);
            if unless_frozen(serving, || frozen_since.get().is_some()).await.unwrap()
                == Ended::Stopped
            {
                return mount.close().await;
            }
        }
    };
    block_on(async {
        cluster::start_master(&environment);
        tokio::join!(obey, join_all(mount_points.iter().zip(&frozen).map(daemon)))
    });
}

async fn prepare(path: &Path) -> Mount {
    std::fs::create_dir(path).unwrap();
    let supervisor_arguments = vec!["supervise".into()];
    let settings = MountSettings {
        restrictions: Default::default(),
        is_restart: false,
        on_mounted: || (),
        mount_point: path.into(),
        source: "glockworks".into(),
        supervisor_arguments,
    };
    Mount::prepare(settings, [127, 0, 0, 1].into(), None, 256 << 20).await.unwrap()
}

async fn unless_frozen<T>(work: impl Future<Output = T>, frozen: impl Fn() -> bool) -> T {
    let mut work = pin!(work);
    loop {
        let until_frozen = poll_fn(|context| match frozen() {
            true => Poll::Ready(None),
            false => work.as_mut().poll(context).map(Some),
        });
        if let Some(output) = until_frozen.await {
            return output;
        }
        sleep(Duration::from_millis(5)).await;
    }
}
