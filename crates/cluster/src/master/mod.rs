//! A master process.
//!
//! `links` serves the members' connections and drives the lock machine. What they say about
//! failures goes to `evidence`. `judge` turns that into changes, and `keeper` writes them to the
//! view store. Masters have no leader and no connections to each other: any of them may swap the
//! view, and whoever loses the race looks again. `notes` has the little that a master keeps on disk.

mod evidence;
mod judge;
mod keeper;
mod links;
mod notebook;
mod notes;
#[cfg(test)]
mod tests;
mod toll;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::future::pending;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::rc::Rc;

use glockworks_lock::{self as lock, Fault, Incarnation, MasterAction, MasterId};
use glockworks_net::{NetError, Network, Service, WrongLevel};
use glockworks_runtime::{Instant, Tasks, now, random, sleep};
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use self::evidence::Evidence;
use self::judge::{Intent, Judge};
use self::links::Link;
pub use self::notebook::{FileNotebook, MemoryNotebook, Notebook};
pub use self::notes::Notes;
use self::notes::Scribe;
use crate::clock::{Alarm, AttentiveClock};
use crate::lease::Pledges;
use crate::protocol::{ToMember, is_refusal};
use crate::timing::{ATTEMPT, Backoff, JUDGEMENT, RETIREMENT};
use crate::view::Change;
use crate::{Cause, Duty, MasterReport, Order, Timing, View, ViewStore};

/// Keeps a report well inside one frame.
const MOST_LOCKS_REPORTED: usize = 500;

#[derive(Clone, Debug)]
pub struct MasterSettings {
    pub name: String,
    /// Members find it in the view, so it must be one that they can reach. Port 0 picks a free one.
    pub address: SocketAddr,
    pub locks: lock::MasterSettings,
    pub timing: Timing,
}

/// Runs one life of a master that keeps no notes. Dropping the future ends it, as a crash would.
pub async fn run_master(
    network: Rc<dyn Network>,
    store: Rc<dyn ViewStore>,
    settings: MasterSettings,
) -> Result<Infallible, NetError> {
    run_master_until(network, store, Rc::new(MemoryNotebook::default()), settings, pending()).await
}

/// As [`run_master`], but at `stop` it hands its shards over and leaves the view, if it can do so
/// promptly. Then nobody has to find out that it is gone.
pub async fn run_master_until<T>(
    network: Rc<dyn Network>,
    store: Rc<dyn ViewStore>,
    notebook: Rc<dyn Notebook>,
    settings: MasterSettings,
    stop: impl Future<Output = T>,
) -> Result<T, NetError> {
    let mut stop = pin!(stop);
    let mut listener = network.listen(settings.address, Service::Locks)?;
    let pledges = Pledges::new(now());
    let (id, address) = (MasterId(random() >> 1), listener.address());
    let (mut judge, scribe) = (Judge::new(id, settings.name, address), Scribe::new(notebook));
    judge.noted_level = scribe.level();
    tracing::info!(name = judge.name, id = %judge.id, address = %judge.address, "master starting");
    let learn = async {
        let view = keeper::first_view(&*store).await?;
        // Its members take its list for the whole one.
        if let Some(revoked) = network.revoked() {
            revoked.await_list().await;
        }
        Ok::<_, WrongLevel>(view)
    };
    let view = tokio::select! {
        biased;
        stopped = &mut stop => return Ok(stopped),
        view = learn => view?,
    };
    let clock = AttentiveClock::new(JUDGEMENT);
    let mut evidence = Evidence::new(judge.id, settings.timing, &view, clock.now());
    scribe.remind(&mut evidence, view.era);
    let state = State {
        evidence,
        pledges,
        locks: lock::Master::new(settings.locks),
        links: FxHashMap::default(),
        view: Rc::new(view),
        adopted_at: Instant::ORIGIN,
        rebuilding_since: None,
    };
    let server = Rc::new(Server {
        judge,
        scribe,
        network,
        store,
        lock_settings: settings.locks,
        state: RefCell::new(state),
        judged_at: Cell::new(clock.now()),
        clock,
        alarm: Alarm::default(),
        news: Notify::new(),
        tasks: Tasks::default(),
    });
    let _stop = StopOnDrop(Rc::clone(&server));
    server.tasks.spawn(keeper::keep_view(Rc::clone(&server)));
    server.tasks.spawn(Rc::clone(&server).weigh_evidence());
    server.tasks.spawn(Rc::clone(&server).ring_lock_alarms());
    server.tasks.spawn(Rc::clone(&server).keep_notes());
    server.tasks.spawn(links::watch(Rc::clone(&server)));
    let accepting = Rc::clone(&server);
    server.tasks.spawn(async move {
        loop {
            let connection = listener.accept().await;
            accepting.tasks.spawn(links::serve(Rc::clone(&accepting), connection));
        }
    });
    let stopped = stop.await;
    server.retire().await;
    Ok(stopped)
}

