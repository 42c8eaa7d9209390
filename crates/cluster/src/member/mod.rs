//! One life of a node or lock client.
//!
//! [`Member`] is the handle that its owner holds. Behind it are parts, each of which uses only
//! those beneath. Their tasks all stop together when the incarnation ends.
//!
//! | From the top | Files |
//! |---|---|
//! | `Core` | `masters` (connections), `join` |
//! | `Fencer` | `duties`, `turns`, `notices`, `power` and `proof`: fencing others |
//! | `Standing` | `health` (grading the links), `lease`, `bridge`, `anchor` (the ledger), `notaries` (syncs), `holding` |
//! | `Locking` | `locks`, `records`, `inspect` |
//! | `Calling` | `calls`, `peers` |
//! | `Life` | `life`, `flushes`, `reach`, `holders` |

mod anchor;
mod bridge;
mod calls;
mod disk_links;
mod doubted;
mod duties;
mod flushes;
mod health;
mod hindsight;
mod holders;
mod holding;
mod inspect;
mod join;
mod lease;
mod life;
mod locks;
mod masters;
mod notaries;
mod notices;
mod peers;
mod power;
mod proof;
mod reach;
mod records;
mod standing;
mod turns;

use std::error::Error;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use glockworks_disk::{Disk, DiskError};
use glockworks_lock::{
    ClientCounters, Incarnation, LockError, LockId, Mode, Request, Tenure, Told,
};
use glockworks_runtime::Instant;

use self::anchor::Anchor;
pub use self::calls::{CallError, CallHandler, LateHost};
use self::calls::{Calling, Calls};
use self::doubted::DoubtedDisk;
use self::duties::{Duties, Fencer};
use self::flushes::Flushes;
use self::health::Health;
pub use self::hindsight::Hindsight;
use self::inspect::Register;
pub use self::join::{Environment, JoinError, MemberSettings, OpenDisk};
use self::lease::Lease;
use self::life::Life;
pub use self::locks::{Holder, Keeper, LongJob};
use self::locks::{Locking, Locks};
use self::masters::Masters;
pub use self::notaries::Committers;
use self::notaries::Notaries;
use self::notices::Notices;
pub use self::proof::{Former, Neighbours};
use self::reach::Reach;
pub use self::records::{RecordCall, RecordLocks};
use self::standing::Standing;
use crate::observer::Observer;
use crate::protocol::Wish;
use crate::view::Update;
use crate::{Cause, MemberState, View};

pub trait Demoter {
    /// Called for every loss of rights, after local holders have left and before the master is
    /// told. It is never called from inside another call to the member. `None` means that there is
    /// nothing to do. The future may make calls, and take other locks if their kind
    /// [may hold up a demote](crate::Kind::may_hold_up_a_demote). If it fails, the member gives up
    /// and is fenced.
    fn demote(
        &self,
        lock: LockId,
        from: Mode,
        to: Mode,
    ) -> Option<LocalBoxFuture<'static, Result<(), DemoteFailed>>>;

    /// For how long work that demotes depend on has stood still, while waiting neither for another
    /// member nor for the disk.
    fn stalled_for(&self) -> Duration {
        Duration::ZERO
    }
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct DemoteFailed(pub String);

pub trait Recovery {
    /// Replays the journal of a fenced member. It may be cut short, and run again elsewhere.
    fn replay(
        &self,
        disk: Rc<dyn Disk>,
        slot: u32,
    ) -> LocalBoxFuture<'static, Result<(), Box<dyn Error>>>;

    /// The slots whose journals say that they have a writer, whatever the ledger says.
    fn journals_in_use(
        &self,
        _disk: Rc<dyn Disk>,
    ) -> LocalBoxFuture<'static, Result<Vec<u32>, Box<dyn Error>>> {
        Box::pin(std::future::ready(Ok(Vec::new())))
    }

    /// Whether the disk shows that `inode` is no regular file, so that no kernel has pages of it.
    fn is_pageless(&self, _disk: Rc<dyn Disk>, _inode: u64) -> LocalBoxFuture<'static, bool> {
        Box::pin(std::future::ready(false))
    }
}

