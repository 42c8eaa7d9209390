//! How long calls took, and which of them failed.

use std::collections::HashSet;

use super::contention::{Hold, holds};
use super::durability::UNSYNCED_LIFE;
use super::{Promise, Verdict};
use crate::load::layout;
use crate::record::{Call, Chore, Fault, Node, Object, Reach, Record, Reply, Request, Via};
use crate::time::{Nanos, SECOND, Span, seconds};

const LONGEST_CALL: Nanos = 30 * SECOND;
const LONGEST_ADDED_WAIT: Nanos = 10 * SECOND;
/// A fault's 10 s are added to the longest wait without one, so a farm that is slow all the time
/// would loosen that limit for itself.
const LONGEST_CALM_WAIT: Nanos = 3 * SECOND;
/// A lock that visits every node in turn is slower, but should not cost more than a failure may.
const LONGEST_CALM_BOUNCE: Nanos = 10 * SECOND;

pub fn judge(record: &Record, verdict: &mut Verdict) {
    let holds = holds(record);
    let mut calm = 0;
    let mut disturbed = Vec::new();
    let mut long = Vec::new();
    for call in &record.calls {
        verdict.count("calls");
        if call.reply.is_failure() {
            verdict.count("failed calls");
            judge_failure(record, call, verdict);
        }
        let waits = waits(call, &holds);
        if let Some(wait) = waits.iter().map(|&wait| counted(record, call, wait)).max()
            && wait > LONGEST_CALL
        {
            let text = format!("a call waited {:.1} s", seconds(wait));
            verdict.blame(Promise::Timeliness, text, &[call]);
        }
        for wait in waits {
            long.extend((wait.length() > SECOND).then_some((call, wait)));
            let mut faults = record.faults_during(wait).peekable();
            if faults.peek().is_none() {
                calm = calm.max(wait.length());
            } else if wait.length() > SECOND / 10 && faults.all(|fault| spares(fault, call)) {
                disturbed.push((call, wait));
            }
        }
    }

    if !record.calls.is_empty() {
        verdict.remarks.push(format!("longest wait without a fault: {:.2} s", seconds(calm)));
    }
    let limit = if record.header.bounces { LONGEST_CALM_BOUNCE } else { LONGEST_CALM_WAIT };
    verdict.overload = (calm > limit && !record.header.overloaded).then_some(calm);
    for fault in record.faults.iter().filter(|fault| fault.reach == Reach::Unnoticed) {
        // A wait that spans two faults is put down to the later one.
        let cause = |wait| record.faults_during(wait).map(|fault| fault.active).max();
        let during = disturbed.iter().filter(|(_, wait)| cause(*wait) == Some(fault.active));
        let Some((call, wait)) = during.max_by_key(|(_, wait)| wait.length()) else { continue };
        let text = format!("{}: another node waited {:.2} s", fault.kind, seconds(wait.length()));
        if wait.length() > calm + LONGEST_ADDED_WAIT && !record.header.overloaded {
            verdict.blame(Promise::Containment, text, &[call]);
        } else {
            verdict.remarks.push(text);
        }
    }
    super::links::judge(record, calm, verdict);
    for fault in record.faults.iter().filter(|fault| fault.reach != Reach::Unnoticed) {
        verdict.remarks.push(describe_cost(record, fault, &long));
    }
}

/// Such a fault is held only to the four promises, but a person wants to know how near it came.
fn describe_cost(record: &Record, fault: &Fault, long: &[(&Call, Span)]) -> String {
    let during = long.iter().filter(|(_, wait)| wait.overlaps(fault.active));
    let longest = during.map(|&(call, wait)| counted(record, call, wait)).max();
    let failed = record.calls.iter().filter(|call| {
        call.reply.is_failure()
            && call.span.overlaps(fault.active)
            && !fault.victims.contains(&call.node)
    });
    format!(
        "{}: no wait was over {:.2} s; {} calls failed, apart from its victims'",
        fault.kind,
        seconds(longest.unwrap_or(SECOND)),
        failed.count()
    )
}

