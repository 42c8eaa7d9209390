//! Names in the kernel's cache: lookups, changes, and following other nodes' moves.

mod absences;
pub(crate) mod cache;
pub(crate) mod changes;
mod counts;
pub(crate) mod entries;
mod errands;
mod familiarity;
mod lapses;
mod metadata;
mod moves;
mod pairs;
mod placing;
mod receipts;
mod removals;
mod removed;
pub(crate) mod requests;
pub(crate) mod retries;
mod sightings;
mod stand_ins;
mod tree;
pub(crate) mod walks;
