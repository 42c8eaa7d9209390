//! What nodes tell and ask each other, apart from work for a host.

pub(crate) mod census;
mod closes;
pub(crate) mod directories;
mod owners;
mod storers;
pub(crate) mod watchers;
