//! A link that stays bad may cost the other nodes one wait, which `calls` judges. After that it must
//! cost them nothing, and its end must be the end of its effects. So must the end of a cut or a stall.

use super::calls::waits;
use super::contention::holds;
use super::{Promise, Verdict};
use crate::record::{Fault, Reach, Record};
use crate::time::{Nanos, SECOND, Span, seconds};

/// By this time after the link went bad, the cluster must have got round it.
const TIME_TO_REACT: Nanos = 10 * SECOND;
/// What chance may add to the longest wait without a fault.
const NOISE: Nanos = 2 * SECOND;
const TIME_TO_RECOVER: Nanos = 5 * SECOND;

/// `calm` is the run's longest wait without a fault.
pub fn judge(record: &Record, calm: Nanos, verdict: &mut Verdict) {
    let is_judged = |fault: &&Fault| fault.costs_once && fault.reach == Reach::Unnoticed;
    for fault in record.faults.iter().filter(is_judged) {
        judge_fences(record, fault, verdict);
        if !record.header.overloaded {
            judge_later_waits(record, fault, calm + NOISE, verdict);
        }
    }
    let is_judged = |fault: &&Fault| fault.ends_cleanly && fault.reach != Reach::Everyone;
    for fault in record.faults.iter().filter(is_judged) {
        let took = fault.recovered.saturating_sub(fault.active.to);
        let text = format!("{}: all nodes worked {:.2} s after its end", fault.kind, seconds(took));
        match took > TIME_TO_RECOVER && !record.header.overloaded {
            true => verdict.blame(Promise::Containment, text, &[]),
            false => verdict.remarks.push(text),
        }
    }
}

fn judge_fences(record: &Record, fault: &Fault, verdict: &mut Verdict) {
    let during = |at| fault.aftermath().overlaps(Span::new(at, at));
    let count =
        record.fences.iter().filter(|&&(node, at)| fault.strikes(node) && during(at)).count();
    if count > fault.victims.len() {
        let text = format!("{}: its victim was let in again, and fenced {count} times", fault.kind);
        verdict.blame(Promise::Containment, text, &[]);
    }
}

fn judge_later_waits(record: &Record, fault: &Fault, limit: Nanos, verdict: &mut Verdict) {
    let (holds, later) = (holds(record), fault.active.from + TIME_TO_REACT..fault.active.to);
    let spared = record.calls.iter().filter(|call| !fault.strikes(call.node));
    let long = spared.filter(|call| call.span.length() > limit);
    let waits = long.flat_map(|call| waits(call, &holds).into_iter().map(move |wait| (call, wait)));
    let longest =
        waits.filter(|(_, it)| later.contains(&it.from)).max_by_key(|(_, it)| it.length());
    if let Some((call, wait)) = longest.filter(|(_, wait)| wait.length() > limit) {
        let (after, took) = (seconds(wait.from - fault.active.from), seconds(wait.length()));
        let text =
            format!("{}: {after:.0} s on, another node still waited {took:.2} s", fault.kind);
        verdict.blame(Promise::Containment, text, &[call]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::story::Story;
    use crate::record::{Object, Request};

    const SYNC: Request = Request::Sync(Object::Log(0));

    fn bad_link() -> Story {
        Story::new().bad_link(1, 1.0, 31.0, 33.0)
    }

    #[test]
    fn a_bad_link_may_cost_others_a_wait_only_at_first() {
        bad_link().slow(0, 2.0, 11.0, SYNC).passes();
        bad_link().slow(1, 20.0, 25.0, SYNC).passes();
        bad_link().slow(0, 20.0, 21.0, SYNC).passes();
        bad_link().slow(0, 20.0, 23.0, SYNC).breaks(Promise::Containment);
    }

    #[test]
    fn its_node_may_be_fenced_only_once() {
        let once = || bad_link().join(1, 0.0).fence(1, 5.0);
        once().passes();
        once().fence(1, 15.0).breaks(Promise::Containment);
    }

    #[test]
    fn every_node_works_soon_after_its_end() {
        Story::new().bad_link(1, 1.0, 31.0, 37.0).breaks(Promise::Containment);
        Story::new().stall(1.0, 15.0, 20.1).breaks(Promise::Containment);
        // A slow farm gets no more time.
        let slow_farm = Story::new().slow(0, 50.0, 52.0, SYNC);
        slow_farm.bad_link(1, 1.0, 31.0, 36.5).breaks(Promise::Containment);
    }
}
