//! The FUSE protocol, with no policy: its messages and its device.

pub mod abi;
pub mod device;
pub mod doorstep;
pub mod frames;
pub mod generations;
pub mod handshake;
pub mod inodes;
pub mod pipe;
pub mod reader;
pub mod request;
