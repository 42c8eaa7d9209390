//! Reading and changing an inode's attributes, within one transaction.

use bytes::Bytes;
use glockworks_format::{BLOCK_BYTES, FileType, Inode, Time, extended_attributes, losses};
use glockworks_runtime::wall_clock;

use super::growth::require_last_page;
use super::shape::resize;
use super::{Step, Transaction};
use crate::interface::{AttributeChanges, Attributes, Error, InodeId, NewTime, Timestamp};
use crate::setback::Setback;

pub(crate) fn now() -> Time {
    let now = wall_clock();
    Time::new(now.as_secs() as i64, now.subsec_nanos())
}

/// Stamps a change to a file's data or a directory's names.
pub(crate) fn touch(inode: &mut Inode) {
    inode.modified = now();
    inode.changed = inode.modified;
    if inode.file_type() == Some(FileType::Regular) {
        inode.raise_contents_version();
    }
}

pub(crate) fn drop_privileges(inode: &mut Inode) {
    let executable_by_group = inode.mode.get() & libc::S_IXGRP != 0;
    inode.mode &= !(libc::S_ISUID | if executable_by_group { libc::S_ISGID } else { 0 });
}

pub(crate) fn set_permissions(inode: &mut Inode, permissions: u32) {
    inode.set_flag(Inode::WAS_EXECUTABLE, may_be_running(inode));
    inode.mode.set(inode.mode.get() & libc::S_IFMT | permissions & !libc::S_IFMT);
}

pub(crate) fn is_directory(inode: &Inode) -> bool {
    inode.file_type() == Some(FileType::Directory)
}

pub(crate) fn may_be_running(inode: &Inode) -> bool {
    !is_directory(inode) && (inode.mode.get() & 0o111 != 0 || inode.has_flag(Inode::WAS_EXECUTABLE))
}

pub(crate) fn attributes_of(inode: &Inode) -> Attributes {
    let time =
        |time: Time| Timestamp { seconds: time.seconds.get(), nanoseconds: time.nanoseconds.get() };
    let allocated_bytes = inode.charged_blocks().saturating_mul(BLOCK_BYTES);
    Attributes {
        inode: InodeId(inode.id()),
        parent: is_directory(inode).then(|| InodeId(inode.parent.get())),
        mode: inode.mode.get(),
        lists: inode.lists(),
        may_be_running: may_be_running(inode),
        has_every_name: inode.has_flag(Inode::HAS_EVERY_NAME),
        links: inode.links.get(),
        user: inode.user.get(),
        group: inode.group.get(),
        device: inode.device.get(),
        size: if is_directory(inode) { allocated_bytes.max(BLOCK_BYTES) } else { inode.size.get() },
        // Some programs take a file with no blocks to be all holes, but its bytes may be inline.
        allocated_bytes: allocated_bytes.max(inode.bytes().min(1) * 512),
        accessed: time(inode.accessed),
        modified: time(inode.modified),
        changed: time(inode.changed),
        contents_version: inode.contents_version(),
        writers_turn: if is_directory(inode) { 0 } else { inode.writers_turn() },
        born: inode.born(),
        quota_tree: inode.quota_tree(),
        is_immutable: inode.is_immutable(),
    }
}

pub(crate) fn require_mutable(inode: Inode) -> Result<Inode, Error> {
    if inode.is_immutable() { Err(Error::NotPermitted) } else { Ok(inode) }
}

/// The inode, unless its link count is in doubt, or the reaper has begun to take it apart.
pub(crate) fn require_sure(reading: &mut Transaction, inode: InodeId) -> Step<Inode> {
    let stored = reading.inode(inode)?;
    if stored.has_flag(Inode::DYING) {
        return Err(Error::Stale.into());
    }
    reading.require_known_claims(&stored)?;
    if stored.has_flag(Inode::UNSURE) { Err(Setback::Unsure(inode).into()) } else { Ok(stored) }
}

pub(crate) fn describe(reading: &mut Transaction, inode: InodeId) -> Step<Attributes> {
    let stored = require_sure(reading, inode)?;
    reading.require_last_open(&stored, false)?;
    Ok(attributes_of(&stored))
}

/// Writing a mapped page back stamps the file, which would undo such a change. So every node's
/// earlier stores must be written back first.
pub(crate) fn sets_a_date(changes: &AttributeChanges) -> bool {
    matches!(changes.modified, Some(NewTime::At(_)))
}

/// Stops with [`Setback::Changed`] if the change is one that needs an exclusive lock.
pub(crate) fn change_hosted(
    change: &mut Transaction,
    inode: InodeId,
    changes: &AttributeChanges,
    last_page: Option<u64>,
) -> Step<()> {
    let stored = require_sure(change, inode)?;
    let changes_access = changes.permissions.or(changes.user).or(changes.group).is_some();
    let (old, new) = (stored.bytes(), changes.size.unwrap_or(stored.bytes()));
    if new < old || changes_access || sets_a_date(changes) && !is_directory(&stored) {
        return Err(Setback::Changed.into());
    }
    require_last_page(old, new, |page| last_page == Some(page))?;
    apply(change, inode, changes)
}

pub(crate) fn apply(
    change: &mut Transaction,
    inode: InodeId,
    changes: &AttributeChanges,
) -> Step<()> {
    require_mutable(require_sure(change, inode)?)?;
    if changes.user.is_some() {
        change.answer_to_quotas(inode);
    }
    if let Some(size) = changes.size {
        touch(change.inode_mut(inode)?);
        if size < change.inode(inode)?.size.get() {
            change.note_writer(inode)?;
        }
        resize(change, inode, size)?;
    }
    let stored = change.inode_mut(inode)?;
    stored.changed = now();
    if changes.drop_privileges && !is_directory(stored) {
        drop_privileges(stored);
    }
    if let Some(permissions) = changes.permissions {
        set_permissions(stored, permissions);
    }
    stored.user.set(changes.user.unwrap_or(stored.user.get()));
    stored.group.set(changes.group.unwrap_or(stored.group.get()));
    let changed = stored.changed;
    let time = |new| match new {
        NewTime::Now => changed,
        NewTime::At(at) => Time::new(at.seconds, at.nanoseconds),
    };
    stored.accessed = changes.accessed.map_or(stored.accessed, time);
    stored.modified = changes.modified.map_or(stored.modified, time);
    Ok(())
}

pub(crate) fn extended(reading: &mut Transaction, inode: InodeId, name: &[u8]) -> Step<Bytes> {
    reading.inode(inode)?;
    let value = extended_attributes::get(reading, reading.tree(inode), name)?;
    Ok(value.ok_or(Error::NoSuchAttribute)?.into())
}

/// The names in one stretch from `position`, and where the next stretch starts.
pub(crate) fn extended_names(
    reading: &mut Transaction,
    inode: InodeId,
    position: u64,
) -> Step<(Vec<Bytes>, Option<u64>)> {
    reading.inode(inode)?;
    let (tree, mut names, mut next) = (reading.tree(inode), Vec::new(), None);
    let has_ended = reading.stretch(|blocks| {
        extended_attributes::scan(blocks, tree, position, |name, following| {
            names.extend((name != losses::NAME).then(|| Bytes::copy_from_slice(name)));
            next = following;
        })
    })?;
    Ok((names, next.filter(|_| !has_ended)))
}
