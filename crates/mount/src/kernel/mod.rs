//! The FUSE protocol, with no policy: its messages, its device, and mounting.

pub mod abi;
pub mod abort_switch;
mod background;
mod device;
mod doorstep;
pub mod handshake;
mod loop_device;
pub mod mount_table;
mod own_mount;
mod request;
pub mod tuning;

pub use background::BackgroundLimit;
pub use device::{Device, Reader};
pub use doorstep::Doorstep;
pub use own_mount::{OwnMount, Root};
pub use request::Request;
