//! The least of a file system: enough to build volumes in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures::executor::block_on;
use glockworks_disk::{Disk, MemoryDisk, MemoryMedium};
use glockworks_format::directory::Target;
use glockworks_format::extents::Extent;
use glockworks_format::*;

pub fn small_disk(sector_bytes: usize) -> (Rc<MemoryDisk>, Geometry) {
    let disk = MemoryMedium::new(128 << 20, sector_bytes).open();
    let layout = Layout { slots: Some(2), journal_bytes: Some(128 * 1024) };
    let geometry =
        block_on(mkfs(&*disk, MkfsOptions { layout, ..MkfsOptions::default() })).unwrap();
    (disk, geometry)
}

/// Allocates from group 0 only.
pub struct Volume {
    pub disk: Rc<MemoryDisk>,
    pub geometry: Geometry,
    pub cache: BTreeMap<u64, Vec<u8>>,
    dirty: BTreeSet<Place>,
    pub nodes: BTreeSet<Place>,
    pub nodes_ever_allocated: u64,
}

impl Blocks for Volume {
    type Error = Damage;

    fn read(&mut self, place: Place) -> Result<&[u8], Damage> {
        if !self.cache.contains_key(&place.address) {
            let length = self.geometry.length_of(place.kind);
            let block = block_on(self.disk.read(place.address, length)).unwrap();
            self.geometry.verify(&block, place)?;
            self.cache.insert(place.address, block.into());
        }
        Ok(&self.cache[&place.address])
    }
}

impl BlocksMut for Volume {
    fn write(&mut self, place: Place) -> Result<&mut [u8], Damage> {
        self.read(place)?;
        self.dirty.insert(place);
        Ok(self.cache.get_mut(&place.address).unwrap())
    }

    fn allocate(&mut self, owner: u64) -> Result<u64, Damage> {
        let address = self.allocate_run(1).start * BLOCK_BYTES;
        let place = Place { address, kind: BlockKind::TreeNode, owner };
        if self.cache.insert(address, vec![0; BLOCK_BYTES as usize]).is_some() {
            return Err(place.damage("is in use, but marked free"));
        }
        self.nodes.insert(place);
        self.nodes_ever_allocated += 1;
        Ok(address)
    }

    fn free(&mut self, place: Place) -> Result<(), Damage> {
        if !self.nodes.remove(&place) {
            return Err(place.damage("is freed twice"));
        }
        self.cache.remove(&place.address);
        self.dirty.remove(&place);
        self.inode(self.slot()).slot_blocks -= 1;
        self.group().free(Run { start: place.address / BLOCK_BYTES, length: 1 })
    }
}

impl Volume {
    pub fn new(sector_bytes: usize) -> Self {
        Self::open(&small_disk(sector_bytes).0)
    }

    pub fn open(disk: &Rc<MemoryDisk>) -> Self {
        let (disk, geometry) = (Rc::clone(disk), block_on(read_geometry(&**disk)).unwrap());
        let (cache, dirty, nodes) = Default::default();
        Self { disk, geometry, cache, dirty, nodes, nodes_ever_allocated: 0 }
    }

    pub fn root(&self) -> Tree {
        self.geometry.tree(self.geometry.root_inode())
    }

    pub fn slot(&self) -> Tree {
        self.geometry.tree(self.geometry.slot_inode(1))
    }

    pub fn inode(&mut self, tree: Tree) -> &mut Inode {
        tree.inode_mut(self).unwrap()
    }

    pub fn group(&mut self) -> &mut GroupHeader {
        GroupHeader::view_mut(self.write(self.geometry.group_place(0)).unwrap())
    }

    pub fn allocate_run(&mut self, length: u32) -> Run {
        self.inode(self.slot()).slot_blocks += i64::from(length);
        self.group().allocate(0, length).filter(|run| run.length == length).unwrap()
    }

    /// An inode without a name.
    pub fn new_inode(&mut self, file_type: FileType) -> Tree {
        let index = self.group().next_free_inode(0).unwrap();
        let id = self.group().inode_id(index, 7);
        self.group().mark_inode(id).unwrap();
        self.inode(self.slot()).slot_inodes += 1;
        let tree = self.geometry.tree(id);
        let mut sector = vec![0; self.geometry.sector_bytes()];
        Inode::initialize(&mut sector, &self.geometry, id, file_type.mode_bits() | 0o644);
        self.cache.insert(tree.root().address, sector);
        self.dirty.insert(tree.root());
        tree
    }

    /// Adds the entry and nothing else.
    pub fn name(&mut self, parent: Tree, name: &str, child: Tree) {
        let target = Target { inode: id(child), file_type: self.inode(child).file_type().unwrap() };
        directory::insert(self, parent, name.as_bytes(), target).unwrap().unwrap();
    }

    pub fn create(&mut self, parent: Tree, name: &str, file_type: FileType) -> Tree {
        let child = self.new_inode(file_type);
        self.name(parent, name, child);
        self.inode(child).links.set(1);
        if file_type == FileType::Directory {
            self.inode(child).links += 1;
            self.inode(child).parent.set(id(parent));
            self.inode(parent).links += 1;
        }
        child
    }

    pub fn give_blocks(&mut self, file: Tree, logical: u64, length: u32) -> Extent {
        let physical = self.allocate_run(length).start;
        let extent = Extent { logical, physical, length, unwritten: false };
        extents::insert(self, file, extent).unwrap();
        extent
    }

    /// Seals what has changed, and returns it.
    pub fn seal(&mut self) -> BTreeSet<Place> {
        for place in &self.dirty {
            seal(self.cache.get_mut(&place.address).unwrap());
        }
        std::mem::take(&mut self.dirty)
    }

    pub fn verify_changes(&mut self) {
        for place in self.seal() {
            self.geometry.verify(&self.cache[&place.address], place).unwrap();
        }
    }

    pub fn store(&mut self) {
        self.seal();
        for (&address, block) in &self.cache {
            block_on(self.disk.write_forced(address, block.clone().into())).unwrap();
        }
    }

    pub fn check(&mut self) -> Report {
        self.store();
        block_on(fsck(&*self.disk, |_| {})).unwrap()
    }
}

pub fn id(tree: Tree) -> u64 {
    tree.root().owner
}
