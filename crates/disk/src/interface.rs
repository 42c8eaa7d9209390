//! All that the cluster may ask of a disk. It needs no more than a SAN volume offers.

use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::LocalBoxFuture;
use glockworks_net::Reading;
use serde::{Deserialize, Serialize};

use crate::hearsay::{Milestone, Sighting};
use crate::nbd::Witness;
use crate::{DiskError, Steps};

pub type DiskFuture<T> = LocalBoxFuture<'static, Result<T, DiskError>>;

/// With more, probes pile up in front of the lease on a link that loses packets. With fewer, each
/// loss stops the measuring, and such a link takes too long to find out.
pub const MOST_OPEN_PROBES: u32 = 3;

/// A reservation key: the name under which one incarnation uses the disk. Never zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(pub u64);

impl fmt::Display for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:#x}", self.0)
    }
}

/// How much more a thinly provisioned disk can hold, whatever its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Headroom {
    /// For new data. The disk keeps a reserve beyond this, for writes that are already on their way.
    pub free_bytes: u64,
    /// What the disk holds already.
    pub stored_bytes: u64,
    /// Of the storage behind the disk, which it may share with others.
    pub total_bytes: u64,
    /// Whether an overwrite takes new room, as it does while a snapshot has the old bytes.
    #[serde(skip)]
    pub charges_overwrites: bool,
    /// If the first write to an aligned piece of this size can count for all of it, and only a
    /// discard that reaches its end gives any back.
    #[serde(skip)]
    pub grain_bytes: Option<u64>,
}

impl Headroom {
    pub fn new(free_bytes: u64, stored_bytes: u64, total_bytes: u64) -> Self {
        Self { free_bytes, stored_bytes, total_bytes, charges_overwrites: false, grain_bytes: None }
    }

    /// Whether less than `wanted_bytes` is left, and the end is in sight: the disk has four fifths
    /// of all that it can get, or others have left it only a few gigabytes.
    pub fn is_low_for(self, wanted_bytes: u64) -> bool {
        let low = (self.stored_bytes / 4).max((self.total_bytes / 5).min(4 << 30));
        self.free_bytes < wanted_bytes.min(low)
    }
}

/// What a read does about a sector that the disk's own checksums show to have rotted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnRot {
    Fail,
    /// Fills it with [`DAMAGE`](crate::bad_sectors::DAMAGE), which fails the reader's own checksum.
    Mark,
    /// Gives its bytes as they are. Only for a check or a repair, which trusts nothing.
    Salvage,
    /// Fails too, and goes past the block store's caches, which could hide the rot.
    Seek,
}

/// Two reads that bring the same stamp were of one part of the disk, which was not rolled back between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Stamp {
    pub part: u64,
    pub value: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stamped {
    pub bytes: Bytes,
    pub stamp: Option<Stamp>,
}

impl From<Bytes> for Stamped {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, stamp: None }
    }
}

/// One process's handle on the shared disk.
///
/// - A request is **submitted when the method is called**. Dropping its future does not cancel it.
/// - Offsets and lengths are whole sectors, and only a sector is written atomically.
/// - Requests in flight together may take effect in any order, except that none overtakes an
///   earlier write or discard of the same sectors through the same handle.
/// - A completed write is seen by every later read, through any handle. But until it is durable a
///   power cut may lose it, in any order. So hand no lock on over unflushed writes, and trust
///   nothing that another handle has written and may not have flushed.
/// - While the disk is away, requests wait and do not fail. Callers bring their own deadlines.
pub trait Disk {
    /// When the handle was opened. The disk may have grown since, and the handle reaches all of it.
    fn size_bytes(&self) -> u64;
    fn sector_bytes(&self) -> usize;

    fn read(&self, offset: u64, length: usize) -> DiskFuture<Bytes>;
    /// A disk that keeps no checksums never knows of rot.
    fn read_despite(&self, offset: u64, length: usize, _on_rot: OnRot) -> DiskFuture<Bytes> {
        self.read(offset, length)
    }
    /// With a stamp, if the disk can give one in the same step.
    fn read_stamped(&self, offset: u64, length: usize, on_rot: OnRot) -> DiskFuture<Stamped> {
        Box::pin(self.read_despite(offset, length, on_rot).map_ok(Stamped::from))
    }
    /// For sectors that have checksums of their own, and whose reader copes with damage.
    fn read_sealed(&self, offset: u64, length: usize) -> DiskFuture<Bytes> {
        self.read_despite(offset, length, OnRot::Mark)
    }
    /// The addresses of the rotten sectors whose bytes this handle has given out unasked, in order.
    /// Only a [`SalvagingDisk`](crate::salvage::SalvagingDisk) does that.
    fn salvaged(&self) -> Vec<u64> {
        Vec::new()
    }
    fn write(&self, offset: u64, data: Bytes) -> DiskFuture<()>;
    /// Durable on return. It says nothing about earlier writes to other sectors.
    fn write_forced(&self, offset: u64, data: Bytes) -> DiskFuture<()>;
    /// Makes durable the writes and discards of this handle that had completed before the call.
    fn flush(&self) -> DiskFuture<()>;
    /// Frees the range, which then reads as zeros. It is durable when a write would be.
    fn discard(&self, offset: u64, length: u64) -> DiskFuture<()>;

