//! Keeping files whole that grow side by side.
//!
//! A node gives out blocks in the order of its writes, so such files would lie in pieces of one write
//! each. Every piece costs its readers a request, and an item in the file's tree. So a file whose way
//! is blocked gets a *window*: a stretch that the node's other allocations pass over. When the file
//! is closed, the next goes on in the same window, and no gap is left.
//!
//! Windows are only hints, in memory. Their blocks are free, and whoever needs them takes them.

use std::cell::RefCell;
use std::collections::VecDeque;

use glockworks_format::Run;

use super::space::{allocate, allocate_aside, has_free_run};
use super::{Step, Transaction};
use crate::interface::InodeId;

/// Together they take no more than half of a group.
const MOST_WINDOWS: usize = 32;
/// A shorter file is not worth opening a window for, nor a shorter gap worth starting a file in.
const LEAST_BLOCKS: u32 = 16;

#[derive(Default)]
pub(crate) struct Windows {
    /// Each file's, with the block that it goes on from. The least recently used comes first.
    in_use: RefCell<VecDeque<(InodeId, u64)>>,
    vacant: RefCell<Vec<u64>>,
}

impl Windows {
    /// The file is unlikely to grow any more.
    pub(crate) fn vacate(&self, file: InodeId) {
        let next = self.take(file);
        self.vacant.borrow_mut().extend(next);
    }

    fn take(&self, file: InodeId) -> Option<u64> {
        let mut in_use = self.in_use.borrow_mut();
        let place = in_use.iter().position(|&(owner, _)| owner == file)?;
        in_use.remove(place).map(|(_, next)| next)
    }

    /// Once there are as many as there may be, a file that has been left alone loses its own.
    fn take_spare(&self, may_evict: bool) -> Option<u64> {
        self.vacant.borrow_mut().pop().or_else(|| {
            let mut in_use = self.in_use.borrow_mut();
            let is_full = may_evict && in_use.len() >= MOST_WINDOWS;
            in_use.pop_front_if(|_| is_full).map(|(_, next)| next)
        })
    }
}

/// As [`allocate`], for the blocks from `first` on at the end of `file`. `goal` follows its last one.
pub(super) fn allocate_at_end(
    change: &mut Transaction,
    file: InodeId,
    (first, goal): (u64, Option<u64>),
    wanted: u32,
) -> Step<Run> {
    let (space, room) = (change.space, change.room);
    let (windows, own) = (&space.windows, space.windows.take(file));
    let go_on_from = |change: &mut Transaction, start| {
        let run = allocate_aside(change, room, start, wanted)?;
        windows.in_use.borrow_mut().push_back((file, run.end()));
        Ok(run)
    };
    if let Some(goal) = goal
        && has_free_run(change, goal, 1)?
    {
        return match own {
            Some(_) => go_on_from(change, goal),
            None => allocate(change, room, Some(goal), wanted),
        };
    }
    // The lines of many logs are better committed in one write.
    if wanted == 1 && own.is_none() {
        return allocate(change, room, goal, wanted);
    }
    let deserves_one = goal.is_some() && first >= LEAST_BLOCKS.into();
    let spares = std::iter::from_fn(|| windows.take_spare(deserves_one));
    for start in own.into_iter().chain(spares) {
        if has_free_run(change, start, wanted.min(LEAST_BLOCKS))? {
            return go_on_from(change, start);
        }
    }
    if !deserves_one {
        return allocate(change, room, goal, wanted);
    }
    let run = allocate(change, room, None, wanted)?;
    space.pass_over(change.geometry.data_blocks_per_group() / (2 * MOST_WINDOWS as u64));
    windows.in_use.borrow_mut().push_back((file, run.end()));
    Ok(run)
}
