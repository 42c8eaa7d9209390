//! An inode is one sector: its attributes, then the root of its tree.
//!
//! Its id is its sector's number under a generation, so no table is needed to find it.

use std::num::{NonZeroU32, NonZeroU64};

use zerocopy::little_endian::{I64, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::access_lists::Lists;
use crate::block::{Check, require, view, view_mut};
use crate::counts::Account;
use crate::{Geometry, Header, tree};

pub(crate) const SECTOR_NUMBER_BITS: u32 = 41;
/// For a new inode, whose id must fit in a signed number. Before release 0.4.0 there was one bit more.
pub(crate) const GENERATION_MAX: u32 = (1 << (63 - SECTOR_NUMBER_BITS)) - 1;

pub(crate) fn id(generation: u32, sector_number: u64) -> u64 {
    u64::from(generation) << SECTOR_NUMBER_BITS | sector_number
}

pub(crate) fn generation(id: u64) -> u32 {
    (id >> SECTOR_NUMBER_BITS) as u32
}

/// The bits of an inode's version from here up are drawn at random, and those below count.
pub(crate) const LIFE_SHIFT: u32 = 40;

pub(crate) fn sector_number(id: u64) -> u64 {
    id & ((1 << SECTOR_NUMBER_BITS) - 1)
}

/// Numbered as the top four bits of `st_mode` are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum FileType {
    Fifo = 1,
    CharacterDevice = 2,
    Directory = 4,
    BlockDevice = 6,
    Regular = 8,
    SymbolicLink = 10,
    Socket = 12,
}

impl FileType {
    pub fn of_mode(mode: u32) -> Option<Self> {
        Some(match mode >> 12 {
            1 => Self::Fifo,
            2 => Self::CharacterDevice,
            4 => Self::Directory,
            6 => Self::BlockDevice,
            8 => Self::Regular,
            10 => Self::SymbolicLink,
            12 => Self::Socket,
            _ => return None,
        })
    }

    pub fn mode_bits(self) -> u32 {
        (self as u32) << 12
    }
}

#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct Time {
    pub seconds: I64,
    pub nanoseconds: U32,
}

impl Time {
    pub fn new(seconds: i64, nanoseconds: u32) -> Self {
        Self { seconds: seconds.into(), nanoseconds: nanoseconds.into() }
    }

    pub fn as_nanoseconds(self) -> i64 {
        let whole = self.seconds.get().saturating_mul(1_000_000_000);
        whole.saturating_add(self.nanoseconds.get().into())
    }
}

#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct Inode {
    header: Header,
    pub size: U64,
    pub modified: Time,
    pub changed: Time,
    /// Data blocks and tree nodes; in a slot inode, also the blocks that it has yet to free.
    /// **Kept by [`crate::Tree`].**
    pub blocks: U64,
    /// Names in a directory, without `.` and `..`. **Kept by [`crate::directory`].**
    /// Any other inode keeps this field, and a directory its `size`, for a quota's tag and more flags.
    pub entries: U64,
    /// For a directory, two more than its subdirectories, or none once it is removed.
    /// Names among the [`crate::unsure_links`] are not counted.
    pub links: U32,
    /// As `st_mode`. Zero once the inode has been freed.
    pub mode: U32,
    pub user: U32,
    pub group: U32,
    pub device: U32,
    pub flags: U32,
    pub accessed: Time,
    /// For a directory, the one that names it. The root is its own parent.
    pub parent: U64,
    /// In a slot inode: the blocks marked in bitmaps through this slot, less those cleared.
    pub slot_blocks: I64,
    /// The same for inodes. Summed over all slots, the two give the volume's usage.
    pub slot_inodes: I64,
}

impl Inode {
    /// A flag: the inode has [`crate::unsure_links`].
    pub const UNSURE: u32 = 1;
    /// A flag: the inode has no links, is among some slot's orphans, and may have lost any items.
    pub const DYING: u32 = 2;
    /// A flag: the file has given up blocks, which an older copy of its inode would still claim.
    pub const HAS_SHRUNK: u32 = 4;
    /// A flag: the file has had an execute bit, so it may be running whatever its mode is now.
    pub const WAS_EXECUTABLE: u32 = 8;
    /// A flag: the directory has [`crate::claimants`], so its entries may not be its true names.
    pub const CLAIMED: u32 = 16;
    /// A flag: the file may have a record of [`crate::losses`].
    pub const HAS_LOSS_RECORD: u32 = 32;
    /// A flag: no node has ever set out to take a name from the inode, unless it died doing so.
    /// It is set only on a volume with intents, which no program that would fail to clear it can open.
    pub const HAS_EVERY_NAME: u32 = 64;
    /// A flag: the file was made without a name and has never had one, so it may still be given one.
    pub const NEVER_NAMED: u32 = 128;
    /// The parts of [`Self::extras`].
    const UNUSED_EXTRAS: u64 = 0x3;
    const IMMUTABLE: u64 = 0x4;
    const KEEPS_ROOM: u64 = 0x8;
    const LENT_BLOCKS: u64 = 0xffff_fff0;
    const TAG: u64 = !0xffff_ffff;
    /// The bits of `flags` from here up are the inode's [`Lists`].
    const LISTS_SHIFT: u32 = u32::BITS - Lists::BITS;

