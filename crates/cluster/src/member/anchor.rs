//! Anchoring a view on the disk, which makes it safe for the view store to go back in time.
//!
//! Three things would do harm if the cluster forgot them: that a member began to use a slot, that
//! a shard moved, and that a survivor began a replay. Before each takes effect, one member
//!
//! 1. checks that the ledger holds no mark that is strange to its view,
//! 2. writes its view's mark in the ledger, and
//! 3. confirms that the store still holds that view or a later one.
//!
//! If the store goes back before 3, the thing never takes effect. If it goes back after, the mark
//! is there, and the other line of views trips over it at its own step 1. Then a new era begins.
//!
//! Step 1 reads a sector for every slot, so in a large farm the elder takes it for everyone, after
//! each change of the view. The others read its record, and copy the mark. That is as good as their
//! own reading: a mark is of a view from before the reading, so the ledger was read after the thing
//! was decided. Whoever finds no such mark in time reads the whole ledger after all.

use std::cell::Cell;
use std::rc::Rc;

use glockworks_disk::DiskError;
use glockworks_runtime::{now, timeout, timeout_at};
use tokio::sync::Mutex;

use super::Standing;
use crate::JoinError;
use crate::lease::Bridge;
use crate::ledger::{Ledger, Record, Use};
use crate::protocol::ToMaster;
use crate::timing::{Backoff, ELDERS_CHECK, LEDGER_REFRESH, PULSE};
use crate::view::Mark;

/// Up to this many members each read the whole ledger, which is quicker than waiting for the elder.
const FEW_MEMBERS: usize = 32;
/// Up to this many members each raise the serial as they leave. That takes a reading of the whole
/// ledger, which is too much for more to do at once.
const MOST_DATED_LEAVES: usize = 256;

#[derive(Default)]
pub struct Anchor {
    /// Of the newest view that this member has anchored in its own slot.
    epoch: Cell<Option<u64>>,
    /// The highest that it has written.
    pub serial: Cell<u64>,
    pub saw_fork: Cell<bool>,
    /// What it last wrote in its own record. Held while writing there.
    own_record: Mutex<Option<Record>>,
    asked: Cell<u64>,
    answered: Cell<u64>,
}

impl Anchor {
    pub fn epoch(&self) -> Option<u64> {
        self.epoch.get()
    }
}

/// What step 1 has found, and what step 2 may therefore write.
pub struct Checked {
    pub ledger: Ledger,
    mark: Mark,
    serial: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum AnchorError {
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error("the disk shows changes that the view has forgotten")]
    Fork,
    #[error("the incarnation is ending")]
    Ending,
}

impl Standing {
    /// Claims the slot. After that, only the elder has anything to do: it anchors each move of
    /// shards, and holds back its own report, and so the rebuild, until it has.
    pub(super) async fn keep_anchored(self: Rc<Self>) {
        self.life.until(|| self.life.slot().is_some()).await;
        let slot = self.life.slot().expect("a member keeps its slot");
        let taken = Use::Taken { lease: self.life.candidate.lease };
        let mut backoff = Backoff::new();
        loop {
            let needed =
                self.anchor.epoch().is_none() || self.owes_anchor(self.life.view().shard_epoch());
            let record = match self.write_own_record(slot, taken).await {
                Ok(record) => record,
                Err(AnchorError::Disk(error)) => {
                    tracing::warn!(node = self.life.candidate.name, %error, "cannot write the ledger");
                    self.note_disk_error(&error);
                    backoff.wait().await;
                    continue;
                }
                Err(AnchorError::Fork | AnchorError::Ending) => return,
            };
            if needed {
                self.confirm_view().await;
                self.anchor.epoch.set(Some(record.view.epoch));
                self.life.announce();
            }
            self.await_next_record(&record).await;
        }
    }

    /// Masters take a ledger that advances to mean that the farm is working somewhere, and so go on
    /// counting silent members as votes for silent masters. An elder that has lost most masters
    /// knows better. It lets the ledger stand, so that the remaining masters can take over.
    async fn await_next_record(&self, last: &Record) {
        let mut refresh = now() + LEDGER_REFRESH;
        self.life.until(|| self.life.is_elder.get()).await;
        let is_owed = || {
            self.owes_anchor(self.life.view.borrow().shard_epoch()) || self.owes_check_after(last)
        };
        while timeout_at(refresh, self.life.until(is_owed)).await.is_err()
            && self.life.masters.has_lost_most(&self.life.view())
        {
            refresh = now() + PULSE;
        }
    }

