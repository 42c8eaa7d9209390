//! Hiding the ends of the files that a node without a lease can read.
//!
//! Once the node has been fenced, others grow those files without telling it. A `sendfile` at the old
//! end would then say that there is no more, and no request would come for us to hold. So the kernel is
//! made to believe that the files go on. To the daemon it is as if they had grown and shrunk again.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use glockworks_fs::interface::PAGE_BYTES;
use glockworks_runtime::sleep;

use super::board::{Board, Row};
use crate::machine::Machine;

/// Leaves room for appends, which the kernel counts on from here.
pub const HIDDEN_END: u64 = 1 << 62;

/// A `stat` that has found the attributes cached reads the size a moment later. So this much time
/// lies between dropping them and hiding the end. It is half of [`super::LEASE_MARGIN`].
pub const TIME_FOR_STATS: Duration = Duration::from_millis(125);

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

/// For a node that is leaving or has died, and whose kernel has no pages. Calls must fail by now.
pub async fn hide_for_good(machine: &Rc<dyn Machine>, board: &Board) {
    let mut nodes = watched_files(board);
    nodes.retain(|&node| machine.invalidate_attributes(node).is_ok());
    if !nodes.is_empty() {
        sleep(TIME_FOR_STATS).await;
        hide(machine, nodes).await;
    }
}

/// Whether [`hide`] could wait for a read of these pages.
pub fn is_in_the_way(read: &Range<u64>) -> bool {
    read.contains(&((HIDDEN_END - 1) / PAGE_BYTES))
}
