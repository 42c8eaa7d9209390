//! Reading some of a directory's names, and their inodes, in few requests.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::ControlFlow;

use futures::{StreamExt, TryStreamExt, stream};
use glockworks_disk::DiskError;

use super::is_directory;
use crate::fsck::{Intended, Met, Reader};
use crate::{FileType, Inode, ItemKind, VolumeError, claimants, directory, intents};

const READS_AT_ONCE: usize = 16;
/// Other inodes between two that are wanted are read too, up to so many bytes, to save a request.
const GAP_BYTES_MAX: u64 = 8 << 10;

pub(super) struct Scanner<'a> {
    pub(super) volume: Reader<'a>,
    intended: Intended,
    pub(super) inodes_in_use: u64,
    /// Their intents may not all be known.
    unread_slots: BTreeSet<u32>,
}

pub(super) struct Found {
    pub(super) name: Box<[u8]>,
    pub(super) inode: Inode,
}

pub(super) struct Listing {
    pub(super) found: Vec<Found>,
    pub(super) next_position: Option<u64>,
    /// Inodes and tree nodes that could not be read.
    pub(super) missed: u64,
}

type Entry = (Box<[u8]>, u64);

impl<'a> Scanner<'a> {
    pub(super) async fn new(volume: Reader<'a>) -> Result<Self, DiskError> {
        let (geometry, range) = (volume.geometry, volume.geometry.slot_table());
        let table = volume.read(range.start, (range.end - range.start) as usize).await?;
        let (mut intended, mut inodes, mut unread_slots) =
            (Intended::default(), 0_i64, BTreeSet::new());
        for (slot, sector) in (0..).zip(table.chunks(geometry.sector_bytes())) {
            if geometry.verify(sector, geometry.inode_place(geometry.slot_inode(slot))).is_err() {
                unread_slots.insert(slot);
                continue;
            }
            inodes = inodes.wrapping_add(Inode::view(sector).slot_inodes.get());
            let add = |number, value: &[u8]| {
                intended.add(slot, intents::decode(number, value));
                ControlFlow::Continue(())
            };
            if items(volume, sector, (ItemKind::Intent, 0), add).await? > 0 {
                unread_slots.insert(slot);
            }
        }
        Ok(Self { volume, intended, inodes_in_use: inodes.max(0) as u64, unread_slots })
    }

    pub(super) async fn inode(&self, id: u64) -> Result<Inode, VolumeError> {
        Ok(*Inode::view(&self.volume.block(self.volume.geometry.inode_place(id)).await??))
    }

    /// About `most` names from `position` on, and where the next are.
    pub(super) async fn read(
        &self,
        directory: u64,
        position: u64,
        most: usize,
    ) -> Result<Listing, DiskError> {
        let (mut entries, next_position, missed) = self.list(directory, position, most).await?;
        let geometry = self.volume.geometry;
        let place = |it: &Entry| (geometry.group_of_inode(it.1), geometry.inode_address(it.1));
        entries.sort_unstable_by_key(place);
        let are_near = |one: &Entry, next: &Entry| {
            place(one).0 == place(next).0 && place(next).1 - place(one).1 <= GAP_BYTES_MAX
        };
        let reads = stream::iter(entries.chunk_by(are_near)).map(|it| self.inodes(directory, it));
        let found: Vec<_> = reads.buffer_unordered(READS_AT_ONCE).try_concat().await?;
        let missed = missed + (entries.len() - found.len()) as u64;
        Ok(Listing { found, next_position, missed })
    }

