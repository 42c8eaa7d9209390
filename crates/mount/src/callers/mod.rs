//! What is known of the thread behind a request.

pub(crate) mod ages;
mod credentials;
pub(crate) mod identify;
pub(crate) mod intents;
mod outsiders;
pub(crate) mod stacks;
pub(crate) mod watches;
