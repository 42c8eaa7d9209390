//! Turns a byte stream into a [`Connection`]. A frame is a 32-bit length and that many bytes.

use std::cell::{Cell, RefCell};
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};

use glockworks_runtime::{Reading, Tasks};
use tokio::io::{AsyncBufRead, AsyncWrite};

use crate::{
    Connection, FrameSink, FrameSource, MAX_FRAME_BYTES, NetError, Outbox, Receiver, Sender, Stream,
};

const LENGTH_BYTES: usize = 4;
/// Far above any honest burst, such as a node reporting all its locks to a new master.
const BACKLOG_LIMIT_BYTES: usize = 256 << 20;

pub fn frame(stream: Stream, peer: SocketAddr) -> Connection {
    let link = Rc::new(Link {
        peer,
        stream: RefCell::new(Some(stream)),
        outbox: Outbox::default(),
        cause_of_close: Cell::new(None),
        reader: Cell::new(None),
        writer: Tasks::default(),
    });
    // The task keeps the link alive until what was queued has left.
    link.writer.spawn({
        let link = Rc::clone(&link);
        async move {
            // After a failed write the reader still gets what had arrived, and then its own error.
            if link.outbox.write_to(&*link, || ()).await.is_err() {
                link.writer.stop();
            }
        }
    });
    Connection {
        sender: Sender::new(Sink(Rc::clone(&link))),
        receiver: Receiver::new(Source { link, partial: Vec::new() }),
        peer,
    }
}

struct Link {
    peer: SocketAddr,
    /// Taken on closing, so that the socket goes at once whoever still holds a half.
    stream: RefCell<Option<Stream>>,
    outbox: Outbox,
    cause_of_close: Cell<Option<NetError>>,
    reader: Cell<Option<Waker>>,
    writer: Tasks,
}

impl Link {
    fn is_closed(&self) -> bool {
        self.stream.borrow().is_none()
    }

    fn close(&self, cause: NetError) {
        if self.stream.take().is_none() {
            return;
        }
        if !matches!(cause, NetError::Closed | NetError::Broken(_)) {
            tracing::warn!(peer = %self.peer, error = %cause, "closing a connection");
        }
        self.cause_of_close.set(Some(cause));
        self.writer.stop();
        if let Some(reader) = self.reader.take() {
            reader.wake();
        }
    }

    fn poll_stream<T>(
        &self,
        poll: impl FnOnce(Pin<&mut Stream>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        match self.stream.borrow_mut().as_mut() {
            Some(stream) => poll(Pin::new(stream)),
            None => Poll::Ready(Err(io::ErrorKind::NotConnected.into())),
        }
    }
}

impl AsyncWrite for &Link {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_stream(|stream| stream.poll_write(context, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_stream(|stream| stream.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_stream(|stream| stream.poll_shutdown(context))
    }
}

struct Sink(Rc<Link>);

impl FrameSink for Sink {
    fn send(&self, encode: &mut dyn FnMut(&mut Vec<u8>)) {
        if self.0.is_closed() {
            return;
        }
        let mut length = 0;
        self.0.outbox.append(|buffer| {
            let start = buffer.len();
            buffer.extend_from_slice(&[0; LENGTH_BYTES]);
            encode(buffer);
            length = buffer.len() - start - LENGTH_BYTES;
            buffer[start..][..LENGTH_BYTES].copy_from_slice(&(length as u32).to_be_bytes());
        });
        if length > MAX_FRAME_BYTES {
            self.0.close(NetError::Unsendable(length));
        } else if self.queued_bytes() > BACKLOG_LIMIT_BYTES {
            self.0.close(NetError::Backlogged);
        }
    }

    fn queued_bytes(&self) -> usize {
        self.0.outbox.queued_bytes()
    }

    fn is_to_a_node(&self) -> bool {
        self.0.stream.borrow().as_ref().is_none_or(|stream| stream.is_with_a_node())
    }

    fn reading(&self) -> Option<Reading> {
        self.0.stream.borrow_mut().as_mut()?.socket().meter().read()
    }

    fn close(&self) {
        self.0.close(NetError::Closed);
    }
}

impl Drop for Sink {
    fn drop(&mut self) {
        self.0.outbox.finish();
    }
}

struct Source {
    link: Rc<Link>,
    /// The start of a frame that did not come in one piece. Most do, and are decoded where they lie.
    partial: Vec<u8>,
}

impl FrameSource for Source {
    fn poll_frame(
        &mut self,
        context: &mut Context<'_>,
        decode: &mut dyn FnMut(&[u8]),
    ) -> Poll<Result<(), NetError>> {
        let polled = match self.link.stream.borrow_mut().as_mut() {
            Some(stream) => poll_frame(Pin::new(stream), &mut self.partial, context, decode),
            None => Poll::Ready(Err(NetError::Closed)),
        };
        if polled.is_pending() {
            self.link.reader.set(Some(context.waker().clone()));
        }
        polled.map_err(|cause| {
            self.link.close(cause);
            self.link.cause_of_close.take().unwrap_or(NetError::Closed)
        })
    }
}

fn poll_frame(
    mut stream: Pin<&mut Stream>,
    partial: &mut Vec<u8>,
    context: &mut Context<'_>,
    decode: &mut dyn FnMut(&[u8]),
) -> Poll<Result<(), NetError>> {
    loop {
        let piece = ready!(stream.as_mut().poll_fill_buf(context)).map_err(explain)?;
        if piece.is_empty() {
            return Poll::Ready(Err(NetError::Closed));
        }
        if partial.is_empty()
            && let Some(whole) = piece.get(..bytes_needed(piece)?)
        {
            decode(&whole[LENGTH_BYTES..]);
            let taken = whole.len();
            stream.consume(taken);
            return Poll::Ready(Ok(()));
        }
        let missing = bytes_needed(partial)? - partial.len();
        let taken = missing.min(piece.len());
        partial.reserve_exact(missing);
        partial.extend_from_slice(&piece[..taken]);
        stream.as_mut().consume(taken);
        if partial.len() == bytes_needed(partial)? {
            decode(&std::mem::take(partial)[LENGTH_BYTES..]);
            return Poll::Ready(Ok(()));
        }
    }
}

/// The size of the frame that starts so, or of its length if that is not all there.
fn bytes_needed(start: &[u8]) -> Result<usize, NetError> {
    match start.first_chunk().map_or(0, |length| u32::from_be_bytes(*length) as usize) {
        length if length > MAX_FRAME_BYTES => Err(NetError::OversizedFrame(length)),
        length => Ok(LENGTH_BYTES + length),
    }
}

fn explain(error: io::Error) -> NetError {
    match error.kind() {
        io::ErrorKind::UnexpectedEof => NetError::Closed,
        io::ErrorKind::InvalidData => NetError::Tls(error),
        _ => NetError::Broken(error),
    }
}
