//! Keeping the names of [`crate::hot`] directories that a node knows in step with its calls.

use std::rc::Rc;

use bytes::Bytes;
use glockworks_cluster::{Deferral, Mode, Request, Wait};
use glockworks_runtime::timeout;
use smallvec::SmallVec;

use super::Names;
use crate::calls::GUESS_PATIENCE;
use crate::coherence::{InodeState, LockSet};
use crate::interface::InodeId;
use crate::setback::Attempt;
use crate::volume::entries::Child;

/// Lives while a call may be changing some inodes' names, however the call ends.
pub(super) struct ChangingNames<'a> {
    names: &'a Names,
    states: SmallVec<[Rc<InodeState>; 2]>,
}

impl Drop for ChangingNames<'_> {
    fn drop(&mut self) {
        for state in &self.states {
            state.name.steady_since.set(self.names.node.next_number());
        }
    }
}

impl Names {
    pub(super) fn changing_names(
        &self,
        locks: &LockSet,
        inodes: impl IntoIterator<Item = InodeId>,
    ) -> ChangingNames<'_> {
        let states = inodes.into_iter().map(|inode| Rc::clone(locks.get(inode)));
        ChangingNames {
            names: self,
            states: states.inspect(|state| self.hosts.forget_name(state)).collect(),
        }
    }

    /// A name that was found before its inode's lock came cannot be kept. A hot file will be wanted
    /// again, so this finds it once more now, while no caller is waiting.
    pub(super) fn find_again_soon(self: &Rc<Self>, parent: InodeId, name: &[u8], child: Child) {
        let (node, name) = (Rc::clone(self), Bytes::copy_from_slice(name));
        self.node.tasks.spawn(async move {
            let _only_a_guess =
                timeout(GUESS_PATIENCE, node.find_again(parent, &name, child)).await;
        });
    }

    async fn find_again(
        self: &Rc<Self>,
        parent: InodeId,
        name: &[u8],
        child: Child,
    ) -> Attempt<()> {
        let attempt = Request::new(Mode::Shared, Wait::Try).with_deferral(Deferral::Accept);
        let directory = self.locks.acquire_inode(parent, attempt).await?;
        let asked_at = self.node.next_number();
        if self.find(&directory, name).await? == Some(child)
            && self.locks.acquire_inode(child.inode, attempt).await?.name.is_steady_since(asked_at)
        {
            self.hosts.remember_name(&directory, name, child);
        }
        Ok(())
    }
}
