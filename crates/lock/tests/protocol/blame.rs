//! Who is reported for fencing, and above all who is not.

use glockworks_lock::{Blocked, Fault, Kind, LockId};

use crate::rig::*;

#[test]
fn a_holder_that_ignores_a_callback_is_fenced_in_time_for_the_waiter() {
    let mut rig = Rig::new(2);
    rig.hold(A, EX);
    rig.ask(B, EX);
    rig.pass(seconds(5));
    assert_eq!(rig.blamed, []);
    rig.pass(seconds(2));
    assert_eq!(rig.blamed, [(A, Fault::IgnoredCallback(LOCK))]);
    rig.declare(A, Life::Condemned);
    rig.pass(seconds(10));
    rig.declare(A, Life::Gone);
    rig.run();
    assert_eq!(rig.holders(B), [EX]);
}

#[test]
fn blame_follows_the_chain_to_its_end() {
    let mut rig = Rig::new(4);
    rig.hold(B, EX);
    rig.request(C, page(1), rig.waiting_for(EX));
    rig.request(D, page(2), rig.waiting_for(EX));
    rig.ask(A, EX);
    rig.pass(seconds(3)); // The innocent have been called back for longer than the culprit.
    rig.request(B, page(1), rig.waiting_for(EX));
    rig.pass(seconds(3));
    rig.request(C, page(2), rig.waiting_for(EX));
    rig.pass(seconds(7));
    assert_eq!(rig.blamed, [(D, Fault::IgnoredCallback(page(2)))]);
}

#[test]
fn waiting_for_a_lock_is_no_excuse_for_keeping_that_lock() {
    let mut rig = Rig::new(2);
    rig.cache(A, LOCK, SH);
    rig.cache(B, LOCK, SH);
    rig.ask(A, EX);
    rig.ask(B, EX);
    rig.pass(seconds(7));
    assert_eq!(rig.blamed, [(B, Fault::IgnoredCallback(LOCK))]);
}

#[test]
fn a_hung_demote_is_not_excused_by_a_wait_for_its_own_victim() {
    let other = LockId::new(Kind::Inode, 8, 0);
    let mut rig = Rig::new(2);
    rig.cache(A, LOCK, EX);
    rig.request(B, other, rig.waiting_for(EX));
    rig.run();
    rig.ask(B, EX);
    rig.request(A, other, rig.waiting_for(EX));
    rig.pass(seconds(7));
    assert_eq!(rig.blamed, [(A, Fault::IgnoredCallback(LOCK))]);
}

#[test]
fn excuses_are_bounded() {
    let peer = Blocked::Peer(incarnation(B));
    for (blocked, limit) in [(peer, 60), (Blocked::Recovery, 60), (Blocked::Disk, 600)] {
        let mut rig = Rig::new(2);
        rig.hold(A, EX);
        rig.on_node(A, |node| node.client.set_blocked(Some(blocked)));
        rig.ask(B, EX);
        rig.pass(seconds(limit));
        assert_eq!(rig.blamed, []);
        assert_eq!(rig.master().dump(rig.now, 1)[0].callbacks[0].excuse, Some(blocked));
        rig.pass(seconds(7));
        assert_eq!(rig.blamed[0], (A, Fault::IgnoredCallback(LOCK)));
    }
}

#[test]
fn a_stalled_flush_stops_the_clock_and_does_not_set_it_back() {
    let mut rig = Rig::new(2);
    rig.hold(A, EX);
    rig.ask(B, EX);
    let mut plead = |blocked, length| {
        rig.on_node(A, |node| node.client.set_blocked(Some(blocked)));
        rig.pass(seconds(length));
        rig.blamed.clone()
    };
    let peer = Blocked::Peer(incarnation(B));
    for (blocked, length) in [(peer, 25), (Blocked::Flush, 900), (peer, 25), (Blocked::Flush, 2)] {
        assert_eq!(plead(blocked, length), []);
    }
    assert_eq!(plead(peer, 25).first(), Some(&(A, Fault::IgnoredCallback(LOCK))));
}

