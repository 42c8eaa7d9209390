//! How long the upper cache may keep an inode's attributes without asking again.

use std::time::Duration;

use glockworks_cluster::Mode;

use super::{InodeState, Locks};
use crate::interface::{Cacheable, LONG_TIMEOUT};

/// The kernel's timers start late and overshoot.
const LEASE_MARGIN: Duration = Duration::from_millis(50);

impl Locks {
    /// For an answer that was read just now under the inode's lock.
    pub(crate) fn cacheable<T>(&self, state: &InodeState, value: T) -> Cacheable<T> {
        let caching = matches!(state.mode(), Mode::Shared | Mode::Exclusive);
        let keep_for = if caching && !state.is_demoting() {
            self.node.member.lease_left().saturating_sub(LEASE_MARGIN)
        } else {
            Duration::ZERO
        };
        let is_long = !keep_for.is_zero()
            && state.mode() == Mode::Shared
            && self.upper.may_outlast_lease()
            && !self.lost_directories.is_waived(state.id);
        Cacheable { value, keep_for: if is_long { LONG_TIMEOUT } else { keep_for } }
    }
}
