//! Finding the next hole or the next data, however many extents lie before it.

use std::ops::ControlFlow;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::Mode;
use glockworks_format::{extents, inline};
use glockworks_runtime::now;

use super::Data;
use crate::coherence::ALL_PAGES;
use crate::interface::{Error, InodeId, PAGE_BYTES, Seek};
use crate::setback::Attempt;
use crate::volume::file::regular_file;
use crate::volume::{Step, Transaction, View};

/// It takes millions of extents to last this long. `lseek` may always call zeros data, so such a
/// search then does that, rather than run out of time and fail.
const PATIENCE: Duration = Duration::from_secs(10);

enum Sought {
    Found(u64),
    /// There is nothing of the kind before `offset`, which lies within the file's `size`.
    NotBefore {
        offset: u64,
        size: u64,
    },
    PastTheEnd,
}

fn seek_in_stretch(at: &mut Transaction, inode: InodeId, offset: u64, to: Seek) -> Step<Sought> {
    let (size, tree) = (regular_file(at, inode)?.size.get(), at.tree(inode));
    if offset >= size {
        return Ok(Sought::PastTheEnd);
    }
    let in_inline = offset < PAGE_BYTES && !inline::read(at, tree)?.is_empty();
    if in_inline && to == Seek::Data {
        return Ok(Sought::Found(offset));
    }
    // No page before this one is what is sought.
    let (mut page, mut is_data) = (offset / PAGE_BYTES + u64::from(in_inline), false);
    let has_ended = at.stretch(|blocks| {
        extents::scan(blocks, tree, page..size.div_ceil(PAGE_BYTES), |extent| {
            match to {
                Seek::Hole if extent.unwritten || extent.logical > page => {}
                Seek::Data if !extent.unwritten => (page, is_data) = (extent.logical, true),
                Seek::Hole | Seek::Data => {
                    page = extent.logical_end();
                    return ControlFlow::Continue(());
                }
            }
            ControlFlow::Break(())
        })
    })?;
    let offset = (page * PAGE_BYTES).clamp(offset, size);
    Ok(match to {
        _ if !has_ended => Sought::NotBefore { offset, size },
        Seek::Data if !is_data => Sought::PastTheEnd,
        Seek::Hole | Seek::Data => Sought::Found(offset),
    })
}

impl Data {
    pub(crate) async fn seek(
        self: &Rc<Self>,
        inode: InodeId,
        offset: u64,
        to: Seek,
    ) -> Attempt<u64> {
        let (began, mut from) = (now(), offset);
        loop {
            let held = self.locks.lock_exactly(inode, Mode::Shared).await?;
            // What looks like a hole may have been stored to through a mapping.
            self.locks.recall_pages(&held, ALL_PAGES, true).await;
            match self
                .node
                .inspect(View::Current, |at| seek_in_stretch(at, inode, from, to))
                .await?
            {
                Sought::Found(found) => return Ok(found),
                Sought::NotBefore { offset, size } if began.elapsed() >= PATIENCE => {
                    return Ok(if to == Seek::Hole { size } else { offset });
                }
                Sought::NotBefore { offset, .. } => from = offset,
                // The file was made shorter between two stretches.
                Sought::PastTheEnd if from > offset && to == Seek::Hole => from = offset,
                Sought::PastTheEnd => return Err(Error::PastTheEnd.into()),
            }
        }
    }
}