    /// Whether a move of shards in `epoch` waits for this member to anchor it.
    pub(super) fn owes_anchor(&self, epoch: u64) -> bool {
        self.anchor.epoch() < Some(epoch) && self.life.is_elder.get()
    }

    /// Whether others may be waiting for a later record from the elder than its last.
    fn owes_check_after(&self, last: &Record) -> bool {
        let view = self.life.view.borrow();
        view.members.len() > FEW_MEMBERS
            && (last.view.epoch < view.quiet_since() || last.serial < view.disk_serial)
    }

    pub(super) async fn write_own_record(
        &self,
        slot: u32,
        usage: Use,
    ) -> Result<Record, AnchorError> {
        let check = async {
            let decided = self.life.view.borrow().quiet_since();
            match usage {
                Use::Taken { .. } => self.check_ledger(slot, decided).await,
                Use::Free => self.check_before_leaving(slot).await,
            }
        };
        self.write_after(check, slot, usage).await
    }

    /// Returns a serial that the disk did not have when this was called.
    pub(super) async fn raise_serial(&self) -> Result<u64, AnchorError> {
        let slot = self.life.slot().ok_or(AnchorError::Ending)?;
        let taken = Use::Taken { lease: self.life.candidate.lease };
        Ok(self.write_after(self.check_whole_ledger(), slot, taken).await?.serial)
    }

    async fn write_after(
        &self,
        check: impl Future<Output = Result<Checked, AnchorError>>,
        slot: u32,
        usage: Use,
    ) -> Result<Record, AnchorError> {
        let mut written = self.anchor.own_record.lock().await;
        if written.as_ref().is_some_and(|record| record.usage == Use::Free) {
            return Err(AnchorError::Ending);
        }
        let checked = check.await?;
        if written.is_none() && checked.ledger.usage(slot) != Use::Free {
            // The view has given this slot out as clean, and a bad sector does not contradict it.
            if !checked.ledger.is_damaged(slot) {
                return Err(self.report_fork());
            }
            let node = &self.life.candidate.name;
            tracing::error!(
                node,
                slot,
                "this slot's record in the ledger is damaged; writing it anew"
            );
        }
        let bridge = (usage != Use::Free).then(|| self.begin_naming());
        let record = Record { serial: checked.serial, view: checked.mark, usage, bridge };
        self.store_record(written.insert(record.clone()), slot).await?;
        self.life.lease.machine.borrow_mut().end_naming();
        Ok(record)
    }

    fn begin_naming(&self) -> Bridge {
        self.life.lease.machine.borrow_mut().begin_naming(self.fit_vouchers())
    }

    /// Changes only the vouchers in this member's record. That anchors nothing, and so needs no check.
    pub(super) async fn name_vouchers(self: Rc<Self>) {
        let Ok(mut written) = self.anchor.own_record.try_lock() else { return };
        let slot = self.life.slot().filter(|_| self.anchor.epoch().is_some());
        if let Some((record, slot)) = written.as_mut().filter(|it| it.usage != Use::Free).zip(slot)
        {
            record.bridge = Some(self.begin_naming());
            // The next renewal meets any error too, and tries this again.
            if record.amend(&*self.life.disk, slot).await.is_ok() {
                self.life.lease.machine.borrow_mut().end_naming();
            }
        }
    }

    /// Step 1, for something that was `decided` by that epoch, and needs no record but `slot`'s.
    pub(super) async fn check_ledger(
        &self,
        slot: u32,
        decided: u64,
    ) -> Result<Checked, AnchorError> {
        let expected = self.life.view.borrow().disk_serial;
        match self.await_elders_check(slot, decided, expected).await? {
            Some(checked) => Ok(checked),
            None => self.check_whole_ledger().await,
        }
    }

    /// A leave may be forgotten, and anchors only the last move of shards. That is as well: when
    /// all leave at once, so does the elder. But then its serial is from before this member's last
    /// writes, and would let a copy of the disk pass that lacks them.
    async fn check_before_leaving(&self, slot: u32) -> Result<Checked, AnchorError> {
        let decided = self.life.view().shard_epoch();
        if self.life.view().members.len() > MOST_DATED_LEAVES {
            return self.check_ledger(slot, decided).await;
        }
        match self.await_elders_check(slot, decided, 0).await? {
            Some(checked) => Ok(Checked { serial: self.read_whole_ledger().await?.1, ..checked }),
            None => self.check_whole_ledger().await,
        }
    }