/// For how long a member has waited in vain for each of the things that all its work depends on.
#[derive(Clone, Copy, Debug, Default)]
pub struct Silences {
    /// Of the shard that has gone longest without a master that answers.
    pub master: Duration,
    /// Of the oldest request that the disk has not answered.
    pub disk: Duration,
    /// The mount is hard, and its disk is away. No call may run out of time meanwhile.
    pub is_disk_awaited: bool,
}

/// Dropping it without [`leave`](Self::leave) is a crash: the others fence it and replay its slot.
pub struct Member {
    core: Rc<Core>,
    slot: u32,
}

impl Member {
    pub fn incarnation(&self) -> Incarnation {
        self.core.life.incarnation
    }

    pub fn slot(&self) -> u32 {
        self.slot
    }

    pub fn observer(&self) -> &Observer {
        &self.core.life.environment.observer
    }

    /// No other machine could reach such an address.
    pub fn is_farm_on_one_machine(&self) -> bool {
        self.core.life.candidate.address.ip().is_loopback()
    }

    pub fn disk(&self) -> Rc<dyn Disk> {
        let (core, disk) = (&self.core, Rc::clone(&self.core.life.owners_disk));
        let Some(hindsight) = core.life.environment.hindsight.clone() else { return disk };
        let (era, slots) = (core.life.view.borrow().era, core.life.candidate.volume_slots);
        Rc::new(DoubtedDisk { disk, hindsight, era, slots })
    }

    /// The last step of a sync. Afterwards no copy of the block store that lacks the commits so far
    /// can be taken for the disk. It waits for as long as the masters are away.
    pub async fn confirm_commits(&self, by: Committers) -> Result<(), DiskError> {
        self.core.life.confirm_commits(by).await
    }

    /// Whether [`Self::confirm_commits`] must do without most masters, and so may wait for long.
    pub fn lacks_notaries(&self) -> bool {
        self.core.life.lacks_notaries()
    }

    /// For how long it may still answer from its caches. Zero is a pause, not an end.
    pub fn lease_left(&self) -> Duration {
        self.core.life.lease.left()
    }

    /// Resolves when the lease may next have become longer.
    pub async fn lease_extended(&self) {
        self.core.life.lease.extended.notified().await;
    }

    /// Whether no renewal has counted for a whole lease. The masters may be bridging that.
    pub fn is_without_disk(&self) -> bool {
        self.core.life.lease.is_without_disk()
    }

    pub fn silences(&self) -> Silences {
        let master = self.core.life.masters.longest_silence(&self.view());
        let (disk, is_disk_awaited) =
            (self.core.life.disk_silent_for(), self.core.life.is_awaiting_disk());
        Silences { master, disk, is_disk_awaited }
    }

    pub fn is_hard(&self) -> bool {
        self.core.life.timing.is_hard
    }

    /// No work runs out of time before this. On a hard mount, it all has its time afresh once the disk is back.
    pub fn reprieve(&self) -> Instant {
        self.core.locking.reprieve()
    }

    /// Resolves when this incarnation is over, for whatever reason.
    pub async fn fenced(&self) {
        self.core.life.until(|| self.core.life.is_over()).await;
    }

    /// Resolves when a member that has been marked dead loses locks, at either stage of its fencing.
    pub async fn next_recovery(&self) {
        let mut dead = Vec::new();
        let has_one_lost_locks = || {
            let view = self.view();
            let now = Vec::from_iter(view.dead().map(|(id, _)| (id, view.is_replayed(id))));
            std::mem::replace(&mut dead, now).iter().any(|before| !dead.contains(before))
        };
        self.core.life.until(has_one_lost_locks).await;
    }

    pub async fn await_level(&self, level: u16) {
        self.core.life.until(|| self.view().level >= level).await;
    }

    /// Whether `member` has left, or has no lease and an empty journal. Its daemon then answers nothing.
    pub fn is_replayed(&self, member: Incarnation) -> bool {
        self.core.calling.is_gone(member) || self.core.life.view.borrow().is_replayed(member)
    }

