//! Makes one record, of the kind that the judges read, from the folders of all the machines.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::clock::{Bounds, Tick};
use super::{MARKS, Mark, retime};
use crate::faults::RECOVERY_LIMIT;
use crate::record::{Call, Event, Fault, Line, Node, Record, Recorder, Reply, Request};
use crate::record::{files_in, trace};
use crate::time::{Nanos, SECOND, Span};

pub fn gather(folder: &Path, machines: &[PathBuf]) -> Result<()> {
    fs::create_dir(folder).with_context(|| format!("cannot make {}", folder.display()))?;
    for part in ["calls", "cluster/trace", "cluster/log"] {
        fs::create_dir_all(folder.join(part))?;
    }
    let events = Recorder::open(&folder.join("events.jsonl"))?;
    let mut gathered = Gathered { folder, events, marks: Vec::new(), freezes: Vec::new() };
    for machine in machines {
        gathered.add(machine).with_context(|| format!("in {}", machine.display()))?;
    }
    gathered.finish()
}

/// A power cut can leave the last line half done.
fn read_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let text = fs::read_to_string(path)?;
    let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole.map(serde_json::from_str).collect::<Result<_, _>>().context(path.display().to_string())
}

fn append_lines(path: &Path, lines: &[impl Serialize]) -> Result<()> {
    let mut file = BufWriter::new(File::options().create(true).append(true).open(path)?);
    for line in lines {
        serde_json::to_writer(&mut file, line)?;
        file.write_all(b"\n")?;
    }
    Ok(file.flush()?)
}

struct Gathered<'a> {
    folder: &'a Path,
    events: Recorder,
    marks: Vec<(Nanos, Mark)>,
    /// When a node's machine was on, and yet asked the witness nothing.
    freezes: Vec<(Node, Span)>,
}

impl Gathered<'_> {
    fn add(&mut self, machine: &Path) -> Result<()> {
        let name = machine.file_name().unwrap_or_default().to_string_lossy();
        if machine.join(MARKS).exists() {
            self.marks.extend(read_lines(&machine.join(MARKS))?);
        }
        for log in files_in(&machine.join("log")) {
            let (text, process) = (fs::read(&log)?, trace::name_of(&log));
            fs::write(self.folder.join(format!("cluster/log/{name}-{process}.log")), &text)?;
            let text = String::from_utf8_lossy(&text);
            if let Some(line) = text.lines().find(|line| line.contains("panicked at")) {
                self.events.append(&(0, Event::Trouble(format!("{process} on {name}: {line}"))));
            }
        }
        let (clients, traces) =
            (files_in(&machine.join("calls")), files_in(&machine.join("trace")));
        if clients.is_empty() && traces.is_empty() {
            return Ok(());
        }

        let lives = files_in(&machine.join("ticks"));
        let lives =
            lives.iter().map(|path| read_lines(path)).collect::<Result<Vec<Vec<Tick>>>>()?;
        let bounds = Bounds::new(lives.iter().flatten().copied())?;
        self.events.append(&(0, Event::Note(format!("{name}'s clock is {}", bounds.describe()))));
        for path in clients {
            let lines: Vec<Line> = read_lines(&path)?;
            let Some(&Line::Begin(began, _)) = lines.first() else { continue };
            let spans = lives.iter().filter_map(|it| Some((it.first()?.local, it.last()?.local)));
            let life = spans.filter(|(first, _)| first.from <= began).max();
            let lines = retime::calls(lines, life.map_or(0, |(_, last)| last.to), &bounds);
            let file = format!("calls/{}-{name}.jsonl", trace::name_of(&path));
            append_lines(&self.folder.join(file), &lines)?;
        }
        for path in traces {
            let (process, mut reader) = (trace::name_of(&path), trace::Reader::open(&path)?);
            let lines = std::iter::from_fn(|| reader.next_line().transpose());
            let lines = retime::trace(&lines.collect::<Result<Vec<_>>>()?, &bounds);
            // A replaced machine leaves two traces of one name, so the extension tells them apart.
            append_lines(&self.folder.join(format!("cluster/trace/{process}.{name}")), &lines)?;
            let Some(node) = trace::node_named(&process) else { continue };
            let gaps = lives.iter().flat_map(|ticks| ticks.windows(2));
            let gaps = gaps.map(|pair| Span::new(pair[0].local.from, pair[1].local.from));
            for gap in gaps.filter(|gap| gap.length() > SECOND) {
                self.freezes
                    .push((node, Span::new(bounds.at(gap.from).from, bounds.at(gap.to).to)));
            }
        }
        Ok(())
    }

    fn finish(mut self) -> Result<()> {
        let mut faults: Vec<(Fault, bool)> = Vec::new();
        let mut open = HashMap::new();
        for (at, mark) in std::mem::take(&mut self.marks) {
            let event = match mark {
                Mark::Event(event) => event,
                Mark::Begin { mut fault, freezes } => {
                    fault.active.from = at;
                    let note = format!("{} begins; victims {:?}", fault.kind, fault.victims);
                    open.insert(fault.kind.clone(), (fault, freezes));
                    Event::Note(note)
                }
                Mark::End(kind) => {
                    let mut begun = open.remove(&kind).context(format!("{kind} never began"))?;
                    begun.0.active.to = at;
                    faults.push(begun);
                    Event::Note(format!("{kind} ends"))
                }
            };
            self.events.append(&(at, event));
        }
        ensure!(open.is_empty(), "these faults never ended: {:?}", open.keys());

        let record = Record::load(self.folder)?;
        ensure!(record.header.nodes > 0, "the witness's folder is not among these");
        for (mut fault, freezes) in faults {
            let own = |(node, span): &&(Node, Span)| {
                freezes && fault.victims.contains(node) && span.overlaps(fault.active)
            };
            fault.frozen = self.freezes.iter().filter(own).max_by_key(|it| it.1.length()).copied();
            let limit = fault.active.to + RECOVERY_LIMIT;
            let recovered = all_worked_since(&record, fault.active.to).filter(|&at| at <= limit);
            fault.recovered = recovered.unwrap_or(limit);
            let event = match recovered {
                Some(_) => Event::Note("every node works".into()),
                None => {
                    Event::Trouble(format!("a minute after {}, not all nodes work", fault.kind))
                }
            };
            self.events.append(&(fault.recovered, event));
            self.events.append(&(fault.recovered, Event::Fault(fault)));
        }
        if let unread @ 1.. = count_unread(&record) {
            let text = format!("{unread} objects were changed and never read back");
            self.events.append(&(0, Event::Trouble(text)));
        }
        Ok(())
    }
}