struct Server {
    judge: Judge,
    scribe: Scribe,
    network: Rc<dyn Network>,
    store: Rc<dyn ViewStore>,
    lock_settings: lock::MasterSettings,
    state: RefCell<State>,
    /// For evidence only.
    clock: AttentiveClock,
    /// When the keeper last got through a round, which it cannot without the store.
    judged_at: Cell<Instant>,
    alarm: Alarm,
    /// Wakes the keeper.
    news: Notify,
    tasks: Tasks,
}

struct State {
    view: Rc<View>,
    adopted_at: Instant,
    /// Since when some shard of this master has been waiting for reports.
    rebuilding_since: Option<Instant>,
    locks: lock::Master,
    links: FxHashMap<Incarnation, Link>,
    evidence: Evidence,
    /// These outlast an era, and go by the real clock.
    pledges: Pledges,
}

/// The tasks hold the server, so it would never be dropped by itself.
struct StopOnDrop(Rc<Server>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.tasks.stop();
    }
}

impl Server {
    fn view(&self) -> Rc<View> {
        Rc::clone(&self.state.borrow().view)
    }

    fn take_order(&self, order: Order) {
        match order {
            Order::Fence(member) => self.state.borrow_mut().evidence.condemn(member),
            Order::TakeAsOff(duty) => {
                let State { evidence, view, .. } = &mut *self.state.borrow_mut();
                evidence.note_proof(duty, view);
            }
            Order::Forget(name) => {
                let State { evidence, view, .. } = &mut *self.state.borrow_mut();
                evidence.forgotten.extend(view.absentees().contains(&name).then_some(name));
            }
            Order::RaiseLevel(level) => self.judge.ordered_level.set(level),
            _ if self.judge.intent.get() == Intent::Retire => {}
            Order::Drain => self.judge.intent.set(Intent::Drain),
            Order::Serve => self.judge.intent.set(Intent::Serve),
        }
        self.news.notify_one();
    }

    /// Members hang up when they have the view without this master, and carry it to the others.
    async fn retire(&self) {
        // The last one has nobody to hand over to.
        if self.view().masters.len() > 1 {
            self.judge.intent.set(Intent::Retire);
            self.news.notify_one();
            let (deadline, mut backoff) = (now() + RETIREMENT, Backoff::new());
            while !self.state.borrow().links.is_empty() && now() < deadline {
                backoff.wait().await;
            }
        }
        tracing::info!(shards_left = self.view().shards_of(self.judge.id).len(), "master stopping");
    }

    /// `view` must be later than the present one, or of another era.
    fn adopt(&self, view: View) {
        let state = &mut *self.state.borrow_mut();
        let me = self.judge.id;
        if view.era != state.view.era {
            tracing::warn!("a new era has begun; every member must join again");
            std::mem::take(&mut state.links).into_values().for_each(Link::dismiss);
            state.locks = lock::Master::new(self.lock_settings);
            state.evidence = Evidence::new(me, state.evidence.timing, &view, self.clock.now());
        }
        let (had, has) = (state.view.shards_of(me).len(), view.shards_of(me).len());
        if had != has {
            tracing::info!(epoch = view.epoch, had, has, "this master's share of shards changed");
        }
        if has > had {
            state.rebuilding_since.get_or_insert_with(now);
        }
        // Before the locks that this view frees, so that a member knows of a departure before it
        // is granted what the departed held.
        for link in state.links.values_mut() {
            link.bring_up_to(&view);
        }
        state.evidence.follow(&view, self.clock.now());
        state.view = Rc::new(view);
        state.adopted_at = now();
        let view = Rc::clone(&state.view);
        self.drive(state, |locks, now| {
            locks.apply_view(&view.for_master(me), now);
            view.replayed().for_each(|member| locks.note_replay(member, now));
        });
        self.news.notify_one();
    }

