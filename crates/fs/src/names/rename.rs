//! Renaming.
//!
//! Within one hot directory, or for a file between two, a host does it. Otherwise this node takes
//! both for the moment, as their host if they are hot, so that one transaction covers everything.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_cluster::{Deferral, Holder, Kind, LockId, Mode};
use glockworks_format::Inode;

use super::remove::check_type;
use super::{Child, check_name, entries, links, loose, require_sure};
use crate::attributes::now;
use crate::hosting::{Answer, Move, Work};
use crate::interface::{Error, InodeId, RenameMode};
use crate::locking::{InodeState, LockSet, patient};
use crate::node::Node;
use crate::setback::{Attempt, Setback};
use crate::storage::{Owner, Step, Transaction, View};

/// Whoever holds it may move a directory to another parent, so no other can close a loop meanwhile.
const RENAME_LOCK: LockId = LockId::new(Kind::Rename, 0, 0);
/// Two moves so close together are worth making a directory hot for.
const MOVES_GAP: Duration = Duration::from_secs(2);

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

/// If both are hot, the one that has been so for longer, which is likely to have more users.
fn whose_host(locks: &LockSet, directories: [InodeId; 2]) -> Option<InodeId> {
    let [first, second] = directories.map(|id| Some((locks.get(id).deferred()?.since, id)));
    Some(first?.min(second?).1)
}

/// The hot directory and the other, if just one is hot and this is not the first such move.
fn worth_attracting(locks: &LockSet, [first, second]: [InodeId; 2]) -> Option<(InodeId, InodeId)> {
    let (deferred, pair) = match [first, second].map(|id| locks.get(id).deferred()) {
        [Some(deferred), None] => (deferred, (first, second)),
        [None, Some(deferred)] => (deferred, (second, first)),
        _ => return None,
    };
    let before = deferred.last_cold_move.replace(Some(glockworks_runtime::now()))?;
    (before.elapsed() < MOVES_GAP && !deferred.is_host()).then_some(pair)
}

/// The locks of a rename that a host may yet do, though the call has run out of time.
///
/// No unsure link tells the inode's next holder of such a rename, so the locks stay until it is
/// over. That holder would otherwise trust the old name, and could free the inode by removing it.
struct SentRename<'a> {
    node: &'a Rc<Node>,
    rename: Rename<'a>,
    /// The one whose host was asked.
    directory: InodeId,
    locks: LockSet,
    in_doubt: bool,
}

impl Drop for SentRename<'_> {
    fn drop(&mut self) {
        let (directory, inodes) = (self.directory, self.rename.inodes());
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
        let mut hosts_can_do_it = mode != RenameMode::Exchange;
        let (mut ancestry, mut may_attract) = (None, hosts_can_do_it);
        // A host is first asked on the guess that the new name is free, and tells if it is not.
        let mut other = None;
        loop {
            let mut locks = LockSet::default();
            self.lock_more(&mut locks, [from.0, to.0].map(|parent| (parent, Deferral::Accept)))
                .await?;
            let child = self.find(locks.get(from.0), from.1).await?.ok_or(Error::NotFound)?;
            hosts_can_do_it &= from.0 == to.0 || !child.is_directory();
            if hosts_can_do_it
                && std::mem::take(&mut may_attract)
                && let Some((hot, cold)) = worth_attracting(&locks, [from.0, to.0])
            {
                drop(locks);
                self.perform(&*self.lock(hot, Mode::Shared).await?, Work::Attract(cold)).await?;
                continue;
            }
            let is_guess = hosts_can_do_it && whose_host(&locks, [from.0, to.0]).is_some();
            if !is_guess {
                other = self.find(locks.get(to.0), to.1).await?;
            }
            let rename = Rename { from, to, mode, child, other };
            if rename.moves_a_directory() && ancestry.is_none() {
                drop(locks);
                ancestry = Some(Box::pin(self.ancestry(from.0, to.0)).await?);
                hosts_can_do_it = false;
                continue;
            }
            rename.check(ancestry.as_ref())?;
            self.lock_more(&mut locks, rename.inodes().map(|inode| (inode, Deferral::Refuse)))
                .await?;

            let asked = whose_host(&locks, [from.0, to.0]).filter(|_| hosts_can_do_it);
            let Some(directory) = asked else {
                let _changing = self.changing_names(&locks, rename.inodes());
                return self.transact_on(&locks, |change| rename.apply(change)).await;
            };
            self.confirm_name(locks.get(from.0), from.1, child).await?;
            if let Some(other) = other {
                self.confirm_name(locks.get(to.0), to.1, other).await?;
            }
            if other == Some(child) {
                return Ok(());
            }
            if from.0 != to.0 && self.is_second_name(locks.get(to.0), to.1, child).await? {
                other = Some(child);
                continue;
            }
            let _changing = self.changing_names(&locks, rename.inodes());
            let mut sent = SentRename { node: self, rename, directory, locks, in_doubt: true };
            let outcome = self.rename_through_host(sent.locks.get(directory), &rename).await;
            sent.in_doubt = matches!(outcome, Err(Setback::Failed(Error::Unavailable(_))));
            match outcome {
                // As the host, this node has no doubt to find room for.
                Ok(Answer::Declined) | Err(Setback::Failed(Error::NoSpace)) => {
                    hosts_can_do_it = false
                }
                Ok(Answer::Occupied(found)) => other = found,
                outcome => {
                    outcome?;
                    let unasked = [from.0, to.0].into_iter().find(|&parent| parent != directory);
                    let unasked = unasked.and_then(|parent| sent.locks.get(parent).deferred());
                    unasked.inspect(|deferred| deferred.glimpses.forget());
                    self.remember_name(sent.locks.get(to.0), to.1, child);
                    return self.transact(|change| note_moved(change, child, to.0)).await;
                }
            }
        }
    }

    /// A host would take such a name for this very move, done before. The caller holds `child`.
    async fn is_second_name(
        self: &Rc<Self>,
        parent: &InodeState,
        name: &[u8],
        child: Child,
    ) -> Attempt<bool> {
        let stored = self.inspect(View::Current, |at| require_sure(at, child.inode)).await?;
        Ok(stored.links.get() > 1 && self.find(parent, name).await? == Some(child))
    }

    async fn rename_through_host(
        self: &Rc<Self>,
        directory: &InodeState,
        rename: &Rename<'_>,
    ) -> Attempt<Answer> {
        let Rename { from, to, child, other: replaced, .. } = *rename;
        let is_a_move = from.0 != to.0;
        self.transact(|change| {
            if require_sure(change, child.inode)?.has_flag(Inode::LOOSE) && is_a_move {
                loose::fasten(change.inode_mut(child.inode)?);
            }
            replaced.map_or(Ok(()), |replaced| links::make_unsure(change, replaced.inode, to))
        })
        .await?;
        // The new name will be durable at once, and must not outlive what was written before it.
        self.storage.commit(Owner::Inode(child.inode)).await?;
        let [from, to] = [from, to].map(|(parent, name)| (parent, Bytes::copy_from_slice(name)));
        let work = match is_a_move {
            true => Work::Move(Box::new(Move { from, to, child, replaced })),
            false => Work::Rename { from: from.1, to: to.1, child, replaced },
        };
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