#[test]
fn excuses_are_needed_and_not_used_up_while_a_fault_holds_other_locks_up() {
    for (blocked, is_held_up, blames) in [
        (Some(Blocked::Working), true, false),
        (Some(Blocked::Working), false, true),
        (None, true, true),
    ] {
        let mut rig = Rig::new(2);
        rig.hold(A, EX);
        rig.on_node(A, |node| node.client.set_blocked(blocked));
        rig.ask(B, EX);
        for (is_held_up, length) in [(is_held_up, 300), (false, 50)] {
            rig.on_master(rig.current(), |master, _| master.set_held_up(is_held_up));
            rig.pass(seconds(length));
            assert_eq!(!rig.blamed.is_empty(), blames);
        }
        rig.pass(seconds(20));
        assert_eq!(rig.blamed[0], (A, Fault::IgnoredCallback(LOCK)));
    }
}

#[test]
fn a_master_that_was_paused_blames_nobody_on_waking() {
    let mut rig = Rig::new(2);
    rig.cache(A, LOCK, EX);
    rig.ask(B, EX);
    rig.deliver_all();
    rig.finish_demote(A);
    rig.jump(seconds(20)); // Its timer fires before it reads the answer.
    rig.finish();
    assert_eq!(rig.blamed, []);
}

#[test]
fn a_member_that_holds_up_a_rebuild_is_blamed() {
    let mut rig = Rig::new(2);
    rig.replace_master();
    rig.wires.remove(&(1, B));
    rig.pass(seconds(7));
    assert_eq!(rig.blamed, [(B, Fault::NoReport(LOCK.shard()))]);
}

#[test]
fn a_slow_demote_is_not_blamed_until_it_stops_or_goes_in_circles() {
    let mut rig = Rig::new(2);
    rig.cache(A, LOCK, EX);
    rig.ask(B, EX);
    let mut work = |steps: &[u64]| {
        for &step in steps {
            rig.pass(seconds(3));
            rig.on_node(A, |node| node.client.note_progress(LOCK, step));
        }
        rig.blamed.clone()
    };
    assert_eq!(work(&[1, 2, 3, 4]), []);
    assert_eq!(work(&[2, 3, 4])[0], (A, Fault::IgnoredCallback(LOCK)));
}

#[test]
fn a_hung_demote_is_excused_by_the_host_of_its_own_inode_and_by_no_other() {
    for (inode, blames) in [(LOCK.object, 0), (LOCK.object + 1, 1)] {
        let mut rig = Rig::new(2);
        rig.cache(A, LOCK, EX);
        rig.on_node(A, |node| node.client.set_slow_hosts([(inode, incarnation(B))].into()));
        rig.ask(B, EX);
        rig.pass(seconds(7));
        assert_eq!(rig.blamed.len(), blames);
    }
}

#[test]
fn a_host_may_keep_one_directory_while_it_waits_for_the_next_one_of_a_rename() {
    let hosts = (0..).map(|object| LockId::new(Kind::Host, object, 0));
    let mut hosts = hosts.filter(|lock| lock.shard() == LOCK.shard());
    let [earlier, kept, later] = std::array::from_fn(|_| hosts.next().unwrap());
    for (awaited, blames) in [(later, 0), (earlier, 1)] {
        let mut rig = Rig::new(3);
        rig.cache(A, kept, EX);
        rig.cache(B, awaited, EX);
        rig.on_node(B, |node| node.client.set_blocked(Some(Blocked::Disk)));
        rig.request(A, awaited, rig.waiting_for(EX));
        rig.request(C, kept, rig.waiting_for(EX));
        rig.pass(seconds(7));
        assert_eq!(rig.blamed, vec![(A, Fault::IgnoredCallback(kept)); blames]);
    }
}
