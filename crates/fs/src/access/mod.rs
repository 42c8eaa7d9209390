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

use std::rc::Rc;

use serde::{Deserialize, Serialize};

pub use self::credentials::{Capabilities, Credentials, Details, Namespace};
pub use self::rules::Rights;
use crate::calls::attributes::attributes_of;
use crate::coherence::InodeState;
use crate::interface::{Attributes, InodeId, Result};
use crate::node::Node;
use crate::setback::Attempt;
use crate::volume::View;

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

impl Node {
    /// The caller holds the inode's lock. A hot inode's host is asked at most once in a deferral, so
    /// the answer may still show set-id bits that a write has cleared since.
    pub(crate) async fn protection(self: &Rc<Self>, state: &InodeState) -> Attempt<Protection> {
        Ok(Protection::from(&self.seen_under_lock(state).await?))
    }

    /// Only what no host changes is sure to be current.
    pub(crate) async fn seen_under_lock(
        self: &Rc<Self>,
        state: &InodeState,
    ) -> Attempt<Attributes> {
        Ok(match state.deferred().map(|deferred| deferred.last_seen.get()) {
            None => attributes_of(&self.inspect(View::Current, |at| at.inode(state.id)).await?),
            Some(Some(seen)) => seen,
            Some(None) => Box::pin(self.sketch(state)).await?,
        })
    }

    /// Applies `rule` to an inode whose lock the caller holds. Root passes without a look at it.
    pub(crate) async fn check(
        self: &Rc<Self>,
        caller: &Credentials,
        state: &InodeState,
        rule: impl FnOnce(&Credentials, &Protection) -> Result<()>,
    ) -> Attempt<()> {
        if caller.is_root() { Ok(()) } else { Ok(rule(caller, &self.protection(state).await?)?) }
    }

    /// Checks that `caller` may take a name for `child` out of `directory`.
    pub(crate) async fn check_removal(
        self: &Rc<Self>,
        caller: &Credentials,
        directory: &InodeState,
        child: &InodeState,
    ) -> Attempt<()> {
        if caller.is_root() {
            return Ok(());
        }
        Ok(caller.may_remove(&self.protection(directory).await?, &self.protection(child).await?)?)
    }
}
