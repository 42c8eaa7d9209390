//! `bench locks`: real lock clients against a running cluster. Only requests that go to a master
//! count, and the clients' own records are judged for conflicts.

mod alarm;
mod client;
mod judge;
mod ledger;
mod loopback;

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::mpsc::{self, Receiver};

use anyhow::{Context, Result, bail, ensure};
use futures::stream::{FuturesUnordered, StreamExt};
use glockworks_runtime::block_on;
use rand_distr::Zipf;
use serde::Serialize;
use tokio::sync::{Barrier, SetOnce};

use super::measure::{Waits, nanoseconds, now_ns, positive, rounded};
use crate::config::{Config, ConfigArgument};
use crate::local::addresses::MAX_CLIENTS;
use crate::wiring::Wiring;
use judge::{Hold, Judge};

/// More clients than this share a thread for each core. A thousand threads would spend their time
/// switching, and some would wait for a core long enough to be fenced.
const MOST_THREADS: u16 = 128;

#[derive(Clone, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Lock clients, each a member of the cluster with its own address, connections and lease
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=1000))]
    nodes: u16,
    /// How long to run
    #[arg(long, default_value = "10", value_parser = positive)]
    seconds: f64,
    /// Requests offered a second, whose waits count from when they were due [default: flat out]
    #[arg(long, value_name = "PER_S", value_parser = positive)]
    rate: Option<f64>,
    // This shows whether a new master forgets locks, and how long a failover takes: the longest
    // wait was 321 to 953 ms when one with 500,000 was killed (journal/measuring-the-locks.md). It
    // is off because taking them delays the start. Set it for a run in which a master fails.
    /// First take this many locks on each master, and hold them throughout
    #[arg(long, value_name = "LOCKS", default_value_t = 0)]
    held: u32,
    /// End with the figures as one line of JSON
    #[arg(long)]
    json: bool,
    /// Without --rate: how many requests each client keeps in flight
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..))]
    depth: u16,
    /// How many locks the requests are spread over: 60% SH, 30% EX and 10% DF
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u32).range(1..))]
    keys: u32,
    /// The exponent of the Zipf law that picks among them
    #[arg(long, default_value = "0.8", value_parser = positive)]
    skew: f64,
    // This makes cancels race with grants. What it finds was not measured. It is off because a
    // cancelled request gives no wait to measure. Set it to test the locks, not to time them. No
    // journal entry covers it, and only its `--help` describes it.
    /// Cancel this share of the requests just after sending them
    #[arg(long, value_name = "PERCENT", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u32).range(..100))]
    impatient: u32,
    // This lets something outside check the clients' holds. Neither its gain nor its cost was
    // measured. It is off because the benchmark judges the same holds as they arrive
    // (journal/measuring-the-locks.md). Set it for an audit. No journal entry covers the flag;
    // docs/internals/trace.md does.
    /// Write when each client held what to FOLDER/client-N.jsonl (see docs/internals/trace.md)
    #[arg(long, value_name = "FOLDER")]
    record: Option<PathBuf>,
    /// Number the clients from here, to run beside another benchmark on the same locks
    #[arg(long, value_name = "N", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u16).range(..=i64::from(MAX_CLIENTS) - 1000))]
    first_client: u16,
}

/// What all the clients' threads share.
struct Plan {
    arguments: Arguments,
    config: Config,
    popularity: Zipf<f64>,
    /// By client.
    held: Vec<Held>,
    /// The start and end of the timed part, once all clients are ready.
    period: SetOnce<(u64, u64)>,
    /// Nobody leaves before all have their last answer. Giving back the `--held` locks keeps a
    /// thread busy for seconds, which its other clients would count as a wait for a master.
    finish: Barrier,
}

#[derive(Default)]
struct Held {
    keys: Vec<u64>,
    /// Their holder's lease lasts at least until then.
    until_ns: AtomicU64,
}

enum Message {
    Ready,
    Tally(u16, Tally),
    Ended(u16, Result<()>),
}

/// What happened to one client since its last tally.
#[derive(Default)]
struct Tally {
    holds: Vec<Hold>,
    /// It has now reported every hold that was asked for before this.
    horizon_ns: u64,
    waits_ns: Vec<u64>,
    failed: u64,
    cancelled: u64,
    fenced: bool,
    stolen: u64,
}

#[derive(Default, Serialize)]
struct Report {
    requests: u64,
    per_s: f64,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
    failed: u64,
    conflicts: u64,
    cancelled: u64,
    /// The clients, once for each time.
    fenced: Vec<u16>,
    clients_with_failures: BTreeSet<u16>,
    unopposed: u64,
    unopposed_p50_ms: f64,
    unopposed_p99_ms: f64,
    loopback_p50_ms: f64,
    loopback_p99_ms: f64,
}

impl Plan {
    fn address_of(&self, number: u16, name: &str) -> Result<IpAddr> {
        match &self.config.local {
            Some(_) => {
                let index = self.arguments.first_client + number;
                crate::local::client_address(&self.config, index, name)
            }
            None => crate::wiring::own_address(&self.config),
        }
    }
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let config = arguments.config.load()?;
    crate::logging::start("warn");
    // These clients stand in for nodes, so they are scheduled as nodes are.
    crate::system::raise_priority();
    if let Some(folder) = &arguments.record {
        std::fs::create_dir_all(folder)
            .with_context(|| format!("cannot create {}", folder.display()))?;
    }
    // Never freed: after a failure the process ends without waiting for the clients' threads.
    let plan: &Plan = Box::leak(Box::new(Plan {
        held: block_on(share_out_held(&config, arguments))?,
        popularity: Zipf::new(arguments.keys.into(), arguments.skew)?,
        arguments: arguments.clone(),
        config,
        period: SetOnce::new(),
        finish: Barrier::new(arguments.nodes.into()),
    }));