    pub fn lists(&self) -> Lists {
        Lists(self.flags.get() >> Self::LISTS_SHIFT)
    }

    pub fn set_lists(&mut self, lists: Lists) {
        self.flags.set(
            self.flags.get() & !(u32::MAX << Self::LISTS_SHIFT) | lists.0 << Self::LISTS_SHIFT,
        );
    }

    pub fn has_flag(&self, flag: u32) -> bool {
        self.flags.get() & flag != 0
    }

    pub fn set_flag(&mut self, flag: u32, on: bool) {
        self.flags.set(if on { self.flags.get() | flag } else { self.flags.get() & !flag });
    }

    /// In a regular file: the slot through which its bytes were last replaced or cut off, and above
    /// that a count of the times that this slot has changed. So while it stays the same, no other node
    /// has done either. It is the same field as a slot inode's count of blocks.
    pub fn writers_turn(&self) -> u64 {
        self.slot_blocks.get() as u64
    }

    pub fn is_turn_of(turn: u64, slot: u32) -> bool {
        turn as u16 == slot as u16
    }

    pub fn note_writer(&mut self, slot: u32) {
        let turn = self.writers_turn();
        if !Self::is_turn_of(turn, slot) {
            let count = (turn >> u16::BITS) + 1;
            self.slot_blocks.set((count << u16::BITS | u64::from(slot as u16)) as i64);
        }
    }

    /// In a slot inode, which is no device: the group in which something was last freed through
    /// that slot. Only a hint, for nodes that look for room on a full volume.
    pub fn last_freed_group(&self) -> u32 {
        self.device.get()
    }

    pub fn set_last_freed_group(&mut self, group: u32) {
        self.device.set(group);
    }

    /// In a regular file: differs after every change to its bytes or its size, and no call can set it.
    /// It is the same field as a slot inode's count of inodes.
    pub fn contents_version(&self) -> i64 {
        self.slot_inodes.get()
    }

    /// It follows `changed`, so that a version which a crash has undone is not given out again.
    pub fn raise_contents_version(&mut self) {
        let time = self.changed.as_nanoseconds();
        self.slot_inodes.set(self.contents_version().wrapping_add(1).max(time));
    }

    /// In a directory: how many claims on its names its times account for. See [`crate::intents`].
    /// It is the same field as a slot inode's count of inodes.
    pub fn claims_granted(&self) -> u64 {
        self.slot_inodes.get() as u64
    }

    pub fn set_claims_granted(&mut self, count: u64) {
        self.slot_inodes.set(count as i64);
    }

    /// In nanoseconds since 1970, if it was recorded. A directory has it in the field of a slot
    /// inode's count of blocks, and any other inode in that of a directory's parent.
    pub fn born(&self) -> Option<NonZeroU64> {
        NonZeroU64::new(match self.file_type()? {
            FileType::Directory => self.slot_blocks.get() as u64,
            _ => self.parent.get(),
        })
    }

    /// Only on a volume that [has checksums](crate::Features::CHECKSUMS), where every node puts it in handles.
    pub fn note_birth(&mut self, time: Time) {
        match self.file_type() {
            Some(FileType::Directory) => self.slot_blocks.set(time.as_nanoseconds()),
            _ => self.parent.set(time.as_nanoseconds() as u64),
        }
    }

    /// The size of anything but a directory, which has its extras in that field.
    pub fn bytes(&self) -> u64 {
        if self.file_type() == Some(FileType::Directory) { 0 } else { self.size.get() }
    }

    /// The entries of a directory. Any other inode has its extras in that field.
    pub fn names(&self) -> u64 {
        if self.file_type() == Some(FileType::Directory) { self.entries.get() } else { 0 }
    }

    /// What a directory has in its `size`, and any other inode in its `entries`.
    fn extras(&self) -> u64 {
        match self.file_type() {
            Some(FileType::Directory) => self.size.get(),
            Some(_) => self.entries.get(),
            None => 0,
        }
    }

    /// Replaces the bits of `mask`.
    fn set_extras(&mut self, mask: u64, bits: u64) {
        let extras = self.extras() & !mask | bits;
        match self.file_type() {
            Some(FileType::Directory) => self.size.set(extras),
            _ => self.entries.set(extras),
        }
    }

    pub(crate) fn has_stray_extras(&self) -> bool {
        // Nothing could take the flag away from any other type.
        let may_be_immutable =
            matches!(self.file_type(), Some(FileType::Regular | FileType::Directory));
        self.extras() & Self::UNUSED_EXTRAS != 0 || self.is_immutable() && !may_be_immutable
    }

