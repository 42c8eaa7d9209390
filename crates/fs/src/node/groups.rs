//! Finding an allocation group that has room, and making it this node's.

use std::cmp::Reverse;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use glockworks_cluster::{Holder, Kind, LockError, LockId, Mode, Request, Wait};
use glockworks_disk::bad_sectors::has_bad_sector;
use glockworks_format::{BLOCK_BYTES, GroupHeader, GroupMap, Place, seal};
use glockworks_runtime::now;

use super::survey::Survey;
use super::usage::Counts;
use super::{Node, patient};
use crate::interface::{Error, Result};
use crate::setback::Attempt;
use crate::volume::View;
use crate::volume::shortage::Search;
use crate::volume::space::{Room, Space, rooms};

const GROUPS_KEPT: usize = 12;
/// A new group takes ten round trips, so a long allocation takes this many side by side.
const GROUPS_AT_ONCE: u64 = 64;
/// How often one search may meet a header that the disk cannot read.
const MOST_UNREADABLE: usize = 16;
/// For this long, a search starts again whenever the reaper has freed something or is about to.
pub(super) const PERSISTENCE: Duration = Duration::from_secs(2);

pub(crate) fn group_lock(group: u32) -> LockId {
    LockId::new(Kind::Group, group.into(), 0)
}

