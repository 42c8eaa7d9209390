//! A master's side of the protocol: its shards, and its dealings with the members.

mod accounts;
mod blame;
mod heat;
mod holders;
mod holdings;
mod inspect;
mod peers;
mod queue;
mod records;
mod shard;
mod table;
mod values;
mod waiters;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use glockworks_runtime::Instant;

use self::accounts::Accounts;
pub use self::blame::Fault;
pub use self::inspect::{
    CallbackDump, LockDump, MasterCounters, RecordClaim, RecordDump, ShardDump, WaiterDump,
};
use self::shard::Shard;
use crate::message::Session;
use crate::{Epoch, Incarnation, Kind, LockId, Mode, ShardId, ToClient, ToMaster};

/// Patience is counted in ticks and not read from the clock. A master that was paused has had no
/// ticks, so it does not wake up and blame everyone whose answers it has yet to read.
const TICK: Duration = Duration::from_millis(500);

/// What to do about a lock that writers keep taking from each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum HotPolicy {
    /// Grant `Deferred` to all who accept it, so that the lock stops moving.
    #[default]
    Defer,
    // `bounce` is faster when few nodes share a file: 2 nodes made 5,410 appends a second with it,
    // and 884 with `defer`. It is off because it does not grow with the farm: 96 nodes did 161
    // render tasks a second with it, and 797 with `defer`. Those are single runs on a busy machine
    // (journal/bounce-against-defer.md), from before `bounce` too deferred a lock with a long line
    // (journal/bugs/bounce-gives-eio.md). Turn it on for a farm of up to about 8 nodes that mostly
    // append to shared files, or for a test that needs locks to move.
    /// Keep handing it round, until a round takes so long that calls would fail.
    Bounce,
}

#[derive(Clone, Copy, Debug)]
pub struct MasterSettings {
    pub policy: HotPolicy,
    /// Beyond this many (lock, holder) pairs, members are asked to shed. Each takes under 300
    /// bytes. Requests are still served, since a release may depend on one. Record locks count too,
    /// and are refused before they have taken two thirds.
    pub max_locks: usize,
    /// How long a member may leave a callback or an invitation unanswered and unexplained. With
    /// a tick, a lease and a replay after it, this must fit in the 10 s that one failure may cost.
    pub patience: Duration,
    /// How long after a callback other locks, peers and recoveries still count as excuses.
    pub excuse_limit: Duration,
    /// The same for a disk that is slow to answer. It is longer because that slows everyone alike.
    pub disk_excuse_limit: Duration,
}

impl Default for MasterSettings {
    fn default() -> Self {
        Self {
            policy: HotPolicy::Defer,
            max_locks: 5_000_000,
            patience: Duration::from_secs(5),
            excuse_limit: Duration::from_secs(60),
            disk_excuse_limit: Duration::from_secs(600),
        }
    }
}

/// What a master needs from one revision of the cluster's view.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MasterView {
    pub live: Vec<Incarnation>,
    /// Marked dead, but not yet both fenced and replayed. Their locks are kept, and no shard can
    /// finish a rebuild that lacks their reports. An incarnation in neither list holds nothing.
    pub dead: Vec<Incarnation>,
    /// This master's shards.
    pub shards: Vec<(ShardId, Epoch)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum MasterAction {
    /// Send it on the member's newest connection, or drop it if there is none. Never resend it.
    Send { to: Incarnation, message: ToClient },
    /// This member should be fenced. Repeated while the fault lasts and the view calls it live.
    /// A master that is itself cut off blames everyone, which the driver must see through.
    Blame { member: Incarnation, fault: Fault },
    /// The shard has been rebuilt, and grants.
    ShardReady { shard: ShardId, epoch: Epoch },
    /// A replayed member has an inode's lock that is wanted. If that is no regular file, call
    /// [`Master::release_pageless`]. Repeated while the lock is wanted.
    Inquire { member: Incarnation, inode: u64 },
}

/// One master process. It keeps nothing on disk: its clients' reports are its only memory.
///
/// # Driving it
/// - After each call, carry out the actions from [`poll_action`](Self::poll_action), in order.
/// - Call [`handle_timeout`](Self::handle_timeout) at [`next_timeout`](Self::next_timeout).
/// - Apply views in the order of their revisions, each as a whole. Skipping some is fine. A member
///   must be in the view before it asks for anything, and a shard's epoch must rise whenever it
///   goes to another master, or another life of one.
/// - Call [`connected`](Self::connected) for each new connection, before any message from it, and
///   close that member's older one. Each must deliver a prefix of what was sent on it, in order.
///
/// A deposed master need not know that it is. Its successor grants nothing until every member has
/// stopped listening to it, or has been fenced.
#[derive(Clone)]
pub struct Master {
    shards: BTreeMap<ShardId, Shard>,
    connected: BTreeSet<Incarnation>,
    dead: BTreeSet<Incarnation>,
    invitations: u64,
    next_tick: Option<Instant>,
    context: Context,
}

