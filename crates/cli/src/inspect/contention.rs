//! Everything that someone is waiting for: the cluster's locks, hosts, and applications' own locks.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use glockworks_cluster::observer::{Actor, Awaited, Waiting};
use glockworks_cluster::records::{Range, RecordMode};
use glockworks_cluster::{Incarnation, LockId, Mode};
use glockworks_lock::{RecordClaim, RecordDump, ShardId};
use serde::Serialize;

use super::STUCK;
use super::chain::{Cause, Link, Root, Wait, family_name};
use super::snapshot::{Party, Snapshot};
use super::text::milliseconds;

/// A shorter wait that no master has queued is only a message on its way.
const NOTICEABLE: Duration = Duration::from_millis(100);

#[derive(Debug, Serialize)]
pub struct Contended {
    /// As the logs name it.
    pub lock: String,
    /// `glock`, `host`, `fcntl` or `flock`.
    pub kind: &'static str,
    pub description: String,
    pub inode: Option<u64>,
    pub path: Option<String>,
    pub master: String,
    pub mode: String,
    pub hot: bool,
    pub host: Option<String>,
    /// Those in the way come first.
    pub holders: Vec<Holder>,
    /// The longest wait comes first, and the chain starts from it.
    pub waiters: Vec<Waiter>,
    pub chain: Vec<Link>,
    pub root: Root,
    pub stuck: bool,
}

#[derive(Debug, Serialize)]
pub struct Holder {
    #[serde(flatten)]
    pub party: Party,
    pub mode: String,
    pub dead: bool,
    pub held_ms: Option<u64>,
    pub called_back_ms: Option<u64>,
    /// The excuse that it gave its master.
    pub waiting_for: Option<String>,
}

#[derive(Debug, Serialize)]
pub struct Waiter {
    #[serde(flatten)]
    pub party: Party,
    pub mode: String,
    pub waited_ms: u64,
}

type Queue = Vec<(Incarnation, Waiting)>;

impl Snapshot {
    /// What is stuck comes first, and then the longest wait.
    pub fn contention(&self) -> Vec<Contended> {
        let mut locks = BTreeMap::<LockId, Queue>::new();
        let mut hosts = BTreeMap::<(Incarnation, Option<u64>), Queue>::new();
        for (&node, waits) in &self.nodes {
            for wait in &waits.waits {
                let queue = match wait.awaited {
                    Awaited::Lock(lock, _) => locks.entry(lock).or_default(),
                    Awaited::Peer(host, _) => {
                        hosts.entry((host, self.inode_of(node, wait))).or_default()
                    }
                };
                queue.push((node, *wait));
            }
        }
        let is_noticeable = |queue: &Queue| queue.iter().any(|(_, wait)| wait.age >= NOTICEABLE);
        locks.retain(|&lock, queue| is_noticeable(queue) || self.at_master(lock).is_some());
        hosts.retain(|_, queue| is_noticeable(queue));

        // A master also knows of the waits of nodes that did not answer.
        for dump in self.masters.values().flat_map(|report| &report.locks) {
            for waiter in &dump.waiters {
                let queue = locks.entry(dump.lock).or_default();
                if queue.iter().all(|&(node, _)| node != waiter.member) {
                    let awaited = Awaited::Lock(dump.lock, waiter.mode);
                    queue.push((
                        waiter.member,
                        Waiting { actor: Actor::Node, awaited, age: waiter.age },
                    ));
                }
            }
        }
        let mut all: Vec<_> = (locks.into_iter().map(|(lock, queue)| self.glock(lock, queue)))
            .chain(hosts.into_iter().map(|((host, inode), queue)| self.host(host, inode, queue)))
            .chain(self.records().map(|dump| self.record(dump)))
            .collect();
        all.sort_by_key(|it| Reverse((it.stuck, it.waiters[0].waited_ms)));
        all
    }

    fn glock(&self, lock: LockId, queue: Queue) -> Contended {
        let dump = self.at_master(lock);
        let mut cached: Vec<(Incarnation, Mode)> = match dump {
            Some(dump) => dump.holders.iter().map(|&(node, _)| (node, dump.mode)).collect(),
            None => {
                let mode_at = |&node| Some((node, self.at_node(node, lock)?.mode));
                self.nodes.keys().filter_map(mode_at).collect()
            }
        };
        cached.retain(|&(_, mode)| mode != Mode::Unlocked);
        let mut holders = Vec::new();
        for &(node, mode) in &cached {
            let callback = dump.and_then(|it| it.callbacks.iter().find(|it| it.member == node));
            let users = Some(self.users_of(node, lock)).filter(|users| !users.is_empty());
            holders.extend(users.unwrap_or(vec![Actor::Node]).into_iter().map(|user| Holder {
                held_ms: self.at_node(node, lock).and_then(|it| it.held_for).map(milliseconds),
                called_back_ms: callback.map(|callback| milliseconds(callback.age)),
                waiting_for: callback.and_then(|it| it.excuse).map(|excuse| format!("{excuse:?}")),
                ..self.holder(node, self.party(node, user), mode.to_string())
            }));
        }
        holders.sort_by_key(|holder| Reverse(holder.called_back_ms));
        Contended {
            lock: lock.to_string(),
            kind: "glock",
            description: self.describe(lock),
            master: self.master_name(lock.shard()),
            mode: cached.first().map_or(Mode::Unlocked, |&(_, mode)| mode).to_string(),
            hot: dump.is_some_and(|dump| dump.hot),
            holders,
            ..self.queued(lock.inode(), queue)
        }
    }

