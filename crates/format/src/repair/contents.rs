//! One inode in memory, with as many of its items as can be trusted.

use std::collections::{BTreeMap, BTreeSet};

use glockworks_disk::DiskError;

use super::RepairError;
use crate::access_lists::{AccessList, ListKind};
use crate::claimants::{self, Claimant};
use crate::counts::Charge;
use crate::directory::{self, Target};
use crate::extended_attributes::{self, CHUNK_MASK};
use crate::extents::{self, Extent};
use crate::fsck::{Met, Reader, is_legal_name};
use crate::{Action, FileType, Geometry, Inode, ItemKind, Key, Run, VALUE_BYTES_MAX};

/// Receipts and unsure links are left out: no node that could ask about them is alive.
#[derive(Default)]
pub(crate) struct Contents {
    pub(crate) sector: Vec<u8>,
    /// Of the inode as it is on the disk.
    pub(super) charge: Charge,
    /// The blocks of its tree as it is on the disk.
    pub(super) nodes: Vec<Run>,
    /// Those that it points to, but that are damaged.
    pub(super) bad_nodes: Vec<Run>,
    pub(crate) entries: BTreeMap<Vec<u8>, Target>,
    /// They are not written again, since their intents go into the entries.
    pub(super) claimants: Vec<Claimant>,
    pub(crate) extents: Vec<Extent>,
    /// Extents whose blocks another inode has claimed, and that need a copy.
    pub(super) shared: Vec<Extent>,
    /// The items of its checksums. A repair reads no data, so it keeps them all: no damage becomes good.
    pub(super) sums: BTreeMap<u64, Vec<u8>>,
    pub(super) inline: Vec<u8>,
    pub(super) attributes: BTreeMap<Vec<u8>, Vec<u8>>,
    /// Whether the tree on the disk differs from all this.
    pub(super) needs_new_tree: bool,
    /// What was wrong, once for each kind of fault, and whether something is lost by it.
    pub(super) faults: BTreeSet<(String, bool)>,
}

impl Contents {
    /// Takes a verified inode that has not been freed.
    pub(super) async fn read(volume: Reader<'_>, sector: &[u8]) -> Result<Self, DiskError> {
        let mut sifter = Sifter::new(volume.geometry, sector);
        volume.walk(sector, &mut |met| sifter.meet(met)).await?;
        let mut contents = sifter.finish();
        let inode = *contents.inode();
        if let Some(witness) = volume.inode_witness(inode.id()).await? {
            let place = volume.geometry.inode_place(inode.id());
            if witness.check(Inode::view(sector), place).is_err()
                && witness.excuse(contents.inode_mut())
            {
                contents.lose("keep an older copy of it, without its last changes");
            } else if let Some(opened) = witness.opened(&inode) {
                contents.inode_mut().accessed = opened;
            }
        }
        Ok(contents)
    }

    /// Reads an inode again that the census found alive. Only a writer can have freed it since.
    pub(super) async fn read_again(volume: Reader<'_>, id: u64) -> Result<Self, RepairError> {
        let sector = volume.block(volume.geometry.inode_place(id)).await??;
        let inode = Inode::view(&sector);
        if inode.id() != id || inode.file_type().is_none() {
            return Err(RepairError::InUse);
        }
        Ok(Self::read(volume, &sector).await?)
    }

    /// An inode that is not on the disk yet.
    pub(super) fn new(sector: Vec<u8>) -> Self {
        Self { sector, needs_new_tree: true, ..Self::default() }
    }

    pub(crate) fn inode(&self) -> &Inode {
        Inode::view(&self.sector)
    }

    pub(crate) fn inode_mut(&mut self) -> &mut Inode {
        Inode::view_mut(&mut self.sector)
    }

    pub(crate) fn file_type(&self) -> FileType {
        self.inode().file_type().expect("a freed inode has no contents")
    }

