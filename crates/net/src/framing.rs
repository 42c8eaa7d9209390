//! Turns a byte stream into a [`Connection`]. A frame is a 32-bit length and that many bytes.

use std::cell::{Cell, RefCell};
use std::io;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes, BytesMut};
use glockworks_runtime::Tasks;
use tokio::io::{AsyncReadExt, AsyncWrite};

use crate::{
    Connection, FrameSink, FrameSource, MAX_FRAME_BYTES, NetError, Outbox, Receiver, Sender, Stream,
};

const LENGTH_BYTES: usize = 4;
const READ_BYTES: usize = 4096;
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
        receiver: Receiver::new(Source { link, buffer: BytesMut::new() }),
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
            self.0.close(NetError::OversizedFrame(length));
        } else if self.queued_bytes() > BACKLOG_LIMIT_BYTES {
            self.0.close(NetError::Backlogged);
        }
    }

    fn queued_bytes(&self) -> usize {
        self.0.outbox.queued_bytes()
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
    buffer: BytesMut,
}

impl FrameSource for Source {
    fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes, NetError>> {
        while !self.link.is_closed() {
            let length = self.buffer.first_chunk().map(|bytes| u32::from_be_bytes(*bytes) as usize);
            match length {
                Some(length) if length > MAX_FRAME_BYTES => {
                    self.link.close(NetError::OversizedFrame(length));
                }
                Some(length) if self.buffer.len() >= LENGTH_BYTES + length => {
                    self.buffer.advance(LENGTH_BYTES);
                    return Poll::Ready(Ok(self.buffer.split_to(length).freeze()));
                }
                _ => ready!(self.poll_fill(context, length.unwrap_or(0))),
            }
        }
        Poll::Ready(Err(self.link.cause_of_close.take().unwrap_or(NetError::Closed)))
    }
}

impl Source {
    /// Reads some more, or closes the link.
    fn poll_fill(&mut self, context: &mut Context<'_>, frame_bytes: usize) -> Poll<()> {
        let missing = (LENGTH_BYTES + frame_bytes).saturating_sub(self.buffer.len());
        self.buffer.reserve(missing.max(READ_BYTES));
        let read =
            |mut stream: Pin<&mut Stream>| pin!(stream.read_buf(&mut self.buffer)).poll(context);
        match self.link.poll_stream(read) {
            Poll::Pending => {
                self.link.reader.set(Some(context.waker().clone()));
                return Poll::Pending;
            }
            Poll::Ready(Ok(0)) => self.link.close(NetError::Closed),
            Poll::Ready(Ok(_)) => {}
            Poll::Ready(Err(error)) => self.link.close(match error.kind() {
                io::ErrorKind::UnexpectedEof => NetError::Closed,
                io::ErrorKind::InvalidData => NetError::Tls(error),
                _ => NetError::Broken(error),
            }),
        }
        Poll::Ready(())
    }
}
