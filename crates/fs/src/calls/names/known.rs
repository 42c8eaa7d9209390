//! Names that are cached under the lock of the inode that they stand for.
//!
//! Nothing can be cached under a hot directory's lock. But no name can be removed or renamed without
//! the exclusive lock of its inode, so a node that holds that lock in any mode can trust the name.
//! A node's own new files are thus found, renamed and deleted without asking the host where they are.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_cluster::{Deferral, Mode, Request, Wait};
use glockworks_runtime::timeout;
use smallvec::SmallVec;

use super::Child;
use crate::coherence::{InodeState, LockSet};
use crate::interface::InodeId;
use crate::node::Node;
use crate::setback::Attempt;

/// A mere guess must not keep a directory's lock for long, nor get as far as replacing its host.
pub(crate) const GUESS_PATIENCE: Duration = Duration::from_millis(90);

#[derive(Default)]
pub(crate) struct KnownName {
    /// The directory, the name, and the inode as the directory has it.
    known: RefCell<Option<(InodeId, Bytes, Child)>>,
    /// The inode's names have not changed since the node gave out this number.
    steady_since: Cell<u64>,
}

impl KnownName {
    pub(crate) fn forget(&self, number: u64) {
        self.known.take();
        self.steady_since.set(number);
    }

    /// Whether a name that was read after the node gave out `number` must still be right.
    pub(super) fn is_steady_since(&self, number: u64) -> bool {
        self.steady_since.get() <= number
    }
}

/// Lives while a call may be changing some inodes' names, however the call ends.
pub(super) struct ChangingNames<'a> {
    node: &'a Node,
    states: SmallVec<[Rc<InodeState>; 2]>,
}

impl Drop for ChangingNames<'_> {
    fn drop(&mut self) {
        for state in &self.states {
            state.name.steady_since.set(self.node.next_number());
        }
    }
}

impl Node {
    pub(super) fn changing_names(
        &self,
        locks: &LockSet,
        inodes: impl IntoIterator<Item = InodeId>,
    ) -> ChangingNames<'_> {
        let states = inodes.into_iter().map(|inode| Rc::clone(locks.get(inode)));
        ChangingNames {
            node: self,
            states: states.inspect(|state| self.forget_name(state)).collect(),
        }
    }

    pub(super) fn known_child(&self, parent: &InodeState, name: &[u8]) -> Option<Child> {
        let inode = *parent.deferred()?.name_hints.borrow().get(name)?;
        match &*self.inodes.get(inode)?.name.known.borrow() {
            Some((directory, known, child)) if *directory == parent.id && known == name => {
                Some(*child)
            }
            _ => None,
        }
    }

    /// The caller holds the child's lock, and has held it since it learnt the name.
    pub(super) fn remember_name(&self, parent: &InodeState, name: &[u8], child: Child) {
        let (Some(deferred), Some(state)) = (parent.deferred(), self.inodes.get(child.inode))
        else {
            return;
        };
        self.drop_hint(&state);
        let name = Bytes::copy_from_slice(name);
        deferred.name_hints.borrow_mut().insert(name.clone(), child.inode);
        state.name.known.replace(Some((parent.id, name, child)));
    }

    /// A name that was found before its inode's lock came cannot be kept. A hot file will be wanted
    /// again, so this finds it once more now, while no caller is waiting.
    pub(super) fn find_again_soon(self: &Rc<Self>, parent: InodeId, name: &[u8], child: Child) {
        let (node, name) = (Rc::clone(self), Bytes::copy_from_slice(name));
        self.tasks.spawn(async move {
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
        let directory = self.acquire_inode(parent, attempt).await?;
        let asked_at = self.next_number();
        if self.find(&directory, name).await? == Some(child)
            && self.acquire_inode(child.inode, attempt).await?.name.is_steady_since(asked_at)
        {
            self.remember_name(&directory, name, child);
        }
        Ok(())
    }

    pub(crate) fn forget_name(&self, state: &InodeState) {
        self.drop_hint(state);
        state.name.forget(u64::MAX);
    }

    fn drop_hint(&self, state: &InodeState) {
        if let Some((parent, name, _)) = &*state.name.known.borrow()
            && let Some(deferred) = self.inodes.get(*parent).and_then(|parent| parent.deferred())
        {
            deferred.name_hints.borrow_mut().remove(name);
        }
    }
}
