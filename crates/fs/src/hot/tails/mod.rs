//! Answering a short append before its commit.
//!
//! A log's *tail* is the run of appends that its host has not committed. An early answer carries the
//! whole tail, up to the size that it shows, and its receiver keeps that until it is durable. So any
//! survivor can put back its own append and all before it, and no line ever moves or leaves a hole.
//!
//! 1. **A tail starts at the durable size, and is short.** Any other append waits for its commit, but
//!    is in later tails too, so that those behind it need not wait.
//! 2. **Only an appender is shown an uncommitted size**, and with its tail. All else commits first.
//! 3. **A new host collects first**: it asks every holder of the deferred lock for its tail, and
//!    commits what the file lacks. A node gives that lock up only once it keeps no tail.
//! 4. **A report voids the answer in flight**, since the collector has not had that one's tail.
//! 5. **Only a node that the file's record lists is answered early**, so that a sync learns of its loss.
//! 6. **Only a host that has just committed answers early.** Any other may have lost its disk.
//!
//! This file is the protocol's state, with no I/O. `checks` runs it in every order of events.

#[cfg(test)]
mod checks;
mod hosting;
mod keepers;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use glockworks_cluster::{Incarnation, Tenure};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use self::keepers::Keepers;
use super::Serial;
use crate::signal::Signal;
use crate::volume::file::SIZE_MAX;

/// Each early answer carries up to this much, if commits are quick.
const MOST_PIECES: usize = 64;
const MOST_BYTES: usize = 16 << 10;
const LONGEST_PIECE: usize = 4096;
/// A commit is asked for when the tail has this share of that, so that it is over before the tail is full.
const RIPE_SHARE: usize = 4;
/// An append stays in the tail during two commits, so slower ones need a longer tail for the same rate.
/// It has that much room for each of these in a commit's time, which is enough for 4,000 lines a second.
const QUICK_COMMIT: Duration = Duration::from_millis(8);
const MOST_STRETCH: usize = 4;

/// One node's part in one hot file's tails.
#[derive(Default)]
pub(crate) struct Tails {
    pub(crate) kept: RefCell<Kept>,
    pub(super) uncommitted: RefCell<Uncommitted>,
    keepers: Keepers,
    /// The last tenure in which this node has collected.
    collected: Cell<Option<Tenure>>,
    collecting: Mutex<()>,
    /// Whether a task is seeing to the commit of `uncommitted`, and of `kept`.
    is_confirming: Cell<bool>,
    /// The last commit that was asked for because the tail had grown long.
    asked_for: Cell<u64>,
    pub(super) is_keeping: Cell<bool>,
    /// Somebody is waiting for `kept` to be durable as far as this.
    pub(super) wanted: Cell<u64>,
    pub(super) changed: Signal,
}

impl Tails {
    /// Ends when all that this node keeps now is durable.
    pub(crate) async fn flush(&self) {
        let Some(end) = self.kept.borrow().end() else { return };
        self.wanted.set(end);
        self.changed.raise();
        self.changed.until(|| !self.kept.borrow().has_any_below(end)).await;
    }

    /// As [`Self::flush`], and outwaits the task that asks for the commit, and so for the host lock.
    pub(super) async fn stop_keeping(&self) {
        self.flush().await;
        self.changed.until(|| !self.is_keeping.get()).await;
    }
}

/// One append, with what its receipt needs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub(super) offset: u64,
    pub(super) data: Bytes,
    pub(super) caller: Incarnation,
    pub(super) serial: Serial,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Tail {
    /// Names one deferral on one host, within which the file never shrinks.
    series: u64,
    pieces: Vec<Piece>,
}

impl Piece {
    fn end(&self) -> u64 {
        self.offset.saturating_add(self.data.len() as u64)
    }
}

impl Tail {
    pub(crate) fn end(&self) -> Option<u64> {
        self.pieces.last().map(Piece::end)
    }

    /// A keeper would wait without end, and without yielding, for the commit of an empty piece.
    pub(super) fn is_well_formed(&self) -> bool {
        self.pieces.iter().all(|piece| !piece.data.is_empty() && piece.end() <= SIZE_MAX)
    }

    fn drop_up_to(&mut self, size: u64) {
        self.pieces.retain(|piece| piece.end() > size);
    }

