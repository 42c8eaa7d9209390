//! The audit on separate machines. Someone else runs the cluster, causes the faults, starts these
//! commands and copies their folders together; `crates/audit/separate-machines.md` tells how.
//!
//! All that the machines send each other is the time, which a witness keeps ([`clock`]). Each has a
//! folder on a disk that outlasts its faults:
//!
//! - `calls/`: its clients' records, and `ticks/`: its questions to the witness
//! - `trace/` and `log/`: its daemons' traces and logs
//! - `marks.jsonl`, on the witness: when each fault began and ended

mod clock;
mod gather;
mod retime;

use std::fs;
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use clock::Follower;
use serde::{Deserialize, Serialize};

use crate::load::{Board, CHANGED_OBJECTS, Crew, Probe, Workload, layout};
use crate::record::{Event, Fault, Header, Node, Reach, Recorder};
use crate::time::{MILLISECOND, Nanos, now, pause};

const MARKS: &str = "marks.jsonl";
/// Holds the moment at which the run began, by this machine's clock.
const BEGAN: &str = "began";

#[derive(Serialize, Deserialize)]
enum Mark {
    Event(Event),
    Begin { fault: Fault, freezes: bool },
    End(String),
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Keep the run's time, on a machine that all can reach and that is never rebooted
    Witness {
        folder: PathBuf,
        #[arg(long, default_value = "0.0.0.0:7410")]
        listen: String,
        #[arg(long)]
        nodes: Node,
        /// What the verdict is to call this run
        #[arg(long, default_value = "separate machines")]
        title: String,
    },
    /// On the witness: say that a fault is about to begin
    Begin {
        folder: PathBuf,
        name: String,
        /// Nodes that may be fenced, fail calls and lose what was not synced
        #[arg(long, value_delimiter = ',')]
        victims: Vec<Node>,
        #[arg(long, default_value = "unnoticed")]
        reach: Reach,
        // This excuses other nodes' waits for a victim that cannot be fenced meanwhile. No gain was
        // measured. It is off because an excuse weakens the check. Turn it on for a fault that
        // takes away the disk, etcd's quorum or every master. No journal entry covers the flag;
        // crates/audit/separate-machines.md does, and journal/auditing-separate-machines.md has the runs.
        /// Nobody can be fenced while it lasts
        #[arg(long)]
        prevents_fencing: bool,
        // This excuses a victim's own calls for the time that it stood still. No gain was measured.
        // It is off because an excuse weakens the check. Turn it on for a fault that freezes a
        // whole machine. No journal entry covers the flag; crates/audit/separate-machines.md does, and
        // journal/auditing-separate-machines.md has the runs.
        /// A victim's whole machine stands still
        #[arg(long)]
        freezes: bool,
    },
    /// On the witness: say that a fault has been undone
    End { folder: PathBuf, name: String },
    /// On the witness: add a line to the timeline
    Note {
        folder: PathBuf,
        text: String,
        // This brings a failure that the clients cannot see into the verdict. No gain was measured.
        // It is off because most notes only inform. Turn it on when a check by hand, such as
        // `fsck`, has failed. No journal entry covers the flag; crates/audit/separate-machines.md does.
        /// It fails the run, as a failed `fsck` must
        #[arg(long)]
        trouble: bool,
    },
    /// On the store's machine: keep comparing its clock with the witness's
    Follow {
        folder: PathBuf,
        #[arg(long)]
        witness: String,
    },
    /// On one node: make the clients' files
    Prepare(Worker),
    /// On each node: run the clients until `stop`. Start it again after a power cut
    Work(Worker),
    /// On each node: make `work` end
    Stop { folder: PathBuf },
    /// On each node, once all work has ended: read its share of everything back
    Verify(Worker),
    /// Make a new folder that `audit judge` can read, from copies of all the machines' folders
    Gather { folder: PathBuf, machines: Vec<PathBuf> },
}

