//! What an operator's command can learn from outside, without hanging on whatever is broken.

use std::net::SocketAddr;
use std::time::Duration;

use futures::future::{join, join_all};
use glockworks_lock::{Incarnation, LockDump, MasterCounters, MasterId, RecordDump, ShardDump};
use glockworks_net::{NetError, Network, Service};
use glockworks_runtime::timeout;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::observer::Question;
use crate::protocol::{CallOpening, Opening};
use crate::{StoreError, View, ViewStore, read_view};

/// For the store, and then for the masters that it names.
const PATIENCE: Duration = Duration::from_millis(1_900);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MasterReport {
    pub id: MasterId,
    pub view: View,
    pub counters: MasterCounters,
    pub shards: Vec<ShardDump>,
    /// Contended locks, the longest wait first.
    pub locks: Vec<LockDump>,
    /// The same for applications' own locks.
    pub records: Vec<RecordDump>,
    /// The members that it is in touch with now.
    pub members_heard: Vec<Incarnation>,
}

#[derive(Clone, Debug)]
pub struct ClusterStatus {
    /// The store's, or failing that the newest that a master has.
    pub view: Option<View>,
    pub store_error: Option<StoreError>,
    pub masters: Vec<(SocketAddr, Result<MasterReport, String>)>,
}

/// Asks the store, the masters that it lists, and `known_masters`. Ends within four seconds.
pub async fn survey(
    network: &dyn Network,
    store: &dyn ViewStore,
    known_masters: &[SocketAddr],
    lock_limit: usize,
) -> ClusterStatus {
    let ask = |address| async move {
        let report = match timeout(PATIENCE, inspect(network, address, lock_limit)).await {
            Ok(report) => report.map_err(|error| error.to_string()),
            Err(_) => Err("no answer; it may be paused or cut off".to_owned()),
        };
        (address, report)
    };
    let known = join_all(known_masters.iter().copied().map(ask));
    let (stored, mut masters) = join(timeout(PATIENCE, read_view(store)), known).await;
    let (stored, store_error) = match stored {
        Ok(Ok(view)) => (view, None),
        Ok(Err(error)) => (None, Some(error)),
        Err(_) => (None, Some(StoreError::late())),
    };
    let view = stored.or_else(|| {
        let views = masters.iter().filter_map(|(_, report)| Some(&report.as_ref().ok()?.view));
        views.max_by_key(|view| view.epoch).cloned()
    });
    let listed = view.iter().flat_map(|view| view.masters.values().map(|master| master.address));
    masters.extend(join_all(listed.filter(|at| !known_masters.contains(at)).map(ask)).await);
    ClusterStatus { view, store_error, masters }
}

/// This and the two below wait for as long as the other side is silent.
pub async fn inspect(
    network: &dyn Network,
    address: SocketAddr,
    lock_limit: usize,
) -> Result<MasterReport, NetError> {
    ask(network, address, Service::Locks, &Opening::Inspect { lock_limit }).await
}

pub async fn ask_master_for_hosts(
    network: &dyn Network,
    address: SocketAddr,
    inodes: Vec<u64>,
) -> Result<Vec<(u64, Incarnation)>, NetError> {
    ask(network, address, Service::Locks, &Opening::Hosts(inodes)).await
}

/// `Answer` must be the type that the question names.
pub async fn ask_member<Answer: DeserializeOwned>(
    network: &dyn Network,
    (to, address): (Incarnation, SocketAddr),
    question: Question,
) -> Result<Answer, NetError> {
    ask(network, address, Service::Calls, &CallOpening::Inspect { to, question }).await
}

pub(crate) async fn ask<Answer: DeserializeOwned>(
    network: &dyn Network,
    address: SocketAddr,
    service: Service,
    opening: &impl Serialize,
) -> Result<Answer, NetError> {
    let mut connection = network.connect(address, service).await?;
    connection.sender.send(opening);
    connection.receiver.receive().await
}
