//! Hearing of every close that has returned to its program.
//!
//! The kernel queues a handle's release before `close` returns, unless a read ahead or a writeback is
//! using the handle. It then does so as the last of those is answered. Releases wait their turn in the
//! background's queue, which other requests pass. So we open and close our root, whose release is a *marker* that comes after them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::rc::Rc;
use std::time::Duration;

use futures::future::OptionFuture;
use glockworks_fs::interface::InodeId;
use glockworks_machine::OwnFile;
use glockworks_machine::linux::blocking::Lane;
use glockworks_runtime::sleep;
use tokio::sync::{Notify, oneshot};

use crate::barriers::gateway::Gateway;
use crate::barriers::own_calls::Purpose;

/// The handles of the directories that we open ourselves are numbered from here.
const FIRST_MARKER: u64 = 1 << 63;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Markers {
    opened: Cell<u64>,
    last_released: Cell<u64>,
    released: Notify,
}

impl Markers {
    pub fn next_handle(&self) -> u64 {
        FIRST_MARKER + self.opened.replace(self.opened.get() + 1)
    }

    /// Returns false if the handle is a program's.
    pub fn note_release(&self, handle: u64) -> bool {
        self.last_released.update(|last| last.max(handle));
        self.released.notify_waiters();
        handle >= FIRST_MARKER
    }
}

/// The unanswered requests that may be holding a release back, numbered as they came.
#[derive(Default)]
pub struct Transfers {
    unanswered: RefCell<BTreeSet<(InodeId, u64)>>,
    count: Cell<u64>,
    answered: Notify,
}

impl Transfers {
    /// Drop the result once the request has been answered.
    pub fn begin(self: &Rc<Self>, inode: InodeId) -> impl Drop + use<> {
        let key = (inode, self.count.replace(self.count.get() + 1));
        self.unanswered.borrow_mut().insert(key);
        scopeguard::guard(Rc::clone(self), move |transfers| {
            transfers.unanswered.borrow_mut().remove(&key);
            transfers.answered.notify_waiters();
        })
    }

    /// Later ones are not waited for, since a file that others are reading may never be without one.
    async fn outwait(&self, inode: InodeId) {
        let earlier = (inode, 0)..(inode, self.count.get());
        while self.unanswered.borrow().range(earlier.clone()).next().is_some() {
            self.answered.notified().await;
        }
    }
}

/// Begins to end the programs that must not keep their locks on a file, or offers a directory's turn.
/// See [`super::mappers`] and [`super::turns`].
type Reviewer = Box<dyn Fn(InodeId) -> Option<oneshot::Receiver<()>>>;

pub struct Closes {
    reviewer: RefCell<Option<Reviewer>>,
    gateway: Rc<Gateway>,
    pub transfers: Rc<Transfers>,
    pub markers: Markers,
}

impl Closes {
    pub fn new(gateway: Rc<Gateway>) -> Rc<Self> {
        let (reviewer, transfers, markers) = Default::default();
        Rc::new(Self { reviewer, gateway, transfers, markers })
    }

    pub(super) fn set_reviewer(&self, reviewer: Reviewer) {
        self.reviewer.replace(Some(reviewer));
    }

    pub(crate) async fn await_releases(&self, inode: InodeId) {
        let review = self.reviewer.borrow().as_ref().and_then(|begin| begin(inode));
        OptionFuture::from(review).await;
        self.drain_queue().await;
        self.transfers.outwait(inode).await;
        self.drain_queue().await;
    }

    /// A higher limit on requests in the background starts none that was held back, but the next release does.
    pub async fn start_held_back_requests(self: Rc<Self>) {
        let (root, nothing) = (self.gateway.root.get(), async |_: &dyn OwnFile| Ok(()));
        let _closed =
            self.gateway.through_own_handle(root, (Purpose::Probe, Lane::Call), nothing).await;
    }

    async fn drain_queue(&self) {
        let first = self.markers.next_handle();
        let nothing = async |_: &dyn OwnFile| Ok(());
        // A call that fails, as for want of descriptors, proves nothing. Whoever asks has a deadline.
        while let Err(error) =
            self.gateway.through_own_mount(self.gateway.root.get(), Purpose::Probe, nothing).await
        {
            if error.kind() == ErrorKind::NotConnected {
                return;
            }
            sleep(RETRY_PAUSE).await;
        }
        while self.markers.last_released.get() < first {
            self.markers.released.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn only_the_files_earlier_transfers_are_waited_for() {
        let (transfers, file) = (Rc::<Transfers>::default(), InodeId(7));
        let (earlier, _of_another_file) = (transfers.begin(file), transfers.begin(InodeId(6)));
        let mut wait = Box::pin(transfers.outwait(file));
        assert!((&mut wait).now_or_never().is_none());
        let _later = transfers.begin(file);
        drop(earlier);
        assert!(wait.now_or_never().is_some());
    }
}
