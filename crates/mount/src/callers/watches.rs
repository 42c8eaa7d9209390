//! Finding out whether a thread that we answered has taken its answer in.
//!
//! The kernel installs a reply, and starts its timeout, only when the calling thread next runs.
//! An invalidation that comes before that is lost, and on a busy machine no fixed delay is both
//! short and safe. So we look for proof that it has run: it has gone to sleep, or used the processor.

use std::time::Duration;

use glockworks_fs::interface::{Error, InodeId};
use glockworks_runtime::{Instant, now, sleep};

use crate::cache::KernelCache;
use crate::linux::blocking::Lane;
use crate::linux::procfs::{Unseen, field_of};
use crate::machine::{Machine, Worker, is_a_wait_for_a_page};

/// A thread that takes longer than this is a *straggler*, which no recall waits for.
pub const USUAL_RECEIPT: Duration = Duration::from_secs(1);

/// Between looks at a thread. The pause doubles up to the second, and then grows with the wait.
pub const FIRST_PAUSE: Duration = Duration::from_micros(100);
const USUAL_PAUSE: Duration = Duration::from_millis(4);
/// Shorter than a round of loans, so that each round knows that the thread is still awaited.
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// The kernel adds to a running thread's time at least this often.
const TICK: Duration = Duration::from_millis(10);

/// Readahead leaves no thread asleep, so the wait for a [`Sleeper`] can be in vain.
const LONGEST_WAKING: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub struct Caller {
    pub thread: u32,
    /// What the request was sent to: for a lookup, the directory.
    pub inode: InodeId,
    /// Taking in the answer can make it wait for a page, so being blocked proves nothing.
    pub may_block: bool,
}

/// A look reads only files of `/proc` that no program can make it wait for. What cannot be read
/// proves nothing, so the thread is then taken not to have run.
#[derive(Clone, Copy)]
pub struct Watch {
    pub caller: Caller,
    pub answered: Instant,
    first_ticks: Option<u64>,
}

impl Watch {
    pub fn new(caller: Caller, answered: Instant) -> Self {
        Self { caller, answered, first_ticks: None }
    }

    pub fn is_straggler(&self) -> bool {
        self.answered.elapsed() >= USUAL_RECEIPT
    }

    pub async fn has_run(&mut self, worker: &dyn Worker) -> bool {
        // The count is rounded, so only its second step shows that time was really spent.
        match self.busy_ticks(worker).await {
            Ok(Some(ticks)) => ticks >= *self.first_ticks.get_or_insert(ticks) + 2,
            Ok(None) | Err(Unseen::Ended) => true,
            Err(Unseen::Unreadable) => false,
        }
    }

    /// As [`Self::has_run`], but false too for a thread that may be queued for a lock of the kernel's.
    pub async fn has_moved_on(&mut self, worker: &dyn Worker) -> bool {
        state_of(worker, self.caller.thread).await != Ok('D') && self.has_run(worker).await
    }

    /// The processor time of a thread that may still be inside the call, or `None` if it waits for
    /// something else.
    async fn busy_ticks(&self, worker: &dyn Worker) -> Result<Option<u64>, Unseen> {
        let thread = self.caller.thread;
        // A thread of ours can be given the job of watching itself, and would always see itself running.
        if worker.thread() == thread {
            return Ok(None);
        }
        let state = state_of(worker, thread).await?;
        if state != 'R' && !(state == 'D' && self.may_wait_for_a_page(worker).await?) {
            return Ok(None);
        }
        ticks_of(worker, thread).await.map(Some)
    }

    /// A straggler holds up its directory, so it must not be one that only waits for that.
    async fn may_wait_for_a_page(&self, worker: &dyn Worker) -> Result<bool, Unseen> {
        let place = || worker.read_about_thread(self.caller.thread, "wchan");
        Ok(self.caller.may_block && (!self.is_straggler() || is_a_wait_for_a_page(&place().await?)))
    }
}

impl KernelCache {
    /// One of the counts that the kernel keeps of a thread's input and output.
    pub async fn io_count(&self, thread: u32, name: &'static str) -> Option<u64> {
        let look = async move |worker: &dyn Worker| {
            let counts = worker.read_about_thread(thread, "io").await.ok()?;
            crate::linux::procfs::field_of(&counts, name)?.parse().ok()
        };
        self.machine.start(look).await
    }

