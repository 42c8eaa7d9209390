//! The state of one incarnation, and the two loops that every call runs in.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::Member;
use glockworks_format::Geometry;
use glockworks_runtime::{Instant, Tasks, now, sleep, timeout_at, yield_now};

use crate::Settings;
use crate::interface::{CALL_DEADLINE, Error, Result, UpperCache};
use crate::locking::{InodeTable, LostDirectories, Recalls};
use crate::names::loose::Abandoned;
use crate::setback::{Attempt, Setback};
use crate::signal::Signal;
use crate::space::Space;
use crate::storage::{Owner, Step, Stop, Storage, Transaction, View, Want};

/// A call that fails after this long has probably had others queueing behind it in the kernel.
const LONG_WAIT: Duration = Duration::from_secs(5);
/// For this long afterwards, calls get only [`BACKLOG_DEADLINE`]: most of their time is spent.
const BACKLOG_WINDOW: Duration = Duration::from_secs(3);
const BACKLOG_DEADLINE: Duration = Duration::from_millis(20);
const LEASE_POLL: Duration = Duration::from_millis(10);

pub(crate) struct Node {
    pub(crate) member: Rc<Member>,
    pub(crate) upper: Rc<dyn UpperCache>,
    /// For addresses. Its totals are those of the mount, and the volume may have grown since.
    pub(crate) geometry: Geometry,
    pub(crate) settings: Settings,
    pub(crate) storage: Storage,
    pub(crate) space: Space,
    pub(crate) inodes: InodeTable,
    pub(crate) abandoned: Abandoned,
    pub(crate) lost_directories: LostDirectories,
    pub(crate) recalls: Recalls,
    pub(crate) tasks: Tasks,
    pub(crate) lifetime: Lifetime,
}

#[derive(Default)]
pub(crate) struct Lifetime {
    ended: Cell<bool>,
    /// Raised for a hurry, too.
    ending: Signal,
    /// A call ran out of time while the lease had lapsed, and the lease has not been seen since.
    stalled: Cell<bool>,
    backlog_until: Cell<Instant>,
    /// How often all calls have been told to end.
    hurries: Cell<u64>,
    numbers: Cell<u64>,
}

impl Node {
    /// Stops all work without writing anything more.
    pub(crate) fn end(&self) {
        self.lifetime.ended.set(true);
        self.lifetime.ending.raise();
        self.storage.stop();
        self.tasks.stop();
    }

    pub(crate) fn hurry(&self) {
        self.lifetime.backlog_until.set(now() + BACKLOG_WINDOW);
        self.lifetime.hurries.update(|count| count + 1);
        self.lifetime.ending.raise();
    }

    /// See [`Settings::far_round_trip`]. The disk's distance stands for that of the other machines.
    pub(crate) fn is_far(&self) -> bool {
        self.storage.round_trip() >= self.settings.far_round_trip
    }

    /// Greater than all that came before, in this incarnation.
    pub(crate) fn next_number(&self) -> u64 {
        self.lifetime.numbers.update(|number| number + 1);
        self.lifetime.numbers.get()
    }

    /// Makes attempts until one succeeds or fails for good, or the time is up.
    ///
    /// An attempt can be dropped at any `await`, and must leave things right when it is.
    pub(crate) async fn call<T>(
        self: &Rc<Self>,
        attempt: impl AsyncFn() -> Attempt<T>,
    ) -> Result<T> {
        // One system call is often several calls, and the kernel lets only one at a time into a
        // directory or a page. Full deadlines for each would add up.
        let (started, backlog_until) = (now(), &self.lifetime.backlog_until);
        let limit = if started < backlog_until.get() { BACKLOG_DEADLINE } else { CALL_DEADLINE };
        let result = self.call_until(started + limit, true, attempt).await;
        if matches!(result, Err(Error::Unavailable(_))) && started.elapsed() >= LONG_WAIT {
            backlog_until.set(now() + BACKLOG_WINDOW);
        }
        result
    }

    /// As [`Self::call`], but never hurried: for work that loses data if it fails.
    pub(crate) async fn call_patiently<T>(
        self: &Rc<Self>,
        attempt: impl AsyncFn() -> Attempt<T>,
    ) -> Result<T> {
        self.call_until(now() + CALL_DEADLINE, false, attempt).await
    }

