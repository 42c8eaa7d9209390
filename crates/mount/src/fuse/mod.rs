//! The FUSE protocol, with no policy: its messages and its device.

pub mod abi;
pub(crate) mod device;
pub(crate) mod doorstep;
pub(crate) mod frames;
pub(crate) mod generations;
pub(crate) mod handshake;
pub mod inodes;
pub(crate) mod pipe;
pub(crate) mod reader;
pub(crate) mod request;
