//! The write-ahead log, which turns every client's flush into a share of one sequential write.
//!
//! Event loops copy records into the open batch. One thread writes batches out, back to back while
//! anyone is waiting. Another makes checkpoints, which free the ring.

pub mod parity;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use parking_lot::{Condvar, Mutex};
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};

use super::ring::{Cursor, HEADER_BYTES, Record, Ring};
use super::stripes::STRIPE_BYTES;
use crate::buffer::{ALIGNMENT, Buffer};
use crate::error::crash;
use crate::host::checksum;
use crate::reserve::{FULL_HOST_PAUSE, MayBeLackOfSpace, Need, Reserve};
use glockworks_disk::Waits;

/// The room that each lane has in batches not yet written. It bounds how long one commit takes.
const LANE_BYTES: [usize; 2] = [4 << 20, 1 << 20];
/// With its padding and its [`parity`].
const BATCH_BYTES: usize = LANE_BYTES[0] + LANE_BYTES[1] + 3 * ALIGNMENT;
/// A batch this long is written even if nobody is waiting for it.
const FULL_BATCH_BYTES: usize = 512 << 10;
/// A checkpoint syncs every file, however little each has to write, so rare ones are cheaper. This
/// much leaves it time to finish before the ring fills.
const CHECKPOINT_AFTER_SIXTEENTHS: u64 = 3;
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// A discard takes next to no room here, but each of its punches takes a checkpoint a fifth of a
/// millisecond. Unless they are held back, the ring fills behind that checkpoint, and leases stop.
const MOST_PUNCHES_OWED: usize = 1024;
/// A discard needs a punch for each stripe, or at most for each file. Those then have more to free.
const MOST_PUNCHES_PER_DISCARD: u32 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Held back when the ring is three quarters full.
    Bulk,
    /// For leases, journal records and fencing, which must not wait for a checkpoint.
    Urgent,
}

/// Room for one record in the open batch.
pub struct Room<'a> {
    lane: Lane,
    permit: SemaphorePermit<'a>,
    punches: Option<SemaphorePermit<'a>>,
    data_checksum: u32,
}

pub struct Log {
    ring: Ring,
    reserve: Arc<Reserve>,
    run_id: u64,
    lanes: [Semaphore; 2],
    punches: Semaphore,
    durable: AtomicU64,
    state: Mutex<State>,
    wake_writer: Condvar,
    wake_checkpointer: Condvar,
    pub waits: Waits<AtomicU64>,
}

struct State {
    batch: Buffer,
    batch_start: u64,
    /// By lane. Their sum is the batch's length.
    batch_bytes: [usize; 2],
    /// Those that wait for the open batch, and for the one being written.
    waiting: Vec<oneshot::Sender<()>>,
    waiting_for_write: Vec<oneshot::Sender<()>>,
    /// Bulk room that has been written out, but not given back for want of space in the ring.
    withheld_bytes: usize,
    /// The position after each discard that no checkpoint has passed, and its punches.
    discards: VecDeque<(u64, usize)>,
    punches_owed: usize,
    checkpoint: u64,
    stopped: bool,
}

impl State {
    fn length(&self) -> usize {
        self.batch_bytes.iter().sum()
    }

    fn padded_length(&self) -> usize {
        (self.length() + 2 * HEADER_BYTES).next_multiple_of(ALIGNMENT)
    }

    fn is_due(&self) -> bool {
        !self.waiting.is_empty()
            || self.length() >= FULL_BATCH_BYTES
            || self.owes_many() && self.discards.back().is_some_and(|it| it.0 > self.batch_start)
    }

    fn owes_many(&self) -> bool {
        self.punches_owed >= MOST_PUNCHES_OWED / 2
    }
}