/// Lock clients report only their longest wait, so it is held to the run's loosest limit.
pub fn limit_for_lock_clients(record: &Record) -> (Nanos, Promise) {
    if record.faults.iter().all(|fault| fault.reach == Reach::Unnoticed) {
        (LONGEST_ADDED_WAIT, Promise::Containment)
    } else {
        (LONGEST_CALL, Promise::Timeliness)
    }
}

fn spares(fault: &Fault, call: &Call) -> bool {
    fault.reach == Reach::Unnoticed && !fault.strikes(call.node)
}

/// A wait for a file lock counts only while no other application holds that lock.
pub fn waits(call: &Call, holds: &[Hold]) -> Vec<Span> {
    match call.request {
        Request::Lock(_) if call.span.length() > SECOND / 10 => {
            let rivals = holds.iter().filter(|hold| hold.lock.request == call.request);
            call.span.without(rivals.map(|hold| hold.possible))
        }
        _ => call.waits().collect(),
    }
}

/// Leaves out the time for which the caller's own machine stood still, and the brief's exception:
/// another node, which may hold the lock, is out of reach and cannot be fenced.
fn counted(record: &Record, call: &Call, wait: Span) -> Nanos {
    if wait.length() <= LONGEST_CALL {
        return wait.length();
    }
    let mut excused = Vec::new();
    for fault in &record.faults {
        excused.extend(fault.frozen.filter(|(node, _)| *node == call.node).map(|(_, span)| span));
        if fault.victims.iter().any(|&victim| victim != call.node) {
            let outages = record.faults.iter().filter(|outage| outage.prevents_fencing);
            excused.extend(outages.filter_map(|outage| outage.active.common(fault.active)));
        }
    }
    wait.without(excused).iter().map(|part| part.length()).sum()
}

fn judge_failure(record: &Record, call: &Call, verdict: &mut Verdict) {
    // A full volume explains `ENOSPC`, and `SIGBUS` at a hole, but no other error.
    let mut faults = record.faults_during(call.span).filter(|fault| !fault.fills_volume);
    let reached = faults.any(|it| it.reach == Reach::NobodyElseFenced || it.strikes(call.node));
    // A descriptor that lost data in a fence reports it when it is next used, however late.
    let attached = Span::new(call.attached, call.span.to);
    let struck = record.is_struck(call.node, attached);
    let expected = match call.reply {
        Reply::Hung => return verdict.blame(Promise::Timeliness, "a call never returned", &[call]),
        Reply::Error(libc::ENOSPC) => record.faults_during(attached).any(|it| it.fills_volume),
        Reply::Error(libc::EIO) if !reached && !struck && reports_a_loss(record, call) => true,
        Reply::Error(libc::EIO) if !reached && !struck && reports_anothers_loss(record, call) => {
            true
        }
        Reply::Signal(libc::SIGBUS)
            if faults_on_a_hole(call.request)
                && record.faults_during(call.span).any(|it| it.fills_volume) =>
        {
            true
        }
        Reply::Error(libc::EIO) | Reply::Signal(libc::SIGBUS) => {
            record.header.overloaded || reached || struck
        }
        // What a mount gives once its daemon has gone.
        Reply::Error(libc::ENOTCONN | libc::ECONNABORTED) | Reply::Signal(libc::SIGKILL) => struck,
        Reply::Error(libc::ENOENT) if call.request == Request::Chore(Chore::Attach) => struck,
        Reply::Error(libc::ESTALE | libc::ENOLCK | libc::ETIMEDOUT) => reached,
        _ => return verdict.blame(Promise::Freshness, "an error that no fault explains", &[call]),
    };
    if !expected {
        verdict.blame(Promise::Containment, "a call failed on a node that nothing struck", &[call]);
    }
}

/// These store to what a truncate has added. Every other mapped page was written before the load began.
fn faults_on_a_hole(request: Request) -> bool {
    matches!(
        request,
        Request::Write(Object::Tile(_) | Object::Margin(_), 1..) | Request::Chore(Chore::Scribble)
    )
}

