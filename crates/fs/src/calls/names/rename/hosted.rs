//! Having a host do a rename: whose host to ask, and what the sender must do before and after.

use std::cmp::Reverse;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_format::Inode;

use super::{Rename, note_moved};
use crate::calls::names::{Names, links};
use crate::coherence::{InodeState, LockSet};
use crate::hot::{Answer, Claimed, Move, Wanted, Work};
use crate::interface::InodeId;
use crate::setback::Attempt;
use crate::volume::attributes::require_sure;
use crate::volume::claimed::NameChange;
use crate::volume::entries::Child;
use crate::volume::{Owner, Transaction, View};

/// Two moves so close together are worth making a directory hot for.
const MOVES_GAP: Duration = Duration::from_secs(2);

/// If both are hot, the one that more moves have in common, or else that has been hot for longer.
/// The hosts of its several partners would otherwise keep taking it from each other.
pub(super) fn whose_host(locks: &LockSet, directories: [InodeId; 2]) -> Option<InodeId> {
    let [first, second] = directories.map(|id| {
        let deferred = locks.get(id).deferred()?;
        Some((Reverse(deferred.moves.get()), deferred.since, id))
    });
    Some(first?.min(second?).2)
}

pub(super) fn count_move(locks: &LockSet, directories: [InodeId; 2]) {
    for deferred in directories.iter().filter_map(|&id| locks.get(id).deferred()) {
        deferred.moves.update(|moves| moves + u64::from(directories[0] != directories[1]));
    }
}

/// The hot directory and the other, if just one is hot and this is not the first such move.
pub(super) fn worth_attracting(
    locks: &LockSet,
    [first, second]: [InodeId; 2],
) -> Option<(InodeId, InodeId)> {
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
pub(super) struct SentRename<'a> {
    pub(super) names: &'a Rc<Names>,
    pub(super) rename: Rename<'a>,
    /// The one whose host was asked.
    pub(super) directory: InodeId,
    pub(super) locks: LockSet,
    pub(super) in_doubt: bool,
}

impl Drop for SentRename<'_> {
    fn drop(&mut self) {
        let (directory, inodes) = (self.directory, self.rename.inodes());
        if self.in_doubt
            && let Some(deferred) = self.locks.get(directory).deferred()
        {
            let (this, locks) = (Rc::clone(self.names), std::mem::take(&mut self.locks));
            self.names.node.tasks.spawn(async move {
                let _changing = this.changing_names(&locks, inodes);
                this.hosts.end_doubt(directory, &deferred).await;
            });
        }
    }
}

impl Names {
    /// A host would take such a name for this very move, done before. The caller holds `child`.
    pub(super) async fn is_second_name(
        self: &Rc<Self>,
        parent: &InodeState,
        name: &[u8],
        child: Child,
    ) -> Attempt<bool> {
        let stored = self.node.inspect(View::Current, |at| require_sure(at, child.inode)).await?;
        Ok(stored.links.get() > 1 && self.find(parent, name).await? == Some(child))
    }

    pub(super) async fn rename_through_host(
        self: &Rc<Self>,
        directory: &InodeState,
        file: &InodeState,
        rename: &Rename<'_>,
    ) -> Attempt<Answer> {
        let last_commit = || self.node.storage.last_commit(Owner::Inode(file.id));
        let is_synced =
            self.node.storage.is_durable(last_commit()) || file.renamed_in.get() == last_commit();
        let outcome = self.claim_or_send_rename(directory, rename, is_synced).await;
        if is_synced {
            file.renamed_in.set(last_commit());
        }
        outcome
    }

    async fn claim_or_send_rename(
        self: &Rc<Self>,
        directory: &InodeState,
        rename: &Rename<'_>,
        is_synced: bool,
    ) -> Attempt<Answer> {
        let Rename { from, to, child, other: replaced, .. } = *rename;
        let is_a_move = from.0 != to.0;
        if !is_a_move {
            let inodes_half = |change: &mut Transaction| {
                replaced
                    .map(|replaced| links::drop_link(change, replaced.inode, to.0))
                    .transpose()?;
                note_moved(change, child, to.0)
            };
            let change = NameChange::new(child, Some(from.1), Some(to.1));
            let must_last = is_synced && replaced.is_none();
            let wanted = Wanted { change, replaced, is_confirmed: true, must_last };
            match self
                .hosts
                .claims
                .senders
                .change(&self.hosts, directory, wanted, inodes_half)
                .await?
            {
                Claimed::Done(()) => return Ok(Answer::Done),
                Claimed::Occupied(found) => return Ok(Answer::Occupied(found)),
                Claimed::Declined => {}
            }
        }
        let written = self.node.storage.last_commit(Owner::Inode(child.inode));
        self.node
            .transact(|change| {
                if require_sure(change, child.inode)?.has_flag(Inode::HAS_EVERY_NAME) {
                    change.inode_mut(child.inode)?.set_flag(Inode::HAS_EVERY_NAME, false);
                }
                replaced.map_or(Ok(()), |replaced| links::make_unsure(change, replaced.inode, to))
            })
            .await?;
        // The new name will be durable at once, and must not outlive what was written before it.
        self.node.storage.commit_through(written).await?;
        let [from, to] = [from, to].map(|(parent, name)| (parent, Bytes::copy_from_slice(name)));
        let work = match is_a_move {
            true => Work::Move(Box::new(Move { from, to, child, replaced })),
            false => Work::Rename { from: from.1, to: to.1, child, replaced },
        };
        let answer = match replaced {
            Some(replaced) => {
                self.change_name_at_host(directory, replaced.inode, work, false).await?
            }
            None => self.hosts.perform(directory, work).await?,
        };
        if matches!(answer, Answer::Done) {
            self.node.transact(|change| note_moved(change, child, rename.to.0)).await?;
        }
        Ok(answer)
    }
}
