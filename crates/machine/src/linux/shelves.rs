//! Keeping references to the kernel's pages, in pipes.
//!
//! `splice` puts a cached page itself into a pipe, and not a copy. The page then lives on after it has
//! left the cache, and `tee` shows its present contents without giving it up. One pipe, a *shelf*,
//! takes pages of any files until it is full, so that scattered pages do not cost a descriptor each.
//! It is closed with the last of its frames.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, pipe};
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use glockworks_fs::interface::PAGE_BYTES;
use glockworks_fuse::pipe::LongPipe;
use nix::errno::Errno;
use nix::fcntl::{PosixFadviseAdvice, SpliceFFlags, posix_fadvise, splice, tee};
use rustix::buffer::spare_capacity;

use crate::{Frame, View};

const AT_ONCE: SpliceFFlags = SpliceFFlags::SPLICE_F_NONBLOCK;
const PAGE: usize = PAGE_BYTES as usize;

thread_local! {
    /// An empty pipe. After a failure it may not be empty, so it is not put back.
    static ARRIVALS: Cell<Option<LongPipe>> = const { Cell::new(None) };
}

/// Nothing that is done under this lock waits, so the node's thread may take it.
static SHELVES: Mutex<Shelves> =
    Mutex::new(Shelves { newest: Weak::new(), newest_bytes: 0, window: None });

struct Shelves {
    newest: Weak<Shelf>,
    newest_bytes: usize,
    window: Option<Window>,
}

/// A pipe through which shelves are read.
struct Window {
    shown: PipeReader,
    entrance: PipeWriter,
    /// Takes the pages ahead of the wanted one, which are not copied then.
    sink: File,
}

impl Window {
    fn new() -> io::Result<Self> {
        let (shown, entrance) = pipe()?;
        let sink = File::options().write(true).open("/dev/null")?;
        Ok(Self { shown, entrance, sink })
    }

