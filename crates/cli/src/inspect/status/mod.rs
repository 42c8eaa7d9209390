//! `status`: every process, the shards, the space, and whether anything needs attention.

mod holdings;
mod processes;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::{join_all, join5};
use glockworks_ceph::Review;
use glockworks_cluster::observer::{FencingProgress, Question, Summary};
use glockworks_cluster::{
    ClusterStatus, Duty, Incarnation, MemberState, PROOF_STEP, StoreError, View, read_view,
};
use glockworks_disk::Headroom;
use glockworks_fs::interface::Usage;
use glockworks_runtime::{block_on, timeout};
use indicatif::{HumanBytes, HumanCount};
use serde::Serialize;

use self::holdings::Holding;
use self::processes::{Process, State};
use super::asking::Asker;
use super::stalls::noting_stalls;
use super::text::{milliseconds, span, table};
use super::{Misfit, STUCK, why_no_view};
use crate::config::{Config, ConfigArgument};
use crate::wiring::Wiring;
use crate::wording::some_of;

const PATIENCE: Duration = Duration::from_secs(2);
/// How often to ask in all, if this process stands still each time.
const ATTEMPTS: usize = 4;
const NEARLY_FULL_PERCENT: u64 = 95;

#[derive(clap::Args)]
#[command(after_help = "Exit status: 0 if all is well, 3 if something needs attention, 1 if the \
    cluster is not running or on an error.")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Print one line of JSON
    #[arg(long)]
    json: bool,
}

type Summaries = BTreeMap<Incarnation, Summary>;

#[derive(Serialize)]
struct Status {
    /// Of the program that asks.
    version: &'static str,
    healthy: bool,
    /// Why not, in words.
    problems: Vec<String>,
    /// Of the view. `None` if the cluster is not running.
    epoch: Option<u64>,
    /// Of the protocol that the cluster speaks.
    level: Option<u16>,
    #[serde(skip)]
    view_error: Option<StoreError>,
    #[serde(skip)]
    misfit: Option<String>,
    store: Process,
    etcd: Vec<Process>,
    masters: Vec<Process>,
    nodes: Vec<Process>,
    shards: Shards,
    fencings: Vec<Fencing>,
    /// What holds up the fencings, and the sweep of a new era.
    #[serde(skip)]
    obstacles: Vec<String>,
    /// Fenced nodes that have not joined again, and may do so with files open.
    absent: Vec<String>,
    shortfalls: Vec<Shortfall>,
    space: Option<Space>,
    /// The largest trees that have quotas, and then the largest users within such trees.
    largest: Vec<Holding>,
    /// Of the store's own disk, which may fill before the volume does. Less the journals' room.
    headroom: Option<Headroom>,
    /// If the disk is Ceph's, and it answers.
    ceph: Option<Review>,
}

#[derive(Default, Serialize)]
struct Shards {
    granting: usize,
    rebuilding: usize,
    /// They have no master, or one that does not answer.
    unserved: usize,
}

#[derive(Serialize)]
struct Fencing {
    node: String,
    cause: String,
    by: Option<String>,
    /// These two are the word of the node that does it.
    step: Option<String>,
    running_ms: Option<u64>,
}

/// It needs no attention, so the cluster still counts as healthy.
#[derive(Serialize)]
struct Shortfall {
    nodes: BTreeSet<String>,
    /// What their kernels lack, each with its cost.
    lacks: Vec<String>,
}

#[derive(Clone, Copy, Serialize)]
struct Space {
    total_bytes: u64,
    free_bytes: u64,
    total_inodes: u64,
    free_inodes: u64,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    // It judges others by whether they answer in time, which a starved process cannot tell.
    crate::system::raise_priority();
    let mut status = block_on(judge(&arguments.config.load()?))?;
    status.healthy = status.problems.is_empty();
    if arguments.json {
        println!("{}", serde_json::to_string(&status)?);
    } else {
        status.print();
    }
    if status.epoch.is_none() {
        return Err(crate::AlreadyReported.into());
    }
    super::verdict(status.healthy)
}

/// Asks again if a problem may be of its own making.
async fn judge(config: &Config) -> Result<Status> {
    for _ in 0..ATTEMPTS {
        let (status, has_stalled) = noting_stalls(gather(config)).await;
        let mut status = status?;
        status.problems = status.problems();
        if status.problems.is_empty() || !has_stalled {
            return Ok(status);
        }
    }
    bail!("this machine is too busy to tell who answers in time; ask again, or from another one")
}

