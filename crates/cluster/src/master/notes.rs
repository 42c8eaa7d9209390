//! What a master notes on its own disk, so that neither the view store nor the shared disk can go
//! back unseen while no process is running.
//!
//! A note says only what was already durable, so an old or blank one refuses nothing. Marks are
//! noted in the background, and no commit waits for them: see journal/noting-the-disks-marks.md.

use std::rc::Rc;

use glockworks_disk::hearsay::Milestone;
use glockworks_runtime::sleep;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, MutexGuard};

use super::{Evidence, Notebook, Server};
use crate::Era;
use crate::ledger::Renewal;
use crate::timing::NOTING;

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
    /// `None` after a write has failed. Held during each write.
    written: Mutex<Option<Notes>>,
}

impl Scribe {
    pub fn new(notebook: Rc<dyn Notebook>) -> Self {
        let found = notebook.found();
        Self { notebook, written: Mutex::new(Some(found.clone())), found }
    }

    pub fn level(&self) -> u16 {
        self.found.level
    }

    pub fn remind(&self, evidence: &mut Evidence, era: Era) {
        if self.found.era == Some(era) {
            self.found.milestones.iter().for_each(|&it| _ = evidence.hearsay.add(it));
            evidence.renewals = self.found.renewals.clone();
        }
    }
}

impl Server {
    pub(super) async fn keep_notes(self: Rc<Self>) {
        loop {
            drop(self.write_notes(0).await);
            sleep(NOTING).await;
        }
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