    pub async fn outwait_replay(&self, member: Incarnation) {
        self.core.life.until(|| self.is_replayed(member)).await;
    }

    /// Resolves when `member` has left, or its fencing is over. Until then its kernel may show the pages
    /// and the sizes of files, and the paths of working directories.
    pub async fn outwait_removal(&self, member: Incarnation) {
        self.core.life.until(|| self.core.calling.is_gone(member)).await;
    }

    /// Resolves when [`Environment::has_unreachable_cache`] is false.
    pub async fn outwait_unreachable_cache(&self) {
        self.core.life.outwait_unreachable_cache().await;
    }

    pub fn end_reason(&self) -> Option<String> {
        self.core.life.end_reason.borrow().clone()
    }

    pub fn was_fenced_for_keeping_a_lock(&self) -> bool {
        let view = self.view();
        let state = view.members.get(&self.incarnation()).map(|entry| &entry.state);
        matches!(state, Some(MemberState::Dead { cause: Cause::IgnoredCallback(_), .. }))
    }

    /// Ends this incarnation at once. It keeps its locks until it has been fenced and replayed.
    pub fn give_up(&self, reason: &str) {
        self.core.standing.give_up(reason);
    }

    /// Gives back every lock, the slot and the key, so that nobody waits for a lease or a replay.
    /// The journal must be empty and every holder dropped. If that takes too long, it gives up.
    pub async fn leave(&self) {
        self.core.leave(self.slot).await;
    }

    pub fn view(&self) -> Rc<View> {
        self.core.life.view()
    }

    /// False once `who` has left or is marked dead. It is true for anyone that a master or a caller has
    /// named and that is still alive, since views travel ahead of such messages.
    pub fn is_member(&self, who: Incarnation) -> bool {
        self.core.calling.is_member(who)
    }

    /// Whether this member should take over what `host` hosts. See [`View::is_lagging`].
    pub fn should_relieve(&self, host: Incarnation) -> bool {
        let view = self.core.life.view.borrow();
        view.is_lagging(host) && !view.is_lagging(self.incarnation())
    }

    /// By live members, or by dead ones that are not yet removed.
    pub fn slots_in_use(&self) -> Vec<u32> {
        self.core.life.view.borrow().members.values().filter_map(|entry| entry.slot).collect()
    }

    pub fn set_demoter(&self, demoter: Rc<dyn Demoter>) {
        if !self.core.life.is_over() {
            self.core.locking.locks.demoter.replace(Some(demoter));
        }
    }

    /// The request is queued when this is called, and cancelled if the future is dropped. It
    /// succeeds only within a lease.
    pub fn acquire(
        &self,
        lock: LockId,
        request: Request,
    ) -> impl Future<Output = Result<Holder, LockError>> + use<> {
        self.core.locking.acquire(lock, request)
    }

    /// See [`glockworks_lock::Client::prefetch`]. Resolves once the masters have answered.
    pub async fn prefetch(&self, locks: impl Iterator<Item = LockId> + Clone, asks_to_share: bool) {
        self.core.locking.prefetch(locks, asks_to_share).await;
    }

    /// In place of a shared [`Holder`], for work that ends before the next `await`. `None` if that would have had to wait.
    pub fn visit(&self, lock: LockId) -> Option<Mode> {
        let life = &self.core.life;
        if life.is_over() || life.lease.left().is_zero() {
            return None;
        }
        self.core.locking.locks.client.borrow_mut().visit(lock, glockworks_runtime::now())
    }

    pub fn cached_mode(&self, lock: LockId) -> Mode {
        if self.core.life.is_over() {
            return Mode::Unlocked;
        }
        self.core.locking.locks.client.borrow().cached_mode(lock)
    }

    /// Whether another node is waiting for the lock.
    pub fn is_called_back(&self, lock: LockId) -> bool {
        self.core.locking.locks.client.borrow().is_called_back(lock)
    }

    /// Since when another node has been waiting for some lock.
    pub fn oldest_callback(&self) -> Option<Instant> {
        self.core.locking.locks.client.borrow().oldest_callback()
    }

