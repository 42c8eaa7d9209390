//! Every run of one member, two masters and a fencer, on the real [`Lease`] and [`Pledges`].
//!
//! The promise: once the fencer may move the locks, the member has no lease. Answers and the record's
//! write take any time or are lost, a master restarts, the member changes its vouchers, and a notice
//! may date its last renewal. Clocks agree; the simulator has those that do not.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use glockworks_lock::{Incarnation, MasterId};
use glockworks_runtime::Instant;
use rustc_hash::FxHashSet;

use super::{Bridge, Lease, Pledges, Revocation, Revoked, Vouchers};

const TICK: Duration = Duration::from_secs(1);
const LEASE: Duration = TICK;
const LIMIT: Duration = Duration::from_secs(2);
const START: Instant = Instant::from_nanoseconds(1_000_000_000);
/// One for each master, with a limit of three ticks, passes too: 12 million states, in six minutes.
const ANSWERS_IN_FLIGHT: usize = 1;
const MEMBER: Incarnation = Incarnation(1);

/// Each breaks one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    RestartedMasterCountsAtOnce,
    RestartedMasterSaysItNeverVouched,
    RevokingBeforeThePreempt,
    OneVoucherIsEnough,
    NoLimit,
    VouchersChangeDuringABridge,
    VouchersCountBeforeTheyAreDurable,
    LeaseRunsFromTheAnswer,
    NoticeDatesTheBridgeToo,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Write {
    None,
    Sent(Bridge),
    Landed,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    now: Instant,
    lease: Lease,
    /// By port.
    masters: [(MasterId, Pledges); 2],
    /// On their way to the member.
    answers: BTreeSet<(MasterId, Instant)>,
    write: Write,
    record: Bridge,
    /// No renewal has counted since, because of a notice or the preempt.
    last_renewal: Option<Instant>,
    is_preempted: bool,
    /// What the voucher that the fencer asked has said.
    vouched_until: Option<Instant>,
    restarts_left: u8,
    namings_left: u8,
}

impl World {
    fn new(flaw: Option<Flaw>, first_vouchers: &[usize]) -> Self {
        let limit = if flaw == Some(Flaw::NoLimit) { 10 * LIMIT } else { LIMIT };
        let mut world = Self {
            now: START,
            lease: Lease::new(LEASE, limit),
            masters: [0, 1].map(|id| (MasterId(id), Pledges::new(Instant::ORIGIN))),
            answers: BTreeSet::new(),
            write: Write::None,
            record: Bridge { vouchers: Vec::new(), limit },
            last_renewal: None,
            is_preempted: false,
            vouched_until: None,
            restarts_left: 1,
            namings_left: 1,
        };
        world.record = world.lease.begin_naming(world.vouchers(first_vouchers));
        world.lease.end_naming();
        world.lease.handle_renewal(START);
        world
    }

    fn vouchers(&self, ports: &[usize]) -> Vouchers {
        let address = |port| SocketAddr::from((Ipv4Addr::LOCALHOST, port as u16));
        ports.iter().map(|&port| (self.masters[port].0, address(port))).collect()
    }

    fn is_broken(&self, flaw: Option<Flaw>) -> bool {
        let Some(last_renewal) = self.last_renewal.filter(|_| self.is_preempted) else {
            return false;
        };
        let is_over = |until| self.now >= until || flaw == Some(Flaw::NoticeDatesTheBridgeToo);
        self.now < self.lease.until()
            && self.now >= last_renewal + LEASE
            && (self.now >= last_renewal + LIMIT || self.vouched_until.is_some_and(is_over))
    }

