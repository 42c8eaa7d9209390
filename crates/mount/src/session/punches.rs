//! `fallocate`. A punch or a zeroing keeps the file's lock until the kernel has wiped the range from
//! its cache, and where the file may be mapped, takes effect only then. [`Punch`] says why.

use std::ops::Range;
use std::rc::Rc;

use futures::future::join_all;
use glockworks_fs::interface::{Error, InodeId, Operations, SizeHold, SpaceChange, UpperCache};
use glockworks_runtime::{spawn, timeout};
use nix::errno::Errno;
use scopeguard::ScopeGuard;

use super::Session;
use super::call::{Call, Outcome};
use super::deadlines::in_time;
use super::sizes::LONGEST_HOLD;
use crate::cache::{Effect, Loan, Order, Phase, Punch};
use crate::kernel::abi::AllocateIn;

impl<F: Operations> Session<F> {
    pub(super) async fn change_space(self: &Rc<Self>, call: &mut Call) -> Outcome {
        let AllocateIn { handle, offset, length, mode, .. } = call.request.take()?;
        self.check_handle(handle).await?;
        self.settle_claim(handle).await?;
        let (inode, thread, bytes) = (call.inode, call.thread(), offset..offset + length);
        let keep_size = mode as i32 & libc::FALLOC_FL_KEEP_SIZE != 0;
        let change = match mode as i32 & !libc::FALLOC_FL_KEEP_SIZE {
            0 => SpaceChange::Allocate { keep_size },
            libc::FALLOC_FL_PUNCH_HOLE => SpaceChange::PunchHole,
            libc::FALLOC_FL_ZERO_RANGE => SpaceChange::Zero { keep_size },
            _ => return Err(Errno::EOPNOTSUPP.into()),
        };
        let defers = !matches!(change, SpaceChange::Allocate { .. }) && self.fills_writable(inode);
        if defers && !in_time(self.cache.can_follow_wipe(thread)).await? {
            return Err(Errno::EOPNOTSUPP.into());
        }
        self.merge_late_stores(inode, bytes.clone()).await?;
        self.drop_privileges(call).await?;
        let admit_size = async || match keep_size {
            true => Ok(()),
            false => self.admit_allocation(inode, bytes.end, thread).await,
        };
        let Some(hold) = self.filesystem.change_space(inode, bytes.clone(), change).await? else {
            admit_size().await?;
            return call.reply(&());
        };

        // However this ends, even by a fencing, the range stays closed until any wipe is over.
        let cache = Rc::clone(&self.cache);
        let punch = scopeguard::guard(cache.begin_punch(inode, &bytes, thread), move |punch| {
            punch.enter(Phase::Released);
            if !cache.is_pending(inode, |it| it.effect == Effect::Wipe) {
                return cache.end_punch(&punch);
            }
            spawn(async move {
                cache.see_landed(inode, |it| it.effect == Effect::Wipe).await;
                cache.end_punch(&punch);
            });
        });
        in_time(self.cache.recall_pages(inode, punch.pages.clone(), false)).await?;
        if !defers {
            in_time(self.filesystem.clear(&hold, bytes.clone(), change)).await??;
            punch.enter(Phase::Held);
        } else if punch.is_crowded() {
            return Err(Errno::EBUSY.into());
        }
        admit_size().await?;
        self.cache.send_size(inode, thread, 0, Effect::Wipe);
        self.cache.answer_punch(&punch);
        let unfinished = (self.begin_change(inode), self.cache.at_risk.add(inode));
        call.reply(&())?;
        let session = Rc::clone(self);
        self.start(None, async move {
            session.follow_wipe(&punch, hold, bytes, change).await;
            drop(unfinished);
        });
        Ok(())
    }

    async fn follow_wipe(
        &self,
        punch: &Punch,
        hold: SizeHold,
        bytes: Range<u64>,
        change: SpaceChange,
    ) {
        let inode = hold.attributes.inode;
        let recall = || self.cache.recall_pages(inode, punch.pages.clone(), false);
        let wiped = self.cache.see_landed(inode, |it| it.effect == Effect::Wipe);
        if punch.has_taken_effect() {
            let _in_time = timeout(LONGEST_HOLD, wiped).await;
            return drop(recall());
        }
        // The call has succeeded, so a fencing or damage is reported as it is for a write.
        let mut loss = scopeguard::guard(Error::Fenced, |error| {
            tracing::warn!(inode = inode.0, %error, "a punch is lost");
            let mut handles = self.handles.borrow_mut();
            handles.note_loss(inode, Errno::from_raw(error.errno()));
            if error == Error::Fenced {
                handles.note_fenced_with_changes(inode);
            }
        });
        if timeout(LONGEST_HOLD, wiped).await.is_ok() {
            // Those that must follow the punch join the backlog only in the next phase.
            let earlier_stores = self.cache.backlog.landed(inode, &punch.pages);
            punch.enter(Phase::Wiped);
            earlier_stores.await;
            punch.await_loans().await;
        } else {
            punch.enter(Phase::Overdue);
            recall().await;
        }
        match self.filesystem.clear(&hold, bytes, change).await {
            Ok(()) => _ = ScopeGuard::into_inner(loss),
            Err(error) => *loss = error,
        }
        self.cache.attributes_changed(inode);
        drop(recall());
    }

    /// For a read, with its thread and the number that it came with. Ends when no punch keeps its pages back.
    pub(super) async fn pass_punches(
        &self,
        (inode, pages): (InodeId, &Range<u64>),
        reader: (u32, u64),
        loan: &mut Option<Loan>,
    ) -> Outcome {
        while let Some(punch) =
            self.cache.punch_in_the_way((inode, pages), self.fills_writable(inode), loan.as_ref())
        {
            loan.take();
            *loan = in_time(Box::pin(self.cache.wait_to_fill(punch, pages, reader))).await??;
        }
        Ok(())
    }

    /// The punch that must take effect before these dirty pages go to the file.
    pub(super) async fn punch_to_follow(
        &self,
        inode: InodeId,
        pages: &Range<u64>,
    ) -> Option<Rc<Punch>> {
        let punch = self.cache.punch_over(inode, pages).filter(|it| !it.has_taken_effect())?;
        let order = Box::pin(self.cache.order_of_store(&punch, pages)).await;
        // While the supervisor answers writes in our place, the wipe does not wait for them.
        if order == Order::Unknown || !self.cache.link.has_caught_up() {
            tracing::warn!(inode = inode.0, "a late punch may have wiped stores that followed it");
            self.handles.borrow_mut().note_loss(inode, Errno::EIO);
        }
        (order == Order::After).then_some(punch)
    }

    /// For a call that takes no lock, and must see what has been punched in `inode`, or in any file.
    /// A `syncfs` waits only for punches that have been answered, since another may be waiting for it.
    pub(super) async fn await_punches(&self, inode: Option<InodeId>) -> Result<(), Errno> {
        let mut punches = match inode {
            Some(inode) => Vec::from_iter(self.cache.punch_of(inode)),
            None => self.cache.all_punches(),
        };
        punches.retain(|punch| inode.is_some() || punch.being_wiped().is_some());
        if !punches.is_empty() {
            in_time(Box::pin(join_all(punches.iter().map(|punch| punch.effect())))).await?;
        }
        Ok(())
    }
}
