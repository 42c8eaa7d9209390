//! What the masters and the nodes said about waits at about one instant, and the names in it.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures::FutureExt;
use futures::future::{join, join_all};
use glockworks_cluster::observer::{
    Actor, Awaited, Errand, Identities, Process, Question, Unknowns, Waiting, Waits,
};
use glockworks_cluster::{Incarnation, Kind, LockId, MasterId, MasterReport, View};
use glockworks_lock::{GlockDump, LockDump, RecordDump, ShardId};
use serde::Serialize;

use super::asking::Asker;
use crate::wording::some_of;

type Reports = BTreeMap<MasterId, MasterReport>;

pub struct Snapshot {
    pub view: View,
    /// These two lack whoever did not answer.
    pub masters: Rc<Reports>,
    pub nodes: BTreeMap<Incarnation, Waits>,
    pub paths: BTreeMap<u64, String>,
    /// By thread. `None` if it has ended.
    pub processes: BTreeMap<(Incarnation, u32), Option<Process>>,
    pub hosts: BTreeMap<u64, Incarnation>,
}

/// Someone who holds or waits, as closely as that is known.
#[derive(Clone, Debug, Serialize)]
pub struct Party {
    pub node: String,
    pub pid: Option<u32>,
    pub command: Option<String>,
    pub user: Option<u32>,
    /// The call that it is in, or what the node is doing on its own account.
    pub doing: Option<String>,
}

impl std::fmt::Display for Party {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let node = &self.node;
        match (&self.command, self.pid) {
            (Some(command), Some(pid)) => write!(formatter, "{command} (pid {pid}) on {node}"),
            (None, Some(pid)) => write!(formatter, "pid {pid} on {node}"),
            (_, None) => formatter.write_str(node),
        }
    }
}

/// What a node has mentioned, or has been mentioned with.
fn unknowns(node: Incarnation, waits: &Waits, masters: &Reports) -> Unknowns {
    let Waits { glocks, errands, .. } = waits;
    let mut inodes: BTreeSet<_> = glocks.iter().filter_map(|it| it.lock.inode()).collect();
    inodes.extend(errands.iter().map(|errand| errand.inode));
    let mut threads: BTreeSet<_> = errands.iter().map(|errand| errand.thread).collect();
    for dump in masters.values().flat_map(|report| &report.records) {
        let claims = dump.holders.iter().chain(dump.waiters.iter().map(|(claim, _)| claim));
        for claim in claims.filter(|claim| claim.member == node) {
            inodes.insert(dump.target.file);
            threads.insert(claim.owner.pid);
        }
    }
    threads.remove(&0);
    Unknowns { inodes: Vec::from_iter(inodes), threads: Vec::from_iter(threads) }
}

impl Snapshot {
    /// Each node is asked for names as soon as it has answered. By the time that a frozen one has
    /// been given up on, the others' waits and processes may be over.
    pub async fn take(asker: &Asker, view: View) -> Self {
        let masters = asker.reports(&view).map(Rc::new).shared();
        let nodes = view.live().map(async |(node, entry)| {
            let waits: Waits = asker.member((node, entry.address), Question::Waits).await?;
            let unknowns = unknowns(node, &waits, &*masters.clone().await);
            let identities = match unknowns.inodes.is_empty() {
                true => None,
                false => asker.member((node, entry.address), Question::Identify(unknowns)).await,
            };
            Some((node, waits, identities.unwrap_or_default()))
        });
        let (reports, answers) = join(masters.clone(), join_all(nodes)).await;
        drop(masters);

        let (masters, (nodes, paths, processes, hosts)) = (reports, Default::default());
        let mut snapshot = Self { view, masters, nodes, paths, processes, hosts };
        for (node, waits, identities) in answers.into_iter().flatten() {
            snapshot.nodes.insert(node, waits);
            snapshot.learn(node, identities);
        }
        snapshot.name_what_lookups_wait_for();
        snapshot.find_hosts(asker).await;
        snapshot
    }