    async fn list(
        &self,
        id: u64,
        position: u64,
        most: usize,
    ) -> Result<(Vec<Entry>, Option<u64>, u64), DiskError> {
        let (volume, mut entries, mut next_position) = (self.volume, Vec::<Entry>::new(), None);
        let sector = volume.block(volume.geometry.inode_place(id)).await?;
        let Some(sector) = sector.ok().filter(|it| Inode::view(it).is(id)) else {
            return Ok((entries, None, 1));
        };
        let add = |hash, bucket: &[u8]| {
            if entries.len() >= most {
                next_position = Some(hash);
                return ControlFlow::Break(());
            }
            entries.extend(directory::decode(bucket).map(|(name, it)| (name.into(), it.inode)));
            ControlFlow::Continue(())
        };
        let mut missed = items(volume, &sector, (ItemKind::Entry, position), add).await?;
        if Inode::view(&sector).has_flag(Inode::CLAIMED) {
            let mut claimants = Vec::new();
            let add = |slot, value: &[u8]| {
                claimants.push(claimants::decode(slot, value));
                ControlFlow::Continue(())
            };
            missed += items(volume, &sector, (ItemKind::Claimant, 0), add).await?;
            missed +=
                claimants.iter().filter(|it| self.unread_slots.contains(&it.slot)).count() as u64;
            let (intended, part) =
                (self.intended.names(id, &claimants), position..next_position.unwrap_or(u64::MAX));
            entries.retain(|(name, _)| !intended.contains_key(&**name));
            for (name, outcome) in intended {
                if part.contains(&directory::position_of(volume.geometry.volume_id(), name)) {
                    entries.extend(outcome.target.map(|it| (name.into(), it.inode)));
                }
            }
        }
        Ok((entries, next_position, missed))
    }

    /// For some of a directory's entries, whose inodes are in order within one group. It leaves
    /// out those that it cannot read.
    async fn inodes(&self, directory: u64, entries: &[Entry]) -> Result<Vec<Found>, DiskError> {
        let (geometry, sector_bytes) = (self.volume.geometry, self.volume.geometry.sector_bytes());
        let first = geometry.inode_place(entries[0].1);
        let offset = |id| (geometry.inode_address(id) - first.address) as usize;
        let length = offset(entries[entries.len() - 1].1) + sector_bytes;
        let sectors = self.volume.read(first.address, length).await?;
        let mut found = Vec::with_capacity(entries.len());
        for (name, id) in entries {
            let sector = &sectors[offset(*id)..][..sector_bytes];
            let inode = *Inode::view(sector);
            // A directory is visited only from its parent, so the scan cannot go in a circle.
            if geometry.verify(sector, geometry.inode_place(*id)).is_ok()
                && inode.is(*id)
                && (!is_directory(&inode) || inode.parent == directory && *id != directory)
            {
                found.push(Found { name: name.clone(), inode });
            }
        }
        if found.iter().any(|it| it.inode.file_type() == Some(FileType::Regular))
            && let Some(first) = geometry.witness_place(first)
        {
            let witnesses = self.volume.read(first.address, length).await?;
            for Found { inode, .. } in &mut found {
                let sector = &witnesses[offset(inode.id())..][..sector_bytes];
                let place = geometry.witness_place(geometry.inode_place(inode.id()));
                let witness = place.and_then(|place| geometry.inode_witness(sector, place));
                inode.accessed = witness.and_then(|it| it.opened(inode)).unwrap_or(inode.accessed);
            }
        }
        Ok(found)
    }
}

/// Visits a tree's items of one kind, from a number on. Returns how many nodes it could not read.
async fn items(
    volume: Reader<'_>,
    sector: &[u8],
    (kind, from): (ItemKind, u64),
    mut visit: impl FnMut(u64, &[u8]) -> ControlFlow<()>,
) -> Result<u64, DiskError> {
    let (has_ended, mut missed) = (Cell::new(false), 0);
    let mut meet = |met: Met<'_>| match met {
        Met::Item(key, value) if key >= kind.key(from) && !has_ended.get() => {
            has_ended.set(ItemKind::of(key) != Some(kind) || visit(key.number, value).is_break());
        }
        // Another copy of a node may lack some names.
        Met::BadNode(..) | Met::OtherCopy(_) => missed += 1,
        Met::Item(..) | Met::Node(_) | Met::Miscounted(_) => {}
    };
    volume.walk_from(sector, (kind.key(from), &has_ended), &mut meet).await?;
    Ok(missed)
}
