//! This node's copy of part of the disk, and the way changes get back to it.
//!
//! A [`Transaction`] changes the [`cache`] of metadata and the [`buffer`] of file data at once, in
//! memory. Changes gather into numbered *commits*, which one task writes in order: see [`commit`].
//! Nothing here knows of locks. The caller touches only what it has locked, and calls
//! [`Storage::settle`] before it lets a lock go.

pub(crate) mod attributes;
pub(crate) mod backing;
mod buffer;
mod cache;
pub(crate) mod charges;
pub(crate) mod claimed;
pub(crate) mod clearing;
mod commit;
pub(crate) mod contents;
mod edges;
mod effort;
pub(crate) mod entries;
pub(crate) mod file;
mod gathering;
pub(crate) mod growth;
pub(crate) mod lists;
pub(crate) mod losses;
pub(crate) mod opens;
mod overwrites;
mod patient;
pub(crate) mod promises;
pub(crate) mod reaping;
pub(crate) mod shape;
pub(crate) mod shortage;
pub(crate) mod space;
mod stretch;
pub(crate) mod sums;
pub(crate) mod tally;
mod transaction;
mod unmade;
pub(crate) mod unwritten;
mod windows;
mod witnesses;

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use futures::future::{LocalBoxFuture, OptionFuture, Shared, join};
use glockworks_cluster::Deadline;
use glockworks_disk::bad_sectors::has_bad_sector;
use glockworks_disk::{Disk, DiskError, OnRot};
use glockworks_format::{
    BLOCK_BYTES, BlockKind, Damage, Features, Geometry, Inode, Place, Run, read_superblock,
};
use glockworks_runtime::{Instant, now};

use self::buffer::DataBuffer;
use self::cache::Cache;
pub(crate) use self::commit::Committer;
use self::commit::Demand;
use self::gathering::SectorReader;
pub(crate) use self::patient::PatientDisk;
use self::sums::Summing;
pub(crate) use self::transaction::{Step, Stop, Transaction, Want};
use crate::Settings;
use crate::interface::{Error, InodeId, Result};
use crate::setback::Setback;
use crate::signal::{Queue, Signal};

const BLOCK: usize = BLOCK_BYTES as usize;
/// Fewer blocks than this can be placed in one write when they are wanted.
const LARGE_BACKLOG: usize = 256;

/// What a block belongs to, and so which lock covers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Owner {
    Inode(InodeId),
    Group(u32),
}

impl Owner {
    fn of(place: Place) -> Self {
        match place.kind {
            BlockKind::GroupHeader => Self::Group(place.owner as u32),
            _ => Self::Inode(InodeId(place.owner)),
        }
    }
}

/// Which state of the metadata a transaction sees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum View {
    Current,
    /// As of the last durable commit, so that no crash can undo what is read. Read only.
    Durable,
}

/// How far an owner's blocks must get before its lock can change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Settling {
    /// In place on the disk, where other nodes read them.
    ForReaders,
    /// Also struck from the journal, so that a replay cannot undo another node's changes.
    ForWriters,
}

/// A read that all who want the same block wait for.
type Loading = Shared<LocalBoxFuture<'static, std::result::Result<Bytes, DiskError>>>;

/// Is told the addresses of the blocks that a transaction is about to change or free.
pub(crate) type Onlooker = Box<dyn Fn(Vec<u64>)>;

pub(crate) struct Storage {
    disk: Rc<dyn Disk>,
    /// For inodes and their witnesses.
    sectors: Rc<SectorReader>,
    /// For addresses, which are the same at any size.
    geometry: Geometry,
    /// As the superblock was when last read. The volume may grow at any time.
    latest_geometry: Cell<Geometry>,
    /// Those that this node knows the volume to have, durably.
    pub(crate) features: Cell<Features>,
    /// Bounds on what one commit holds, and so on the time that a demote can take.
    commit_metadata_bytes: usize,
    commit_data_bytes: usize,
    cache: RefCell<Cache>,
    buffer: RefCell<DataBuffer>,
    demand: RefCell<Demand>,
    demanded: Signal,
    /// Raised when a commit is sealed, and when it is durable.
    progress: Signal,
    stopped: Cell<bool>,
    /// See [`Self::ride_along`].
    is_riding_along: Cell<bool>,
    quickest_load: Cell<Option<Duration>>,
    /// When the last record that the disk has taken was sent.
    last_record: Cell<Option<Instant>>,
    commit_time: Cell<Duration>,
    data_reads: Queue,
    pub(crate) summing: Summing,
    pub(crate) onlooker: OnceCell<Onlooker>,
}

