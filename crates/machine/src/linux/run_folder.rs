//! Where a node keeps what its supervisor and its successor must find.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use super::procfs;

pub const FOLDER: &str = "/run/glockworks";

/// Containers may share the folder. A namespace's number is used again, but not with the same start.
pub fn path_of(mount_point: &Path, kind: &str) -> PathBuf {
    let namespace =
        procfs::open("self/ns/pid").and_then(|it| it.metadata()).map_or(0, |it| it.ino());
    let start = procfs::birth_of(1).map(|ticks| ticks.to_string()).unwrap_or_default();
    // The next daemon may be of another version, so no library's hash will do.
    let mix = |hash: u64, &byte: &u8| hash.wrapping_mul(1_000_003) ^ u64::from(byte);
    let place = mount_point.as_os_str().as_bytes().iter().fold(0, mix);
    Path::new(FOLDER).join(format!("{namespace}-{start}-{place:x}.{kind}"))
}
