//! Huge pages for a daemon's code and heap.
//!
//! A daemon wakes with none of its addresses translated, and touches a little of many pages. In a
//! virtual machine each of those costs a walk of two page tables (journal/huge-pages.md). All of this
//! is advice, and changes nothing where the kernel does not take it.

#![expect(unsafe_code, reason = "advice on memory has no safe form")]

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// All of a node's heap in an ordinary job. Each page takes memory from its first use, and keeps it.
const HEAP_BYTES: usize = 30 << 20;
/// Longer blocks come straight from the kernel. This holds any request of the kernel's, or any message.
const LONGEST_HEAP_BLOCK_BYTES: usize = 4 << 20;

// The linker puts the busiest code last. This section follows it, so that its last page is whole, and
// makes the code start at the same place within a huge page in the file and in memory.
#[cfg(not(debug_assertions))]
std::arch::global_asm!(
    ".pushsection .end_of_code, \"axR\", %progbits",
    ".p2align 21",
    ".byte 0",
    ".popsection"
);

/// Call it once, on the main thread.
pub fn use_huge_pages() {
    if !cfg!(debug_assertions) {
        advise_on_code();
    }
    advise_on_heap();
}

/// The pages stay the file's own, so all processes of the program share them.
fn advise_on_code() {
    unsafe extern "C" {
        static __executable_start: u8;
        static etext: u8;
    }
    let (start, end) = (&raw const __executable_start, &raw const etext);
    for advice in [libc::MADV_HUGEPAGE, libc::MADV_COLLAPSE] {
        advise(start, end.addr() - start.addr(), advice);
    }
}

/// Leaves the system's allocator a long free block, from which it cuts later ones. Advice for the
/// heap's end would be lost each time that the allocator moved that.
fn advise_on_heap() {
    // SAFETY: these only set the allocator's thresholds.
    let set = |option, bytes: usize| unsafe { libc::mallopt(option, bytes as libc::c_int) };
    set(libc::M_MMAP_THRESHOLD, HEAP_BYTES + HUGE_PAGE_BYTES);
    let block = std::hint::black_box(Vec::<u8>::with_capacity(HEAP_BYTES));
    // It is too long for any gap, so it follows the block and keeps that from going back to the kernel.
    std::mem::forget(std::hint::black_box(Vec::<u8>::with_capacity(HUGE_PAGE_BYTES)));
    advise(block.as_ptr(), HEAP_BYTES, libc::MADV_HUGEPAGE);
    set(libc::M_MMAP_THRESHOLD, LONGEST_HEAP_BLOCK_BYTES);
    set(libc::M_TRIM_THRESHOLD, 2 * LONGEST_HEAP_BLOCK_BYTES);
}

/// For the whole huge pages within the range. One at a time, since a call ends at the first that it refuses.
fn advise(start: *const u8, bytes: usize, advice: libc::c_int) {
    let places = (start.align_offset(HUGE_PAGE_BYTES)..).step_by(HUGE_PAGE_BYTES);
    for at in places.take_while(|at| at + HUGE_PAGE_BYTES <= bytes) {
        // SAFETY: neither kind of advice changes any byte, or who may use it.
        unsafe { libc::madvise(start.wrapping_add(at).cast_mut().cast(), HUGE_PAGE_BYTES, advice) };
    }
}
