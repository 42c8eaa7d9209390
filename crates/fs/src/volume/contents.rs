//! Putting bytes into a file, within one transaction. Nothing here waits, or knows of locks.
//!
//! Blocks are allocated at once, so a write that was accepted cannot run out of space.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use glockworks_format::extents::{self, Extent};
use glockworks_format::{inline, sums::Sum};
use serde::{Deserialize, Serialize};

use super::attributes::{drop_privileges, may_be_running, require_mutable, touch};
use super::clearing::require_zeros_up_to;
use super::file::{PAGE, bytes_within, check_growth, pages_of, regular_file};
use super::growth::require_last_page;
use super::shortage::Search;
use super::space;
use super::sums::{self, Funding};
use super::windows::allocate_at_end;
use super::{Step, Stop, Transaction, Want};
use crate::interface::{Error, InodeId, PAGE_BYTES};

/// Leaves room in an inode for a name in doubt, or a receipt or two.
pub(crate) const INLINE_BYTES_MAX: u64 = 256;
/// The block store caches new files for their first readers, but that halves a stream's speed.
const CACHED_BYTES_MAX: u64 = 64 << 20;

/// A page as it reads now, zero-padded, with `new` at its byte `from`. `None` if it is a hole.
///
/// The result will get a good sum, so the old sum must vouch for every byte that is kept.
pub(crate) fn patched_page(
    reading: &mut Transaction,
    inode: InodeId,
    (page, size): (u64, u64),
    (from, new): (usize, &[u8]),
) -> Step<Option<BytesMut>> {
    let (valid, to, tree) = (bytes_within(page, size), from + new.len(), reading.tree(inode));
    let patch = |stored: &[u8]| {
        let (mut contents, valid) = (BytesMut::zeroed(PAGE), valid.min(stored.len()));
        contents[..valid].copy_from_slice(&stored[..valid]);
        contents[from..to].copy_from_slice(new);
        contents
    };
    match extents::map(reading, tree, page..page + 1)?.first() {
        _ if valid == 0 => Ok(None),
        Some(extent) if extent.unwritten => Ok(None),
        Some(_) if from == 0 && to >= valid => Ok(Some(patch(&[]))),
        Some(extent) => {
            let stored = reading.edge(inode, extent.physical)?;
            let sum = glockworks_format::sums::get(reading, tree, page..page + 1)?[0];
            let contents = patch(&stored.page);
            // A write that puts back just what was spoiled makes the old sum true again.
            let is_vouched_for = stored.has(0..from.min(valid))
                && stored.has(to..valid)
                && (sum.admits(&stored.page[..valid]) || sum.admits(&contents[..valid]));
            if !is_vouched_for {
                return Err(Error::DamagedData { inode, offset: page * PAGE_BYTES }.into());
            }
            Ok(Some(contents))
        }
        None if page == 0 => {
            let stored = inline::read(reading, tree)?;
            Ok((!stored.is_empty()).then(|| patch(&stored)))
        }
        None => Ok(None),
    }
}

/// As [`patched_page`], with no change.
pub(crate) fn page_contents(
    reading: &mut Transaction,
    inode: InodeId,
    page: u64,
    size: u64,
) -> Step<Option<BytesMut>> {
    patched_page(reading, inode, (page, size), (0, &[]))
}

/// Gives blocks to the holes among `pages`. Returns where all of them now lie, in order, and who
/// pays for their sums.
fn allocate_pages(
    change: &mut Transaction,
    inode: InodeId,
    pages: Range<u64>,
) -> Step<(Vec<Extent>, Funding)> {
    let tree = change.tree(inode);
    let mut existing = extents::map(change, tree, pages.clone())?.into_iter().peekable();
    let (mut mapped, mut next, mut funding) = (Vec::new(), pages.start, Funding::Reserved);
    while next < pages.end {
        let extent = match existing.next_if(|extent| extent.logical == next) {
            Some(extent) => extent,
            None => {
                let hole = next..existing.peek().map_or(pages.end, |extent| extent.logical);
                let filled = fill_hole(change, inode, hole, false)?;
                let bytes = u64::from(filled.length) * PAGE_BYTES;
                change.claim_backing(filled.physical * PAGE_BYTES, bytes)?;
                funding = Funding::Ordinary;
                filled
            }
        };
        next = extent.logical_end();
        mapped.push(extent);
    }
    for &piece in mapped.iter().filter(|extent| extent.unwritten) {
        super::unwritten::mark_written(change, inode, piece)?;
    }
    Ok((mapped, funding))
}

