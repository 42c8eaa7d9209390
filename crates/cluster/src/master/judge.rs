//! How the view should change, given one master's evidence. Pure.
//!
//! Moving shards costs a moment; fencing a node costs its unsynced data. So one member's word can
//! bench a master, but it takes most masters to condemn a member that they cannot hear.

use std::cell::Cell;
use std::net::SocketAddr;

use glockworks_lock::{Incarnation, MasterId};
use glockworks_net::{Build, LEVEL_OF_0_7};
use glockworks_runtime::Instant;

use super::evidence::{Evidence, Trouble, Witness};
use crate::gauge::Grade;
use crate::protocol::{Loss, Progress, Wish};
use crate::timing::{ATTEMPT, FORGET_MASTER};
use crate::view::{Change, Draft};
use crate::{Cause, Duty, View};

pub struct Judge {
    pub id: MasterId,
    pub name: String,
    pub address: SocketAddr,
    pub build: Build,
    pub intent: Cell<Intent>,
    pub ordered_level: Cell<u16>,
    /// The cluster has had it, whatever the view store says now.
    pub noted_level: u16,
}

/// What this master's operator wants of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Intent {
    #[default]
    Serve,
    /// It serves only as a last resort.
    Drain,
    /// The process is about to end.
    Retire,
}

struct Hearing<'a> {
    me: MasterId,
    intent: Intent,
    evidence: &'a Evidence,
    now: Instant,
    draft: Draft,
}

impl Judge {
    pub fn new(id: MasterId, name: String, address: SocketAddr) -> Self {
        let (intent, ordered_level) = Default::default();
        Self { id, name, address, build: Build::this(), intent, ordered_level, noted_level: 0 }
    }

    pub fn decide(&self, view: &View, evidence: &Evidence, now: Instant) -> Option<Draft> {
        self.build.require(view.level).ok()?;
        let mut hearing = Hearing {
            me: self.id,
            intent: self.intent.get(),
            evidence,
            now,
            draft: Draft::after(view),
        };
        if hearing.intent == Intent::Retire {
            hearing.draft.push(Change::RemoveMaster(self.id));
            return view.masters.contains_key(&self.id).then_some(hearing.draft);
        }
        if !view.masters.contains_key(&self.id) {
            self.enlist(view, &mut hearing.draft);
        }
        self.raise_level(&mut hearing.draft);
        hearing.judge_masters(view);
        hearing.take_reports();
        hearing.obey_orders();
        hearing.consider_serving();
        hearing.judge_members();
        hearing.judge_laggards();
        hearing.admit();
        hearing.judge_power(view);
        hearing.assign_recoveries();
        hearing.pass_duties_on();
        Some(hearing.draft).filter(|draft| !draft.changes().is_empty())
    }

    /// An order that waited would take effect by surprise, when some old node next left.
    fn raise_level(&self, draft: &mut Draft) {
        let noted = self.noted_level.min(self.build.levels.newest);
        let level = self.ordered_level.get().max(noted);
        if level > draft.view().level && draft.view().unable_to_speak(level).next().is_none() {
            draft.push(Change::RaiseLevel(level));
        } else {
            self.ordered_level.take();
        }
    }

    /// Having an address proves that whoever had it before is gone.
    fn enlist(&self, view: &View, draft: &mut Draft) {
        for (&master, _) in view.masters.iter().filter(|(_, it)| it.address == self.address) {
            draft.push(Change::RemoveMaster(master));
        }
        let (name, address) = (self.name.clone(), self.address);
        draft.push(Change::AddMaster { master: self.id, name, build: self.build, address });
    }
}

