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
/// A node that writes a tree in place makes it disagree with the journals as they were read. So what
/// could not be read whole is put off until they have been read again.
const ROUNDS_MAX: u32 = 4;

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
    let (mut left, mut missed) = (Vec::new(), 0);
    for round in 1..=ROUNDS_MAX {
        let quiet = Meter::new(&|_| {});
        let of_journals = if round == 1 { &meter } else { &quiet };
        let overlay =
            &Overlay::of_journals(disk, geometry, of_journals, &mut Report::default()).await?;
        let scanner = Scanner::new(Reader { disk, geometry, overlay }).await?;
        if round == 1 {
            let (path, inode) = resolve(&scanner, geometry.root_inode(), top).await?;
            meter.begin("files", scanner.inodes_in_use);
            visit(Scanned { path: &path, depth: 0, inode: &inode });
            left.push(Part { directory: inode.id(), path: path.into(), depth: 0, position: 0 });
        }
        let (mut reading, mut put_off) = (FuturesUnordered::new(), Vec::new());
        let read = async |part: Part| {
            (scanner.read(part.directory, part.position, NAMES_IN_A_PART).await, part)
        };
        loop {
            while reading.len() < PARTS_AT_ONCE
                && let Some(part) = left.pop()
            {
                reading.push(read(part));
            }
            let Some((listing, part)) = reading.next().await else { break };
            let listing = listing?;
            if listing.missed > 0 && round < ROUNDS_MAX {
                put_off.push(part);
                continue;
            }
            missed += listing.missed;
            left.extend(listing.next_position.map(|position| Part { position, ..part.clone() }));
            meter.advance(listing.found.len() as u64);
            for Found { name, inode } in listing.found {
                let (path, depth) = (join(&part.path, &name), part.depth + 1);
                visit(Scanned { path: &path, depth, inode: &inode });
                if is_directory(&inode) {
                    left.push(Part {
                        directory: inode.id(),
                        path: path.into(),
                        depth,
                        position: 0,
                    });
                }
            }
        }
        if put_off.is_empty() {
            break;
        }
        left = put_off;
    }
    Ok(missed)
}

async fn resolve(
    scanner: &Scanner<'_>,
    root: u64,
    wanted: &[u8],
) -> Result<(Vec<u8>, Inode), ScanError> {
    let mut at = (Vec::new(), scanner.inode(root).await?);
    for name in wanted.split(|&byte| byte == b'/').filter(|&name| !matches!(name, b"" | b".")) {
        let position = directory::position_of(scanner.volume.geometry.volume_id(), name);
        let found = scanner.read(at.1.id(), position, 1).await?.found;
        let path = join(&at.0, name);
        match found.into_iter().find(|it| *it.name == *name && is_directory(&it.inode)) {
            Some(found) => at = (path, found.inode),
            None => return Err(ScanError::NoSuchFolder(path.escape_ascii().to_string())),
        }
    }
    Ok(at)
}
