//! How long each request may take, and how much of the daemon each user may hold.

pub(crate) mod deadlines;
mod jams;
mod outages;
pub(crate) mod shares;
