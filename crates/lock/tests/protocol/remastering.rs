//! Masters that crash, linger or return, connections that break, and nodes that die.

use glockworks_lock::message::{Held, REPORT_BATCH, Report};
use glockworks_lock::{
    Client, ClientSettings, Fault, LockError, MasterSettings, Request, RequestId, ToClient,
    ToMaster, Wait,
};

use crate::rig::*;

#[test]
fn remaster_crossed_conversions() {
    let mut rig = Rig::new(2);
    rig.cache(A, LOCK, SH);
    rig.cache(B, LOCK, SH);
    rig.ask(A, EX);
    rig.ask(B, EX);
    rig.replace_master();
    rig.finish();
    assert_eq!((rig.errors(A), rig.errors(B)), (&[][..], &[][..]));
}

#[test]
fn stale_resend() {
    let mut rig = Rig::new(2);
    rig.ask(A, EX);
    rig.master_hears(A);
    rig.replace_master();
    rig.ask(B, EX);
    rig.node_hears(B);
    rig.master_hears(B);
    rig.node_hears(A);
    rig.master_hears(A);
    rig.node_hears(B);
    assert_eq!(rig.holders(B), [EX]);
    assert!(rig.step_down(0, A), "the dead master's grant arrives at last");
    assert_eq!(rig.mode(A), UN);
    rig.finish();
}

#[test]
fn recovery_interrupted() {
    let mut rig = Rig::new(3);
    rig.hold(A, EX);
    rig.ask(B, EX);
    rig.replace_master();
    rig.node_hears(A); // Its report goes to a master that is about to die too.
    rig.replace_master();
    for node in [B, C] {
        rig.node_hears(node);
        rig.master_hears(node);
        rig.node_hears(node);
    }
    assert_eq!(rig.master().shards()[0].awaited, [incarnation(A)]);
    rig.declare(A, Life::Condemned);
    rig.pass(seconds(20));
    assert_eq!(rig.holders(B), [], "nobody knows what A held");
    rig.declare(A, Life::Gone);
    rig.run();
    assert_eq!(rig.holders(B), [EX]);
    rig.finish();
}

#[test]
fn paused_writer() {
    let mut rig = Rig::new(3);
    rig.hold(A, EX);
    rig.declare(A, Life::Condemned);
    rig.ask(B, EX);
    rig.cache(C, page(1), EX); // What it did not hold does not wait.
    rig.unhold(A);
    rig.on_node(A, |node| node.release(LOCK));
    rig.run();
    rig.pass(seconds(20));
    assert_eq!((rig.holders(B), &rig.blamed), (vec![], &vec![]), "only the replay frees it");
    rig.declare(A, Life::Gone);
    rig.run();
    assert_eq!(rig.holders(B), [EX]);
    rig.finish();
}

#[test]
fn a_cancel_in_flight_is_not_revived() {
    let mut rig = Rig::new(2);
    rig.hold(A, EX);
    rig.ask(B, EX);
    rig.deliver_all();
    rig.give_up(B);
    rig.replace_master();
    rig.finish();
    assert_eq!(rig.master().counters().requests, 0);
}

#[test]
fn a_deposed_master_that_keeps_granting_does_no_harm() {
    let mut rig = Rig::new(2);
    rig.appoint_master(MasterSettings::default());
    rig.learn_view(1);
    rig.node_hears(A);
    rig.ask(A, EX);
    rig.master_hears(A);
    rig.ask(B, EX);
    assert!(rig.step_up(0, B) && rig.step_down(0, B));
    rig.run();
    assert_eq!((rig.holders(A), rig.holders(B)), (vec![], vec![EX]));
    rig.finish();
}

#[test]
fn a_reset_loses_a_grant_a_release_and_a_callback() {
    let mut rig = Rig::new(2);
    rig.cache(A, page(1), EX);
    rig.cache(A, page(2), EX);
    rig.cache(A, LOCK, SH);
    rig.ask(A, EX);
    rig.master_hears(A);
    rig.give_up(A);
    rig.on_node(A, |node| node.release(page(1)));
    rig.on_node(A, |node| node.finish_demote(page(1)));
    rig.request(B, page(2), rig.waiting_for(EX));
    rig.master_hears(B);
    rig.reset(A);
    rig.finish();
    assert_eq!(rig.mode(A), SH);
}

