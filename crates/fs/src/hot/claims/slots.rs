//! The intents that a node has left in its slot, by dying or by leaving in haste.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};

use futures::{StreamExt, stream};
use glockworks_cluster::{
    Holder, Incarnation, Kind, LockError, LockId, Member, Mode, Request, Wait,
};
use glockworks_format::intents;

use super::{Delivery, Intent, Seat, batch_size};
use crate::hot::Work;
use crate::interface::InodeId;
use crate::peers::messages::Recall;
use crate::setback::Attempt;
use crate::volume::Transaction;
use crate::volume::claimed::NameChange;

const LISTED_AT_ONCE: usize = 64;
/// Several, so that a directory which is out of reach does not hold up the others.
const VISITS_AT_ONCE: usize = 16;

/// The slots of no node's whose locks this one holds. Its tasks share each, since one that is
/// tidying a slot may be waiting for another to deliver from it.
#[derive(Default)]
pub(crate) struct VacantSlots(RefCell<BTreeMap<u32, Weak<Borrowed>>>);

/// The lock is given up at once, for the sake of the slot's next node.
pub(crate) struct Borrowed(Rc<Member>, LockId, Option<Holder>);

impl Borrowed {
    pub(crate) fn is_called_back(&self) -> bool {
        self.0.is_called_back(self.1)
    }
}

impl Drop for Borrowed {
    fn drop(&mut self) {
        drop(self.2.take());
        drop(self.0.release(self.1));
    }
}

impl VacantSlots {
    pub(crate) async fn borrow(
        &self,
        member: &Rc<Member>,
        slot: u32,
    ) -> Result<Rc<Borrowed>, LockError> {
        if let Some(borrowed) = self.0.borrow().get(&slot).and_then(Weak::upgrade) {
            return Ok(borrowed);
        }
        let lock = LockId::new(Kind::Slot, slot.into(), 0);
        // Made first, so that a grant goes back even if it comes after its caller has been dropped.
        let mut borrowed = Borrowed(Rc::clone(member), lock, None);
        borrowed.2 = Some(member.acquire(lock, Request::new(Mode::Exclusive, Wait::Try)).await?);
        let borrowed = Rc::new(borrowed);
        self.0.borrow_mut().insert(slot, Rc::downgrade(&borrowed));
        Ok(borrowed)
    }

    /// Delivers for an earlier user of a slot, or else says who has that slot's lock.
    pub(super) async fn deliver(
        &self,
        node: &impl Seat,
        Recall { directory, claimant, .. }: Recall,
    ) -> Attempt<Result<Delivery, Option<Incarnation>>> {
        let (member, term) = (node.member(), claimant.term);
        let _borrowed = match claimant.slot == member.slot() {
            true => None,
            false => match self.borrow(member, claimant.slot).await {
                Err(LockError::WouldBlock { holder }) => return Ok(Err(holder.map(|it| it.0))),
                borrowed => Some(borrowed?),
            },
        };
        let slot = InodeId(node.storage().latest_geometry().slot_inode(claimant.slot));
        let left = left_in(node, slot).await?;
        let wanted = left.iter().filter(|it| (it.directory, it.term) == (directory.0, term.0));
        let revive = |it: &intents::Intent| {
            let change = NameChange::new(it.target.into(), it.from.as_deref(), it.to.as_deref());
            Intent { number: it.number, term, change: NameChange { stamp: it.stamp, ..change } }
        };
        Ok(Ok(Delivery::last(wanted.map(revive).collect())))
    }

    /// Has their directories take in what earlier users have left in `slot`, which the caller holds.
    pub(crate) async fn tidy(&self, node: &impl Seat, slot: InodeId) -> Attempt<()> {
        let left = left_in(node, slot).await?;
        let collect = async |directory| {
            node.visit(InodeId(directory), || Work::Collect).await?;
            let numbers = left.iter().filter(|it| it.directory == directory).map(|it| it.number);
            strike(node, slot, &Vec::from_iter(numbers)).await
        };
        let directories = stream::iter(BTreeSet::from_iter(left.iter().map(|it| it.directory)));
        let outcomes: Vec<_> =
            directories.map(collect).buffer_unordered(VISITS_AT_ONCE).collect().await;
        outcomes.into_iter().collect()
    }
}

/// All the intents in `slot` but this node's own.
async fn left_in(node: &impl Seat, slot: InodeId) -> Attempt<Vec<intents::Intent>> {
    let (mut left, mut from) = (Vec::new(), Some(0));
    while let Some(first) = from {
        let list = |at: &mut Transaction| intents::list(at, at.tree(slot), first, LISTED_AT_ONCE);
        let (listed, own) = (node.read_tree(list).await?, node.claims().senders.numbers());
        let last = listed.get(LISTED_AT_ONCE - 1).map(|last| last.number);
        from = last.and_then(|it| if own.contains(&it) { *own.end() } else { it }.checked_add(1));
        left.extend(listed.into_iter().filter(|intent| !own.contains(&intent.number)));
    }
    Ok(left)
}

/// Removes intents that their directory has committed.
pub(super) async fn strike(node: &impl Seat, slot: InodeId, mut numbers: &[u64]) -> Attempt<()> {
    while !numbers.is_empty() {
        let remove = |change: &mut Transaction| {
            let batch = &numbers[..numbers.len().min(batch_size(change))];
            for &number in batch {
                intents::remove(change, change.tree(slot), number)?;
            }
            Ok(batch.len())
        };
        numbers = &numbers[node.change_tree(remove).await?..];
    }
    Ok(())
}
