//! A socket that follows its connection from one event loop to another.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::thread::{self, ThreadId};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

thread_local! {
    static THIS_THREAD: ThreadId = thread::current().id();
}

/// It lies beneath TLS, where nobody can reach it, so it notices the move by itself.
pub struct RoamingSocket {
    /// `None` if a move has failed.
    socket: Option<TcpStream>,
    /// Whose event loop is told when the socket is ready.
    registered_on: ThreadId,
}

impl RoamingSocket {
    /// `socket` must belong to this thread's event loop.
    pub fn new(socket: TcpStream) -> Self {
        Self { socket: Some(socket), registered_on: THIS_THREAD.with(|id| *id) }
    }

    fn here(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if self.registered_on != THIS_THREAD.with(|id| *id)
            && let Some(socket) = self.socket.take()
        {
            *self = Self::new(TcpStream::from_std(socket.into_std()?)?);
        }
        self.socket.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for RoamingSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.here()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for RoamingSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.here()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.here()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.here()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.here()?.poll_shutdown(context)
    }
}
