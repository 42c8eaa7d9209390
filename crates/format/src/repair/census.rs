//! Finds the inodes, and claims their blocks.
//!
//! An inode's sector is written only once its creation is durable, and is written as freed before
//! its bit is cleared. So a sector that passes for a live inode is one, whatever the bitmap says.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use glockworks_disk::DiskError;

use super::{Contents, Mender, RepairError};
use crate::counts::Charge;
use crate::fsck::{READS_IN_FLIGHT, Reader};
use crate::inode::{self, GENERATION_MAX, sector_number};
use crate::mkfs::new_directory;
use crate::{FileType, Geometry, GroupHeader, Inode, seal};

const GROUPS_IN_FLIGHT: usize = 8;

#[derive(Clone, Copy)]
pub(super) struct Counted {
    pub(super) id: u64,
    /// `None` if it is to be freed.
    pub(super) file_type: Option<FileType>,
    /// As the inode has them.
    pub(super) links: u32,
    pub(super) unsure: bool,
    pub(super) names: u32,
}

pub(super) struct Directory {
    /// As the inode has it.
    pub(super) parent: u64,
    /// Each directory that names this one, and by what name.
    pub(super) named_by: Vec<(u64, Vec<u8>)>,
    pub(super) has_entries: bool,
}

pub(super) struct Census {
    geometry: Geometry,
    /// By group, in the order of their sectors.
    inodes: BTreeMap<u32, Vec<Counted>>,
    pub(super) directories: BTreeMap<u64, Directory>,
    /// The directories whose trees have not been read.
    pub(super) unread: Vec<u64>,
}

impl Census {
    pub(super) fn new(geometry: &Geometry) -> Self {
        let (inodes, directories, unread) = Default::default();
        Self { geometry: *geometry, inodes, directories, unread }
    }

    fn search(&mut self, id: u64) -> (&mut Vec<Counted>, Result<usize, usize>) {
        let group = self.geometry.group_of_inode(id).expect("the id has been verified");
        let inodes = self.inodes.entry(group).or_default();
        let found = inodes.binary_search_by_key(&sector_number(id), |it| sector_number(it.id));
        (inodes, found)
    }

    /// Whichever inode is in the sector of `id`.
    pub(super) fn at(&mut self, id: u64) -> Option<&mut Counted> {
        let (inodes, found) = self.search(id);
        Some(&mut inodes[found.ok()?])
    }

    fn put(&mut self, inode: &Inode) {
        let (id, file_type) = (inode.id(), inode.file_type());
        let unsure = inode.has_flag(Inode::UNSURE);
        let counted = Counted { id, file_type, links: inode.links.get(), unsure, names: 0 };
        match self.search(id) {
            (inodes, Ok(index)) => inodes[index] = counted,
            (inodes, Err(index)) => inodes.insert(index, counted),
        }
        if file_type == Some(FileType::Directory) {
            let parent = inode.parent.get();
            self.directories.insert(id, Directory { parent, named_by: vec![], has_entries: false });
        }
    }

    /// The inodes that are to stay, each with its group.
    pub(super) fn live(&self) -> impl Iterator<Item = (u32, &Counted)> {
        let all =
            self.inodes.iter().flat_map(|(&group, all)| all.iter().map(move |it| (group, it)));
        all.filter(|(_, inode)| inode.file_type.is_some())
    }
}

/// What an inode's sector turns out to hold.
enum Found {
    Nothing,
    /// Marked as in use, but not an inode. Only the sector number of this id counts.
    Damaged(u64),
    Dying(u64),
    /// Its tree has to wait until the inodes that it names are known.
    Directory(Bytes),
    Other(Box<Contents>),
}

async fn examine(
    volume: Reader<'_>,
    id: u64,
    sector: Bytes,
    marked: bool,
) -> Result<Found, DiskError> {
    if volume.judge_inode(id, &sector).await?.is_err() && !is_excused(volume, id, &sector).await? {
        return Ok(if marked { Found::Damaged(id) } else { Found::Nothing });
    }
    let inode = Inode::view(&sector);
    Ok(match inode.file_type() {
        None => Found::Nothing,
        Some(_) if inode.has_flag(Inode::DYING) => Found::Dying(inode.id()),
        Some(FileType::Directory) => Found::Directory(sector),
        Some(_) => Found::Other(Box::new(Contents::read(volume, &sector).await?)),
    })
}

/// Whether all that is wrong is that the inode lacks its last changes, which [`Contents`] then lists.
async fn is_excused(volume: Reader<'_>, id: u64, sector: &[u8]) -> Result<bool, DiskError> {
    if volume.geometry.verify(sector, volume.geometry.inode_place(id)).is_err() {
        return Ok(false);
    }
    let mut inode = *Inode::view(sector);
    Ok(volume.inode_witness(inode.id()).await?.is_some_and(|witness| witness.excuse(&mut inode)))
}

/// The marked inodes of a group, or its whole table if it has lost its header.
async fn examine_group(
    volume: Reader<'_>,
    group: u32,
    header: Option<Bytes>,
) -> Result<Vec<Found>, DiskError> {
    let indexes: Vec<u64> = match &header {
        Some(header) => GroupHeader::view(header).used_inodes().collect(),
        None => (0..volume.geometry.inodes_per_group()).collect(),
    };
    let sectors = volume.inodes(group, &indexes).await?;
    let first = volume.geometry.first_inode_sector(group);
    stream::iter(indexes.into_iter().zip(sectors))
        .map(|(index, sector)| {
            examine(volume, inode::id(1, first + index), sector, header.is_some())
        })
        .buffered(READS_IN_FLIGHT)
        .try_collect()
        .await
}

