//! The state of each master and node, from its own word and the others'.

use std::net::SocketAddr;

use glockworks_cluster::observer::Summary;
use glockworks_cluster::{
    ClusterStatus, Incarnation, MasterReport, MemberEntry, MemberState, View,
};
use glockworks_lock::MasterCounters;
use glockworks_net::{Build, Levels};
use indicatif::HumanCount;
use serde::Serialize;

use super::Summaries;
use crate::config::Config;
use crate::inspect::text::{milliseconds, natural_order, span};

#[derive(Serialize)]
pub struct Process {
    pub name: String,
    pub address: Option<SocketAddr>,
    pub state: State,
    pub detail: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub release: Option<String>,
    /// Of the protocol.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub levels: Option<Levels>,
    #[serde(skip_serializing_if = "Option::is_none")]
    incarnation: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    lease_left_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub longest_wait_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    counters: Option<MasterCounters>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    Up,
    Down,
    Standby,
    Rebuilding,
    Joining,
    Silent,
    /// Its lease has run out.
    Paused,
    Fencing,
    /// It cannot be judged from this machine.
    Elsewhere,
}

impl Process {
    pub fn new(
        name: impl ToString,
        address: impl Into<Option<SocketAddr>>,
        (state, detail): (State, String),
    ) -> Self {
        Self {
            name: name.to_string(),
            address: address.into(),
            state,
            detail,
            release: None,
            levels: None,
            incarnation: None,
            lease_left_ms: None,
            longest_wait_ms: None,
            counters: None,
        }
    }

    pub fn of(self, build: Option<Build>) -> Self {
        let (release, levels) = build.map(|it| (it.release.to_string(), it.levels)).unzip();
        Self { release, levels, ..self }
    }
}

pub fn masters(survey: &ClusterStatus) -> Vec<Process> {
    let describe = |report: &MasterReport| {
        let MasterCounters { locks, requests, .. } = report.counters;
        let (shards, locks, requests) =
            (report.shards.len(), HumanCount(locks), HumanCount(requests));
        let detail = format!("{shards} shards, {locks} locks, {requests} requests so far");
        if !survey.view.as_ref().is_some_and(|view| view.is_serving(report.id)) {
            (State::Standby, "it is drained, or etcd or some node cannot reach it".into())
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
        let mut listed = survey.view.iter().flat_map(|view| view.masters.values());
        let build = listed.find(|entry| entry.address == *address).map(|entry| entry.build);
        Process { counters, ..Process::new(format!("master-{index}"), *address, state).of(build) }
    };
    survey.masters.iter().enumerate().map(master).collect()
}

/// `asked` is the view by which the nodes were asked for their summaries.
pub fn nodes(
    config: &Config,
    survey: &ClusterStatus,
    asked: Option<&View>,
    summaries: &Summaries,
) -> Vec<Process> {
    let node = |(member, entry): (&Incarnation, &MemberEntry)| {
        let reports = survey.masters.iter().filter_map(|(_, report)| report.as_ref().ok());
        let deaf = reports.filter(|report| !report.members_heard.contains(member)).count();
        let (summary, was_asked) =
            (summaries.get(member), asked.is_some_and(|it| it.is_live(*member)));
        let state = match (&entry.state, entry.slot, summary) {
            (MemberState::Dead { cause, .. }, ..) => (State::Fencing, cause.to_string()),
            _ if deaf > 0 => (State::Silent, format!("{deaf} of the masters cannot hear it")),
            (.., None) if was_asked => (State::Silent, "it does not answer this machine".into()),
            (_, Some(slot), Some(summary)) => describe_node(slot, summary),
            (_, Some(_), None) => (State::Joining, "it has only just come".into()),
            (_, None, _) => (State::Joining, "it has no journal slot yet".into()),
        };
        Process {
            incarnation: Some(member.0),
            lease_left_ms: summary.map(|summary| milliseconds(summary.lease_left)),
            longest_wait_ms: summary.map(|summary| milliseconds(summary.longest_wait)),
            ..Process::new(&entry.name, entry.address, state).of(Some(entry.build))
        }
    };
    let mut nodes: Vec<_> = survey.view.iter().flat_map(|view| &view.members).map(node).collect();
    for index in 0..config.local.as_ref().map_or(0, |local| local.nodes) {
        let name = crate::local::Service::Node(index).to_string();
        if nodes.iter().all(|node| node.name != name) {
            nodes.push(Process::new(name, None, (State::Down, "not a member".into())));
        }
    }
    nodes.sort_by_key(|node| natural_order(&node.name));
    nodes
}

fn describe_node(slot: u32, summary: &Summary) -> (State, String) {
    let silence = span(milliseconds(summary.disk_silent_for));
    if summary.lease_left.is_zero() {
        return (
            State::Paused,
            format!("it has no lease; the disk has not answered for {silence}"),
        );
    }
    if summary.disk_silent_for >= glockworks_cluster::timing::DISK_SILENCE {
        return (State::Paused, format!("the disk has left a request unanswered for {silence}"));
    }
    let (lease, locks) =
        (span(milliseconds(summary.lease_left)), HumanCount(summary.locks.cached_locks));
    let mut detail = format!("slot {slot}, lease {lease}, {locks} locks");
    if summary.waiting > 0 {
        let longest = span(milliseconds(summary.longest_wait));
        detail += &format!(", {} waiting for up to {longest}", summary.waiting);
    }
    (State::Up, detail)
}
