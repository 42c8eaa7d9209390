//! Opening and closing.

use std::rc::Rc;

use glockworks_cluster::Mode;
use glockworks_format::Inode;

use crate::access::{Credentials, Rights};
use crate::interface::{Error, InodeId, Opened};
use crate::node::Node;
use crate::setback::Attempt;
use crate::storage::View;

impl Node {
    pub(crate) async fn open(
        self: &Rc<Self>,
        caller: &Credentials,
        inode: InodeId,
        wanted: Rights,
    ) -> Attempt<Opened> {
        let held = self.lock(inode, Mode::Shared).await?;
        match held.deferred() {
            // An inode is freed only under an exclusive lock, so one answer holds for the deferral.
            Some(deferred) if deferred.last_seen.get().is_some() => {}
            Some(_) => _ = self.describe(&held).await?,
            None => {
                let stored = self.inspect(View::Current, |reading| reading.inode(inode)).await?;
                if stored.has_flag(Inode::DYING) {
                    return Err(Error::Stale.into());
                }
            }
        }
        self.check(caller, &held, |caller, file| caller.may_access(file, wanted)).await?;
        held.opens.update(|opens| opens + 1);
        Ok(Opened { contended: held.is_deferred() })
    }

    pub(crate) fn close(self: &Rc<Self>, inode: InodeId) {
        let Some(state) = self.inodes.get(inode) else { return };
        state.opens.update(|opens| opens.saturating_sub(1));
        if state.opens.get() == 0 {
            drop(state.open_holder.take());
            self.inodes.remove_if_unused(&state);
            self.give_back_pages(state);
        }
    }
}
