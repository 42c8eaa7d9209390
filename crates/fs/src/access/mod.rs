//! Who may do what.
//!
//! The kernel checks permissions before it sends a request, but against its own copy of an inode,
//! and it holds no cluster lock while it does. So every call is checked again here, under the lock
//! that covers it. [`Credentials`] say who is calling, and `rules` decides.
//!
//! A hot inode needs no check at its host. No host changes an inode's owners or permissions, so
//! they stay as they are for as long as the caller holds the inode's lock, even in deferred mode.

mod credentials;
mod rules;
#[cfg(test)]
mod tests;

use std::ops::Deref;
use std::rc::Rc;

pub use glockworks_format::access_lists::{AccessList, ListKind, Lists, Tag};
use serde::{Deserialize, Serialize};

pub use self::credentials::{Capabilities, Credentials, Details, Namespace};
pub use self::rules::Rights;
use crate::interface::{Attributes, InodeId};

/// While this stays the same, so does every verdict on the inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protection {
    pub inode: InodeId,
    /// File type and permission bits, as in `st_mode`.
    pub mode: u32,
    pub user: u32,
    pub group: u32,
    pub lists: Lists,
}

/// All that the rules need to know about an inode.
#[derive(Clone, Debug)]
pub struct Permissions {
    protection: Protection,
    /// The access list, if it has been read. A rule that needs one which has not is undecided.
    pub(crate) list: Option<Rc<AccessList>>,
}

impl From<Protection> for Permissions {
    fn from(protection: Protection) -> Self {
        Self { protection, list: None }
    }
}

impl Deref for Permissions {
    type Target = Protection;

    fn deref(&self) -> &Protection {
        &self.protection
    }
}

impl Protection {
    /// Whether running the file would give the privileges of its owner or its group.
    pub fn has_set_id_bits(&self) -> bool {
        !self.is_directory() && self.mode & (libc::S_ISUID | libc::S_ISGID) != 0
    }

    fn is_directory(&self) -> bool {
        self.mode & libc::S_IFMT == libc::S_IFDIR
    }
}

impl From<&Attributes> for Protection {
    fn from(&Attributes { inode, mode, user, group, lists, .. }: &Attributes) -> Self {
        Self { inode, mode, user, group, lists }
    }
}
