//! Between the protocol's descriptions of an inode and the file system's.

use std::num::NonZeroU64;
use std::time::Duration;

use glockworks_fs::interface::Attributes;

use super::abi::{AttributesOut, Stat, StatxOut, StatxTime};

pub fn has_type(attributes: &Attributes, file_type: u32) -> bool {
    attributes.mode & libc::S_IFMT == file_type
}

pub fn attributes_out(stat: Stat, timeout: Duration) -> AttributesOut {
    let (keep_seconds, keep_nanoseconds) = (timeout.as_secs(), timeout.subsec_nanos());
    AttributesOut { keep_seconds, keep_nanoseconds, padding: 0, stat }
}

/// What a `STATX` gets, where a `GETATTR` would get `plain`. Times are in nanoseconds since 1970.
pub fn with_birth(plain: AttributesOut, born: Option<NonZeroU64>) -> StatxOut {
    let AttributesOut { keep_seconds, keep_nanoseconds, stat, .. } = plain;
    let time = |seconds, nanoseconds| StatxTime { seconds, nanoseconds, padding: 0 };
    let since_1970 = Duration::from_nanos(born.map_or(0, NonZeroU64::get));
    StatxOut {
        keep_seconds,
        keep_nanoseconds,
        mask: libc::STATX_BASIC_STATS | born.map_or(0, |_| libc::STATX_BTIME),
        block_bytes: stat.block_bytes,
        links: stat.links,
        user: stat.user,
        group: stat.group,
        mode: stat.mode as u16,
        inode: stat.inode,
        size: stat.size,
        sectors: stat.sectors,
        accessed: time(stat.accessed, stat.accessed_nanoseconds),
        born: time(since_1970.as_secs() as i64, since_1970.subsec_nanos()),
        changed: time(stat.changed, stat.changed_nanoseconds),
        modified: time(stat.modified, stat.modified_nanoseconds),
        device_major: libc::major(stat.device.into()),
        device_minor: libc::minor(stat.device.into()),
        ..StatxOut::default()
    }
}
