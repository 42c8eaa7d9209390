//! Refusing *outsiders*: programs outside the daemon's process namespace and all those beneath it.
//!
//! Their requests all have the thread number zero. So we could neither tell them apart, nor see what
//! they asked for, nor learn when they had taken a reply in, and every rule at the kernel's edge needs
//! one of those. A daemon in the machine's own namespace has no outsiders: it sees every container.

use std::rc::Rc;
use std::time::Duration;

use glockworks_fs::interface::Operations;
use glockworks_fuse::abi::{InHeader, opcode};
use glockworks_machine::LEAVES_THE_ENTRY;
use glockworks_runtime::now;
use nix::errno::Errno;

use super::Session;
use crate::callers::call::Call;

const COMPLAINT_INTERVAL: Duration = Duration::from_secs(60);

impl Call {
    /// Whether the answer can be right whoever asks. The kernel sends some of these in nobody's name,
    /// or from a thread of its own, and to refuse others would lose data or keep locks.
    pub fn needs_no_caller(&self) -> bool {
        use opcode::{DESTROY, FSYNC, FSYNCDIR, GETXATTR, STATFS, SYNCFS};
        self.request.may_be_in_background()
            || self.request.drops_locks()
            || self.request.header.opcode == GETXATTR && self.request.asks_for_a_list()
            || self.request.is_cached_write()
            || matches!(self.request.header.opcode, FSYNC | FSYNCDIR | SYNCFS | STATFS | DESTROY)
    }
}

impl<F: Operations> Session<F> {
    /// Call before anything is learnt from the request.
    pub(super) fn refuse_outsider(self: &Rc<Self>, mut call: Call) {
        let InHeader { opcode, node, user, .. } = call.request.header;
        if self.last_complaint.get().is_none_or(|it| it.elapsed() >= COMPLAINT_INTERVAL) {
            self.last_complaint.set(Some(now()));
            tracing::error!(
                user,
                "refusing a program outside this node's process namespace; run the node in the \
                 machine's own namespace, or the program in the node's"
            );
        }
        if opcode != opcode::LOOKUP || self.gateway.machine.refusal_leaves_entry() {
            return call.fail(Errno::EACCES);
        }
        let (session, errand) = (Rc::clone(self), call.errand());
        let timing = self.cx.deadlines.start(&call.request, &errand);
        self.cx.start(Some((errand, timing)), async move {
            // Any other error would make the kernel discard the entry, for those inside too.
            if session.may_have_entry(&mut call).await {
                // So that the next try is refused in the usual way, before it gets this far.
                let _not_cached = session.gateway.machine.invalidate_attributes(node);
                return call.fail(LEAVES_THE_ENTRY);
            }
            call.fail(Errno::EACCES);
        });
    }

    /// Whether a lookup may be the check of an entry that programs inside still have a use for.
    async fn may_have_entry(&self, call: &mut Call) -> bool {
        let Ok(name) = call.request.take_name() else { return false };
        let Ok(found) = self.cx.filesystem.resolve(call.inode, &name).await else { return true };
        found.is_some_and(|inode| self.metadata.protections.borrow().lookups(inode).is_some())
            || self.paths.threatens_entry(call, (call.inode, &name), None)
    }
}
