//! Replay in memory only, so that a crashed volume is judged as the next mount will find it.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use super::{Checker, ProblemClass};
use crate::VolumeError;
use crate::journal::Backlog;

/// Few, because each may hold a whole journal.
const JOURNALS_IN_FLIGHT: usize = 8;

/// The sectors that replay will write, by address, each with the slot whose journal has it.
#[derive(Default)]
pub(super) struct Overlay(BTreeMap<u64, (u32, Bytes)>);

impl Overlay {
    pub(super) fn cover(&self, address: u64, bytes: Bytes) -> Bytes {
        let mut sectors = self.0.range(address..address + bytes.len() as u64).peekable();
        if sectors.peek().is_none() {
            return bytes;
        }
        let mut bytes = Vec::from(bytes);
        for (start, (_, sector)) in sectors {
            bytes[(start - address) as usize..][..sector.len()].copy_from_slice(sector);
        }
        bytes.into()
    }
}

impl Checker<'_> {
    pub(super) async fn read_journals(&self) -> Result<Overlay, VolumeError> {
        self.begin("journals", self.geometry.slots().into());
        let mut overlay = Overlay::default();
        let mut backlogs = stream::iter(0..self.geometry.slots())
            .map(async |slot| (slot, Backlog::read(self.disk, &self.geometry, slot).await))
            .buffered(JOURNALS_IN_FLIGHT);
        while let Some((slot, backlog)) = backlogs.next().await {
            match backlog {
                Ok(backlog) if backlog.records == 0 => {}
                Ok(backlog) => {
                    self.report.borrow_mut().unreplayed_slots.push(slot);
                    let mut spans = backlog.patched(self.disk);
                    while let Some((address, span)) = spans.try_next().await? {
                        self.add_span(&mut overlay, slot, address, &span);
                    }
                }
                Err(VolumeError::Damaged(damage)) => self.problem(ProblemClass::Journal, damage),
                Err(other) => return Err(other),
            }
            self.advance(1);
        }
        Ok(overlay)
    }

    fn add_span(&self, overlay: &mut Overlay, slot: u32, start: u64, span: &Bytes) {
        let sector_bytes = self.geometry.sector_bytes();
        for (address, sector) in (start..).step_by(sector_bytes).zip(span.chunks(sector_bytes)) {
            let earlier = overlay.0.insert(address, (slot, span.slice_ref(sector)));
            // Once for each block, not for each of its sectors.
            if let Some((other, _)) = earlier
                && self.geometry.journaled_length_at(address).is_some()
            {
                self.problem(
                    ProblemClass::Journal,
                    format_args!(
                        "the journals of slots {other} and {slot} both change byte {address}"
                    ),
                );
            }
        }
    }
}
