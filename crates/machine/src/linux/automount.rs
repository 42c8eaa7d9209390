//! A folder of things that are mounted only when somebody goes into them. It needs no autofs.
//!
//! Each has a folder there, with one symbolic link in it, and reading that link mounts the thing
//! elsewhere. The link lies a level down because `ls` follows every link that it lists.
//! See journal/snapshots-for-artists.md.

use std::future::poll_fn;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use glockworks_fuse::abi::{
    self, AttributesOut, DirectoryEntryOut, EntryOut, InitOut, OpenOut, ROOT_NODE, Stat,
    TransferIn, UsageOut, capability, opcode,
};
use glockworks_fuse::device::Device;
use glockworks_fuse::reader::Reader;
use glockworks_fuse::request::Request;
use glockworks_runtime::{sleep, spawn};
use nix::errno::Errno;
use nix::mount::MsFlags;
use zerocopy::IntoBytes;

/// What the mount table calls it.
pub const TYPE: &str = "fuse.glockworks-snapshots";
const LINK: &str = "files";
/// As for a call on the volume. No signal ends a caller's wait, so something must.
const PATIENCE: Duration = Duration::from_secs(25);

/// Each thing is known by its time, in whole seconds since 1970.
pub trait Catalogue: 'static {
    /// The times and names, the oldest first.
    fn list(&self) -> impl Future<Output = Result<Vec<(u64, String)>, Errno>>;
    /// Mounts it if need be, and says where it is. The future is never dropped halfway.
    fn reach(&self, time: u64) -> impl Future<Output = Result<PathBuf, Errno>>;
}

#[derive(Clone, Copy)]
enum Node {
    Root,
    Folder(u64),
    Link(u64),
}

impl Node {
    /// A number says all about its node, so nothing is kept for the kernel to forget.
    fn numbered(number: u64) -> Self {
        match number {
            ROOT_NODE => Self::Root,
            _ if number.is_multiple_of(2) => Self::Folder(number / 2 - 1),
            _ => Self::Link(number / 2 - 1),
        }
    }

    fn stat(self) -> Stat {
        let (inode, time, mode) = match self {
            Self::Root => (ROOT_NODE, 0, libc::S_IFDIR | 0o555),
            Self::Folder(time) => (2 * time + 2, time as i64, libc::S_IFDIR | 0o555),
            Self::Link(time) => (2 * time + 3, time as i64, libc::S_IFLNK | 0o777),
        };
        let (accessed, modified, changed) = (time, time, time);
        Stat { inode, mode, links: 1, accessed, modified, changed, ..Stat::default() }
    }

    async fn children(self, catalogue: &impl Catalogue) -> Result<Vec<(Self, String)>, Errno> {
        Ok(match self {
            Self::Root => {
                let things = catalogue.list().await?.into_iter();
                things.map(|(time, name)| (Self::Folder(time), name)).collect()
            }
            Self::Folder(time) => vec![(Self::Link(time), LINK.to_owned())],
            Self::Link(_) => return Err(Errno::ENOTDIR),
        })
    }
}

/// Mounts the folder, and serves it until it is unmounted.
pub async fn serve(folder: &Path, catalogue: Rc<impl Catalogue>) -> io::Result<()> {
    let device = Device::open()?;
    let options = format!(
        "fd={},rootmode={:o},user_id=0,group_id=0,default_permissions,allow_other",
        device.as_raw_fd(),
        libc::S_IFDIR
    );
    let flags = MsFlags::MS_RDONLY | MsFlags::MS_NOSUID | MsFlags::MS_NODEV;
    nix::mount::mount(Some("glockworks"), folder, Some(TYPE), flags, Some(&*options))?;
    let mut reader = Reader::new(device.clone(), None);
    loop {
        match poll_fn(|context| reader.poll_next(context, false)).await {
            Err(Errno::ENODEV) => return Ok(()),
            request => spawn(respond(device.clone(), Rc::clone(&catalogue), request?)),
        }
    }
}