    let (sender, messages) = mpsc::channel();
    let threads = match arguments.nodes {
        nodes @ ..=MOST_THREADS => nodes.into(),
        _ => std::thread::available_parallelism()?.get(),
    };
    for first in 0..threads {
        let sender = sender.clone();
        let numbers = (0..arguments.nodes).skip(first).step_by(threads);
        std::thread::spawn(move || {
            let sender = &sender;
            let run = |number| async move {
                let outcome = client::run(plan, number, sender).await;
                sender.send(Message::Ended(number, outcome)).ok();
            };
            block_on(numbers.map(run).collect::<FuturesUnordered<_>>().count())
        });
    }
    drop(sender);
    for _ in 0..arguments.nodes {
        if let Message::Ended(number, Err(error)) = messages.recv()? {
            bail!("client {number}: {error:#}");
        }
    }

    let start_ns = now_ns() + nanoseconds(0.05);
    let end_ns = start_ns + nanoseconds(arguments.seconds);
    plan.period.set((start_ns, end_ns))?;
    std::thread::sleep(std::time::Duration::from_nanos(start_ns.saturating_sub(now_ns())));
    println!("ready");
    let loopback = std::thread::spawn(move || loopback::round_trips_until(end_ns));
    let mut report = gather(arguments, &messages)?;
    let loopback = loopback.join().expect("the loopback thread panicked")?;
    report.loopback_p50_ms = loopback.quantile_ms(0.5);
    report.loopback_p99_ms = loopback.quantile_ms(0.99);

    report.print();
    let passed = report.failed + report.conflicts == 0;
    super::conclude(&report, arguments.json, passed)
}

/// Picks keys that give each master exactly `--held` locks, and deals them out to the clients.
async fn share_out_held(config: &Config, arguments: &Arguments) -> Result<Vec<Held>> {
    // Every client has a key, and a device takes only one from each machine.
    config.store()?;
    let wiring = Wiring::new(config, None)?;
    wiring.reach_disk().await?;
    let status = wiring.survey(0).await?;
    let view = status.view.context("the cluster is not running; see `glockworks status`")?;
    ensure!(!view.masters.is_empty(), "no master is running; see `glockworks status`");
    let mut held: Vec<_> = (0..arguments.nodes).map(|_| Held::default()).collect();
    let mut keys = (1 << 58 | u64::from(rand::random::<u16>()) << 40)..;
    for &master in view.masters.keys() {
        let shards: Vec<_> = view.shards_of(master).into_iter().map(|(shard, _)| shard).collect();
        let count = if shards.is_empty() { 0 } else { arguments.held as usize };
        let its_keys = keys.by_ref().filter(|&key| shards.contains(&ledger::lock_of(key).shard()));
        for (key, client) in its_keys.take(count).zip((0..held.len()).cycle()) {
            held[client].keys.push(key);
        }
    }
    Ok(held)
}

fn gather(arguments: &Arguments, messages: &Receiver<Message>) -> Result<Report> {
    let (mut report, mut waits, mut judge) =
        (Report::default(), Waits::default(), Judge::default());
    let mut horizons_ns = vec![0; arguments.nodes.into()];
    let mut judged_ns = now_ns();
    for message in messages {
        match message {
            Message::Ready => {}
            Message::Ended(number, outcome) => {
                outcome.with_context(|| format!("client {number}"))?;
                horizons_ns[usize::from(number)] = u64::MAX;
            }
            Message::Tally(number, tally) => {
                horizons_ns[usize::from(number)] = tally.horizon_ns;
                judge.add(tally.holds);
                tally.waits_ns.into_iter().for_each(|wait_ns| waits.add(wait_ns));
                report.failed += tally.failed;
                report.cancelled += tally.cancelled;
                let client = arguments.first_client + number;
                report.fenced.extend(tally.fenced.then_some(client));
                report.clients_with_failures.extend((tally.failed > 0).then_some(client));
                report.conflicts += tally.stolen;
            }
        }
        let horizon_ns = horizons_ns.iter().copied().min().unwrap_or_default();
        if horizon_ns > judged_ns + nanoseconds(1.0) {
            judge.judge_until(horizon_ns);
            judged_ns = horizon_ns;
        }
    }
    for (earlier, later) in &judge.examples {
        eprintln!("Conflict: {earlier:?} and {later:?}");
    }
    Ok(Report {
        requests: waits.count(),
        per_s: rounded(waits.count() as f64 / arguments.seconds),
        p50_ms: waits.quantile_ms(0.5),
        p99_ms: waits.quantile_ms(0.99),
        max_ms: waits.quantile_ms(1.0),
        conflicts: report.conflicts + judge.conflicts,
        unopposed: judge.unopposed.count(),
        unopposed_p50_ms: judge.unopposed.quantile_ms(0.5),
        unopposed_p99_ms: judge.unopposed.quantile_ms(0.99),
        ..report
    })
}

impl Report {
    fn print(&self) {
        let waits =
            |name, p50: f64, p99: f64| format!("  {name:<16} median {p50} ms, p99 {p99} ms");
        let Self { requests, per_s, max_ms, unopposed, failed, conflicts, .. } = self;
        let fenced = self.fenced.len();
        println!("  Granted          {requests}, or {per_s:.0} a second");
        println!("{}, most {max_ms} ms", waits("Wait", self.p50_ms, self.p99_ms));
        let line = waits("With no rival", self.unopposed_p50_ms, self.unopposed_p99_ms);
        println!("{line}, for {unopposed} requests");
        println!("{}", waits("Bare round trip", self.loopback_p50_ms, self.loopback_p99_ms));
        println!("  Faults           {conflicts} conflicts, {failed} failed, {fenced} fencings");
    }
}
