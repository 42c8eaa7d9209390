//! Directories and the names in them.
//!
//! A change to a name has two halves: the directory's ([`entries`]) and the named inode's
//! ([`links`]). It needs both inodes' locks. If both are here, one transaction does both halves.
//! If the directory is hot, its host does the one half and this node the other, and [`links`]
//! keeps them consistent through a crash of either.

mod create;
mod keeping;
mod known;
mod links;
mod lookup;
mod remove;
mod rename;
mod scout;

use std::rc::Rc;

use glockworks_format::NAME_BYTES_MAX;

pub(crate) use self::keeping::{LatestTurn, Turn};
pub(crate) use self::known::{GUESS_PATIENCE, KnownName};
pub(crate) use self::links::require_sure;
pub(crate) use self::scout::Scout;
use crate::coherence::LockSet;
use crate::interface::{Error, Result};
use crate::node::Node;
use crate::setback::Attempt;
pub(crate) use crate::volume::entries::Child;
use crate::volume::{Owner, Step, Transaction};

pub(crate) fn check_name(name: &[u8]) -> Result<()> {
    if name.len() > NAME_BYTES_MAX {
        return Err(Error::NameTooLong);
    }
    let is_special =
        matches!(name, b"" | b"." | b"..") || name.contains(&b'/') || name.contains(&0);
    if is_special { Err(Error::Invalid) } else { Ok(()) }
}

impl Node {
    /// Runs one transaction on all of `locks`, becoming the host of those that are deferred.
    async fn transact_on<T>(
        self: &Rc<Self>,
        locks: &LockSet,
        body: impl FnMut(&mut Transaction) -> Step<T>,
    ) -> Attempt<T> {
        let mut passes = Vec::new();
        for state in locks.states() {
            if let Some(deferred) = state.deferred() {
                passes.push(self.become_host(state.id, &deferred).await?);
            }
        }
        let outcome = self.transact(body).await;
        drop(passes);
        // Other nodes see only what is durable of a deferred inode.
        for state in locks.states() {
            if state.is_deferred() {
                self.storage.commit(Owner::Inode(state.id)).await?;
                self.confirm_lease().await;
            }
        }
        outcome
    }
}
