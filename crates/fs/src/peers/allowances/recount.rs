//! Learning every slot's counts: from its node, or from the disk if it has none that answers.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use glockworks_cluster::View;
use glockworks_format::counts::{self, Account, Amount, Counts, Totals};
use glockworks_format::{Inode, VolumeError};
use glockworks_runtime::{Instant, now, sleep, timeout};
use serde::{Deserialize, Serialize};

use super::mounts;
use crate::peers::Peers;
use crate::peers::messages::Message;
use crate::setback::Attempt;
use crate::volume::charges::{Budget, Round, counts_for};

/// In the answer to a [`Recount::Recall`], what the node has promised under that budget. No user has
/// this number, and no node promises anything below level 17.
pub(super) const PROMISED: Account = Account(u32::MAX as u64);

const PATIENCE: Duration = Duration::from_secs(1);
const FRESH_FOR: Duration = Duration::from_millis(500);
const REREAD_PAUSE: Duration = Duration::from_millis(100);
/// A vacant slot that is half written so many times in a row is damaged.
const READS_MAX: u32 = 10;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Recount {
    /// The node gives up its allowance, and tells the counts that bear on it.
    Recall(Budget, Round),
    Everything,
}

/// What the disk had. A vacant slot's counts stay the same for as long as the view does.
#[derive(Default)]
pub(super) struct AtRest {
    epoch: Option<u64>,
    slots: BTreeMap<u32, Counts>,
}

/// The sum of the other slots, and when they were read.
#[derive(Default)]
pub(super) struct Recent(Option<(Instant, Totals)>);

/// The sum over all slots. It asks no node, and so lacks what the others have done in their last seconds.
pub(crate) async fn recent_counts(peers: &Rc<Peers>) -> Attempt<Counts> {
    let Recent(recent) = &mut *peers.treasury.recent.lock().await;
    let mut totals = match recent {
        Some((read_at, totals)) if read_at.elapsed() < FRESH_FOR => totals.clone(),
        _ => {
            let (read_at, mut totals) = (now(), Totals::default());
            totals.add(read_counts(peers, |_| true).await?.into_values().flatten());
            recent.insert((read_at, totals)).1.clone()
        }
    };
    totals.add(report_counts(peers, Recount::Everything).await?);
    Ok(Vec::from_iter(totals.0))
}

pub(crate) async fn report_counts(peers: &Rc<Peers>, recount: Recount) -> Attempt<Counts> {
    peers
        .node
        .inspect(crate::volume::View::Current, |at| match recount {
            Recount::Everything => counts::list(at, at.slot_tree(), Account(0)),
            Recount::Recall(budget, round) => {
                let allowance = at.space.limits.allowance(budget);
                allowance.ceiling.set(None);
                allowance.recalled_in.update(|last| last.max(round));
                allowance.passed_on.set(0);
                let mut counts = counts_for(at, budget.0)?;
                let table = at.space.limits.table().unwrap_or_default();
                let blocks = at.space.promises.under(&table, budget);
                counts.extend((blocks > 0).then_some((PROMISED, Amount { blocks, files: 0 })));
                Ok(counts)
            }
        })
        .await
}

/// A silent node is not waited for. The disk lacks what it has done in its last seconds.
pub(super) async fn gather_counts(
    peers: &Rc<Peers>,
    view: &View,
    recount: Recount,
) -> Attempt<BTreeMap<u32, Counts>> {
    add_slots_at_rest(peers, view, ask_nodes(peers, view, recount).await?).await
}

/// Waits until each mount has answered or has left the view, by when its journal has been replayed.
pub(crate) async fn exact_counts(peers: &Rc<Peers>) -> Attempt<BTreeMap<u32, Counts>> {
    loop {
        let view = peers.node.member.view();
        let told = ask_nodes(peers, &view, Recount::Everything).await?;
        let mut slots = view.members.values().filter(|it| it.has_mount).filter_map(|it| it.slot);
        if slots.all(|it| told.contains_key(&it)) {
            return add_slots_at_rest(peers, &view, told).await;
        }
        sleep(REREAD_PAUSE).await;
    }
}

async fn ask_nodes(
    peers: &Rc<Peers>,
    view: &View,
    recount: Recount,
) -> Attempt<BTreeMap<u32, Counts>> {
    let question = Message::<()>::Recount(recount).encode();
    let ask = async |(peer, slot)| {
        let answer = timeout(PATIENCE, peers.tell_until_heard(peer, question.clone(), None)).await;
        Some((slot, postcard::from_bytes::<Option<Counts>>(&answer.ok()?.ok()?).ok()??))
    };
    let others = mounts(view).filter(|&(peer, _)| peer != peers.node.member.incarnation());
    let mut told = BTreeMap::from_iter(join_all(others.map(ask)).await.into_iter().flatten());
    told.insert(peers.node.member.slot(), report_counts(peers, recount).await?);
    Ok(told)
}

async fn add_slots_at_rest(
    peers: &Peers,
    view: &View,
    told: BTreeMap<u32, Counts>,
) -> Attempt<BTreeMap<u32, Counts>> {
    let has_all = view.members.values().filter_map(|it| it.slot).all(|it| told.contains_key(&it));
    let mut at_rest = peers.treasury.at_rest.lock().await;
    if !has_all || at_rest.epoch != Some(view.epoch) {
        let slots = read_counts(peers, |slot| !told.contains_key(&slot)).await?;
        *at_rest = AtRest { epoch: Some(view.epoch), slots };
    }
    Ok(at_rest.slots.clone().into_iter().chain(told).collect())
}

async fn read_counts(
    peers: &Peers,
    is_wanted: impl Fn(u32) -> bool,
) -> Attempt<BTreeMap<u32, Counts>> {
    let (disk, geometry) = (peers.node.member.disk(), &peers.node.geometry);
    let read = async |slot, sector| counts::read_in_place(&*disk, geometry, slot, sector).await;
    read_slots(peers, is_wanted, read).await
}

/// What `read` finds in each slot's tree, as the disk has it.
pub(crate) async fn read_slots<T>(
    peers: &Peers,
    is_wanted: impl Fn(u32) -> bool,
    read: impl AsyncFn(u32, Bytes) -> Result<T, VolumeError>,
) -> Attempt<BTreeMap<u32, T>> {
    let mut found = BTreeMap::new();
    for reads in 1.. {
        let mut sectors = Vec::new();
        peers
            .node
            .survey_slots(|slot, sector| {
                if is_wanted(slot) && !found.contains_key(&slot) && !Inode::has_empty_tree(sector) {
                    sectors.push((slot, Bytes::copy_from_slice(sector)));
                }
            })
            .await?;
        let read = sectors.iter().map(|it| read(it.0, it.1.clone()));
        let mut torn = Vec::new();
        for (&(slot, _), counts) in sectors.iter().zip(join_all(read).await) {
            match counts {
                Ok(counts) => _ = found.insert(slot, counts),
                Err(VolumeError::Disk(error)) => return Err(error.into()),
                Err(_) => torn.push(slot),
            }
        }
        if torn.is_empty() {
            break;
        }
        // A node that died while it wrote its slot in place leaves it so until the replay.
        if reads >= READS_MAX
            && !peers.node.member.slots_in_use().iter().any(|it| torn.contains(it))
        {
            tracing::error!(?torn, "quotas leave out damaged slots; run `glockworks fsck`");
            break;
        }
        sleep(REREAD_PAUSE).await;
    }
    Ok(found)
}
