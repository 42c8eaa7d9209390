//! Logging to standard error, in a way that can neither block nor end the process.
//!
//! A log's disk can fill, and its reader can stall. A lease must still be renewed then, and the
//! kernel's cache emptied. So lines go through a bounded queue to a thread of their own, and those
//! that do not fit, or cannot be written, are dropped and counted.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tracing_subscriber::EnvFilter;

const MOST_QUEUED_BYTES: usize = 4 << 20;
/// How long a process that is ending waits for its last lines to be written.
const LAST_WAIT: Duration = Duration::from_secs(1);

static IS_STARTED: AtomicBool = AtomicBool::new(false);
static LOG: Log = Log::new(|line| io::stderr().write_all(line));

// `GLOCKWORKS_LOG=debug` logs more. Neither its gain nor its cost was measured. It is off because
// it fills the log sooner, and lines that overflow the queue are dropped. Set it while looking into
// a fault. No journal entry covers it, apart from a bug in reading it
// (journal/what-an-ordinary-user-could-do.md). See docs/deployment.md.
/// `GLOCKWORKS_LOG` overrides `level`.
pub fn start(level: &str) {
    // On top of `level`, or a word such as "verbose" would name a module and silence all others.
    let wanted = std::env::var("GLOCKWORKS_LOG").unwrap_or_default();
    let filter = EnvFilter::builder().parse_lossy(format!("{level},{wanted}"));
    tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| &LOG).init();
    IS_STARTED.store(true, Relaxed);
    // The usual report could block, and keep a process with a broken invariant from ending.
    std::panic::set_hook(Box::new(|panic| {
        crate::system::end_if_output_has_closed(panic);
        let thread = std::thread::current();
        say(&format!("thread '{}' {panic}", thread.name().unwrap_or("<unnamed>")));
        let backtrace = Backtrace::capture();
        if backtrace.status() == BacktraceStatus::Captured {
            say(&backtrace.to_string());
        }
        finish();
    }));
}

/// Writes a line that is not an event of the log. A command that keeps no log waits for its reader.
pub fn say(line: &str) {
    if IS_STARTED.load(Relaxed) {
        LOG.push(format!("{line}\n").into_bytes());
    } else {
        let _nobody_listens = writeln!(io::stderr(), "{line}");
    }
}

/// Call before the process ends.
pub fn finish() {
    LOG.await_written(LAST_WAIT);
}

struct Log {
    write: fn(&[u8]) -> io::Result<()>,
    queue: Mutex<Queue>,
    changed: Condvar,
}

struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// Counts the line that is being written, too.
    bytes: usize,
    dropped: u64,
    has_writer: bool,
}

impl Log {
    const fn new(write: fn(&[u8]) -> io::Result<()>) -> Self {
        let queue = Queue { lines: VecDeque::new(), bytes: 0, dropped: 0, has_writer: false };
        Self { write, queue: Mutex::new(queue), changed: Condvar::new() }
    }

    fn push(&'static self, line: Vec<u8>) {
        let mut queue = self.queue();
        if queue.bytes + line.len() > MOST_QUEUED_BYTES {
            queue.dropped += 1;
            return;
        }
        queue.bytes += line.len();
        queue.lines.push_back(line);
        // Only now, because the undertaker forks after logging has been started.
        if !queue.has_writer {
            let writer = std::thread::Builder::new().name("log".into());
            queue.has_writer = writer.spawn(|| self.write_for_ever()).is_ok();
        }
        self.changed.notify_all();
    }

    fn write_for_ever(&self) {
        loop {
            let queue = self.changed.wait_while(self.queue(), |queue| queue.lines.is_empty());
            let mut queue = queue.unwrap_or_else(PoisonError::into_inner);
            let line = queue.lines.pop_front().expect("we have waited for one");
            // The lines that did not fit came after those that did.
            let mut untold =
                if queue.lines.is_empty() { std::mem::take(&mut queue.dropped) } else { 0 };
            drop(queue);
            if (self.write)(&line).is_err() {
                untold += 1;
            } else if untold > 0 {
                let notice = format!("{untold} lines were dropped: the log was full or stalled\n");
                if (self.write)(notice.as_bytes()).is_ok() {
                    untold = 0;
                }
            }
            let mut queue = self.queue();
            queue.dropped += untold;
            queue.bytes -= line.len();
            self.changed.notify_all();
        }
    }

    fn await_written(&self, limit: Duration) {
        drop(self.changed.wait_timeout_while(self.queue(), limit, |queue| queue.bytes > 0));
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Each event comes in one write.
impl Write for &'static Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_secs(60);

    #[test]
    fn a_stalled_log_blocks_nobody_and_says_afterwards_how_much_it_dropped() {
        static WRITTEN: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());
        static STALLED: Log = Log::new(|line| {
            WRITTEN.lock().unwrap().push(line.to_vec());
            Ok(())
        });
        let stall = WRITTEN.lock().unwrap();
        (0..7).for_each(|number| STALLED.push(vec![number; MOST_QUEUED_BYTES / 4]));
        drop(stall);
        STALLED.await_written(PATIENCE);
        let written = WRITTEN.lock().unwrap();
        assert_eq!(Vec::from_iter(written[..4].iter().map(|line| line[0])), [0, 1, 2, 3]);
        assert!(written[4].starts_with(b"3 lines were dropped"));
    }

    #[test]
    fn a_line_that_cannot_be_written_is_dropped_and_counted() {
        static WRITTEN: Mutex<Vec<u8>> = Mutex::new(Vec::new());
        static FULL: Log = Log::new(|line| match line {
            b"lost\n" => Err(io::ErrorKind::StorageFull.into()),
            _ => WRITTEN.lock().unwrap().write_all(line),
        });
        ["lost\n", "lost\n", "kept\n"].into_iter().for_each(|line| FULL.push(line.into()));
        FULL.await_written(PATIENCE);
        assert!(WRITTEN.lock().unwrap().starts_with(b"kept\n2 lines were dropped"));
    }
}
