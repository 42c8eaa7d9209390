//! One run from start to end: a cluster, the load, the faults, and the final reading.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};

use crate::cluster::{Cluster, Delay, FIRST_GIGABYTES, MemoryLimit, Process, process};
use crate::faults::{self, Kind, Stage};
use crate::load::{CHANGED_OBJECTS, Crew, Probe, Workload};
use crate::lock_load::LockClients;
use crate::quotas::{CappedTree, check_count};
use crate::record::{Event, Header, Record, Recorder};
use crate::scenario::Scenario;
use crate::time::{MILLISECOND, SECOND, Span, now, pause};

/// The budgets of the memory scenario, and what its cgroups allow beyond them.
const NODE_MEGABYTES: u64 = 64;
const MASTER_MEGABYTES: u64 = 512;
const PAGE_CACHE_MEGABYTES: u64 = 128;
/// How long that scenario evicts and squeezes before a master is killed.
const SQUEEZE_SECONDS: u64 = 30;
const FAR_STORE_MILLISECONDS: u64 = 6;

#[derive(Clone)]
pub struct Plan {
    pub scenario: Scenario,
    pub seed: u64,
    pub hot_policy: String,
    pub program: PathBuf,
}

impl Plan {
    pub fn command(&self) -> String {
        let Scenario { name, nodes, seconds, faults, .. } = &self.scenario;
        let mut command = format!(
            "audit run {name} --seed {} --nodes {nodes} --seconds {seconds} --hot-policy {}",
            self.seed, self.hot_policy
        );
        if crate::scenario::named(name).is_ok_and(|usual| usual.faults != *faults) {
            let names: Vec<_> = faults.iter().map(|kind| kind.name()).collect();
            command += &format!(" --faults {}", names.join(","));
        }
        command
    }

    fn is_squeezed(&self) -> bool {
        self.scenario.workload == Workload::FarmUnderPressure
    }

    fn up_flags(&self) -> Vec<String> {
        let nodes = self.scenario.nodes;
        let mut flags = format!(
            "--nodes {nodes} --etcd-members 3 --size {FIRST_GIGABYTES}G --hot-policy {} \
             --lose-unflushed --trace",
            self.hot_policy
        );
        if self.scenario.is_on_ceph {
            flags += " --disk ceph";
        }
        if self.is_squeezed() {
            flags +=
                &format!(" --node-memory {NODE_MEGABYTES}M --master-memory {MASTER_MEGABYTES}M");
        }
        if self.scenario.has_far_store {
            flags += " --metrics";
        }
        flags.split(' ').map(String::from).collect()
    }

    /// Leaves the record in `folder`. What goes wrong on the way is part of that record.
    pub fn carry_out(&self, folder: &Path) -> Result<()> {
        let events = Recorder::open(&folder.join("events.jsonl"))?;
        let (nodes, began) = (self.scenario.nodes, now());
        events.event(Event::Header(Header {
            command: self.command(),
            nodes,
            began,
            began_unix_milliseconds: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64,
            overloaded: nodes >= 96 && self.hot_policy == "bounce",
            bounces: self.hot_policy == "bounce",
            traced: true,
        }));
        let mut cluster = Cluster::new(&self.program, folder.join("cluster"), nodes, 3);
        let crew = Crew::new(folder, cluster.mounts(), nodes, self.seed, began)?;

        let result = self.set_up(&mut cluster).and_then(|_delay| {
            let stage = Stage { cluster: &cluster, crew: &crew, events: &events };
            let loaded = self.load(stage, folder);
            if loaded.is_err() {
                cluster.save_status();
            }
            if self.scenario.has_far_store && loaded.is_ok() {
                match cluster.sum_over_nodes("glockworks_node_reads_from_peers_total")? {
                    0 => events.trouble("no node read from another's memory"),
                    reads => events.note(format!("{reads} reads came from other nodes' memory")),
                }
            }
            events.note("stop the load");
            crew.stop()?;
            loaded?;
            if self.scenario.has_quotas {
                events.note(format!("the quotas count all {} bytes", check_count(&cluster, "")?));
            }
            read_everything_back(stage, folder)
        });
        if let Err(error) = result {
            events.trouble(format!("the run could not go on: {error:#}"));
        }
        cluster.panics().into_iter().for_each(|panic| events.trouble(panic));
        Ok(())
    }

    fn set_up(&self, cluster: &mut Cluster) -> Result<Option<Delay>> {
        if self.scenario.faults.iter().any(|kind| kind.fills_store()) {
            cluster.give_store_a_file_system()?;
        }
        cluster.is_on_ceph = self.scenario.is_on_ceph;
        cluster.up(&self.up_flags())?;
        if self.scenario.faults.contains(&Kind::JumpClock) {
            cluster.give_each_process_a_clock()?;
        }
        let delay = FAR_STORE_MILLISECONDS * MILLISECOND;
        self.scenario.has_far_store.then(|| cluster.move_store_away(delay)).transpose()
    }

