//! A view's recent past. It lets a peer catch up from changes alone, and tells a view's ancestors
//! from look-alikes that were written after the view store went back in time.

use std::collections::VecDeque;

use glockworks_lock::SHARD_COUNT;
use serde::{Deserialize, Serialize};

use super::{Change, Era, LONGEST_LEASE, View};

const STAMPS_KEPT: usize = 256;
const STEPS_KEPT: usize = 8;

/// Names one view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub era: Era,
    pub epoch: u64,
    stamp: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub stamp: u32,
    pub changes: Vec<Change>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Newest first, starting with the view's own.
    stamps: VecDeque<u32>,
    /// Likewise.
    steps: VecDeque<Step>,
    pub last_removal: u64,
}

impl History {
    pub fn new() -> Self {
        Self { stamps: VecDeque::from([0]), steps: VecDeque::new(), last_removal: 0 }
    }

    pub fn push(&mut self, step: Step) {
        self.stamps.push_front(step.stamp);
        self.stamps.truncate(STAMPS_KEPT);
        self.steps.push_front(step);
        self.steps.truncate(STEPS_KEPT);
    }
}

/// How another view stands to this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kinship {
    Same,
    Earlier,
    Later,
    /// Later by number, but by too much to tell whether it descends from this one.
    FarLater,
    Fork,
    OtherEra,
}

/// Brings a peer's view up to the sender's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Update {
    /// Oldest first.
    Steps {
        from: Mark,
        steps: Vec<Step>,
    },
    Whole(Box<View>),
}

impl View {
    fn mark_at(&self, epoch: u64) -> Option<Mark> {
        let age = usize::try_from(self.epoch.checked_sub(epoch)?).ok()?;
        self.history.stamps.get(age).map(|&stamp| Mark { era: self.era, epoch, stamp })
    }

    pub(crate) fn mark(&self) -> Mark {
        let stamp = self.history.stamps.front().copied().unwrap_or_default();
        Mark { era: self.era, epoch: self.epoch, stamp }
    }

    /// Whether `mark` is known to name this view or an ancestor.
    pub(crate) fn follows(&self, mark: Mark) -> bool {
        self.mark_at(mark.epoch) == Some(mark)
    }

    pub(crate) fn is_far_after(&self, mark: Mark) -> bool {
        mark.epoch < self.epoch && self.mark_at(mark.epoch).is_none()
    }

    /// Whether anyone has been removed after `epoch`. If not, whoever was no member then and is
    /// none now has not been one in between.
    pub(crate) fn has_removals_after(&self, epoch: u64) -> bool {
        self.history.last_removal > epoch
    }

    /// Nothing but the disk's serial has changed since this epoch.
    pub(crate) fn quiet_since(&self) -> u64 {
        let is_quiet =
            |step: &&Step| step.changes.iter().all(|it| matches!(it, Change::DiskSerial(_)));
        self.epoch.saturating_sub(self.history.steps.iter().take_while(is_quiet).count() as u64)
    }

    pub(crate) fn kinship(&self, other: &Self) -> Kinship {
        let (older, newer) = if other.epoch > self.epoch { (self, other) } else { (other, self) };
        let ancestor = newer.mark_at(older.epoch);
        if other.era != self.era {
            Kinship::OtherEra
        } else if ancestor.is_some_and(|ancestor| ancestor != older.mark()) {
            Kinship::Fork
        } else if other.epoch == self.epoch {
            Kinship::Same
        } else if other.epoch < self.epoch {
            Kinship::Earlier
        } else if ancestor.is_some() {
            Kinship::Later
        } else {
            Kinship::FarLater
        }
    }

    /// Whether `other` is of an era that ended before this view. A sweep raises the disk's serial
    /// above that of every earlier era, in the same change that marks the view as swept. An era that
    /// has not been swept may have begun without knowing the serial, so it cannot be dated.
    pub(crate) fn has_outlived(&self, other: &Self) -> bool {
        other.era != self.era && other.swept && other.disk_serial < self.disk_serial
    }

    /// What a peer at `epoch` lacks, if anything.
    pub(crate) fn update_from(&self, epoch: u64) -> Option<Update> {
        let missing = self.epoch.checked_sub(epoch).filter(|&missing| missing > 0)? as usize;
        Some(match self.mark_at(epoch) {
            Some(from) if missing <= self.history.steps.len() => {
                let steps = self.history.steps.iter().take(missing).rev().cloned().collect();
                Update::Steps { from, steps }
            }
            _ => Update::Whole(Box::new(self.clone())),
        })
    }

    /// The view that `update` leads to, or `None` if it holds no news.
    pub(crate) fn updated(&self, update: Update) -> Result<Option<Self>, Unrelated> {
        Ok(self.news_in(update)?.map(|news| {
            let mut view = self.clone();
            view.take_in(news);
            view
        }))
    }

    /// `news` must come from [`Self::news_in`].
    pub(crate) fn take_in(&mut self, news: Update) {
        match news {
            Update::Whole(view) => *self = *view,
            Update::Steps { steps, .. } => steps.into_iter().for_each(|step| self.take_step(step)),
        }
    }

