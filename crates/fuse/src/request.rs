//! One request from the kernel, taken apart from front to back.

use std::ops::Range;

use bytes::{Buf, Bytes};
use glockworks_fs::access::ListKind;
use glockworks_fs::interface::PAGE_BYTES;
use glockworks_runtime::{Instant, now};
use nix::errno::Errno;
use zerocopy::{FromBytes, IntoBytes};

use super::abi::{self, InHeader, LockIn, OpenIn, TransferIn, opcode};
use super::frames::Frames;

#[derive(Clone)]
pub struct Request {
    pub header: InHeader,
    pub body: Bytes,
    /// When it left the kernel. The supervisor may have held it since.
    pub came: Instant,
    /// Only a write-back has any.
    pub frames: Frames,
}

impl Request {
    pub fn parse(message: Bytes) -> Result<Self, Errno> {
        let (header, frames) = Default::default();
        let mut request = Self { header, body: message, came: now(), frames };
        request.header = request.take()?;
        // Newer kernels name the thread that happened to queue such a request. It may be in the
        // middle of another call by the time that the request comes, and it waits for no reply.
        if request.is_release() || request.is_write_back() {
            request.header.thread = 0;
        }
        Ok(request)
    }

    pub fn to_message(&self) -> Vec<u8> {
        [self.header.as_bytes(), &self.body].concat()
    }

    pub fn peek<T: FromBytes>(&self) -> Result<T, Errno> {
        T::read_from_prefix(&self.body).map(|(value, _)| value).map_err(|_| Errno::EPROTO)
    }

    pub fn take<T: FromBytes>(&mut self) -> Result<T, Errno> {
        let value = self.peek()?;
        self.body.advance(size_of::<T>());
        Ok(value)
    }

    pub fn take_name(&mut self) -> Result<Bytes, Errno> {
        let length = self.body.iter().position(|&byte| byte == 0).ok_or(Errno::EPROTO)?;
        let name = self.body.split_to(length);
        self.body.advance(1);
        Ok(name)
    }

    /// The pages that this asks for, if it is a read into the page cache. The kernel keeps them
    /// locked until the answer, which proves that it has no other copy of them, clean or dirty.
    pub fn pages_to_fill(&self) -> Option<Range<u64>> {
        let read = self.transfer(opcode::READ)?;
        (read.transfer_flags & abi::READ_HAS_OWNER == 0)
            .then(|| pages_under(read.offset, read.length.into()))
    }

    /// Whether this carries pages that were changed through a mapping.
    pub fn is_write_back(&self) -> bool {
        self.transfer(opcode::WRITE)
            .is_some_and(|write| write.transfer_flags & abi::WRITE_FROM_CACHE != 0)
    }

    /// Whether this carries bytes that the kernel has just copied into its page cache.
    pub fn is_cached_write(&self) -> bool {
        let kinds = abi::WRITE_HAS_OWNER | abi::WRITE_FROM_CACHE;
        self.transfer(opcode::WRITE).is_some_and(|write| write.transfer_flags & kinds == 0)
    }

    /// Whether its thread has the kernel's lock on the file to itself.
    pub fn holds_the_files_lock(&self) -> bool {
        use opcode::{FALLOCATE, FSYNC, LSEEK, REMOVEXATTR, SETATTR, SETXATTR, WRITE};
        let code = self.header.opcode;
        matches!(code, SETATTR | FALLOCATE | FSYNC | LSEEK | SETXATTR | REMOVEXATTR | WRITE)
            && !self.is_write_back()
            || self.sets_flags()
    }

    fn ioctl(&self) -> Option<u32> {
        let ioctl: abi::IoctlIn =
            self.peek().ok().filter(|_| self.header.opcode == opcode::IOCTL)?;
        Some(ioctl.command)
    }

    pub fn gets_flags(&self) -> bool {
        matches!(self.ioctl(), Some(abi::ioctl::GET_FLAGS | abi::ioctl::GET_EXTENDED_FLAGS))
    }

