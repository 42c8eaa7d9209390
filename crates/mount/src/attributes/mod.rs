//! Attributes in the kernel's cache, above all owners and modes.

mod extended;
pub(crate) mod installs;
pub(crate) mod protections;
pub(crate) mod requests;
