//! Lending a processor to the threads that others are waiting for.
//!
//! A program's thread holds a page's lock for a moment in each fault, and a directory's while it
//! waits for our reply. Any user can make that moment last for many seconds, by giving the thread the
//! lowest priority on a busy processor. Other users' calls then stand still, and so do recalls, for
//! which the node would be fenced. The kernel's locks pass on no priority, so we do: each starved
//! thread is put ahead of all programs for an instant.
//!
//! An overloaded machine starves ordinary threads too, and helping thousands of them would take what
//! is left of it. So they are helped only while somebody is known to be held up, and all of this
//! keeps within a [`Budget`].
//!
//! A loan is not harmless: a child that is made during one loses its niceness. So it goes only to a
//! thread that the mount is waiting for, or that is in a part of the kernel where it can hold such a lock.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustc_hash::{FxHashMap, FxHashSet};
use rustix::thread::{CapabilitySet, capabilities};
use tokio::sync::oneshot;

use super::census::{self, Budget};
use super::loan_book::{Loan, LoanBook};
use super::procfs::{read_about_thread, status_of, threads_of};
use crate::is_a_wait_for_a_page;

/// A caller that can run, and has not from one round to the next, is starved.
pub const ROUND: Duration = Duration::from_millis(200);
/// The same for any thread, once somebody is known to be held up.
const STARVED_AFTER: Duration = Duration::from_millis(100);
/// Enough to leave the kernel, and too little to be worth having for anything else.
const LOAN: Duration = Duration::from_micros(100);
/// Freeing an inode takes about a second for each few gigabytes of its pages, and any notification
/// about it waits meanwhile, the event loop's too. So a loan doubles, up to this, while its thread
/// stays at that work. What is left over at the end is then never much more than the work took.
const LONGEST_LOAN: Duration = Duration::from_millis(20);
const PAUSE: Duration = Duration::from_millis(2);
/// Loans hide starvation, so we learn whether a thread still needs them only by stopping.
const LENGTH_OF_HELP: Duration = Duration::from_secs(10);
/// From this niceness on, a thread gets a tenth of an ordinary one's time, or less.
const HUMBLE_NICENESS: i32 = 10;
/// An event loop that has made no report for this long may be waiting for a starved thread itself.
const SILENCE_OF_THE_LOOP: Duration = Duration::from_millis(500);
/// A busy node always has queued callers, so they have the machine's threads listed only this often.
const BETWEEN_LISTINGS: Duration = Duration::from_secs(1);
/// On a crowded machine, strangers are suspected only once our own callers' loans have not helped.
const LAST_RESORT: Duration = Duration::from_secs(1);
/// For each node on the machine, since the table of mounts has a line for each.
const BETWEEN_COUNTS: Duration = Duration::from_secs(1);
const MOST_REPORTS: usize = 16;

/// Parts of the names of the kernel's functions that lock pages, mappings or inodes, or free them.
const FILE_WORK: [&str; 24] = [
    "folio_",
    "filemap_",
    "mm_fault",
    "rwsem_",
    "mmap",
    "unmap",
    "vfs_",
    "path_",
    "lookup",
    "filename_",
    "linkat",
    "renameat",
    "iterate_dir",
    "notify_change",
    "truncate",
    "invalidate_",
    "fadvise",
    "writepages",
    "iput",
    "chmod_",
    "chown_",
    "do_mk",
    "do_rmdir",
    "free_pgtables",
];
/// These count whatever has led to them. Any call that needs memory can reclaim or move our pages.
const CERTAIN_WORK: [&str; 4] = ["fuse_", "evict", "shrink_", "migrate_"];
/// These are reached through some of [`FILE_WORK`], and have nothing to do with files of ours.
const OTHER_WORK: [&str; 5] =
    ["pipe_read", "pipe_write", "tty_", "wp_page_copy", "do_anonymous_page"];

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

fn stack_of(thread: u32) -> Option<String> {
    read_about_thread(thread, "stack").ok().map(|it| String::from_utf8_lossy(&it).into_owned())
}

fn is_file_work(stack: &str) -> bool {
    // Reaping a child frees its entries in `/proc`, and the next fork may follow at once.
    if stack.contains("release_task") {
        return false;
    }
    let has_any = |parts: &[&str]| parts.iter().any(|part| stack.contains(part));
    has_any(&CERTAIN_WORK) || has_any(&FILE_WORK) && !has_any(&OTHER_WORK)
}

