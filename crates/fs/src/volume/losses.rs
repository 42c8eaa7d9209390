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
    /// The entry may take a block of the room that is kept for deletions.
    pub(crate) may_use_reserve: bool,
}

impl Statement {
    pub(crate) fn of(unsaved: Unsaved) -> Self {
        Self { unsaved, loss: None, told: LossCounts::default(), may_use_reserve: false }
    }
}

pub(crate) fn record_of(reading: &mut Transaction, inode: InodeId) -> Step<LossRecord> {
    reading.inode(inode)?;
    losses::get(reading, reading.tree(inode))
}

/// Stands for a keeper that may have died with its host. No node has this incarnation.
const SOME_KEEPER: Exposed = Exposed { incarnation: 0, stores: false };

/// Who reads the record.
#[derive(Clone, Copy)]
pub(crate) enum Reader<'a> {
    /// Of the inode's lock. A living node withdraws before that leaves, so all others are dead.
    Holder(Incarnation),
    /// With whether a node lives. It has collected the tails, so the keepers are its own.
    Host(&'a dyn Fn(Incarnation) -> bool),
}

/// Turns each dead node's entry into a loss. So a reader, which cannot change the record, counts as
/// many as the next writer will.
pub(crate) fn settle(record: &mut LossRecord, reader: Reader) -> LossTally {
    let is_dead = |it: &mut Exposed| match reader {
        Reader::Holder(own) => it.incarnation != own.0,
        Reader::Host(lives) => !lives(Incarnation(it.incarnation)),
    };
    let mut deaths = Vec::from_iter(record.exposed.extract_if(.., is_dead));
    if matches!(reader, Reader::Holder(_)) && !std::mem::take(&mut record.keepers).is_empty() {
        deaths.push(SOME_KEEPER);
    }
    let before = record.counts;
    let mut counts = LossCounts(before);
    for dead in deaths {
        let kind = usize::from(dead.stores);
        // Of several, an earlier reader may have counted any one first.
        let is_alone = counts.of(Loss::DEATHS[kind]) == LossCounts(before).of(Loss::DEATHS[kind]);
        record.last_dead[kind] = if is_alone { dead.incarnation } else { 0 };
        counts.add(Loss::DEATHS[kind]);
    }
    let last_dead = record.last_dead.map(|it| (it != 0).then_some(Incarnation(it)));
    LossTally { counts, told: LossCounts(record.told), last_dead }
}

pub(crate) fn list_keepers(
    change: &mut Transaction,
    inode: InodeId,
    keepers: &[Incarnation],
) -> Step<()> {
    let (record, keepers) =
        (record_of(change, inode)?, Vec::from_iter(keepers.iter().map(|it| it.0)));
    match record.keepers == keepers {
        true => Ok(()),
        false => losses::put(change, change.tree(inode), &LossRecord { keepers, ..record }),
    }
}

/// For an `fallocate`, whose blocks could not be told from those that are only lent.
pub(crate) fn keep_advances_for_good(change: &mut Transaction, inode: InodeId) -> Step<()> {
    let record = record_of(change, inode)?;
    match record.advances.is_empty() {
        true => Ok(()),
        false => {
            losses::put(change, change.tree(inode), &LossRecord { advances: Vec::new(), ..record })
        }
    }
}

/// For a new host that has asked its dead predecessor's keepers for their tails.
pub(crate) fn dismiss_keepers(
    change: &mut Transaction,
    inode: InodeId,
    have_all_answered: bool,
) -> Step<()> {
    let mut record = record_of(change, inode)?;
    if std::mem::take(&mut record.keepers).is_empty() {
        return Ok(());
    }
    if !have_all_answered {
        record.exposed.push(SOME_KEEPER);
    }
    losses::put(change, change.tree(inode), &record)
}

pub(crate) fn enter(
    change: &mut Transaction,
    inode: InodeId,
    (Incarnation(incarnation), Statement { unsaved, loss, told, may_use_reserve }): (
        Incarnation,
        Statement,
    ),
    reader: Reader,
) -> Step<LossTally> {
    if change.inode(inode)?.has_flag(Inode::DYING) {
        return Err(Error::Stale.into());
    }
    let mut record = record_of(change, inode)?;
    let mut tally = settle(&mut record, reader);
    loss.into_iter().for_each(|loss| tally.counts.add(loss));
    record.counts = tally.counts.0;
    // A later loss must never count as told.
    record.told = std::array::from_fn(|it| told.0[it].max(record.told[it]).min(record.counts[it]));
    tally.told = LossCounts(record.told);
    record.exposed.retain(|it| it.incarnation != incarnation);
    if unsaved != Unsaved::Nothing {
        record.exposed.push(Exposed { incarnation, stores: unsaved == Unsaved::Stores });
    }
    // A full volume is where losses are likeliest.
    change.may_use_reserve = may_use_reserve || unsaved == Unsaved::Nothing || loss.is_some();
    losses::put(change, change.tree(inode), &record)?;
    Ok(tally)
}
