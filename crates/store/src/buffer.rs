//! Memory for requests. It is reused, so that they cause no page faults, and is in huge pages, which
//! make a direct transfer one segment for the host's disk and not hundreds.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::mem;
use std::ops::{Deref, DerefMut};

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;

/// What direct I/O needs of addresses, offsets and lengths, on any device.
pub const ALIGNMENT: usize = 4096;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// One for each power of two up to the longest NBD request.
const SIZE_CLASSES: usize = 26;
const SPARE_BYTES_PER_CLASS: usize = 32 << 20;
/// Enough for the short writes of two checkpoints.
const MOST_USED_PAGES: usize = 80;

static SPARE: [Mutex<Vec<BytesMut>>; SIZE_CLASSES] =
    [const { Mutex::new(Vec::new()) }; SIZE_CLASSES];
/// The unused end of each, oldest first. It gets the rest back once all of that has been dropped.
static USED_PAGES: Mutex<VecDeque<BytesMut>> = Mutex::new(VecDeque::new());

thread_local! {
    static OPEN_PAGE: RefCell<BytesMut> = RefCell::default();
}

/// Exact room for a short write, which is kept until a checkpoint. Those are dropped in the order
/// in which they came, and by another thread, which would leave the heap in slow little pieces.
pub fn room_to_keep(length: usize) -> BytesMut {
    OPEN_PAGE.with_borrow_mut(|page| {
        if page.capacity() < length {
            let mut used = USED_PAGES.lock();
            let free = used.iter_mut().position(|it| it.try_reclaim(2 * HUGE_PAGE_BYTES));
            let free = free.and_then(|index| used.remove(index));
            let next =
                free.map_or_else(|| huge_pages(HUGE_PAGE_BYTES), |it| aligned(it, HUGE_PAGE_BYTES));
            used.push_back(mem::replace(page, next));
            if used.len() > MOST_USED_PAGES {
                used.pop_front();
            }
        }
        let rest = page.split_off(length);
        mem::replace(page, rest)
    })
}

/// Empty, with room for `length`.
#[allow(unsafe_code)]
fn huge_pages(length: usize) -> BytesMut {
    let mut pages = aligned(BytesMut::with_capacity(length + HUGE_PAGE_BYTES), length);
    // SAFETY: the range is ours, and this advice changes none of its bytes.
    unsafe { libc::madvise(pages.as_mut_ptr().cast(), length, libc::MADV_HUGEPAGE) };
    pages
}

fn aligned(mut room: BytesMut, length: usize) -> BytesMut {
    let mut pages = room.split_off(room.as_ptr().align_offset(HUGE_PAGE_BYTES));
    drop(pages.split_off(length));
    pages
}

/// Aligned for direct I/O.
pub struct Buffer {
    storage: BytesMut,
    length: usize,
}

impl Buffer {
    /// It holds whatever its last user left, so fill all of it.
    pub fn new(length: usize) -> Self {
        let class = size_class(length);
        let spare = SPARE[class].lock().pop();
        let storage = spare.unwrap_or_else(|| {
            let mut pages = huge_pages(HUGE_PAGE_BYTES.max(1 << class));
            pages.resize(pages.capacity(), 0);
            while pages.len() > 1 << class {
                SPARE[class].lock().push(pages.split_to(1 << class));
            }
            pages
        });
        Self { storage, length }
    }

    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

fn size_class(length: usize) -> usize {
    length.max(ALIGNMENT).next_power_of_two().ilog2() as usize
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let class = size_class(self.length);
        let mut spare = SPARE[class].lock();
        if spare.len() < SPARE_BYTES_PER_CLASS >> class {
            spare.push(mem::take(&mut self.storage));
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.storage[..self.length]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.storage[..self.length]
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

#[cfg(test)]
mod tests {
    use bytes::BufMut;

    use super::*;

    #[test]
    fn room_is_used_again_only_once_it_has_been_dropped() {
        let mut kept = VecDeque::new();
        for number in 0..2000_usize {
            let length = (number * 37 % 500) << 9;
            let mut room = room_to_keep(length);
            assert_eq!((room.len(), room.capacity()), (0, length));
            room.put_bytes(number as u8, length);
            kept.push_back((number as u8, room.freeze()));
            if kept.len() > 50 {
                let (byte, oldest) = kept.pop_front().unwrap();
                assert!(oldest == vec![byte; oldest.len()]);
            }
        }
    }
}
