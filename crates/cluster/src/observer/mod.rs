//! What a node keeps so that it can be looked at.
//!
//! Every call passes through here, so while nobody is looking nothing here allocates, reads the
//! clock or sends a message. Counts by inode are kept only during a [`Sample`].

mod actor;
mod answers;
mod thinning;

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::rc::Rc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use glockworks_lock::LockId;
use glockworks_runtime::{now, sleep};
use rustc_hash::FxHashMap;
use slab::Slab;
use tokio::sync::Notify;

pub use self::actor::Actor;
pub use self::answers::{
    Activity, Awaited, Errand, FencingProgress, Histogram, Identities, Load, Paths, Process,
    Program, Programs, Question, Sample, Summary, Totals, Unknowns, Waiting, Waits,
};

const OPERATIONS: usize = 64;
const LONGEST_SAMPLE: Duration = Duration::from_secs(60);
const MOST_INODES_SAMPLED: usize = 200;
const MOST_PATHS: usize = 500;
/// Keeps an answer well inside one frame. A longer path counts for the folders that fit.
const PATH_BYTES_MAX: usize = 512;

pub type Identifier = Rc<dyn Fn(Unknowns) -> LocalBoxFuture<'static, Identities>>;

type Summarizer = Box<dyn Fn() -> Option<Summary>>;

/// One for each process. It outlives the incarnations.
pub struct Observer {
    totals: RefCell<Totals>,
    errands: RefCell<Slab<Errand>>,
    /// One for each command that is watching.
    samples: RefCell<Slab<Tally>>,
    /// Since the process started, if that is wanted.
    programs: RefCell<Option<Programs>>,
    identifier: RefCell<Option<Identifier>>,
    summarizer: RefCell<Option<Summarizer>>,
    /// The count of hosted calls at which `has_hosted` rings.
    awaited_calls: Cell<u64>,
    has_hosted: Notify,
}

#[derive(Default)]
struct Tally {
    all: Activity,
    inodes: FxHashMap<u64, Activity>,
    programs: Programs,
}

impl Default for Observer {
    fn default() -> Self {
        Self {
            totals: Totals { calls: vec![0; OPERATIONS], ..Totals::default() }.into(),
            errands: RefCell::default(),
            samples: RefCell::default(),
            programs: RefCell::default(),
            identifier: RefCell::default(),
            summarizer: RefCell::default(),
            awaited_calls: Cell::new(0),
            has_hosted: Notify::new(),
        }
    }
}

impl Observer {
    pub fn note_call(&self, operation: u32, inode: u64, load: Load) {
        self.totals.borrow_mut().load.add(load);
        if let Some(count) = self.totals.borrow_mut().calls.get_mut(operation as usize) {
            *count += 1;
        }
        self.tally(Some(inode), Activity { load, ..Activity::default() });
    }

    pub fn always_count_programs(&self) {
        self.programs.replace(Some(Programs::default()));
    }

    pub fn counts_programs(&self) -> bool {
        self.is_sampling() || self.programs.borrow().is_some()
    }

    pub fn note_program(&self, program: Program, load: Load) {
        let (mut always, mut samples) = (self.programs.borrow_mut(), self.samples.borrow_mut());
        let sampled = samples.iter_mut().map(|(_, tally)| &mut tally.programs);
        sampled.chain(&mut *always).for_each(|programs| programs.add(program.clone(), load));
    }

    pub fn programs(&self) -> Programs {
        self.programs.borrow().clone().unwrap_or_default()
    }

    pub fn note_failed_call(&self) {
        self.count(|totals| &mut totals.failed_calls);
    }

    /// Lists the call for as long as the result lives.
    pub fn park(self: &Rc<Self>, errand: Errand) -> Parked {
        Parked { observer: Rc::clone(self), key: self.errands.borrow_mut().insert(errand) }
    }

    pub fn identify_with(&self, identifier: Identifier) {
        self.identifier.replace(Some(identifier));
    }

    pub fn note_shortfall(&self, shortfall: &str) {
        tracing::info!("this kernel lacks {shortfall}");
        self.totals.borrow_mut().shortfalls.push(shortfall.into());
    }

    pub fn totals(&self) -> Totals {
        let calls_in_progress = self.errands.borrow().len() as u64;
        Totals { calls_in_progress, ..self.totals.borrow().clone() }
    }

    pub fn calls_hosted(&self) -> u64 {
        self.totals.borrow().calls_hosted
    }

    pub fn note_hosted_call(&self) {
        self.count(|totals| &mut totals.calls_hosted);
        if self.totals.borrow().calls_hosted == self.awaited_calls.get() {
            self.has_hosted.notify_waiters();
        }
    }