    fn load(&self, stage: Stage, folder: &Path) -> Result<()> {
        let Stage { crew, events, .. } = stage;
        if crew.nodes > 0 {
            ensure!(crew.run_once(Probe::Prepare, [0])?, "the clients' files could not be made");
        }
        events.note("start the load");
        crew.start(self.scenario.workload)?;
        let mut squeeze = self.is_squeezed().then(|| Squeeze::new(stage)).transpose()?;

        let over = AtomicBool::new(false);
        thread::scope(|scope| {
            let tender = scope.spawn(|| {
                while !over.load(Ordering::Relaxed) {
                    crew.tend()?;
                    squeeze.iter_mut().for_each(Squeeze::watch);
                    pause(200 * MILLISECOND)?;
                }
                anyhow::Ok(())
            });
            let watcher = scope.spawn(|| crate::host::watch(folder, events, &over));
            let result = self.disturb(stage, folder);
            over.store(true, Ordering::Relaxed);
            let watched = watcher.join().expect("watching does not panic");
            result.and(tender.join().expect("tending does not panic")).and(watched)
        })?;
        squeeze.iter().for_each(Squeeze::report);
        stage.restart_the_dead(|_| true)
    }

    fn disturb(&self, stage: Stage, folder: &Path) -> Result<()> {
        let Scenario { seconds, workload, locks, faults, overlap, .. } = &self.scenario;
        if self.is_squeezed() {
            pause(SQUEEZE_SECONDS * SECOND)?;
        }
        let start_clients = |load| LockClients::start(stage.cluster, folder, load, *seconds);
        let lock_clients = locks.map(start_clients).transpose()?;
        let span = Span::new(now(), now() + seconds * SECOND);
        pause(2 * SECOND)?;
        let mut capped =
            self.scenario.has_quotas.then(|| CappedTree::new(stage.cluster)).transpose()?;

        for (played, round) in faults::rounds(faults, *overlap, self.seed).enumerate() {
            if if *seconds == 0 { played == faults.len() } else { now() >= span.to } {
                break;
            }
            ensure!(stage.play(&round)?, "a minute after the fault ended, not every node works");
            capped.iter_mut().try_for_each(CappedTree::check_and_refill)?;
        }
        pause(span.to.saturating_sub(now()))?;

        if *workload == Workload::HotDirectory {
            stage.events.event(Event::Contended(span));
        }
        lock_clients.map_or(Ok(()), |clients| clients.finish(stage.events))
    }
}

/// Reads all that was changed: through the nodes' caches, and again from the disk after `fsck`.
fn read_everything_back(Stage { cluster, crew, events }: Stage, folder: &Path) -> Result<()> {
    let changed = Record::load(folder)?.calls.into_iter().filter_map(|call| call.request.changed());
    fs::write(folder.join(CHANGED_OBJECTS), serde_json::to_vec(&BTreeSet::from_iter(changed))?)?;
    let verify = || {
        events.note("read everything back");
        if !crew.run_once(Probe::Verify, 0..crew.nodes)? {
            events.trouble("not everything could be read back");
        }
        cluster.down()
    };

    verify()?;
    let report = cluster.fsck().context("the volume is not clean")?;
    events.note(format!("fsck: {}", report.trim().lines().last().unwrap_or_default()));
    if crew.nodes > 0 {
        cluster.up(&[])?;
        verify()?;
    }
    Ok(())
}

/// Hard memory limits around each node with its applications, and around each master.
struct Squeeze<'a> {
    stage: Stage<'a>,
    groups: Vec<Squeezed>,
}

struct Squeezed {
    process: Process,
    limit: MemoryLimit,
    budget_megabytes: u64,
    peak_megabytes: u64,
}

impl<'a> Squeeze<'a> {
    fn new(stage: Stage<'a>) -> Result<Self> {
        let mut groups = Vec::new();
        for process in stage.cluster.processes() {
            let (budget_megabytes, more, mut pids) = match process {
                Process::Node(node) => {
                    (NODE_MEGABYTES, PAGE_CACHE_MEGABYTES, stage.crew.pids(node))
                }
                Process::Master(_) => (MASTER_MEGABYTES, 0, Vec::new()),
                _ => continue,
            };
            pids.extend(stage.cluster.pid(process));
            let limit = MemoryLimit::new((budget_megabytes + more) << 20)?;
            limit.add(&pids)?;
            groups.push(Squeezed { process, limit, budget_megabytes, peak_megabytes: 0 });
        }
        Ok(Self { stage, groups })
    }

    /// Notes each daemon's size, and puts one that was restarted back under its limit.
    fn watch(&mut self) {
        for group in &mut self.groups {
            let Some(pid) = self.stage.cluster.pid(group.process) else { continue };
            // This fails only if the daemon has just been killed.
            let _ = group.limit.add(&[pid]);
            let megabytes = process::private_kilobytes(pid).unwrap_or(0) >> 10;
            group.peak_megabytes = group.peak_megabytes.max(megabytes);
        }
    }

    fn report(&self) {
        for Squeezed { process, limit, budget_megabytes, peak_megabytes } in &self.groups {
            let hits = limit.hits();
            let text = format!(
                "{process} used up to {peak_megabytes} MiB of its {budget_megabytes}; its cgroup \
                 reached its limit {hits} times"
            );
            let unsqueezed = matches!(process, Process::Node(_)) && hits == 0;
            if peak_megabytes > budget_megabytes || unsqueezed {
                self.stage.events.trouble(text);
            } else {
                self.stage.events.note(text);
            }
        }
    }
}
