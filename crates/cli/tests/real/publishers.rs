//! A load that knows what it has synced, and so can judge a snapshot.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::farm::{eventually, seconds};

/// Each has deleted all of its outputs but this many.
const KEPT: u64 = 20;

/// One on each mount. Each publishes numbered files in one shared folder, and then logs them in one file.
pub struct Publishers {
    counts: Arc<Vec<AtomicU64>>,
    is_stopped: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

fn contents(publisher: usize, number: u64) -> Vec<u8> {
    let mut random = StdRng::seed_from_u64(number << 8 | publisher as u64);
    let mut bytes = vec![0; random.random_range(1..40_000)];
    random.fill(&mut bytes[..]);
    bytes
}

fn publish(mount: &Path, publisher: usize, number: u64) -> std::io::Result<()> {
    let path = |number: u64| mount.join(format!("outputs/{publisher}-{number}"));
    let mut file = File::create(path(number).with_extension("new"))?;
    file.write_all(&contents(publisher, number))?;
    file.sync_all()?;
    fs::rename(path(number).with_extension("new"), path(number))?;
    File::open(mount.join("outputs"))?.sync_all()?;
    let mut log = File::options().append(true).open(mount.join("log"))?;
    log.write_all(format!("{publisher} {number}\n").as_bytes())?;
    log.sync_all()?;
    number.checked_sub(KEPT).map_or(Ok(()), |old| fs::remove_file(path(old)))
}

impl Publishers {
    pub fn start(mounts: &[PathBuf]) -> Self {
        fs::create_dir(mounts[0].join("outputs")).unwrap();
        File::create(mounts[0].join("log")).unwrap();
        let counts = Arc::new(Vec::from_iter(mounts.iter().map(|_| AtomicU64::new(0))));
        let is_stopped = Arc::new(AtomicBool::new(false));
        let start = |(publisher, mount): (usize, PathBuf)| {
            let (counts, is_stopped) = (Arc::clone(&counts), Arc::clone(&is_stopped));
            thread::spawn(move || {
                // Or each child of the test would close this thread's file, and wait for its commit.
                nix::sched::unshare(nix::sched::CloneFlags::CLONE_FILES).unwrap();
                for number in (0..).take_while(|_| !is_stopped.load(SeqCst)) {
                    publish(&mount, publisher, number).unwrap();
                    counts[publisher].store(number + 1, SeqCst);
                    thread::sleep(Duration::from_millis(2));
                }
            })
        };
        let threads = mounts.iter().cloned().enumerate().map(start).collect();
        let publishers = Self { counts, is_stopped, threads };
        publishers.await_progress();
        publishers
    }

    pub fn synced(&self) -> Vec<u64> {
        self.counts.iter().map(|count| count.load(SeqCst)).collect()
    }

    #[track_caller]
    pub fn await_progress(&self) {
        let before = self.synced();
        eventually("every publisher goes on", seconds(60), || {
            self.synced().iter().zip(&before).all(|(now, before)| *now > before + KEPT)
        });
    }

    /// Fails if any call has.
    pub fn stop(mut self) {
        self.is_stopped.store(true, SeqCst);
        self.threads.drain(..).for_each(|thread| thread.join().unwrap());
    }
}

impl Drop for Publishers {
    fn drop(&mut self) {
        self.is_stopped.store(true, SeqCst);
    }
}

/// The copy must be of one instant, which lies between two results of [`Publishers::synced`].
pub fn check_copy(copy: &Path, before: &[u64], after: &[u64]) {
    let log = fs::read_to_string(copy.join("log")).unwrap();
    for publisher in 0..before.len() {
        let own = log.lines().filter_map(|line| line.strip_prefix(&format!("{publisher} ")));
        let logged = Vec::from_iter(own.map(|number| number.parse::<u64>().unwrap()));
        let count = logged.len() as u64;
        assert_eq!(logged, Vec::from_iter(0..count));
        assert!(
            (before[publisher]..=after[publisher] + 1).contains(&count),
            "{count}: {before:?} {after:?}"
        );
        let read = |number| fs::read(copy.join(format!("outputs/{publisher}-{number}")));
        for number in count - KEPT..count {
            assert!(read(number).unwrap() == contents(publisher, number), "{publisher}-{number}");
        }
        for number in (0..count - KEPT - 1).chain([count + 1]) {
            assert_eq!(read(number).unwrap_err().kind(), std::io::ErrorKind::NotFound);
        }
    }
}
