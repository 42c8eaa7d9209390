//! What a host checks before it does another node's work.
//!
//! The sender has checked all this already, and the code that does the work relies on it. So a
//! failure here means a bug at the sender, which must not become an abort at the host.

use super::Work;
use crate::data::{HOSTED_READ_BYTES_MAX, SIZE_MAX};
use crate::interface::{Error, PAGE_BYTES, Result};
use crate::names::check_name;

impl Work {
    pub(super) fn vet(&self) -> Result<()> {
        let require = |condition: bool| if condition { Ok(()) } else { Err(Error::Invalid) };
        match self {
            Self::Insert { name, .. } | Self::Remove { name, .. } => check_name(name),
            Self::Rename { from, to, .. } => check_name(from).and(check_name(to)),
            Self::Move(work) => check_name(&work.from.1).and(check_name(&work.to.1)),
            Self::Locate(pages) => {
                require(pages.start <= pages.end && pages.end <= 2 * (SIZE_MAX / PAGE_BYTES))
            }
            Self::Read { length, .. } => require(*length <= HOSTED_READ_BYTES_MAX),
            _ => Ok(()),
        }
    }
}
