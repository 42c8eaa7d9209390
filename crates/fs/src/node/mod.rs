//! The state of one incarnation, and the two loops that every call runs in.

pub(crate) mod backing;
mod damage;
pub(crate) mod features;
pub(crate) mod groups;
mod inode_pool;
pub(crate) mod stillness;
mod survey;
pub(crate) mod usage;
mod values;
mod zeros;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use glockworks_cluster::{Deadline, Kind, LockId, Member, Mode, Request, Wait};
use glockworks_format::Geometry;
use glockworks_net::LEVEL_OF_0_8;
use glockworks_runtime::{Tasks, sleep, yield_now};

use self::inode_pool::InodePool;
use self::stillness::{Promise, Stillness};
use self::usage::OthersUsage;
use crate::Settings;
use crate::interface::{DueOpen, Error, InodeId, Result};
use crate::setback::{Attempt, Setback};
use crate::signal::Signal;
use crate::volume::charges::Budget;
use crate::volume::shortage::Search;
use crate::volume::space::Space;
use crate::volume::{Owner, Settling, Step, Stop, Storage, Transaction, View, Want};

const LEASE_POLL: Duration = Duration::from_millis(10);

pub(crate) struct Node {
    pub(crate) member: Rc<Member>,
    /// For addresses. Its totals are those of the mount, and the volume may have grown since.
    pub(crate) geometry: Geometry,
    pub(crate) settings: Settings,
    pub(crate) storage: Storage,
    pub(crate) space: Space,
    pub(crate) tasks: Tasks,
    pub(crate) stillness: Stillness,
    pool: InodePool,
    others_usage: RefCell<OthersUsage>,
    /// Those whose damage has just been logged.
    reported_files: RefCell<BTreeSet<InodeId>>,
    pub(crate) opens_being_recorded: RefCell<BTreeMap<InodeId, DueOpen>>,
    lifetime: Lifetime,
    remedies: Weak<dyn Remedies>,
}

pub(crate) type Remedy = LocalBoxFuture<'static, Attempt<()>>;

/// What a transaction can be stopped for that only the layers above can do.
pub(crate) trait Remedies {
    /// For [`Setback::Unsure`].
    fn settle_doubt(self: Rc<Self>, inode: InodeId) -> Remedy;
    /// For [`Want::NewVersion`].
    fn make_new_version(self: Rc<Self>, inode: InodeId) -> Remedy;
    /// For [`Want::Claims`].
    fn recall_claims(self: Rc<Self>, directory: InodeId, slot: Option<u32>) -> Remedy;
    /// For [`Want::Allowance`].
    fn draw_allowance(self: Rc<Self>, budget: Budget, growth: i64, search: Search) -> Remedy;
    /// For a treasurer that has promises of its own in the way.
    fn call_in_promises(self: Rc<Self>, budget: Budget) -> Remedy;
    /// Ends when its holder no longer counts on the promise.
    fn end_stillness(self: Rc<Self>, promise: Promise) -> Remedy;
}

#[derive(Default)]
struct Lifetime {
    ended: Cell<bool>,
    ending: Signal,
    numbers: Cell<u64>,
}

impl Node {
    pub(crate) fn new(
        member: Rc<Member>,
        geometry: Geometry,
        settings: Settings,
        remedies: Weak<dyn Remedies>,
    ) -> Rc<Self> {
        Rc::new(Self {
            geometry: geometry.allowing_growth(),
            settings,
            storage: Storage::new(member.disk(), geometry, &settings),
            space: Space::new(&geometry, member.slot()),
            member,
            tasks: Tasks::default(),
            stillness: Stillness::default(),
            pool: InodePool::new(),
            others_usage: RefCell::default(),
            reported_files: RefCell::default(),
            opens_being_recorded: RefCell::default(),
            lifetime: Lifetime::default(),
            remedies,
        })
    }

    pub(crate) fn remedies(&self) -> Result<Rc<dyn Remedies>> {
        self.remedies.upgrade().ok_or(Error::Fenced)
    }

    /// Stops all work without writing anything more.
    pub(crate) fn end(&self) {
        self.lifetime.ended.set(true);
        self.lifetime.ending.raise();
        self.storage.stop();
        self.tasks.stop();
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.lifetime.ended.get()
    }

    /// Whether this node knows that the volume has the feature, and so that no earlier release uses it.
    pub(crate) fn has_checksums(&self) -> bool {
        self.storage.features.get().has_checksums()
    }

    /// While some node may be of an earlier release, a quota judges a store as it is written back.
    pub(crate) fn promises_room(&self) -> bool {
        self.member.view().level >= LEVEL_OF_0_8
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
        self.call_until(Deadline::current(), attempt).await
    }

    /// As [`Self::call`], with a deadline of its own: for work that loses data if it fails.
    pub(crate) async fn call_patiently<T>(
        self: &Rc<Self>,
        attempt: impl AsyncFn() -> Attempt<T>,
    ) -> Result<T> {
        self.call_until(Deadline::fresh(), attempt).await
    }