fn may_be_at_file_work(thread: u32) -> bool {
    stack_of(thread).is_none_or(|stack| is_file_work(&stack))
}

/// Whether its own priority can starve it, on a machine that serves others well.
fn has_low_priority(thread: u32) -> bool {
    policy_of(thread) & !libc::SCHED_RESET_ON_FORK == libc::SCHED_IDLE
        || niceness_of(thread) >= HUMBLE_NICENESS
}

/// What the event loop knows, which it tells once in each [`ROUND`].
#[derive(Default)]
pub struct Report {
    /// Callers that have fallen silent after a reply.
    pub silent: Vec<u32>,
    /// Threads that must be seen to run, even if they hold no lock.
    pub late: FxHashSet<u32>,
    pub is_held_up: bool,
    /// No caller has been answered in this round, and no recall is under way.
    pub is_idle: bool,
}

thread_local! {
    /// While the event loop makes no reports: how to wake the reliever, and the task that reports.
    static SLEEPERS: Cell<Option<(SyncSender<Report>, oneshot::Sender<()>)>> = const { Cell::new(None) };
}

/// Call on the event loop before it answers, notifies or starts a job. Any of those may then wait
/// for a starved thread.
pub fn stir() {
    if let Some((reports, _woken_by_its_drop)) = SLEEPERS.take() {
        let _it_has_others_to_read = reports.try_send(Report::default());
    }
}

#[derive(Default)]
struct Findings {
    has_found_a_cause: AtomicBool,
    has_threads_to_watch: AtomicBool,
}

/// A thread that gives the loans, for as long as this lives. Giving them needs `CAP_SYS_NICE`.
///
/// It needs neither a worker nor the event loop, since either may be what is held up.
pub struct Reliever {
    reports: SyncSender<Report>,
    findings: Arc<Findings>,
}

impl Reliever {
    pub fn start() -> Self {
        let (sender, reports) = mpsc::sync_channel(MOST_REPORTS);
        let thread = std::thread::Builder::new().name("reliever".into());
        let findings = Arc::<Findings>::default();
        let shared = Arc::clone(&findings);
        let run = move || Relief { findings: shared, ..Relief::default() }.run(&reports);
        if let Err(error) = thread.spawn(run) {
            tracing::error!(%error, "cannot start a thread, so starved programs will get no help");
        }
        Self { reports: sender, findings }
    }

    /// If there is nothing to watch, this ends only at the next [`stir`].
    pub async fn tell(&self, mut report: Report) {
        report.is_idle &= report.silent.is_empty()
            && report.late.is_empty()
            && !self.findings.has_threads_to_watch.load(Relaxed);
        let is_idle = report.is_idle;
        if self.reports.try_send(report).is_ok() && is_idle {
            let (wake, stirred) = oneshot::channel();
            SLEEPERS.set(Some((self.reports.clone(), wake)));
            let _dropped = stirred.await;
        }
    }

    /// Whether the last round left a thread of ours waiting for a page, and a starved one that may have it.
    pub fn has_found_a_cause(&self) -> bool {
        self.findings.has_found_a_cause.load(Relaxed)
    }
}

#[derive(Default)]
struct Relief {
    /// Threads of low priority that may not have run since our reply, or that callers may be queued
    /// behind, with their progress if they could run last time.
    watched: FxHashMap<u32, Progress>,
    /// Callers of any priority that have fallen silent, and so may be in a queue.
    silent: FxHashSet<u32>,
    last_listing: Option<Instant>,
    /// The threads that were starved or queued behind such a one, and when. They soon will be again.
    needy: FxHashMap<u32, Instant>,
    held_up_since: Option<Instant>,
    last_search_for_strangers: Option<Instant>,
    last_count: Option<Instant>,
    budget: Budget,
    /// As of the latest report.
    late: FxHashSet<u32>,
    findings: Arc<Findings>,
}

/// True at most once in each `interval`.
fn is_due(last: &mut Option<Instant>, interval: Duration) -> bool {
    let is_due = last.is_none_or(|it| it.elapsed() >= interval);
    is_due.then(|| *last = Some(Instant::now())).is_some()
}

