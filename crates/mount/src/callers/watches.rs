//! What `/proc` shows of the threads that we have answered.

use std::time::Duration;

use glockworks_machine::linux::killer::has_been_killed;
use glockworks_machine::linux::procfs::Unseen;
use glockworks_machine::watches::state_of;
pub use glockworks_machine::watches::{Caller, TICK, USUAL_RECEIPT, Watch, processor_time_in};
use glockworks_machine::{Machine, Worker, is_a_wait_for_a_page};
use glockworks_runtime::{Instant, now, sleep};

use super::Callers;
use super::call::Call;
pub use super::system_calls::SystemCall;

/// Readahead leaves no thread asleep, so the wait for a [`Sleeper`] can be in vain.
const LONGEST_WAKING: Duration = Duration::from_millis(100);
const KILL_POLL: Duration = Duration::from_secs(1);

impl Call {
    pub fn caller(&self) -> Caller {
        Caller { thread: self.thread(), inode: self.inode, may_block: false }
    }
}

impl Callers {
    /// One of the counts that the kernel keeps of a thread's input and output.
    pub async fn io_count(&self, thread: u32, name: &'static str) -> Option<u64> {
        let look = async move |worker: &dyn Worker| {
            let counts = worker.read_about_thread(thread, "io").await.ok()?;
            glockworks_machine::linux::procfs::field_of(&counts, name)?.parse().ok()
        };
        self.machine.start(look).await
    }

    /// Ends when the thread, which waits for an answer, has been killed.
    pub async fn await_kill(&self, thread: u32) {
        let is_killed = async move |worker: &dyn Worker| {
            worker.read_about_thread(thread, "status").await.is_ok_and(|it| has_been_killed(&it))
        };
        loop {
            sleep(KILL_POLL).await;
            if self.machine.start(is_killed).await {
                return;
            }
        }
    }

    /// Whether the thread has ended, or sleeps in a way that a signal could end.
    pub fn is_at_rest(&self, thread: u32) -> bool {
        is_at_rest(&*self.machine, thread)
    }
}

/// How often the thread has been given a processor.
fn turns_in(schedstat: Result<Vec<u8>, Unseen>) -> Option<u64> {
    str::from_utf8(&schedstat.ok()?).ok()?.split_ascii_whitespace().nth(2)?.parse().ok()
}

/// A thread that sleeps until our answer comes, with how often it has been given a processor.
#[derive(Clone, Copy)]
pub struct Sleeper {
    thread: u32,
    turns: u64,
    answered: Instant,
}

impl Sleeper {
    /// Call just before the answer.
    pub fn new(machine: &dyn Machine, thread: u32) -> Option<Self> {
        let turns = turns_in(machine.glance(thread, "schedstat")).filter(|&turns| turns > 0)?;
        Some(Self { thread, turns, answered: now() })
    }

    pub fn is_worth_waiting_for(&self) -> bool {
        self.answered.elapsed() < LONGEST_WAKING
    }

    pub fn thread(&self) -> u32 {
        self.thread
    }

    /// False too once it is no longer worth waiting for.
    pub async fn has_yet_to_run(&self, worker: &dyn Worker) -> bool {
        self.is_worth_waiting_for()
            && turns_in(worker.read_about_thread(self.thread, "schedstat").await)
                == Some(self.turns)
    }

    /// Blocks until the thread has run, and has had `grace` since.
    pub async fn let_wake(&self, worker: &dyn Worker, grace: Duration) {
        while self.has_yet_to_run(worker).await {
            worker.sleep(grace).await;
        }
        worker.sleep(grace).await;
    }
}

fn is_at_rest(machine: &dyn Machine, thread: u32) -> bool {
    match state_of(machine, thread) {
        Ok(state) => !matches!(state, 'R' | 'D'),
        Err(unseen) => unseen == Unseen::Ended,
    }
}

/// For a thread that sets a file's times. Some kernels name the lock's function, and some its caller.
pub async fn waits_for_a_lock(worker: &dyn Worker, thread: u32) -> bool {
    let place = worker.read_about_thread(thread, "wchan").await.unwrap_or_default();
    ["down_write", "utime"].iter().any(|name| String::from_utf8_lossy(&place).contains(name))
}

pub async fn waits_for_a_page(worker: &dyn Worker, thread: u32) -> bool {
    worker.read_about_thread(thread, "wchan").await.is_ok_and(|place| is_a_wait_for_a_page(&place))
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::fd::OwnedFd;

    use glockworks_fs::interface::InodeId;
    use glockworks_machine::linux::machine::Linux;
    use rustix::process::{Resource, Rlimit, setrlimit};

    use super::*;

    /// The test program runs again, since the limit on descriptors is for a whole process.
    #[test]
    fn a_thread_that_cannot_be_looked_at_is_not_taken_to_have_ended() {
        const IS_THE_CHILD: &str = "GLOCKWORKS_TEST_WITHOUT_DESCRIPTORS";
        if std::env::var_os(IS_THE_CHILD).is_none() {
            let mut child = std::process::Command::new(std::env::current_exe().unwrap());
            let output = child.arg("cannot_be_looked_at").env(IS_THE_CHILD, "1").output().unwrap();
            return assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
        }
        let unused = OwnedFd::from(File::open("/dev/null").unwrap());
        let machine = Linux::new(unused.into());
        let look = |thread| {
            let caller = Caller { thread, inode: InodeId(1), may_block: false };
            let mut watch = Watch::new(caller, now());
            [watch.has_run(&machine), is_at_rest(&machine, thread)]
        };
        let no_such_thread = i32::MAX as u32;
        assert_eq!(look(no_such_thread), [true; 2]);
        let none = Rlimit { current: Some(0), maximum: Some(0) };
        setrlimit(Resource::Nofile, none).unwrap();
        assert_eq!(look(std::process::id()), [false; 2]);
    }
}
