//! Finding an allocation group that has room, and making it this node's.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use glockworks_cluster::{Holder, Kind, LockError, LockId, Mode, Request, Wait};
use glockworks_format::{BLOCK_BYTES, GroupHeader, GroupMap, Place, seal};
use glockworks_runtime::{now, timeout};

use super::{Room, Search, Space, rooms};
use crate::interface::{Error, Result};
use crate::locking::patient;
use crate::node::Node;
use crate::setback::Attempt;
use crate::storage::View;

const GROUPS_KEPT: usize = 12;
/// The largest write, and as much again for its tree.
const AMPLE_BLOCKS: u64 = 512;
const SURVEY_GROUPS_MAX: u32 = 128;
/// The reaper may itself need a lock that the caller holds.
const REAPING_PATIENCE: Duration = Duration::from_secs(3);

fn group_lock(group: u32) -> LockId {
    LockId::new(Kind::Group, group.into(), 0)
}

/// The rounds of a search.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Round {
    /// Groups with plenty of room that no other node has.
    Unused,
    /// Any group with room for a whole transaction.
    Ample,
    /// Any group with any room.
    Scraps,
}

impl Node {
    /// Keeps a spare group at hand, so that writers seldom wait for one.
    pub(crate) async fn keep_spare_group(self: Rc<Self>) {
        loop {
            self.space.ran_low.until(|| self.space.running_low.take()).await;
            let _searching = self.space.searching.lock().await;
            // Only a short way: a search of a nearly full volume is left to those who need it.
            let found = self.search(Room::Blocks, Round::Unused, 2 * SURVEY_GROUPS_MAX).await;
            if let Err(error) = found {
                tracing::warn!(%error, "could not take a spare allocation group");
            }
        }
    }

    /// For a transaction that did not fit in this node's groups, even if they are not quite full.
    /// Returns no holder if they have gained room meanwhile.
    ///
    /// `scraps` counts the nearly full groups that this transaction has been given. A node keeps
    /// only so many, so more would push the first ones out, and the search would never end.
    pub(crate) async fn find_room(
        self: &Rc<Self>,
        room: Room,
        search: Search,
        scraps: &mut usize,
    ) -> Attempt<Option<Holder>> {
        let Space { searching, shortage, reaper, .. } = &self.space;
        let is_hopeless = match search {
            Search::Always => false,
            Search::UnlessJustFailed => shortage.has_just_failed(reaper.has_litter()),
            Search::Never => true,
        };
        if is_hopeless && room == Room::Blocks {
            return Err(Error::NoSpace.into());
        }
        let at_hand = || {
            self.inspect(View::Current, move |reading| {
                Ok(rooms(reading, room)?.iter().map(|(_, free)| free).sum::<u32>())
            })
        };
        let (started, too_little, mut reaped) = (now(), at_hand().await?, false);
        loop {
            {
                let asked = self.next_number();
                let _searching = searching.lock().await;
                if at_hand().await? > too_little {
                    return Ok(None);
                }
                if !shortage.was_empty_since(room, asked)
                    && let Some(holder) = self.pass_over_groups(room, scraps).await?
                {
                    return Ok(Some(holder));
                }
            }
            if room == Room::Reserve || std::mem::replace(&mut reaped, true) {
                if room == Room::Blocks {
                    shortage.note_failure(search, started);
                }
                return Err(Error::NoSpace.into());
            }
            self.wait_for_reaper().await;
        }
    }

    pub(crate) async fn wait_for_reaper(&self) {
        _ = timeout(REAPING_PATIENCE, self.space.reaper.hurry()).await;
    }

    async fn pass_over_groups(
        self: &Rc<Self>,
        room: Room,
        scraps: &mut usize,
    ) -> Result<Option<Holder>> {
        let started = self.next_number();
        for round in [Round::Unused, Round::Ample] {
            if let Some(holder) = self.search(room, round, u32::MAX).await? {
                return Ok(Some(holder));
            }
        }
        if *scraps >= GROUPS_KEPT {
            return Ok(None);
        }
        let found = self.search(room, Round::Scraps, u32::MAX).await?;
        match found {
            Some(_) => *scraps += 1,
            None => self.space.shortage.note_empty_pass(room, started),
        }
        Ok(found)
    }

