//! The races that other cached-lock managers have met in production, one script each.
//! Those that need a second master are in `remastering`.

use std::rc::Rc;

use glockworks_lock::{ClientSettings, Kind, LockError, LockId, MasterSettings, Request, Wait};

use crate::rig::*;

#[test]
fn demote_vs_release() {
    for callback_first in [true, false] {
        let mut rig = Rig::new(2);
        rig.hold(A, EX);
        rig.ask(B, EX);
        rig.master_hears(B);
        if callback_first {
            rig.node_hears(A);
            assert_eq!(rig.demoting_to(A), None);
            rig.unhold(A);
        } else {
            rig.unhold(A);
            rig.node_hears(A);
        }
        assert_eq!(rig.demoting_to(A), Some(UN));
        rig.run();
        assert_eq!(rig.holders(B), [EX]);
        rig.finish();
    }
}

#[test]
fn callback_crosses_a_voluntary_release_and_spares_the_next_tenure() {
    let mut rig = Rig::new(2);
    rig.cache(A, LOCK, EX);
    rig.ask(B, SH);
    rig.master_hears(B);
    rig.on_node(A, |node| node.release(LOCK));
    rig.finish_demote(A);
    rig.ask(A, SH);
    rig.node_hears(A);
    rig.finish();
    assert_eq!((rig.mode(A), rig.mode(B)), (SH, SH));
}

#[test]
fn demote_lost_at_grant() {
    let mut rig = Rig::new(2);
    rig.ask(A, EX);
    rig.ask(B, EX);
    rig.master_hears(A);
    rig.master_hears(B);
    rig.node_hears(A); // The grant and the callback, together.
    rig.unhold(A);
    rig.run();
    assert_eq!(rig.holders(B), [EX]);
    rig.finish();
}

#[test]
fn demote_during_demote() {
    let mut rig = Rig::new(3);
    rig.cache(A, LOCK, EX);
    rig.ask(B, SH);
    rig.deliver_all();
    assert_eq!(rig.demoting_to(A), Some(SH));
    rig.give_up(B);
    rig.ask(C, EX);
    rig.deliver_all();
    rig.finish_demote(A);
    assert_eq!((rig.mode(A), rig.demoting_to(A)), (SH, Some(UN)));
    rig.run();
    assert_eq!(rig.holders(C), [EX]);
    rig.finish();
}

#[test]
fn two_different_demote_targets_merge_to_unlocked() {
    let mut rig = Rig::new(3);
    rig.hold(A, EX);
    rig.ask(B, SH);
    rig.deliver_all();
    rig.give_up(B);
    rig.ask(C, DF);
    rig.deliver_all();
    rig.unhold(A);
    assert_eq!(rig.demoting_to(A), Some(UN));
    rig.finish();
}

#[test]
fn cancel_overtakes_request() {
    let mut rig = Rig::new(2);
    rig.hold(A, EX);
    rig.ask(B, EX);
    rig.give_up(B); // Before the request has left: the cancel can only follow it.
    rig.deliver_all();
    assert!(rig.master().dump_lock(LOCK, rig.now).unwrap().waiters.is_empty());
    rig.finish();
    assert_eq!(rig.mode(B), UN);
}

#[test]
fn cancel_vs_grant() {
    let mut rig = Rig::new(2);
    rig.ask(A, EX);
    rig.master_hears(A);
    rig.give_up(A);
    rig.master_hears(A);
    rig.node_hears(A);
    assert_eq!((rig.mode(A), rig.holders(A)), (EX, vec![]), "the grant won");
    rig.check_at_rest();
    rig.hold(B, EX);
    rig.finish();
}

#[test]
fn a_release_outwaits_a_request_and_gives_its_grant_back() {
    for is_free in [true, false] {
        let mut rig = Rig::new(2);
        if !is_free {
            rig.hold(B, EX);
        }
        rig.ask(A, EX);
        rig.master_hears(A);
        rig.give_up(A);
        rig.on_node(A, |node| {
            node.release(LOCK);
            assert_eq!(node.releases, [LOCK], "it was answered before the request");
        });
        rig.finish();
        assert_eq!(rig.mode(A), UN);
    }
}

