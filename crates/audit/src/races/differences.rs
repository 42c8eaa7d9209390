//! The differences from a local file system that `docs/semantics.md` lists, and that a race can meet.
//!
//! Each is a call that changed nothing. It is counted and set aside, so that it cannot hide a new
//! bug, and the rest of the history must then be legal.

use super::call::{Call, Entry, PAGE, Reply, Space, Via};
use crate::time::{Nanos, SECOND};

/// How long `getcwd` may take to learn of another node's rename.
const A_MOMENT: Nanos = SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Difference {
    OldWorkingDirectory,
    BusyPunch,
}

impl Difference {
    pub fn describe(self) -> &'static str {
        match self {
            Self::OldWorkingDirectory => "getcwd was wrong just after another node's rename",
            Self::BusyPunch => "a punch was refused while its node faulted on the range",
        }
    }
}

/// The known difference that this call's answer could be a case of.
pub fn of(entry: &Entry, history: &[Entry]) -> Option<Difference> {
    let elsewhere = history.iter().filter(|it| {
        it.node != entry.node
            && it.span.from < entry.span.to
            && !matches!(it.reply, Reply::Error(_))
    });
    let happened_since = |since: Nanos, is_cause: fn(&Call) -> bool| {
        elsewhere.clone().any(|it| it.span.to > since && is_cause(&it.call))
    };
    match (&entry.call, &entry.reply) {
        // Only an old path is documented. A name of tildes was never any directory's.
        (Call::Getcwd, Reply::Text(path)) if !path.contains('~') => {
            let since = entry.span.from.saturating_sub(A_MOMENT);
            (happened_since(since, |call| matches!(call, Call::Rename(..)))
                && !happened_since(since, |call| matches!(call, Call::Rmdir(_))))
            .then_some(Difference::OldWorkingDirectory)
        }
        (
            &Call::Fallocate(_, Space::Punch | Space::Zero, offset, length),
            Reply::Error(libc::EBUSY),
        ) => {
            let pages = offset / PAGE..(offset + length).div_ceil(PAGE);
            let faults = |other: &Entry| match other.call {
                Call::Read(_, at, Via::Mapping) | Call::Write(_, at, Via::Mapping, _) => {
                    pages.contains(&(at.offset() / PAGE))
                }
                _ => false,
            };
            let is_beside = |it: &&Entry| it.node == entry.node && it.span.overlaps(entry.span);
            history.iter().filter(is_beside).any(faults).then_some(Difference::BusyPunch)
        }
        _ => None,
    }
}