impl Log {
    /// `start` must be the ring's saved checkpoint.
    pub fn new(ring: Ring, start: Cursor, reserve: Arc<Reserve>) -> Self {
        Self {
            ring,
            reserve,
            run_id: start.run_id,
            lanes: LANE_BYTES.map(Semaphore::new),
            punches: Semaphore::new(MOST_PUNCHES_OWED),
            durable: AtomicU64::new(start.position),
            state: Mutex::new(State {
                batch: Buffer::new(BATCH_BYTES),
                batch_start: start.position,
                batch_bytes: [0; 2],
                waiting: Vec::new(),
                waiting_for_write: Vec::new(),
                withheld_bytes: 0,
                discards: VecDeque::new(),
                punches_owed: 0,
                checkpoint: start.position,
                stopped: false,
            }),
            wake_writer: Condvar::new(),
            wake_checkpointer: Condvar::new(),
            waits: Waits::default(),
        }
    }

    pub fn durable(&self) -> u64 {
        self.durable.load(Ordering::Acquire)
    }

    pub async fn reserve(&self, lane: Lane, record: &Record<'_>) -> Room<'_> {
        let mut punches = None;
        if let Record::Discard { length, .. } = record {
            let count = length.div_ceil(STRIPE_BYTES as u32).min(MOST_PUNCHES_PER_DISCARD);
            punches = Some(self.punches.acquire_many(count).await.expect("it is never closed"));
        }
        let permit = self.lanes[lane as usize].acquire_many(record.encoded_bytes() as u32).await;
        Room {
            lane,
            permit: permit.expect("lanes are never closed"),
            punches,
            data_checksum: checksum(record.data()),
        }
    }

    /// Returns the position just after the record, which is the one that `room` was reserved for.
    pub fn append(&self, room: Room<'_>, record: &Record<'_>) -> u64 {
        room.permit.forget();
        let mut state = self.state.lock();
        let length = state.length();
        let at = Cursor { run_id: self.run_id, position: state.batch_start + length as u64 };
        record.encode(at, room.data_checksum, &mut state.batch[length..]);
        state.batch_bytes[room.lane as usize] += record.encoded_bytes();
        let end = at.position + record.encoded_bytes() as u64;
        if let Some(punches) = room.punches {
            state.discards.push_back((end, punches.num_permits()));
            state.punches_owed += punches.num_permits();
            punches.forget();
        }
        if state.is_due() {
            self.wake_writer.notify_one();
        }
        end
    }

    /// Waits until all before `position` is durable.
    pub async fn commit(&self, position: u64) {
        let (waiter, written) = oneshot::channel();
        {
            let mut state = self.state.lock();
            if position <= self.durable() {
                return;
            } else if position <= state.batch_start {
                state.waiting_for_write.push(waiter);
            } else {
                state.waiting.push(waiter);
                self.wake_writer.notify_one();
            }
        }
        written.await.expect("the log outlives those who use it");
    }

    /// Ends both threads, and writes nothing more: stopping is no different from a crash.
    pub fn stop(&self) {
        self.state.lock().stopped = true;
        self.wake_writer.notify_one();
        self.wake_checkpointer.notify_one();
    }

    pub fn run_writer(&self) {
        let mut batch = Buffer::new(BATCH_BYTES);
        loop {
            let mut state = self.state.lock();
            self.wake_writer.wait_while(&mut state, |state| {
                let end = state.batch_start + (state.padded_length() + ALIGNMENT) as u64;
                let fits = end - state.checkpoint <= self.ring.capacity;
                !(state.stopped || state.is_due() && fits)
            });
            if state.stopped {
                return;
            }
            let (start, used, length) = (state.batch_start, state.length(), state.padded_length());
            let [bulk_bytes, urgent_bytes] = mem::take(&mut state.batch_bytes);
            mem::swap(&mut batch, &mut state.batch);
            state.batch_start += length as u64;
            state.waiting_for_write = mem::take(&mut state.waiting);
            drop(state);

            let padding = Record::Padding { length: (length - used - 2 * HEADER_BYTES) as u32 };
            for (record, at) in
                [(padding, used), (Record::End { batch_start: start }, length - HEADER_BYTES)]
            {
                let cursor = Cursor { run_id: self.run_id, position: start + at as u64 };
                record.encode(cursor, checksum(&[]), &mut batch[at..]);
            }
            let blocks = &mut batch[..length + ALIGNMENT];
            parity::fill(blocks);
            let began = Instant::now();
            let end = Cursor { run_id: self.run_id, position: start + length as u64 };
            // Without the receipt, rot in a batch that was confirmed would pass for a torn write.
            if !self.insist(|| self.ring.write(start, blocks))
                || !glockworks_disk::trial::is("x") && !self.insist(|| self.ring.save_receipt(end))
            {
                return;
            }
            self.waits.note(began.elapsed());

            let mut state = self.state.lock();
            self.durable.store(end.position, Ordering::Release);
            let waiters = mem::take(&mut state.waiting_for_write);
            state.withheld_bytes += bulk_bytes;
            self.give_back_room(&mut state);
            if self.is_checkpoint_due(&state) {
                self.wake_checkpointer.notify_one();
            }
            drop(state);
            self.lanes[Lane::Urgent as usize].add_permits(urgent_bytes);
            for waiter in waiters {
                // The client may have gone.
                let _ = waiter.send(());
            }
            if glockworks_disk::trial::is("BA") {
                thread::sleep(Duration::from_micros(1500).saturating_sub(began.elapsed()));
            }
        }
    }

    /// The ring's blocks are allocated, but a host that copies on write needs new ones. A write that
    /// found no room is made again, whole. Returns false if the log has stopped first.
    fn insist(&self, write: impl Fn() -> io::Result<()>) -> bool {
        let mut has_complained = false;
        while let Err(error) = self.reserve.cover(Need::Vital, &write) {
            if !error.is_lack_of_space() {
                crash("writing its log", &error);
            }
            if !mem::replace(&mut has_complained, true) {
                tracing::error!(
                    "every write waits for room on the store's own disk; delete a snapshot"
                );
            }
            thread::sleep(FULL_HOST_PAUSE);
            if self.state.lock().stopped {
                return false;
            }
        }
        true
    }

    /// Blocks until a checkpoint is due, or for a second. Returns whether to hurry, or `None` once
    /// the log has stopped.
    pub fn await_checkpoint(&self) -> Option<bool> {
        let mut state = self.state.lock();
        let not_yet = |state: &mut State| !state.stopped && !self.is_checkpoint_due(state);
        self.wake_checkpointer.wait_while_for(&mut state, not_yet, CHECKPOINT_INTERVAL);
        if state.length() > 0 {
            // So that a change which nobody flushes reaches the files too, next time.
            state.waiting.push(oneshot::channel().0);
            self.wake_writer.notify_one();
        }
        (!state.stopped).then(|| self.durable() - state.checkpoint > self.ring.capacity / 4)
    }

    /// Where replay starts.
    pub fn checkpoint(&self) -> u64 {
        self.state.lock().checkpoint
    }

    /// Frees the ring up to `position`. The files must have all that, durably.
    pub fn save_checkpoint(&self, position: u64) {
        if !self.insist(|| self.ring.save_checkpoint(Cursor { run_id: self.run_id, position })) {
            return;
        }
        let mut state = self.state.lock();
        state.checkpoint = position;
        let passed = state.discards.partition_point(|it| it.0 <= position);
        let punches = state.discards.drain(..passed).map(|it| it.1).sum();
        state.punches_owed -= punches;
        self.punches.add_permits(punches);
        self.give_back_room(&mut state);
        self.wake_writer.notify_one();
    }

    fn is_checkpoint_due(&self, state: &State) -> bool {
        self.durable() - state.checkpoint >= self.ring.capacity / 16 * CHECKPOINT_AFTER_SIXTEENTHS
            || state.owes_many() && state.discards.front().is_some_and(|it| it.0 <= self.durable())
    }

    fn give_back_room(&self, state: &mut State) {
        if self.durable() - state.checkpoint <= self.ring.capacity / 4 * 3 {
            self.lanes[Lane::Bulk as usize].add_permits(mem::take(&mut state.withheld_bytes));
        }
    }
}