/// A loss waits for the next sync, however late that comes and whenever its descriptor was opened.
/// But the node must really have been fenced, an `fsync` must be of something that its client had
/// changed and not synced by then, a `syncfs` must be on a node that had such a change, and each is
/// told only once.
fn reports_a_loss(record: &Record, sync: &Call) -> bool {
    let Request::Sync(object) = sync.request else { return false };
    let earlier =
        record.calls.iter().filter(|it| it.client == sync.client && it.span.from < sync.span.from);
    let is_alike = |other: &Call| match sync.syncs_whole_mount {
        true => other.syncs_whole_mount,
        false => other.request == sync.request && !other.syncs_whole_mount,
    };
    record.faults.iter().filter(|fault| fault.recovered < sync.span.to).any(|fault| {
        let during = |at| fault.aftermath().overlaps(Span::new(at, at));
        let mut fences =
            record.fences.iter().filter(|&&(node, at)| node == sync.node && during(at));
        let Some(&(_, fenced)) = fences.next() else { return false };
        let changes = earlier.clone().filter(|it| it.request.changed() == Some(object));
        let changed = changes.map(|it| it.span.from).filter(|&at| at < fault.recovered).max();
        let confirms = |it: &Call, changed| {
            it.request == sync.request
                && it.reply == Reply::Done
                && it.span.from > changed
                && it.span.to < fenced
        };
        let was_at_risk = changed.is_some_and(|at| !earlier.clone().any(|it| confirms(it, at)));
        let last_fenced = fences.next_back().map_or(fenced, |&(_, at)| at);
        let was_told = earlier.clone().filter(|it| is_alike(it)).any(|it| {
            it.span.from > fault.recovered || it.reply == Reply::Done && it.span.from > last_fenced
        });
        !was_told
            && (was_at_risk
                || sync.syncs_whole_mount
                    && had_changes_to_lose(record, sync.node, fault, |_| true))
    })
}

/// A sync reports another node's loss too. But that node must really have been fenced, while it had a
/// change to the same file to lose, or may have had a page of it mapped. A client is told only once.
fn reports_anothers_loss(record: &Record, sync: &Call) -> bool {
    let (Request::Sync(object), false) = (sync.request, sync.syncs_whole_mount) else {
        return false;
    };
    let file = layout::path(object);
    let is_in_file = |object| layout::path(object) == file;
    record.faults.iter().filter(|fault| fault.active.from < sync.span.to).any(|fault| {
        let had_mapped = |node| {
            let mut calls = record.calls.iter().filter(|it| it.span.from < fault.recovered);
            calls.any(|it| match it.request {
                _ if it.node != node => false,
                Request::Read(read, Via::Mapping | Via::Sendfile) => is_in_file(read),
                request => request
                    .changed()
                    .is_some_and(|it| it.is_stored_through_a_mapping() && is_in_file(it)),
            })
        };
        let has_lost = |&(node, at): &(Node, Nanos)| {
            // A node that has rejoined finds its own pages in the file's record too.
            fault.aftermath().overlaps(Span::new(at, at))
                && (node != sync.node && had_changes_to_lose(record, node, fault, is_in_file)
                    || had_mapped(node))
        };
        // An `msync` of a job's own tile leaves a death for a later sync. The canvas's first page is
        // such a tile, except while the canvas is cropped to it.
        let may_be_a_tile = matches!(object, Object::Word(layout::CANVAS..));
        let was_told = || {
            let mut alike = record
                .calls
                .iter()
                .filter(|it| it.client == sync.client && it.request == sync.request);
            alike.any(|it| {
                !it.syncs_whole_mount
                    && (fault.recovered..sync.span.from).contains(&it.span.from)
                    && (it.reply.is_failure() || !may_be_a_tile)
            })
        };
        record.fences.iter().any(has_lost) && !was_told()
    })
}

