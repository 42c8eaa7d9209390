//! Locking an inode to change its size, which needs care.
//!
//! While the kernel waits for a change of size, it writes none of that file's pages back. If the
//! change waited for a demote, and the demote for those pages, neither would ever end. So it goes
//! ahead of a pending demote, and even overtakes one that is already recalling the pages.

use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Deferral, Mode};
use glockworks_runtime::{now, sleep};

use super::{Held, InodeState, patient};
use crate::interface::{Error, InodeId, Result};
use crate::node::Node;
use crate::signal::Pass;

/// Shortening a deferred file needs this node's own demote first, so there is no going ahead. If
/// a recall takes this long, it is stuck on dirty pages, and the only way out is to fail.
const OWN_RECALL_PATIENCE: Duration = Duration::from_secs(1);
/// Other nodes wait for the pages meanwhile, and their waits add up over several such calls.
const LOOK_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct Access {
    pub(crate) state: Rc<InodeState>,
    _held: Option<Held>,
    _pass: Option<Pass>,
}

impl Node {
    pub(crate) async fn lock_to_change(
        &self,
        inode: InodeId,
        resizes: bool,
        may_defer: bool,
    ) -> Result<Access> {
        let (deferral, modes) = match may_defer {
            true => (Deferral::Accept, &[Mode::Exclusive, Mode::Deferred][..]),
            false => (Deferral::Refuse, &[Mode::Exclusive][..]),
        };
        let mut request = patient(Mode::Exclusive).with_deferral(deferral);
        request.ahead_of_demote = resizes;
        // A file that is not open here has no dirty pages.
        let open = self.inodes.get(inode).filter(|state| resizes && state.opens.get() > 0);
        let overtaken = async {
            let Some(state) = &open else { return pending().await };
            let pass = state.overtake_recall(modes).await;
            Access { state: Rc::clone(state), _held: None, _pass: Some(pass) }
        };
        let acquire = self.acquire_inode(inode, request);
        let acquired = async {
            match resizes && !may_defer {
                true => Ok(self.unless_stuck(inode, acquire).await??),
                false => acquire.await.map_err(Error::from),
            }
        };
        tokio::select! {
            biased;
            held = acquired => {
                let held = held?;
                Ok(Access { state: Rc::clone(&held.state), _held: Some(held), _pass: None })
            }
            access = overtaken => Ok(access),
        }
    }

    /// For a wait, within a change of size, that may need this node's own pages to be recalled.
    pub(crate) async fn unless_stuck<T>(
        &self,
        inode: InodeId,
        wait: impl Future<Output = T>,
    ) -> Result<T> {
        let stuck = async {
            // With no page that could be dirty, a recall is only slow.
            let suspect = || {
                let oldest = self.inodes.get(inode)?.oldest_page_recall();
                oldest.filter(|_| self.upper.may_have_dirty_pages(inode))
            };
            let (mut watched, mut since) = (suspect(), now());
            while watched.is_none() || since.elapsed() < OWN_RECALL_PATIENCE {
                sleep(LOOK_INTERVAL).await;
                if watched != suspect() {
                    (watched, since) = (suspect(), now());
                }
            }
        };
        tokio::select! {
            biased;
            output = wait => Ok(output),
            () = stuck => Err(Error::Busy),
        }
    }
}
