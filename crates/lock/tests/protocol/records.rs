//! `fcntl` and `flock` locks.

use glockworks_lock::MasterSettings;
use glockworks_lock::records::RecordMode::{Read, Write};
use glockworks_lock::records::{
    Conflict, Family, MAX_KEEPS, Operation, Owner, Range, RecordError, RecordMode, RecordResult,
    Target, Waiting,
};
use proptest::prelude::*;

use crate::rig::*;

pub const FCNTL: Target = Target { file: LOCK.object, family: Family::Fcntl };
const FLOCK: Target = Target { file: LOCK.object, family: Family::Flock };
pub const OWNER: Owner = Owner { id: 1, pid: 100 };
pub const UNLOCK_ALL: Operation = Operation::Unlock { range: Range::WHOLE };

pub const fn bytes(first: u64, last: u64) -> Range {
    Range { first, last }
}

pub const fn set(mode: RecordMode, range: Range) -> Operation {
    Operation::Set { mode, range, wait: Waiting::No, user: 0 }
}

pub const fn wait(mode: RecordMode, range: Range) -> Operation {
    Operation::Set { mode, range, wait: Waiting::AsProcess, user: 0 }
}

impl Rig {
    fn start(&mut self, node: usize, operation: Operation) {
        self.on_node(node, |node| node.record(FCNTL, OWNER, operation));
    }

    /// `None` if the call is still waiting.
    fn call_on(&mut self, node: usize, target: Target, call: Operation) -> Option<RecordResult> {
        self.on_node(node, |node| node.record(target, OWNER, call));
        self.outcome(node)
    }

    fn call(&mut self, node: usize, operation: Operation) -> Option<RecordResult> {
        self.call_on(node, FCNTL, operation)
    }

    fn outcome(&mut self, node: usize) -> Option<RecordResult> {
        self.run();
        let mut outcome = None;
        self.on_node(node, |node| outcome = node.record_results.drain(..).next_back());
        outcome
    }
}

const DONE: Option<RecordResult> = Some(Ok(None));

#[test]
fn a_test_names_the_merged_range_and_its_process() {
    let mut rig = Rig::new(2);
    rig.call(A, set(Write, bytes(0, 9)));
    rig.call(A, set(Write, bytes(10, 29)));
    rig.call(A, Operation::Unlock { range: bytes(20, 24) });
    let conflict = Conflict { member: incarnation(A), pid: 100, mode: Write, range: bytes(0, 19) };
    let test = |range| Operation::Test { mode: Read, range };
    assert_eq!(rig.call(B, test(bytes(15, 15))), Some(Ok(Some(conflict))));
    assert_eq!(rig.call(B, test(bytes(20, 24))), DONE);
    assert_eq!(rig.call_on(B, FLOCK, set(Write, Range::WHOLE)), DONE, "another family");
    rig.finish();
}

#[test]
fn closing_a_file_that_was_never_locked_costs_no_message() {
    let mut rig = Rig::new(1);
    rig.start(A, UNLOCK_ALL);
    assert!(rig.wires.is_empty() && rig.nodes[A].record_calls.is_empty());
}

#[test]
fn a_wait_has_no_deadline_and_outlives_its_master() {
    let mut rig = Rig::new(2);
    rig.call(A, set(Write, Range::WHOLE));
    assert_eq!(rig.call(B, wait(Read, bytes(5, 5))), None);
    rig.pass(seconds(100));
    rig.replace_master();
    assert_eq!(rig.outcome(B), None);
    assert_eq!(rig.call(A, set(Read, bytes(0, 9))), DONE);
    assert_eq!((rig.outcome(B), &rig.blamed), (DONE, &vec![]));
    rig.finish();
}

#[test]
fn a_call_that_no_master_answers_times_out_and_leaves_nothing_behind() {
    for call in [set(Write, Range::WHOLE), wait(Write, Range::WHOLE)] {
        let mut rig = Rig::new(1);
        rig.start(A, call);
        rig.jump(seconds(25));
        assert_eq!(rig.outcome(A), Some(Err(RecordError::TimedOut)));
        assert_eq!(rig.master().record_holdings().count(), 0);
    }
}

