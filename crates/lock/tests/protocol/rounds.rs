//! A lock that goes round busy nodes must let each finish a system call, which is several uses.

use std::time::Duration;

use glockworks_lock::{ClientSettings, Deferral, HotPolicy, MasterSettings, Mode};

use crate::rig::*;

const MILLISECOND: Duration = Duration::from_millis(1);

/// B holds the lock, exclusively, whenever A does not.
fn two_rivals() -> Rig {
    let bounce = MasterSettings { policy: HotPolicy::Bounce, ..Default::default() };
    let mut rig = Rig::with(2, ClientSettings::default(), bounce);
    rig.hold(B, EX);
    rig
}

/// A waits this long to hold the lock, and is called back at once. Returns what it was granted.
fn start_turn(rig: &mut Rig, mode: Mode, wait: Duration) -> Mode {
    rig.ask_with(A, mode, Deferral::Accept);
    rig.deliver_all();
    rig.jump(wait);
    rig.unhold(B);
    rig.run();
    assert_eq!(rig.holders(A), [mode]);
    rig.ask(B, EX);
    rig.deliver_all();
    rig.mode(A)
}

/// A's holder leaves, and its demote takes `cost`.
fn end_turn(rig: &mut Rig, cost: Duration) {
    rig.unhold(A);
    while rig.demoting_to(A).is_none() {
        rig.jump(MILLISECOND);
    }
    rig.jump(cost);
    rig.run();
    assert_eq!(rig.holders(B), [EX]);
}

/// What A is granted in each of a series of turns.
fn grants(rig: &mut Rig, uses: &[Mode]) -> Vec<Mode> {
    let turn = |&mode| {
        let granted = start_turn(rig, mode, Duration::ZERO);
        end_turn(rig, Duration::ZERO);
        granted
    };
    uses.iter().map(turn).collect()
}

#[test]
fn a_node_that_keeps_writing_gets_the_whole_lock_for_its_lookups() {
    assert_eq!(grants(&mut two_rivals(), &[SH, EX, SH, EX, SH]), [SH, EX, SH, EX, EX]);
}

#[test]
fn a_node_that_stops_writing_soon_shares_again() {
    assert_eq!(grants(&mut two_rivals(), &[EX, EX, EX, SH, SH, SH])[3..], [EX, EX, SH]);

    let mut rig = two_rivals();
    grants(&mut rig, &[EX, EX, EX]);
    rig.jump(seconds(1));
    assert_eq!(grants(&mut rig, &[SH]), [SH]);
}

#[test]
fn a_cold_first_use_does_not_use_up_the_hold() {
    let mut rig = two_rivals();
    start_turn(&mut rig, EX, Duration::ZERO);
    end_turn(&mut rig, 2 * MILLISECOND);
    start_turn(&mut rig, EX, Duration::ZERO);
    rig.jump(10 * MILLISECOND);
    rig.unhold(A);
    rig.ask(A, EX);
    assert_eq!(rig.holders(A), [EX]);
}

#[test]
fn a_reader_that_waited_long_is_let_back_in_though_its_demotes_are_free() {
    let mut rig = two_rivals();
    grants(&mut rig, &[SH]);
    start_turn(&mut rig, SH, 50 * MILLISECOND);
    rig.unhold(A);
    rig.jump(MILLISECOND / 2);
    rig.ask(A, SH);
    assert_eq!(rig.holders(A), [SH]);
}

#[test]
fn one_tenure_with_nothing_to_write_back_does_not_cost_the_next_its_hold() {
    let mut rig = two_rivals();
    for cost in [4 * MILLISECOND, Duration::ZERO] {
        start_turn(&mut rig, EX, Duration::ZERO);
        end_turn(&mut rig, cost);
    }
    start_turn(&mut rig, EX, Duration::ZERO);
    rig.unhold(A);
    rig.jump(MILLISECOND);
    rig.ask(A, EX);
    assert_eq!(rig.holders(A), [EX]);
}

/// B, C and D queue in that order, two seconds apart, and D has a head start in its first or its
/// second request.
#[test]
fn a_head_start_passes_younger_requests_but_not_the_first() {
    for (head_start, expected) in [(1, [B, C, D]), (9, [B, D, C])] {
        for has_asked_already in [false, true] {
            let bounce = MasterSettings { policy: HotPolicy::Bounce, ..Default::default() };
            let mut rig = Rig::with(4, ClientSettings::default(), bounce);
            rig.hold(A, EX);
            for node in [B, C] {
                rig.ask(node, EX);
                rig.deliver_all();
                rig.jump(seconds(2));
            }
            if has_asked_already {
                rig.ask(D, EX);
            }
            rig.request(D, LOCK, rig.waiting_for(EX).with_head_start(seconds(head_start)));
            rig.deliver_all();
            let queue = rig.master().dump(rig.now, 1).remove(0).waiters;
            assert!(queue.iter().map(|waiter| waiter.member).eq(expected.map(incarnation)));
        }
    }
}
