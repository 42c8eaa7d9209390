//! Taking apart what truncates, punches and deletions have cut out of files.
//!
//! They take whole branches out of a file's tree unread, so that they are one short transaction
//! whatever the file's size. The reading happens here, with no lock but the slot's.

use std::collections::BTreeSet;
use std::rc::Rc;

use futures::future::join_all;
use glockworks_format::offcuts::{self, Offcut};

use super::Reaper;
use crate::interface::{Error, InodeId};
use crate::setback::{Attempt, Setback};
use crate::volume::{Transaction, View};

/// So many nodes are read side by side, and what they held is freed before any more are.
const BRANCHES_PER_BATCH: usize = 16;
const OFFCUTS_PER_BATCH: usize = 2048;

impl Reaper {
    /// Frees all the blocks that `slot` lists. The pending frees go first each time, because
    /// making more of them takes room, which a full volume has only once they are cleared.
    pub(super) async fn free_blocks(
        self: &Rc<Self>,
        slot: InodeId,
        changed: &mut BTreeSet<u32>,
    ) -> Attempt<bool> {
        let mut was_stuck = false;
        loop {
            self.clear_pending_frees(slot, changed).await?;
            match self.take_offcuts_apart(slot).await {
                Ok(false) => return Ok(true),
                Ok(true) => was_stuck = false,
                Err(Setback::Failed(Error::NoSpace)) if !was_stuck => was_stuck = true,
                Err(setback) => return Err(setback),
            }
        }
    }

    /// Takes one batch a step further. False if there were none.
    async fn take_offcuts_apart(self: &Rc<Self>, slot: InodeId) -> Attempt<bool> {
        let tree = self.node.geometry.tree(slot.0);
        let list = |at: &mut Transaction| offcuts::top(at, tree, OFFCUTS_PER_BATCH);
        let listed = self.node.inspect(View::Current, list).await?;
        let mut branches = 0;
        let batch = listed.iter().take_while(|(_, offcut)| {
            branches += usize::from(matches!(offcut, Offcut::Branch(_)));
            branches <= BRANCHES_PER_BATCH
        });
        let read = async |&(number, offcut): &(u64, Offcut)| match offcut {
            Offcut::Branch(it) => {
                (number, offcut, Some(self.node.storage.read_offcut(it.place()).await))
            }
            Offcut::Run(_) => (number, offcut, None),
        };
        for (number, offcut, node) in join_all(batch.map(read)).await {
            let free = async {
                let node = node.transpose()?;
                self.node
                    .transact(|change| {
                        offcuts::remove(change, tree, number)?;
                        change.free_offcut(offcut, node.as_ref())
                    })
                    .await
            };
            match free.await {
                // It has been logged. What it points at may be another file's, so that stays
                // marked until fsck finds out.
                Err(Setback::Failed(Error::Damaged(_))) => {
                    self.node.transact(|change| offcuts::remove(change, tree, number)).await?;
                }
                outcome => outcome?,
            }
        }
        Ok(!listed.is_empty())
    }
}
