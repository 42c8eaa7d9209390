//! The cluster's processes by name, and what `/proc` says of them.

use std::fmt;
use std::fs;

use nix::sched::{CpuSet, sched_setaffinity};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::record::{Node, files_in};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Process {
    Store,
    Monitor(u16),
    Manager,
    Osd(u16),
    Etcd(u16),
    Master(u16),
    /// The node's daemon, without its supervisor.
    Node(Node),
}

impl fmt::Display for Process {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Store => write!(out, "store"),
            Self::Monitor(number) => write!(out, "mon-{number}"),
            Self::Manager => write!(out, "mgr-0"),
            Self::Osd(number) => write!(out, "osd-{number}"),
            Self::Etcd(number) => write!(out, "etcd-{number}"),
            Self::Master(number) => write!(out, "master-{number}"),
            Self::Node(number) => write!(out, "node-{number}"),
        }
    }
}

pub fn names(processes: &[Process]) -> String {
    processes.iter().map(Process::to_string).collect::<Vec<_>>().join(",")
}

/// A process that has already gone needs no signal.
pub fn signal(pids: &[u32], signal: Signal) {
    for &pid in pids {
        let _ = kill(Pid::from_raw(pid as i32), signal);
    }
}

/// The first word after `field:` in the process's status.
fn status(pid: u32, field: &str) -> Option<String> {
    let text = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let rest = text.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix(':'))?;
    rest.split_whitespace().next().map(String::from)
}

/// A zombie's other threads may still hold its files and ports.
pub fn is_alive(pid: u32) -> bool {
    status(pid, "State").is_some_and(|state| state != "Z" && state != "X")
        || status(pid, "Threads").is_some_and(|threads| threads != "1")
}

pub fn children(pid: u32) -> Vec<u32> {
    let text = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap_or_default();
    text.split_whitespace().flat_map(str::parse).collect()
}

pub fn private_kilobytes(pid: u32) -> Option<u64> {
    status(pid, "RssAnon")?.parse().ok()
}

pub fn threads(pid: u32) -> Option<u64> {
    status(pid, "Threads")?.parse().ok()
}

pub fn command_line(pid: u32) -> String {
    fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default()
}

pub fn confine(pid: u32, cpus: &CpuSet) {
    for thread in files_in(format!("/proc/{pid}/task").as_ref()) {
        if let Some(thread) = thread.file_name().and_then(|name| name.to_str()?.parse().ok()) {
            let _ = sched_setaffinity(Pid::from_raw(thread), cpus);
        }
    }
}
