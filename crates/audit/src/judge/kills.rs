//! A node may kill only a client that has lost a lock, or may have lost stores to a mapping.

use super::{Promise, Verdict};
use crate::record::{Call, Chore, Record, Reply, Request};
use crate::time::Span;

pub fn judge(record: &Record, verdict: &mut Verdict) {
    for &(client, at) in &record.kills {
        let calls = Vec::from_iter(record.calls.iter().filter(|call| call.client == client));
        let Some(&last) = calls.last() else { continue };
        let span = Span::new(last.span.from, at);
        let mut faults = record.faults_during(span).filter(|fault| fault.strikes(last.node));
        if faults.any(|fault| !fault.spares_clients) {
            continue;
        }
        verdict.count("clients killed by their nodes");
        if !record.may_have_lost(last.node, Span::new(last.attached, at)) {
            verdict.blame(Promise::Containment, "a client was killed with no fencing", &[last]);
        } else if !has_something_to_lose(&calls) {
            let text = "a client was killed that had no lock and no writable mapping";
            verdict.blame(Promise::Containment, text, &[last]);
        }
    }
}

/// A lock counts from its request on, since its grant may not have been recorded.
fn has_something_to_lose(calls: &[&Call]) -> bool {
    let (mut is_locked, mut is_mapped) = (false, false);
    for call in calls {
        match (call.request, &call.reply) {
            (Request::Chore(Chore::Attach), _) => (is_locked, is_mapped) = (false, false),
            (Request::Chore(Chore::Map | Chore::Scribble), _) => is_mapped = true,
            (Request::Lock(_), _) => is_locked = true,
            (Request::Unlock(_), Reply::Done) => is_locked = false,
            _ => {}
        }
    }
    is_locked || is_mapped
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::story::Story;
    use crate::record::{Guard, Object};

    const COUNTER: Object = Object::Counter(Guard::Flock);

    #[test]
    fn a_node_may_kill_only_a_holder_or_a_mapper_and_only_once_it_has_failed() {
        let killed = |story: Story| story.daemon_dies(1, 1.0).client_is_killed(1, 2.0);
        let after = |request| Story::new().done(1, 0.5, request);
        let (holder, reader) = (|| after(Request::Lock(COUNTER)), Request::Chore(Chore::Open));
        killed(holder()).passes();
        killed(after(Request::Chore(Chore::Map))).passes();
        after(reader).crash(1, 1.0).client_is_killed(1, 2.0).passes();

        killed(after(reader)).breaks(Promise::Containment);
        killed(holder().done(1, 0.6, Request::Unlock(COUNTER))).breaks(Promise::Containment);
        holder().daemon_dies(0, 1.0).client_is_killed(1, 2.0).breaks(Promise::Containment);
    }
}
