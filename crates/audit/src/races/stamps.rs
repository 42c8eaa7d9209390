//! A modification time must differ after every change, however quick: programs such as Python's
//! importer list a directory again only if it does. Local file systems see to that from Linux 6.13.
//!
//! The model knows only that a time is recent, so this is checked apart from it.

use super::call::{Call, Entry, On, Path, Reply, Slot, Start, Time, Via};

/// What a call is sure to be about, whatever has been renamed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Subject {
    /// `/a`, which no move renames.
    Directory,
    /// The file that was `/a/f` when the descriptors were opened.
    File,
}

fn of_slot(slot: Slot) -> Option<Subject> {
    match slot {
        Slot::ReadWrite | Slot::ReadOnly | Slot::Appending | Slot::PathOnly => Some(Subject::File),
        Slot::Parent => Some(Subject::Directory),
        _ => None,
    }
}

fn is_at_depth(path: &Path, depth: usize) -> bool {
    path.start == Start::Arena && path.names().next() == Some("a") && path.names().count() == depth
}

fn looks_at(entry: &Entry) -> Option<(Subject, i64)> {
    let subject = match &entry.call {
        Call::Stat(On::Descriptor(slot)) => of_slot(*slot)?,
        Call::Stat(On::Path(path)) | Call::Lstat(path) if is_at_depth(path, 1) => {
            Subject::Directory
        }
        _ => return None,
    };
    match entry.reply {
        Reply::Attributes(seen) if seen.modified == Time::Recent => Some((subject, seen.stamp)),
        _ => None,
    }
}

/// A rename is left out, since one between two names of the same file changes nothing.
fn changes(entry: &Entry) -> Option<Subject> {
    use Call::*;
    match &entry.call {
        _ if entry.reply != Reply::Done => None,
        Write(slot, _, Via::Plain, _) | Append(slot, _) => of_slot(*slot),
        Mknod(path) | Mkdir(path) | Symlink(path) | Link(_, path) | Unlink(path) | Rmdir(path) => {
            is_at_depth(path, 2).then_some(Subject::Directory)
        }
        _ => None,
    }
}

/// The places in the history of a look, a later change, and a later look that saw the same time.
pub fn find_unchanged(history: &[Entry]) -> Option<[usize; 3]> {
    let looks = history.iter().enumerate().filter_map(|(place, it)| Some((place, looks_at(it)?)));
    let looks: Vec<_> = looks.collect();
    looks.iter().find_map(|&(later, seen)| {
        let &(earlier, _) = looks.iter().find(|(_, other)| *other == seen)?;
        let (after, before) = (history[earlier].span.to, history[later].span.from);
        let is_between = |it: &Entry| after < it.span.from && it.span.to < before;
        let change = history.iter().position(|it| is_between(it) && changes(it) == Some(seen.0))?;
        Some([earlier, change, later])
    })
}
