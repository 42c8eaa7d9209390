//! The cluster's part of the disk: for each slot, a record, and sectors for renewals and notices.
//!
//! A record says whether the slot's journal needs replay, and which view its writer had. A disk
//! has no compare-and-swap, so each record has one writer at a time: the slot's member, or whoever
//! has preempted that member's key.
//!
//! The disk's age is told by the highest serial, which one record alone may hold. So each record
//! is also written to a table of copies, lest one bad sector make the right disk look old.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::TryFutureExt;
use futures::future::{try_join, try_join_all};
use glockworks_disk::bad_sectors::read_as_damaged;
use glockworks_disk::{Disk, DiskError, DiskFuture};
use glockworks_lock::Incarnation;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::lease::Bridge;
use crate::timing::LEASE;
use crate::view::Mark;
use crate::{Era, View};

const TABLE_BYTES: u64 = 5 << 20;
const RECORDS_OFFSET: u64 = 64 << 10;
const LEASES_OFFSET: u64 = RECORDS_OFFSET + TABLE_BYTES;
const NOTICES_OFFSET: u64 = LEASES_OFFSET + TABLE_BYTES;
const COPIES_OFFSET: u64 = NOTICES_OFFSET + TABLE_BYTES;
/// Nearly all that is left of the cluster's area. With large sectors, slots share their copies' places.
const COPIES_BYTES: u64 = 896 << 10;
const VERDICT_OFFSET: u64 = COPIES_OFFSET + COPIES_BYTES;
const MAGIC: [u8; 8] = *b"GLKSLOT1";

pub fn capacity(disk: &dyn Disk) -> u32 {
    (TABLE_BYTES / disk.sector_bytes() as u64) as u32
}

/// How many of a volume's slots have a member, or a journal that awaits replay.
pub async fn slots_taken(disk: &dyn Disk, slots: u32) -> Result<usize, DiskError> {
    let ledger = Ledger::read(disk, slots.min(capacity(disk))).await?;
    Ok(ledger.used_slots().filter(|&slot| ledger.usage(slot) != Use::Free).count())
}

/// How many slots it takes to reach every record. Zero if no member has ever written one here.
pub async fn slots_recorded(disk: &dyn Disk) -> Result<u32, DiskError> {
    let ledger = Ledger::read(disk, capacity(disk)).await?;
    let last = ledger.0.iter().rfind(|(_, sector)| sector.record().is_some());
    Ok(last.map_or(0, |(&slot, _)| slot + 1))
}

/// A record for the first slot that says how far this ledger has come, and names no member.
pub async fn date_of_ledger(disk: &dyn Disk) -> Result<Option<Bytes>, DiskError> {
    let ledger = Ledger::read(disk, capacity(disk)).await?;
    let Some(newest) = ledger.records().max_by_key(|it| (it.serial, it.view.epoch)) else {
        return Ok(None);
    };
    let date = Record { usage: Use::Free, bridge: None, ..newest.clone() };
    Ok(Some(seal(&date, disk.sector_bytes())))
}

/// What a member writes in its slot to renew its lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    pub by: Incarnation,
    pub number: u64,
}

impl Renewal {
    /// A member's very last write: all its others have ended, and it has given everything back.
    pub fn farewell(by: Incarnation) -> Self {
        Self { by, number: u64::MAX }
    }
}

fn lease_offset(disk: &dyn Disk, slot: u32) -> u64 {
    LEASES_OFFSET + u64::from(slot) * disk.sector_bytes() as u64
}

/// If this succeeds, the handle's key was not yet preempted when it was called.
pub fn renew_lease(disk: &dyn Disk, slot: u32, renewal: Renewal) -> DiskFuture<()> {
    let run = disk.witness().map(|it| it.run_id);
    disk.write(lease_offset(disk, slot), seal(&(renewal, run), disk.sector_bytes()))
}

/// `None` if the sector is blank or damaged.
pub async fn read_renewal(disk: &dyn Disk, slot: u32) -> Result<Option<Renewal>, DiskError> {
    Ok(read_renewal_and_run(disk, slot).await?.map(|(renewal, _)| renewal))
}

