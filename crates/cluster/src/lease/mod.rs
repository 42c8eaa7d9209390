//! For how long a member may answer from its caches, as a pure state machine.
//!
//! A lease comes from the disk. A write that began at time t and succeeded proves that the key was
//! not preempted at t, and whoever preempts it waits a whole lease before any lock moves.
//!
//! While the disk is away, masters *bridge* the lease. The member has named them, its *vouchers*, in
//! its record on the disk. If every one of them answers a plea that it sent at t, it has a lease from
//! t, though never beyond a limit that runs from its last renewal. A fencer preempts the key, reads
//! the record, and has any one of the vouchers [stop](Pledges::revoke). If it reaches none, it waits
//! out the limit.
//!
//! Masters keep nothing on disk, so a voucher is one life of a master. The record's write proves that
//! this life began before the preempt, and so has missed no revocation.

#[cfg(test)]
mod model;
mod pledges;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use glockworks_lock::MasterId;
use glockworks_runtime::Instant;
use serde::{Deserialize, Serialize};

pub use self::pledges::{Pledges, Revocation, Revoked};
use crate::timing::renewal_interval;

/// Their addresses must fit in a record's sector.
const MOST_VOUCHERS: usize = 16;

pub type Vouchers = BTreeMap<MasterId, SocketAddr>;

/// What a member's record tells whoever fences it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bridge {
    pub vouchers: Vec<SocketAddr>,
    /// No vouching counts for longer than this after the last renewal at the disk.
    pub limit: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Lease {
    length: Duration,
    bridge_limit: Duration,
    /// When the last renewal that counted began.
    renewed: Option<Instant>,
    /// It never falls, since the kernel has been given timeouts that end then.
    until: Instant,
    /// Those in the last record that is known to be durable.
    named: Vouchers,
    /// Those in the last record that was sent.
    naming: Vouchers,
    /// All that the disk may show, each with the time of the latest plea that it has answered.
    answers: BTreeMap<MasterId, Option<Instant>>,
}

impl Lease {
    pub fn new(length: Duration, bridge_limit: Duration) -> Self {
        let (renewed, until, named, naming, answers) = Default::default();
        Self { length, bridge_limit, renewed, until, named, naming, answers }
    }

    pub fn until(&self) -> Instant {
        self.until
    }

    /// When it would end if no master vouched.
    pub fn unbridged_until(&self) -> Instant {
        self.renewed.map_or(Instant::ORIGIN, |renewed| renewed + self.length)
    }

    /// A write that `began` then has succeeded, and no notice was up.
    pub fn handle_renewal(&mut self, began: Instant) {
        self.renewed = Some(began);
        self.until = self.until.max(began + self.length);
    }

    /// From when the vouchers should be asked, unless they could add nothing after `now`.
    pub fn pleas_begin(&self, now: Instant) -> Option<Instant> {
        let renewed = self.renewed.filter(|_| !self.named.is_empty())?;
        (renewed + self.bridge_limit > now.max(self.until))
            .then(|| renewed + 2 * renewal_interval(self.length))
    }

    /// `master` has answered the plea that was sent at `asked`.
    pub fn handle_vouching(&mut self, master: MasterId, asked: Instant) {
        let Some(answer) = self.answers.get_mut(&master) else { return };
        *answer = Some(asked).max(*answer);
        let answered_by_all = self.answers.values().copied().min().flatten();
        if let Some((asked, renewed)) = answered_by_all.zip(self.renewed)
            && !self.named.is_empty()
        {
            self.until = self.until.max((asked + self.length).min(renewed + self.bridge_limit));
        }
    }

    /// Whether a new record would name `masters` in place of others. Vouchers cannot be changed while
    /// the lease rests on their word, since a fencer would then ask only the new ones.
    pub fn would_name(&self, masters: &Vouchers) -> bool {
        !masters.is_empty()
            && self.until == self.unbridged_until()
            && !self.named.iter().eq(masters.iter().take(MOST_VOUCHERS))
    }

    /// Call before each write of the member's record, one at a time, and put the result in it.
    pub fn begin_naming(&mut self, masters: Vouchers) -> Bridge {
        self.naming = match self.would_name(&masters) {
            true => masters.into_iter().take(MOST_VOUCHERS).collect(),
            false => self.named.clone(),
        };
        for &master in self.naming.keys() {
            self.answers.entry(master).or_default();
        }
        let limit = if self.naming.is_empty() { Duration::ZERO } else { self.bridge_limit };
        Bridge { vouchers: self.naming.values().copied().collect(), limit }
    }

    /// That write is durable.
    pub fn end_naming(&mut self) {
        self.named.clone_from(&self.naming);
        self.answers.retain(|master, _| self.named.contains_key(master));
    }
}