    /// The appends that a file of `size` lacks, in their order.
    fn missing(reports: &[Self], mut size: u64) -> Vec<&Piece> {
        let mut pieces = Vec::from_iter(reports.iter().flat_map(|tail| &tail.pieces));
        pieces.sort_by_key(|piece| piece.offset);
        pieces.retain(|piece| {
            let is_next = piece.offset == size;
            size = if is_next { piece.end() } else { size };
            is_next
        });
        pieces
    }
}

/// The host's side.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Uncommitted {
    /// It has a gap for each other change that has grown the file.
    tail: Tail,
    /// Of any append that has ever been answered early.
    greatest_end: u64,
    /// Those who have been given some of it since they were last told what is durable.
    keepers: BTreeSet<Incarnation>,
}

impl Uncommitted {
    /// For appends that have just been made, or have been found to be done.
    fn record(&mut self, new: impl IntoIterator<Item = Piece>, durable_size: u64) {
        self.tail.drop_up_to(durable_size);
        let end = self.tail.end().unwrap_or(durable_size);
        self.tail.pieces.extend(new.into_iter().filter(|piece| piece.offset >= end));
    }

    /// Returns whether the append that ends at `size` may be answered early.
    fn admit(&mut self, size: u64, durable_size: u64, commit_time: Duration) -> bool {
        self.tail.drop_up_to(durable_size);
        let stretch =
            (commit_time.div_duration_f64(QUICK_COMMIT).ceil() as usize).clamp(1, MOST_STRETCH);
        let mut end = durable_size;
        for piece in self.tail.pieces.iter().take(stretch * MOST_PIECES) {
            end = if piece.offset == end && end < size { piece.end() } else { break };
        }
        let is_fit =
            end == size && (1..=(stretch * MOST_BYTES) as u64).contains(&(end - durable_size));
        if is_fit {
            self.greatest_end = self.greatest_end.max(size);
        }
        is_fit
    }

    fn is_ripe(&self) -> bool {
        let bytes: usize = self.tail.pieces.iter().map(|piece| piece.data.len()).sum();
        self.tail.pieces.len() >= MOST_PIECES / RIPE_SHARE || bytes >= MOST_BYTES / RIPE_SHARE
    }

    pub(super) fn answered_end(&self) -> u64 {
        self.greatest_end
    }

    /// What must go with an answer that shows `size`, which is durable or has been admitted.
    pub(super) fn lend(&mut self, to: Incarnation, size: u64, durable_size: u64) -> Option<Tail> {
        self.tail.drop_up_to(durable_size);
        let pieces = self.tail.pieces.iter().take_while(|piece| piece.offset < size);
        let tail = Tail { series: self.tail.series, pieces: pieces.cloned().collect() };
        tail.end()?;
        self.keepers.insert(to);
        Some(tail)
    }
}

/// The side of a node that has had early answers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Kept {
    tail: Tail,
    reports: u64,
}

impl Kept {
    /// Call before work is sent.
    pub(super) fn ticket(&self) -> u64 {
        self.reports
    }

    /// Returns false if the answer is void, and the work must be sent again.
    pub(super) fn keep(&mut self, tail: Tail, ticket: u64) -> bool {
        // Whatever a longer tail leaves out is durable.
        if ticket == self.reports && tail.end() > self.tail.end() {
            self.tail = tail;
        }
        ticket == self.reports
    }

    /// For a new host.
    pub(super) fn report(&mut self) -> Tail {
        self.reports += 1;
        self.tail.clone()
    }

    /// For a host's word that the file is durable up to `size`, which may be from long ago.
    pub(super) fn hear(&mut self, series: u64, size: u64) {
        if series == self.tail.series {
            self.forget_up_to(size);
        }
    }

    pub(super) fn forget_up_to(&mut self, size: u64) {
        self.tail.drop_up_to(size);
    }

    pub(super) fn end(&self) -> Option<u64> {
        self.tail.end()
    }

    pub(super) fn has_any_below(&self, size: u64) -> bool {
        self.tail.pieces.first().is_some_and(|piece| piece.offset < size)
    }

    pub(crate) fn has_any_of(&self, caller: Incarnation) -> bool {
        self.tail.pieces.iter().any(|piece| piece.caller == caller)
    }
}
