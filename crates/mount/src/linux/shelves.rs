//! Keeping references to the kernel's pages, in pipes.
//!
//! `splice` puts a cached page itself into a pipe, and not a copy. The page then lives on after it has
//! left the cache, and `tee` shows its present contents without giving it up. One pipe, a *shelf*,
//! takes pages of any files until it is full, so that scattered pages do not cost a descriptor each.
//! It is closed with the last of its frames.

use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read, pipe};
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use glockworks_fs::interface::PAGE_BYTES;
use nix::errno::Errno;
use nix::fcntl::{PosixFadviseAdvice, SpliceFFlags, posix_fadvise, splice, tee};

use crate::machine::Frame;

const AT_ONCE: SpliceFFlags = SpliceFFlags::SPLICE_F_NONBLOCK;

/// Nothing that is done under this lock waits, so the node's thread may take it.
static SHELVES: Mutex<Shelves> =
    Mutex::new(Shelves { newest: Weak::new(), newest_bytes: 0, window: None });

struct Shelves {
    newest: Weak<Shelf>,
    newest_bytes: usize,
    window: Option<Window>,
}

/// An empty pipe, through which shelves are read.
struct Window {
    shown: PipeReader,
    entrance: PipeWriter,
    /// Takes the pages ahead of the wanted one, which are not copied then.
    sink: File,
}

impl Window {
    fn new() -> io::Result<Self> {
        let (shown, entrance) = pipe()?;
        Ok(Self { shown, entrance, sink: File::options().write(true).open("/dev/null")? })
    }
}

struct Shelf {
    pages: PipeReader,
    /// `None` once it is full.
    entrance: Mutex<Option<PipeWriter>>,
}

struct ShelvedPage {
    shelf: Arc<Shelf>,
    bytes: Range<usize>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// See [`crate::machine::OwnFile::frames`].
pub fn frames_of(file: BorrowedFd, pages: Range<u64>) -> io::Result<Vec<Box<dyn Frame>>> {
    posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM)?;
    // A splice from a file can block with its pipe locked, so it must not go straight to a shelf.
    let (arrivals, entrance) = pipe()?;
    let mut frames = Vec::new();
    for page in pages {
        let start = Some(&mut ((page * PAGE_BYTES) as i64));
        match splice(file, start, &entrance, None, PAGE_BYTES as usize, SpliceFFlags::empty())? {
            0 => break,
            length => frames.push(lock(&SHELVES).shelve(&arrivals, length)?),
        }
    }
    Ok(frames)
}

impl Shelves {
    fn shelve(&mut self, from: &PipeReader, length: usize) -> io::Result<Box<dyn Frame>> {
        // Made now, so that reading a frame does not fail for want of descriptors.
        if self.window.is_none() {
            self.window = Some(Window::new()?);
        }
        let shelf = match self.newest.upgrade() {
            Some(shelf) if shelf.takes(from, length)? => shelf,
            _ => {
                let (pages, entrance) = pipe()?;
                let shelf = Arc::new(Shelf { pages, entrance: Some(entrance).into() });
                (self.newest, self.newest_bytes) = (Arc::downgrade(&shelf), 0);
                shelf.takes(from, length)?.then_some(shelf).ok_or(Errno::ENOSPC)?
            }
        };
        self.newest_bytes += length;
        Ok(Box::new(ShelvedPage { shelf, bytes: self.newest_bytes - length..self.newest_bytes }))
    }
}

impl Shelf {
    /// False if it is full.
    fn takes(&self, from: &PipeReader, length: usize) -> io::Result<bool> {
        let mut entrance = lock(&self.entrance);
        match entrance.as_ref().map(|to| splice(from, None, to, None, length, AT_ONCE)) {
            None | Some(Err(Errno::EAGAIN)) => *entrance = None,
            Some(moved) => _ = moved?,
        }
        Ok(entrance.is_some())
    }
}

impl Frame for ShelvedPage {
    fn length(&self) -> usize {
        self.bytes.len()
    }

    fn contents(&self) -> io::Result<Vec<u8>> {
        let mut shelves = lock(&SHELVES);
        // After a failure it may not be empty, so it is not put back.
        let mut window = shelves.window.take().map_or_else(Window::new, Ok)?;
        let Range { start, end } = self.bytes;
        if tee(&self.shelf.pages, &window.entrance, end, AT_ONCE)? < end
            || splice(&window.shown, None, &window.sink, None, start, AT_ONCE)? < start
        {
            return Err(Errno::EIO.into());
        }
        let mut bytes = vec![0; end - start];
        window.shown.read_exact(&mut bytes)?;
        shelves.window = Some(window);
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn frames_show_later_changes_to_their_pages_on_every_shelf() {
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(&[0xff; 40 * PAGE_BYTES as usize + 100], 0).unwrap();
        let frames = frames_of(file.as_fd(), 0..50).unwrap();
        assert_eq!((frames.len(), frames[40].length()), (41, 100));
        for (page, frame) in (0..).zip(&frames) {
            file.write_all_at(&[page], u64::from(page) * PAGE_BYTES).unwrap();
            assert_eq!(frame.contents().unwrap()[..2], [page, 0xff]);
        }
    }
}
