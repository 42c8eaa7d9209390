//! Hiding the ends of the files that a node without a lease can read.
//!
//! Once the node has been fenced, others grow those files without telling it. A `sendfile` at the old
//! end would then say that there is no more, and no request would come for us to hold. So the kernel is
//! made to believe that the files go on. To the daemon it is as if they had grown and shrunk again.

use std::ops::Range;
use std::rc::Rc;

use glockworks_fs::interface::PAGE_BYTES;

use super::board::{Board, Row};
use crate::machine::Machine;

/// Leaves room for appends, which the kernel counts on from here.
pub const HIDDEN_END: u64 = 1 << 62;

pub fn watched_files(board: &Board) -> Vec<u64> {
    board.rows().filter(|(_, row)| matches!(row, Row::Watched)).map(|(node, _)| node).collect()
}

/// Call when the kernel has no pages, or their ends would show as zeros.
pub fn hide(machine: &Rc<dyn Machine>, nodes: Vec<u64>) -> impl Future<Output = ()> + use<> {
    machine.start(async move |worker| {
        for node in nodes {
            let _not_cached = worker.raise_size(node, HIDDEN_END).await;
        }
    })
}

/// Whether [`hide`] could wait for a read of these pages.
pub fn is_in_the_way(read: &Range<u64>) -> bool {
    read.contains(&((HIDDEN_END - 1) / PAGE_BYTES))
}
