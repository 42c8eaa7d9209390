//! `glockworks restart`: handing a mount to a new daemon, while its programs keep all that they have.
//!
//! 1. The new program *rehearses*: it reads its settings and a copy of the state, and ends.
//! 2. [`pause`] empties the kernel's caches, and holds new requests until a moment when nothing is
//!    under way. Until then, any obstacle ends the restart with nothing changed.
//! 3. The incarnation leaves, and bequeaths its programs' locks (`cluster::Estate`).
//! 4. [`process`] runs the new program in this process, with the descriptors and the [`state`].
//!    If it cannot, this daemon is its own heir.
//!
//! See journal/handing-a-mount-over.md.

pub(crate) mod pause;
pub(crate) mod process;
pub(crate) mod state;

use futures::future::LocalBoxFuture;

/// What a service needs of whatever is to replace its daemon.
pub trait Successor {
    /// Ends while an operator wants a restart.
    fn wanted(&self) -> LocalBoxFuture<'_, ()>;

    /// Whether it could take over this state.
    fn rehearse(&self, state: Vec<u8>) -> LocalBoxFuture<'_, Result<(), String>>;

    /// A thread that waits for the mount cannot be ended, and so its process cannot be replaced.
    fn can_end_all_threads(&self) -> bool;

    fn refuse(&self, why: &str);
}
