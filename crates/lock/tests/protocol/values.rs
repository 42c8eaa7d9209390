//! The copy that comes with a shared grant is never older than the last writer's change.

use glockworks_lock::Told;

use crate::rig::*;

fn offer(rig: &mut Rig, node: usize, value: &'static str) {
    rig.on_node(node, |node| node.client.offer_value(LOCK, value.into()));
}

fn take(rig: &mut Rig, node: usize) -> Option<Told> {
    let mut told = None;
    rig.on_node(node, |node| told = node.client.take_value(LOCK));
    told
}

/// What a new reader is told.
fn read(rig: &mut Rig, node: usize) -> Option<Told> {
    rig.cache(node, LOCK, SH);
    take(rig, node)
}

/// `A` and `B` share the lock, and the master has their value.
fn shared_with_a_value() -> Rig {
    let mut rig = Rig::new(4);
    assert_eq!(read(&mut rig, A), None);
    assert_eq!(read(&mut rig, B), Some(Told::Wanted));
    offer(&mut rig, B, "old");
    rig.run();
    rig
}

#[test]
fn a_reader_gets_what_an_earlier_one_offered() {
    let mut rig = shared_with_a_value();
    assert_eq!(read(&mut rig, C), Some(Told::Value("old".into())));
    rig.finish();
}

#[test]
fn a_writer_offers_one_as_it_falls_to_shared() {
    let mut rig = Rig::new(2);
    rig.cache(A, LOCK, EX);
    rig.ask(B, SH);
    rig.deliver_all();
    offer(&mut rig, A, "new");
    rig.run();
    assert_eq!(take(&mut rig, B), Some(Told::Value("new".into())));
    rig.finish();
}

#[test]
fn a_reader_that_turns_writer_ends_the_value_even_if_it_never_offers_another() {
    let mut rig = shared_with_a_value();
    rig.cache(A, LOCK, EX);
    assert_eq!(read(&mut rig, C), Some(Told::Wanted));
    rig.finish();
}

#[test]
fn a_value_does_not_outlast_the_last_holder() {
    let mut rig = shared_with_a_value();
    for node in [A, B] {
        rig.on_node(node, |node| node.release(LOCK));
    }
    rig.run();
    assert_eq!(read(&mut rig, C), None);
    assert_eq!(read(&mut rig, D), Some(Told::Wanted));
    rig.finish();
}

#[test]
fn one_that_was_not_taken_goes_with_the_shared_mode() {
    let mut rig = shared_with_a_value();
    rig.cache(C, LOCK, SH);
    rig.cache(A, LOCK, EX);
    rig.cache(C, LOCK, EX);
    assert_eq!(take(&mut rig, C), None);
    rig.finish();
}

#[test]
fn an_offer_does_not_cross_the_offerers_own_exclusive_grant() {
    let mut rig = Rig::new(2);
    rig.cache(A, LOCK, SH);
    rig.ask(A, EX);
    rig.master_hears(A);
    // With the grant on the wire, the writer gives up, and lets a reader in.
    rig.give_up(A);
    rig.ask(A, SH);
    assert_eq!(rig.holders(A), [SH]);
    offer(&mut rig, A, "old");
    rig.unhold(A);
    rig.cache(A, LOCK, EX);
    assert_eq!(read(&mut rig, B), Some(Told::Wanted));
    rig.finish();
}

#[test]
fn a_prefetch_leaves_the_lock_and_its_value_until_a_writer_comes() {
    let mut rig = shared_with_a_value();
    rig.on_node(C, |node| node.client.prefetch(LOCK, true, node.now));
    rig.run();
    assert_eq!(rig.mode(C), SH);
    assert_eq!(rig.nodes[C].client.peek_value(LOCK), Some(&Told::Value("old".into())));
    rig.cache(A, LOCK, EX);
    assert_eq!((rig.mode(C), take(&mut rig, C)), (UN, None));
    rig.finish();
}

#[test]
fn a_prefetch_has_only_a_finished_writer_share() {
    let mut rig = Rig::new(2);
    rig.cache(A, LOCK, EX);
    for (idle, writers_mode) in [(seconds(0), EX), (seconds(1), SH)] {
        rig.jump(idle);
        rig.on_node(B, |node| node.client.prefetch(LOCK, true, node.now));
        rig.run();
        assert_eq!((rig.mode(A), rig.mode(B)), (writers_mode, UN));
    }
    assert!(rig.nodes[B].client.is_empty());
    rig.finish();
}
