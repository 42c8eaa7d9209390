//! Notes in the record when the machine under a run stands still.
//!
//! A slow disk or a lack of processors makes every node wait, just as a bug would. These notes excuse
//! nothing. They let whoever reads a failed run tell the one from the other.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;

use crate::record::Recorder;
use crate::time::{MILLISECOND, Nanos, now, pause, seconds};

const PAUSE: Nanos = 200 * MILLISECOND;
const WORTH_A_NOTE: Nanos = 500 * MILLISECOND;

/// Syncs a file in `folder`, which is on the same disk as the store's and etcd's, until `is_over`.
pub fn watch(folder: &Path, events: &Recorder, is_over: &AtomicBool) -> Result<()> {
    let file = File::create(folder.join("host-probe"))?;
    while !is_over.load(Ordering::Relaxed) {
        let began = now();
        file.write_all_at(&began.to_le_bytes(), 0)?;
        file.sync_data()?;
        let synced = now();
        pause(PAUSE)?;
        let late = (now() - synced).saturating_sub(PAUSE);
        for (what, took) in [("sync a file", synced - began), ("wake a thread", late)] {
            if took >= WORTH_A_NOTE {
                events.note(format!("the machine itself took {:.2} s to {what}", seconds(took)));
            }
        }
    }
    Ok(())
}
