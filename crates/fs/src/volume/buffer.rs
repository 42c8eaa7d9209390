//! File data on its way to the disk, in whole blocks, by block number.
//!
//! Clean data is the kernel's to cache. The one exception is *edges*: blocks that a write covered
//! only part of, as each append does, and that the next write will probably need again.

use std::collections::BTreeMap;

use bytes::{Bytes, BytesMut};
use glockworks_format::{BLOCK_BYTES, Run};

use super::{BLOCK, Loading};
use crate::interface::InodeId;

const WRITE_BLOCKS_MAX: usize = 256;

enum Edge {
    Loading(Loading),
    Ready(Bytes),
}

type Edges = BTreeMap<(InodeId, u64), Edge>;

pub(super) struct DataBuffer {
    gathered: BTreeMap<u64, Bytes>,
    sealed: BTreeMap<u64, Bytes>,
    /// When the newer generation is full, it replaces the older one.
    edges: [Edges; 2],
    edges_per_generation: usize,
}

impl DataBuffer {
    pub(super) fn new(edges_per_generation: usize) -> Self {
        Self {
            gathered: BTreeMap::new(),
            sealed: BTreeMap::new(),
            edges: Default::default(),
            edges_per_generation: edges_per_generation.max(64),
        }
    }

    pub(super) fn gathered_bytes(&self) -> usize {
        self.gathered.len() * BLOCK
    }

    pub(super) fn unwritten_bytes(&self) -> usize {
        (self.gathered.len() + self.sealed.len()) * BLOCK
    }

    pub(super) fn get(&self, inode: InodeId, block: u64) -> Option<&Bytes> {
        self.gathered.get(&block).or_else(|| self.sealed.get(&block)).or_else(|| {
            match self.edge(inode, block)? {
                Edge::Ready(page) => Some(page),
                Edge::Loading(_) => None,
            }
        })
    }

    /// The blocks of `run` that are newer than the disk's.
    pub(super) fn within(&self, run: Run) -> BTreeMap<u64, Bytes> {
        [&self.sealed, &self.gathered]
            .into_iter()
            .flat_map(|pages| pages.range(run.start..run.end()))
            .map(|(&block, page)| (block, page.clone()))
            .collect()
    }

    pub(super) fn write(&mut self, inode: InodeId, block: u64, page: Bytes, is_edge: bool) {
        self.set_edge(inode, block, is_edge.then(|| Edge::Ready(page.clone())));
        self.gathered.insert(block, page);
    }

    /// Ends the gathering of one commit. Returns the blocks of each of its disk writes.
    pub(super) fn seal(&mut self) -> Vec<Run> {
        self.sealed = std::mem::take(&mut self.gathered);
        let blocks = Vec::from_iter(self.sealed.keys().copied());
        blocks
            .chunk_by(|block, next| block + 1 == *next)
            .flat_map(|run| run.chunks(WRITE_BLOCKS_MAX))
            .map(|run| Run { start: run[0], length: run.len() as u32 })
            .collect()
    }

    /// The address and contents of one of the writes that [`Self::seal`] returned.
    pub(super) fn sealed_write(&self, run: Run) -> (u64, Bytes) {
        let mut data = BytesMut::with_capacity(run.length as usize * BLOCK);
        self.sealed.range(run.start..run.end()).for_each(|(_, page)| data.extend_from_slice(page));
        (run.start * BLOCK_BYTES, data.freeze())
    }

    pub(super) fn note_written(&mut self) {
        self.sealed.clear();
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
        for edges in &mut self.edges {
            edges.extract_if((inode, 0)..=(inode, u64::MAX), |_, _| true).for_each(drop);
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
        page: Option<&Bytes>,
    ) {
        if matches!(self.edge(inode, block), Some(Edge::Loading(loading)) if loading.ptr_eq(ended))
        {
            self.set_edge(inode, block, page.map(|page| Edge::Ready(Bytes::copy_from_slice(page))));
        }
    }
}
