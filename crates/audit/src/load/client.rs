//! The inside of a client process: it runs one probe on one node, and records every call.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::board::Board;
use super::{Probe, layout};
use crate::record::{Chore, Line, Node, Object, Recorder, Reply, Request};
use crate::time::{MILLISECOND, Nanos, now};

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Orders {
    pub probe: Probe,
    pub node: Node,
    pub nodes: Node,
    /// Unique among the clients that run at one time.
    pub place: u16,
    pub seed: u64,
    pub began: Nanos,
    /// The other nodes are on other machines, and so have other boards.
    pub apart: bool,
    pub run: PathBuf,
    pub record: PathBuf,
    /// A directory on the volume. It is missing when the node has no mount.
    pub directory: PathBuf,
}

/// A call failed, or the run is over. The probe returns, which closes all that it has open.
pub struct Stop;

pub type Step<T> = Result<T, Stop>;

pub struct Client {
    pub node: Node,
    pub nodes: Node,
    pub board: Board,
    pub orders: Orders,
    recorder: Recorder,
    random: RefCell<StdRng>,
    last_line: Cell<Nanos>,
    parent: u32,
}

/// Runs the probe, starting it afresh after each failure. Says whether it ended as it should.
pub fn run(orders: Orders) -> Result<bool> {
    let client = Client {
        node: orders.node,
        nodes: orders.nodes,
        board: Board::open(&orders.run)?,
        recorder: Recorder::open(&orders.record)?,
        random: StdRng::seed_from_u64(orders.seed).into(),
        last_line: Cell::new(0),
        parent: std::os::unix::process::parent_id(),
        orders,
    };
    loop {
        let Ok(()) = client.attach().and_then(|()| client.orders.probe.run(&client)) else {
            client.recorder.append(&Line::End(now(), Reply::Done));
            if client.orders.probe.runs_once() || client.is_over() {
                return Ok(!client.orders.probe.runs_once());
            }
            std::thread::sleep(Duration::from_millis(100));
            continue;
        };
        return Ok(true);
    }
}

impl Client {
    /// All paths are relative, so a mount that goes away gives errors, not the bare mount point.
    fn attach(&self) -> Step<()> {
        self.chore(Chore::Attach, || {
            if self.orders.probe == Probe::Prepare {
                std::fs::create_dir(&self.orders.directory)?;
            }
            std::env::set_current_dir(&self.orders.directory)
        })
    }

    fn is_over(&self) -> bool {
        self.board.is_stopped() || std::os::unix::process::parent_id() != self.parent
    }

    fn begin(&self, request: Request) {
        self.last_line.set(now());
        self.recorder.append(&Line::Begin(self.last_line.get(), request));
    }

    /// `close` can hang too, so the probe's unwinding is timed as a call.
    fn stop(&self) -> Stop {
        self.begin(Request::Chore(Chore::Detach));
        Stop
    }

    /// A call after which the probe may go on even if it fails.
    pub fn attempt(&self, request: Request, work: impl FnOnce() -> io::Result<Reply>) -> Reply {
        self.begin(request);
        let reply = work().unwrap_or_else(|error| match error.raw_os_error() {
            Some(number) => Reply::Error(number),
            None => Reply::Garbled(error.to_string()),
        });
        self.recorder.append(&Line::End(now(), reply.clone()));
        reply
    }

    pub fn call(&self, request: Request, work: impl FnOnce() -> io::Result<Reply>) -> Step<Reply> {
        let reply = self.attempt(request, work);
        if reply.is_failure() || matches!(reply, Reply::Garbled(_)) {
            return Err(self.stop());
        }
        Ok(reply)
    }

    /// A call whose reply is only that it was done.
    pub fn act<T>(&self, request: Request, work: impl FnOnce() -> io::Result<T>) -> Step<T> {
        let mut result = None;
        self.call(request, || {
            result = Some(work()?);
            Ok(Reply::Done)
        })?;
        result.ok_or(Stop)
    }

    pub fn chore<T>(&self, chore: Chore, work: impl FnOnce() -> io::Result<T>) -> Step<T> {
        self.act(Request::Chore(chore), work)
    }

    pub fn open(&self, object: Object) -> Step<File> {
        self.chore(Chore::Open, || {
            File::options().read(true).write(true).open(layout::path(object))
        })
    }

    /// For use within a request to sync.
    pub fn sync_whole_mount(&self, file: &File) -> io::Result<()> {
        self.recorder.append(&Line::WholeMount);
        Ok(nix::unistd::syncfs(file)?)
    }

    /// Marks the gap between two system calls of one request. Only slow ones are worth a line.
    pub fn lap(&self) {
        if now() - self.last_line.get() > 50 * MILLISECOND {
            self.last_line.set(now());
            self.recorder.append(&Line::Lap(self.last_line.get()));
        }
    }

    /// Sleeps about this long; longer in a large cluster, whose nodes all share one machine.
    pub fn think(&self, milliseconds: u64) -> Step<()> {
        let mean = milliseconds * 1000 * u64::from(self.nodes / 8).max(1);
        std::thread::sleep(Duration::from_micros(self.below(2 * mean + 1)));
        if self.is_over() { Err(self.stop()) } else { Ok(()) }
    }

    pub fn below(&self, limit: u64) -> u64 {
        self.random.borrow_mut().random_range(0..limit)
    }

    pub fn one_in(&self, chances: u64) -> bool {
        self.below(chances) == 0
    }

    pub fn any_node(&self) -> Node {
        self.below(self.nodes.into()) as Node
    }

    /// Microseconds into the run: larger than any value written before, even by a dead client.
    pub fn fresh_value(&self) -> u64 {
        now().wrapping_sub(self.orders.began) / 1000
    }
}
