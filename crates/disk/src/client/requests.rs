//! What a handle sends, keeps and resends. A pure state machine: no sockets and no clock.
//!
//! Three rules make a reconnection invisible:
//!
//! 1. No two changes of the same sector are in flight together, so the order in which changes are
//!    acknowledged is the order in which they took effect.
//! 2. `kept` holds, for each sector, the latest acknowledged content unless that is known to be
//!    durable. A forced write therefore *removes* what it overlaps: its caller may now hand the
//!    lock on, and an older write must never be resent over the next holder's data.
//! 3. A new connection carries nothing else until the store has acknowledged all of `kept` again.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use glockworks_runtime::Instant;

use crate::extents::{Content, Extent, ExtentMap};
use crate::{DiskError, Key, OnRot, Steps};

/// Bulk transfers in flight. Enough to stream at the disk's speed, and little for a journal write to
/// wait behind.
const WINDOW_BYTES: u64 = 16 << 20;
/// Requests up to this size, such as journal writes, do not wait for the window.
const SMALL_BYTES: u64 = 8 << 10;
/// With this much unflushed, the handle flushes by itself.
const FLUSH_AT_BYTES: u64 = 8 << 20;
/// With this much unflushed, writes are forced, so that no more is kept.
const FORCE_AT_BYTES: u64 = 32 << 20;
/// Counted for each kept change, so that tiny writes and discards are bounded too.
const BOOKKEEPING_BYTES: u64 = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operation {
    Read { offset: u64, length: u64, on_rot: OnRot },
    Change { offset: u64, content: Content, forced: bool },
    Steps(Rc<Steps>),
    Flush,
    Register(Key),
    Preempt(Key),
    ListKeys,
    Headroom,
    Grow { size_bytes: u64 },
    Hold { milliseconds: u64 },
    EndHold,
}

impl Operation {
    fn ranges(&self) -> impl Iterator<Item = Range<u64>> {
        let (only, steps) = match self {
            Self::Read { offset, length, .. } => (Some(*offset..offset + length), None),
            Self::Change { offset, content, .. } => {
                (Some(*offset..offset + content.length()), None)
            }
            Self::Steps(steps) => (None, Some(steps.ranges())),
            Self::Flush
            | Self::Register(_)
            | Self::Preempt(_)
            | Self::ListKeys
            | Self::Headroom
            | Self::Hold { .. }
            | Self::EndHold
            | Self::Grow { .. } => (None, None),
        };
        only.into_iter().chain(steps.into_iter().flatten())
    }

    pub fn transfer_bytes(&self) -> u64 {
        match self {
            Self::Change { content: Content::Zeros(_), .. } => 0,
            _ => self.ranges().map(|range| range.end - range.start).sum(),
        }
    }

    pub fn is_change(&self) -> bool {
        matches!(self, Self::Change { .. } | Self::Steps(_))
    }

