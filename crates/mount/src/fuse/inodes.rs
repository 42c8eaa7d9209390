//! Between the protocol's descriptions of an inode and the file system's.

use std::time::Duration;

use bytes::Bytes;
use glockworks_fs::interface::{Attributes, NewInode};

use super::abi::{AttributesOut, Stat};
use super::call::Call;

pub fn has_type(attributes: &Attributes, file_type: u32) -> bool {
    attributes.mode & libc::S_IFMT == file_type
}

pub fn attributes_out(stat: Stat, timeout: Duration) -> AttributesOut {
    let (keep_seconds, keep_nanoseconds) = (timeout.as_secs(), timeout.subsec_nanos());
    AttributesOut { keep_seconds, keep_nanoseconds, padding: 0, stat }
}

pub fn new_inode(call: &Call, mode: u32) -> NewInode {
    let header = &call.request.header;
    NewInode { mode, user: header.user, group: header.group, device: 0, link_target: Bytes::new() }
}
