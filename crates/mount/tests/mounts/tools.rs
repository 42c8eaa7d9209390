//! What the tests have in common.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::Barrier;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64};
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

    pub fn address(&self) -> u64 {
        self.0.as_ptr().addr() as u64
    }

    /// Whether its first page could be used without a fault.
    pub fn has_first_page(&self) -> bool {
        let (table, mut entry) = (File::open("/proc/self/pagemap").unwrap(), [0; 8]);
        table.read_exact_at(&mut entry, self.address() / PAGE as u64 * 8).unwrap();
        u64::from_ne_bytes(entry) >> 63 == 1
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
    glockworks_mount::TYPES
        .iter()
        .any(|kind| table.contains(&format!(" {} {kind} ", path.display())))
}

/// Tests that starve a thread share one processor for it, so they take turns.
pub fn turn_to_starve() -> File {
    let turn = File::open(std::env::current_exe().unwrap()).unwrap();
    turn.lock().unwrap();
    turn
}

/// Also ties the calling thread to the first processor that it may use.
pub fn run_in_real_time(priority: usize) {
    let thread = nix::unistd::gettid().to_string();
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let allowed = status.split("Cpus_allowed_list:").nth(1).unwrap().trim_start();
    let processor = allowed.split(|letter: char| !letter.is_ascii_digit()).next().unwrap();
    for (program, flags, value) in
        [("taskset", "-pc", processor), ("chrt", "-fp", &priority.to_string())]
    {
        assert!(
            Command::new(program).args([flags, value, &thread]).output().unwrap().status.success()
        );
    }
}

/// Makes `call` on one thread. Once that is inside the system call `number`, another takes its only
/// processor for two seconds, and `meanwhile` runs. That is told whether the two seconds are over.
pub fn starve_within(number: i64, call: impl Fn() + Sync, meanwhile: impl Fn(&AtomicBool) + Sync) {
    let (start, caller) = (Barrier::new(3), AtomicI32::new(0));
    let (has_returned, is_over) = (AtomicBool::new(false), AtomicBool::new(false));
    let has_begun = || {
        let inside = std::fs::read_to_string(format!("/proc/{}/syscall", caller.load(SeqCst)));
        inside.is_ok_and(|it| it.starts_with(&format!("{number} "))) || has_returned.load(SeqCst)
    };
    together(3, |priority| {
        if priority > 0 {
            run_in_real_time(priority);
        }
        start.wait();
        if priority == 1 {
            caller.store(nix::unistd::gettid().as_raw(), SeqCst);
            call();
            return has_returned.store(true, SeqCst);
        }
        eventually("the call has begun", has_begun);
        if priority == 0 {
            return meanwhile(&is_over);
        }
        // Its first requests are answered at once, and it is the slow one that matters.
        std::thread::sleep(Duration::from_millis(100));
        rounds(2).for_each(drop);
        is_over.store(true, SeqCst);
    });
}
