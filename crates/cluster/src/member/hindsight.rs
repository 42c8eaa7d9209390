//! Noticing that a device has gone back, as when an array fails over to a replica that lags.
//!
//! The block store's client notices that by itself, but a device gives no sign. The ledger would
//! show it only after seconds, and only if the replica were seconds behind. So before each renewal
//! a process reads back its last one. Every write to a device is durable, so it must still be there.
//!
//! Whoever finds an older one condemns the disk, for the sake of those who cannot tell: processes
//! that start later, and those whose renewal has just covered the evidence. The verdict lasts for
//! the era, so it ends when an operator empties the view store to go back on purpose.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use futures::future::{try_join_all, try_join3};
use glockworks_disk::{Disk, DiskError};

use crate::Era;
use crate::ledger::{self, Ledger, Renewal};

/// What a process remembers of its device, through all its incarnations.
#[derive(Default)]
pub struct Hindsight {
    last: Cell<Option<Footprint>>,
    has_seen_it_go_back: Cell<bool>,
    /// By slot, what members wrote there before they gave up locks.
    marks: RefCell<BTreeMap<u32, Renewal>>,
}

/// What the device had confirmed by the end of one renewal.
#[derive(Clone, Copy)]
pub(super) struct Footprint {
    pub slot: u32,
    pub renewal: Renewal,
    pub serial: u64,
}

impl Hindsight {
    pub(super) fn remember(&self, footprint: Footprint) {
        self.last.set(Some(footprint));
    }

    pub(super) fn expect(&self, slot: u32, mark: Renewal) {
        let mut marks = self.marks.borrow_mut();
        if marks.get(&slot).is_none_or(|old| old.by != mark.by || old.number < mark.number) {
            marks.insert(slot, mark);
        }
    }

    async fn lacks_a_mark(&self, disk: &dyn Disk, era: Era) -> Result<bool, DiskError> {
        let lacks = async |(slot, mark): (u32, Renewal)| {
            let found = ledger::read_renewal(disk, slot).await?;
            Ok::<_, DiskError>(found.is_some_and(|it| it.by == mark.by && it.number < mark.number))
        };
        let marks = self.marks.borrow().clone();
        let lacks_one = try_join_all(marks.into_iter().map(lacks)).await?.contains(&true);
        if lacks_one {
            ledger::condemn(disk, era).await?;
        }
        Ok(lacks_one)
    }

    /// Once true, it stays so: this process may have read from the old copy, or written to it.
    pub(super) async fn has_gone_back(
        &self,
        disk: &dyn Disk,
        era: Era,
        slots: u32,
    ) -> Result<bool, DiskError> {
        if !self.has_seen_it_go_back.get() {
            let (own, others) = (self.is_behind(disk, era, slots), self.lacks_a_mark(disk, era));
            let verdicts = try_join3(ledger::is_condemned(disk, era), own, others).await?;
            self.has_seen_it_go_back.update(|had| had || verdicts != (false, false, false));
        }
        Ok(self.has_seen_it_go_back.get())
    }

    async fn is_behind(&self, disk: &dyn Disk, era: Era, slots: u32) -> Result<bool, DiskError> {
        let Some(Footprint { slot, renewal, serial }) = self.last.get() else { return Ok(false) };
        match ledger::read_renewal(disk, slot).await? {
            Some(found) if found.by == renewal.by => {
                let is_behind = found.number < renewal.number;
                if is_behind && let Err(error) = ledger::condemn(disk, era).await {
                    tracing::warn!(%error, "cannot mark the disk as an old copy");
                }
                Ok(is_behind)
            }
            // The slot has a later member, or the sector is damaged, or it is from before the join.
            _ => Ok(Ledger::read(disk, slots).await?.serial_or_copy(disk, serial).await? < serial),
        }
    }
}
