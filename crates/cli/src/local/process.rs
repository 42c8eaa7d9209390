//! Processes that outlive the command that started them, and how a later command finds them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, setsid};
use procfs::process::StatFlags;
use serde::{Deserialize, Serialize};

use crate::system;

/// A pid alone may have been given to a stranger since, who must not get our signals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pub pid: i32,
    started: u64,
    boot: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Running,
    Paused,
    /// Killed, but it may still have its sockets and files.
    Dying,
    /// Zombies too: an init that never reaps them is common in containers.
    Gone,
}

impl Process {
    pub fn identify(pid: u32) -> io::Result<Self> {
        let pid = pid as i32;
        let stat = procfs::process::Process::new(pid).and_then(|process| process.stat());
        let boot = procfs::sys::kernel::random::boot_id().map_err(io::Error::other)?;
        Ok(Self { pid, started: stat.map_err(io::Error::other)?.starttime, boot })
    }

    /// Starts `command` in a session of its own, so that it survives the terminal.
    pub fn detach(mut command: Command, log: File) -> io::Result<Self> {
        command.stdin(Stdio::null());
        Self::start(command, log, true)
    }

    /// The same, but it keeps its input, and may stay in this process's session and group.
    #[allow(unsafe_code)]
    pub fn start(mut command: Command, log: File, leaves_session: bool) -> io::Result<Self> {
        command.current_dir("/").stdout(log.try_clone()?).stderr(log);
        // SAFETY: between fork and exec this makes two system calls and allocates nothing.
        unsafe {
            command.pre_exec(move || {
                system::raise_priority();
                Ok(leaves_session.then(setsid).transpose().map(drop)?)
            })
        };
        let pid = command.spawn()?.id();
        // Where the kernel shares the CPUs between sessions first, only this priority counts.
        if leaves_session {
            fs::write(format!("/proc/{pid}/autogroup"), system::DAEMON_NICENESS.to_string()).ok();
        }
        Self::identify(pid)
    }

    pub fn load(path: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(path).ok()?).ok()
    }

    pub fn save(&self, path: &Path) -> io::Result<()> {
        write_whole(path, &serde_json::to_string(self)?)
    }

    pub fn state(&self) -> State {
        let same_boot = procfs::sys::kernel::random::boot_id().is_ok_and(|id| id == self.boot);
        let found = procfs::process::Process::new(self.pid)
            .and_then(|process| Ok((process.stat()?, process.status()?)));
        let Ok((stat, status)) = found else { return State::Gone };
        let killed = (status.shdpnd | status.sigpnd) & (1 << (Signal::SIGKILL as u32 - 1)) != 0;
        match stat.state {
            _ if !same_boot || stat.starttime != self.started => State::Gone,
            'Z' | 'X' if stat.num_threads <= 1 => State::Gone,
            _ if killed || stat.flags & StatFlags::PF_EXITING.bits() != 0 => State::Dying,
            'T' | 't' => State::Paused,
            _ => State::Running,
        }
    }

    /// A session keeps its leader's pid from being used again, even once the leader has gone.
    pub fn with_followers(self, sessions: &BTreeMap<i32, Vec<Self>>) -> Vec<Self> {
        let session = sessions.get(&self.pid).map_or(&[][..], Vec::as_slice);
        let ours = |other: &Self| {
            other.boot == self.boot && (other.pid != self.pid || other.started == self.started)
        };
        let followers = session.iter().filter(|other| other.pid != self.pid);
        let followers = followers.filter(|_| session.iter().all(ours)).cloned();
        std::iter::once(self.clone()).chain(followers).collect()
    }

    pub fn is_gone(&self) -> bool {
        self.state() == State::Gone
    }

    pub fn signal(&self, signal: Signal) {
        if !self.is_gone() {
            // It may have ended just now. Callers watch what becomes of it.
            kill(Pid::from_raw(self.pid), signal).ok();
        }
    }
}

/// The processes that run this program, by their session.
pub fn by_session() -> BTreeMap<i32, Vec<Process>> {
    let boot = procfs::sys::kernel::random::boot_id().unwrap_or_default();
    let mut sessions = BTreeMap::<_, Vec<_>>::new();
    let all = procfs::process::all_processes().into_iter().flatten().flatten();
    for stat in all.filter_map(|process| process.stat().ok()) {
        // A supervisor is called "exe" for a moment, until it has named itself.
        if stat.comm.starts_with("glock") || stat.comm == "exe" {
            let process = Process { pid: stat.pid, started: stat.starttime, boot: boot.clone() };
            sessions.entry(stat.session).or_default().push(process);
        }
    }
    sessions
}

/// A reader never finds the file empty or half written.
pub fn write_whole(path: &Path, line: &str) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    fs::write(&draft, format!("{line}\n"))?;
    fs::rename(draft, path)
}
