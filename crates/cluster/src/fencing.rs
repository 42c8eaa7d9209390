//! The order of fencing, as a pure state machine.
//!
//! A master has already taken the first step, marking the member dead in the view. A survivor
//! takes those below. The last is a master's again: it removes the member from the view, and only
//! that frees its locks. A survivor that takes over starts from the top, so each step is repeatable.

use std::time::Duration;

use glockworks_runtime::Instant;

use crate::ledger::Use;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Preempt its key, and those of earlier survivors that did not finish. If the disk cannot
    /// fence, the agent first powers their machines off.
    Preempt,
    /// Prove that the view is the current one, and learn from the ledger whether the slot was used.
    Anchor {
        slot: u32,
    },
    /// Run the fence agent, if it is an extra. It comes after the anchor so that no machine is
    /// powered off on the word of an old view, or for a member that had left cleanly.
    RunAgent {
        slot: u32,
        lease: Duration,
    },
    /// It may answer from its caches until then.
    WaitOutLease {
        slot: u32,
        until: Instant,
    },
    Replay {
        slot: u32,
    },
    /// Record that the slot is clean.
    Free {
        slot: u32,
    },
    Done,
}

pub struct Fencing {
    step: Step,
    slot: Option<u32>,
    preempted_at: Instant,
}

/// When a lease that began no later than `preempted_at` is surely over. The margin is for clocks
/// that run at different rates.
pub fn lease_end(preempted_at: Instant, lease: Duration) -> Instant {
    preempted_at + lease + lease / 32
}

impl Fencing {
    pub fn new(slot: Option<u32>) -> Self {
        Self { step: Step::Preempt, slot, preempted_at: Instant::ORIGIN }
    }

    pub fn step(&self) -> Step {
        self.step
    }

    /// The current step has succeeded. `found` is what it read, if it was [`Step::Anchor`].
    pub fn advance(&mut self, found: Option<Use>, now: Instant) {
        self.step = match (self.step, found) {
            (Step::Preempt, _) => {
                self.preempted_at = now;
                self.slot.map_or(Step::Done, |slot| Step::Anchor { slot })
            }
            (Step::Anchor { slot }, Some(Use::Taken { lease })) => Step::RunAgent { slot, lease },
            (Step::RunAgent { slot, lease }, _) => {
                Step::WaitOutLease { slot, until: lease_end(self.preempted_at, lease) }
            }
            // It never took a lock, or it had given them all back, or this has been done before.
            (Step::Anchor { .. }, Some(Use::Free)) => Step::Done,
            (Step::WaitOutLease { slot, until }, _) if now >= until => Step::Replay { slot },
            (step @ (Step::Anchor { .. } | Step::WaitOutLease { .. }), _) => step,
            (Step::Replay { slot }, _) => Step::Free { slot },
            (Step::Free { .. } | Step::Done, _) => Step::Done,
        };
    }
}

impl Step {
    pub fn name(self) -> &'static str {
        match self {
            Self::Preempt => "preempt",
            Self::RunAgent { .. } => "agent",
            Self::Anchor { .. } => "anchor",
            Self::WaitOutLease { .. } => "lease",
            Self::Replay { .. } => "replay",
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
        let mut fencing = Fencing::new(Some(3));
        fencing.advance(None, at(10));
        fencing.advance(Some(Use::Taken { lease: Duration::from_secs(2) }), at(11));
        fencing.advance(None, at(11));
        fencing.advance(None, at(12));
        assert!(matches!(fencing.step(), Step::WaitOutLease { .. }));
        fencing.advance(None, at(13));
        assert_eq!(fencing.step(), Step::Replay { slot: 3 });
    }
}
