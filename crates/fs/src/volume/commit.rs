//! The one task that writes to the disk, so that no two writes can ever race.
//!
//! Each commit has two steps, and no crash leaves any of the second without all of the first:
//!
//! 1. Its file data, and blocks of *earlier* commits that are due to be written in place.
//! 2. Its journal record.
//!
//! So data is on the disk before the metadata that points to it, and a block is in place before
//! the journal forgets it. Whatever is changed meanwhile gathers into the next commit.
//!
//! The block store keeps that order itself, so a commit is one request. With other disks, it is two
//! round trips, unless it has only a little data, as an append does. Then its record carries a copy
//! of the data, which the next record cancels, and both steps go at once. Replaying that copy can
//! undo only writes of the next commit, which nobody has been told are durable.
//!
//! Data that replaces other data waits for a record first: see [`super::overwrites`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use futures::future::try_join;
use glockworks_disk::{DiskError, Steps};
use glockworks_format::BLOCK_BYTES;
use glockworks_format::journal::{Mark, RecordBuilder, Ring, Write};

use super::cache::Sealed;
use super::overwrites::{Overwrites, Writes};
use super::{BLOCK, Owner, PatientDisk, Settling, Storage};

/// Copying more data than this into a record would cost more than the round trip that it saves.
const COPIED_DATA_BYTES_MAX: usize = 32 << 10;
/// Placing old blocks rides along with commits that callers wait for, so it goes in small loads.
const BACKGROUND_PLACEMENTS: usize = 32;

/// What has been asked of the committer.
#[derive(Default)]
pub(super) struct Demand {
    commit: u64,
    settling: BTreeMap<Owner, Settling>,
    place_before: u64,
    emptying: bool,
}

impl Demand {
    pub(super) fn commit(&mut self, number: u64) {
        self.commit = self.commit.max(number);
    }

    pub(super) fn settle(&mut self, owner: Owner, settling: Settling) {
        let asked = self.settling.entry(owner).or_insert(settling);
        *asked = settling.max(*asked);
    }

    pub(super) fn place_before(&mut self, commit: u64) {
        self.place_before = self.place_before.max(commit);
    }

    pub(super) fn empty_journal(&mut self) {
        self.emptying = true;
    }

    pub(super) fn is_emptying(&self) -> bool {
        self.emptying
    }
}

pub(crate) struct Committer<'a> {
    storage: &'a Storage,
    disk: &'a PatientDisk,
    ring: Ring,
    /// Where the record of each commit after the tail starts.
    starts: VecDeque<(u64, Mark)>,
    /// The data blocks that the last record has copies of.
    copied: Vec<u64>,
    /// Blocks that are in place, each with the commit that gave it whole. The tail stays behind that
    /// until a record has forgotten the block, or a replay would read it to apply its later changes.
    placed: BTreeMap<u64, u64>,
}

impl<'a> Committer<'a> {
    pub(crate) fn new(storage: &'a Storage, disk: &'a PatientDisk, ring: Ring) -> Self {
        Self {
            storage,
            disk,
            ring,
            starts: VecDeque::new(),
            copied: Vec::new(),
            placed: BTreeMap::new(),
        }
    }

    /// Returns only if the disk fails, after which this node must never let a lock go.
    pub(crate) async fn run(mut self) -> DiskError {
        loop {
            self.storage.demanded.until(|| self.has_work()).await;
            // Lets the other requests that arrived in this turn of the event loop join in.
            glockworks_runtime::yield_now().await;
            let emptying = self.storage.demand.borrow().emptying;
            if let Err(error) = self.commit_and_move_tail().await {
                return error;
            }
            if emptying {
                if let Err(error) = self.empty_for_good().await {
                    return error;
                }
                self.storage.demand.borrow_mut().emptying = false;
            }
            self.storage.progress.raise();
        }
    }

    fn has_work(&self) -> bool {
        let (demand, cache) = (self.storage.demand.borrow(), self.storage.cache.borrow());
        demand.emptying
            || demand.commit > cache.durable()
            || !demand.settling.is_empty()
            || cache.oldest_unplaced().is_some_and(|commit| commit < demand.place_before)
    }

    /// No less than the next commit takes of the ring.
    fn room_needed(&self) -> u64 {
        // A record also holds what it forgets, and its last sector's padding.
        let entries = self.storage.cache.borrow().gathered_bytes()
            + self.placed.len() * RecordBuilder::change_bytes_max(0);
        let needed = entries as u64 + self.ring.capacity_bytes() / 8;
        // The copies of overwrites take no more than that again, and nor does their withdrawal.
        if self.storage.buffer.borrow().overwrites.is_empty() { needed } else { 2 * needed }
    }