    /// Ends when the thread has run, or `gives_up` holds. True in the first case.
    ///
    /// It pauses on a timer. A user can make any number of threads late, so none may keep one of ours.
    pub async fn await_run(
        &self,
        watch: &mut Watch,
        mut gives_up: impl FnMut(&Watch) -> bool,
    ) -> bool {
        let (began, mut pause) = (now(), FIRST_PAUSE);
        loop {
            let mut copy = *watch;
            let look = async move |worker: &dyn Worker| (copy.has_run(worker).await, copy);
            let has_run;
            (has_run, *watch) = self.machine.start_in(Lane::Look, look).await;
            if has_run || gives_up(watch) {
                return has_run;
            }
            if began.elapsed() >= LONGEST_PAUSE {
                self.late.borrow_mut().insert(watch.caller.thread);
            }
            sleep(pause).await;
            pause = (pause * 2).min((began.elapsed() / 16).clamp(USUAL_PAUSE, LONGEST_PAUSE));
        }
    }

    /// Whether the thread has ended, or sleeps in a way that a signal could end.
    pub(crate) async fn is_at_rest(&self, thread: u32) -> bool {
        self.machine
            .start_in(Lane::Look, async move |worker| is_at_rest(worker, thread).await)
            .await
    }
}

async fn state_of(worker: &dyn Worker, thread: u32) -> Result<char, Unseen> {
    let status = worker.read_about_thread(thread, "status").await?;
    field_of(&status, "State:").and_then(|state| state.chars().next()).ok_or(Unseen::Unreadable)
}

/// On some kernels `stat` waits for a process that is in an `exec`, which can last as long as its
/// user likes. So that file serves only a kernel that keeps no statistics of its scheduler.
async fn ticks_of(worker: &dyn Worker, thread: u32) -> Result<u64, Unseen> {
    let number = |text: &[u8], position| {
        str::from_utf8(text).ok()?.split_ascii_whitespace().nth(position)?.parse::<u64>().ok()
    };
    let ticks = match worker.read_about_thread(thread, "schedstat").await {
        Ok(figures) => number(&figures, 0).map(|time| time / TICK.as_nanos() as u64),
        Err(Unseen::Ended) => {
            let figures = worker.read_about_thread(thread, "stat").await?;
            let after_name = figures.rsplit(|&byte| byte == b')').next().unwrap_or_default();
            [11, 12].into_iter().map(|position| number(after_name, position)).sum()
        }
        Err(Unseen::Unreadable) => None,
    };
    ticks.ok_or(Unseen::Unreadable)
}

/// What a thread is doing, where its requests would be the same for calls that need different answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SystemCall {
    Rename,
    /// `unlink` or `rmdir`.
    Remove,
    Stat,
    Open,
    /// It makes a name, and fails if that exists.
    Make,
    /// `sync` or a remount, which tells its caller of no error.
    Sync,
    Chown,
    Other,
    /// It may be any of these.
    Unknown,
}

/// Each list has the numbers for 64-bit programs, and then those for 32-bit ones. `/proc` does not
/// say which kind a thread is, so a few other calls are taken for these, which is only slower. A mistake
/// about `Make` or `Remove` would not be, so they have only 64-bit numbers, and a 32-bit removal is `Unknown`.
#[cfg(target_arch = "x86_64")]
const NUMBERS: &[(SystemCall, &[u64])] = &[
    (SystemCall::Rename, &[82, 264, 316, 38, 302, 353]),
    (SystemCall::Remove, &[84, 87, 263]),
    (SystemCall::Unknown, &[10, 40, 301]),
    (SystemCall::Stat, &[4, 5, 6, 262, 332, 106, 107, 108, 195, 196, 197, 300, 383]),
    (SystemCall::Open, &[2, 85, 257, 437, 8, 295]),
    (SystemCall::Make, &[49, 83, 86, 88, 133, 258, 259, 265, 266]),
    (SystemCall::Sync, &[162, 165, 431, 36]),
    (SystemCall::Chown, &[92, 93, 94, 260, 16, 95, 182, 198, 207, 212, 298]),
];
#[cfg(target_arch = "aarch64")]
const NUMBERS: &[(SystemCall, &[u64])] = &[
    (SystemCall::Rename, &[38, 276, 329, 382]),
    (SystemCall::Remove, &[35]),
    (SystemCall::Unknown, &[10, 40, 328]),
    (SystemCall::Stat, &[79, 80, 291, 106, 107, 108, 195, 196, 197, 327, 397]),
    (SystemCall::Open, &[56, 437, 5, 8, 322]),
    (SystemCall::Make, &[33, 34, 36, 37, 200]),
    (SystemCall::Sync, &[81, 431]),
    (SystemCall::Chown, &[54, 55]),
];
#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
const NUMBERS: &[(SystemCall, &[u64])] = &[];
/// `io_uring_enter`, which has this number everywhere.
const ANY_CALL: u64 = 426;
/// The kernel says nothing of a thread until it has fallen asleep, which it is about to do.
const LOOKS_FOR_SLEEP: u32 = 8;

