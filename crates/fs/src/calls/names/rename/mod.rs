//! Renaming.
//!
//! Within one hot directory, or for a file between two, a host does it. Otherwise this node takes
//! both for the moment, as their host if they are hot, so that one transaction covers everything.

mod ancestry;
mod hosted;

use std::rc::Rc;

use glockworks_cluster::{Deferral, Mode};
use glockworks_format::Inode;

use self::ancestry::Ancestry;
use self::hosted::{SentRename, count_move, whose_host, worth_attracting};
use super::borders::{Borders, refusal_to_cross};
use super::remove::{check_expected, check_type};
use super::{Names, links};
use crate::access::Credentials;
use crate::coherence::LockSet;
use crate::hot::{Answer, Work};
use crate::interface::{Error, Expected, InodeId, RenameMode, Renamed};
use crate::setback::{Attempt, Setback};
use crate::volume::attributes::{now, require_sure};
use crate::volume::entries::{self, Child, check_name};
use crate::volume::{Step, Transaction};

type Name<'a> = (InodeId, &'a [u8]);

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
        Ok(())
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
            (None, Some(replaced)) => links::drop_link(change, replaced.inode, to.0)?,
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
    stored.set_flag(Inode::HAS_EVERY_NAME, false);
    if child.is_directory() {
        stored.parent.set(parent.0);
    }
    Ok(())
}

impl Names {
    /// The checks come in the order of Linux's, which decides the error where several apply.
    ///
    /// Whoever carries the rename out confirms that its names still stand for these inodes.
    async fn check_rename(
        self: &Rc<Self>,
        caller: &Credentials,
        locks: &LockSet,
        &Rename { from, to, mode, child, other }: &Rename<'_>,
    ) -> Attempt<()> {
        if other == Some(child) {
            return Ok(());
        }
        self.calls.check_removal(caller, locks.get(from.0), locks.get(child.inode)).await?;
        match other {
            Some(other) => {
                self.calls.check_removal(caller, locks.get(to.0), locks.get(other.inode)).await?
            }
            None => {
                self.calls.require_mutable(locks.get(to.0)).await?;
                self.calls.check(caller, locks.get(to.0), Credentials::may_change_names).await?
            }
        }
        if let Some(replaced) = other.filter(|_| mode != RenameMode::Exchange) {
            check_type(replaced, child.is_directory())?;
        }
        let moved = [Some(child), other.filter(|_| mode == RenameMode::Exchange)];
        for child in moved.into_iter().flatten().filter(|_| from.0 != to.0) {
            self.calls
                .check(caller, locks.get(child.inode), Credentials::may_move_elsewhere)
                .await?;
        }
        Ok(())
    }

