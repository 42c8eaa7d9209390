//! Which requests may start. A device or Ceph runs them in any order, so one that touches the
//! sectors of an earlier write is held back until that has ended.

use std::collections::VecDeque;
use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::extents::{Content, Extent, ExtentMap};

#[derive(Default)]
pub struct Order {
    /// Each extent's tag is the last open write there, which itself waits for the one before.
    last_writes: ExtentMap,
    open: FxHashMap<u64, Entry>,
    ready: VecDeque<u64>,
}

struct Entry {
    range: Range<u64>,
    awaited: usize,
    followers: Vec<u64>,
}

impl Order {
    pub fn add(&mut self, request: u64, range: Range<u64>, writes: bool) {
        let mut awaited = 0;
        for earlier in self.last_writes.within(range.clone()) {
            self.open.get_mut(&earlier.tag).expect("it is open").followers.push(request);
            awaited += 1;
        }
        if writes {
            let content = Content::Zeros(range.end - range.start);
            self.last_writes.insert(Extent { offset: range.start, content, tag: request });
        }
        if awaited == 0 {
            self.ready.push_back(request);
        }
        self.open.insert(request, Entry { range, awaited, followers: Vec::new() });
    }

    pub fn ready(&self) -> usize {
        self.ready.len()
    }

    pub fn start(&mut self) -> Option<u64> {
        self.ready.pop_front()
    }

    pub fn finish(&mut self, request: u64) {
        let Some(entry) = self.open.remove(&request) else { return };
        let parts = self.last_writes.within(entry.range).filter(|extent| extent.tag == request);
        for part in parts.collect::<Vec<_>>() {
            self.last_writes.clear(part.range());
        }
        for follower in entry.followers {
            let entry = self.open.get_mut(&follower).expect("it has not started");
            entry.awaited -= 1;
            if entry.awaited == 0 {
                self.ready.push_back(follower);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_request_starts_exactly_when_no_earlier_write_overlaps_it() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut order, mut open, mut running) = (Order::default(), BTreeMap::new(), Vec::new());
        for request in 0..5_000 {
            let start = random.random_range(0..64);
            let (range, writes) = (start..start + random.random_range(0..12), random.random());
            order.add(request, range.clone(), writes);
            open.insert(request, (range, writes));
            while !running.is_empty() && random.random_bool(open.len().min(30) as f64 / 32.0) {
                let finished = running.swap_remove(random.random_range(0..running.len()));
                order.finish(finished);
                open.remove(&finished);
            }
            running.extend(std::iter::from_fn(|| order.start()));
            for (request, (range, _)) in &open {
                let is_held = open.range(..request).any(|(_, (earlier, writes))| {
                    *writes && earlier.start.max(range.start) < earlier.end.min(range.end)
                });
                assert_eq!(running.contains(request), !is_held);
            }
        }
    }
}
