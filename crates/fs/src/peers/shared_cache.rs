//! Reading popular files from other nodes' memory, so that the farm reads them from the disk once.
//!
//! Each chunk has a *home*, which reads it under its own shared lock on the inode, and keeps it for
//! that tenure only. The reader holds the lock too while it asks. So the cache needs no recall of its
//! own, and nodes that disagree about a home lose only speed. Whatever goes wrong, the disk is read.

use std::cell::{RefCell, RefMut};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use glockworks_cluster::{Incarnation, Kind, Mode, Request, Tenure, Wait};
use glockworks_runtime::{Instant, now, timeout};
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;

use super::Peers;
use super::messages::Message;
use crate::coherence::InodeState;
use crate::interface::{InodeId, PAGE_BYTES};
use crate::node::lock_of;
use crate::setback::{Attempt, Setback};
use crate::volume::View;
use crate::volume::file::{SIZE_MAX, locate, pages_of, regular_file};

/// As long as the kernel's window, so that most fills ask one home or two.
const CHUNK_BYTES: u64 = 32 * PAGE_BYTES;
/// A larger farm is split into circles, each with its own homes. That bounds the readers that one
/// chunk brings to its home, and the connections that a node needs.
const NODES_IN_A_CIRCLE: usize = 128;
/// A home that lacks the chunk needs the master and the disk. One that takes longer is slow.
const TRIPS_OF_A_MISS: u32 = 3;
/// How much longer than that a home is waited for.
const PATIENCE: Duration = Duration::from_millis(100);
const LONGEST_PATIENCE: Duration = Duration::from_secs(1);
/// A home that is always slow is still asked once in a thousand times.
const MOST_STRIKES: u32 = 10;
const QUESTIONS_PER_SAMPLE: u32 = 16;
const SAMPLE_LIFE: Duration = Duration::from_secs(1);
/// In a farm on one machine, a nearer disk than this is on that machine too. A home would then spare
/// no link, and use more of the processors.
const DISTANT_DISK: Duration = Duration::from_millis(5);

type Key = (InodeId, Tenure, u64);
/// All who want a chunk wait for one read of it.
type Chunk = Rc<OnceCell<Bytes>>;

#[derive(Default)]
pub(super) struct SharedCache {
    /// The young and the old. A chunk goes once it has been unused for a generation.
    chunks: RefCell<[FxHashMap<Key, Chunk>; 2]>,
    /// By slot.
    homes: RefCell<FxHashMap<u32, Standing>>,
    disk: RefCell<DiskPace>,
}

/// Of this cache's own reads.
#[derive(Default)]
struct DiskPace {
    mean_wait: Duration,
    confirmed_at: Instant,
    questions_since: u32,
}

impl DiskPace {
    fn note_read(&mut self, took: Duration) {
        let old = if self.mean_wait.is_zero() { took } else { self.mean_wait };
        self.mean_wait = (old * 7 + took) / 8;
        // A disk that has become much quicker is read until the mean has followed it.
        if took * 2 >= old {
            (self.confirmed_at, self.questions_since) = (now(), 0);
        }
    }

    /// Otherwise a node that reads only from homes would never learn that the disk has recovered.
    fn wants_a_sample(&mut self) -> bool {
        self.questions_since = self.questions_since.saturating_add(1);
        self.questions_since > QUESTIONS_PER_SAMPLE && self.confirmed_at.elapsed() >= SAMPLE_LIFE
    }
}

#[derive(Default)]
struct Standing {
    /// Questions that have outlasted our patience. It gets no more until they have ended.
    overdue: u32,
    /// Slow answers in a row. Each doubles the reads for which it is passed over.
    strikes: u32,
    turns_to_miss: u32,
}

impl Standing {
    fn takes_its_turn(&mut self) -> bool {
        let is_due = self.turns_to_miss == 0;
        self.turns_to_miss = self.turns_to_miss.saturating_sub(1);
        is_due && self.overdue == 0
    }

    fn judge(&mut self, was_quick: bool) {
        self.strikes = if was_quick { 0 } else { MOST_STRIKES.min(self.strikes + 1) };
        self.turns_to_miss = (1u32 << self.strikes).saturating_sub(2);
    }
}

impl SharedCache {
    fn standing(&self, slot: u32) -> RefMut<'_, Standing> {
        RefMut::map(self.homes.borrow_mut(), |homes| homes.entry(slot).or_default())
    }

    fn chunk(&self, key: Key, budget_bytes: u64) -> Chunk {
        let [young, old] = &mut *self.chunks.borrow_mut();
        let chunk = young.remove(&key).or_else(|| old.remove(&key)).unwrap_or_default();
        if young.len() as u64 * CHUNK_BYTES >= budget_bytes / 2 {
            *old = std::mem::take(young);
        }
        young.insert(key, Rc::clone(&chunk));
        chunk
    }
}

pub(crate) fn is_within_a_chunk(bytes: &Range<u64>) -> bool {
    !bytes.is_empty()
        && bytes.end <= SIZE_MAX
        && bytes.start / CHUNK_BYTES == (bytes.end - 1) / CHUNK_BYTES
}

impl Peers {
    pub(crate) fn is_worth_sharing(&self, state: &InodeState) -> bool {
        state.mode() == Mode::Shared
            && (!self.node.member.is_farm_on_one_machine()
                || self.node.storage.round_trip() >= DISTANT_DISK)
            && self.node.member.is_popular(lock_of(Kind::Inode, state.id))
    }

