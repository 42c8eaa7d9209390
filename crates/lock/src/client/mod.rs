//! A node's side of the protocol: its table of cached glocks.

mod allowances;
mod context;
mod excuses;
mod glock;
mod hold;
mod inspect;
mod links;
mod provisional;
mod records;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use glockworks_runtime::Instant;
use hashlink::LinkedHashMap;
use rustc_hash::FxBuildHasher;

use self::context::Context;
use self::excuses::Excuses;
use self::glock::Glock;
pub use self::inspect::{ClientCounters, GlockDump, LocalWaiterDump};
use self::records::Records;
use crate::message::{Report, Session, Value};
use crate::records::RecordResult;
use crate::{
    Incarnation, LockError, LockId, MasterId, Mode, Request, ShardId, Tenure, Ticket, ToClient,
    ToMaster,
};

/// How many busy glocks one event may step over while it looks for one to evict.
const EVICTION_SKIPS: usize = 8;
/// Shedding keeps only so many demotes going. Pulses, renewals and callbacks wait behind them.
const MOST_DEPARTING: usize = 256;

#[derive(Clone, Copy, Debug)]
pub struct ClientSettings {
    /// Beyond this many, the idle locks that were used longest ago are given back. Those that
    /// [cover pages](Client::note_pages) are passed over, while they are at most three quarters of this.
    pub max_cached_locks: usize,
    /// The longest that a lock in use is kept after its first use, against a callback.
    pub max_hold: Duration,
    /// A wait that times out after at least this long makes later ones fail at once, until the
    /// lock moves. A shorter one says more about the caller's patience than about the lock.
    pub stuck_after: Duration,
    /// An exclusive lock that has been idle for this long is shared for the mere asking.
    pub share_after: Duration,
    // This feeds the trace by which an audit checks who held each lock
    // (journal/planting-bugs-for-the-audit.md). It is off because it adds an action to each change
    // of mode, at a cost that was not measured. Turn it on when something reads them, as a member
    // with a trace does.
    /// Whether to emit [`ClientAction::ModeChanged`].
    pub trace_modes: bool,
}

