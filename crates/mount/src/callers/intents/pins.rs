//! Searching the machine for calls that may have pages of our mappings pinned.
//!
//! The kernel tells nobody whether a given page is pinned. But a pin does not outlast its call, since
//! the kernel refuses lasting ones on such pages, and `/proc` shows calls.
//!
//! | Suspect | The pages that it may have |
//! |---|---|
//! | A thread that sleeps in a direct read from another file system | Those under its buffers |
//! | A process with an `io_uring`, while the kernel counts any pin | Those under the reads in its queue |
//! | A process with a context for AIO and a file open for direct transfers, while the kernel counts any pin | All that it maps writable |
//! | A user one of whose looks could not begin, behind others that are blocked | All of the files that this user can have mapped writable |
//! | A thread that has waited for a processor since the last search | Any |
//! | A process that can *hide* a pin, by AIO, an `io_uring` or an `ioctl`, while the kernel counts any | All of the files that it maps writable |
//! | A thread that sleeps in `process_vm_writev` | Any |
//! | A call that none of these rows finds, while the kernel counts any pin and there is room | Any |

use std::cell::RefCell;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::join_all;
use glockworks_fs::interface::{InodeId, PAGE_BYTES};
use glockworks_machine::linux::blocking::Lane;
use glockworks_machine::linux::mount_table::device_number;
use glockworks_machine::linux::procfs::field_of;
use glockworks_machine::{Machine, Worker};
use glockworks_runtime::timeout;
use rangemap::RangeSet;
use rustc_hash::{FxHashMap, FxHashSet};

use super::decode::{self, Arguments, Shape};
use super::memory::{Process, Region};
use super::{Direction, Intent, LONGEST_BATCH, MOST_QUEUES};
use crate::callers::stacks::WAITING_FOR_FUSE;
use crate::callers::turns::Turns;

/// A program can make a look at its memory block. It then keeps what it was last seen to have.
const LONGEST_LOOK: Duration = Duration::from_millis(500);
/// Enough to keep the pool busy, and so few that it soon outgrows those that are blocked.
const MOST_LOOKS_OF_A_USER: usize = 32;
const MOST_LOOKS_OF_A_BLOCK: usize = 128;
/// A sifting that clears fewer subjects than this in so long has met a look that blocks.
const SLOWEST_SIFTING: (usize, Duration) = (32, Duration::from_millis(200));

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Subject {
    Sleeper(u32),
    Process(u32),
}

impl Subject {
    async fn sight(self, worker: &dyn Worker, device: u64) -> Option<Sighting> {
        match self {
            Self::Sleeper(thread) => direct_read(&Process { worker, thread }, device).await,
            Self::Process(thread) => queued_reads(&Process { worker, thread }, device).await,
        }
    }
}

struct Sighting {
    /// Tells one call of a thread from its next.
    call: u64,
    pages: FxHashMap<InodeId, RangeSet<u64>>,
    /// The files in which it may have pins that we cannot see. `None` stands for all.
    hidden: Option<Vec<InodeId>>,
}

/// What the searches so far have found. Each suspect comes with the first search that saw it.
#[derive(Default)]
pub struct Pins {
    suspects: FxHashMap<Subject, (Sighting, u64)>,
    /// With the processor time that each has had.
    runnable: FxHashMap<u32, (u64, u64)>,
    /// The first search that saw a thread that is still waiting for the same turn.
    starved_since: Option<u64>,
    /// The first of the searches in a row during which the kernel has counted some pin.
    counted_since: Option<u64>,
    /// Each lives as long as its look, so that one who blocks looks takes only one thread of ours.
    /// It says whether the look has begun.
    looks: RefCell<FxHashMap<Subject, Arc<AtomicBool>>>,
    /// The accounts that had a look which never began. One that has begun and is late does not count,
    /// since it may be waiting for a program that waits for the very room that this search would make.
    passed_over: FxHashSet<u32>,
    /// The first of the searches in a row that have passed somebody over.
    incomplete_since: Option<u64>,
    /// A look that is late finds nothing, so one user's must not keep another's waiting.
    turns: Turns,
    /// Those that the present sifting has cleared. Its job has a clone, and stops at `None`.
    cleared: Arc<Mutex<Option<FxHashSet<Subject>>>>,
}

