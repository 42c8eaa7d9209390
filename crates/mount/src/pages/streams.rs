//! Reading far ahead of programs that stream a file.
//!
//! The kernel's own window is the same for a page fault as for a stream, so it must stay small, and
//! it keeps only two reads in flight. The pages fetched here count as part of the upper cache: a
//! recall drops them.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::Shared;
use glockworks_fs::interface::{InodeId, PAGE_BYTES};
use glockworks_runtime::{Instant, now};
use tokio::sync::oneshot;

/// Aligned transfers of this size are the cheapest for the disk.
const CHUNK_PAGES: u64 = 256;
const MOST_CHUNKS_AHEAD: u64 = 16;
/// A shorter run of sequential reads is no stream.
const SHORTEST_RUN: u64 = 96;
const MOST_STREAMS: usize = 32;
const IDLE_LIFE: Duration = Duration::from_secs(1);

/// Fails if the chunk could not be had.
pub type Fetch = Shared<oneshot::Receiver<Bytes>>;

pub struct Streams {
    streams: Vec<Stream>,
    budget_chunks: u64,
}

struct Stream {
    inode: InodeId,
    run: Range<u64>,
    /// Consecutive, from the one that holds the start of the last read.
    chunks: VecDeque<(u64, Fetch)>,
    last_busy: Instant,
}

pub enum Found {
    /// A read can straddle two chunks.
    Data([Bytes; 2]),
    Coming(Fetch),
    Nothing,
}

impl Streams {
    pub fn new(budget_bytes: u64) -> Self {
        Self { streams: Vec::new(), budget_chunks: budget_bytes / (CHUNK_PAGES * PAGE_BYTES) }
    }

    /// Notes a read, and returns the pages to fetch, each with the place for its data.
    pub fn advance(
        &mut self,
        inode: InodeId,
        read: &Range<u64>,
        file_bytes: u64,
    ) -> Vec<(Range<u64>, oneshot::Sender<Bytes>)> {
        let file_pages = file_bytes / PAGE_BYTES;
        if file_pages < CHUNK_PAGES {
            return Vec::new();
        }
        let held: usize = self.streams.iter().map(|stream| stream.chunks.len()).sum();
        let room = self.budget_chunks.saturating_sub(held as u64);
        let continues =
            |stream: &&mut Stream| stream.inode == inode && stream.run.end == read.start;
        let Some(stream) = self.streams.iter_mut().find(continues) else {
            self.begin(inode, read.clone());
            return Vec::new();
        };
        (stream.run.end, stream.last_busy) = (read.end, now());
        let current = read.start / CHUNK_PAGES;
        stream.chunks.retain(|(chunk, _)| *chunk >= current);
        let run = stream.run.end - stream.run.start;
        if run < SHORTEST_RUN {
            return Vec::new();
        }

        let first = stream.chunks.back().map_or(current, |(last, _)| *last) + 1;
        let ahead = (2 * run).div_ceil(CHUNK_PAGES).min(MOST_CHUNKS_AHEAD);
        let end = (current + 1 + ahead).min(first + room).min(file_pages.div_ceil(CHUNK_PAGES));
        let plan = |chunk| {
            let (place, fetch) = oneshot::channel();
            stream.chunks.push_back((chunk, fetch.shared()));
            (chunk * CHUNK_PAGES..file_pages.min((chunk + 1) * CHUNK_PAGES), place)
        };
        (first..end).map(plan).collect()
    }

    /// Finds whole pages only, since the end of the file can move without a recall.
    pub fn find(&self, inode: InodeId, read: &Range<u64>) -> Found {
        let border = (read.start / CHUNK_PAGES + 1) * CHUNK_PAGES;
        let mut parts = [Bytes::new(), Bytes::new()];
        for (part, pages) in
            parts.iter_mut().zip([read.start..border.min(read.end), border..read.end])
        {
            if pages.is_empty() {
                break;
            }
            let streams = self.streams.iter().filter(|stream| stream.inode == inode);
            let mut chunks = streams.flat_map(|stream| &stream.chunks);
            let Some((chunk, fetch)) =
                chunks.find(|(chunk, _)| *chunk == pages.start / CHUNK_PAGES)
            else {
                return Found::Nothing;
            };
            let byte = |page: u64| ((page - chunk * CHUNK_PAGES) * PAGE_BYTES) as usize;
            match fetch.clone().now_or_never() {
                None => return Found::Coming(fetch.clone()),
                Some(Ok(data)) if data.len() >= byte(pages.end) => {
                    *part = data.slice(byte(pages.start)..byte(pages.end));
                }
                Some(_) => return Found::Nothing,
            }
        }
        Found::Data(parts)
    }

    pub fn has(&self, inode: InodeId) -> bool {
        self.streams.iter().any(|stream| stream.inode == inode)
    }

    pub fn drop_file(&mut self, inode: InodeId) {
        self.streams.retain(|stream| stream.inode != inode);
    }

    pub fn drop_all(&mut self) {
        self.streams.clear();
    }

    /// A stream that is waiting for a slow disk is not idle. Its chunks would only be fetched again.
    pub fn drop_idle(&mut self) {
        for stream in &mut self.streams {
            if stream.chunks.iter().any(|(_, fetch)| fetch.clone().now_or_never().is_none()) {
                stream.last_busy = now();
            }
        }
        self.streams.retain(|stream| stream.last_busy.elapsed() < IDLE_LIFE);
    }

    /// Random reads push each other out, but not the streams that have proved themselves.
    fn begin(&mut self, inode: InodeId, run: Range<u64>) {
        let stream = Stream { inode, run, chunks: VecDeque::new(), last_busy: now() };
        if self.streams.len() < MOST_STREAMS {
            self.streams.push(stream);
        } else if let Some(weakest) =
            self.streams.iter_mut().min_by_key(|old| (!old.chunks.is_empty(), old.last_busy))
        {
            *weakest = stream;
        }
    }
}
