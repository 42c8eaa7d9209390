//! A queue of outgoing bytes that never blocks its producers and empties in as few writes as it can.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes};
use glockworks_runtime::wake_last;
use smallvec::SmallVec;
use tokio::io::AsyncWrite;

/// Copying a payload this short is cheaper than giving it a slice of its own.
const COPY_LIMIT_BYTES: usize = 1024;
/// TLS encrypts all that one write is given into memory of its own; keep that within the cache.
const WRITE_LIMIT_BYTES: usize = 256 << 10;
/// One burst must not leave each of a hundred connections holding megabytes.
const SPARE_CAPACITY_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Outbox {
    queue: RefCell<Queue>,
    /// The stream has taken these, and may still hold them.
    unflushed_bytes: Cell<usize>,
    finished: Cell<bool>,
    writer: Cell<Option<Waker>>,
}

#[derive(Default)]
struct Queue {
    inline: Vec<u8>,
    /// How much of `inline` has been written.
    start: usize,
    /// Each goes after that many bytes of `inline`.
    payloads: VecDeque<(usize, Bytes)>,
    payload_bytes: usize,
}

impl Outbox {
    /// Queues whatever `encode` appends.
    pub fn append(&self, encode: impl FnOnce(&mut Vec<u8>)) {
        encode(&mut self.queue.borrow_mut().inline);
        self.wake_writer();
    }

    /// Queues `payload` without copying it.
    pub fn push(&self, payload: Bytes) {
        if payload.len() <= COPY_LIMIT_BYTES {
            return self.append(|inline| inline.extend_from_slice(&payload));
        }
        let queue = &mut *self.queue.borrow_mut();
        queue.payload_bytes += payload.len();
        queue.payloads.push_back((queue.inline.len(), payload));
        self.wake_writer();
    }

    pub fn queued_bytes(&self) -> usize {
        self.queue.borrow().len() + self.unflushed_bytes.get()
    }

    /// Makes [`Self::write_to`] end the stream once the queue is empty.
    pub fn finish(&self) {
        self.finished.set(true);
        self.wake_writer();
    }

    fn wake_writer(&self) {
        if let Some(writer) = self.writer.take() {
            wake_last(writer);
        }
    }

    /// Writes until finished or broken, calling `on_progress` whenever the queue has shrunk.
    /// Cancel-safe: the next call on the same stream, by any outbox, first flushes what this left.
    pub fn write_to(
        &self,
        mut stream: impl AsyncWrite + Unpin,
        on_progress: impl Fn(),
    ) -> impl Future<Output = io::Result<()>> {
        let mut is_flushed = false;
        poll_fn(move |context| {
            let mut stream = Pin::new(&mut stream);
            loop {
                if !is_flushed {
                    ready!(stream.as_mut().poll_flush(context))?;
                    is_flushed = true;
                    self.unflushed_bytes.set(0);
                    on_progress();
                }
                if self.finished.get() && self.queued_bytes() == 0 {
                    return stream.poll_shutdown(context);
                }
                ready!(self.poll_more(context));
                let written = ready!(self.queue.borrow_mut().poll_write(stream.as_mut(), context))?;
                self.unflushed_bytes.set(written);
                is_flushed = false;
                // Otherwise all that is queued goes as one lump, while requests for more lie unread.
                if written >= WRITE_LIMIT_BYTES {
                    wake_last(context.waker().clone());
                    return Poll::Pending;
                }
            }
        })
    }

    /// For whoever empties the queue with [`Self::take_unwritten`], in place of a writer.
    pub async fn has_more(&self) {
        poll_fn(|context| self.poll_more(context)).await;
    }

    /// Empties the queue of all that no stream has taken.
    pub fn take_unwritten(&self) -> Vec<Bytes> {
        let Queue { inline, mut start, payloads, .. } = self.queue.take();
        let (inline, mut pieces) = (Bytes::from(inline), Vec::new());
        for (position, payload) in payloads {
            pieces.extend([inline.slice(start..position), payload]);
            start = position;
        }
        pieces.push(inline.slice(start..));
        pieces
    }