/// Whether the fault met a change that neither a sync nor its age had made safe.
fn had_changes_to_lose(
    record: &Record,
    node: Node,
    fault: &Fault,
    counts: impl Fn(Object) -> bool,
) -> bool {
    let mut synced = HashSet::new();
    let calls = record.calls.iter().filter(|it| it.node == node && it.span.from < fault.recovered);
    calls.rev().any(|call| {
        if let (Request::Sync(object), Reply::Done) = (call.request, &call.reply)
            && call.span.to < fault.active.from
        {
            synced.insert((call.client, object));
        }
        call.request.changed().is_some_and(|object| {
            let is_young = call.span.to + UNSYNCED_LIFE > fault.active.from;
            (is_young || object.is_stored_through_a_mapping())
                && !synced.contains(&(call.client, object))
                && counts(object)
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::story::Story;
    use crate::record::{Guard, Margin};

    const SYNC: Request = Request::Sync(Object::Log(0));
    const COUNTER: Object = Object::Counter(Guard::Flock);

    #[test]
    fn a_call_must_end_in_thirty_seconds() {
        Story::new().slow(0, 1.0, 30.0, SYNC).passes();
        Story::new().slow(0, 1.0, 32.0, SYNC).breaks(Promise::Timeliness);
        Story::new().call(0, 1.0, SYNC, Reply::Hung).breaks(Promise::Timeliness);
    }

    #[test]
    fn an_outage_excuses_a_long_wait_only_while_a_holder_cannot_be_fenced() {
        let outage = || Story::new().outage(1.0, 41.0).slow(0, 1.0, 42.0, SYNC);
        outage().breaks(Promise::Timeliness);
        outage().freeze(1, 1.0, 41.0).passes();
    }

    #[test]
    fn a_wait_for_a_file_lock_counts_only_while_it_is_free() {
        let held_until = |to| {
            let story = Story::new().done(1, 0.5, Request::Lock(COUNTER));
            story.done(1, to, Request::Unlock(COUNTER)).slow(0, 1.0, 50.0, Request::Lock(COUNTER))
        };
        held_until(49.0).passes();
        held_until(2.0).breaks(Promise::Timeliness);
    }

    #[test]
    fn one_failure_may_add_ten_seconds_to_a_wait_elsewhere() {
        Story::new().crash(1, 1.0).slow(0, 1.0, 10.0, SYNC).passes();
        Story::new().crash(1, 1.0).slow(0, 1.0, 12.0, SYNC).breaks(Promise::Containment);
    }

    #[test]
    fn a_run_that_waits_three_seconds_without_a_fault_is_overloaded() {
        let calm_until = |to| Story::new().slow(0, 1.0, to, SYNC);
        assert!(!calm_until(3.9).counts_as_overloaded());
        assert!(calm_until(4.1).counts_as_overloaded());
        assert!(!calm_until(4.1).bouncing().counts_as_overloaded());
        assert!(calm_until(11.1).bouncing().counts_as_overloaded());
        assert!(!calm_until(9.0).crash(1, 1.0).counts_as_overloaded());
    }

    #[test]
    fn nothing_excuses_a_truncate_that_is_refused_as_busy() {
        let crop = Request::Write(Object::Margin(Margin::Inner), 0);
        let refused = || Story::new().call(0, 1.0, crop, Reply::Error(libc::EBUSY));
        refused().breaks(Promise::Freshness);
        refused().until(9.0).freeze(0, 1.1, 8.0).breaks(Promise::Freshness);
    }

    #[test]
    fn a_full_volume_explains_only_a_lack_of_space() {
        let fails = |error| Story::new().fill(1.0, 5.0).call(0, 2.0, SYNC, Reply::Error(error));
        fails(libc::ENOSPC).passes();
        fails(libc::EIO).breaks(Promise::Containment);
    }

    #[test]
    fn a_full_volume_explains_sigbus_only_at_a_hole() {
        let dies = |at, request| {
            Story::new().fill(1.0, 5.0).call(0, at, request, Reply::Signal(libc::SIGBUS))
        };
        let tile = Request::Write(Object::Tile(0), 1);
        dies(2.0, tile).passes();
        dies(2.0, Request::Chore(Chore::Scribble)).passes();

        dies(60.0, tile).breaks(Promise::Containment);
        dies(2.0, Request::Write(Object::Word(0), 1)).breaks(Promise::Containment);
        dies(2.0, Request::Read(Object::Pages(0), Via::Mapping)).breaks(Promise::Containment);
    }

    #[test]
    fn a_stall_explains_a_wait_but_no_error() {
        let stall = || Story::new().stall(1.0, 15.0, 16.0);
        stall().slow(0, 1.0, 15.5, SYNC).passes();
        stall().call(0, 2.0, SYNC, Reply::Error(libc::EIO)).breaks(Promise::Containment);
    }

    #[test]
    fn a_late_sync_may_report_a_real_loss_once() {
        let append = Request::Append(Object::Log(0), 1);
        let changed = || Story::new().join(1, 0.1).done(1, 0.5, append).crash(1, 1.0);
        let fails = |story: Story, at| story.call(1, at, SYNC, Reply::Error(libc::EIO)).afresh();
        let told = || fails(changed().fence(1, 1.5), 9.0);
        told().passes();
        fails(told(), 10.0).of_the_whole_mount().passes();

        fails(told(), 10.0).breaks(Promise::Containment);
        let told_twice = fails(fails(told(), 10.0).of_the_whole_mount(), 11.0);
        told_twice.of_the_whole_mount().breaks(Promise::Containment);
        fails(changed(), 9.0).breaks(Promise::Containment);
        fails(changed().fence(1, 1.5).done(1, 1.6, SYNC), 9.0).breaks(Promise::Containment);
        let unchanged = Story::new().join(1, 0.1).crash(1, 1.0).fence(1, 1.5);
        fails(unchanged, 9.0).of_the_whole_mount().breaks(Promise::Containment);
        fails(changed().done(1, 0.7, SYNC).fence(1, 1.5), 9.0).breaks(Promise::Containment);
        fails(Story::new().join(1, 0.1).crash(1, 1.0).fence(1, 1.5), 9.0)
            .breaks(Promise::Containment);
    }

    #[test]
    fn a_sync_may_report_another_nodes_real_loss_of_the_same_file_once() {
        let changed =
            |log| Story::new().join(1, 0.1).done(1, 0.5, Request::Append(Object::Log(log), 1));
        let fails = |story: Story, at| story.call(0, at, SYNC, Reply::Error(libc::EIO));
        let fenced = |story: Story| story.crash(1, 1.0).fence(1, 1.5);
        fails(fenced(changed(0)), 9.0).passes();

        fails(fails(fenced(changed(0)), 9.0), 10.0).breaks(Promise::Containment);
        fails(fenced(changed(1)), 9.0).breaks(Promise::Containment);
        fails(fenced(changed(0).done(1, 0.7, SYNC)), 9.0).breaks(Promise::Containment);
        fails(changed(0).crash(1, 1.0), 9.0).breaks(Promise::Containment);
    }

    #[test]
    fn only_a_sync_of_a_tile_may_leave_another_nodes_loss_for_the_next() {
        let fails = |story: Story, at, word| {
            story.call(0, at, Request::Sync(word), Reply::Error(libc::EIO))
        };
        let told_late = |first| {
            let (own, theirs) = (Object::Word(first), Object::Word(first + 1));
            let stored = Story::new().join(1, 0.1).done(1, 0.5, Request::Write(theirs, 1));
            fails(stored.crash(1, 1.0).fence(1, 1.5).done(0, 8.0, Request::Sync(own)), 9.0, own)
        };
        told_late(layout::CANVAS).passes();

        told_late(0).breaks(Promise::Containment);
        let told_twice = fails(told_late(layout::CANVAS), 10.0, Object::Word(layout::CANVAS));
        told_twice.breaks(Promise::Containment);
    }

    #[test]
    fn a_late_syncfs_may_fail_only_if_there_was_something_to_lose() {
        let changed =
            |at| Story::new().join(1, 0.1).done(1, at, Request::Append(Object::Log(0), 1));
        let fails = |story: Story| {
            let fenced = story.crash(1, 7.0).fence(1, 7.5);
            fenced.call(1, 15.0, SYNC, Reply::Error(libc::EIO)).afresh().of_the_whole_mount()
        };
        fails(changed(6.0)).passes();
        fails(changed(6.0).done(1, 6.5, SYNC)).breaks(Promise::Containment);
    }

    #[test]
    fn only_the_victim_may_see_errors() {
        let fails =
            |node, error| Story::new().crash(1, 1.0).call(node, 2.0, SYNC, Reply::Error(error));
        fails(1, libc::EIO).passes();
        fails(0, libc::EIO).breaks(Promise::Containment);
        fails(1, libc::ENOSPC).breaks(Promise::Containment);
        fails(1, libc::EEXIST).breaks(Promise::Freshness);
    }
}
