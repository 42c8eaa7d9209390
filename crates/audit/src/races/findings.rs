//! Turns a history that is not legal into findings, each with a story short enough to read.

use std::collections::BTreeSet;
use std::fmt::Write;

use super::call::{Call, Entry, Reply, error_name};
use super::conduct::role;
use super::differences::{self, Difference};
use super::model::{Protections, Refusal};
use super::plan::Plan;
use super::search::{Impasse, Judgement, judge};
use super::stamps;
use crate::time::{MILLISECOND, Nanos, SECOND, Span};

const MOST_STATES: usize = 400_000;
const MOST_STATES_WHILE_SHRINKING: usize = 5000;
const MOST_FINDINGS_IN_A_RACE: usize = 4;
/// Even a failure may cost a call no more than this, and here nothing fails.
const LONGEST_CALL: Nanos = 10 * SECOND;
const LINES_IN_A_STORY: usize = 22;

pub struct Finding {
    /// The same for findings that are likely to be the same bug.
    pub symptom: String,
    history: Vec<Entry>,
    impasse: Option<Impasse>,
}

/// A wrong answer that changed nothing is set aside, so that it cannot hide others behind it.
pub fn find(history: &[Entry], protections: Protections) -> Vec<Finding> {
    let (mut history, mut findings) = (history.to_vec(), Vec::new());
    while findings.len() < MOST_FINDINGS_IN_A_RACE {
        let impasse = match judge(&history, protections, MOST_STATES) {
            Judgement::Legal => break,
            Judgement::Illegal(impasse) => impasse,
            Judgement::Undecided => {
                let symptom = format!("no legal order was found in {MOST_STATES} states");
                findings.push(Finding { symptom, history: history.clone(), impasse: None });
                break;
            }
        };
        let Entry { call, reply, .. } = history[impasse.culprit].clone();
        let symptom = match reply {
            Reply::Error(error) => format!("{} gave {}", call.kind(), error_name(error)),
            _ => format!("{}: {}", call.kind(), impasse.refusal),
        };
        findings.push(Finding { symptom, history: history.clone(), impasse: Some(impasse) });
        // Later calls may well see the same wrong data, but they do not repeat a wrong path.
        let is_about_a_path = matches!(reply, Reply::Error(_) | Reply::Text(_));
        if !call.only_looks() || !is_about_a_path {
            break;
        }
        history.retain(|entry| entry.call.kind() != call.kind());
    }
    if let Some(slow) = history.iter().find(|entry| entry.span.length() > LONGEST_CALL) {
        let symptom = format!("{} took over {} s", slow.call.kind(), LONGEST_CALL / SECOND);
        let before = history.iter().filter(|entry| entry.span.from < slow.span.from + SECOND);
        findings.push(Finding { symptom, history: before.cloned().collect(), impasse: None });
    }
    if let Some(places) = stamps::find_unchanged(&history) {
        let history = places.map(|place| history[place].clone()).to_vec();
        let symptom = format!("the time was the same after {}", history[1].call.kind());
        findings.push(Finding { symptom, history, impasse: None });
    }
    findings
}

/// Takes out the answers that may be known differences, and says which of those were really wrong.
pub fn set_aside(history: &[Entry], protections: Protections) -> (Vec<Entry>, Vec<Difference>) {
    let cases: Vec<_> = history.iter().map(|entry| differences::of(entry, history)).collect();
    let keeping = |kept: Option<Difference>| -> Vec<Entry> {
        let entries =
            history.iter().zip(&cases).filter(|(_, case)| case.is_none() || **case == kept);
        entries.map(|(entry, _)| entry.clone()).collect()
    };
    // A search that runs out of room has not shown that the answers were right.
    let is_legal =
        |kept| matches!(judge(&keeping(kept), protections, MOST_STATES), Judgement::Legal);
    let possible: BTreeSet<_> = cases.iter().flatten().copied().collect();
    let shown = possible.into_iter().filter(|&it| !is_legal(Some(it)) && is_legal(None));
    (keeping(None), shown.collect())
}

/// Local calls are so quick that few overlap. Reading a coarser clock makes many do so, and a legal
/// history must stay legal, which tries the search where it has the most to choose from.
pub fn find_by_a_coarse_clock(history: &[Entry], protections: Protections) -> Vec<Finding> {
    let (mut history, tick) = (history.to_vec(), rand::random_range(1..MILLISECOND));
    for Entry { span, .. } in &mut history {
        *span = Span::new(span.from / tick * tick, span.to.next_multiple_of(tick));
    }
    match judge(&history, protections, MOST_STATES_WHILE_SHRINKING) {
        Judgement::Legal | Judgement::Undecided => Vec::new(),
        Judgement::Illegal(_) => find(&history, protections),
    }
}

/// What a call is about, so that a story can leave out the calls that have no bearing on it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Topic {
    Data,
    Names,
    Rights,
    Times,
    Attributes,
    Locks,
}

