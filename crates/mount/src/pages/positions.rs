//! Putting the file position right after an append that went elsewhere than the kernel thinks.
//!
//! The kernel adds the reply's length to the size that it had when the call began, and no reply can
//! change that. So the caller is detained as it leaves the kernel, and its descriptor is moved meanwhile.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use glockworks_fs::interface::{InodeId, Operations};
use glockworks_runtime::{spawn, timeout};

use super::file_data::FileData;
use crate::barriers::own_calls::Purpose;
use crate::callers::call::Call;
use crate::callers::detentions::Detained;
use crate::linux::blocking::Lane;
use crate::linux::tags::Lead;
use crate::machine::Worker;

/// Another thread's call through the same descriptor keeps its position locked.
const LONGEST_MOVE: Duration = Duration::from_secs(3);

pub(super) struct Appender {
    thread: u32,
    descriptor: u32,
    _detained: Detained,
}

impl<F: Operations> FileData<F> {
    /// Call before the reply. `None` if the call moves no position, or its thread cannot be held.
    pub(super) async fn detain_appender(&self, call: &Call, length: u64) -> Option<Appender> {
        if !call.machine.moves_positions() {
            return None;
        }
        let (thread, mut detained) = (call.thread(), Detained::default());
        let descriptor = call.descriptor_of_append(length).await?;
        let is_held = self.cache.callers.detain(&[thread], &mut detained).await;
        is_held.then_some(Appender { thread, descriptor, _detained: detained })
    }

    /// Call after the reply, with the position that the kernel will set and the right one.
    pub(super) fn move_position(
        self: &Rc<Self>,
        appender: Appender,
        (inode, handle): (InodeId, u64),
        jump: Range<u64>,
    ) {
        let Appender { thread, descriptor, .. } = appender;
        let (own, device) = (self.cache.own_calls.clone(), self.cache.device.get());
        let lead = Lead { process: 0, descriptor: descriptor as i32, device, inode: inode.0 };
        let moved = self.cache.machine.start_in(Lane::Memory, async move |worker: &dyn Worker| {
            let _own = own.enter(worker, inode, Purpose::Tag(handle));
            worker.move_position(thread, lead, jump).await
        });
        let session = Rc::clone(self);
        spawn(async move {
            if let Ok(Ok(())) = timeout(LONGEST_MOVE, moved).await {
                session.handles.borrow_mut().set_astray(handle, false);
            }
            drop(appender);
        });
    }
}
