//! The parent of a node that mount(8) started. A broken invariant ends a node on purpose, and with
//! no service manager to start another, the machine would be out of the farm until morning.

use std::ffi::OsString;
use std::io::Read;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::Result;
use glockworks_mount::{Restrictions, restrictions_at};
use glockworks_runtime::{block_on, sleep, timeout};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::signal::unix::{self, SignalKind, signal};

use super::Files;
use super::options::Options;
use crate::local::process::{Process, State};

/// Set for each node but the first. It is no flag, since an earlier release would refuse that.
pub const RESTART: &str = "GLOCKWORKS_IS_RESTART";
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
const RESTART_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    mount_point: PathBuf,
    // These pass `ro`, `noexec` and `noatime` on from the mount helper, if it was
    // given those. `Restrictions` says what each gains. See journal/mounting-from-fstab.md.
    #[arg(long)]
    read_only: bool,
    #[arg(long)]
    no_exec: bool,
    #[arg(long)]
    no_atime: bool,
    /// For `glockworks mount`.
    #[arg(last = true)]
    flags: Vec<OsString>,
}

/// The command line that leads to [`run`].
pub(super) fn arguments(
    mount_point: &Path,
    options: &Options,
    source: &str,
) -> Result<Vec<OsString>> {
    let mut words: Vec<OsString> = vec!["tend".into(), mount_point.into()];
    words.extend(flags_for(options.restrictions).map(Into::into));
    words.extend(["--".into(), "--config".into(), std::path::absolute(source)?.into()]);
    words.push(format!("--source={source}").into());
    words.extend(options.name.iter().map(|name| format!("--name={name}").into()));
    words.extend(options.address.iter().map(|address| format!("--address={address}").into()));
    words.extend(options.timeout.is_none().then(|| "--await-controller".into()));
    words.extend(options.is_hard.then(|| "--hard".into()));
    Ok(words)
}

fn flags_for(
    Restrictions { read_only, no_exec, no_atime }: Restrictions,
) -> impl Iterator<Item = &'static str> {
    let flags = [(read_only, "--read-only"), (no_exec, "--no-exec"), (no_atime, "--no-atime")];
    flags.into_iter().filter_map(|(is_on, flag)| is_on.then_some(flag))
}

pub fn run(arguments: &Arguments) -> Result<()> {
    crate::logging::start("info");
    let Arguments { mount_point, read_only, no_exec, no_atime, flags } = arguments;
    let mut restrictions =
        Restrictions { read_only: *read_only, no_exec: *no_exec, no_atime: *no_atime };
    // Found now: after an upgrade, this path is the new program, and `current_exe` names no file.
    let program = std::env::current_exe()?;
    let files = Files::of(mount_point)?;
    block_on(async {
        let mut stop = signal(SignalKind::terminate())?;
        // It comes with `SIGTERM` at a shutdown, and must not end this before the node has left.
        let _ignored = signal(SignalKind::hangup())?;
        std::thread::Builder::new().spawn(stop_unless_confirmed)?;
        let (mut pause, mut is_restart) = (RESTART_PAUSE, false);
        loop {
            let mut node = Command::new(&program);
            node.arg0("glockworks").arg("mount").args(flags).args(flags_for(restrictions));
            node.stdin(Stdio::null());
            if std::mem::replace(&mut is_restart, true) {
                node.env(RESTART, "1");
            }
            let began = std::time::Instant::now();
            let (status, was_stopped) =
                run_node(node.arg(mount_point), mount_point, &mut stop).await?;
            if status.success() {
                let _turn = files.take_turn()?;
                if files.is_ours() {
                    std::fs::remove_file(files.record())?;
                }
                return Ok(());
            }
            // A node that has failed leaves its dead mount in place. If there is none, it never
            // mounted, or the operator has given up on it.
            if was_stopped || !files.is_ours() || restrictions_at(mount_point)?.is_none() {
                return Err(crate::AlreadyReported.into());
            }
            if began.elapsed() > LONGEST_PAUSE {
                pause = RESTART_PAUSE;
            }
            tracing::warn!(%status, ?pause, "the node has ended; starting another");
            let was_stopped = timeout(pause, stop.recv()).await.is_ok();
            pause = LONGEST_PAUSE.min(pause * 2);
            match restrictions_at(mount_point)? {
                // They may have been changed by a remount.
                Some(latest) if !was_stopped && files.is_ours() => restrictions = latest,
                _ => return Err(crate::AlreadyReported.into()),
            }
        }
    })
}

/// The helper sends a byte when it has done. If it ends before that, `mount` has failed, and has told
/// umount(8) nothing of this node.
fn stop_unless_confirmed() {
    if std::io::stdin().read_exact(&mut [0]).is_err() {
        tracing::warn!("the command that began this mount has ended before it; stopping");
        kill(Pid::this(), Signal::SIGTERM).expect("a process may signal itself");
    }
}

/// Passes on a request to stop, and says whether there was one.
async fn run_node(
    command: &mut Command,
    mount_point: &Path,
    stop: &mut unix::Signal,
) -> Result<(ExitStatus, bool)> {
    let mut ended = signal(SignalKind::child())?;
    let mut node = command.spawn()?;
    let process = Process::identify(node.id())?;
    let mut was_stopped = false;
    loop {
        if let Some(status) = node.try_wait()? {
            return Ok((status, was_stopped));
        }
        tokio::select! {
            _ = ended.recv() => {}
            // No signal tells of a death while one of its threads is stuck.
            () = sleep(LOOK_INTERVAL) => if process.state() == State::Dying {
                let _tried_again_soon = glockworks_mount::abort_if_abandoned(mount_point);
            },
            _ = stop.recv() => {
                was_stopped = true;
                kill(Pid::from_raw(node.id() as i32), Signal::SIGTERM)?;
            }
        }
    }
}
