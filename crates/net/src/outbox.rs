//! A queue of outgoing bytes that never blocks its producers and empties in as few writes as it can.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::mem;
use std::task::{Poll, Waker};

use bytes::Bytes;
use glockworks_runtime::wake_last;
use smallvec::SmallVec;
use tokio::io::{AsyncWrite, AsyncWriteExt};

/// Copying a payload this short is cheaper than giving it a slice of its own.
const COPY_LIMIT_BYTES: usize = 1024;
/// TLS encrypts all that one write is given into memory of its own; keep that within the cache.
const WRITE_LIMIT_BYTES: usize = 256 << 10;
/// One burst must not leave each of a hundred connections holding megabytes.
const SPARE_CAPACITY_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Outbox {
    batch: RefCell<Batch>,
    queued_bytes: Cell<usize>,
    finished: Cell<bool>,
    writer: Cell<Option<Waker>>,
}

#[derive(Default)]
struct Batch {
    inline: Vec<u8>,
    /// Each goes after that many bytes of `inline`.
    payloads: Vec<(usize, Bytes)>,
}

impl Outbox {
    /// Queues whatever `encode` appends.
    pub fn append(&self, encode: impl FnOnce(&mut Vec<u8>)) {
        let inline = &mut self.batch.borrow_mut().inline;
        let before = inline.len();
        encode(inline);
        self.grew(inline.len() - before);
    }

    /// Queues `payload` without copying it.
    pub fn push(&self, payload: Bytes) {
        if payload.len() <= COPY_LIMIT_BYTES {
            return self.append(|inline| inline.extend_from_slice(&payload));
        }
        self.grew(payload.len());
        let mut batch = self.batch.borrow_mut();
        let position = batch.inline.len();
        batch.payloads.push((position, payload));
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes.get()
    }

    /// Makes [`Self::write_to`] end the stream once the queue is empty.
    pub fn finish(&self) {
        self.finished.set(true);
        self.grew(0);
    }

    fn grew(&self, bytes: usize) {
        self.queued_bytes.set(self.queued_bytes.get() + bytes);
        if let Some(writer) = self.writer.take() {
            wake_last(writer);
        }
    }

    /// Writes until finished or broken, calling `on_progress` whenever the queue has shrunk.
    pub async fn write_to(
        &self,
        mut stream: impl AsyncWrite + Unpin,
        on_progress: impl Fn(),
    ) -> io::Result<()> {
        let mut batch = Batch::default();
        while self.has_more().await {
            mem::swap(&mut batch, &mut self.batch.borrow_mut());
            let mut slices = batch.slices();
            let mut unsent = &mut slices[..];
            while !unsent.is_empty() {
                let written = stream.write_vectored(&unsent[..one_write(unsent)]).await?;
                if written == 0 {
                    return Err(io::ErrorKind::WriteZero.into());
                }
                stream.flush().await?;
                IoSlice::advance_slices(&mut unsent, written);
                self.queued_bytes.set(self.queued_bytes.get() - written);
                on_progress();
            }
            drop(slices);
            batch.payloads.clear();
            batch.inline.clear();
            batch.inline.shrink_to(SPARE_CAPACITY_BYTES);
        }
        stream.shutdown().await
    }

    async fn has_more(&self) -> bool {
        poll_fn(|context| {
            if self.queued_bytes.get() > 0 || self.finished.get() {
                return Poll::Ready(self.queued_bytes.get() > 0);
            }
            self.writer.set(Some(context.waker().clone()));
            Poll::Pending
        })
        .await
    }
}

impl Batch {
    fn slices(&self) -> SmallVec<[IoSlice<'_>; 16]> {
        let mut slices = SmallVec::new();
        let mut start = 0;
        for (position, payload) in &self.payloads {
            slices
                .extend(self.inline[start..*position].chunks(WRITE_LIMIT_BYTES).map(IoSlice::new));
            slices.extend(payload.chunks(WRITE_LIMIT_BYTES).map(IoSlice::new));
            start = *position;
        }
        slices.extend(self.inline[start..].chunks(WRITE_LIMIT_BYTES).map(IoSlice::new));
        slices
    }
}

/// How many of `slices` to hand to the next write.
fn one_write(slices: &[IoSlice<'_>]) -> usize {
    let mut total = 0;
    let last = slices.iter().position(|slice| {
        total += slice.len();
        total >= WRITE_LIMIT_BYTES
    });
    last.map_or(slices.len(), |last| last + 1)
}
