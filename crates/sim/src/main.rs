//! Runs ranges of seeds on several cores, or replays one.

use std::io::Write;
use std::ops::Range;
use std::process::{Command, ExitCode, Output};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use glockworks_sim::files::scale::{self, Act};
use glockworks_sim::world::{self, Detail};
use glockworks_sim::{Subject, Tally};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(60);

/// Runs Glockworks on a simulated clock, network and disk, under faults that a seed decides.
#[derive(Parser)]
enum Arguments {
    /// Runs many seeds, and lists those that fail.
    Run {
        subject: Subject,
        /// FIRST..END
        #[arg(value_parser = parse_seeds)]
        seeds: Range<u64>,
        /// How many seeds to run at a time [default: one for each core].
        #[arg(long)]
        jobs: Option<usize>,
        /// Start no more seeds after this many have failed.
        #[arg(long, default_value_t = 10)]
        most_failures: usize,
        /// A seed fails if it takes more than this many seconds of real time.
        #[arg(long, default_value_t = 600)]
        patience: u64,
    },
    /// Runs one seed. If it fails, prints its faults and its last moments.
    Replay {
        subject: Subject,
        seed: u64,
        // This shows a seed's whole history. Neither its gain nor its cost was measured. It is off
        // because the output is long. Turn it on when a failure's last moments do not explain it.
        // No journal entry covers it; crates/sim/README.md does.
        /// Print every request, call and write.
        #[arg(long)]
        verbose: bool,
        /// Print the totals as JSON.
        #[arg(long)]
        json: bool,
    },
    /// Runs one night of a large farm, and prints what each part of it cost.
    Scale {
        #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u16).range(10..=4000))]
        nodes: u16,
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
}

fn parse_seeds(text: &str) -> anyhow::Result<Range<u64>> {
    let (first, end) = text.split_once("..").context("write a range, such as 0..100")?;
    Ok(first.parse()?..end.parse()?)
}

fn main() -> anyhow::Result<ExitCode> {
    match Arguments::parse() {
        Arguments::Run { subject, seeds, jobs, most_failures, patience } => {
            let jobs =
                jobs.map_or_else(|| std::thread::available_parallelism().map(Into::into), Ok)?;
            run(subject, seeds, jobs, most_failures, patience)
        }
        Arguments::Scale { nodes, seed } => {
            println!("{}", Act::HEADING);
            let night = scale::simulate(nodes, |act| println!("{act}"));
            let replay = format!("glockworks-sim scale --nodes {nodes} --seed {seed}");
            world::run(seed, replay, Detail::OnFailure, night);
            Ok(ExitCode::SUCCESS)
        }
        Arguments::Replay { subject, seed, verbose, json } => {
            let detail = if verbose { Detail::Everything } else { Detail::OnFailure };
            let tally = subject.simulate(seed, detail);
            let totals = if json { serde_json::to_string(&tally)? } else { tally.to_string() };
            writeln!(std::io::stdout(), "{totals}")?;
            Ok(ExitCode::SUCCESS)
        }
    }
}

struct Progress {
    seeds_left: Range<u64>,
    passed: u64,
    failed: Vec<u64>,
    tally: Tally,
    last_shown: Instant,
}

impl Progress {
    fn record(&mut self, seed: u64, output: &Output) -> anyhow::Result<()> {
        if output.status.success() {
            self.passed += 1;
            self.tally.merge(serde_json::from_slice(&output.stdout)?);
        } else {
            let timeline = String::from_utf8_lossy(&output.stderr);
            let mut reason = timeline.lines().skip_while(|line| !line.contains("panicked at"));
            let (place, message) = (reason.next().unwrap_or(""), reason.next().unwrap_or(""));
            let place = place.rsplit(' ').next().unwrap_or(place);
            match message {
                "" => println!("seed {seed} did not end ({})", output.status),
                _ => println!("seed {seed} failed at {place} {message:.300}"),
            }
            self.failed.push(seed);
        }
        if self.last_shown.elapsed() > PROGRESS_INTERVAL {
            self.last_shown = Instant::now();
            println!("{}", self.tally);
            println!("so far, {} seeds have passed and {} failed", self.passed, self.failed.len());
        }
        Ok(())
    }
}

/// Each seed gets a process, because a broken invariant aborts the one that it happens in.
fn run(
    subject: Subject,
    seeds: Range<u64>,
    jobs: usize,
    most_failures: usize,
    patience: u64,
) -> anyhow::Result<ExitCode> {
    let start = Instant::now();
    let (failed, tally) = Default::default();
    let progress =
        Mutex::new(Progress { seeds_left: seeds, passed: 0, failed, tally, last_shown: start });
    let progress = || progress.lock().expect("no job panics");
    let next_seed = || {
        let mut progress = progress();
        progress.seeds_left.next().filter(|_| progress.failed.len() < most_failures)
    };
    let job = || -> anyhow::Result<()> {
        while let Some(seed) = next_seed() {
            // This path still leads to the running program after a rebuild has replaced it.
            let output = Command::new("timeout")
                .args(["--foreground", &patience.to_string()])
                .arg(format!("/proc/{}/exe", std::process::id()))
                .args(["replay", subject.name(), &seed.to_string(), "--json"])
                .env("RUST_BACKTRACE", "0")
                .output()?;
            progress().record(seed, &output)?;
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let jobs: Vec<_> = (0..jobs).map(|_| scope.spawn(job)).collect();
        jobs.into_iter().try_for_each(|job| job.join().expect("no job panics"))
    })?;

    let Progress { passed, failed, tally, .. } = &*progress();
    println!("{tally}\n{passed} seeds passed in {:.0?}", start.elapsed());
    let Some(first) = failed.first() else { return Ok(ExitCode::SUCCESS) };
    println!("{} failed: {failed:?}", failed.len());
    println!("To see why: glockworks-sim replay {} {first}", subject.name());
    Ok(ExitCode::FAILURE)
}
