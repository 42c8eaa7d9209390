//! Changing which parts of a file have blocks: truncating, allocating ahead, beginning a punch.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Kind, Mode};
use glockworks_format::extents::{self, LOGICAL_END};
use glockworks_format::inline;

use super::clearing::require_zeros_up_to;
use super::{SIZE_MAX, regular_file};
use crate::calls::attributes::{now, touch};
use crate::coherence::lock_of;
use crate::interface::{Error, InodeId, PAGE_BYTES, SizeHold, SpaceChange};
use crate::node::Node;
use crate::setback::Attempt;
use crate::volume::contents::{clear_tail, fill_hole, page_contents, store_pages};
use crate::volume::{Step, Transaction};

/// After this long, the volume's usage shows what other nodes had freed before a call began.
const USAGE_LAG: Duration = Duration::from_secs(7);

/// Makes a hole of `pages`, however many extents they have. The reaper frees their blocks.
pub(crate) fn cut_out(change: &mut Transaction, inode: InodeId, pages: Range<u64>) -> Step<()> {
    change.may_use_reserve = true;
    let offcuts = extents::cut(change, change.tree(inode), pages)?;
    change.free_data(inode, offcuts);
    Ok(())
}

pub(crate) fn resize(change: &mut Transaction, inode: InodeId, size: u64) -> Step<()> {
    let old_size = regular_file(change, inode)?.size.get();
    if size > SIZE_MAX {
        return Err(Error::FileTooLarge.into());
    }
    if size > old_size {
        require_zeros_up_to(change, inode, old_size, size.div_ceil(PAGE_BYTES))?;
        clear_tail(change, inode, old_size)?;
    } else {
        // Even at the same size, this frees what was set aside beyond the end.
        cut_out(change, inode, size.div_ceil(PAGE_BYTES)..LOGICAL_END)?;
        let tree = change.tree(inode);
        let bytes = inline::read(change, tree)?;
        if bytes.len() as u64 > size {
            inline::write(change, tree, &bytes[..size as usize])?;
        }
    }
    change.inode_mut(inode)?.size.set(size);
    Ok(())
}

pub(super) fn extend(change: &mut Transaction, inode: InodeId, size: u64) -> Step<()> {
    if change.inode(inode)?.size.get() < size {
        touch(change.inode_mut(inode)?);
        resize(change, inode, size)?;
    }
    Ok(())
}

/// Gives blocks to the first hole in `pages`, or part of it. Returns the pages of that hole which
/// are left, and whose start is the page to go on from.
fn allocate_ahead(change: &mut Transaction, inode: InodeId, pages: Range<u64>) -> Step<Range<u64>> {
    let (size, tree) = (regular_file(change, inode)?.size.get(), change.tree(inode));
    if pages.start == 0
        && extents::floor(change, tree, 0)?.is_none()
        && let Some(inline) = page_contents(change, inode, 0, size)?
    {
        store_pages(change, inode, 0, vec![(inline.freeze(), true)])?;
    }
    let mut hole = pages.clone();
    let has_ended = change.stretch(|blocks| {
        extents::scan(blocks, tree, pages, |extent| {
            if extent.logical > hole.start {
                hole.end = extent.logical;
                return std::ops::ControlFlow::Break(());
            }
            hole.start = extent.logical_end();
            std::ops::ControlFlow::Continue(())
        })
    })?;
    if !has_ended {
        return Ok(hole.start..hole.start);
    }
    if hole.is_empty() {
        return Ok(hole.end..hole.end);
    }
    Ok(fill_hole(change, inode, hole.clone(), true)?.logical_end()..hole.end)
}

impl Node {
    /// An allocation lets go of the lock between steps, since there may be very many. A punch keeps
    /// the lock, and returns it as a hold. A zeroing allocates here, so that it learns of a lack of space.
    pub(crate) async fn change_space(
        self: &Rc<Self>,
        inode: InodeId,
        bytes: Range<u64>,
        kind: SpaceChange,
    ) -> Attempt<Option<SizeHold>> {
        if bytes.is_empty() || bytes.end > SIZE_MAX {
            return Err(if bytes.is_empty() { Error::Invalid } else { Error::FileTooLarge }.into());
        }
        let mut pages = bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES);
        let note_progress =
            || self.member.note_progress(lock_of(Kind::Inode, inode), self.next_number());
        let (mut kept, began) = (None, glockworks_runtime::now());
        if !matches!(kind, SpaceChange::Allocate { .. }) {
            let held = kept.insert(self.lock_exactly(inode, Mode::Exclusive).await?);
            self.prepare_to_change(held, pages.clone()).await?;
            self.rehearse_clearing(inode, &bytes, kind).await?;
        }
        // A zeroing may yet be refused, so it sets the size and the times in its second half.
        let extends = matches!(kind, SpaceChange::Allocate { keep_size: false });
        while !matches!(kind, SpaceChange::PunchHole) && !pages.is_empty() {
            let taken;
            let held = match &kept {
                Some(held) => held,
                None => {
                    taken = self.lock_exactly(inode, Mode::Exclusive).await?;
                    &taken
                }
            };
            let step = self.transact_resizing(held, |change| {
                let left = allocate_ahead(change, inode, pages.clone())?;
                if kept.is_none() {
                    change.inode_mut(inode)?.changed = now();
                }
                if left.start >= pages.end && extends {
                    extend(change, inode, bytes.end)?;
                }
                Ok(left)
            });
            let left = step.await?;
            pages.start = left.start;
            // While others delete, each search finds a scrap, and the call would run out of time.
            if began.elapsed() > USAGE_LAG
                && self.blocks_in_prospect().await? < left.end.saturating_sub(left.start)
            {
                return Err(Error::NoSpace.into());
            }
            note_progress();
        }
        match kept {
            Some(held) => self.lend(Rc::new(held), Mode::Exclusive).await.map(Some),
            None => Ok(None),
        }
    }
}