    fn poll_more(&self, context: &mut Context<'_>) -> Poll<()> {
        if self.queue.borrow().len() > 0 {
            return Poll::Ready(());
        }
        self.writer.set(Some(context.waker().clone()));
        Poll::Pending
    }
}

impl Queue {
    fn len(&self) -> usize {
        self.inline.len() - self.start + self.payload_bytes
    }

    fn poll_write(
        &mut self,
        stream: Pin<&mut impl AsyncWrite>,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<usize>> {
        let written = ready!(if self.payloads.is_empty() {
            let unwritten = &self.inline[self.start..];
            stream.poll_write(context, &unwritten[..unwritten.len().min(WRITE_LIMIT_BYTES)])
        } else {
            stream.poll_write_vectored(context, &self.one_write())
        })?;
        self.advance(written);
        Poll::Ready(if written == 0 { Err(io::ErrorKind::WriteZero.into()) } else { Ok(written) })
    }

    fn one_write(&self) -> SmallVec<[IoSlice<'_>; 16]> {
        let (mut slices, mut start, mut total) = (SmallVec::new(), self.start, 0);
        let payloads = self.payloads.iter().map(|(position, payload)| (*position, &payload[..]));
        for (position, payload) in payloads.chain([(self.inline.len(), &[][..])]) {
            for piece in [&self.inline[start..position], payload] {
                // A piece is not cut for the sake of the few bytes before it.
                let piece = &piece[..piece.len().min(WRITE_LIMIT_BYTES)];
                slices.extend((!piece.is_empty()).then(|| IoSlice::new(piece)));
                total += piece.len();
                if total >= WRITE_LIMIT_BYTES {
                    return slices;
                }
            }
            start = position;
        }
        slices
    }

    fn advance(&mut self, mut bytes: usize) {
        while let Some((position, payload)) = self.payloads.front_mut()
            && bytes > *position - self.start
        {
            bytes -= *position - self.start;
            self.start = *position;
            let part = bytes.min(payload.len());
            payload.advance(part);
            (bytes, self.payload_bytes) = (bytes - part, self.payload_bytes - part);
            self.payloads.pop_front_if(|(_, payload)| payload.is_empty());
        }
        self.start += bytes;
        // Moving no more than has been written keeps the cost of a long queue linear.
        if self.start >= self.inline.len() - self.start {
            self.inline.drain(..self.start);
            self.payloads.iter_mut().for_each(|(position, _)| *position -= self.start);
            self.start = 0;
            if self.inline.is_empty() {
                self.inline.shrink_to(SPARE_CAPACITY_BYTES);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use glockworks_runtime::random;
    use tokio::io::{AsyncReadExt, BufWriter};

    use super::*;

    #[test]
    fn bytes_keep_their_order_through_short_writes_and_changes_of_outbox() {
        let below = |limit: usize| random() as usize % limit;
        let (near, mut far) = tokio::io::duplex(100_000);
        let (mut near, mut outbox) = (BufWriter::new(near), Outbox::default());
        let (mut sent, mut received) = (Vec::<u8>::new(), Vec::new());
        for step in 0..3_000 {
            let length = below(1 << below(20));
            let bytes = Vec::from_iter((0..length).map(|index| (index % 251 + step) as u8));
            match below(7) {
                0 => {
                    sent.extend(&bytes);
                    outbox.append(|inline| inline.extend(bytes));
                }
                1 => {
                    sent.extend(&bytes);
                    outbox.push(bytes.into());
                }
                2 => {
                    let pieces = std::mem::take(&mut outbox).take_unwritten();
                    pieces.into_iter().for_each(|piece| outbox.push(piece));
                }
                3 | 4 => assert!(outbox.write_to(&mut near, || ()).now_or_never().is_none()),
                _ => drop((&mut far).take(length as u64).read_to_end(&mut received).now_or_never()),
            }
        }
        outbox.finish();
        let rest =
            futures::future::try_join(outbox.write_to(near, || ()), far.read_to_end(&mut received));
        futures::executor::block_on(rest).unwrap();
        assert!(sent == received);
        assert_eq!(outbox.queued_bytes(), 0);
    }
}