    async fn call_until<T>(
        self: &Rc<Self>,
        deadline: Instant,
        may_be_hurried: bool,
        attempt: impl AsyncFn() -> Attempt<T>,
    ) -> Result<T> {
        let no_answer = || Error::Unavailable("the disk or another node does not answer".into());
        let Lifetime { ended, ending, stalled, hurries, .. } = &self.lifetime;
        let earlier_hurries = hurries.get();
        let must_stop = || ended.get() || may_be_hurried && hurries.get() != earlier_hurries;
        // The kernel queues calls behind a waiting one, so their deadlines would add up.
        if stalled.get() && self.member.lease_left().is_zero() {
            return Err(no_answer());
        }
        stalled.set(false);
        let attempts = async {
            let mut outcome = attempt().await;
            loop {
                match outcome {
                    Ok(output) => return Ok(output),
                    Err(Setback::Failed(error)) => return Err(error),
                    Err(Setback::Changed | Setback::NotHost) => yield_now().await,
                    Err(Setback::Unsure(inode)) => {
                        match Box::pin(self.settle_link_count(inode)).await {
                            // Another node may have settled it first, and freed the inode. Only a
                            // fresh attempt can tell whether that matters to this call.
                            Ok(()) | Err(Setback::Failed(Error::Stale)) => {}
                            Err(setback) => {
                                outcome = Err(setback);
                                continue;
                            }
                        }
                    }
                }
                outcome = attempt().await;
            }
        };
        let result = tokio::select! {
            biased;
            result = timeout_at(deadline, attempts) => result.unwrap_or_else(|_| Err(no_answer())),
            () = ending.until(must_stop) => Err(if ended.get() { Error::Fenced } else { no_answer() }),
        };
        if matches!(result, Err(Error::Unavailable(_))) {
            stalled.set(self.member.lease_left().is_zero());
        }
        result
    }

    /// Runs `body` as one atomic change, fetching what it wants. It is not yet durable on return.
    pub(crate) async fn transact<T>(
        self: &Rc<Self>,
        body: impl FnMut(&mut Transaction) -> Step<T>,
    ) -> Attempt<T> {
        self.run(View::Current, true, body).await
    }

    /// As [`Self::transact`], for a `body` that only reads.
    pub(crate) async fn inspect<T>(
        self: &Rc<Self>,
        view: View,
        body: impl FnMut(&mut Transaction) -> Step<T>,
    ) -> Attempt<T> {
        self.run(view, false, body).await
    }

    async fn run<T>(
        self: &Rc<Self>,
        view: View,
        changes: bool,
        mut body: impl FnMut(&mut Transaction) -> Step<T>,
    ) -> Attempt<T> {
        // A group that was fetched stays until it has been used, however many others want it.
        let mut group = None;
        let (mut scraps, mut fetched) = (0, self.storage.nothing_fetched());
        loop {
            self.storage.share_the_thread().await;
            if changes {
                self.storage.admit().await?;
            }
            let want = match self.storage.attempt(view, &self.space, &mut body) {
                Ok(output) => return Ok(output),
                Err(Stop::Setback(setback)) => return Err(setback),
                Err(Stop::Wants(want)) => want,
            };
            match want {
                Want::Block(place) => {
                    fetched.add(place)?;
                    self.load(place).await?;
                }
                Want::Edge { inode, block } => self.storage.load_edge(inode, block).await?,
                Want::Commit(inode) => self.storage.commit(Owner::Inode(inode)).await?,
                Want::Group(number) => {
                    drop(group.take());
                    group = Some(Box::pin(self.take_group(number)).await?);
                }
                Want::Room(room, search) => {
                    drop(group.take());
                    let _searching = self.member.begin_long_job();
                    group = Box::pin(self.find_room(room, search, &mut scraps)).await?;
                }
            }
        }
    }

    /// Ends once it is certain that this node had not been fenced when it was called.
    pub(crate) async fn confirm_lease(&self) {
        while self.member.lease_left().is_zero() {
            sleep(LEASE_POLL).await;
        }
    }
}