#[test]
fn cancel_hits_successor() {
    let mut rig = Rig::new(2);
    rig.hold(B, SH);
    rig.ask(A, SH);
    rig.master_hears(A);
    rig.give_up(A); // Too late, and slow to arrive.
    rig.ask(A, EX);
    rig.node_hears(A);
    rig.master_hears(A);
    rig.unhold(B);
    rig.run();
    assert_eq!(rig.holders(A), [EX]);
    assert_eq!(rig.master().counters().cancels, 0);
    rig.finish();
}

#[test]
fn cancel_leaves_compatible_waiter() {
    let mut rig = Rig::new(2);
    rig.cache(A, LOCK, SH);
    rig.hold(B, SH);
    rig.ask(A, EX);
    rig.ask(A, SH);
    rig.deliver_all();
    rig.give_up(A);
    assert_eq!(rig.holders(A), [SH], "served from the cache, before the master answers");
    rig.finish();
    assert_eq!(rig.nodes[A].client.counters().requests, 2);
}

#[test]
fn abandoned_conversion() {
    let mut rig = Rig::new(3);
    rig.cache(A, LOCK, SH);
    rig.hold(B, SH);
    rig.request(A, LOCK, Request::new(EX, Wait::Until(rig.now + seconds(1))));
    rig.deliver_all();
    rig.ask(C, SH);
    rig.pass(seconds(1));
    assert_eq!(rig.errors(A), [LockError::TimedOut]);
    assert_eq!(rig.holders(C), [SH]);
    rig.finish();
}

#[test]
fn double_upgrade() {
    let mut rig = Rig::new(2);
    rig.cache(A, LOCK, SH);
    rig.cache(B, LOCK, SH);
    rig.ask(A, EX);
    rig.ask(B, EX);
    rig.deliver_all();
    assert_eq!((rig.demoting_to(A), rig.demoting_to(B)), (None, Some(UN)));
    rig.run();
    assert_eq!(rig.holders(A), [EX]);
    rig.unhold(A);
    rig.run();
    assert_eq!(rig.holders(B), [EX]);
    rig.finish();
}

#[test]
fn grant_does_not_cross_the_demote_of_a_losing_upgrader() {
    let mut rig = Rig::new(2);
    rig.cache(A, LOCK, SH);
    rig.cache(B, LOCK, SH);
    rig.ask(A, EX);
    rig.ask(B, EX);
    rig.deliver_all();
    rig.give_up(A);
    rig.deliver_all();
    rig.finish_demote(A);
    rig.deliver_all();
    assert_eq!(rig.mode(B), SH, "first in line and alone, but still demoting");
    rig.run();
    assert_eq!(rig.holders(B), [EX]);
    rig.finish();
}

#[test]
fn completion_before_return() {
    let mut rig = Rig::new(1);
    rig.ask(A, SH);
    let (_, first) = rig.nodes[A].waiters[0];
    rig.run();
    rig.unhold(A);
    rig.ask(A, EX);
    // The first caller's clean-up comes late, when another operation is under way.
    rig.on_node(A, |node| assert!(!node.client.cancel(LOCK, first, node.now)));
    rig.run();
    assert_eq!(rig.holders(A), [EX]);
    rig.finish();
}

#[test]
fn callback_for_failed_enqueue() {
    let mut rig = Rig::new(2);
    rig.request(A, LOCK, Request::new(EX, Wait::Until(rig.now + seconds(1))));
    rig.master_hears(A);
    rig.ask(B, EX);
    rig.master_hears(B);
    rig.jump(seconds(1));
    assert_eq!(rig.errors(A), [LockError::TimedOut]);
    rig.run(); // Only now do the grant and its callback arrive.
    assert_eq!(rig.holders(B), [EX]);
    rig.finish();
}

#[test]
fn grant_without_progress() {
    let mut rig = Rig::new(2);
    rig.cache(A, LOCK, SH);
    rig.ask(A, EX);
    rig.on_node(A, |node| node.release(LOCK));
    rig.ask(B, EX);
    rig.deliver_all();
    assert_eq!(rig.holders(A), [EX], "used once, though doubly unwelcome");
    rig.unhold(A);
    rig.run();
    assert_eq!(rig.holders(B), [EX]);
    rig.finish();
}

#[test]
fn reclaim_enters_manager() {
    let tight = MasterSettings { max_locks: 10, ..MasterSettings::default() };
    let mut rig = Rig::with(2, ClientSettings::default(), tight);
    (0..30).for_each(|index| rig.cache(A, page(index), EX));
    rig.request(A, page(0), rig.waiting_for(EX));
    rig.hold(B, EX); // Far over its budget, the master still serves.
    rig.pass(seconds(1));
    rig.run();
    assert!(rig.master().counters().holdings <= 10);
    let mode = |index| rig.nodes[A].client.cached_mode(page(index));
    assert_eq!([mode(0), mode(1), mode(29)], [EX, UN, EX], "in use, oldest, newest");
    rig.finish();
}

