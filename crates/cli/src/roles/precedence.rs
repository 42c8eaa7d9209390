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
use glockworks_runtime::{now, timeout};

/// A host is busy if it has so many calls within this time, which is about a tenth of a core.
const BUSY_CALLS: u64 = 100;
const BUSY_WITHIN: Duration = Duration::from_millis(50);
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
    let switch = |is_ahead| {
        set_policy_of_all_threads(if is_ahead { libc::SCHED_RR } else { usual_policy });
    };
    let (wishes, is_ahead) = (std::cell::Cell::new([false; 2]), std::cell::Cell::new(false));
    let wish = |rule: usize, wish| {
        let mut all = wishes.get();
        all[rule] = wish;
        wishes.set(all);
        let wish =
            all[usize::from(glockworks_disk::trial::is("HK"))] && !glockworks_disk::trial::is("h");
        if is_ahead.replace(wish) != wish {
            switch(wish);
        }
    };
    let by_the_beat = async {
        let (mut looked_at, mut calls_before) = (now(), observer.calls_hosted());
        let (mut busy_until, mut pause) = (looked_at, glockworks_runtime::BEAT);
        loop {
            glockworks_runtime::beat(pause).await;
            let (now, calls) = (now(), observer.calls_hosted());
            let rate = (calls - calls_before) as f64 / (now - looked_at).as_secs_f64();
            pause = if rate < 500.0 { glockworks_runtime::BEAT } else { BUSY_WITHIN };
            (looked_at, calls_before) = (now, calls);
            if rate >= 2000.0 {
                busy_until = now + BUSY_LASTS;
            }
            wish(0, now < busy_until);
        }
    };
    tokio::join!(by_the_beat, follow_load(&observer, |it| wish(1, it)));
}

/// It goes by the calls, and not by a timer. One that is slow enough for an idle node misses the start of
/// a job, when the queues are longest.
async fn follow_load(observer: &Observer, switch: impl Fn(bool)) {
    loop {
        until_busy(observer).await;
        switch(true);
        while timeout(BUSY_LASTS, until_busy(observer)).await.is_ok() {}
        switch(false);
    }
}

async fn until_busy(observer: &Observer) {
    loop {
        let began = now();
        observer.until_hosted(BUSY_CALLS).await;
        if began.elapsed() <= BUSY_WITHIN {
            return;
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use glockworks_runtime::{block_on, sleep, spawn, yield_now};

    use super::*;

    #[test]
    fn a_host_goes_first_after_a_few_calls_in_a_rush_and_only_while_that_lasts() {
        block_on(async {
            let (observer, is_ahead) = (Rc::new(Observer::default()), Rc::new(Cell::new(false)));
            let (followed, switch) = (Rc::clone(&observer), Rc::clone(&is_ahead));
            spawn(async move { follow_load(&followed, |it| switch.set(it)).await });
            let host_a_batch = async |pause| {
                sleep(pause).await;
                (0..BUSY_CALLS).for_each(|_| observer.note_hosted_call());
                yield_now().await;
            };
            yield_now().await;
            for _ in 0..5 {
                host_a_batch(2 * BUSY_WITHIN).await;
                assert!(!is_ahead.get());
            }
            // One would do, but the machine may stall during it.
            for _ in 0..10 {
                if !is_ahead.get() {
                    host_a_batch(Duration::ZERO).await;
                }
            }
            assert!(is_ahead.get());
            for _ in 0..BUSY_LASTS.div_duration_f64(BUSY_WITHIN) as u32 {
                host_a_batch(2 * BUSY_WITHIN).await;
            }
            assert!(!is_ahead.get());
        });
    }
}
