//! Stores that land during a cover, in pages that the supervisor has kept and dropped.
//!
//! A page may have been pinned, so its frame is retained as the daemon would retain it. No page is filled
//! and nothing changes the file meanwhile. So a frame that differs at the end is its page's latest
//! contents, and is kept as one more write-back.

use std::collections::BTreeMap;

use bytes::Bytes;
use glockworks_fs::interface::PAGE_BYTES;
use glockworks_fuse::abi::{InHeader, TransferIn};
use glockworks_fuse::request::Request;
use glockworks_machine::{Frame, View};
use zerocopy::IntoBytes;

/// Each takes twice its size in memory, and every 16 take a descriptor.
const MOST_PAGES: usize = 4096;

/// By node and offset.
#[derive(Default)]
pub struct MaybePinned(BTreeMap<(u64, u64), Page>);

struct Page {
    head: (InHeader, TransferIn),
    written: Bytes,
    frame: Box<dyn Frame>,
}

impl MaybePinned {
    pub fn retain(&mut self, mut write_back: Request) {
        let Ok(whole) = write_back.take::<TransferIn>() else { return };
        let offsets = (whole.offset..).step_by(PAGE_BYTES as usize);
        let pages = write_back.body.chunks(PAGE_BYTES as usize).zip(write_back.frames.take());
        for (offset, (written, frame)) in offsets.zip(pages).take(MOST_PAGES - self.0.len()) {
            let write = TransferIn { offset, length: written.len() as u32, ..whole };
            let (head, written) = ((write_back.header, write), write_back.body.slice_ref(written));
            self.0.insert((write_back.header.node, offset), Page { head, written, frame });
        }
    }

    /// A write-back of each page that has changed since its last.
    pub fn late_write_backs(self) -> Vec<Vec<u8>> {
        let view = &mut View::for_pages(&(0..self.0.len() as u64));
        let write_back = |Page { head: (header, write), written, frame }: &Page| {
            let contents = frame.contents(view).ok().filter(|contents| contents != written)?;
            Some([header.as_bytes(), write.as_bytes(), contents].concat())
        };
        self.0.values().filter_map(write_back).collect()
    }
}
