//! Keeping the kernel's size of a file up with other nodes' growth, while it can be read here.
//!
//! Page faults, `sendfile`, `splice`, `copy_file_range` and asynchronous reads stop at that size
//! without a request. The file system lets nobody see growth until we have followed it.

use std::collections::hash_map::Entry;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, ready};
use glockworks_fs::interface::InodeId;
use glockworks_runtime::timeout;

use crate::cache::KernelCache;

/// Every node that uses the file may be waiting meanwhile.
const LONGEST_WAIT: Duration = Duration::from_millis(3500);

/// While this lives, the kernel's size of the file follows its growth.
pub struct SizeWatch {
    cache: Rc<KernelCache>,
    inode: InodeId,
}

impl Drop for SizeWatch {
    fn drop(&mut self) {
        if let Entry::Occupied(mut count) = self.cache.sizes.watches.borrow_mut().entry(self.inode)
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

impl KernelCache {
    /// Call before the file is opened, or in the same poll as its creation.
    pub fn watch_size(&self, inode: InodeId) -> SizeWatch {
        *self.sizes.watches.borrow_mut().entry(inode).or_default() += 1;
        SizeWatch { cache: self.shared(), inode }
    }

    pub fn is_size_watched(&self, inode: InodeId) -> bool {
        self.sizes.watches.borrow().contains_key(&inode)
    }

    /// A file that the kernel does not have yet gets its size from the reply that brings it.
    pub fn follow_size(&self, inode: InodeId, size: u64) -> LocalBoxFuture<'static, ()> {
        if !self.knows_size(inode) || self.size_bounds(inode).floor >= size {
            return ready(()).boxed_local();
        }
        timeout(LONGEST_WAIT, self.raise_size(inode, size)).map(drop).boxed_local()
    }
}