    async fn call_until<T>(
        self: &Rc<Self>,
        deadline: Deadline,
        attempt: impl AsyncFn() -> Attempt<T>,
    ) -> Result<T> {
        let attempts = async {
            let mut outcome = attempt().await;
            loop {
                match outcome {
                    Ok(output) => return Ok(output),
                    Err(Setback::Failed(error)) => {
                        if let Error::DamagedData { inode, offset } = error {
                            self.report_damaged_data(inode, offset);
                        }
                        return Err(error);
                    }
                    Err(
                        Setback::Changed | Setback::NotHost | Setback::EndsIn(_) | Setback::Busy,
                    ) => yield_now().await,
                    Err(Setback::Unsure(inode)) => {
                        match self.remedies()?.settle_doubt(inode).await {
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
        let attempts = pin!(attempts);
        let Lifetime { ended, ending, .. } = &self.lifetime;
        tokio::select! {
            biased;
            result = deadline.limit_with(|| self.member.reprieve(), deadline.governs(attempts)) => result?,
            () = ending.until(|| ended.get()) => Err(Error::Fenced),
        }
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

    /// As [`Self::inspect`], unless that would wait or fail.
    pub(crate) fn inspect_at_once<T>(
        &self,
        body: impl FnOnce(&mut Transaction) -> Step<T>,
    ) -> Option<T> {
        let read = |reading: &mut Transaction| {
            reading.has_checksums = self.has_checksums();
            body(reading)
        };
        (!self.storage.must_share_the_thread())
            .then(|| self.storage.attempt(View::Current, &self.space, read).ok())?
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
        let (mut zeroed_pages, mut has_new_version) = (0..0, false);
        let mut has_room_for_sums = true;
        loop {
            self.storage.share_the_thread().await;
            if changes {
                self.storage.admit().await?;
                if let Some(promise) = self.stillness.stir() {
                    self.remedies()?.end_stillness(promise).await?;
                    self.stillness.note_ended(promise);
                    continue;
                }
            }
            let attempt = |change: &mut Transaction| {
                change.zeroed_pages = zeroed_pages.clone();
                change.has_new_version = has_new_version;
                change.starts_sums = has_room_for_sums && self.has_checksums();
                change.has_checksums = self.has_checksums();
                change.stores_are_promised = changes && self.promises_room();
                change.author = Some(self.member.slot());
                body(change)
            };
            let want = match self.storage.attempt(view, &self.space, attempt) {
                Ok(output) => return Ok(output),
                Err(Stop::Setback(setback)) => return Err(setback),
                Err(Stop::Wants(want)) => want,
            };
            match want {
                Want::Block(place) => {
                    fetched.add(place)?;
                    self.load(place).await.or_else(|error| self.space.do_without(place, error))?;
                }
                Want::Edge { inode, block } => self.storage.load_edge(inode, block).await?,
                Want::LastOpen { inode, is_to_change } => {
                    Box::pin(self.storage.read_last_open(inode, is_to_change)).await;
                }
                Want::Commit(inode) => self.storage.commit(Owner::Inode(inode)).await?,
                Want::NewVersion(inode) => {
                    self.remedies()?.make_new_version(inode).await?;
                    has_new_version = true;
                }
                Want::Claims { directory, slot } => {
                    drop(group.take());
                    self.remedies()?.recall_claims(directory, slot).await?;
                }
                Want::Group(number) => {
                    drop(group.take());
                    group = Some(Box::pin(self.take_group(number)).await?);
                }
                Want::Room(room, search) => {
                    drop(group.take());
                    let _searching = self.member.begin_long_job();
                    group = Box::pin(self.find_room(room, search, &mut scraps)).await?;
                }
                Want::Backing(taker, bytes, search) => {
                    drop(group.take());
                    let _searching = self.member.begin_long_job();
                    Box::pin(self.find_backing(taker, bytes, search)).await?;
                }
                Want::Allowance { account, measure, growth, search } => {
                    drop(group.take());
                    let _waiting = self.member.begin_long_job();
                    self.remedies()?.draw_allowance((account, measure), growth, search).await?;
                }
                Want::RoomToSplit { inode, page, search } => {
                    drop(group.take());
                    let _working = self.member.begin_long_job();
                    group = Box::pin(self.split_or_zero(inode, page, search, &mut scraps)).await?;
                }
                Want::RoomForSums(search) => {
                    drop(group.take());
                    let _searching = self.member.begin_long_job();
                    match Box::pin(self.find_room_for_sums(search, &mut scraps)).await {
                        Err(Setback::Failed(Error::NoSpace)) => has_room_for_sums = false,
                        found => group = found?,
                    }
                }
                Want::Zeros { inode, first, end } => {
                    drop(group.take());
                    let _working = self.member.begin_long_job();
                    Box::pin(self.zero_past_the_end(inode, first..end)).await?;
                    zeroed_pages = first..end;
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

    pub(crate) async fn hand_over(&self, owner: Owner) -> Result<()> {
        self.storage.settle(owner, Settling::ForWriters).await?;
        self.storage.evict(owner);
        Ok(())
    }
}

pub(crate) fn lock_of(kind: Kind, inode: InodeId) -> LockId {
    LockId::new(kind, inode.0, 0)
}

/// A request that waits its turn, for as long as its call may.
pub(crate) fn patient(mode: Mode) -> Request {
    Request::new(mode, Wait::Until(Deadline::current().end()))
}
