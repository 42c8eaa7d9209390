//! Sparing other nodes the telling, when a file keeps growing and nobody here looks at it.
//!
//! A descriptor that was merely left open would otherwise cost every append a round trip. So the file's
//! end is *hidden*: the kernel gets a size that no growth reaches, and every read comes to us. The next
//! `stat` or read of the end lowers it again, as after a truncate. That takes the file's lock, so the
//! next node to grow the file tells us again.
//!
//! No program may see that size. A `stat` or `SEEK_END` that is under way reads it without asking,
//! and an append is placed by it. So those must have ended, and the file must have no writer here.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use glockworks_fs::interface::{InodeId, Operations};
use glockworks_runtime::{now, sleep};

use super::Session;
use crate::cache::{Caller, Purpose, Watch};
use crate::machine::{OwnFile, Worker};
use crate::supervisor::HIDDEN_END;

const INTERVAL: Duration = Duration::from_secs(1);
/// Giving up costs only speed, and the file will be offered again.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// Whether every thread of the machine that could run when this was called has done so.
async fn see_all_run(worker: &dyn Worker, inode: InodeId) -> bool {
    let (began, mut running) = (now(), Vec::new());
    for thread in worker.runnable_threads().await {
        let mut watch = Watch::new(Caller { thread, inode, may_block: false }, began);
        if thread != worker.thread() && !watch.has_run(worker).await {
            running.push(watch);
        }
    }
    for mut watch in running {
        if !watch.wait(worker, |_| began.elapsed() > LONGEST_WAIT).await {
            return false;
        }
    }
    true
}

impl<F: Operations> Session<F> {
    pub async fn hide_idle_ends(&self) -> Infallible {
        loop {
            sleep(INTERVAL).await;
            self.hide_ends_if_idle().await;
        }
    }

    /// One look at the machine's threads serves all the files.
    async fn hide_ends_if_idle(&self) {
        let mut files = self.cache.take_idle_files();
        files.retain(|(inode, is_idle)| is_idle() && !self.handles.borrow().is_writable(*inode));
        let Some(&(first, _)) = files.first() else { return };
        if !self.cache.machine.start(async move |worker| see_all_run(worker, first).await).await {
            return;
        }
        let hide = async |(inode, is_idle): (InodeId, Box<dyn Fn() -> bool>)| {
            // `SEEK_END` holds the kernel's lock on the file, and can sleep after our reply.
            let touch = async |file: &dyn OwnFile| file.touch().await;
            let touched = self.cache.through_own_mount(inode, Purpose::Probe, touch).await;
            let has_passed = touched.is_err_and(|error| error.raw_os_error() == Some(libc::EIO));
            if has_passed && is_idle() && !self.handles.borrow().is_writable(inode) {
                self.cache.raise_size(inode, HIDDEN_END).await;
            }
        };
        join_all(files.into_iter().map(hide)).await;
    }
}