    /// Says that the work which keeps a called-back lock here has taken a step, so that a slow
    /// demote is not taken for a hung one. Only a `step` that is new since the callback counts.
    pub fn note_progress(&self, lock: LockId, step: u64) {
        self.core.locking.locks.client.borrow_mut().note_progress(lock, step);
    }

    /// Marks work that may keep any lock for long, and that waits only for the disk and for locks.
    pub fn begin_long_job(&self) -> LongJob {
        self.core.locking.begin_long_job()
    }

    pub fn tenure(&self, lock: LockId) -> Option<Tenure> {
        self.core.locking.locks.client.borrow().tenure(lock).filter(|_| !self.core.life.is_over())
    }

    /// Every member that has had one of these locks since before this was called, and perhaps others.
    /// They must belong to one object. `None` if their master cannot say so promptly.
    pub async fn holders_of(&self, locks: [LockId; 3]) -> Option<Vec<Incarnation>> {
        self.core.life.holders_of(locks).await
    }

    /// See [`glockworks_lock::Client::first_host`].
    pub fn first_host(&self, lock: LockId) -> Option<(Incarnation, Tenure)> {
        self.core.locking.locks.client.borrow().first_host(lock)
    }

    /// See [`glockworks_lock::Client::watchers`].
    pub fn watchers(&self, lock: LockId) -> Vec<Incarnation> {
        self.core.locking.locks.client.borrow().watchers(lock).to_vec()
    }

    /// See [`glockworks_lock::Client::note_pages`].
    pub fn note_pages(&self, lock: LockId, has_pages: bool) {
        self.core.locking.locks.client.borrow_mut().note_pages(lock, has_pages);
    }

    /// See [`glockworks_lock::Client::take_value`].
    pub fn take_value(&self, lock: LockId) -> Option<Told> {
        self.core.locking.locks.client.borrow_mut().take_value(lock)
    }

    /// See [`glockworks_lock::Client::peek_value`].
    pub fn peek_value(&self, lock: LockId) -> Option<Told> {
        self.core.locking.locks.client.borrow().peek_value(lock).cloned()
    }

    /// See [`glockworks_lock::Client::is_popular`].
    pub fn is_popular(&self, lock: LockId) -> bool {
        self.core.locking.locks.client.borrow().is_popular(lock)
    }

    /// See [`glockworks_lock::Client::offer_value`].
    pub fn offer_value(&self, lock: LockId, value: Bytes) {
        self.core.locking.drive(|client, _| client.offer_value(lock, value));
    }

    /// Gives up a cached lock as if it had been called back. It starts when this is called.
    pub fn release(&self, lock: LockId) -> impl Future<Output = ()> + use<> {
        self.core.locking.release(lock)
    }

    /// Runs `request` through `peer`'s handler, at most once. It is sent when this is called. The
    /// peer first learns of every departure that this member knows of.
    pub fn call(
        &self,
        peer: Incarnation,
        request: Bytes,
    ) -> impl Future<Output = Result<Bytes, CallError>> + use<> {
        self.core.calling.call(peer, None, request)
    }

    /// As [`Self::call`], for work on one inode. Waiting for it excuses no demote of another.
    pub fn call_about(
        &self,
        inode: u64,
        peer: Incarnation,
        request: Bytes,
    ) -> impl Future<Output = Result<Bytes, CallError>> + use<> {
        self.core.calling.call(peer, Some(inode), request)
    }

    /// Repeats a call, about an inode or none, until it is answered or either member is out. So `peer`
    /// may run it several times, and no error of a route is returned.
    pub fn call_until_gone(
        &self,
        inode: Option<u64>,
        peer: Incarnation,
        request: Bytes,
    ) -> impl Future<Output = Result<Bytes, CallError>> + use<> {
        self.core.calling.call_until_gone(peer, inode, request)
    }

    /// For a caller who has had no answer from [`Self::call_about`], and must still wait for that host.
    pub fn note_late_host(&self, inode: u64, host: Incarnation) -> LateHost {
        self.core.calling.calls.note_late_host(inode, host)
    }

