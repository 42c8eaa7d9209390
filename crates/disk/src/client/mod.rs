//! The [`Disk`] that a block store provides.

mod handshake;
mod memory;
mod requests;
#[cfg(test)]
mod requests_tests;
mod session;
mod sideline;
mod wire;

use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::future::{ready, try_join_all};
use futures::{FutureExt, TryFutureExt};
use glockworks_net::{Reading, Transport};
use glockworks_runtime::Tasks;

use self::memory::Memory;
use self::requests::Operation;
use self::session::Session;
pub use self::session::waits_for_store;
use crate::extents::{Content, split};
use crate::hearsay::{Milestone, Sighting};
use crate::interface::check_range;
use crate::nbd::{Attached, Refusal, SECTOR_BYTES, Witness};
use crate::{Disk, DiskError, DiskFuture, Headroom, Key, OnRot, Steps};

/// Longer transfers are cut up, so that small requests can pass between the pieces.
const TRANSFER_LIMIT_BYTES: u64 = 1 << 20;
const DISCARD_LIMIT_BYTES: u64 = 1 << 30;

/// Opens handles on one store. It remembers the latest state that any of them has seen, and refuses
/// a store that is behind it; so keep one (or its clones) for the life of the process.
#[derive(Clone)]
pub struct StoreClient {
    transport: Transport,
    address: SocketAddr,
    memory: Rc<Memory>,
}

impl StoreClient {
    pub fn new(transport: Transport, address: SocketAddr) -> Self {
        Self { transport, address, memory: Rc::default() }
    }

    /// A new handle, without a key. Waits for as long as the store is away, but fails if what
    /// answers is the wrong store. Dropping the handle abandons its open requests.
    pub fn open(&self) -> DiskFuture<Rc<dyn Disk>> {
        Box::pin(self.clone().connect().map_ok(|disk| Rc::new(disk) as Rc<dyn Disk>))
    }

    /// If it has no handle and has never written, nothing rests on the store that it has seen. That may
    /// have been a copy, and the right one would be refused for not knowing the copy's run.
    pub fn forget_unused_store(&self) {
        if Rc::strong_count(&self.memory) == 1 {
            self.memory.forget_unless_used();
        }
    }

    pub async fn build(&self) -> Result<glockworks_net::Build, DiskError> {
        Ok(Session::new(self.clone()).connect().await?.1.build)
    }

    /// Makes the disk at least this large, durably, while it is in use.
    pub async fn grow(&self, size_bytes: u64) -> Result<(), DiskError> {
        self.clone().connect().await?.command(Operation::Grow { size_bytes }).await
    }

    /// Returns once the store's files are still. They stay so for `length` at most.
    pub async fn hold(&self, length: Duration) -> Result<StoreHold, DiskError> {
        let disk = self.clone().connect().await?;
        disk.command(Operation::Hold { milliseconds: length.as_millis() as u64 }).await?;
        Ok(StoreHold(disk))
    }

    async fn connect(self) -> Result<StoreDisk, DiskError> {
        let session = Rc::new(Session::new(self));
        let (stream, attached) = session.connect().await?;
        let tasks = Tasks::default();
        tasks.spawn(Rc::clone(&session).run(stream, attached.witness));
        let Attached { size_bytes, writes_in_steps, is_unproven_copy, .. } = attached;
        Ok(StoreDisk { session, size_bytes, writes_in_steps, is_unproven_copy, _tasks: tasks })
    }
}

pub struct StoreHold(StoreDisk);

impl StoreHold {
    /// Succeeds only if the store's files have been still until now.
    pub async fn end(self) -> Result<(), DiskError> {
        self.0.command(Operation::EndHold).await
    }
}

struct StoreDisk {
    session: Rc<Session>,
    size_bytes: u64,
    writes_in_steps: bool,
    is_unproven_copy: bool,
    _tasks: Tasks,
}

impl StoreDisk {
    /// Only the store knows where the disk ends now, so this refuses no more than it must.
    fn check_range(&self, offset: u64, length: u64) -> Result<(), DiskError> {
        let may_be_inside = (1..=self.size_bytes).contains(&length);
        let end = if may_be_inside { u64::MAX / 2 } else { self.size_bytes };
        check_range(offset, length, end, SECTOR_BYTES)
    }

    fn command(&self, operation: Operation) -> DiskFuture<()> {
        Box::pin(self.session.submit(operation).map_ok(drop))
    }

    fn change(&self, offset: u64, content: Content, forced: bool) -> DiskFuture<()> {
        let length = content.length();
        let limit = match content {
            Content::Data(_) => TRANSFER_LIMIT_BYTES,
            Content::Zeros(_) => DISCARD_LIMIT_BYTES,
        };
        if let Err(error) = self.check_range(offset, length) {
            return Box::pin(ready(Err(error)));
        }
        if (1..=limit).contains(&length) {
            return self.command(Operation::Change { offset, content, forced });
        }
        let pieces = split(offset..offset + length, limit).map(|piece| {
            let content = content.slice(piece.start - offset..piece.end - offset);
            self.session.submit(Operation::Change { offset: piece.start, content, forced })
        });
        // Every piece is waited for even if one fails, so that none lands after the caller moves on.
        let pieces = futures::future::join_all(pieces);
        Box::pin(pieces.map(|results| results.into_iter().try_for_each(|result| result.map(drop))))
    }
}

