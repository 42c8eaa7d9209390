//! Opening and closing.

use std::rc::Rc;

use glockworks_cluster::{Kind, Mode};
use glockworks_format::{Inode, Time};

use super::Data;
use crate::access::{Credentials, Rights};
use crate::calls::checks::check_stored;
use crate::interface::{DueOpen, Error, InodeId, LossTally, Opened, Result};
use crate::node::lock_of;
use crate::setback::{Attempt, Setback};
use crate::volume::View;
use crate::volume::attributes::{now, require_mutable};
use crate::volume::opens::{is_open_due, looks_unused};

impl Data {
    /// What [`Self::open`] would do, if that needs no wait and succeeds.
    pub(crate) fn open_at_once(
        &self,
        caller: &Credentials,
        inode: InodeId,
        wanted: Rights,
    ) -> Option<Opened> {
        let state = self.locks.at_hand(inode)?;
        let opened = self.node.inspect_at_once(|reading| {
            let stored = reading.inode(inode)?;
            let (size, due) = self.size_and_due_open(&stored)?;
            if wanted.include_writing() {
                require_mutable(stored)?;
            }
            check_stored(caller, &stored, |caller, file| caller.may_access(file, wanted))?;
            Ok(Opened {
                contended: false,
                size,
                losses: self.hosts.count_here(reading, inode)?,
                due,
            })
        })?;
        state.opens.update(|opens| opens + 1);
        Some(opened)
    }

    fn size_and_due_open(&self, stored: &Inode) -> Result<(u64, Option<DueOpen>)> {
        if stored.has_flag(Inode::DYING) {
            return Err(Error::Stale);
        }
        let due = (self.node.has_checksums() && is_open_due(stored))
            .then(|| DueOpen { changed_nanoseconds: stored.changed.as_nanoseconds() });
        Ok((stored.size.get(), due))
    }

    pub(crate) async fn open(
        self: &Rc<Self>,
        caller: &Credentials,
        inode: InodeId,
        wanted: Rights,
    ) -> Attempt<Opened> {
        let mut held = self.locks.lock(inode, Mode::Shared).await?;
        if self.hosts.was_told_a_false_size(&held).await? {
            // The kernel would be given that size, which is forgotten only with the deferral.
            drop(held);
            held = Box::pin(self.locks.lock_exactly(inode, Mode::Shared)).await?;
        }
        let (size, due) = match held.deferred() {
            Some(_) if self.locks.upper.is_watching(inode) => {
                (self.hosts.start_watching(&held).await?, None)
            }
            // An inode is freed only under an exclusive lock, so one answer holds for the deferral.
            Some(deferred) => match deferred.last_seen.get() {
                Some(seen) => (seen.size, None),
                None => (self.hosts.sketch(&held).await?.size, None),
            },
            None => {
                let stored = self.node.inspect(View::Current, |reading| reading.inode(inode));
                self.size_and_due_open(&stored.await?)?
            }
        };
        let due = due.or_else(|| {
            let seen = held.deferred()?.last_seen.get().filter(looks_unused)?;
            let changed = Time::new(seen.changed.seconds, seen.changed.nanoseconds);
            let open = DueOpen { changed_nanoseconds: changed.as_nanoseconds() };
            self.node.has_checksums().then_some(open)
        });
        if wanted.include_writing() {
            self.calls.require_mutable(&held).await?;
        }
        self.calls.check(caller, &held, |caller, file| caller.may_access(file, wanted)).await?;
        // Another node may have reported a hot file's losses since its host was last asked.
        let is_current = |it: &LossTally| !held.is_deferred() || it.told == it.counts;
        let losses = match self.hosts.losses_at_hand(inode).filter(is_current) {
            Some(losses) => losses,
            None => Box::pin(self.hosts.count_under_lock(&held)).await?,
        };
        // A recovery has come meanwhile, and its review could end before the kernel is given this size.
        if held.deferred().is_some_and(|it| it.last_seen.is_in_doubt()) {
            return Err(Setback::Changed);
        }
        held.opens.update(|opens| opens + 1);
        if held.is_deferred() && self.locks.upper.is_watching(inode) {
            held.note_told(size);
        }
        Ok(Opened { contended: held.is_deferred(), size, losses, due })
    }

    /// In the background, since no open waits or fails for it.
    pub(crate) fn record_open(self: &Rc<Self>, inode: InodeId, open: DueOpen) {
        if self.node.opens_being_recorded.borrow_mut().insert(inode, open).is_some() {
            return;
        }
        let this = Rc::clone(self);
        self.node.tasks.spawn(async move {
            match this.store_time_of_open(inode).await {
                Ok(()) => this.locks.upper.refresh_attributes(inode),
                Err(_) => {
                    tracing::debug!(inode = inode.0, "an open is left for the next to record")
                }
            }
            this.node.opens_being_recorded.borrow_mut().remove(&inode);
        });
    }

    /// It has no deadline once it has the lock, which must not leave before the witness is written.
    async fn store_time_of_open(self: &Rc<Self>, inode: InodeId) -> Attempt<()> {
        let is_still_due = |stored: &Inode| {
            // The latest, since others may have come while this waited.
            let open = self.node.opens_being_recorded.borrow()[&inode];
            stored.changed.as_nanoseconds() == open.changed_nanoseconds && is_open_due(stored)
        };
        let lock = async || {
            let held = self.locks.lock(inode, Mode::Shared).await?;
            // A file that nobody changes stays hot for as long as it is seldom used.
            if held.is_deferred() && looks_unused(&self.hosts.sketch(&held).await?) {
                drop(held);
                return Ok(self.locks.lock_exactly(inode, Mode::Shared).await?);
            }
            Ok(held)
        };
        let held = self.node.call_patiently(lock).await?;
        match held.mode() {
            Mode::Exclusive => {
                let store = self.node.transact(|change| {
                    change.is_a_loan = true;
                    if is_still_due(&change.inode(inode)?) {
                        change.inode_mut(inode)?.accessed = now();
                    }
                    Ok(())
                });
                store.await
            }
            Mode::Shared => {
                // Most often another reader has been first.
                self.node.storage.read_last_open(inode, false).await;
                let stored =
                    self.node.inspect(View::Current, |reading| reading.inode(inode)).await?;
                if is_still_due(&stored) {
                    self.node.storage.write_last_open(&stored).await?;
                }
                Ok(())
            }
            // Its host may be writing its inode, and its other times show that it is in use.
            Mode::Deferred | Mode::Unlocked => Ok(()),
        }
    }

    pub(crate) fn close(self: &Rc<Self>, inode: InodeId) {
        let Some(state) = self.locks.inodes.get(inode) else { return };
        state.opens.update(|opens| opens.saturating_sub(1));
        if state.opens.get() == 0 || !self.locks.upper.is_watching(inode) {
            state.forget_told();
            // While it stayed cached, whoever grew the file would wait for this node.
            if state.watch_holder.take().is_some() {
                drop(self.node.member.release(lock_of(Kind::Watch, inode)));
            }
        }
        if state.opens.get() == 0 {
            if !state.is_deferred() && self.hosts.loans.has_any_of(inode) {
                drop(self.node.member.release(lock_of(Kind::Inode, inode)));
            }
            self.node.space.windows.vacate(inode);
            self.sizes.stop_watching(&state);
            self.locks.linger_if_closed(&state);
            self.locks.inodes.remove_if_unused(inode);
            self.hosts.give_back_pages(state);
        }
    }
}