/// Gives blocks to the start of `hole`, next to those before it if it can.
pub(crate) fn fill_hole(
    change: &mut Transaction,
    inode: InodeId,
    hole: Range<u64>,
    unwritten: bool,
) -> Step<Extent> {
    let tree = change.tree(inode);
    let before = extents::floor(change, tree, hole.start)?;
    let goal = before.filter(|it| it.logical_end() == hole.start).map(|it| it.run().end());
    let wanted = (hole.end - hole.start).try_into().unwrap_or(u32::MAX);
    let run = if !unwritten && hole.start == change.inode(inode)?.size.get().div_ceil(PAGE_BYTES) {
        allocate_at_end(change, inode, (hole.start, goal), wanted)?
    } else {
        space::allocate(change, change.room, goal, wanted)?
    };
    let extent = Extent { logical: hole.start, physical: run.start, length: run.length, unwritten };
    extents::insert(change, tree, extent)?;
    // The fault that a block is lent for may only be reading.
    if !(unwritten
        && change.is_a_loan
        && change.inode_mut(inode)?.add_lent_blocks(run.length.into()))
    {
        change.answer_to_quotas(inode);
    }
    if change.space.backing.grain_bytes().is_some() {
        // A long allocation writes nothing else, but each new group's header can count for megabytes.
        let group = change.geometry.group_of_block(run.start).expect("it came from a group");
        change.claim_backing(change.geometry.group_place(group).address, 1)?;
    }
    Ok(extent)
}

/// Replaces whole pages, from `first` on. Each run is marked with whether it is one page, and an edge.
pub(crate) fn store_pages(
    change: &mut Transaction,
    inode: InodeId,
    first: u64,
    pages: Vec<(Bytes, bool)>,
) -> Step<()> {
    let count: usize = pages.iter().map(|(run, _)| run.len() / PAGE).sum();
    let (size, written) = (change.inode(inode)?.size.get(), first..first + count as u64);
    if !size.is_multiple_of(PAGE_BYTES) && written.contains(&(size / PAGE_BYTES)) {
        change.require_shrink_committed(inode)?;
    }
    if first >= CACHED_BYTES_MAX / PAGE_BYTES {
        change.note_stream();
    }
    if first == 0 {
        inline::write(change, change.tree(inode), &[])?;
    }
    let (mapped, funding) = allocate_pages(change, inode, written)?;
    write_pages(change, inode, &mapped, pages, funding)
}

/// The one way by which data gets into a file's blocks, so that none goes without its sum.
///
/// `mapped` has no gap, and a block for each page. Their bytes past the file's new size are zeros.
pub(super) fn write_pages(
    change: &mut Transaction,
    inode: InodeId,
    mapped: &[Extent],
    pages: Vec<(Bytes, bool)>,
    funding: Funding,
) -> Step<()> {
    let Some(first) = mapped.first().map(|extent| extent.logical) else { return Ok(()) };
    let size = change.inode(inode)?.size.get();
    let new = Vec::from_iter(pages.iter().flat_map(|(run, _)| sums::compute(run)));
    let old = sums::record(change, inode, first, &new, funding)?;
    let contents = pages.iter().flat_map(|(run, _)| run.chunks(PAGE));
    let blocks = mapped.iter().flat_map(|extent| extent.physical..extent.run().end());
    for (index, (bytes, block)) in contents.zip(blocks).enumerate() {
        // An append leaves the old sum true, since that covers only what lies within the old size.
        let page = first + index as u64;
        let keeps_old_sum = match bytes_within(page, size) {
            PAGE => [Sum::NONE, new[index]].contains(&old[index]),
            valid => old[index].admits(&bytes[..valid]),
        };
        if !keeps_old_sum {
            change.note_overwrite(block, inode, page);
        }
    }

    let (mut mapped, mut blocks) = (mapped.iter().map(|extent| extent.run()), 0..0);
    for (mut run, is_edge) in pages {
        while !run.is_empty() {
            if blocks.is_empty() {
                blocks = mapped.next().map(|it| it.start..it.end()).expect("each page has a block");
            }
            let count = (run.len() / PAGE).min((blocks.end - blocks.start) as usize);
            change.write_data(inode, blocks.start, run.split_to(count * PAGE), is_edge);
            blocks.start += count as u64;
        }
    }
    Ok(())
}

/// Zeroes the garbage after the end of a file that is about to grow.
pub(crate) fn clear_tail(change: &mut Transaction, inode: InodeId, size: u64) -> Step<()> {
    let (page, used) = (size / PAGE_BYTES, size as usize % PAGE);
    if used > 0
        && let Some(extent) = extents::map(change, change.tree(inode), page..page + 1)?.first()
        && !extent.unwritten
        && let stored = change.edge(inode, extent.physical)?
        && (!stored.has(used..PAGE) || stored.page[used..].iter().any(|&byte| byte != 0))
        && let Some(contents) = page_contents(change, inode, page, size)?
    {
        change.require_shrink_committed(inode)?;
        write_pages(change, inode, &[*extent], vec![(contents.freeze(), true)], Funding::Reserved)?;
    }
    Ok(())
}

/// Call before replacing a file's bytes where they lie.
///
/// A crash can leave those on the disk without their record. A fenced node that runs the file would
/// then find its old version, and let the program go on.
pub(crate) fn require_new_version(change: &mut Transaction, inode: InodeId) -> Step<()> {
    match !change.has_new_version && may_be_running(&change.inode(inode)?) {
        true => Err(Stop::Wants(Want::NewVersion(inode))),
        false => Ok(()),
    }
}

