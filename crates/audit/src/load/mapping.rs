//! A shared mapping, seen as atomic words because other processes change it at any time.

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering, fence};

use memmap2::{MmapOptions, MmapRaw};

pub struct Mapping(MmapRaw);

impl Mapping {
    pub fn new(file: &File, offset: u64, length: usize) -> io::Result<Self> {
        assert!(offset.is_multiple_of(8));
        MmapOptions::new().offset(offset).len(length).map_raw(file).map(Self)
    }

    /// Only [`Self::load`] may be used on it.
    pub fn read_only(file: &File, offset: u64, length: usize) -> io::Result<Self> {
        assert!(offset.is_multiple_of(8));
        MmapOptions::new().offset(offset).len(length).map_raw_read_only(file).map(Self)
    }

    #[allow(unsafe_code)]
    pub fn words(&self) -> &[AtomicU64] {
        // SAFETY: the range is mapped for as long as `self` lives, is aligned to 8 bytes, and is
        // touched only through atomics. A page that cannot be read raises SIGBUS, which ends the
        // client and is recorded.
        unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), self.0.len() / 8) }
    }

    pub fn load(&self) -> Vec<u8> {
        // Only relaxed loads are sure to work on read-only memory.
        fence(Ordering::SeqCst);
        self.words().iter().flat_map(|word| word.load(Ordering::Relaxed).to_le_bytes()).collect()
    }

    /// Calls `after_fault` after each word that may have been the first touch of its page.
    pub fn store(&self, bytes: &[u8], after_fault: impl Fn()) {
        for (place, (word, bytes)) in self.words().iter().zip(bytes.as_chunks().0).enumerate() {
            word.store(u64::from_le_bytes(*bytes), Ordering::SeqCst);
            if place == 0 || word.as_ptr().addr().is_multiple_of(4096) {
                after_fault();
            }
        }
    }

    pub fn sync(&self) -> io::Result<()> {
        self.0.flush()
    }
}
