//! The view's transitions. Applying the same changes to the same view gives the same result
//! everywhere, so changes travel in place of whole views.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use glockworks_lock::{Epoch, Incarnation, MasterId};
use glockworks_net::Build;
use serde::{Deserialize, Serialize};

use super::history::Step;
use super::{
    Candidate, Cause, Duty, HandBack, MasterEntry, MemberEntry, MemberState, SHUNNED_SLOTS_MAX,
    View, shards,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// As a standby.
    AddMaster {
        master: MasterId,
        name: String,
        build: Build,
        address: SocketAddr,
    },
    Promote(MasterId),
    /// Takes its shards away, and makes it a standby.
    Bench(MasterId),
    RemoveMaster(MasterId),

    Admit {
        member: Incarnation,
        candidate: Candidate,
    },
    Accuse {
        member: Incarnation,
        by: MasterId,
    },
    Retract {
        member: Incarnation,
        by: MasterId,
    },
    /// The first step of fencing.
    MarkDead {
        member: Incarnation,
        cause: Cause,
    },
    AssignRecovery {
        member: Incarnation,
        to: Incarnation,
    },
    /// The last step of fencing, or a clean leave: its locks and its slot are free.
    Remove(Incarnation),

    Swept,
    DiskSerial(u64),
    /// As `Bench`, at the master's own wish.
    Drain(MasterId),
    RaiseLevel(u16),
    /// Unlike `AssignRecovery`, it displaces nobody.
    PassOn {
        back: HandBack,
        to: Incarnation,
    },
    Proof(Duty),
    /// `None` once it is over.
    PowerCut(Option<u64>),
    /// From level 16. The end of a fencing's first stage.
    Replayed(Incarnation),
    /// From level 16.
    Watchdog(Incarnation, Duration),
    /// From level 16. This machine has been off, so it will not come back with files open.
    Forget(String),
    /// From level 16. See [`View::is_lagging`].
    Lagging(Incarnation, bool),
}

impl Change {
    pub fn is_routine(&self) -> bool {
        matches!(
            self,
            Self::Admit { .. } | Self::Remove(_) | Self::DiskSerial(_) | Self::Watchdog(..)
        )
    }
}

/// The next view, being put together. Each change shows at once, so that later ones can build on it.
pub struct Draft {
    view: View,
    changes: Vec<Change>,
}

impl Draft {
    pub fn after(view: &View) -> Self {
        Self { view: View { epoch: view.epoch + 1, ..view.clone() }, changes: Vec::new() }
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    pub fn changes(&self) -> &[Change] {
        &self.changes
    }

    pub fn push(&mut self, change: Change) {
        self.view.apply(&change);
        self.changes.push(change);
    }

    /// `stamp` is random, and tells this view from any other with the same epoch.
    pub fn finish(self, stamp: u32) -> View {
        let Self { mut view, changes } = self;
        view.seal(Step { stamp, changes });
        view
    }
}

impl View {
    /// Does what a [`Draft`] did elsewhere, without a copy.
    pub(super) fn take_step(&mut self, step: Step) {
        self.epoch += 1;
        step.changes.iter().for_each(|change| self.apply(change));
        self.seal(step);
    }

    fn seal(&mut self, step: Step) {
        self.give_out_slots();
        let serving: Vec<_> = self.serving().collect();
        shards::balance(&mut self.shards, &serving, Epoch(self.epoch));
        self.history.push(step);
    }

