//! Objects with one writer: file contents, sizes, attributes and names.
//!
//! The writes to one object form a sequence. A read must return one that is no older than any that
//! was firm, or seen by another node, when the read began. And once a read has shown that a write
//! was lost, that write must never appear: it would be a fenced node's late write or old cache.

use std::collections::BTreeMap;

use super::durability::{Change, Changes, Floor};
use super::{Promise, Verdict};
use crate::load::layout::ANCHORS;
use crate::record::{Call, Object, Record, Reply, Request};

struct Sighting<'a> {
    call: &'a Call,
    least: u64,
    greatest: u64,
}

pub fn judge(record: &Record, changes: &Changes, verdict: &mut Verdict) {
    let mut sightings: BTreeMap<Object, Vec<Sighting>> = BTreeMap::new();
    for call in &record.calls {
        let mut see = |object, least, greatest| {
            sightings.entry(object).or_default().push(Sighting { call, least, greatest });
        };
        match (call.request, &call.reply) {
            (_, Reply::Garbled(_)) => verdict.blame(Promise::Freshness, "garbled data", &[call]),
            (Request::Read(Object::Counter(_) | Object::Claim(_), _), _) => {}
            (Request::Read(object, _), &Reply::Values(least, greatest)) => {
                see(object, least, greatest);
            }
            (Request::Reread(_, value), reply @ Reply::Values(..)) => {
                verdict.count("reads of replaced files");
                if *reply != Reply::value(value) {
                    verdict.blame(Promise::Freshness, "a replaced, open file changed", &[call]);
                }
            }
            (Request::List, Reply::Listing { flags, anchors, distinct_anchors }) => {
                verdict.count("listings");
                if (*anchors, *distinct_anchors) != (ANCHORS, ANCHORS) {
                    let text = format!("a listing must show each of {ANCHORS} anchors once");
                    verdict.blame(Promise::Freshness, text, &[call]);
                }
                for node in 0..record.header.nodes {
                    let present = flags.contains(&node).into();
                    see(Object::Flag(node), present, present);
                }
            }
            _ => {}
        }
    }
    for (object, sightings) in sightings {
        let mut history = History::new(object, changes.get(&object).map_or(&[], |list| list));
        for sighting in sightings {
            verdict.count("reads");
            history.check(&sighting, verdict);
        }
    }
}

/// State 0 is the initial value, and state `n` follows the `n`th write.
struct History<'a> {
    object: Object,
    writes: &'a [Change<'a>],
    floor: Floor<usize>,
    /// For each state that was lost, the read that showed it first.
    lost: BTreeMap<usize, &'a Call>,
}