impl Hearing<'_> {
    fn view(&self) -> &View {
        self.draft.view()
    }

    fn live(&self) -> impl Iterator<Item = (Incarnation, &Witness)> {
        self.evidence.all().filter(|&(id, _)| self.view().is_live(id))
    }

    fn has_or_had(&self, witness: &Witness, trouble: Trouble) -> bool {
        witness.has(trouble, self.me, self.view()) || witness.had_lately(trouble, self.now)
    }

    /// Whether the fault must be at this member's end: there are others to compare it with, and at
    /// most a third of them are silent or share its trouble.
    fn stands_out<'a>(
        &self,
        member: Incarnation,
        trouble: Trouble,
        among: impl Iterator<Item = (Incarnation, &'a Witness)>,
    ) -> bool {
        let (mut others, mut troubled) = (0, 0);
        for (_, other) in among.filter(|&(id, _)| id != member) {
            others += 1;
            troubled += usize::from(self.has_or_had(other, trouble) || !other.is_heard(self.now));
        }
        others > 0 && troubled * 3 <= others
    }

    /// Its pulses may be stuck on that link, so it need not be heard.
    fn has_a_bad_link(&self, member: Incarnation, witness: &Witness) -> bool {
        witness.link(self.me) == Grade::Bad
            && self.stands_out(member, Trouble::ThisMaster, self.live())
    }

    fn has_a_bad_disk_link(&self, member: Incarnation, witness: &Witness) -> bool {
        witness.has_a_bad_disk_link(self.now) && self.stands_out(member, Trouble::Disk, self.live())
    }

    /// A member that has not tried lately may be in the same trouble, so only proof counts here.
    fn most_others_prove(&self, member: Incarnation, proves: impl Fn(&Witness) -> bool) -> bool {
        let others = || self.live().filter(|&(id, _)| id != member);
        let unproven = others().filter(|(_, other)| !proves(other));
        unproven.count() * 3 <= others().count() && others().next().is_some()
    }

    fn stalls_alone(&self, member: Incarnation, witness: &Witness) -> bool {
        witness.pulse.has_stalled_flush
            && witness.is_heard(self.now)
            && self.most_others_prove(member, |other| other.has_flushed_past(witness))
    }

    fn is_cut_off_alone(&self, member: Incarnation, witness: &Witness) -> bool {
        witness.silent_place(self.now).is_some()
            && self.most_others_prove(member, |other| other.has_reached_past(witness))
    }

    /// Whether it might only hold the others up until it was fenced. This goes by what members say
    /// of most masters, so that a master whose own link is bad decides as the others do.
    fn should_stay_out(&self, candidate: Incarnation, witness: &Witness) -> bool {
        [Trouble::MostMasters, Trouble::Disk].into_iter().any(|trouble| {
            witness.has(trouble, self.me, self.view())
                && self.stands_out(candidate, trouble, self.evidence.heard(self.now))
        })
    }

    fn judge_masters(&mut self, view: &View) {
        let voters = self.evidence.voters(view, self.now);
        let (serving, timing) = (view.serving().count(), self.evidence.timing);
        // Shards that move wait for every dead or silent member. Haste would then gain nothing, and a
        // false alarm would cost more than a rebuild.
        let all_are_heard =
            self.live().filter(|it| it.1.is_heard(self.now)).count() == view.members.len();
        let silence =
            if all_are_heard { timing.master_silence } else { timing.master_silence.max(ATTEMPT) };
        for (&master, entry) in view.masters.iter().filter(|&(&master, _)| master != self.me) {
            let losses: Vec<(&Witness, &Loss)> = (voters.iter().copied())
                .filter(|voter| voter.is_heard(self.now))
                .flat_map(|voter| voter.pulse.lost_masters.iter().map(move |loss| (voter, loss)))
                .filter(|(_, loss)| loss.master == master)
                .collect();
            let most_say = |claim: &dyn Fn(&Witness, &Loss) -> bool| {
                losses.iter().filter(|(voter, loss)| claim(voter, loss)).count() * 2 > voters.len()
            };
            // A member that has lost most masters is the one at fault, and they will say so.
            let bad_link = losses.iter().any(|(voter, loss)| {
                let lost = voter.pulse.lost_masters.iter().filter(|it| view.is_serving(it.master));
                loss.silence >= timing.bad_link() && lost.count() * 2 <= serving
            });
            let bad_link = bad_link
                || voters.iter().any(|voter| {
                    voter.is_heard(self.now)
                        && voter.pulse.grade_of(master) == Grade::Bad
                        && !self.has_or_had(voter, Trouble::MostMasters)
                });
            // Most masters can share a bad switch. That it is theirs shows in the links to this one.
            // With that to compare, a lesser flaw is enough.
            let prefers_me = |voter: &&&Witness| {
                voter.is_heard(self.now)
                    && voter.finds_poor(master, self.now)
                    && !self.has_or_had(voter, Trouble::ThisMaster)
            };
            let preferring = voters.iter().filter(prefers_me).count();
            let bad_link = bad_link || preferring * 2 > voters.len();
            let wants_relief = self.evidence.may_relieve(self.now)
                && (voters.iter()).any(|it| {
                    it.is_heard(self.now) && it.pulse.masters_to_relieve.contains(&master)
                });
            if !entry.serving {
                if most_say(&|_, loss| loss.silence >= FORGET_MASTER) {
                    self.draft.push(Change::RemoveMaster(master));
                }
            } else if bad_link
                || wants_relief
                || most_say(&|voter, loss| {
                    loss.refused
                        || self.evidence.silence_beside_me(voter, loss, self.now) >= silence
                })
            {
                self.draft.push(Change::Bench(master));
            }
        }
    }

    /// What members say of their own doings. It stays true after their connections have closed.
    fn take_reports(&mut self) {
        for (member, Witness { pulse, progress, watchdog, .. }) in self.evidence.all() {
            if !self.view().is_live(member) {
                continue;
            }
            for &victim in &pulse.recovered {
                if self.view().holder_of(Duty::Fence(victim)) == Some(member) {
                    let name = self.view().members[&victim].name.clone();
                    self.draft.push(Change::Remove(victim));
                    if progress.contains(&(victim, Progress::PoweredOff)) {
                        self.forget(&name);
                    }
                }
            }
            for &(victim, _) in progress.iter().filter(|it| it.1 == Progress::Replayed) {
                let view = self.view();
                if view.holder_of(Duty::Fence(victim)) == Some(member) && !view.is_replayed(victim)
                {
                    self.draft.push(Change::Replayed(victim));
                }
            }
            if let Some(time) = watchdog.filter(|_| self.view().watchdog_of(member).is_none())
                && self.view().level >= LEVEL_OF_0_7
            {
                self.draft.push(Change::Watchdog(member, time));
            }
            if pulse.swept && self.view().holder_of(Duty::Sweep) == Some(member) {
                self.draft.push(Change::Swept);
            }
            if pulse.disk_serial > self.view().disk_serial
                && !self.evidence.doubts_store_of(member, self.now)
            {
                self.draft.push(Change::DiskSerial(pulse.disk_serial));
            }
            let dead = |cause| Change::MarkDead { member, cause };
            match pulse.wish {
                Wish::Nothing | Wish::Join => {}
                Wish::Quit => self.draft.push(dead(Cause::GaveUp)),
                // A rebuild may be counting on it to anchor the move; a survivor does that instead.
                Wish::Leave { anchored_epoch } if anchored_epoch < self.view().shard_epoch() => {
                    self.draft.push(dead(Cause::LeftDuringRebuild));
                }
                Wish::Leave { .. } => self.draft.push(Change::Remove(member)),
            }
        }
    }

    fn forget(&mut self, name: &str) {
        if self.view().level >= LEVEL_OF_0_7 && self.view().absentees().contains(name) {
            self.draft.push(Change::Forget(name.to_owned()));
        }
    }

    fn obey_orders(&mut self) {
        for name in &self.evidence.forgotten {
            self.forget(name);
        }
        for &duty in &self.evidence.proofs {
            if self.view().lacks_proof(duty) {
                self.draft.push(Change::Proof(duty));
            }
        }
        for (member, witness) in self.evidence.all() {
            if witness.is_condemned && self.view().is_live(member) {
                self.draft.push(Change::MarkDead { member, cause: Cause::Ordered });
            }
        }
        let (view, me) = (self.view(), self.me);
        if self.intent == Intent::Drain && view.is_serving(me) && view.serving().count() > 1 {
            self.draft.push(Change::Drain(me));
        }
    }

    /// Shards that move stop until every member has reported or been replayed, so a standby waits
    /// until that will be quick.
    fn consider_serving(&mut self) {
        let (view, now) = (self.view(), self.now);
        if view.is_serving(self.me) {
            return;
        }
        let in_touch = self.evidence.heard(now).filter(|&(id, _)| view.is_live(id)).count();
        // A member that has trouble with the serving masters too would not have this one benched.
        let grades = || {
            let well_served = self.live().filter(|(_, it)| !it.pulse.has_trouble_with_most(view));
            well_served.map(|(_, it)| it.link(self.me))
        };
        let is_quick = grades().all(|grade| grade != Grade::Bad)
            && grades().filter(|&grade| grade != Grade::Good).count() * 2 <= in_touch;
        let ready =
            in_touch == view.members.len() && is_quick && !self.evidence.is_on_probation(now);
        if (ready && self.intent == Intent::Serve) || view.serving().next().is_none() {
            self.draft.push(Change::Promote(self.me));
        }
    }

    fn judge_members(&mut self) {
        if !self.view().is_serving(self.me) {
            return;
        }
        let (by, serving) = (self.me, self.view().serving().count());
        for (member, witness) in self.evidence.all() {
            let Some(entry) = self.view().members.get(&member).filter(|it| it.is_live()) else {
                continue;
            };
            let accused = entry.accusers.contains(&by);
            let others = entry.accusers.len() - usize::from(accused);
            // A bad link would hold others up sooner or later, so it is not left to run up a toll, unless
            // it may be a server's. Fencing would then cure nothing, and might cut that server's power.
            let is_its_own =
                self.view().level < LEVEL_OF_0_7 || !self.evidence.is_a_server_in_trouble(self.now);
            let slow_if = |is_bad: bool| (is_bad && is_its_own).then_some(Cause::SlowLink);
            let conviction = (witness.conviction(self.evidence.timing, self.now))
                .or_else(|| slow_if(self.has_a_bad_disk_link(member, witness)))
                .or_else(|| self.is_cut_off_alone(member, witness).then_some(Cause::LostDisk))
                .or_else(|| self.stalls_alone(member, witness).then_some(Cause::StalledFlushes));
            let suspicion = witness
                .suspicion(self.evidence.timing)
                .or_else(|| slow_if(self.has_a_bad_link(member, witness)));
            let change = match (conviction, suspicion) {
                (Some(cause), _) => Change::MarkDead { member, cause },
                (None, Some(cause)) if (others + 1) * 2 > serving => {
                    Change::MarkDead { member, cause }
                }
                (None, Some(_)) if !accused => Change::Accuse { member, by },
                (None, None) if accused => Change::Retract { member, by },
                (None, _) => continue,
            };
            self.draft.push(change);
        }
    }

    /// Whether at most a third of the others have been at all slow, or are silent.
    fn lags_alone(&self, member: Incarnation) -> bool {
        let others = || self.live().filter(|&(id, _)| id != member).map(|(_, it)| it);
        let slow = others().filter(|it| it.toll.has_faltered(self.now) || !it.is_heard(self.now));
        others().next().is_some() && slow.count() * 3 <= others().count()
    }

    /// A member that lags first loses its hosting. It is fenced only if others still wait for it.
    fn judge_laggards(&mut self) {
        if self.view().level < LEVEL_OF_0_7 || !self.view().is_serving(self.me) {
            return;
        }
        for (member, witness) in self.evidence.all() {
            let is_marked = self.view().is_lagging(member);
            if !self.view().is_live(member) {
                continue;
            } else if witness.toll.lags(self.now) && self.lags_alone(member) {
                if !is_marked {
                    self.draft.push(Change::Lagging(member, true));
                } else if witness.toll.total() >= self.evidence.timing.node_silence {
                    self.draft.push(Change::MarkDead { member, cause: Cause::HeldOthersUp });
                }
            } else if is_marked && witness.toll.has_recovered(self.now) {
                self.draft.push(Change::Lagging(member, false));
            }
        }
    }

    fn admit(&mut self) {
        for (member, witness) in self.evidence.heard(self.now) {
            if witness.pulse.wish == Wish::Join
                && !self.view().members.contains_key(&member)
                // Or else this may be an old wish, from one who has been in and out since.
                && !self.view().has_removals_after(witness.pulse.epoch)
                && !self.should_stay_out(member, witness)
                && let Some(candidate) = witness.candidate.clone()
                && candidate.build.speaks(self.view().level)
            {
                self.draft.push(Change::Admit { member, candidate });
            }
        }
    }

    /// A power cut shows when a member is admitted to a view in which nobody is heard, and either its
    /// machine has been booted since, or this master has started since they fell silent.
    fn judge_power(&mut self, before: &View) {
        let view = self.view();
        let joined_by = |epoch| {
            let is_old = move |id| view.members.get(&id).is_some_and(|it| it.joined_epoch <= epoch);
            self.evidence.all().filter(move |&(id, _)| is_old(id)).map(|(_, witness)| witness)
        };
        let are_silent = |epoch| {
            joined_by(epoch).next().is_some() && joined_by(epoch).all(|it| !it.is_heard(self.now))
        };
        let newcomers = || view.members.values().filter(|it| it.joined_epoch > before.epoch);
        let shows_now = || {
            newcomers().any(|it| it.has_mount && it.origin.is_some())
                && are_silent(before.epoch)
                && (newcomers().any(|it| before.shows_boot(it.origin, &it.predecessors))
                    || joined_by(before.epoch).all(|it| it.candidate.is_none()))
        };
        let cut = (view.power_cut().filter(|&epoch| are_silent(epoch)))
            .or_else(|| shows_now().then_some(before.epoch));
        if cut != view.power_cut() {
            self.draft.push(Change::PowerCut(cut));
        }
    }

    /// For those that have nobody yet, or whose survivor has died or left.
    fn assign_recoveries(&mut self) {
        let view = self.view();
        let is_unassigned =
            |&victim: &_| !view.holder_of(Duty::Fence(victim)).is_some_and(|it| view.is_live(it));
        let victims: Vec<_> = view.dead().map(|(victim, _)| victim).filter(is_unassigned).collect();
        for (member, to) in choose_fencers(victims, view, self.evidence, self.now) {
            self.draft.push(Change::AssignRecovery { member, to });
        }
    }

    /// If no other member is fit, the same one gets the next turn.
    fn pass_duties_on(&mut self) {
        let view = self.view();
        let all = self.live().flat_map(|(id, it)| it.handed_back.values().map(move |it| (id, it)));
        let current = all.filter(|&(member, back)| {
            view.holder_of(back.duty) == Some(member) && view.course_of(back.duty).turn == back.turn
        });
        let backs: Vec<_> = current.map(|(_, back)| back.clone()).collect();
        let duties = backs.iter().map(|back| back.duty).collect();
        let survivors = choose_survivors(duties, view, self.evidence, self.now);
        for (back, to) in backs.into_iter().zip(survivors) {
            self.draft.push(Change::PassOn { back, to });
        }
    }
}

