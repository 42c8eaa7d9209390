//! The record of a run. It is a folder of text files, written while the run goes and judged after:
//!
//! - `events.jsonl`: the faults, and whatever else the audit did or saw
//! - `calls/NODE-PROBE-N.jsonl`: one client's calls
//! - `holders/`: what the clients of `glockworks bench locks` held, by their own account
//! - `cluster/trace/`: the daemons' traces of lock modes and fences

mod call;
mod event;
pub mod trace;

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
pub use call::*;
pub use event::*;
use serde::Serialize;

use crate::time::{Nanos, Span, now};

/// Appends lines with one `write` each, so that a kill loses none that came before it.
pub struct Recorder(File);

impl Recorder {
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::options().create(true).append(true).open(path);
        Ok(Self(file.with_context(|| format!("cannot write {}", path.display()))?))
    }

    pub fn append(&self, line: &impl Serialize) {
        let mut bytes = serde_json::to_vec(line).expect("records are plain data");
        bytes.push(b'\n');
        (&self.0).write_all(&bytes).expect("the record's disk has room");
    }

    pub fn event(&self, event: Event) {
        self.append(&(now(), event));
    }

    pub fn note(&self, text: impl Into<String>) {
        self.event(Event::Note(text.into()));
    }

    pub fn trouble(&self, text: impl Into<String>) {
        self.event(Event::Trouble(text.into()));
    }
}

/// Ends the record of a client that could not do so itself, dropping a line that it left half done.
pub fn end_for(path: &Path, reply: Reply) -> Result<()> {
    let bytes = fs::read(path).unwrap_or_default();
    let whole = bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
    let recorder = Recorder::open(path)?;
    recorder.0.set_len(whole as u64)?;
    recorder.append(&Line::End(now(), reply));
    Ok(())
}

#[derive(Default)]
pub struct Record {
    pub header: Header,
    pub events: Vec<(Nanos, Event)>,
    pub faults: Vec<Fault>,
    /// In the order in which they began.
    pub calls: Vec<Call>,
    /// The clients that `SIGKILL` has ended, in a call or between two, and when that was noticed.
    pub kills: Vec<(u32, Nanos)>,
    /// Each client's file name.
    pub clients: Vec<String>,
    pub traces: Vec<PathBuf>,
    pub holders: Vec<PathBuf>,
    pub fences: Vec<(Node, Nanos)>,
}

impl Record {
    pub fn load(folder: &Path) -> Result<Self> {
        let mut record = Self {
            traces: files_in(&folder.join("cluster/trace")),
            holders: files_in(&folder.join("holders")),
            ..Self::default()
        };
        record.fences = trace::fences(&record.traces)?;
        let events = fs::read_to_string(folder.join("events.jsonl"))
            .with_context(|| format!("{} holds no record", folder.display()))?;
        for line in events.lines() {
            match serde_json::from_str(line)? {
                (_, Event::Header(header)) => record.header = header,
                (_, Event::Fault(fault)) => record.faults.push(fault),
                other => record.events.push(other),
            }
        }
        for path in files_in(&folder.join("calls")) {
            record.load_client(&path).with_context(|| format!("in {}", path.display()))?;
        }
        record.calls.sort_by_key(|call| call.span.from);
        Ok(record)
    }

    pub fn faults_during(&self, span: Span) -> impl Iterator<Item = &Fault> {
        self.faults.iter().filter(move |fault| fault.aftermath().overlaps(span))
    }

    pub fn is_struck(&self, node: Node, span: Span) -> bool {
        self.faults_during(span).any(|fault| fault.strikes(node))
    }

    /// A fault that may strike any node costs data and file locks only to those really fenced.
    pub fn may_have_lost(&self, node: Node, span: Span) -> bool {
        self.faults_during(span).any(|fault| {
            let during = |at| fault.aftermath().overlaps(Span::new(at, at));
            let was_fenced =
                || self.fences.iter().any(|&(fenced, at)| fenced == node && during(at));
            fault.victims.contains(&node) || (fault.strikes(node) && was_fenced())
        })
    }

    fn load_client(&mut self, path: &Path) -> Result<()> {
        let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        let node = name.split('-').next().unwrap_or_default().parse()?;
        let client = self.clients.len() as u32;
        self.clients.push(name);

        let mut attached = 0;
        let mut open: Option<Call> = None;
        for line in fs::read_to_string(path)?.lines() {
            let line = serde_json::from_str(line)?;
            if let Line::End(at, Reply::Signal(libc::SIGKILL)) = line {
                self.kills.push((client, at));
            }
            match (line, &mut open) {
                (Line::Begin(at, request), None) => {
                    if request == Request::Chore(Chore::Attach) {
                        attached = at;
                    }
                    let (reply, span, laps) = (Reply::Hung, Span::new(at, at), Vec::new());
                    open = Some(Call {
                        client,
                        node,
                        request,
                        reply,
                        span,
                        laps,
                        attached,
                        syncs_whole_mount: false,
                    });
                }
                (Line::Lap(at), Some(call)) => call.laps.push(at),
                (Line::WholeMount, Some(call)) => call.syncs_whole_mount = true,
                (Line::End(at, reply), Some(call)) => {
                    (call.span.to, call.reply) = (at, reply);
                    self.calls.extend(open.take());
                }
                (Line::End(_, Reply::Signal(_) | Reply::Hung), None) => {}
                (line, _) => bail!("{line:?} is out of place"),
            }
        }
        self.calls.extend(open);
        Ok(())
    }
}

pub fn files_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut paths: Vec<_> = entries.map(|entry| entry.path()).collect();
    paths.sort();
    paths
}
