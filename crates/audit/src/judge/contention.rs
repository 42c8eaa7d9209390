//! The marks that two holders at once would leave on counters, file locks and `O_EXCL` names, and
//! each node's share of a contended directory.

use std::collections::HashMap;

use super::durability::{Change, Changes, Floor};
use super::{Promise, Verdict};
use crate::record::{Call, Chore, Event, Object, Record, Reply, Request};
use crate::time::Span;

/// The least that a node may get done, as a part of the mean.
const FAIR_SHARE: f64 = 0.25;

pub fn judge(record: &Record, changes: &Changes, verdict: &mut Verdict) {
    let mut reads: HashMap<Object, Vec<&Call>> = HashMap::new();
    for call in &record.calls {
        if let Request::Read(object @ (Object::Counter(_) | Object::Claim(_)), _)
        | Request::Increment(object) = call.request
        {
            reads.entry(object).or_default().push(call);
        }
    }
    for (object, changes) in changes {
        let reads = reads.remove(object).unwrap_or_default();
        match object {
            Object::Counter(_) => judge_counter(changes, &reads, verdict),
            Object::Claim(_) => judge_claim(record, changes, &reads, verdict),
            _ => {}
        }
    }
    judge_holds(record, verdict);
    for (_, event) in &record.events {
        if let Event::Contended(span) = event {
            judge_shares(record, *span, verdict);
        }
    }
}

/// An increment returns the value that it found, so it is a read as well.
fn judge_counter(increments: &[Change], reads: &[&Call], verdict: &mut Verdict) {
    let mut floor = Floor::new(0);
    let mut finders = HashMap::new();
    for increment in increments {
        if let (Some(at), &Reply::Values(found, _)) = (increment.firm_from, &increment.call.reply) {
            verdict.count("increments");
            floor.raise_from(at, found + 1);
            if let Some(other) = finders.insert(found, increment.call) {
                let text = "two increments found the same value";
                verdict.blame(Promise::Exclusion, text, &[increment.call, other]);
            }
        }
    }
    for &read in reads {
        let Reply::Values(found, _) = read.reply else { continue };
        let least = floor.at(read.span.from);
        let begun = increments.partition_point(|other| other.call.span.from <= read.span.to);
        if found < least {
            let text = format!("a counter went back from {least}");
            verdict.blame(Promise::Freshness, text, &[read, finders[&(least - 1)]]);
        } else if found > begun as u64 {
            let text = format!("a counter is above its {begun} increments");
            verdict.blame(Promise::Freshness, text, &[read]);
        }
    }
}

fn judge_claim(record: &Record, tries: &[Change], reads: &[&Call], verdict: &mut Verdict) {
    verdict.count("races for a name");
    let won = |it: &&Change| it.call.reply == Reply::Won(true) && it.firm_from.is_some();
    let winners: Vec<_> = tries.iter().filter(won).map(|it| it.call).collect();
    if winners.len() > 1 {
        verdict.blame(Promise::Exclusion, "O_EXCL had several winners", &winners);
    }
    if tries.iter().all(|it| it.call.reply == Reply::Won(false)) {
        verdict.blame(Promise::Exclusion, "O_EXCL had no winner", &[tries[0].call]);
    }
    let saw_it = tries.iter().map(|it| it.call).filter(|call| call.reply == Reply::Won(false));
    let mut witnesses = saw_it.filter(|call| !record.may_have_lost(call.node, call.span));
    let witness = winners.first().copied().or_else(|| witnesses.next());
    for (read, witness) in reads.iter().filter_map(|&read| Some((read, witness?))) {
        if read.reply == Reply::value(0) && witness.span.to < read.span.from {
            verdict.blame(Promise::Freshness, "a created name is gone", &[read, witness]);
        }
    }
}

/// One client's tenure of a `flock` or `fcntl` lock.
pub struct Hold<'a> {
    pub lock: &'a Call,
    /// It surely believed that it held the lock for this span.
    pub believed: Span,
    /// It may have kept others waiting for this span.
    pub possible: Span,
}

pub fn holds(record: &Record) -> Vec<Hold<'_>> {
    let mut holds: Vec<Hold> = Vec::new();
    let mut open: HashMap<u32, usize> = HashMap::new();
    for call in &record.calls {
        if let (Request::Lock(_), Reply::Done) = (call.request, &call.reply) {
            open.insert(call.client, holds.len());
            let granted = Span::new(call.span.to, call.span.to);
            holds.push(Hold { lock: call, believed: granted, possible: granted });
        } else if let Some(&index) = open.get(&call.client) {
            (holds[index].believed.to, holds[index].possible.to) = (call.span.from, call.span.to);
            if matches!(call.request, Request::Unlock(_) | Request::Chore(Chore::Detach)) {
                open.remove(&call.client);
            }
        }
    }
    holds.sort_by_key(|hold| hold.believed);
    holds
}