#[test]
fn an_interrupt_that_crosses_the_grant_undoes_it() {
    let mut rig = Rig::new(2);
    rig.call(A, set(Read, bytes(0, 4)));
    rig.start(A, wait(Write, bytes(0, 9)));
    rig.master_hears(A);
    rig.on_node(A, |node| node.client.interrupt_record(node.record_calls[0].0));
    assert_eq!(rig.outcome(A), Some(Err(RecordError::Interrupted)));
    assert_eq!(rig.call(B, set(Read, bytes(0, 9))), DONE);
    assert_eq!(rig.call(B, set(Write, bytes(4, 4))), Some(Err(RecordError::WouldBlock)));
    rig.finish();
}

#[test]
fn an_unlock_by_another_thread_crosses_the_grant() {
    let mut rig = Rig::new(2);
    rig.call(A, set(Write, bytes(0, 0)));
    rig.start(A, wait(Write, bytes(0, 9)));
    rig.master_hears(A);
    rig.start(A, UNLOCK_ALL);
    rig.master_hears(A);
    rig.start(B, set(Write, bytes(5, 5)));
    rig.master_hears(B);
    assert_eq!(rig.outcome(B), DONE);
    assert_eq!(rig.nodes[A].record_calls.len(), 1, "A's grant was void, so it waits again");
    rig.call(B, UNLOCK_ALL);
    rig.finish();
}

#[test]
fn a_cycle_of_waits_is_refused() {
    let mut rig = Rig::new(3);
    for node in [A, B, C] {
        rig.call(node, set(Write, bytes(node as u64, node as u64)));
    }
    assert_eq!(rig.call(A, wait(Write, bytes(1, 1))), None);
    assert_eq!(rig.call(B, wait(Write, bytes(2, 2))), None);
    assert_eq!(rig.call(C, wait(Write, bytes(0, 0))), Some(Err(RecordError::Deadlock)));
}

#[test]
fn a_cycle_over_several_files_is_refused_until_one_of_its_waits_has_ended() {
    let (mut rig, file) = (Rig::new(3), |node| Target { file: 100 + node as u64, ..FCNTL });
    for node in [A, B, C] {
        assert_eq!(rig.call_on(node, file(node), set(Write, Range::WHOLE)), DONE);
    }
    let all = wait(Write, Range::WHOLE);
    assert_eq!([rig.call_on(A, file(B), all), rig.call_on(B, file(C), all)], [None; 2]);
    assert_eq!(rig.call_on(C, file(A), all), Some(Err(RecordError::Deadlock)));
    for (ticket, _) in rig.nodes[B].record_calls.clone() {
        rig.on_node(B, |node| node.client.interrupt_record(ticket));
    }
    rig.outcome(B);
    assert_eq!(rig.call_on(C, file(A), all), None);
}

#[test]
fn a_cycle_with_a_description_in_it_is_no_deadlock() {
    use Waiting::{AsDescription, AsProcess};
    for waits in [[AsDescription, AsProcess], [AsProcess, AsDescription]] {
        let mut rig = Rig::new(2);
        rig.call(A, set(Write, bytes(0, 0)));
        rig.call(B, set(Write, bytes(1, 1)));
        for (node, wait) in [A, B].into_iter().zip(waits) {
            let both = Operation::Set { mode: Write, range: bytes(0, 1), wait, user: 0 };
            assert_eq!(rig.call(node, both), None);
        }
    }
}

#[test]
fn two_flock_upgrades_do_not_deadlock() {
    let mut rig = Rig::new(2);
    rig.call_on(A, FLOCK, set(Read, Range::WHOLE));
    rig.call_on(B, FLOCK, set(Read, Range::WHOLE));
    assert_eq!(rig.call_on(A, FLOCK, wait(Write, Range::WHOLE)), None);
    assert_eq!(rig.call_on(B, FLOCK, wait(Write, Range::WHOLE)), None);
    assert_eq!(rig.outcome(A), DONE);
}

