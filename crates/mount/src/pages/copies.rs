//! Waiting for writeback on a kernel that writes from a copy of the page.
//!
//! The page counts as clean once it has been copied, so a recall can drop it while its stores are still
//! in the kernel's queues. A direct read waits for the copies of its range, and sends no request if it has
//! no buffer. But if there is a copy it takes the kernel's lock on the file, whose holder may be waiting
//! for this very recall. So a read that is slow is followed by others, until one finds no copy left.

use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use glockworks_runtime::{now, sleep_until, timeout_at};
use glockworks_supervisor::Link;

/// It doubles, since each read that is slow keeps a thread.
const FIRST_PAUSE: Duration = Duration::from_millis(4);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// Ends when one `read` has, and so each writeback that the kernel had begun in its range has been answered.
pub async fn await_all<Read: Future<Output = io::Result<()>>>(
    link: &Link,
    read: impl Fn() -> Read,
) {
    // An inode that has left the kernel has no writeback under way, and nor has a mount that has ended.
    let is_over = |error: io::Error| {
        error.raw_os_error() == Some(libc::ESTALE) || error.kind() == io::ErrorKind::NotConnected
    };
    let (mut reads, mut pause) = (FuturesUnordered::new(), FIRST_PAUSE);
    loop {
        // The supervisor would hold our calls.
        link.caught_up().await;
        reads.push(read());
        let next = now() + pause;
        while let Ok(Some(outcome)) = timeout_at(next, reads.next()).await {
            if outcome.err().is_none_or(is_over) {
                return;
            }
        }
        sleep_until(next).await;
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}