impl Storage {
    pub(crate) fn new(disk: Rc<dyn Disk>, geometry: Geometry, settings: &Settings) -> Self {
        Self {
            sectors: SectorReader::new(Rc::clone(&disk), geometry.sector_bytes()),
            disk,
            geometry: geometry.allowing_growth(),
            latest_geometry: Cell::new(geometry),
            features: Cell::new(geometry.features()),
            commit_metadata_bytes: (geometry.ring_bytes() as usize / 8)
                .min(settings.cache_bytes() / 8),
            commit_data_bytes: settings.buffer_bytes(),
            cache: RefCell::new(Cache::new(settings.cache_bytes())),
            buffer: RefCell::new(DataBuffer::new(settings.buffer_bytes() / BLOCK / 8)),
            demand: RefCell::default(),
            demanded: Signal::default(),
            progress: Signal::default(),
            stopped: Cell::new(false),
            is_riding_along: Cell::new(false),
            quickest_load: Cell::default(),
            last_record: Cell::default(),
            commit_time: Cell::default(),
            data_reads: Queue::default(),
            summing: Summing::default(),
            onlooker: OnceCell::new(),
        }
    }

    pub(crate) fn latest_geometry(&self) -> Geometry {
        self.latest_geometry.get()
    }

    /// About the longest that one of the last few commits has taken.
    pub(crate) fn commit_time(&self) -> Duration {
        self.commit_time.get()
    }

    /// The least that a block has taken to come from the disk. Unlike a mean, this does not rise
    /// when the disk or this node is busy, so it can safely decide how much to ask of them.
    pub(crate) fn round_trip(&self) -> Duration {
        self.quickest_load.get().unwrap_or_default()
    }

    pub(crate) async fn notice_growth(&self) -> Result<()> {
        match read_superblock(&*self.disk).await? {
            Ok(read) if read.groups() > self.latest_geometry().groups() => {
                tracing::info!(bytes = read.volume_bytes(), "the volume has grown");
                self.latest_geometry.set(read);
            }
            Ok(_) => {}
            Err(error) => tracing::error!(%error, "cannot see whether the volume has grown"),
        }
        Ok(())
    }

    /// Checks a block that has just been read. It may point into groups that are newer than this
    /// node's idea of the volume, but not into any that the superblock lacks now.
    async fn verify(&self, block: &[u8], place: Place) -> Result<std::result::Result<(), Damage>> {
        let verdict = self.latest_geometry().verify(block, place);
        if verdict.is_ok() || self.geometry.verify(block, place).is_err() {
            return Ok(verdict);
        }
        self.notice_growth().await?;
        Ok(self.latest_geometry().verify(block, place))
    }

    /// Runs `body` once. Its changes take effect together if it succeeds, and otherwise not at all.
    pub(crate) fn attempt<T>(
        &self,
        view: View,
        space: &self::space::Space,
        body: impl FnOnce(&mut Transaction) -> Step<T>,
    ) -> Step<T> {
        if self.stopped.get() {
            return Err(Error::Fenced.into());
        }
        let (mut cache, mut buffer) = (self.cache.borrow_mut(), self.buffer.borrow_mut());
        let mut transaction =
            Transaction::new(&self.geometry, view, &cache, &buffer, space, &self.summing);
        let output = match body(&mut transaction) {
            // The disk may give the right bytes when it is next asked.
            Err(stop @ Stop::Setback(Setback::Failed(Error::DamagedData { inode, .. }))) => {
                drop(transaction);
                buffer.drop_edges(inode);
                return Err(stop);
            }
            outcome => outcome?,
        };
        if transaction.has_only_read() {
            return Ok(output);
        }
        let changes = transaction.finish()?;
        // An overwrite that was free counts too, so that the node learns when they no longer are.
        if changes.bill.bytes > 0 || changes.has_data() {
            space.backing.spend(&changes.bill);
        }
        if let Some(onlooker) = self.onlooker.get() {
            onlooker(changes.addresses().collect());
        }
        changes.apply(&mut cache, &mut buffer);
        // Start on a stream's data early, so that the disk works while the writer goes on.
        if buffer.gathered_bytes() > self.commit_data_bytes / 4 {
            self.ask(|demand| demand.commit(cache.gathering()));
        }
        Ok(output)
    }

