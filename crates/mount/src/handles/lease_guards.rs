//! Making the kernel refuse leases, which it grants without asking, by having each open file open to write.

use std::rc::Rc;

use glockworks_fs::interface::{InodeId, Operations};

use super::OpenFiles;
use crate::barriers::own_calls::Purpose;
use crate::fuse::abi;
use crate::linux::blocking;
use crate::machine::OwnFile;

impl<F: Operations> OpenFiles<F> {
    /// Call before an open returns. A file that is to be run must have no writer.
    pub(crate) async fn guard_against_leases(self: &Rc<Self>, inode: InodeId, flags: u32) {
        if flags & abi::OPEN_TO_EXECUTE != 0 {
            return self.drop_lease_guard(inode).await;
        }
        if self.lease_guards.borrow().contains_key(&inode) {
            return;
        }
        let (own, file) = (self.cache.own_calls.clone(), (inode, self.cache.node_of(inode)));
        let guard = self.cache.machine.start(async move |worker| {
            let keep = async |file: &dyn OwnFile| file.keep();
            own.make(worker, file, (Purpose::Probe, libc::O_WRONLY | libc::O_NONBLOCK), keep).await
        });
        if let Ok(guard) = guard.await {
            let twin = self.lease_guards.borrow_mut().insert(inode, guard);
            drop(twin.map(|it| blocking::start(move || drop(it))));
        }
    }

    pub(crate) async fn drop_lease_guard(&self, inode: InodeId) {
        let Some(guard) = self.lease_guards.borrow_mut().remove(&inode) else { return };
        blocking::start(move || drop(guard)).await;
    }
}
