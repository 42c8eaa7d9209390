//! The generation that the kernel has been given with each inode that it has.
//!
//! It goes into file handles, so that a deleted file's does not fit a later one with the same id. The
//! daemon's own threads open inodes by handle, and the kernel demands it of them too.

use std::sync::{Arc, Mutex, MutexGuard};

use rustc_hash::FxHashMap;

use super::abi::ROOT_NODE;

/// By node. All that are left out have generation zero.
#[derive(Clone, Default)]
pub struct Generations(Arc<Mutex<FxHashMap<u64, u32>>>);

impl Generations {
    fn table(&self) -> MutexGuard<'_, FxHashMap<u64, u32>> {
        self.0.lock().expect("nothing panics while it has the table")
    }

    pub fn of(&self, node: u64) -> u32 {
        self.table().get(&node).copied().unwrap_or(0)
    }

    /// Returns what a reply that names the node must say. The kernel allows its root none.
    pub fn give(&self, node: u64, generation: u32) -> u64 {
        if node == ROOT_NODE {
            return 0;
        }
        match generation {
            0 => self.table().remove(&node),
            _ => self.table().insert(node, generation),
        };
        generation.into()
    }

    pub fn forget(&self, node: u64) {
        let mut table = self.table();
        table.remove(&node);
        if table.capacity() > 8 * table.len().max(1024) {
            table.shrink_to_fit();
        }
    }
}