fn topic(call: &Call) -> Option<Topic> {
    use Call::*;
    Some(match call {
        Stat(_) | Lstat(_) | Open(..) => return None,
        Read(..) | ReadAll(_) | Write(..) | Append(..) | Truncate(..) | Fallocate(..) => {
            Topic::Data
        }
        SeekEnd(_) | SeekData(..) | Fsync(_) | Msync(_) | Map(_) | Unmap(_) => Topic::Data,
        Become { .. } | Access(..) | Chmod(..) | Chown(..) | Chgrp(..) => Topic::Rights,
        SetList(..) | SetDefaultList(..) => Topic::Rights,
        Utimes(..) => Topic::Times,
        GetXattr(_) | ListXattr(_) | SetXattr(..) | RemoveXattr(_) => Topic::Attributes,
        Lock(..) | TestLock(_) | Close(_) => Topic::Locks,
        Chdir(_) | Getcwd | Mknod(_) | Mkdir(_) | Symlink(_) | Readlink(_) | Link(..) => {
            Topic::Names
        }
        Unlink(_) | Rmdir(_) | Rename(..) | List(_) => Topic::Names,
    })
}

fn topics(culprit: &Entry, refusal: Refusal) -> Vec<Topic> {
    let is_denial = |error| error == libc::EPERM || error == libc::EACCES;
    match (refusal, &culprit.reply) {
        (Refusal::Differs("size"), _) => vec![Topic::Data],
        (Refusal::Differs("mode" | "owner" | "group"), _) => vec![Topic::Rights, Topic::Names],
        (Refusal::Differs("mtime"), _) => vec![Topic::Times, Topic::Data, Topic::Names],
        (Refusal::ShouldFail(error), _) | (_, &Reply::Error(error)) if is_denial(error) => {
            vec![Topic::Rights, Topic::Names]
        }
        _ => vec![topic(&culprit.call).unwrap_or(Topic::Names)],
    }
}

impl Finding {
    pub fn trouble(error: &anyhow::Error, history: &[Entry]) -> Self {
        Self { symptom: format!("{error:#}"), history: history.into(), impasse: None }
    }

    /// Leaves out those of the calls that only look, if the same call is still unexplained then.
    fn try_without(&mut self, protections: Protections, leave_out: impl Fn(&Entry) -> bool) {
        let Some(impasse) = &self.impasse else { return };
        let culprit = self.history[impasse.culprit].span;
        let mut rest = self.history.clone();
        rest.retain(|it| it.span == culprit || !it.call.only_looks() || !leave_out(it));
        if rest.len() < self.history.len()
            && let Judgement::Illegal(impasse) =
                judge(&rest, protections, MOST_STATES_WHILE_SHRINKING)
            && rest[impasse.culprit].span == culprit
        {
            (self.history, self.impasse) = (rest, Some(impasse));
        }
    }

    pub fn shrink(&mut self, protections: Protections) {
        let Some(impasse) = &self.impasse else { return };
        let end = self.history[impasse.culprit].span.to;
        self.try_without(protections, |_| true);
        for racer in 0..super::racer::MOST_RACERS {
            self.try_without(protections, |entry| entry.racer == racer);
        }
        let looks = self.history.iter().filter(|it| it.call.only_looks() && it.span.from < end);
        let spans: Vec<_> = looks.map(|entry| entry.span).collect();
        for span in spans.into_iter().rev().take(2 * LINES_IN_A_STORY) {
            self.try_without(protections, |entry| entry.span == span);
        }
    }

    pub fn story(&self, plan: &Plan, start: Nanos) -> String {
        let culprit = self.impasse.as_ref().map(|impasse| &self.history[impasse.culprit]);
        let end = culprit.map_or(Nanos::MAX, |entry| entry.span.to);
        let topics = culprit.zip(self.impasse.as_ref()).map(|(it, why)| topics(it, why.refusal));
        let is_told = |entry: &&Entry| {
            let is_a_survey = role(plan, entry.racer) == "keeper" && entry.span.from > start;
            let is_routine = matches!(entry.call, Call::Become { .. })
                || is_a_survey && matches!(entry.call, Call::Open(..) | Call::Close(_));
            let bears_on_it = (topic(&entry.call).zip(topics.as_ref()))
                .is_none_or(|(topic, topics)| topics.contains(&topic));
            entry.span.to == end || entry.span.from < end && bears_on_it && !is_routine
        };
        let mut told: Vec<_> = self.history.iter().filter(is_told).collect();
        told.sort_by_key(|entry| (entry.span.to == end, entry.span.to));
        told.drain(..told.len().saturating_sub(LINES_IN_A_STORY));
        told.sort_by_key(|entry| entry.span.from);
        let mut text = String::new();
        for entry in told {
            let mark = if entry.span.to == end { "=>" } else { "  " };
            let _ = writeln!(text, "{mark}{}", line(entry, plan, start));
        }
        if let Some(Impasse { refusal, world, .. }) = &self.impasse {
            let _ = write!(text, "  No order explains the marked call: {refusal}. ");
            let _ = write!(text, "The order that got furthest left this:\n{world}");
        }
        text
    }
}

/// Times are in milliseconds from the start of the race.
pub fn line(entry: &Entry, plan: &Plan, start: Nanos) -> String {
    let since = |at| (at as f64 - start as f64) / MILLISECOND as f64;
    let Entry { racer, node, span, call, reply } = entry;
    let (from, to, role) = (since(span.from), since(span.to), role(plan, *racer));
    format!("{from:9.3} {to:9.3}  node {node} {role:6}  {call} = {reply}")
}
