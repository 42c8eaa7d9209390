//! Reading a waiting thread's memory, mappings and descriptors.
//!
//! The program can change all of these while we look. So nothing that is learnt here may give it
//! more rights than its handle and its writable mappings do.

use std::ops::Range;

use glockworks_machine::Worker;
use glockworks_machine::linux::procfs::field_of;
pub use glockworks_machine::linux::regions::Region;

/// That of the largest submission queue.
const LONGEST_READ: u64 = 4 << 20;

pub(super) struct Process<'a> {
    pub worker: &'a dyn Worker,
    pub thread: u32,
}

impl Process<'_> {
    pub async fn about(&self, file: &'static str) -> Option<String> {
        let text = self.worker.read_about_thread(self.thread, file).await.ok()?;
        Some(String::from_utf8_lossy(&text).into_owned())
    }

    pub async fn field(&self, file: &'static str, name: &str) -> Option<String> {
        field_of(self.about(file).await?.as_bytes(), name).map(str::to_owned)
    }

    pub async fn about_descriptor(&self, descriptor: u32, field: &str) -> Option<u64> {
        let text = self.worker.read_about_descriptor(self.thread, descriptor).await?;
        let text = String::from_utf8_lossy(&text);
        text.lines().find_map(|line| line.strip_prefix(field))?.trim().parse().ok()
    }

    /// Its `RLIMIT_FSIZE`.
    pub async fn largest_file(&self) -> Option<u64> {
        let limits = self.about("limits").await?;
        let both = limits.lines().find_map(|line| line.strip_prefix("Max file size"))?;
        match both.split_whitespace().next()? {
            "unlimited" => Some(u64::MAX),
            soft => soft.parse().ok(),
        }
    }

    pub async fn regions(&self) -> Option<Vec<Region>> {
        self.about("maps").await?.lines().map(Region::parse).collect()
    }

    pub async fn read(&self, addresses: Range<u64>) -> Option<Vec<u8>> {
        if addresses.end - addresses.start > LONGEST_READ {
            return None;
        }
        self.worker.read_memory(self.thread, addresses).await
    }

    /// An array of numbers that have four or eight bytes each.
    pub async fn words(&self, address: u64, count: u64, word: usize) -> Option<Vec<u64>> {
        let bytes = self.read(address..address.checked_add(count * word as u64)?).await?;
        let number = |bytes: &[u8]| match bytes.try_into() {
            Ok(short) => Some(u32::from_ne_bytes(short).into()),
            Err(_) => bytes.try_into().ok().map(u64::from_ne_bytes),
        };
        bytes.chunks_exact(word).map(number).collect()
    }
}
