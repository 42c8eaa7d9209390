//! Visiting every name under a directory with its inode, from the disk alone.
//!
//! It takes no locks, so it is exact only for a snapshot, or for what nobody is changing. It goes depth
//! first, through a part of a directory at a time, so its memory does not grow with the volume.

mod reading;

use std::rc::Rc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use glockworks_disk::Disk;

use self::reading::{Found, Scanner};
use crate::fsck::{Meter, Overlay, Reader};
use crate::{FileType, Inode, Progress, Report, VolumeError, directory, read_geometry};

const PARTS_AT_ONCE: usize = 32;
/// The more names a part has, the more of their inodes are neighbours, and are read together.
const NAMES_IN_A_PART: usize = 4096;

#[derive(Debug, thiserror::Error)]
pub enum ScanError {
    #[error(transparent)]
    Volume(#[from] VolumeError),
    #[error("the volume has no folder /{0}; give a path from its root, without the mount point")]
    NoSuchFolder(String),
}

impl From<glockworks_disk::DiskError> for ScanError {
    fn from(error: glockworks_disk::DiskError) -> Self {
        Self::Volume(error.into())
    }
}

pub struct Scanned<'a> {
    /// From the root, with no slash before it.
    pub path: &'a [u8],
    /// The top of the scan has none.
    pub depth: usize,
    /// Its time of access is that of its last recorded open.
    pub inode: &'a Inode,
}

/// The rest of a directory, from a position on.
#[derive(Clone)]
struct Part {
    directory: u64,
    path: Rc<[u8]>,
    depth: usize,
    position: u64,
}

fn is_directory(inode: &Inode) -> bool {
    inode.file_type() == Some(FileType::Directory)
}

fn join(path: &[u8], name: &[u8]) -> Vec<u8> {
    [path, if path.is_empty() { b"" } else { b"/" }, name].concat()
}

/// Visits `top` and all beneath it, each directory before what is in it. Returns how many inodes and
/// pieces of directories it had to leave out, since they were changing or are damaged.
pub async fn scan(
    disk: &dyn Disk,
    top: &[u8],
    on_progress: impl Fn(Progress),
    mut visit: impl FnMut(Scanned<'_>),
) -> Result<u64, ScanError> {
    let (geometry, meter) = (&read_geometry(disk).await?, Meter::new(&on_progress));
    let overlay = &Overlay::of_journals(disk, geometry, &meter, &mut Report::default()).await?;
    let scanner = Scanner::new(Reader { disk, geometry, overlay }).await?;
    let (path, inode) = resolve(&scanner, geometry.root_inode(), top).await?;
    meter.begin("files", scanner.inodes_in_use);
    visit(Scanned { path: &path, depth: 0, inode: &inode });

    let mut left = vec![Part { directory: inode.id(), path: path.into(), depth: 0, position: 0 }];
    let mut reading = FuturesUnordered::new();
    let read = async |part: Part| {
        (scanner.read(part.directory, part.position, NAMES_IN_A_PART).await, part)
    };
    loop {
        while reading.len() < PARTS_AT_ONCE
            && let Some(part) = left.pop()
        {
            reading.push(read(part));
        }
        let Some((found, part)) = reading.next().await else { return Ok(scanner.missed.get()) };
        let (found, next_position) = found?;
        left.extend(next_position.map(|position| Part { position, ..part.clone() }));
        meter.advance(found.len() as u64);
        for Found { name, inode } in found {
            let (path, depth) = (join(&part.path, &name), part.depth + 1);
            visit(Scanned { path: &path, depth, inode: &inode });
            if is_directory(&inode) {
                left.push(Part { directory: inode.id(), path: path.into(), depth, position: 0 });
            }
        }
    }
}

async fn resolve(
    scanner: &Scanner<'_>,
    root: u64,
    wanted: &[u8],
) -> Result<(Vec<u8>, Inode), ScanError> {
    let mut at = (Vec::new(), scanner.inode(root).await?);
    for name in wanted.split(|&byte| byte == b'/').filter(|&name| !matches!(name, b"" | b".")) {
        let position = directory::position_of(scanner.volume.geometry.volume_id(), name);
        let (found, _) = scanner.read(at.1.id(), position, 1).await?;
        let path = join(&at.0, name);
        match found.into_iter().find(|it| *it.name == *name && is_directory(&it.inode)) {
            Some(found) => at = (path, found.inode),
            None => return Err(ScanError::NoSuchFolder(path.escape_ascii().to_string())),
        }
    }
    Ok(at)
}
