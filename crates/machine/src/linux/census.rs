//! Listing the machine's processes and threads, and how much of the machine may be spent on that.
//!
//! A search that an answer depends on takes a new list of them all. One that only helps, or only dates
//! a call, makes do with the [`suspects`], and is paced by [`rest`] or a [`Budget`].
//!
//! Daemons that share a machine would all search the same threads, at a cost that grows with the
//! square of their number. So on a *crowded* machine each looks only at its own mount's callers.
//! A real farm has a few nodes on a machine at most, and is never crowded.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use nix::sched::{CpuSet, sched_getaffinity};
use nix::time::ClockId;
use nix::unistd::Pid;

use super::{blocking, mount_table, procfs};

const MOST_NODES_WITHOUT_A_CROWD: u32 = 8;
/// For each node of a crowd, so that the machine as a whole searches at one rate.
const REST: Duration = Duration::from_millis(250);
/// All the daemons' relievers together get one part in so many of the processors.
const SHARE: u32 = 8;
const SHARE_OF_A_CROWD: u32 = 100;
/// How much of its share a thread can save up.
const SAVINGS: Duration = Duration::from_secs(2);
/// A node is fenced for a recall that has stood still for 5 s, so help must come well before.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// Linux gives no thread a higher number.
const MOST_THREADS: u32 = 1 << 22;

static NODES: AtomicU32 = AtomicU32::new(1);
static IS_COUNTING: AtomicBool = AtomicBool::new(false);
/// One bit for each thread that has sent a request. A number that is used again may keep its bit.
static CALLERS: [AtomicU64; (MOST_THREADS / u64::BITS) as usize] = [const { AtomicU64::new(0) }; _];

pub fn processes() -> io::Result<Vec<u32>> {
    procfs::numbers_in(".")
}

/// Leaves out what cannot be listed, so it does not prove that a thread has ended.
pub fn all_threads() -> impl Iterator<Item = u32> {
    processes().unwrap_or_default().into_iter().flat_map(procfs::threads_of)
}

/// The threads that may be using this mount.
pub fn suspects() -> Vec<u32> {
    if is_crowded() { callers() } else { all_threads().collect() }
}

/// As of the last [`count_nodes`].
pub fn nodes() -> u32 {
    NODES.load(Relaxed)
}

pub fn is_crowded() -> bool {
    nodes() > MOST_NODES_WITHOUT_A_CROWD
}

/// How long to put off a search of the whole machine that can wait, after one of the same kind.
pub fn rest() -> Duration {
    // Nodes that began together must not all search in the same moment.
    let stagger = REST * (std::process::id() % 61) / 61;
    if is_crowded() { nodes() * (REST + stagger) } else { Duration::ZERO }
}

/// It does not wait. The table of mounts has one lock, which a starved program can hold.
pub fn count_nodes() {
    if !IS_COUNTING.swap(true, Relaxed) {
        drop(blocking::start(|| {
            if let Ok(count) = mount_table::count_of_nodes() {
                NODES.store(count.max(1) as u32, Relaxed);
            }
            IS_COUNTING.store(false, Relaxed);
        }));
    }
}

fn place_of(thread: u32) -> (&'static AtomicU64, u64) {
    (&CALLERS[(thread % MOST_THREADS / u64::BITS) as usize], 1 << (thread % u64::BITS))
}

pub fn note_caller(thread: u32) {
    let (word, bit) = place_of(thread);
    if word.load(Relaxed) & bit == 0 && thread != 0 {
        word.fetch_or(bit, Relaxed);
    }
}

/// For a thread that has ended, or is one of ours.
pub fn forget_caller(thread: u32) {
    let (word, bit) = place_of(thread);
    word.fetch_and(!bit, Relaxed);
}

pub fn has_called(thread: u32) -> bool {
    let (word, bit) = place_of(thread);
    word.load(Relaxed) & bit != 0
}

fn callers() -> Vec<u32> {
    let words = (0..).zip(&CALLERS).filter(|(_, word)| word.load(Relaxed) != 0);
    let near = words.flat_map(|(index, _)| index * u64::BITS..(index + 1) * u64::BITS);
    near.filter(|&thread| has_called(thread)).collect()
}

/// Holds one thread to its daemon's share of the processors, by the time that it has really used.
pub struct Budget {
    processors: u32,
    used: Duration,
    paid_until: Instant,
}

impl Default for Budget {
    fn default() -> Self {
        let allowed = sched_getaffinity(Pid::from_raw(0)).unwrap_or_default();
        let processors = (0..CpuSet::count()).filter(|&it| allowed.is_set(it) == Ok(true)).count();
        Self { processors: processors.max(1) as u32, used: time_used(), paid_until: Instant::now() }
    }
}

impl Budget {
    /// Sleeps until the work since the last call is paid for.
    pub fn pay(&mut self) {
        let (before, now) = (std::mem::replace(&mut self.used, time_used()), Instant::now());
        let share = if is_crowded() { SHARE_OF_A_CROWD } else { SHARE };
        let price = (self.used - before) * share * nodes() / self.processors;
        let start = self.paid_until.max(now.checked_sub(SAVINGS).unwrap_or(now));
        self.paid_until = (start + price).min(now + LONGEST_PAUSE);
        std::thread::sleep(self.paid_until - now);
    }
}

/// By this thread.
pub fn time_used() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("Linux always has this clock").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_is_listed_until_it_is_forgotten() {
        [0, 63, 700, 701, MOST_THREADS - 1].into_iter().for_each(note_caller);
        forget_caller(700);
        assert_eq!(callers(), [63, 701, MOST_THREADS - 1]);
    }

    #[test]
    fn a_thread_that_always_has_work_gets_only_its_share() {
        let (began, mut budget) = (Instant::now(), Budget { processors: 1, ..Budget::default() });
        let first = budget.used;
        while budget.used - first < Duration::from_millis(20) {
            budget.pay();
        }
        assert!(began.elapsed() >= SHARE * (budget.used - first));
    }
}