    /// A flag beside bits that mean nothing is not believed either.
    pub(crate) fn clear_stray_extras(&mut self) {
        if self.has_stray_extras() {
            self.set_extras(Self::UNUSED_EXTRAS | Self::IMMUTABLE, 0);
        }
    }

    pub fn is_immutable(&self) -> bool {
        self.extras() & Self::IMMUTABLE != 0
    }

    /// Only on a volume that [has checksums](crate::Features::CHECKSUMS).
    pub fn set_immutable(&mut self, on: bool) {
        self.set_extras(Self::IMMUTABLE, if on { Self::IMMUTABLE } else { 0 });
    }

    /// The blocks that are lent to a mapping's holes, and so not charged to its quota yet. It may be
    /// less than the truth, and is kept only while the file is in a quota's tree.
    pub fn lent_blocks(&self) -> u64 {
        (self.extras() & Self::LENT_BLOCKS) >> Self::LENT_BLOCKS.trailing_zeros()
    }

    fn set_lent_blocks(&mut self, count: u64) {
        self.set_extras(Self::LENT_BLOCKS, count << Self::LENT_BLOCKS.trailing_zeros());
    }

    pub fn charged_blocks(&self) -> u64 {
        self.blocks.get().saturating_sub(self.lent_blocks())
    }

    /// Returns false if the loan must be charged like any other blocks.
    pub fn add_lent_blocks(&mut self, count: u64) -> bool {
        let sum = self.lent_blocks() + count;
        let is_free = self.quota_tree().is_some()
            && !self.keeps_room()
            && sum < 1 << Self::LENT_BLOCKS.count_ones();
        if is_free {
            self.set_lent_blocks(sum);
        }
        is_free
    }

    pub fn remove_lent_blocks(&mut self, count: u64) {
        self.set_lent_blocks(self.lent_blocks().saturating_sub(count));
    }

    /// For a regular file with blocks that `fallocate` has set aside. Nothing tells those from lent
    /// ones, and writing to them must not be refused, so all of its blocks are charged from now on.
    pub fn note_room_kept(&mut self) {
        if self.quota_tree().is_some() {
            self.set_extras(Self::LENT_BLOCKS, Self::KEEPS_ROOM);
        }
    }

    pub fn keeps_room(&self) -> bool {
        self.extras() & Self::KEEPS_ROOM != 0
    }

    /// The innermost tree with a quota that a live inode is counted in.
    pub fn quota_tree(&self) -> Option<Account> {
        NonZeroU32::new((self.extras() >> Self::TAG.trailing_zeros()) as u32).map(Account::of_tag)
    }

    pub fn set_quota_tree(&mut self, tree: Option<Account>) {
        let tag = tree.map_or(0, |tree| tree.0 << Self::TAG.trailing_zeros());
        self.set_extras(Self::TAG | Self::LENT_BLOCKS | Self::KEEPS_ROOM, tag);
    }

    /// Makes `sector` an unsealed inode with an empty tree, and zeros in all other fields.
    pub fn initialize<'a>(
        sector: &'a mut [u8],
        geometry: &Geometry,
        id: u64,
        mode: u32,
    ) -> &'a mut Self {
        sector.fill(0);
        let this = Self::view_mut(sector);
        this.header = Header::new(geometry.volume_id(), geometry.inode_place(id));
        this.mode.set(mode);
        this
    }

    /// Moves a new inode's version to a `random` place, so that it is not condemned by the witness of
    /// an earlier inode with the same id.
    pub fn begin_life(&mut self, random: u64) {
        self.header.version.set(random << LIFE_SHIFT);
    }

    pub(crate) fn version(&self) -> u64 {
        self.header.version.get()
    }

    pub(crate) fn set_version(&mut self, version: u64) {
        self.header.version.set(version);
    }

    pub fn view(sector: &[u8]) -> &Self {
        view(sector)
    }

    pub fn view_mut(sector: &mut [u8]) -> &mut Self {
        view_mut(sector)
    }

    /// Takes a verified sector.
    pub fn has_empty_tree(sector: &[u8]) -> bool {
        tree::Node::within(sector, crate::BlockKind::Inode).count() == 0
    }

    pub fn id(&self) -> u64 {
        self.header.owner.get()
    }

    pub fn sector_number(&self) -> u64 {
        sector_number(self.id())
    }

    /// False if inode `id` has been freed, whether or not its sector has been used again.
    pub fn is(&self, id: u64) -> bool {
        self.id() == id && self.mode != 0
    }

    /// `None` once the inode has been freed.
    pub fn file_type(&self) -> Option<FileType> {
        FileType::of_mode(self.mode.get())
    }

    pub(crate) fn check(sector: &[u8], geometry: &Geometry) -> Check {
        let this = Self::view(sector);
        require(generation(this.id()) != 0, "has no generation")?;
        require(this.mode == 0 || this.file_type().is_some(), "unknown file type")?;
        tree::check_root(sector, geometry)
    }
}