    pub fn sets_flags(&self) -> bool {
        self.ioctl().is_some_and(abi::ioctl::sets_flags)
    }

    /// Whether this changes a file's size. The kernel writes none of its pages back meanwhile.
    pub fn is_truncate(&self) -> bool {
        self.header.opcode == opcode::SETATTR
            && self.peek().is_ok_and(|set: abi::SetAttributesIn| set.valid & abi::change::SIZE != 0)
    }

    /// Whether this is from the opening of a file handle. A walk never asks about these two names.
    pub fn is_for_a_file_handle(&self) -> bool {
        self.header.opcode == opcode::LOOKUP && matches!(&*self.body, b".\0" | b"..\0")
    }

    /// The kernel calls a file handle stale, for good, after any error of its lookup but `ENOMEM`.
    pub fn passing_error(&self) -> Option<Errno> {
        self.is_for_a_file_handle().then_some(Errno::ENOMEM)
    }

    /// For a `GETXATTR` from which nothing has been taken.
    pub fn asks_for_a_list(&self) -> bool {
        let name = self.body.get(size_of::<abi::GetExtendedAttributeIn>()..);
        name.and_then(|name| ListKind::named(name.strip_suffix(&[0])?)).is_some()
    }

    /// Whether this may count against the kernel's limit on requests in the background.
    pub fn may_be_in_background(&self) -> bool {
        self.is_release() || self.is_write_back() || self.pages_to_fill().is_some()
    }

    pub fn is_release(&self) -> bool {
        matches!(self.header.opcode, opcode::RELEASE | opcode::RELEASEDIR)
    }

    /// The inodes that this names and changes. Call before anything has been taken from it.
    pub fn nodes_to_change(&self) -> [Option<u64>; 2] {
        use opcode::*;
        let node = Some(self.header.node);
        let truncates = |open: OpenIn| open.flags & libc::O_TRUNC as u32 != 0;
        match self.header.opcode {
            RENAME | RENAME2 | LINK => [node, self.peek().ok()],
            OPEN if self.peek().is_ok_and(truncates) => [node, None],
            WRITE if !self.is_write_back() => [node, None],
            MKNOD | MKDIR | SYMLINK | CREATE | TMPFILE | UNLINK | RMDIR => [node, None],
            SETATTR | SETXATTR | REMOVEXATTR | FALLOCATE => [node, None],
            IOCTL if self.sets_flags() => [node, None],
            _ => [None; 2],
        }
    }

    pub fn only_sets_times(&self) -> bool {
        use abi::change::{GROUP, MODE, SIZE, USER};
        let leaves_the_rest = |valid: u32| valid & (MODE | USER | GROUP | SIZE) == 0;
        self.header.opcode == opcode::SETATTR && self.peek().is_ok_and(leaves_the_rest)
    }

    pub fn opens_to_write(&self) -> bool {
        let writes = |open: OpenIn| open.flags as i32 & libc::O_ACCMODE != libc::O_RDONLY;
        self.header.opcode == opcode::OPEN && self.peek().is_ok_and(writes)
    }

    /// Whether this was sent again, and might do harm if it has been carried out already.
    pub fn must_not_be_repeated(&self) -> bool {
        let is_needed = matches!(self.header.opcode, opcode::RELEASE | opcode::RELEASEDIR)
            || self.is_write_back();
        self.header.unique & abi::RESENT != 0 && !is_needed && !self.drops_locks()
    }

    pub fn drops_locks(&self) -> bool {
        match self.header.opcode {
            opcode::SETLK | opcode::SETLKW => {
                self.peek().is_ok_and(|set: LockIn| set.lock.kind == libc::F_UNLCK as u32)
            }
            code => code == opcode::FLUSH,
        }
    }

    fn transfer(&self, opcode: u32) -> Option<TransferIn> {
        (self.header.opcode == opcode).then(|| self.peek().ok())?
    }
}

pub fn pages_under(offset: u64, length: u64) -> Range<u64> {
    offset / PAGE_BYTES..(offset + length).div_ceil(PAGE_BYTES)
}
