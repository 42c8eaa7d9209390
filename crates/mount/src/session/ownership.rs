//! Checking again who may change a file's permissions, owners and times.
//!
//! For these calls alone the kernel does not renew the attributes before it judges by them. So it
//! would let in a user from whom another node has taken the file.

use glockworks_fs::interface::{AttributeChanges, NewTime, Operations};
use nix::errno::Errno;

use super::Session;
use super::call::{Call, Outcome};

/// `CAP_CHOWN` and `CAP_FOWNER`.
const STANDS_IN_FOR_OWNERS: u64 = 1 << 0 | 1 << 3;

fn needs_the_owner(changes: &AttributeChanges) -> bool {
    let sets_a_time =
        [changes.accessed, changes.modified].iter().any(|it| matches!(it, Some(NewTime::At(_))));
    sets_a_time || changes.permissions.or(changes.user).or(changes.group).is_some()
}

impl<F: Operations> Session<F> {
    pub(super) async fn check_owner(&self, call: &Call, changes: &AttributeChanges) -> Outcome {
        let (user, thread) = (call.request.header.user, call.thread());
        // A truncate is judged by fresh attributes, and must not wait for this lock.
        if user == 0 || changes.size.is_some() || !needs_the_owner(changes) {
            return Ok(());
        }
        if self.filesystem.attributes(call.inode).await?.value.user == user {
            return Ok(());
        }
        match call.machine.capabilities_of(thread) {
            Some(bits) if bits & STANDS_IN_FOR_OWNERS == 0 => Err(Errno::EPERM.into()),
            _ => Ok(()),
        }
    }
}
