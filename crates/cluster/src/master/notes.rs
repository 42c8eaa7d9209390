//! What a master notes on its own disk, so that neither the view store nor the shared disk can go
//! back unseen while no process is running.
//!
//! A note says only what was already durable, so an old or blank one refuses nothing. A sync on
//! the block store waits for its note, and all else is noted in the background: see
//! journal/noting-the-disks-marks.md.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use glockworks_disk::hearsay::Milestone;
use glockworks_disk::nbd::Witness;
use glockworks_runtime::{now, timeout_at};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, MutexGuard, Notify};

use super::{Evidence, Notebook, Server, State};
use crate::ledger::Renewal;
use crate::protocol::ToMember;
use crate::timing::NOTING;
use crate::{Era, Incarnation};

/// One would date a device. The others stand in if its sector is damaged.
const RENEWALS_KEPT: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notes {
    /// Of the protocol.
    pub(super) level: u16,
    /// The marks count only in this era, so emptying the view store still goes back on purpose.
    pub(super) era: Option<Era>,
    pub(super) milestones: Vec<Milestone>,
    pub(super) renewals: LatestRenewals,
    /// Release 0.7.0 wrote zeros here, which read as `None`.
    pub(super) synced: Option<Witness>,
}

/// The last renewals that members have read back from a device, each with its slot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatestRenewals(pub Vec<(u32, Renewal)>);

impl LatestRenewals {
    pub fn add(&mut self, slot: u32, renewal: Renewal) {
        self.0.retain(|&(other, _)| other != slot);
        self.0.insert(0, (slot, renewal));
        self.0.truncate(RENEWALS_KEPT);
    }
}

pub struct Scribe {
    notebook: Rc<dyn Notebook>,
    found: Notes,
    /// The members that wait for a note, and of what.
    askers: RefCell<BTreeMap<Incarnation, Witness>>,
    is_asked: Notify,
    /// `None` after a write has failed. Held during each write.
    written: Mutex<Option<Notes>>,
}

impl Scribe {
    pub fn new(notebook: Rc<dyn Notebook>) -> Self {
        let found = notebook.found();
        let (askers, is_asked) = Default::default();
        Self { notebook, askers, is_asked, written: Mutex::new(Some(found.clone())), found }
    }

    pub fn level(&self) -> u16 {
        self.found.level
    }

    pub fn remind(&self, evidence: &mut Evidence, era: Era) {
        if self.found.era == Some(era) {
            self.found.milestones.iter().for_each(|&it| _ = evidence.hearsay.add(it));
            evidence.renewals = self.found.renewals.clone();
            evidence.synced = self.found.synced;
        }
    }
}

impl Server {
    pub(super) fn ask_for_note(&self, state: &mut State, member: Incarnation, synced: Witness) {
        let is_outdated = |last: Witness| {
            last.store_id != synced.store_id
                || last.run_number < synced.run_number
                || synced.covers(last)
        };
        if state.evidence.synced.is_none_or(is_outdated) {
            state.evidence.synced = Some(synced);
        }
        // Members take hearsay of a run to mean that this master was there. A new one is only given a note.
        if state.evidence.hearsay.milestones().any(|it| it.run_number <= synced.run_number) {
            state.evidence.hearsay.add(synced.into());
        }
        self.scribe.askers.borrow_mut().insert(member, synced);
        self.scribe.is_asked.notify_one();
    }

    /// A note of one batch of the store's log serves every sync in that batch or an earlier one, and one
    /// write serves all who asked while the last was under way.
    pub(super) async fn keep_notes(self: Rc<Self>) {
        let mut due = now();
        loop {
            _ = timeout_at(due, self.scribe.is_asked.notified()).await;
            self.answer_askers(self.scribe.written.lock().await.as_ref());
            if now() >= due || !self.scribe.askers.borrow().is_empty() {
                self.answer_askers(self.write_notes(0).await.as_ref());
                due = now() + NOTING;
            }
        }
    }

    /// One that asks about an earlier run gets no answer: the later run may be that of a copy without it.
    fn answer_askers(&self, written: Option<&Notes>) {
        let State { links, evidence, view, .. } = &mut *self.state.borrow_mut();
        let noted = written.filter(|it| it.era == Some(view.era)).and_then(|it| it.synced);
        self.scribe.askers.borrow_mut().retain(|member, &mut asked| {
            let Some(link) = links.get_mut(member) else { return false };
            let Some(noted) = noted.filter(|it| it.covers(asked)) else {
                return evidence.synced.is_some_and(|it| it.covers(asked));
            };
            link.pass_on(&evidence.hearsay);
            link.send(&ToMember::Noted(noted));
            false
        });
    }

    /// Notes at least `level`. No other write can take that back while the guard is held.
    pub(super) async fn write_notes(&self, level: u16) -> MutexGuard<'_, Option<Notes>> {
        let mut written = self.scribe.written.lock().await;
        let notes = {
            let state = self.state.borrow();
            Notes {
                level: level.max(state.view.level).max(self.scribe.level()),
                era: Some(state.view.era),
                milestones: state.evidence.hearsay.milestones().collect(),
                renewals: state.evidence.renewals.clone(),
                synced: state.evidence.synced,
            }
        };
        if written.as_ref() != Some(&notes) {
            let was_working = written.take().is_some();
            match self.scribe.notebook.write(notes.clone()).await {
                Ok(()) => *written = Some(notes),
                Err(error) if was_working => {
                    tracing::error!(%error, "locks go on, but this master cannot write its notes");
                }
                Err(_) => {}
            }
        }
        written
    }
}