impl Pins {
    pub async fn search(&mut self, machine: &Rc<dyn Machine>, device: u64, number: u64) {
        let (mut subjects, runnable, counts_a_pin) =
            machine.start_in(Lane::Look, async |worker| roll_call(worker).await).await;
        self.counted_since = self.counted_since.or(Some(number)).filter(|_| counts_a_pin);
        self.sift(&mut subjects, machine, device).await;
        let looks =
            subjects.iter().map(|&(subject, user)| self.look_at(subject, user, machine, device));
        let outcomes = join_all(looks).await;
        let looks = self.looks.get_mut();
        let passed_over = subjects.iter().filter(|(subject, _)| !looks[subject].load(Relaxed));
        self.passed_over = passed_over.map(|&(_, user)| machine.account_of(user)).collect();
        self.incomplete_since =
            self.incomplete_since.or(Some(number)).filter(|_| !self.passed_over.is_empty());
        looks.retain(|_, look| Arc::strong_count(look) > 1);
        self.turns.sweep();
        let mut earlier = std::mem::take(&mut self.suspects);
        for ((subject, _), outcome) in subjects.into_iter().zip(outcomes) {
            let suspect = match (outcome, earlier.remove(&subject)) {
                (None, earlier) => earlier,
                (Some(Some(it)), Some((old, first))) if it.call == old.call => Some((it, first)),
                (Some(sighting), _) => sighting.map(|it| (it, number)),
            };
            self.suspects.extend(suspect.map(|suspect| (subject, suspect)));
        }
        // A long read wakes up now and then, and shows nothing while it runs.
        for &(thread, _) in &runnable {
            let was_asleep = !self.runnable.contains_key(&thread);
            self.suspects
                .extend(earlier.remove_entry(&Subject::Sleeper(thread)).filter(|_| was_asleep));
        }
        let since = |(thread, time)| {
            let same_wait = self.runnable.get(&thread).filter(|(before, _)| *before == time);
            (thread, (time, same_wait.map_or(number, |&(_, first)| first)))
        };
        self.runnable = runnable.into_iter().map(since).collect();
        let firsts = self.runnable.values().map(|&(_, first)| first);
        self.starved_since = firsts.filter(|&first| first < number).min();
    }

    /// The first search that saw a transfer that may have this page.
    pub fn transfer_since(&self, inode: InodeId, page: u64) -> Option<u64> {
        let has_it = |it: &Sighting| it.pages.get(&inode).is_some_and(|it| it.contains(&page));
        self.suspects.values().filter(|(it, _)| has_it(it)).map(|&(_, first)| first).min()
    }

    pub fn may_be_hidden_in(&self, inode: InodeId) -> bool {
        self.suspects
            .values()
            .any(|(it, _)| it.hidden.as_ref().is_none_or(|it| it.contains(&inode)))
    }

    pub fn starved_since(&self) -> Option<u64> {
        self.starved_since
    }

    pub fn counted_since(&self) -> Option<u64> {
        self.counted_since
    }

    pub fn incomplete_since(&self) -> Option<u64> {
        self.incomplete_since
    }

    pub fn passed_over(&self) -> &FxHashSet<u32> {
        &self.passed_over
    }

