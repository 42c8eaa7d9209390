//! How long a name deserves to be cached.
//!
//! A cached name cannot be recalled while a local call waits in its directory, and then others may
//! wait for its timeout. Most names in a busy directory are asked for once, just before they are
//! created. So a name earns its timeout: the longer it has been in use, the longer it may stay.
//! A name that exists is trusted at first sight if its directory is only being read.

use std::hash::BuildHasher;
use std::time::Duration;

use glockworks_fs::interface::InodeId;
use glockworks_runtime::Instant;
use rustc_hash::FxBuildHasher;

const SLOTS: usize = 1 << 15;
const TIMEOUT_PER_AGE: u32 = 4;
/// Each is on record for half a minute, and a scan would bring millions.
const MOST_TRUSTED_IN_A_SECOND: u32 = 512;

/// When names were first asked for. A collision only costs a lookup.
pub struct Familiarity {
    sightings: Box<[Sighting]>,
    /// The latest second in which names were trusted, and how many.
    trusted: (u64, u32),
}

#[derive(Clone, Copy, Default)]
struct Sighting {
    tag: u32,
    millisecond: u32,
}

impl Default for Familiarity {
    fn default() -> Self {
        Self { sightings: vec![Sighting::default(); SLOTS].into(), trusted: (0, 0) }
    }
}

impl Familiarity {
    /// Whether one more name may have a timeout that it has not earned.
    pub fn trust(&mut self, now: Instant) -> bool {
        let second = (now - Instant::ORIGIN).as_secs();
        self.trusted = (second, if self.trusted.0 == second { self.trusted.1 + 1 } else { 1 });
        self.trusted.1 <= MOST_TRUSTED_IN_A_SECOND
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
