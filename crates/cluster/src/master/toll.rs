//! What a member's own slowness costs the others. Pure.
//!
//! A member *lags* if it has just stood still, or if all its round trips are long. It then loses its
//! hosting, which costs it nothing. Its *toll* is the time for which others have waited for it while it
//! stood still or its link was bad. It is fenced when that has grown to the silence which a member is allowed.
//!
//! Neither witness is enough alone. Others also wait for a sound member that waits in turn, and a member
//! that pauses may be holding nobody up.

use std::time::Duration;

use glockworks_lock::LockId;
use glockworks_runtime::Instant;

use crate::protocol::Lag;
use crate::timing::{CONVALESCENCE, FAR, JUDGEMENT, LATE, LONG_PAUSE, PAROLE, PULSE};

/// For so long must every pulse have said that its round trips are long.
const LASTING_DISTANCE: Duration = Duration::from_secs(1);
/// A report is repeated with each pulse, so it stands for this long.
const REPORT_LIFE: Duration = PULSE.saturating_add(JUDGEMENT);

#[derive(Default)]
pub struct Toll {
    total: Duration,
    /// The waits since its last pulse. The next says whether they were its fault.
    unassigned: Duration,
    awaited_at: Option<Instant>,
    /// The locks that were wanted from it at the last tick.
    wanted: Vec<LockId>,
    /// The first and the latest of an unbroken run of reports.
    far: Option<(Instant, Instant)>,
    faltered_at: Option<Instant>,
    lagged_at: Option<Instant>,
    /// Since when this master has seen the view say that it lags.
    marked_at: Option<Instant>,
}

impl Toll {
    pub fn total(&self) -> Duration {
        self.total
    }

    /// Whether it has been at all slow lately, which shows that a member which lags is not alone.
    pub fn has_faltered(&self, now: Instant) -> bool {
        self.faltered_at.is_some_and(|at| now - at < CONVALESCENCE)
    }

    pub fn is_far(&self, now: Instant) -> bool {
        self.far.is_some_and(|(_, last)| now - last <= REPORT_LIFE)
    }

    pub fn lags(&self, now: Instant) -> bool {
        self.lagged_at.is_some_and(|at| now - at < LATE)
    }

    /// Masters can disagree, so each leaves another's mark alone for as long as its own.
    pub fn has_recovered(&self, now: Instant) -> bool {
        self.marked_at.is_some_and(|at| now - self.lagged_at.unwrap_or(at).max(at) >= PAROLE)
    }

    pub fn note_mark(&mut self, is_marked: bool, now: Instant) {
        self.marked_at = is_marked.then(|| self.marked_at.unwrap_or(now));
    }

    /// Another member's call has long had no answer from it.
    pub fn note_caller(&mut self, now: Instant) {
        self.awaited_at = Some(now);
    }

    /// Call before each tick, if it may be slow, with the locks that others are waiting for.
    pub fn note_wanted(&mut self, locks: Vec<LockId>, now: Instant) {
        if self.wanted.first().is_some_and(|it| locks.contains(it)) {
            self.awaited_at = self.awaited_at.max(Some(now - PULSE));
        }
        self.wanted = locks;
    }

    /// Its own word, which comes just before a pulse.
    pub fn note_lag(&mut self, Lag { pause, distance }: Lag, now: Instant) {
        self.faltered_at = Some(now);
        let run = self.far.filter(|_| self.is_far(now));
        self.far = (distance >= FAR).then(|| (run.map_or(now, |(first, _)| first), now));
        if pause >= LONG_PAUSE {
            self.total += std::mem::take(&mut self.unassigned);
        }
        if pause >= LONG_PAUSE || self.far.is_some_and(|it| now - it.0 >= LASTING_DISTANCE) {
            self.lagged_at = Some(now);
        }
    }

    pub fn note_pulse(&mut self) {
        self.unassigned = Duration::ZERO;
    }

    pub fn tick(&mut self, passed: Duration, state: Condition, now: Instant) {
        let is_awaited = self.awaited_at.is_some_and(|at| now - at < REPORT_LIFE);
        let waited = if is_awaited { passed } else { Duration::ZERO };
        if state == Condition::BadLink {
            self.lagged_at = Some(now);
            self.total += waited;
        } else {
            self.unassigned += waited;
        }
        // So a member that holds others up for under a third of the time owes nothing in the end.
        if state == Condition::Prompt || state == Condition::BadLink && !is_awaited {
            self.total = self.total.saturating_sub(passed / 2);
        }
    }

    /// For when many members are slow together, so that the cause is none of theirs.
    pub fn forgive(&mut self) {
        (self.total, self.unassigned, self.lagged_at) = Default::default();
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Condition {
    Prompt,
    /// Its pulse is overdue.
    Quiet,
    BadLink,
}
