//! A daemon that answers the masters and renews its lease, but cannot give up a lock.
//!
//! Only its threads that recall pages and names from the kernel are stopped, as a debugger would.

use std::collections::BTreeSet;
use std::{fs, thread};

use anyhow::Result;
use nix::sys::ptrace;
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;

use super::inject::Injection;
use crate::cluster::Process;
use crate::record::{Node, files_in};
use crate::time::{Nanos, seconds, wait_until};

/// What `ps` calls those threads.
const THREAD_NAME: &str = "notifier";

impl Injection<'_> {
    pub fn hang(&mut self, node: Node, length: Nanos) -> Result<()> {
        (self.fault.costs_once, self.fault.ends_cleanly) = (true, true);
        let daemon = Process::Node(node);
        // Another fault may have killed it.
        let Some(pid) = self.stage.cluster.pid(daemon) else { return Ok(()) };
        self.note(format!("stop {daemon}'s recalls for {:.1} s", seconds(length)));
        let stopped = stop_threads_named(THREAD_NAME, pid, length)?;
        self.note(format!("thaw {stopped} threads"));
        if stopped == 0 && self.stage.cluster.pid(daemon) == Some(pid) {
            self.stage.events.trouble(format!("no {THREAD_NAME} of {daemon} could be stopped"));
        }
        Ok(())
    }
}

/// Says how many there were, with those that another fault had stopped already.
pub fn stop_threads_named(name: &str, pid: u32, length: Nanos) -> Result<usize> {
    // The threads go on when the thread that traces them ends.
    thread::scope(|scope| {
        scope.spawn(|| stop_threads(name, pid, length)).join().expect("tracing does not panic")
    })
}

/// Keeps looking, because the daemon may start more.
fn stop_threads(wanted: &str, pid: u32, length: Nanos) -> Result<usize> {
    let (mut stopped, mut stopped_by_another) = (BTreeSet::new(), BTreeSet::new());
    wait_until(length, || {
        for task in files_in(format!("/proc/{pid}/task").as_ref()) {
            if fs::read_to_string(task.join("comm")).is_ok_and(|name| name.trim() == wanted)
                && let Some(id) = task.file_name().and_then(|name| name.to_str()?.parse().ok())
                && !stopped.contains(&id)
            {
                if ptrace::seize(Pid::from_raw(id), ptrace::Options::empty()).is_ok() {
                    let _ = ptrace::interrupt(Pid::from_raw(id));
                    stopped.insert(id);
                } else if fs::read_to_string(task.join("status"))
                    .is_ok_and(|status| status.contains("(tracing stop)"))
                {
                    stopped_by_another.insert(id);
                }
            }
        }
        // A daemon that is killed meanwhile lingers until its tracer has collected these.
        for &id in &stopped {
            let _ = waitpid(Pid::from_raw(id), Some(WaitPidFlag::WNOHANG | WaitPidFlag::__WALL));
        }
        false
    })?;
    Ok(stopped.union(&stopped_by_another).count())
}