impl Relief {
    fn run(mut self, reports: &Receiver<Report>) {
        let (mut last_report, mut is_idle) = (Instant::now(), false);
        loop {
            let patience = SILENCE_OF_THE_LOOP.saturating_sub(last_report.elapsed());
            let first = match reports.recv_timeout(if is_idle { Duration::MAX } else { patience }) {
                Ok(report) => {
                    last_report = Instant::now();
                    report
                }
                Err(RecvTimeoutError::Timeout) => Report { is_held_up: true, ..Report::default() },
                Err(RecvTimeoutError::Disconnected) => return,
            };
            let (was_idle, mut is_held_up) = (is_idle, false);
            for report in std::iter::once(first).chain(reports.try_iter()) {
                for thread in report.silent.into_iter().filter(|&thread| thread != 0) {
                    self.watched.extend(has_low_priority(thread).then_some((thread, None)));
                    self.silent.insert(thread);
                }
                (self.late, is_held_up, is_idle) = (report.late, report.is_held_up, report.is_idle);
            }
            // A node may have slept through the mounting of all the others.
            let nodes = if was_idle && !census::is_crowded() { 1 } else { census::nodes() };
            if !is_idle && is_due(&mut self.last_count, nodes * BETWEEN_COUNTS) {
                census::count_nodes();
            }
            self.round(is_held_up);
            let is_done =
                self.watched.is_empty() && self.silent.is_empty() && self.needy.is_empty();
            self.findings.has_threads_to_watch.store(!is_done, Relaxed);
            self.budget.pay();
        }
    }

    /// Takes a little over a [`ROUND`] if anybody needs help.
    fn round(&mut self, is_held_up: bool) {
        self.held_up_since = is_held_up.then(|| self.held_up_since.unwrap_or_else(Instant::now));
        self.needy.retain(|_, since| since.elapsed() < LENGTH_OF_HELP);
        let must_search = self.find_starved_callers() || is_held_up;
        let others = if must_search { self.search() } else { Vec::new() };
        if !(self.needy.is_empty() && others.is_empty()) {
            self.lend(&others, ROUND);
        }
        let may_have_a_page =
            |&thread: &u32| state_of(thread) == Some('R') && may_be_at_file_work(thread);
        let is_cause = is_held_up
            && !(self.needy.is_empty() && others.is_empty())
            && threads_of(std::process::id()).into_iter().any(waits_for_a_page)
            && self.needy.keys().chain(&others).any(may_have_a_page);
        self.findings.has_found_a_cause.store(is_cause, Relaxed);
    }

    fn find_starved_callers(&mut self) -> bool {
        let (known, mut is_any_queued) = (self.needy.len(), false);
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
                (*before, is_any_queued) = (None, true);
                true
            }
            _ => false,
        });
        if (is_any_queued || !self.silent.is_empty())
            && is_due(&mut self.last_listing, BETWEEN_LISTINGS)
        {
            // In a crowd, to list the suspects costs less than to see whether anybody is queued.
            self.silent.retain(|&thread| !census::is_crowded() && state_of(thread) == Some('D'));
            if is_any_queued || !self.silent.is_empty() || census::is_crowded() {
                self.watch_possible_holders();
            } else {
                self.last_listing = None;
            }
        }
        self.needy.len() > known
    }

    /// The threads that may hold what is waited for.
    fn suspects(&mut self) -> Vec<u32> {
        let mut threads = census::suspects();
        if !census::is_crowded() {
            return threads;
        }
        threads.extract_if(.., |it| policy_of(*it) < 0).for_each(census::forget_caller);
        if self.held_up_since.is_some_and(|it| it.elapsed() >= LAST_RESORT)
            && is_due(&mut self.last_search_for_strangers, census::rest())
        {
            let strangers = census::all_threads().filter(|&it| !census::has_called(it));
            threads.extend(strangers.filter(|&it| has_low_priority(it)));
        }
        threads
    }

    /// The kernel hands a lock to the next thread in its queue, which may be starved before it has
    /// made any request. This lends nothing, and reads no file about a thread of ordinary priority.
    fn watch_possible_holders(&mut self) {
        let threads = self.suspects();
        for thread in threads.into_iter().filter(|&thread| has_low_priority(thread)) {
            let progress = match state_of(thread) {
                Some('R') if may_be_at_file_work(thread) => progress_of(thread),
                // Its stack is not read, since that would wait for an `exec` that is blocked.
                Some('D') => None,
                _ => continue,
            };
            self.watched.insert(thread, progress);
        }
    }

    /// We cannot tell who holds a lock, and it need not have made a request. So this finds every
    /// starved thread. Those that are queued for locks may be as starved when their turn comes. It
    /// keeps those of low priority and those that wait for pages behind them, and returns the others.
    fn search(&mut self) -> Vec<u32> {
        let (mut runnable, mut blocked) = (Vec::new(), Vec::new());
        let threads = self.suspects();
        for thread in threads.into_iter().filter(|thread| !self.needy.contains_key(thread)) {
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
    fn lend(&mut self, others: &[u32], length: Duration) {
        let began = Instant::now();
        let is_wanted = !(self.needy.is_empty() && others.is_empty());
        let lender = is_wanted.then(|| Precedence::give(0, LENDER));
        let Some(_lender) = lender.flatten() else { return sleep(length) };
        let mut freeing = FxHashMap::default();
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
            let earlier = std::mem::take(&mut freeing);
            runnable.retain(|&thread| {
                // A thread that is not helped can get the node fenced, so it is if the kernel does not say.
                let Some(stack) = stack_of(thread) else { return true };
                if stack.contains("fuse_evict_inode") {
                    let doubled = |&last: &Duration| LONGEST_LOAN.min(2 * last);
                    freeing.insert(thread, earlier.get(&thread).map_or(LOAN, doubled));
                    return false;
                }
                self.late.contains(&thread) || is_file_work(&stack)
            });
            // A page's waiters wake each other one by one, and a recall can take the page away in any
            // gap. So the whole queue has a loan while its head runs.
            blocked.retain(|&thread| !runnable.is_empty() && waits_for_a_page(thread));
            let queue =
                Vec::from_iter(blocked.iter().map(|&thread| Precedence::give(thread, BORROWER)));
            for _loan in runnable.iter().filter_map(|&thread| Precedence::give(thread, BORROWER)) {
                sleep(LOAN);
            }
            drop(queue);
            // However many threads a user brings, they are ahead for half of the time at most,
            // except while they free inodes.
            let pause = PAUSE.max(pass_began.elapsed());
            for (&thread, &length) in &freeing {
                if let Some(_loan) = Precedence::give(thread, BORROWER) {
                    sleep(length);
                }
            }
            sleep(pause);
            self.budget.pay();
        }
    }
}

