//! Noticing that a device has gone back, as when an array fails over to a replica that lags.
//!
//! The block store's client notices that by itself, but a device gives no sign. The ledger would
//! show it only after seconds, and only if the replica were seconds behind. So before each renewal
//! a process reads back its last one. Every write to a device is durable, so it must still be there.
//!
//! It then tells the masters, who note it for those that join later, even after a crash of everything.
//!
//! Whoever finds an older one condemns the disk, for the sake of those who cannot tell: processes
//! that start later, and those whose renewal has just covered the evidence. The verdict lasts for
//! the era, so it ends when an operator empties the view store to go back on purpose.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{try_join, try_join_all};
use glockworks_disk::{Disk, DiskError, Stamp};
use glockworks_net::LEVEL_OF_0_7;
use glockworks_runtime::{Instant, now};

use super::Standing;
use crate::ledger::{self, Ledger, Renewal};
use crate::protocol::ToMaster;
use crate::{Era, JoinError};

/// Stamps go back too if the disk's servers are all started again from old copies. That takes longer.
const STAMPS_COUNT_FOR: Duration = Duration::from_secs(1);
/// About 2 MiB, which on Ceph are for 256 GiB.
const MOST_STAMPS: usize = 1 << 16;

/// What a process remembers of its device, through all its incarnations.
#[derive(Default)]
pub struct Hindsight {
    last: Cell<Option<Footprint>>,
    has_seen_it_go_back: Cell<bool>,
    /// By part: the last stamp that was read before a check which passed.
    stamps: RefCell<BTreeMap<u64, u64>>,
    /// When the latest check that has passed began.
    checked: Cell<Option<Instant>>,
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

    pub(super) fn note_passed(&self, stamp: Stamp) {
        let mut stamps = self.stamps.borrow_mut();
        if stamps.len() >= MOST_STAMPS {
            stamps.clear();
        }
        stamps.insert(stamp.part, stamp.value);
    }

    /// Whether a read that has brought `stamp` just `now` needs no check of its own.
    pub(super) fn trusts(&self, stamp: Stamp, now: Instant) -> bool {
        !self.has_seen_it_go_back.get()
            && self.checked.get().is_some_and(|it| now - it < STAMPS_COUNT_FOR)
            && self.stamps.borrow().get(&stamp.part) == Some(&stamp.value)
    }

    /// Once true, it stays so: this process may have read from the old copy, or written to it.
    pub(super) async fn has_gone_back(
        &self,
        disk: &dyn Disk,
        era: Era,
        slots: u32,
    ) -> Result<bool, DiskError> {
        if !self.has_seen_it_go_back.get() {
            let began = now();
            let (is_condemned, is_behind) =
                try_join(ledger::is_condemned(disk, era), self.is_behind(disk, era, slots)).await?;
            self.has_seen_it_go_back.update(|had| had || is_condemned || is_behind);
            self.checked.update(|last| last.max(Some(began)));
        }
        Ok(self.has_seen_it_go_back.get())
    }

    async fn is_behind(&self, disk: &dyn Disk, era: Era, slots: u32) -> Result<bool, DiskError> {
        let Some(Footprint { slot, renewal, serial }) = self.last.get() else { return Ok(false) };
        match ledger::read_renewal(disk, slot).await? {
            Some(found) if found.by == renewal.by => {
                let is_behind = found.number < renewal.number;
                if is_behind {
                    condemn(disk, era).await;
                }
                Ok(is_behind)
            }
            // The slot has a later member, or the sector is damaged, or it is from before the join.
            _ => Ok(Ledger::read(disk, slots).await?.serial_or_copy(disk, serial).await? < serial),
        }
    }
}

async fn condemn(disk: &dyn Disk, era: Era) {
    if let Err(error) = ledger::condemn(disk, era).await {
        tracing::warn!(%error, "cannot mark the disk as an old copy");
    }
}

impl Standing {
    /// Call once the last renewal has been read back. One that was only written may have landed on an
    /// old copy that nobody has had time to condemn, and would make the right disk look old.
    pub(super) fn tell_of_renewal(&self, hindsight: &Hindsight) {
        if let Some(Footprint { renewal, .. }) = hindsight.last.get()
            && renewal.by == self.life.incarnation
            && self.life.view.borrow().level >= LEVEL_OF_0_7
        {
            self.life.masters.broadcast(&ToMaster::ReadBack(renewal.number));
        }
    }

    /// Ends the member if the device lacks one of the renewals that it `had`. Only an earlier one of
    /// the same member proves that: a damaged sector proves nothing, and the ledger dates each join.
    pub(super) async fn check_device(&self, had: &[(u32, Renewal)]) -> Result<(), DiskError> {
        let Some(hindsight) = &self.life.environment.hindsight else { return Ok(()) };
        let (disk, era) = (&*self.life.lease.disk, self.life.view.borrow().era);
        let lacks = async |&(slot, had): &(u32, Renewal)| {
            let found = ledger::read_renewal(disk, slot).await?;
            Ok::<_, DiskError>(found.is_some_and(|it| it.by == had.by && it.number < had.number))
        };
        let had = had.iter().filter(|&&(slot, _)| slot < ledger::capacity(disk));
        if try_join_all(had.map(lacks)).await?.contains(&true) {
            hindsight.has_seen_it_go_back.set(true);
            condemn(disk, era).await;
            self.give_up(&JoinError::DiskWentBack.to_string());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unchanged_stamp_spares_a_check_and_only_soon_after_one_has_passed() {
        let (hindsight, stamp, now) =
            (Hindsight::default(), Stamp { part: 7, value: 1 }, Instant::ORIGIN);
        hindsight.checked.set(Some(now));
        assert!(!hindsight.trusts(stamp, now));
        hindsight.note_passed(stamp);
        assert!(hindsight.trusts(stamp, now));
        assert!(!hindsight.trusts(Stamp { value: 2, ..stamp }, now));
        assert!(!hindsight.trusts(Stamp { part: 8, ..stamp }, now));
        assert!(!hindsight.trusts(stamp, now + STAMPS_COUNT_FOR));
        hindsight.has_seen_it_go_back.set(true);
        assert!(!hindsight.trusts(stamp, now));
    }
}