    /// Asks for a connection, and returns whether calls take one now. Bulk must not go through a master.
    pub fn keep_connected(&self, peer: Incarnation) -> bool {
        if self.core.life.is_over() || !self.is_member(peer) {
            return false;
        }
        let mut peers = self.core.calling.calls.peers.borrow_mut();
        peers
            .entry(peer)
            .or_insert_with(|| self.core.calling.meet(peer, None))
            .connect(&self.core.calling, peer)
    }

    /// A short call that gets no answer. It may be lost, or overtaken by later ones.
    pub fn notify(&self, peer: Incarnation, request: Bytes) {
        self.core.calling.notify(peer, request);
    }

    /// As [`Self::notify`], for news that can wait. It shares a packet, and so a wake of its peer,
    /// with the next answer to that peer, if there is one within `patience`.
    pub fn notify_in_passing(&self, peers: Vec<Incarnation>, request: &Bytes, patience: Duration) {
        self.core.calling.notify_in_passing(peers, request, patience);
    }

    /// For a member that mounts nothing. Announcements go to every member, and wait for its answer.
    pub fn answer_calls_with_nothing(&self) {
        self.serve(Rc::new(|_, _| Box::pin(async { Bytes::new() })));
    }

    /// The handler is called only for live members, in each one's order. Its futures run
    /// concurrently. Calls that come before this wait for it. Returns the one that it replaces.
    pub fn serve(&self, handler: CallHandler) -> Option<CallHandler> {
        if self.core.life.is_over() {
            return None;
        }
        let replaced = self.core.calling.calls.handler.replace(Some(handler));
        self.core.life.announce();
        self.core.life.tasks.spawn(Rc::clone(&self.core.calling).greet_older_members());
        replaced
    }

    pub fn counters(&self) -> ClientCounters {
        self.core.locking.locks.client.borrow().counters()
    }

    /// Every lock that it has in some mode, for checking against the masters.
    pub fn held(&self) -> Vec<glockworks_lock::message::Held> {
        self.core.locking.locks.client.borrow().held().collect()
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.core.standing.end("its owner dropped it");
    }
}

/// Takes in what masters and strangers send, and hands that to the other parts.
struct Core {
    life: Rc<Life>,
    calling: Rc<Calling>,
    locking: Rc<Locking>,
    standing: Rc<Standing>,
    fencer: Rc<Fencer>,
}

impl Core {
    fn learn(self: &Rc<Self>, update: Update) {
        let news = self.life.view.borrow().news_in(update);
        match news {
            Ok(Some(news)) => self.adopt(news),
            Ok(None) => {}
            Err(_) => {
                self.standing.give_up("it has lost track of the view, or the view store went back")
            }
        }
    }

    fn adopt(self: &Rc<Self>, news: Update) {
        let (was_member, roster_epoch) = {
            let view = &mut *self.life.view.borrow_mut();
            let before = (view.members.contains_key(&self.life.incarnation), view.roster_epoch);
            Rc::make_mut(view).take_in(news);
            before
        };
        let view = self.life.view();
        self.life.is_anyone_dead.set(view.dead().next().is_some());
        self.life.is_elder.set(view.elder() == Some(self.life.incarnation));
        let leaving = matches!(self.life.masters.wish.get(), Wish::Leave { .. });
        match view.members.get(&self.life.incarnation).map(|entry| &entry.state) {
            _ if leaving => {}
            Some(MemberState::Dead { cause, .. }) => {
                self.standing.end(&format!("it was marked dead, because {cause}"));
                // The masters may know more about its links than they have been able to tell it.
                let is_for_its_path = matches!(cause, Cause::SlowLink | Cause::StalledFlushes);
                return self
                    .life
                    .environment
                    .had_troubled_links
                    .update(|had| had || is_for_its_path);
            }
            None if was_member => {
                return self.standing.end("it was fenced while it was out of touch");
            }
            Some(MemberState::Live) | None => {}
        }
        self.follow_masters(&view);
        if view.roster_epoch != roster_epoch {
            self.calling.drop_departed_peers(&view);
            self.fencer.notices.forget_departed(&view);
        }
        self.fencer.note_power_cut(&view);
        self.fencer.take_up_duties(&view);
        self.life.announce();
    }
}