/// It tries on a new thread, so that the caller's own priority is left alone. A resource limit can
/// allow that much, but only the capability reaches other users' threads.
pub fn may_lend() -> io::Result<bool> {
    let trial = std::thread::Builder::new().spawn(|| Precedence::give(0, LENDER).is_some())?;
    let is_capable = capabilities(None)?.effective.contains(CapabilitySet::SYS_NICE);
    Ok(trial.join().expect("it does not panic") && is_capable)
}

/// For a thread that is known to be awaited. Takes as long as the loan, whether or not it is given.
pub fn lend_once(thread: u32) {
    let lender = Precedence::give(0, LENDER);
    let _loan = lender.as_ref().and_then(|_| Precedence::give(thread, BORROWER));
    sleep(LOAN);
}

/// For a few microseconds' work on the calling thread.
pub fn go_first() -> impl Sized {
    Precedence::give(0, LENDER)
}

/// Has this process's loans recorded on the supervisor's board.
pub fn enter_loans_in(board: &File) -> io::Result<()> {
    LoanBook::open(board).map(|book| drop(BOOK.set(book)))
}

/// For the undertaker, once the daemon or its mount has ended.
pub fn end_loans(book: &LoanBook) {
    book.review(true).for_each(|loan| drop(Precedence { loan, line: None }));
}

/// For the undertaker too. A daemon that has only been stopped may lend again when it goes on.
pub fn end_loans_if_stopped(book: &LoanBook, daemon: u32) {
    if state_of(daemon) == Some('T') {
        book.review(false).for_each(|loan| drop(Precedence { loan, line: None }));
    }
}

static BOOK: OnceLock<LoanBook> = OnceLock::new();

/// A real-time priority, for as long as this lives. The thread's children do not inherit it.
struct Precedence {
    loan: Loan,
    /// In the [`BOOK`].
    line: Option<usize>,
}

const LENT_POLICY: i32 = libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK;
const BORROWER: i32 = 1;
/// A lender must be able to end a loan on its own processor.
const LENDER: i32 = BORROWER + 1;

/// The threads that have a loan now. It is locked while one is given or taken back.
fn borrowers() -> MutexGuard<'static, Vec<u32>> {
    static BORROWERS: Mutex<Vec<u32>> = Mutex::new(Vec::new());
    BORROWERS.lock().unwrap_or_else(PoisonError::into_inner)
}

fn looks_like_a_borrower(thread: u32) -> bool {
    policy_of(thread) == LENT_POLICY && priority_of(thread) == BORROWER
}