    /// Waits until the commit being gathered has room for another transaction.
    pub(crate) async fn admit(&self) -> Result<()> {
        self.wait(|| {
            let cache = self.cache.borrow();
            let has_room = cache.gathered_bytes() < self.commit_metadata_bytes
                && self.buffer.borrow().gathered_bytes() < self.commit_data_bytes;
            if !has_room {
                self.ask(|demand| demand.commit(cache.gathering()));
            }
            has_room
        })
        .await
    }

    pub(crate) fn is_committed(&self, owner: Owner) -> bool {
        let cache = self.cache.borrow();
        cache.last_commit(owner) <= cache.durable()
    }

    /// Whether it has uncommitted changes, other than loans.
    pub(crate) fn has_something_to_lose(&self, owner: Owner) -> bool {
        self.cache.borrow().has_something_to_lose(owner)
    }

    pub(crate) fn uncommitted_inodes(&self) -> Vec<InodeId> {
        self.cache.borrow().uncommitted_inodes().collect()
    }

    /// Waits until all changes so far to `owner` are durable.
    pub(crate) async fn commit(&self, owner: Owner) -> Result<()> {
        let number = self.cache.borrow().last_commit(owner);
        self.commit_through(number).await
    }

    pub(crate) async fn commit_all(&self) -> Result<()> {
        let is_gathering =
            self.cache.borrow().gathered_bytes() + self.buffer.borrow().gathered_bytes() > 0;
        let number = self.cache.borrow().gathering() - u64::from(!is_gathering);
        self.commit_through(number).await
    }

    /// The number of the commit that has the latest change to `owner`.
    pub(crate) fn last_commit(&self, owner: Owner) -> u64 {
        self.cache.borrow().last_commit(owner)
    }

    pub(crate) fn is_durable(&self, commit: u64) -> bool {
        commit <= self.cache.borrow().durable()
    }

    /// Whether the disk has taken a commit that was sent no longer ago than this.
    pub(crate) fn has_committed_within(&self, time: Duration) -> bool {
        self.last_record.get().is_some_and(|sent| sent.elapsed() <= time)
    }

    pub(crate) async fn commit_through(&self, number: u64) -> Result<()> {
        self.ask_for_commit(number);
        self.await_commit(number).await
    }

    pub(crate) fn ask_for_commit(&self, number: u64) {
        if number > self.cache.borrow().durable() {
            self.ask(|demand| demand.commit(number));
        }
    }

    /// Does not ask for it.
    pub(crate) async fn await_commit(&self, number: u64) -> Result<()> {
        self.wait(|| self.is_durable(number)).await
    }

    /// File data that has been accepted, and that the disk may not have yet.
    pub(crate) fn unwritten_bytes(&self) -> u64 {
        self.buffer.borrow().unwritten_bytes() as u64
    }

    pub(crate) fn is_settled(&self, owner: Owner, settling: Settling) -> bool {
        self.cache.borrow().is_settled(owner, settling)
    }

    /// Nothing may change `owner` meanwhile.
    pub(crate) async fn settle(&self, owner: Owner, settling: Settling) -> Result<()> {
        self.commit(owner).await?;
        self.wait(|| {
            let settled = self.is_settled(owner, settling);
            if !settled {
                self.ask(|demand| demand.settle(owner, settling));
            }
            settled
        })
        .await
    }

    /// Has what is durable of `owner` written in place soon, for those who read it unlocked.
    pub(crate) fn publish(&self, owner: Owner) {
        if !self.is_settled(owner, Settling::ForReaders) {
            self.ask(|demand| demand.settle(owner, Settling::ForReaders));
        }
    }