#[derive(clap::Args)]
pub struct Worker {
    folder: PathBuf,
    /// The witness's address and port
    #[arg(long)]
    witness: String,
    #[arg(long)]
    mount: PathBuf,
    /// This node's number, from 0
    #[arg(long)]
    node: Node,
    #[arg(long)]
    nodes: Node,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Witness { folder, listen, nodes, title } => {
                let socket = UdpSocket::bind(listen)?;
                if began(&folder).is_err() {
                    begin_run(&folder, nodes, title)?;
                }
                clock::serve(&socket, began(&folder)?)
            }
            Self::Begin { folder, name, victims, reach, prevents_fencing, freezes } => {
                let fault =
                    Fault { kind: name, victims, reach, prevents_fencing, ..Fault::default() };
                mark(&folder, Mark::Begin { fault, freezes })
            }
            Self::End { folder, name } => mark(&folder, Mark::End(name)),
            Self::Note { folder, text, trouble } => {
                let event = if trouble { Event::Trouble(text) } else { Event::Note(text) };
                mark(&folder, Mark::Event(event))
            }
            Self::Follow { folder, witness } => follower(&folder, &witness)?.follow(),
            Self::Prepare(worker) => worker.run_once(&worker.crew()?, Probe::Prepare),
            Self::Work(worker) => {
                let crew = worker.crew()?;
                crew.start(Workload::Farm)?;
                while !crew.board.is_stopped() {
                    crew.tend()?;
                    pause(200 * MILLISECOND)?;
                }
                crew.stop()
            }
            Self::Stop { folder } => Ok(Board::open(&folder).map(|board| board.stop())?),
            Self::Verify(worker) => {
                let crew = worker.crew()?;
                let microseconds = now().wrapping_sub(began(&worker.folder)?) / 1000;
                let objects = layout::changeable(worker.nodes, microseconds);
                fs::write(worker.folder.join(CHANGED_OBJECTS), serde_json::to_vec(&objects)?)?;
                worker.run_once(&crew, Probe::Verify)
            }
            Self::Gather { folder, machines } => gather::gather(&folder, &machines),
        }
    }
}

fn begin_run(folder: &Path, nodes: Node, command: String) -> Result<()> {
    fs::create_dir_all(folder)?;
    fs::write(folder.join(BEGAN), now().to_string())?;
    let began_unix_milliseconds = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let header =
        Header { command, nodes, began_unix_milliseconds, traced: true, ..Header::default() };
    mark(folder, Mark::Event(Event::Header(header)))
}

fn began(folder: &Path) -> Result<Nanos> {
    Ok(fs::read_to_string(folder.join(BEGAN))
        .context("no run has begun in this folder")?
        .parse()?)
}

fn mark(folder: &Path, mark: Mark) -> Result<()> {
    let at = now() - began(folder)?;
    Recorder::open(&folder.join(MARKS))?.append(&(at, mark));
    Ok(())
}

/// Each process has a file of its own, whose last line tells when it died.
fn follower(folder: &Path, witness: &str) -> Result<Follower> {
    fs::create_dir_all(folder.join("ticks"))?;
    Follower::new(witness, &folder.join(format!("ticks/{}.jsonl", now())))
}

impl Worker {
    fn crew(&self) -> Result<Crew> {
        let Self { folder, witness, mount, node, nodes, seed } = self;
        let (folder, mount) = (std::path::absolute(folder)?, std::path::absolute(mount)?);
        let follower = follower(&folder, witness)?;
        let estimate = follower.began()?;
        // The first estimate stands, so that the values which clients write never go back.
        if began(&folder).is_err() {
            fs::write(folder.join(BEGAN), estimate.to_string())?;
        }
        std::thread::spawn(move || follower.follow());
        Ok(Crew::new(&folder, mount, *nodes, *seed, began(&folder)?)?.alone(*node))
    }

    fn run_once(&self, crew: &Crew, probe: Probe) -> Result<()> {
        let succeeded = crew.run_once(probe, [self.node])?;
        ensure!(succeeded, "a call failed; see {}", self.folder.join("calls").display());
        Ok(())
    }
}
