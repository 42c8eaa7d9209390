//! A few huge pages, from which one thread takes its small blocks until they run out.
//!
//! A daemon wakes with nothing in the processor's table of translations, and a request touches
//! a hundred small pages. In a virtual machine each of those misses is dearer than one in the cache.
//! A block stays in its class for good, so the arena's size bounds what that can waste.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr::{self, NonNull};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicPtr, AtomicUsize};

use super::{CLASSES, Class};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// The arena for its owner, and the system's allocator for all that it cannot give.
pub(super) struct Arena {
    start: AtomicPtr<u8>,
    /// Zero until it is open.
    length: AtomicUsize,
    /// Freed blocks, each of which starts with the address of the next. Any thread adds to them, but
    /// only the owner takes, so a top that has not changed still has the same next.
    freed: [AtomicPtr<u8>; CLASSES],
}

pub(super) static ARENA: Arena = Arena {
    start: AtomicPtr::new(ptr::null_mut()),
    length: AtomicUsize::new(0),
    freed: [const { AtomicPtr::new(ptr::null_mut()) }; CLASSES],
};

thread_local! {
    /// How many of its bytes have ever been given out. Only the owner has this.
    static USED: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Makes this thread allocate from up to so many bytes of huge pages. It uses one at first.
///
/// Only a process's first call has any effect, and none where the kernel has no such pages.
pub fn allocate_from_huge_pages(bytes: usize) {
    let length = bytes - bytes % HUGE_PAGE_BYTES;
    let Ok(layout) = Layout::from_size_align(length, HUGE_PAGE_BYTES) else { return };
    if length == 0 {
        return;
    }
    // SAFETY: the size is not zero. The advice changes no contents, and is for memory of our own.
    unsafe {
        let Some(start) = NonNull::new(System.alloc(layout)).map(NonNull::as_ptr) else { return };
        if libc::madvise(start.cast(), length, libc::MADV_HUGEPAGE) != 0
            || ARENA.start.compare_exchange(ptr::null_mut(), start, Relaxed, Relaxed).is_err()
        {
            return System.dealloc(start, layout);
        }
    }
    ARENA.length.store(length, Release);
    USED.set(Some(0));
}

impl Arena {
    pub(super) fn has(&self, block: *mut u8) -> bool {
        let length = self.length.load(Acquire);
        block.addr().wrapping_sub(self.start.load(Relaxed).addr()) < length
    }

    fn take(&self, layout: Layout) -> Option<*mut u8> {
        let (used, class) = (USED.get()?, Class::for_layout(layout)?);
        // SAFETY: a freed block has a link, and keeps it until this thread takes the block.
        let next = |top: *mut u8| (!top.is_null()).then(|| unsafe { top.cast::<*mut u8>().read() });
        self.freed[class.index].fetch_update(Acquire, Acquire, next).ok().or_else(|| {
            (used + class.bytes <= self.length.load(Relaxed)).then(|| {
                USED.set(Some(used + class.bytes));
                self.start.load(Relaxed).wrapping_add(used)
            })
        })
    }
}

// SAFETY: a block of the arena has the size of its class, and is on a list only while nobody has it.
// Every other block comes from the system and goes back there, with the caller's layout.
unsafe impl GlobalAlloc for Arena {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller promises a size that is not zero.
        self.take(layout).unwrap_or_else(|| unsafe { System.alloc(layout) })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if !self.has(block) {
            // SAFETY: it came from there.
            return unsafe { System.dealloc(block, layout) };
        }
        let link = |top| {
            // SAFETY: the smallest block is large and aligned enough for a link.
            unsafe { block.cast::<*mut u8>().write(top) };
            Some(block)
        };
        let _never_refused =
            self.freed[Class::of(layout.size()).index].fetch_update(Release, Relaxed, link);
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as in `alloc`, and a block that is taken has at least that size.
        unsafe {
            let cleared = self.take(layout).inspect(|block| block.write_bytes(0, layout.size()));
            cleared.unwrap_or_else(|| System.alloc_zeroed(layout))
        }
    }
}
