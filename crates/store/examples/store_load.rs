//! Loads a block store with a render farm's mix of requests, or with streams, and reports latency
//! and the store's CPU time.
//!
//! `cargo run --release --example store_load -- DIRECTORY`

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::rc::Rc;
use std::sync::Barrier;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use bytes::Bytes;
use clap::Parser;
use futures::future::join_all;
use glockworks_disk::{Disk, DiskError, Steps, StoreClient};
use glockworks_net::{Authority, Credentials, Tls, Transport};
use glockworks_runtime::{block_on, sleep, spawn};
use glockworks_store::{Store, StoreSettings};
use rand::{RngCore, random_range};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;
/// The textures are at the start of the disk. Each node then has an area of its own: a journal,
/// followed by space that is written once. The stream has the last one.
const LIBRARY_BYTES: u64 = 256 * MIB;
const JOURNAL_BYTES: u64 = 8 * MIB;
const AREA_BYTES: u64 = 64 * GIB;
const STREAM_DEPTH: usize = 16;
const CLIENT_THREADS: u64 = 4;

#[derive(Parser)]
struct Options {
    /// On the disk to measure. A temporary store is made in it.
    directory: PathBuf,
    #[arg(long, default_value_t = 96)]
    nodes: u64,
    /// Tile reads per second. There are half as many small reads.
    #[arg(long, default_value_t = 12_000.0)]
    reads: f64,
    /// Commits per second: a mirrored journal record, often with data.
    #[arg(long, default_value_t = 6_000.0)]
    commits: f64,
    // This shows what a stream does to other clients: a commit's p50 rose to 36 to 49 ms beside one
    // (journal/making-the-stores-writes-durable.md). It is off because it would hide the figures
    // for the farm's own mix. Set it after changing how the store handles long transfers.
    /// Meanwhile, one more client writes this many MiB as fast as it can, and reads them back.
    #[arg(long, default_value_t = 0)]
    stream: u64,
    #[arg(long, default_value_t = 5.0)]
    seconds: f64,
    // This leaves the cipher out, which was 6% of the event loops' time in a profile of the store
    // (journal/tls-provider.md). No run of this program without TLS is recorded. It is off because
    // clusters use TLS. Turn it on to see what TLS costs the store.
    #[arg(long)]
    no_tls: bool,
    /// Be the store's process.
    #[arg(long, hide = true)]
    serve: Option<PathBuf>,
}

type Latencies = BTreeMap<&'static str, Vec<Duration>>;