    pub(super) fn mend(&mut self, description: impl ToString) {
        self.needs_new_tree = true;
        self.faults.insert((description.to_string(), false));
    }

    pub(super) fn lose(&mut self, description: impl ToString) {
        self.needs_new_tree = true;
        self.faults.insert((description.to_string(), true));
    }

    pub(super) fn has_changed(&self) -> bool {
        self.needs_new_tree || !self.faults.is_empty()
    }

    pub(crate) fn take_actions(&mut self) -> impl Iterator<Item = Action> + use<> {
        let id = self.inode().id();
        std::mem::take(&mut self.faults).into_iter().map(move |(description, loses)| Action {
            loses,
            description: format!("inode {id}: {description}"),
        })
    }
}

/// Takes the items of a tree in order.
pub(crate) struct Sifter<'a> {
    geometry: &'a Geometry,
    contents: Contents,
    /// The key of an extended attribute's first chunk, and its chunks so far.
    attribute: Option<(u64, Vec<u8>)>,
}

impl<'a> Sifter<'a> {
    pub(crate) fn new(geometry: &'a Geometry, sector: &[u8]) -> Self {
        let charge = Charge::of(Inode::view(sector));
        let contents = Contents { sector: sector.to_vec(), charge, ..Contents::default() };
        Self { geometry, contents, attribute: None }
    }

    pub(crate) fn meet(&mut self, met: Met<'_>) {
        match met {
            Met::Item(key, value) => self.add(key, value),
            Met::Node(run) => self.contents.nodes.push(run),
            Met::OtherCopy(_) => self
                .contents
                .lose("keep a tree that has partly gone back to an older copy; check its contents"),
            Met::Miscounted(_) => self.contents.mend("count its blocks and entries again"),
            Met::BadNode(run, ..) => {
                self.contents.bad_nodes.push(run);
                let what = match self.contents.file_type() {
                    FileType::Directory => "the names in it are gone",
                    _ => "what it held of the file will read as zeros, or lack its checksums",
                };
                self.contents.lose(format_args!("drop the damaged block {}; {what}", run.start));
            }
        }
    }

    fn add(&mut self, key: Key, value: &[u8]) {
        use FileType::{Directory, Regular, SymbolicLink};
        match (ItemKind::of(key).expect("the node has been verified"), self.contents.file_type()) {
            (ItemKind::Receipt, _) => {}
            (ItemKind::UnsureLink, _) => self.contents.needs_new_tree = true,
            (ItemKind::ExtendedAttribute, _) => self.add_attribute_chunk(key.number, value),
            (ItemKind::Inline, Regular | SymbolicLink) => self.add_inline(key.number, value),
            (ItemKind::Claimant, Directory) => {
                self.contents.claimants.push(claimants::decode(key.number, value));
                self.contents.needs_new_tree = true;
            }
            (ItemKind::Entry, Directory) => self.add_entries(key.number, value),
            (ItemKind::Extent, Regular) => self.add_extent(extents::decode(key.number, value)),
            (ItemKind::Sums, Regular) if self.geometry.features().has_checksums() => {
                self.contents.sums.insert(key.number, value.to_vec());
            }
            (kind, _) => self.contents.lose(format_args!("drop its stray {kind:?} items")),
        }
    }

    fn add_inline(&mut self, chunk: u64, value: &[u8]) {
        if chunk as usize * VALUE_BYTES_MAX == self.contents.inline.len() {
            self.contents.inline.extend_from_slice(value);
        } else {
            self.contents.lose("drop its inline data after a gap");
        }
    }

    fn add_entries(&mut self, position: u64, bucket: &[u8]) {
        let contents = &mut self.contents;
        for (name, target) in directory::decode(bucket) {
            let shown = name.escape_ascii();
            if !is_legal_name(name) || contents.entries.contains_key(name) {
                contents.lose(format_args!("drop the forbidden or repeated name \"{shown}\""));
                continue;
            }
            if directory::position_of(self.geometry.volume_id(), name) != position {
                contents.mend(format_args!("file the name \"{shown}\" under its own hash"));
            }
            contents.entries.insert(name.to_vec(), target);
        }
    }

