//! The named inode's half of a change to a name: its link count.
//!
//! When the directory's half commits in another node's journal, no transaction can cover both. So
//! the inode first commits an *unsure link*: "I have one more link if that name stands for me".
//! This is true before and after the host's commit. Nobody can change a name without the named
//! inode's lock, and whoever gets that lock settles the doubt first, by looking.

use std::rc::Rc;

use glockworks_cluster::{Deferral, Kind};
use glockworks_format::{Inode, ORPHANS, unsure_links};

use super::Names;
use crate::coherence::{InodeState, LockSet};
use crate::hot::{Answer, Work};
use crate::interface::{Error, InodeId};
use crate::node::lock_of;
use crate::setback::{Attempt, Setback};
use crate::volume::attributes::{is_directory, now, require_sure};
use crate::volume::entries::{self, Child};
use crate::volume::{Owner, Step, Transaction, View};

/// Has the reaper look at the inode, here or after a crash.
pub(super) fn list_as_orphan(
    change: &mut Transaction,
    inode: InodeId,
    parent: InodeId,
) -> Step<()> {
    change.space.reaper.last_directories.borrow_mut().insert(inode, parent);
    change.space.note_litter();
    ORPHANS.add(change, change.slot_tree(), inode.0)
}

/// Call when a link gives the inode a name, which may be its first.
pub(super) fn note_name(change: &mut Transaction, inode: InodeId) -> Step<()> {
    if change.inode(inode)?.has_flag(Inode::NEVER_NAMED) {
        change.inode_mut(inode)?.set_flag(Inode::NEVER_NAMED, false);
        ORPHANS.remove(change, change.slot_tree(), inode.0)?;
    }
    Ok(())
}

fn orphan_if_nameless(change: &mut Transaction, inode: InodeId, parent: InodeId) -> Step<()> {
    let stored = change.inode_mut(inode)?;
    // A directory's link to itself does not keep it alive.
    if stored.links.get() <= u32::from(is_directory(stored)) {
        stored.links.set(0);
        list_as_orphan(change, inode, parent)?;
    }
    Ok(())
}

fn count_one_less(change: &mut Transaction, inode: InodeId) -> Step<()> {
    let stored = require_sure(change, inode)?;
    if stored.names() != 0 {
        return Err(Error::NotEmpty.into());
    }
    change.may_use_reserve = true;
    let stored = change.inode_mut(inode)?;
    stored.links.set(stored.links.get().saturating_sub(1));
    stored.set_flag(Inode::HAS_EVERY_NAME, false);
    stored.changed = now();
    Ok(())
}

/// For a name that this same transaction takes away.
pub(super) fn drop_link(change: &mut Transaction, inode: InodeId, parent: InodeId) -> Step<()> {
    count_one_less(change, inode)?;
    orphan_if_nameless(change, inode, parent)
}

/// For a name that is not in the inode's count.
pub(super) fn add_unsure(
    change: &mut Transaction,
    inode: InodeId,
    (parent, name): (InodeId, &[u8]),
) -> Step<()> {
    unsure_links::add(change, change.tree(inode), parent.0, name)?;
    change.inode_mut(inode)?.set_flag(Inode::UNSURE, true);
    list_as_orphan(change, inode, parent)
}

/// For a name that is in the inode's count, and that a host is about to take away.
pub(super) fn make_unsure(
    change: &mut Transaction,
    inode: InodeId,
    name: (InodeId, &[u8]),
) -> Step<()> {
    count_one_less(change, inode)?;
    // A block for each such inode would soon use up the reserve, which deleting cannot do without.
    change.may_use_reserve = false;
    add_unsure(change, inode, name)
}

fn make_sure(
    change: &mut Transaction,
    inode: InodeId,
    parent: InodeId,
    is_named: bool,
) -> Step<()> {
    change.may_use_reserve = true;
    // There is never a second, because every change to a name starts from a sure inode.
    unsure_links::remove(change, change.tree(inode), 0)?;
    let stored = change.inode_mut(inode)?;
    stored.set_flag(Inode::UNSURE, false);
    stored.links += u32::from(is_named);
    if is_named {
        note_name(change, inode)?;
    }
    ORPHANS.remove(change, change.slot_tree(), inode.0)?;
    orphan_if_nameless(change, inode, parent)
}

impl Names {
    /// Commits the unsure link that `child` has been given, has the host do `work`, and settles the
    /// link by the answer. `names_child` says whether the work, if done, leaves it that name.
    pub(super) async fn change_name_at_host(
        self: &Rc<Self>,
        parent: &InodeState,
        child: InodeId,
        work: Work,
        names_child: bool,
    ) -> Attempt<Answer> {
        self.node.storage.commit(Owner::Inode(child)).await?;
        let outcome = self.hosts.perform(parent, work).await;
        let done = match &outcome {
            Ok(answer) => matches!(answer, Answer::Done),
            Err(Setback::Unsure(_))
            | Err(Setback::Failed(Error::Exists | Error::NotFound | Error::NoSpace)) => false,
            // It may have been done, or may yet be.
            Err(_) => return outcome,
        };
        self.node
            .transact(|change| make_sure(change, child, parent.id, done == names_child))
            .await?;
        outcome
    }

    /// Settles a doubt that was left by a crash, or by a call that ran out of time.
    pub(crate) async fn settle_link_count(self: &Rc<Self>, inode: InodeId) -> Attempt<()> {
        let unsure_link = |reading: &mut Transaction| {
            let (is_unsure, tree) =
                (reading.inode(inode)?.has_flag(Inode::UNSURE), reading.tree(inode));
            let link = unsure_links::list(reading, tree)?.into_iter().next();
            if is_unsure && link.is_none() {
                return Err(tree.root().damage("is flagged as unsure of no link").into());
            }
            Ok(link)
        };
        let mut locks = LockSet::default();
        self.locks.lock_more(&mut locks, [(inode, Deferral::Refuse)]).await?;
        // A reader could not take in the intents that a directory's last host has left out.
        let known =
            |at: &mut Transaction| at.inode(inode).and_then(|it| at.require_known_claims(&it));
        self.node.inspect(View::Current, known).await?;
        let Some(link) = self.node.inspect(View::Current, unsure_link).await? else {
            return Ok(());
        };
        let parent = InodeId(link.directory);
        self.locks.lock_more(&mut locks, [(parent, Deferral::Accept)]).await?;
        let _changing = self.changing_names(&locks, [inode]);
        // The work may still be on its way. It is refused once the host's tenure has changed.
        if locks.get(parent).deferred().is_some_and(|deferred| deferred.is_host()) {
            self.node.member.release(lock_of(Kind::Host, parent)).await;
        }
        let settle = |change: &mut Transaction, found: Option<Child>| {
            if unsure_link(change)?.as_ref() != Some(&link) {
                return Err(Setback::Changed.into());
            }
            make_sure(change, inode, parent, found.is_some_and(|found| found.inode == inode))
        };
        let with_parent = self.transact_on(&locks, |change| {
            let found = entries::find(change, parent, &link.name)?;
            settle(change, found)
        });
        match with_parent.await {
            // The directory has been removed since, so it had no names.
            Err(Setback::Failed(Error::Stale)) => {
                self.node.transact(|change| settle(change, None)).await
            }
            outcome => outcome,
        }
    }
}
