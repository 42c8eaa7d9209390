//! Claims on the names of a hot directory, which let a change be answered with no commit anywhere.
//!
//! A sender asks the directory's host for a *claim* on the names that it means to change. The host
//! checks them, notes the claim in its [`Roll`], and answers. The sender then records an [`Intent`]
//! in its own slot, in one transaction with the inode's half, and notes it in its [`Sender`]. So its
//! next commit decides the whole change. Later it hands its intents over in a [`Delivery`], by itself
//! or because they are *recalled*.
//!
//! A *reservation* is a claim on a name that a lookup has found free, in case a create follows. It may
//! bring *spare* names, which the sender expects to change next. Once it has been used, it *covers*
//! every change to names that the sender holds, and such a change needs no claim of its own.
//!
//! In a storm of creates the host *splits* the reservations among *deputies*, by the names' hashes. It
//! *refers* each sender to them, and then only takes deliveries in.
//!
//! Eight rules carry the protocol:
//!
//! 1. **Enrol first.** A claim is answered only once the directory durably lists its sender's slot,
//!    and the names that it rests on are durable.
//! 2. **Nobody uses a claimed name.** Whoever needs it has its claimant recalled. A holder of the
//!    directory that did not grant the claims recalls every listed slot before it uses any name.
//! 3. **A recall voids the claim in flight.** So a delivery is complete up to its `through`.
//! 4. **Only durable intents are delivered.** Those of a dead sender are read from its replayed slot.
//! 5. **Claims end, and intents are forgotten, only once the directory has committed them.** So the
//!    live intents of two slots never share a name, and need no common order.
//! 6. **Only unclaimed names are spared, and every delivery ends the cover.** So a covered intent
//!    is in the first delivery that can end the claims on its names.
//! 7. **A deputy grants a name once**, and never one that existed or was claimed when its split began.
//! 8. **A referral is a claim on every name.** The host's first use of any name ends the split, and waits
//!    for a recall of each referred sender, who then forgets the deputies. So deputies are never asked
//!    what they have granted, and their deaths lose nothing.
//!
//! `tests/protocol/claims.rs` checks them in every order of events, with deaths at every step.

mod roll;
mod sender;

use serde::{Deserialize, Serialize};

pub use self::roll::{Purpose, Roll};
pub use self::sender::Sender;
use crate::Incarnation;

/// One unbroken enrolment of one sender in one directory. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Term(pub u64);

/// A recall through this number, or a greater one, also ends its sender's referrals.
pub const REFERRALS: u64 = u64::MAX - 1;

/// Drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SplitId(pub u64);

/// A hash of a name. Two names that share one only make each other wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NameKey(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claimant {
    pub slot: u32,
    pub incarnation: Incarnation,
    pub term: Term,
}

/// A change that its sender has decided on. It has the number of its claim.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Intent<C> {
    pub number: u64,
    pub term: Term,
    pub change: C,
}

/// Every intent numbered up to `through` that its sender has not forgotten. No other will follow.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Delivery<C> {
    pub through: u64,
    pub intents: Vec<Intent<C>>,
}

impl<C> Delivery<C> {
    /// All that a dead sender's slot holds.
    pub fn last(intents: Vec<Intent<C>>) -> Self {
        Self { through: u64::MAX, intents }
    }

    pub fn is_last(&self) -> bool {
        self.through == u64::MAX
    }

    /// Those that a directory has yet to take in, if it has `term` and has come as far as `applied`.
    pub fn due(&self, term: Term, applied: u64) -> impl Iterator<Item = &Intent<C>> {
        self.intents.iter().filter(move |it| it.term == term && it.number > applied)
    }
}
