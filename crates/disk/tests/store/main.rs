//! The store and its client, over real sockets and files.

mod durability;
mod fencing;
mod rig;
mod standard_tools;
