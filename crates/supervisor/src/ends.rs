//! Hiding the ends of the files that a node without a lease can read.
//!
//! Once the node has been fenced, others grow those files without telling it. A `sendfile` at the old
//! end would then say that there is no more, and no request would come for us to hold. So the kernel is
//! made to believe that the files go on. To the daemon it is as if they had grown and shrunk again.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use glockworks_fs::interface::{LARGEST_FILE, PAGE_BYTES};
use glockworks_machine::Machine;
use glockworks_runtime::sleep;

use super::board::{Board, Row};

/// The least hidden size. It leaves room for appends, which the kernel counts on from there.
pub const HIDDEN_END: u64 = LARGEST_FILE + 1;

/// A `stat` that has found the attributes cached reads the size a moment later. So this much time
/// lies between dropping them and hiding the end. It is half of [`super::LEASE_MARGIN`].
pub const TIME_FOR_STATS: Duration = Duration::from_millis(125);

/// Each node, and the size to hide its end behind. `FIONREAD` cannot be made to fail, and keeps only
/// the low 32 bits of the kernel's size. So those stay as they were.
pub fn watched_files(board: &Board) -> Vec<(u64, u64)> {
    let hidden = |(node, row)| match row {
        Row::Watched { size } => Some((node, HIDDEN_END + size % (1 << 32))),
        _ => None,
    };
    board.rows().filter_map(hidden).collect()
}

/// Call when the kernel has no pages of these files, or their ends would show as zeros.
pub fn hide(machine: &Rc<dyn Machine>, files: Vec<(u64, u64)>) -> impl Future<Output = ()> + use<> {
    machine.start(async move |worker| {
        for (node, size) in files {
            let _not_cached = worker.raise_size(node, size).await;
        }
    })
}

/// For a node that is leaving or has died, and whose kernel has no pages. Calls must fail by now.
pub async fn hide_for_good(machine: &Rc<dyn Machine>, board: &Board) {
    let mut files = watched_files(board);
    files.retain(|&(node, _)| machine.invalidate_attributes(node).is_ok());
    if !files.is_empty() {
        sleep(TIME_FOR_STATS).await;
        hide(machine, files).await;
    }
}

/// Whether [`hide`] could wait for a read of these pages.
pub fn is_in_the_way(read: &Range<u64>) -> bool {
    read.end > (HIDDEN_END - 1) / PAGE_BYTES && read.start < (HIDDEN_END + (1 << 32)) / PAGE_BYTES
}
