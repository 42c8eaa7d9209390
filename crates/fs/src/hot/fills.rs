//! Which of a hot file's pages a fill asks for, and how. [`super::guesses`] and [`super::runs`] advise it.

use std::ops::Range;

use glockworks_cluster::{Mode, Wait};

use super::runs::Step;
use super::{Deferred, Hosts};
use crate::coherence::spans::{HeldPages, PageLocks, Purpose};
use crate::interface::{InodeId, Result};

pub(crate) struct Fill {
    inode: InodeId,
    mode: Mode,
    /// By the kernel.
    asked: Range<u64>,
    /// From the same page on. It is empty if the window is refused with no request.
    pub(crate) wanted: Range<u64>,
    way: Way,
}

#[derive(Clone, Copy)]
enum Way {
    Window,
    /// It waits for a neighbour's whole span, and keeps its own.
    FirstWindow,
    Claim,
    Run(Step),
}

impl Fill {
    /// Whether it is likely to get fewer pages than it wants.
    pub(crate) fn expects_neighbours(&self) -> bool {
        matches!(self.way, Way::Run(Step::Begin(_)))
    }
}

impl Hosts {
    pub(crate) fn plan_fill(
        &self,
        (inode, deferred): (InodeId, &Deferred),
        asked: Range<u64>,
        mode: Mode,
    ) -> Fill {
        let (count, way) = match asked.end - asked.start {
            1 => self.plan_fault(deferred, asked.start, mode),
            _ if mode == Mode::Exclusive => self.plan_window((inode, deferred), &asked),
            count => (count, Way::Window),
        };
        Fill { inode, mode, wanted: asked.start..asked.start + count, asked, way }
    }

    fn plan_fault(&self, deferred: &Deferred, page: u64, mode: Mode) -> (u64, Way) {
        let Deferred { guesses, runs, .. } = deferred;
        let follows_a_fault = guesses.note_fault(page);
        if guesses.is_ready(page) {
            return (1, Way::Claim);
        }
        match (mode == Mode::Exclusive).then(|| runs.step_for(page, &self.crowding)).flatten() {
            Some(step) => (step.pages(), Way::Run(step)),
            None if follows_a_fault => (guesses.pages_for_claim(), Way::Claim),
            None => (1, Way::Claim),
        }
    }

    fn plan_window(
        &self,
        (inode, deferred): (InodeId, &Deferred),
        window: &Range<u64>,
    ) -> (u64, Way) {
        let (trusted, count) =
            (deferred.guesses.pages_for_window(window), window.end - window.start);
        if deferred.guesses.is_ready(window.start) && deferred.guesses.is_ready(window.end - 1) {
            return (count, Way::Window);
        }
        if self.crowding.is_crowded() {
            let is_here = |page| PageLocks::is_here(&*self.node.member, inode, page);
            return (if window.clone().all(is_here) { count } else { 0 }, Way::Window);
        }
        (trusted, if trusted > count { Way::FirstWindow } else { Way::Window })
    }

    /// `None` if the window is refused.
    pub(crate) async fn lock_for_fill(
        &self,
        deferred: &Deferred,
        fill: &Fill,
    ) -> Result<Option<HeldPages>> {
        let Fill { asked, wanted, .. } = fill;
        let (first, count) = (asked.start, asked.end - asked.start);
        let taker =
            deferred.pages.taker(&*self.node.member, fill.inode, (fill.mode, Purpose::Fill));
        let held = match fill.way {
            Way::Window if fill.mode == Mode::Shared => {
                taker.try_for(wanted.clone(), Wait::Try).await?
            }
            Way::Window => taker.try_window(None, wanted.clone(), count).await?,
            Way::FirstWindow => taker.try_patiently(wanted.clone(), count).await?,
            Way::Claim => taker.claim(wanted.clone()).await?,
            Way::Run(step) => {
                let goes_on = matches!(step, Step::Extend(_));
                let held = taker.take_run(wanted.clone(), goes_on).await?;
                deferred.runs.note_step(step, first..first + held.count(), &self.crowding);
                held
            }
        };
        if held.count() < count {
            // One that was merely not trusted follows a program that is alone.
            if fill.mode == Mode::Exclusive && (!wanted.is_empty() || self.crowding.is_crowded()) {
                deferred.runs.note_refusal(asked);
            }
            return Ok(None);
        }
        if let Way::FirstWindow = fill.way {
            self.keep_spans(deferred, &held);
            self.crowding.note_guess(false);
            deferred.runs.note_window(first..first + held.count(), first + count / 2);
        }
        Ok(Some(held))
    }
}
