//! Which release a process is, and which levels of the protocol it speaks.
//!
//! A cluster speaks one level, which its view holds. A later release may add variants to the end of
//! any message, and send them once the view has its level. It changes no variant that exists, and
//! never these types. See journal/protocol-levels.md.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Raise `newest` with a release's first new message. Raise `oldest` only in a later release than that.
const LEVELS: Levels = Levels { oldest: 15, newest: LEVEL_OF_0_8 };

/// What release 0.6.0 cannot understand may be sent once the view has this level.
pub const LEVEL_OF_0_7: u16 = 16;

/// What release 0.7.0 cannot understand may be sent once the view has this level.
pub const LEVEL_OF_0_8: u16 = 17;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[repr(C)]
pub struct Levels {
    pub oldest: u16,
    pub newest: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[repr(C)]
pub struct Release(pub [u16; 3]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[repr(C)]
pub struct Build {
    pub release: Release,
    pub levels: Levels,
}

/// By the label, tests find this in a copy of the program, and make another release of it.
#[repr(C)]
struct Labelled([u8; 16], Build);

static THIS: Labelled = {
    const fn number(digits: &str) -> u16 {
        let Ok(number) = u16::from_str_radix(digits, 10) else { panic!("too large a version") };
        number
    }
    let release = Release([
        number(env!("CARGO_PKG_VERSION_MAJOR")),
        number(env!("CARGO_PKG_VERSION_MINOR")),
        number(env!("CARGO_PKG_VERSION_PATCH")),
    ]);
    Labelled(*b"glockworks build", Build { release, levels: LEVELS })
};

impl Build {
    pub fn this() -> Self {
        std::hint::black_box(&THIS).1
    }

    pub fn speaks(self, level: u16) -> bool {
        (self.levels.oldest..=self.levels.newest).contains(&level)
    }

    pub fn require(self, level: u16) -> Result<(), WrongLevel> {
        if self.speaks(level) { Ok(()) } else { Err(WrongLevel { build: self, level }) }
    }
}

impl Levels {
    pub fn overlap(self, other: Self) -> bool {
        self.oldest <= other.newest && other.oldest <= self.newest
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the cluster speaks protocol {level}, and release {} speaks only {}; {}",
    build.release, build.levels, self.remedy()
)]
pub struct WrongLevel {
    build: Build,
    level: u16,
}

impl WrongLevel {
    /// Whether it is the cluster that is behind.
    pub fn is_too_old(&self) -> bool {
        self.level < self.build.levels.oldest
    }

    fn remedy(&self) -> &'static str {
        if self.is_too_old() {
            "run `glockworks raise-level` from the cluster's release first, and skip no release; or \
             stop every node and master, and run `glockworks upgrade`"
        } else {
            "install the cluster's release on this machine"
        }
    }
}

impl fmt::Display for Levels {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { oldest, newest } if oldest == newest => write!(formatter, "{newest}"),
            Self { oldest, newest } => write!(formatter, "{oldest} to {newest}"),
        }
    }
}

impl fmt::Display for Release {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(formatter, "{major}.{minor}.{patch}")
    }
}