    /// Waits until no file claims, in place, a block that a durable commit has taken from it.
    /// Unlike [`Self::settle`], this needs no lock, and the files may go on changing.
    pub(crate) async fn place_cuts(&self) -> Result<()> {
        let commit = self.cache.borrow().durable();
        self.wait(|| {
            let files = self.cache.borrow_mut().unplaced_cuts(commit);
            files.iter().for_each(|&file| self.publish(Owner::Inode(file)));
            files.is_empty()
        })
        .await
    }

    /// Drops all that is cached of `owner`, which must be settled for writers.
    pub(crate) fn evict(&self, owner: Owner) {
        self.cache.borrow_mut().evict(owner);
        if let Owner::Inode(inode) = owner {
            self.buffer.borrow_mut().drop_edges(inode);
        }
    }

    /// Has everything committed soon, and all that commits before `old` changed written in place.
    /// Returns the number of the commit being gathered.
    pub(crate) fn catch_up(&self, old: u64) -> u64 {
        let cache = self.cache.borrow();
        if cache.gathered_bytes() > 0 || self.buffer.borrow().gathered_bytes() > 0 {
            self.ask(|demand| demand.commit(cache.gathering()));
        }
        if cache.oldest_unplaced().is_some_and(|commit| commit < old) {
            self.ask(|demand| demand.place_before(old));
        }
        cache.gathering()
    }

    /// Has a writer's many blocks placed, if it has changed no other since `commit` was gathered. It
    /// has probably finished, and each file's first reader would otherwise wait for that write.
    pub(crate) fn place_if_finished(&self, commit: u64) {
        if self.cache.borrow().has_old_backlog(LARGE_BACKLOG, commit) {
            self.ask(|demand| demand.place_before(commit));
        }
    }

    /// Leaves the journal with nothing to replay. Nothing may change meanwhile.
    pub(crate) async fn empty_journal(&self) -> Result<()> {
        self.ask(Demand::empty_journal);
        self.wait(|| !self.demand.borrow().is_emptying()).await
    }

    /// Fails all waits and transactions, now and later.
    pub(crate) fn stop(&self) {
        self.stopped.set(true);
        self.progress.raise();
    }

    fn ask(&self, change: impl FnOnce(&mut Demand)) {
        change(&mut self.demand.borrow_mut());
        if !self.is_riding_along.get() {
            self.demanded.raise();
        }
    }

    async fn wait(&self, mut condition: impl FnMut() -> bool) -> Result<()> {
        Deadline::at_the_disk(self.progress.until(|| self.stopped.get() || condition())).await;
        if self.stopped.get() { Err(Error::Fenced) } else { Ok(()) }
    }

    /// Brings a metadata block into the cache, or at least gives cause to try again. With a
    /// `copy` of what the disk has, the disk is not read. `is_alone` says that no other node has its lock.
    pub(crate) async fn load(
        &self,
        place: Place,
        copy: Option<Bytes>,
        is_alone: bool,
    ) -> Result<()> {
        let length = self.geometry.length_of(place.kind);
        let (mut asked_at, is_inode) = (None, place.kind == BlockKind::Inode);
        let copy = copy.filter(|copy| copy.len() == length);
        let is_from_disk = copy.is_none();
        let start = || match copy {
            Some(copy) => async { Ok(copy) }.boxed_local().shared(),
            None => {
                asked_at = Some(now());
                match is_inode {
                    true => Rc::clone(&self.sectors).read(place.address).boxed_local().shared(),
                    false => self.disk.read_sealed(place.address, length).shared(),
                }
            }
        };
        let loading = self.cache.borrow_mut().join_load(place, start);
        // A copy has been checked by the node that gave it.
        let testimony = is_from_disk.then(|| self.read_witness(place));
        let (loaded, testimony) = join(loading.clone(), OptionFuture::from(testimony)).await;
        if let Some(took) = asked_at.filter(|_| loaded.is_ok()).map(Instant::elapsed) {
            self.quickest_load.update(|quickest| Some(quickest.unwrap_or(took).min(took)));
        }
        let outcome: Result<_> = async {
            let block = self.unless_unreadable(loaded, place).await?;
            let testimony = match testimony.zip(self.geometry.witness_place(place)) {
                Some((read, witness)) => self.unless_unreadable(read, witness).await?,
                None => None,
            };
            Ok((self.judge(&block, place, testimony.as_deref()).await?, block, testimony))
        }
        .await;
        if !self.cache.borrow_mut().end_load(place, &loading) {
            return Ok(());
        }
        let (verdict, block, testimony) = outcome?;
        verdict?;
        // An inode's sector may be another's by now, which is not ours to cache.
        if is_inode && !Inode::view(&block).is(place.owner) {
            return Err(Error::Stale);
        }
        // A copy, because the original may be a slice of a much larger buffer.
        self.cache.borrow_mut().insert_clean(place, Bytes::copy_from_slice(&block));
        if is_inode && is_from_disk {
            self.note_last_open(place, testimony.as_deref(), is_alone);
        }
        Ok(())
    }

