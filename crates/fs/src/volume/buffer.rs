//! File data on its way to the disk, in runs of whole blocks, as they were written.
//!
//! Clean data is the kernel's to cache. The one exception is *edges*: blocks that a write covered
//! only part of, as each append does, and that the next write will probably need again.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use glockworks_disk::extents::{Content, Extent, ExtentMap};
use glockworks_format::{BLOCK_BYTES, Run};

use super::BLOCK;
use super::edges::{Loaded, Loading};
use super::overwrites::Overwrites;
use crate::interface::InodeId;

enum Edge {
    Loading(Loading),
    Ready(Loaded),
}

type Edges = BTreeMap<(InodeId, u64), Edge>;

pub(super) struct DataBuffer {
    gathered: ExtentMap,
    sealed: ExtentMap,
    /// When the newer generation is full, it replaces the older one.
    edges: [Edges; 2],
    edges_per_generation: usize,
    /// Whether some of what is gathered lies far into a large file.
    pub(super) has_stream: bool,
    /// Among what is gathered.
    pub(super) overwrites: Overwrites,
}

impl DataBuffer {
    pub(super) fn new(edges_per_generation: usize) -> Self {
        Self {
            gathered: ExtentMap::default(),
            sealed: ExtentMap::default(),
            edges: Default::default(),
            edges_per_generation: edges_per_generation.max(64),
            has_stream: false,
            overwrites: Overwrites::default(),
        }
    }

    pub(super) fn gathered_bytes(&self) -> usize {
        self.gathered.bytes() as usize
    }

    pub(super) fn unwritten_bytes(&self) -> usize {
        (self.gathered.bytes() + self.sealed.bytes()) as usize
    }

    pub(super) fn get(&self, inode: InodeId, block: u64) -> Option<Loaded> {
        let address = block * BLOCK_BYTES;
        let find =
            |generation: &ExtentMap| generation.within(address..address + BLOCK_BYTES).next();
        if let Some(unwritten) = find(&self.gathered).or_else(|| find(&self.sealed)) {
            return Some(Loaded::whole(data_of(&unwritten)));
        }
        match self.edge(inode, block)? {
            Edge::Ready(loaded) => Some(loaded.clone()),
            Edge::Loading(_) => None,
        }
    }

    /// The parts of `run` that are newer than the disk's.
    pub(super) fn within(&self, run: Run) -> ExtentMap {
        let mut newer = ExtentMap::default();
        for generation in [&self.sealed, &self.gathered] {
            let parts = generation.within(run.start * BLOCK_BYTES..run.end() * BLOCK_BYTES);
            parts.for_each(|part| newer.insert(part));
        }
        newer
    }

    /// An edge is one block long.
    pub(super) fn write(&mut self, inode: InodeId, block: u64, pages: Bytes, is_edge: bool) {
        self.drop_edges_in(inode, block..=block + (pages.len() / BLOCK - 1) as u64);
        if is_edge {
            self.set_edge(inode, block, Some(Edge::Ready(Loaded::whole(pages.clone()))));
        }
        self.gathered.insert(Extent {
            offset: block * BLOCK_BYTES,
            content: Content::Data(pages),
            tag: 0,
        });
    }

    /// Ends the gathering of one commit. Returns its data, in the order of the addresses.
    pub(super) fn seal(&mut self) -> Vec<(u64, Bytes)> {
        self.sealed = std::mem::take(&mut self.gathered);
        self.sealed.iter().map(|extent| (extent.offset, data_of(extent))).collect()
    }

    pub(super) fn note_written(&mut self) {
        self.sealed = ExtentMap::default();
    }

    fn edge(&self, inode: InodeId, block: u64) -> Option<&Edge> {
        self.edges.iter().find_map(|edges| edges.get(&(inode, block)))
    }

    fn set_edge(&mut self, inode: InodeId, block: u64, edge: Option<Edge>) {
        for edges in &mut self.edges {
            edges.remove(&(inode, block));
        }
        if let Some(edge) = edge {
            if self.edges[0].len() >= self.edges_per_generation {
                self.edges[1] = std::mem::take(&mut self.edges[0]);
            }
            self.edges[0].insert((inode, block), edge);
        }
    }

    pub(super) fn drop_edges(&mut self, inode: InodeId) {
        self.drop_edges_in(inode, 0..=u64::MAX);
    }

    fn drop_edges_in(&mut self, inode: InodeId, blocks: RangeInclusive<u64>) {
        for edges in &mut self.edges {
            let keys = (inode, *blocks.start())..=(inode, *blocks.end());
            edges.extract_if(keys, |_, _| true).for_each(drop);
        }
    }

    pub(super) fn join_load(
        &mut self,
        inode: InodeId,
        block: u64,
        start: impl FnOnce() -> Loading,
    ) -> Loading {
        if let Some(Edge::Loading(running)) = self.edge(inode, block) {
            return running.clone();
        }
        let started = start();
        self.set_edge(inode, block, Some(Edge::Loading(started.clone())));
        started
    }

    /// Keeps `page`, unless the block was written or dropped while it was being read.
    pub(super) fn end_load(
        &mut self,
        inode: InodeId,
        block: u64,
        ended: &Loading,
        page: Option<&Loaded>,
    ) {
        if matches!(self.edge(inode, block), Some(Edge::Loading(loading)) if loading.ptr_eq(ended))
        {
            self.set_edge(inode, block, page.cloned().map(Edge::Ready));
        }
    }
}

fn data_of(extent: &Extent) -> Bytes {
    let Content::Data(data) = &extent.content else { unreachable!("only data is buffered") };
    data.clone()
}