#[test]
fn demoter_evicts() {
    let tight = ClientSettings { max_cached_locks: 2, ..ClientSettings::default() };
    let mut rig = Rig::with(2, tight, MasterSettings::default());
    rig.cache(A, LOCK, EX);
    rig.cache(A, page(1), EX);
    rig.ask(B, SH);
    rig.deliver_all();
    // The demote needs one more lock than there is room for.
    rig.request(A, page(2), rig.waiting_for(EX));
    rig.deliver_all();
    assert_eq!(rig.nodes[A].holders, [(page(2), EX)], "it did not wait for the eviction");
    assert_eq!(rig.nodes[A].demotes, [(LOCK, SH), (page(1), UN)].into());
    rig.finish();
}

#[test]
fn a_scan_evicts_locks_with_pages_only_past_their_share() {
    let tight = ClientSettings { max_cached_locks: 8, ..ClientSettings::default() };
    let mut rig = Rig::with(1, tight, MasterSettings::default());
    let read = |rig: &mut Rig, indices: std::ops::Range<u64>, has_pages| {
        for index in indices {
            rig.cache(A, page(index), SH);
            Rc::make_mut(&mut rig.nodes[A]).client.note_pages(page(index), has_pages);
            rig.run();
        }
        (0..100).filter(|&index| rig.nodes[A].client.cached_mode(page(index)) == SH).count()
    };
    assert_eq!(read(&mut rig, 0..6, true), 6);
    assert_eq!(read(&mut rig, 100..140, false), 6);
    assert_eq!(read(&mut rig, 6..30, true), 8);
    assert_eq!(read(&mut rig, 140..180, false), 6, "the rest must have room too");
    (0..100)
        .for_each(|index| Rc::make_mut(&mut rig.nodes[A]).client.note_pages(page(index), false));
    assert_eq!(read(&mut rig, 180..200, false), 0);
    rig.finish();
}

#[test]
fn only_a_writer_that_has_finished_shares_for_the_asking() {
    let mut rig = Rig::new(2);
    rig.cache(A, LOCK, EX);
    for (rest, left_with) in [(0, EX), (2, SH)] {
        rig.pass(seconds(rest));
        rig.request(B, LOCK, Request::new(SH, Wait::TryAndAskToShare));
        rig.run();
        assert_eq!([A, B].map(|node| rig.mode(node)), [left_with, UN]);
    }
    rig.finish();
}

#[test]
fn unlinked_but_open() {
    let open = LockId::new(Kind::Open, LOCK.object, 0);
    let try_to_delete = |rig: &mut Rig| {
        rig.request(A, open, Request::new(EX, Wait::TryAndNudge));
        rig.run();
    };
    let mut rig = Rig::new(3);
    rig.cache(C, open, SH);
    rig.request(B, open, rig.waiting_for(SH));
    rig.run();
    try_to_delete(&mut rig);
    assert_eq!(rig.nodes[C].client.cached_mode(open), UN, "it had only cached the lock");
    rig.pass(seconds(60));
    assert_eq!(rig.blamed, [], "a nudge may be ignored");
    rig.on_node(B, |node| node.unhold(open));
    try_to_delete(&mut rig);
    try_to_delete(&mut rig);
    assert_eq!((rig.errors(A).len(), &rig.nodes[A].holders), (2, &vec![(open, EX)]));
    rig.finish();
}

#[test]
fn page_lock_inversion() {
    let mut rig = Rig::new(2);
    rig.hold(A, SH);
    rig.ask(B, EX);
    rig.deliver_all();
    rig.jump(seconds(1));
    rig.ask(A, SH);
    // This caller has something that the present holder needs in order to finish.
    rig.request(A, LOCK, rig.waiting_for(SH).ahead_of_demote());
    assert_eq!(rig.holders(A), [SH, SH]);
    rig.unhold(A);
    rig.unhold(A);
    rig.request(A, LOCK, rig.waiting_for(SH).ahead_of_demote());
    assert_eq!((rig.holders(A), rig.demoting_to(A)), (vec![], Some(UN)), "not once it started");
    rig.finish();
}