pub(crate) fn write_segment(
    change: &mut Transaction,
    inode: InodeId,
    segment: &Segment,
) -> Step<()> {
    let size = require_mutable(regular_file(change, inode)?)?.size.get();
    let (offset, mut data) = (segment.offset, segment.data.clone());
    if !segment.may_grow {
        change.draw_on_promise();
        if change.search == Search::Always {
            change.search = Search::UnlessJustFailed;
        }
        data.truncate(size.saturating_sub(offset).try_into().unwrap_or(usize::MAX));
    }
    if data.is_empty() {
        return Ok(());
    }
    let new_size = offset.saturating_add(data.len() as u64).max(size);
    check_growth(size, new_size)?;
    let written = pages_of(offset, data.len());
    require_last_page(size, new_size, |it| written.contains(&it) || segment.last_page == Some(it))?;
    let tree = change.tree(inode);
    if new_size <= INLINE_BYTES_MAX && extents::floor(change, tree, 0)?.is_none() {
        let mut bytes = inline::read(change, tree)?;
        bytes.resize(new_size as usize, 0);
        bytes[offset as usize..][..data.len()].copy_from_slice(&data);
        inline::write(change, tree, &bytes)?;
    } else {
        if offset < size {
            require_new_version(change, inode)?;
            // A mapping's stores have been accepted already, so their commit waits for room instead.
            if segment.may_grow {
                change.claim_backing_to_overwrite((size - offset).min(data.len() as u64))?;
            }
        }
        write_blocks(change, inode, offset, &data, size)?;
    }
    if !segment.may_grow {
        change.honour_promise();
    }
    if offset < size {
        change.note_writer(inode)?;
    }
    let stored = change.inode_mut(inode)?;
    stored.size.set(new_size);
    touch(stored);
    if segment.drop_privileges {
        drop_privileges(stored);
    }
    Ok(())
}

/// For a mapping's pages that have been refused room. Those that replace data need none, and must not
/// be lost with their neighbours.
pub(crate) fn write_only_over_data(
    change: &mut Transaction,
    inode: InodeId,
    segment: &Segment,
) -> Step<()> {
    let (bytes, pages) = (segment.bytes(), pages_of(segment.offset, segment.data.len()));
    for extent in extents::map(change, change.tree(inode), pages)?.iter().filter(|it| !it.unwritten)
    {
        let offset = bytes.start.max(extent.logical * PAGE_BYTES);
        let end = bytes.end.min(extent.logical_end() * PAGE_BYTES);
        let data =
            segment.data.slice((offset - bytes.start) as usize..(end - bytes.start) as usize);
        write_segment(change, inode, &Segment { offset, data, ..*segment })?;
    }
    Ok(())
}

fn write_blocks(
    change: &mut Transaction,
    inode: InodeId,
    offset: u64,
    data: &Bytes,
    size: u64,
) -> Step<()> {
    let (pages, end) = (pages_of(offset, data.len()), offset + data.len() as u64);
    if size / PAGE_BYTES < pages.start {
        require_zeros_up_to(change, inode, size, pages.start)?;
        clear_tail(change, inode, size)?;
    }
    let (mut contents, mut rest) = (Vec::with_capacity(3), data.clone());
    while !rest.is_empty() {
        let from = end - rest.len() as u64;
        let (page, start) = (from / PAGE_BYTES, from - from % PAGE_BYTES);
        if from == start && rest.len() >= PAGE {
            contents.push((rest.split_to(rest.len() / PAGE * PAGE), false));
            continue;
        }
        let to = end.min(start + PAGE_BYTES);
        let new = rest.split_to((to - from) as usize);
        let within = (from - start) as usize;
        let merged =
            patched_page(change, inode, (page, size), (within, &new))?.unwrap_or_else(|| {
                let mut fresh = BytesMut::zeroed(PAGE);
                fresh[within..][..new.len()].copy_from_slice(&new);
                fresh
            });
        contents.push((merged.freeze(), true));
    }
    store_pages(change, inode, pages.start, contents)
}

/// Bytes for pages whose locks the sender holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub(crate) offset: u64,
    pub(crate) data: Bytes,
    /// False for pages from a mapping, whose bytes past the end of the file are dropped.
    pub(crate) may_grow: bool,
    /// The sender holds this page's lock too, because the file was seen to end in it.
    pub(crate) last_page: Option<u64>,
    pub(crate) drop_privileges: bool,
}

impl Segment {
    /// Whether it is from a mapping, and [some of it](write_only_over_data) may fit after all.
    pub(crate) fn may_fit_in_part(&self, refusal: &Error) -> bool {
        !self.may_grow
            && self.data.len() > PAGE
            && matches!(refusal, Error::NoSpace | Error::OverQuota)
    }

    pub(crate) fn bytes(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.data.len() as u64)
    }
}
