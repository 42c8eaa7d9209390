//! Exhaustive model checking: every order of every step, on the real machines.
//!
//! A [`Bounds`] says what callers and faults *may* do. Messages, holders, demotes, view changes and
//! fencing *must* finish sooner or later. The rig checks safety at each step. Wherever nothing is
//! left that must happen, no waiter may remain, and nodes and master must agree. A livelock would
//! make the search endless, since requests are numbered, and so shows as a path that is too long.
//!
//! `MODEL_EXTRA_CALLS=1` allows each model one more call.
//! `--nocapture` shows the number of states.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use glockworks_lock::records::RecordMode::{Read, Write};
use glockworks_lock::records::{Operation, Range};
use glockworks_lock::{
    ClientSettings, DEFAULT_WAIT, Deferral, MasterSettings, Mode, Request, Wait,
};
use glockworks_runtime::Instant;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashSet;

use crate::records::{FCNTL, OWNER, UNLOCK_ALL, bytes, set, wait};
use crate::rig::*;

const LONGEST_PATH: usize = 300;

#[derive(Clone, Copy, Debug)]
enum Call {
    Acquire(Request),
    Release,
    Prefetch,
    Record(Operation),
}

#[derive(Clone, Copy, Debug)]
enum Failure {
    MasterCrashes,
    /// The master is replaced but runs on, as if cut off from the view, until it learns of it.
    MasterDeposed,
    Reset(usize),
    Condemn(usize),
    /// All of the node's waits reach their deadlines.
    Expire(usize),
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Call(usize, Call),
    Cancel {
        node: usize,
        waiter: usize,
    },
    Interrupt {
        node: usize,
        call: usize,
    },
    Fail(Failure),
    ToMaster {
        master: usize,
        node: usize,
    },
    ToNode {
        master: usize,
        node: usize,
    },
    Unhold(usize),
    UnlockAll(usize),
    FinishDemote(usize),
    /// The timer fires on a node that keeps an idle lock for a caller who may come back.
    EndHold(usize, Instant),
    LearnView(usize),
    Fence(usize),
}

struct Bounds {
    /// The mode that each node has cached at the start.
    start: &'static [Mode],
    menu: &'static [Call],
    failures: &'static [Failure],
    budget: Budget,
    max_hold: Duration,
}

/// Totals over all nodes.
#[derive(Clone, Copy, Hash)]
struct Budget {
    calls: u8,
    cancels: u8,
    failures: u8,
}

#[derive(Clone, Hash)]
struct State {
    rig: Rig,
    left: Budget,
}

impl State {
    fn obligatory_steps(&self, bounds: &Bounds) -> Vec<Step> {
        let mut steps = Vec::new();
        for (&(master, node), wire) in &self.rig.wires {
            steps.extend((!wire.up.is_empty()).then_some(Step::ToMaster { master, node }));
            steps.extend((!wire.down.is_empty()).then_some(Step::ToNode { master, node }));
        }
        for (master, &behind) in self.rig.behind.iter().enumerate() {
            steps.extend(behind.then_some(Step::LearnView(master)));
        }
        for index in self.rig.unfenced() {
            let node = &self.rig.nodes[index];
            let has_records = node.client.holds_records(FCNTL, OWNER.id);
            steps.extend((!node.holders.is_empty()).then_some(Step::Unhold(index)));
            steps.extend(has_records.then_some(Step::UnlockAll(index)));
            steps.extend((!node.demotes.is_empty()).then_some(Step::FinishDemote(index)));
            // No other timer may count: a deadline would rescue a stuck waiter, and so hide it.
            if node.waiters.is_empty() && node.holders.is_empty() && node.demotes.is_empty() {
                let due =
                    node.client.next_timeout().filter(|&due| due <= node.now + bounds.max_hold);
                steps.extend(due.map(|due| Step::EndHold(index, due.max(node.now))));
            }
            steps.extend((self.rig.lives[index] == Life::Condemned).then_some(Step::Fence(index)));
        }
        steps
    }