    fn overlaps(&self, other: &Self) -> bool {
        self.ranges().any(|own| other.ranges().any(|it| own.start < it.end && it.start < own.end))
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Action<Caller> {
    Send { cookie: u64, operation: Operation },
    Answer { caller: Caller, result: Result<Bytes, DiskError> },
}

enum Origin<Caller> {
    Caller(Caller),
    OwnFlush,
    Resend,
}

struct Request<Caller> {
    operation: Operation,
    origin: Origin<Caller>,
    submitted: Instant,
    /// `acknowledged` when this was sent: all that a flush covers.
    covers: u64,
}

enum Link {
    Down,
    Resending { unanswered: usize },
    Up,
    Failed(DiskError),
}

pub struct Requests<Caller> {
    link: Link,
    waiting: VecDeque<Request<Caller>>,
    /// By cookie, which is the order of sending.
    in_flight: BTreeMap<u64, Request<Caller>>,
    last_cookie: u64,
    in_flight_bytes: u64,
    /// A running total of the reads and writes that have been answered.
    answered_bytes: u64,
    /// The changes in flight, from end to start.
    changing: BTreeMap<u64, u64>,
    /// Each is tagged with the value of `acknowledged` just after it.
    kept: ExtentMap,
    /// A running total of the size of every change that was ever kept.
    acknowledged: u64,
    /// How much of that total is durable.
    flushed: u64,
    flushing: bool,
    actions: VecDeque<Action<Caller>>,
}

impl<Caller> Requests<Caller> {
    pub fn new() -> Self {
        Self {
            link: Link::Down,
            waiting: VecDeque::new(),
            in_flight: BTreeMap::new(),
            last_cookie: 0,
            in_flight_bytes: 0,
            answered_bytes: 0,
            changing: BTreeMap::new(),
            kept: ExtentMap::default(),
            acknowledged: 0,
            flushed: 0,
            flushing: false,
            actions: VecDeque::new(),
        }
    }

    pub fn poll_action(&mut self) -> Option<Action<Caller>> {
        self.actions.pop_front()
    }

    pub fn is_down(&self) -> bool {
        matches!(self.link, Link::Down)
    }

    pub fn failure(&self) -> Option<&DiskError> {
        if let Link::Failed(error) = &self.link { Some(error) } else { None }
    }

    pub fn answered_bytes(&self) -> u64 {
        self.answered_bytes
    }

    pub fn in_flight_bytes(&self) -> u64 {
        self.in_flight_bytes
    }

    /// When the oldest request that is still open was submitted.
    pub fn oldest(&self) -> Option<Instant> {
        self.in_flight.values().chain(&self.waiting).map(|request| request.submitted).min()
    }

    pub fn submitted(&self, cookie: u64) -> Option<Instant> {
        Some(self.in_flight.get(&cookie)?.submitted)
    }

    /// The length of the data that a successful reply must carry, if that is known.
    pub fn expected_bytes(&self, cookie: u64) -> Option<u64> {
        match self.in_flight.get(&cookie)?.operation {
            Operation::Read { length, .. } => Some(length),
            _ => None,
        }
    }

    /// The first bytes that a request is for. Empty if it is for none, or unknown.
    pub fn range_of(&self, cookie: u64) -> Range<u64> {
        self.in_flight.get(&cookie).and_then(|it| it.operation.ranges().next()).unwrap_or(0..0)
    }

    pub fn submit(&mut self, operation: Operation, caller: Caller, now: Instant) {
        if let Link::Failed(error) = &self.link {
            return self.actions.push_back(Action::Answer { caller, result: Err(error.clone()) });
        }
        let may_go = self.may_overtake(&operation, self.waiting.len());
        let request = Request::new(operation, Origin::Caller(caller), now);
        if may_go { self.send(request) } else { self.waiting.push_back(request) }
    }

    pub fn handle_connected(&mut self, now: Instant) {
        let kept: Vec<Extent> = self.kept.iter().cloned().collect();
        self.link = Link::Resending { unanswered: kept.len() };
        for Extent { offset, content, .. } in kept {
            let operation = Operation::Change { offset, content, forced: false };
            self.send(Request::new(operation, Origin::Resend, now));
        }
        self.advance(now);
    }

    pub fn handle_disconnected(&mut self) {
        if self.failure().is_none() {
            self.link = Link::Down;
        }
        self.changing.clear();
        self.in_flight_bytes = 0;
        for request in std::mem::take(&mut self.in_flight).into_values().rev() {
            if !matches!(request.origin, Origin::Resend) {
                self.waiting.push_front(request);
            }
        }
    }

    pub fn handle_reply(&mut self, cookie: u64, result: Result<Bytes, DiskError>, now: Instant) {
        let Some(request) = self.in_flight.remove(&cookie) else { return };
        self.in_flight_bytes -= request.operation.transfer_bytes();
        self.answered_bytes += request.operation.transfer_bytes();
        let changed = request.operation.is_change().then(|| request.operation.clone());
        for range in changed.iter().flat_map(Operation::ranges) {
            self.changing.remove(&range.end);
        }
        // A kept write that cannot be put back would make every later read and flush a lie.
        let fatal = result.as_ref().err().cloned().filter(|error| {
            *error == DiskError::Fenced || !matches!(request.origin, Origin::Caller(_))
        });
        if result.is_ok() && !matches!(request.origin, Origin::Resend) {
            self.record(request.operation, request.covers);
        }
        match (request.origin, &mut self.link) {
            (Origin::Caller(caller), _) => {
                self.actions.push_back(Action::Answer { caller, result })
            }
            (Origin::OwnFlush, _) => self.flushing = false,
            (Origin::Resend, Link::Resending { unanswered }) => *unanswered -= 1,
            (Origin::Resend, _) => unreachable!("resends are in flight only while resending"),
        }
        if let Some(error) = fatal {
            return self.fail(error);
        }
        if let Some(changed) = changed {
            self.send_those_behind(&changed);
        }
        self.advance(now);
    }

    /// Ends the handle: every open and future request fails with `error`.
    pub fn fail(&mut self, error: DiskError) {
        self.handle_disconnected();
        for request in self.waiting.drain(..) {
            if let Origin::Caller(caller) = request.origin {
                self.actions.push_back(Action::Answer { caller, result: Err(error.clone()) });
            }
        }
        self.kept = ExtentMap::default();
        self.link = Link::Failed(error);
    }

    fn record(&mut self, succeeded: Operation, covers: u64) {
        let bytes = succeeded.transfer_bytes();
        match succeeded {
            Operation::Change { forced: true, .. } | Operation::Steps(_) => {
                succeeded.ranges().for_each(|range| self.kept.clear(range));
            }
            Operation::Change { offset, content, forced: false } => {
                self.acknowledged += bytes + BOOKKEEPING_BYTES;
                self.kept.insert(Extent { offset, content, tag: self.acknowledged });
            }
            Operation::Flush => {
                self.flushed = self.flushed.max(covers);
                self.kept.retain(|extent| extent.tag > covers);
            }
            Operation::Read { .. }
            | Operation::Register(_)
            | Operation::Preempt(_)
            | Operation::ListKeys
            | Operation::Headroom
            | Operation::Hold { .. }
            | Operation::EndHold
            | Operation::Grow { .. } => {}
        }
        if self.kept.is_empty() {
            self.flushed = self.acknowledged;
        }
    }

    /// Sends whatever can now be sent.
    fn advance(&mut self, now: Instant) {
        if matches!(self.link, Link::Resending { unanswered: 0 }) {
            self.link = Link::Up;
            // Resubmitting lets a journal write overtake the bulk that piled up during the outage.
            for request in std::mem::take(&mut self.waiting) {
                match request.origin {
                    Origin::Caller(caller) => {
                        self.submit(request.operation, caller, request.submitted);
                    }
                    Origin::OwnFlush | Origin::Resend => self.send(request),
                }
            }
        }
        while self.waiting.front().is_some_and(|next| self.may_send(&next.operation))
            && let Some(request) = self.waiting.pop_front()
        {
            self.send(request);
        }
        let too_much_kept = self.acknowledged - self.flushed >= FLUSH_AT_BYTES;
        if too_much_kept && !self.flushing && matches!(self.link, Link::Up) {
            self.flushing = true;
            self.send(Request::new(Operation::Flush, Origin::OwnFlush, now));
        }
    }

    /// A small request that only waited for this change must not go on to wait for the bulk.
    fn send_those_behind(&mut self, changed: &Operation) {
        let mut index = 0;
        while let Some(Request { operation, .. }) = self.waiting.get(index) {
            if operation.overlaps(changed) && self.may_overtake(operation, index) {
                let request = self.waiting.remove(index).expect("it was just looked at");
                self.send(request);
            } else {
                index += 1;
            }
        }
    }

    /// Whether `operation` can go now, ahead of the first `count` that are waiting.
    fn may_overtake(&self, operation: &Operation, count: usize) -> bool {
        let is_in_the_way =
            |earlier: &Operation| earlier.is_change() && earlier.overlaps(operation);
        self.may_send(operation)
            && (count == 0 || operation.transfer_bytes() <= SMALL_BYTES)
            && !self.waiting.range(..count).any(|earlier| is_in_the_way(&earlier.operation))
    }

    fn may_send(&self, operation: &Operation) -> bool {
        let is_clear = |range: Range<u64>| {
            let next_change = self.changing.range(range.start + 1..).next();
            next_change.is_none_or(|(_, &start)| start >= range.end)
        };
        matches!(self.link, Link::Up)
            && operation.ranges().all(is_clear)
            && (operation.transfer_bytes() <= SMALL_BYTES || self.in_flight_bytes < WINDOW_BYTES)
    }

    fn send(&mut self, mut request: Request<Caller>) {
        if let Operation::Change { forced, .. } = &mut request.operation {
            *forced |= self.acknowledged - self.flushed >= FORCE_AT_BYTES;
        }
        if request.operation.is_change() {
            self.changing.extend(request.operation.ranges().map(|range| (range.end, range.start)));
        }
        request.covers = self.acknowledged;
        self.in_flight_bytes += request.operation.transfer_bytes();
        self.last_cookie += 1;
        let operation = request.operation.clone();
        self.actions.push_back(Action::Send { cookie: self.last_cookie, operation });
        self.in_flight.insert(self.last_cookie, request);
    }
}

impl<Caller> Request<Caller> {
    fn new(operation: Operation, origin: Origin<Caller>, submitted: Instant) -> Self {
        Self { operation, origin, submitted, covers: 0 }
    }
}
