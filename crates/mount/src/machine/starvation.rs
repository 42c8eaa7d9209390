//! Lending a processor to the threads that others are waiting for.
//!
//! A program's thread holds a page's lock for a moment in each fault, and a directory's while it
//! waits for our reply. Any user can make that moment last for many seconds, by giving the thread the
//! lowest priority on a busy processor. Other users' calls then stand still, and so do recalls, for
//! which the node would be fenced. The kernel's locks pass on no priority, so we do: each starved
//! thread is put ahead of all programs for an instant.
//!
//! An overloaded machine starves ordinary threads too, and helping thousands of them would take what
//! is left of it. So they are helped only while somebody is known to be held up.

use std::thread::sleep;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use super::is_a_wait_for_a_page;
use super::procfs::{all_threads, read_about_thread, status_of};

/// A caller that can run, and has not from one round to the next, is starved.
pub const ROUND: Duration = Duration::from_millis(200);
/// The same for any thread, once somebody is known to be held up.
const STARVED_AFTER: Duration = Duration::from_millis(100);
/// Enough to leave the kernel, and too little to be worth having for anything else.
const LOAN: Duration = Duration::from_micros(100);
const PAUSE: Duration = Duration::from_millis(2);
/// Loans hide starvation, so we learn whether a thread still needs them only by stopping.
const LENGTH_OF_HELP: Duration = Duration::from_secs(10);
/// From this niceness on, a thread gets a tenth of an ordinary one's time, or less.
const HUMBLE_NICENESS: i32 = 10;

/// How long a thread has run and waited, as `/proc` gives it.
type Progress = Option<Vec<u8>>;

fn progress_of(thread: u32) -> Progress {
    read_about_thread(thread, "schedstat").ok()
}

fn state_of(thread: u32) -> Option<char> {
    status_of(thread, ["State:"]).ok().and_then(|[state]| state.chars().next())
}

fn waits_for_a_page(thread: u32) -> bool {
    read_about_thread(thread, "wchan").is_ok_and(|place| is_a_wait_for_a_page(&place))
}

/// Whether its own priority can starve it, on a machine that serves others well.
fn has_low_priority(thread: u32) -> bool {
    let niceness = || {
        let stat = read_about_thread(thread, "stat").ok()?;
        let after_the_name = stat.rsplit(|&byte| byte == b')').next()?;
        str::from_utf8(after_the_name).ok()?.split_whitespace().nth(16)?.parse::<i32>().ok()
    };
    policy_of(thread) & !libc::SCHED_RESET_ON_FORK == libc::SCHED_IDLE
        || niceness().is_some_and(|niceness| niceness >= HUMBLE_NICENESS)
}

#[derive(Default)]
pub struct Relief {
    /// Callers that may not have run since our reply, with their progress if they could run last time.
    watched: FxHashMap<u32, Progress>,
    /// The threads that were starved or queued behind such a one, and when. They soon will be again.
    needy: FxHashMap<u32, Instant>,
}

impl Relief {
    /// For callers that have fallen silent after a reply.
    pub fn watch(&mut self, threads: impl Iterator<Item = u32>) {
        self.watched.extend(threads.filter(|&thread| thread != 0).map(|thread| (thread, None)));
    }

    pub fn has_work(&self) -> bool {
        !(self.watched.is_empty() && self.needy.is_empty())
    }

    /// Blocks for a little over a [`ROUND`] if anybody needs help. Giving it needs `CAP_SYS_NICE`.
    pub fn round(mut self, is_held_up: bool) -> Self {
        self.needy.retain(|_, since| since.elapsed() < LENGTH_OF_HELP);
        let has_found_more = self.find_starved_callers();
        let others = if is_held_up || has_found_more { self.search_machine() } else { Vec::new() };
        if !(self.needy.is_empty() && others.is_empty()) {
            self.lend(&others, ROUND);
        }
        self
    }

