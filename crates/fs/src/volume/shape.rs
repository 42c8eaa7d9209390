//! Changing which parts of a file have blocks, within one transaction.

use std::ops::Range;

use glockworks_format::extents::{self, LOGICAL_END};
use glockworks_format::inline;
use glockworks_format::sums::{self, Sum};

use super::attributes::touch;
use super::charges::end_loans;
use super::clearing::require_zeros_up_to;
use super::contents::{clear_tail, fill_hole, page_contents, store_pages};
use super::file::{PAGE, check_growth, regular_file};
use super::{Step, Transaction};
use crate::interface::{InodeId, PAGE_BYTES};

/// Makes a hole of `pages`, however many extents they have. The reaper frees their blocks.
pub(crate) fn cut_out(change: &mut Transaction, inode: InodeId, pages: Range<u64>) -> Step<()> {
    change.may_use_reserve = true;
    // The sums go first, since they can leave the room that a split extent needs.
    let mut offcuts = sums::cut(change, change.tree(inode), pages.clone())?;
    let tree = change.tree(inode);
    let before = tree.inode(change)?.blocks.get();
    offcuts.extend(extents::cut(change, tree, pages)?);
    let cut = before.saturating_sub(tree.inode(change)?.blocks.get());
    end_loans(change, inode, cut)?;
    change.free_data(inode, offcuts);
    Ok(())
}

/// For a file that is cut within a block, whose sum must then leave out what follows.
fn shorten_last_sum(
    change: &mut Transaction,
    inode: InodeId,
    old_size: u64,
    size: u64,
) -> Step<()> {
    let (page, kept, tree) = (size / PAGE_BYTES, size as usize % PAGE, change.tree(inode));
    if kept > 0
        && size < old_size
        && sums::get(change, tree, page..page + 1)? != [Sum::NONE]
        && let Some(contents) = page_contents(change, inode, page, old_size)?
    {
        sums::put(change, tree, page, &[Sum::of(&contents[..kept])])?;
    }
    Ok(())
}

pub(crate) fn resize(change: &mut Transaction, inode: InodeId, size: u64) -> Step<()> {
    let old_size = regular_file(change, inode)?.size.get();
    check_growth(old_size, size)?;
    if size > old_size {
        require_zeros_up_to(change, inode, old_size, size.div_ceil(PAGE_BYTES))?;
        clear_tail(change, inode, old_size)?;
    } else {
        shorten_last_sum(change, inode, old_size, size)?;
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

pub(crate) fn extend(change: &mut Transaction, inode: InodeId, size: u64) -> Step<()> {
    if change.inode(inode)?.size.get() < size {
        touch(change.inode_mut(inode)?);
        resize(change, inode, size)?;
    }
    Ok(())
}

/// Gives blocks to the first hole in `pages`, or part of it. Returns the pages of that hole which
/// are left, and whose start is the page to go on from.
pub(crate) fn allocate_ahead(
    change: &mut Transaction,
    inode: InodeId,
    pages: Range<u64>,
) -> Step<Range<u64>> {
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
