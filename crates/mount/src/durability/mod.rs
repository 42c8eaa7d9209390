//! Syncs, and the record of what a crash or a fencing could lose or has lost.

pub(crate) mod at_risk;
pub(crate) mod exposure;
pub(crate) mod losses;
mod slots;
pub(crate) mod superblock;
