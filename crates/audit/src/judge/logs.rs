//! Logs that every node appends to: no line lost, torn, doubled or out of its writer's order.

use std::collections::HashMap;

use super::durability::{Change, Changes, Floor};
use super::{Promise, Verdict};
use crate::load::stamp::LINE_LENGTH;
use crate::record::{Call, Object, Record, Reply, Request};

pub fn judge(record: &Record, changes: &Changes, verdict: &mut Verdict) {
    for call in &record.calls {
        if let (Request::ReadLog(log), Reply::Lines(lines)) = (call.request, &call.reply) {
            let appends = changes.get(&log).into_iter().flatten();
            let appends = appends.filter_map(|change| match change.call.request {
                Request::Append(_, line) => Some((line, change)),
                _ => None,
            });
            let log = Log { object: log, read: call, lines, appends: appends.collect() };
            log.judge_lines(verdict);
            log.judge_earlier_reads(record, verdict);
        }
    }
}

/// A whole log, read after the load had stopped.
struct Log<'a> {
    object: Object,
    read: &'a Call,
    lines: &'a [Option<u64>],
    appends: HashMap<u64, &'a Change<'a>>,
}

impl Log<'_> {
    fn judge_lines(&self, verdict: &mut Verdict) {
        let mut missing = self.appends.clone();
        let mut newest_of_client = HashMap::new();
        for (place, line) in self.lines.iter().enumerate() {
            verdict.count("log lines");
            let mut blame = |what: &str, append: Option<&Call>| {
                let text = format!("line {place} of {:?} is {what}", self.object);
                let evidence: Vec<_> = append.into_iter().chain([self.read]).collect();
                verdict.blame(Promise::Freshness, text, &evidence);
            };
            let Some((line, append)) = line.and_then(|line| self.appends.get_key_value(&line))
            else {
                blame("torn or foreign", None);
                continue;
            };
            let append = append.call;
            if missing.remove(line).is_none() {
                blame("doubled", Some(append));
            } else if append.reply == Reply::Done
                && newest_of_client.insert(append.client, append.span.from) > Some(append.span.from)
            {
                blame("out of its writer's order", Some(append));
            }
        }
        for append in missing.values().filter(|append| append.firm_from.is_some()) {
            verdict.blame(
                Promise::Freshness,
                "an appended line is lost",
                &[append.call, self.read],
            );
        }
    }

    /// What the end of the log looked like during the run must agree with how it turned out.
    fn judge_earlier_reads(&self, record: &Record, verdict: &mut Verdict) {
        let mut floor = Floor::new(0);
        for (count, line) in (1..).zip(self.lines) {
            let firm_from = line.and_then(|line| self.appends.get(&line)?.firm_from);
            firm_from.inspect(|&at| floor.raise_from(at, count));
        }
        let request = Request::ReadLastLine(self.object);
        for call in record.calls.iter().filter(|call| call.request == request) {
            let Reply::LastLine { size, line } = call.reply else { continue };
            verdict.count("reads of a log's end");
            let count = size as usize / LINE_LENGTH;
            let author = line.and_then(|line| self.appends.get(&line)).map(|it| it.call.node);
            // A node that is fenced between its stat and its read may have lost its own lines.
            let may_be_own =
                author.map_or(record.may_have_lost(call.node, call.span), |it| it == call.node);
            let problem = if count < floor.at(call.span.from) {
                "was stale"
            } else if size == 0 || may_be_own {
                continue;
            } else if author.is_none() || size as usize != count * LINE_LENGTH {
                "was torn"
            } else if self.lines.get(count - 1) != Some(&line) {
                "was undone after another node had seen it"
            } else {
                continue;
            };
            verdict.blame(Promise::Freshness, format!("the end of a log {problem}"), &[call]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::story::Story;

    const LOG: Object = Object::Log(0);

    fn appended() -> Story {
        Story::new().done(0, 1.0, Request::Append(LOG, 1)).done(0, 2.0, Request::Append(LOG, 2))
    }

    impl Story {
        fn ends_with(self, lines: &[Option<u64>]) -> Self {
            self.call(1, 60.0, Request::ReadLog(LOG), Reply::Lines(lines.into()))
        }

        fn last_line(self, at: f64, line: u64) -> Self {
            let reply = Reply::LastLine { size: line * LINE_LENGTH as u64, line: Some(line) };
            self.call(1, at, Request::ReadLastLine(LOG), reply)
        }
    }

    #[test]
    fn lines_are_never_lost_torn_doubled_or_swapped() {
        appended().ends_with(&[Some(1), Some(2)]).passes();
        let bad: [&[_]; _] = [
            &[Some(1)],
            &[Some(1), None, Some(2)],
            &[Some(1), Some(2), Some(2)],
            &[Some(2), Some(1)],
        ];
        for lines in bad {
            appended().ends_with(lines).breaks(Promise::Freshness);
        }
    }

    #[test]
    fn a_crash_may_lose_a_line_only_if_unsynced_and_unseen() {
        let crash = |story: Story| story.crash(0, 4.0).ends_with(&[Some(1)]);
        crash(appended()).passes();
        crash(appended().done(0, 3.0, Request::Sync(LOG))).breaks(Promise::Freshness);
        crash(appended().last_line(3.0, 2)).breaks(Promise::Freshness);
    }

    #[test]
    fn an_old_size_is_stale() {
        appended().last_line(3.0, 1).ends_with(&[Some(1), Some(2)]).breaks(Promise::Freshness);
    }
}
