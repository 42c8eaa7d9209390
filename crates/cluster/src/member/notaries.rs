//! Having the block store's state recorded elsewhere before a sync is confirmed, so that a copy which
//! lacks that sync is refused even after a crash of everything.
//!
//! Most masters note the state. On a restarted store, nobody joins before it has heard most of them,
//! and nobody replays a member that did not live to check the store for itself.
//! If too few can, the ledger's serial is raised and the view store records that, which every joiner
//! reads. Only syncs wait for either, and never a commit. See journal/noting-the-disks-marks.md.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use glockworks_disk::DiskError;
use glockworks_disk::hearsay::Milestone;
use glockworks_disk::nbd::Witness;
use glockworks_lock::{Incarnation, MasterId};
use glockworks_net::LEVEL_OF_0_8;
use glockworks_runtime::{Instant, now, sleep, timeout};
use tokio::sync::Notify;

use super::anchor::AnchorError;
use super::{Life, Standing};
use crate::View;
use crate::ledger::{self, Renewal};
use crate::protocol::ToMaster;
use crate::timing::{LATE, PROMPT_NOTE};

pub(super) const NEEDS_MOST_MASTERS: &str =
    "only most of the masters can tell whether the store lacks a sync; start them";

/// Who may have made the commits that a sync answers for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Committers {
    /// The last of them was this member's, so the store's answer to it has said how far they reach.
    ThisMember,
    Anybody,
}

#[derive(Default)]
pub struct Notaries {
    masters: RefCell<BTreeMap<MasterId, Notary>>,
    /// The store's latest run in which a master has said that members were at work.
    run_in_use: Cell<Option<u64>>,
    /// The last state that this member has had recorded for a sync.
    last_synced: Cell<Option<Witness>>,
    /// Syncs are numbered. One round serves all that came before it began.
    asked: Cell<u64>,
    answered: Cell<u64>,
    has_work: Notify,
    has_news: Notify,
    has_answered: Notify,
}

#[derive(Default)]
struct Notary {
    /// The run that the store was in at its last echo. What it knew of earlier runs came before that.
    heard_in: Option<u64>,
    /// The earliest run that it knows of, by number. One that has lost its notes knows of no old run.
    first_run: Option<u64>,
    noted: Option<Witness>,
    /// When it last failed to be prompt. Others are asked first.
    late_at: Option<Instant>,
}

impl Notaries {
    /// Wakes the syncs that wait, once the incarnation is over.
    pub fn fail_all(&self) {
        self.has_answered.notify_waiters();
    }

    /// A master that is new, or has lost its notes, is given it.
    pub fn last_synced(&self) -> Option<Witness> {
        self.last_synced.get()
    }

    pub fn take_note(&self, master: MasterId, noted: Witness) {
        self.masters.borrow_mut().entry(master).or_default().noted = Some(noted);
        self.has_news.notify_waiters();
    }

    fn note_known_run(&self, master: MasterId, number: u64) {
        let mut masters = self.masters.borrow_mut();
        let first = &mut masters.entry(master).or_default().first_run;
        *first = Some(first.map_or(number, |it| it.min(number)));
    }

    fn has_noted(&self, master: MasterId, state: Witness) -> bool {
        self.masters
            .borrow()
            .get(&master)
            .and_then(|it| it.noted)
            .is_some_and(|it| it.covers(state))
    }
}

impl Life {
    fn store_run(&self) -> Option<u64> {
        self.disk.witness().map(|it| it.run_id)
    }

    fn has_syncs_noted(&self) -> bool {
        self.view.borrow().level >= LEVEL_OF_0_8 && self.store_run().is_some()
    }

    /// How many there should be, since the view forgets those that are away.
    fn all_masters(&self, view: &View) -> usize {
        let names: BTreeSet<_> = view.masters.values().map(|it| &it.name).collect();
        self.environment.masters.max(names.len())
    }

