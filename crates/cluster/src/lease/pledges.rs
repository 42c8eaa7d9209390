//! What one life of a master has vouched for, and whom it will vouch for no more. Pure.

use std::collections::BTreeMap;
use std::time::Duration;

use glockworks_lock::Incarnation;
use glockworks_runtime::Instant;
use serde::{Deserialize, Serialize};

use super::Bridge;
use crate::Era;
use crate::fencing::lease_end;
use crate::timing::LONGEST_DISK_OUTAGE;

/// Members whose keys have been preempted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Revoked {
    Member(Incarnation),
    AllOutside(Era),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Revocation {
    pub whom: Revoked,
    pub lease: Duration,
    /// Of their bridges. After that long, the master may forget this.
    pub limit: Duration,
}

impl Revocation {
    /// With no record of their bridge, it may be a hard mount's, whatever the fencer's own is.
    pub fn of(whom: Revoked, lease: Duration, bridge: Option<&Bridge>) -> Self {
        Self { whom, lease, limit: bridge.map_or(LONGEST_DISK_OUTAGE, |it| it.limit) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Pledges {
    /// No earlier master at this address has vouched since.
    listening_since: Instant,
    vouched_until: BTreeMap<Incarnation, Instant>,
    refused_until: BTreeMap<Revoked, Instant>,
}

impl Pledges {
    pub fn new(listening_since: Instant) -> Self {
        Self { listening_since, vouched_until: BTreeMap::new(), refused_until: BTreeMap::new() }
    }

    /// Returns whether the member's plea may be answered.
    #[must_use]
    pub fn vouch(&mut self, member: Incarnation, lease: Duration, now: Instant) -> bool {
        let mut sweeps = self.refused_until.range(Revoked::AllOutside(Era(0))..);
        let is_refused = self.refused_until.contains_key(&Revoked::Member(member))
            || sweeps
                .any(|(it, _)| matches!(it, Revoked::AllOutside(era) if !era.includes(member)));
        if !is_refused {
            self.vouched_until.insert(member, now + lease);
        }
        !is_refused
    }

    /// Returns for how much longer a lease may rest on the word of a master at this address.
    #[must_use]
    pub fn revoke(&mut self, revocation: Revocation, now: Instant) -> Duration {
        let Revocation { whom, lease, limit } = revocation;
        let refused_until = self.refused_until.entry(whom).or_default();
        *refused_until = lease_end(now, limit).max(*refused_until);
        let own = match whom {
            Revoked::Member(member) => self.vouched_until.get(&member),
            Revoked::AllOutside(era) => {
                let outsiders = self.vouched_until.iter().filter(|(it, _)| !era.includes(**it));
                outsiders.map(|(_, until)| until).max()
            }
        };
        own.copied().unwrap_or_default().max(self.listening_since + lease) - now
    }

    pub fn forget_what_is_over(&mut self, now: Instant) {
        self.vouched_until.retain(|_, until| *until > now);
        self.refused_until.retain(|_, until| *until > now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::LEASE;

    #[test]
    fn a_member_whose_record_is_lost_is_refused_for_the_longest_bridge() {
        let (member, mut pledges) = (Incarnation(7), Pledges::new(Instant::ORIGIN));
        let revocation = Revocation::of(Revoked::Member(member), LEASE, None);
        let _left = pledges.revoke(revocation, Instant::ORIGIN);
        let late = Instant::ORIGIN + (LONGEST_DISK_OUTAGE - LEASE);
        pledges.forget_what_is_over(late);
        assert!(!pledges.vouch(member, LEASE, late));
    }
}
