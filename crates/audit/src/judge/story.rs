//! Writes small records by hand, to show what each judge accepts and rejects. Times are seconds.

use std::io::Write;

use super::{Promise, Verdict, judge};
use crate::record::*;
use crate::time::{Nanos, SECOND, Span};

pub struct Story {
    record: Record,
    traces: tempfile::TempDir,
}

pub fn time(seconds: f64) -> Nanos {
    (seconds * SECOND as f64) as Nanos
}

impl Story {
    pub fn new() -> Self {
        let header = Header { nodes: 3, ..Header::default() };
        Self {
            record: Record { header, ..Record::default() },
            traces: tempfile::tempdir().unwrap(),
        }
    }

    /// A call of 10 ms, by the node's only client.
    pub fn call(mut self, node: Node, at: f64, request: Request, reply: Reply) -> Self {
        let (span, laps) = (Span::new(time(at), time(at + 0.01)), Vec::new());
        let call = Call {
            client: node.into(),
            node,
            request,
            reply,
            span,
            laps,
            attached: 0,
            syncs_whole_mount: false,
        };
        self.record.calls.push(call);
        self
    }

    pub fn done(self, node: Node, at: f64, request: Request) -> Self {
        self.call(node, at, request, Reply::Done)
    }

    pub fn slow(self, node: Node, from: f64, to: f64, request: Request) -> Self {
        self.done(node, from, request).until(to)
    }

    /// Makes the last call end then.
    pub fn until(mut self, to: f64) -> Self {
        self.record.calls.last_mut().unwrap().span.to = time(to);
        self
    }

    /// The last call was made through descriptors that were all opened just before it.
    pub fn afresh(mut self) -> Self {
        let call = self.record.calls.last_mut().unwrap();
        call.attached = call.span.from;
        self
    }

    /// The last call was a `syncfs`.
    pub fn of_the_whole_mount(mut self) -> Self {
        self.record.calls.last_mut().unwrap().syncs_whole_mount = true;
        self
    }

    pub fn event(mut self, event: Event) -> Self {
        self.record.events.push((0, event));
        self
    }

    fn fault(mut self, fault: Fault) -> Self {
        self.record.faults.push(fault);
        self
    }

    pub fn crash(self, node: Node, at: f64) -> Self {
        let (active, recovered) = (Span::new(time(at), time(at + 1.0)), time(at + 2.0));
        self.fault(Fault { active, recovered, victims: vec![node], ..Fault::default() })
    }

    /// As [`Self::crash`], of the daemon alone.
    pub fn daemon_dies(self, node: Node, at: f64) -> Self {
        let mut story = self.crash(node, at);
        story.record.faults.last_mut().unwrap().spares_clients = true;
        story
    }

    pub fn client_is_killed(mut self, node: Node, at: f64) -> Self {
        self.record.kills.push((node.into(), time(at)));
        self
    }

    /// Something that may strike any node, and during which nobody can be fenced.
    pub fn outage(self, from: f64, to: f64) -> Self {
        let (active, recovered, reach) =
            (Span::new(time(from), time(to)), time(to), Reach::Everyone);
        self.fault(Fault { active, recovered, reach, prevents_fencing: true, ..Fault::default() })
    }

    pub fn bad_link(self, node: Node, from: f64, to: f64, recovered: f64) -> Self {
        let (active, recovered) = (Span::new(time(from), time(to)), time(recovered));
        self.fault(Fault {
            active,
            recovered,
            victims: vec![node],
            costs_once: true,
            ends_cleanly: true,
            ..Fault::default()
        })
    }

    pub fn stall(self, from: f64, to: f64, recovered: f64) -> Self {
        let (active, recovered) = (Span::new(time(from), time(to)), time(recovered));
        let reach = Reach::OnlyWaits;
        self.fault(Fault { active, recovered, reach, ends_cleanly: true, ..Fault::default() })
    }

    pub fn fill(self, from: f64, to: f64) -> Self {
        let (active, reach) = (Span::new(time(from), time(to)), Reach::NobodyElseFenced);
        self.fault(Fault {
            active,
            recovered: active.to,
            reach,
            fills_volume: true,
            ..Fault::default()
        })
    }

    pub fn freeze(self, node: Node, from: f64, to: f64) -> Self {
        let (active, victims) = (Span::new(time(from), time(to)), vec![node]);
        let frozen = Some((node, active));
        self.fault(Fault { active, recovered: active.to, victims, frozen, ..Fault::default() })
    }

    pub fn mode(self, node: Node, at: f64, mode: &str) -> Self {
        self.mode_of("Inode", node, at, mode)
    }

    pub fn mode_of(self, kind: &str, node: Node, at: f64, mode: &str) -> Self {
        let rest = format!(r#""event":"mode","lock":"{kind}/5/0","mode":"{mode}""#);
        self.trace(&format!("node-{node}"), node, at, &rest)
    }

    pub fn join(self, node: Node, at: f64) -> Self {
        self.trace(&format!("node-{node}"), node, at, r#""event":"join""#)
    }

    pub fn fence(self, node: Node, at: f64) -> Self {
        self.trace("store", node, at, r#""event":"fence""#)
    }

    fn trace(self, name: &str, node: Node, at: f64, rest: &str) -> Self {
        let path = self.traces.path().join(format!("{name}.jsonl"));
        let mut file = std::fs::File::options().create(true).append(true).open(path).unwrap();
        writeln!(file, r#"{{"ns":{},"incarnation":{node},{rest}}}"#, time(at)).unwrap();
        self
    }

    pub fn bouncing(mut self) -> Self {
        self.record.header.bounces = true;
        self
    }

    fn verdict(mut self) -> Verdict {
        self.record.calls.sort_by_key(|call| call.span.from);
        self.record.traces = files_in(self.traces.path());
        self.record.fences = trace::fences(&self.record.traces).unwrap();
        judge(&self.record).unwrap()
    }

    fn broken(self) -> Vec<Promise> {
        self.verdict().violations.iter().map(|it| it.promise).collect()
    }

    pub fn counts_as_overloaded(self) -> bool {
        self.verdict().overload.is_some()
    }

    #[track_caller]
    pub fn passes(self) {
        assert_eq!(self.broken(), []);
    }

    #[track_caller]
    pub fn breaks(self, promise: Promise) {
        let broken = self.broken();
        assert!(broken.contains(&promise), "expected {promise:?}, found {broken:?}");
    }
}
