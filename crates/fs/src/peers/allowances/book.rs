//! The treasurer's record of one budget. It has no I/O and no clock.

use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Ceiling(i64),
    /// There is room only if other nodes have not used their allowances.
    Promised,
    /// There was no room at the recount.
    Spent,
}

#[derive(Default)]
pub(super) struct Book {
    /// Each slot's count at the recount, which took back all allowances.
    counted: BTreeMap<u32, i64>,
    /// The most that each may have reached since. Requests can come in any order, so none falls.
    ceilings: BTreeMap<u32, i64>,
}

fn room(slots: &BTreeMap<u32, i64>, slot: u32, wanted: i64, limit: i64) -> i64 {
    let others = slots.iter().filter(|&(&other, _)| other != slot);
    others.fold(limit, |left, (_, &count)| left.saturating_sub(count)).saturating_sub(wanted)
}

impl Book {
    /// Whether there would have been room at the recount, had the limit been so.
    pub(super) fn would_fit(&self, slot: u32, wanted: i64, limit: i64) -> bool {
        room(&self.counted, slot, wanted, limit) >= 0
    }

    pub(super) fn new(counted: BTreeMap<u32, i64>) -> Self {
        Self { ceilings: counted.clone(), counted }
    }

    /// For a slot whose count is to reach `wanted`. It also gets a share of what is then left, so
    /// small that half remains if all `nodes` ask.
    pub(super) fn draw(&mut self, slot: u32, wanted: i64, limit: i64, nodes: usize) -> Verdict {
        let room = |slots| room(slots, slot, wanted, limit);
        match room(&self.ceilings) {
            left @ 0.. => {
                let ceiling = wanted.saturating_add(left / (2 * nodes.max(1)) as i64);
                let recorded = self.ceilings.entry(slot).or_default();
                *recorded = ceiling.max(*recorded);
                Verdict::Ceiling(ceiling)
            }
            _ if room(&self.counted) >= 0 => Verdict::Promised,
            _ => Verdict::Spent,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes of very different speeds fill a budget. Returns the total, the draws and the recounts.
    fn fill(nodes: usize, limit: i64) -> (i64, usize, usize) {
        let (mut counts, mut ceilings) = (vec![0; nodes], vec![0; nodes]);
        let (mut book, mut draws, mut recounts) = (Book::default(), 0, 0);
        for turn in 0.. {
            let node = if turn % 2 == 0 { turn / 2 % nodes } else { turn % nodes.min(3) };
            while counts[node] >= ceilings[node] {
                draws += 1;
                match book.draw(node as u32, counts[node] + 1, limit, nodes) {
                    Verdict::Ceiling(ceiling) => ceilings[node] = ceiling,
                    Verdict::Spent => return (counts.iter().sum(), draws, recounts),
                    Verdict::Promised => {
                        book = Book::new((0..).zip(counts.iter().copied()).collect());
                        ceilings.clone_from(&counts);
                        recounts += 1;
                    }
                }
                assert!(ceilings.iter().sum::<i64>() <= limit);
            }
            counts[node] += 1;
        }
        unreachable!("the turns never end")
    }

    #[test]
    fn a_budget_is_used_to_the_last_unit_with_few_draws() {
        for nodes in [1, 2, 96] {
            let (total, draws, recounts) = fill(nodes, 1_000_000);
            assert_eq!(total, 1_000_000);
            assert!(draws < 60 * nodes && recounts < 20, "{draws} draws, {recounts} recounts");
        }
    }

    #[test]
    fn what_one_slot_has_freed_is_room_for_another() {
        let mut book = Book::new([(0, 100), (1, -40)].into());
        assert_eq!(book.draw(0, 141, 100, 2), Verdict::Spent);
        assert_eq!(book.draw(0, 140, 100, 2), Verdict::Ceiling(140));
        assert_eq!(book.draw(1, -39, 100, 2), Verdict::Promised);
    }
}