/// Each member that may soon be marked dead, with the survivor who would then fence it.
pub fn suspects(view: &View, evidence: &Evidence, now: Instant) -> Vec<(Incarnation, Incarnation)> {
    let suspects =
        evidence.all().filter(|&(id, it)| it.deserves_notice(evidence.timing) && view.is_live(id));
    choose_fencers(suspects.map(|(id, _)| id).collect(), view, evidence, now)
}

fn choose_fencers(
    victims: Vec<Incarnation>,
    view: &View,
    evidence: &Evidence,
    now: Instant,
) -> Vec<(Incarnation, Incarnation)> {
    let duties = victims.iter().copied().map(Duty::Fence).collect();
    victims.into_iter().zip(choose_survivors(duties, view, evidence, now)).collect()
}

/// For each duty, one of the fit members that have failed at it least: the next after the victim, by their
/// numbers. So whoever posted a notice also gets the fencing, in whatever order others die.
fn choose_survivors(
    duties: Vec<Duty>,
    view: &View,
    evidence: &Evidence,
    now: Instant,
) -> Vec<Incarnation> {
    if duties.is_empty() {
        return Vec::new();
    }
    let fit = |id, witness: &Witness| {
        let trusted = |it: &crate::MemberEntry| it.is_live() && it.accusers.is_empty();
        view.members.get(&id).is_some_and(trusted) && witness.has_disk(now)
    };
    // One whose links are in trouble would be slow about it, and may be the next to go.
    let is_troubled = |Witness { pulse, .. }: &Witness| {
        pulse.disk_link != Grade::Good || pulse.has_trouble_with_most(view)
    };
    let fit = evidence.heard(now).filter(|&(id, it)| fit(id, it));
    let fit = Vec::from_iter(fit.map(|(id, it)| (id, is_troubled(it))));
    let choose = |duty| {
        // The view has yet to count the failure of one that is handing it back.
        let holder = view.holder_of(duty);
        let victim = if let Duty::Fence(victim) = duty { victim.0 } else { 0 };
        let rank = |&&(id, is_troubled): &&(Incarnation, bool)| {
            (holder == Some(id), view.failures_at(duty, id), is_troubled, id.0.wrapping_sub(victim))
        };
        fit.iter().min_by_key(rank).map(|it| it.0)
    };
    duties.into_iter().map_while(choose).collect()
}