/// What all of a master's shards share.
#[derive(Clone)]
struct Context {
    settings: MasterSettings,
    /// The time of the event being handled.
    now: Instant,
    is_disk_away: bool,
    is_held_up: bool,
    /// When to serve the waiters for record locks that an unlock has left unserved.
    crowds_due: Option<Instant>,
    accounts: Accounts,
    live: BTreeSet<Incarnation>,
    /// Those of the dead that keep only the locks under which their kernels may show something.
    replayed: BTreeSet<Incarnation>,
    actions: VecDeque<MasterAction>,
    counters: MasterCounters,
}

impl Master {
    pub fn new(settings: MasterSettings) -> Self {
        Self {
            shards: BTreeMap::new(),
            connected: BTreeSet::new(),
            dead: BTreeSet::new(),
            invitations: 0,
            next_tick: None,
            context: Context {
                settings,
                now: Instant::ORIGIN,
                crowds_due: None,
                is_disk_away: false,
                is_held_up: false,
                accounts: Accounts::default(),
                live: BTreeSet::new(),
                replayed: BTreeSet::new(),
                actions: VecDeque::new(),
                counters: MasterCounters::default(),
            },
        }
    }

    pub fn poll_action(&mut self) -> Option<MasterAction> {
        self.context.actions.pop_front()
    }

    pub fn apply_view(&mut self, view: &MasterView, now: Instant) {
        self.begin_event(now);
        let were_dead = std::mem::replace(&mut self.dead, view.dead.iter().copied().collect());
        let live = view.live.iter().copied().filter(|member| !self.dead.contains(member)).collect();
        let were_live = std::mem::replace(&mut self.context.live, live);
        self.context.replayed.retain(|member| self.dead.contains(member));
        // Only the differences go to the shards, or each view would cost members times shards.
        let silenced: Vec<_> = were_live.difference(&self.context.live).copied().collect();
        let gone = silenced.iter().chain(&were_dead).copied();
        let gone = gone.filter(|it| !self.dead.contains(it) && !self.context.live.contains(it));
        let gone: BTreeSet<_> = gone.collect();
        // First, so that nothing is granted from a shard that this view takes away.
        self.shards.retain(|&id, shard| {
            let stays = view.shards.contains(&(id, shard.epoch()));
            if !stays {
                shard.records.refund_all(&mut self.context.accounts);
            }
            stays
        });
        let has_new_shards = self.shards.len() < view.shards.len();
        // Shards are much alike, and a table that grows as reports come costs twice as much.
        let locks: usize = self.shards.values().map(|shard| shard.glocks.len()).sum();
        let expected_locks = (locks + locks / 8) / self.shards.len().max(1);
        for &(id, epoch) in &view.shards {
            let members = self.context.live.union(&self.dead).copied();
            let patience = self.context.settings.patience;
            let new = || Shard::new(id, epoch, members, patience, expected_locks);
            self.shards.entry(id).or_insert_with(new);
        }
        for shard in self.shards.values_mut() {
            shard.apply_departures(&silenced, &gone, &mut self.context);
        }
        let uninvited =
            self.connected.iter().filter(|it| has_new_shards || !were_live.contains(it));
        for member in uninvited.copied().collect::<Vec<_>>() {
            self.invite(member);
        }
    }

    /// For a dead member whose lease is over and whose journal has been replayed. Its machine may
    /// still show pages and sizes of files, and its programs may think that they hold record locks.
    /// It keeps the locks for those, and loses the rest.
    pub fn note_replay(&mut self, member: Incarnation, now: Instant) {
        if self.dead.contains(&member) && self.context.replayed.insert(member) {
            self.begin_event(now);
            for shard in self.shards.values_mut() {
                shard.release_unshown(member, &mut self.context);
            }
            self.inquire();
        }
    }

    /// Answers [`MasterAction::Inquire`]. An inode's id is never that of another kind of inode.
    /// While the member's kernel `has_timeouts`, it may show whatever it has not held deferred.
    pub fn release_pageless(
        &mut self,
        member: Incarnation,
        inode: u64,
        has_timeouts: bool,
        now: Instant,
    ) {
        self.begin_event(now);
        let lock = LockId::new(Kind::Inode, inode, 0);
        if self.context.replayed.contains(&member)
            && let Some(shard) = self.shards.get_mut(&lock.shard())
            && (!has_timeouts || shard.glocks.mode_of(member, lock) == Mode::Deferred)
        {
            shard.release(member, lock, &mut self.context);
        }
    }

