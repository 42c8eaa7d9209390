//! A few freed blocks of each size, kept for an event loop in front of the [`arena`] and the system's allocator.
//!
//! Nearly all that a request allocates is freed before the next one. Handing the same blocks out
//! again is a few inlined instructions, and they are the ones most likely to be in the cache.

#![expect(unsafe_code, reason = "an allocator deals in raw memory")]

mod arena;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr::{self, NonNull};

use self::arena::ARENA;
pub use self::arena::allocate_from_huge_pages;

/// What the system gives to every block anyway.
const ALIGNMENT: usize = 16;
/// Sizes are rounded up by at most an eighth, or to the alignment.
const STEPS_PER_DOUBLING: usize = 8;
/// Holds a whole TLS record.
const LARGEST_BYTES: usize = 18 << 10;
const CLASSES: usize = Class::of(LARGEST_BYTES).index + 1;
/// With [`MOST_BLOCKS`], this bounds what one loop keeps at under 2 MiB.
const SHELF_BYTES: usize = 32 << 10;
const MOST_BLOCKS: usize = 64;

/// For a program's `#[global_allocator]`.
pub struct Allocator;

/// Every block of a class has the same size, whichever thread allocated it.
#[derive(Clone, Copy)]
struct Class {
    index: usize,
    bytes: usize,
}

/// Free blocks, each of which starts with the address of the next.
struct Shelf {
    top: Cell<Link>,
    /// Always zero on a thread without a loop, which therefore has nothing to give back when it ends.
    room: Cell<usize>,
}

type Link = Option<NonNull<u8>>;

thread_local! {
    static SHELVES: [Shelf; CLASSES] =
        const { [const { Shelf { top: Cell::new(None), room: Cell::new(0) } }; CLASSES] };
}

impl Class {
    #[inline]
    const fn of(bytes: usize) -> Self {
        const EVEN_BYTES: usize = ALIGNMENT * STEPS_PER_DOUBLING;
        let doublings = (((bytes - 1) | EVEN_BYTES) / EVEN_BYTES).ilog2();
        let steps = ((bytes - 1) / ALIGNMENT) >> doublings;
        let index = doublings as usize * STEPS_PER_DOUBLING + steps;
        Self { index, bytes: ((steps + 1) * ALIGNMENT) << doublings }
    }

    #[inline]
    fn for_layout(layout: Layout) -> Option<Self> {
        let fits = (1..=LARGEST_BYTES).contains(&layout.size()) && layout.align() <= ALIGNMENT;
        fits.then(|| Self::of(layout.size()))
    }

    fn all() -> impl Iterator<Item = Self> {
        std::iter::successors(Some(Self::of(1)), |class| Some(Self::of(class.bytes + 1)))
            .take(CLASSES)
    }

    #[inline]
    fn layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is small.
        unsafe { Layout::from_size_align_unchecked(self.bytes, ALIGNMENT) }
    }

    #[inline]
    fn take(self) -> Link {
        SHELVES.with(|shelves| {
            let shelf = &shelves[self.index];
            let block = shelf.top.get()?;
            // SAFETY: `keep` wrote a link there, and nobody else has the block.
            shelf.top.set(unsafe { block.cast::<Link>().read() });
            shelf.room.update(|room| room + 1);
            Some(block)
        })
    }

    /// # Safety
    /// `block` must be of this class, and the caller gives it up.
    #[inline]
    unsafe fn keep(self, block: *mut u8) {
        SHELVES.with(|shelves| {
            let shelf = &shelves[self.index];
            let Some(room) = shelf.room.get().checked_sub(1) else {
                // SAFETY: blocks of a class come from there, with this layout.
                return unsafe { ARENA.dealloc(block, self.layout()) };
            };
            shelf.room.set(room);
            // SAFETY: the smallest block is large and aligned enough for a link.
            unsafe { block.cast::<Link>().write(shelf.top.replace(NonNull::new(block))) };
        });
    }
}

