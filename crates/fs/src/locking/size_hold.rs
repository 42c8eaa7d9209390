//! Holding a file's size still, while the kernel cuts its cached pages down to that size.
//!
//! The kernel waits for each page that is being filled before it cuts it. A fill that queued
//! behind another node's request for the lock would therefore wait for the hold, and the hold for
//! the fill. So while a hold lasts, this node's fills borrow its lock.

use std::cell::RefCell;
use std::rc::Rc;

use glockworks_cluster::Mode;

use super::{Held, InodeState, patient};
use crate::interface::{InodeId, SizeHold};
use crate::node::Node;
use crate::setback::Attempt;
use crate::signal::Signal;

/// The locks of an inode's holds, with their modes.
#[derive(Default)]
pub(crate) struct SizeHolds {
    held: RefCell<Vec<(Rc<Held>, Mode)>>,
    began: Signal,
}

impl SizeHolds {
    /// Ends when there is a hold that covers `mode`.
    pub(crate) async fn borrow_lock(&self, mode: Mode) -> Rc<Held> {
        let find = || {
            let holds = self.held.borrow();
            holds.iter().find(|(_, held_in)| held_in.covers(mode)).map(|(held, _)| Rc::clone(held))
        };
        self.began.until(|| find().is_some()).await;
        find().expect("nothing has run since it was found")
    }
}

struct Lent(Rc<Held>);

impl Drop for Lent {
    fn drop(&mut self) {
        let state: &InodeState = &self.0;
        state.size_holds.held.borrow_mut().retain(|(held, _)| !Rc::ptr_eq(held, &self.0));
    }
}

impl Node {
    pub(crate) async fn hold_size(
        self: &Rc<Self>,
        inode: InodeId,
        writable: bool,
    ) -> Attempt<SizeHold> {
        let mode = if writable { Mode::Exclusive } else { Mode::Shared };
        let acquire = self.acquire_inode(inode, patient(mode).ahead_of_demote());
        let held = Rc::new(self.unless_stuck(inode, acquire).await??);
        let attributes = self.describe(&held).await?.attributes;
        held.size_holds.held.borrow_mut().push((Rc::clone(&held), mode));
        held.size_holds.began.raise();
        Ok(SizeHold { attributes, lock: Box::new(Lent(held)) })
    }
}
