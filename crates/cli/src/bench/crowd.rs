//! `bench hotdir` and `bench append`: every mount changes one inode, flat out.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Barrier;

use anyhow::{Context, Result};
use serde::Serialize;

use super::measure::{Waits, nanoseconds, now_ns, positive, rounded};

const LINE_BYTES: usize = 128;

#[derive(clap::Args)]
pub struct Arguments {
    /// Threads, spread over the mounts [default: 4 for each mount]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=10_000))]
    threads: Option<u16>,
    /// How long to run
    #[arg(long, default_value = "5", value_parser = positive)]
    seconds: f64,
    /// End with the figures as one line of JSON
    #[arg(long)]
    json: bool,
    /// The same folder of the volume, through each node's mount
    #[arg(required = true, value_name = "MOUNT")]
    mounts: Vec<PathBuf>,
}

#[derive(Clone, Copy)]
pub enum Work {
    Create,
    Append,
}

#[derive(Serialize)]
struct Report {
    per_s: f64,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
    right: bool,
}

fn name(thread: usize, turn: usize) -> String {
    format!("{thread}-{turn}")
}

fn line(thread: usize, turn: usize) -> String {
    format!("{:1$}\n", name(thread, turn), LINE_BYTES - 1)
}

pub fn run(work: Work, arguments: &Arguments) -> Result<()> {
    let Arguments { threads, seconds, json, mounts } = arguments;
    super::require_directories(mounts)?;
    let (target, threads) = (
        format!("crowd-{:08x}", rand::random::<u32>()),
        threads.map_or(4 * mounts.len(), usize::from),
    );
    let paths = Vec::from_iter(mounts.iter().map(|mount| mount.join(&target)));
    let made = match work {
        Work::Create => fs::create_dir(&paths[0]),
        Work::Append => File::create_new(&paths[0]).map(drop),
    };
    made.with_context(|| format!("cannot create {}", paths[0].display()))?;

    let (start, paths) = (&Barrier::new(threads), &paths);
    let waits = std::thread::scope(|scope| {
        let begin = |thread| {
            scope.spawn(move || work.repeat(thread, &paths[thread % paths.len()], start, *seconds))
        };
        let running = Vec::from_iter((0..threads).map(begin));
        io::Result::<Vec<_>>::from_iter(
            running.into_iter().map(|it| it.join().expect("a thread panicked")),
        )
    });
    let waits = waits.context("a call failed")?;

    let (mut all, turns) = (Waits::default(), Vec::from_iter(waits.iter().map(Vec::len)));
    waits.iter().flatten().for_each(|&wait| all.add(wait));
    let report = Report {
        per_s: rounded(all.count() as f64 / seconds),
        p50_ms: all.quantile_ms(0.5),
        p99_ms: all.quantile_ms(0.99),
        max_ms: all.quantile_ms(1.0),
        right: work.has_left(&paths[paths.len() - 1], &turns).context("cannot check the result")?,
    };
    let Report { per_s, p50_ms, p99_ms, max_ms, right } = report;
    let verdict = if right { "exactly what was done" } else { "SOMETHING WRONG" };
    println!("{per_s:.0} a second. Median {p50_ms} ms, p99 {p99_ms} ms, longest {max_ms} ms.");
    println!("{} has {verdict}.", paths[0].display());
    super::conclude(&report, *json, right)
}

impl Work {
    /// Returns how long each turn took.
    fn repeat(
        self,
        thread: usize,
        path: &Path,
        start: &Barrier,
        seconds: f64,
    ) -> io::Result<Vec<u64>> {
        let log = matches!(self, Self::Append).then(|| File::options().append(true).open(path));
        start.wait();
        let (mut log, mut waits, mut began) = (log.transpose()?, Vec::new(), now_ns());
        let end = began + nanoseconds(seconds);
        while began < end {
            match &mut log {
                Some(log) => log.write_all(line(thread, waits.len()).as_bytes())?,
                None => drop(File::create_new(path.join(name(thread, waits.len())))?),
            }
            let ended = now_ns();
            waits.push(ended - std::mem::replace(&mut began, ended));
        }
        Ok(waits)
    }

    /// Whether `path` has each thread's `turns`, in their order if it is a log, and nothing else.
    fn has_left(self, path: &Path, turns: &[usize]) -> io::Result<bool> {
        let done = turns
            .iter()
            .enumerate()
            .flat_map(|(thread, &turns)| (0..turns).map(move |turn| (thread, turn)));
        Ok(match self {
            Self::Create => {
                let names = fs::read_dir(path)?.map(|entry| Ok(entry?.file_name()));
                let names = io::Result::<Vec<_>>::from_iter(names)?;
                let expected: HashSet<_> =
                    done.map(|(thread, turn)| name(thread, turn).into()).collect();
                names.len() == expected.len() && HashSet::from_iter(names) == expected
            }
            Self::Append => {
                let log = fs::read_to_string(path)?;
                let mut lines = Vec::from_iter(log.split_inclusive('\n'));
                lines.sort_by_cached_key(|line| line.split('-').next()?.parse::<usize>().ok());
                lines.into_iter().eq(done.map(|(thread, turn)| line(thread, turn)))
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_with_a_lost_doubled_or_overtaken_line_is_wrong() {
        let log = tempfile::NamedTempFile::new().unwrap();
        let is_right = |lines: &[(usize, usize)]| {
            fs::write(&log, String::from_iter(lines.iter().map(|it| line(it.0, it.1)))).unwrap();
            Work::Append.has_left(log.path(), &[2, 1]).unwrap()
        };
        assert!(is_right(&[(0, 0), (1, 0), (0, 1)]));
        assert!(!is_right(&[(0, 0), (1, 0)]));
        assert!(!is_right(&[(0, 0), (1, 0), (1, 0), (0, 1)]));
        assert!(!is_right(&[(0, 1), (1, 0), (0, 0)]));
    }
}
