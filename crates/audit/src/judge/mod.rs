//! The judges. Each reads a finished [`Record`] and reports what breaks a promise.

mod calls;
mod contention;
mod durability;
mod kills;
mod links;
mod logs;
mod modes;
mod registers;
#[cfg(test)]
mod story;

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;

use crate::record::{Call, Event, Record};
use crate::time::{Nanos, seconds};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Exclusion,
    Freshness,
    Timeliness,
    Fencing,
    Containment,
    Fairness,
    Soundness,
}

impl fmt::Display for Promise {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Self::Exclusion => "promise 1, no conflicting modes",
            Self::Freshness => "promise 2, nothing lost or stale",
            Self::Timeliness => "promise 3, every call ends in 30 s",
            Self::Fencing => "promise 4, fencing comes first",
            Self::Containment => "one failure does not spread",
            Self::Fairness => "no node starves",
            Self::Soundness => "the cluster and its volume stay sound",
        })
    }
}

#[derive(Debug)]
pub struct Violation {
    pub promise: Promise,
    pub at: Nanos,
    pub text: String,
    /// The calls that show it.
    pub evidence: Vec<Call>,
}

#[derive(Default)]
pub struct Verdict {
    pub violations: Vec<Violation>,
    /// How much each judge had to look at, so that an empty record cannot pass unseen.
    pub checked: BTreeMap<&'static str, u64>,
    pub remarks: Vec<String>,
    /// The longest wait without a fault, if it was so long that the run cannot count as clean.
    pub overload: Option<Nanos>,
}

impl Verdict {
    fn blame(&mut self, promise: Promise, text: impl Into<String>, evidence: &[&Call]) {
        let at = evidence.first().map_or(0, |call| call.span.to);
        let evidence = evidence.iter().map(|&call| call.clone()).collect();
        self.violations.push(Violation { promise, at, text: text.into(), evidence });
    }

    fn blame_at(&mut self, promise: Promise, at: Nanos, text: String) {
        self.violations.push(Violation { promise, at, text, evidence: Vec::new() });
    }

    fn count(&mut self, what: &'static str) {
        *self.checked.entry(what).or_default() += 1;
    }
}

pub fn judge(record: &Record) -> Result<Verdict> {
    let mut verdict = Verdict::default();
    modes::judge(record, &mut verdict)?;
    let changes = durability::changes(record);
    registers::judge(record, &changes, &mut verdict);
    logs::judge(record, &changes, &mut verdict);
    contention::judge(record, &changes, &mut verdict);
    calls::judge(record, &mut verdict);
    kills::judge(record, &mut verdict);
    judge_events(record, &mut verdict);
    verdict.violations.sort_by_key(|violation| violation.at);
    Ok(verdict)
}

fn judge_events(record: &Record, verdict: &mut Verdict) {
    for (at, event) in &record.events {
        let mut blame = |promise, text| verdict.blame_at(promise, *at, text);
        match event {
            Event::Trouble(text) => blame(Promise::Soundness, text.clone()),
            Event::LockBench { result, least_per_second } => {
                let (limit, promise) = calls::limit_for_lock_clients(record);
                if result.conflicts > 0 {
                    blame(Promise::Exclusion, format!("lock clients saw conflicts: {result:?}"));
                }
                if result.max_ms > seconds(limit) * 1000.0 {
                    blame(promise, format!("a lock request waited too long: {result:?}"));
                }
                if result.failed > 0 && promise == Promise::Containment {
                    blame(promise, format!("lock requests failed: {result:?}"));
                }
                if result.per_s < *least_per_second {
                    let text = format!("the load was under {least_per_second}/s: {result:?}");
                    blame(Promise::Soundness, text);
                }
                verdict.remarks.push(format!("{result:?}"));
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::story::Story;
    use super::*;
    use crate::record::LockBench;

    #[test]
    fn a_failed_fsck_fails_the_run() {
        Story::new().event(Event::Trouble("fsck".into())).breaks(Promise::Soundness);
    }

    #[test]
    fn the_lock_benchmark_is_held_to_its_figures() {
        let good = LockBench { per_s: 21_000.0, ..LockBench::default() };
        let bench = |result| Story::new().event(Event::LockBench { result, least_per_second: 2e4 });
        bench(good.clone()).passes();
        bench(LockBench { conflicts: 1, ..good.clone() }).breaks(Promise::Exclusion);
        bench(LockBench { failed: 1, ..good.clone() }).breaks(Promise::Containment);
        bench(LockBench { max_ms: 10_001.0, ..good.clone() }).breaks(Promise::Containment);
        bench(LockBench { per_s: 19_000.0, ..good }).breaks(Promise::Soundness);
    }
}