    fn apply(&mut self, change: &Change) {
        match *change {
            Change::AddMaster { master, ref name, build, address } => {
                let entry = MasterEntry { name: name.clone(), build, address, serving: false };
                self.masters.insert(master, entry);
            }
            Change::Promote(master) => self.set_serving(master, true),
            Change::Bench(master) | Change::Drain(master) => self.set_serving(master, false),
            Change::RemoveMaster(master) => {
                self.set_serving(master, false);
                self.masters.remove(&master);
            }
            Change::Admit { member, ref candidate } => self.admit(member, candidate.clone()),
            Change::Accuse { member, by } => self.edit(member, |entry| entry.accusers.push(by)),
            Change::Retract { member, by } => {
                self.edit(member, |entry| entry.accusers.retain(|&accuser| accuser != by));
            }
            Change::MarkDead { member, cause } => {
                self.roster_epoch = self.epoch;
                self.edit(member, |entry| {
                    if entry.is_live() {
                        entry.accusers.clear();
                        entry.state =
                            MemberState::Dead { cause, recoverer: None, displaced: Vec::new() };
                    }
                });
            }
            Change::AssignRecovery { member, to } => self.edit(member, |entry| {
                if let MemberState::Dead { recoverer, displaced, .. } = &mut entry.state {
                    displaced.extend(recoverer.replace(to));
                }
            }),
            Change::Remove(member) => {
                self.roster_epoch = self.epoch;
                self.history.last_removal = self.epoch;
                self.note_absence(member);
                self.members.remove(&member);
                self.rota.forget_member(member);
                self.stages.forget_member(member);
                self.laggards.remove(&member);
            }
            Change::Replayed(member) => {
                self.roster_epoch = self.epoch;
                self.stages.replayed.insert(member);
            }
            Change::Watchdog(member, time) => _ = self.stages.watchdogs.insert(member, time),
            Change::Lagging(member, true) => _ = self.laggards.insert(member),
            Change::Lagging(member, false) => _ = self.laggards.remove(&member),
            Change::Forget(ref name) => _ = self.rota.absentees.remove(name),
            Change::RaiseLevel(level) => {
                self.level = level;
                let answered =
                    Vec::from_iter(self.live().flat_map(|(_, it)| it.predecessors.clone()));
                answered.into_iter().for_each(|earlier| self.note_proof(Duty::Fence(earlier)));
            }
            Change::Swept => {
                self.swept = true;
                self.rota.forget_sweep();
            }
            Change::PassOn { ref back, to } => self.pass_on(back, to),
            Change::Proof(duty) => self.note_proof(duty),
            Change::PowerCut(epoch) => self.rota.power_cut = epoch,
            Change::DiskSerial(serial) => self.disk_serial = self.disk_serial.max(serial),
        }
    }

    pub(super) fn edit(&mut self, member: Incarnation, edit: impl FnOnce(&mut MemberEntry)) {
        if let Some(entry) = self.members.get_mut(&member) {
            edit(entry);
        }
    }

    fn set_serving(&mut self, master: MasterId, serving: bool) {
        if let Some(entry) = self.masters.get_mut(&master) {
            entry.serving = serving;
        }
        for entry in self.members.values_mut() {
            entry.accusers.retain(|&accuser| accuser != master);
        }
    }

    fn admit(&mut self, member: Incarnation, candidate: Candidate) {
        let Candidate {
            name,
            build,
            address,
            lease,
            volume_slots,
            shunned_slots,
            has_mount,
            sentry,
            origin,
            predecessors,
        } = candidate;
        self.roster_epoch = self.epoch;
        self.rota.absentees.remove(&name);
        predecessors.iter().for_each(|&earlier| self.note_proof(Duty::Fence(earlier)));
        self.members.entry(member).or_insert(MemberEntry {
            name,
            build,
            address,
            lease,
            volume_slots,
            shunned_slots,
            has_mount,
            sentry,
            origin,
            predecessors,
            joined_epoch: self.epoch,
            slot: None,
            state: MemberState::Live,
            accusers: Vec::new(),
        });
    }

    /// Oldest member first, so that nobody older than the elder ever gains a slot.
    fn give_out_slots(&mut self) {
        let is_waiting = |entry: &MemberEntry| entry.is_live() && entry.slot.is_none();
        if !self.swept || !self.members.values().any(is_waiting) {
            return;
        }
        // There is room for everyone in the first so many.
        let mut is_free = vec![true; self.members.len() + SHUNNED_SLOTS_MAX];
        for slot in self.members.values().filter_map(|entry| entry.slot) {
            is_free.get_mut(slot as usize).into_iter().for_each(|is_free| *is_free = false);
        }
        let mut free: VecDeque<u32> =
            (0..).zip(is_free).filter_map(|(slot, is_free)| is_free.then_some(slot)).collect();
        let mut waiting: Vec<_> = self.members.values_mut().filter(|it| is_waiting(it)).collect();
        waiting.sort_by_key(|entry| entry.joined_epoch);
        for entry in waiting {
            let suits =
                |slot: &u32| *slot < entry.volume_slots && !entry.shunned_slots.contains(slot);
            let Some(index) = free.iter().position(suits) else { break };
            entry.slot = free.remove(index);
        }
    }
}