#[test]
fn a_dead_nodes_locks_are_freed_by_its_replay() {
    let mut rig = Rig::new(2);
    rig.call(A, set(Write, Range::WHOLE));
    rig.declare(A, Life::Condemned);
    assert_eq!(rig.call(B, wait(Write, Range::WHOLE)), None);
    rig.declare(A, Life::Gone);
    assert_eq!(rig.outcome(B), DONE);
    rig.finish();
}

const TOO_MANY: Option<RecordResult> = Some(Err(RecordError::TooMany));

/// Frees the third byte of each piece.
fn split(piece: usize) -> Operation {
    Operation::Unlock { range: bytes(3 * piece as u64 + 2, 3 * piece as u64 + 2) }
}

#[test]
fn unlocks_cannot_split_a_lock_without_end() {
    let mut rig = Rig::new(1);
    rig.call(A, set(Read, Range::WHOLE));
    let splits = (0..300_000).take_while(|&piece| rig.call(A, split(piece)) == DONE).count();
    assert!((250_000..300_000).contains(&splits), "{splits}");
    assert_eq!(rig.call(A, split(splits)), TOO_MANY);
    assert_eq!(rig.master().record_holdings().count(), splits + 1, "a refusal changes nothing");
    assert_eq!(rig.call(A, Operation::Unlock { range: bytes(0, 0) }), DONE, "this only shortens");
    assert_eq!(rig.call(A, UNLOCK_ALL), DONE);
    rig.finish();
}

/// A master takes no message with more than `MAX_KEEPS` segments.
#[test]
fn an_interrupt_undoes_a_grant_over_many_ranges_in_steps() {
    for replaces_master in [false, true] {
        let mut rig = Rig::new(2);
        rig.call(A, set(Read, Range::WHOLE));
        (0..3 * MAX_KEEPS).for_each(|piece| assert_eq!(rig.call(A, split(piece)), DONE));
        rig.start(A, wait(Write, Range::WHOLE));
        rig.master_hears(A);
        rig.on_node(A, |node| node.client.interrupt_record(node.record_calls[0].0));
        rig.master_hears(A);
        if replaces_master {
            rig.replace_master();
        }
        assert_eq!(rig.outcome(A), Some(Err(RecordError::Interrupted)));
        let on_record: Vec<_> = rig.master().record_holdings().map(|(_, held)| held).collect();
        assert!(on_record == rig.nodes[A].client.held_records().collect::<Vec<_>>());
        assert_eq!(rig.call(B, set(Read, Range::WHOLE)), DONE);
        rig.finish();
    }
}

#[test]
fn interrupted_waits_do_not_pile_up_while_the_master_is_silent() {
    let mut rig = Rig::new(1);
    let mut wait_briefly = || {
        rig.start(A, wait(Write, Range::WHOLE));
        if let Some(&(ticket, _)) = rig.nodes[A].record_calls.first() {
            rig.on_node(A, |node| node.client.interrupt_record(ticket));
        }
        rig.nodes[A].record_results.last().copied()
    };
    assert!((0..200_000).any(|_| wait_briefly() == TOO_MANY));
    rig.run();
    assert_eq!(rig.call(A, set(Write, Range::WHOLE)), DONE);
    rig.finish();
}

#[test]
fn a_user_who_has_spent_their_allowance_takes_nothing_from_others() {
    let mut rig = Rig::new(1);
    let lock = |rig: &mut Rig, id, user| {
        let operation = Operation::Set { mode: Read, range: Range::WHOLE, wait: Waiting::No, user };
        rig.on_node(A, |node| node.record(FCNTL, Owner { id, pid: 100 }, operation));
        rig.outcome(A)
    };
    let refused = (2..100_000).find(|&id| lock(&mut rig, id, 1000) != DONE).unwrap();
    assert!(refused > 80_000);
    assert_eq!(lock(&mut rig, refused, 1000), TOO_MANY);
    assert_eq!(lock(&mut rig, refused, 1001), DONE);
    rig.on_node(A, |node| node.record(FCNTL, Owner { id: 2, pid: 100 }, UNLOCK_ALL));
    rig.run();
    assert_eq!(lock(&mut rig, 2, 1000), DONE);
}

