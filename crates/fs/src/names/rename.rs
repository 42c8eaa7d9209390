//! Renaming.
//!
//! Within one hot directory, the host does it. Between two directories, this node takes both for
//! the moment, as their host if they are hot, so that one transaction covers everything.

use std::rc::Rc;

use bytes::Bytes;
use glockworks_cluster::{Deferral, Holder, Kind, LockId, Mode};

use super::remove::check_type;
use super::{Child, check_name, entries, links, loose, require_sure};
use crate::attributes::now;
use crate::hosting::{Answer, Work};
use crate::interface::{Error, InodeId, RenameMode};
use crate::locking::{InodeState, LockSet, patient};
use crate::node::Node;
use crate::setback::{Attempt, Setback};
use crate::storage::{Owner, Step, Transaction};

/// Whoever holds it may move a directory to another parent, so no other can close a loop meanwhile.
const RENAME_LOCK: LockId = LockId::new(Kind::Rename, 0, 0);

type Name<'a> = (InodeId, &'a [u8]);

/// The two directories of a rename, each with all that lie above it.
struct Ancestry {
    from: Vec<InodeId>,
    to: Vec<InodeId>,
    _holder: Holder,
}

#[derive(Clone, Copy)]
struct Rename<'a> {
    from: Name<'a>,
    to: Name<'a>,
    mode: RenameMode,
    child: Child,
    /// What the new name stands for beforehand.
    other: Option<Child>,
}

impl Rename<'_> {
    fn inodes(&self) -> impl Iterator<Item = InodeId> + use<> {
        [Some(self.child), self.other].into_iter().flatten().map(|child| child.inode)
    }

    fn moves_a_directory(&self) -> bool {
        self.from.0 != self.to.0
            && (self.child.is_directory() || self.other.is_some_and(Child::is_directory))
    }

    fn check(&self, ancestry: Option<&Ancestry>) -> Result<(), Error> {
        let exchange = self.mode == RenameMode::Exchange;
        match (self.mode, self.other) {
            (RenameMode::NoReplace, Some(_)) => return Err(Error::Exists),
            (RenameMode::Exchange, None) => return Err(Error::NotFound),
            _ => {}
        }
        if let Some(Ancestry { from, to, .. }) = ancestry {
            if to.contains(&self.child.inode) {
                return Err(Error::Invalid);
            }
            if self.other.is_some_and(|other| from.contains(&other.inode)) {
                return Err(if exchange { Error::Invalid } else { Error::NotEmpty });
            }
        }
        let replaced = self.other.filter(|_| !exchange);
        replaced.map_or(Ok(()), |replaced| check_type(replaced, self.child.is_directory()))
    }

    fn apply(&self, change: &mut Transaction) -> Step<()> {
        let Self { from, to, child, other, .. } = *self;
        if entries::find(change, from.0, from.1)? != Some(child)
            || entries::find(change, to.0, to.1)? != other
        {
            return Err(Setback::Changed.into());
        }
        if other == Some(child) {
            return Ok(());
        }
        let exchanged = other.filter(|_| self.mode == RenameMode::Exchange);
        match (exchanged, other) {
            (Some(exchanged), _) => note_moved(change, exchanged, from.0)?,
            (None, Some(replaced)) => links::drop_link(change, replaced.inode)?,
            (None, None) => {}
        }
        note_moved(change, child, to.0)?;
        entries::set(change, from.0, from.1, exchanged)?;
        entries::set(change, to.0, to.1, Some(child))
    }
}

fn note_moved(change: &mut Transaction, child: Child, parent: InodeId) -> Step<()> {
    require_sure(change, child.inode)?;
    let stored = change.inode_mut(child.inode)?;
    stored.changed = now();
    if child.is_directory() {
        stored.parent.set(parent.0);
    } else if stored.parent != parent.0 {
        loose::fasten(stored);
    }
    Ok(())
}

/// The locks of a rename that a host may yet do, though the call has run out of time.
///
/// No unsure link tells the inode's next holder of such a rename, so the locks stay until it is
/// over. That holder would otherwise trust the old name, and could free the inode by removing it.
struct SentRename<'a> {
    node: &'a Rc<Node>,
    rename: Rename<'a>,
    locks: LockSet,
    in_doubt: bool,
}

impl Drop for SentRename<'_> {
    fn drop(&mut self) {
        let (directory, inodes) = (self.rename.to.0, self.rename.inodes());
        if self.in_doubt
            && let Some(deferred) = self.locks.get(directory).deferred()
        {
            let (node, locks) = (Rc::clone(self.node), std::mem::take(&mut self.locks));
            self.node.tasks.spawn(async move {
                let _changing = node.changing_names(&locks, inodes);
                node.end_doubt(directory, &deferred).await;
            });
        }
    }
}