    fn host(&self, host: Incarnation, inode: Option<u64>, queue: Queue) -> Contended {
        let mode = Mode::Deferred.to_string();
        Contended {
            lock: inode.map_or("Host".to_owned(), |inode| format!("Host/{inode}/0")),
            kind: "host",
            description: inode.map_or("a hot file".to_owned(), |inode| self.path_or_number(inode)),
            hot: true,
            host: Some(self.node_name(host)),
            holders: vec![self.holder(host, self.party(host, Actor::Node), mode.clone())],
            mode,
            ..self.queued(inode, queue)
        }
    }

    fn record(&self, dump: &RecordDump) -> Contended {
        let (inode, family) = (dump.target.file, family_name(dump.target.family));
        let party = |claim: &RecordClaim| self.process(claim.member, claim.owner.pid);
        let holders = dump.holders.iter().map(|claim| Holder {
            held_ms: Some(milliseconds(claim.age)),
            ..self.holder(claim.member, party(claim), record_mode(claim))
        });
        let waiters = dump.waiters.iter().map(|(claim, _)| Waiter {
            party: party(claim),
            mode: record_mode(claim),
            waited_ms: milliseconds(claim.age),
        });
        let writes = dump.holders.iter().any(|claim| claim.mode == RecordMode::Write);
        let common = self.awaited(Some(inode), waiters.collect(), Wait::Record(dump, 0));
        Contended {
            lock: format!("{:?}/{inode}", dump.target.family),
            kind: family,
            description: self.path_or_number(inode),
            mode: if writes { "write" } else { "read" }.to_owned(),
            holders: holders.collect(),
            // A program may hold its lock for as long as it likes.
            stuck: common.stuck && !matches!(common.root.cause, Cause::Application | Cause::Moving),
            ..common
        }
    }

    fn holder(&self, node: Incarnation, party: Party, mode: String) -> Holder {
        let dead = !self.view.is_live(node);
        Holder { party, mode, dead, held_ms: None, called_back_ms: None, waiting_for: None }
    }

    fn queued(&self, inode: Option<u64>, mut queue: Queue) -> Contended {
        queue.sort_by_key(|(_, wait)| Reverse(wait.age));
        let waiters = queue.iter().map(|&(node, wait)| Waiter {
            party: self.party(node, wait.actor),
            mode: match wait.awaited {
                Awaited::Lock(_, mode) => mode.to_string(),
                Awaited::Peer(..) => Mode::Deferred.to_string(),
            },
            waited_ms: milliseconds(wait.age),
        });
        self.awaited(inode, waiters.collect(), Wait::Cluster(queue[0].0, queue[0].1))
    }

    /// All that does not depend on the kind of thing awaited.
    fn awaited(&self, inode: Option<u64>, waiters: Vec<Waiter>, longest: Wait) -> Contended {
        let (chain, root) = self.chain(longest);
        Contended {
            lock: String::new(),
            kind: "",
            description: String::new(),
            inode,
            path: inode.and_then(|inode| self.paths.get(&inode).cloned()),
            master: inode.map(|inode| self.master_name(ShardId::of(inode))).unwrap_or_default(),
            mode: String::new(),
            hot: false,
            host: inode.and_then(|inode| Some(self.node_name(*self.hosts.get(&inode)?))),
            holders: Vec::new(),
            waiters,
            chain,
            stuck: longest.age() >= STUCK || root.cause == Cause::Deadlock,
            root,
        }
    }
}

fn record_mode(claim: &RecordClaim) -> String {
    let mode = if claim.mode == RecordMode::Write { "write" } else { "read" };
    match claim.range {
        Range { first: 0, last } if last >= i64::MAX as u64 => mode.to_owned(),
        Range { first, last } if last >= i64::MAX as u64 => format!("{mode} {first}-"),
        Range { first, last } => format!("{mode} {first}-{last}"),
    }
}
