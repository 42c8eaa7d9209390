//! The many ways in which a program can ask for one read or write.

#![expect(unsafe_code, reason = "there are no safe wrappers for these calls")]

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd};

use memmap2::{MmapOptions, MmapRaw};
use nix::errno::Errno;
use nix::libc::{self, syscall};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// `preadv2` or `pwritev2`, with the buffer in two parts.
    Plain,
    /// The same, as a 32-bit program calls them. The buffer must have a low address.
    #[cfg(target_arch = "x86_64")]
    Narrow,
    Submit,
    Ring,
    /// The entry is wiped as soon as it has been submitted, as if it had been used again.
    ForgetfulRing,
    /// The entry is linked to a read from a pipe, and so runs at the end of our `write` to that.
    LinkedRing,
}

pub struct Transfer<'a> {
    pub file: &'a File,
    pub writes: bool,
    pub buffer: Range<u64>,
    pub offset: u64,
    pub flags: i32,
}

impl Way {
    /// Those that this machine allows, and that leave the daemon something to see.
    pub fn visible() -> Vec<Self> {
        let mut ways = vec![Self::Plain, Self::Submit];
        ways.extend(Ring::new().into_iter().flat_map(|_| [Self::Ring, Self::LinkedRing]));
        #[cfg(target_arch = "x86_64")]
        ways.extend(std::fs::metadata("/proc/sys/abi/vsyscall32").map(|_| Self::Narrow));
        ways
    }

    pub fn is_a_ring(self) -> bool {
        matches!(self, Self::Ring | Self::ForgetfulRing | Self::LinkedRing)
    }

    /// # Safety
    ///
    /// For a read, nothing may refer to the buffer.
    pub unsafe fn run(self, transfer: &Transfer) -> Result<u64, Errno> {
        let &Transfer { file, writes, ref buffer, offset, flags } = transfer;
        let (descriptor, length) = (file.as_raw_fd() as u64, buffer.end - buffer.start);
        let halves = [buffer.start, length / 2, buffer.start + length / 2, length - length / 2];
        // SAFETY: each structure has the kernel's layout, and outlives the transfer.
        let result = unsafe {
            match self {
                Self::Plain => {
                    let number = if writes { libc::SYS_pwritev2 } else { libc::SYS_preadv2 };
                    let (list, count) = (halves.as_ptr(), 2_usize);
                    Errno::result(syscall(number, descriptor, list, count, offset, 0, flags))?
                }
                #[cfg(target_arch = "x86_64")]
                Self::Narrow => {
                    let list = low_memory(16);
                    list.cast::<[u32; 4]>().write(halves.map(|it| it as u32));
                    let arguments = [descriptor, list.addr() as u64, 2, offset, 0, flags as u64];
                    narrow_call(if writes { 379 } else { 378 }, arguments)
                }
                Self::Submit => {
                    let command = u64::from(writes) | descriptor << 32;
                    submit([0, (flags as u64) << 32, command, buffer.start, length, offset, 0, 0])?
                }
                Self::Ring | Self::ForgetfulRing | Self::LinkedRing => {
                    let command = (22 + u64::from(writes)) | descriptor << 32;
                    let entry = [command, offset, buffer.start, length | (flags as u64) << 32];
                    Ring::new()?.run(entry, self)?
                }
            }
        };
        u64::try_from(result).map_err(|_| Errno::from_raw(-result as i32))
    }

    pub fn write(self, file: &File, data: &[u8], offset: u64, flags: i32) -> Result<(), Errno> {
        let copy = low_memory(data.len());
        let buffer = copy.addr() as u64..(copy.addr() + data.len()) as u64;
        // SAFETY: the copy has room for the data, and a write only reads it.
        let written = unsafe {
            copy.copy_from(data.as_ptr(), data.len());
            self.run(&Transfer { file, writes: true, buffer, offset, flags })?
        };
        assert_eq!(written, data.len() as u64);
        Ok(())
    }
}

#[cfg(target_arch = "x86_64")]
pub const LOW_ADDRESS: i32 = libc::MAP_32BIT;
#[cfg(not(target_arch = "x86_64"))]
pub const LOW_ADDRESS: i32 = 0;

/// It is never freed.
fn low_memory(length: usize) -> *mut u8 {
    let rights = libc::PROT_READ | libc::PROT_WRITE;
    let kind = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | LOW_ADDRESS;
    // SAFETY: this replaces no other mapping.
    let memory = unsafe { libc::mmap(std::ptr::null_mut(), length, rights, kind, -1, 0) };
    assert_ne!(memory, libc::MAP_FAILED);
    memory.cast()
}

