//! Letting one instruction have all of its pages at once, wherever they lie.
//!
//! A copy needs its source and its target together, and starts again if it has lost one while it
//! waited for the other. Against steady writers on other nodes that need never end. So a thread whose
//! faults keep going round the same few pages is now and then left all of them for two rounds.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use glockworks_fs::interface::{Deadline, InodeId};
use glockworks_machine::runs::overlap;
use glockworks_runtime::{Instant, now, random};
use rustc_hash::FxHashMap;

/// A source and a target may each cross a page's edge.
const MOST_PAGES: usize = 4;
/// A loop that uses its pages one after another looks the same, and its rivals wait for each hold. So
/// a hold takes this many returns, and about as many more by chance, so that two copies do not keep step.
const RETURNS: u64 = 16;
const LONGEST_HOLD: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Circles(FxHashMap<u32, Circle>);

#[derive(Default)]
struct Circle {
    /// The newest is last.
    fills: VecDeque<(InodeId, Range<u64>, Instant)>,
    returns: u64,
    held_until: Instant,
}

impl Circles {
    /// Call as pages are handed out. Returns until when they must stay, which has mostly passed.
    pub fn note_fill(&mut self, thread: u32, inode: InodeId, pages: &Range<u64>) -> Instant {
        let circle = self.0.entry(thread).or_default();
        let earlier = circle.fills.iter().rposition(|it| it.0 == inode && overlap(&it.1, pages));
        match earlier {
            None => circle.returns = 0,
            // No other page has come between.
            Some(index) if index + 1 == circle.fills.len() => {}
            Some(index) => {
                circle.returns += 1;
                if circle.returns >= RETURNS && random().is_multiple_of(RETURNS) {
                    let round = circle.fills[index].2.elapsed();
                    (circle.returns, circle.held_until) = (0, now() + LONGEST_HOLD.min(2 * round));
                }
            }
        }
        if circle.fills.len() == MOST_PAGES {
            circle.fills.pop_front();
        }
        circle.fills.push_back((inode, pages.clone(), now()));
        circle.held_until
    }

    pub fn sweep(&mut self) {
        self.0.retain(|_, it| it.fills.back().is_some_and(|it| it.2.elapsed() < Deadline::LIMIT));
    }
}
