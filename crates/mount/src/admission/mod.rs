//! How long each request may take, and how much of the daemon each user may hold.

pub(crate) mod context;
pub(crate) mod deadlines;
mod jams;
pub(crate) mod outages;
mod permissions;
pub(crate) mod shares;
