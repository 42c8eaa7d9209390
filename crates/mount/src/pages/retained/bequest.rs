//! Handing the retained frames to a new daemon, since a pin can outlast a restart.

use std::collections::BTreeMap;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};

use glockworks_fs::interface::InodeId;
use glockworks_runtime::now;
use serde::{Deserialize, Serialize};

use super::{Absence, Entry, FrameId, Retained};
use crate::linux::shelves;

#[derive(Serialize, Deserialize)]
pub struct BequeathedFrame {
    page: (InodeId, u64),
    /// Which of the shelves, and where on it.
    place: (usize, Range<usize>),
    written: Vec<u8>,
    excused: Vec<Range<usize>>,
    overtaken: Vec<Range<usize>>,
    turn: Option<u64>,
}

impl Retained {
    /// A page's oldest frames come first. The second result is their shelves.
    pub fn bequeath(&self) -> (Vec<BequeathedFrame>, Vec<BorrowedFd<'_>>) {
        let (mut frames, mut shelves, mut numbers) = (Vec::new(), Vec::new(), BTreeMap::new());
        for (id, entry) in &self.frames {
            let Some((shelf, bytes)) = entry.frame.as_ref().and_then(|it| it.shelf()) else {
                continue;
            };
            let number = *numbers.entry(shelf.as_raw_fd()).or_insert(shelves.len());
            shelves.extend((number == shelves.len()).then_some(shelf));
            frames.push(BequeathedFrame {
                page: (id.inode, id.page),
                place: (number, bytes),
                written: entry.written.clone(),
                excused: entry.excused.iter().cloned().collect(),
                overtaken: entry.overtaken.iter().cloned().collect(),
                turn: entry.absence.map(|it| it.turn),
            });
        }
        (frames, shelves)
    }

    pub fn inherit(&mut self, frames: Vec<BequeathedFrame>, shelves: Vec<OwnedFd>) {
        let shelves = Vec::from_iter(shelves.into_iter().map(shelves::inherit));
        for BequeathedFrame { page: (inode, page), place, written, excused, overtaken, turn } in
            frames
        {
            let number = self.number();
            let entry = Entry {
                frame: Some(shelves[place.0](place.1).into()),
                written,
                excused: excused.into_iter().collect(),
                may_be_cached: false,
                overtaken: overtaken.into_iter().collect(),
                absence: turn.map(|turn| Absence { turn, since: number }),
                merges: 0,
                written_at: now(),
                searches_before: self.searches,
                is_unpinned: false,
            };
            self.frames.insert(FrameId { inode, page, number }, entry);
        }
    }
}