    fn optional_steps(&self, bounds: &Bounds) -> Vec<Step> {
        let mut steps = Vec::new();
        for node in self.rig.unfenced() {
            if self.left.calls > 0 {
                steps.extend(bounds.menu.iter().map(|&call| Step::Call(node, call)));
            }
            if self.left.cancels > 0 {
                let it = &self.rig.nodes[node];
                steps.extend((0..it.waiters.len()).map(|waiter| Step::Cancel { node, waiter }));
                steps.extend((0..it.record_calls.len()).map(|call| Step::Interrupt { node, call }));
            }
        }
        let possible = |failure: &Failure| match *failure {
            Failure::MasterCrashes | Failure::MasterDeposed => true,
            Failure::Reset(node) | Failure::Condemn(node) | Failure::Expire(node) => {
                self.rig.lives[node] == Life::Live
            }
        };
        if self.left.failures > 0 {
            steps.extend(bounds.failures.iter().copied().filter(possible).map(Step::Fail));
        }
        steps
    }

    fn take(&mut self, step: Step) {
        let Self { rig, left } = self;
        match step {
            Step::Call(node, call) => {
                left.calls -= 1;
                rig.on_node(node, |node| match call {
                    Call::Acquire(request) => node.acquire(LOCK, request),
                    Call::Release => node.release(LOCK),
                    Call::Prefetch => node.client.prefetch(LOCK, true, node.now),
                    Call::Record(operation) => node.record(FCNTL, OWNER, operation),
                });
            }
            Step::Cancel { node, waiter } => {
                left.cancels -= 1;
                rig.on_node(node, |node| node.cancel(waiter));
            }
            Step::Interrupt { node, call } => {
                left.cancels -= 1;
                rig.on_node(node, |node| node.client.interrupt_record(node.record_calls[call].0));
            }
            Step::Fail(failure) => {
                left.failures -= 1;
                fail(rig, failure);
            }
            Step::ToMaster { master, node } => assert!(rig.step_up(master, node)),
            Step::ToNode { master, node } => assert!(rig.step_down(master, node)),
            Step::Unhold(node) => rig.unhold(node),
            Step::UnlockAll(node) => {
                rig.on_node(node, |node| node.record(FCNTL, OWNER, UNLOCK_ALL));
            }
            Step::FinishDemote(node) => rig.finish_demote(node),
            Step::EndHold(node, due) => rig.on_node(node, |node| node.set_clock(due)),
            Step::LearnView(master) => rig.learn_view(master),
            Step::Fence(node) => rig.set_life(node, Life::Gone),
        }
        assert_eq!(rig.blamed, [], "an honest node was blamed");
        // How past calls ended does not affect the future, and would only multiply the states.
        for index in 0..rig.nodes.len() {
            if !(rig.nodes[index].errors.is_empty() && rig.nodes[index].record_results.is_empty()) {
                rig.on_node(index, |node| (node.errors, node.record_results) = Default::default());
            }
        }
    }
}

fn fail(rig: &mut Rig, failure: Failure) {
    match failure {
        Failure::MasterCrashes => {
            rig.crash_master(rig.current());
            rig.appoint_master(MasterSettings::default());
            rig.learn_view(rig.current());
        }
        Failure::MasterDeposed => {
            rig.appoint_master(MasterSettings::default());
            rig.learn_view(rig.current());
        }
        Failure::Reset(node) => rig.reset(node),
        Failure::Condemn(node) => rig.set_life(node, Life::Condemned),
        Failure::Expire(node) => rig.on_node(node, |node| node.set_clock(node.now + DEFAULT_WAIT)),
    }
}

struct Search<'a> {
    bounds: &'a Bounds,
    /// Fingerprints of 64 bits. Among 100 million, the odds of any collision are 1 in 3,700.
    seen: FxHashSet<u64>,
    path: Vec<Step>,
    at_rest: usize,
}

impl Search<'_> {
    fn visit(&mut self, state: &State) {
        if !self.seen.insert(BuildHasherDefault::<DefaultHasher>::new().hash_one(state)) {
            return;
        }
        assert!(self.path.len() < LONGEST_PATH, "livelock");
        let mut steps = state.obligatory_steps(self.bounds);
        if steps.is_empty() {
            state.rig.check_at_rest();
            self.at_rest += 1;
        }
        steps.extend(state.optional_steps(self.bounds));
        for step in steps {
            self.path.push(step);
            let mut next = state.clone();
            next.take(step);
            self.visit(&next);
            self.path.pop();
        }
    }
}

