//! Local queues, tries, deadlines and the minimum hold.

use std::time::Duration;

use glockworks_lock::{LockError, Request, Wait};

use crate::rig::*;

const MILLISECOND: Duration = Duration::from_millis(1);
const TRY: Request = Request::new(EX, Wait::Try);

#[test]
fn local_holders_are_served_in_order() {
    let mut rig = Rig::new(1);
    rig.hold(A, EX);
    [SH, SH, EX, SH, DF].into_iter().for_each(|mode| rig.ask(A, mode));
    for expected in [&[SH, SH][..], &[SH], &[EX], &[SH], &[DF]] {
        rig.unhold(A);
        rig.run();
        assert_eq!(rig.holders(A), expected);
    }
    assert_eq!((rig.mode(A), rig.master().counters().requests), (DF, 1));
}

#[test]
fn a_try_waits_for_nobody_on_its_own_node() {
    let mut rig = Rig::new(2);
    rig.hold(A, SH);
    rig.request(A, LOCK, TRY);
    rig.ask(B, EX);
    rig.request(B, LOCK, TRY);
    let refused = [LockError::WouldBlock { holder: None }];
    assert_eq!((rig.errors(A), rig.errors(B)), (&refused[..], &refused[..]));
    rig.finish();
}

#[test]
fn a_crowd_of_tries_all_learn_the_holder_in_two_round_trips() {
    let mut rig = Rig::new(2);
    rig.cache(A, LOCK, EX);
    (0..40).for_each(|_| rig.request(B, LOCK, TRY));
    rig.run();
    let holder = rig.nodes[A].client.tenure(LOCK).map(|tenure| (incarnation(A), tenure));
    assert_eq!(rig.errors(B), [LockError::WouldBlock { holder }; 40]);
    assert_eq!(rig.nodes[B].client.counters().requests, 2);
}

#[test]
fn deadlines_do_not_stack() {
    let mut rig = Rig::new(2);
    rig.hold(A, EX);
    rig.declare(A, Life::Condemned);
    rig.ask(B, EX);
    rig.pass(seconds(26));
    rig.ask(B, SH);
    assert_eq!(rig.errors(B), [LockError::TimedOut; 2], "the second fails at once");
    rig.declare(A, Life::Gone);
    rig.run();
    rig.hold(B, EX);
}

#[test]
fn an_impatient_caller_does_not_make_others_fail() {
    let mut rig = Rig::new(2);
    rig.hold(A, EX);
    rig.request(B, LOCK, Request::new(EX, Wait::Until(rig.now + MILLISECOND)));
    rig.pass(seconds(1));
    rig.ask(B, EX);
    rig.finish();
    assert_eq!((rig.errors(B).len(), rig.mode(B)), (1, EX));
}

/// A has just been granted the lock again, `gap` after a handoff that took 10 ms. It holds it,
/// and has been called back for the first of `rivals`.
fn after_a_costly_handoff(gap: Duration, rivals: usize) -> Rig {
    let mut rig = Rig::new(1 + rivals);
    rig.cache(A, LOCK, EX);
    rig.ask(B, EX);
    rig.deliver_all();
    rig.jump(10 * MILLISECOND);
    rig.run();
    rig.jump(gap);
    rig.ask(A, EX);
    rig.master_hears(A);
    rig.unhold(B);
    rig.node_hears(B);
    rig.finish_demote(B);
    (1..=rivals).for_each(|rival| rig.ask(rival, EX));
    (1..=rivals).rev().for_each(|rival| rig.master_hears(rival));
    rig.node_hears(A);
    rig
}

/// How many times A gets to use the lock, if it comes back every millisecond.
fn uses_before_the_demote(mut rig: Rig) -> u32 {
    let mut uses = 0;
    while rig.holders(A) == [EX] {
        uses += 1;
        rig.unhold(A);
        rig.jump(MILLISECOND);
        rig.ask(A, EX);
    }
    uses
}

#[test]
fn a_lock_that_was_used_once_is_given_up_at_once() {
    let mut rig = after_a_costly_handoff(seconds(1), 1);
    rig.unhold(A);
    assert_eq!(rig.demoting_to(A), Some(UN));
}

#[test]
fn a_lock_that_is_reused_is_held_for_four_times_its_cost() {
    assert_eq!(uses_before_the_demote(after_a_costly_handoff(MILLISECOND, 1)), 40);
}

#[test]
fn the_hold_shrinks_as_the_queue_grows() {
    assert_eq!(uses_before_the_demote(after_a_costly_handoff(MILLISECOND, 201)), 10);
}

#[test]
fn a_caller_that_does_not_come_back_wastes_one_handoff_at_most() {
    let mut rig = after_a_costly_handoff(MILLISECOND, 1);
    rig.unhold(A);
    assert_eq!(rig.nodes[A].client.next_timeout(), Some(rig.now + 10 * MILLISECOND));
    rig.jump(10 * MILLISECOND);
    assert_eq!(rig.demoting_to(A), Some(UN));
}

#[test]
fn a_node_that_leaves_gives_back_even_the_locks_that_its_demotes_take() {
    let mut rig = Rig::new(1);
    rig.cache(A, LOCK, EX);
    rig.on_node(A, |node| node.client.release_all(node.now));
    rig.cache(A, page(1), EX);
    rig.finish();
    assert!(rig.nodes[A].client.is_empty());
}

#[test]
fn a_node_gives_very_many_locks_back_a_few_at_a_time() {
    let mut rig = Rig::new(1);
    (0..600).for_each(|index| rig.cache(A, page(index), SH));
    rig.on_node(A, |node| node.client.release_all(node.now));
    assert!((1..=256).contains(&rig.nodes[A].demotes.len()));
    rig.finish();
    assert!(rig.nodes[A].client.is_empty());
}

#[test]
fn a_slow_demote_does_not_make_an_occasional_caller_look_busy() {
    let mut rig = Rig::new(2);
    rig.cache(A, LOCK, EX);
    rig.ask(B, EX);
    rig.deliver_all();
    rig.jump(seconds(1));
    rig.finish();
    rig.jump(100 * MILLISECOND);
    rig.cache(A, LOCK, EX);
    rig.ask(B, EX);
    rig.deliver_all();
    assert_eq!(rig.demoting_to(A), Some(UN));
}

#[test]
fn a_kept_lock_stays_open_to_its_node_and_goes_when_the_keeper_does() {
    let mut rig = Rig::new(2);
    rig.hold(A, EX);
    rig.on_node(A, |node| node.client.keep(LOCK, node.now));
    rig.unhold(A);
    rig.ask(B, EX);
    rig.pass(seconds(1));
    for mode in [SH, EX] {
        rig.hold(A, mode);
        rig.unhold(A);
    }
    rig.run();
    assert_eq!((rig.mode(A), rig.holders(B)), (EX, vec![]));
    rig.on_node(A, |node| node.client.unkeep(LOCK, node.now));
    rig.run();
    assert_eq!(rig.holders(B), [EX]);
}
