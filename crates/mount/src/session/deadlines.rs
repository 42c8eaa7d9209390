//! Keeping whole system calls within the promised time.
//!
//! Each request has a deadline of its own, but theirs add up. So while requests are slow, the
//! session follows the [`Ages`] of its callers. An old call gets a head start in the queues for
//! locks. If one runs out of time all the same, every call is ended, since it may be queued in the
//! kernel behind any of them.

use std::cell::RefCell;
use std::convert::Infallible;
use std::hash::BuildHasher;
use std::time::Duration;

use glockworks_cluster::HeadStart;
use glockworks_cluster::observer::Errand;
use glockworks_fs::interface::{CALL_DEADLINE, Operations};
use glockworks_runtime::{Instant, now, sleep, timeout_at};
use nix::errno::Errno;
use nix::unistd::{SysconfVar, sysconf};
use rustc_hash::FxBuildHasher;
use slab::Slab;
use tokio::sync::Notify;

use super::Session;
use super::ages::{Ages, Sighting, State, Step};
use crate::kernel::abi::opcode;
use crate::machine::Worker;

const TICK: Duration = Duration::from_millis(250);
/// Ages are followed from when a request is found to be this old, until none has been for `CALM`.
const SLOW: Duration = Duration::from_millis(100);
const CALM: Duration = Duration::from_secs(2);
const ROLL_CALL_INTERVAL: Duration = Duration::from_secs(1);
/// Younger calls take their turn as they come. Ages are too rough to rank them.
const SENIOR: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Deadlines {
    /// The thread of each request that is waiting, and since when.
    parked: RefCell<Slab<(u32, Instant)>>,
    first_parked: Notify,
    ages: RefCell<Option<Ages>>,
    overdue: Notify,
}

impl Step {
    /// Writeback has no thread. Nor has a caller in a process namespace that we cannot see into.
    pub fn of(&Errand { thread, operation, inode, ref name, .. }: &Errand) -> Option<Self> {
        (thread != 0).then(|| Self { thread, operation, inode, name: FxBuildHasher.hash_one(name) })
    }
}

impl Deadlines {
    pub fn asked(&self, step: Step) -> HeadStart {
        let age = self.follow(|ages| ages.asked(step.thread, now()));
        HeadStart(age.filter(|&age| age >= SENIOR).unwrap_or_default() / 2)
    }

    pub fn will_start_over(&self, thread: u32) {
        self.follow(|ages| ages.will_start_over(thread));
    }

    /// For a request that has to wait. Returns its place, unless it may wait for ever.
    pub fn park(&self, step: Step) -> Option<usize> {
        if step.operation == opcode::SETLKW {
            self.answered(step, None);
            return None;
        }
        let mut parked = self.parked.borrow_mut();
        if parked.is_empty() {
            self.first_parked.notify_waiters();
        }
        Some(parked.insert((step.thread, now())))
    }

    pub fn answered(&self, step: Step, place: Option<usize>) {
        if let Some(place) = place {
            self.parked.borrow_mut().remove(place);
        }
        self.follow(|ages| ages.answered(step, now()));
    }

    /// Waits for something that has no deadline in the file system.
    pub async fn wait_until<T>(
        &self,
        end: Instant,
        work: impl Future<Output = T>,
    ) -> Result<T, Errno> {
        tokio::select! {
            biased;
            done = timeout_at(end, work) => done.or(Err(Errno::EIO)),
            () = self.overdue.notified() => Err(Errno::EIO),
        }
    }

    fn follow<T>(&self, change: impl FnOnce(&mut Ages) -> T) -> Option<T> {
        self.ages.borrow_mut().as_mut().map(change)
    }

    fn has_a_slow_request(&self) -> bool {
        let now = now();
        self.parked.borrow().iter().any(|(_, &(_, since))| now - since >= SLOW)
    }
}

impl<F: Operations> Session<F> {
    pub async fn keep_deadlines(&self) -> Infallible {
        let deadlines = &self.deadlines;
        loop {
            self.cache.link.publish_oldest_call(None);
            if deadlines.parked.borrow().is_empty() {
                deadlines.first_parked.notified().await;
            }
            sleep(TICK).await;
            if deadlines.has_a_slow_request() {
                let mut ages = Ages::default();
                for (_, &(thread, since)) in deadlines.parked.borrow().iter() {
                    ages.asked(thread, since);
                }
                deadlines.ages.replace(Some(ages));
                tokio::select! {
                    biased;
                    () = self.watch_the_oldest() => {}
                    never = self.call_the_roll() => match never {},
                }
                deadlines.ages.take();
            }
        }
    }

    /// Ends when requests are quick again, or have all been ended.
    async fn watch_the_oldest(&self) {
        let (deadlines, mut last_slow) = (&self.deadlines, now());
        while last_slow.elapsed() < CALM {
            let oldest = deadlines.follow(|ages| ages.oldest()).flatten();
            self.cache.link.publish_oldest_call(oldest.map(Instant::elapsed));
            if oldest.is_some_and(|began| began.elapsed() >= CALL_DEADLINE) {
                tracing::warn!("a system call is out of time; failing all the calls that wait");
                deadlines.overdue.notify_waiters();
                return self.filesystem.hurry();
            }
            sleep(TICK).await;
            if deadlines.has_a_slow_request() {
                last_slow = now();
            }
        }
    }

    async fn call_the_roll(&self) -> Infallible {
        loop {
            sleep(ROLL_CALL_INTERVAL).await;
            let threads = self.deadlines.follow(|ages| ages.threads()).unwrap_or_default();
            let (called, uptime) = (now(), self.cache.machine.uptime());
            let sightings = self.cache.machine.start(async move |worker| {
                let mut sightings = Vec::new();
                for thread in threads {
                    sightings.push((thread, sight(worker, thread, called, uptime).await));
                }
                sightings
            });
            for (thread, sighting) in sightings.await {
                self.deadlines.follow(|ages| ages.sighted(thread, sighting, called));
            }
        }
    }
}

/// Reads `/proc`, which can block. The machine had been up for `uptime` at `then`.
async fn sight(
    worker: &dyn Worker,
    thread: u32,
    then: Instant,
    uptime: Duration,
) -> Option<Sighting> {
    let text = |file| worker.read_about_thread(thread, file);
    let (stat, status) = (text("stat").await?, text("status").await?);
    let after_name = String::from_utf8_lossy(stat.rsplit(|&byte| byte == b')').next()?);
    let mut fields = after_name.split_ascii_whitespace();
    // A wait for our own answer is interruptible too. "0" is what shows if it has just woken.
    let is_elsewhere = |place: Vec<u8>| {
        !matches!(&*place, b"0" | b"request_wait_answer")
            && !String::from_utf8_lossy(&place).contains("fuse")
    };
    let state = match fields.next()? {
        "D" => State::Blocked,
        "S" if text("wchan").await.is_some_and(is_elsewhere) => State::Resting,
        _ => State::Other,
    };
    let user_ticks = fields.nth(10)?.parse().ok()?;
    let birth_ticks: u64 = fields.nth(7)?.parse().ok()?;
    let ticks_per_second = sysconf(SysconfVar::CLK_TCK).ok()?? as u64;
    let age = uptime.saturating_sub(Duration::from_millis(birth_ticks * 1000 / ticks_per_second));
    let status = String::from_utf8_lossy(&status);
    let sleeps = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"))?;
    let born = Instant::ORIGIN + (then - Instant::ORIGIN).saturating_sub(age);
    Some(Sighting { state, sleeps: sleeps.trim().parse().ok()?, user_ticks, born })
}