impl Mender<'_> {
    pub(super) async fn take_census(&mut self) -> Result<(), DiskError> {
        let (volume, groups, root) =
            (self.volume, self.space.groups_before(), self.geometry.root_inode());
        self.meter.begin("planning: groups", groups.len() as u64);
        let mut groups = stream::iter(groups)
            .map(|(group, header)| examine_group(volume, group, header))
            .buffered(GROUPS_IN_FLIGHT);
        while let Some(group) = groups.try_next().await? {
            group.into_iter().for_each(|found| self.enrol(found));
            self.meter.advance(1);
        }
        if self.resolve(root).await?.is_none() {
            self.replace_root();
        }
        Ok(())
    }

    fn enrol(&mut self, found: Found) {
        let root = self.geometry.root_inode();
        let usurps_root = |id| sector_number(id) == sector_number(root);
        match found {
            Found::Nothing => {}
            Found::Damaged(id) => {
                let address = self.geometry.inode_address(id);
                self.lose(format_args!("free the damaged inode at byte {address}"));
                self.write_freed(id);
            }
            Found::Dying(id) => self.write_freed(id),
            Found::Directory(sector) => {
                let inode = Inode::view(&sector);
                if inode.id() == root || !usurps_root(inode.id()) {
                    self.census.put(inode);
                    self.charges.add(Charge::of(inode).parts());
                    self.census.unread.push(inode.id());
                }
            }
            Found::Other(contents) if usurps_root(contents.inode().id()) => {}
            Found::Other(contents) => {
                self.census.put(contents.inode());
                self.charges.add(contents.charge.parts());
                self.claim_blocks(*contents);
            }
        }
    }

    /// Keeps `contents` if they are to be written again.
    pub(super) fn claim_blocks(&mut self, mut contents: Contents) {
        contents.bad_nodes.iter().for_each(|&node| self.space.note_dropped(node));
        let nodes = contents.nodes.len();
        contents.nodes.retain(|&run| self.space.claim(run));
        if contents.nodes.len() < nodes {
            contents.mend("move its tree off blocks that have another owner");
        }
        contents.shared =
            contents.extents.extract_if(.., |extent| !self.space.claim(extent.run())).collect();
        for extent in contents.shared.clone() {
            contents.lose(format_args!(
                "copy its blocks {:?}, which have another owner too and may hold that one's data",
                extent.logical..extent.logical_end()
            ));
        }
        if contents.has_changed() {
            self.changed.insert(contents.inode().id(), contents);
        }
    }

    /// The type of inode `id`, if it is alive. It need not have been marked.
    pub(super) async fn resolve(&mut self, id: u64) -> Result<Option<FileType>, DiskError> {
        if self.census.at(id).is_none()
            && let Ok(sector) = self.volume.block(self.geometry.inode_place(id)).await?
        {
            let found = examine(self.volume, id, sector, false).await?;
            self.enrol(found);
        }
        Ok(self.census.at(id).filter(|inode| inode.id == id).and_then(|inode| inode.file_type))
    }

    /// The contents of a live inode, to be changed. Its blocks must have been claimed.
    pub(super) async fn change(&mut self, id: u64) -> Result<&mut Contents, RepairError> {
        if !self.changed.contains_key(&id) {
            self.changed.insert(id, Contents::read_again(self.volume, id).await?);
        }
        Ok(self.changed.get_mut(&id).expect("it was just put there"))
    }

    pub(super) async fn free(&mut self, id: u64) -> Result<(), RepairError> {
        self.change(id).await?;
        let Contents { nodes, extents, charge, .. } =
            self.changed.remove(&id).expect("it was just read");
        self.charges.add(charge.refunds());
        let runs = nodes.into_iter().chain(extents.iter().map(|extent| extent.run()));
        runs.for_each(|run| self.space.release(run));
        self.census.directories.remove(&id);
        self.write_freed(id);
        Ok(())
    }

    fn write_freed(&mut self, id: u64) {
        let mut sector = vec![0; self.geometry.sector_bytes()];
        self.census.put(Inode::initialize(&mut sector, self.geometry, id, 0));
        // The root is replaced, not freed.
        if sector_number(id) != sector_number(self.geometry.root_inode()) {
            seal(&mut sector);
            self.writes.freed.push((self.geometry.inode_address(id), sector.into()));
        }
    }

    fn replace_root(&mut self) {
        self.lose("make a new root directory");
        self.make_directory(self.geometry.root_inode(), 0o755);
    }

    /// An id for a new inode.
    pub(super) fn unused_inode(&mut self) -> Option<u64> {
        let geometry = self.geometry;
        let generation = (glockworks_runtime::random() % u64::from(GENERATION_MAX)) as u32 + 1;
        (0..geometry.groups())
            .map(|group| geometry.first_inode_sector(group))
            .flat_map(|first| first..first + geometry.inodes_per_group())
            .map(|sector| inode::id(generation, sector))
            .find(|&id| self.census.at(id).is_none())
    }

    pub(super) fn make_directory(&mut self, id: u64, permissions: u32) {
        let mut sector = vec![0; self.geometry.sector_bytes()];
        let directory = new_directory(&mut sector, self.geometry, id, permissions);
        directory.begin_life(glockworks_runtime::random());
        self.census.put(directory);
        self.changed.insert(id, Contents::new(sector));
    }
}
