//! Carries out runs and judges them: one, the short fixed set, or a soak of fresh seeds.

use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::thread;
use std::{fmt, fs};

use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;

use crate::faults::Kind;
use crate::judge::judge;
use crate::record::{Record, files_in};
use crate::run::Plan;
use crate::scenario::{self, Scenario};
use crate::time::{Nanos, SECOND, interrupted, now, seconds};
use crate::timeline::Timeline;

pub const HOT_POLICIES: [&str; 2] = ["defer", "bounce"];

#[derive(clap::Args)]
pub struct Campaign {
    /// The program to audit [default: the `glockworks` beside this one]
    #[arg(long, global = true)]
    glockworks: Option<PathBuf>,
    /// Where runs keep their clusters and records [default: $TMPDIR, or /var/tmp]
    #[arg(long, global = true)]
    out: Option<PathBuf>,
    // This leaves a passing run's record to be read or judged again. No gain was measured. It is
    // off because a soak's records would pile up on the disk. Turn it on to study a run that
    // passes. No journal entry covers it, and only its `--help` describes it.
    /// Keep the records of runs that pass, too
    #[arg(long, global = true)]
    keep: bool,
}

#[derive(Default)]
pub struct Tally {
    clean_runs: usize,
    /// Only those of the clean runs.
    faults: usize,
    length: Nanos,
    /// The timelines of the runs that broke a promise.
    failed: Vec<PathBuf>,
    /// The timelines of those that broke none, but were too slow to be held to the limit of 10 s.
    overloaded: Vec<PathBuf>,
}

impl Tally {
    fn add(&mut self, other: Self) {
        self.clean_runs += other.clean_runs;
        self.faults += other.faults;
        self.length += other.length;
        self.failed.extend(other.failed);
        self.overloaded.extend(other.overloaded);
    }

    /// An overloaded run is no success, or slowing the machine down would be a way to pass.
    pub fn exit_code(&self) -> u8 {
        match (&self.failed[..], &self.overloaded[..]) {
            ([], []) => 0,
            ([], _) => 3,
            _ => 1,
        }
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { clean_runs, faults, length, failed, overloaded } = self;
        let minutes = seconds(*length) / 60.0;
        write!(
            out,
            "{clean_runs} runs were clean, with {faults} faults in {minutes:.1} minutes; "
        )?;
        write!(out, "{} failed, and {} were overloaded", failed.len(), overloaded.len())?;
        for timeline in failed.iter().chain(overloaded) {
            write!(out, "\nsee {}", timeline.display())?;
        }
        if !overloaded.is_empty() {
            out.write_str(
                "\nAn overloaded run does not count. Either the file system stalls with no fault, \
                 or this machine is too busy for so many nodes.",
            )?;
        }
        Ok(())
    }
}

/// Judges the record in `folder`, and writes its timeline there.
pub fn judge_folder(folder: &Path) -> Result<Tally> {
    let record = Record::load(folder)?;
    let verdict = judge(&record)?;
    let timeline = Timeline { record: &record, verdict: &verdict };
    let path = folder.join("timeline.txt");
    fs::write(&path, timeline.in_full())?;
    println!("{}", timeline.summary());
    let end = record.events.iter().map(|(at, _)| *at).max().unwrap_or(0);
    let (faults, length) = (record.faults.len(), end.saturating_sub(record.header.began));
    Ok(match (&verdict.violations[..], verdict.overload) {
        ([], None) => Tally { clean_runs: 1, faults, length, ..Tally::default() },
        ([], Some(_)) => Tally { overloaded: vec![path], ..Tally::default() },
        _ => Tally { failed: vec![path], ..Tally::default() },
    })
}

impl Campaign {
    pub fn program(&self) -> Result<PathBuf> {
        let beside = std::env::current_exe()?.with_file_name("glockworks");
        Ok(std::path::absolute(self.glockworks.as_ref().unwrap_or(&beside))?)
    }

    pub fn plan(&self, scenario: Scenario, seed: u64, hot_policy: &str) -> Result<Plan> {
        Ok(Plan { scenario, seed, hot_policy: hot_policy.into(), program: self.program()? })
    }