    fn add_extent(&mut self, extent: Extent) {
        let contents = &mut self.contents;
        let mapped_end = contents.extents.last().map_or(0, |last| last.logical_end());
        if extent.logical < mapped_end {
            contents.lose(format_args!("drop a second mapping of its block {}", extent.logical));
        }
        if extent.logical == 0 && !std::mem::take(&mut contents.inline).is_empty() {
            contents.lose("drop the inline data under its first block");
        }
        contents.extents.extend(extent.clip(&(mapped_end..u64::MAX)));
    }

    fn add_attribute_chunk(&mut self, number: u64, chunk: &[u8]) {
        if number & CHUNK_MASK == 0 {
            self.end_attribute();
            self.attribute = Some((number, Vec::new()));
        }
        match &mut self.attribute {
            Some((first, stored))
                if (number - *first).checked_mul(VALUE_BYTES_MAX as u64)
                    == Some(stored.len() as u64)
                    && !chunk.is_empty() =>
            {
                stored.extend_from_slice(chunk);
            }
            Some(_) | None => self.contents.lose("drop a damaged extended attribute"),
        }
    }

    fn end_attribute(&mut self) {
        let Some((first, stored)) = self.attribute.take() else { return };
        let belongs =
            |name| extended_attributes::first_number(self.geometry.volume_id(), name) == first;
        match extended_attributes::decode(&stored).filter(|(name, _)| belongs(name)) {
            Some((name, value)) => _ = self.contents.attributes.insert(name.into(), value.into()),
            None => self.contents.lose("drop a damaged extended attribute"),
        }
    }

    /// A list may have barred anybody, so an inode that loses one is closed to all but its owner.
    fn sift_list(&mut self, kind: ListKind) {
        let contents = &mut self.contents;
        let (lists, value) = (contents.inode().lists(), contents.attributes.get(kind.name()));
        let is_sound = value.is_some_and(|value| AccessList::decode(value).is_some())
            && kind.suits(contents.inode())
            && self.geometry.features().has_access_lists();
        if is_sound && !lists.has(kind) {
            contents.mend("flag its access control list");
        } else if !is_sound
            && (contents.attributes.remove(kind.name()).is_some() || lists.has(kind))
        {
            contents.lose("close it to all but its owner, since an access control list is lost");
            contents.inode_mut().mode &= !0o077;
        }
        contents.inode_mut().set_lists(lists.with(kind, is_sound));
    }

    pub(crate) fn finish(mut self) -> Contents {
        self.end_attribute();
        ListKind::BOTH.into_iter().for_each(|kind| self.sift_list(kind));
        let mut contents = self.contents;
        let inode = *contents.inode();
        let inline = contents.inline.len() as u64;
        let is_link = contents.file_type() == FileType::SymbolicLink;
        if inline > inode.size.get() || is_link && inline != inode.size.get() {
            contents.lose(format_args!("set its size from {} to {inline}", inode.size));
            contents.inode_mut().size.set(inline);
        }
        let data: u64 = contents.extents.iter().map(|extent| u64::from(extent.length)).sum();
        let (blocks, entries) = (data + contents.nodes.len() as u64, contents.entries.len() as u64);
        if inode.blocks != blocks || inode.names() != entries || inode.has_stray_extras() {
            contents.faults.insert(("count its blocks and entries again".to_owned(), false));
            let inode = contents.inode_mut();
            inode.blocks.set(blocks);
            inode.entries.set(inode.entries.get() - inode.names() + entries);
            inode.clear_stray_extras();
        }
        contents.needs_new_tree |= inode.has_flag(Inode::UNSURE | Inode::CLAIMED);
        contents
    }
}