impl Disk for StoreDisk {
    fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    fn sector_bytes(&self) -> usize {
        SECTOR_BYTES
    }

    fn read(&self, offset: u64, length: usize) -> DiskFuture<Bytes> {
        self.read_despite(offset, length, OnRot::Fail)
    }

    fn read_despite(&self, offset: u64, length: usize, on_rot: OnRot) -> DiskFuture<Bytes> {
        let length = length as u64;
        if let Err(error) = self.check_range(offset, length) {
            return Box::pin(ready(Err(error)));
        }
        if (1..=TRANSFER_LIMIT_BYTES).contains(&length) {
            return Box::pin(self.session.submit(Operation::Read { offset, length, on_rot }));
        }
        let pieces = split(offset..offset + length, TRANSFER_LIMIT_BYTES).map(|piece| {
            let length = piece.end - piece.start;
            self.session.submit(Operation::Read { offset: piece.start, length, on_rot })
        });
        Box::pin(try_join_all(pieces).map_ok(|pieces| pieces.concat().into()))
    }

    fn write(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        self.change(offset, Content::Data(data), false)
    }

    fn write_forced(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        self.change(offset, Content::Data(data), true)
    }

    fn flush(&self) -> DiskFuture<()> {
        self.command(Operation::Flush)
    }

    fn discard(&self, offset: u64, length: u64) -> DiskFuture<()> {
        self.change(offset, Content::Zeros(length), false)
    }

    fn writes_in_steps(&self) -> bool {
        self.writes_in_steps
    }

    fn write_in_steps(&self, steps: Rc<Steps>) -> DiskFuture<()> {
        assert!(steps.fit_one_request() && steps.ranges().all(|range| !range.is_empty()));
        let checked =
            steps.ranges().try_for_each(|it| self.check_range(it.start, it.end - it.start));
        match checked {
            Ok(()) => self.command(Operation::Steps(steps)),
            Err(error) => Box::pin(ready(Err(error))),
        }
    }

    fn headroom(&self, _taken_bytes: u64) -> DiskFuture<Option<Headroom>> {
        let decode = |mut answer: Bytes| {
            let mut next = || answer.try_get_u64().ok();
            let headroom = Headroom::new(next()?, next()?, next()?);
            Some(Headroom { charges_overwrites: next() == Some(1), ..headroom })
        };
        Box::pin(self.session.submit(Operation::Headroom).map_ok(decode))
    }

    fn register(&self, key: Key) -> DiskFuture<()> {
        self.session.adopt(key);
        self.command(Operation::Register(key))
    }

    fn preempt(&self, key: Key) -> DiskFuture<()> {
        self.command(Operation::Preempt(key))
    }

    fn keys(&self) -> DiskFuture<Vec<Key>> {
        let decode = |list: Bytes| list.chunks_exact(8).map(|mut key| Key(key.get_u64())).collect();
        Box::pin(self.session.submit(Operation::ListKeys).map_ok(decode))
    }

    fn is_unproven_copy(&self) -> bool {
        self.is_unproven_copy
    }

    fn sighting(&self) -> Option<Sighting> {
        self.session.memory().sighting()
    }

    fn hear_of(&self, reached: Milestone) {
        self.session.memory().hear_of(reached);
    }

    fn witness(&self) -> Option<Witness> {
        self.session.memory().witness()
    }

    fn require(&self, reached: Witness) -> DiskFuture<()> {
        let memory = self.session.memory();
        if memory.knows_of_old_copy() {
            return Box::pin(ready(Err(DiskError::Replaced(Refusal::OldCopy.to_string()))));
        }
        // A volume that has been copied to a new store is dated by its ledger alone.
        if memory.witness().is_some_and(|it| it.covers(reached) || it.store_id != reached.store_id)
        {
            return Box::pin(ready(Ok(())));
        }
        // Only the store knows all its runs. It is asked as if by the client that wrote that state.
        let writer = StoreClient { memory: Rc::default(), ..self.session.client().clone() };
        writer.memory.observe(reached);
        writer.memory.has_written.set(true);
        Box::pin(async move { Session::new(writer).connect().await.map(drop) })
    }

    fn can_share_key(&self) -> bool {
        true
    }

    fn bytes_moved(&self) -> u64 {
        self.session.bytes_moved()
    }

    fn bytes_open(&self) -> u64 {
        self.session.bytes_open()
    }

    fn silent_for(&self) -> Duration {
        self.session.silent_for()
    }

    fn is_reconnecting(&self) -> bool {
        self.session.is_reconnecting()
    }

    fn is_broken(&self) -> bool {
        self.session.has_failed()
    }

    fn link_reading(&self) -> Option<Reading> {
        self.session.reading()
    }

    fn link_reading_back(&self) -> Option<Reading> {
        self.session.reading_back()
    }

    fn probe_link(&self) {
        self.session.probe();
    }
}

impl Drop for StoreDisk {
    fn drop(&mut self) {
        self.session.close();
    }
}