/// With the last run of the block store that its writer had checked. Release 0.7.0 wrote none.
pub async fn read_renewal_and_run(
    disk: &dyn Disk,
    slot: u32,
) -> Result<Option<(Renewal, Option<u64>)>, DiskError> {
    Ok(unseal(&read_as_damaged(disk, lease_offset(disk, slot), disk.sector_bytes()).await?))
}

/// Tells every member of `era` that this disk is an old copy.
pub fn condemn(disk: &dyn Disk, era: Era) -> DiskFuture<()> {
    disk.write_forced(VERDICT_OFFSET, seal(&era, disk.sector_bytes()))
}

pub async fn is_condemned(disk: &dyn Disk, era: Era) -> Result<bool, DiskError> {
    Ok(unseal(&disk.read_sealed(VERDICT_OFFSET, disk.sector_bytes()).await?) == Some(era))
}

pub fn seal(contents: &impl Serialize, sector_bytes: usize) -> Bytes {
    let mut sector = postcard::to_stdvec(&(MAGIC, contents)).expect("a sector can be encoded");
    sector.resize(sector_bytes - size_of::<u32>(), 0);
    sector.extend(crc32c::crc32c(&sector).to_le_bytes());
    sector.into()
}

pub fn unseal<T: DeserializeOwned>(sector: &[u8]) -> Option<T> {
    let (body, checksum) = sector.split_at(sector.len() - size_of::<u32>());
    let (magic, contents): ([u8; 8], T) = postcard::from_bytes(body).ok()?;
    (magic == MAGIC && crc32c::crc32c(body).to_le_bytes() == checksum).then_some(contents)
}

/// A challenge to a slot's member, which takes it down to show that it is alive. Each is unique.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Notice {
    pub by: Incarnation,
    pub number: u64,
}

fn notice_offset(disk: &dyn Disk, slot: u32) -> u64 {
    NOTICES_OFFSET + u64::from(slot) * disk.sector_bytes() as u64
}

/// Forced, or a power cut could hide a notice for a while, or bring one back.
pub fn write_notice(disk: &dyn Disk, slot: u32, notice: Option<Notice>) -> DiskFuture<()> {
    let words = notice.map_or([0; 2], |notice| [notice.by.0, notice.number]);
    let mut sector = words.map(u64::to_le_bytes).concat();
    sector.resize(disk.sector_bytes(), 0);
    disk.write_forced(notice_offset(disk, slot), sector.into())
}

