//! How long a name deserves to be cached.
//!
//! A cached name cannot be recalled while a local call waits in its directory, and then others may
//! wait for its timeout. Most names in a busy directory are asked for once, just before they are
//! created. So a name earns its timeout: the longer it has been in use, the longer it may stay.
//!
//! A subdirectory of a quiet directory is trusted at first sight, since paths will lead through it again.

use std::hash::BuildHasher;
use std::time::Duration;

use glockworks_fs::interface::InodeId;
use glockworks_runtime::Instant;
use rustc_hash::FxBuildHasher;

const SLOTS: usize = 1 << 15;
const TIMEOUT_PER_AGE: u32 = 4;

/// A directory allows its names this long only when it has been left alone for a while.
pub const QUIET_TIMEOUT: Duration = Duration::from_secs(1);

/// When names were first asked for. A collision only costs a lookup.
pub struct Familiarity(Box<[Sighting]>);

#[derive(Clone, Copy, Default)]
struct Sighting {
    tag: u32,
    millisecond: u32,
}

impl Default for Familiarity {
    fn default() -> Self {
        Self(vec![Sighting::default(); SLOTS].into())
    }
}

impl Familiarity {
    pub fn earned(&mut self, directory: InodeId, name: &[u8], now: Instant) -> Duration {
        let hash = FxBuildHasher.hash_one((directory, name));
        let tag = (hash >> 32) as u32;
        let millisecond = (now - Instant::ORIGIN).as_millis() as u32;
        let first = &mut self.0[hash as usize % SLOTS];
        if first.tag != tag {
            *first = Sighting { tag, millisecond };
        }
        // Two sightings a moment apart can fall on either side of a millisecond.
        let age = millisecond.wrapping_sub(first.millisecond).saturating_sub(1);
        Duration::from_millis(age.into()) * TIMEOUT_PER_AGE
    }
}
