//! A process that feeds the machine's watchdog, while the node has a lease or its kernel is clean.
//!
//! So a machine that has fallen silent is clean or reset after a known time, which is proof that needs no
//! power controller. One that has only lost its lease makes itself clean, and is not reset.
//!
//! It is a process of its own since it must outlive the other three, and keeps nothing of the mount.

use std::ffi::{CString, OsString};
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::time::Duration;

use glockworks_machine::linux::watchdog::Watchdog;
use glockworks_machine::linux::{abort_switch, procfs};
use glockworks_runtime::{block_on, now, sleep};
use nix::sys::signal::{SigSet, Signal};
use serde::{Deserialize, Serialize};

use super::board::Vitals;
use super::{Proof, channel, reap, start_as, undertaker};

/// Its name, and its first argument, by which this program knows its part.
pub const NAME: &str = "watchdog-feeder";
/// A cover makes the kernel clean after this long, so that a pause of 4 s costs nothing.
pub const LONGEST_LAPSE: Duration = Duration::from_millis(3_250);
/// The rest of it is for killing the holders of locks and hiding the ends of files.
const TIMEOUT: Duration = Duration::from_secs(6);
const INTERVAL: Duration = Duration::from_millis(100);
/// For the last mount's feeder to see that it has ended.
const PREDECESSOR_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub enum WatchdogRefusal {
    #[error("another mount or program has it")]
    Busy,
    /// To feed it would break that node's word.
    #[error("an earlier node has left it running, and it is about to reset this machine")]
    LeftRunning,
    #[error("{0}")]
    Failed(String),
}

impl From<io::Error> for WatchdogRefusal {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::ResourceBusy => Self::Busy,
            _ => Self::Failed(error.to_string()),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct WatchdogPaths {
    pub device: PathBuf,
    /// A file that is locked by the machine's one feeder, and is not empty while the watchdog runs.
    pub mark: PathBuf,
}

type Outcome = Result<Duration, WatchdogRefusal>;

/// Returns how long after the end of a lease the kernel is clean, or the machine has been reset.
pub async fn start(
    paths: WatchdogPaths,
    arguments: &[OsString],
    board: &File,
    proof: impl AsFd,
) -> Outcome {
    let unlocked = procfs::open(&format!("self/fd/{}", proof.as_fd().as_raw_fd()))?;
    let (process, socket) = start_as(NAME.as_ref(), arguments)?;
    drop(reap(process));
    channel::send_descriptors(&socket, [board.as_raw_fd(), unlocked.as_raw_fd()], None)?;
    let (sender, mut outcomes) = channel::open::<WatchdogPaths, Outcome>(socket)?;
    let _noticed_below = sender.send(paths);
    let timeout = outcomes.recv().await.ok_or(io::Error::other("its feeder has died"))??;
    // A feeder can be held up between its look and its write, for as long as the last write lasts.
    Ok(2 * timeout)
}

/// The whole life of the process. Call before it has a second thread.
pub fn run(socket: UnixStream) -> io::Result<()> {
    SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT, Signal::SIGHUP]).thread_block()?;
    undertaker::keep_apart(&CString::new(NAME)?)?;
    let ([board, proof], _) = channel::receive_descriptors(&socket)?;
    let (vitals, proof) = (Vitals::open(&board.into())?, Proof::from(proof));
    block_on(async {
        let (outcomes, mut orders) = channel::open::<Outcome, WatchdogPaths>(socket)?;
        let Some(paths) = orders.recv().await else { return Ok(()) };
        match take(&paths).await {
            Ok((watchdog, mark, timeout)) => {
                let _died_meanwhile = outcomes.send(Ok(timeout));
                feed(&watchdog, &vitals, &proof).await;
                watchdog.stop()?;
                mark.set_len(0)
            }
            Err(refusal) => {
                let _died_meanwhile = outcomes.send(Err(refusal));
                orders.recv().await;
                Ok(())
            }
        }
    })
}

async fn take(paths: &WatchdogPaths) -> Result<(Watchdog, File, Duration), WatchdogRefusal> {
    let (mut mark, began) = (File::options().create(true).append(true).open(&paths.mark)?, now());
    while let Err(error) = mark.try_lock() {
        match error {
            TryLockError::Error(error) => return Err(error.into()),
            _ if began.elapsed() >= PREDECESSOR_PATIENCE => return Err(WatchdogRefusal::Busy),
            TryLockError::WouldBlock => sleep(INTERVAL).await,
        }
    }
    if fs::metadata(&paths.mark)?.len() > 0 {
        return Err(WatchdogRefusal::LeftRunning);
    }
    mark.write_all(b"running")?;
    let started = Watchdog::start(&paths.device, TIMEOUT);
    let (watchdog, timeout) = started.or_else(|error| mark.set_len(0).and(Err(error)))?;
    Ok((watchdog, mark, timeout))
}

/// Ends when the mount has ended, and has left nothing in the kernel.
async fn feed(watchdog: &Watchdog, vitals: &Vitals, proof: &Proof) {
    let has_gone = || {
        let switch = proof.tenancy().map(|it| abort_switch::open(it.connection));
        matches!(switch, Some(Err(error)) if error.kind() == io::ErrorKind::NotFound)
    };
    let mut was_fed = true;
    loop {
        let has_ended = proof.is_given_up();
        let is_clean = proof.is_empty() || vitals.is_clean();
        if has_ended && (is_clean || has_gone()) {
            return;
        }
        let may_feed = is_clean || vitals.has_lease();
        if may_feed && let Err(error) = watchdog.feed() {
            tracing::error!(%error, "cannot feed the watchdog");
        }
        if std::mem::replace(&mut was_fed, may_feed) && !may_feed {
            tracing::warn!(
                "the watchdog resets this machine unless it gets a lease or is made clean"
            );
        }
        sleep(INTERVAL).await;
    }
}
