//! A gateway's two processes, its node and its server. Neither goes on without the other.

use std::fs;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixDatagram;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use glockworks_machine::linux::server_group::ServerGroup;
use nix::mount::{MsFlags, mount};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sched::{CloneFlags, unshare};
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{SigSet, Signal, kill, killpg};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use nix::unistd::Pid;

pub struct Children {
    signals: SignalFd,
    node: Option<Child>,
    server: Option<Child>,
    group: Arc<ServerGroup>,
}

impl Children {
    /// Call on the only thread.
    pub fn new(state: &Path) -> Result<Self> {
        let path = state.join("private/server");
        let group = ServerGroup::create(&path)
            .with_context(|| format!("cannot make {}", path.display()))?;
        let heard = [Signal::SIGCHLD, Signal::SIGTERM, Signal::SIGINT, Signal::SIGHUP];
        let heard = SigSet::from_iter(heard);
        heard.thread_block()?;
        let signals = SignalFd::with_flags(&heard, SfdFlags::SFD_CLOEXEC)?;
        Ok(Self { signals, node: None, server: None, group: Arc::new(group) })
    }

    /// Returns once it has mounted, or with false if the gateway is told to stop first.
    pub fn start_node(&mut self, mut command: Command, state: &Path) -> Result<bool> {
        let path = state.join("private/mounted");
        let _left_by_a_predecessor = fs::remove_file(&path);
        let mounted = UnixDatagram::bind(&path)
            .with_context(|| format!("cannot listen at {}", path.display()))?;
        command.arg("--server-group").arg(self.group.path());
        command.arg0("glockworks").env("NOTIFY_SOCKET", path);
        self.node = Some(spawn(command, Signal::SIGTERM, || Ok(()))?);
        loop {
            let mut both = [self.signals.as_fd(), mounted.as_fd()]
                .map(|it| PollFd::new(it, PollFlags::POLLIN));
            poll(&mut both, PollTimeout::NONE)?;
            if both[0].any() != Some(true) {
                return Ok(true);
            }
            if self.is_told_to_stop()? {
                return Ok(false);
            }
        }
    }

    /// Runs it with mounts of its own, among which `private` shows at `export`, until told to stop.
    pub fn run_server(
        &mut self,
        mut command: Command,
        private: &Path,
        export: &Path,
    ) -> Result<()> {
        let (private, export) = (private.to_owned(), export.to_owned());
        let group = Arc::clone(&self.group);
        let prepare = move || {
            const NONE: Option<&str> = None;
            group.enter()?;
            unshare(CloneFlags::CLONE_NEWNS)?;
            mount(NONE, "/", NONE, MsFlags::MS_REC | MsFlags::MS_SLAVE, NONE)?;
            Ok(mount(Some(&private), &export, NONE, MsFlags::MS_BIND, NONE)?)
        };
        command.env_remove("NOTIFY_SOCKET");
        self.server = Some(spawn(command, Signal::SIGKILL, prepare)?);
        while !self.is_told_to_stop()? {}
        Ok(())
    }

    /// Waits for one signal. Fails if a child has ended.
    fn is_told_to_stop(&mut self) -> Result<bool> {
        let signal = self.signals.read_signal()?;
        if signal.is_some_and(|it| it.ssi_signo != Signal::SIGCHLD as u32) {
            return Ok(true);
        }
        for (what, child) in [("node", &mut self.node), ("server", &mut self.server)] {
            if let Some(status) = child.as_mut().map(Child::try_wait).transpose()?.flatten() {
                bail!("the gateway's {what} has ended ({status}); the lines above say why");
            }
        }
        Ok(false)
    }

    /// The server is simply killed, since each change that it has answered is committed.
    pub fn stop(self) -> Result<()> {
        if let Some(mut server) = self.server {
            let _all_have_ended = killpg(pid_of(&server), Signal::SIGKILL);
            server.wait()?;
        }
        drop(self.group);
        if let Some(mut node) = self.node
            && node.try_wait()?.is_none()
        {
            kill(pid_of(&node), Signal::SIGTERM)?;
            let status = node.wait()?;
            ensure!(status.success(), "the gateway's node has not stopped cleanly ({status})");
        }
        Ok(())
    }
}

fn pid_of(child: &Child) -> Pid {
    Pid::from_raw(child.id() as i32)
}

/// In a group of its own, so that a terminal's interrupt cannot stop the two in the wrong order.
#[allow(unsafe_code)]
fn spawn(
    mut command: Command,
    when_we_die: Signal,
    prepare: impl Fn() -> io::Result<()> + Send + Sync + 'static,
) -> Result<Child> {
    let before = move || {
        set_pdeathsig(when_we_die)?;
        SigSet::empty().thread_set_mask()?;
        prepare()
    };
    command.stdin(Stdio::null()).process_group(0);
    // SAFETY: this process has one thread, so its child can do anything before `exec`.
    unsafe { command.pre_exec(before) };
    command.spawn().with_context(|| format!("cannot start {}", command.get_program().display()))
}
