//! Refusing *outsiders*: programs outside the daemon's process namespace and all those beneath it.
//!
//! Their requests all have the thread number zero. So we could neither tell them apart, nor see what
//! they asked for, nor learn when they had taken a reply in, and every rule at the kernel's edge needs
//! one of those. A daemon in the machine's own namespace has no outsiders: it sees every container.

use std::time::Duration;

use glockworks_fs::interface::Operations;
use glockworks_runtime::now;
use nix::errno::Errno;

use super::Session;
use super::call::Call;
use super::entries::LEAVES_THE_ENTRY;
use crate::kernel::abi::{InHeader, opcode};

const COMPLAINT_INTERVAL: Duration = Duration::from_secs(60);

impl Call {
    pub fn is_from_outside(&self) -> bool {
        self.thread() == 0
    }

    /// Whether the answer can be right whoever asks. The kernel sends some of these in nobody's name,
    /// or from a thread of its own, and to refuse others would lose data or keep locks.
    fn needs_no_caller(&self) -> bool {
        use opcode::{DESTROY, FSYNC, FSYNCDIR, STATFS, SYNCFS};
        self.request.may_be_in_background()
            || self.request.drops_locks()
            || matches!(self.request.header.opcode, FSYNC | FSYNCDIR | SYNCFS | STATFS | DESTROY)
    }
}

impl<F: Operations> Session<F> {
    /// Call before anything is learnt from the request. Returns whether it has answered.
    pub(super) fn refuse_outsider(&self, call: &mut Call) -> bool {
        if !call.is_from_outside() || call.needs_no_caller() {
            return false;
        }
        let InHeader { opcode, node, user, .. } = call.request.header;
        if self.last_complaint.get().is_none_or(|it| it.elapsed() >= COMPLAINT_INTERVAL) {
            self.last_complaint.set(Some(now()));
            tracing::error!(
                user,
                "refusing a program outside this node's process namespace; run the node in the \
                 machine's own namespace, or the program in the node's"
            );
        }
        let name = (opcode == opcode::LOOKUP).then(|| call.request.take_name().ok()).flatten();
        // Any other error would make the kernel discard a directory's entry, for those inside too.
        if name.is_some_and(|name| self.threatens_entry(call, (call.inode, &name), None)) {
            // So that the next try is refused in the usual way, before it gets this far.
            let _not_cached = self.cache.machine.invalidate_attributes(node);
            call.fail(LEAVES_THE_ENTRY);
        } else {
            call.fail(Errno::EACCES);
        }
        true
    }
}
