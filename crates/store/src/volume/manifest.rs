//! A disk's identity, shape and history. A new disk's file gets its name last.

use std::fs;
use std::ops::Range;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::sums;
use crate::error::AtPath;
use crate::{StoreError, host};
use glockworks_disk::hearsay::{Milestone, RunEnds};
use glockworks_disk::nbd::{Refusal, SECTOR_BYTES, Witness};

const FILE: &str = "manifest";
/// Its name while the disk is being created, which shows that the files beside it hold nothing.
const UNFINISHED_FILE: &str = "unfinished";
/// It had no sums. Its programs would leave them stale, and refuse any other version.
const FIRST_VERSION: u32 = 1;
const FORMAT_VERSION: u32 = 2;
/// ext4 lets one buffered or allocating write into a file at a time, and a checkpoint syncs one
/// file at a time; both go better with many.
const MANY_FILES: u64 = 64;
const SMALLEST_FILE_BYTES: u64 = 64 << 20;
/// In a new disk. It is half of ext4's limit.
const LARGEST_FILE_BYTES: u64 = 8 << 40;
const SMALLEST_LOG_BYTES: u64 = 32 << 20;
const LARGEST_LOG_BYTES: u64 = 256 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    version: u32,
    store_id: u128,
    pub size_bytes: u64,
    pub file_count: u64,
    pub log_bytes: u64,
    runs: Vec<Run>,
    /// The part of the disk that version 1 left without sums, and that has none yet. It is stored
    /// after the rest, which both versions share.
    #[serde(skip)]
    pub unsummed: Range<u64>,
}

/// One start of the store. A counter alone could not expose an old copy, since new clients might
/// push it past what the old ones remember; but the copy's runs fork from the original's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Run {
    id: u64,
    /// Where the run before it was found to have ended.
    inherited: u64,
}

impl Manifest {
    pub fn new(size_bytes: u64) -> Self {
        let file_count = size_bytes.div_ceil(SMALLEST_FILE_BYTES).min(MANY_FILES);
        Self {
            version: FORMAT_VERSION,
            store_id: rand::random(),
            size_bytes,
            file_count: file_count.max(size_bytes.div_ceil(LARGEST_FILE_BYTES)),
            log_bytes: (size_bytes / 256)
                .clamp(SMALLEST_LOG_BYTES, LARGEST_LOG_BYTES)
                .next_power_of_two(),
            runs: vec![Run { id: rand::random(), inherited: 0 }],
            unsummed: 0..0,
        }
    }

    pub fn exists(directory: &Path) -> bool {
        directory.join(FILE).exists()
    }

    pub fn load(directory: &Path) -> Result<Self, StoreError> {
        let path = directory.join(FILE);
        match host::load::<u32>(&path)? {
            FIRST_VERSION => {
                host::load(&path).map(|old: Self| Self { unsummed: 0..old.size_bytes, ..old })
            }
            FORMAT_VERSION => host::load(&path).map(|(rest, unsummed)| Self { unsummed, ..rest }),
            _ => Err(StoreError::TooNew(path)),
        }
    }

    pub fn save(&self, directory: &Path) -> Result<(), StoreError> {
        self.save_as(&directory.join(FILE))
    }

    fn save_as(&self, path: &Path) -> Result<(), StoreError> {
        match self.is_first_version() {
            true => host::save(path, self),
            false => host::save(path, &(self, &self.unsummed)),
        }
    }

    pub fn is_unfinished(directory: &Path) -> bool {
        host::load::<(Self, Range<u64>)>(&directory.join(UNFINISHED_FILE)).is_ok()
    }

    pub fn begin_creation(&self, directory: &Path) -> Result<(), StoreError> {
        self.save_as(&directory.join(UNFINISHED_FILE))
    }

    /// In one step, so that no disk that has been served can pass for an unfinished one.
    pub fn finish_creation(directory: &Path) -> Result<(), StoreError> {
        let path = directory.join(FILE);
        fs::rename(directory.join(UNFINISHED_FILE), &path).at(&path)?;
        host::sync_directory(directory)
    }

    pub fn is_first_version(&self) -> bool {
        self.version == FIRST_VERSION
    }

    pub fn converted(&self) -> Self {
        Self { version: FORMAT_VERSION, ..self.clone() }
    }

    /// Tells this disk's sums from another's.
    pub fn salt(&self) -> u64 {
        self.store_id as u64
    }

    /// There are as many files of sums as it takes for this much.
    pub fn summable_bytes(&self) -> u64 {
        self.file_count.saturating_mul(LARGEST_FILE_BYTES).next_multiple_of(sums::BYTES_PER_FILE)
    }

    /// The number of files decides where each byte lives, so it stays. The host may find them too long.
    pub fn grown_to(&self, size_bytes: u64) -> Result<Self, StoreError> {
        let limit = self.summable_bytes();
        if size_bytes > limit {
            Err(StoreError::TooLarge(limit))
        } else if !size_bytes.is_multiple_of(SECTOR_BYTES as u64) {
            Err(StoreError::BadSize(size_bytes))
        } else {
            Ok(Self { size_bytes, ..self.clone() })
        }
    }

    /// Whether a log that `run_id` wrote up to `end` is the one that goes with this manifest.
    pub fn matches_log(&self, run_id: u64, end: u64) -> bool {
        self.runs.iter().any(|run| run.id == run_id)
            && self.runs.iter().all(|run| run.inherited <= end)
    }

    pub fn begin_run(&mut self, inherited: u64) {
        self.runs.push(Run { id: rand::random(), inherited });
    }

    pub fn witness(&self, position: u64) -> Witness {
        let last = self.runs.len() - 1;
        let run_id = self.runs[last].id;
        Witness { store_id: self.store_id, run_number: last as u64, run_id, position }
    }

    pub fn run_ends(&self) -> RunEnds {
        std::array::from_fn(|age| {
            let number = self.runs.len().checked_sub(age + 2)?;
            let (run_id, position) = (self.runs[number].id, self.runs[number + 1].inherited);
            Some(Milestone { run_number: number as u64, run_id, position })
        })
    }

    /// Checks that all that a client has seen lies in this disk's past.
    pub fn account_for(&self, seen: Witness, durable: u64) -> Result<(), Refusal> {
        if seen.store_id != self.store_id {
            return Err(Refusal::DifferentDisk);
        }
        let mut runs = self.runs.iter().skip(seen.run_number as usize);
        let known = runs.next().is_some_and(|run| run.id == seen.run_id);
        let end = runs.next().map_or(durable, |next| next.inherited);
        if known && seen.position <= end { Ok(()) } else { Err(Refusal::OldCopy) }
    }
}