    /// Ends after so many more calls. Only one task may wait.
    pub async fn until_hosted(&self, calls: u64) {
        self.awaited_calls.set(self.totals.borrow().calls_hosted + calls);
        self.has_hosted.notified().await;
    }

    /// `None` between incarnations.
    pub fn summary(&self) -> Option<Summary> {
        self.summarizer.borrow().as_ref()?()
    }

    pub(crate) fn follow(&self, incarnation: impl Fn() -> Option<Summary> + 'static) {
        self.count(|totals| &mut totals.incarnations);
        self.summarizer.replace(Some(Box::new(incarnation)));
    }

    pub fn count(&self, counter: impl FnOnce(&mut Totals) -> &mut u64) {
        *counter(&mut self.totals.borrow_mut()) += 1;
    }

    pub(crate) fn note_wait(&self, lock: LockId, waited: Duration) {
        self.totals.borrow_mut().lock_waits.add(waited);
        let wait = Activity { waits: 1, waited, longest_wait: waited, ..Activity::default() };
        self.tally(lock.inode(), wait);
    }

    pub(crate) fn note_answer(&self, waited: Duration) {
        self.totals.borrow_mut().host_waits.add(waited);
    }

    pub(crate) fn note_handoff(&self, lock: LockId) {
        self.tally(lock.inode(), Activity { handoffs: 1, ..Activity::default() });
    }

    pub(crate) fn is_sampling(&self) -> bool {
        !self.samples.borrow().is_empty()
    }

    fn tally(&self, inode: Option<u64>, activity: Activity) {
        if !self.is_sampling() {
            return;
        }
        for (_, tally) in self.samples.borrow_mut().iter_mut() {
            tally.all.add(activity);
            if let Some(inode) = inode {
                tally.inodes.entry(inode).or_default().add(activity);
            }
        }
    }

    pub(crate) fn errands(&self, limit: usize) -> Vec<Errand> {
        self.errands.borrow().iter().map(|(_, errand)| errand.clone()).take(limit).collect()
    }

    async fn watch(&self, length: Duration) -> Tally {
        let key = self.samples.borrow_mut().insert(Tally::default());
        let watch = Watch { samples: &self.samples, key };
        sleep(length.min(LONGEST_SAMPLE)).await;
        std::mem::take(&mut self.samples.borrow_mut()[watch.key])
    }

    pub(crate) async fn sample_paths(&self, length: Duration) -> Paths {
        let all = Vec::from_iter(self.watch(length).await.inodes);
        let some = thinning::thin_out(all, MOST_PATHS);
        let inodes = some.iter().map(|it| it.0).collect();
        let mut paths = self.identify(Unknowns { inodes, threads: Vec::new() }).await.paths;
        let named = |(inode, activity)| {
            let mut path: String = paths.remove(&inode)?;
            path.truncate(path.floor_char_boundary(PATH_BYTES_MAX));
            Some((path, activity))
        };
        some.into_iter().filter_map(named).collect()
    }

    pub(crate) async fn sample(&self, length: Duration) -> Sample {
        let hosted = || self.totals.borrow().calls_hosted;
        let (began, hosted_before) = (now(), hosted());
        let Tally { all, inodes, programs } = self.watch(length).await;

        // Half for the most awaited, and the rest for the most used: a hosted inode has no waits.
        let mut inodes: Vec<_> = inodes.into_iter().collect();
        inodes.sort_by_key(|(_, activity)| Reverse(activity.heat()));
        if let Some(rest) = inodes.get_mut(MOST_INODES_SAMPLED / 2..) {
            rest.sort_by_key(|(_, activity)| Reverse(activity.load.calls));
        }
        if let Some(rest) = inodes.get_mut(MOST_INODES_SAMPLED * 3 / 4..) {
            rest.sort_by_key(|(_, it)| Reverse(it.load.read_bytes + it.load.written_bytes));
        }
        inodes.truncate(MOST_INODES_SAMPLED);
        Sample {
            took: began.elapsed(),
            all,
            calls_hosted: hosted() - hosted_before,
            inodes,
            programs,
        }
    }

    pub async fn identify(&self, unknowns: Unknowns) -> Identities {
        let identifier = self.identifier.borrow().clone();
        match identifier {
            Some(identifier) => identifier(unknowns).await,
            None => Identities::default(),
        }
    }
}

pub struct Parked {
    observer: Rc<Observer>,
    key: usize,
}

impl Drop for Parked {
    fn drop(&mut self) {
        self.observer.errands.borrow_mut().remove(self.key);
    }
}

/// Ends a sample however its task ends.
struct Watch<'a> {
    samples: &'a RefCell<Slab<Tally>>,
    key: usize,
}

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        self.samples.borrow_mut().remove(self.key);
    }
}