#[cfg(target_arch = "x86_64")]
unsafe fn narrow_call(mut number: i32, arguments: [u64; 6]) -> i64 {
    // SAFETY: the two registers that the compiler keeps for itself are put back.
    unsafe {
        std::arch::asm!(
            "push rbx", "push rbp", "mov rbx, r8", "mov rbp, r9", "int 0x80", "pop rbp", "pop rbx",
            inout("eax") number, inout("r8") arguments[0] => _, in("rcx") arguments[1],
            in("rdx") arguments[2], in("rsi") arguments[3], in("rdi") arguments[4],
            inout("r9") arguments[5] => _, out("r10") _, out("r11") _,
        );
    }
    number.into()
}

/// Takes an `iocb`.
unsafe fn submit(request: [u64; 8]) -> Result<i64, Errno> {
    thread_local! {
        /// To destroy one takes the kernel a long time.
        static CONTEXT: u64 = {
            let mut context = 0;
            // SAFETY: the kernel stores one number there.
            assert_eq!(unsafe { syscall(libc::SYS_io_setup, 1_usize, &raw mut context) }, 0);
            context
        };
    }
    let (context, mut event, one) = (CONTEXT.with(|it| *it), [0_i64; 4], 1_usize);
    // SAFETY: `event` has the size of an `io_event`, and the caller answers for the request.
    unsafe {
        Errno::result(syscall(libc::SYS_io_submit, context, one, [request.as_ptr()].as_ptr()))?;
        Errno::result(syscall(libc::SYS_io_getevents, context, one, one, &raw mut event, 0_usize))?;
    }
    Ok(event[2])
}

/// An `io_uring` for a single transfer.
struct Ring {
    file: File,
    /// An `io_uring_params`.
    layout: [u32; 30],
    queues: MmapRaw,
    entries: MmapRaw,
}

impl Ring {
    fn new() -> Result<Self, Errno> {
        let mut layout = [0; 30];
        // SAFETY: `layout` has the kernel's size, and nothing else owns the new descriptor.
        let file = unsafe {
            let ring = Errno::result(syscall(libc::SYS_io_uring_setup, 2_usize, &raw mut layout))?;
            File::from_raw_fd(ring as i32)
        };
        let map = |offset| MmapOptions::new().offset(offset).len(4096).map_raw(&file).unwrap();
        Ok(Self { layout, queues: map(0), entries: map(0x1000_0000), file })
    }

    unsafe fn run(self, entry: [u64; 4], way: Way) -> Result<i64, Errno> {
        let (tail, results) = (self.layout[11] as usize, self.layout[25] as usize);
        let (pipe, mut byte) = (std::io::pipe().unwrap(), 0_u8);
        let linked_read = 22 | 4 << 8 | (pipe.0.as_raw_fd() as u64) << 32;
        let wait_for_pipe = [linked_read, 0, (&raw mut byte).expose_provenance() as u64, 1];
        let entries = if way == Way::LinkedRing { &[wait_for_pipe, entry][..] } else { &[entry] };
        let (count, order) = (entries.len(), self.layout[16] as usize);
        let enter = |submit: usize, wait: usize| {
            let (ring, none) = (self.file.as_raw_fd(), 0_usize);
            // SAFETY: the call takes no pointer, and the caller answers for the entry.
            let entered = unsafe {
                syscall(libc::SYS_io_uring_enter, ring, submit, wait, 1_usize, none, none)
            };
            Errno::result(entered)
        };
        // SAFETY: the kernel gave these offsets, and looks at the queues only once we have entered.
        unsafe {
            let slot = |index| self.entries.as_mut_ptr().add(64 * index).cast::<[u64; 4]>();
            let word = |offset| self.queues.as_mut_ptr().add(offset).cast::<u32>();
            for (index, entry) in entries.iter().enumerate() {
                slot(index).write_volatile(*entry);
                word(order + 4 * index).write_volatile(index as u32);
            }
            word(tail).write_volatile(count as u32);
            enter(count, 0)?;
            if way == Way::ForgetfulRing {
                slot(0).write_volatile([0; 4]);
            }
            (&pipe.1).write_all(b"!").unwrap();
            while enter(0, count) == Err(Errno::EINTR) {}
            Ok((word(results + 16 * (count - 1) + 8).read_volatile() as i32).into())
        }
    }
}
