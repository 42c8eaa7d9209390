//! The state of one incarnation, and the two loops that every call runs in.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::Member;
use glockworks_format::Geometry;
use glockworks_runtime::{Tasks, sleep, yield_now};

use crate::Settings;
use crate::calls::durability::Refusals;
use crate::calls::names::LatestTurn;
use crate::coherence::{InodeTable, Lingering, LostDirectories, Recalls, RecentPages};
use crate::hot::{Claims, HostClocks};
use crate::interface::{Error, Result, UpperCache};
use crate::peers::directories::Listeners;
use crate::setback::{Attempt, Setback};
use crate::signal::Signal;
use crate::volume::space::Space;
use crate::volume::{Owner, Step, Stop, Storage, Transaction, View, Want};
use glockworks_cluster::Deadline;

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
    pub(crate) claims: Claims,
    pub(crate) host_clocks: HostClocks,
    pub(crate) latest_turn: LatestTurn,
    pub(crate) lost_directories: LostDirectories,
    pub(crate) lingering: Lingering,
    pub(crate) listeners: Listeners,
    pub(crate) recalls: Recalls,
    pub(crate) recent_pages: RecentPages,
    pub(crate) refusals: Refusals,
    pub(crate) tasks: Tasks,
    pub(crate) lifetime: Lifetime,
}

#[derive(Default)]
pub(crate) struct Lifetime {
    ended: Cell<bool>,
    ending: Signal,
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

    pub(crate) fn has_ended(&self) -> bool {
        self.lifetime.ended.get()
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
                    Err(Setback::Failed(error)) => return Err(error),
                    Err(
                        Setback::Changed | Setback::NotHost | Setback::EndsIn(_) | Setback::Busy,
                    ) => yield_now().await,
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
        let attempts = pin!(attempts);
        let Lifetime { ended, ending, .. } = &self.lifetime;
        tokio::select! {
            biased;
            result = deadline.limit(deadline.governs(attempts)) => result?,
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
        loop {
            self.storage.share_the_thread().await;
            if changes {
                self.storage.admit().await?;
            }
            let attempt = |change: &mut Transaction| {
                change.zeroed_pages = zeroed_pages.clone();
                change.has_new_version = has_new_version;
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
                Want::Commit(inode) => self.storage.commit(Owner::Inode(inode)).await?,
                Want::NewVersion(inode) => {
                    Box::pin(self.save_new_version(inode)).await?;
                    has_new_version = true;
                }
                Want::Claims { directory, slot } => {
                    drop(group.take());
                    self.meet_claims(directory, slot).await?;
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
                Want::Backing(bytes, search) => {
                    drop(group.take());
                    let _searching = self.member.begin_long_job();
                    Box::pin(self.find_backing(bytes, search)).await?;
                }
                Want::RoomToSplit { inode, page, search } => {
                    drop(group.take());
                    let _working = self.member.begin_long_job();
                    group = Box::pin(self.split_or_zero(inode, page, search, &mut scraps)).await?;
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
}