#[test]
fn a_report_from_an_older_connection_frees_nothing() {
    let mut rig = Rig::new(2);
    rig.reset(A);
    rig.node_hears(A);
    let empty_report = rig.wires[&(0, A)].up[0].clone();
    rig.reset(A);
    rig.hold(A, EX);
    rig.reset(A);
    rig.on_master(0, |master, now| master.handle(incarnation(A), empty_report, now));
    rig.ask(B, EX);
    rig.run();
    assert_eq!(rig.holders(B), []);
    rig.finish();
}

#[test]
fn a_report_counts_only_when_its_last_batch_is_in() {
    let mut rig = Rig::new(1);
    rig.on_node(A, |node| {
        let request = Request::new(SH, Wait::Try);
        (0..=REPORT_BATCH as u64).for_each(|index| node.acquire(page(index), request));
    });
    rig.finish();
    rig.replace_master();
    rig.node_hears(A);
    assert!(rig.step_up(1, A));
    assert_eq!(rig.master().shards()[0].awaited, [incarnation(A)]);
    rig.finish();
}

#[test]
fn a_tenure_survives_remastering_and_is_never_repeated() {
    let mut rig = Rig::new(2);
    rig.cache(A, LOCK, EX);
    let first = rig.nodes[A].client.tenure(LOCK).unwrap();
    rig.replace_master();
    rig.node_hears(B);
    rig.request(B, LOCK, Request::new(EX, Wait::Try));
    rig.master_hears(B); // A try waits out the rebuild: its answer must be true.
    rig.run();
    assert_eq!(rig.errors(B), [LockError::WouldBlock { holder: Some((incarnation(A), first)) }]);
    assert_eq!(rig.mode(A), EX, "a try calls nobody back");
    rig.on_node(A, |node| node.release(LOCK));
    rig.run();
    rig.cache(A, LOCK, EX);
    assert!(rig.nodes[A].client.tenure(LOCK).unwrap() > first);
}

#[test]
fn impossible_reports_are_blamed_or_ignored() {
    let mut rig = Rig::new(2);
    rig.cache(A, LOCK, EX);
    for (mode, blames) in [(UN, 0), (SH, 1)] {
        rig.reset(B);
        let ToClient::Invite { sessions } = &rig.wires[&(0, B)].down[0] else { panic!() };
        let (shard, session) = sessions[0];
        let glocks = vec![Held { lock: LOCK, mode, tenure: RequestId(1) }];
        let batch = Box::new(Report { glocks, records: Vec::new() });
        let report = ToMaster::Report { session, shard, batch, last: true };
        rig.on_master(0, |master, now| master.handle(incarnation(B), report, now));
        assert_eq!(rig.blamed, vec![(B, Fault::ConflictingReport(LOCK)); blames]);
    }
    rig.check_at_rest();
}

#[test]
fn a_deadline_holds_though_no_master_ever_answers() {
    let mut rig = Rig::new(1);
    rig.on_node(A, |node| node.client = Client::new(ClientSettings::default()));
    rig.ask(A, EX);
    rig.request(A, page(1), Request::new(EX, Wait::Try));
    rig.pass(seconds(25));
    assert_eq!(rig.errors(A), [LockError::TimedOut; 2]);
    rig.ask(A, EX);
    assert_eq!(rig.errors(A).len(), 3, "at once");
    rig.reset(A);
    rig.run();
    rig.hold(A, EX);
}

#[test]
fn a_dead_masters_callback_starts_no_demote_under_its_successors_grant() {
    let mut rig = Rig::new(2);
    rig.cache(A, LOCK, SH);
    rig.ask(B, EX);
    rig.master_hears(B);
    rig.give_up(B);
    rig.ask(A, EX);
    rig.replace_master();
    for node in [A, B] {
        rig.node_hears(node);
        rig.master_hears(node);
    }
    assert!(rig.step_down(0, A));
    rig.node_hears(A);
    assert_eq!(rig.holders(A), [EX]);
    rig.finish();
}