fn judge_holds(record: &Record, verdict: &mut Verdict) {
    let mut latest: Vec<Hold> = Vec::new();
    for hold in holds(record) {
        // A node that is fenced loses its file locks without knowing at once.
        if record.may_have_lost(hold.lock.node, hold.believed) {
            continue;
        }
        // On separate machines, a hold may be shorter than the doubt about its clock.
        if hold.believed.to < hold.believed.from {
            continue;
        }
        verdict.count("file locks");
        latest.retain(|earlier| earlier.believed.to > hold.believed.from);
        if let Some(other) = latest.iter().find(|other| other.lock.request == hold.lock.request) {
            verdict.blame(
                Promise::Exclusion,
                "a file lock had two holders",
                &[hold.lock, other.lock],
            );
        }
        latest.push(hold);
    }
}

fn judge_shares(record: &Record, span: Span, verdict: &mut Verdict) {
    let mut done = vec![0_u64; record.header.nodes.into()];
    for call in record.calls.iter().filter(|call| call.span.to <= span.to) {
        if let (Request::Write(Object::Entry(_), _), Reply::Done) = (call.request, &call.reply) {
            done[usize::from(call.node)] += 1;
        }
    }
    let mean = done.iter().sum::<u64>() as f64 / done.len() as f64;
    let (least, node) = done.iter().zip(0..).min().unwrap_or((&0, 0));
    let text = format!("the slowest node, {node}, made {least} entries; the mean is {mean:.0}");
    if *least == 0 || (*least as f64) < FAIR_SHARE * mean {
        verdict.blame_at(Promise::Fairness, span.to, text);
    } else {
        verdict.remarks.push(text);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::story::{Story, time};
    use crate::record::{Guard, Via};

    const COUNTER: Object = Object::Counter(Guard::Flock);

    impl Story {
        fn adds(self, node: u16, at: f64, found: u64) -> Self {
            self.call(node, at, Request::Increment(COUNTER), Reply::value(found))
        }

        fn holds(self, node: u16, from: f64, to: f64) -> Self {
            self.done(node, from, Request::Lock(COUNTER)).done(node, to, Request::Unlock(COUNTER))
        }

        fn claims(self, node: u16, won: bool) -> Self {
            self.call(node, 1.0, Request::Claim(Object::Claim(0)), Reply::Won(won))
        }
    }

    #[test]
    fn concurrent_increments_must_find_different_values() {
        Story::new().adds(0, 1.0, 1).adds(1, 1.001, 0).passes();
        Story::new().adds(0, 1.0, 0).adds(1, 1.001, 0).breaks(Promise::Exclusion);
    }

    #[test]
    fn a_total_counts_every_firm_increment_once() {
        let total = |story: Story, value| {
            story.call(1, 30.0, Request::Read(COUNTER, Via::Name), Reply::value(value))
        };
        let added = || Story::new().adds(0, 1.0, 0);
        total(added(), 1).passes();
        total(added(), 0).breaks(Promise::Freshness);
        total(added(), 2).breaks(Promise::Freshness);
        total(added().crash(0, 3.0), 0).passes();
        let synced = added().done(0, 2.0, Request::Sync(COUNTER));
        total(synced.crash(0, 3.0), 0).breaks(Promise::Freshness);
    }

    #[test]
    fn a_file_lock_has_one_live_holder() {
        Story::new().holds(0, 1.0, 2.0).holds(1, 3.0, 4.0).passes();
        Story::new().holds(0, 1.0, 5.0).holds(1, 3.0, 4.0).breaks(Promise::Exclusion);
        Story::new().holds(0, 1.0, 5.0).crash(0, 2.0).holds(1, 3.0, 4.0).passes();
    }

    #[test]
    fn a_name_has_exactly_one_winner_and_stays() {
        let raced = |first, second| Story::new().claims(0, first).claims(1, second);
        raced(true, false).passes();
        raced(true, true).breaks(Promise::Exclusion);
        raced(false, false).breaks(Promise::Exclusion);
        let read = Request::Read(Object::Claim(0), Via::Name);
        raced(true, false).call(2, 9.0, read, Reply::value(0)).breaks(Promise::Freshness);
    }

    #[test]
    fn a_node_with_too_small_a_share_starves() {
        let shared = |counts: [u32; 3]| {
            let mut story = Story::new().event(Event::Contended(Span::new(0, time(9.0))));
            for (node, count) in (0..).zip(counts) {
                for entry in 0..count {
                    story = story.done(node, 1.0, Request::Write(Object::Entry(entry), 1));
                }
            }
            story
        };
        shared([20, 20, 10]).passes();
        shared([20, 20, 1]).breaks(Promise::Fairness);
    }
}
