//! Changing which parts of a file have blocks: truncating, allocating ahead, beginning a punch.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Deadline, Kind, Mode};
use glockworks_runtime::sleep;

use super::Data;
use crate::coherence::Held;
use crate::interface::{Error, InodeId, PAGE_BYTES, Result, SizeHold, SpaceChange};
use crate::node::lock_of;
use crate::setback::Attempt;
use crate::volume::attributes::{now, require_mutable};
use crate::volume::clearing::{Method, clear_some};
use crate::volume::file::{SIZE_MAX, regular_file};
use crate::volume::losses::keep_advances_for_good;
use crate::volume::shape::{allocate_ahead, extend};
use crate::volume::{Step, Transaction};

/// After this long, the volume's usage shows what other nodes had freed before a call began.
const USAGE_LAG: Duration = Duration::from_secs(7);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A call's deadline is renewed whenever it has got through this many pages, which is 256 MiB.
const PIECE_PAGES: u64 = 1 << 16;

impl Data {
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
        let pages = bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES);
        if let SpaceChange::Allocate { keep_size } = kind {
            let stamp = |change: &mut Transaction, is_last| {
                change.inode_mut(inode)?.changed = now();
                if is_last && !keep_size { extend(change, inode, bytes.end) } else { Ok(()) }
            };
            return self.allocate(inode, pages, None, stamp).await.map(|()| None);
        }
        // A zeroing may yet be refused, so it sets the size and the times in its second half.
        let (is_zeroing, stamp) =
            (!matches!(kind, SpaceChange::PunchHole), |_: &mut Transaction, _| Ok(()));
        // Then the pass under the lock, which holds other nodes up, finds little or nothing to do.
        if is_zeroing && pages.end - pages.start > PIECE_PAGES {
            self.allocate(inode, pages.clone(), None, stamp).await?;
        }
        let held = self.locks.lock_exactly(inode, Mode::Exclusive).await?;
        self.calls.require_mutable(&held).await?;
        self.hosts.prepare_to_change(&held, pages.clone()).await?;
        self.rehearse_clearing(inode, &bytes, kind).await?;
        if is_zeroing {
            self.allocate(inode, pages, Some(&held), stamp).await?;
        }
        let attributes = self.hosts.describe(&held).await?;
        Ok(Some(self.locks.lend(Rc::new(held), Mode::Exclusive, attributes)))
    }

    /// Fills the holes of `pages`. Each step takes the lock, unless that is `kept`, and ends with
    /// `stamp`, which is told whether it is the last.
    async fn allocate(
        self: &Rc<Self>,
        inode: InodeId,
        mut pages: Range<u64>,
        kept: Option<&Held>,
        stamp: impl Fn(&mut Transaction, bool) -> Step<()>,
    ) -> Attempt<()> {
        let (began, mut piece) = (glockworks_runtime::now(), pages.start);
        let (mut has_room_up_to, mut _is_long) = (0, None);
        while !pages.is_empty() {
            let mut taken = None;
            let held = match kept {
                Some(held) => held,
                None => taken.insert(self.locks.lock_exactly(inode, Mode::Exclusive).await?),
            };
            let step = self.hosts.transact_resizing(held, |change| {
                keep_advances_for_good(change, inode)?;
                if require_mutable(regular_file(change, inode)?)?.quota_tree().is_some() {
                    change.inode_mut(inode)?.note_room_kept();
                    change.answer_to_quotas(inode);
                }
                let left = allocate_ahead(change, inode, pages.clone())?;
                stamp(change, left.start >= pages.end).map(|()| left)
            });
            let left = step.await?;
            self.hosts.loans.take(inode, &(pages.start..left.start));
            drop(taken);
            pages.start = left.start;
            let needed = left.end.saturating_sub(left.start);
            // While others delete, each search finds a scrap, and the call would run out of time.
            if began.elapsed() > USAGE_LAG && self.reaper.blocks_in_prospect().await? < needed {
                return Err(Error::NoSpace.into());
            }
            self.note_step(inode, &mut piece, pages.start);
            if needed > PIECE_PAGES && pages.start >= has_room_up_to {
                _is_long = Some(Rc::clone(&self.node.space.long_allocations));
                let room = Box::pin(self.node.take_groups_ahead(needed)).await?;
                has_room_up_to = pages.start + room.max(PIECE_PAGES);
            }
        }
        Ok(())
    }

    /// For long work that has come as far as `page`, in the piece that starts at `piece`.
    fn note_step(&self, inode: InodeId, piece: &mut u64, page: u64) {
        self.node.member.note_progress(lock_of(Kind::Inode, inode), self.node.next_number());
        if page >= *piece + PIECE_PAGES {
            *piece = page;
            Deadline::current().renew();
        }
    }

    /// Changes nothing, but fails as [`Self::clear`] would now, and fetches what that will need.
    async fn rehearse_clearing(
        self: &Rc<Self>,
        inode: InodeId,
        bytes: &Range<u64>,
        kind: SpaceChange,
    ) -> Attempt<()> {
        let rehearse = |change: &mut Transaction| {
            change.is_rehearsal = true;
            clear_some(change, inode, bytes, Method::of(kind)).map(drop)
        };
        self.node.transact(rehearse).await
    }

    /// The caller has the hold that [`Self::change_space`] returned.
    pub(crate) async fn clear(
        self: &Rc<Self>,
        inode: InodeId,
        mut bytes: Range<u64>,
        kind: SpaceChange,
    ) -> Result<()> {
        self.locks.upper.bytes_will_change(inode, bytes.clone());
        let state = self.locks.inodes.get(inode).ok_or(Error::Fenced)?;
        let (mut method, mut piece, end) = (Method::of(kind), bytes.start / PAGE_BYTES, bytes.end);
        while !bytes.is_empty() {
            let step = |change: &mut Transaction| clear_some(change, inode, &bytes, method);
            let attempt = async || self.hosts.transact_resizing(&state, step).await;
            match self.node.call_patiently(attempt).await {
                Ok(rest) => {
                    (bytes, method) = (rest, Method::of(kind));
                    self.note_step(inode, &mut piece, bytes.start / PAGE_BYTES);
                }
                Err(Error::NoSpace | Error::OverQuota) if !matches!(method, Method::Overwrite) => {
                    method = Method::Overwrite;
                }
                Err(Error::Unavailable(_)) => sleep(RETRY_PAUSE).await,
                Err(error) => return Err(error),
            }
        }
        if matches!(kind, SpaceChange::Zero { keep_size: false }) {
            let step = |change: &mut Transaction| {
                change.may_use_reserve = true;
                extend(change, inode, end)
            };
            let attempt = async || self.hosts.transact_resizing(&state, step).await;
            self.node.call_patiently(attempt).await?;
        }
        Ok(())
    }
}
