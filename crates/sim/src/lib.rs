//! Runs masters, nodes and their mounts, unchanged, in a world that a seed decides.
//!
//! - [`world`] is the executor: virtual time, and processes that pause and die.
//! - [`devices`] are the network, the shared disk and the view store.
//! - [`kernel`] is a model of Linux, as a FUSE mount meets it.
//! - [`farm`] puts real masters and members on them, and inflicts faults.
//! - [`locks`] and [`files`] are the two simulations, with their workloads and their checks.
//!
//! `crates/sim/README.md` says how to run seeds and how to read a failure.

pub mod devices;
pub mod farm;
pub mod files;
pub mod kernel;
pub mod locks;
pub mod power;
mod report;
pub mod world;

use files::Upper;
use files::races::{self, Theme};
pub use report::Tally;
use world::Detail;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Subject {
    /// Lock clients and masters.
    Locks,
    /// Members and masters, with a fence agent.
    Power,
    /// The whole file system.
    Files,
    /// The same, through real mounts and supervisors.
    Mounts,
    /// The same, on Linux 6.1 and 6.12.
    OldMounts,
    /// As `files` or `mounts`, with a slow fence agent and watchdogs.
    Stages,
    /// As `files`, followed by damage to the volume and its repair.
    Repair,
    /// Running nodes, under which metadata rots or goes back to older copies.
    Decay,
    /// As `files`, with snapshots taken all through the faults.
    Snapshots,
    /// As `files`, with everything counted for quotas.
    Quotas,
    /// Races on one file's size and pages, through real mounts.
    Sizes,
    /// The same, on Linux 6.1 and 6.12.
    OldSizes,
    /// As `old-sizes`, with many writes, some of them long.
    OldWrites,
    /// As `sizes`, with `sendfile` near the file's end
    Growth,
    /// Races on a few names of files.
    Names,
    /// Races in which directories move.
    Moves,
    /// Races between users, while modes and owners change.
    Permissions,
    /// The same, on the checks that the kernel makes alone, with users who are often starved.
    Verdicts,
    /// Races between users, while access lists change.
    Lists,
    /// The length of system calls, beside a hostile user and through long outages.
    Waits,
    /// The same, with longer queues in the kernel, a slow disk and more kinds of outage.
    Queues,
    /// Hard mounts, through outages of the disk that last for minutes.
    HardMounts,
}

impl Subject {
    pub fn name(self) -> &'static str {
        match self {
            Self::Locks => "locks",
            Self::Power => "power",
            Self::Files => "files",
            Self::Mounts => "mounts",
            Self::OldMounts => "old-mounts",
            Self::Stages => "stages",
            Self::OldSizes => "old-sizes",
            Self::OldWrites => "old-writes",
            Self::Repair => "repair",
            Self::Decay => "decay",
            Self::Snapshots => "snapshots",
            Self::Quotas => "quotas",
            Self::Sizes => "sizes",
            Self::Growth => "growth",
            Self::Names => "names",
            Self::Moves => "moves",
            Self::Permissions => "permissions",
            Self::Verdicts => "verdicts",
            Self::Lists => "lists",
            Self::Waits => "waits",
            Self::Queues => "queues",
            Self::HardMounts => "hard-mounts",
        }
    }

    /// # Panics
    /// If a check fails.
    pub fn simulate(self, seed: u64, detail: Detail) -> Tally {
        let replay = format!(
            "cargo run --release -p glockworks-sim -- replay {} {seed} --verbose",
            self.name()
        );
        match self {
            Self::Locks => world::run(seed, replay, detail, locks::simulate()),
            Self::Power => world::run(seed, replay, detail, power::simulate()),
            Self::Files => world::run(seed, replay, detail, files::simulate(Upper::StandIn)),
            Self::Mounts => world::run(seed, replay, detail, files::simulate(Upper::RealMount)),
            Self::OldMounts => world::run(seed, replay, detail, files::simulate(Upper::OldMount)),
            Self::Stages => world::run(seed, replay, detail, files::simulate_with_agent()),
            Self::OldSizes => world::run(
                seed,
                replay,
                detail,
                races::simulate_under(Upper::OldMount, Theme::Sizes),
            ),
            Self::OldWrites => world::run(
                seed,
                replay,
                detail,
                races::simulate_under(Upper::OldMount, Theme::Writes),
            ),
            Self::Repair => world::run(seed, replay, detail, files::repair::simulate()),
            Self::Decay => world::run(seed, replay, detail, files::decay::simulate()),
            Self::Snapshots => world::run(seed, replay, detail, files::snapshots::simulate()),
            Self::Quotas => world::run(seed, replay, detail, files::quotas::simulate()),
            Self::Growth => world::run(seed, replay, detail, races::simulate(Theme::Growth)),
            Self::Sizes => world::run(seed, replay, detail, races::simulate(Theme::Sizes)),
            Self::Names => world::run(seed, replay, detail, races::simulate(Theme::Names)),
            Self::Moves => world::run(seed, replay, detail, races::simulate(Theme::Moves)),
            Self::Verdicts => world::run(seed, replay, detail, races::simulate(Theme::Verdicts)),
            Self::Lists => world::run(seed, replay, detail, races::simulate(Theme::Lists)),
            Self::Waits => world::run(seed, replay, detail, races::waits::simulate()),
            Self::Queues => world::run(seed, replay, detail, races::queues::simulate()),
            Self::HardMounts => world::run(seed, replay, detail, races::hard_mounts::simulate()),
            Self::Permissions => {
                world::run(seed, replay, detail, races::simulate(Theme::Permissions))
            }
        }
    }
}
