//! What is known of the thread behind a request.

pub(crate) mod ages;
mod credentials;
pub(crate) mod glances;
pub(crate) mod identify;
pub(crate) mod intents;
mod outsiders;
pub(crate) mod stacks;
mod system_calls;
pub(crate) mod watches;
