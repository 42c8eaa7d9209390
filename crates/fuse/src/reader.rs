//! Taking requests from a device that is mounted.

use std::io::{self, PipeReader};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use glockworks_runtime::Source;
use nix::errno::Errno;
use nix::fcntl::{SpliceFFlags, splice};
use zerocopy::IntoBytes;

use super::device::{BUFFER_BYTES, Device};
use super::doorstep::Doorstep;
use super::frames::{Frame, Frames};
use super::pipe::LongPipe;
use super::request::Request;

/// Finds the frames of the pages that a pipe has so many bytes of, and leaves those there.
pub type FrameFinder = fn(&PipeReader, usize) -> io::Result<Vec<Box<dyn Frame>>>;

/// What it takes to read write-backs with their frames, and to let a supervisor find the latest request.
#[derive(Clone)]
pub struct Intake {
    pub doorstep: Doorstep,
    pub pipe: Arc<LongPipe>,
    pub find_frames: FrameFinder,
}

pub struct Reader {
    device: Source<Device>,
    intake: Option<Intake>,
    buffer: BytesMut,
}

impl Reader {
    pub fn new(device: Device, intake: Option<Intake>) -> Self {
        Self { device: Source::new(device), intake, buffer: BytesMut::with_capacity(BUFFER_BYTES) }
    }

    /// Fails with `ENODEV` once the file system is unmounted.
    pub fn poll_next(
        &mut self,
        context: &mut Context<'_>,
        wants_frames: bool,
    ) -> Poll<Result<Request, Errno>> {
        let mut read = |device: &Device| match &self.intake {
            Some(intake) if wants_frames => intake.splice_into(device, &mut self.buffer),
            intake => {
                let doorstep = intake.as_ref().map(|it| &it.doorstep);
                read_into(device.as_fd(), doorstep, &mut self.buffer, BUFFER_BYTES)?;
                Ok(Frames::default())
            }
        };
        let frames = loop {
            match ready!(self.device.poll_read(context, &mut read)) {
                Ok(frames) => break frames,
                Err(error) => match error.raw_os_error().map_or(Errno::EIO, Errno::from_raw) {
                    // The caller was killed while we read its request.
                    Errno::ENOENT => {}
                    error => return Poll::Ready(Err(self.device.get_ref().note(error))),
                },
            }
        };
        // A request that nearly fills the buffer takes it along, which saves copying it.
        let message = if self.buffer.len() > BUFFER_BYTES / 4 * 3 {
            std::mem::replace(&mut self.buffer, BytesMut::with_capacity(BUFFER_BYTES)).freeze()
        } else {
            Bytes::copy_from_slice(&self.buffer)
        };
        Poll::Ready(Request::parse(message).map(|request| Request { frames, ..request }))
    }
}

impl Intake {
    fn splice_into(&self, device: &Device, buffer: &mut BytesMut) -> io::Result<Frames> {
        let LongPipe { exit, entrance, .. } = &*self.pipe;
        self.doorstep.refer_to_the_pipe();
        let length = splice(device, None, entrance, None, BUFFER_BYTES, SpliceFFlags::empty())?;
        read_into(exit.as_fd(), Some(&self.doorstep), buffer, Doorstep::BYTES)?;
        let (rest, mut frames) = (length - buffer.len(), Frames::default());
        if rest > 0 {
            if self.doorstep.request().is_some_and(|it| it.is_write_back()) {
                // Pages that come without frames count as not retained.
                frames = Frames::new((self.find_frames)(exit, rest).unwrap_or_default());
            }
            read_rest(exit, buffer)?;
        }
        Ok(frames)
    }
}

#[expect(unsafe_code, reason = "zeroing a megabyte for each large write would be wasted work")]
fn read_rest(pipe: &PipeReader, buffer: &mut BytesMut) -> io::Result<()> {
    let length = rustix::io::read(pipe, buffer.spare_capacity_mut())?.0.len();
    // SAFETY: that many bytes have just been initialised.
    unsafe { buffer.set_len(buffer.len() + length) };
    Ok(())
}

#[expect(unsafe_code, reason = "zeroing a megabyte for each large write would be wasted work")]
fn read_into(
    source: BorrowedFd,
    doorstep: Option<&Doorstep>,
    buffer: &mut BytesMut,
    most: usize,
) -> Result<(), Errno> {
    buffer.clear();
    let head = doorstep
        .map_or(libc::iovec { iov_base: std::ptr::null_mut(), iov_len: 0 }, Doorstep::clear);
    let room = &mut buffer.spare_capacity_mut()[head.iov_len..most];
    let parts = [head, libc::iovec { iov_base: room.as_mut_ptr().cast(), iov_len: room.len() }];
    // SAFETY: the kernel writes only within the two parts, which are ours to change.
    let length =
        Errno::result(unsafe { libc::readv(source.as_raw_fd(), parts.as_ptr(), 2) })? as usize;
    if let Some(doorstep) = doorstep {
        buffer.extend_from_slice(doorstep.head().as_bytes());
    }
    // SAFETY: that many bytes have just been initialised.
    unsafe { buffer.set_len(length) };
    Ok(())
}