    pub(crate) async fn rename(
        self: &Rc<Self>,
        caller: &Credentials,
        from: Name<'_>,
        to: Name<'_>,
        mode: RenameMode,
        expected: Expected,
    ) -> Attempt<Renamed> {
        check_name(from.1).and(check_name(to.1))?;
        let borders = Borders::around(&self.calls, [from.0, to.0]).await?;
        let mut hosts_can_do_it = mode != RenameMode::Exchange;
        let (mut ancestry, mut may_attract) = (None, hosts_can_do_it);
        // A host is first asked on the guess that the new name is free, and tells if it is not.
        let mut other = None;
        loop {
            let gates = self.pass_gates([from.0, to.0]).await?;
            let mut locks = LockSet::default();
            self.locks
                .lock_more(&mut locks, [from.0, to.0].map(|parent| (parent, Deferral::Accept)))
                .await?;
            for parent in [from.0, to.0] {
                self.calls.check(caller, locks.get(parent), Credentials::may_search).await?;
            }
            let child = self.find(locks.get(from.0), from.1).await?.ok_or(Error::NotFound)?;
            hosts_can_do_it &= from.0 == to.0 || !child.is_directory();
            if hosts_can_do_it
                && std::mem::take(&mut may_attract)
                && let Some((hot, cold)) = worth_attracting(&locks, [from.0, to.0])
            {
                drop(locks);
                self.hosts
                    .perform(&*self.locks.lock(hot, Mode::Shared).await?, Work::Attract(cold))
                    .await?;
                continue;
            }
            count_move(&locks, [from.0, to.0]);
            let is_guess = hosts_can_do_it
                && expected.to.is_none()
                && whose_host(&locks, [from.0, to.0]).is_some();
            if !is_guess {
                other = self.find(locks.get(to.0), to.1).await?;
            }
            let rename = Rename { from, to, mode, child, other };
            if rename.moves_a_directory() && ancestry.is_none() {
                drop((locks, gates));
                ancestry = Some(Box::pin(self.ancestry(from.0, to.0)).await?);
                hosts_can_do_it = false;
                continue;
            }
            self.locks
                .lock_more(&mut locks, rename.inodes().map(|inode| (inode, Deferral::Refuse)))
                .await?;
            let judge = async {
                rename.check(ancestry.as_ref())?;
                self.check_rename(caller, &locks, &rename).await?;
                check_expected(Some(child), expected.from)?;
                check_expected(other, expected.to)?;
                if Borders::may_matter(&self.calls) {
                    Box::pin(borders.admit_rename(&self.calls, &locks, rename.inodes())).await?;
                }
                self.once_renamed(&rename).await
            };
            let renamed = match judge.await {
                Ok(renamed) => renamed,
                // What the new name really stands for may give another answer, such as `EEXIST`.
                Err(Setback::Failed(Error::Denied | Error::NotPermitted)) if is_guess => {
                    hosts_can_do_it = false;
                    continue;
                }
                Err(Setback::Failed(Error::CrossesTrees)) if child.is_directory() => {
                    self.confirm_names(&locks, &rename).await?;
                    drop((locks, gates, ancestry));
                    return Err(Box::pin(refusal_to_cross(&self.calls, child.inode)).await?.into());
                }
                // The two names were read at different times, and may never have stood so together.
                Err(refusal) => return self.confirm_names(&locks, &rename).await.and(Err(refusal)),
            };

            let asked = whose_host(&locks, [from.0, to.0]).filter(|_| hosts_can_do_it);
            let Some(directory) = asked else {
                self.announce_moves(&locks, &rename).await;
                let _changing = self.changing_names(&locks, rename.inodes());
                self.transact_on(&locks, |change| rename.apply(change)).await?;
                self.announce_replacement(&locks, &rename).await?;
                self.calls.commit_for(caller).await?;
                return Ok(renamed);
            };
            self.confirm_names(&locks, &rename).await?;
            if other == Some(child) {
                return Ok(renamed);
            }
            if from.0 != to.0 && self.is_second_name(locks.get(to.0), to.1, child).await? {
                other = Some(child);
                continue;
            }
            self.announce_moves(&locks, &rename).await;
            let _changing = self.changing_names(&locks, rename.inodes());
            let mut sent = SentRename { names: self, rename, directory, locks, in_doubt: true };
            let [hosted, file] = [directory, child.inode].map(|inode| sent.locks.get(inode));
            let outcome = self.rename_through_host(hosted, file, &rename).await;
            sent.in_doubt = matches!(outcome, Err(Setback::Failed(Error::Unavailable(_))));
            match outcome {
                // As the host, this node has no doubt to find room for.
                Ok(Answer::Declined) | Err(Setback::Failed(Error::NoSpace)) => {
                    hosts_can_do_it = false
                }
                Ok(Answer::Occupied(found)) => other = found,
                outcome => {
                    outcome?;
                    self.hosts.remember_name(sent.locks.get(to.0), to.1, child);
                    self.announce_replacement(&sent.locks, &rename).await?;
                    self.calls.commit_for(caller).await?;
                    return Ok(renamed);
                }
            }
        }
    }

    async fn announce_moves(self: &Rc<Self>, locks: &LockSet, rename: &Rename<'_>) {
        let Rename { from, to, mode, child, other } = *rename;
        self.peers.announce_move(locks, child, from, to).await;
        if let Some(other) = other.filter(|_| mode == RenameMode::Exchange) {
            self.peers.announce_move(locks, other, to, from).await;
        } else if let Some(replaced) = other.filter(|&other| other != child) {
            self.peers.warn_of_removal(locks, replaced).await;
        }
    }

    async fn announce_replacement(
        self: &Rc<Self>,
        locks: &LockSet,
        rename: &Rename<'_>,
    ) -> Attempt<()> {
        let Rename { to, mode, child, other, .. } = *rename;
        if let Some(replaced) = other.filter(|&it| it != child && mode == RenameMode::Replace) {
            self.peers.announce_removal(locks, to.0, replaced).await?;
        }
        Ok(())
    }

    async fn confirm_names(self: &Rc<Self>, locks: &LockSet, rename: &Rename<'_>) -> Attempt<()> {
        let Rename { from, to, child, other, .. } = *rename;
        self.confirm_name(locks.get(from.0), from.1, child).await?;
        let Some(other) = other else { return Ok(()) };
        self.confirm_name(locks.get(to.0), to.1, other).await
    }

    async fn once_renamed(self: &Rc<Self>, rename: &Rename<'_>) -> Attempt<Renamed> {
        let mut renamed = Renamed { moved: rename.child.inode, exchanged: None, replaced: None };
        match rename.other {
            Some(other) if rename.mode == RenameMode::Exchange => {
                renamed.exchanged = Some(other.inode);
            }
            Some(other) if other != rename.child => {
                renamed.replaced = Some(self.once_unlinked(other).await?);
            }
            _ => {}
        }
        Ok(renamed)
    }
}
