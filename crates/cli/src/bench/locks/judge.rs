//! Judges the clients' own records of when they held what. It believes nothing that a master says.

use glockworks_lock::Mode;

use crate::bench::measure::Waits;

/// A time for which one client believed, within its lease, that it had a lock in a mode.
#[derive(Clone, Copy, Debug)]
pub struct Hold {
    pub key: u64,
    pub client: u16,
    pub mode: Mode,
    /// When the request was due. `None` for what a partial demote left.
    pub asked_ns: Option<u64>,
    pub from_ns: u64,
    pub until_ns: u64,
}

/// Works as the records come in, so that a run of hours needs no more memory than one of seconds.
#[derive(Default)]
pub struct Judge {
    /// Those not yet judged, and those that such a one may overlap.
    holds: Vec<Hold>,
    judged_until_ns: u64,
    pub conflicts: u64,
    /// The first few pairs that conflicted.
    pub examples: Vec<(Hold, Hold)>,
    /// Of the requests that had nobody in their way, from when they were due to their grant.
    pub unopposed: Waits,
}

impl Judge {
    pub fn add(&mut self, holds: Vec<Hold>) {
        self.holds.extend(holds);
    }

    /// `horizon_ns`: every hold that was asked for or began before this has been added.
    pub fn judge_until(&mut self, horizon_ns: u64) {
        let mut holds = std::mem::take(&mut self.holds);
        holds.sort_unstable_by_key(|hold| (hold.key, hold.from_ns));
        for of_one_lock in holds.chunk_by(|one, other| one.key == other.key) {
            self.judge_lock(of_one_lock, horizon_ns);
        }
        let waiting = holds.iter().filter(|hold| hold.from_ns >= horizon_ns);
        let needed_from = waiting.filter_map(|hold| hold.asked_ns).fold(horizon_ns, u64::min);
        holds.retain(|hold| hold.until_ns >= needed_from);
        self.holds = holds;
        self.judged_until_ns = self.judged_until_ns.max(horizon_ns);
    }

    fn judge_lock(&mut self, holds: &[Hold], horizon_ns: u64) {
        // For each mode, the two clients whose holds so far end last. One of them is somebody else.
        let mut latest = [[None::<&Hold>; 2]; 4];
        for hold in holds.iter().take_while(|hold| hold.from_ns < horizon_ns) {
            if hold.from_ns >= self.judged_until_ns {
                let rivals = latest.iter().flatten().flatten().filter(|other| {
                    other.client != hold.client && !other.mode.is_compatible_with(hold.mode)
                });
                self.judge(hold, rivals.max_by_key(|rival| rival.until_ns).copied());
            }
            let pair = &mut latest[hold.mode as usize];
            let own = pair.iter().position(|at| at.is_some_and(|at| at.client == hold.client));
            let place = &mut pair[own.unwrap_or(1)];
            if place.is_none_or(|other| other.until_ns < hold.until_ns) {
                *place = Some(hold);
            }
            pair.sort_by_key(|at| std::cmp::Reverse(at.map(|at| at.until_ns)));
        }
    }

    fn judge(&mut self, hold: &Hold, last_rival: Option<&Hold>) {
        match (last_rival, hold.asked_ns) {
            (Some(rival), _) if rival.until_ns.min(hold.until_ns) > hold.from_ns => {
                self.conflicts += 1;
                if self.examples.len() < 10 {
                    self.examples.push((*rival, *hold));
                }
            }
            (rival, Some(asked_ns)) if rival.is_none_or(|rival| rival.until_ns < asked_ns) => {
                self.unopposed.add(hold.from_ns - asked_ns);
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn random_holds(random: &mut SmallRng) -> Vec<Hold> {
        let hold = |step: u64| Hold {
            key: random.random_range(0..8),
            client: random.random_range(0..4),
            mode: [Mode::Shared, Mode::Deferred, Mode::Exclusive][random.random_range(0..3)],
            asked_ns: Some(100 + step * 10 - random.random_range(0..100)),
            from_ns: 100 + step * 10,
            until_ns: 101 + step * 10 + random.random_range(0..150),
        };
        (0..300).map(hold).collect()
    }

    #[test]
    fn judging_in_pieces_agrees_with_comparing_every_pair() {
        for seed in 0..50 {
            let holds = random_holds(&mut SmallRng::seed_from_u64(seed));
            let rivals_end = |hold: &Hold| {
                let rivals = holds.iter().filter(|other| {
                    (other.key == hold.key && other.client != hold.client)
                        && other.from_ns < hold.from_ns
                        && !other.mode.is_compatible_with(hold.mode)
                });
                rivals.map(|rival| rival.until_ns).max()
            };
            let conflicts = holds.iter().filter(|hold| rivals_end(hold) > Some(hold.from_ns));
            let unopposed = holds.iter().filter(|hold| rivals_end(hold) < hold.asked_ns);

            let mut judge = Judge::default();
            for start_ns in (0..4000).step_by(250) {
                let piece = start_ns..start_ns + 250;
                let asked = holds.iter().filter(|hold| piece.contains(&hold.asked_ns.unwrap()));
                judge.add(asked.copied().collect());
                judge.judge_until(piece.end);
            }
            assert!(judge.conflicts > 0 && judge.unopposed.count() > 0);
            assert_eq!(judge.conflicts, conflicts.count() as u64);
            assert_eq!(judge.unopposed.count(), unopposed.count() as u64);
            assert!(judge.holds.is_empty());
        }
    }
}