impl<'a> History<'a> {
    fn new(object: Object, writes: &'a [Change<'a>]) -> Self {
        let mut floor = Floor::new(0);
        for (state, write) in (1..).zip(writes) {
            write.firm_from.inspect(|&at| floor.raise_from(at, state));
        }
        Self { object, writes, floor, lost: BTreeMap::new() }
    }

    fn write(&self, state: usize) -> Option<&'a Call> {
        Some(self.writes[state.checked_sub(1)?].call)
    }

    fn value(&self, state: usize) -> u64 {
        match self.write(state).map(|call| call.request) {
            Some(Request::Write(_, value)) => value,
            _ => self.object.initial_value(),
        }
    }

    fn check(&mut self, sighting: &Sighting<'a>, verdict: &mut Verdict) {
        let (object, read) = (self.object, sighting.call);
        let floor = self.floor.at(read.span.from);
        let ceiling = self.writes.partition_point(|write| write.call.span.from <= read.span.to);
        let loss = |state| self.lost.get(&state).filter(|shown| shown.span.to < read.span.from);
        let states_of = |value| -> Vec<usize> {
            (floor..=ceiling).filter(|&state| self.value(state) == value).collect()
        };

        let mut possible = [states_of(sighting.least), states_of(sighting.greatest)];
        for (states, value) in possible.iter_mut().zip([sighting.least, sighting.greatest]) {
            let Some(&last) = states.last() else {
                let older = (0..floor).any(|state| self.value(state) == value);
                let what = if older { "stale or lost" } else { "never written" };
                let text = format!("{object:?} is {what}: expected {} or later", self.value(floor));
                let evidence: Vec<_> = [read].into_iter().chain(self.write(floor)).collect();
                return verdict.blame(Promise::Freshness, text, &evidence);
            };
            states.retain(|&state| loss(state).is_none());
            if let (true, Some(&shown)) = (states.is_empty(), loss(last)) {
                let text = format!("a write to {object:?} was seen after it had been missed");
                let evidence: Vec<_> = [read, shown].into_iter().chain(self.write(last)).collect();
                return verdict.blame(Promise::Fencing, text, &evidence);
            }
        }

        let (oldest, newest) = (possible[0][0], possible[1][possible[1].len() - 1]);
        if self.write(oldest).is_some_and(|write| write.node != read.node) {
            self.floor.raise_from(read.span.to, oldest);
        }
        for state in newest + 1..=ceiling {
            let write = self.writes[state - 1].call;
            if write.reply == Reply::Done && write.span.to < read.span.from {
                self.lost.entry(state).or_insert(read);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::story::Story;
    use crate::record::Via;

    const PAGES: Object = Object::Pages(0);

    fn written() -> Story {
        Story::new().done(0, 1.0, Request::Write(PAGES, 5))
    }

    impl Story {
        fn sees(self, node: u16, at: f64, via: Via, value: u64) -> Self {
            self.call(node, at, Request::Read(PAGES, via), Reply::value(value))
        }
    }

    #[test]
    fn a_read_after_a_write_must_see_it() {
        written().sees(1, 2.0, Via::Name, 5).passes();
        written().sees(1, 2.0, Via::Name, 0).breaks(Promise::Freshness);
    }

    #[test]
    fn a_read_during_a_write_may_see_either() {
        written().sees(1, 1.001, Via::Name, 0).sees(2, 1.002, Via::Name, 5).passes();
    }

    #[test]
    fn half_a_write_is_stale() {
        let torn = Reply::Values(0, 5);
        written().call(1, 2.0, Request::Read(PAGES, Via::Name), torn).breaks(Promise::Freshness);
    }

    #[test]
    fn values_from_nowhere_and_garbled_bytes_are_rejected() {
        written().sees(1, 2.0, Via::Name, 6).breaks(Promise::Freshness);
        written().sees(1, 0.5, Via::Name, 5).breaks(Promise::Freshness);
        let garbled = Reply::Garbled(String::new());
        written().call(1, 2.0, Request::Read(PAGES, Via::Name), garbled).breaks(Promise::Freshness);
    }

    #[test]
    fn a_crash_may_lose_only_what_is_recent_unsynced_and_unseen() {
        let crash = |story: Story, at| story.crash(0, at).sees(1, 30.0, Via::Name, 0);
        crash(written(), 3.0).passes();
        crash(written(), 20.0).breaks(Promise::Freshness);
        crash(written().done(0, 2.0, Request::Sync(PAGES)), 3.0).breaks(Promise::Freshness);
        crash(written().sees(2, 2.0, Via::Name, 5), 3.0).breaks(Promise::Freshness);
        written().crash(2, 3.0).sees(1, 30.0, Via::Name, 0).breaks(Promise::Freshness);
    }

    #[test]
    fn an_outage_excuses_a_loss_only_if_the_writer_was_fenced() {
        let lost = || written().join(0, 0.0).outage(2.0, 9.0).sees(1, 30.0, Via::Name, 0);
        lost().fence(0, 10.0).passes();
        lost().breaks(Promise::Freshness);
    }

    #[test]
    fn a_lost_write_must_not_land_later() {
        let lost = written().crash(0, 2.0).sees(1, 4.0, Via::Name, 0);
        lost.sees(2, 5.0, Via::Name, 5).breaks(Promise::Fencing);
    }

    #[test]
    fn nothing_may_be_stale_after_a_freeze() {
        let thawed = || written().freeze(1, 0.5, 10.0);
        thawed().sees(1, 10.5, Via::Mapping, 0).breaks(Promise::Freshness);
        thawed().sees(1, 11.5, Via::Mapping, 0).breaks(Promise::Freshness);
        thawed().sees(1, 10.5, Via::Handle, 0).breaks(Promise::Freshness);
        thawed().sees(2, 10.5, Via::Mapping, 0).breaks(Promise::Freshness);
    }

    #[test]
    fn a_listing_must_be_fresh_and_complete() {
        let listed = |flags, anchors, distinct_anchors| {
            let story = Story::new().done(0, 1.0, Request::Write(Object::Flag(0), 1));
            story.call(1, 2.0, Request::List, Reply::Listing { flags, anchors, distinct_anchors })
        };
        listed(vec![0], ANCHORS, ANCHORS).passes();
        listed(vec![], ANCHORS, ANCHORS).breaks(Promise::Freshness);
        listed(vec![0], ANCHORS, ANCHORS - 1).breaks(Promise::Freshness);
    }

    #[test]
    fn an_open_file_outlives_its_replacement() {
        let reread = Request::Reread(Object::Replaced(0), 5);
        Story::new().call(1, 2.0, reread, Reply::value(6)).breaks(Promise::Freshness);
    }
}