    pub(super) fn note_notarys_echo(&self, master: MasterId) {
        // A member's pulse has told it of the run, and it does not tell that back.
        if let Some(own) = self.disk.witness().filter(|_| self.slot().is_some()) {
            self.notaries.note_known_run(master, own.run_number);
        }
        let (mut masters, run) = (self.notaries.masters.borrow_mut(), self.store_run());
        if std::mem::replace(&mut masters.entry(master).or_default().heard_in, run) != run {
            masters.retain(|it, _| self.view.borrow().masters.contains_key(it));
            self.notaries.has_news.notify_waiters();
        }
    }

    pub(super) fn note_run_told(&self, master: MasterId, told: Milestone) {
        if self.store_run() == Some(told.run_id) {
            self.notaries.run_in_use.set(Some(told.run_id));
        }
        self.notaries.note_known_run(master, told.run_number);
    }

    /// Whether no master that is away can be alone in having noted a sync before the store last started.
    fn has_heard_of_earlier_runs(&self, view: &View) -> bool {
        let (at_hand, masters) = (self.notaries_at_hand(), self.notaries.masters.borrow());
        let run = self.disk.witness().map_or(0, |it| it.run_number);
        let remembers = |id: &&MasterId| masters[id].first_run.is_some_and(|first| first < run);
        let (all, remembering) = (self.all_masters(view), at_hand.iter().filter(remembers).count());
        (remembering > all / 2 || at_hand.len() >= all) && !self.disk.is_reconnecting()
    }

    /// The masters that it hears, and has heard since the store last started. The promptest come first.
    fn notaries_at_hand(&self) -> Vec<MasterId> {
        let (masters, run) = (self.notaries.masters.borrow(), self.store_run());
        let is_fit = |id: &MasterId| masters[id].heard_in == run && self.masters.hears(*id);
        let mut fit = Vec::from_iter(masters.keys().copied().filter(is_fit));
        fit.sort_by_key(|id| masters[id].late_at);
        fit
    }

    /// Whether the ledger may stand in for the masters' notes just now.
    fn may_raise_serial(&self) -> bool {
        let view = self.view.borrow();
        let heard = view.masters.keys().filter(|&&it| self.masters.hears(it)).count();
        // The next echoes may show a restarted store to be an old copy. And until the shards have moved, a
        // ledger that advances would keep the lost masters in.
        heard > 0 && self.notaries_at_hand().len() == heard && !self.masters.has_lost_most(&view)
    }

    /// Whether the store may lack a sync that only masters which are away have noted. A member that has
    /// left the view did so in the ledger, which dates the disk by itself.
    pub(super) fn awaits_notaries(&self, view: &View) -> bool {
        view.level >= LEVEL_OF_0_8
            && !view.members.is_empty()
            && self.store_run().is_some_and(|run| self.notaries.run_in_use.get() != Some(run))
            && !self.has_heard_of_earlier_runs(view)
    }

    /// Returns once no copy of the store that lacks the commits so far can be taken for the disk.
    pub(super) async fn confirm_commits(&self, by: Committers) -> Result<(), DiskError> {
        if !self.has_syncs_noted() {
            return Ok(());
        }
        if by == Committers::Anybody {
            // Its answer, like any other, says how far the store has come.
            self.disk.flush().await?;
        }
        let notaries = &self.notaries;
        notaries.asked.update(|count| count + 1);
        let number = notaries.asked.get();
        notaries.has_work.notify_one();
        while notaries.answered.get() < number {
            if self.is_over() {
                return Err(DiskError::Fenced);
            }
            notaries.has_answered.notified().await;
        }
        Ok(())
    }

    fn notes_needed(&self) -> usize {
        self.all_masters(&self.view.borrow()) / 2 + 1
    }

    pub(super) fn lacks_notaries(&self) -> bool {
        self.has_syncs_noted() && self.notaries_at_hand().len() < self.notes_needed()
    }

