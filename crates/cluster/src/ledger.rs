//! The cluster's part of the disk: for each slot, a record, and sectors for renewals and notices.
//!
//! A record says whether the slot's journal needs replay, and which view its writer had. A disk
//! has no compare-and-swap, so each record has one writer at a time: the slot's member, or whoever
//! has preempted that member's key.

use std::time::Duration;

use bytes::{Buf, Bytes};
use glockworks_disk::{Disk, DiskError, DiskFuture};
use glockworks_lock::Incarnation;
use serde::{Deserialize, Serialize};

use crate::View;
use crate::timing::LEASE;
use crate::view::Mark;

const TABLE_BYTES: u64 = 5 << 20;
const RECORDS_OFFSET: u64 = 64 << 10;
const LEASES_OFFSET: u64 = RECORDS_OFFSET + TABLE_BYTES;
const NOTICES_OFFSET: u64 = LEASES_OFFSET + TABLE_BYTES;
const MAGIC: [u8; 8] = *b"GLKSLOT1";

pub fn capacity(disk: &dyn Disk) -> u32 {
    (TABLE_BYTES / disk.sector_bytes() as u64) as u32
}

/// How many of a volume's slots have a member, or a journal that awaits replay.
pub async fn slots_taken(disk: &dyn Disk, slots: u32) -> Result<usize, DiskError> {
    let ledger = Ledger::read(disk, slots.min(capacity(disk))).await?;
    Ok(ledger.used_slots().filter(|&slot| ledger.usage(slot) != Use::Free).count())
}

/// If this succeeds, the handle's key was not yet preempted when it was called.
pub fn renew_lease(disk: &dyn Disk, slot: u32, renewals: u64) -> DiskFuture<()> {
    let mut sector = renewals.to_le_bytes().to_vec();
    sector.resize(disk.sector_bytes(), 0);
    disk.write(LEASES_OFFSET + u64::from(slot) * sector.len() as u64, sector.into())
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
    let mut sector = disk.read(notice_offset(disk, slot), disk.sector_bytes()).await?;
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// One more than the highest that its writer saw. It never goes back, even in a new era.
    pub serial: u64,
    pub view: Mark,
    pub usage: Use,
}

impl Record {
    pub fn write(&self, disk: &dyn Disk, slot: u32) -> DiskFuture<()> {
        let offset = RECORDS_OFFSET + u64::from(slot) * disk.sector_bytes() as u64;
        disk.write_forced(offset, self.encode(disk.sector_bytes()))
    }

    fn encode(&self, sector_bytes: usize) -> Bytes {
        let mut sector = postcard::to_stdvec(&(MAGIC, self)).expect("a record can be encoded");
        sector.resize(sector_bytes - size_of::<u32>(), 0);
        sector.extend(crc32c::crc32c(&sector).to_le_bytes());
        sector.into()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
        let (body, checksum) = sector.split_at(sector.len() - size_of::<u32>());
        match postcard::from_bytes(body) {
            Ok((MAGIC, record)) if crc32c::crc32c(body).to_le_bytes() == checksum => {
                Self::Sound(record)
            }
            _ => Self::Damaged,
        }
    }
}

/// All the records, as read at one time.
pub struct Ledger(Vec<Sector>);

impl Ledger {
    pub async fn read(disk: &dyn Disk, slots: u32) -> Result<Self, DiskError> {
        let bytes = disk.read(RECORDS_OFFSET, slots as usize * disk.sector_bytes()).await?;
        Ok(Self(bytes.chunks(disk.sector_bytes()).map(Sector::decode).collect()))
    }

    fn records(&self) -> impl Iterator<Item = &Record> {
        self.0.iter().filter_map(|sector| match sector {
            Sector::Sound(record) => Some(record),
            Sector::Blank | Sector::Damaged => None,
        })
    }

    pub fn serial(&self) -> u64 {
        self.records().map(|record| record.serial).max().unwrap_or(0)
    }

    pub fn usage(&self, slot: u32) -> Use {
        match self.0.get(slot as usize) {
            Some(Sector::Sound(record)) => record.usage,
            Some(Sector::Blank) => Use::Free,
            // Replaying a clean journal does no harm; skipping a dirty one does.
            Some(Sector::Damaged) | None => Use::Taken { lease: LEASE },
        }
    }

    /// The slots that have ever been written.
    pub fn used_slots(&self) -> impl Iterator<Item = u32> {
        (0..).zip(&self.0).filter(|(_, sector)| **sector != Sector::Blank).map(|(slot, _)| slot)
    }

    /// Whether `view` knows of all that has been done on this disk. Each writer checked the same
    /// before it wrote, so only the newest mark needs to be an ancestor.
    pub fn is_explained_by(&self, view: &View) -> bool {
        let marks = || self.records().map(|record| record.view);
        let own = || marks().filter(|mark| mark.era == view.era);
        let newest = own().map(|mark| mark.epoch).max();
        own().filter(|mark| Some(mark.epoch) == newest).all(|mark| view.follows(mark))
            && (!view.swept || marks().all(|mark| mark.era == view.era))
    }
}