async fn gather(config: &Config) -> Result<Status> {
    let (wiring, asker) = (&Wiring::for_any_machine(config, None)?, Asker::new(config)?);
    let etcd = config.etcd.addresses.iter().enumerate().map(async |(index, &address)| {
        let read = async {
            let member = wiring.view_store_at(&[address])?;
            read_view(&member).await?;
            member.check_alarms().await?;
            Ok(String::new())
        };
        let state = match wiring.is_only_a_node() {
            true => (State::Elsewhere, "only a server can ask it".into()),
            false => ask(read).await,
        };
        Process::new(format!("etcd-{index}"), address, state)
    });
    let (mut space, mut headroom, mut build) = (None, None, None);
    let mut with_quotas = None;
    let store = ask(async {
        let disk = wiring.reach_disk().await?;
        glockworks_format::check_cluster(&*disk, config.cluster_id).await?;
        let volume = glockworks_format::read_geometry(&*disk).await?;
        space = glockworks_fs::read_usage(&*disk).await.ok().map(Space::from);
        headroom = disk.headroom(0).await.ok().flatten().zip(Some(volume));
        build = wiring.build_of_store().await?;
        with_quotas = volume.features().has_quotas().then_some(disk);
        Ok(format!("a volume of {}", HumanBytes(volume.volume_bytes())))
    });
    let summaries = async {
        let view = asker.view().await?;
        anyhow::Ok((asker.members::<Summary>(&view, |_| Some(Question::Summary)).await, view))
    };
    let ceph = async { timeout(PATIENCE, config.ceph_client()?.review()).await.ok()?.ok() };
    let (store, ceph, etcd, survey, asked) =
        join5(store, ceph, join_all(etcd), wiring.survey(0), summaries).await;
    let largest = match with_quotas {
        Some(disk) => timeout(PATIENCE, holdings::largest(&*disk)).await.unwrap_or_default(),
        None => Vec::new(),
    };
    let mut survey = survey?;
    let misfit = asked.as_ref().err().filter(|it| it.is::<Misfit>()).map(ToString::to_string);
    let misfit = match &survey.store_error {
        Some(StoreError::WrongLevel(refusal)) => {
            survey.view = None;
            Some(refusal.to_string())
        }
        _ => misfit,
    };
    let (summaries, asked) =
        asked.ok().map_or_else(Default::default, |(all, view)| (all, Some(view)));
    let headroom = headroom.map(|(headroom, volume)| match &survey.view {
        Some(view) => glockworks_fs::usable_headroom(headroom, view, &volume),
        None => headroom,
    });
    Ok(Status {
        version: env!("CARGO_PKG_VERSION"),
        healthy: false,
        problems: Vec::new(),
        epoch: survey.view.as_ref().map(|view| view.epoch),
        level: survey.view.as_ref().map(|view| view.level),
        store: match (&config.store, &config.device) {
            (Some(configured), _) => Process::new("store", configured.address, store).of(build),
            (_, Some(device)) if !device.path.exists() => {
                let detail = "not attached to this machine; the nodes' leases show its health";
                Process::new("device", None, (State::Elsewhere, detail.into()))
            }
            (None, None) => Process::new("ceph", None, store),
            (None, Some(_)) => Process::new("device", None, store),
        },
        view_error: survey.store_error.clone(),
        misfit,
        etcd,
        masters: processes::masters(&survey),
        nodes: processes::nodes(config, &survey, asked.as_ref(), &summaries),
        shards: Shards::count(&survey),
        fencings: survey.view.iter().flat_map(|view| fencings(view, &summaries)).collect(),
        absent: survey.view.iter().flat_map(View::absentees).cloned().collect(),
        obstacles: survey.view.iter().flat_map(|view| obstacles(view, &summaries)).collect(),
        shortfalls: asked.iter().flat_map(|view| shortfalls(view, &summaries)).collect(),
        space,
        largest,
        headroom,
        ceph,
    })
}

async fn ask(question: impl Future<Output = Result<String>>) -> (State, String) {
    match timeout(PATIENCE, question).await {
        Ok(Ok(detail)) => (State::Up, detail),
        Ok(Err(error)) => (State::Down, error.to_string()),
        Err(_) => (State::Down, "no answer; it may be paused, cut off or without quorum".into()),
    }
}

fn fencings(view: &View, summaries: &Summaries) -> impl Iterator<Item = Fencing> {
    view.members.iter().filter_map(|(&victim, entry)| {
        let MemberState::Dead { cause, recoverer, .. } = &entry.state else { return None };
        let theirs = recoverer.iter().flat_map(|by| summaries.get(by));
        let progress = theirs.flat_map(|it| &it.fencings).find(|it| it.victim == victim);
        Some(Fencing {
            node: entry.name.clone(),
            cause: cause.to_string(),
            by: recoverer.and_then(|by| Some(view.members.get(&by)?.name.clone())),
            step: progress.map(|progress| progress.step.clone()),
            running_ms: progress.map(|progress| milliseconds(progress.age)),
        })
    })
}

