//! Sends a checkpoint to the host's disk in small loads.
//!
//! A batch of the log queues behind all that the disk has been given, and its flush has to cover that
//! too. Syncing a whole file at once would hold every commit up for as long as that takes.

use std::fs::File;
use std::ops::Range;

use crate::error::crash;
use crate::host;

/// One more place costs the disk about as much as this many more bytes.
const PLACE_BYTES: u64 = 16 << 10;

static LOAD: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| host::knob("LOAD", 256));

/// Stretches of one file that have been written to the page cache, and no further.
pub struct Load<'a> {
    file: &'a File,
    span: Option<Range<u64>>,
    cost: u64,
}

impl<'a> Load<'a> {
    pub fn of(file: &'a File) -> Self {
        Self { file, span: None, cost: 0 }
    }

    /// Takes them in ascending order. Blocks whenever it has enough. What is left over goes with the sync.
    pub fn add(&mut self, written: Range<u64>) {
        self.cost += written.end - written.start + PLACE_BYTES;
        self.span.get_or_insert(written.clone()).end = written.end;
        if let Some(span) = self.span.take_if(|_| self.cost >= *LOAD << 10) {
            // The sync that follows would not hear of this failure again.
            host::write_out(self.file, span)
                .unwrap_or_else(|error| crash("syncing its files", &error));
            self.cost = 0;
        }
    }
}
