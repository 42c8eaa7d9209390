//! Emptying the kernel's page cache without the daemon's help.
//!
//! As in a recall, notifications go around the pages that have an unanswered read. But a frozen
//! daemon may hold a request that is on no list, so a notification that takes long is also cut into
//! smaller ones, until only the pages that really block are left.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use glockworks_fuse::abi::{DECOY_NODE, LengthOut};
use glockworks_machine::Machine;
use glockworks_machine::linux::blocking::Lane;
use glockworks_machine::runs::{overlap, without};
use glockworks_runtime::{Instant, now, timeout};
use rustc_hash::{FxHashMap, FxHashSet};
use zerocopy::IntoBytes;

use super::board::{Board, Row};

const PATIENCE: Duration = Duration::from_millis(20);
const PARTS: u64 = 4;
/// Notifications that have outlasted our patience do not count.
const MOST_AT_ONCE: usize = 8;
/// Each notification that has not returned has a thread. On a machine so busy that all are late,
/// cutting them up would only make it busier.
const MOST_TO_DIVIDE: usize = 128;
const MOST_IN_ALL: usize = 512;
/// Other nodes wait for a purge, but not for one that has been stuck for this long. It may be waiting
/// for a page that a frozen daemon has locked, which shows nothing.
const STUCK_AFTER: Duration = Duration::from_millis(1500);

pub struct Purge {
    machine: Rc<dyn Machine>,
    reads: FxHashMap<u64, Vec<Range<u64>>>,
    waiting: VecDeque<(u64, Range<u64>)>,
    running: Vec<Piece>,
    returns: FuturesUnordered<LocalBoxFuture<'static, u64>>,
    next_number: u64,
    last_progress: Instant,
}

struct Piece {
    number: u64,
    node: u64,
    pages: Range<u64>,
    /// When it began, or a page of its file was last written back.
    moved: Instant,
}

impl Purge {
    pub fn new(machine: Rc<dyn Machine>, board: &Board) -> Self {
        let mut purge = Self {
            machine,
            reads: FxHashMap::default(),
            waiting: VecDeque::new(),
            running: Vec::new(),
            returns: FuturesUnordered::new(),
            next_number: 0,
            last_progress: now(),
        };
        // Lookups that are on their way then bring in no attributes.
        let _not_cached = purge.machine.prune(DECOY_NODE);
        for (node, row) in board.rows() {
            match row {
                Row::File { end } => purge.waiting.push_back((node, 0..end)),
                // A `stat` must ask before the file's end is hidden.
                Row::Attributes | Row::Watched { .. } => {
                    _ = purge.machine.invalidate_attributes(node)
                }
                Row::Timed | Row::Call { .. } | Row::Open { .. } => {}
                Row::Read(pages) => purge.read_arrived(node, pages),
                Row::WriteBack { unique, length } => _ = purge.acknowledge(node, unique, length),
            }
        }
        purge
    }

    pub fn is_done(&self) -> bool {
        self.waiting.is_empty() && self.running.is_empty()
    }

    pub fn unfinished_files(&self) -> FxHashSet<u64> {
        let waiting = self.waiting.iter().map(|&(node, _)| node);
        waiting.chain(self.running.iter().map(|piece| piece.node)).collect()
    }

    /// How long it is since a notification returned, or dirty pages were written back.
    pub fn standstill(&self) -> Duration {
        self.last_progress.elapsed()
    }

    pub fn is_stuck(&self) -> bool {
        !self.is_done() && self.standstill() >= STUCK_AFTER
    }

    /// Call whenever it may have advanced.
    pub fn publish(&self, board: &Board) {
        if self.is_done() {
            return board.end_purge();
        }
        board.trust_purge_for(STUCK_AFTER.saturating_sub(self.standstill()));
    }

    pub fn is_stuck_on(&self, node: u64, longer_than: Duration) -> bool {
        self.running.iter().any(|piece| piece.node == node && piece.moved.elapsed() > longer_than)
    }

    /// No read that is reported here may be given data while the purge lasts.
    pub fn read_arrived(&mut self, node: u64, read: Range<u64>) {
        let hit = |piece: &mut Piece| piece.node == node && overlap(&piece.pages, &read);
        self.waiting.extend(self.running.extract_if(.., hit).map(|piece| (node, piece.pages)));
        self.reads.entry(node).or_default().push(read);
    }

    /// The daemon may have taken a read just as it froze.
    pub fn go_around_unlisted_read(&mut self, board: &Board) {
        if let Some((node, read)) = board.doorstep.unlisted_read()
            && !self.reads.get(&node).is_some_and(|known| known.contains(&read))
        {
            self.read_arrived(node, read);
        }
    }

    /// Tells the kernel that its dirty pages are written. Returns false if it had been told.
    pub fn acknowledge(&mut self, node: u64, unique: u64, length: u32) -> bool {
        let is_news =
            self.machine.reply(unique, LengthOut { length, padding: 0 }.as_bytes(), &[]).is_ok();
        if is_news {
            let now = now();
            self.last_progress = now;
            self.running
                .iter_mut()
                .filter(|piece| piece.node == node)
                .for_each(|it| it.moved = now);
        }
        is_news
    }

    /// Makes some progress. Cancel-safe.
    pub async fn advance(&mut self) {
        let now = now();
        let is_late = |piece: &Piece| now - piece.moved >= PATIENCE;
        let may_divide = self.returns.len() < MOST_TO_DIVIDE;
        let divisible = |piece: &mut Piece| {
            may_divide && is_late(piece) && piece.pages.end - piece.pages.start > 1
        };
        for Piece { node, pages, .. } in self.running.extract_if(.., divisible) {
            let step = (pages.end - pages.start).div_ceil(PARTS);
            let starts = pages.clone().step_by(step as usize);
            self.waiting.extend(starts.map(|start| (node, start..pages.end.min(start + step))));
        }
        while self.running.iter().filter(|piece| !is_late(piece)).count() < MOST_AT_ONCE
            && self.returns.len() < MOST_IN_ALL
            && let Some((node, pages)) = self.waiting.pop_front()
        {
            for run in without(pages, self.reads.get(&node).map_or(&[], Vec::as_slice)) {
                self.notify(node, run, now);
            }
        }
        if !self.is_done()
            && let Ok(Some(number)) = timeout(PATIENCE, self.returns.next()).await
        {
            self.running.retain(|piece| piece.number != number);
            self.last_progress = glockworks_runtime::now();
        }
    }

    fn notify(&mut self, node: u64, pages: Range<u64>, moved: Instant) {
        let number = self.next_number;
        self.next_number += 1;
        self.running.push(Piece { number, node, pages: pages.clone(), moved });
        let notified = self
            .machine
            .start_in(Lane::Recall, async move |worker| worker.invalidate_pages(node, pages).await);
        self.returns.push(notified.map(move |_| number).boxed_local());
    }
}
