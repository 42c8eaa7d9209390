//! The store and its client, over real sockets and files.

mod durability;
mod fencing;
mod full;
mod fuzz;
mod growing;
mod moving;
mod rig;
mod rot;
mod standard_tools;
mod steps;
mod strangers;
mod streaming;
