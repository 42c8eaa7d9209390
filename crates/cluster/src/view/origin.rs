//! What spares a dead member's machine the fence agent: a later member there that can prove that the
//! kernel has none of the dead one's pages, and that the programs that held its locks are dead.
//!
//! A name and an address prove nothing, since a machine can have several mounts. Nor does a restart,
//! since a mount whose processes were killed together keeps its pages for good.

use glockworks_lock::Incarnation;
use serde::{Deserialize, Serialize};

use super::{MemberEntry, PREDECESSORS_MAX, View};
use crate::MemberSettings;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Differs after every boot of the machine.
    pub boot: u64,
    /// Shared by members that came one after another. Only one that has cleaned up after all the
    /// earlier ones may give the same number.
    pub lineage: u64,
    /// Some mount in this one's place has ended since the boot, and was not cleaned up after.
    pub has_leftovers: bool,
}

impl Origin {
    pub const FAMILY_BITS: u32 = 36;

    /// Of a process that answers for no earlier one of the same `boot`.
    pub fn new(boot: u64) -> Self {
        Self { boot, lineage: glockworks_runtime::random(), has_leftovers: false }
    }

    /// Shared by all the members of one mount, and of the mounts that have cleaned up after it.
    pub fn family(self) -> u64 {
        self.lineage >> (u64::BITS - Self::FAMILY_BITS)
    }

    /// For the next member of the same mount, if it cannot answer for the last.
    pub fn after_leftovers(self) -> Self {
        let own_bits = u64::MAX >> Self::FAMILY_BITS;
        let lineage = self.lineage & !own_bits | self.lineage.wrapping_add(1) & own_bits;
        Self { lineage, has_leftovers: true, ..self }
    }

    fn answers_for(self, earlier: Self) -> bool {
        self.boot != earlier.boot || self.lineage == earlier.lineage
    }
}

impl View {
    /// The members that one with these settings would answer for. The view must be from before it
    /// asks to join, or it could hold a later member of the same lineage.
    pub(crate) fn predecessors_of(&self, settings: &MemberSettings) -> Vec<Incarnation> {
        let is_earlier = |(_, entry): &(_, &MemberEntry)| {
            entry.name == settings.name
                && entry.address.ip() == settings.ip
                && settings.origin.zip(entry.origin).is_some_and(|(own, its)| own.answers_for(its))
        };
        self.members.iter().filter(is_earlier).map(|(&id, _)| id).take(PREDECESSORS_MAX).collect()
    }

    /// Whether the machine of a member with this origin has been booted since these `predecessors`.
    pub(crate) fn shows_boot(&self, origin: Option<Origin>, predecessors: &[Incarnation]) -> bool {
        let mut earlier = predecessors.iter().filter_map(|it| self.members.get(it)?.origin);
        origin.is_some_and(|own| earlier.any(|it| it.boot != own.boot))
    }

    /// The live member that answers for `member`.
    pub fn successor_of(&self, member: Incarnation) -> Option<Incarnation> {
        self.live().find(|(_, other)| other.predecessors.contains(&member)).map(|(id, _)| id)
    }

    /// Whether a member on `machine` is being fenced. One that has `ended` soon will be, even if no
    /// master has noticed yet.
    pub(crate) fn has_to_fence(&self, machine: &str, ended: &[Incarnation]) -> bool {
        self.dead().any(|(_, entry)| entry.name == machine)
            || ended.iter().any(|member| self.members.contains_key(member))
    }

    /// All the proof that a new era can have, which knows nothing of the old members.
    pub(crate) fn has_clean_mount_on(&self, machine: &str) -> bool {
        self.live().any(|(_, entry)| {
            entry.name == machine
                && entry.has_mount
                && entry.origin.is_some_and(|origin| !origin.has_leftovers)
        })
    }
}