/// How much a search may disturb other nodes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Need {
    /// Only a group that no other node has, and only if one is soon found.
    Spare,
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
            if let Err(error) = self.search(Room::Blocks, Need::Spare).await {
                tracing::warn!(?error, "could not take a spare allocation group");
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
        if room == Room::Blocks && self.space.is_hopeless(search) {
            return Err(Error::NoSpace.into());
        }
        let at_hand = || {
            self.inspect(View::Current, move |reading| {
                Ok(rooms(reading, room)?.iter().map(|(_, free)| free).sum::<u32>())
            })
        };
        let (started, too_little, mut reaped) = (now(), at_hand().await?, false);
        loop {
            let freed_before = reaper.freed();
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
            // Other callers may take what the reaper frees, and a large file takes it some rounds.
            let persists = search == Search::Always && started.elapsed() < PERSISTENCE;
            let may_wait =
                room != Room::Reserve && (!std::mem::replace(&mut reaped, true) || persists);
            if may_wait {
                reaper.hurry().await;
            }
            let has_hope =
                reaper.freed() > freed_before || persists && reaper.has_orphans_in_hand();
            if !(may_wait && has_hope) {
                if room == Room::Blocks {
                    shortage.note_failure(search, started);
                }
                // Other searches are for work that has its own ways round a full volume.
                let is_for_a_call =
                    search == Search::Always && matches!(room, Room::Blocks | Room::Inodes);
                let damage = self.space.room_hidden_by.get().filter(|_| is_for_a_call);
                return Err(damage.cloned().unwrap_or(Error::NoSpace).into());
            }
        }
    }

    /// For a long allocation that still needs so many blocks. Takes those of the next groups that no
    /// other node has, and returns their room. One that fails is left to [`Self::find_room`].
    pub(crate) async fn take_groups_ahead(self: &Rc<Self>, blocks: u64) -> Attempt<u64> {
        // Haste would only fill the volume, before the reapers have freed what may be missing.
        if self.usage_given(&Counts::new(), |_| Ok((0, 0))).await?.free_bytes / BLOCK_BYTES < blocks
        {
            return Ok(0);
        }
        let _searching = self.space.searching.lock().await;
        let (groups, neighbour) =
            (self.storage.latest_geometry().groups(), &self.space.bearings.neighbour);
        let count = (blocks / self.geometry.data_blocks_per_group()).min(GROUPS_AT_ONCE) as u32;
        let next = neighbour.get()..neighbour.get() + count.min(groups);
        let take = async |group| {
            self.try_group(group % groups, Room::Blocks, Wait::Try, &mut 0)
                .await
                .ok()
                .flatten()
                .map_or(0, |(_, free)| u64::from(free))
        };
        let room = join_all(next.clone().map(take)).await.into_iter().sum();
        neighbour.set(next.end % groups);
        Ok(room)
    }

    async fn pass_over_groups(
        self: &Rc<Self>,
        room: Room,
        scraps: &mut usize,
    ) -> Attempt<Option<Holder>> {
        let started = self.next_number();
        let need = if *scraps < GROUPS_KEPT { Need::Scraps } else { Need::Ample };
        let found = self.search(room, need).await?;
        match found {
            Some((_, free)) => *scraps += usize::from(free < room.ample()),
            None if need == Need::Scraps => self.space.shortage.note_empty_pass(room, started),
            None => {}
        }
        Ok(found.map(|(holder, _)| holder))
    }

    /// Takes the first group with plenty of room that no other node has. If a glance shows none,
    /// it makes do with the best that it has seen.
    async fn search(self: &Rc<Self>, room: Room, need: Need) -> Attempt<Option<(Holder, u32)>> {
        let plenty = match room {
            Room::Inodes => self.geometry.inodes_per_group() as u32 / 8,
            Room::Blocks | Room::Reserve | Room::Loans => {
                (self.geometry.data_blocks_per_group() as u32 / 8)
                    .min(self.space.bearings.blocks_to_expect().max(room.ample()))
            }
        };
        let least = if need == Need::Scraps { 1 } else { room.ample() };
        self.storage.notice_growth().await?;
        let (mut survey, mut second_best) = (Survey::new(self, room), Vec::new());
        let mut unreadable = 0;
        loop {
            let guesses = survey.next().await?;
            let is_over = guesses.is_none();
            for (group, guess) in guesses.into_iter().flatten() {
                if guess >= plenty.max(1)
                    && let Some(found) =
                        self.try_group(group, room, Wait::Try, &mut unreadable).await?
                {
                    return Ok(Some(found));
                }
                second_best.extend((guess >= least).then_some((Reverse(guess), group)));
            }
            if !is_over && !survey.has_had_a_glance() {
                continue;
            }
            second_best.sort_unstable();
            let untried = |guess| (room.ample()..plenty).contains(&guess);
            for &(_, group) in second_best.iter().filter(|(guess, _)| untried(guess.0)) {
                if let Some(found) = self.try_group(group, room, Wait::Try, &mut unreadable).await?
                {
                    return Ok(Some(found));
                }
            }
            if need == Need::Spare {
                return Ok(None);
            }
            for (_, group) in second_best.drain(..) {
                let wait = patient(Mode::Exclusive).wait;
                if let Some(found) = self.try_group(group, room, wait, &mut unreadable).await? {
                    return Ok(Some(found));
                }
            }
            if is_over {
                return Ok(None);
            }
        }
    }

    /// `None` unless that brings this node more room.
    async fn try_group(
        self: &Rc<Self>,
        group: u32,
        room: Room,
        wait: Wait,
        unreadable: &mut usize,
    ) -> Result<Option<(Holder, u32)>> {
        if self.space.groups.borrow().contains(&group) || self.space.is_damaged(group) {
            return Ok(None);
        }
        let request = Request::new(Mode::Exclusive, wait);
        let holder = match self.member.acquire(group_lock(group), request).await {
            Err(LockError::WouldBlock { .. }) => return Ok(None),
            acquired => acquired?,
        };
        match self.open_group(group, holder, room).await {
            Ok((_, 0)) => Ok(None),
            Ok(found) => {
                self.space.bearings.note_found(group, room, found.1);
                Ok(Some(found))
            }
            Err(Error::Damaged(_)) => {
                self.space.damaged_groups.borrow_mut().insert(group);
                Ok(None)
            }
            Err(error) => self.pass_over_if_unreadable(group, error, unreadable).await,
        }
    }

    /// Only for this search, and only for a few groups, since the whole disk may be failing for a while.
    async fn pass_over_if_unreadable<T>(
        &self,
        group: u32,
        error: Error,
        unreadable: &mut usize,
    ) -> Result<Option<T>> {
        let (disk, header) = (self.member.disk(), self.geometry.group_place(group).address);
        if matches!(error, Error::Unavailable(_) | Error::Unreadable { .. })
            && *unreadable < MOST_UNREADABLE
            && has_bad_sector(&*disk, header, BLOCK_BYTES as usize).await
        {
            *unreadable += 1;
            return Ok(None);
        }
        Err(error)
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
            let read = |reading: &mut crate::volume::Transaction| {
                Ok(room.in_group(crate::volume::space::header(reading, group)?, &self.geometry))
            };
            self.storage.attempt(View::Current, &self.space, read).ok()
        };
        let free = loop {
            self.space.reaper.wait_out_sweep(group).await;
            if let Some(free) = read_room(group) {
                break free;
            }
            self.initialize_if_new(group).await?;
            self.load(self.geometry.group_place(group)).await?;
        };
        let mut groups = self.space.groups.borrow_mut();
        if !groups.contains(&group) {
            let is_long = Rc::strong_count(&self.space.long_allocations) > 1;
            while groups.len() >= GROUPS_KEPT + if is_long { GROUPS_AT_ONCE as usize } else { 0 }
                && let Some(fullest) = groups.iter().copied().min_by_key(|&held| read_room(held))
            {
                groups.retain(|&held| held != fullest);
                drop(self.member.release(group_lock(fullest)));
            }
            groups.push(group);
        }
        Ok(free)
    }

    /// A group's bit in the map changes only under the group's lock, which the caller holds.
    async fn initialize_if_new(&self, group: u32) -> Result<()> {
        let map_place = self.geometry.map_place(group);
        let damage = match self.read_verified(map_place).await {
            Ok(map) if GroupMap::contains(&map, group) => return Ok(()),
            Ok(_) => None,
            Err(damage @ Error::Damaged(_)) => Some(damage),
            Err(error) => return Err(error),
        };
        // If the map has gone back to an older copy, the group is not new, and keeps its header.
        let place = self.geometry.group_place(group);
        let old = self.member.disk().read_sealed(place.address, BLOCK_BYTES as usize);
        let is_witnessed = self.storage.witnessed_version(place).await? > 0;
        let old = old.await?;
        if !is_witnessed && let Err(flaw) = self.geometry.verify(&old, place) {
            // Without the map, only a blank header or another volume's shows that the group is new.
            let is_new = flaw.is_of_another_volume() || old.iter().all(|&byte| byte == 0);
            if let Some(damage) = damage.clone().filter(|_| !is_new) {
                self.space.room_hidden_by.get_or_init(|| damage.clone());
                return Err(damage);
            }
            let mut header = vec![0; BLOCK_BYTES as usize];
            GroupHeader::initialize(&mut header, &self.geometry, group);
            self.write_sealed(place, header).await?;
        }
        // A repair makes the map anew from the headers.
        if damage.is_some() {
            return Ok(());
        }

        let unmapped = &self.space.unmapped_groups;
        unmapped.borrow_mut().insert(group);
        let map_lock = LockId::new(Kind::GroupMap, map_place.owner, 0);
        let _holder = self.member.acquire(map_lock, patient(Mode::Exclusive)).await?;
        // One write serves all the groups that are waiting for this sector.
        if unmapped.borrow().contains(&group) {
            let mut map = self.read_verified(map_place).await?.to_vec();
            let mut new = unmapped.borrow().clone();
            new.retain(|&group| self.geometry.map_place(group) == map_place);
            new.iter().for_each(|&group| GroupMap::insert(&mut map, group));
            self.write_sealed(map_place, map).await?;
            unmapped.borrow_mut().retain(|group| !new.contains(group));
        }
        Ok(())
    }

    pub(crate) async fn read_verified(&self, place: Place) -> Result<Bytes> {
        let length = self.geometry.length_of(place.kind);
        let block = self.member.disk().read_sealed(place.address, length).await?;
        self.geometry.verify(&block, place)?;
        Ok(block)
    }

    async fn write_sealed(&self, place: Place, mut block: Vec<u8>) -> Result<()> {
        seal(&mut block);
        Ok(self.member.disk().write_forced(place.address, block.into()).await?)
    }
}