    /// Gives the lock machine one event, and does what it asks.
    fn drive(&self, state: &mut State, event: impl FnOnce(&mut lock::Master, Instant)) {
        event(&mut state.locks, now());
        while let Some(action) = state.locks.poll_action() {
            match action {
                MasterAction::Send { to, message } => {
                    if let Some(link) = state.links.get_mut(&to) {
                        link.pass_on(&state.evidence.hearsay);
                        link.send(&ToMember::Lock(message));
                    }
                }
                MasterAction::Blame { member, fault } => {
                    let cause = match fault {
                        Fault::IgnoredCallback(lock) => Cause::IgnoredCallback(lock),
                        Fault::NoReport(shard) => Cause::NoReport(shard),
                        Fault::ConflictingReport(lock) => Cause::ConflictingReport(lock),
                    };
                    state.evidence.blame(member, cause, self.clock.now());
                    self.news.notify_one();
                }
                MasterAction::Inquire { member, inode } => {
                    let fencer = state.view.holder_of(Duty::Fence(member));
                    if let Some(link) = fencer.and_then(|it| state.links.get_mut(&it)) {
                        link.pass_on(&state.evidence.hearsay);
                        link.send(&ToMember::Inquire { member, inode });
                    }
                }
                MasterAction::ShardReady { .. } => {
                    if state.locks.shards().iter().all(|shard| shard.awaited.is_empty())
                        && let Some(since) = state.rebuilding_since.take()
                    {
                        let (locks, took_ms) =
                            (state.locks.counters().locks, since.elapsed().as_millis());
                        tracing::info!(locks, took_ms, "all of this master's shards are granting");
                    }
                }
            }
        }
        self.alarm.ring_by(state.locks.next_timeout());
    }

    async fn ring_lock_alarms(self: Rc<Self>) {
        loop {
            self.alarm.rung(now).await;
            self.drive(&mut self.state.borrow_mut(), lock::Master::handle_timeout);
        }
    }

    async fn weigh_evidence(self: Rc<Self>) {
        loop {
            {
                let state = &mut *self.state.borrow_mut();
                let wanted_from = |member| state.locks.wanted_from(member);
                state.evidence.note_wanted_locks(&state.view, wanted_from, self.clock.now());
                state.evidence.tick(&state.view, self.clock.now());
                self.note_lack_of_store(state);
                state.locks.set_disk_away(state.evidence.is_disk_away(self.clock.now()));
                state.locks.set_held_up(state.evidence.is_held_up(&state.view, self.clock.now()));
                state.pledges.forget_what_is_over(now());
                self.start_probes(state);
                self.ask_for_notices(state);
            }
            self.news.notify_one();
            sleep(JUDGEMENT).await;
        }
    }

    /// Each master writes its own accusations, so one that cannot would have a veto.
    fn note_lack_of_store(&self, State { view, evidence, .. }: &mut State) {
        let now = self.clock.now();
        if now - self.judged_at.get() >= ATTEMPT {
            let is_charge = |it: &_| matches!(it, Change::Accuse { .. } | Change::MarkDead { .. });
            let has_charge = view.is_serving(self.judge.id)
                && (self.judge.decide(view, evidence, now))
                    .is_some_and(|draft| draft.changes().iter().any(is_charge));
            evidence.lacks_store(has_charge, now);
        }
    }

    fn ask_for_notices(&self, state: &State) {
        if state.view.is_serving(self.judge.id) {
            for (suspect, by) in judge::suspects(&state.view, &state.evidence, self.clock.now()) {
                state.links.get(&by).inspect(|link| link.send(&ToMember::Suspect(suspect)));
            }
        }
    }

    fn start_probes(self: &Rc<Self>, state: &mut State) {
        for (member, address) in state.evidence.start_probes(&state.view) {
            self.tasks.spawn(Rc::clone(self).probe(member, address));
        }
    }

    /// A closed connection may be only that. A refused one means that the process is gone, unless
    /// its sentry knows better: a firewall can refuse too.
    async fn probe(self: Rc<Self>, member: Incarnation, address: SocketAddr) {
        let mut backoff = Backoff::new();
        loop {
            let attempt = self.network.connect(address, Service::Calls);
            let attempt = glockworks_runtime::timeout(ATTEMPT, attempt).await;
            let refused = matches!(attempt, Ok(Err(error)) if is_refusal(&error))
                && !self.is_said_to_live(member, address.ip()).await;
            if !self.state.borrow_mut().evidence.probed(member, refused) {
                return;
            }
            if refused {
                self.news.notify_one();
            }
            backoff.wait().await;
        }
    }

    async fn is_said_to_live(&self, member: Incarnation, machine: IpAddr) -> bool {
        let view = self.view();
        // A member could name any address, so no datagram goes to one that it has not come from.
        let may_ask = self.state.borrow().evidence.has_come_from(member, machine);
        match view.members.get(&member).and_then(|entry| entry.sentry).filter(|_| may_ask) {
            Some(sentry) => sentry.says_alive(self.judge.address.ip(), machine, member).await,
            None => false,
        }
    }

    fn report(&self, lock_limit: usize) -> MasterReport {
        let state = self.state.borrow();
        MasterReport {
            id: self.judge.id,
            view: View::clone(&state.view),
            counters: state.locks.counters(),
            shards: state.locks.shards(),
            locks: state.locks.dump(now(), lock_limit.min(MOST_LOCKS_REPORTED)),
            records: state.locks.dump_records(now(), lock_limit.min(MOST_LOCKS_REPORTED)),
            members_heard: state.evidence.heard(self.clock.now()).map(|(id, _)| id).collect(),
        }
    }
}
