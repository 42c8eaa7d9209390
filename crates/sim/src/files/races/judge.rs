//! Looks for an order of the calls' steps that gives every answer in a history.
//!
//! The search is depth first, and never visits a position twice. A step of a call may be taken once
//! all calls that ended before that one began are done.

use std::fmt;
use std::hash::BuildHasher;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::reference::{Progress, System, Turn};
use crate::kernel::{self, Answer, Call};

const CALLS_TOLD: usize = 60;

pub struct Event {
    pub program: usize,
    pub node: usize,
    pub user: u32,
    pub call: Call,
    pub answer: kernel::Result<Answer>,
    pub during: Range<Duration>,
}

pub struct Verdict<'a> {
    /// The first call to end that no order explains together with those that ended before it.
    pub culprit: &'a Event,
    /// The calls that led up to it, or ran beside it.
    pub story: Vec<&'a Event>,
}

#[derive(Clone, Hash)]
struct Position {
    system: System,
    /// For each program, how many of its calls are done, and how far the next one has got.
    programs: Vec<(usize, Progress)>,
}

impl Position {
    /// Also says whether the step is harmless: it changes nothing and no later step depends on when
    /// it was taken, so no order is lost by taking it at once.
    fn after(&self, event: &Event) -> Option<(Self, bool)> {
        let mut after = self.clone();
        let (done, progress) = &mut after.programs[event.program];
        let turn = after.system.take_step(event, progress)?;
        if turn == Turn::Ends {
            (*done, *progress) = (*done + 1, Progress::default());
        }
        // A change that would make no difference now may well make one later.
        let only_looks = event.answer != Ok(Answer::Done) && after.system == self.system;
        let is_harmless = turn == Turn::Passes || turn == Turn::Ends && only_looks;
        Some((after, is_harmless))
    }
}

pub fn judge(history: &[Event]) -> Result<(), Verdict<'_>> {
    let count = history.iter().map(|event| event.program + 1).max().unwrap_or(0);
    let calls_of = |program| history.iter().filter(|event| event.program == program).collect();
    let calls: Vec<Vec<&Event>> = (0..count).map(calls_of).collect();
    let first = Position { system: System::new(count), programs: vec![Default::default(); count] };
    let (mut waiting, mut seen, mut culprit) = (vec![first], FxHashSet::default(), None::<&Event>);
    let last_reads = last_reads(history);
    while let Some(mut position) = waiting.pop() {
        let next =
            position.programs.iter().zip(&calls).filter_map(|((done, _), all)| all.get(*done));
        let mut next: Vec<&Event> = next.copied().collect();
        next.sort_by_key(|event| std::cmp::Reverse(event.during.end));
        let Some(&due) = next.last() else { return Ok(()) };
        culprit = culprit.filter(|it| it.during.end >= due.during.end).or(Some(due));
        next.retain(|event| event.during.start <= due.during.end);
        // Otherwise each race whose outcome nobody looks at would double the rest of the search.
        let is_read_no_more = |at| last_reads.get(&at).is_none_or(|&last| last < due.during.end);
        position.system.forget_words(is_read_no_more);
        let mut moves: Vec<_> = next.iter().filter_map(|event| position.after(event)).collect();
        if let Some(harmless) = moves.iter().position(|(_, is_harmless)| *is_harmless) {
            moves = vec![moves.swap_remove(harmless)];
        }
        let positions = moves.into_iter().map(|(after, _)| after);
        waiting.extend(positions.filter(|after| seen.insert(FxBuildHasher.hash_one(after))));
    }
    let culprit = culprit.expect("a history with no calls is explained");
    let mut story: Vec<_> =
        history.iter().filter(|it| it.during.start <= culprit.during.end).collect();
    story.sort_by_key(|event| event.during.start);
    story.drain(..story.len().saturating_sub(CALLS_TOLD));
    Err(Verdict { culprit, story })
}

/// When the last read of each offset ended.
fn last_reads(history: &[Event]) -> FxHashMap<u64, Duration> {
    let mut last_reads = FxHashMap::default();
    for event in history {
        if let Call::Read(offset) | Call::Send(offset) | Call::Load(offset) = event.call {
            let last = last_reads.entry(offset).or_default();
            *last = event.during.end.max(*last);
        }
    }
    last_reads
}