    /// Asks no more masters than must answer, unless one of those is late. False if too few do.
    async fn gather_notes(&self, state: Witness) -> bool {
        let (notaries, fit) = (&self.notaries, self.notaries_at_hand());
        let needed = self.notes_needed();
        let Some((first, others)) = fit.split_at_checked(needed) else { return false };
        let lacks_it = |master: &&MasterId| !notaries.has_noted(**master, state);
        let enough = async || {
            while fit.len() - fit.iter().filter(lacks_it).count() < needed {
                notaries.has_news.notified().await;
            }
        };
        for (asked, patience) in [(first, PROMPT_NOTE), (others, LATE)] {
            for &master in asked.iter().filter(lacks_it) {
                self.masters.send(master, &ToMaster::Note(state));
            }
            if timeout(patience, enough()).await.is_ok() {
                return true;
            }
            for &master in Vec::from_iter(asked.iter().filter(lacks_it)) {
                notaries.masters.borrow_mut().entry(master).or_default().late_at = Some(now());
            }
        }
        false
    }
}

impl Standing {
    pub(super) async fn keep_syncs_recorded(self: Rc<Self>) {
        let notaries = &self.life.notaries;
        loop {
            while notaries.answered.get() == notaries.asked.get() {
                notaries.has_work.notified().await;
            }
            let round = notaries.asked.get();
            match self.record_store().await {
                Ok(()) => notaries.answered.set(round),
                Err(AnchorError::Disk(error)) => {
                    self.note_disk_error(&error);
                    sleep(PROMPT_NOTE).await;
                }
                Err(AnchorError::Fork | AnchorError::Ending) => return,
            }
            notaries.has_answered.notify_waiters();
        }
    }

    async fn record_store(&self) -> Result<(), AnchorError> {
        let (life, mut serial) = (&self.life, None);
        loop {
            // Afresh each time: a store that has restarted has accounted for the state before.
            let state = life.disk.witness().expect("only a store's syncs are recorded");
            // A note of an old copy would have the right disk refused.
            life.disk.require(state).await?;
            let is_dated = serial.is_some_and(|it| life.view.borrow().disk_serial >= it);
            if is_dated || life.gather_notes(state).await {
                // With their answers, the masters have passed on all that they know of the store.
                life.disk.require(state).await?;
                life.notaries.last_synced.set(Some(state));
                return Ok(());
            }
            if serial.is_none() && life.may_raise_serial() {
                serial = Some(self.raise_serial().await?);
            }
            let news = async {
                tokio::select! {
                    biased;
                    () = life.notaries.has_news.notified() => {}
                    () = life.changed.notified() => {}
                }
            };
            _ = timeout(PROMPT_NOTE, news).await;
        }
    }

    /// Waits until the store is known to have each sync of the `dead` member. Its key has been preempted.
    pub(super) async fn check_store_for(
        &self,
        dead: Incarnation,
        slot: u32,
    ) -> Result<(), DiskError> {
        let life = &self.life;
        if !life.has_syncs_noted() {
            return Ok(());
        }
        let last_run = (ledger::read_renewal_and_run(&*life.disk, slot).await?)
            .filter(|&(it, _)| it.by == dead && it != Renewal::farewell(dead))
            .and_then(|(_, run)| run);
        let mut quiet_until = Some(now() + LATE);
        while last_run.is_some_and(|run| Some(run) != life.store_run())
            && !life.has_heard_of_earlier_runs(&life.view())
        {
            if quiet_until.take_if(|until| now() >= *until).is_some() {
                tracing::warn!(node = life.candidate.name, "{NEEDS_MOST_MASTERS}");
            }
            sleep(PROMPT_NOTE).await;
        }
        // With their echoes, the masters have passed on all that they know of the store.
        life.disk.require(life.disk.witness().expect("it is a store")).await
    }

    /// Ends the member if the store lacks a state that a master has noted.
    pub(super) async fn check_store(&self, noted: Witness) -> Result<(), DiskError> {
        self.life.disk.require(noted).await.inspect_err(|error| self.note_disk_error(error))
    }
}
