//! Having the kernel ask for a run of pages in one request, after its window was refused.
//!
//! The pages of a refused window stay in the kernel, empty. It asks for each of them alone, and leaves
//! them out of later windows. So if those within a run are dropped, the next fault brings a window that
//! fits the run. The kernel may drop such pages at any time, so nothing but speed rests on this.

use std::ops::Range;
use std::time::Duration;

use glockworks_fs::interface::{InodeId, Operations};
use glockworks_machine::Worker;
use glockworks_runtime::timeout;

use super::cache::Cached;
use super::file_data::FileData;

const HALF_A_WINDOW: u64 = 16;
/// Fewer pages cost less one at a time.
const SHORTEST_RUN: u64 = 4;
/// A drop that takes longer is waiting for another program's read.
const USUAL_DROP: Duration = Duration::from_millis(20);

/// What to drop, so that a window around the next fault lies within `run`.
fn in_the_way(run: Range<u64>) -> Option<Range<u64>> {
    let pages = match run.end - run.start >= HALF_A_WINDOW {
        true => run.start..run.start + HALF_A_WINDOW,
        // The next window reaches past the refused one. That part must be apart, and be two pages,
        // since a request for one page cannot be told from a fault, and so cannot be refused.
        false => run.start + 1..run.end.min(run.start + HALF_A_WINDOW - 2),
    };
    (pages.start + SHORTEST_RUN <= pages.end).then_some(pages)
}

impl<F: Operations> FileData<F> {
    /// Call before the answer to a fault on `page`.
    pub(super) async fn clear_the_way_after(&self, inode: InodeId, page: u64) {
        let at_hand = self.cx.filesystem.pages_at_hand(inode, page + 1);
        let end = at_hand.clone().find(|&page| self.pages.may_have_page(inode, page));
        let Some(pages) = in_the_way(at_hand.start..end.unwrap_or(at_hand.end)) else { return };
        let replace = |cached: &mut Cached| cached.cleared_from.replace(pages.start);
        // This is the page that the last drop left on purpose.
        if self.pages.existing(inode, replace).flatten() == Some(page + 1) {
            return;
        }
        let node = self.gateway.node_of(inode);
        let clear = async move |worker: &dyn Worker| worker.invalidate_pages(node, pages).await;
        let _only_for_speed = timeout(USUAL_DROP, self.gateway.machine.start(clear)).await;
    }
}
