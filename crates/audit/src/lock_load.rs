//! Runs `glockworks bench locks`, whose clients record what they held.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Child;

use anyhow::{Context, Result, ensure};

use crate::cluster::Cluster;
use crate::record::{Event, Recorder};
use crate::scenario::LockLoad;
use crate::time::{SECOND, wait_until};

const CLIENTS: &str = "16";
/// Few enough that about one request in seven finds the lock held elsewhere, and causes a demote.
const KEYS: &str = "20000";
/// This many requests in a hundred are cancelled just after they are sent.
const IMPATIENT_PERCENT: &str = "10";

pub struct LockClients {
    child: Child,
    output: PathBuf,
    load: LockLoad,
    seconds: u64,
}

impl LockClients {
    /// Returns once the clients hold what they were asked to hold.
    pub fn start(cluster: &Cluster, run: &Path, load: LockLoad, seconds: u64) -> Result<Self> {
        let output = run.join("bench-locks.txt");
        let mut command = cluster.command(&["bench", "locks", "--json", "--nodes", CLIENTS]);
        command.args(["--keys", KEYS]);
        command.args(["--impatient", IMPATIENT_PERCENT, "--seconds", &seconds.to_string()]);
        command.args(["--rate", &load.per_second.to_string(), "--record"]).arg(run.join("holders"));
        if load.held > 0 {
            command.args(["--held", &load.held.to_string()]);
        }
        command.stdout(File::create(&output)?).stderr(File::create(output.with_extension("log"))?);
        let mut clients = Self { child: command.spawn()?, output, load, seconds };
        if load.held > 0 {
            wait_until(300 * SECOND, || clients.has_ended() || clients.is_ready())?;
            ensure!(clients.is_ready(), "the lock clients did not get {} locks each", load.held);
        }
        Ok(clients)
    }

    fn printed(&self) -> String {
        fs::read_to_string(&self.output).unwrap_or_default()
    }

    fn is_ready(&self) -> bool {
        self.printed().lines().any(|line| line == "ready")
    }

    fn has_ended(&mut self) -> bool {
        !matches!(self.child.try_wait(), Ok(None))
    }

    pub fn finish(mut self, events: &Recorder) -> Result<()> {
        let ended = wait_until((self.seconds + 90) * SECOND, || self.has_ended())?;
        ensure!(ended, "the lock clients never finished");
        let result = serde_json::from_str(self.printed().lines().last().unwrap_or_default())
            .context("the lock clients gave no result; see bench-locks.log")?;
        let least_per_second = self.load.least_per_second.into();
        events.event(Event::LockBench { result, least_per_second });
        Ok(())
    }
}

impl Drop for LockClients {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
