//! Three nodes append in every order of events. Any of them may die, and any answer be lost, at each step.

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use super::*;

const NODES: usize = 3;

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Sender {
    is_dead: bool,
    kept: Kept,
    /// With its offset, and the ticket of its call.
    answer: Option<(u64, Option<Tail>, u64)>,
    notice: Option<(u64, u64)>,
    /// Where its program was told that its one append is.
    placed: Option<u64>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Host {
    node: usize,
    /// Each append is one byte, which is its node's number, and so serves as its receipt.
    file: Vec<u8>,
    uncommitted: Uncommitted,
    /// `None` once it has collected.
    reports: Option<[Option<Tail>; NODES]>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct World {
    disk: Vec<u8>,
    senders: [Sender; NODES],
    host: Option<Host>,
    ignores_voids: bool,
}

type Event = fn(&mut World, usize) -> Option<()>;

impl World {
    const EVENTS: [Event; 8] = [
        Self::die,
        Self::become_host,
        Self::collect,
        Self::append,
        Self::take_answer,
        |world, node| world.senders[node].answer.take().map(drop),
        Self::commit,
        Self::take_notice,
    ];

    fn die(&mut self, node: usize) -> Option<()> {
        self.senders[node] = Sender { is_dead: true, ..Sender::default() };
        self.host.take_if(|host| host.node == node);
        Some(())
    }

    fn become_host(&mut self, node: usize) -> Option<()> {
        let mut uncommitted = Uncommitted::default();
        uncommitted.tail.series = node as u64 + 1;
        let host =
            Host { node, file: self.disk.clone(), uncommitted, reports: Some(Default::default()) };
        (self.host.is_none() && !self.senders[node].is_dead).then(|| self.host = Some(host))
    }

    fn collect(&mut self, node: usize) -> Option<()> {
        let host = self.host.as_mut()?;
        let reports = host.reports.as_mut()?;
        if reports[node].is_none() {
            reports[node] = Some(self.senders[node].kept.report());
            return Some(());
        }
        let all: Vec<Tail> = reports.iter().cloned().collect::<Option<_>>()?;
        let missing = Tail::missing(&all, host.file.len() as u64);
        host.file.extend(missing.iter().map(|piece| piece.data[0]));
        (self.disk, host.reports) = (host.file.clone(), None);
        Some(())
    }

    fn append(&mut self, node: usize) -> Option<()> {
        let host = self.host.as_mut().filter(|host| host.reports.is_none())?;
        let sender = Some(&mut self.senders[node])
            .filter(|it| !it.is_dead && it.placed.is_none() && it.answer.is_none())?;
        let (byte, caller) = (node as u8, Incarnation(node as u64));
        let receipt = host.file.iter().position(|&it| it == byte);
        let offset = receipt.unwrap_or(host.file.len()) as u64;
        host.file.extend(receipt.is_none().then_some(byte));
        let serial = Serial { slot: node as u32, sequence: 1 };
        let piece = Piece { offset, data: vec![byte].into(), caller, serial };
        host.uncommitted.record([piece], self.disk.len() as u64);
        if offset + 1 < host.file.len() as u64
            || !host.uncommitted.admit(offset + 1, self.disk.len() as u64, Duration::ZERO)
        {
            self.disk = host.file.clone();
        }
        let tail = host.uncommitted.lend(caller, offset + 1, self.disk.len() as u64);
        sender.answer = Some((offset, tail, sender.kept.ticket()));
        Some(())
    }

    fn take_answer(&mut self, node: usize) -> Option<()> {
        let sender = &mut self.senders[node];
        let (offset, tail, ticket) = sender.answer.take()?;
        let ticket = if self.ignores_voids { sender.kept.ticket() } else { ticket };
        sender.placed = tail.is_none_or(|tail| sender.kept.keep(tail, ticket)).then_some(offset);
        Some(())
    }

    fn commit(&mut self, node: usize) -> Option<()> {
        let host = self.host.as_mut().filter(|host| host.node == node)?;
        self.disk = host.file.clone();
        let Uncommitted { tail, greatest_end, keepers } = &mut host.uncommitted;
        for keeper in std::mem::take(keepers) {
            self.senders[keeper.0 as usize].notice = Some((tail.series, *greatest_end));
        }
        Some(())
    }

    fn take_notice(&mut self, node: usize) -> Option<()> {
        let (series, size) = self.senders[node].notice.take()?;
        self.senders[node].kept.hear(series, size);
        Some(())
    }

    fn check(&self) {
        for (node, sender) in self.senders.iter().enumerate() {
            let Some(offset) = sender.placed else { continue };
            let has_it = |file: &[u8]| file.get(offset as usize) == Some(&(node as u8));
            let serving = self.host.as_ref().filter(|host| host.reports.is_none());
            assert!(
                serving.is_none_or(|host| has_it(&host.file)),
                "an append is lost or has moved"
            );
            let is_kept = sender.kept.has_any_of(Incarnation(node as u64));
            assert!(is_kept || has_it(&self.disk), "an append is forgotten, but not durable");
        }
    }

    /// Returns the number of states.
    fn explore(self) -> usize {
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        let (mut seen, mut due) = (HashSet::from([hasher.hash_one(&self)]), vec![self]);
        while let Some(world) = due.pop() {
            world.check();
            for (event, node) in Self::EVENTS.iter().flat_map(|it| [it; NODES].into_iter().zip(0..))
            {
                let mut next = world.clone();
                if event(&mut next, node).is_some() && seen.insert(hasher.hash_one(&next)) {
                    due.push(next);
                }
            }
        }
        seen.len()
    }
}

#[test]
fn a_live_nodes_append_stays_where_it_was_answered_whoever_dies() {
    let states = World::default().explore();
    assert!(states > 10_000, "only {states} states were reached");
    println!("{states} states");
}

#[test]
#[should_panic(expected = "an append is lost or has moved")]
fn that_needs_a_report_to_void_the_answer_in_flight() {
    World { ignores_voids: true, ..World::default() }.explore();
}