pub async fn read_notice(disk: &dyn Disk, slot: u32) -> Result<Option<Notice>, DiskError> {
    let mut sector = disk.read_sealed(notice_offset(disk, slot), disk.sector_bytes()).await?;
    let (by, number) = (sector.get_u64_le(), sector.get_u64_le());
    Ok((by != 0).then_some(Notice { by: Incarnation(by), number }))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Use {
    Free,
    /// Its journal must be replayed, once its member's lease has run out.
    Taken {
        lease: Duration,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// One more than the highest in the ledger, when that was read whole. It never goes back, even
    /// in a new era.
    pub serial: u64,
    /// The view that the reader had before that.
    pub view: Mark,
    pub usage: Use,
    /// `None` if it is not known. Earlier releases wrote zeros here, which read as that.
    pub bridge: Option<Bridge>,
}

fn record_offset(disk: &dyn Disk, slot: u32) -> u64 {
    RECORDS_OFFSET + u64::from(slot) * disk.sector_bytes() as u64
}

/// The highest serial among the copies. The disk has come at least that far.
async fn copied_serial(disk: &dyn Disk, slots: u32) -> Result<u64, DiskError> {
    let length = (slots as usize * disk.sector_bytes()).min(COPIES_BYTES as usize);
    // Unreadable copies are an error, since without them the right disk could be refused as old.
    Ok(Ledger::decode(&disk.read_sealed(COPIES_OFFSET, length).await?, disk.sector_bytes())
        .serial())
}

impl Record {
    pub fn write(&self, disk: &dyn Disk, slot: u32) -> DiskFuture<()> {
        let sector = seal(self, disk.sector_bytes());
        let copy_offset = COPIES_OFFSET + u64::from(slot) * sector.len() as u64 % COPIES_BYTES;
        let original = disk.write_forced(record_offset(disk, slot), sector.clone());
        Box::pin(try_join(original, disk.write_forced(copy_offset, sector)).map_ok(drop))
    }

    /// For a record whose serial has not changed. Its copy's place may hold a newer one by now.
    pub fn amend(&self, disk: &dyn Disk, slot: u32) -> DiskFuture<()> {
        disk.write_forced(record_offset(disk, slot), seal(self, disk.sector_bytes()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Sector {
    Blank,
    Sound(Record),
    Damaged,
}

impl Sector {
    fn decode(sector: &[u8]) -> Self {
        if sector.iter().all(|&byte| byte == 0) {
            return Self::Blank;
        }
        unseal(sector).map_or(Self::Damaged, Self::Sound)
    }

    fn record(&self) -> Option<&Record> {
        match self {
            Self::Sound(record) => Some(record),
            Self::Blank | Self::Damaged => None,
        }
    }
}

/// All the records or some of them, by slot, as read at one time.
#[derive(PartialEq)]
pub struct Ledger(BTreeMap<u32, Sector>);

impl Ledger {
    pub async fn read(disk: &dyn Disk, slots: u32) -> Result<Self, DiskError> {
        let bytes =
            read_as_damaged(disk, RECORDS_OFFSET, slots as usize * disk.sector_bytes()).await?;
        Ok(Self::decode(&bytes, disk.sector_bytes()))
    }

    fn decode(table: &[u8], sector_bytes: usize) -> Self {
        Self((0..).zip(table.chunks(sector_bytes).map(Sector::decode)).collect())
    }

    pub async fn read_only(disk: &dyn Disk, slots: &[u32]) -> Result<Self, DiskError> {
        let read =
            |&slot: &u32| read_as_damaged(disk, record_offset(disk, slot), disk.sector_bytes());
        let sectors = try_join_all(slots.iter().map(read)).await?;
        Ok(Self(slots.iter().copied().zip(sectors.iter().map(|it| Sector::decode(it))).collect()))
    }

    pub fn without(mut self, slots: impl Iterator<Item = u32>) -> Self {
        slots.for_each(|slot| _ = self.0.remove(&slot));
        self
    }

    fn records(&self) -> impl Iterator<Item = &Record> {
        self.0.values().filter_map(Sector::record)
    }

    pub fn serial(&self) -> u64 {
        self.records().map(|record| record.serial).max().unwrap_or(0)
    }

    /// How far the disk has come, by the whole ledger. If that is short of `expected`, the newest
    /// record may be damaged, and the copies are asked.
    pub async fn serial_or_copy(&self, disk: &dyn Disk, expected: u64) -> Result<u64, DiskError> {
        let serial = self.serial();
        if serial >= expected {
            return Ok(serial);
        }
        let copied = copied_serial(disk, self.0.len() as u32).await?;
        if copied > serial {
            tracing::error!(
                serial,
                copied,
                "the ledger's newest record is damaged; using its copy"
            );
        }
        Ok(serial.max(copied))
    }

    pub fn is_damaged(&self, slot: u32) -> bool {
        self.0.get(&slot) == Some(&Sector::Damaged)
    }

    pub fn usage(&self, slot: u32) -> Use {
        match self.0.get(&slot) {
            Some(Sector::Sound(record)) => record.usage,
            Some(Sector::Blank) => Use::Free,
            // Replaying a clean journal does no harm; skipping a dirty one does.
            Some(Sector::Damaged) | None => Use::Taken { lease: LEASE },
        }
    }

    pub fn bridge(&self, slot: u32) -> Option<&Bridge> {
        self.0.get(&slot)?.record()?.bridge.as_ref()
    }

    /// The slots that have ever been written.
    pub fn used_slots(&self) -> impl Iterator<Item = u32> {
        self.0.iter().filter(|(_, sector)| **sector != Sector::Blank).map(|(&slot, _)| slot)
    }

    /// Whether `view` knows of all that has been done on this disk. The same was checked for each
    /// mark before it was written, so only the newest mark needs to be an ancestor.
    pub fn is_explained_by(&self, view: &View) -> bool {
        let marks = || self.records().map(|record| record.view);
        let own = || marks().filter(|mark| mark.era == view.era);
        let newest = own().map(|mark| mark.epoch).max();
        own().filter(|mark| Some(mark.epoch) == newest).all(|mark| view.follows(mark))
            && (!view.swept || marks().all(|mark| mark.era == view.era))
    }

    /// A slot that is in use here, though `view`, which was read first, knows that it was given up.
    /// A member leaves the view only once its record is durably free, so such a disk has gone back.
    pub fn slot_from_the_past(&self, view: &View) -> Option<u32> {
        let is_vacant = |slot| view.members.values().all(|entry| entry.slot != Some(slot));
        // With a strange mark it is the view that has gone back, or is a moment old.
        let is_known = |mark| view.follows(mark) || view.is_far_after(mark);
        let is_taken =
            |it: &Record| it.usage != Use::Free && it.view.era == view.era && is_known(it.view);
        let mut slots = self.0.iter().filter(|(_, sector)| sector.record().is_some_and(is_taken));
        let (&slot, _) = slots.find(|&(&slot, _)| is_vacant(slot))?;
        (view.swept && self.is_explained_by(view)).then_some(slot)
    }

    /// The mark in `slot`, if it shows that the whole ledger was found in order by someone in
    /// `view`'s line, in `epoch` or later, and had reached `serial`.
    pub fn vouched_by(&self, slot: u32, epoch: u64, serial: u64, view: &View) -> Option<Mark> {
        let record = self.0.get(&slot)?.record()?;
        let is_recent = record.view.epoch >= epoch && record.serial >= serial;
        (is_recent && view.follows(record.view) && self.is_explained_by(view))
            .then_some(record.view)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Era;
    use crate::view::{Change, Draft};

    fn after(view: &View, change: Change, stamp: u32) -> View {
        let mut draft = Draft::after(view);
        draft.push(change);
        draft.finish(stamp)
    }

    #[test]
    fn a_record_vouches_only_for_what_its_own_line_had_decided_by_then() {
        let backup = after(&View::dawn(Era(1), 0), Change::Swept, 1);
        let [lost, ours] =
            [2, 3].map(|stamp| after(&backup, Change::Remove(Incarnation(9)), stamp));
        let view = after(&ours, Change::DiskSerial(7), 4);
        let vouches = |records: &[(&View, u64)]| {
            let sector = |&(view, serial): &(&View, u64)| {
                Sector::Sound(Record { serial, view: view.mark(), usage: Use::Free, bridge: None })
            };
            let ledger = Ledger((0..).zip(records.iter().map(sector)).collect());
            ledger.vouched_by(0, view.quiet_since(), view.disk_serial, &view).is_some()
        };
        assert!(vouches(&[(&ours, 7), (&backup, 1)]));
        assert!(!vouches(&[(&backup, 7)]), "the other line may have written since");
        assert!(!vouches(&[(&ours, 6)]), "the disk may be an old one");
        assert!(!vouches(&[(&lost, 7), (&view, 7)]), "it is of the other line");
        assert!(!vouches(&[(&ours, 7), (&lost, 7)]), "a strange mark would be written over");
    }

    #[test]
    #[should_panic(expected = "the disk looks old")]
    fn a_late_writer_does_not_replace_the_newest_copy_on_a_disk_with_large_sectors() {
        glockworks_runtime::block_on(async {
            let medium = glockworks_disk::MemoryMedium::new(32 << 20, 4096);
            let (disk, view) = (medium.open(), View::dawn(Era(1), 0).mark());
            disk.register(glockworks_disk::Key(1)).await.unwrap();
            for (slot, serial) in [(224, 6), (0, 5)] {
                let record = Record { serial, view, usage: Use::Free, bridge: None };
                record.write(&*disk, slot).await.unwrap();
            }
            medium.decay(record_offset(&*disk, 224), &[1; 4096]);
            let ledger = Ledger::read(&*disk, 256).await.unwrap();
            assert_eq!(ledger.serial_or_copy(&*disk, 6).await.unwrap(), 6, "the disk looks old");
        });
    }
}
