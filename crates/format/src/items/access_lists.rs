//! POSIX access control lists. Each is an extended attribute, with the name and the encoding that
//! `getxattr` shows, and the inode's [`Lists`] say which it has.
//!
//! Three entries of an access list mirror the inode's mode. The mode is the authority for those, so a
//! `chmod` leaves the stored list alone, and a reader applies [`AccessList::under_mode`].

use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::{FileType, Inode};

/// A kernel reads a list into one page, and the smallest pages must do. That is 511 entries.
pub const BYTES_MAX: usize = 4096;
const VERSION: [u8; 4] = 2_u32.to_le_bytes();
const NO_ID: u32 = u32::MAX;
const PERMISSION_BITS: u32 = 0o777;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ListKind {
    /// Says who may use the inode.
    Access,
    /// A directory's, which whatever is made in it inherits.
    Default,
}

impl ListKind {
    pub const BOTH: [Self; 2] = [Self::Access, Self::Default];

    pub fn name(self) -> &'static [u8] {
        match self {
            Self::Access => b"system.posix_acl_access",
            Self::Default => b"system.posix_acl_default",
        }
    }

    pub fn named(name: &[u8]) -> Option<Self> {
        Self::BOTH.into_iter().find(|kind| kind.name() == name)
    }

    /// Whether that inode may have such a list.
    pub fn suits(self, inode: &Inode) -> bool {
        match self {
            Self::Access => inode.file_type() != Some(FileType::SymbolicLink),
            Self::Default => inode.file_type() == Some(FileType::Directory),
        }
    }

    fn bit(self) -> u32 {
        1 << self as u32
    }
}

/// Which lists an inode has, under a stamp that is drawn anew whenever either changes. So whoever has
/// a copy of a list can tell from the inode's sector alone whether it is still right.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Lists(pub(crate) u32);

impl Lists {
    pub(crate) const BITS: u32 = 24;
    const KIND_BITS: u32 = 2;
    const STAMPS: u32 = 1 << (Self::BITS - Self::KIND_BITS);

    pub fn has(self, kind: ListKind) -> bool {
        self.0 & kind.bit() != 0
    }

    pub fn with(self, kind: ListKind, is_there: bool) -> Self {
        Self(if is_there { self.0 | kind.bit() } else { self.0 & !kind.bit() })
    }

    /// With another stamp. A count would come round again after a crash had undone a change.
    pub fn restamped(self, random: u64) -> Self {
        let step = 1 + (random % u64::from(Self::STAMPS - 1)) as u32;
        Self((self.0 + (step << Self::KIND_BITS)) % (1 << Self::BITS))
    }
}

/// Whom an entry is for. A list has them in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u16)]
pub enum Tag {
    Owner = 1,
    User = 2,
    OwningGroup = 4,
    Group = 8,
    /// The most that the three before it can give.
    Mask = 16,
    Others = 32,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned,
)]
#[repr(C)]
struct Entry {
    tag: U16,
    rights: U16,
    id: U32,
}

impl Entry {
    fn is(&self, tag: Tag) -> bool {
        self.tag == tag as u16
    }
}

/// A list that is well formed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccessList(Vec<Entry>);

impl AccessList {
    pub fn decode(encoded: &[u8]) -> Option<Self> {
        use Tag::{Group, Mask, Others, Owner, OwningGroup, User};
        let body = encoded.strip_prefix(&VERSION).filter(|_| encoded.len() <= BYTES_MAX)?;
        let list = Self(<[Entry]>::ref_from_bytes(body).ok()?.to_vec());
        let count = |tag| list.entries(tag).count();
        let (named, masks) = (count(User) + count(Group), count(Mask));
        let is_well_formed = [Owner, OwningGroup, Others].map(count) == [1; 3]
            && (masks == 1 || masks + named == 0)
            && list.0.len() == 3 + named + masks
            && list.0.is_sorted_by_key(|entry| entry.tag.get())
            && list.0.iter().all(|entry| entry.rights.get() <= 7)
            && list.entries(User).chain(list.entries(Group)).all(|(id, _)| id != NO_ID);
        is_well_formed.then_some(list)
    }

    /// Takes each entry's tag, its user or group if it names one, and its rights.
    pub fn new(entries: &[(Tag, Option<u32>, u16)]) -> Option<Self> {
        let entry = |&(tag, id, rights): &(Tag, Option<u32>, u16)| Entry {
            tag: (tag as u16).into(),
            rights: rights.into(),
            id: id.unwrap_or(NO_ID).into(),
        };
        Self::decode(&Self(entries.iter().map(entry).collect()).encode())
    }

    pub fn encode(&self) -> Vec<u8> {
        [&VERSION, self.0.as_bytes()].concat()
    }

    /// The id and the rights of each entry with this tag.
    pub fn entries(&self, tag: Tag) -> impl Iterator<Item = (u32, u32)> + Clone {
        let tagged = self.0.iter().filter(move |entry| entry.is(tag));
        tagged.map(|entry| (entry.id.get(), entry.rights.get().into()))
    }

    /// Whether it says no more than a mode can.
    pub fn is_only_a_mode(&self) -> bool {
        self.entries(Tag::Mask).next().is_none()
    }

    /// `mode`, with the permission bits that this list implies.
    pub fn imposed_on(&self, mode: u32) -> u32 {
        let bits = self.mirrors().map(|(at, shift)| u32::from(self.0[at].rights.get()) << shift);
        mode & !PERMISSION_BITS | bits.iter().sum::<u32>()
    }

    pub fn under_mode(mut self, mode: u32) -> Self {
        for (at, shift) in self.mirrors() {
            self.0[at].rights.set((mode >> shift & 7) as u16);
        }
        self
    }

    /// Where the entries that mirror a mode are, and where their bits are in it. The last but one is
    /// the mask, or without a mask the owning group.
    fn mirrors(&self) -> [(usize, u32); 3] {
        [(0, 6), (self.0.len() - 2, 3), (self.0.len() - 1, 0)]
    }
}
