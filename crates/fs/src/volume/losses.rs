//! Reading and changing a file's record of losses, within one transaction.

use glockworks_cluster::Incarnation;
use glockworks_format::Inode;
use glockworks_format::losses::{self, Exposed, LossRecord};
use serde::{Deserialize, Serialize};

use super::{Step, Transaction};
use crate::interface::{Error, InodeId, Loss, LossCounts, LossTally};

/// What a node may have that is not durable. The greater includes the lesser.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Unsaved {
    #[default]
    Nothing,
    Writes,
    Stores,
}

/// What one node says of itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Statement {
    pub(crate) unsaved: Unsaved,
    pub(crate) loss: Option<Loss>,
    /// Those that a sync has reported there.
    pub(crate) told: LossCounts,
}

pub(crate) fn record_of(reading: &mut Transaction, inode: InodeId) -> Step<LossRecord> {
    reading.inode(inode)?;
    losses::get(reading, reading.tree(inode))
}

/// Turns each dead node's entry into a loss. So a reader, which cannot change the record, counts as
/// many as the next writer will.
pub(crate) fn settle(record: &mut LossRecord, lives: impl Fn(Incarnation) -> bool) -> LossTally {
    let mut counts = LossCounts(record.counts);
    for dead in record.exposed.extract_if(.., |it| !lives(Incarnation(it.incarnation))) {
        let (kind, before) = (usize::from(dead.stores), LossCounts(record.counts));
        // Of several, an earlier reader may have counted any one first.
        let is_alone = counts.of(Loss::DEATHS[kind]) == before.of(Loss::DEATHS[kind]);
        record.last_dead[kind] = if is_alone { dead.incarnation } else { 0 };
        counts.add(Loss::DEATHS[kind]);
    }
    let last_dead = record.last_dead.map(|it| (it != 0).then_some(Incarnation(it)));
    LossTally { counts, told: LossCounts(record.told), last_dead }
}

pub(crate) fn enter(
    change: &mut Transaction,
    inode: InodeId,
    (Incarnation(incarnation), Statement { unsaved, loss, told }): (Incarnation, Statement),
    lives: impl Fn(Incarnation) -> bool,
) -> Step<LossTally> {
    if change.inode(inode)?.has_flag(Inode::DYING) {
        return Err(Error::Stale.into());
    }
    // A full volume is where losses are likeliest.
    change.may_use_reserve = true;
    let mut record = record_of(change, inode)?;
    let mut tally = settle(&mut record, lives);
    loss.into_iter().for_each(|loss| tally.counts.add(loss));
    record.counts = tally.counts.0;
    // A later loss must never count as told.
    record.told = std::array::from_fn(|it| told.0[it].max(record.told[it]).min(record.counts[it]));
    tally.told = LossCounts(record.told);
    record.exposed.retain(|it| it.incarnation != incarnation);
    if unsaved != Unsaved::Nothing {
        record.exposed.push(Exposed { incarnation, stores: unsaved == Unsaved::Stores });
    }
    losses::put(change, change.tree(inode), &record)?;
    Ok(tally)
}
