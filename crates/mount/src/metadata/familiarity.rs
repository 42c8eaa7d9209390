//! How long a name deserves to be cached.
//!
//! A cached name cannot be recalled while a local call waits in its directory, and then others may
//! wait for its timeout. Most names in a busy directory are asked for once, just before they are
//! created. So a name earns its timeout: the longer it has been in use, the longer it may stay.
//! Only in a directory that is offered a long timeout is a name trusted at first sight.

use std::hash::BuildHasher;
use std::time::Duration;

use glockworks_fs::interface::InodeId;
use glockworks_runtime::Instant;
use rustc_hash::FxBuildHasher;

const SLOTS: usize = 1 << 15;
const TIMEOUT_PER_AGE: u32 = 4;
/// Between two sweeps. Each name is recorded for 45 s and expired by itself, and a scan sees 50,000 a second.
const MOST_ON_TRUST: u32 = 1024;

/// When names were first asked for. A collision only costs a lookup.
pub struct Familiarity {
    sightings: Box<[Sighting]>,
    on_trust: u32,
}

#[derive(Clone, Copy, Default)]
struct Sighting {
    tag: u32,
    millisecond: u32,
}

impl Default for Familiarity {
    fn default() -> Self {
        Self { sightings: vec![Sighting::default(); SLOTS].into(), on_trust: 0 }
    }
}

impl Familiarity {
    /// Returns whether one more name may do without earning its timeout.
    pub fn take_on_trust(&mut self) -> bool {
        self.on_trust = self.on_trust.saturating_add(1);
        self.on_trust <= MOST_ON_TRUST
    }

    pub fn sweep(&mut self) {
        self.on_trust = 0;
    }

    pub fn earned(&mut self, directory: InodeId, name: &[u8], now: Instant) -> Duration {
        let hash = FxBuildHasher.hash_one((directory, name));
        let tag = (hash >> 32) as u32;
        let millisecond = (now - Instant::ORIGIN).as_millis() as u32;
        let first = &mut self.sightings[hash as usize % SLOTS];
        if first.tag != tag {
            *first = Sighting { tag, millisecond };
        }
        // Two sightings a moment apart can fall on either side of a millisecond.
        let age = millisecond.wrapping_sub(first.millisecond).saturating_sub(1);
        Duration::from_millis(age.into()) * TIMEOUT_PER_AGE
    }
}
