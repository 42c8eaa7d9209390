//! How long the upper cache may keep an inode's attributes without asking again.

use std::time::Duration;

use glockworks_cluster::Mode;

use super::InodeState;
use crate::interface::{Attributes, Cacheable};
use crate::node::Node;

/// The kernel's timers start late and overshoot.
const LEASE_MARGIN: Duration = Duration::from_millis(50);

impl Node {
    /// For an answer that was read just now under the inode's lock.
    pub(crate) fn cacheable<T>(&self, state: &InodeState, value: T) -> Cacheable<T> {
        let caching = matches!(state.mode(), Mode::Shared | Mode::Exclusive);
        let keep_for = if caching && !state.is_demoting() {
            self.member.lease_left().saturating_sub(LEASE_MARGIN)
        } else {
            Duration::ZERO
        };
        Cacheable { value, keep_for }
    }

    /// As [`Self::cacheable`], but the attributes of a deferred directory last as its glimpse does.
    pub(crate) fn cacheable_attributes(
        &self,
        state: &InodeState,
        attributes: Attributes,
    ) -> Cacheable<Attributes> {
        let glimpse = state.deferred().filter(|_| !state.is_demoting()).and_then(|deferred| {
            Some((deferred.glimpses.current()?.attributes, deferred.glimpses.time_left()))
        });
        let Some((value, time_left)) = glimpse else { return self.cacheable(state, attributes) };
        let keep_for = time_left.min(self.member.lease_left()).saturating_sub(LEASE_MARGIN);
        Cacheable { value, keep_for }
    }
}
