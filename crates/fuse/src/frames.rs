//! The kernel's own pages, as a write-back brings them.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

/// The memory of one of the kernel's pages. It outlives the page's stay in the cache.
pub trait Frame: Send {
    /// How much of it lay within the file when it was found. No more can be seen.
    fn length(&self) -> usize;

    /// What it has held at some moment since `view` was made. This never blocks.
    fn contents<'a>(&self, view: &'a mut View) -> io::Result<&'a [u8]>;
}

/// A copy of some frames that lie together, which spares each a read. It must not outlive a poll.
#[derive(Default)]
pub struct View {
    /// How many frames are likely to be asked for in a row.
    pub run: usize,
    /// Where `bytes` came from, in the machine's own terms.
    pub origin: (usize, usize),
    pub bytes: Vec<u8>,
}

impl View {
    pub fn for_pages(pages: &Range<u64>) -> Self {
        Self { run: pages.end.saturating_sub(pages.start).clamp(1, 16) as usize, ..Self::default() }
    }
}

type Shared = Arc<Mutex<Vec<Box<dyn Frame>>>>;

/// Those of a request's pages, in order. All copies of the request share them.
#[derive(Clone, Default)]
pub struct Frames(Option<Shared>);

impl Frames {
    pub fn new(frames: Vec<Box<dyn Frame>>) -> Self {
        Self(Some(Arc::new(frames.into())))
    }

    /// Whether they were looked for, and none could be had, as for lack of descriptors.
    pub fn were_refused(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.lock().is_ok_and(|frames| frames.is_empty()))
    }

    pub fn take(&self) -> Vec<Box<dyn Frame>> {
        let frames = self.0.as_ref().and_then(|it| it.lock().ok());
        frames.map(|mut it| std::mem::take(&mut *it)).unwrap_or_default()
    }
}
