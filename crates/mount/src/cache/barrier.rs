//! Waiting for writeback, on kernels before 6.16, where invalidating a page does not.
//!
//! Those kernels do hold back a read of a page until its writeback has ended. So after the
//! invalidation we read each page through our own mount, and the session refuses those reads.

use std::io;
use std::ops::Range;

use glockworks_fs::interface::InodeId;

use super::own_calls::{OwnCalls, Purpose};
use crate::machine::{OwnFile, Worker};

/// Blocks on pages with an unanswered read, just as the invalidation does.
pub async fn await_writeback(
    own: &OwnCalls,
    worker: &dyn Worker,
    (inode, node): (InodeId, u64),
    pages: Range<u64>,
) -> io::Result<()> {
    let read = async |file: &dyn OwnFile| file.touch_pages(pages).await;
    let outcome = own.make(worker, (inode, node), (Purpose::Probe, libc::O_RDONLY), read).await;
    // An inode that has left the kernel has no writeback under way, and nor has an aborted mount.
    let is_over = |error: &io::Error| {
        error.raw_os_error() == Some(libc::ESTALE) || error.kind() == io::ErrorKind::NotConnected
    };
    outcome.or_else(|error| if is_over(&error) { Ok(()) } else { Err(error) })
}
