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
    /// It is empty if the window is refused with no request.
    pub(crate) wanted: Range<u64>,
    way: Way,
}

#[derive(Clone, Copy)]
enum Way {
    Window,
    /// It waits for a neighbour's whole span, and keeps its own.
    FirstWindow,
    Claim,
    ClaimBackwards,
    Run(Step),
}

impl Fill {
    /// Whether it is likely to get fewer pages than it wants.
    pub(crate) fn expects_neighbours(&self) -> bool {
        matches!(self.way, Way::Run(Step::Begin(_)) | Way::ClaimBackwards)
    }
}

impl Hosts {
    pub(crate) fn plan_fill(
        &self,
        (inode, deferred): (InodeId, &Deferred),
        asked: Range<u64>,
        mode: Mode,
    ) -> Fill {
        let from_start = |(count, way)| (asked.start..asked.start + count, way);
        let (wanted, way) = match asked.end - asked.start {
            1 => self.plan_fault(deferred, asked.start, mode),
            _ if mode == Mode::Exclusive => from_start(self.plan_window((inode, deferred), &asked)),
            _ => (asked.clone(), Way::Window),
        };
        Fill { inode, mode, asked, wanted, way }
    }

    fn plan_fault(&self, deferred: &Deferred, page: u64, mode: Mode) -> (Range<u64>, Way) {
        let Deferred { guesses, runs, .. } = deferred;
        let (last_fault, is_writable) = (guesses.note_fault(page), mode == Mode::Exclusive);
        if guesses.is_ready(page) {
            (page..page + 1, Way::Claim)
        } else if is_writable && last_fault == Some(page + 1) {
            // Half as many, since what lies before a tile is seldom a mere guess.
            (page.saturating_sub(guesses.pages_for_claim() / 2)..page + 1, Way::ClaimBackwards)
        } else if is_writable && let Some(step) = runs.step_for(page, &self.crowding) {
            (page..page + step.pages(), Way::Run(step))
        } else if last_fault.is_some_and(|last| last + 1 == page) {
            (page..page + guesses.pages_for_claim(), Way::Claim)
        } else {
            (page..page + 1, Way::Claim)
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

    /// Also says which pages it has got. `None` if the window is refused.
    pub(crate) async fn lock_for_fill(
        &self,
        deferred: &Deferred,
        fill: &Fill,
    ) -> Result<Option<(Range<u64>, HeldPages)>> {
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
            Way::ClaimBackwards => {
                let held = taker.claim_backwards(wanted.clone()).await?;
                return Ok(Some((asked.end - held.count()..asked.end, held)));
            }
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
        Ok(Some((first..first + held.count(), held)))
    }
}
