//! Names in the kernel's cache: lookups, changes, and following other nodes' moves.

mod absences;
pub(crate) mod changes;
pub(crate) mod counts;
pub(crate) mod entries;
pub(crate) mod errands;
pub(crate) mod familiarity;
pub(crate) mod lapses;
pub(crate) mod metadata;
pub(crate) mod moves;
pub(crate) mod pairs;
pub(crate) mod placing;
mod removals;
pub(crate) mod removed;
pub(crate) mod requests;
pub(crate) mod retries;
pub(crate) mod sightings;
pub(crate) mod stand_ins;
pub(crate) mod tree;