    fn find_starved_callers(&mut self) -> bool {
        let known = self.needy.len();
        self.watched.retain(|&thread, before| match state_of(thread) {
            Some('R') if before.is_none() => {
                *before = progress_of(thread);
                before.is_some()
            }
            Some('R') if *before == progress_of(thread) => {
                if has_low_priority(thread) {
                    self.needy.insert(thread, Instant::now());
                }
                false
            }
            // It is queued for a lock, and may be starved once it has that.
            Some('D') => {
                *before = None;
                true
            }
            _ => false,
        });
        self.needy.len() > known
    }

    /// We cannot tell who holds a lock, and it need not have made a request. So this finds every
    /// starved thread. Those that are queued for locks may be as starved when their turn comes. It
    /// keeps those of low priority and those that wait for pages behind them, and returns the others.
    fn search_machine(&mut self) -> Vec<u32> {
        let (mut runnable, mut blocked) = (Vec::new(), Vec::new());
        for thread in all_threads().filter(|thread| !self.needy.contains_key(thread)) {
            match state_of(thread) {
                Some('R') => runnable.push((thread, progress_of(thread))),
                Some('D') => blocked.push(thread),
                _ => {}
            }
        }
        self.lend(&[], STARVED_AFTER);
        runnable.retain(|(thread, before)| progress_of(*thread) == *before);
        if runnable.is_empty() && self.needy.is_empty() {
            return Vec::new();
        }
        let mut starved = Vec::from_iter(runnable.into_iter().map(|(thread, _)| thread));
        let humble = starved.extract_if(.., |thread| has_low_priority(*thread));
        self.needy.extend(humble.map(|thread| (thread, Instant::now())));
        if !self.needy.is_empty() {
            let for_pages = blocked.extract_if(.., |thread| waits_for_a_page(*thread));
            self.needy.extend(for_pages.map(|thread| (thread, Instant::now())));
        }
        [starved, blocked].concat()
    }

    /// Helps the needy, and `others`, for `length`.
    fn lend(&self, others: &[u32], length: Duration) {
        let began = Instant::now();
        let Some(_lender) = Precedence::give(0, LENDER) else { return sleep(length) };
        while began.elapsed() < length {
            let pass_began = Instant::now();
            let (mut runnable, mut blocked) = (Vec::new(), Vec::new());
            for &thread in self.needy.keys().chain(others) {
                match state_of(thread) {
                    Some('R') => runnable.push(thread),
                    Some('D') => blocked.push(thread),
                    _ => {}
                }
            }
            // A page's waiters wake each other one by one, and a recall can take the page away in any
            // gap. So the whole queue has a loan while its head runs.
            blocked.retain(|&thread| !runnable.is_empty() && waits_for_a_page(thread));
            let queue =
                Vec::from_iter(blocked.iter().map(|&thread| Precedence::give(thread, BORROWER)));
            for _loan in runnable.iter().filter_map(|&thread| Precedence::give(thread, BORROWER)) {
                sleep(LOAN);
            }
            drop(queue);
            // However many threads a user brings, they are ahead for half of the time at most.
            sleep(PAUSE.max(pass_began.elapsed()));
        }
    }
}

/// For a thread that is known to be awaited. Takes as long as the loan, whether or not it is given.
pub fn lend_once(thread: u32) {
    let lender = Precedence::give(0, LENDER);
    let _loan = lender.as_ref().and_then(|_| Precedence::give(thread, BORROWER));
    sleep(LOAN);
}

/// A real-time priority, for as long as this lives. The thread's children do not inherit it.
struct Precedence {
    thread: u32,
    usual_policy: i32,
    /// A thread that starts another program takes over the number of its process, and must not
    /// keep the loan that way.
    process: Option<u32>,
}

const LENT_POLICY: i32 = libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK;
const BORROWER: i32 = 1;
/// A lender must be able to end a loan on its own processor.
const LENDER: i32 = BORROWER + 1;

