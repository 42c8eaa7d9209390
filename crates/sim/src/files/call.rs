//! What an application asks of a mount, and what it gets back.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use glockworks_fs::interface::{
    Attributes, ExtendedAttributeMode, InodeId, RenameMode, Seek, SpaceChange, Usage, WriteAt,
};

#[derive(Clone, PartialEq, Eq)]
pub struct Name {
    pub directory: InodeId,
    pub name: Bytes,
}

impl Name {
    pub fn new(directory: InodeId, name: impl Into<Bytes>) -> Self {
        Self { directory, name: name.into() }
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:#x}/{:.16}", self.directory.0, String::from_utf8_lossy(&self.name))
    }
}

/// Bytes that are too many to print.
#[derive(Clone, PartialEq, Eq)]
pub struct Data(pub Bytes);

impl fmt::Debug for Data {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes {:02x?}", self.0.len(), &self.0[..self.0.len().min(4)])
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ownership {
    pub permissions: u32,
    pub user: u32,
    pub group: u32,
}

#[derive(Clone, Debug)]
pub enum Call {
    Lookup(Name),
    Stat(InodeId),
    SetOwnership(InodeId, Ownership),
    Truncate(InodeId, u64),
    Create {
        at: Name,
        file_type: u32,
        link_target: Data,
        open: bool,
    },
    Link(InodeId, Name),
    Unlink(Name),
    RemoveDirectory(Name),
    Rename(Name, Name, RenameMode),
    List(InodeId),
    ReadLink(InodeId),
    Open(InodeId),
    Close(InodeId),
    Read {
        inode: InodeId,
        bytes: Range<u64>,
        cached: bool,
    },
    /// Answers with its offset. Through a real mount, an append cannot, and is only `Done`.
    Write(InodeId, WriteAt, Data),
    /// Through a shared mapping, within one page.
    Store(InodeId, u64, Data),
    /// Adds one to a mapped 64-bit word, atomically, and answers with what it was.
    Increment(InodeId, u64),
    /// `msync` and `fsync`.
    Sync(InodeId),
    ChangeSpace(InodeId, Range<u64>, SpaceChange),
    Seek(InodeId, u64, Seek),
    GetExtended(InodeId, Bytes),
    ListExtended(InodeId),
    SetExtended(InodeId, Bytes, Data, ExtendedAttributeMode),
    RemoveExtended(InodeId, Bytes),
    Usage,
}

/// What every new inode starts with.
pub const FIRST_OWNERSHIP: Ownership = Ownership { permissions: 0o750, user: 7, group: 8 };

impl Call {
    pub fn create(at: Name, file_type: u32) -> Self {
        Self::Create { at, file_type, link_target: Data(Bytes::new()), open: false }
    }

    /// The inode that it is about, if it names one directly.
    pub fn inode(&self) -> Option<InodeId> {
        match self {
            Self::Stat(inode) | Self::List(inode) | Self::ReadLink(inode) => Some(*inode),
            Self::Open(inode) | Self::Close(inode) | Self::Sync(inode) => Some(*inode),
            Self::SetOwnership(inode, _) | Self::Truncate(inode, _) => Some(*inode),
            Self::Read { inode, .. } | Self::Write(inode, ..) | Self::Store(inode, ..) => {
                Some(*inode)
            }
            Self::Increment(inode, _) | Self::ChangeSpace(inode, ..) => Some(*inode),
            Self::Seek(inode, ..) | Self::Link(inode, _) | Self::ListExtended(inode) => {
                Some(*inode)
            }
            Self::GetExtended(inode, _) | Self::RemoveExtended(inode, _) => Some(*inode),
            Self::SetExtended(inode, ..) => Some(*inode),
            Self::Lookup(_) | Self::Create { .. } | Self::Unlink(_) => None,
            Self::RemoveDirectory(_) | Self::Rename(..) | Self::Usage => None,
        }
    }

    pub fn names(&self) -> Vec<&Name> {
        match self {
            Self::Lookup(at) | Self::Create { at, .. } | Self::Link(_, at) => vec![at],
            Self::Unlink(at) | Self::RemoveDirectory(at) => vec![at],
            Self::Rename(from, to, _) => vec![from, to],
            _ => Vec::new(),
        }
    }

    pub fn changes_something(&self) -> bool {
        self.may_need_space()
            || matches!(
                self,
                Self::SetOwnership(..)
                    | Self::Truncate(..)
                    | Self::Unlink(_)
                    | Self::RemoveDirectory(_)
                    | Self::RemoveExtended(..)
            )
    }

    pub fn may_need_space(&self) -> bool {
        matches!(
            self,
            Self::Create { .. }
                | Self::Link(..)
                | Self::Rename(..)
                | Self::Write(..)
                | Self::Store(..)
                | Self::Increment(..)
                | Self::ChangeSpace(..)
                | Self::SetExtended(..)
        )
    }
}

/// What [`Call::Increment`] does to its word.
pub fn increment(word: &mut [u8]) -> u64 {
    let old = u64::from_le_bytes(word.try_into().expect("a word has eight bytes"));
    word.copy_from_slice(&(old + 1).to_le_bytes());
    old
}

/// The attributes that a model can predict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    pub inode: InodeId,
    pub file_type: u32,
    pub links: u32,
    pub ownership: Ownership,
    /// Zero for a directory.
    pub size: u64,
}

impl From<Attributes> for Status {
    fn from(attributes: Attributes) -> Self {
        let Attributes { inode, mode, links, user, group, size, .. } = attributes;
        let file_type = mode & libc::S_IFMT;
        let ownership = Ownership { permissions: mode & !libc::S_IFMT, user, group };
        let size = if file_type == libc::S_IFDIR { 0 } else { size };
        Self { inode, file_type, links, ownership, size }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    pub parent: InodeId,
    /// With their file types.
    pub entries: BTreeMap<Bytes, (InodeId, u32)>,
    /// Names that were listed more than once.
    pub repeated: Vec<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Done,
    Missing,
    Status(Status),
    Listing(Listing),
    Data(Data),
    Number(u64),
    Names(Vec<Bytes>),
    Usage(Usage),
}

macro_rules! accessor {
    ($method:ident, $pattern:pat => $value:expr, $type:ty) => {
        /// # Panics
        /// If the answer is to another kind of call.
        pub fn $method(self) -> $type {
            match self {
                $pattern => $value,
                other => panic!("{other:?} was not expected"),
            }
        }
    };
}

impl Answer {
    accessor!(status, Self::Status(status) => status, Status);
    accessor!(listing, Self::Listing(listing) => listing, Listing);
    accessor!(data, Self::Data(data) => data.0, Bytes);
    accessor!(number, Self::Number(number) => number, u64);
    accessor!(names, Self::Names(names) => names, Vec<Bytes>);
    accessor!(usage, Self::Usage(usage) => usage, Usage);
}