    async fn await_elders_check(
        &self,
        slot: u32,
        decided: u64,
        expected: u64,
    ) -> Result<Option<Checked>, DiskError> {
        let (deadline, mut backoff) = (now() + ELDERS_CHECK, Backoff::new());
        let elders_slot = || {
            let view = self.life.view.borrow();
            view.elders_slot()
                .filter(|_| view.members.len() > FEW_MEMBERS && !self.life.is_elder.get())
        };
        while let Some(elders_slot) = elders_slot().filter(|_| now() < deadline) {
            let ledger = Ledger::read_only(&*self.life.disk, &[elders_slot, slot]).await?;
            if let Some(mark) = ledger.vouched_by(elders_slot, decided, expected, &self.life.view())
            {
                // The serial is not raised, or the elder's would be too low for the next to come.
                return Ok(Some(Checked { serial: ledger.serial(), mark, ledger }));
            }
            let _ = timeout_at(deadline, backoff.wait()).await;
        }
        Ok(None)
    }

    /// Also gives the next serial, unless the disk is an old one.
    async fn read_whole_ledger(&self) -> Result<(Ledger, u64), AnchorError> {
        let expected = self.life.view.borrow().disk_serial;
        let ledger = Ledger::read(&*self.life.disk, self.life.candidate.volume_slots).await?;
        let found = ledger.serial_or_copy(&*self.life.disk, expected).await?;
        if found < expected {
            self.give_up(&JoinError::StaleDisk { found, expected }.to_string());
            return Err(AnchorError::Ending);
        }
        Ok((ledger, found.max(self.anchor.serial.get()) + 1))
    }

    /// Step 1.
    pub(super) async fn check_whole_ledger(&self) -> Result<Checked, AnchorError> {
        let mark = self.life.view.borrow().mark();
        let (ledger, serial) = self.read_whole_ledger().await?;
        if !ledger.is_explained_by(&self.life.view()) {
            // Usually this member is just a little behind.
            self.confirm_view().await;
            if !ledger.is_explained_by(&self.life.view()) {
                return Err(self.report_fork());
            }
        }
        Ok(Checked { serial, mark, ledger })
    }

    fn report_fork(&self) -> AnchorError {
        tracing::error!(node = self.life.candidate.name, "{}", AnchorError::Fork);
        self.anchor.saw_fork.set(true);
        self.life.news.notify_one();
        AnchorError::Fork
    }

    /// Step 2, in a dead member's slot. Its vouchers stay there, for whoever takes the fencing over.
    pub(super) async fn write_record(
        &self,
        checked: &Checked,
        slot: u32,
        usage: Use,
    ) -> Result<(), AnchorError> {
        let bridge = checked.ledger.bridge(slot).filter(|_| usage != Use::Free).cloned();
        let record = Record { serial: checked.serial, view: checked.mark, usage, bridge };
        self.store_record(&record, slot).await
    }

    async fn store_record(&self, record: &Record, slot: u32) -> Result<(), AnchorError> {
        record.write(&*self.life.disk, slot).await?;
        self.anchor.serial.set(self.anchor.serial.get().max(record.serial));
        self.life.news.notify_one();
        Ok(())
    }

    /// Step 3. Afterwards this member's view is in line with, and no older than, what the store
    /// held at some time after the call. It asks through the masters, so that a member needs etcd
    /// only to find them. A master mends a store that is behind before it answers.
    pub(super) async fn confirm_view(&self) {
        let number = self.anchor.asked.get() + 1;
        self.anchor.asked.set(number);
        loop {
            self.life.gossip();
            self.life.masters.broadcast(&ToMaster::Confirm(self.anchor.asked.get()));
            if timeout(PULSE, self.life.until(|| self.anchor.answered.get() >= number))
                .await
                .is_ok()
            {
                return;
            }
        }
    }

    pub(super) fn confirmed(&self, number: u64, stored: Mark) {
        if self.life.view.borrow().follows(stored) && number > self.anchor.answered.get() {
            self.anchor.answered.set(number);
            self.life.announce();
        }
    }
}
