//! The wrong answers that we already know of: some of the README's known bugs, and one difference
//! that `docs/semantics.md` lists because FUSE leaves no way round it.
//!
//! Each is a call that changed nothing. It is counted and set aside, so that it cannot hide a new
//! bug, and the rest of the history must then be legal. A run that meets a known bug is not clean.

use super::call::{Call, Entry, Reply, Slot, Start};
use crate::time::{Nanos, SECOND};

/// How long `getcwd` may take to learn of another node's rename.
const A_MOMENT: Nanos = SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Difference {
    OldWorkingDirectory,
    RemovedWorkingDirectory,
    FreedInode,
}

impl Difference {
    pub fn is_a_bug(self) -> bool {
        self != Self::OldWorkingDirectory
    }

    pub fn describe(self) -> &'static str {
        match self {
            Self::OldWorkingDirectory => "getcwd was wrong just after another node's rename",
            Self::RemovedWorkingDirectory => "getcwd was wrong just after another node's rmdir",
            Self::FreedInode => "an inode that another node had removed gave ESTALE",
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
        (Call::Getcwd, Reply::Text(_) | Reply::Error(libc::ENOENT)) => {
            let since = entry.span.from.saturating_sub(A_MOMENT);
            if happened_since(since, |call| matches!(call, Call::Rmdir(_))) {
                return Some(Difference::RemovedWorkingDirectory);
            }
            // Only an old path is documented. The mount moves a directory by way of a name of tildes.
            let is_a_path = matches!(&entry.reply, Reply::Text(path) if !path.contains('~'));
            let was_renamed = happened_since(since, |call| matches!(call, Call::Rename(..)));
            (is_a_path && was_renamed).then_some(Difference::OldWorkingDirectory)
        }
        (Call::Open(path, ..), Reply::Error(libc::ESTALE | libc::ENOENT))
            if path.start == Start::Descriptor(Slot::PathOnly) =>
        {
            happened_since(0, removes_a_name).then_some(Difference::FreedInode)
        }
        _ => None,
    }
}

fn removes_a_name(call: &Call) -> bool {
    matches!(call, Call::Rename(..) | Call::Rmdir(_) | Call::Unlink(_))
}