    /// Nearly all subjects have no page of ours, so one job clears as many as it can. Only the rest
    /// get a job each, which costs more than the look itself.
    async fn sift(
        &self,
        subjects: &mut Vec<(Subject, u32)>,
        machine: &Rc<dyn Machine>,
        device: u64,
    ) {
        const UNPOISONED: &str = "a panic ends the process";
        if subjects.is_empty() || Arc::strong_count(&self.cleared) > 1 {
            return;
        }
        let cleared = || self.cleared.lock().expect(UNPOISONED);
        *cleared() = Some(FxHashSet::default());
        let (all, shared) = (subjects.clone(), Arc::clone(&self.cleared));
        let mut sifting = pin!(machine.start_in(Lane::Search, async move |worker| {
            for (subject, _) in all {
                let is_clear = subject.sight(worker, device).await.is_none();
                shared.lock().expect(UNPOISONED).as_mut()?.extend(is_clear.then_some(subject));
            }
            Some(())
        }));
        let ((fewest, interval), mut count) = (SLOWEST_SIFTING, 0);
        while timeout(interval, &mut sifting).await.is_err() {
            let before =
                std::mem::replace(&mut count, cleared().as_ref().map_or(0, FxHashSet::len));
            if count < before + fewest {
                break;
            }
        }
        let cleared = cleared().take().unwrap_or_default();
        subjects.retain(|(subject, _)| !cleared.contains(subject));
    }

    /// `None` if the look does not end.
    async fn look_at(
        &self,
        subject: Subject,
        user: u32,
        machine: &Rc<dyn Machine>,
        device: u64,
    ) -> Option<Option<Sighting>> {
        let has_begun = Arc::new(AtomicBool::new(false));
        if self.looks.borrow().contains_key(&subject) {
            return None;
        }
        self.looks.borrow_mut().insert(subject, Arc::clone(&has_begun));
        let look_in_turn = async {
            let turn =
                self.turns.take_turn(user, MOST_LOOKS_OF_A_USER, MOST_LOOKS_OF_A_BLOCK).await;
            let look = async move |worker: &dyn Worker| {
                has_begun.store(true, Relaxed);
                let _held = (has_begun, turn);
                subject.sight(worker, device).await
            };
            machine.start_in(Lane::Search, look).await
        };
        timeout(LONGEST_LOOK, look_in_turn).await.ok()
    }
}

/// Whether one of these threads has a file open for direct reads, which mostly outlasts the reads, or can
/// hide a pin.
pub async fn may_have_pinned(machine: &Rc<dyn Machine>, device: u64, threads: Vec<u32>) -> bool {
    let look = async move |worker: &dyn Worker| {
        let mut seen = FxHashSet::default();
        for thread in threads {
            let process = Process { worker, thread };
            if seen.insert(process.field("status", "Tgid:").await)
                && may_pin(&process, device).await
            {
                return true;
            }
        }
        false
    };
    timeout(LONGEST_LOOK, machine.start_in(Lane::Search, look)).await.unwrap_or(false)
}

async fn may_pin(process: &Process<'_>, device: u64) -> bool {
    if let Some(regions) = regions_in_use(process, device).await
        && can_hide_a_pin(process, &regions).await
    {
        return true;
    }
    has_a_direct_file(process, device).await
}

/// Who is worth a look and whose they are, each runnable thread with its processor time, and whether
/// the kernel counts any pin. No program can block this.
async fn roll_call(worker: &dyn Worker) -> (Vec<(Subject, u32)>, Vec<(u32, u64)>, bool) {
    let (mut subjects, mut runnable) = (Vec::new(), Vec::new());
    for thread in worker.threads().await {
        let process = Process { worker, thread };
        let place = process.about("wchan").await.unwrap_or_default();
        // Most threads are idle in one of these, which spares a second file.
        if ["futex", "poll", "nanosleep", "worker_thread"].iter().any(|idle| place.contains(idle)) {
            continue;
        }
        let status = process.about("status").await.unwrap_or_default();
        match field_of(status.as_bytes(), "State:").and_then(|it| it.chars().next()) {
            Some('R') => {
                let figures = process.about("schedstat").await.unwrap_or_default();
                let time = figures.split(' ').next().and_then(|time| time.parse().ok());
                runnable.extend(time.map(|time: u64| (thread, time)));
            }
            Some(state)
                if state == 'D'
                    || [WAITING_FOR_FUSE, "handle_userfault"]
                        .iter()
                        .any(|it| place.contains(it)) =>
            {
                subjects.push((Subject::Sleeper(thread), real_user(&status)));
            }
            _ => {}
        }
    }
    let counts_a_pin = worker.may_have_pinned_pages().await;
    if counts_a_pin {
        for thread in worker.processes().await.into_iter().flatten() {
            let status = Process { worker, thread }.about("status").await.unwrap_or_default();
            subjects.push((Subject::Process(thread), real_user(&status)));
        }
    }
    (subjects, runnable, counts_a_pin)
}

