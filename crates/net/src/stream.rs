//! A connected byte stream, with or without TLS.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::BufMut;
use glockworks_runtime::Socket;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncReadExt, AsyncWrite, BufReader, ReadBuf};

/// More than TLS can have taken from the socket while it still has nothing to hand on.
const PARTIAL_RECORD_BYTES: usize = 32 << 10;
/// The most that may gather in the kernel before a reader is woken.
const LUMP_BYTES: usize = 512 << 10;
/// Less than this comes in a segment or two anyway.
const SMALLEST_LUMP_BYTES: usize = 128 << 10;

pub trait Duplex: AsyncBufRead + AsyncWrite + Unpin + Send {
    fn socket(&mut self) -> &mut Socket;

    /// Whether the peer has only a node's certificate.
    fn is_with_a_node(&self) -> bool {
        false
    }

    fn can_be_revoked(&self) -> bool {
        false
    }
}

/// Reads are buffered. Writes need a flush.
pub type Stream = Box<dyn Duplex>;

impl Duplex for BufReader<Socket> {
    fn socket(&mut self) -> &mut Socket {
        self.get_mut()
    }
}

/// A reference to this reads and writes, so one reader and one writer can share a stream.
pub struct SharedStream<'a>(RefCell<&'a mut dyn Duplex>);

impl<'a> SharedStream<'a> {
    pub fn new(stream: &'a mut Stream) -> Self {
        Self(RefCell::new(&mut **stream))
    }

    /// Fills `room` with bytes that the peer sends without waiting for anything. Each wake of a
    /// reader costs the sender as much as 64 KiB of cipher, so long payloads come in lumps. If this
    /// fails or is dropped, the stream is of no further use.
    pub async fn read_payload(
        mut self: &Self,
        room: &mut impl BufMut,
        on_progress: impl Fn(),
    ) -> io::Result<()> {
        while room.has_remaining_mut() {
            let to_come = room.remaining_mut().saturating_sub(PARTIAL_RECORD_BYTES);
            let lump = if to_come < SMALLEST_LUMP_BYTES { 1 } else { to_come.min(LUMP_BYTES) };
            self.0.borrow_mut().socket().wake_reader_at(lump);
            if self.read_buf(room).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            on_progress();
        }
        self.0.borrow_mut().socket().wake_reader_at(1);
        Ok(())
    }
}

impl AsyncRead for &SharedStream<'_> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut **self.0.borrow_mut()).poll_read(context, buffer)
    }
}

impl AsyncWrite for &SharedStream<'_> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut **self.0.borrow_mut()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut **self.0.borrow_mut()).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut **self.0.borrow_mut()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut **self.0.borrow_mut()).poll_shutdown(context)
    }
}
