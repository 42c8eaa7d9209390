//! How often a daemon may search all of the machine's threads, when other nodes share the machine.
//!
//! Each daemon searches the same threads, and does so more often when calls are slow. With many
//! nodes on one machine the searches would take all of its processors, which makes calls slower
//! still. So they rest between searches, for long enough to leave most of the machine to others.
//! Nodes that have a processor each never rest, so this changes nothing on a real farm.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use nix::sched::{CpuSet, sched_getaffinity};
use nix::unistd::Pid;

use super::{blocking, mount_table};

/// About what the kernel takes to open and fill one of a thread's files in `/proc`.
const LOOK: Duration = Duration::from_micros(20);
/// One kind of search, by all the daemons together, gets about one part in this many of the processors.
const SHARE: u32 = 32;
const LONGEST_REST: Duration = Duration::from_secs(10);

static REST_MILLISECONDS: AtomicU32 = AtomicU32::new(0);
static HAS_OTHER_NODES: AtomicBool = AtomicBool::new(false);
static IS_COUNTING: AtomicBool = AtomicBool::new(false);

/// How long to put off a search that can wait, after one of the same kind.
pub fn rest() -> Duration {
    Duration::from_millis(REST_MILLISECONDS.load(Relaxed).into())
}

pub fn has_other_nodes() -> bool {
    HAS_OTHER_NODES.load(Relaxed)
}

/// Call with the threads that a search is about to look at, and never on the event loop.
pub fn note_search(threads: impl Iterator<Item = u32>) -> Vec<u32> {
    let threads = Vec::from_iter(threads);
    let count = threads.len();
    // The table of mounts has one lock for the whole machine, which a starved program can hold.
    if !IS_COUNTING.swap(true, Relaxed) {
        drop(blocking::start(move || {
            reckon_rest(count);
            IS_COUNTING.store(false, Relaxed);
        }));
    }
    threads
}

fn reckon_rest(threads: usize) {
    let allowed = sched_getaffinity(Pid::from_raw(0)).unwrap_or_default();
    let processors = (0..CpuSet::count()).filter(|&it| allowed.is_set(it) == Ok(true)).count();
    let nodes = mount_table::count_of_nodes().unwrap_or(0);
    HAS_OTHER_NODES.store(nodes > 1, Relaxed);
    let rest = rest_for(nodes, threads, processors.max(1));
    REST_MILLISECONDS.store(rest.as_millis() as u32, Relaxed);
}

fn rest_for(nodes: usize, threads: usize, processors: usize) -> Duration {
    let looks_per_processor = nodes.saturating_sub(processors) * threads / processors;
    LONGEST_REST.min((LOOK * SHARE).mul_f64(looks_per_processor as f64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_nodes_that_crowd_a_machine_rest_for_long() {
        assert_eq!(rest_for(4, 1_000_000, 4), Duration::ZERO);
        assert!(rest_for(8, 300, 4) < Duration::from_millis(200));
        assert_eq!(rest_for(96, 5000, 8), LONGEST_REST);
    }
}
