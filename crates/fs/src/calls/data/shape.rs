//! Changing which parts of a file have blocks: truncating, allocating ahead, beginning a punch.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Kind, Mode};
use glockworks_runtime::sleep;

use super::Data;
use crate::interface::{Error, InodeId, PAGE_BYTES, Result, SizeHold, SpaceChange};
use crate::node::lock_of;
use crate::setback::Attempt;
use crate::volume::Transaction;
use crate::volume::attributes::now;
use crate::volume::clearing::{Method, clear_some};
use crate::volume::file::SIZE_MAX;
use crate::volume::shape::{allocate_ahead, extend};

/// After this long, the volume's usage shows what other nodes had freed before a call began.
const USAGE_LAG: Duration = Duration::from_secs(7);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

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
                && self.reaper.blocks_in_prospect().await? < left.end.saturating_sub(left.start)
            {
                return Err(Error::NoSpace.into());
            }
            note_progress();
        }
        let Some(held) = kept else { return Ok(None) };
        let attributes = self.describe(&held).await?;
        Ok(Some(self.lend(Rc::new(held), Mode::Exclusive, attributes)))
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
        self.transact(rehearse).await
    }

    /// The caller has the hold that [`Self::change_space`] returned.
    pub(crate) async fn clear(
        self: &Rc<Self>,
        inode: InodeId,
        mut bytes: Range<u64>,
        kind: SpaceChange,
    ) -> Result<()> {
        self.upper.bytes_will_change(inode, bytes.clone());
        let state = self.inodes.get(inode).ok_or(Error::Fenced)?;
        let (mut method, end) = (Method::of(kind), bytes.end);
        while !bytes.is_empty() {
            let step = |change: &mut Transaction| clear_some(change, inode, &bytes, method);
            let attempt = async || self.transact_resizing(&state, step).await;
            match self.call_patiently(attempt).await {
                Ok(rest) => {
                    (bytes, method) = (rest, Method::of(kind));
                    self.member.note_progress(lock_of(Kind::Inode, inode), self.next_number());
                }
                Err(Error::NoSpace) if !matches!(method, Method::Overwrite) => {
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
            let attempt = async || self.transact_resizing(&state, step).await;
            self.call_patiently(attempt).await?;
        }
        Ok(())
    }
}
