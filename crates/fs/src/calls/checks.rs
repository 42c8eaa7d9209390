//! Applying the rules of [`crate::access`] under the locks.

use std::rc::Rc;

use glockworks_cluster::Committers;
use glockworks_format::Inode;

use super::Calls;
use crate::access::{Credentials, ListKind, Permissions, Protection};
use crate::coherence::InodeState;
use crate::interface::{Attributes, Error, Result};
use crate::setback::Attempt;
use crate::volume::View;
use crate::volume::attributes::attributes_of;

/// As [`Calls::check`], within a transaction. A verdict that depends on a list is left undecided.
pub(super) fn check_stored(
    caller: &Credentials,
    stored: &Inode,
    rule: impl FnOnce(&Credentials, &Permissions) -> Result<()>,
) -> Result<()> {
    if caller.is_root() {
        return Ok(());
    }
    let file = Permissions::from(Protection::from(&attributes_of(stored)));
    if caller.needs_list(&file) { Err(Error::Undecided) } else { rule(caller, &file) }
}

impl Calls {
    /// The caller holds the inode's lock. A hot inode's host is asked at most once in a deferral, so
    /// the answer may still show set-id bits that a write has cleared since.
    pub(crate) async fn protection(self: &Rc<Self>, state: &InodeState) -> Attempt<Protection> {
        Ok(Protection::from(&self.seen_under_lock(state).await?))
    }

    /// As [`Self::protection`], with the access list if a verdict on `caller` may depend on it.
    pub(crate) async fn permissions(
        self: &Rc<Self>,
        caller: &Credentials,
        state: &InodeState,
    ) -> Attempt<Permissions> {
        let mut file = Permissions::from(self.protection(state).await?);
        if caller.needs_list(&file) {
            file.list = self.stored_list(state, &file, ListKind::Access).await?;
        }
        Ok(file)
    }

    /// Only what no host changes is sure to be current.
    pub(crate) async fn seen_under_lock(
        self: &Rc<Self>,
        state: &InodeState,
    ) -> Attempt<Attributes> {
        Ok(match state.deferred().map(|deferred| deferred.last_seen.get()) {
            None => {
                attributes_of(&self.node.inspect(View::Current, |at| at.inode(state.id)).await?)
            }
            Some(Some(seen)) => seen,
            Some(None) => Box::pin(self.hosts.sketch(state)).await?,
        })
    }

    /// Applies `rule` to an inode whose lock the caller holds. Root passes without a look at it.
    pub(crate) async fn check(
        self: &Rc<Self>,
        caller: &Credentials,
        state: &InodeState,
        rule: impl FnOnce(&Credentials, &Permissions) -> Result<()>,
    ) -> Attempt<()> {
        if caller.is_root() {
            Ok(())
        } else {
            Ok(rule(caller, &self.permissions(caller, state).await?)?)
        }
    }

    /// Call after a change, while its locks are still held, so that the answer stays true.
    pub(crate) async fn commit_for(&self, caller: &Credentials) -> Attempt<()> {
        if caller.never_syncs {
            Box::pin(self.node.storage.commit_all()).await?;
            // The masters are no fault of this node's, and the call's deadline bounds the wait.
            let _waiting = self.node.member.begin_long_job();
            Box::pin(self.node.member.confirm_commits(Committers::Anybody)).await?;
        }
        Ok(())
    }

    /// Checks that `caller` may take a name for `child` out of `directory`.
    pub(crate) async fn check_removal(
        self: &Rc<Self>,
        caller: &Credentials,
        directory: &InodeState,
        child: &InodeState,
    ) -> Attempt<()> {
        self.require_mutable(directory).await?;
        self.require_mutable(child).await?;
        if caller.is_root() {
            return Ok(());
        }
        let directory = self.permissions(caller, directory).await?;
        Ok(caller.may_remove(&directory, &self.protection(child).await?)?)
    }
}
