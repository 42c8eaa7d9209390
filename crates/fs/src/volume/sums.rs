//! The checksums of file data: computing them, recording them, and checking bytes against them.
//!
//! Whoever has the bytes can [`compute`] and [`check`]. Only a transaction can [`record`], and it
//! needs no bytes for that. [`super::overwrites`] keeps a crash from parting a block and its sum.

use std::cell::Cell;

use glockworks_format::sums::{self, Sum};

use super::file::PAGE;
use super::shortage::Shortage;
use super::space::Room;
use super::{Step, Stop, Transaction, Want};
use crate::interface::{Error, InodeId, PAGE_BYTES, Result};
use crate::signal::Queue;

/// What a node keeps about sums, outside the files' trees.
#[derive(Default)]
pub(crate) struct Summing {
    /// Counts the writes that have left a block without a sum.
    pub(crate) unsummed_writes: Cell<u64>,
    /// Of the room for sums that is kept in each group's reserve.
    pub(crate) shortage: Shortage,
    /// The reads that no overwrite may overtake. See [`super::Storage::without_overwrites`].
    pub(super) exact_reads: Queue,
}

/// One sum for each page, of which the last may be short.
pub(crate) fn compute(pages: &[u8]) -> impl Iterator<Item = Sum> {
    pages.chunks(PAGE).map(Sum::of)
}

/// Takes a file's bytes from the page `first` on, cut at the end of the file.
pub(crate) fn check(inode: InodeId, first: u64, pages: &[u8], sums: &[Sum]) -> Result<()> {
    match pages.chunks(PAGE).zip(sums).position(|(page, sum)| !sum.admits(page)) {
        Some(bad) => Err(Error::DamagedData { inode, offset: (first + bad as u64) * PAGE_BYTES }),
        None => Ok(()),
    }
}

/// Where the room for new sums comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Funding {
    /// They come with new blocks, and are refused with them if the volume is full.
    Ordinary,
    /// Their blocks were the file's already, so their write must work on a full volume. Half of the
    /// reserve is 1/1024 of the volume, as a sum is of its block. If that has gone too, they are left out.
    Reserved,
}

/// Sets the sums of the pages from `first` on, and returns those that they had.
///
/// A page that has a sum always gets the new one. The others get theirs once the volume has the
/// feature, since until then a node of an earlier release may overwrite them.
pub(crate) fn record(
    change: &mut Transaction,
    inode: InodeId,
    first: u64,
    new: &[Sum],
    funding: Funding,
) -> Step<Vec<Sum>> {
    let tree = change.tree(inode);
    let old = sums::get(change, tree, first..first + new.len() as u64)?;
    if !change.starts_sums {
        let kept = old.iter().zip(new).map(|(&old, &new)| if old == Sum::NONE { old } else { new });
        sums::put(change, tree, first, &Vec::from_iter(kept))?;
        if old.contains(&Sum::NONE) {
            change.summing.unsummed_writes.update(|count| count + 1);
        }
    } else if funding == Funding::Ordinary {
        sums::put(change, tree, first, new)?;
    } else {
        let usual = (change.room, change.may_use_reserve);
        (change.room, change.may_use_reserve) = (Room::Loans, false);
        sums::put(change, tree, first, new).map_err(|stop| match stop {
            Stop::Wants(Want::Room(Room::Loans, search)) => Stop::Wants(Want::RoomForSums(search)),
            other => other,
        })?;
        (change.room, change.may_use_reserve) = usual;
    }
    Ok(old)
}
