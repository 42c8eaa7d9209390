//! Giving a host a deadline in its own clock.
//!
//! A request can lie in the network for longer than its call lasts, and must not take effect after
//! that has failed. So each names the moment by which it must be done, and each answer has the host's
//! time. The host's clock showed at least that when the answer arrived, so the moment is never late.

use std::cell::RefCell;

use glockworks_cluster::Incarnation;
use glockworks_runtime::{Instant, now};
use rustc_hash::FxHashMap;

/// One clock loses less than one part in this many against another.
const DRIFT: u32 = 256;

/// For each host, the time in its latest answer, and when that arrived.
#[derive(Default)]
pub(crate) struct HostClocks(RefCell<FxHashMap<Incarnation, (Instant, Instant)>>);

impl HostClocks {
    pub(super) fn note(
        &self,
        host: Incarnation,
        time: Instant,
        is_member: impl Fn(Incarnation) -> bool,
    ) {
        let mut clocks = self.0.borrow_mut();
        if clocks.insert(host, (time, now())).is_none() {
            clocks.retain(|&host, _| is_member(host));
        }
    }

    /// A time that the host's clock has reached by `moment`, which is to come.
    pub(super) fn reached_by(&self, host: Incarnation, moment: Instant) -> Instant {
        self.0.borrow().get(&host).map_or(Instant::ORIGIN, |&(time, arrival)| {
            let span = moment - arrival;
            time + (span - span / DRIFT)
        })
    }
}