impl Default for ClientSettings {
    fn default() -> Self {
        Self {
            max_cached_locks: 100_000,
            max_hold: Duration::from_millis(200),
            stuck_after: Duration::from_secs(5),
            share_after: Duration::from_secs(1),
            trace_modes: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Acquired {
    /// The caller holds the lock, and must call [`Client::unhold`].
    Held(Mode),
    /// Exactly one `Granted` or `Failed` follows, unless [`Client::cancel`] returns true.
    Waiting(Ticket),
    Failed(LockError),
}

/// What came with a shared grant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Told {
    Value(Value),
    /// Others share the lock, and its master has no value for them.
    Wanted,
}

/// The grant was not taken. But the master's record can no longer be trusted to match the client's,
/// so the incarnation should end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a master granted {lock} in mode {mode}, which it cannot have meant; check its log")]
pub struct ImpossibleGrant {
    pub lock: LockId,
    pub mode: Mode,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ClientAction {
    /// Drop it if that master is not connected. Never resend it.
    Send {
        to: MasterId,
        message: ToMaster,
    },
    /// The waiter holds the lock, and must call [`Client::unhold`], even if it has lost interest.
    Granted {
        ticket: Ticket,
        lock: LockId,
        mode: Mode,
    },
    Failed {
        ticket: Ticket,
        error: LockError,
    },
    /// Write back and drop whatever `to` does not allow, then call [`Client::demoted`]. There are
    /// no local holders, none is admitted meanwhile, and the master hears nothing until then.
    /// Every loss of rights passes through here.
    Demote {
        lock: LockId,
        from: Mode,
        to: Mode,
    },
    /// The lock that [`Client::release`] was called for has been given up.
    Released {
        lock: LockId,
    },
    /// The one outcome of a [`Client::request_record`].
    RecordDone {
        ticket: Ticket,
        result: RecordResult,
    },
    /// Comes before the `Granted` that a rise allows, and before the `Send` that reports a fall.
    ModeChanged {
        lock: LockId,
        from: Mode,
        to: Mode,
        tenure: Tenure,
    },
}

/// All the locks of one incarnation of a node.
///
/// # Driving it
/// - After each call, carry out the actions from [`poll_action`](Self::poll_action), in order.
///   It is fine to call back in while doing so.
/// - Call [`handle_timeout`](Self::handle_timeout) at [`next_timeout`](Self::next_timeout). An
///   early call is harmless, so a timer need only be moved when the answer comes sooner.
/// - Keep a connection to every master in the view, and make a new one if it breaks. Each must
///   deliver a prefix of what was sent on it, in order. Masters announce their own shards, so the
///   client needs neither the shard map nor news of connections.
/// - Leases are the driver's business: let no holder run outside one, and drop the whole client
///   when the incarnation is fenced.
#[derive(Clone)]
pub struct Client {
    /// The least recently used comes first.
    glocks: LinkedHashMap<LockId, Glock, FxBuildHasher>,
    records: Records,
    context: Context,
    excuses: Excuses,
    /// The locks that are yet to be shed: for each master that has asked, or for none.
    to_shed: BTreeMap<Option<MasterId>, VecDeque<LockId>>,
    leaving: bool,
}

impl Client {
    pub fn new(settings: ClientSettings) -> Self {
        Self {
            glocks: LinkedHashMap::default(),
            records: Records::default(),
            context: Context::new(settings),
            excuses: Excuses::default(),
            to_shed: BTreeMap::new(),
            leaving: false,
        }
    }

    pub fn poll_action(&mut self) -> Option<ClientAction> {
        self.context.actions.pop_front()
    }

    pub fn acquire(&mut self, lock: LockId, request: Request, now: Instant) -> Acquired {
        assert_ne!(request.mode, Mode::Unlocked, "there is nothing to acquire");
        self.context.now = now;
        // Unlike most maps' entries, this one also moves the glock to the back.
        let glock = self.glocks.entry(lock).or_insert_with(|| Glock::new(lock));
        let acquired = glock.acquire(request, &mut self.context);
        self.evict_over_budget();
        acquired
    }

    /// Asks for a lock shared, for a caller who may never come, unless it is cached or wanted already.
    ///
    /// To the master this is a try, which may [ask to share](crate::Wait::TryAndAskToShare). But nobody
    /// waits for it, so it has no deadline and no outcome: a grant just leaves the lock cached.
    pub fn prefetch(&mut self, lock: LockId, asks_to_share: bool, now: Instant) {
        if !self.leaving && !self.glocks.contains_key(&lock) {
            self.glocks.insert(lock, Glock::new(lock));
            self.update(lock, now, |glock, context| glock.prefetch(asks_to_share, context));
            self.evict_over_budget();
        }
    }

    /// Whether the answer to a [`Self::prefetch`] is still to come.
    pub fn is_prefetching(&self, lock: LockId) -> bool {
        self.glocks.get(&lock).is_some_and(Glock::is_prefetching)
    }

    /// For a reader that will have finished before any other event. Returns the cached mode, if that is
    /// shared or exclusive and nobody is in the way. It causes no action.
    pub fn visit(&mut self, lock: LockId, now: Instant) -> Option<Mode> {
        self.context.now = now;
        self.glocks.to_back(&lock)?.visit(&mut self.context)
    }

    /// Says whether losing a cached lock would empty a cache of pages. That costs far more than the
    /// lock, so such locks are evicted last. It holds until the lock has left.
    pub fn note_pages(&mut self, lock: LockId, has_pages: bool) {
        if let Some(glock) = self.glocks.get_mut(&lock) {
            glock.note_pages(has_pages, &mut self.context);
        }
    }

    /// Withdraws a waiter. False means too late: its outcome is among the actions already.
    pub fn cancel(&mut self, lock: LockId, ticket: Ticket, now: Instant) -> bool {
        self.update(lock, now, |glock, context| glock.cancel(ticket, context)).unwrap_or(false)
    }

    /// A local holder leaves. The lock stays cached.
    pub fn unhold(&mut self, lock: LockId, now: Instant) {
        self.update(lock, now, Glock::unhold).expect("a holder left a lock that nobody held");
        self.evict_over_budget();
    }

    /// For a holder. The lock stays on this node, and open to all its callers, until
    /// [`Self::unkeep`]. That must come soon, since the masters blame a node that is slow to demote.
    pub fn keep(&mut self, lock: LockId, now: Instant) {
        self.update(lock, now, Glock::keep).expect("only a holder can keep a lock");
    }

    pub fn unkeep(&mut self, lock: LockId, now: Instant) {
        self.update(lock, now, Glock::unkeep).expect("a keeper left a lock that nobody kept");
        self.evict_over_budget();
    }

    /// The work that [`ClientAction::Demote`] asked for is done.
    pub fn demoted(&mut self, lock: LockId, now: Instant) {
        self.update(lock, now, Glock::demoted).expect("no demote was asked for");
        self.go_on_shedding(now);
    }

    /// Gives up a cached lock as if it had been called back, and also what an unanswered request
    /// brings. Returns true if there was neither. Otherwise one [`ClientAction::Released`] answers all
    /// the calls made until then.
    pub fn release(&mut self, lock: LockId, now: Instant) -> bool {
        self.update(lock, now, Glock::release).unwrap_or(true)
    }

    /// From now on, gives back every lock as soon as it is idle. See [`is_empty`](Self::is_empty).
    pub fn release_all(&mut self, now: Instant) {
        self.leaving = true;
        self.shed(usize::MAX, now);
    }

    /// For a node that is leaving. A grant that comes after all is ignored, and ends with the membership.
    pub fn forget_requests_to(&mut self, is_lost: impl Fn(MasterId) -> bool) {
        assert!(self.leaving, "the master could hold a lock for this node for good");
        let links = &self.context.links;
        self.glocks.retain(|lock, glock| {
            !(glock.is_unwanted() && links.master(lock.shard()).is_none_or(&is_lost))
        });
    }

    /// Gives back up to `count` idle locks: first those without pages, and the least recently used.
    pub fn shed(&mut self, count: usize, now: Instant) {
        self.shed_where(count, None, now);
    }

    pub fn handle(
        &mut self,
        from: MasterId,
        message: ToClient,
        now: Instant,
    ) -> Result<(), ImpossibleGrant> {
        self.context.now = now;
        match message {
            ToClient::Invite { sessions } => self.accept_invitation(from, &sessions, now),
            ToClient::Glock { session, lock, message } => {
                if self.context.links.is_current(lock.shard(), session) {
                    // Without a glock, the message crossed our release, which answers it.
                    self.update(lock, now, |glock, context| glock.handle(message, context));
                } else {
                    self.context.counters.stale_messages += 1;
                }
            }
            ToClient::Record { session, shard, id, answer } => {
                if self.context.links.is_current(shard, session) {
                    self.records.handle(id, answer, &mut self.context);
                } else {
                    self.context.counters.stale_messages += 1;
                }
            }
            ToClient::Value { session, lock, value, is_popular } => {
                if self.context.links.is_current(lock.shard(), session)
                    && self.cached_mode(lock) == Mode::Shared
                {
                    self.context.values.insert(lock, value.map_or(Told::Wanted, Told::Value));
                    self.context.popular.extend(is_popular.then_some(lock));
                }
            }
            ToClient::Watchers { session, lock, members } => {
                if self.context.links.is_current(lock.shard(), session) {
                    self.update(lock, now, |glock, _| glock.watchers = members);
                }
            }
            ToClient::Shed { count } => {
                // The master asks again and again while our demotes run. Those count already.
                let count = usize::try_from(count).unwrap_or(usize::MAX);
                self.shed_where(count.saturating_sub(self.context.departing), Some(from), now);
            }
        }
        self.plan_excuses(now);
        self.context.impossible_grant.take().map_or(Ok(()), Err)
    }

    /// No wait for a glock runs out before `until`, whatever its request says.
    pub fn reprieve_waits(&mut self, until: Instant) {
        self.context.reprieve = until;
    }

    pub fn reprieve(&self) -> Instant {
        self.context.reprieve
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let alarm = self.context.alarms.first().map(|&(due, _)| due);
        [alarm, self.excuses.due, self.records.next_timeout()].into_iter().flatten().min()
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        while let Some(&(due, lock)) = self.context.alarms.first()
            && due <= now
        {
            self.update(lock, now, Glock::ring).expect("a glock with an alarm is never dropped");
        }
        self.records.handle_timeout(now, &mut self.context);
        self.send_excuses_if_due(now);
    }

    /// During a demote, still the mode from before it.
    pub fn cached_mode(&self, lock: LockId) -> Mode {
        self.glocks.get(&lock).map_or(Mode::Unlocked, Glock::mode)
    }

    /// What the master said of the lock's value, if it has been held shared ever since. Only once.
    pub fn take_value(&mut self, lock: LockId) -> Option<Told> {
        self.context.values.remove(&lock)
    }

    /// What [`Self::take_value`] would return.
    pub fn peek_value(&self, lock: LockId) -> Option<&Told> {
        self.context.values.get(&lock)
    }

    /// Whether several others shared the lock when it was granted, and it has been shared ever since.
    pub fn is_popular(&self, lock: LockId) -> bool {
        self.context.popular.contains(&lock)
    }

    /// The caller holds the lock shared, or has just written back all for a demote to that mode.
    pub fn offer_value(&mut self, lock: LockId, value: Value) {
        if self.glocks.get(&lock).is_some_and(Glock::may_offer_value) {
            self.context.send(lock.shard(), |session| ToMaster::Value { session, lock, value });
        }
    }

    pub fn tenure(&self, lock: LockId) -> Option<Tenure> {
        Some(self.glocks.get(&lock)?.held()?.tenure)
    }

    /// The inode's host when its lock was granted deferred, if it had one. It may have changed since.
    pub fn first_host(&self, lock: LockId) -> Option<(Incarnation, Tenure)> {
        self.glocks.get(&lock)?.first_host()
    }

    /// For an inode's exclusive lock, or its host lock: the other nodes that may have been watching
    /// the file's size when that was granted.
    pub fn watchers(&self, lock: LockId) -> &[Incarnation] {
        self.glocks.get(&lock).map_or(&[], |glock| &glock.watchers)
    }

    /// Whether another node is waiting for this one to give up the lock, or some of it.
    pub fn is_called_back(&self, lock: LockId) -> bool {
        self.context.called_back.contains_key(&lock)
    }

    /// When the oldest callback came that is not yet answered.
    pub fn oldest_callback(&self) -> Option<Instant> {
        self.context.called_back.values().copied().min()
    }

    /// Whether no glock is cached or wanted.
    pub fn is_empty(&self) -> bool {
        self.glocks.is_empty()
    }

    fn update<T>(
        &mut self,
        lock: LockId,
        now: Instant,
        event: impl FnOnce(&mut Glock, &mut Context) -> T,
    ) -> Option<T> {
        self.context.now = now;
        let glock = self.glocks.get_mut(&lock)?;
        let result = event(glock, &mut self.context);
        if self.leaving && glock.is_idle() {
            glock.evict(&mut self.context);
        }
        if glock.is_blank() {
            self.glocks.remove(&lock);
        }
        Some(result)
    }

    fn evict_over_budget(&mut self) {
        let (most, mut skipped) = (self.context.settings.max_cached_locks, 0);
        while self.glocks.len() - self.context.departing > most
            && skipped < EVICTION_SKIPS
            && let Some((&lock, glock)) = self.glocks.front()
        {
            let idle = glock.is_idle() && lock.kind.is_evictable();
            // The last quarter is for everything else, so each eviction passes three on average.
            let is_spared = glock.has_pages() && self.context.with_pages <= most / 4 * 3;
            self.glocks.to_back(&lock);
            if is_spared {
                continue;
            }
            if idle {
                self.update(lock, self.context.now, Glock::evict);
            } else {
                skipped += 1;
            }
        }
    }

    fn shed_where(&mut self, count: usize, master: Option<MasterId>, now: Instant) {
        let links = &self.context.links;
        let those = |has_pages| self.glocks.iter().filter(move |it| it.1.has_pages() == has_pages);
        let victims = (those(false).chain(those(true)))
            .filter(|(lock, glock)| glock.is_idle() && (self.leaving || lock.kind.is_evictable()))
            .map(|(&lock, _)| lock)
            .filter(|lock| master.is_none() || links.master(lock.shard()) == master)
            .take(count)
            .collect();
        self.to_shed.insert(master, victims);
        self.go_on_shedding(now);
    }

    fn go_on_shedding(&mut self, now: Instant) {
        while self.context.departing < MOST_DEPARTING
            && let Some(mut victims) = self.to_shed.first_entry()
        {
            match victims.get_mut().pop_front() {
                Some(lock) if self.glocks.get(&lock).is_some_and(Glock::is_idle) => {
                    self.update(lock, now, Glock::evict);
                }
                Some(_) => {}
                None => drop(victims.remove()),
            }
        }
    }

    /// Reports granted modes first, and only then asks again for what was in flight. Rebuilding
    /// conversions as they stood could rebuild a deadlock.
    fn accept_invitation(&mut self, from: MasterId, offer: &[(ShardId, Session)], now: Instant) {
        let mut reports = self.context.links.accept(from, offer);
        let mut unsettled = Vec::new();
        for (&lock, glock) in &self.glocks {
            if let Some(report) = reports.get_mut(&lock.shard()) {
                report.glocks.extend(glock.held());
                if glock.depends_on_session() {
                    unsettled.push(lock);
                }
            }
        }
        for held in self.held_records() {
            if let Some(report) = reports.get_mut(&held.target.shard()) {
                report.records.push(held);
            }
        }
        let shards = reports.keys().copied().collect();
        for (shard, report) in reports {
            self.send_report(shard, report);
        }
        for lock in unsettled {
            self.update(lock, now, Glock::start_session);
        }
        self.records.start_sessions(&shards, &mut self.context);
    }

    fn send_report(&mut self, shard: ShardId, mut report: Report) {
        self.context.counters.reports += 1;
        loop {
            let batch = Box::new(report.take_batch());
            let last = report.is_empty();
            self.context.send(shard, |session| ToMaster::Report { session, shard, batch, last });
            if last {
                return;
            }
        }
    }
}