    /// For inodes that nobody need be waiting for, each with a node that has used it.
    pub async fn identify(&mut self, asker: &Asker, witnesses: &[(Incarnation, u64)]) {
        let question = |node| {
            let theirs = witnesses.iter().filter(|&&(witness, _)| witness == node);
            let inodes: Vec<_> = theirs.map(|&(_, inode)| inode).collect();
            let is_worth_asking = self.nodes.contains_key(&node) && !inodes.is_empty();
            is_worth_asking.then(|| Question::Identify(Unknowns { inodes, threads: Vec::new() }))
        };
        for (node, identities) in asker.members(&self.view, question).await {
            self.learn(node, identities);
        }
        self.find_hosts(asker).await;
    }

    fn learn(&mut self, node: Incarnation, Identities { paths, processes }: Identities) {
        for (inode, path) in paths {
            // A name that one kernel has dropped may live on in another's.
            if self.paths.get(&inode).is_none_or(|known| known.ends_with(" (deleted)")) {
                self.paths.insert(inode, path);
            }
        }
        self.processes.extend(processes.into_iter().map(|(id, it)| ((node, id), it)));
    }

    async fn find_hosts(&mut self, asker: &Asker) {
        let masters = self.masters.keys().map(|id| self.view.masters[id].address);
        self.hosts = asker.hosts(masters, &Vec::from_iter(self.paths.keys().copied())).await;
    }

    /// The kernel does not know a file until its first lookup ends, but the lookup has the name.
    fn name_what_lookups_wait_for(&mut self) {
        let mut found = Vec::new();
        for (&node, waits) in &self.nodes {
            found.extend(waits.waits.iter().filter_map(|wait| {
                let Awaited::Lock(lock, _) = wait.awaited else { return None };
                let errand = self.errand(node, wait.actor)?;
                let name = String::from_utf8_lossy(errand.name.strip_suffix(b"\0")?);
                let directory = self.paths.get(&errand.inode)?.trim_end_matches('/');
                Some((lock.inode()?, format!("{directory}/{name}")))
            }));
        }
        for (inode, path) in found {
            self.paths.entry(inode).or_insert(path);
        }
    }

    pub fn records(&self) -> impl Iterator<Item = &RecordDump> {
        self.masters.values().flat_map(|report| &report.records)
    }

    pub fn master_of(&self, shard: ShardId) -> Option<MasterId> {
        Some(self.view.shards[usize::from(shard.0)]?.0)
    }

    pub fn at_master(&self, lock: LockId) -> Option<&LockDump> {
        let report = self.masters.get(&self.master_of(lock.shard())?)?;
        report.locks.iter().find(|dump| dump.lock == lock)
    }

    pub fn at_node(&self, node: Incarnation, lock: LockId) -> Option<&GlockDump> {
        self.nodes.get(&node)?.glocks.iter().find(|glock| glock.lock == lock)
    }

    /// The longest first.
    pub fn waits_on(&self, node: Incarnation) -> impl Iterator<Item = &Waiting> {
        self.nodes.get(&node).into_iter().flat_map(|waits| &waits.waits)
    }

    /// Whoever on the node is keeping the lock from moving.
    pub fn users_of(&self, node: Incarnation, lock: LockId) -> Vec<Actor> {
        let holds = self.nodes.get(&node).into_iter().flat_map(|waits| &waits.holds);
        let holders = holds.filter(|(held, _)| *held == lock).map(|&(_, actor)| actor);
        let demote = self.at_node(node, lock).and_then(|glock| glock.demoting_for);
        holders.chain(demote.map(|_| Actor::Demote(lock))).collect()
    }

    pub fn errand(&self, node: Incarnation, actor: Actor) -> Option<&Errand> {
        let Actor::Call(number) = actor else { return None };
        self.nodes.get(&node)?.errands.iter().find(|errand| errand.number == number)
    }

    /// The inode that a wait is about.
    pub fn inode_of(&self, node: Incarnation, wait: &Waiting) -> Option<u64> {
        match (wait.awaited, wait.actor) {
            (Awaited::Lock(lock, _), _) | (_, Actor::Demote(lock)) => lock.inode(),
            (Awaited::Peer(..), actor) => Some(self.errand(node, actor)?.inode),
        }
    }

    pub fn node_name(&self, node: Incarnation) -> String {
        self.view.members.get(&node).map_or_else(|| node.to_string(), |entry| entry.name.clone())
    }