/// Makes this thread keep freed blocks, until [`close`].
pub(crate) fn open() {
    for class in Class::all() {
        SHELVES.with(|it| it[class.index].room.set(MOST_BLOCKS.min(SHELF_BYTES / class.bytes)));
    }
}

pub(crate) fn close() {
    for class in Class::all() {
        while let Some(block) = class.take() {
            // SAFETY: blocks of a class come from there, with this layout.
            unsafe { ARENA.dealloc(block.as_ptr(), class.layout()) };
        }
        SHELVES.with(|shelves| shelves[class.index].room.set(0));
    }
}

fn system_layout(layout: Layout) -> Layout {
    Class::for_layout(layout).map_or(layout, Class::layout)
}

// SAFETY: every block comes from `ARENA` with `system_layout` of what was asked, which is at
// least as large and as aligned, and goes back with the same. A shelf is its blocks' only owner.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match Class::for_layout(layout).and_then(Class::take) {
            Some(block) => block.as_ptr(),
            // SAFETY: the size is not zero, since the caller's is not.
            None => unsafe { ARENA.alloc(system_layout(layout)) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the block was allocated with this layout, and so has its class, or none.
        unsafe {
            match Class::for_layout(layout) {
                Some(class) => class.keep(block),
                None => ARENA.dealloc(block, layout),
            }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as in `alloc`, and a block from a shelf has at least that size.
        unsafe {
            let Some(block) = Class::for_layout(layout).and_then(Class::take) else {
                return ARENA.alloc_zeroed(system_layout(layout));
            };
            block.write_bytes(0, layout.size());
            block.as_ptr()
        }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, new_bytes: usize) -> *mut u8 {
        // SAFETY: the caller promises that `block` has `old`, and that the new layout is valid.
        unsafe {
            let new = Layout::from_size_align_unchecked(new_bytes, old.align());
            match (Class::for_layout(old), Class::for_layout(new)) {
                (None, None) => System.realloc(block, old, new_bytes),
                (Some(from), Some(to)) if from.index == to.index => block,
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        ptr::copy_nonoverlapping(block, moved, old.size().min(new_bytes));
                        self.dealloc(block, old);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    #[test]
    fn each_size_has_one_class_that_holds_it_with_little_waste() {
        let classes = Vec::from_iter(Class::all());
        for bytes in 1..=LARGEST_BYTES {
            let class = Class::of(bytes);
            assert_eq!(class.bytes, classes[class.index].bytes);
            assert!((bytes..bytes + ALIGNMENT.max(bytes / 8 + 1)).contains(&class.bytes));
        }
        let kept = |class: &Class| class.bytes * MOST_BLOCKS.min(SHELF_BYTES / class.bytes);
        assert!(classes.iter().map(kept).sum::<usize>() < 2 << 20);
    }

    #[test]
    fn contents_survive_growing_shrinking_and_changing_threads() {
        let churn = |mut blocks: Vec<Vec<u8>>| {
            for _ in 0..20_000 {
                let index = rand::random_range(0..blocks.len());
                let length = rand::random_range(0..2_usize << rand::random_range(0..16));
                let block = &mut blocks[index];
                assert!(block.iter().all(|&byte| byte == index as u8));
                assert!(vec![0_u8; length].iter().all(|&byte| byte == 0));
                block.resize(length, index as u8);
                block.shrink_to_fit();
            }
            blocks
        };
        // The churn outgrows it.
        allocate_from_huge_pages(2 << 20);
        let blocks = crate::block_on(async { churn(vec![Vec::new(); 200]) });
        assert!(Class::all().all(|class| class.take().is_none()));
        let (theirs, ours) = (blocks, crate::block_on(async { churn(vec![Vec::new(); 200]) }));
        let has_huge_pages = std::fs::exists("/sys/kernel/mm/transparent_hugepage").unwrap();
        assert_eq!(theirs.iter().any(|it| ARENA.has(it.as_ptr().cast_mut())), has_huge_pages);
        let elsewhere = std::thread::spawn(move || churn(theirs));
        crate::block_on(async { churn(ours) });
        crate::block_on(async { churn(elsewhere.join().unwrap()) });
    }
}