    fn for_each_next(&self, flaw: Option<Flaw>, mut visit: impl FnMut(Self)) {
        let (now, has) = (self.now, |it| flaw == Some(it));
        let mut step = |is_possible: bool, change: &dyn Fn(&mut Self)| {
            if is_possible {
                let mut next = self.clone();
                change(&mut next);
                visit(next);
            }
        };
        step(now < START + LIMIT, &|it| {
            it.now = now + TICK;
            it.masters.iter_mut().for_each(|(_, pledges)| pledges.forget_what_is_over(now + TICK));
        });
        step(self.last_renewal.is_none(), &|it| it.lease.handle_renewal(now));
        step(self.last_renewal.is_none(), &|it| it.last_renewal = Some(now));
        step(self.last_renewal.is_some(), &|it| it.is_preempted = true);

        for ports in [&[0][..], &[1], &[0, 1]] {
            step(self.namings_left > 0 && self.write == Write::None, &|it| {
                it.namings_left -= 1;
                let until = it.lease.until;
                if has(Flaw::VouchersChangeDuringABridge) {
                    it.lease.until = it.lease.unbridged_until();
                }
                it.write = Write::Sent(it.lease.begin_naming(it.vouchers(ports)));
                it.lease.until = until;
                if has(Flaw::VouchersCountBeforeTheyAreDurable) {
                    it.lease.end_naming();
                }
            });
        }
        if let Write::Sent(bridge) = &self.write {
            step(!self.is_preempted, &|it| (it.record, it.write) = (bridge.clone(), Write::Landed));
        }
        step(self.write == Write::Landed, &|it| {
            it.lease.end_naming();
            it.write = Write::None;
        });

        for (port, &(id, _)) in self.masters.iter().enumerate() {
            step(self.answers.len() < ANSWERS_IN_FLIGHT, &|it| {
                if it.masters[port].1.vouch(MEMBER, LEASE, now) {
                    it.answers.insert((id, now));
                }
            });
            step(self.restarts_left > 0, &|it| {
                it.restarts_left -= 1;
                let id = if has(Flaw::RestartedMasterCountsAtOnce) { id } else { MasterId(2) };
                let lies = has(Flaw::RestartedMasterSaysItNeverVouched);
                it.masters[port] = (id, Pledges::new(if lies { Instant::ORIGIN } else { now }));
            });
            let may_revoke = (self.is_preempted || has(Flaw::RevokingBeforeThePreempt))
                && self.vouched_until.is_none()
                && self.record.vouchers.iter().any(|at| usize::from(at.port()) == port);
            step(may_revoke, &|it| {
                let whom = Revoked::Member(MEMBER);
                let revocation = Revocation { whom, lease: LEASE, limit: LIMIT };
                it.vouched_until = Some(now + it.masters[port].1.revoke(revocation, now));
            });
        }
        for &(from, asked) in &self.answers {
            step(true, &|it| {
                it.answers.remove(&(from, asked));
                let asked = if has(Flaw::LeaseRunsFromTheAnswer) { now } else { asked };
                it.lease.handle_vouching(from, asked);
                if has(Flaw::OneVoucherIsEnough) {
                    it.lease.handle_vouching(MasterId(from.0 ^ 1), asked);
                }
            });
        }
    }
}

/// How many states have a lease that only the masters uphold, or `None` if one breaks the promise.
fn bridged_states(flaw: Option<Flaw>) -> Option<usize> {
    let mut unexplored = vec![World::new(flaw, &[0]), World::new(flaw, &[0, 1])];
    let mut seen = FxHashSet::default();
    while !unexplored.is_empty() {
        for world in std::mem::take(&mut unexplored) {
            if world.is_broken(flaw) {
                return None;
            }
            world.for_each_next(flaw, |next| {
                if !seen.contains(&next) {
                    seen.insert(next.clone());
                    unexplored.push(next);
                }
            });
        }
    }
    println!("{} states", seen.len());
    let is_bridged = |it: &&World| (it.lease.unbridged_until()..it.lease.until()).contains(&it.now);
    Some(seen.iter().filter(is_bridged).count())
}

#[test]
fn no_lease_outlasts_its_fencing() {
    assert!(bridged_states(None).expect("a stale read") > 1000);
}

#[test]
fn every_rule_is_needed() {
    for flaw in [
        Flaw::RestartedMasterCountsAtOnce,
        Flaw::RestartedMasterSaysItNeverVouched,
        Flaw::RevokingBeforeThePreempt,
        Flaw::OneVoucherIsEnough,
        Flaw::NoLimit,
        Flaw::VouchersChangeDuringABridge,
        Flaw::VouchersCountBeforeTheyAreDurable,
        Flaw::LeaseRunsFromTheAnswer,
        Flaw::NoticeDatesTheBridgeToo,
    ] {
        assert_eq!(bridged_states(Some(flaw)), None, "{flaw:?} does no harm");
    }
}
