//! Storing and inheriting access control lists.

use std::rc::Rc;

use glockworks_format::extended_attributes;
use glockworks_runtime::random;

use super::{Step, Transaction};
use crate::access::{AccessList, ListKind};
use crate::interface::{Error, InodeId, NewInode};

/// Sets a list, or removes it. That leaves the mode alone.
pub(crate) fn store(
    change: &mut Transaction,
    inode: InodeId,
    kind: ListKind,
    list: Option<&AccessList>,
) -> Step<()> {
    let (tree, value) = (change.tree(inode), list.map(AccessList::encode));
    if extended_attributes::get(change, tree, kind.name())? == value {
        return Ok(());
    }
    match value {
        Some(value) => {
            change.answer_to_quotas(inode);
            extended_attributes::set(change, tree, kind.name(), &value)?.or(Err(Error::NoSpace))?;
        }
        None => _ = extended_attributes::remove(change, tree, kind.name())?,
    }
    let stored = change.inode_mut(inode)?;
    stored.set_lists(stored.lists().with(kind, list.is_some()).restamped(random()));
    Ok(())
}

/// An inode that is about to be made, with what it takes from its directory.
pub(crate) struct Heir {
    pub(crate) inode: NewInode,
    inherited: Option<Rc<AccessList>>,
}

impl Heir {
    /// A default list takes the place of the umask. A symbolic link heeds neither.
    pub(crate) fn new(mut new: NewInode, default: Option<Rc<AccessList>>) -> Self {
        let inherited = default.filter(|_| new.mode & libc::S_IFMT != libc::S_IFLNK);
        new.mode &= inherited.as_ref().map_or(!new.umask, |list| list.imposed_on(u32::MAX));
        Self { inode: new, inherited }
    }

    /// Call in the transaction that makes the inode, so that it is never seen without its lists.
    pub(crate) fn store_lists(&self, change: &mut Transaction, inode: InodeId) -> Step<()> {
        let Some(list) = self.inherited.as_deref() else { return Ok(()) };
        if self.inode.mode & libc::S_IFMT == libc::S_IFDIR {
            store(change, inode, ListKind::Default, Some(list))?;
        }
        store(change, inode, ListKind::Access, Some(list).filter(|it| !it.is_only_a_mode()))
    }
}
