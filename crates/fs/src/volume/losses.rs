//! Reading and changing a file's record of losses, within one transaction.

use glockworks_cluster::Incarnation;
use glockworks_format::Inode;
use glockworks_format::losses::{self, Exposed, LossRecord};
use serde::{Deserialize, Serialize};

use super::{Step, Transaction};
use crate::interface::{Error, InodeId, Loss, LossCounts};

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
}

pub(crate) fn record_of(reading: &mut Transaction, inode: InodeId) -> Step<LossRecord> {
    reading.inode(inode)?;
    losses::get(reading, reading.tree(inode))
}

/// Turns each dead node's entry into a loss. So a reader, which cannot change the record, counts as
/// many as the next writer will.
pub(crate) fn settle(record: &mut LossRecord, lives: impl Fn(Incarnation) -> bool) -> LossCounts {
    let mut counts = LossCounts(record.counts);
    for dead in record.exposed.extract_if(.., |it| !lives(Incarnation(it.incarnation))) {
        counts.add(if dead.stores { Loss::DeadStorer } else { Loss::DeadWriter });
    }
    counts
}

pub(crate) fn enter(
    change: &mut Transaction,
    inode: InodeId,
    (Incarnation(incarnation), Statement { unsaved, loss }): (Incarnation, Statement),
    lives: impl Fn(Incarnation) -> bool,
) -> Step<LossCounts> {
    if change.inode(inode)?.has_flag(Inode::DYING) {
        return Err(Error::Stale.into());
    }
    // A full volume is where losses are likeliest.
    change.may_use_reserve = true;
    let mut record = record_of(change, inode)?;
    let mut counts = settle(&mut record, lives);
    loss.into_iter().for_each(|loss| counts.add(loss));
    record.counts = counts.0;
    record.exposed.retain(|it| it.incarnation != incarnation);
    if unsaved != Unsaved::Nothing {
        record.exposed.push(Exposed { incarnation, stores: unsaved == Unsaved::Stores });
    }
    losses::put(change, change.tree(inode), &record)?;
    Ok(counts)
}