/// What to do about a duty that waits for proof.
fn lack_of_proof(duty: Duty, view: &View, summaries: &Summaries) -> Option<String> {
    let fencings = &summaries.get(&view.holder_of(duty)?)?.fencings;
    let waits = |victim| fencings.iter().any(|it| it.victim == victim && it.step == PROOF_STEP);
    match duty {
        Duty::Fence(victim) => waits(victim).then(|| {
            let node = &view.members[&victim].name;
            format!(
                "The locks of {node} wait for proof that its programs can read no old data. Let it \
                 join again, or reboot it and mount. Or switch it off, and run `glockworks fence \
                 {node} --is-off`"
            )
        }),
        Duty::Sweep => waits(FencingProgress::EARLIER_ERAS).then(|| {
            "All locks wait, since the disk has had nodes that etcd does not know. See that each \
             machine which had it mounted is listed above, or has been off since. Then run \
             `glockworks fence --earlier-nodes-are-off`"
                .to_owned()
        }),
    }
}

fn obstacles(view: &View, summaries: &Summaries) -> impl Iterator<Item = String> {
    view.duties().filter_map(|duty| {
        if let Some(advice) = lack_of_proof(duty, view, summaries) {
            return Some(advice);
        }
        let (who, why) = view.course_of(duty).trouble.as_ref()?;
        let task = match duty {
            Duty::Fence(victim) => format!("fence {}", view.members[&victim].name),
            Duty::Sweep => "fence the nodes of the last era".to_owned(),
        };
        Some(format!("Nodes are taking turns to {task}. The last was {who}, but {why}"))
    })
}

fn shortfalls(view: &View, summaries: &Summaries) -> impl Iterator<Item = Shortfall> {
    let mut alike = BTreeMap::<_, BTreeSet<_>>::new();
    for (member, entry) in &view.members {
        let lacks = summaries.get(member).map(|it| it.totals.shortfalls.clone());
        if let Some(lacks) = lacks.filter(|it| !it.is_empty()) {
            alike.entry(lacks).or_default().insert(entry.name.clone());
        }
    }
    alike.into_iter().map(|(lacks, nodes)| Shortfall { nodes, lacks })
}

impl Shards {
    fn count(survey: &ClusterStatus) -> Self {
        let mut shards = Self::default();
        let reports = || survey.masters.iter().filter_map(|(_, report)| report.as_ref().ok());
        for (number, owner) in survey.view.iter().flat_map(|view| (0..).zip(&view.shards)) {
            let report = reports().find(|report| owner.is_some_and(|(id, _)| id == report.id));
            let dump = report.map(|it| it.shards.iter().find(|dump| dump.shard.0 == number));
            match dump {
                Some(Some(dump)) if dump.awaited.is_empty() => shards.granting += 1,
                Some(_) => shards.rebuilding += 1,
                None => shards.unserved += 1,
            }
        }
        shards
    }
}

impl From<Usage> for Space {
    fn from(Usage { total_bytes, free_bytes, total_inodes, free_inodes }: Usage) -> Self {
        Self { total_bytes, free_bytes, total_inodes, free_inodes }
    }
}

fn percent_used(free: u64, total: u64) -> u64 {
    (u128::from(total - free) * 100 / u128::from(total.max(1))) as u64
}

impl Status {
    fn all(&self) -> impl Iterator<Item = &Process> {
        [&self.store].into_iter().chain(&self.etcd).chain(&self.masters).chain(&self.nodes)
    }

