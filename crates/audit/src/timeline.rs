//! The account of a run for a person: the verdict, then what happened, second by second.

use std::collections::BTreeMap;

use crate::judge::{Verdict, Violation};
use crate::record::{Call, Event, Record};
use crate::time::{MILLISECOND, Nanos, SECOND, seconds};

/// One bug tends to break one promise thousands of times.
const SHOWN_PER_PROMISE: usize = 12;

pub struct Timeline<'a> {
    pub record: &'a Record,
    pub verdict: &'a Verdict,
}

impl Timeline<'_> {
    fn since_start(&self, at: Nanos) -> f64 {
        seconds(at.saturating_sub(self.record.header.began))
    }

    /// Seconds into the run, and the time of day in UTC as in the daemons' logs.
    fn moment(&self, at: Nanos) -> String {
        let header = &self.record.header;
        let unix = header.began_unix_milliseconds + at.saturating_sub(header.began) / MILLISECOND;
        let (hour, minute, milliseconds) =
            (unix / 3_600_000 % 24, unix / 60_000 % 60, unix % 60_000);
        let second = milliseconds as f64 / 1000.0;
        format!("{:8.3} {hour:02}:{minute:02}:{second:06.3}", self.since_start(at))
    }

    fn describe_call(&self, call: &Call) -> String {
        let (from, to) = (self.since_start(call.span.from), self.since_start(call.span.to));
        let client = &self.record.clients[call.client as usize];
        format!("{from:.6} to {to:.6}, node {client}: {:?} gave {}", call.request, call.reply)
    }

    fn describe(&self, violation: &Violation) -> String {
        let mut text = format!("VIOLATION ({}): {}", violation.promise, violation.text);
        for call in &violation.evidence {
            text += &format!("\n{:26}{}", "", self.describe_call(call));
        }
        text
    }

    /// The first few violations of each promise in each span between two faults.
    fn shown(&self, most: usize) -> impl Iterator<Item = &Violation> {
        let mut counts = BTreeMap::new();
        self.verdict.violations.iter().filter(move |violation| {
            let round =
                self.record.faults.iter().filter(|it| it.active.from < violation.at).count();
            let count = counts.entry((violation.promise, round)).or_insert(0);
            *count += 1;
            *count <= most
        })
    }

    pub fn summary(&self) -> String {
        let Verdict { violations, checked, remarks, overload } = self.verdict;
        let outcome = match (violations.len(), overload) {
            (0, None) => "PASSED".into(),
            (0, Some(wait)) => {
                format!("OVERLOADED, with a wait of {:.1} s and no fault", seconds(*wait))
            }
            (count, _) => format!("FAILED with {count} violations"),
        };
        let mut lines = vec![format!("{outcome}: {}", self.record.header.command)];
        let checked: Vec<_> =
            checked.iter().map(|(what, count)| format!("{count} {what}")).collect();
        lines.push(format!("  {} faults, {}", self.record.faults.len(), checked.join(", ")));
        lines.extend(remarks.iter().map(|remark| format!("  {remark}")));
        let first = self.shown(1).take(SHOWN_PER_PROMISE);
        lines.extend(first.map(|it| format!("{}  {}", self.moment(it.at), self.describe(it))));
        lines.join("\n")
    }

    pub fn in_full(&self) -> String {
        let mut entries = self.traffic();
        for (at, event) in &self.record.events {
            if let Event::Note(text) = event {
                entries.push((*at, format!("** {text}")));
            }
        }
        entries.extend(self.shown(SHOWN_PER_PROMISE).map(|it| (it.at, self.describe(it))));
        entries.sort_by_key(|(at, _)| *at);
        let lines = entries.iter().map(|(at, text)| format!("{}  {text}\n", self.moment(*at)));
        format!("{}\n\n{}", self.summary(), lines.collect::<String>())
    }

    /// For each second: how many calls ended, the slowest of them, and the errors by node.
    fn traffic(&self) -> Vec<(Nanos, String)> {
        let began = self.record.header.began;
        let mut by_second: BTreeMap<u64, Vec<&Call>> = BTreeMap::new();
        for call in &self.record.calls {
            by_second.entry((call.span.to - began) / SECOND + 1).or_default().push(call);
        }
        let describe = |(second, calls): (u64, Vec<&Call>)| {
            let mut text = format!("{:6} calls", calls.len());
            let slowest = calls.iter().max_by_key(|call| call.span.length());
            if let Some(call) = slowest.filter(|call| call.span.length() > SECOND / 2) {
                let length = seconds(call.span.length());
                text += &format!("; {length:.1} s for node {}'s {:?}", call.node, call.request);
            }
            let mut errors: BTreeMap<String, Vec<_>> = BTreeMap::new();
            for call in calls.iter().filter(|call| call.reply.is_failure()) {
                errors.entry(call.reply.to_string()).or_default().push(call.node);
            }
            for (error, mut nodes) in errors {
                let count = nodes.len();
                nodes.sort_unstable();
                nodes.dedup();
                text += &format!("; {count} {error} on nodes {nodes:?}");
            }
            (began + second * SECOND, text)
        };
        by_second.into_iter().map(describe).collect()
    }
}
