//! What the tests have in common.

use std::fs::File;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use memmap2::MmapRaw;

pub const PAGE: usize = 4096;

pub fn open_both(path: impl AsRef<Path>) -> File {
    File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

/// A shared writable mapping of a whole file.
pub struct Mapping(MmapRaw);

impl Mapping {
    pub fn of(file: &File) -> Self {
        Self(MmapRaw::map_raw(file).unwrap())
    }

    #[expect(unsafe_code, reason = "a mapping that others change has no safe interface")]
    pub fn word(&self, offset: usize) -> &AtomicU64 {
        assert!(offset.is_multiple_of(8) && offset < self.0.len());
        // SAFETY: the word is aligned, lies within the mapping, and is only used atomically.
        unsafe { AtomicU64::from_ptr(self.0.as_mut_ptr().add(offset).cast()) }
    }

    pub fn sync(&self) -> std::io::Result<()> {
        self.0.flush()
    }
}

/// Runs `work(0)` to `work(count - 1)` on a thread each.
pub fn together<T: Send>(count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let work = &work;
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..count).map(|index| scope.spawn(move || work(index))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

/// Counts from zero until the time is up.
pub fn rounds(seconds: u64) -> impl Iterator<Item = u64> {
    let end = Instant::now() + Duration::from_secs(seconds);
    (0..).take_while(move |_| Instant::now() < end)
}

pub fn eventually(what: &str, condition: impl Fn() -> bool) {
    let happened = rounds(20).any(|_| {
        std::thread::sleep(Duration::from_millis(5));
        condition()
    });
    assert!(happened, "gave up waiting until {what}");
}

pub fn is_mounted(path: &Path) -> bool {
    let table = std::fs::read_to_string("/proc/self/mounts").unwrap();
    table.contains(&format!(" {} fuse.glockworks ", path.display()))
}