    fn problems(&self) -> Vec<String> {
        if self.epoch.is_none() {
            return vec![match &self.misfit {
                Some(misfit) => format!("Refused: {misfit}"),
                None => format!("Stopped: {}", why_no_view(self.view_error.as_ref())),
            }];
        }
        let mut problems = Vec::new();
        let unwell = self.all().filter(|it| !matches!(it.state, State::Up | State::Elsewhere));
        let unwell = some_of(unwell.map(|it| &it.name));
        if !unwell.is_empty() {
            problems.push(format!("In need of attention: {unwell}"));
        }
        problems.extend_from_slice(&self.obstacles);
        let is_stuck = |node: &&Process| node.longest_wait_ms >= Some(milliseconds(STUCK));
        if let Some(longest) =
            self.nodes.iter().filter(is_stuck).flat_map(|it| it.longest_wait_ms).max()
        {
            let (who, longest) =
                (some_of(self.nodes.iter().filter(is_stuck).map(|it| &it.name)), span(longest));
            problems.push(format!("Calls on {who} have waited {longest}; see `glockworks locks`"));
        }
        if let Some(Space { total_bytes, free_bytes, total_inodes, free_inodes }) = self.space {
            let used =
                percent_used(free_bytes, total_bytes).max(percent_used(free_inodes, total_inodes));
            if used >= NEARLY_FULL_PERCENT {
                // Quotas may cover only a little of it.
                let is_much = |it: &&Holding| it.bytes >= (total_bytes - free_bytes) / 10;
                let blame = match self.largest.iter().find(is_much) {
                    Some(largest) => largest.to_string(),
                    None => "`glockworks scan` shows what takes the room".into(),
                };
                problems.push(format!(
                    "The volume is {used}% full; delete something, or grow it: {blame}"
                ));
            }
        }
        let wanted_bytes = self.space.map_or(u64::MAX, |space| space.free_bytes);
        if let Some(headroom) = self.headroom.filter(|it| it.is_low_for(wanted_bytes)) {
            let (storage, remedy) = match self.ceph {
                Some(_) => ("Ceph's pool", "add OSDs or raise the pool's quota"),
                None => ("The store's own disk", "free space on the store's host"),
            };
            problems.push(format!(
                "{storage} has room for only {} more, so writes will fail before the volume is \
                 full; delete something, or {remedy}",
                HumanBytes(headroom.free_bytes)
            ));
        }
        if let Some(Review { dangers, advice, absentees }) = &self.ceph {
            problems.extend(dangers.iter().map(|it| format!("No node can join, since {it}")));
            problems.extend(advice.iter().map(|it| format!("With Ceph as it is set, {it}")));
            if !absentees.is_empty() {
                problems.push(format!("Ceph is without {}; see `ceph status`", some_of(absentees)));
            }
        }
        problems
    }

    fn print_releases(&self, level: u16) {
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        for process in self.all() {
            if let Some(build) = process.levels.zip(process.release.as_ref()) {
                alike.entry(build).or_default().push(&process.name);
            }
        }
        for ((levels, release), names) in &alike {
            let who = if alike.len() == 1 { "all".into() } else { some_of(names) };
            println!("Release  {release}, for protocol {levels}: {who}");
        }
        match alike.keys().all(|(levels, _)| levels.newest > level) {
            true => println!("Protocol {level}; to end the upgrade, run `glockworks raise-level`"),
            false => println!("Protocol {level}"),
        }
    }

    fn print(&self) {
        let rows = self.all().map(|process| {
            let address = process.address.map(|address| address.to_string()).unwrap_or_default();
            let state = format!("{:?}", process.state).to_lowercase();
            [process.name.clone(), address, state, process.detail.clone()]
        });
        table(["PROCESS", "ADDRESS", "STATE", ""], rows).iter().for_each(|line| println!("{line}"));
        println!();
        for Shortfall { nodes, lacks } in &self.shortfalls {
            println!("The kernel of {} lacks", Vec::from_iter(nodes.clone()).join(", "));
            lacks.iter().for_each(|it| println!("  {it}"));
            println!();
        }
        println!("Version  {}", self.version);
        if let Some(level) = self.level {
            self.print_releases(level);
            let Shards { granting, rebuilding, unserved } = self.shards;
            println!("Shards   {granting} granting, {rebuilding} rebuilding, {unserved} unserved");
        }
        if let Some(Space { total_bytes, free_bytes, total_inodes, free_inodes }) = self.space {
            let (used, total) = (HumanBytes(total_bytes - free_bytes), HumanBytes(total_bytes));
            let (files, room) = (HumanCount(total_inodes - free_inodes), HumanCount(total_inodes));
            let percent = percent_used(free_bytes, total_bytes);
            println!("Space    {used} of {total} used ({percent}%); {files} of {room} files");
        }
        self.largest.iter().for_each(|holding| println!("Quotas   {holding}"));
        if let Some(Headroom { free_bytes, stored_bytes, .. }) = self.headroom {
            let (stored, free) = (HumanBytes(stored_bytes), HumanBytes(free_bytes));
            match self.ceph {
                Some(_) => println!("Ceph     holds {stored}; its pool has room for {free} more"),
                None => println!("Store    holds {stored}; its own disk has room for {free} more"),
            }
        }
        for Fencing { node, by, step, running_ms, .. } in &self.fencings {
            let progress = match (by, step, running_ms) {
                (Some(by), Some(step), Some(ms)) => {
                    format!("by {by}, for {} now; at the step \"{step}\"", span(*ms))
                }
                (Some(by), ..) => format!("by {by}, which reports no step in progress"),
                (None, ..) => "waits for a live node to do it; mount one".to_owned(),
            };
            println!("Fencing  {node} {progress}");
        }
        if !self.absent.is_empty() {
            println!(
                "Absent   {}; syncs cost more until each joins, or `glockworks fence NODE --is-off`",
                some_of(&self.absent)
            );
        }
        self.problems.iter().for_each(|problem| println!("{problem}."));
        if self.healthy {
            println!("All is well.");
        }
    }
}