    /// Adds what the shelf has of `bytes` to `copy`, which has room. The window is empty again after a success.
    fn show(&self, shelf: &Shelf, bytes: Range<usize>, copy: &mut Vec<u8>) -> io::Result<()> {
        let shown = tee(&shelf.pages, &self.entrance, bytes.end, AT_ONCE)?;
        let skip = || splice(&self.shown, None, &self.sink, None, bytes.start, AT_ONCE);
        if shown <= bytes.start
            || bytes.start > 0 && skip()? < bytes.start
            || bytes.start + rustix::io::read(&self.shown, spare_capacity(copy))? < shown
        {
            return Err(Errno::EIO.into());
        }
        Ok(())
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

/// See [`crate::OwnFile::frames`].
pub fn frames_of(file: BorrowedFd, pages: Range<u64>) -> io::Result<Vec<Box<dyn Frame>>> {
    posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM)?;
    // A splice from a file can block with its pipe locked, so it must not go straight to a shelf.
    let arrivals = ARRIVALS.take().map_or_else(LongPipe::new, Ok)?;
    let (mut frames, mut place, end) =
        (Vec::new(), (pages.start * PAGE_BYTES) as i64, pages.end * PAGE_BYTES);
    while (place as u64) < end {
        let wanted = (end - place as u64) as usize;
        let flags = SpliceFFlags::empty();
        let length = match splice(file, Some(&mut place), &arrivals.entrance, None, wanted, flags) {
            Ok(0) | Err(Errno::EIO) => break,
            length => length?,
        };
        shelve_all(&arrivals.exit, length, &mut frames)?;
        // The file ended there. If it has grown since, what follows is not the start of a page.
        if let Some(short) = frames.iter().position(|it| it.length() < PAGE) {
            frames.truncate(short + 1);
            break;
        }
    }
    ARRIVALS.set(Some(arrivals));
    Ok(frames)
}

/// A [`glockworks_fuse::reader::FrameFinder`].
pub fn frames_in(request: &PipeReader, length: usize) -> io::Result<Vec<Box<dyn Frame>>> {
    let (arrivals, mut frames) = (ARRIVALS.take().map_or_else(LongPipe::new, Ok)?, Vec::new());
    shelve_all(&arrivals.exit, tee(request, &arrivals.entrance, length, AT_ONCE)?, &mut frames)?;
    ARRIVALS.set(Some(arrivals));
    Ok(frames)
}

fn shelve_all(
    from: &PipeReader,
    mut left: usize,
    frames: &mut Vec<Box<dyn Frame>>,
) -> io::Result<()> {
    while left > 0 {
        let (shelf, bytes) = lock(&SHELVES).shelve(from, left)?;
        left -= bytes.len();
        for start in bytes.clone().step_by(PAGE) {
            let (shelf, bytes) = (Arc::clone(&shelf), start..bytes.end.min(start + PAGE));
            frames.push(Box::new(ShelvedPage { shelf, bytes }));
        }
    }
    Ok(())
}

impl Shelves {
    /// Moves as many of the pages as one shelf has room for, and says where they are.
    fn shelve(&mut self, from: &PipeReader, most: usize) -> io::Result<(Arc<Shelf>, Range<usize>)> {
        // Made now, so that reading a frame does not fail for want of descriptors.
        if self.window.is_none() {
            self.window = Some(Window::new()?);
        }
        let newest = self.newest.upgrade();
        let (shelf, length) = match newest.as_ref().map_or(Ok(0), |it| it.take(from, most))? {
            length @ 1.. if let Some(shelf) = newest => (shelf, length),
            _ => {
                let (pages, entrance) = pipe()?;
                let length = splice(from, None, &entrance, None, most, AT_ONCE)?;
                let shelf = Arc::new(Shelf { pages, entrance: Some(entrance).into() });
                (self.newest, self.newest_bytes) = (Arc::downgrade(&shelf), 0);
                (shelf, length)
            }
        };
        self.newest_bytes += length;
        Ok((shelf, self.newest_bytes - length..self.newest_bytes))
    }
}

impl Shelf {
    /// Returns how many bytes it has taken, which is none if it is full.
    fn take(&self, from: &PipeReader, most: usize) -> io::Result<usize> {
        let mut entrance = lock(&self.entrance);
        match entrance.as_ref().map(|to| splice(from, None, to, None, most, AT_ONCE)) {
            None | Some(Err(Errno::EAGAIN)) => {
                *entrance = None;
                Ok(0)
            }
            Some(moved) => Ok(moved?),
        }
    }
}

impl Frame for ShelvedPage {
    fn length(&self) -> usize {
        self.bytes.len()
    }

    fn contents<'a>(&self, view: &'a mut View) -> io::Result<&'a [u8]> {
        let (shelf, Range { start, end }) = (Arc::as_ptr(&self.shelf).addr(), self.bytes.clone());
        let (viewed, first) = view.origin;
        if viewed != shelf || start < first || end > first + view.bytes.len() {
            let mut shelves = lock(&SHELVES);
            // After a failure it may not be empty, so it is not put back.
            let window = shelves.window.take().map_or_else(Window::new, Ok)?;
            view.origin = (shelf, start);
            view.bytes.clear();
            view.bytes.reserve(view.run * PAGE);
            window.show(&self.shelf, start..start + view.run * PAGE, &mut view.bytes)?;
            shelves.window = Some(window);
        }
        Ok(view.bytes.get(start - view.origin.1..end - view.origin.1).ok_or(Errno::EIO)?)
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
            assert_eq!(frame.contents(&mut View::for_pages(&(0..1))).unwrap()[..2], [page, 0xff]);
        }
        let view = &mut View::for_pages(&(0..7));
        for page in (0..41).chain((0..41).rev()) {
            let bytes = frames[page].contents(view).unwrap();
            assert_eq!((usize::from(bytes[0]), bytes.len()), (page, frames[page].length()));
        }
    }
}
