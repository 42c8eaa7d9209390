//! Brings the files up to date with the log, at every start. A crash leaves it to be done again.

use std::path::Path;
use std::{fs, thread};

use bytes::Bytes;
use glockworks_disk::extents::{Content, Extent, ExtentMap};
use rustc_hash::FxHashMap;

use super::RETRY_PAUSE;
use super::log::parity;
use super::ring::{Cursor, Found, HEADER_BYTES, Record, Ring};
use super::sectors::Sectors;
use crate::error::{AtPath, StoreError};
use crate::host::BadBlock;
use crate::reserve::MayBeLackOfSpace;

/// The operator makes it, to give up the records behind a damaged one.
const CONSENT_FILE: &str = "skip-damaged-log";
/// The tags of the changes that are replayed.
const SOUND: u64 = 0;
const ROTTEN: u64 = 1;

/// Returns the position at which the log ends. If the host fails a write, it is tried again
/// until a block that cannot be read has had its chance, and has been replaced.
pub fn replay(
    ring: &Ring,
    log_path: &Path,
    start: Cursor,
    sectors: &Sectors,
) -> Result<u64, StoreError> {
    loop {
        let is_last_try = sectors.bad_block() == BadBlock::Replace;
        let outcome = try_replay(ring, log_path, start, sectors, false, start.position);
        sectors.note_attempt(outcome.as_ref().err());
        match outcome {
            Err(error @ StoreError::File { .. }) if !is_last_try && !error.is_lack_of_space() => {
                tracing::error!(%error, "cannot replay the log; trying again");
                thread::sleep(RETRY_PAUSE);
            }
            outcome => return outcome,
        }
    }
}

/// A bad record before `known_end` has rotted, even if it is in the last batch.
fn try_replay(
    ring: &Ring,
    log_path: &Path,
    start: Cursor,
    sectors: &Sectors,
    was_mended: bool,
    known_end: u64,
) -> Result<u64, StoreError> {
    ring.sync().at(log_path)?;
    let durable = ring.last_batch_start(start).max(known_end);
    let (mut changes, mut unfinished) =
        (ExtentMap::default(), FxHashMap::<u64, Vec<Vec<u8>>>::default());
    let mut open_batch = start;
    let take = |Found { record, position, is_sound }: Found<'_>| {
        if !is_sound {
            if position >= durable {
                return Ok(false);
            }
            let (file, at) = (log_path.display(), position % ring.capacity);
            tracing::error!(%file, at, "a record does not match its checksum; check the store's own disk");
        }
        let tag = if is_sound { SOUND } else { ROTTEN };
        match record {
            Record::Write { offset, data } => {
                let content = Content::Data(Bytes::copy_from_slice(data));
                changes.insert(Extent { offset, content, tag });
            }
            Record::Discard { offset, length } => {
                changes.insert(Extent { offset, content: Content::Zeros(length.into()), tag });
            }
            // Sums that have rotted need no care: their sectors will not match them.
            Record::Intent { offset, sums } => {
                unfinished.entry(offset).or_default().push(sums.to_vec())
            }
            // If its intent is before the checkpoint, the files have its sums. And no logged change
            // of its sectors is between the two.
            Record::Landed { offset } => {
                if let Some(sums) = unfinished.entry(offset).or_default().pop() {
                    sectors.write_sums(offset, &sums)?;
                }
            }
            Record::End { .. } => open_batch.position = position + HEADER_BYTES as u64,
            Record::Padding { .. } => {}
        }
        Ok(true)
    };
    let end = ring.replay(start, take).at(log_path)?;
    // If it is mended twice, the host does not keep what is written there.
    let is_mended = parity::mend(ring, open_batch).at(log_path)?;
    if is_mended && !was_mended {
        tracing::info!(
            at = end % ring.capacity,
            "rebuilt a block of the log that was torn or rotten"
        );
        return try_replay(ring, log_path, start, sectors, true, known_end);
    }
    // Only now, since the parity would have brought back what this gives up as rotten.
    let receipted = ring.receipted_end(start);
    if end.max(durable) < receipted {
        return try_replay(ring, log_path, start, sectors, was_mended, receipted);
    }
    let consent = log_path.with_file_name(CONSENT_FILE);
    if end < durable || is_mended {
        let error = StoreError::DamagedLog {
            path: log_path.to_owned(),
            at: end % ring.capacity,
            consent: consent.clone(),
        };
        if !consent.exists() {
            return Err(error);
        }
        tracing::error!(
            bytes = durable.saturating_sub(end),
            "giving up the damaged end of the log; run fsck"
        );
    }
    let directory = log_path.parent().expect("the log is in the store's directory");
    for (offset, intents) in unfinished {
        for sums in intents {
            match sectors.settle(offset, &sums) {
                Ok(()) => {}
                Err(error) if error.is_lack_of_space() => return Err(error).at(directory),
                // One unreadable block must not keep the whole disk from starting.
                Err(error) => {
                    tracing::error!(%error, "cannot tell how much of an unfinished write has landed")
                }
            }
        }
    }
    sectors.apply(&changes, true, |extent| extent.tag == ROTTEN).at(directory)?;
    Ok(end)
}

/// Once the log has been left behind, so that consent is for one start only.
pub fn withdraw_consent(directory: &Path) -> Result<(), StoreError> {
    let path = directory.join(CONSENT_FILE);
    if path.exists() { fs::remove_file(&path).at(&path) } else { Ok(()) }
}
