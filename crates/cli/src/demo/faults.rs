//! Killing a node and then a master, and timing the cluster's recovery from each.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use glockworks_cluster::ClusterStatus;
use glockworks_runtime::{sleep, timeout};
use indicatif::{ProgressBar, ProgressStyle};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::bench::measure::now_ns;
use crate::config::Config;
use crate::local::Service;
use crate::wiring::Wiring;

pub const VICTIM: u16 = 1;
const POLL: Duration = Duration::from_millis(50);
const RECOVERY_LIMIT: Duration = Duration::from_secs(30);

/// Times are in seconds from the start.
pub struct Fault {
    pub victim: Service,
    pub killed_at: f64,
    pub recovered_at: f64,
}

struct Night<'a> {
    config: &'a Config,
    wiring: Wiring,
    start_ns: u64,
    bar: ProgressBar,
}

pub async fn inflict(config: &Config, start_ns: u64, seconds: f64) -> Result<Vec<Fault>> {
    let style = ProgressStyle::with_template("Rendering [{wide_bar}] {pos}/{len} s")?;
    let bar = ProgressBar::new(seconds as u64).with_style(style.progress_chars("=> "));
    let night = Night { config, wiring: Wiring::new(config, None)?, start_ns, bar };
    let both = async {
        night.sleep_until(seconds * 0.25).await;
        let node =
            night.kill(Service::Node(VICTIM), "is fenced and replayed, and its locks have moved");
        let node = node.await?;
        night.sleep_until(seconds * 0.6).await;
        let master = night.kill(Service::Master(0), "has been replaced: every shard grants again");
        let master = master.await?;
        night.sleep_until(seconds).await;
        Ok(vec![node, master])
    };
    let faults = tokio::select! {
        faults = both => faults,
        _ = tokio::signal::ctrl_c() => Err(anyhow::anyhow!("interrupted")),
    };
    night.bar.finish_and_clear();
    faults
}

impl Night<'_> {
    fn now(&self) -> f64 {
        let now = now_ns().saturating_sub(self.start_ns) as f64 / 1e9;
        self.bar.set_position(now as u64);
        now
    }

    async fn sleep_until(&self, time: f64) {
        while self.now() < time {
            sleep(POLL).await;
        }
    }

    fn say(&self, news: String) {
        let now = self.now();
        self.bar.suspend(|| println!("  {now:5.1} s  {news}"));
    }

    async fn kill(&self, victim: Service, recovery: &str) -> Result<Fault> {
        let folder = &self.config.folder;
        let pid = std::fs::read_to_string(folder.join(format!("run/{victim}.pid")))?;
        kill(Pid::from_raw(pid.trim().parse()?), Signal::SIGKILL)?;
        let killed_at = self.now();
        self.say(format!("kill -9 {victim}"));

        let recovered = async {
            while !has_recovered(&self.wiring.survey(0).await?, &victim.to_string()) {
                self.sleep_until(self.now() + POLL.as_secs_f64()).await;
            }
            anyhow::Ok(())
        };
        let Ok(recovered) = timeout(RECOVERY_LIMIT, recovered).await else {
            bail!(
                "the cluster did not get over the loss of {victim}; see {}/log",
                folder.display()
            );
        };
        recovered?;
        let recovered_at = self.now();
        self.say(format!("{victim} {recovery}, after {:.2} s", recovered_at - killed_at));

        // Not at once, so that the plot shows the cluster at work without it.
        self.sleep_until(recovered_at + 2.0).await;
        let restarted = super::glockworks(&["up", "--only", &victim.to_string()], folder);
        ensure!(restarted.context("cannot run `up`")?, "{victim} did not start again");
        self.say(format!("{victim} is started again"));
        Ok(Fault { victim, killed_at, recovered_at })
    }
}

/// The view has no more use for the victim, and all shards grant.
fn has_recovered(ClusterStatus { view, masters, .. }: &ClusterStatus, victim: &str) -> bool {
    let Some(view) = view else { return false };
    let reports = masters.iter().filter_map(|(_, report)| report.as_ref().ok());
    let granting = reports.flat_map(|it| &it.shards).filter(|shard| shard.awaited.is_empty());
    view.members.values().all(|member| member.name != victim)
        && view.masters.values().all(|master| master.name != victim || !master.serving)
        && granting.count() == view.shards.len()
}