fn main() {
    let options = Options::parse();
    let transport = |root: &Path| {
        let tls = Tls::new(&Credentials::load(root).unwrap()).unwrap();
        Transport { cluster_id: 1, source: None, tls: (!options.no_tls).then_some(tls) }
    };
    if let Some(root) = &options.serve {
        return serve(root, transport(root), (options.nodes + 2) * AREA_BYTES);
    }
    let root = tempfile::tempdir_in(&options.directory).unwrap();
    Authority::generate().unwrap().issue("load", &[]).unwrap().save(root.path()).unwrap();
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(env::args().skip(1)).arg("--serve").arg(root.path());
    let mut store = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let address = BufReader::new(store.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    measure(&options, &transport(root.path()), address.parse().unwrap(), store.id());
    store.wait().unwrap();
}

/// Until the parent closes our standard input.
fn serve(root: &Path, transport: Transport, size_bytes: u64) {
    let store = Store::start(StoreSettings {
        directory: root.join("store"),
        address: SocketAddr::from(([127, 0, 0, 1], 0)),
        transport,
        create_bytes: Some(size_bytes),
        lose_unflushed_writes: false,
        trace: None,
    });
    println!("{}", store.as_ref().unwrap().address());
    std::io::stdin().lines().for_each(drop);
}

fn measure(options: &Options, transport: &Transport, address: SocketAddr, store_process: u32) {
    let open = async || StoreClient::new(transport.clone(), address).open().await.unwrap();
    let mut noise = vec![0; MIB as usize];
    rand::rng().fill_bytes(&mut noise);
    let noise = Bytes::from(noise);
    block_on(async { fill_library(&*open().await, &noise).await.unwrap() });

    let start = Barrier::new(CLIENT_THREADS as usize + 1);
    let run_nodes = |thread: u64| {
        block_on(async {
            let indexes = (thread..options.nodes).step_by(CLIENT_THREADS as usize);
            let nodes =
                join_all(indexes.map(async |index| Node::new(open().await, index, &noise))).await;
            start.wait();
            join_all(nodes.iter().map(|node| node.run(options))).await
        })
    };
    thread::scope(|scope| {
        let threads: Vec<_> =
            (0..CLIENT_THREADS).map(|thread| scope.spawn(move || run_nodes(thread))).collect();
        start.wait();
        let (began, cpu_before) = (Instant::now(), cpu_seconds(store_process));
        if options.stream > 0 {
            let base = (options.nodes + 1) * AREA_BYTES;
            block_on(async { stream(&*open().await, base, options.stream, &noise).await.unwrap() });
        }
        let mut all = Latencies::new();
        for (kind, samples) in
            threads.into_iter().flat_map(|thread| thread.join().unwrap()).flatten()
        {
            all.entry(kind).or_default().extend(samples);
        }
        let seconds = began.elapsed().as_secs_f64();
        for (kind, mut samples) in all {
            samples.sort();
            let rate = samples.len() as f64 / seconds;
            let [p50, p90, p99, max] =
                [50, 90, 99, 100].map(|percent| samples[(samples.len() - 1) * percent / 100]);
            println!(
                "{kind:>10} {rate:6.0}/s  p50 {p50:9.2?}  p90 {p90:9.2?}  p99 {p99:9.2?}  max {max:9.2?}"
            );
        }
        println!("     store {:.2} cores", (cpu_seconds(store_process) - cpu_before) / seconds);
    });
}

async fn fill_library(disk: &dyn Disk, noise: &Bytes) -> Result<(), DiskError> {
    for offset in (0..LIBRARY_BYTES).step_by(MIB as usize) {
        disk.write_forced(offset, noise.clone()).await?;
        // Short reads bring it into the host's page cache.
        join_all((0..8).map(|part| disk.read(offset + part * MIB / 8, MIB as usize / 8))).await;
    }
    Ok(())
}

async fn stream(
    disk: &dyn Disk,
    base: u64,
    mebibytes: u64,
    noise: &Bytes,
) -> Result<(), DiskError> {
    use futures::stream::{StreamExt, TryStreamExt, iter};
    let offsets = || iter((0..mebibytes).map(|index| base + index * MIB));
    let rate = |began: Instant| mebibytes as f64 / began.elapsed().as_secs_f64();
    let began = Instant::now();
    let writes = offsets().map(|offset| disk.write(offset, noise.clone()));
    writes.buffer_unordered(STREAM_DEPTH).try_collect::<()>().await?;
    disk.flush().await?;
    let (write_rate, began) = (rate(began), Instant::now());
    let mut reads =
        offsets().map(|offset| disk.read(offset, noise.len())).buffer_unordered(STREAM_DEPTH);
    while let Some(data) = reads.try_next().await? {
        assert!(data == noise, "the stream came back changed");
    }
    println!("    stream write {write_rate:.0} MiB/s  read {:.0} MiB/s", rate(began));
    Ok(())
}

struct Node {
    disk: Rc<dyn Disk>,
    noise: Bytes,
    area: u64,
    journal_head: Cell<u64>,
    next_unwritten: Cell<u64>,
    latencies: RefCell<Latencies>,
}

impl Node {
    fn new(disk: Rc<dyn Disk>, index: u64, noise: &Bytes) -> Rc<Self> {
        let area = (index + 1) * AREA_BYTES;
        Rc::new(Self {
            disk,
            noise: noise.clone(),
            area,
            journal_head: Cell::new(0),
            next_unwritten: Cell::new(area + JOURNAL_BYTES),
            latencies: RefCell::default(),
        })
    }

    async fn run(self: &Rc<Self>, options: &Options) -> Latencies {
        let nodes = options.nodes as f64;
        let arrivals = async |kind, rate: f64| self.arrivals(kind, rate, options.seconds).await;
        futures::join!(
            arrivals("tile read", options.reads / nodes),
            arrivals("small read", options.reads / nodes / 2.0),
            arrivals("commit", options.commits / nodes),
            arrivals("lease", 2.0),
        );
        // Each open request holds a reference.
        while Rc::strong_count(self) > 1 {
            sleep(Duration::from_millis(1)).await;
        }
        self.latencies.take()
    }

    /// Starts requests on a Poisson schedule, without waiting for earlier ones.
    async fn arrivals(self: &Rc<Self>, kind: &'static str, rate: f64, seconds: f64) {
        let (start, mut due) = (Instant::now(), 0.0);
        loop {
            due -= (1.0 - rand::random::<f64>()).ln() / rate;
            if due >= seconds {
                return;
            }
            if let Some(early) = Duration::from_secs_f64(due).checked_sub(start.elapsed()) {
                sleep(early).await;
            }
            let (node, began) = (Rc::clone(self), Instant::now());
            spawn(async move {
                node.perform(kind).await.unwrap();
                node.latencies.borrow_mut().entry(kind).or_default().push(began.elapsed());
            });
        }
    }

    async fn perform(&self, kind: &str) -> Result<(), DiskError> {
        let somewhere = random_range(0..LIBRARY_BYTES / (4 * KIB) - 32) * 4 * KIB;
        match kind {
            "tile read" => self.disk.read(somewhere, random_range(16..=32) << 12).await.map(drop),
            "small read" => self.disk.read(somewhere, 512).await.map(drop),
            "lease" => self.disk.write_forced(self.area - 512, self.noise.slice(..512)).await,
            _ => self.commit().await,
        }
    }

    /// Of a render task's three commits, one carries a tile, one an output, and one a log's tail.
    async fn commit(&self) -> Result<(), DiskError> {
        let (length, advance) = match random_range(0..3) {
            0 => (random_range(4..=28) * 4 * KIB, true),
            1 => (16 * KIB, true),
            _ => (4 * KIB, false),
        };
        let offset = self.next_unwritten.get() + if advance { 4 * KIB } else { 0 };
        if advance {
            self.next_unwritten.set(offset + length - 4 * KIB);
        }
        let record = self.noise.slice(..random_range(1..=4) << 9);
        let head = self.journal_head.get() % (JOURNAL_BYTES / 2 - 16 * KIB);
        self.journal_head.set(head + record.len() as u64);
        let first = vec![(offset, self.noise.slice(..length as usize))];
        let second =
            [0, JOURNAL_BYTES / 2].map(|half| (self.area + half + head, record.clone())).into();
        self.disk.write_in_steps(Rc::new(Steps { first, second, is_stream: false })).await
    }
}

fn cpu_seconds(process: u32) -> f64 {
    const TICKS_PER_SECOND: f64 = 100.0;
    let status = fs::read_to_string(format!("/proc/{process}/stat")).unwrap();
    let user_and_system = status.rsplit_once(')').unwrap().1.split_whitespace().skip(11).take(2);
    user_and_system.map(|ticks| ticks.parse::<f64>().unwrap()).sum::<f64>() / TICKS_PER_SECOND
}
