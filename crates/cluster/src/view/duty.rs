//! What one member does for all, and who has failed to.
//!
//! A duty is held in *turns*. It leaves a live member only when that has handed its turn back, since
//! nobody else can know that its writes and its fence agent have stopped.

use std::collections::{BTreeMap, BTreeSet};

use glockworks_lock::Incarnation;
use serde::{Deserialize, Serialize};

use super::{Cause, MemberState, View};

/// Of the text in a [`HandBack`], which every view would carry.
const MOST_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Duty {
    Fence(Incarnation),
    /// Fence and replay whatever earlier eras have left.
    Sweep,
}

/// A member's word that it has ended its turn, and that nothing of it is still on its way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandBack {
    pub duty: Duty,
    /// So that an old word cannot take a later turn from the same member.
    pub turn: u32,
    pub trouble: String,
    pub powered_off: BTreeSet<String>,
}

impl HandBack {
    pub fn is_well_formed(&self) -> bool {
        let texts = self.powered_off.iter().chain([&self.trouble]);
        texts.map(String::len).sum::<usize>() <= MOST_BYTES
    }
}

/// What has become of a duty so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Course {
    /// The number of the present turn.
    pub turn: u32,
    /// How often each member has handed it back.
    pub failures: BTreeMap<Incarnation, u32>,
    /// The last of them to do so, by name, and why.
    pub trouble: Option<(String, String)>,
    /// The agent has succeeded against these machines. Another run would hit them as they boot.
    pub powered_off: BTreeSet<String>,
    /// The dead show no old pages, by the word of a member on their machine or of an operator.
    pub has_proof: bool,
}

/// Who has which duty, and what the duties wait for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rota {
    courses: BTreeMap<Duty, Course>,
    /// In place of the elder.
    sweeper: Option<Incarnation>,
    /// All who had joined by this epoch have died together, so their machines are probably booting.
    pub power_cut: Option<u64>,
    /// The names of the nodes that were fenced, and may come back with their files still open.
    pub absentees: BTreeSet<String>,
}

impl Rota {
    pub fn forget_member(&mut self, member: Incarnation) {
        self.courses.remove(&Duty::Fence(member));
        self.courses.values_mut().for_each(|course| _ = course.failures.remove(&member));
    }

    pub fn forget_sweep(&mut self) {
        self.courses.remove(&Duty::Sweep);
        self.sweeper = None;
    }
}

impl View {
    /// Those that are not done.
    pub fn duties(&self) -> impl Iterator<Item = Duty> {
        let sweep = (!self.swept).then_some(Duty::Sweep);
        self.dead().map(|(victim, _)| Duty::Fence(victim)).chain(sweep)
    }

    /// Whose turn it is. A fencing may still be in the name of a member that has died or left.
    pub fn holder_of(&self, duty: Duty) -> Option<Incarnation> {
        match duty {
            Duty::Fence(victim) => match self.members.get(&victim)?.state {
                MemberState::Dead { recoverer, .. } => recoverer,
                MemberState::Live => None,
            },
            Duty::Sweep if self.swept => None,
            Duty::Sweep => {
                self.rota.sweeper.filter(|&it| self.is_live(it)).or_else(|| self.elder())
            }
        }
    }

    pub fn course_of(&self, duty: Duty) -> &Course {
        static UNEVENTFUL: Course = Course {
            turn: 0,
            failures: BTreeMap::new(),
            trouble: None,
            powered_off: BTreeSet::new(),
            has_proof: false,
        };
        self.rota.courses.get(&duty).unwrap_or(&UNEVENTFUL)
    }

    pub(crate) fn failures_at(&self, duty: Duty, member: Incarnation) -> u32 {
        self.course_of(duty).failures.get(&member).copied().unwrap_or(0)
    }

    /// Proof may come before its member is marked dead.
    pub(crate) fn lacks_proof(&self, duty: Duty) -> bool {
        let is_ahead = match duty {
            Duty::Fence(member) => self.members.contains_key(&member),
            Duty::Sweep => !self.swept,
        };
        is_ahead && !self.course_of(duty).has_proof
    }

    pub(super) fn note_proof(&mut self, duty: Duty) {
        if self.lacks_proof(duty) {
            self.rota.courses.entry(duty).or_default().has_proof = true;
        }
    }

    pub fn has_absentees(&self) -> bool {
        !self.rota.absentees.is_empty()
    }

    pub fn absentees(&self) -> &BTreeSet<String> {
        &self.rota.absentees
    }

    /// Call before `member` is removed.
    pub(super) fn note_absence(&mut self, member: Incarnation) {
        if let Some(entry) = self.members.get(&member).filter(|it| it.has_mount)
            && matches!(entry.state, MemberState::Dead { cause, .. } if cause != Cause::ProcessGone)
            && self.live().all(|(_, it)| it.name != entry.name)
        {
            self.rota.absentees.insert(entry.name.clone());
        }
    }

    pub(crate) fn power_cut(&self) -> Option<u64> {
        self.rota.power_cut
    }

    pub(super) fn pass_on(&mut self, back: &HandBack, to: Incarnation) {
        let Some(from) = self.holder_of(back.duty) else { return };
        let course = self.rota.courses.entry(back.duty).or_default();
        course.turn = back.turn.wrapping_add(1);
        course.failures.entry(from).and_modify(|it| *it = it.saturating_add(1)).or_insert(1);
        course.trouble = self.members.get(&from).map(|it| (it.name.clone(), back.trouble.clone()));
        course.powered_off.clone_from(&back.powered_off);
        match back.duty {
            Duty::Fence(victim) => self.edit(victim, |entry| {
                if let MemberState::Dead { recoverer, .. } = &mut entry.state {
                    *recoverer = Some(to);
                }
            }),
            Duty::Sweep => self.rota.sweeper = Some(to),
        }
    }
}
