//! The host's work on a log's tail: collecting it, lending it, and confirming its commit.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_cluster::{Incarnation, Kind, Tenure};
use glockworks_format::{FileType, Inode};
use glockworks_runtime::{random, timeout};

use super::{LONGEST_PIECE, Piece, Tail};
use crate::hot::appends::{Follower, offsets_before};
use crate::hot::{Deferred, Site, Work};
use crate::node::lock_of;
use crate::peers::messages::Message;
use crate::setback::Attempt;
use crate::volume::contents::{Segment, write_segment};
use crate::volume::losses::{dismiss_keepers, record_of};
use crate::volume::{Owner, Transaction, View};

/// Most hosts commit for some other reason within this time.
const LONGEST_DELAY: Duration = Duration::from_millis(400);
/// Most keepers call their host again within this time. With the delay, it makes half a second.
const NEWS_PATIENCE: Duration = Duration::from_millis(100);
/// For how long a commit stands for the next. It exceeds the delay, so a busy log's commits keep it up.
const LONGEST_TRUST: Duration = Duration::from_millis(500);

impl Site<'_> {
    /// Call before any other work.
    pub(crate) async fn collect_tails(&self, deferred: &Deferred, tenure: Tenure) -> Attempt<()> {
        if deferred.tails.collected.get() != Some(tenure) {
            let _alone = deferred.tails.collecting.lock().await;
            if deferred.tails.collected.get() != Some(tenure) {
                Box::pin(self.put_back_tails(deferred)).await?;
                deferred.tails.collected.set(Some(tenure));
                self.size_shown.take();
            }
        }
        Ok(())
    }

    async fn put_back_tails(&self, deferred: &Deferred) -> Attempt<()> {
        let (this, inode) = (self.hosts, self.inode());
        let mut holders = this.node.member.watchers(lock_of(Kind::Host, inode));
        let stored = self.inspect(View::Current, |at| at.inode(inode)).await?;
        if stored.file_type() != Some(FileType::Regular) {
            return Ok(());
        }
        let record = self.inspect(View::Current, |at| record_of(at, inode)).await?;
        // They are the host's to give back, whichever node has made them.
        if !record.advances.is_empty() {
            self.review_advances();
        }
        let mut listed = Vec::from_iter(record.keepers.iter().map(|&it| Incarnation(it)));
        listed.retain(|&it| it != this.node.member.incarnation());
        holders.retain(|it| !listed.contains(it));
        // Nobody must blame this node for the time that it takes to fence a holder.
        let _waiting = this.node.member.begin_long_job();
        let ask = |&to| this.peers.tell(to, inode, Message::ReportTail(inode));
        let answers = join_all(listed.iter().chain(&holders).map(ask)).await;
        let have_all_answered = answers[..listed.len()].iter().all(Option::is_some);
        let others = answers.into_iter().flatten();
        let reports = Vec::from_iter(others.chain([deferred.tails.kept.borrow_mut().report()]));
        let missing = Tail::missing(&reports, stored.size.get());
        if missing.is_empty() && record.keepers.is_empty() {
            // An earlier try may have been dropped between its transaction and its commit.
            this.node.storage.commit(Owner::Inode(inode)).await?;
            return self.enter().map(drop);
        }
        // These pages need no locks, whose holders may be waiting for this very host. They were
        // recalled for the appends, and a fill since then would have had those committed.
        let put_back = |change: &mut Transaction| {
            change.may_use_reserve = true;
            for &&Piece { offset, ref data, caller, serial } in &missing {
                let (data, last_page) = (data.clone(), None);
                let segment =
                    Segment { offset, data, may_grow: true, last_page, drop_privileges: false };
                write_segment(change, inode, &segment)?;
                serial.leave_receipt(change, inode, caller, offset)?;
            }
            dismiss_keepers(change, inode, have_all_answered)
        };
        self.transact(put_back).await?;
        if !missing.is_empty() {
            tracing::info!(
                inode = inode.0,
                appends = missing.len(),
                "put back a dead host's appends"
            );
        }
        Ok(this.node.storage.commit(Owner::Inode(inode)).await?)
    }

    /// For an append that has just been made at `offset`, behind those of its followers.
    pub(crate) fn add_to_tail(
        &self,
        deferred: &Deferred,
        (work, offset): (&Work, u64),
        followers: &[Follower],
    ) {
        let storage = &self.hosts.node.storage;
        let (&Work::Append { ref data, serial: Some(serial), .. }, Some(sector)) =
            (work, storage.durable_inode(self.inode()))
        else {
            return;
        };
        // A tail does not say whether an append has cleared these bits.
        let durable = Inode::view(&sector);
        if durable.mode.get() & (libc::S_ISUID | libc::S_ISGID) != 0
            || !(1..=LONGEST_PIECE).contains(&data.len())
        {
            return;
        }
        let piece = |(it, offset): (&Follower, _)| Piece {
            offset,
            data: it.data.clone(),
            caller: it.caller,
            serial: it.serial,
        };
        let mut pieces = vec![Piece { offset, data: data.clone(), caller: self.caller, serial }];
        pieces.extend(followers.iter().rev().zip(offsets_before(offset, followers)).map(piece));
        let (tails, mut uncommitted) = (&deferred.tails, deferred.tails.uncommitted.borrow_mut());
        uncommitted.record(pieces.into_iter().rev(), durable.size.get());
        if storage.is_durable(tails.asked_for.get()) && uncommitted.is_ripe() {
            tails.asked_for.set(self.rests_on.get());
            storage.ask_for_commit(self.rests_on.get());
        }
    }

    /// Whether the append of `sender` that ends at `end` needs no commit. The host is never listed: no
    /// other node need keep its append, so one crash would lose that with nobody left to say so.
    pub(crate) fn admit_early(
        &self,
        deferred: &Rc<Deferred>,
        sender: Incarnation,
        end: u64,
    ) -> bool {
        let (storage, tails) = (&self.hosts.node.storage, &deferred.tails);
        let is_admitted = storage.has_committed_within(LONGEST_TRUST)
            && tails.keepers.has_durably(sender, storage)
            && tails.uncommitted.borrow_mut().admit(
                end,
                self.durable_size(),
                storage.commit_time(),
            );
        if is_admitted && !tails.is_confirming.replace(true) {
            self.start_confirming(deferred);
        }
        is_admitted
    }

    /// An inode leaves the cache only when all of it is durable.
    pub(crate) fn durable_size(&self) -> u64 {
        let sector = self.hosts.node.storage.durable_inode(self.inode());
        sector.map_or(u64::MAX, |it| Inode::view(&it).size.get())
    }

    /// Whether an append that has been answered is not durable.
    pub(crate) fn has_answered_early(&self) -> bool {
        let end = self.deferred().map_or(0, |it| it.tails.uncommitted.borrow().answered_end());
        end > 0 && end > self.durable_size()
    }

    /// For an answer that shows `size`. `None` if that is durable by now.
    pub(crate) fn lend_tail(&self, to: Incarnation, size: u64) -> Option<Tail> {
        let mut uncommitted = self.deferred()?.tails.uncommitted.borrow_mut();
        uncommitted.lend(to, size, self.durable_size())
    }

    fn start_confirming(&self, deferred: &Rc<Deferred>) {
        let (this, deferred, inode) = (Rc::clone(self.hosts), Rc::clone(deferred), self.inode());
        let series = {
            let series = &mut deferred.tails.uncommitted.borrow_mut().tail.series;
            *series = if *series == 0 { random() | 1 } else { *series };
            *series
        };
        self.hosts.node.tasks.spawn(async move {
            let (tails, own) = (&deferred.tails, this.node.member.incarnation());
            loop {
                let has_resigned = tails.changed.until(|| !deferred.is_host());
                let _or_it_is_time = timeout(LONGEST_DELAY, has_resigned).await;
                let keepers = std::mem::take(&mut tails.uncommitted.borrow_mut().keepers);
                let size = tails.uncommitted.borrow().greatest_end;
                if this.node.storage.commit(Owner::Inode(inode)).await.is_err() {
                    return;
                }
                let message = Message::<()>::Durable { inode, series, size }.encode();
                let others = Vec::from_iter(keepers.into_iter().filter(|&keeper| keeper != own));
                this.node.member.notify_in_passing(others, &message, NEWS_PATIENCE);
                this.hear_of_commit(inode, series, size);
                let uncommitted = tails.uncommitted.borrow();
                if uncommitted.keepers.is_empty() && uncommitted.greatest_end == size {
                    return tails.is_confirming.set(false);
                }
            }
        });
    }
}