    /// Calls `submit` once. The disk may join the writes that it makes, though each has its own outcome.
    fn submit_together(&self, submit: &mut dyn FnMut()) {
        submit();
    }

    /// Whether the disk can order writes by itself, which saves a commit a round trip.
    fn writes_in_steps(&self) -> bool {
        false
    }
    /// Only for such a disk, and for steps that [fit one request](Steps::fit_one_request). All is
    /// durable on return. No error, fence or crash leaves any of the second step without all of the first.
    fn write_in_steps(&self, _steps: Rc<Steps>) -> DiskFuture<()> {
        unreachable!("this disk cannot order writes")
    }

    /// `None` if the disk cannot run out, or cannot tell. Only a disk that can tell is taken to
    /// gain anything from a discard.
    ///
    /// `taken_bytes` is all the new room that the handle's writes have needed so far. A disk whose
    /// figures lag waits for them, if much of that is recent.
    fn headroom(&self, _taken_bytes: u64) -> DiskFuture<Option<Headroom>> {
        Box::pin(futures::future::ready(Ok(None)))
    }

    /// Makes `key` this handle's own, durably. A handle has at most one key in its life. While any
    /// key is registered, a handle without one can read but not write.
    fn register(&self, key: Key) -> DiskFuture<()>;
    /// Once this returns, no request of `key` takes effect, queued ones included, and what it did
    /// write is as durable as it will ever be. Needs no key; preempting one's own is
    /// how to leave.
    ///
    /// The store also bans a key that has yet to register. A device cannot, so preempt only keys
    /// that have registered, and never use one twice.
    fn preempt(&self, key: Key) -> DiskFuture<()>;
    /// The keys that are registered and not preempted, in order.
    fn keys(&self) -> DiskFuture<Vec<Key>>;

    /// Returns once no later write of this handle can change a snapshot that exists now.
    fn learn_of_snapshots(&self) -> DiskFuture<()> {
        Box::pin(futures::future::ready(Ok(())))
    }

    /// Whether, when the handle was opened, the disk knew itself for a copy that was taken while it
    /// was in use, and nobody had had a key on the copy.
    fn is_unproven_copy(&self) -> bool {
        false
    }
    /// For a disk that says how far it has come. It covers all that this process has seen to be durable.
    fn sighting(&self) -> Option<Sighting> {
        None
    }
    /// Takes another process's word. From now on nothing is believed of a disk that falls short of it.
    fn hear_of(&self, _reached: Milestone) {}
    /// For such a disk: the latest state that this process has seen to be durable.
    fn witness(&self) -> Option<Witness> {
        None
    }
    /// Fails if the disk is an old copy: one that lacks this state of itself, or something that this
    /// process has heard of. Unlike hearsay, a state of a run that the disk does not know condemns it.
    fn require(&self, _reached: Witness) -> DiskFuture<()> {
        Box::pin(futures::future::ready(Ok(())))
    }

    /// Whether several handles may have the same key, and then do not queue behind each other.
    fn can_share_key(&self) -> bool {
        false
    }

    /// How much this handle has read and written so far. Zero if it does not count.
    fn bytes_moved(&self) -> u64 {
        0
    }

    /// The size of the reads and writes that are on their way. Zero if it does not count.
    fn bytes_open(&self) -> u64 {
        0
    }

    /// How long the disk has left the oldest open request unanswered. Zero when idle.
    fn silent_for(&self) -> Duration;

    /// Whether one part of the disk can be out of a machine's reach while the rest answers.
    fn has_many_servers(&self) -> bool {
        false
    }
    /// For such a disk: an address for each server's share of each request that has been on its way for
    /// `age`, oldest first.
    fn unanswered_places(&self, _age: Duration) -> Vec<u64> {
        Vec::new()
    }
    /// Ends when the server of `address` has answered a read, which waits for no other request.
    fn probe_place(&self, _address: u64) -> DiskFuture<()> {
        Box::pin(futures::future::ready(Ok(())))
    }

    /// Whether the handle has lost its connection, and has yet to make another.
    fn is_reconnecting(&self) -> bool {
        false
    }

    /// Whether the handle has failed for good, so that only a new one can reach the disk.
    fn is_broken(&self) -> bool {
        false
    }

    /// How well the network carries this handle's requests, if that can be known just now.
    fn link_reading(&self) -> Option<Reading> {
        None
    }

    /// What the disk's end had delivered and lost when it answered the last probe. Only a sender
    /// can count those. Round trips are left out, since they are the same from either end.
    fn link_reading_back(&self) -> Option<Reading> {
        None
    }

    /// Sends a full-size packet there and back, for the readings to count, unless
    /// [`MOST_OPEN_PROBES`] are on their way.
    fn probe_link(&self) {}
}

pub fn check_range(
    offset: u64,
    length: u64,
    size_bytes: u64,
    sector_bytes: usize,
) -> Result<(), DiskError> {
    let aligned = (offset | length).is_multiple_of(sector_bytes as u64);
    let inside = offset.checked_add(length).is_some_and(|end| end <= size_bytes);
    if aligned && inside { Ok(()) } else { Err(DiskError::OutOfRange { offset, length }) }
}