impl Node {
    pub(crate) async fn rename(
        self: &Rc<Self>,
        from: Name<'_>,
        to: Name<'_>,
        mode: RenameMode,
    ) -> Attempt<()> {
        check_name(from.1).and(check_name(to.1))?;
        let mut hosts_can_do_it = from.0 == to.0 && mode != RenameMode::Exchange;
        let mut ancestry = None;
        // A host is first asked on the guess that the new name is free, and tells if it is not.
        let mut other = None;
        loop {
            let mut locks = LockSet::default();
            self.lock_more(&mut locks, [from.0, to.0].map(|parent| (parent, Deferral::Accept)))
                .await?;
            let child = self.find(locks.get(from.0), from.1).await?.ok_or(Error::NotFound)?;
            if !(hosts_can_do_it && locks.get(to.0).is_deferred()) {
                other = self.find(locks.get(to.0), to.1).await?;
            }
            let rename = Rename { from, to, mode, child, other };
            if rename.moves_a_directory() && ancestry.is_none() {
                drop(locks);
                ancestry = Some(Box::pin(self.ancestry(from.0, to.0)).await?);
                continue;
            }
            rename.check(ancestry.as_ref())?;
            self.lock_more(&mut locks, rename.inodes().map(|inode| (inode, Deferral::Refuse)))
                .await?;

            let directory = locks.get(to.0);
            if !(hosts_can_do_it && directory.is_deferred()) {
                let _changing = self.changing_names(&locks, rename.inodes());
                return self.transact_on(&locks, |change| rename.apply(change)).await;
            }
            self.confirm_name(directory, from.1, child).await?;
            if let Some(other) = other {
                self.confirm_name(directory, to.1, other).await?;
            }
            if other == Some(child) {
                return Ok(());
            }
            let _changing = self.changing_names(&locks, rename.inodes());
            let mut sent = SentRename { node: self, rename, locks, in_doubt: true };
            let directory = sent.locks.get(to.0);
            let outcome = self.rename_through_host(directory, &rename).await;
            sent.in_doubt = matches!(outcome, Err(Setback::Failed(Error::Unavailable(_))));
            if matches!(outcome, Err(Setback::Failed(Error::NoSpace))) {
                // As the host, this node has no doubt to find room for.
                hosts_can_do_it = false;
                continue;
            }
            match outcome? {
                Answer::Occupied(found) => other = found,
                _ => {
                    self.remember_name(directory, to.1, child);
                    return self.transact(|change| note_moved(change, child, to.0)).await;
                }
            }
        }
    }

    async fn rename_through_host(
        self: &Rc<Self>,
        directory: &InodeState,
        rename: &Rename<'_>,
    ) -> Attempt<Answer> {
        let Rename { from, to, child, other: replaced, .. } = *rename;
        self.transact(|change| {
            require_sure(change, child.inode)?;
            replaced.map_or(Ok(()), |replaced| links::make_unsure(change, replaced.inode, to))
        })
        .await?;
        // The new name will be durable at once, and must not outlive what was written before it.
        self.storage.commit(Owner::Inode(child.inode)).await?;
        let (from, to) = (Bytes::copy_from_slice(from.1), Bytes::copy_from_slice(to.1));
        let work = Work::Rename { from, to, child, replaced };
        match replaced {
            Some(replaced) => {
                self.change_name_at_host(directory, replaced.inode, work, false).await
            }
            None => self.perform(directory, work).await,
        }
    }

    /// The caller holds no inode's lock.
    async fn ancestry(self: &Rc<Self>, from: InodeId, to: InodeId) -> Attempt<Ancestry> {
        let holder = self.member.acquire(RENAME_LOCK, patient(Mode::Exclusive)).await?;
        let (from, to) = (self.ancestors(from).await?, self.ancestors(to).await?);
        Ok(Ancestry { from, to, _holder: holder })
    }

    async fn ancestors(self: &Rc<Self>, mut directory: InodeId) -> Attempt<Vec<InodeId>> {
        let mut ancestors = Vec::new();
        // The root is its own parent.
        while !ancestors.contains(&directory) {
            ancestors.push(directory);
            let held = self.lock(directory, Mode::Shared).await?;
            let description = self.describe(&held).await?;
            if description.attributes.links == 0 {
                return Err(Error::NotFound.into());
            }
            directory = description.parent;
        }
        Ok(ancestors)
    }
}
