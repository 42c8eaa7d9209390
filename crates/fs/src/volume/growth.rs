//! Growth takes the old last page.
//!
//! The kernel cuts a page's writeback at the size that it knows, and clears the rest of the page.
//! So a cached page in which the file ends stands for the size too, and the file may not grow while
//! another node has it. A file that ends at the edge of a page has no such page.
//!
//! The node that grows the file takes the page, not the host, which must never wait for a page
//! while it applies an outbox. Most growth writes in that page anyway, or starts from an edge. So
//! the first try takes nothing more, and is refused with [`Setback::EndsIn`] if that is not enough.

use std::ops::Range;

use super::Step;
use crate::interface::PAGE_BYTES;
use crate::setback::Setback;

/// The page that a file of this size fills only in part, if there is one.
pub(super) fn last_page(size: u64) -> Range<u64> {
    size / PAGE_BYTES..size.div_ceil(PAGE_BYTES)
}

/// Stops a change of size that needs a last page for which `is_taken` does not hold.
pub(crate) fn require_last_page(old: u64, new: u64, is_taken: impl Fn(u64) -> bool) -> Step<()> {
    match last_page(old).find(|&page| new > old && !is_taken(page)) {
        Some(page) => Err(Setback::EndsIn(page).into()),
        None => Ok(()),
    }
}
