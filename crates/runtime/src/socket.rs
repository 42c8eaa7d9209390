//! A connected stream socket on the machine's event loop.

use std::io::{self, IoSlice};
use std::os::fd::{AsRawFd, OwnedFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use rustix::net::{self, RecvFlags, SendFlags, Shutdown};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::courier::Parcel;
use crate::event_loop::is_crowded_turn;
use crate::{Meter, Source};

/// The kernel takes no more in one call.
const MOST_SLICES: usize = 1024;
/// Copying more for the courier would cost as much as it saves.
const PARCEL_BYTES_MAX: usize = 2048;

/// It belongs to the loop that polled it last, so it can move between threads.
pub struct Socket {
    source: Source<Arc<OwnedFd>>,
    meter: Meter,
    parcel: Option<Arc<Parcel>>,
    /// How many bytes should have come before a reader is woken, and how many the kernel was told.
    low_water: usize,
    kernels_low_water: usize,
}

impl Socket {
    pub fn new(socket: impl Into<OwnedFd>) -> io::Result<Self> {
        let socket = Arc::new(socket.into());
        rustix::io::ioctl_fionbio(&socket, true)?;
        Ok(Self {
            meter: Meter::new(&socket),
            source: Source::new(socket),
            parcel: None,
            low_water: 1,
            kernels_low_water: 1,
        })
    }

    /// Lets short writes leave from another thread, in order, when many sockets are written at once.
    /// A flush does not wait for those, so they are lost if the process ends first.
    pub fn allow_courier(&mut self) {
        self.parcel.get_or_insert_with(|| Parcel::new(Arc::clone(self.source.get_ref())));
    }

    fn poll_parcel_gone(&self, context: &mut Context<'_>) -> Poll<()> {
        self.parcel.as_ref().map_or(Poll::Ready(()), |parcel| parcel.poll_gone(context))
    }

    /// From now on, a read that has to wait does so until this many bytes have come, or the end.
    pub fn wake_reader_at(&mut self, bytes: usize) {
        self.low_water = bytes;
    }

    pub fn meter(&self) -> &Meter {
        &self.meter
    }

    /// If enough has come already, the kernel reports that at once.
    #[cold]
    #[expect(unsafe_code, reason = "there is no safe wrapper for this option")]
    fn tell_low_water(&mut self) -> io::Result<()> {
        let (socket, bytes) = (self.source.get_ref().as_raw_fd(), self.low_water as libc::c_int);
        let (value, size) = ((&raw const bytes).cast(), size_of_val(&bytes) as libc::socklen_t);
        // SAFETY: the call only reads `bytes`, which has that size and outlives it.
        if unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, size) }
            != 0
        {
            return Err(io::Error::last_os_error());
        }
        self.kernels_low_water = self.low_water;
        Ok(())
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
        let receive =
            |socket: &Arc<OwnedFd>| Ok(net::recv(socket, &mut *room, RecvFlags::empty())?.1);
        let received = self.source.poll_read(context, receive);
        if received.is_pending() && self.low_water != self.kernels_low_water {
            self.tell_low_water()?;
        }
        let length = ready!(received)?;
        if (1..room.len()).contains(&length) {
            self.source.note_short_read();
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
        ready!(self.poll_parcel_gone(context));
        if let Some(parcel) = &self.parcel
            && bytes.len() <= PARCEL_BYTES_MAX
            && is_crowded_turn()
            && parcel.post(bytes)
        {
            return Poll::Ready(Ok(bytes.len()));
        }
        let send = |socket: &Arc<OwnedFd>| Ok(net::send(socket, bytes, SendFlags::NOSIGNAL)?);
        self.source.poll_write(context, send)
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
        ready!(self.poll_parcel_gone(context));
        let slices = &slices[..slices.len().min(MOST_SLICES)];
        let send = |socket: &Arc<OwnedFd>| {
            Ok(net::sendmsg(socket, slices, &mut Default::default(), SendFlags::NOSIGNAL)?)
        };
        self.source.poll_write(context, send)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_parcel_gone(context));
        Poll::Ready(Ok(net::shutdown(self.source.get_ref(), Shutdown::Write)?))
    }
}