    /// The new header goes out beside the commit, so that moving the tail delays nobody.
    async fn commit_and_move_tail(&mut self) -> Result<(), DiskError> {
        let longest = self.ring.record_bytes_max().max(self.room_needed());
        let roomy = self.ring.free_bytes() >= longest;
        let Some((commit, mark)) = self.worthwhile_tail() else { return self.commit().await };
        let written = self.write_header(self.ring.header(mark));
        // A commit that runs out of room writes a header of its own, which must not race this one.
        if roomy {
            try_join(written, self.commit()).await?;
            self.note_tail(commit, mark);
            return Ok(());
        }
        written.await?;
        self.note_tail(commit, mark);
        self.commit().await
    }

    async fn commit(&mut self) -> Result<(), DiskError> {
        let (storage, began) = (self.storage, glockworks_runtime::now());
        let mut record = RecordBuilder::new();
        self.copied.drain(..).for_each(|address| record.forget(address));
        let mut placing = self.background_placements();
        let forgetting = self.plan_settling(&mut placing, &mut record);
        let number = storage.cache.borrow().gathering();
        // To make room, everything would be put in place, and so leave the journal.
        let all_whole = self.room_needed() > self.ring.free_bytes();
        let has_overwrites = !storage.buffer.borrow().overwrites.is_empty();
        let (carried, withdrawal) = self.plan_overwrites();
        let changes = storage.cache.borrow_mut().seal(&mut record, &placing, all_whole);
        self.drop_placed(&changes);
        // This is never worth a record of its own, or the emptying of the ring.
        if !record.is_empty() && !all_whole {
            std::mem::take(&mut self.placed).into_keys().for_each(|address| record.forget(address));
        }
        let is_stream = std::mem::take(&mut storage.buffer.borrow_mut().has_stream);
        let mut first = storage.buffer.borrow_mut().seal();
        storage.progress.raise();

        let carried = carried.take_from(&mut first);
        self.copy_data(&carried, &mut record);
        let data_bytes: usize = first.iter().map(|(_, bytes)| bytes.len()).sum();
        // A withdrawal is padded to a whole sector.
        let withdrawal_bytes = if withdrawal.is_empty() {
            0
        } else {
            withdrawal.len() + storage.geometry.sector_bytes()
        };
        // If the record is the first step, what it carries can be the second.
        let is_copied = (!self.disk.writes_in_steps() || !carried.is_empty())
            && forgetting.is_empty()
            && data_bytes <= COPIED_DATA_BYTES_MAX
            && (withdrawal_bytes + record.len() + 2 * data_bytes) as u64 + BLOCK_BYTES
                <= self.ring.free_bytes();
        if is_copied {
            self.copy_data(&first, &mut record);
        }
        let needed = (withdrawal_bytes + record.len()) as u64;
        if !record.is_empty() && needed > self.ring.free_bytes() {
            self.make_room_for(needed).await?;
            placing.clear();
        }
        if has_overwrites {
            storage.summing.exact_reads.until_all_so_far_have_left().await;
        }
        if !withdrawal.is_empty() {
            let second = self.append(number, &withdrawal);
            self.disk.write_in_steps(Steps { second, ..Steps::default() }).await?;
        }
        first.extend(self.placements(&placing));
        let (mut second, mut third) = (self.append(number, &record), carried);
        if is_copied {
            first.append(&mut second);
            second.append(&mut third);
        }
        let sent = glockworks_runtime::now();
        self.disk.write_in_steps(Steps { first, second, is_stream }).await?;
        if !record.is_empty() {
            storage.last_record.set(Some(sent));
        }
        if !third.is_empty() {
            self.disk.write_in_steps(Steps { first: third, is_stream, ..Steps::default() }).await?;
        }

        storage.commit_time.update(|earlier| began.elapsed().max(earlier * 3 / 4));
        storage.buffer.borrow_mut().note_written();
        let mut cache = storage.cache.borrow_mut();
        let placed = placing.into_iter().filter_map(|it| Some((it, cache.note_placed(it)?)));
        self.placed.extend(placed);
        self.drop_placed(&changes);
        for (owner, address) in forgetting {
            self.placed.remove(&address);
            cache.note_forgotten(owner, address);
        }
        cache.note_durable(number, changes);
        Ok(())
    }

    /// A block that has changed again is whole in a newer record, which must not be forgotten.
    fn drop_placed(&mut self, changes: &[Sealed]) {
        for change in changes {
            self.placed.remove(&change.address());
        }
    }

    /// Returns those that the record will carry, and the withdrawal that the others need.
    fn plan_overwrites(&self) -> (Overwrites, RecordBuilder) {
        let Storage { buffer, cache, geometry, .. } = self.storage;
        let overwrites = std::mem::take(&mut buffer.borrow_mut().overwrites);
        if overwrites.can_be_carried(self.ring.capacity_bytes()) {
            return (overwrites, RecordBuilder::new());
        }
        (Overwrites::default(), overwrites.withdrawal(&mut cache.borrow_mut(), geometry))
    }

    fn copy_data(&mut self, data: &Writes, record: &mut RecordBuilder) {
        for (start, bytes) in data {
            for (address, block) in (*start..).step_by(BLOCK).zip(bytes.chunks(BLOCK)) {
                record.change(address, None, block);
                self.copied.push(address);
            }
        }
    }

