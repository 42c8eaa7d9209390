//! A mapping's writer puts its pages into unwritten blocks itself, and gives the host only their sums.
//!
//! Such blocks read as zeros and have no sums until the host's commit, so no crash looks like damage.

use std::rc::Rc;

use glockworks_format::extents;
use glockworks_format::sums::Sum;

use super::{Answer, Deferred, Hosts, Site, Work};
use crate::coherence::InodeState;
use crate::interface::{Error, PAGE_BYTES};
use crate::setback::Attempt;
use crate::volume::Transaction;
use crate::volume::attributes::touch;
use crate::volume::contents::{Segment, require_new_version};
use crate::volume::file::{PAGE, pages_of};
use crate::volume::sums::{self, Funding};
use crate::volume::unwritten::mark_written;

impl Hosts {
    /// Returns the writer's turn. If not, the segment must be sent as usual.
    pub(super) async fn write_directly(
        self: &Rc<Self>,
        (state, deferred): (&InodeState, &Deferred),
        segment: &Segment,
        is_alone: bool,
    ) -> Option<Option<u64>> {
        let pages = pages_of(segment.offset, segment.data.len());
        let (run, block) = self.take_blank(state, pages.clone())?;
        if !is_alone || segment.may_grow || !segment.data.len().is_multiple_of(PAGE) {
            return None;
        }
        let part = |from: u64, to: u64| Segment {
            offset: from * PAGE_BYTES,
            data: segment
                .data
                .slice((from - pages.start) as usize * PAGE..(to - pages.start) as usize * PAGE),
            ..segment.clone()
        };
        let data = part(run.start, run.end).data;
        let mut rest = vec![part(pages.start, run.start), part(run.end, pages.end)];
        rest.retain(|it| !it.data.is_empty());
        let sums = Vec::from_iter(sums::compute(&data));
        self.node.member.disk().write_forced(block * PAGE_BYTES, data).await.ok()?;
        let work = Work::Place { page: run.start, block, sums, rest };
        match self.perform_at_host(state, deferred, &work).await {
            Ok(Answer::Written(outcomes, turn)) if outcomes.iter().all(Result::is_ok) => Some(turn),
            _ => {
                self.end_doubt(state.id, deferred).await;
                None
            }
        }
    }
}

impl Site<'_> {
    pub(super) async fn place(
        &self,
        (page, block): (u64, u64),
        new: &[Sum],
        rest: &[Segment],
    ) -> Attempt<Answer> {
        let (inode, pages) = (self.inode(), page..page + new.len() as u64);
        let place = |change: &mut Transaction| {
            require_new_version(change, inode)?;
            let mapped = extents::map(change, change.tree(inode), pages.clone())?;
            let piece = mapped.first().and_then(|it| it.clip(&pages));
            let piece = piece
                .filter(|it| it.unwritten && (it.physical, it.logical_end()) == (block, pages.end));
            mark_written(change, inode, piece.ok_or(Error::Invalid)?)?;
            sums::record(change, inode, page, new, Funding::Reserved)?;
            change.note_writer(inode)?;
            touch(change.inode_mut(inode)?);
            Ok(change.inode(inode)?.writers_turn())
        };
        let turn = self.transact(place).await?;
        match self.write(rest).await? {
            Answer::Written(outcomes, later) => Ok(Answer::Written(outcomes, later.or(Some(turn)))),
            other => Ok(other),
        }
    }
}
