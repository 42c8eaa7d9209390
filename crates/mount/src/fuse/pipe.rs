//! The pipe that requests pass through while pages may be written back.
//!
//! `read` gives copies of a write-back's pages, and `splice` gives the pages themselves. Nothing tells
//! which request is next, and the kernel fails one that does not fit, so the pipe must hold any.

use std::io::{self, PipeReader, PipeWriter};

use glockworks_fs::interface::PAGE_BYTES;
use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};

use super::abi::MOST_PAGES;

pub struct LongPipe {
    pub exit: PipeReader,
    pub entrance: PipeWriter,
    pages: usize,
}

impl LongPipe {
    /// Without `CAP_SYS_RESOURCE` Linux allows only `fs.pipe-max-size`, which is 256 pages by default.
    pub fn new() -> io::Result<Self> {
        let (exit, entrance) = io::pipe()?;
        let resize =
            |pages| fcntl(&entrance, FcntlArg::F_SETPIPE_SZ(pages as i32 * PAGE_BYTES as i32));
        let bytes = match resize(MOST_PAGES + 1) {
            Err(Errno::EPERM) => resize(MOST_PAGES),
            resized => resized,
        };
        Ok(Self { exit, entrance, pages: bytes? as usize / PAGE_BYTES as usize })
    }

    /// How many pages a request may carry. Its header takes one more.
    pub fn most_pages(&self) -> usize {
        MOST_PAGES.min(self.pages - 1)
    }
}
