//! Serving what only an old kernel sends.

pub(crate) mod ringing;
pub(crate) mod syncers;
