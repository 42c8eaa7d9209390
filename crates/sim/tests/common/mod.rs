use std::sync::Mutex;

use glockworks_sim::world::Detail;
use glockworks_sim::{Subject, Tally};

const MOST_THREADS: usize = 8;

pub fn run_seeds(subject: Subject, seeds: impl IntoIterator<Item = u64, IntoIter: Send>) -> Tally {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
    let (seeds, total) = (Mutex::new(seeds.into_iter()), Mutex::new(Tally::default()));
    let next_seed = || seeds.lock().unwrap().next();
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next_seed() {
                    let tally = subject.simulate(seed, Detail::OnFailure);
                    total.lock().unwrap().merge(tally);
                }
            });
        }
    });
    total.into_inner().unwrap()
}

/// In this process and in another, so that neither addresses nor hashers' keys can matter.
pub fn check_replay(subject: Subject, seed: u64) {
    let here = subject.simulate(seed, Detail::OnFailure);
    let elsewhere = std::process::Command::new(env!("CARGO_BIN_EXE_glockworks-sim"))
        .args(["replay", subject.name(), &seed.to_string(), "--json"])
        .output()
        .unwrap();
    assert_eq!(here, serde_json::from_slice(&elsewhere.stdout).unwrap());
    assert_ne!(here.trace_hash, subject.simulate(seed + 1, Detail::OnFailure).trace_hash);
}
