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

use serde::{Deserialize, Serialize};

pub use self::credentials::{Capabilities, Credentials, Details, Namespace};
pub use self::rules::Rights;
use crate::interface::{Attributes, InodeId};

/// All that the rules need to know about an inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protection {
    pub inode: InodeId,
    /// File type and permission bits, as in `st_mode`.
    pub mode: u32,
    pub user: u32,
    pub group: u32,
}

impl Protection {
    /// Whether running the file would give the privileges of its owner or its group.
    fn has_set_id_bits(&self) -> bool {
        !self.is_directory() && self.mode & (libc::S_ISUID | libc::S_ISGID) != 0
    }

    fn is_directory(&self) -> bool {
        self.mode & libc::S_IFMT == libc::S_IFDIR
    }
}

impl From<&Attributes> for Protection {
    fn from(&Attributes { inode, mode, user, group, .. }: &Attributes) -> Self {
        Self { inode, mode, user, group }
    }
}
