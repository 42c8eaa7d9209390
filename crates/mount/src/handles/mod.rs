//! Open files, and the locks and claims that programs hold through them.

pub(crate) mod closes;
pub(crate) mod locked_files;
mod lockers;
mod locks;
mod opening;
mod programs;
mod reopening;
pub(crate) mod table;