impl fmt::Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { program, node, user, call, answer, during } = self;
        let (began, ended) = (during.start.as_secs_f64(), during.end.as_secs_f64());
        write!(formatter, "{began:.6}..{ended:.6} program {program} (node {node}, user {user}) ")?;
        match answer {
            Ok(Answer::Status(it)) => write!(
                formatter,
                "{call:?} = inode {:#x}, mode {:o}, {} links, user {}, size {}",
                it.inode, it.mode, it.links, it.user, it.size
            ),
            Ok(answer) => write!(formatter, "{call:?} = {answer:?}"),
            Err(error) => write!(formatter, "{call:?} = {error:?}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use nix::errno::Errno;

    use super::*;

    const DONE: kernel::Result<Answer> = Ok(Answer::Done);

    fn is_explained(calls: Vec<(usize, Range<u64>, Call, kernel::Result<Answer>)>) -> bool {
        let event = |(program, during, call, answer): (_, Range<u64>, _, _)| {
            let during = Duration::from_secs(during.start)..Duration::from_secs(during.end);
            Event { program, node: 0, user: 0, call, answer, during }
        };
        judge(&calls.into_iter().map(event).collect::<Vec<_>>()).is_ok()
    }

    #[test]
    fn a_rename_has_one_winner() {
        let rename = || Call::Rename("/a".into(), "/b".into(), 0);
        let race = |first, second| {
            let create = Call::OpenAndClose("/a".into(), libc::O_CREAT, 0o644);
            is_explained(vec![
                (0, 0..1, create, DONE),
                (0, 2..4, rename(), first),
                (1, 3..5, rename(), second),
            ])
        };
        assert!(race(DONE, Err(Errno::ENOENT)) && race(Err(Errno::ENOENT), DONE));
        assert!(!race(DONE, DONE) && !race(DONE, Err(Errno::ESTALE)));
        assert!(!race(Err(Errno::ENOENT), Err(Errno::ENOENT)));
    }

    #[test]
    fn a_change_that_would_do_nothing_at_first_can_take_effect_later() {
        let open = || Call::Open("/a".into(), libc::O_CREAT | libc::O_RDWR, 0o644);
        assert!(is_explained(vec![
            (0, 0..1, open(), DONE),
            (1, 0..1, open(), DONE),
            (0, 2..3, Call::Truncate(8), DONE),
            (0, 4..7, Call::Allocate(libc::FALLOC_FL_PUNCH_HOLE, 0, 8), DONE),
            (1, 5..6, Call::Write(0, 7), DONE),
            (1, 8..9, Call::Read(0), Ok(Answer::Number(0))),
        ]));
    }

    #[test]
    fn races_that_nobody_looks_at_do_not_keep_the_search_from_ending() {
        let open = || Call::Open("/a".into(), libc::O_CREAT | libc::O_RDWR, 0o644);
        let first_word_is = |word| {
            let mut calls = vec![(0, 0..1, open(), DONE), (1, 0..1, open(), DONE)];
            for (race, program) in (0..60).flat_map(|race| [(race, 0), (race, 1)]) {
                let write = Call::Write(8 * race, 1 + program as u64);
                calls.push((program, 2 * race + 2..2 * race + 3, write, DONE));
            }
            calls.push((0, 200..201, Call::Read(0), Ok(Answer::Number(word))));
            is_explained(calls)
        };
        assert_eq!([0, 1, 2].map(first_word_is), [false, true, true]);
    }

    #[test]
    fn a_read_may_miss_a_write_only_while_that_is_under_way() {
        let open = || Call::Open("/a".into(), libc::O_CREAT | libc::O_RDWR, 0o644);
        let read = |during, answer| {
            is_explained(vec![
                (0, 0..1, open(), DONE),
                (1, 0..1, open(), DONE),
                (0, 2..4, Call::Write(0, 7), DONE),
                (1, during, Call::Read(0), Ok(answer)),
            ])
        };
        assert!(read(3..5, Answer::End) && read(3..5, Answer::Number(7)));
        assert!(!read(5..6, Answer::End) && !read(5..6, Answer::Number(0)));
    }
}