fn is_by(record: &Record, call: &Call, probe: &str) -> bool {
    record.clients[call.client as usize].split('-').nth(1) == Some(probe)
}

/// When the last node had synced a change to its own objects that it began after `since`.
fn all_worked_since(record: &Record, since: Nanos) -> Option<Nanos> {
    let later = &record.calls[record.calls.partition_point(|call| call.span.from <= since)..];
    let worked = |node| {
        let own = later.iter().filter(|call| call.node == node && is_by(record, call, "Own"));
        let mut own = own.skip_while(|call| !matches!(call.request, Request::Write(..)));
        let sync = own.find(|it| matches!(it.request, Request::Sync(_)) && it.reply == Reply::Done);
        sync.map(|call| call.span.to)
    };
    (0..record.header.nodes).try_fold(since, |latest, node| Some(latest.max(worked(node)?)))
}

/// The nodes read back what they may have changed, without sight of each other's records.
fn count_unread(record: &Record) -> usize {
    let mut unread = BTreeSet::new();
    for call in &record.calls {
        unread.extend(call.request.changed());
        if let Request::Read(object, _) | Request::ReadLog(object) = call.request
            && !call.reply.is_failure()
            && is_by(record, call, "Verify")
        {
            unread.remove(&object);
        }
    }
    unread.len()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::apart::clock::tests::tick;
    use crate::judge::{Promise, judge};
    use crate::record::{Header, Object, Via};
    use crate::time::MILLISECOND;

    /// Node 0 writes until 2,010 ms. Node 1, whose clock is 50 s ahead, then reads the old value.
    fn broken_by_an_old_read(probe: &str, at: u64) -> Vec<Promise> {
        let root = tempfile::tempdir().unwrap();
        let machines = ["witness", "a", "b"].map(|name| root.path().join(name));
        let header = Event::Header(Header { nodes: 2, ..Header::default() });
        fs::create_dir(&machines[0]).unwrap();
        append_lines(&machines[0].join(MARKS), &[(0, Mark::Event(header))]).unwrap();

        let pages = Object::Pages(0);
        let calls = [
            ("0-Own", 0, 2000, Request::Write(pages, 5), Reply::Done),
            (&format!("1-{probe}"), 50_000, at, Request::Read(pages, Via::Name), Reply::value(0)),
        ];
        for (machine, (client, lead, at, request, reply)) in machines[1..].iter().zip(calls) {
            ["ticks", "calls"].iter().for_each(|it| fs::create_dir_all(machine.join(it)).unwrap());
            let ticks = [tick(lead + 1990, 2000, lead + 2010)];
            append_lines(&machine.join("ticks/0.jsonl"), &ticks).unwrap();
            let [from, to] = [at, at + 10].map(|at| (lead + at) * MILLISECOND);
            let lines = [Line::Begin(from, request), Line::End(to, reply)];
            append_lines(&machine.join(format!("calls/{client}-0.jsonl")), &lines).unwrap();
        }
        let folder = root.path().join("record");
        gather(&folder, &machines).unwrap();
        let verdict = judge(&Record::load(&folder).unwrap()).unwrap();
        verdict.violations.iter().map(|violation| violation.promise).collect()
    }

    #[test]
    fn an_old_read_is_stale_once_the_clocks_leave_no_doubt() {
        assert_eq!(broken_by_an_old_read("Verify", 2025), []);
        assert_eq!(broken_by_an_old_read("Verify", 2035), [Promise::Freshness]);
    }

    #[test]
    fn every_change_must_be_read_back() {
        assert_eq!(broken_by_an_old_read("Roam", 2025), [Promise::Soundness]);
    }
}