fn first_state(bounds: &Bounds) -> State {
    let settings = ClientSettings {
        max_hold: bounds.max_hold,
        share_after: Duration::ZERO,
        ..ClientSettings::default()
    };
    let mut rig = Rig::with(bounds.start.len(), settings, MasterSettings::default());
    for (node, &mode) in bounds.start.iter().enumerate().filter(|&(_, &mode)| mode != UN) {
        rig.cache(node, LOCK, mode);
    }
    State { rig, left: bounds.budget }
}

fn check(bounds: &Bounds) {
    let mut state = first_state(bounds);
    // `MODEL_EXTRA_CALLS` searches deeper: one more call took a model from 2,401,140 states to
    // 15,368,444, and the search found nothing. It is off because another model then did not finish
    // in 12 minutes (journal/checking-the-lock-machines.md). Set it after changing the protocol.
    let extra = std::env::var("MODEL_EXTRA_CALLS").map_or(0, |text| text.parse().unwrap());
    state.left.calls += extra;
    let mut search = Search { bounds, seen: FxHashSet::default(), path: Vec::new(), at_rest: 0 };
    if catch_unwind(AssertUnwindSafe(|| search.visit(&state))).is_err() {
        let steps: Vec<String> = search.path.iter().map(|step| format!("{step:?}")).collect();
        panic!("after {} states, by these steps:\n{}", search.seen.len(), steps.join("\n"));
    }
    let name = std::thread::current().name().unwrap_or_default().to_owned();
    println!("{name}: {} states, {} of them at rest", search.seen.len(), search.at_rest);
}

const END: Instant = Instant::from_nanoseconds(DEFAULT_WAIT.as_nanos() as u64);

const fn patiently(mode: Mode) -> Request {
    Request::new(mode, Wait::Until(END))
}

const READ: Call = Call::Acquire(patiently(SH));
const WRITE: Call = Call::Acquire(patiently(EX));
const DEFER: Call = Call::Acquire(patiently(DF));
const READ_OR_DEFER: Call = Call::Acquire(patiently(SH).with_deferral(Deferral::Accept));
const WRITE_OR_DEFER: Call = Call::Acquire(patiently(EX).with_deferral(Deferral::Accept));
const COOL: Call = Call::Acquire(patiently(EX).with_deferral(Deferral::Cool));
const AHEAD: Call = Call::Acquire(patiently(SH).ahead_of_demote());
const TRY: Call = Call::Acquire(Request::new(EX, Wait::Try));
const NUDGE: Call = Call::Acquire(Request::new(EX, Wait::TryAndNudge));
const OUST: Call = Call::Acquire(Request::new(EX, Wait::ToOust(END)));
const OUST_OR_DEFER: Call =
    Call::Acquire(Request::new(EX, Wait::ToOust(END)).with_deferral(Deferral::Accept));
const SHARE: Call = Call::Acquire(Request::new(SH, Wait::TryAndAskToShare));

const RECORDS: &[Call] = &[
    Call::Record(wait(Write, bytes(0, 0))),
    Call::Record(wait(Read, Range::WHOLE)),
    Call::Record(set(Write, bytes(0, 1))),
];

const BASE: Bounds = Bounds {
    start: &[SH, SH],
    menu: &[READ, WRITE],
    failures: &[Failure::MasterCrashes],
    budget: Budget { calls: 3, cancels: 1, failures: 1 },
    max_hold: Duration::ZERO,
};

#[test]
fn two_nodes_with_cancels_and_a_master_crash() {
    check(&Bounds { menu: &[READ, WRITE, DEFER, Call::Release], ..BASE });
}

#[test]
fn three_nodes_with_a_cancel_and_a_master_crash() {
    check(&Bounds { start: &[EX, UN, UN], ..BASE });
}

#[test]
fn three_upgraders_with_a_cancel_and_a_master_crash() {
    check(&Bounds { start: &[SH, SH, SH], menu: &[WRITE], ..BASE });
}

