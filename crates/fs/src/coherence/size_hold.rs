//! Holding a file's size still, while the kernel cuts its cached pages down to that size.
//!
//! The kernel waits for each page that is being filled before it cuts it. A fill that queued
//! behind another node's request for the lock would therefore wait for the hold, and the hold for
//! the fill. So while a hold lasts, this node's fills, `stat`s and further holds borrow its lock.

use std::cell::RefCell;
use std::rc::Rc;

use glockworks_cluster::Mode;

use super::{Held, InodeState, Locks};
use crate::interface::{Attributes, InodeId, SizeHold};
use crate::signal::Signal;

/// The locks of an inode's holds, with their numbers and modes.
#[derive(Default)]
pub(crate) struct SizeHolds {
    held: RefCell<Vec<(u64, Rc<Held>, Mode)>>,
    began: Signal,
}

impl SizeHolds {
    /// Ends when there is a hold that covers `mode`.
    async fn borrow_lock(&self, mode: Mode) -> Rc<Held> {
        let find = || {
            let holds = self.held.borrow();
            holds
                .iter()
                .find(|(.., held_in)| held_in.covers(mode))
                .map(|(_, held, _)| Rc::clone(held))
        };
        self.began.until(|| find().is_some()).await;
        find().expect("nothing has run since it was found")
    }
}

struct Lent(Rc<Held>, u64);

impl Drop for Lent {
    fn drop(&mut self) {
        let state: &InodeState = &self.0;
        state.size_holds.held.borrow_mut().retain(|(number, ..)| *number != self.1);
    }
}

impl Locks {
    /// Drops `usual`, which waits for the inode's lock, as soon as a hold can lend that in `mode`.
    pub(crate) async fn unless_size_is_held<T>(
        &self,
        inode: InodeId,
        mode: Mode,
        usual: impl Future<Output = T>,
    ) -> Result<T, Rc<Held>> {
        // A file that has pages is open, so its state outlives its lock.
        let Some(state) = self.inodes.get(inode) else { return Ok(usual.await) };
        tokio::select! {
            biased;
            held = state.size_holds.borrow_lock(mode) => Err(held),
            output = usual => Ok(output),
        }
    }

    pub(crate) fn lend(&self, held: Rc<Held>, mode: Mode, attributes: Attributes) -> SizeHold {
        let number = self.node.next_number();
        held.size_holds.held.borrow_mut().push((number, Rc::clone(&held), mode));
        held.size_holds.began.raise();
        SizeHold { attributes, lock: Box::new(Lent(held, number)) }
    }
}
