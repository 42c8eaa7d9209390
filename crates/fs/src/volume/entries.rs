//! The directory's half of a change to a name.

use std::time::Duration;

use bytes::Bytes;
use glockworks_format::directory::{self, Target};
use glockworks_format::intents::Stamp;
use glockworks_format::{FileType, Inode, NAME_BYTES_MAX, Time};
use glockworks_runtime::wall_clock;
use serde::{Deserialize, Serialize};

use super::attributes::{is_directory, require_sure, touch};
use super::claimed::NameChange;
use super::{Step, Transaction};
use crate::interface::{Error, InodeId, Listed, Result};

/// What a name stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Child {
    pub(crate) inode: InodeId,
    /// The file type bits of `st_mode`.
    pub(crate) file_type: u32,
}

impl Child {
    pub(crate) fn parts(self) -> (InodeId, u32) {
        (self.inode, self.file_type)
    }

    pub(crate) fn is_directory(self) -> bool {
        self.file_type == FileType::Directory.mode_bits()
    }

    pub(crate) fn target(self) -> Result<Target> {
        let file_type = FileType::of_mode(self.file_type).ok_or(Error::Invalid)?;
        Ok(Target { inode: self.inode.0, file_type })
    }
}

impl From<Target> for Child {
    fn from(target: Target) -> Self {
        Self { inode: InodeId(target.inode), file_type: target.file_type.mode_bits() }
    }
}

fn require_directory(reading: &mut Transaction, inode: InodeId) -> Step<Inode> {
    let stored = Some(reading.inode(inode)?).filter(is_directory).ok_or(Error::NotDirectory)?;
    reading.require_known_claims(&stored).map(|()| stored)
}

pub(crate) fn find(at: &mut Transaction, parent: InodeId, name: &[u8]) -> Step<Option<Child>> {
    require_directory(at, parent)?;
    at.space.rolls.require_unclaimed(parent, name)?;
    find_stored(at, parent, name)
}

/// What the entry says, whether or not the name is claimed.
pub(crate) fn find_stored(
    at: &mut Transaction,
    parent: InodeId,
    name: &[u8],
) -> Step<Option<Child>> {
    Ok(directory::find(at, at.tree(parent), name)?.map(Child::from))
}

pub(crate) fn list(
    reading: &mut Transaction,
    parent: InodeId,
    position: u64,
    limit: usize,
) -> Step<Vec<Listed>> {
    let above = InodeId(require_directory(reading, parent)?.parent.get());
    let dots = [(".", parent, 1), ("..", above, directory::FIRST_POSITION)];
    let dots = dots.into_iter().skip(position.min(2) as usize).take(limit);
    let file_type = FileType::Directory.mode_bits();
    let mut listed: Vec<_> = dots
        .map(|(name, inode, next_position)| Listed {
            name: name.into(),
            inode,
            file_type,
            next_position,
        })
        .collect();
    let found = directory::list(reading, reading.tree(parent), position, limit - listed.len())?;
    // Only names that share a hash make a listing longer, and that is far more likely damage.
    for entry in found.iter().filter(|_| listed.len() + found.len() > limit) {
        if find_stored(reading, parent, &entry.name)?.is_none() {
            return Err(reading.tree(parent).root().damage("has a name under another hash").into());
        }
    }
    listed.extend(found.into_iter().map(|entry| {
        let Child { inode, file_type } = entry.target.into();
        Listed {
            name: Bytes::from(entry.name),
            inode,
            file_type,
            next_position: entry.next_position,
        }
    }));
    Ok(listed)
}

/// Makes `name` stand for `child`, or for nothing, whatever it stood for before.
pub(crate) fn set(
    change: &mut Transaction,
    parent: InodeId,
    name: &[u8],
    child: Option<Child>,
) -> Step<()> {
    require_changeable(change, parent)?;
    change.space.rolls.require_unclaimed(parent, name)?;
    change.note_new_footing();
    let before = store(change, parent, name, child)?;
    let subdirectories = |child: Option<Child>| u32::from(child.is_some_and(Child::is_directory));
    let stored = change.inode_mut(parent)?;
    let links = stored.links.get().checked_add(subdirectories(child)).ok_or(Error::TooManyLinks)?;
    stored.links.set(links.saturating_sub(subdirectories(before.map(Child::from))));
    touch(stored);
    Ok(())
}

pub(crate) fn require_changeable(change: &mut Transaction, parent: InodeId) -> Step<()> {
    match require_sure(change, parent)? {
        stored if !is_directory(&stored) => Err(Error::NotDirectory.into()),
        stored if stored.links == 0 => Err(Error::NotFound.into()),
        _ => Ok(()),
    }
}

/// Returns what the name stood for.
fn store(
    change: &mut Transaction,
    parent: InodeId,
    name: &[u8],
    child: Option<Child>,
) -> Step<Option<Target>> {
    let tree = change.tree(parent);
    let Some(child) = child else { return directory::remove(change, tree, name) };
    Ok(directory::insert(change, tree, name, child.target()?)?.or(Err(Error::NoSpace))?)
}

/// Changes the directory's times for its claim number `count`, unless they account for that already.
pub(crate) fn stamp_grant(change: &mut Transaction, parent: InodeId, count: u64) -> Step<()> {
    let stored = change.inode_mut(parent)?;
    if stored.claims_granted() < count {
        stored.set_claims_granted(count);
        touch(stored);
    }
    Ok(())
}

/// Applies an intent. If its grant changed the times, that may have died with an earlier host.
pub(crate) fn take_in(
    change: &mut Transaction,
    parent: InodeId,
    intent: &NameChange,
    snapshot_time: Option<Duration>,
) -> Step<()> {
    for (name, child) in intent.names().into_iter().zip([None, Some(intent.child)]) {
        name.map(|name| store(change, parent, name, child)).transpose()?;
    }
    match (intent.stamp, snapshot_time) {
        (Stamp::Granted(count), _) if count <= change.inode(parent)?.claims_granted() => Ok(()),
        // Each mount of a snapshot takes them in afresh, so neither the clock nor their order may count.
        (_, Some(taken)) => {
            change.inode_mut(parent).map(|stored| stamp(stored, next_time(stored).max(taken)))
        }
        (Stamp::Granted(count), None) => stamp_grant(change, parent, count),
        (Stamp::Due(made), None) => {
            change.inode_mut(parent).map(|stored| stamp_late(stored, Duration::from_nanos(made)))
        }
    }
}

/// The times must change, and not to the future, whatever the sender's clock said.
fn stamp_late(stored: &mut Inode, made: Duration) {
    stamp(stored, made.max(next_time(stored)).min(wall_clock()));
}

fn next_time(stored: &Inode) -> Duration {
    Duration::from_secs(stored.changed.seconds.get().max(0) as u64)
        + Duration::from_nanos(u64::from(stored.changed.nanoseconds.get()) + 1)
}

fn stamp(stored: &mut Inode, time: Duration) {
    stored.modified = Time::new(time.as_secs() as i64, time.subsec_nanos());
    stored.changed = stored.modified;
}

pub(crate) fn check_name(name: &[u8]) -> Result<()> {
    if name.len() > NAME_BYTES_MAX {
        return Err(Error::NameTooLong);
    }
    let is_special =
        matches!(name, b"" | b"." | b"..") || name.contains(&b'/') || name.contains(&0);
    if is_special { Err(Error::Invalid) } else { Ok(()) }
}