    fn inquire(&mut self) {
        for member in self.context.replayed.clone() {
            for lock in self.shards.values().flat_map(|it| it.glocks.called_back_from(member)) {
                self.context.inquire(member, lock);
            }
        }
    }

    /// The member need not be in the view yet. It is invited once it is.
    pub fn connected(&mut self, member: Incarnation, now: Instant) {
        self.begin_event(now);
        self.disconnected(member);
        self.connected.insert(member);
        self.invite(member);
    }

    /// The member's newest connection has closed. Its requests are forgotten and its locks kept.
    pub fn disconnected(&mut self, member: Incarnation) {
        if self.connected.remove(&member) {
            for shard in self.shards.values_mut() {
                shard.end_session(member, &mut self.context);
            }
        }
    }

    pub fn handle(&mut self, from: Incarnation, message: ToMaster, now: Instant) {
        self.begin_event(now);
        let accepted = (self.shards.get_mut(&message.shard()))
            .filter(|_| message.is_well_formed())
            .is_some_and(|shard| shard.handle(from, message, &mut self.context));
        self.context.counters.stale_messages += u64::from(!accepted);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.next_tick.into_iter().chain(self.context.crowds_due).min()
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if self.context.crowds_due.take_if(|due| *due <= now).is_some() {
            self.context.now = now;
            self.shards.values_mut().for_each(|shard| shard.serve_crowds(&mut self.context));
        }
        if self.next_tick.is_none_or(|due| now < due) {
            return;
        }
        self.context.now = now;
        self.context.accounts.tick();
        let mut faults = BTreeMap::new();
        for shard in self.shards.values_mut() {
            shard.tick(&mut faults, &self.context);
        }
        for (member, fault) in faults {
            self.context.blame(member, fault);
        }
        self.inquire();
        let over_budget = self.ask_to_shed();
        let busy = over_budget || self.shards.values().any(Shard::needs_ticks);
        self.next_tick = busy.then(|| now + TICK);
    }

    /// While the disk answers nobody, nobody can give up a lock, so patience with callbacks stands
    /// still. Otherwise a long outage would use up the excuses that a holder needs after it.
    pub fn set_disk_away(&mut self, is_away: bool) {
        self.context.is_disk_away = is_away;
    }

    /// While some fault keeps other locks from moving, a holder may be waiting for one of those, for
    /// any length of time. It still needs its excuses, but does not use them up.
    pub fn set_held_up(&mut self, is_held_up: bool) {
        self.context.is_held_up = is_held_up;
    }

    fn begin_event(&mut self, now: Instant) {
        self.context.now = now;
        self.next_tick.get_or_insert_with(|| now + TICK);
    }

    /// Opens a session for each shard that has none with this member.
    fn invite(&mut self, member: Incarnation) {
        if !self.context.live.contains(&member) {
            return;
        }
        let number = self.invitations + 1;
        let sessions: Vec<(ShardId, Session)> = (self.shards.iter_mut())
            .filter_map(|(&id, shard)| Some((id, shard.invite(member, number)?)))
            .collect();
        if !sessions.is_empty() {
            self.invitations = number;
            self.context.send(member, ToClient::Invite { sessions });
        }
    }

    /// Asks each member for its share of the excess, and a tenth more so as not to ask again soon.
    fn ask_to_shed(&mut self) -> bool {
        let total: usize = self.shards.values().map(Shard::holdings).sum();
        let all = self.context.settings.max_locks;
        // A rebuild can bring more record locks than were ever allowed here.
        let budget = all.saturating_sub(self.context.accounts.spent()).max(all / 3);
        if total <= budget {
            return false;
        }
        let excess = (total - budget + budget / 10) as u64;
        for &member in &self.connected {
            let held: usize = self.shards.values().map(|shard| shard.holdings_of(member)).sum();
            if held > 0 {
                let count = (held as u64 * excess).div_ceil(total as u64);
                self.context.counters.shed_requests += 1;
                self.context.send(member, ToClient::Shed { count });
            }
        }
        true
    }
}

impl Context {
    fn send(&mut self, to: Incarnation, message: ToClient) {
        self.actions.push_back(MasterAction::Send { to, message });
    }

    fn inquire(&mut self, member: Incarnation, lock: LockId) {
        if lock.kind == Kind::Inode && self.replayed.contains(&member) {
            self.actions.push_back(MasterAction::Inquire { member, inode: lock.object });
        }
    }

    fn blame(&mut self, member: Incarnation, fault: Fault) {
        self.counters.blames += 1;
        self.actions.push_back(MasterAction::Blame { member, fault });
    }
}
