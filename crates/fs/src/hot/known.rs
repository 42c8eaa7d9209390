//! Names that are cached under the lock of the inode that they stand for.
//!
//! Nothing can be cached under a hot directory's lock. But no name can be removed or renamed without
//! the exclusive lock of its inode, so a node that holds that lock in any mode can trust the name.
//! A node's own new files are thus found, renamed and deleted without asking the host where they are.

use bytes::Bytes;

use super::Hosts;
use crate::coherence::InodeState;
use crate::volume::entries::Child;

impl Hosts {
    pub(crate) fn known_child(&self, parent: &InodeState, name: &[u8]) -> Option<Child> {
        let inode = *parent.deferred()?.name_hints.borrow().get(name)?;
        match &*self.locks.inodes.get(inode)?.name.known.borrow() {
            Some((directory, known, child)) if *directory == parent.id && known == name => {
                Some(*child)
            }
            _ => None,
        }
    }

    /// The caller holds the child's lock, and has held it since it learnt the name.
    pub(crate) fn remember_name(&self, parent: &InodeState, name: &[u8], child: Child) {
        let (Some(deferred), Some(state)) = (parent.deferred(), self.locks.inodes.get(child.inode))
        else {
            return;
        };
        self.drop_hint(&state);
        let name = Bytes::copy_from_slice(name);
        deferred.name_hints.borrow_mut().insert(name.clone(), child.inode);
        state.name.known.replace(Some((parent.id, name, child)));
    }

    pub(crate) fn forget_name(&self, state: &InodeState) {
        self.drop_hint(state);
        state.name.forget(u64::MAX);
    }

    fn drop_hint(&self, state: &InodeState) {
        if let Some((parent, name, _)) = &*state.name.known.borrow()
            && let Some(deferred) =
                self.locks.inodes.get(*parent).and_then(|parent| parent.deferred())
        {
            deferred.name_hints.borrow_mut().remove(name);
        }
    }
}