    /// Takes whole pages. The caller holds the inode's lock shared, and confirms the lease afterwards.
    pub(crate) async fn read_shared(
        self: &Rc<Self>,
        inode: InodeId,
        offset: u64,
        length: u64,
    ) -> Attempt<Bytes> {
        let size = self.node.inspect(View::Current, |at| regular_file(at, inode)).await?.size.get();
        let end = offset.saturating_add(length).min(size);
        let pieces = (offset / CHUNK_BYTES..end.div_ceil(CHUNK_BYTES))
            .map(|chunk| offset.max(chunk * CHUNK_BYTES)..end.min((chunk + 1) * CHUNK_BYTES))
            .filter(|bytes| !bytes.is_empty());
        let mut pieces = try_join_all(pieces.map(|bytes| self.read_piece(inode, bytes))).await?;
        Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    async fn read_piece(self: &Rc<Self>, inode: InodeId, bytes: Range<u64>) -> Attempt<Bytes> {
        self.read_unless_cached(inode, bytes.clone(), self.ask_home(inode, bytes)).await
    }

    /// `cached` is not asked for holes, or for what lies in the inode.
    async fn read_unless_cached(
        self: &Rc<Self>,
        inode: InodeId,
        bytes: Range<u64>,
        cached: impl Future<Output = Option<Bytes>>,
    ) -> Attempt<Bytes> {
        let length = bytes.end - bytes.start;
        let pages = pages_of(bytes.start, length as usize);
        let layout =
            self.node.inspect(View::Current, |at| locate(at, inode, pages.clone())).await?;
        if layout.blocks().next().is_none() {
            return Ok(self.node.storage.fetch(inode, layout, bytes.start, length).await?);
        }
        // A home has checked what it read, but may have kept it for days.
        let is_sound = |data: &Bytes| {
            data.len() as u64 == length && layout.check_copy(inode, pages.start, data).is_ok()
        };
        if let Some(data) = cached.await.filter(is_sound) {
            return Ok(data);
        }
        let began = now();
        let data = self.node.storage.fetch(inode, layout, bytes.start, length).await?;
        self.shared_cache.disk.borrow_mut().note_read(began.elapsed());
        Ok(data)
    }

    /// By rendezvous, so that a node which comes or goes moves only its own chunks.
    fn home_of(&self, inode: InodeId, chunk: u64) -> Option<(Incarnation, u32)> {
        let view = self.node.member.view();
        let circles = view.members.len().div_ceil(NODES_IN_A_CIRCLE).max(1) as u32;
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        (view.live().filter_map(|(id, entry)| Some((id, entry.slot?))))
            .filter(|(_, slot)| slot % circles == self.node.member.slot() % circles)
            .max_by_key(|&(_, slot)| hasher.hash_one((inode, chunk, slot)))
    }

    async fn ask_home(self: &Rc<Self>, inode: InodeId, bytes: Range<u64>) -> Option<Bytes> {
        let (home, slot) = self.home_of(inode, bytes.start / CHUNK_BYTES)?;
        let cache = &self.shared_cache;
        if home == self.node.member.incarnation() {
            return self.read_as_home(inode, bytes).await.ok();
        }
        if cache.disk.borrow_mut().wants_a_sample()
            || !cache.standing(slot).takes_its_turn()
            || !self.node.member.keep_connected(home)
        {
            return None;
        }
        let (question, began) = (Message::<()>::ReadChunk(inode, bytes).encode(), now());
        let allowed =
            || cache.disk.borrow().mean_wait.max(self.node.storage.round_trip()) * TRIPS_OF_A_MISS;
        let mut call = Box::pin(self.node.member.call_about(inode.0, home, question));
        let Ok(answer) = timeout(LONGEST_PATIENCE.min(allowed() + PATIENCE), &mut call).await
        else {
            let node = Rc::clone(self);
            cache.standing(slot).judge(false);
            cache.standing(slot).overdue += 1;
            self.node.tasks.spawn(async move {
                let _too_late = call.await;
                node.shared_cache.standing(slot).overdue -= 1;
            });
            return None;
        };
        let decode = |answer: Bytes| postcard::from_bytes::<Attempt<Bytes>>(&answer).ok()?.ok();
        let data = answer.ok().and_then(decode);
        cache.standing(slot).judge(data.is_some() && began.elapsed() <= allowed());
        data.inspect(|_| self.node.member.observer().count(|totals| &mut totals.reads_from_peers))
    }

    /// The bytes lie [within a chunk](is_within_a_chunk).
    pub(crate) async fn read_as_home(
        self: &Rc<Self>,
        inode: InodeId,
        bytes: Range<u64>,
    ) -> Attempt<Bytes> {
        let lock = lock_of(Kind::Inode, inode);
        // The reader may have given up long ago, and its question must disturb no writer.
        if self.node.has_ended() || self.node.member.cached_mode(lock) == Mode::Deferred {
            return Err(Setback::Busy);
        }
        let held = self.locks.acquire_inode(inode, Request::new(Mode::Shared, Wait::Try)).await?;
        // A mode only falls within a tenure, so from here on the file cannot change in this one.
        let tenure = self.node.member.tenure(lock).filter(|_| held.mode() == Mode::Shared);
        let start = bytes.start - bytes.start % CHUNK_BYTES;
        let key = (inode, tenure.ok_or(Setback::Busy)?, start);
        let chunk = self.shared_cache.chunk(key, self.node.settings.shared_cache_bytes());
        let read = || self.read_unless_cached(inode, start..start + CHUNK_BYTES, async { None });
        let data = chunk.get_or_try_init(read).await?;
        let place = |offset: u64| data.len().min((offset - start) as usize);
        Ok(data.slice(place(bytes.start)..place(bytes.end)))
    }
}
