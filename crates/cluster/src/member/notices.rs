//! Notices, which let a lease run out while the masters are still making up their minds.
//!
//! A survivor cannot see when a silent member last renewed its lease. So, at the first suspicion,
//! it posts a notice in that member's slot. Each renewal looks there, and counts only if it finds
//! none, or has durably taken it down. If the notice is still up after the preemption, no renewal
//! has counted that began after the posting, and the lease is timed from then.
//!
//! A wrong suspicion costs two forced writes. Anything that spoils a notice costs only time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use glockworks_disk::DiskError;
use glockworks_lock::Incarnation;
use glockworks_runtime::{Instant, now, random};

use super::Fencer;
use crate::View;
use crate::ledger::{self, Notice};

/// By suspect.
#[derive(Default)]
pub struct Notices(RefCell<BTreeMap<Incarnation, Posting>>);

#[derive(Default)]
struct Posting {
    is_busy: bool,
    /// With the time by which it was durable.
    posted: Option<(Notice, Instant)>,
}

impl Notices {
    pub fn forget_departed(&self, view: &View) {
        self.0.borrow_mut().retain(|suspect, _| view.members.contains_key(suspect));
    }

    fn edit(&self, suspect: Incarnation, edit: impl FnOnce(&mut Posting)) {
        self.0.borrow_mut().get_mut(&suspect).map(edit);
    }
}

impl Fencer {
    /// Masters repeat the request for as long as they suspect it.
    pub(super) fn serve_notice(self: &Rc<Self>, suspect: Incarnation) {
        let view = self.life.view.borrow();
        let Some(slot) = view.members.get(&suspect).and_then(|entry| entry.slot) else { return };
        let mut postings = self.notices.0.borrow_mut();
        if !std::mem::replace(&mut postings.entry(suspect).or_default().is_busy, true) {
            let core = Rc::clone(self);
            self.life.tasks.spawn(async move {
                // The lease's renewal meets any error too.
                let _ = core.keep_notice_up(suspect, slot).await;
                core.notices.edit(suspect, |posting| posting.is_busy = false);
            });
        }
    }

    async fn keep_notice_up(&self, suspect: Incarnation, slot: u32) -> Result<(), DiskError> {
        if self.unanswered_since(suspect, slot).await?.is_none() {
            let notice = Notice { by: self.life.incarnation, number: random() };
            ledger::write_notice(&*self.life.disk, slot, Some(notice)).await?;
            self.notices.edit(suspect, |posting| posting.posted = Some((notice, now())));
        }
        Ok(())
    }

    /// When this member posted the notice that is in the suspect's slot now, if it did.
    pub(super) async fn unanswered_since(
        &self,
        suspect: Incarnation,
        slot: u32,
    ) -> Result<Option<Instant>, DiskError> {
        let posted = self.notices.0.borrow().get(&suspect).and_then(|posting| posting.posted);
        let Some((notice, since)) = posted else { return Ok(None) };
        Ok((ledger::read_notice(&*self.life.disk, slot).await? == Some(notice)).then_some(since))
    }
}
