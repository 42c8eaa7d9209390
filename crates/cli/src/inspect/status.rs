//! `status`: every process, and whether anything needs attention.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, join3};
use glockworks_cluster::{ClusterStatus, MasterReport, MemberState, View, ViewStore};
use glockworks_lock::MasterCounters;
use glockworks_runtime::{block_on, timeout};
use indicatif::{HumanBytes, HumanCount};
use serde::Serialize;

use super::{NOT_RUNNING, natural_order, print_table};
use crate::config::{Config, ConfigArgument};
use crate::wiring::Wiring;
use crate::wording::some_of;

const PATIENCE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Print one line of JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Status {
    healthy: bool,
    /// Of the view. `None` if the cluster is not running.
    epoch: Option<u64>,
    store: Process,
    etcd: Vec<Process>,
    masters: Vec<Process>,
    nodes: Vec<Process>,
}

#[derive(Serialize)]
struct Process {
    name: String,
    address: Option<SocketAddr>,
    state: State,
    detail: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    incarnation: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    counters: Option<MasterCounters>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
enum State {
    Up,
    Down,
    Standby,
    Rebuilding,
    Joining,
    Silent,
    Fencing,
}

impl Process {
    fn new(
        name: impl ToString,
        address: impl Into<Option<SocketAddr>>,
        (state, detail): (State, String),
    ) -> Self {
        let name = name.to_string();
        Self { name, address: address.into(), state, detail, incarnation: None, counters: None }
    }
}

impl Status {
    fn all(&self) -> impl Iterator<Item = &Process> {
        [&self.store].into_iter().chain(&self.etcd).chain(&self.masters).chain(&self.nodes)
    }
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let mut status = block_on(gather(&arguments.config.load()?))?;
    let unwell = status.all().filter(|process| process.state != State::Up);
    let unwell = some_of(unwell.map(|process| &process.name));
    status.healthy = unwell.is_empty();

    if arguments.json {
        println!("{}", serde_json::to_string(&status)?);
    } else {
        let row = |process: &Process| {
            let address = process.address.map(|address| address.to_string()).unwrap_or_default();
            let state = format!("{:?}", process.state).to_lowercase();
            [process.name.clone(), address, state, process.detail.clone()]
        };
        print_table(["PROCESS", "ADDRESS", "STATE", ""], status.all().map(row).collect());
        match status.epoch {
            None => println!("Stopped: {NOT_RUNNING}."),
            Some(_) if status.healthy => println!("All is well."),
            Some(_) => println!("In need of attention: {unwell}."),
        }
    }
    if status.epoch.is_some() { Ok(()) } else { Err(crate::AlreadyReported.into()) }
}

async fn gather(config: &Config) -> Result<Status> {
    let wiring = &Wiring::new(config, None)?;
    let etcd = config.etcd.addresses.iter().enumerate().map(async |(index, &address)| {
        let read = async { Ok(wiring.view_store_at(&[address])?.read().await.map(|_| "")?.into()) };
        Process::new(format!("etcd-{index}"), address, ask(read).await)
    });
    let store = ask(async {
        let volume = glockworks_format::read_geometry(&*wiring.reach_disk().await?).await?;
        Ok(format!("a volume of {}", HumanBytes(volume.volume_bytes())))
    });
    let (store, etcd, survey) = join3(store, join_all(etcd), wiring.survey(0)).await;
    let survey = survey?;
    Ok(Status {
        healthy: false,
        epoch: survey.view.as_ref().map(|view| view.epoch),
        store: match &config.store {
            Some(configured) => Process::new("store", configured.address, store),
            None => Process::new("device", None, store),
        },
        etcd,
        masters: masters(&survey),
        nodes: nodes(config, &survey),
    })
}

async fn ask(question: impl Future<Output = Result<String>>) -> (State, String) {
    match timeout(PATIENCE, question).await {
        Ok(Ok(detail)) => (State::Up, detail),
        Ok(Err(error)) => (State::Down, error.to_string()),
        Err(_) => (State::Down, "no answer; it may be paused, cut off or without quorum".into()),
    }
}

fn masters(survey: &ClusterStatus) -> Vec<Process> {
    let describe = |report: &MasterReport| {
        let MasterCounters { locks, requests, .. } = report.counters;
        let (shards, locks, requests) =
            (report.shards.len(), HumanCount(locks), HumanCount(requests));
        let detail = format!("{shards} shards, {locks} locks, {requests} requests so far");
        if !survey.view.as_ref().is_some_and(|view| view.is_serving(report.id)) {
            (State::Standby, "it gets shards once etcd and every node can reach it".into())
        } else if report.shards.iter().any(|shard| !shard.awaited.is_empty()) {
            (State::Rebuilding, detail)
        } else {
            (State::Up, detail)
        }
    };
    // The configured masters come first, in their order.
    let master = |(index, (address, report)): (usize, &(SocketAddr, Result<_, String>))| {
        let state = report.as_ref().map_or_else(|error| (State::Down, error.clone()), describe);
        let counters = report.as_ref().ok().map(|report| report.counters);
        Process { counters, ..Process::new(format!("master-{index}"), *address, state) }
    };
    survey.masters.iter().enumerate().map(master).collect()
}

fn nodes(config: &Config, survey: &ClusterStatus) -> Vec<Process> {
    let reports = || survey.masters.iter().filter_map(|(_, report)| report.as_ref().ok());
    let members = survey.view.iter().flat_map(|view: &View| &view.members);
    let mut nodes: Vec<_> = members
        .map(|(member, entry)| {
            let deaf = reports().filter(|report| !report.members_heard.contains(member)).count();
            let state = match (&entry.state, entry.slot) {
                (MemberState::Dead { cause, .. }, _) => (State::Fencing, cause.to_string()),
                _ if deaf > 0 => (State::Silent, format!("{deaf} of the masters cannot hear it")),
                (_, None) => (State::Joining, "it has no journal slot yet".into()),
                (_, Some(slot)) => (State::Up, format!("journal slot {slot}")),
            };
            Process {
                incarnation: Some(member.0),
                ..Process::new(&entry.name, entry.address, state)
            }
        })
        .collect();
    for index in 0..config.local.as_ref().map_or(0, |local| local.nodes) {
        let name = crate::local::Service::Node(index).to_string();
        if nodes.iter().all(|node| node.name != name) {
            let (state, detail) = (State::Down, "not a member".into());
            nodes.push(Process {
                name,
                address: None,
                state,
                detail,
                incarnation: None,
                counters: None,
            });
        }
    }
    nodes.sort_by_key(|node| natural_order(&node.name));
    nodes
}
