//! Checks one inode's items against each other and against its fields.

use std::fmt::Display;

use glockworks_disk::DiskError;

use super::{Checker, Met, ProblemClass};
use crate::access_lists::{AccessList, ListKind};
use crate::extended_attributes::{self, CHUNK_MASK, Head};
use crate::unsure_links::{self, UnsureLink};
use crate::{FileType, Inode, ItemKind, Key, VALUE_BYTES_MAX, extents, items};

/// What the items seen so far add up to.
struct Tally<'a, 'disk> {
    checker: &'a Checker<'disk>,
    inode: &'a Inode,
    data_blocks: u64,
    mapped_end: u64,
    inline_bytes: u64,
    /// The key of the chunk that an extended attribute needs next, and the bytes that it lacks.
    attribute: (u64, usize),
    /// The chunks of each kind of list, joined, and the kind of the attribute that is being read.
    lists: [Vec<u8>; 2],
    list_being_read: Option<ListKind>,
    unsure_links: Vec<UnsureLink>,
    has_claimants: bool,
}

impl Checker<'_> {
    /// Takes a verified inode, and claims all its blocks. Shows `visit` the items that only
    /// directories and slots have, and returns the unsure links.
    pub(super) async fn examine_contents(
        &self,
        sector: &[u8],
        mut visit: impl FnMut(ItemKind, u64, &[u8]),
    ) -> Result<Vec<UnsureLink>, DiskError> {
        let mut tally = Tally {
            checker: self,
            inode: Inode::view(sector),
            data_blocks: 0,
            mapped_end: 0,
            inline_bytes: 0,
            attribute: (0, 0),
            lists: Default::default(),
            list_being_read: None,
            unsure_links: Vec::new(),
            has_claimants: false,
        };
        let (id, mut nodes, mut whole) = (tally.inode.id(), 0, true);
        let mut meet = |met: Met<'_>| match met {
            Met::Item(key, value) => tally.add(key, value, &mut visit),
            Met::Node(run) => {
                self.claim(id, run);
                nodes += 1;
            }
            Met::BadNode(run, class, damage) => {
                self.problem(class, damage);
                self.claim(id, run);
                whole = false;
            }
            Met::OtherCopy(damage) | Met::Miscounted(damage) => {
                self.problem(ProblemClass::Tree, damage);
            }
        };
        self.volume.walk(sector, &mut meet).await?;
        if whole && !tally.inode.has_flag(Inode::DYING) {
            tally.compare_with_fields(nodes);
        }
        Ok(tally.unsure_links)
    }
}

impl Tally<'_, '_> {
    fn require(&self, condition: bool, description: impl Display) {
        if !condition {
            self.checker.inode_problem(ProblemClass::Contents, self.inode.id(), description);
        }
    }

    fn may_have(&self, kind: ItemKind) -> bool {
        let is_slot = self.checker.geometry.group_of_inode(self.inode.id()).is_none();
        let Some(file_type) = self.inode.file_type() else { return false };
        let has_intents = self.checker.geometry.features().has_intents();
        let has_checksums = self.checker.geometry.features().has_checksums();
        match kind {
            ItemKind::Intent => has_intents && is_slot,
            ItemKind::Claimant => has_intents && file_type == FileType::Directory,
            ItemKind::Orphan
            | ItemKind::PendingFree
            | ItemKind::PendingInode
            | ItemKind::Count
            | ItemKind::Offcut => is_slot,
            ItemKind::UnsureLink | ItemKind::Receipt | ItemKind::ExtendedAttribute => !is_slot,
            ItemKind::Entry => file_type == FileType::Directory,
            ItemKind::Extent => !is_slot && file_type == FileType::Regular,
            ItemKind::Sums => has_checksums && !is_slot && file_type == FileType::Regular,
            ItemKind::Inline => {
                !is_slot && matches!(file_type, FileType::Regular | FileType::SymbolicLink)
            }
        }
    }