async fn respond(device: Device, catalogue: Rc<impl Catalogue>, request: Request) {
    let (code, unique) = (request.header.opcode, request.header.unique);
    if matches!(code, opcode::FORGET | opcode::BATCH_FORGET | opcode::INTERRUPT) {
        return;
    }
    let mut answer = std::pin::pin!(answer(&*catalogue, request));
    tokio::select! {
        biased;
        answer = &mut answer => match answer {
            Ok(bytes) => _ = device.reply(unique, &bytes, &[]),
            Err(error) => device.fail(unique, error),
        },
        () = sleep(PATIENCE) => {
            device.fail(unique, Errno::EIO);
            let _is_there_for_the_next_try = answer.await;
        }
    }
}

/// The kernel is told to cache nothing, so each walk through a link is seen.
async fn answer(catalogue: &impl Catalogue, mut request: Request) -> Result<Vec<u8>, Errno> {
    let number = request.header.node;
    let node = || Node::numbered(number);
    Ok(match request.header.opcode {
        opcode::INIT => {
            let (major, minor) = (abi::MAJOR_VERSION, abi::MINOR_VERSION);
            let capabilities = capability::PARALLEL_DIRECTORY_OPERATIONS as u32;
            InitOut { major, minor, capabilities, ..InitOut::default() }.as_bytes().into()
        }
        opcode::LOOKUP => {
            let (wanted, children) = (request.take_name()?, node().children(catalogue).await?);
            let child = children.iter().find(|(_, name)| *name == wanted).ok_or(Errno::ENOENT)?;
            let stat = child.0.stat();
            EntryOut { node: stat.inode, stat, ..EntryOut::default() }.as_bytes().into()
        }
        opcode::GETATTR => {
            AttributesOut { stat: node().stat(), ..AttributesOut::default() }.as_bytes().into()
        }
        opcode::READLINK => match node() {
            Node::Link(time) => catalogue.reach(time).await?.into_os_string().into_vec(),
            Node::Root | Node::Folder(_) => return Err(Errno::EINVAL),
        },
        opcode::OPENDIR => OpenOut::default().as_bytes().into(),
        opcode::READDIR => entries(node().children(catalogue).await?, request.take()?),
        opcode::RELEASEDIR => Vec::new(),
        opcode::STATFS => UsageOut { block_bytes: 4096, longest_name: 255, ..UsageOut::default() }
            .as_bytes()
            .into(),
        _ => return Err(Errno::ENOSYS),
    })
}

/// A child's number is its position, which holds while others come and go.
fn entries(children: Vec<(Node, String)>, read: TransferIn) -> Vec<u8> {
    let mut bytes = Vec::new();
    for (child, name) in children {
        let Stat { inode, mode, .. } = child.stat();
        let (name_length, file_type) = (name.len() as u32, mode >> 12);
        let head = DirectoryEntryOut { inode, next_position: inode, name_length, file_type };
        let mut entry = [head.as_bytes(), name.as_bytes()].concat();
        entry.resize(entry.len().next_multiple_of(8), 0);
        if bytes.len() + entry.len() > read.length as usize {
            break;
        } else if inode > read.offset {
            bytes.extend(entry);
        }
    }
    bytes
}

#[cfg(test)]
mod tests {
    use zerocopy::FromBytes;

    use super::*;

    #[test]
    fn a_long_listing_goes_on_where_it_stopped_though_the_oldest_have_gone() {
        let read = |first: u64, offset| {
            let children = (first..10).map(|time| (Node::Folder(time), time.to_string()));
            let bytes = entries(
                children.collect(),
                TransferIn { offset, length: 130, ..Default::default() },
            );
            let head = |entry| DirectoryEntryOut::read_from_prefix(entry).unwrap().0;
            let position = bytes.chunks(32).last().map(|entry| head(entry).next_position);
            (String::from_iter(bytes.chunks(32).map(|entry| entry[24] as char)), position)
        };
        let (names, position) = read(0, 0);
        assert_eq!(names, "0123");
        assert_eq!(read(2, position.unwrap()).0, "4567");
    }
}
