//! Putting a node ahead of its machine's programs while much of the farm waits for it.
//!
//! Niceness gives a thread a larger share of a core, but one that wants most of a core still queues
//! behind others for the rest. For an ordinary node that costs only its own programs. For the host
//! of a hot directory, every moment in that queue is added to every call of every node.
//!
//! It is not done always: a node that pushes its own programs aside at each request batches nothing,
//! and holds up those that have a lock in the kernel.

use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::observer::Observer;
use glockworks_machine::linux::procfs;
use glockworks_runtime::{BEAT, beat, now};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// An idle node is woken less often.
const IDLE_LOOK_EVERY: Duration = BEAT;
/// About a tenth of a core.
const BUSY_CALLS_PER_SECOND: f64 = 2000.0;
const BUSY_LASTS: Duration = Duration::from_secs(1);
/// The loop and its courier may each fill a core, and the machine's programs must not starve.
const FEWEST_CORES: usize = 4;

/// Runs for as long as the process. Without `CAP_SYS_NICE` it changes nothing.
pub async fn take_while_hosting(observer: Rc<Observer>) {
    if std::thread::available_parallelism().map_or(0, usize::from) < FEWEST_CORES {
        return;
    }
    let usual_policy = policy();
    if !matches!(usual_policy, libc::SCHED_OTHER | libc::SCHED_BATCH) {
        return;
    }
    let (mut looked_at, mut calls_before) = (now(), observer.calls_hosted());
    let (mut busy_until, mut is_ahead) = (looked_at, false);
    let mut pause = IDLE_LOOK_EVERY;
    loop {
        beat(pause).await;
        let (now, calls) = (now(), observer.calls_hosted());
        let rate = (calls - calls_before) as f64 / (now - looked_at).as_secs_f64();
        pause = if rate < BUSY_CALLS_PER_SECOND / 4.0 { IDLE_LOOK_EVERY } else { LOOK_EVERY };
        (looked_at, calls_before) = (now, calls);
        if rate >= BUSY_CALLS_PER_SECOND {
            busy_until = now + BUSY_LASTS;
        }
        if is_ahead != (now < busy_until) {
            is_ahead = !is_ahead;
            set_policy_of_all_threads(if is_ahead { libc::SCHED_RR } else { usual_policy });
        }
    }
}

#[expect(unsafe_code, reason = "there is no safe wrapper for this call")]
fn policy() -> i32 {
    // SAFETY: the call takes no pointers. Zero means this thread.
    unsafe { libc::sched_getscheduler(0) }
}

/// All, because a new thread takes its policy from the one that starts it. Niceness is kept.
#[expect(unsafe_code, reason = "there is no safe wrapper for this call")]
fn set_policy_of_all_threads(policy: i32) {
    let parameters = libc::sched_param { sched_priority: i32::from(policy == libc::SCHED_RR) };
    for thread in procfs::threads_of(std::process::id()) {
        // SAFETY: the call only reads `parameters`, which outlives it.
        unsafe { libc::sched_setscheduler(thread as i32, policy, &parameters) };
    }
}