    /// The part of `update` that this view lacks.
    pub(crate) fn news_in(&self, update: Update) -> Result<Option<Update>, Unrelated> {
        match update {
            _ if !update.is_well_formed() => Err(Unrelated),
            Update::Whole(view) => match self.kinship(&view) {
                Kinship::Same | Kinship::Earlier => Ok(None),
                Kinship::Later => Ok(Some(Update::Whole(view))),
                Kinship::FarLater | Kinship::Fork | Kinship::OtherEra => Err(Unrelated),
            },
            Update::Steps { from, steps } if self.follows(from) => {
                let mut new = Vec::new();
                for (epoch, step) in (from.epoch + 1..).zip(steps) {
                    match self.mark_at(epoch) {
                        Some(known) if known.stamp == step.stamp => {}
                        Some(_) => return Err(Unrelated),
                        None => new.push(step),
                    }
                }
                Ok((!new.is_empty()).then(|| Update::Steps { from: self.mark(), steps: new }))
            }
            // A member that wakes from a pause reads one master's backlog, and then another's.
            Update::Steps { from, .. } if from.era == self.era && self.is_far_after(from) => {
                Ok(None)
            }
            Update::Steps { .. } => Err(Unrelated),
        }
    }
}

impl Update {
    /// False for what no master writes. Views are passed on, so one that broke an assumption of
    /// their readers would end every process that it reached.
    fn is_well_formed(&self) -> bool {
        let is_sound = |step: &Step| {
            step.changes.iter().all(|change| match change {
                Change::Admit { candidate, .. } => candidate.is_well_formed(),
                Change::PassOn { back, .. } => back.is_well_formed(),
                _ => true,
            })
        };
        match self {
            Self::Steps { steps, .. } => steps.iter().all(is_sound),
            Self::Whole(view) => {
                let mut owners = view.shards.iter().flatten();
                view.shards.len() == SHARD_COUNT
                    && owners.all(|&(owner, since)| view.is_serving(owner) && since.0 <= view.epoch)
                    && view.members.values().all(|entry| entry.lease <= LONGEST_LEASE)
                    && view.history.steps.iter().all(is_sound)
            }
        }
    }

    /// The epoch that its sender has reached.
    pub fn epoch(&self) -> u64 {
        match self {
            Self::Steps { from, steps } => from.epoch.saturating_add(steps.len() as u64),
            Self::Whole(view) => view.epoch,
        }
    }
}

/// The sender's view cannot be shown to be in line with this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unrelated;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::view::Draft;

    fn after(view: &View, stamps: std::ops::Range<u32>) -> View {
        stamps.fold(view.clone(), |view, stamp| {
            let mut draft = Draft::after(&view);
            draft.push(Change::DiskSerial(stamp.into()));
            draft.finish(stamp)
        })
    }

    #[test]
    fn a_peer_catches_up_from_any_distance_that_can_be_checked() {
        let start = after(&View::dawn(Era(1), 0), 1..5);
        for distance in [1, 8, 9, 255] {
            let end = after(&start, 10..10 + distance);
            let update = end.update_from(start.epoch).unwrap();
            assert_eq!(start.updated(update.clone()), Ok(Some(end.clone())));
            assert_eq!(end.updated(update), Ok(None));
        }
        assert_eq!(start.kinship(&after(&start, 10..266)), Kinship::FarLater);
    }

    #[test]
    fn a_view_that_no_master_would_write_is_refused() {
        let start = after(&View::dawn(Era(1), 0), 1..5);
        let spoilings: [fn(&mut View); 2] = [
            |view| view.shards.truncate(1),
            |view| view.shards[0] = Some((glockworks_lock::MasterId(7), glockworks_lock::Epoch(1))),
        ];
        for spoil in spoilings {
            let mut next = after(&start, 10..11);
            spoil(&mut next);
            assert_eq!(start.updated(Update::Whole(Box::new(next))), Err(Unrelated));
        }
    }

    #[test]
    fn eras_are_ordered_by_the_serial_once_they_are_swept() {
        let swept = |era, serial| View { swept: true, ..View::dawn(Era(era), serial) };
        let (old, new) = (swept(2, 5), swept(1, 6));
        assert!(new.has_outlived(&old) && !old.has_outlived(&new));
        assert!(!new.has_outlived(&View::dawn(Era(3), 0)));
    }

    #[test]
    fn very_old_news_is_no_fork() {
        let start = after(&View::dawn(Era(1), 0), 1..5);
        let old_news = after(&start, 10..11).update_from(start.epoch).unwrap();
        assert_eq!(after(&start, 10..400).updated(old_news), Ok(None));
    }

    #[test]
    fn a_fork_is_not_mistaken_for_the_future_or_the_past() {
        let backup = after(&View::dawn(Era(1), 0), 1..5);
        let (lost, rewritten) = (after(&backup, 10..12), after(&backup, 20..24));
        assert_eq!(lost.kinship(&backup), Kinship::Earlier);
        assert_eq!(lost.kinship(&rewritten), Kinship::Fork);
        assert_eq!(rewritten.kinship(&lost), Kinship::Fork);
        assert!(!rewritten.follows(lost.mark()));
        for epoch in [backup.epoch, lost.epoch] {
            assert_eq!(lost.updated(rewritten.update_from(epoch).unwrap()), Err(Unrelated));
        }
    }
}
