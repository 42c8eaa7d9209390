//! Between the protocol's descriptions of an inode and the file system's.

use std::time::Duration;

use glockworks_fs::interface::Attributes;

use super::abi::{AttributesOut, Stat};

pub fn has_type(attributes: &Attributes, file_type: u32) -> bool {
    attributes.mode & libc::S_IFMT == file_type
}

pub fn attributes_out(stat: Stat, timeout: Duration) -> AttributesOut {
    let (keep_seconds, keep_nanoseconds) = (timeout.as_secs(), timeout.subsec_nanos());
    AttributesOut { keep_seconds, keep_nanoseconds, padding: 0, stat }
}
