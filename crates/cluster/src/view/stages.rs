//! Fencing in two stages, from level 16.
//!
//! Once a dead member's lease is over and its journal is *replayed*, it loses every lock under which its
//! kernel can show nothing. The rest wait for proof, and go when it is removed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use glockworks_lock::Incarnation;
use serde::{Deserialize, Serialize};

use super::View;

/// The part of the view that only level 16 and later have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stages {
    pub replayed: BTreeSet<Incarnation>,
    /// This long after its lease has ended, each one's kernel is clean or its machine has been reset.
    pub watchdogs: BTreeMap<Incarnation, Duration>,
}

impl Stages {
    pub fn forget_member(&mut self, member: Incarnation) {
        self.replayed.remove(&member);
        self.watchdogs.remove(&member);
    }
}

impl View {
    /// The dead that are between the two stages.
    pub fn replayed(&self) -> impl Iterator<Item = Incarnation> {
        self.stages.replayed.iter().copied()
    }

    pub fn is_replayed(&self, member: Incarnation) -> bool {
        self.stages.replayed.contains(&member)
    }

    /// How long after the end of its lease a member's watchdog is proof.
    pub fn watchdog_of(&self, member: Incarnation) -> Option<Duration> {
        self.stages.watchdogs.get(&member).copied()
    }
}
