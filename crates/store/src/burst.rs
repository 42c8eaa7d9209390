//! Which of a client's long writes the host should keep in its page cache.
//!
//! What one node publishes, the others are likely to read next, and a write leaves it in larger
//! folios than their scattered reads would. But caching doubles what a write costs the processor,
//! and an endless stream would only push other things out.

use std::cell::Cell;
use std::sync::LazyLock;
use std::time::Duration;

use glockworks_runtime::Instant;

use super::volume::{Route, STREAMING_BYTES};
use glockworks_disk::extents::Content;

const PAUSE_BETWEEN_BURSTS: Duration = Duration::from_secs(1);
/// A sixty-fourth of the host's memory.
static CACHED_BYTES: LazyLock<u64> = LazyLock::new(|| {
    let host = rustix::system::sysinfo();
    host.totalram * u64::from(host.mem_unit) / 64
});

/// One client's run of long writes: when the last came, and their total length.
#[derive(Default)]
pub struct Burst(Cell<Option<(Instant, u64)>>);

impl Burst {
    pub fn route(&self, content: &Content, now: impl FnOnce() -> Instant) -> Route {
        if !matches!(content, Content::Data(data) if data.len() >= STREAMING_BYTES) {
            return Route::ThroughCache;
        }
        let now = now();
        let burst = self.0.get().filter(|(last, _)| now < *last + PAUSE_BETWEEN_BURSTS);
        let total = burst.map_or(0, |(_, total)| total) + content.length();
        self.0.set(Some((now, total)));
        if total <= *CACHED_BYTES { Route::ThroughCache } else { Route::Direct }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_stops_being_cached_until_it_pauses() {
        let (burst, start) = (Burst::default(), glockworks_runtime::now());
        let write = Content::Data(vec![0; 1 << 20].into());
        for _ in 0..*CACHED_BYTES >> 20 {
            assert_eq!(burst.route(&write, || start), Route::ThroughCache);
        }
        assert_eq!(burst.route(&write, || start), Route::Direct);
        assert_eq!(burst.route(&write, || start + PAUSE_BETWEEN_BURSTS), Route::ThroughCache);
    }
}