    pub fn new_folder(&self, name: &str) -> Result<PathBuf> {
        let temporary = std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into());
        let out = self.out.clone().unwrap_or(temporary.into());
        fs::create_dir_all(&out)?;
        let out = out.canonicalize()?;
        let mut folders = (1..1000).map(|attempt| out.join(format!("{name}.{attempt}")));
        folders.find(|it| fs::create_dir(it).is_ok()).context("cannot make a folder")
    }

    pub fn run(&self, plan: &Plan) -> Result<Tally> {
        let name = format!("audit-{}-{}-{}", plan.scenario.name, plan.hot_policy, plan.seed);
        let folder = self.new_folder(&name)?;
        println!("{} in {}", plan.command(), folder.display());
        plan.carry_out(&folder)?;
        let tally = judge_folder(&folder)?;
        if tally.clean_runs == 1 && !self.keep {
            fs::remove_dir_all(&folder)?;
        } else {
            drop_disks(&folder)?;
        }
        Ok(tally)
    }

    /// Takes plans from `next` until it has none, with several clusters side by side.
    fn run_all(
        &self,
        clusters: usize,
        next: impl FnMut() -> Option<Result<Plan>> + Send,
    ) -> Result<Tally> {
        let (next, total) = (Mutex::new(next), Mutex::new(Tally::default()));
        let work = || {
            while let Some(plan) = { next.lock().expect("not poisoned")() }
                && !interrupted()
            {
                let tally = self.run(&plan?)?;
                total.lock().expect("not poisoned").add(tally);
            }
            anyhow::Ok(())
        };
        thread::scope(|scope| {
            let threads: Vec<_> = (0..clusters).map(|_| scope.spawn(work)).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("a run panicked"))
        })?;
        Ok(total.into_inner()?)
    }

    /// The fixed set of `make test`, by name. A small machine runs it with fewer nodes.
    pub fn short_set(&self) -> Result<Vec<(String, Plan)>> {
        let nodes = if is_small_machine()? { 3 } else { 4 };
        let named = |name| scenario::named(name).map_err(anyhow::Error::msg);
        let mut plans = Vec::new();
        for (seed, hot_policy) in (1..).zip(HOT_POLICIES) {
            plans.push(self.plan(Scenario { nodes, ..named("short")? }, seed, hot_policy)?);
        }
        plans.push(self.plan(Scenario { seconds: 15, ..named("lock-faults")? }, 3, "defer")?);
        plans.push(self.plan(Scenario { nodes, ..named("hostile")? }, 4, "defer")?);
        let faults = vec![Kind::SmallMtuNode, Kind::LossyNode];
        plans.push(self.plan(Scenario { nodes: 3, faults, ..named("bad-links")? }, 4, "defer")?);
        let faults =
            vec![Kind::FreezeOsd, Kind::KillOsdAndNode, Kind::RottenOsd, Kind::EmptyMonitor];
        plans.push(self.plan(Scenario { nodes: 3, faults, ..named("ceph")? }, 5, "defer")?);
        let name = |plan: &Plan| format!("{}-{}", plan.scenario.name, plan.hot_policy);
        Ok(plans.into_iter().map(|plan| (name(&plan), plan)).collect())
    }

    /// All of the fixed set, or `only` one of its runs. A small machine makes one run at a time.
    pub fn short(&self, only: Option<&str>) -> Result<Tally> {
        let mut set = self.short_set()?;
        set.retain(|(name, _)| only.is_none_or(|only| only == name));
        ensure!(!set.is_empty(), "no run has that name; see `audit short --list`");
        let mut plans = set.into_iter().map(|(_, plan)| Ok(plan));
        self.run_all(if is_small_machine()? { 1 } else { 4 }, || plans.next())
    }

    /// Starts runs with fresh seeds until the time is up.
    pub fn soak(&self, minutes: u64, clusters: usize, nodes: &[u16]) -> Result<Tally> {
        let deadline = now() + minutes * 60 * SECOND;
        let mut turns =
            ["any", "overlapping", "any", "overlapping", "full-store"].into_iter().cycle();
        self.run_all(clusters, || {
            let mut scenario = scenario::named(turns.next()?).ok().filter(|_| now() < deadline)?;
            scenario.nodes = *nodes.choose(&mut rand::rng())?;
            let hot_policy = HOT_POLICIES.choose(&mut rand::rng())?;
            Some(self.plan(scenario, rand::random::<u32>().into(), hot_policy))
        })
    }
}

fn is_small_machine() -> Result<bool> {
    Ok(thread::available_parallelism()?.get() < 8)
}

/// Disks are large, and worth keeping only when `fsck` found fault with them.
fn drop_disks(folder: &Path) -> Result<()> {
    if fs::read_to_string(folder.join("timeline.txt"))?.contains("the volume is not clean") {
        return Ok(());
    }
    for path in [files_in(folder), files_in(&folder.join("cluster"))].concat() {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if name.starts_with("store") || name.starts_with("etcd-") || name == "ceph" {
            fs::remove_dir_all(&path)?;
        }
    }
    Ok(())
}
