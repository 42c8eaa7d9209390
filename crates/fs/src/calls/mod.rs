//! The calls themselves. Each takes its locks, and then works here or at a hot inode's host.

pub(crate) mod attributes;
pub(crate) mod data;
pub(crate) mod durability;
pub(crate) mod names;
pub(crate) mod reaper;