/// Unlike the other numbers, it cannot be shed by running a setuid program.
fn real_user(status: &str) -> u32 {
    let numbers = field_of(status.as_bytes(), "Uid:").unwrap_or_default();
    numbers.split_ascii_whitespace().next().and_then(|it| it.parse().ok()).unwrap_or(0)
}

async fn direct_read(process: &Process<'_>, device: u64) -> Option<Sighting> {
    // An ordinary read into a mapping waits for FUSE too, in a fault, and pins nothing.
    let waits_for_fuse = process.about("wchan").await?.contains(WAITING_FOR_FUSE)
        && process.about("stack").await.is_none_or(|stack| stack.contains("fuse_direct_"));
    let call = process.about("syscall").await?;
    if is_call(&call, libc::SYS_process_vm_writev) {
        return Some(Sighting { call: 0, pages: FxHashMap::default(), hidden: None });
    }
    let arguments = Arguments::parse(&call)?;
    let Shape::Transfer(intent) = arguments.shape(Direction::Read) else { return None };
    let descriptor = intent.descriptor?;
    // A FUSE server can make reads direct that the program has not.
    (waits_for_fuse || is_direct(process, descriptor).await).then_some(())?;
    let mappings = writable_mappings(process.regions().await?, device);
    let pages = pages_under(process, &mappings, &[intent]).await?;
    // `pages::direct_reads` sees to a read from our own mount.
    (device_of(process, descriptor).await != Some(device)).then_some(())?;
    let reads_ended = process.field("io", "syscr:").await.and_then(|count| count.parse().ok());
    Some(Sighting { call: reads_ended.unwrap_or(0), pages, hidden: Some(Vec::new()) })
}

async fn queued_reads(process: &Process<'_>, device: u64) -> Option<Sighting> {
    let regions = regions_in_use(process, device).await?;
    let can_hide = can_hide_a_pin(process, &regions).await;
    let has_aio = regions.iter().any(|region| region.is_aio_ring);
    let queues = regions.iter().filter(|region| region.is_submission_queue).take(MOST_QUEUES);
    let queues = Vec::from_iter(queues.map(|queue| queue.addresses.clone()));
    let mappings = writable_mappings(regions, device);
    let is_suspect = has_aio && !mappings.is_empty() && has_a_direct_file(process, device).await;
    let mut intents = Vec::from_iter(is_suspect.then_some(Intent::UNKNOWN));
    for queue in queues.into_iter().filter(|_| !mappings.is_empty()) {
        let entries = process.read(queue).await.unwrap_or_default();
        intents.extend(decode::queue(&entries, Direction::Read));
        if intents.len() as u64 > LONGEST_BATCH {
            intents = vec![Intent::UNKNOWN];
            break;
        }
    }
    let pages = pages_under(process, &mappings, &intents).await;
    let hidden = Some(Vec::from_iter(mappings.iter().filter(|_| can_hide).map(|it| it.inode)));
    (pages.is_some() || can_hide).then(|| Sighting {
        call: 0,
        pages: pages.unwrap_or_default(),
        hidden,
    })
}

/// `None` unless it maps a file of ours writable.
async fn regions_in_use(process: &Process<'_>, device: u64) -> Option<Vec<Region>> {
    let regions = process.regions().await?;
    regions.iter().any(|it| it.is_shared_and_writable && it.device == device).then_some(regions)
}

