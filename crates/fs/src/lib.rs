//! The file system of one node.

pub mod interface;
