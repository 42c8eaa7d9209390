//! The second half of a punch or a zeroing, which makes the range read as zeros.
//!
//! A range must not be left half cleared, so this must not fail. The first half rehearses
//! it, and reports what stands in its way. Whatever gets in its way later is waited out or worked round.

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use glockworks_format::extents::{self, Extent};
use glockworks_format::inline;

use super::attributes::touch;
use super::contents::{patched_page, require_new_version, store_pages};
use super::file::regular_file;
use super::shape::cut_out;
use super::unwritten::{BLOCKS_PER_TRANSACTION, ZEROS};
use super::{Step, Stop, Transaction, Want};
use crate::interface::{InodeId, PAGE_BYTES, SpaceChange};

/// How the pages that lie wholly within the range lose their contents.
#[derive(Clone, Copy)]
pub(crate) enum Method {
    Free,
    /// They keep their blocks, so a zeroing keeps the space that its first half has set aside.
    MarkUnwritten,
    /// Either of the others may need a new tree node. This needs no room at all.
    Overwrite,
}

impl Method {
    pub(crate) fn of(kind: SpaceChange) -> Self {
        if matches!(kind, SpaceChange::Zero { .. }) { Self::MarkUnwritten } else { Self::Free }
    }
}

/// Zeroes `bytes`, which lie within one page, where they are.
fn zero_part(change: &mut Transaction, inode: InodeId, bytes: Range<u64>) -> Step<()> {
    let (page, size) = (bytes.start / PAGE_BYTES, regular_file(change, inode)?.size.get());
    let zeros = ((bytes.start % PAGE_BYTES) as usize, &ZEROS[..(bytes.end - bytes.start) as usize]);
    if bytes.start < bytes.end.min(size)
        && let Some(contents) = patched_page(change, inode, (page, size), zeros)?
    {
        let tree = change.tree(inode);
        match if page == 0 { inline::read(change, tree)?.len() } else { 0 } {
            0 => store_pages(change, inode, page, vec![(contents.freeze(), true)])?,
            length => inline::write(change, tree, &contents[..length])?,
        }
    }
    Ok(())
}

/// The first written extents of `pages`, whole, and the page from which to look for more.
pub(crate) fn written_extents(
    reading: &mut Transaction,
    inode: InodeId,
    pages: &Range<u64>,
) -> Step<(Vec<Extent>, u64)> {
    let (tree, mut written, mut next) = (reading.tree(inode), Vec::new(), pages.start);
    let most = reading.scattered_items_max();
    let has_ended = reading.stretch(|blocks| {
        extents::scan(blocks, tree, pages.clone(), |extent| {
            written.extend((!extent.unwritten).then_some(extent));
            next = extent.logical_end().min(pages.end);
            if written.len() < most { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })
    })?;
    let next = if has_ended && written.len() < most { pages.end } else { next };
    Ok((written, next))
}

/// Call before a file of `size` grows over the pages up to `end` without writing them.
///
/// A full volume can leave written blocks past a file's end: see [`super::unwritten`]. An append goes
/// into those before its record is durable, so a crash can leave its bytes there.
pub(crate) fn require_zeros_up_to(
    change: &mut Transaction,
    inode: InodeId,
    size: u64,
    end: u64,
) -> Step<()> {
    let (first, zeroed) = (size.div_ceil(PAGE_BYTES), &change.zeroed_pages);
    if first >= end || zeroed.start <= first && end <= zeroed.end {
        return Ok(());
    }
    let (written, next) = written_extents(change, inode, &(first..end))?;
    match written.is_empty() && next == end {
        true => Ok(()),
        false => Err(Stop::Wants(Want::Zeros { inode, first, end })),
    }
}

/// Clears some of `pages`, from their start. Returns the page to go on from.
pub(crate) fn clear_pages(
    change: &mut Transaction,
    inode: InodeId,
    pages: Range<u64>,
    method: Method,
) -> Step<u64> {
    let tree = change.tree(inode);
    match method {
        Method::Free => {
            if pages.contains(&0) {
                inline::write(change, tree, &[])?;
            }
            cut_out(change, inode, pages.clone())?;
            Ok(pages.end)
        }
        Method::MarkUnwritten => {
            let (written, next) = written_extents(change, inode, &pages)?;
            for extent in written {
                extents::mark_unwritten(change, tree, extent, &pages)?;
            }
            Ok(next)
        }
        Method::Overwrite => {
            if pages.contains(&0) {
                zero_part(change, inode, 0..PAGE_BYTES)?;
            }
            let (written, next) = written_extents(change, inode, &pages)?;
            let first = written.first().map_or(next, |it| it.logical.max(pages.start));
            let some = first..next.min(first + BLOCKS_PER_TRANSACTION);
            for piece in written.into_iter().filter_map(|extent| extent.clip(&some)) {
                let zeros = vec![(Bytes::from_static(&ZEROS), false); piece.length as usize];
                store_pages(change, inode, piece.logical, zeros)?;
            }
            Ok(some.end)
        }
    }
}

/// Clears both edges of `bytes` and some of the pages between. Returns what is left to clear.
pub(crate) fn clear_some(
    change: &mut Transaction,
    inode: InodeId,
    bytes: &Range<u64>,
    method: Method,
) -> Step<Range<u64>> {
    change.may_use_reserve = true;
    require_new_version(change, inode)?;
    change.note_writer(inode)?;
    touch(change.inode_mut(inode)?);
    let whole = bytes.start.div_ceil(PAGE_BYTES)..bytes.end / PAGE_BYTES;
    let head_end = (whole.start * PAGE_BYTES).min(bytes.end);
    zero_part(change, inode, bytes.start..head_end)?;
    zero_part(change, inode, (whole.end * PAGE_BYTES).max(head_end)..bytes.end)?;
    let next = match whole.is_empty() {
        true => whole.end,
        false => clear_pages(change, inode, whole.clone(), method)?,
    };
    Ok(next * PAGE_BYTES..whole.end * PAGE_BYTES)
}
