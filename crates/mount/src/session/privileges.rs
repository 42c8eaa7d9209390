//! Deciding whether a change to a file's data clears its set-id bits.
//!
//! The kernel says so with each write. It would for truncates too, had we asked for that. But it
//! would then remember which files have no privileges to lose, and stop giving the notice that
//! [`super::truncates`] depends on. So for the other changes we look at the caller ourselves.

use std::fs::read_link;

use rustix::thread::{CapabilitySet, Pid, capabilities};

use super::call::Call;
use crate::blocking;

/// True unless the caller has `CAP_FSETID`. Waits only if it has that and is not root.
pub async fn clears_set_id_bits(call: &Call) -> bool {
    let (is_root, thread) = (call.request.header.user == 0, call.thread());
    let Some(held) = Pid::from_raw(thread as i32).and_then(|it| capabilities(Some(it)).ok()) else {
        return !is_root;
    };
    let is_capable = held.effective.contains(CapabilitySet::FSETID);
    !(is_capable && (is_root || blocking::start(move || is_in_our_namespace(thread)).await))
}

/// Any user can have every capability in a user namespace of their own.
fn is_in_our_namespace(thread: u32) -> bool {
    let theirs = read_link(format!("/proc/{thread}/ns/user"));
    theirs.is_ok_and(|theirs| read_link("/proc/self/ns/user").is_ok_and(|ours| ours == theirs))
}
