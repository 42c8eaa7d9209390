//! Changing the names of files in a hot directory with one call, and no commit on the way.
//!
//! [`glockworks_lock::claims`] has the protocol and its rules. Here it meets the disk and the network:
//! a node asks for claims and delivers its intents ([`sending`]), a host grants them ([`granting`]),
//! and whoever has the directory calls them in ([`recalling`]), if need be from a dead node's slot.
//! In a storm of creates, the host leaves the reservations to [`deputies`] (see [`splitting`]).

mod account;
mod deputies;
mod granting;
mod habits;
mod recalling;
mod sending;
mod slots;
mod splitting;

use std::rc::Rc;

use bytes::Bytes;
use glockworks_cluster::Member;
use glockworks_lock::claims::{self, NameKey, Term};
use serde::{Deserialize, Serialize};

pub(crate) use self::deputies::{Deputy, Referral};
pub(crate) use self::recalling::Recaller;
pub(crate) use self::sending::{Claimed, Senders, Wanted};
pub(crate) use self::slots::VacantSlots;
pub(super) use self::splitting::Storm;
use super::{Answer, Work};
use crate::coherence::InodeState;
use crate::interface::{InodeId, Result};
use crate::setback::Attempt;
use crate::volume::claimed::NameChange;
use crate::volume::entries::Child;
use crate::volume::space::Space;
use crate::volume::{Step, Storage, Transaction};

pub(super) type Delivery = claims::Delivery<NameChange>;
type Intent = claims::Intent<NameChange>;

#[derive(Default)]
pub(crate) struct Claims {
    pub(crate) senders: Senders,
    pub(crate) recaller: Recaller,
    pub(crate) vacant_slots: VacantSlots,
    pub(crate) deputy: Rc<Deputy>,
}

/// All that claims need of the node that they are on.
pub(crate) trait Seat: Clone + 'static {
    fn member(&self) -> &Rc<Member>;
    fn storage(&self) -> &Storage;
    fn space(&self) -> &Space;
    fn claims(&self) -> &Claims;
    fn snapshot_time(&self) -> Option<std::time::Duration>;
    fn is_only_here(&self, inode: InodeId) -> bool;
    async fn read_tree<T>(&self, body: impl FnMut(&mut Transaction) -> Step<T>) -> Attempt<T>;
    async fn change_tree<T>(&self, body: impl FnMut(&mut Transaction) -> Step<T>) -> Attempt<T>;
    /// Has `work` done on a directory whose lock the caller holds.
    async fn ask(&self, directory: &InodeState, work: Work) -> Attempt<Answer>;
    /// The same as a call of its own. It succeeds too if the directory is gone.
    async fn visit(&self, directory: InodeId, work: impl Fn() -> Work) -> Result<()>;
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Claim {
    number: u64,
    pub(super) change: NameChange,
    /// What the new name must stand for beforehand.
    replaced: Option<Child>,
    /// For each name, the sender's own intent that left it as this change expects it.
    after: [Option<u64>; 2],
    /// A rename that needs nothing more of its sender, so the host makes it should that die.
    stands_alone: bool,
    /// As in [`Reservation`].
    unused: Option<u64>,
}

/// A lookup that also claims its name, if that is free. A create of it then needs no call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Reservation {
    number: u64,
    name: Bytes,
    spares: Spares,
    /// The sender's last reservation, if it has given that up.
    unused: Option<u64>,
}

impl Reservation {
    pub(super) fn is_well_formed(&self) -> bool {
        self.spares.doomed.len() <= habits::OWN_NAMES_MAX
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Spares {
    /// It is spared only if it is free.
    next: Option<Bytes>,
    /// The sender knows what these stand for, by their inodes' locks.
    doomed: Vec<NameKey>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Grant {
    term: Term,
    /// For [`NameChange::stamp`]. A reservation changes no times, and has none.
    count: u64,
    /// Only the sender changes the directory, and would need no calls as its host.
    pub(super) should_host: bool,
    refused_spares: Vec<NameKey>,
}

impl Grant {
    fn new(term: Term) -> Self {
        Self { term, count: 0, should_host: false, refused_spares: Vec::new() }
    }
}

/// How many intents or claimants one transaction may deal with.
fn batch_size(at: &Transaction) -> usize {
    (at.scattered_items_max() / 3).clamp(1, 32)
}
