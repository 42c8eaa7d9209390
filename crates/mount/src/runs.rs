//! Arithmetic on runs of pages.

use std::ops::Range;

use rangemap::RangeSet;

pub fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start < other.end && other.start < one.end
}

/// The parts of `run` that lie in none of `holes`.
pub fn without(run: Range<u64>, holes: &[Range<u64>]) -> Vec<Range<u64>> {
    let holes: RangeSet<u64> = holes.iter().filter(|hole| overlap(hole, &run)).cloned().collect();
    holes.gaps(&run).collect()
}
