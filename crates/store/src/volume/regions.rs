//! Decides where a long write may go straight to the disk, past the log.
//!
//! It may not where the log still holds an older change, which a replay would put back over it. No
//! other may write its sectors meanwhile, or they could end up with the data of one change and the
//! sums of the other. Nor may it skip the page cache beside a cached write to the same folio, a
//! checkpoint's included, because the kernel then cannot drop the stale page.

use std::ops::Range;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use super::pending::Pending;
use super::stripes::{Place, Route};

/// The largest folio.
const REGION_BYTES: u64 = 2 << 20;

#[derive(Default)]
pub struct Regions {
    state: Mutex<State>,
    unlogged_write_ended: Notify,
}

#[derive(Default)]
struct State {
    regions: FxHashMap<Place, Region>,
    /// The ranges of the changes that are on their way into the log.
    logging: Vec<Range<u64>>,
    /// The ranges of the unlogged writes that are under way. Each has a log position from before its
    /// intent, until the files have its sums.
    unlogged: Vec<(Range<u64>, Option<u64>)>,
}

#[derive(Default)]
struct Region {
    unlogged_writers: u32,
    /// The one that all of them take.
    route: Option<Route>,
    logged_writers: u32,
    /// The position after its last record, or zero if a checkpoint has passed that.
    logged_until: u64,
}

impl Region {
    fn is_logged(&self) -> bool {
        self.logged_writers > 0 || self.logged_until > 0
    }
}

impl State {
    fn region(&mut self, place: Place) -> &mut Region {
        self.regions.entry(Place { offset: place.offset / REGION_BYTES, ..place }).or_default()
    }

    fn end_logging(&mut self, range: &Range<u64>) {
        let index = self.logging.iter().rposition(|it| it == range).expect("it has begun");
        self.logging.swap_remove(index);
    }
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start < other.end && other.start < one.end
}

impl Regions {
    /// `range` is on the disk and starts at `place`. Returns the route to take, which is the
    /// `preferred` one unless its neighbours need the other. No checkpoint passes `durable` until the
    /// write has [landed](Self::note_landing), so later neighbours in the log do not matter.
    ///
    /// `append` logs its intent, whose position is returned too. It runs under the lock, so that a
    /// discard which overlaps comes later in the log. A checkpoint could otherwise punch the data out
    /// and stop short of the intent, and a replay would give zeros its sums.
    pub fn try_begin_unlogged(
        &self,
        place: Place,
        range: &Range<u64>,
        preferred: Route,
        (pending, durable): (&Pending, u64),
        append: impl FnOnce() -> u64,
    ) -> Option<(Route, u64)> {
        let mut state = self.state.lock();
        let is_busy = state.logging.iter().any(|other| overlap(range, other))
            || state.unlogged.iter().any(|(other, _)| overlap(range, other))
            || !pending.within(range.clone()).is_empty();
        if is_busy {
            return None;
        }
        let region = state.region(place);
        let route = match (region.route.filter(|_| region.unlogged_writers > 0), region.is_logged())
        {
            (Some(Route::Direct), true) => return None,
            (_, true) => Route::ThroughCache,
            (taken, false) => taken.unwrap_or(preferred),
        };
        region.route = Some(route);
        region.unlogged_writers += 1;
        state.unlogged.push((range.clone(), Some(durable)));
        Some((route, append()))
    }

    pub fn note_landing(&self, range: &Range<u64>) {
        let mut state = self.state.lock();
        state.unlogged.iter_mut().filter(|it| it.0 == *range).for_each(|it| it.1 = None);
    }

    /// How far a checkpoint may go, of all that was `durable` before the call.
    pub fn limit_checkpoint(&self, durable: u64) -> u64 {
        self.state.lock().unlogged.iter().filter_map(|it| it.1).fold(durable, u64::min)
    }

    pub fn end_unlogged(&self, place: Place, range: &Range<u64>) {
        let mut state = self.state.lock();
        state.region(place).unlogged_writers -= 1;
        state.unlogged.retain(|it| it.0 != *range);
        drop(state);
        self.unlogged_write_ended.notify_waiters();
    }

    /// Shuts out new unlogged writes of `range` at once, and waits for those under way.
    pub async fn begin_logged(&self, place: Place, range: &Range<u64>) {
        let is_overtaking = |state: &State| state.unlogged.iter().any(|it| overlap(range, &it.0));
        {
            let mut state = self.state.lock();
            state.region(place).logged_writers += 1;
            state.logging.push(range.clone());
            if !is_overtaking(&state) {
                return;
            }
        }
        loop {
            let ended = self.unlogged_write_ended.notified();
            if !is_overtaking(&self.state.lock()) {
                return;
            }
            ended.await;
        }
    }

    /// The change must be [`Pending`] by now.
    pub fn end_logged(&self, place: Place, range: &Range<u64>, position: u64) {
        let mut state = self.state.lock();
        state.end_logging(range);
        let region = state.region(place);
        region.logged_writers -= 1;
        region.logged_until = region.logged_until.max(position);
    }

    /// Shuts out new unlogged writes. Those under way hold checkpoints back, so they land first.
    pub fn begin_discard(&self, range: &Range<u64>) {
        self.state.lock().logging.push(range.clone());
    }

    /// The discard must be [`Pending`] by now.
    pub fn end_discard(&self, range: &Range<u64>) {
        self.state.lock().end_logging(range);
    }

    /// Forgets the records that will never be replayed.
    pub fn retire(&self, checkpoint: u64) {
        self.state.lock().regions.retain(|_, region| {
            if region.logged_until <= checkpoint {
                region.logged_until = 0;
            }
            region.is_logged() || region.unlogged_writers > 0
        });
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    const PLACE: Place = Place { file: 0, offset: 0 };

    fn begin_direct(regions: &Regions, range: Range<u64>) -> Option<Route> {
        let logged = (&Pending::default(), 7);
        regions.try_begin_unlogged(PLACE, &range, Route::Direct, logged, || 0).map(|it| it.0)
    }

    #[test]
    fn a_logged_write_waits_for_a_long_one_only_if_they_overlap() {
        let regions = Regions::default();
        assert_eq!(begin_direct(&regions, 10..20), Some(Route::Direct));
        assert!(regions.begin_logged(PLACE, &(20..21)).now_or_never().is_some());
        assert_eq!(regions.limit_checkpoint(100), 7, "the neighbour could reach the page cache");
        let mut overlapping = pin!(regions.begin_logged(PLACE, &(19..20)));
        regions.note_landing(&(10..20));
        assert!(overlapping.as_mut().now_or_never().is_none());
        regions.end_unlogged(PLACE, &(10..20));
        assert!(overlapping.now_or_never().is_some());
    }

    #[test]
    fn a_long_write_keeps_off_what_is_being_logged_and_is_cached_beside_it() {
        let regions = Regions::default();
        assert_eq!(begin_direct(&regions, 30..40), Some(Route::Direct));
        regions.begin_logged(PLACE, &(0..1)).now_or_never().unwrap();
        assert_eq!(begin_direct(&regions, 1..10), None, "neither route is safe");
        regions.end_unlogged(PLACE, &(30..40));
        regions.begin_discard(&(20..21));
        assert_eq!([0..10, 20..30].map(|range| begin_direct(&regions, range)), [None; 2]);
        regions.end_logged(PLACE, &(0..1), 5);
        assert_eq!(begin_direct(&regions, 1..10), Some(Route::ThroughCache));
        regions.end_unlogged(PLACE, &(1..10));
        regions.retire(5);
        assert_eq!(begin_direct(&regions, 1..10), Some(Route::Direct));
    }
}
