//! A host's changes of names, which may be asked for twice.
//!
//! Their sender holds the child's lock, so nobody else can have changed a name of that child. If the
//! directory is as they would leave it, they were done before.

use super::Answer;
use crate::interface::{Error, InodeId};
use crate::volume::entries::{Child, find, set};
use crate::volume::{Step, Transaction};

pub(super) fn insert_once(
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

pub(super) fn remove_once(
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

pub(super) fn rename_once(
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
