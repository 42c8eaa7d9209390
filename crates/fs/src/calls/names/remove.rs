//! Taking a name away. The inode itself is left to the reaper.

use std::rc::Rc;

use bytes::Bytes;
use glockworks_cluster::Deferral;

use super::{Names, links};
use crate::access::Credentials;
use crate::coherence::{InodeState, LockSet};
use crate::hot::{Claimed, Wanted, Work};
use crate::interface::{Error, InodeId, Result, Unlinked};
use crate::setback::{Attempt, Setback};
use crate::volume::attributes::require_sure;
use crate::volume::claimed::NameChange;
use crate::volume::entries::{self, Child, check_name};
use crate::volume::{Transaction, View};

/// Whether `child` is of a type that a call meant for directories, or for the rest, can remove.
pub(super) fn check_type(child: Child, directory_expected: bool) -> Result<()> {
    match (child.is_directory(), directory_expected) {
        (true, false) => Err(Error::IsDirectory),
        (false, true) => Err(Error::NotDirectory),
        _ => Ok(()),
    }
}

pub(super) fn check_expected(found: Option<Child>, expected: Option<InodeId>) -> Result<()> {
    let is_met = expected.is_none() || expected == found.map(|child| child.inode);
    if is_met { Ok(()) } else { Err(Error::Unexpected) }
}

impl Names {
    /// What `child` will be once it has lost a name. The caller holds its lock.
    pub(super) async fn once_unlinked(self: &Rc<Self>, child: Child) -> Attempt<Unlinked> {
        let stored = self.node.inspect(View::Current, |at| require_sure(at, child.inode)).await?;
        let has_other_names = !child.is_directory() && stored.links.get() > 1;
        Ok(Unlinked { inode: child.inode, has_other_names })
    }

    /// Once the child is locked, a name that stands for it will go on doing so.
    pub(super) async fn confirm_name(
        self: &Rc<Self>,
        parent: &InodeState,
        name: &[u8],
        child: Child,
    ) -> Attempt<()> {
        if self.find(parent, name).await? == Some(child) { Ok(()) } else { Err(Setback::Changed) }
    }

    pub(crate) async fn remove(
        self: &Rc<Self>,
        caller: &Credentials,
        parent: InodeId,
        name: &[u8],
        directory_expected: bool,
        expected: Option<InodeId>,
    ) -> Attempt<Unlinked> {
        check_name(name)?;
        match self.remove_at_once(caller, parent, name, directory_expected, expected).await {
            // Earlier deletions have used up the reserve, and give it back when they are reaped.
            Err(Setback::Failed(Error::NoSpace)) => {
                self.node.space.reaper.hurry().await;
                Box::pin(self.remove_at_once(caller, parent, name, directory_expected, expected))
                    .await
            }
            outcome => outcome,
        }
    }

    async fn remove_at_once(
        self: &Rc<Self>,
        caller: &Credentials,
        parent: InodeId,
        name: &[u8],
        directory_expected: bool,
        expected: Option<InodeId>,
    ) -> Attempt<Unlinked> {
        let _gate = self.pass_gate(parent).await?;
        let mut locks = LockSet::default();
        self.locks.lock_more(&mut locks, [(parent, Deferral::Accept)]).await?;
        self.calls.check(caller, locks.get(parent), Credentials::may_search).await?;
        let child = self.find(locks.get(parent), name).await?.ok_or(Error::NotFound)?;
        self.locks.lock_more(&mut locks, [(child.inode, Deferral::Refuse)]).await?;
        let directory = locks.get(parent);
        let judge = async {
            self.calls.check_removal(caller, directory, locks.get(child.inode)).await?;
            // Where several errors apply, Linux gives those about permissions first.
            check_type(child, directory_expected)?;
            check_expected(Some(child), expected)?;
            self.once_unlinked(child).await
        };
        let verdict = judge.await.inspect(|_| self.calls.note_swept(child.inode));
        // A claim confirms the name by itself.
        if verdict.is_ok() && directory.is_deferred() && !child.is_directory() {
            let is_confirmed = self.hosts.known_child(directory, name) == Some(child);
            let _changing = self.changing_names(&locks, [child.inode]);
            let change = NameChange::new(child, Some(name), None);
            let wanted = Wanted { change, replaced: None, is_confirmed, must_last: false };
            let unlink = |at: &mut Transaction| links::drop_link(at, child.inode, parent);
            let claimed = self.hosts.claims.senders.change(&self.hosts, directory, wanted, unlink);
            if let Claimed::Done(()) = Box::pin(claimed).await? {
                self.calls.commit_for(caller).await?;
                return verdict;
            }
        }
        self.confirm_name(directory, name, child).await?;
        let unlinked = verdict?;
        self.peers.warn_of_removal(&locks, child).await;
        let _changing = self.changing_names(&locks, [child.inode]);

        if directory.is_deferred() {
            let doubt =
                self.node.transact(|at| links::make_unsure(at, child.inode, (parent, name)));
            match doubt.await {
                Ok(()) => {
                    let work = Work::Remove { name: Bytes::copy_from_slice(name), child };
                    self.change_name_at_host(directory, child.inode, work, false).await?;
                    self.peers.announce_removal(&locks, parent, child).await?;
                    self.calls.commit_for(caller).await?;
                    return Ok(unlinked);
                }
                // As the host, this node has no doubt to find room for.
                Err(Setback::Failed(Error::NoSpace)) => {}
                Err(setback) => return Err(setback),
            }
        }
        self.transact_on(&locks, |change| {
            links::drop_link(change, child.inode, parent)?;
            entries::set(change, parent, name, None)
        })
        .await?;
        self.peers.announce_removal(&locks, parent, child).await?;
        self.calls.commit_for(caller).await?;
        Ok(unlinked)
    }
}