/// What `/proc` says of the call of a thread that is waiting for our reply.
async fn system_call_of(worker: &dyn Worker, thread: u32) -> Result<Option<Vec<u8>>, Error> {
    for look in 0..LOOKS_FOR_SLEEP {
        match worker.read_about_thread(thread, "syscall").await {
            Ok(text) if text.starts_with(b"running") => {}
            Err(Unseen::Unreadable) => {
                return Err(Error::Unavailable(
                    "the caller's call cannot be read from /proc".into(),
                ));
            }
            text => return Ok(text.ok()),
        }
        worker.sleep(Duration::from_micros(20 << look)).await;
    }
    Ok(None)
}

impl SystemCall {
    /// For a thread that is waiting for our reply.
    pub async fn of(worker: &dyn Worker, thread: u32) -> Result<Self, Error> {
        let text = system_call_of(worker, thread).await?;
        Ok(text.and_then(|it| Self::parse(&it)).unwrap_or(Self::Unknown))
    }

    /// The text starts with the call's number, and ends with the place in the program that made it.
    /// A thread of the kernel's own, which works for others, has no such place.
    fn parse(text: &[u8]) -> Option<Self> {
        let mut fields = std::str::from_utf8(text).ok()?.split_ascii_whitespace();
        let number = fields.next()?.parse().ok()?;
        let is_telling = fields.next_back()? != "0x0" && number != ANY_CALL && !NUMBERS.is_empty();
        let listed = NUMBERS.iter().find(|(_, numbers)| numbers.contains(&number));
        is_telling.then(|| listed.map_or(Self::Other, |&(call, _)| call))
    }

    pub fn may_be(self, call: Self) -> bool {
        self == call || self == Self::Unknown
    }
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
        let turns = machine.turns_of(thread).filter(|&turns| turns > 0)?;
        Some(Self { thread, turns, answered: now() })
    }

    pub fn is_worth_waiting_for(&self) -> bool {
        self.answered.elapsed() < LONGEST_WAKING
    }

    /// Blocks until the thread has run, and has had `grace` since.
    pub async fn let_wake(&self, worker: &dyn Worker, grace: Duration) {
        while self.is_worth_waiting_for() && turns_of(worker, self.thread).await == Some(self.turns)
        {
            worker.sleep(grace).await;
        }
        worker.sleep(grace).await;
    }
}

async fn turns_of(worker: &dyn Worker, thread: u32) -> Option<u64> {
    let figures = worker.read_about_thread(thread, "schedstat").await.ok()?;
    std::str::from_utf8(&figures).ok()?.split_ascii_whitespace().nth(2)?.parse().ok()
}

async fn is_at_rest(worker: &dyn Worker, thread: u32) -> bool {
    match state_of(worker, thread).await {
        Ok(state) => !matches!(state, 'R' | 'D'),
        Err(unseen) => unseen == Unseen::Ended,
    }
}

pub async fn is_runnable(worker: &dyn Worker, thread: u32) -> bool {
    state_of(worker, thread).await == Ok('R')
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

    use rustix::process::{Resource, Rlimit, setrlimit};

    use super::*;
    use crate::linux::machine::Linux;

    #[test]
    fn a_thread_that_watches_itself_knows_that_it_has_run() {
        let unused = OwnedFd::from(File::open("/dev/null").unwrap());
        let worker = Linux::new(unused.into());
        let caller = Caller { thread: worker.thread(), inode: InodeId(1), may_block: false };
        let mut watch = Watch::new(caller, now());
        assert!(futures::executor::block_on(watch.has_run(&worker)));
    }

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
        let worker = Linux::new(unused.into());
        let look = |thread| {
            let caller = Caller { thread, inode: InodeId(1), may_block: false };
            let mut watch = Watch::new(caller, now());
            futures::executor::block_on(async {
                [watch.has_run(&worker).await, is_at_rest(&worker, thread).await]
            })
        };
        let no_such_thread = i32::MAX as u32;
        assert_eq!(look(no_such_thread), [true; 2]);
        let none = Rlimit { current: Some(0), maximum: Some(0) };
        setrlimit(Resource::Nofile, none).unwrap();
        assert_eq!(look(std::process::id()), [false; 2]);
    }
}
