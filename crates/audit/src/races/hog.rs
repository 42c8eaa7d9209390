//! Starves racers of a processor, so that they take in the file system's replies late.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, Thread};

use anyhow::{Context, Result};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use rand::seq::IteratorRandom;
use rustix::process::setpriority_process;

const THIS_THREAD: Pid = Pid::from_raw(0);

/// A thread that keeps one processor busy for as long as anybody is being starved there.
pub struct Hog {
    processor: CpuSet,
    others: CpuSet,
    victims: Arc<AtomicUsize>,
    thread: Thread,
}

/// Lets its process go when it is dropped.
pub struct Starving<'a> {
    hog: &'a Hog,
    pid: u32,
}

fn place(pid: u32, processors: &CpuSet, nice: i32) -> Result<()> {
    sched_setaffinity(Pid::from_raw(pid as i32), processors)?;
    Ok(setpriority_process(rustix::process::Pid::from_raw(pid as i32), nice)?)
}

impl Hog {
    /// Its thread sleeps from the last race until the program ends.
    pub fn start() -> Result<Self> {
        let others = sched_getaffinity(THIS_THREAD)?;
        let usable = (0..CpuSet::count()).filter(|&it| others.is_set(it).unwrap_or(false));
        let mut processor = CpuSet::new();
        processor.set(usable.choose(&mut rand::rng()).context("there is no processor")?)?;
        let victims = Arc::new(AtomicUsize::new(0));
        let count = Arc::clone(&victims);
        let spinner = thread::spawn(move || {
            sched_setaffinity(THIS_THREAD, &processor).expect("this processor is ours to use");
            loop {
                if count.load(Relaxed) == 0 {
                    thread::park();
                }
            }
        });
        Ok(Self { processor, others, victims, thread: spinner.thread().clone() })
    }

    pub fn starve(&self, pid: u32, nice: i32) -> Result<Starving<'_>> {
        self.victims.fetch_add(1, Relaxed);
        self.thread.unpark();
        let starving = Starving { hog: self, pid };
        place(pid, &self.processor, nice).map(|()| starving)
    }
}

impl Drop for Starving<'_> {
    fn drop(&mut self) {
        // This fails only if the process has ended.
        let _ = place(self.pid, &self.hog.others, 0);
        self.hog.victims.fetch_sub(1, Relaxed);
    }
}
