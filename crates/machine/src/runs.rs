//! Arithmetic on runs of pages.

use std::ops::Range;

use rangemap::RangeSet;

/// Whether some page is in both, so an empty run overlaps nothing.
pub fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start.max(other.start) < one.end.min(other.end)
}

/// The parts of `run` that lie in none of `holes`.
pub fn without(run: Range<u64>, holes: &[Range<u64>]) -> Vec<Range<u64>> {
    let holes: RangeSet<u64> = holes.iter().filter(|hole| overlap(hole, &run)).cloned().collect();
    holes.gaps(&run).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Those are the whole pages of a punch that crosses one boundary, and of one that crosses none.
    #[test]
    fn a_run_with_no_pages_overlaps_nothing() {
        for empty in [3..3, Range { start: 4, end: 3 }] {
            assert!(!overlap(&empty, &(2..5)) && !overlap(&(2..5), &empty));
        }
        assert!(overlap(&(3..4), &(2..5)) && !overlap(&(5..6), &(2..5)));
    }
}