    async fn search(
        self: &Rc<Self>,
        room: Room,
        round: Round,
        limit: u32,
    ) -> Result<Option<Holder>> {
        let groups = self.geometry.groups();
        let (wait, enough) = match (round, room) {
            (Round::Scraps, _) | (Round::Ample, Room::Inodes) => (None, 1),
            (Round::Ample, _) => (None, AMPLE_BLOCKS),
            (_, Room::Inodes) => (Some(Wait::Try), self.geometry.inodes_per_group() / 8),
            _ => (Some(Wait::Try), self.geometry.data_blocks_per_group() / 8),
        };
        let (mut left, mut batch) = (groups.min(limit), 2);
        while left > 0 {
            let first = self.space.next_group.get();
            let per_sector = self.geometry.groups_per_map_sector();
            let count = batch.min(left).min(groups - first).min(per_sector - first % per_sector);
            let map = self.read_verified(self.geometry.map_place(first)).await?;
            let guesses =
                join_all((first..first + count).map(|group| self.guess(&map, group, room)));
            for (group, guess) in (first..).zip(guesses.await) {
                self.space.next_group.set((group + 1) % groups);
                if u64::from(guess) < enough || self.space.groups.borrow().contains(&group) {
                    continue;
                }
                if self.space.is_damaged(group) {
                    continue;
                }
                let request = patient(Mode::Exclusive);
                let request = Request { wait: wait.unwrap_or(request.wait), ..request };
                let holder = match self.member.acquire(group_lock(group), request).await {
                    Err(LockError::WouldBlock { .. }) => continue,
                    acquired => acquired?,
                };
                match self.open_group(group, holder, room).await {
                    Ok((_, 0)) => {}
                    Err(Error::Damaged(_)) => {
                        _ = self.space.damaged_groups.borrow_mut().insert(group)
                    }
                    Ok((holder, _)) => return Ok(Some(holder)),
                    Err(error) => return Err(error),
                }
            }
            left -= count;
            batch = (batch * 4).min(SURVEY_GROUPS_MAX);
        }
        Ok(None)
    }

    /// How much room a group seems to have, without its lock.
    async fn guess(&self, map: &[u8], group: u32, room: Room) -> u32 {
        if !GroupMap::contains(map, group) {
            return u32::MAX;
        }
        let place = self.geometry.group_place(group);
        match self.member.disk().read(place.address, BLOCK_BYTES as usize).await {
            Ok(block) if self.geometry.verify(&block, place).is_ok() => {
                room.in_group(GroupHeader::view(&block), &self.geometry)
            }
            // Its owner may be writing it just now.
            _ => u32::MAX,
        }
    }

    pub(crate) async fn take_group(self: &Rc<Self>, group: u32) -> Result<Holder> {
        let holder = self.member.acquire(group_lock(group), patient(Mode::Exclusive)).await?;
        Ok(self.open_group(group, holder, Room::Blocks).await?.0)
    }

    /// Makes a locked group ready for transactions, and says how much room it has.
    ///
    /// This may write outside the journal. It runs in a task of its own, so that a caller who
    /// runs out of time cannot let the locks go while such a write is on its way.
    async fn open_group(
        self: &Rc<Self>,
        group: u32,
        holder: Holder,
        room: Room,
    ) -> Result<(Holder, u32)> {
        let (node, (done, outcome)) = (Rc::clone(self), tokio::sync::oneshot::channel());
        self.tasks.spawn(async move {
            _ = done.send(node.load_group(group, room).await.map(|free| (holder, free)));
        });
        outcome.await.unwrap_or(Err(Error::Fenced))
    }

    async fn load_group(&self, group: u32, room: Room) -> Result<u32> {
        let read_room = |group| {
            let read = |reading: &mut crate::storage::Transaction| {
                Ok(room.in_group(super::header(reading, group)?, &self.geometry))
            };
            self.storage.attempt(View::Current, &self.space, read).ok()
        };
        let free = loop {
            if let Some(free) = read_room(group) {
                break free;
            }
            self.initialize_if_new(group).await?;
            self.storage.load(self.geometry.group_place(group)).await?;
        };
        let mut groups = self.space.groups.borrow_mut();
        if !groups.contains(&group) {
            let fullest = groups.iter().copied().min_by_key(|&held| read_room(held));
            groups.push(group);
            if let Some(fullest) = fullest.filter(|_| groups.len() > GROUPS_KEPT) {
                groups.retain(|&held| held != fullest);
                drop(groups);
                drop(self.member.release(group_lock(fullest)));
            }
        }
        Ok(free)
    }

    /// A group's bit in the map changes only under the group's lock, which the caller holds.
    async fn initialize_if_new(&self, group: u32) -> Result<()> {
        let map_place = self.geometry.map_place(group);
        if GroupMap::contains(&self.read_verified(map_place).await?, group) {
            return Ok(());
        }
        let mut header = vec![0; BLOCK_BYTES as usize];
        GroupHeader::initialize(&mut header, &self.geometry, group);
        self.write_sealed(self.geometry.group_place(group), header).await?;

        let map_lock = LockId::new(Kind::GroupMap, map_place.owner, 0);
        let _holder = self.member.acquire(map_lock, patient(Mode::Exclusive)).await?;
        let mut map = self.read_verified(map_place).await?.to_vec();
        GroupMap::insert(&mut map, group);
        self.write_sealed(map_place, map).await
    }

    pub(crate) async fn read_verified(&self, place: Place) -> Result<Bytes> {
        let length = self.geometry.length_of(place.kind);
        let block = self.member.disk().read(place.address, length).await?;
        self.geometry.verify(&block, place)?;
        Ok(block)
    }

    async fn write_sealed(&self, place: Place, mut block: Vec<u8>) -> Result<()> {
        seal(&mut block);
        Ok(self.member.disk().write_forced(place.address, block.into()).await?)
    }
}
