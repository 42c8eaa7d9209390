//! Short scripts for the rules in [`super::requests`].

use bytes::Bytes;
use glockworks_runtime::Instant;

use super::requests::{Action, Operation, Requests};
use crate::DiskError;
use crate::extents::Content;

const NOW: Instant = Instant::ORIGIN;
const MIB: u64 = 1 << 20;
const READ: Operation = Operation::Read { offset: 0, length: 512, on_rot: crate::OnRot::Fail };

fn change(offset: u64, length: u64, byte: u8, forced: bool) -> Operation {
    Operation::Change { offset, content: Content::Data(vec![byte; length as usize].into()), forced }
}

fn write(offset: u64, length: u64, byte: u8) -> Operation {
    change(offset, length, byte, false)
}

fn discard(offset: u64, length: u64) -> Operation {
    Operation::Change { offset, content: Content::Zeros(length), forced: false }
}

struct Script {
    requests: Requests<()>,
    /// Sent on this connection and not yet answered.
    wire: Vec<(u64, Operation)>,
    answers: Vec<Result<Bytes, DiskError>>,
}

impl Script {
    fn new() -> Self {
        let mut script = Self { requests: Requests::new(), wire: Vec::new(), answers: Vec::new() };
        script.reconnect();
        script
    }

    fn settle(&mut self) {
        while let Some(action) = self.requests.poll_action() {
            match action {
                Action::Send { cookie, operation } => self.wire.push((cookie, operation)),
                Action::Answer { result, .. } => self.answers.push(result),
            }
        }
    }

    fn submit(&mut self, operation: Operation) {
        self.requests.submit(operation, (), NOW);
        self.settle();
    }

    fn reply(&mut self, index: usize, result: Result<Bytes, DiskError>) {
        self.requests.handle_reply(self.wire.remove(index).0, result, NOW);
        self.settle();
    }

    fn acknowledge(&mut self, index: usize) {
        self.reply(index, Ok(Bytes::new()));
    }

    fn complete(&mut self, operation: Operation) {
        let index = self.wire.len();
        self.submit(operation);
        self.acknowledge(index);
    }

    fn reconnect(&mut self) {
        self.wire.clear();
        self.requests.handle_disconnected();
        self.requests.handle_connected(NOW);
        self.settle();
    }

    fn on_the_wire(&self) -> Vec<Operation> {
        self.wire.iter().map(|(_, operation)| operation.clone()).collect()
    }
}

#[test]
fn reads_and_flushes_wait_until_kept_writes_are_back() {
    let mut script = Script::new();
    script.complete(write(4096, 512, 1));
    script.submit(Operation::Flush);
    script.reconnect();
    script.submit(READ);
    assert_eq!(script.on_the_wire(), [write(4096, 512, 1)]);
    script.reconnect();
    assert_eq!(script.on_the_wire(), [write(4096, 512, 1)]);
    script.acknowledge(0);
    assert_eq!(script.on_the_wire(), [Operation::Flush, READ]);
}

#[test]
fn a_flush_releases_only_what_had_completed_when_it_was_sent() {
    let mut script = Script::new();
    script.complete(write(0, 512, 1));
    script.submit(write(512, 512, 2));
    script.submit(Operation::Flush);
    script.acknowledge(0);
    script.acknowledge(0);
    script.reconnect();
    assert_eq!(script.on_the_wire(), [write(512, 512, 2)]);
}

#[test]
fn forced_writes_and_discards_supersede_what_is_kept() {
    let mut script = Script::new();
    script.complete(write(0, 2048, 1));
    script.complete(change(512, 512, 2, true));
    script.complete(discard(1536, 1024));
    script.reconnect();
    assert_eq!(script.on_the_wire(), [write(0, 512, 1), write(1024, 512, 1), discard(1536, 1024)]);
}

#[test]
fn an_unanswered_forced_write_is_resent_after_the_write_that_it_overlaps() {
    let mut script = Script::new();
    script.complete(write(0, 1024, 1));
    script.submit(change(0, 512, 2, true));
    script.reconnect();
    assert_eq!(script.on_the_wire(), [write(0, 1024, 1)]);
    script.acknowledge(0);
    assert_eq!(script.on_the_wire(), [change(0, 512, 2, true)]);
}

#[test]
fn changes_of_one_sector_go_one_at_a_time_and_in_order() {
    let mut script = Script::new();
    let chain = [write(0, 1024, 1), write(512, 1024, 2), discard(1024, 512)];
    chain.iter().for_each(|operation| script.submit(operation.clone()));
    for operation in chain {
        assert_eq!(script.on_the_wire(), [operation]);
        script.acknowledge(0);
    }
}

#[test]
fn a_lease_write_overtakes_queued_bulk() {
    let mut script = Script::new();
    (1..=100).for_each(|at| script.submit(write(at * MIB, MIB, 1)));
    script.submit(change(0, 512, 2, true));
    for _ in 0..2 {
        assert!(script.wire.len() < 20 && script.on_the_wire().contains(&change(0, 512, 2, true)));
        script.reconnect();
    }
}

#[test]
fn so_does_one_that_first_had_to_wait_for_the_lease_write_before_it() {
    let mut script = Script::new();
    script.submit(change(0, 512, 1, true));
    (1..=100).for_each(|at| script.submit(write(at * MIB, MIB, 1)));
    script.submit(change(0, 512, 2, true));
    script.acknowledge(0);
    assert!(script.on_the_wire().contains(&change(0, 512, 2, true)));
}

#[test]
fn what_is_kept_is_bounded_even_if_flushes_stall() {
    let mut script = Script::new();
    (0..100).for_each(|at| script.complete(write(at * MIB, MIB, 1)));
    assert_eq!(script.on_the_wire(), [Operation::Flush]);
    script.reconnect();
    assert_eq!(script.wire.len(), 32);
}

#[test]
fn a_kept_write_that_cannot_be_resent_fails_all_that_follows() {
    let mut script = Script::new();
    script.complete(write(0, 512, 1));
    script.reconnect();
    script.submit(Operation::Flush);
    script.reply(0, Err(DiskError::NoSpace));
    script.submit(READ);
    assert_eq!(script.answers[1..], [Err(DiskError::NoSpace), Err(DiskError::NoSpace)]);
}

#[test]
fn steps_keep_their_turn_at_each_of_their_places_and_supersede_what_is_kept() {
    let sector = |offset| vec![(offset, Bytes::from(vec![9; 512]))];
    let steps = Operation::Steps(
        crate::Steps { first: sector(0), second: sector(4096), is_stream: false }.into(),
    );
    let mut script = Script::new();
    let chain = [write(4096, 1024, 1), steps, write(0, 512, 2)];
    chain.iter().for_each(|operation| script.submit(operation.clone()));
    for operation in chain {
        assert_eq!(script.on_the_wire(), [operation]);
        script.acknowledge(0);
    }
    script.reconnect();
    assert_eq!(script.on_the_wire(), [write(0, 512, 2), write(4608, 512, 1)]);
}
