//! Benchmarks that check their own answers.

mod crowd;
pub mod locks;
pub mod measure;
mod populate;
pub mod render;

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};

#[derive(clap::Subcommand)]
pub enum Bench {
    /// Append lines to one log from several mounts, and check it
    Append(crowd::Arguments),
    /// Create files in one directory from several mounts, and check it
    Hotdir(crowd::Arguments),
    /// Drive the masters with real lock clients, and check that no two ever conflict
    Locks(locks::Arguments),
    /// Fill a volume with a studio-like tree of many small files
    Populate(populate::Arguments),
    /// Do the I/O of a farm night on several mounts, and check every answer
    Render(render::Arguments),
    #[command(hide = true)]
    RenderWorker(render::WorkerArguments),
}

pub fn run(bench: &Bench) -> Result<()> {
    match bench {
        Bench::Append(arguments) => crowd::run(crowd::Work::Append, arguments),
        Bench::Hotdir(arguments) => crowd::run(crowd::Work::Create, arguments),
        Bench::Locks(arguments) => locks::run(arguments),
        Bench::Populate(arguments) => populate::run(arguments),
        Bench::Render(arguments) => render::run(arguments),
        Bench::RenderWorker(arguments) => render::work(arguments),
    }
}

fn require_directories(paths: &[PathBuf]) -> Result<()> {
    for path in paths {
        let found = path.metadata().with_context(|| format!("cannot use {}", path.display()))?;
        ensure!(found.is_dir(), "{} is not a directory", path.display());
    }
    Ok(())
}

/// Calls `work(thread, item)` once for each item, and stops early if one fails.
fn in_parallel(
    threads: usize,
    items: u64,
    work: impl Fn(usize, u64) -> Result<()> + Sync,
) -> Result<()> {
    let next = AtomicU64::new(0);
    let drain = |thread| {
        std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed))
            .take_while(|&item| item < items)
            .try_for_each(|item| work(thread, item))
            .inspect_err(|_| next.store(items, Ordering::Relaxed))
    };
    std::thread::scope(|scope| {
        let running: Vec<_> = (0..threads).map(|at| scope.spawn(move || drain(at))).collect();
        running.into_iter().try_for_each(|thread| thread.join().expect("a worker panicked"))
    })
}

/// Nothing is printed after the JSON, so that a script finds it on the last line.
fn conclude(report: &impl serde::Serialize, json: bool, passed: bool) -> Result<()> {
    if json {
        println!("{}", serde_json::to_string(report)?);
    }
    if passed { Ok(()) } else { Err(crate::AlreadyReported.into()) }
}
