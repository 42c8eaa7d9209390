//! The pipe that requests pass through while pages may be written back.
//!
//! `read` gives copies of a write-back's pages, and `splice` gives the pages themselves. Nothing tells
//! which request is next, and the kernel fails one that does not fit, so the pipe must hold any.

use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::AsFd;

use glockworks_fs::interface::PAGE_BYTES;
use nix::fcntl::{FcntlArg, fcntl};

use super::abi::MOST_PAGES;

const PAGE: usize = PAGE_BYTES as usize;

pub struct LongPipe {
    pub exit: PipeReader,
    pub entrance: PipeWriter,
    pages: usize,
}

impl LongPipe {
    /// Without `CAP_SYS_RESOURCE` Linux allows only `fs.pipe-max-size`, which is 256 pages by default.
    pub fn new() -> io::Result<Self> {
        Self::of(MOST_PAGES + 1).or_else(|_| Self::of(MOST_PAGES))
    }

    pub fn as_long_as(other: impl AsFd) -> io::Result<Self> {
        Self::of(fcntl(other, FcntlArg::F_GETPIPE_SZ)? as usize / PAGE)
    }

    fn of(pages: usize) -> io::Result<Self> {
        let (exit, entrance) = io::pipe()?;
        let bytes = fcntl(&entrance, FcntlArg::F_SETPIPE_SZ((pages * PAGE) as i32))?;
        Ok(Self { exit, entrance, pages: bytes as usize / PAGE })
    }

    /// How many pages a request may carry. Its header takes one more.
    pub fn most_pages(&self) -> usize {
        MOST_PAGES.min(self.pages - 1)
    }
}