impl Precedence {
    /// Zero is the calling thread. A program that is in real time already is left alone.
    fn give(thread: u32, priority: i32) -> Option<Self> {
        if thread == 0 {
            let loan = Loan { thread, process: None, usual_policy: policy_of(0) };
            let lender = || Self { loan, line: None };
            return set_policy(0, LENT_POLICY, priority).then(lender);
        }
        // A loan that could not be followed through an `exec` is not given.
        let process = status_of(thread, ["Tgid:"]).ok()?[0].parse().ok()?;
        let mut borrowers = borrowers();
        let process =
            Some(process).filter(|it| borrowers.contains(it) || !looks_like_a_borrower(*it));
        let usual_policy = policy_of(thread);
        let ordinary = [libc::SCHED_OTHER, libc::SCHED_BATCH, libc::SCHED_IDLE];
        let is_eligible = ordinary.contains(&(usual_policy & !libc::SCHED_RESET_ON_FORK));
        let loan = is_eligible.then_some(Loan { thread, process, usual_policy })?;
        let line = BOOK.get().map_or(Some(None), |book| book.enter(loan).map(Some))?;
        if !set_policy(thread, LENT_POLICY, priority) {
            strike_out(line);
            return None;
        }
        borrowers.push(thread);
        Some(Self { loan, line })
    }

    fn take_back_from(&self, thread: u32) {
        // It may have chosen another policy meanwhile.
        if policy_of(thread) == LENT_POLICY {
            let Loan { usual_policy, .. } = self.loan;
            let is_real_time = [libc::SCHED_RR, libc::SCHED_FIFO].contains(&usual_policy);
            set_policy(thread, usual_policy, is_real_time.into());
        }
    }
}

impl Drop for Precedence {
    fn drop(&mut self) {
        let Loan { thread, process, .. } = self.loan;
        if thread == 0 {
            return self.take_back_from(0);
        }
        let mut borrowers = borrowers();
        borrowers.iter().position(|&it| it == thread).map(|at| borrowers.swap_remove(at));
        self.take_back_from(thread);
        // That a thread still has the old number proves nothing, since a new one can take it at once.
        // If the process's number has a loan of its own, the end of that one will do.
        if let Some(process) = process
            && !borrowers.contains(&process)
            && looks_like_a_borrower(process)
        {
            self.take_back_from(process);
        }
        strike_out(self.line);
    }
}

fn strike_out(line: Option<usize>) {
    if let Some((book, line)) = BOOK.get().zip(line) {
        book.strike_out(line);
    }
}

/// Less than zero if the thread has ended.
#[expect(unsafe_code, reason = "there is no safe wrapper for this call")]
fn niceness_of(thread: u32) -> i32 {
    // SAFETY: the call takes no pointers.
    unsafe { libc::getpriority(libc::PRIO_PROCESS, thread) }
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

    #[test]
    fn only_a_thread_in_the_kernels_code_for_files_is_taken_to_hold_a_lock() {
        let is_so = |frames: &str| is_file_work(&frames.replace(' ', "+0x1/0x2\n[<0>] "));
        assert!(is_so("folio_wait_bit_common filemap_fault do_user_addr_fault asm_exc_page_fault"));
        assert!(is_so("rwsem_down_write_slowpath path_openat do_syscall_64"));
        assert!(is_so("truncate_inode_pages_range evict task_work_run exit_to_user_mode_loop"));
        assert!(is_so("unlink_file_vma exit_mmap do_exit get_signal exit_to_user_mode_loop"));
        assert!(is_so("shrink_folio_list try_charge_memcg do_anonymous_page asm_exc_page_fault"));
        assert!(is_so("shrink_folio_list mem_cgroup_handle_over_high exit_to_user_mode_loop"));
        assert!(is_so("migrate_pages compact_zone anon_pipe_write vfs_write do_syscall_64"));
        assert!(is_so("chmod_common do_fchmodat do_syscall_64"));
        assert!(!is_so("irqentry_exit_to_user_mode asm_sysvec_apic_timer_interrupt"));
        assert!(!is_so("irqentry_exit_to_user_mode asm_exc_page_fault"));
        assert!(!is_so("irqentry_exit asm_exc_page_fault"));
        assert!(!is_so("dentry_kill shrink_dentry_list release_task do_wait kernel_wait4"));
        assert!(!is_so("anon_pipe_read vfs_read do_syscall_64"));
        assert!(!is_so("do_wait kernel_wait4 do_syscall_64"));
    }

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
