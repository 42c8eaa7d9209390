//! A forced write that costs the device one command.
//!
//! The kernel follows an ordinary `O_DSYNC` write with a flush of the device's whole cache, though
//! it has already forced the write. It does not do that to an asynchronous one. So the write is
//! submitted asynchronously, and then waited for.

use std::cell::OnceCell;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::ptr;

const WRITE: u16 = 1;

/// `file` must be open with `O_DIRECT` and `O_DSYNC`.
pub fn write(file: &File, offset: u64, data: &[u8]) -> io::Result<()> {
    thread_local! {
        static CONTEXT: OnceCell<Option<Context>> = const { OnceCell::new() };
    }
    // A machine that is out of contexts is only slower.
    let written = CONTEXT.with(|context| match context.get_or_init(Context::new) {
        Some(context) => context.write(file, offset, data),
        None => Ok(0),
    })?;
    file.write_all_at(&data[written..], offset + written as u64)
}

/// The kernel's queue for one request at a time.
struct Context(libc::c_ulong);

/// The kernel's `iocb`.
#[derive(Default)]
#[repr(C)]
struct Request {
    unused: [u64; 2],
    operation: u16,
    priority: i16,
    descriptor: u32,
    data: u64,
    data_bytes: u64,
    offset: u64,
    unused_too: [u64; 2],
}

/// The kernel's `io_event`.
#[derive(Default)]
#[repr(C)]
struct Completion {
    unread: [u64; 2],
    result: i64,
    unread_too: i64,
}

#[allow(unsafe_code)]
impl Context {
    fn new() -> Option<Self> {
        let mut id: libc::c_ulong = 0;
        // SAFETY: the kernel writes one word at the pointer.
        (unsafe { libc::syscall(libc::SYS_io_setup, 1_usize, &raw mut id) } == 0).then(|| Self(id))
    }

    fn write(&self, file: &File, offset: u64, data: &[u8]) -> io::Result<usize> {
        let mut request = Request {
            operation: WRITE,
            descriptor: file.as_raw_fd() as u32,
            data: data.as_ptr().expose_provenance() as u64,
            data_bytes: data.len() as u64,
            offset,
            ..Request::default()
        };
        let requests = [&raw mut request];
        // SAFETY: the request has the kernel's layout. `data` is borrowed until this function
        // returns, and once the request is accepted it returns only after the completion.
        if unsafe { libc::syscall(libc::SYS_io_submit, self.0, 1_usize, requests.as_ptr()) } != 1 {
            return Err(io::Error::last_os_error());
        }
        let mut completion = Completion::default();
        let (place, forever) = (&raw mut completion, ptr::null::<libc::timespec>());
        // SAFETY: there is room for the one completion that is asked for.
        while unsafe {
            libc::syscall(libc::SYS_io_getevents, self.0, 1_usize, 1_usize, place, forever)
        } != 1
        {
            let error = io::Error::last_os_error();
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "lost track of a write: {error}");
        }
        usize::try_from(completion.result)
            .map_err(|_| io::Error::from_raw_os_error(-completion.result as i32))
    }
}

#[allow(unsafe_code)]
impl Drop for Context {
    fn drop(&mut self) {
        // SAFETY: the context is this value's own, and has no request open.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.0) };
    }
}
