//! One sample of the whole cluster.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::future::join3;
use glockworks_cluster::Incarnation;
use glockworks_cluster::observer::{Activity, Paths, Question, Sample};
use glockworks_net::LEVEL_OF_0_7;
use glockworks_runtime::sleep;
use nix::unistd::User;
use serde::Serialize;

use super::folders::add_up;
use crate::inspect::asking::Asker;
use crate::inspect::contention::Contended;
use crate::inspect::snapshot::Snapshot;
use crate::inspect::text::{milliseconds, natural_order};

/// In each order.
const MOST_PATHS: usize = 50;
/// How many of an inode's users are asked for its path.
const WITNESSES: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Order {
    Waits,
    Handoffs,
    Calls,
    Bytes,
}

#[derive(Serialize)]
pub struct Frame {
    pub seconds: f64,
    pub total: Rates,
    pub paths: Vec<PathRow>,
    pub folders: Vec<FolderRow>,
    pub nodes: Vec<NodeRow>,
    pub programs: Vec<ProgramRow>,
    pub stuck: Vec<Contended>,
    pub warnings: Vec<String>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Rates {
    /// Those that reached a node. The kernel answers many more from its caches.
    pub calls_per_s: u64,
    pub read_bytes_per_s: u64,
    pub written_bytes_per_s: u64,
    pub handoffs_per_s: u64,
    pub waits_per_s: u64,
    /// All waits for locks that ended, added up.
    pub waited_ms_per_s: u64,
    pub longest_wait_ms: u64,
}

#[derive(Serialize)]
pub struct PathRow {
    pub inode: u64,
    pub path: Option<String>,
    pub host: Option<String>,
    /// How many nodes had it among their busiest.
    pub nodes: usize,
    #[serde(flatten)]
    pub rates: Rates,
}

/// With all that is beneath it.
#[derive(Serialize)]
pub struct FolderRow {
    pub path: String,
    pub nodes: usize,
    #[serde(flatten)]
    pub rates: Rates,
}

#[derive(Serialize)]
pub struct NodeRow {
    pub node: String,
    pub hosted_calls_per_s: u64,
    pub calls_in_progress: usize,
    #[serde(flatten)]
    pub rates: Rates,
}

#[derive(Serialize)]
pub struct ProgramRow {
    pub program: String,
    pub user: u32,
    /// As this machine knows it.
    pub user_name: Option<String>,
    pub nodes: Vec<String>,
    #[serde(flatten)]
    pub rates: Rates,
}

fn per_second(count: u64, took: Duration) -> u64 {
    (count as f64 / took.as_secs_f64()).ceil() as u64
}

impl Rates {
    fn new(activity: Activity, took: Duration) -> Self {
        Self {
            calls_per_s: per_second(activity.load.calls, took),
            read_bytes_per_s: per_second(activity.load.read_bytes, took),
            written_bytes_per_s: per_second(activity.load.written_bytes, took),
            handoffs_per_s: per_second(activity.handoffs, took),
            waits_per_s: per_second(activity.waits, took),
            waited_ms_per_s: per_second(milliseconds(activity.waited), took),
            longest_wait_ms: milliseconds(activity.longest_wait),
        }
    }

    fn rank(&self, order: Order) -> Reverse<(u64, u64)> {
        let first = match order {
            Order::Waits => self.waited_ms_per_s,
            Order::Handoffs => self.handoffs_per_s,
            Order::Calls => self.calls_per_s,
            Order::Bytes => self.read_bytes_per_s + self.written_bytes_per_s,
        };
        Reverse((first, self.calls_per_s))
    }
}

impl Frame {
    pub async fn take(asker: &Asker, interval: Duration) -> Result<Self> {
        let view = asker.view().await?;
        let samples = asker.members::<Sample>(&view, |_| Some(Question::Sample(interval)));
        let at_the_end = async {
            sleep(interval).await;
            Snapshot::take(asker, view.clone()).await
        };
        let question = |_| (view.level >= LEVEL_OF_0_7).then_some(Question::Paths(interval));
        let (samples, used, mut snapshot) =
            join3(samples, asker.members::<Paths>(&view, question), at_the_end).await;

        let mut total = Activity::default();
        let mut inodes = BTreeMap::<u64, (Activity, Vec<Incarnation>)>::new();
        let mut programs = BTreeMap::<_, (Activity, Vec<String>)>::new();
        for (&node, sample) in &samples {
            for (program, &load) in &sample.programs.0 {
                let (sum, nodes) = programs.entry(program).or_default();
                sum.load.add(load);
                nodes.push(snapshot.node_name(node));
            }
            total.add(sample.all);
            for &(inode, activity) in &sample.inodes {
                let (sum, users) = inodes.entry(inode).or_default();
                sum.add(activity);
                users.push(node);
            }
        }
        let took = samples.values().map(|sample| sample.took).max().unwrap_or(interval);
        let mut ranked: Vec<_> =
            inodes.iter().map(|(&inode, &(sum, _))| (inode, Rates::new(sum, took))).collect();
        let mut hottest = BTreeMap::new();
        for order in [Order::Waits, Order::Handoffs, Order::Calls, Order::Bytes] {
            ranked.sort_by_key(|(_, rates)| rates.rank(order));
            hottest.extend(ranked.iter().take(MOST_PATHS).copied());
        }
        let witnesses = hottest.keys().flat_map(|&inode| {
            inodes[&inode].1.iter().take(WITNESSES).map(move |&node| (node, inode))
        });
        snapshot.identify(asker, &witnesses.collect::<Vec<_>>()).await;

        let paths = hottest.into_iter().map(|(inode, rates)| PathRow {
            inode,
            path: snapshot.paths.get(&inode).cloned(),
            host: snapshot.hosts.get(&inode).map(|&host| snapshot.node_name(host)),
            nodes: inodes[&inode].1.len(),
            rates,
        });
        let nodes = samples.iter().map(|(&node, sample)| NodeRow {
            node: snapshot.node_name(node),
            hosted_calls_per_s: per_second(sample.calls_hosted, took),
            calls_in_progress: snapshot.nodes.get(&node).map_or(0, |waits| waits.errands.len()),
            rates: Rates::new(sample.all, took),
        });
        let programs = programs.into_iter().map(|(program, (sum, nodes))| ProgramRow {
            program: program.command.clone(),
            user: program.user,
            user_name: User::from_uid(program.user.into()).ok().flatten().map(|user| user.name),
            nodes,
            rates: Rates::new(sum, took),
        });
        let folders = add_up(used.values()).into_iter().map(|(path, sum, nodes)| FolderRow {
            path: path.to_owned(),
            nodes,
            rates: Rates::new(sum, took),
        });
        Ok(Self {
            folders: folders.collect(),
            programs: programs.collect(),
            seconds: took.as_secs_f64(),
            total: Rates::new(total, took),
            paths: paths.collect(),
            nodes: nodes.collect(),
            stuck: snapshot.contention().into_iter().filter(|lock| lock.stuck).collect(),
            warnings: snapshot.warnings(),
        })
    }

    pub fn sort(&mut self, order: Order) {
        self.paths.sort_by_key(|row| row.rates.rank(order));
        self.folders.sort_by_key(|row| row.rates.rank(order));
        self.programs.sort_by_key(|row| row.rates.rank(order));
        self.nodes.sort_by_cached_key(|row| (row.rates.rank(order), natural_order(&row.node)));
    }
}
