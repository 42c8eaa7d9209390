//! The directory's half of a change to a name.

use bytes::Bytes;
use glockworks_format::directory::{self, Target};
use glockworks_format::{FileType, Inode};

use super::{Step, Transaction};
use crate::calls::attributes::{is_directory, touch};
use crate::calls::names::{Child, require_sure};
use crate::hot::Answer;
use crate::interface::{Error, InodeId, Listed};

fn child_of(target: Target) -> Child {
    Child { inode: InodeId(target.inode), file_type: target.file_type.mode_bits() }
}

fn require_directory(reading: &mut Transaction, inode: InodeId) -> Step<Inode> {
    Ok(Some(reading.inode(inode)?).filter(is_directory).ok_or(Error::NotDirectory)?)
}

pub(crate) fn find(at: &mut Transaction, parent: InodeId, name: &[u8]) -> Step<Option<Child>> {
    require_directory(at, parent)?;
    Ok(directory::find(at, at.tree(parent), name)?.map(child_of))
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
        if find(reading, parent, &entry.name)?.is_none() {
            return Err(reading.tree(parent).root().damage("has a name under another hash").into());
        }
    }
    listed.extend(found.into_iter().map(|entry| {
        let Child { inode, file_type } = child_of(entry.target);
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
    if require_sure(change, parent)?.links == 0 {
        return Err(Error::NotFound.into());
    }
    let tree = change.tree(parent);
    let before = match child {
        None => directory::remove(change, tree, name)?,
        Some(Child { inode, file_type }) => {
            let file_type = FileType::of_mode(file_type).ok_or(Error::Invalid)?;
            let target = Target { inode: inode.0, file_type };
            directory::insert(change, tree, name, target)?.or(Err(Error::NoSpace))?
        }
    };
    let subdirectories = |child: Option<Child>| u32::from(child.is_some_and(Child::is_directory));
    let stored = change.inode_mut(parent)?;
    let links = stored.links.get().checked_add(subdirectories(child)).ok_or(Error::TooManyLinks)?;
    stored.links.set(links.saturating_sub(subdirectories(before.map(child_of))));
    touch(stored);
    Ok(())
}

// The sender of the next three holds the child's lock, so nobody else can have changed a name of
// that child. If the directory is as they would leave it, they were done before.

pub(crate) fn insert_once(
    change: &mut Transaction,
    parent: InodeId,
    name: &[u8],
    child: Child,
) -> Step<Answer> {
    match find(change, parent, name)? {
        None => set(change, parent, name, Some(child))?,
        Some(found) if found == child => {}
        Some(_) => return Err(Error::Exists.into()),
    }
    Ok(Answer::Done)
}

pub(crate) fn remove_once(
    change: &mut Transaction,
    parent: InodeId,
    name: &[u8],
    child: Child,
) -> Step<Answer> {
    if find(change, parent, name)? == Some(child) {
        set(change, parent, name, None)?;
    }
    Ok(Answer::Done)
}

pub(crate) fn rename_once(
    change: &mut Transaction,
    from: (InodeId, &[u8]),
    to: (InodeId, &[u8]),
    child: Child,
    replaced: Option<Child>,
) -> Step<Answer> {
    if find(change, from.0, from.1)? == Some(child) {
        let found = find(change, to.0, to.1)?;
        if found != replaced {
            return Ok(Answer::Occupied(found));
        }
        set(change, from.0, from.1, None)?;
        set(change, to.0, to.1, Some(child))?;
    }
    Ok(Answer::Done)
}