const SMALL_BUDGET: usize = 12_000;

fn rig_with_a_small_master(nodes: usize) -> Rig {
    Rig::with(nodes, Default::default(), small_master())
}

fn small_master() -> MasterSettings {
    MasterSettings { max_locks: SMALL_BUDGET, ..MasterSettings::default() }
}

/// Takes a read lock for a new owner.
fn lock_as(rig: &mut Rig, node: usize, id: u64, user: u32) -> Option<RecordResult> {
    let operation = Operation::Set { mode: Read, range: Range::WHOLE, wait: Waiting::No, user };
    rig.on_node(node, |node| node.record(FCNTL, Owner { id, pid: 100 }, operation));
    rig.outcome(node)
}

#[test]
fn a_user_has_one_share_of_a_master_for_all_nodes_and_keeps_it_through_a_rebuild() {
    let mut rig = rig_with_a_small_master(3);
    let refused = (2..1000).find(|&id| lock_as(&mut rig, id as usize % 2, id, 1000) != DONE);
    assert!(refused.is_some_and(|id| id > 200), "{refused:?}");
    assert_eq!(lock_as(&mut rig, C, 1, 1000), TOO_MANY);
    assert_eq!(lock_as(&mut rig, C, 1, 1001), DONE);

    rig.crash_master(rig.current());
    rig.appoint_master(small_master());
    rig.learn_view(rig.current());
    rig.run();
    assert_eq!(lock_as(&mut rig, C, 2, 1000), TOO_MANY);
    rig.declare(A, Life::Gone);
    rig.run();
    assert_eq!(lock_as(&mut rig, C, 2, 1000), DONE, "a dead node's locks are paid back");
}

#[test]
fn a_full_master_has_room_for_programs_to_run_but_not_without_end() {
    let mut rig = rig_with_a_small_master(1);
    let mut ids = 2..;
    let mut fill = |rig: &mut Rig, family, mode| {
        let mut granted = 0;
        for user in 1000..1030 {
            for id in ids.by_ref().take(1000) {
                let operation =
                    Operation::Set { mode, range: bytes(id, id), wait: Waiting::No, user };
                let target = Target { family, ..FCNTL };
                rig.on_node(A, |node| node.record(target, Owner { id, pid: 100 }, operation));
                match rig.outcome(A) {
                    DONE => granted += 1,
                    TOO_MANY => break,
                    other => panic!("{other:?}"),
                }
            }
        }
        granted
    };
    // A lock of one range with an owner of its own costs 9.
    let locks = fill(&mut rig, Family::Fcntl, Read);
    assert_eq!(locks, (SMALL_BUDGET / 3 * 2).div_ceil(9));
    assert_eq!(fill(&mut rig, Family::Execution, Write), 0);
    let programs = fill(&mut rig, Family::Execution, Read);
    assert!(programs > 300 && 9 * (locks + programs) < SMALL_BUDGET, "{programs}");
}

#[test]
fn splits_that_are_all_asked_for_at_once_stay_within_the_share() {
    for downgrades in [false, true] {
        let mut rig = rig_with_a_small_master(1);
        rig.call(A, set(Write, Range::WHOLE));
        for piece in 0..3000 {
            let range = bytes(2 * piece + 1, 2 * piece + 1);
            rig.start(A, if downgrades { set(Read, range) } else { Operation::Unlock { range } });
        }
        rig.outcome(A);
        let ranges = rig.master().record_holdings().count();
        assert!((400..=SMALL_BUDGET / 12 + 2).contains(&ranges), "{ranges}");
        assert_eq!(rig.call(A, UNLOCK_ALL), DONE);
        assert_eq!(rig.call(A, set(Write, Range::WHOLE)), DONE);
        rig.finish();
    }
}

