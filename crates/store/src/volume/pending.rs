//! Changes that are in the log, or on their way there, and not yet in the files.
//!
//! The kernel may write a dirty page out whenever it likes. So a change stays here, where reads find
//! it, until its record is durable: otherwise a crash could leave data whose sums are nowhere.

use std::collections::VecDeque;
use std::ops::Range;

use glockworks_disk::extents::{Extent, ExtentMap};
use parking_lot::Mutex;

/// How many changes a checkpoint handles before it lets requests have the lock.
const CHANGES_PER_TURN: usize = 64;

/// Each extent is tagged with the log position after its record.
#[derive(Default)]
pub struct Pending(Mutex<State>);

#[derive(Default)]
struct State {
    /// A checkpoint may need one that a later change, which is not yet durable, has replaced.
    in_order: VecDeque<Extent>,
    latest: ExtentMap,
}

impl Pending {
    /// `append` puts the change in the log, and runs under the lock so that both have one order.
    pub fn add(&self, append: impl FnOnce() -> Extent) -> u64 {
        let mut state = self.0.lock();
        let extent = append();
        let position = extent.tag;
        state.in_order.push_back(extent.clone());
        state.latest.insert(extent);
        position
    }

    pub fn within(&self, range: Range<u64>) -> Vec<Extent> {
        self.0.lock().latest.within(range).collect()
    }

    /// What the changes up to `position` come to.
    pub fn until(&self, position: u64) -> ExtentMap {
        let count = self.0.lock().in_order.partition_point(|extent| extent.tag <= position);
        let mut outcome = ExtentMap::default();
        for start in (0..count).step_by(CHANGES_PER_TURN) {
            let turn = start..count.min(start + CHANGES_PER_TURN);
            let changes: Vec<_> = self.0.lock().in_order.range(turn).cloned().collect();
            changes.into_iter().for_each(|change| outcome.insert(change));
        }
        outcome
    }

    /// Forgets the changes up to `position`, which the files have now.
    pub fn retire(&self, position: u64) {
        let mut retired = Vec::new();
        loop {
            let mut state = self.0.lock();
            let count = state.in_order.partition_point(|extent| extent.tag <= position);
            if count == 0 {
                return;
            }
            retired.extend(state.in_order.drain(..count.min(CHANGES_PER_TURN)));
            for change in &retired {
                let left = state.latest.within(change.range()).filter(|it| it.tag == change.tag);
                for range in Vec::from_iter(left.map(|extent| extent.range())) {
                    state.latest.clear(range);
                }
            }
            drop(state);
            retired.clear();
        }
    }
}
