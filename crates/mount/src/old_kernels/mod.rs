//! Serving what only an old kernel sends.

pub(crate) mod ringing;
mod syncers;