    pub fn master_name(&self, shard: ShardId) -> String {
        let entry = self.master_of(shard).and_then(|master| self.view.masters.get(&master));
        entry.map_or("no master", |entry| &entry.name).to_owned()
    }

    pub fn path_or_number(&self, inode: u64) -> String {
        self.paths.get(&inode).cloned().unwrap_or_else(|| format!("inode {inode}"))
    }

    pub fn describe(&self, LockId { kind, object, index }: LockId) -> String {
        match kind {
            Kind::Inode => self.path_or_number(object),
            Kind::Watch => format!("the watch lock of {}", self.path_or_number(object)),
            Kind::Waiver => format!("a waiver of {}", self.path_or_number(object)),
            Kind::Open if object == 0 => "the lock of nodes that hear of every change".to_owned(),
            Kind::Open => format!("the open lock of {}", self.path_or_number(object)),
            Kind::Host => format!("the host lock of {}", self.path_or_number(object)),
            Kind::Page => format!("page {index} of {}", self.path_or_number(object)),
            Kind::Span | Kind::Zone => {
                format!("the pages from {index} of {}", self.path_or_number(object))
            }
            Kind::Group => format!("allocation group {object}"),
            Kind::GroupMap => "the map of allocation groups".to_owned(),
            Kind::Rename => "the lock for moving directories".to_owned(),
            Kind::Gate => format!("gate {object} for changes of names"),
            Kind::Slot => format!("journal slot {object}"),
        }
    }

    pub fn process(&self, node: Incarnation, thread: u32) -> Party {
        let process = self.processes.get(&(node, thread)).and_then(Option::as_ref);
        Party {
            node: self.node_name(node),
            pid: Some(process.map_or(thread, |process| process.pid)).filter(|&pid| pid != 0),
            command: process.map(|process| process.command.clone()),
            user: process.map(|process| process.user),
            doing: None,
        }
    }

    /// Whether `thread` belongs to the process `pid`, or to the command that it waits for.
    pub fn holds_up(&self, node: Incarnation, thread: u32, pid: u32) -> bool {
        let process = |id| self.processes.get(&(node, id)).and_then(Option::as_ref);
        // Of other parents we cannot tell whether they keep the lock until the child ends.
        let is_wrapper = process(pid).is_some_and(|holder| holder.command == "flock");
        process(thread).is_some_and(|it| it.pid == pid || is_wrapper && it.ancestors.contains(&pid))
    }

    pub fn party(&self, node: Incarnation, actor: Actor) -> Party {
        let errand = self.errand(node, actor);
        let doing = match actor {
            Actor::Demote(_) => Some("handing over".to_owned()),
            Actor::Guest(guest, _) => Some(format!("hosting {}", self.node_name(guest))),
            Actor::Call(_) | Actor::Node => {
                errand.map(|errand| glockworks_mount::operation_name(errand.operation).to_owned())
            }
        };
        Party { doing, ..self.process(node, errand.map_or(0, |errand| errand.thread)) }
    }

    /// What is missing, or about to change.
    pub fn warnings(&self) -> Vec<String> {
        let view = &self.view;
        let masters = view.serving().filter(|id| !self.masters.contains_key(id));
        let nodes = view.live().filter(|(id, _)| !self.nodes.contains_key(id));
        let silent =
            (masters.map(|id| &view.masters[&id].name)).chain(nodes.map(|(_, entry)| &entry.name));
        let mut warnings = Vec::new();
        for (who, what) in [
            (some_of(silent), "No answer from"),
            (some_of(view.dead().map(|(_, entry)| &entry.name)), "Being fenced:"),
        ] {
            warnings.extend((!who.is_empty()).then(|| format!("{what} {who}")));
        }
        for (id, report) in self.masters.iter() {
            if let Some(shard) = report.shards.iter().find(|shard| !shard.awaited.is_empty()) {
                let awaited = some_of(shard.awaited.iter().map(|&node| self.node_name(node)));
                let master = &view.masters[id].name;
                warnings.push(format!("{master} is rebuilding, and waits for {awaited}"));
            }
        }
        warnings
    }
}
