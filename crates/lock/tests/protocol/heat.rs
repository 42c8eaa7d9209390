//! When a lock stops moving and is deferred instead.

use glockworks_lock::Deferral::{Accept, Cool, Invite, Refuse};
use glockworks_lock::{ClientSettings, Deferral, HotPolicy, Kind, LockId, MasterSettings, Mode};

use crate::rig::*;

/// Uses the lock once, and returns the mode that it was held in.
fn touch(rig: &mut Rig, node: usize, mode: Mode, deferral: Deferral) -> Mode {
    rig.ask_with(node, mode, deferral);
    rig.run();
    let held = rig.holders(node)[0];
    rig.unhold(node);
    held
}

fn take_turns(rig: &mut Rig) -> [Mode; 4] {
    [A, B, A, B].map(|node| touch(rig, node, EX, Accept))
}

#[test]
fn the_second_handoff_between_writers_defers() {
    let mut rig = Rig::new(3);
    assert_eq!(take_turns(&mut rig), [EX, EX, DF, DF]);
    rig.pass(seconds(10));
    assert_eq!(touch(&mut rig, C, SH, Accept), DF, "for as long as anyone holds it so");
    rig.finish();
}

#[test]
fn a_deferred_grant_names_the_host() {
    let mut rig = Rig::new(3);
    take_turns(&mut rig);
    let host_lock = LockId { kind: Kind::Host, ..LOCK };
    rig.cache(B, host_lock, EX);
    touch(&mut rig, C, SH, Accept);
    let host = rig.nodes[B].client.tenure(host_lock).map(|tenure| (incarnation(B), tenure));
    assert_eq!([A, C].map(|node| rig.nodes[node].client.first_host(LOCK)), [None, host]);
    assert!(host.is_some());
    rig.finish();
}

#[test]
fn the_bounce_policy_never_defers() {
    let bounce = MasterSettings { policy: HotPolicy::Bounce, ..MasterSettings::default() };
    assert_eq!(take_turns(&mut Rig::with(2, ClientSettings::default(), bounce)), [EX; 4]);
}

#[test]
fn the_bounce_policy_defers_once_a_long_line_has_waited_long() {
    for (nodes, wait, expected) in [(12, 4, DF), (12, 1, EX), (6, 4, EX)] {
        let bounce = MasterSettings { policy: HotPolicy::Bounce, ..MasterSettings::default() };
        let mut rig = Rig::with(nodes, ClientSettings::default(), bounce);
        for node in 0..nodes {
            rig.ask_with(node, EX, Accept);
            rig.run();
        }
        rig.pass(seconds(wait));
        for node in 0..3 {
            rig.unhold(node);
            rig.run();
        }
        assert_eq!(rig.holders(3), [expected]);
    }
}

#[test]
fn slow_handoffs_are_not_hot() {
    let mut rig = Rig::new(2);
    for node in [A, B, A, B] {
        assert_eq!(touch(&mut rig, node, EX, Accept), EX);
        rig.pass(seconds(3));
    }
    assert_eq!(rig.master().next_timeout(), None, "an idle master sets no timer");
}

#[test]
fn one_write_among_many_readers_is_not_hot() {
    let mut rig = Rig::new(4);
    let script = [(B, SH), (C, SH), (A, EX), (B, SH), (C, SH), (D, SH)];
    for (node, mode) in script {
        assert_eq!(touch(&mut rig, node, mode, Accept), mode);
    }
}

#[test]
fn one_writer_is_not_hot_however_often_others_look_but_a_second_writer_is() {
    let mut rig = Rig::new(2);
    for (node, mode) in [(A, EX), (B, SH)].repeat(5) {
        assert_eq!(touch(&mut rig, node, mode, Accept), mode);
    }
    assert_eq!(touch(&mut rig, B, EX, Accept), DF);
}

#[test]
fn all_who_accept_are_deferred_together() {
    let mut rig = Rig::new(5);
    touch(&mut rig, B, EX, Accept);
    rig.ask_with(A, EX, Accept);
    rig.run();
    for (node, deferral) in [(B, Accept), (C, Refuse), (D, Accept)] {
        rig.ask_with(node, EX, deferral);
        rig.deliver_all();
    }
    rig.unhold(A);
    rig.run();
    assert_eq!([B, C, D].map(|node| rig.holders(node)), [vec![DF], vec![], vec![DF]]);
    rig.ask_with(4, EX, Accept);
    rig.run();
    assert_eq!(rig.holders(4), [], "a later one does not pass C");
    rig.finish();
}

#[test]
fn an_upgrader_gives_up_its_cache_before_it_is_deferred() {
    let mut rig = Rig::new(2);
    touch(&mut rig, A, EX, Accept);
    touch(&mut rig, B, SH, Accept);
    rig.ask_with(A, EX, Invite);
    rig.deliver_all();
    assert_eq!((rig.demoting_to(A), rig.demoting_to(B)), (Some(UN), Some(UN)));
    rig.run();
    assert_eq!(rig.holders(A), [DF]);
}

#[test]
fn refusing_keeps_the_heat_and_cooling_forgets_it() {
    for (deferral, afterwards) in [(Refuse, DF), (Cool, EX)] {
        let mut rig = Rig::new(2);
        take_turns(&mut rig);
        rig.pass(seconds(10));
        assert_eq!(touch(&mut rig, A, EX, deferral), EX);
        assert_eq!(touch(&mut rig, B, EX, Accept), afterwards);
    }
}

#[test]
fn writers_that_give_the_lock_back_unasked_heat_it_all_the_same() {
    for (second, pause, expected) in [(B, 1, DF), (B, 3, SH), (A, 1, SH)] {
        let mut rig = Rig::new(2);
        touch(&mut rig, A, SH, Invite);
        assert_eq!(touch(&mut rig, A, EX, Invite), EX);
        rig.on_node(A, |node| node.release(LOCK));
        rig.run();
        rig.pass(seconds(pause));
        assert_eq!(touch(&mut rig, second, SH, Invite), expected);
        rig.finish();
    }
}

#[test]
fn two_readers_that_are_about_to_write_are_deferred_at_the_first_handoff() {
    for (second, expected) in [(Invite, DF), (Accept, SH)] {
        let mut rig = Rig::new(3);
        rig.hold(A, EX);
        for (node, deferral) in [(B, Invite), (C, second)] {
            rig.ask_with(node, SH, deferral);
            rig.run();
        }
        rig.unhold(A);
        rig.run();
        assert_eq!([B, C].map(|node| rig.holders(node)), [[expected]; 2]);
        rig.finish();
    }
}
