//! Recording a loss in the kernel's superblock, as a local file system does a failed writeback.
//!
//! A `syncfs` of a read-only mount never comes to us, but it still reports that record. The record
//! is made through a writable file, so it cannot wait for the remount.

use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared};

/// Starts to make the record. The result ends when the file that it needed is closed again.
pub type Recorder = Box<dyn Fn() -> LocalBoxFuture<'static, ()>>;
pub type Recording = Shared<LocalBoxFuture<'static, ()>>;

#[derive(Default)]
pub struct Superblock {
    /// The simulator has none. Nor has a kernel without `SYNCFS`, where each sync sounds the alarm.
    pub recorder: Option<Recorder>,
    /// Only while there is a loss that no `syncfs` has reported.
    recording: Option<Recording>,
}

impl Superblock {
    /// The kernel keeps one record until it is reported, so further losses need none.
    pub fn follow(&mut self, has_untold_loss: bool) {
        if !has_untold_loss {
            self.recording = None;
        } else if self.recording.is_none() {
            self.recording = self.recorder.as_ref().map(|record| record().shared());
        }
    }

    pub fn recording(&self) -> Option<Recording> {
        self.recording.clone()
    }
}
