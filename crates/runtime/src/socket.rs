//! A connected stream socket on the machine's event loop.

use std::io::{self, IoSlice};
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustix::net::{self, RecvFlags, SendFlags, Shutdown};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::Source;

/// The kernel takes no more in one call.
const MOST_SLICES: usize = 1024;

/// It belongs to the loop that polled it last, so it can move between threads.
pub struct Socket(Source<OwnedFd>);

impl Socket {
    pub fn new(socket: impl Into<OwnedFd>) -> io::Result<Self> {
        let socket = socket.into();
        rustix::io::ioctl_fionbio(&socket, true)?;
        Ok(Self(Source::new(socket)))
    }
}

impl AsyncRead for Socket {
    #[expect(unsafe_code, reason = "zeroing each buffer first would touch all of its memory")]
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // SAFETY: `recv` only ever initialises the room.
        let room = unsafe { buffer.unfilled_mut() };
        let receive = |socket: &OwnedFd| Ok(net::recv(socket, &mut *room, RecvFlags::empty())?.1);
        let length = ready!(self.0.poll_read(context, receive))?;
        if (1..room.len()).contains(&length) {
            self.0.note_short_read();
        }
        // SAFETY: the kernel has just filled that many bytes.
        unsafe { buffer.assume_init(length) };
        buffer.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let send = |socket: &OwnedFd| Ok(net::send(socket, bytes, SendFlags::NOSIGNAL)?);
        self.0.poll_write(context, send)
    }

    /// `writev` would go through the file layer first, which is more code to bring into the cache.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if let [only] = slices {
            return self.poll_write(context, only);
        }
        let slices = &slices[..slices.len().min(MOST_SLICES)];
        let send = |socket: &OwnedFd| {
            Ok(net::sendmsg(socket, slices, &mut Default::default(), SendFlags::NOSIGNAL)?)
        };
        self.0.poll_write(context, send)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(net::shutdown(self.0.get_ref(), Shutdown::Write)?))
    }
}