/// Whether some ring's submissions and completions differ in number. A request that completes many
/// times can make them agree beside a read, so every queue's reads are heeded all the same.
async fn has_a_busy_ring(process: &Process<'_>, regions: &[Region]) -> bool {
    let mut rings =
        Vec::from_iter(regions.iter().filter(|it| it.is_submission_queue).map(|it| it.inode.0));
    if !rings.is_empty() {
        let (worker, thread) = (process.worker, process.thread);
        for descriptor in worker.descriptors(thread).await {
            let about = worker.read_about_descriptor(thread, descriptor).await.unwrap_or_default();
            let number = |name| field_of(&about, name)?.parse::<u64>().ok();
            if number("SqHead:").is_some_and(|taken| number("CqTail:") == Some(taken)) {
                rings.retain(|&ring| number("ino:") != Some(ring));
            }
        }
    }
    !rings.is_empty()
}

/// Whether it has a way to pin a page that `/proc` does not show.
async fn can_hide_a_pin(process: &Process<'_>, regions: &[Region]) -> bool {
    if regions.iter().any(|it| it.is_aio_ring) || has_a_busy_ring(process, regions).await {
        return true;
    }
    for thread in process.worker.threads_of(process.thread).await {
        let call = Process { thread, ..*process }.about("syscall").await.unwrap_or_default();
        if is_call(&call, libc::SYS_ioctl) {
            return true;
        }
    }
    false
}

/// For a thread's `syscall` file.
fn is_call(text: &str, number: libc::c_long) -> bool {
    text.split(' ').next().and_then(|it| it.parse().ok()) == Some(number)
}

fn writable_mappings(mut regions: Vec<Region>, device: u64) -> Vec<Region> {
    regions.retain(|region| region.is_shared_and_writable && region.device == device);
    regions
}

/// `None` if there are none. Buffers that cannot be found may be anywhere.
async fn pages_under(
    process: &Process<'_>,
    mappings: &[Region],
    intents: &[Intent],
) -> Option<FxHashMap<InodeId, RangeSet<u64>>> {
    let mut buffers = RangeSet::new();
    for intent in intents.iter().filter(|_| !mappings.is_empty()) {
        let found = intent.buffers_in(process).await;
        let found = found.unwrap_or_else(|| Vec::from_iter(Some(0..u64::MAX)));
        buffers.extend(found.into_iter().filter(|buffer| !buffer.is_empty()));
    }
    let mut pages = FxHashMap::<_, RangeSet<_>>::default();
    for Region { addresses, inode, offset, .. } in mappings {
        let place = |address: u64| {
            offset + (address.clamp(addresses.start, addresses.end) - addresses.start)
        };
        for Range { start, end } in buffers.overlapping(addresses) {
            let under = place(*start) / PAGE_BYTES..place(*end).div_ceil(PAGE_BYTES);
            pages.entry(*inode).or_default().insert(under);
        }
    }
    (!pages.is_empty()).then_some(pages)
}

/// Only one of another file system counts.
async fn has_a_direct_file(process: &Process<'_>, device: u64) -> bool {
    for descriptor in process.worker.descriptors(process.thread).await {
        // One of our own that is closed meanwhile shows no device either, hence the second look.
        if is_direct(process, descriptor).await
            && device_of(process, descriptor).await != Some(device)
            && is_direct(process, descriptor).await
        {
            return true;
        }
    }
    false
}

async fn is_direct(process: &Process<'_>, descriptor: u32) -> bool {
    // They are shown in octal, and have been read as if in decimal.
    let digits = process.about_descriptor(descriptor, "flags:").await;
    let flags = digits.and_then(|digits| i32::from_str_radix(&digits.to_string(), 8).ok());
    flags.is_some_and(|flags| flags & libc::O_DIRECT != 0)
}

async fn device_of(process: &Process<'_>, descriptor: u32) -> Option<u64> {
    let mount = format!("{} ", process.about_descriptor(descriptor, "mnt_id:").await?);
    let table = process.about("mountinfo").await?;
    let line = table.lines().find(|line| line.starts_with(&mount))?;
    let (major, minor) = line.split(' ').nth(2)?.split_once(':')?;
    Some(device_number(major.parse().ok()?, minor.parse().ok()?))
}