    fn background_placements(&self) -> BTreeSet<u64> {
        let cache = self.storage.cache.borrow();
        let used = self.ring.used_bytes() * 4 / self.ring.capacity_bytes();
        let (before, limit) = if used >= 2 || cache.is_crowded() {
            (u64::MAX, 16 * BACKGROUND_PLACEMENTS)
        } else if used == 1 {
            (u64::MAX, BACKGROUND_PLACEMENTS)
        } else {
            (self.storage.demand.borrow().place_before, BACKGROUND_PLACEMENTS)
        };
        cache.next_placements(before, limit)
    }

    /// Returns what `record` will forget. Whoever is left unsatisfied asks again.
    fn plan_settling(
        &self,
        placing: &mut BTreeSet<u64>,
        record: &mut RecordBuilder,
    ) -> Vec<(Owner, u64)> {
        let cache = self.storage.cache.borrow();
        let mut forgetting = Vec::new();
        for (owner, settling) in std::mem::take(&mut self.storage.demand.borrow_mut().settling) {
            placing.extend(cache.unplaced_of(owner));
            if settling == Settling::ForWriters && cache.last_commit(owner) <= cache.durable() {
                for address in cache.journaled(owner) {
                    if record.len() as u64 > self.ring.capacity_bytes() / 16 {
                        break;
                    }
                    record.forget(address);
                    forgetting.push((owner, address));
                }
            }
        }
        forgetting
    }

    /// The writes that put blocks in place. A block that has a witness takes it along.
    fn placements(&self, placing: &BTreeSet<u64>) -> impl Iterator<Item = (u64, Bytes)> {
        placing.iter().flat_map(|&address| {
            let image = self.storage.cache.borrow().durable_image(address);
            let witness = self.storage.geometry_to_write().witness_for(address, &image);
            [(address, image)].into_iter().chain(witness)
        })
    }

    fn write_header(
        &self,
        header: [Write; 2],
    ) -> impl Future<Output = Result<(), DiskError>> + use<'a> {
        self.disk.write_in_steps(Steps { second: both_halves(header), ..Steps::default() })
    }

    /// The ring has room.
    fn append(&mut self, commit: u64, record: &RecordBuilder) -> Vec<(u64, Bytes)> {
        if record.is_empty() {
            return Vec::new();
        }
        self.starts.push_back((commit, self.ring.head()));
        both_halves(self.ring.place(record).expect("commits are kept small"))
    }

    async fn make_room_for(&mut self, bytes: u64) -> Result<(), DiskError> {
        self.place_everything().await?;
        if bytes > self.ring.free_bytes() {
            self.ring.rewind();
            self.write_header(self.ring.header(self.ring.tail())).await?;
        }
        Ok(())
    }

    /// The first commit that a replay still needs, and where its record starts.
    fn furthest_tail(&self) -> (u64, Mark) {
        let cache = self.storage.cache.borrow();
        let commit = cache.oldest_unplaced().unwrap_or(cache.durable() + 1);
        let commit = self.placed.values().copied().fold(commit, u64::min);
        let index = self.starts.partition_point(|&(earlier, _)| earlier < commit);
        (commit, self.starts.get(index).map_or(self.ring.head(), |&(_, mark)| mark))
    }

    /// Moving the tail costs a write, so it waits until it would pass half of the records.
    fn worthwhile_tail(&self) -> Option<(u64, Mark)> {
        let (middle, _) = *self.starts.get(self.starts.len() / 2)?;
        let long = self.ring.used_bytes() > (self.ring.capacity_bytes() / 8).min(1 << 20);
        Some(self.furthest_tail()).filter(|&(commit, _)| long && commit > middle)
    }

    fn note_tail(&mut self, commit: u64, mark: Mark) {
        self.ring.move_tail(mark);
        self.starts.drain(..self.starts.partition_point(|&(earlier, _)| earlier < commit));
        self.storage.cache.borrow_mut().note_tail(commit);
    }

    /// Leaves the journal so that nobody has to search it for records.
    async fn empty_for_good(&mut self) -> Result<(), DiskError> {
        self.place_everything().await?;
        if self.ring.used_bytes() == 0 {
            self.write_header(self.ring.idle_header()).await?;
        }
        Ok(())
    }

    /// Empties the journal of all durable commits.
    async fn place_everything(&mut self) -> Result<(), DiskError> {
        let placing = self.storage.cache.borrow().unplaced_before(u64::MAX).collect();
        self.disk
            .write_in_steps(Steps {
                first: self.placements(&placing).collect(),
                ..Steps::default()
            })
            .await?;
        for address in placing {
            self.storage.cache.borrow_mut().note_placed(address);
        }
        self.placed.clear();
        let (commit, mark) = self.furthest_tail();
        self.write_header(self.ring.header(mark)).await?;
        self.note_tail(commit, mark);
        Ok(())
    }
}

fn both_halves(writes: [Write; 2]) -> Vec<(u64, Bytes)> {
    writes.map(|Write { address, bytes }| (address, bytes)).into()
}
