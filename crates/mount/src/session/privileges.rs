//! Deciding whether a change to a file's data clears its set-id bits.
//!
//! The kernel says so with each write. It would for truncates too, had we asked for that. But it
//! would then remember which files have no privileges to lose, and stop giving the notice that
//! [`super::truncates`] depends on. So for the other changes we look at the caller ourselves.

use rustix::thread::CapabilitySet;

use super::call::Call;
use crate::machine::Worker;

/// True unless the caller has `CAP_FSETID`. Waits only if it has that and is not root.
pub async fn clears_set_id_bits(call: &Call) -> bool {
    let (is_root, thread) = (call.request.header.user == 0, call.thread());
    let Some(held) = call.machine.capabilities_of(thread) else {
        return !is_root;
    };
    let is_capable = held & CapabilitySet::FSETID.bits() != 0;
    // Any user can have every capability in a user namespace of their own.
    let is_ours = async move |worker: &dyn Worker| worker.is_in_our_user_namespace(thread).await;
    !(is_capable && (is_root || call.machine.start(is_ours).await))
}
