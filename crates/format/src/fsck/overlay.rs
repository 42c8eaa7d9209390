//! Replay in memory only, so that a crashed volume is judged as the next mount will find it.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use glockworks_disk::Disk;

use super::{Meter, ProblemClass, Report};
use crate::journal::Backlog;
use crate::{Geometry, VolumeError};

/// Few, because each may hold a whole journal.
const JOURNALS_IN_FLIGHT: usize = 8;

/// Sectors that are yet to be written, by address.
#[derive(Clone, Default)]
pub(crate) struct Overlay(BTreeMap<u64, Bytes>);

impl Overlay {
    /// What replay will write. Which journals have changes, or are damaged, goes in `report`.
    pub(crate) async fn of_journals(
        disk: &dyn Disk,
        geometry: &Geometry,
        meter: &Meter<'_>,
        report: &mut Report,
    ) -> Result<Self, VolumeError> {
        meter.begin("journals", geometry.slots().into());
        let mut overlay = Self::default();
        let mut backlogs = stream::iter(0..geometry.slots())
            .map(async |slot| (slot, Backlog::read(disk, geometry, slot).await))
            .buffered(JOURNALS_IN_FLIGHT);
        while let Some((slot, backlog)) = backlogs.next().await {
            if let Ok(Backlog { damaged_header: Some(damage), .. }) = &backlog {
                report.add(ProblemClass::Journal, damage);
            }
            match backlog {
                Ok(backlog) if backlog.records == 0 => {}
                Ok(backlog) => {
                    report.unreplayed_slots.push(slot);
                    let mut spans = backlog.patched(disk);
                    while let Some((address, span)) = spans.try_next().await? {
                        for address in overlay.add(geometry, address, &span) {
                            let description = format_args!(
                                "the journal of slot {slot} and another both change byte {address}"
                            );
                            report.add(ProblemClass::Journal, description);
                        }
                    }
                }
                Err(VolumeError::Damaged(damage)) => {
                    report.unreadable_slots.push(slot);
                    report.add(ProblemClass::Journal, damage);
                }
                Err(other) => return Err(other),
            }
            meter.advance(1);
        }
        Ok(overlay)
    }

    /// Returns the addresses of the blocks that were here already.
    pub(crate) fn add(&mut self, geometry: &Geometry, start: u64, span: &Bytes) -> Vec<u64> {
        let sector_bytes = geometry.sector_bytes();
        let mut replaced = Vec::new();
        for (address, sector) in (start..).step_by(sector_bytes).zip(span.chunks(sector_bytes)) {
            let earlier = self.0.insert(address, span.slice_ref(sector));
            if earlier.is_some() && geometry.journaled_length_at(address).is_some() {
                replaced.push(address);
            }
        }
        replaced
    }

    pub(crate) fn sectors(&self) -> impl Iterator<Item = (u64, Bytes)> {
        self.0.iter().map(|(&address, sector)| (address, sector.clone()))
    }

    pub(super) fn cover(&self, address: u64, bytes: Bytes) -> Bytes {
        let mut sectors = self.0.range(address..address + bytes.len() as u64).peekable();
        if sectors.peek().is_none() {
            return bytes;
        }
        let mut bytes = Vec::from(bytes);
        for (start, sector) in sectors {
            bytes[(start - address) as usize..][..sector.len()].copy_from_slice(sector);
        }
        bytes.into()
    }
}