#[test]
fn any_two_failures() {
    use Failure::*;
    let failures = &[MasterCrashes, MasterDeposed, Reset(A), Condemn(A), Expire(A)];
    check(&Bounds {
        menu: &[WRITE],
        failures,
        budget: Budget { calls: 2, cancels: 0, failures: 2 },
        ..BASE
    });
}

#[test]
fn deferral() {
    let menu = &[READ_OR_DEFER, WRITE_OR_DEFER, COOL];
    let budget = Budget { calls: 4, cancels: 1, failures: 0 };
    check(&Bounds { start: &[EX, UN], menu, budget, ..BASE });
}

#[test]
fn tries_and_holders_ahead_of_a_demote() {
    let menu = &[WRITE, TRY, NUDGE, AHEAD, Call::Release];
    check(&Bounds { menu, failures: &[Failure::Reset(A), Failure::Expire(A)], ..BASE });
}

#[test]
fn sharing_for_the_asking() {
    let (menu, failures) =
        (&[WRITE, SHARE, Call::Release], &[Failure::Reset(A), Failure::MasterCrashes]);
    check(&Bounds { start: &[EX, UN], menu, failures, ..BASE });
}

#[test]
fn prefetching() {
    use Failure::*;
    let menu = &[READ, WRITE, Call::Prefetch, Call::Release];
    let failures = &[MasterCrashes, MasterDeposed, Reset(B), Condemn(A)];
    let budget = Budget { cancels: 0, ..BASE.budget };
    check(&Bounds { start: &[EX, UN], menu, failures, budget, ..BASE });
}

#[test]
fn ousting() {
    check(&Bounds { start: &[EX, UN, UN], menu: &[WRITE, OUST], ..BASE });
}

#[test]
fn racing_to_create() {
    check(&Bounds { menu: &[OUST_OR_DEFER, WRITE_OR_DEFER, Call::Release], ..BASE });
}

#[test]
fn minimum_hold() {
    let budget = Budget { calls: 4, cancels: 1, failures: 0 };
    check(&Bounds { start: &[EX, UN], budget, max_hold: seconds(1), ..BASE });
}

/// It takes a third call to profit from a grant that crossed an unlock.
#[test]
fn record_locks_with_several_threads() {
    let budget = Budget { calls: 3, cancels: 1, failures: 0 };
    check(&Bounds { start: &[UN, UN], menu: RECORDS, budget, ..BASE });
}

#[test]
fn record_locks_with_a_failure() {
    let failures = &[Failure::MasterCrashes, Failure::Reset(A)];
    let budget = Budget { calls: 2, ..BASE.budget };
    check(&Bounds { start: &[UN, UN], menu: RECORDS, failures, budget, ..BASE });
}

/// Everything at once is far too large to exhaust, so it is sampled, with the same checks.
#[test]
fn random_walks_through_everything_at_once() {
    use Failure::*;
    const BOUNDS: Bounds = Bounds {
        start: &[UN; 4],
        menu: &[
            READ,
            WRITE,
            DEFER,
            READ_OR_DEFER,
            WRITE_OR_DEFER,
            COOL,
            AHEAD,
            TRY,
            NUDGE,
            Call::Release,
            Call::Prefetch,
            RECORDS[0],
            RECORDS[1],
            RECORDS[2],
        ],
        failures: &[MasterCrashes, MasterDeposed, Reset(A), Reset(B), Condemn(C), Expire(A)],
        budget: Budget { calls: 40, cancels: 8, failures: 5 },
        max_hold: seconds(1),
    };
    for seed in 0..20_000 {
        let walk = || {
            let mut random = StdRng::seed_from_u64(seed);
            let eagerness = random.random_range(0.1..0.6);
            let mut state = first_state(&BOUNDS);
            for _ in 0..10 * LONGEST_PATH {
                let mut steps = state.obligatory_steps(&BOUNDS);
                if steps.is_empty() {
                    state.rig.check_at_rest();
                }
                if steps.is_empty() || random.random_bool(eagerness) {
                    steps.extend(state.optional_steps(&BOUNDS));
                }
                let Some(&step) = steps.choose(&mut random) else { return };
                state.take(step);
            }
            panic!("livelock");
        };
        assert!(catch_unwind(AssertUnwindSafe(walk)).is_ok(), "with seed {seed}");
    }
}
