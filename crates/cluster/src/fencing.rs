//! The order of fencing, as a pure state machine.
//!
//! A master has already taken the first step, marking the member dead in the view. A survivor
//! takes those below. The last is a master's again: it removes the member from the view, and only
//! that frees its locks. A survivor that takes over starts from the top, so each step is repeatable.
//!
//! A machine that gives no proof must not stop the farm. So if it has a watchdog, a fencing that has
//! to wait for the agent or for proof [splits](Fencing::split) into two stages.

use std::time::Duration;

use glockworks_runtime::Instant;

use crate::ledger::Use;

/// The name of the one step that may need an operator.
pub const PROOF_STEP: &str = "proof";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Preempt its key, and those of earlier survivors that did not finish. If the disk cannot
    /// fence, the agent first powers its machine off, and theirs must have been fenced.
    Preempt,
    /// See whether a notice is still unanswered, which would show the lease to be older.
    ReadNotice {
        slot: u32,
    },
    /// Prove that the view is the current one, and learn from the ledger whether the slot was used.
    Anchor {
        slot: u32,
    },
    /// Run the fence agent until it succeeds, unless `Preempt` has. It comes after the anchor so that no machine is
    /// powered off on the word of an old view, or for a member that had left cleanly.
    RunAgent {
        slot: u32,
        lease: Duration,
    },
    /// It may answer from its caches for a lease after its last renewal, and afterwards while its
    /// vouchers or its sentry say so.
    WaitOutLease {
        slot: u32,
        last_renewal: Instant,
        lease: Duration,
    },
    /// Wait to hear that its machine shows no old pages, unless the agent has cut the power.
    AwaitProof {
        slot: u32,
    },
    Replay {
        slot: u32,
    },
    /// Ends the first stage: have the masters free the locks that cover nothing in its kernel.
    Release,
    /// In the second stage, wait while its sentry says that pages are being dropped.
    OutwaitPurge {
        slot: u32,
    },
    /// Record that the slot is clean.
    Free {
        slot: u32,
    },
    Done,
}

/// What a step has read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Nothing,
    UnansweredSince(Instant),
    Slot(Use),
    /// Its sentry says that nothing is left which could use the lease.
    Farewell,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Whole,
    /// The lease and the replay.
    First,
    /// The agent and the proof. The slot stays taken until then, so that a new era waits too.
    Second,
}

pub struct Fencing {
    step: Step,
    stage: Stage,
    slot: Option<u32>,
    /// The view's word for it, should the ledger have none.
    lease: Duration,
    /// It has told a master that it had emptied its journal and given everything back.
    has_left: bool,
    /// Otherwise it has cached nothing.
    has_used_slot: bool,
    /// No renewal that counted began after this.
    last_renewal: Instant,
}

/// When a lease that began no later than `last_renewal` is surely over. The margin is for clocks
/// that run at different rates.
pub fn lease_end(last_renewal: Instant, lease: Duration) -> Instant {
    last_renewal + lease + lease / 32
}

impl Fencing {
    pub fn new(slot: Option<u32>, lease: Duration, has_left: bool) -> Self {
        Self {
            step: Step::Preempt,
            stage: Stage::Whole,
            slot,
            lease,
            has_left,
            has_used_slot: false,
            last_renewal: Instant::ORIGIN,
        }
    }

    pub fn step(&self) -> Step {
        self.step
    }

    pub fn stage(&self) -> Stage {
        self.stage
    }

    /// At [`Step::RunAgent`], returns the first stage, and leaves the second. The first may run
    /// beside that step, and must be done before the next.
    pub fn split(&mut self) -> Option<Self> {
        let (Step::RunAgent { slot, lease }, true) = (self.step, self.has_used_slot) else {
            return None;
        };
        self.stage = Stage::Second;
        Some(Self { step: self.wait_out(slot, lease), stage: Stage::First, ..*self })
    }

    /// A damaged record gives the default lease, which may not be this member's.
    fn wait_out(&self, slot: u32, lease: Duration) -> Step {
        Step::WaitOutLease { slot, last_renewal: self.last_renewal, lease: lease.max(self.lease) }
    }