    fn add(&mut self, key: Key, value: &[u8], visit: &mut impl FnMut(ItemKind, u64, &[u8])) {
        let kind = ItemKind::of(key).expect("the node has been verified");
        self.require(self.may_have(kind), format_args!("has a stray {kind:?} item"));
        self.data_blocks = self.data_blocks.saturating_add(items::blocks_owned(key, value));
        self.has_claimants |= kind == ItemKind::Claimant;
        // Items are taken from a dying inode one by one, in no special order.
        let dying = self.inode.has_flag(Inode::DYING);
        match kind {
            ItemKind::Extent => self.add_extent(extents::decode(key.number, value)),
            ItemKind::Inline if !dying => {
                let follows = key.number * VALUE_BYTES_MAX as u64 == self.inline_bytes;
                self.require(follows, "its inline data has a gap");
                self.inline_bytes += value.len() as u64;
            }
            ItemKind::ExtendedAttribute if !dying => self.add_attribute_chunk(key.number, value),
            ItemKind::UnsureLink => self.unsure_links.push(unsure_links::decode(key.number, value)),
            ItemKind::Inline | ItemKind::ExtendedAttribute | ItemKind::Receipt | ItemKind::Sums => {
            }
            ItemKind::Entry
            | ItemKind::Claimant
            | ItemKind::Intent
            | ItemKind::Count
            | ItemKind::Orphan
            | ItemKind::PendingFree
            | ItemKind::PendingInode
            | ItemKind::Offcut => {
                visit(kind, key.number, value);
            }
        }
    }

    fn add_extent(&mut self, extent: extents::Extent) {
        let logical = extent.logical;
        self.require(logical >= self.mapped_end, format_args!("maps its block {logical} twice"));
        self.require(logical > 0 || self.inline_bytes == 0, "has inline data and a block 0");
        self.mapped_end = extent.logical_end();
        self.checker.claim(self.inode.id(), extent.run());
    }

    fn add_attribute_chunk(&mut self, number: u64, chunk: &[u8]) {
        if number & CHUNK_MASK == 0 {
            self.require_whole_attribute();
            let head = Head::decode(chunk).expect("the node has been verified");
            let volume = self.checker.geometry.volume_id();
            self.attribute =
                (extended_attributes::first_number(volume, head.name), head.stored_bytes);
            self.list_being_read = ListKind::named(head.name);
        }
        if let Some(kind) = self.list_being_read {
            self.lists[kind as usize].extend_from_slice(chunk);
        }
        let (expected, lacking) = self.attribute;
        self.require(
            number == expected && lacking > 0 && chunk.len() == lacking.min(VALUE_BYTES_MAX),
            "a chunk of an extended attribute is out of place",
        );
        self.attribute = (number.wrapping_add(1), lacking.saturating_sub(chunk.len()));
    }

    fn require_whole_attribute(&self) {
        self.require(self.attribute.1 == 0, "an extended attribute is cut short");
    }

    fn check_list(&self, kind: ListKind) {
        let stored = &self.lists[kind as usize];
        self.require(
            self.inode.lists().has(kind) != stored.is_empty(),
            "its flags disagree with its access control lists",
        );
        if let Some((_, value)) = extended_attributes::decode(stored) {
            self.require(
                AccessList::decode(value).is_some(),
                "an access control list is malformed",
            );
            self.require(
                kind.suits(self.inode) && self.checker.geometry.features().has_access_lists(),
                "has a stray access control list",
            );
        }
    }

    fn compare_with_fields(&self, nodes: u64) {
        self.require_whole_attribute();
        ListKind::BOTH.into_iter().for_each(|kind| self.check_list(kind));
        let (counted, owned) = (self.inode.blocks.get(), self.data_blocks.saturating_add(nodes));
        self.require(counted == owned, format_args!("counts {counted} blocks but has {owned}"));
        self.require(!self.inode.has_stray_extras(), "has flags that mean nothing");
        let (size, inline) = (self.inode.size.get(), self.inline_bytes);
        let is_link = self.inode.file_type() == Some(FileType::SymbolicLink);
        self.require(
            if is_link { inline == size } else { inline <= size },
            format_args!("has size {size} but {inline} bytes inline"),
        );
        self.require(
            self.inode.has_flag(Inode::UNSURE) != self.unsure_links.is_empty(),
            "its flags disagree with its unsure links",
        );
        self.require(
            self.inode.has_flag(Inode::CLAIMED) == self.has_claimants,
            "its flags disagree with its claimants",
        );
    }
}
