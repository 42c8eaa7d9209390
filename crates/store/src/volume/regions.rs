//! Decides where a long write may go straight to the disk, past the log.
//!
//! It may not where the log still holds an older change, which a replay would put back over it. Nor
//! may one that skips the page cache run beside a cached write to the same folio, because the kernel
//! then cannot drop the stale page.

use std::ops::Range;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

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
    /// Ranges of the disk, with the log position after each. They can be too long to mark region
    /// by region.
    discards: Vec<(Range<u64>, u64)>,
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
}

impl Regions {
    /// `range` is on the disk and starts at `place`. Returns the route to take, which is the
    /// `preferred` one unless neighbours are under way on the other.
    pub fn try_begin_unlogged(
        &self,
        place: Place,
        range: &Range<u64>,
        preferred: Route,
    ) -> Option<Route> {
        let mut state = self.state.lock();
        let overlaps = |other: &Range<u64>| other.start < range.end && range.start < other.end;
        let discarded = state.discards.iter().any(|(discard, _)| overlaps(discard));
        let region = state.region(place);
        if discarded || region.is_logged() {
            return None;
        }
        if region.unlogged_writers == 0 {
            region.route = Some(preferred);
        }
        region.unlogged_writers += 1;
        region.route
    }

    pub fn end_unlogged(&self, place: Place) {
        self.state.lock().region(place).unlogged_writers -= 1;
        self.unlogged_write_ended.notify_waiters();
    }

    /// Shuts out new unlogged writes at once, and waits for those under way.
    pub async fn begin_logged(&self, place: Place) {
        let mut arriving = 1;
        loop {
            let ended = self.unlogged_write_ended.notified();
            {
                let mut state = self.state.lock();
                let region = state.region(place);
                region.logged_writers += std::mem::take(&mut arriving);
                if region.unlogged_writers == 0 {
                    return;
                }
            }
            ended.await;
        }
    }

    pub fn end_logged(&self, place: Place, position: u64) {
        let mut state = self.state.lock();
        let region = state.region(place);
        region.logged_writers -= 1;
        region.logged_until = region.logged_until.max(position);
    }

    pub fn note_discard(&self, range: Range<u64>, position: u64) {
        self.state.lock().discards.push((range, position));
    }

    /// Forgets the records that will never be replayed.
    pub fn retire(&self, checkpoint: u64) {
        let mut state = self.state.lock();
        state.discards.retain(|(_, position)| *position > checkpoint);
        state.regions.retain(|_, region| {
            if region.logged_until <= checkpoint {
                region.logged_until = 0;
            }
            region.is_logged() || region.unlogged_writers > 0
        });
    }
}
