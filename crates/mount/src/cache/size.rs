//! Keeping the kernel's idea of a file's size from falling behind.
//!
//! The kernel drops the attributes in a reply if anything touched the inode since it asked, but
//! still shows them to the caller. A program could thus learn from `fstat` that a file has grown,
//! and then read it short or get `SIGBUS` from its mapping.
//!
//! And when it writes a page back, it clears whatever lies beyond its own size. If another node has
//! put bytes there, they would read as zeros, and be overwritten with them at the next writeback.

use std::time::Duration;

use glockworks_fs::interface::InodeId;
use glockworks_runtime::now;
use tokio::sync::mpsc::error::TryRecvError;
use tokio::sync::mpsc::unbounded_channel;

use super::KernelCache;
use super::callers::waits_for_a_page;
use crate::machine::Worker;

const LOOK_INTERVAL: Duration = Duration::from_micros(50);
/// For a kernel that does not say what a thread is waiting for.
const MOST_LOOKS: usize = 2000;

#[derive(Default)]
pub struct Size {
    /// The size in the newest reply.
    reported: u64,
    /// The kernel's size is at least this. Its first sight of an inode it always believes.
    certain: Option<u64>,
    /// But we cannot tell a first sight from a record that ran out, nor when a writer will run and
    /// extend the file. That matters only if replies are dropped, as a recall makes them be.
    is_assumed: bool,
    /// The kernel's size is at most this, unless it had more before this record was made.
    ceiling: u64,
}

impl Size {
    pub fn doubt(&mut self) {
        (self.certain, self.is_assumed) = (Some(0), false);
    }

    fn doubt_if_assumed(&mut self) {
        if self.is_assumed {
            self.doubt();
        }
    }

    fn report(&mut self, size: u64) {
        self.allow(size);
        self.is_assumed |= self.certain.is_none();
        (self.reported, self.certain) = (size, Some(self.certain.unwrap_or(size).min(size)));
    }

    /// The kernel may have taken this size.
    fn allow(&mut self, size: u64) {
        self.ceiling = self.ceiling.max(size);
    }

    pub fn may_exceed(&self, size: u64) -> bool {
        self.ceiling > size
    }

    /// The kernel has had this size just now, and may have taken a greater one since.
    pub fn note_lowered(&mut self, size: u64) {
        self.ceiling = size.max(self.reported).max(self.certain.unwrap_or(0));
    }

    fn note_write(&mut self, end: u64) {
        self.allow(end);
        if self.certain.is_some_and(|certain| certain < end) {
            (self.certain, self.is_assumed) = (Some(end), true);
        }
    }

    /// The size that the kernel must be given, if it may not have it.
    fn missing(&self) -> Option<u64> {
        (self.certain? < self.reported).then_some(self.reported)
    }
}

impl KernelCache {
    /// Call for every reply that shows the size of a regular file.
    pub fn report_size(&self, inode: InodeId, size: u64) {
        self.record(inode, now(), |cached| cached.size.report(size));
    }

    /// The kernel has asked about an inode that it knows, so our reply is not its first sight.
    pub fn note_known(&self, inode: InodeId) {
        self.record(inode, now(), |cached| _ = cached.size.certain.get_or_insert(0));
    }

    pub(super) fn doubt_assumed_size(&self, inode: InodeId) {
        self.existing(inode, |cached| cached.size.doubt_if_assumed());
    }

    pub fn reported_size(&self, inode: InodeId) -> u64 {
        self.existing(inode, |cached| cached.size.reported).unwrap_or(0)
    }

    /// A short read makes the kernel shrink the file.
    pub fn report_end_before(&self, inode: InodeId, end: u64) {
        self.existing(inode, |cached| {
            let Size { reported, certain, .. } = &mut cached.size;
            (*reported, *certain) = (end.min(*reported), certain.map(|certain| certain.min(end)));
        });
    }

    /// The kernel extends a file by itself to the end of each write.
    pub fn written_up_to(&self, inode: InodeId, end: u64) {
        self.existing(inode, |cached| cached.size.note_write(end));
    }

    /// And to the end of an allocation, unless that keeps the size.
    pub fn allocated_up_to(&self, inode: InodeId, end: u64) {
        self.existing(inode, |cached| cached.size.allow(end));
    }

    /// Ends when the kernel's size is at least `end`, to which a writable fill is about to give it data.
    pub async fn stretch_size(&self, inode: InodeId, end: u64, file_ends_there: bool) {
        let known = self.existing(inode, |cached| (cached.size.certain, cached.size.reported));
        let (certain, reported) = known.unwrap_or_default();
        if end <= certain.unwrap_or(0) {
            return;
        }
        let size = if file_ends_there { end } else { end.max(reported) };
        let will_last = !self.may_fall_below(inode, size);
        let node = self.node_of(inode);
        let (running, mut runner) = unbounded_channel();
        // It raises the size, and may then block on the very page that is waiting for it.
        drop(self.machine.start(async move |worker| {
            let _awaited = running.send(worker.thread());
            worker.raise_size(node, size).await
        }));
        self.machine
            .start(async move |worker| {
                let Some(thread) = runner.recv().await else { return };
                for _ in 0..MOST_LOOKS {
                    if runner.try_recv() == Err(TryRecvError::Disconnected)
                        || waits_for_a_page(worker, thread).await
                    {
                        return;
                    }
                    worker.sleep(LOOK_INTERVAL).await;
                }
            })
            .await;
        self.existing(inode, |cached| {
            cached.size.allow(size);
            let Size { reported, certain, .. } = &mut cached.size;
            *reported = size.max(*reported);
            if will_last {
                *certain = Some(size.max(certain.unwrap_or(0)));
            }
        });
    }

    /// Ends when the kernel's size is at least the last one reported.
    pub async fn enforce_size(&self, inode: InodeId) {
        let behind = self.existing(inode, |cached| cached.size.missing());
        let Some(size) = behind.flatten() else { return };
        // Whoever was shown such a size waits, and then comes here too.
        let size = self.unseen_size(inode).map_or(size, |imposed| imposed.min(size));
        let node = self.node_of(inode);
        let raise = async move |worker: &dyn Worker| worker.raise_size(node, size).await;
        if size > 0 && self.machine.start(raise).await.is_ok() {
            self.existing(inode, |cached| {
                cached.size.allow(size);
                cached.size.certain = Some(size.min(cached.size.reported));
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Size;

    #[test]
    fn a_size_that_the_kernel_was_only_assumed_to_have_is_given_to_it_after_a_recall() {
        let (mut first_seen, mut written) = (Size::default(), Size::default());
        written.doubt();
        written.note_write(100);
        for size in [&mut first_seen, &mut written] {
            size.report(100);
            assert_eq!(size.missing(), None);
            size.doubt_if_assumed();
            size.report(100);
            assert_eq!(size.missing(), Some(100));
        }
    }
}