impl Precedence {
    /// Zero is the calling thread. A program that is in real time already is left alone.
    fn give(thread: u32, priority: i32) -> Option<Self> {
        let usual_policy = policy_of(thread);
        let ordinary = [libc::SCHED_OTHER, libc::SCHED_BATCH, libc::SCHED_IDLE];
        let is_eligible = ordinary.contains(&(usual_policy & !libc::SCHED_RESET_ON_FORK));
        let process = status_of(thread, ["Tgid:"]).ok().and_then(|[process]| process.parse().ok());
        ((is_eligible || thread == 0) && set_policy(thread, LENT_POLICY, priority)).then(|| Self {
            thread,
            usual_policy,
            process,
        })
    }
}

impl Drop for Precedence {
    fn drop(&mut self) {
        let take_back_from = |thread| {
            // It may have chosen another policy meanwhile.
            if policy_of(thread) == LENT_POLICY {
                let is_real_time = [libc::SCHED_RR, libc::SCHED_FIFO].contains(&self.usual_policy);
                set_policy(thread, self.usual_policy, is_real_time.into());
            }
        };
        take_back_from(self.thread);
        // A thread that is still there has not taken over its process's number. Whatever has that
        // number then has a loan of its own, or is in real time by right.
        if let Some(process) = self.process
            && matches!(state_of(self.thread), None | Some('Z' | 'X'))
            && priority_of(process) == BORROWER
        {
            take_back_from(process);
        }
    }
}

#[expect(unsafe_code, reason = "there is no safe wrapper for this call")]
fn priority_of(thread: u32) -> i32 {
    let mut parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call only writes `parameters`, which outlives it.
    unsafe { libc::sched_getparam(thread as i32, &mut parameters) };
    parameters.sched_priority
}

#[expect(unsafe_code, reason = "there is no safe wrapper for this call")]
fn policy_of(thread: u32) -> i32 {
    // SAFETY: the call takes no pointers.
    unsafe { libc::sched_getscheduler(thread as i32) }
}

/// The thread's niceness is kept.
#[expect(unsafe_code, reason = "there is no safe wrapper for this call")]
fn set_policy(thread: u32, policy: i32, sched_priority: i32) -> bool {
    let parameters = libc::sched_param { sched_priority };
    // SAFETY: the call only reads `parameters`, which outlives it.
    unsafe { libc::sched_setscheduler(thread as i32, policy, &parameters) == 0 }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::os::unix::process::CommandExt;
    use std::process::{Command, Stdio};

    use super::*;

    const IS_THE_BORROWER: &str = "GLOCKWORKS_TEST_BORROWER";

    /// The test program plays the borrower too.
    #[test]
    fn a_thread_cannot_keep_a_loan_by_starting_another_program() {
        if std::env::var_os(IS_THE_BORROWER).is_some() {
            let borrow = || {
                writeln!(std::io::stderr(), "{}", nix::unistd::gettid()).unwrap();
                std::io::stdin().read_exact(&mut [0]).unwrap();
                Command::new("sh").args(["-c", "echo started >&2; read line"]).exec()
            };
            panic!("{}", std::thread::spawn(borrow).join().unwrap());
        }
        let mut borrower = Command::new(std::env::current_exe().unwrap())
            .arg("a_thread_cannot_keep_a_loan")
            .env(IS_THE_BORROWER, "1")
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(borrower.stderr.take().unwrap()).lines().map(Result::unwrap);
        let thread = lines.next().unwrap().parse().unwrap();
        // The first thread's own loan must not be taken for a right that it has.
        let first_threads_loan = Precedence::give(borrower.id(), BORROWER).unwrap();
        let loan = Precedence::give(thread, BORROWER).unwrap();
        drop(first_threads_loan);
        borrower.stdin.as_ref().unwrap().write_all(b"!").unwrap();
        assert_eq!(lines.next().unwrap(), "started");
        assert_eq!(policy_of(borrower.id()), LENT_POLICY);
        drop(loan);
        assert_ne!(policy_of(borrower.id()), LENT_POLICY);
        borrower.wait().unwrap();
    }
}
