//! What the farm's processes talk to, and through.

mod disk;
mod flaws;
mod links;
mod network;
mod view_store;

pub use disk::SharedDisk;
pub use flaws::Flaw;
pub use links::{Host, Links, Route, Traffic};
pub use network::Switch;
pub use view_store::SharedViewStore;