    /// Tells a bad sector, for which nobody may wait, from a disk that fails every read for a while.
    async fn unless_unreadable<T>(
        &self,
        read: std::result::Result<T, DiskError>,
        Place { address, kind, .. }: Place,
    ) -> Result<T> {
        let length = self.geometry.length_of(kind);
        match read {
            Err(DiskError::Failed(_))
                if Box::pin(has_bad_sector(&*self.disk, address, length)).await =>
            {
                tracing::error!(address, "metadata cannot be read; mend or replace the disk");
                Err(Error::Unreadable { address })
            }
            read => Ok(read?),
        }
    }

    /// The top node of a branch that has been cut off. Nothing changes it any more, so this needs
    /// no lock, and whatever is not in the cache is in place.
    pub(crate) async fn read_offcut(&self, place: Place) -> Result<Bytes> {
        let cached = self.cache.borrow().get(place, View::Current)?.cloned();
        if let Some(node) = cached {
            return Ok(node);
        }
        let node = self.disk.read_sealed(place.address, BLOCK).await?;
        self.verify(&node, place).await??;
        Ok(node)
    }

    /// The inode's sector as of the last durable commit, if it is cached.
    pub(crate) fn durable_inode(&self, inode: InodeId) -> Option<Bytes> {
        self.cache.borrow().get(self.geometry.inode_place(inode.0), View::Durable).ok()?.cloned()
    }

    /// As [`Self::load`], for a data block that a write covers only part of.
    pub(crate) async fn load_edge(&self, inode: InodeId, block: u64) -> Result<()> {
        let start = || edges::load(Rc::clone(&self.disk), block * BLOCK_BYTES);
        let loading = self.buffer.borrow_mut().join_load(inode, block, start);
        let outcome = loading.clone().await;
        self.buffer.borrow_mut().end_load(inode, block, &loading, outcome.as_ref().ok());
        Ok(outcome.map(drop)?)
    }

    /// Whether the disk has all that was written to these blocks.
    pub(crate) fn is_written(&self, run: Run) -> bool {
        self.buffer.borrow().within(run).is_empty()
    }

    /// Whether this node has a change to the block that it has yet to commit, or to write in place.
    pub(crate) fn is_dirty(&self, address: u64) -> bool {
        let block = Run { start: address / BLOCK_BYTES, length: 1 };
        self.cache.borrow().is_dirty(address) || !self.is_written(block)
    }

    /// Waits for the reads of file data that have begun. The disk may do a later change first.
    pub(crate) async fn wait_out_reads(&self) {
        self.data_reads.until_all_so_far_have_left().await;
    }

    /// Reads file data as it stands when called, whether or not it has reached the disk.
    fn read_data(
        &self,
        run: Run,
        on_rot: OnRot,
    ) -> impl Future<Output = std::result::Result<Bytes, DiskError>> + use<> {
        let newer = self.buffer.borrow().within(run);
        let length = run.length as usize * BLOCK;
        let read = (newer.bytes() < length as u64)
            .then(|| self.disk.read_despite(run.start * BLOCK_BYTES, length, on_rot));
        let ticket = self.data_reads.join();
        async move {
            let _reading = ticket;
            let mut data = match read {
                Some(read) if newer.is_empty() => return Deadline::at_the_disk(read).await,
                Some(read) => BytesMut::from(Deadline::at_the_disk(read).await?),
                None => BytesMut::zeroed(length),
            };
            newer.iter().for_each(|part| part.copy_into(run.start * BLOCK_BYTES, &mut data));
            Ok(data.freeze())
        }
    }
}
