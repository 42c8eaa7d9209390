//! An opt-in record of a member's mode changes, for checking from outside. See docs/internals/trace.md.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use glockworks_lock::{Incarnation, LockId, Mode};
use nix::time::{ClockId, clock_gettime};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TraceEvent {
    Join,
    /// After the grant has arrived, or before the master is told of the demote.
    Mode {
        lock: LockId,
        mode: Mode,
    },
    /// It has given back every lock and its slot, and is about to retire its own key.
    Leave,
    /// It has learnt that it was fenced, or has given up.
    Over,
}

pub trait ModeTrace {
    fn record(&self, member: Incarnation, event: TraceEvent);

    /// This process's preempt of `victim` has returned.
    fn record_fence(&self, _victim: Incarnation) {}

    /// Called before anything is sent that depends on what was recorded. After it, the record must
    /// survive the process being killed.
    fn flush(&self);
}

/// Appends JSON lines to a file.
pub struct TraceFile {
    file: File,
    unwritten: RefCell<Vec<u8>>,
    /// For a disk that keeps no trace of its own.
    pub has_fences: bool,
}

impl TraceFile {
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let mut file = File::options().create(true).append(true).open(path)?;
        // The last writer may have been killed in the middle of a line.
        if file.metadata()?.len() > 0 {
            file.write_all(b"\n")?;
        }
        Ok(Self { file, unwritten: Vec::new().into(), has_fences: false })
    }

    fn append(&self, member: Incarnation, rest: &str) {
        let time = clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has a monotonic clock");
        let nanoseconds = Duration::from(time).as_nanos();
        let line = format!(r#"{{"ns":{nanoseconds},"incarnation":{member},"event":{rest}}}"#);
        let mut unwritten = self.unwritten.borrow_mut();
        unwritten.extend_from_slice(line.as_bytes());
        unwritten.push(b'\n');
    }
}

impl ModeTrace for TraceFile {
    fn record(&self, member: Incarnation, event: TraceEvent) {
        let rest = match event {
            TraceEvent::Join => r#""join""#,
            TraceEvent::Leave => r#""leave""#,
            TraceEvent::Over => r#""over""#,
            TraceEvent::Mode { lock, mode } => {
                &format!(r#""mode","lock":"{lock}","mode":"{mode}""#)
            }
        };
        self.append(member, rest);
    }

    fn record_fence(&self, victim: Incarnation) {
        if self.has_fences {
            self.append(victim, r#""fence""#);
            self.flush();
        }
    }

    fn flush(&self) {
        let mut unwritten = self.unwritten.borrow_mut();
        // Going on without a demote's line would make the trace claim a lock that was given up.
        (&self.file).write_all(&unwritten).expect("cannot write the mode trace; free some space");
        unwritten.clear();
    }
}
