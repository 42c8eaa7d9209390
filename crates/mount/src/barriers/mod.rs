//! Ways to learn that the kernel has acted on what it was told.

pub(crate) mod decoy;
pub(crate) mod gateway;
pub(crate) mod guards;
pub(crate) mod own_calls;