#[test]
fn waiters_come_out_of_their_users_share_until_they_leave() {
    let mut rig = rig_with_a_small_master(2);
    rig.call(A, Operation::Set { mode: Write, range: Range::WHOLE, wait: Waiting::No, user: 1000 });
    for _ in 0..2 {
        for id in 2..1000 {
            let owner = Owner { id, pid: 100 };
            rig.on_node(B, |node| node.record(FCNTL, owner, wait(Read, Range::WHOLE)));
        }
        assert_eq!(rig.outcome(B), TOO_MANY);
        let waiting = Vec::from_iter(rig.nodes[B].record_calls.iter().map(|call| call.0));
        assert!((150..200).contains(&waiting.len()), "{}", waiting.len());
        for ticket in waiting {
            rig.on_node(B, |node| node.client.interrupt_record(ticket));
        }
        rig.outcome(B);
    }
}

#[test]
fn many_user_ids_leave_each_other_a_few_locks_and_cannot_take_the_whole_master() {
    let (mut rig, mut owners) = (rig_with_a_small_master(1), 2..);
    let mut fill = |user| {
        (0..1000).take_while(|_| lock_as(&mut rig, A, owners.next().unwrap(), user) == DONE).count()
    };
    let locks = Vec::from_iter((1000..1020).map(&mut fill));
    assert!(locks[..2].iter().all(|&count| count > 200), "{locks:?}");
    assert!(locks[3..12].iter().all(|count| (20..25).contains(count)), "{locks:?}");
    assert_eq!(locks.last(), Some(&0));
}

#[test]
fn a_crowd_is_served_once_for_a_burst_of_unlocks_and_nobody_who_waits_passes_it() {
    let mut rig = Rig::new(2);
    assert_eq!(rig.call(A, set(Write, Range::WHOLE)), DONE);
    for id in 2..1002 {
        rig.on_node(B, |node| node.record(FCNTL, Owner { id, pid: 100 }, wait(Read, bytes(0, 9))));
    }
    rig.deliver_all();
    rig.start(A, UNLOCK_ALL);
    rig.deliver_all();
    rig.start(A, wait(Write, Range::WHOLE));
    rig.deliver_all();
    assert_eq!(rig.nodes[B].record_results.len(), 0);
    let delay = rig.master().next_timeout().unwrap() - rig.now;
    assert!(delay.as_millis() <= 1);
    rig.jump(delay);
    rig.deliver_all();
    assert_eq!(rig.nodes[B].record_results, [Ok(None); 1000]);
    assert_eq!(rig.nodes[A].record_calls.len(), 1);
}

proptest! {
    /// The reference keeps a mode for each byte, so it has no splitting or merging to get wrong.
    #[test]
    fn ranges_behave_like_a_table_of_bytes(
        steps in prop::collection::vec((0..3usize, 0..3usize, 0..12u64, 0..6u64, 0..8), 1..60),
    ) {
        let mut rig = Rig::new(3);
        let mut table = [[None; 18]; 3];
        for (node, kind, first, extra, fault) in steps {
            let (mode, range) = ([None, Some(Read), Some(Write)][kind], bytes(first, first + extra));
            let span = first as usize..=range.last as usize;
            let clash = |theirs: &Option<RecordMode>| {
                mode.zip(*theirs).is_some_and(|modes| modes != (Read, Read))
            };
            let blocked =
                (0..3).any(|other| other != node && table[other][span.clone()].iter().any(clash));
            rig.start(node, mode.map_or(Operation::Unlock { range }, |mode| set(mode, range)));
            rig.master_hears(node);
            match fault {
                0 => rig.replace_master(),
                1 => rig.reset(node),
                _ => {}
            }
            let expected = if blocked { Some(Err(RecordError::WouldBlock)) } else { DONE };
            prop_assert_eq!(rig.outcome(node), expected);
            if !blocked {
                table[node][span].fill(mode);
            }
            let mut held = [None; 18];
            for record in rig.nodes[node].client.held_records() {
                held[record.range.first as usize..=record.range.last as usize].fill(Some(record.mode));
            }
            prop_assert_eq!(held, table[node]);
            rig.check_at_rest();
        }
    }
}