    /// The current step has succeeded.
    pub fn advance(&mut self, found: Finding, now: Instant) {
        self.step = match (self.step, found) {
            (Step::Preempt, _) => {
                self.last_renewal = now;
                self.slot.map_or(Step::Done, |slot| Step::ReadNotice { slot })
            }
            (Step::ReadNotice { slot }, found) => {
                if let Finding::UnansweredSince(posted_at) = found {
                    self.last_renewal = self.last_renewal.min(posted_at);
                }
                Step::Anchor { slot }
            }
            (Step::Anchor { slot }, Finding::Slot(Use::Taken { lease })) => {
                self.has_used_slot = !self.has_left;
                Step::RunAgent { slot, lease }
            }
            (Step::RunAgent { slot, .. }, _) if self.stage == Stage::Second => {
                Step::OutwaitPurge { slot }
            }
            (Step::OutwaitPurge { slot }, _) => Step::AwaitProof { slot },
            (Step::RunAgent { slot, lease }, _) => self.wait_out(slot, lease),
            (Step::Anchor { .. }, Finding::Slot(Use::Free)) if self.has_left => Step::Done,
            // Most likely it never took a lock, or this has been done before. But a lost write or
            // a wiped sector looks the same, and replaying a clean journal does no harm.
            (Step::Anchor { slot }, Finding::Slot(Use::Free)) => self.wait_out(slot, self.lease),
            (Step::WaitOutLease { slot, last_renewal, lease }, _)
                if now >= lease_end(last_renewal, lease) =>
            {
                if self.has_used_slot && self.stage == Stage::Whole {
                    Step::AwaitProof { slot }
                } else {
                    Step::Replay { slot }
                }
            }
            (Step::AwaitProof { slot }, _) if self.stage == Stage::Second => Step::Free { slot },
            (Step::AwaitProof { slot }, _) => Step::Replay { slot },
            (Step::WaitOutLease { slot, .. }, Finding::Farewell) => Step::Replay { slot },
            (step @ (Step::Anchor { .. } | Step::WaitOutLease { .. }), _) => step,
            (Step::Replay { .. }, _) if self.stage == Stage::First => Step::Release,
            (Step::Replay { slot }, _) => Step::Free { slot },
            (Step::Release | Step::Free { .. } | Step::Done, _) => Step::Done,
        };
    }
}

impl Step {
    pub fn name(self) -> &'static str {
        match self {
            Self::Preempt => "preempt",
            Self::ReadNotice { .. } => "notice",
            Self::RunAgent { .. } => "agent",
            Self::Anchor { .. } => "anchor",
            Self::WaitOutLease { .. } => "lease",
            Self::AwaitProof { .. } => PROOF_STEP,
            Self::Replay { .. } => "replay",
            Self::Release => "release",
            Self::OutwaitPurge { .. } => "purge",
            Self::Free { .. } => "free",
            Self::Done => "done",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_replay_waits_a_whole_lease_from_the_end_of_the_preempt() {
        let at = |seconds| Instant::ORIGIN + Duration::from_secs(seconds);
        let mut fencing = Fencing::new(Some(3), Duration::from_secs(2), false);
        fencing.advance(Finding::Nothing, at(10));
        fencing.advance(Finding::Nothing, at(10));
        fencing.advance(Finding::Slot(Use::Taken { lease: Duration::from_secs(2) }), at(11));
        fencing.advance(Finding::Nothing, at(11));
        fencing.advance(Finding::Nothing, at(12));
        assert!(matches!(fencing.step(), Step::WaitOutLease { .. }));
        fencing.advance(Finding::Nothing, at(13));
        assert_eq!(fencing.step(), Step::AwaitProof { slot: 3 });
        fencing.advance(Finding::Nothing, at(13));
        assert_eq!(fencing.step(), Step::Replay { slot: 3 });
    }

    #[test]
    fn a_free_record_alone_spares_the_agent_but_not_the_lease_or_the_replay() {
        let (now, lease) = (Instant::ORIGIN + Duration::from_secs(10), Duration::from_secs(2));
        let after_the_anchor = |has_left| {
            let mut fencing = Fencing::new(Some(3), lease, has_left);
            for found in [Finding::Nothing, Finding::Nothing, Finding::Slot(Use::Free)] {
                fencing.advance(found, now);
            }
            fencing.step()
        };
        assert_eq!(
            after_the_anchor(false),
            Step::WaitOutLease { slot: 3, last_renewal: now, lease }
        );
        assert_eq!(after_the_anchor(true), Step::Done);
    }

    #[test]
    fn the_first_stage_needs_no_proof_and_only_the_second_frees_the_slot() {
        let (now, lease) = (Instant::ORIGIN + Duration::from_secs(10), Duration::from_secs(2));
        let mut second = Fencing::new(Some(3), lease, false);
        for found in [Finding::Nothing, Finding::Nothing, Finding::Slot(Use::Taken { lease })] {
            assert!(second.split().is_none());
            second.advance(found, now);
        }
        let mut first = second.split().unwrap();
        first.advance(Finding::Nothing, now + lease / 2);
        let steps = |fencing: &mut Fencing| {
            Vec::from_iter(std::iter::from_fn(|| {
                let step = Some(fencing.step()).filter(|&it| it != Step::Done)?;
                fencing.advance(Finding::Nothing, now + 2 * lease);
                Some(step.name())
            }))
        };
        assert_eq!(steps(&mut first), ["lease", "replay", "release"]);
        assert_eq!(steps(&mut second), ["agent", "purge", PROOF_STEP, "free"]);
    }

    #[test]
    fn an_unanswered_notice_dates_the_lease() {
        let at = |seconds| Instant::ORIGIN + Duration::from_secs(seconds);
        let lease = Duration::from_secs(2);
        let mut fencing = Fencing::new(Some(3), Duration::from_secs(2), false);
        fencing.advance(Finding::Nothing, at(10));
        fencing.advance(Finding::UnansweredSince(at(9)), at(10));
        fencing.advance(Finding::Slot(Use::Taken { lease }), at(10));
        fencing.advance(Finding::Nothing, at(10));
        assert_eq!(fencing.step(), Step::WaitOutLease { slot: 3, last_renewal: at(9), lease });
    }
}
