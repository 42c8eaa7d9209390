//! What the clients of one block store tell each other of it, so that each need not have seen for
//! itself what an old copy lacks.
//!
//! Hearsay condemns only a store that knows the run in question, and says that it ended earlier. A
//! run that it does not know may have been an old copy's, which must not condemn the right disk.

use serde::{Deserialize, Serialize};

use crate::nbd::Witness;

/// How many of its earlier runs a store tells of.
pub const RUNS_TOLD: usize = 4;
/// Some may be those of copies.
const RUNS_KEPT: usize = 2 * RUNS_TOLD;

/// A [`Witness`], where it is known which store is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestone {
    pub run_number: u64,
    pub run_id: u64,
    pub position: u64,
}

impl From<Witness> for Milestone {
    fn from(Witness { run_number, run_id, position, .. }: Witness) -> Self {
        Self { run_number, run_id, position }
    }
}

/// Where a store's last runs ended, by its own account.
pub type RunEnds = [Option<Milestone>; RUNS_TOLD];

/// The store as one client last saw it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    pub latest: Milestone,
    pub ends: RunEnds,
}

/// How far each recent run is known to have come.
#[derive(Clone, Debug, Default)]
pub struct Hearsay(Vec<Milestone>);

impl Hearsay {
    /// Returns whether it was news.
    pub fn add(&mut self, heard: Milestone) -> bool {
        if let Some(known) = self.0.iter_mut().find(|it| it.run_id == heard.run_id) {
            let is_news = known.position < heard.position;
            known.position = known.position.max(heard.position);
            return is_news;
        }
        self.0.insert(self.0.partition_point(|it| it.run_number >= heard.run_number), heard);
        self.0.truncate(RUNS_KEPT);
        self.0.contains(&heard)
    }

    pub fn milestones(&self) -> impl Iterator<Item = Milestone> {
        self.0.iter().copied()
    }

    /// Something that was durable, and that a store whose runs had these ends has lost.
    pub fn beyond(&self, ends: &RunEnds) -> Option<Milestone> {
        self.milestones().find(|heard| {
            ends.iter()
                .flatten()
                .any(|it| it.run_id == heard.run_id && it.position < heard.position)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copys_own_run_does_not_condemn_the_right_disk() {
        let at = |run_number, run_id, position| Milestone { run_number, run_id, position };
        let ended_at = |position| [Some(at(1, 7, position)), None, None, None];
        let mut hearsay = Hearsay::default();
        assert!(hearsay.add(at(1, 7, 50)) && !hearsay.add(at(1, 7, 40)));
        hearsay.add(at(2, 8, 90));
        assert_eq!(hearsay.beyond(&ended_at(49)), Some(at(1, 7, 50)));
        assert_eq!(hearsay.beyond(&ended_at(50)), None);
    }
}
