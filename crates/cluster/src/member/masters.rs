//! A member's connections to the masters, and the pulses that it sends on them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{AbortHandle, abortable};
use glockworks_disk::hearsay::Sighting;
use glockworks_lock::{DEFAULT_WAIT, LockId, MasterId, ShardId, ToClient};
use glockworks_net::{Connection, NetError, Sender, Service};
use glockworks_runtime::{Instant, beat, next_beat, now, random, timeout, timeout_at};

use super::holders::Questions;
use super::{Core, Life};
use crate::clock::AttentiveClock;
use crate::gauge::{Gauge, Grade, SlightDelay};
use crate::protocol::{Echo, Lag, Loss, Opening, ToMaster, ToMember, Wish, is_refusal};
use crate::timing::{ATTEMPT, Backoff, LATE, MASTER_SILENCE, PULSE};
use crate::view::{Kinship, Update};
use crate::{Timing, View, read_view};

/// About how many members pass a new view on at once.
const HERALDS: u64 = 16;

pub struct Masters {
    pub wish: Cell<Wish>,
    links: RefCell<BTreeMap<MasterId, Link>>,
    pub questions: Questions,
    pub clock: AttentiveClock,
    born_at: Instant,
    /// Since when the view has had no serving master.
    unserved_since: Cell<Option<Instant>>,
    /// On the real clock.
    pulsed_at: Cell<Instant>,
}

/// One for each master in the view, connected or not.
struct Link {
    sender: Option<Sender>,
    /// The epoch that the master has, as far as is known. `None` until its first echo.
    epoch: Option<u64>,
    /// Only an echo counts, since only that shows both directions to work.
    heard_at: Instant,
    /// When the oldest pulse since then was sent.
    asked_at: Option<Instant>,
    /// How long the last pulse took to be answered.
    echo_time: Duration,
    refused: bool,
    /// Grades the way there. The master's echoes bring the grade of the way back.
    gauge: Gauge,
    way_back: Grade,
    wants_relief: bool,
    said_farewell: bool,
    /// The last that was sent on this connection.
    sighting: Option<Sighting>,
    task: AbortHandle,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Link {
    fn is_in_touch(&self, now: Instant) -> bool {
        self.epoch.is_some() && now - self.heard_at < LATE
    }

    /// When it counts as lost, unless an echo comes. A member whose own pulse was late waits for longer.
    fn lost_at(&self) -> Instant {
        let latest = self.heard_at + LATE;
        let unanswered = |asked_at: Instant| asked_at + (MASTER_SILENCE - PULSE);
        self.asked_at
            .map_or(latest, |it| unanswered(it).clamp(self.heard_at + MASTER_SILENCE, latest))
    }

    fn grade(&self) -> Grade {
        self.gauge.grade().max(self.way_back)
    }
}

impl Masters {
    pub fn new() -> Self {
        let clock = AttentiveClock::new(PULSE);
        let (wish, links, questions, unserved_since) = Default::default();
        Self {
            wish,
            links,
            questions,
            born_at: clock.now(),
            clock,
            unserved_since,
            pulsed_at: now().into(),
        }
    }

    pub fn age(&self) -> Duration {
        self.clock.now() - self.born_at
    }

    /// Dropped if that master is not connected.
    pub fn send(&self, to: MasterId, message: &ToMaster) {
        if let Some(Link { sender: Some(sender), .. }) = self.links.borrow().get(&to) {
            sender.send(message);
        }
    }

    pub fn broadcast(&self, message: &ToMaster) {
        for sender in self.links.borrow().values().filter_map(|link| link.sender.as_ref()) {
            sender.send(message);
        }
    }

    pub fn close(&self) {
        self.links.take();
    }

    /// The serving masters that it hears.
    pub fn in_touch(&self, view: &View) -> Vec<MasterId> {
        let (links, now) = (self.links.borrow(), self.clock.now());
        view.serving().filter(|id| links.get(id).is_some_and(|it| it.is_in_touch(now))).collect()
    }

    /// Whether it serves or not.
    pub fn hears(&self, master: MasterId) -> bool {
        self.links.borrow().get(&master).is_some_and(|it| it.is_in_touch(self.clock.now()))
    }

    /// Whether some master in the view, serving or not, has yet to answer.
    pub fn lacks_an_echo(&self) -> bool {
        self.links.borrow().values().any(|link| link.epoch.is_none())
    }

    pub fn has_lost_most(&self, view: &View) -> bool {
        self.in_touch(view).len() * 2 < view.serving().count()
    }

    /// Whether the master that has the lock's shard is out of touch.
    pub fn has_lost(&self, lock: LockId, view: &View) -> bool {
        let owner = view.shards[usize::from(lock.shard().0)];
        owner.is_none_or(|(master, _)| !self.in_touch(view).contains(&master))
    }

    /// The longest that any shard has gone without a master that answers.
    pub fn longest_silence(&self, view: &View) -> Duration {
        let serving = view.serving().map(|master| self.silence_of(Some(master)));
        serving.max().unwrap_or_else(|| self.silence_of(None))
    }

    /// Of a shard's owner. Having none counts as silence too.
    fn silence_of(&self, owner: Option<MasterId>) -> Duration {
        let since = match owner {
            Some(master) => self.links.borrow().get(&master).map(|link| link.heard_at),
            None => self.unserved_since.get(),
        };
        since.map(|since| self.clock.now() - since).filter(|&it| it >= LATE).unwrap_or_default()
    }

    /// Whether some master that it hears has yet to reach its wish to leave.
    pub fn awaits_farewell(&self) -> bool {
        let now = self.clock.now();
        self.links.borrow().values().any(|link| link.is_in_touch(now) && !link.said_farewell)
    }

    fn edit(&self, master: MasterId, edit: impl FnOnce(&mut Link)) {
        self.links.borrow_mut().get_mut(&master).map(edit);
    }

    /// Of the links that are not good.
    pub fn grades(&self) -> Vec<(MasterId, Grade)> {
        let links = self.links.borrow();
        let grades = links.iter().map(|(&id, link)| (id, link.grade()));
        grades.filter(|&(_, grade)| grade != Grade::Good).collect()
    }

    pub fn wanting_relief(&self) -> Vec<MasterId> {
        self.links
            .borrow()
            .iter()
            .filter(|(_, link)| link.wants_relief)
            .map(|(&id, _)| id)
            .collect()
    }

    /// Takes a reading of each link, and probes those in trouble. Returns whether it probed any.
    pub fn probe(&self, even_if_good: bool, slight_delay: SlightDelay) -> bool {
        let (now, mut has_probed) = (self.clock.now(), false);
        // A queue that this member had filled itself would delay all of them, save one on its own
        // machine. So a slight delay counts only on too few links to get the member fenced.
        let is_quick = |link: &Link| link.is_in_touch(now) && link.grade() == Grade::Good;
        let quick = self.links.borrow().values().filter(|link| is_quick(link)).count();
        let has_few_slow = quick * 2 >= self.links.borrow().len();
        let slight_delay = if has_few_slow { SlightDelay::Counted } else { slight_delay };
        for Link { sender, gauge, .. } in self.links.borrow_mut().values_mut() {
            if let Some(sender) = sender {
                has_probed |= gauge.probe(
                    sender,
                    even_if_good,
                    &ToMaster::Probe(Bytes::new()),
                    slight_delay,
                    now,
                );
            }
        }
        has_probed
    }

    /// Whether a master has fallen silent, and nobody can have been blamed for it yet.
    pub fn has_just_lost_one(&self, timing: Timing) -> bool {
        self.losses().iter().any(|loss| !loss.refused && loss.silence < timing.bad_link())
    }

    /// The serving masters that it hears over good links.
    pub fn well_connected(&self, view: &View) -> Vec<MasterId> {
        view.serving().filter(|&master| self.is_sound(master)).collect()
    }

    pub fn is_sound(&self, master: MasterId) -> bool {
        let is_sound = |it: &Link| it.is_in_touch(self.clock.now()) && it.grade() == Grade::Good;
        self.links.borrow().get(&master).is_some_and(is_sound)
    }

    pub fn losses(&self) -> Vec<Loss> {
        let now = self.clock.now();
        let loss = |(&master, link): (_, &Link)| Loss {
            master,
            silence: now - link.heard_at,
            refused: link.refused,
        };
        let links = self.links.borrow();
        links.iter().filter(|(_, it)| it.refused || it.lost_at() <= now).map(loss).collect()
    }

    /// Call once for each pulse.
    pub fn note_pulse(&self) -> Lag {
        let pause = (now() - self.pulsed_at.replace(now())).saturating_sub(PULSE);
        let (mut links, now) = (self.links.borrow_mut(), self.clock.now());
        links.values_mut().for_each(|link| _ = link.asked_at.get_or_insert(now));
        // A busy process delays an echo, and TCP holds back an acknowledgement. Only the network does both.
        // TCP's figure is an average, which takes seconds to rise on an idle link, so half is enough.
        let in_touch = links.values().filter(|link| link.is_in_touch(now));
        let distance = in_touch.map(|link| link.echo_time.min(2 * link.gauge.round_trip())).min();
        Lag { pause, distance: distance.unwrap_or_default() }
    }

    /// The next beat, or sooner if a master will be lost by then.
    fn next_pulse(&self) -> Instant {
        let (links, attentive) = (self.links.borrow(), self.clock.now());
        let losses = links.values().map(Link::lost_at).filter(|&at| at > attentive);
        losses.map(|at| now() + (at - attentive)).fold(next_beat(PULSE), Instant::min)
    }
}

impl Core {
    pub(super) fn follow_masters(self: &Rc<Self>, view: &View) {
        let since =
            self.life.masters.unserved_since.get().unwrap_or_else(|| self.life.masters.clock.now());
        self.life.masters.unserved_since.set(view.serving().next().is_none().then_some(since));
        let mut links = self.life.masters.links.borrow_mut();
        links.retain(|master, _| view.masters.contains_key(master));
        // Admission ends the trial.
        let is_admitted = view.members.contains_key(&self.life.incarnation);
        for (&master, entry) in &view.masters {
            links.entry(master).or_insert_with(|| {
                let (work, task) = abortable(Rc::clone(self).keep_link(master, entry.address));
                self.life.tasks.spawn(async move { work.await.unwrap_or(()) });
                let heard_at = self.life.masters.clock.now();
                Link {
                    sender: None,
                    epoch: None,
                    heard_at,
                    asked_at: None,
                    echo_time: Duration::ZERO,
                    refused: false,
                    gauge: if is_admitted {
                        Gauge::default()
                    } else {
                        self.standing.health.new_gauge()
                    },
                    way_back: Grade::Good,
                    wants_relief: false,
                    said_farewell: false,
                    sighting: None,
                    task,
                }
            });
        }
        drop(links);
        for loss in self.life.masters.losses().iter().filter(|it| !view.is_serving(it.master)) {
            self.calling.relay_broken(loss.master, None);
        }
        // The others do it at a master's next echo, if it is still behind.
        let members = view.members.len() as u64;
        if members <= HERALDS || random() % members < HERALDS {
            self.life.gossip();
        }
        if !is_admitted {
            self.life.news.notify_one();
        }
    }

    async fn keep_link(self: Rc<Self>, master: MasterId, address: SocketAddr) {
        let mut backoff = Backoff::new();
        let mut spare = None;
        loop {
            let connection = match spare.take() {
                Some(connection) => Some(connection),
                None => self.dial_master(master, address).await,
            };
            if let Some(connection) = connection {
                tokio::select! {
                    biased;
                    () = self.talk_to_master(master, connection) => {}
                    fresh = self.redial_when_silent(master, address) => spare = Some(fresh),
                }
                self.life.masters.edit(master, |link| {
                    link.sender.take().inspect(Sender::close);
                    if link.epoch.take().is_some() {
                        backoff = Backoff::new();
                    }
                });
                self.calling.relay_broken(master, None);
            }
            if spare.is_none() {
                backoff.wait().await;
            }
        }
    }

    async fn dial_master(&self, master: MasterId, address: SocketAddr) -> Option<Connection> {
        let attempt = self.life.environment.network.connect(address, Service::Locks);
        match timeout(ATTEMPT, attempt).await.ok()? {
            Ok(connection) => return Some(connection),
            Err(error) if is_refusal(&error) => self.note_refusal(master),
            Err(error @ (NetError::Tls(_) | NetError::WrongCluster { .. })) => {
                tracing::warn!(%address, %error, "cannot connect to a master");
            }
            Err(error) => tracing::debug!(%address, %error, "cannot connect to a master"),
        }
        None
    }

    fn note_refusal(&self, master: MasterId) {
        self.life.masters.edit(master, |link| {
            if !std::mem::replace(&mut link.refused, true) {
                self.life.news.notify_one();
            }
        });
    }

    /// After a cut has healed, TCP may stay silent for as long again. A new connection does not.
    /// The old one is kept meanwhile, since replacing it means reporting every lock again.
    async fn redial_when_silent(&self, master: MasterId, address: SocketAddr) -> Connection {
        let is_silent = |it: &Loss| it.master == master && (it.refused || it.silence >= LATE);
        let silent = || self.life.masters.losses().iter().any(is_silent);
        loop {
            beat(PULSE).await;
            if silent()
                && let Some(connection) = self.dial_master(master, address).await
                && silent()
            {
                return connection;
            }
        }
    }

    async fn talk_to_master(self: &Rc<Self>, master: MasterId, connection: Connection) {
        let Connection { sender, mut receiver, .. } = connection;
        let (member, candidate) = (self.life.incarnation, self.life.candidate.clone());
        let view = self.life.view().mark();
        let is_on_trial = self.standing.health.is_on_trial && self.life.slot().is_none();
        sender.send(&Opening::Member { to: master, member, candidate, view, is_on_trial });
        self.life.notaries.last_synced().inspect(|&state| sender.send(&ToMaster::Note(state)));
        self.life.masters.edit(master, |link| (link.sender, link.sighting) = (Some(sender), None));
        // These wait for the anchor or the disk, and only as long as this connection lasts.
        let held_back = glockworks_runtime::Tasks::default();

        loop {
            let message = match receiver.receive().await {
                Ok(message) => message,
                // A new session would say the same again, to this master and to any other.
                Err(error @ NetError::Unsendable(_)) => {
                    return self.standing.give_up(&error.to_string());
                }
                Err(_) => return,
            };
            match message {
                _ if self.life.is_over() => return,
                ToMember::Lock(message) => match self.unanchored_move(&message) {
                    None => self.standing.handle_lock_message(master, message),
                    Some(epoch) => {
                        let core = Rc::clone(self);
                        held_back.spawn(async move {
                            core.life.until(|| !core.standing.owes_anchor(epoch)).await;
                            core.standing.handle_lock_message(master, message);
                        });
                    }
                },
                ToMember::Echo(echo) => self.note_echo(master, echo),
                ToMember::Probe(_) => {}
                ToMember::StoreReached(milestone) => {
                    self.life.disk.hear_of(milestone);
                    self.life.note_run_told(master, milestone);
                }
                ToMember::Noted(state) => self.life.notaries.take_note(master, state),
                // A member that has locks must go on hearing its master, whatever the disk does.
                ToMember::DeviceHad(renewals) if self.life.slot().is_some() => {
                    let core = Rc::clone(self);
                    held_back.spawn(async move { _ = core.standing.check_device(&renewals).await });
                }
                ToMember::StoreHad(state) if self.life.slot().is_some() => {
                    let core = Rc::clone(self);
                    held_back.spawn(async move { _ = core.standing.check_store(state).await });
                }
                // The echo waits behind these, and joining waits for the echo.
                ToMember::StoreHad(state) => {
                    if self.standing.check_store(state).await.is_err() {
                        return;
                    }
                }
                ToMember::DeviceHad(renewals) => {
                    if self.standing.check_device(&renewals).await.is_err() {
                        return;
                    }
                }
                ToMember::Inquire { member, inode } => {
                    held_back.spawn(Rc::clone(&self.fencer).inquire(master, member, inode));
                }
                ToMember::Holders(number, holders) => {
                    self.life.masters.questions.take_answer(number, holders)
                }
                ToMember::TryToReach(place) => self.life.probe_for_comparison(place),
                ToMember::RevokedCertificates(serials) => {
                    if let Some(revoked) = self.life.environment.network.revoked() {
                        revoked.add(serials);
                    }
                }
                ToMember::Vouched(asked) => {
                    self.standing.note_vouching(master, Instant::from_nanoseconds(asked))
                }
                ToMember::View(update) => {
                    let epoch = update.epoch();
                    self.life
                        .masters
                        .edit(master, |link| link.epoch = link.epoch.map(|e| e.max(epoch)));
                    self.learn(update);
                }
                ToMember::Confirmed { number, stored } => self.standing.confirmed(number, stored),
                ToMember::Farewell => {
                    self.life.masters.edit(master, |link| link.said_farewell = true)
                }
                ToMember::Suspect(suspect) => self.fencer.serve_notice(suspect),
                ToMember::Stranger => return self.note_refusal(master),
                ToMember::Relayed { from, frame } => self.calling.take_relayed(master, from, frame),
                ToMember::RelayBroken(peer) => self.calling.relay_broken(master, Some(peer)),
                ToMember::Left(peer) => self.calling.note_leave(peer),
            }
        }
    }

    fn unanchored_move(&self, message: &ToClient) -> Option<u64> {
        let ToClient::Invite { sessions } = message else { return None };
        let epoch = sessions.iter().map(|(_, session)| session.epoch.0).max()?;
        self.standing.owes_anchor(epoch).then_some(epoch)
    }

    fn note_echo(&self, master: MasterId, echo: Echo) {
        let now = self.life.masters.clock.now();
        self.life.masters.edit(master, |link| {
            if !link.is_in_touch(now) || link.lost_at() <= now {
                self.life.news.notify_one();
            }
            link.epoch = link.epoch.max(Some(echo.epoch));
            link.way_back = echo.grade;
            link.wants_relief = echo.wants_relief;
            link.echo_time = link.asked_at.map_or(link.echo_time, |at| now - at);
            (link.heard_at, link.asked_at) = (now, None);
            link.refused = false;
        });
        self.life.note_notarys_echo(master);
        self.life.environment.network.revoked().inspect(|it| it.note_whole_list());
        if echo.wants_comparison {
            self.standing.probe_all_links();
        }
        self.life.flushes.is_one_wanted.update(|is_wanted| is_wanted || echo.wants_flush);
        self.life.gossip();
    }

    pub(super) async fn send_pulses(self: Rc<Self>) {
        loop {
            // Nothing else uses the disk while a member waits to be admitted.
            if self.life.slot().is_none() && self.life.disk.is_broken() {
                return self.standing.give_up("the disk that it had opened is gone");
            }
            self.standing.send_pulse();
            self.locking.explain_delays();
            self.life.flush_for_comparison();
            self.calling.watch_peers();
            self.give_up_unheard_records();
            if self.life.timing.is_hard {
                self.outwait_disk();
            }
            let _ = timeout_at(self.life.masters.next_pulse(), self.life.news.notified()).await;
        }
    }

    fn outwait_disk(&self) {
        // A holder may be waiting for a flush, and only one of our own shows that they all hang.
        if self.locking.register.longest_wait() >= DEFAULT_WAIT / 5 {
            self.life.flushes.is_one_wanted.set(true);
        }
        if self.life.is_awaiting_disk() {
            self.locking.drive(|client, now| client.reprieve_waits(now + DEFAULT_WAIT));
        }
    }

    fn give_up_unheard_records(&self) {
        let view = self.life.view();
        if self.life.masters.longest_silence(&view) >= DEFAULT_WAIT {
            let owner = |shard: ShardId| view.shards[usize::from(shard.0)].map(|(owner, _)| owner);
            let is_silent = |shard| self.life.masters.silence_of(owner(shard)) >= DEFAULT_WAIT;
            self.locking.drive(|client, _| client.give_up_records_in(is_silent));
        }
    }

    /// Views normally come from the masters. The store is read only when none of them answers.
    pub(super) async fn search_for_masters(self: Rc<Self>) {
        loop {
            beat(PULSE).await;
            if self.life.masters.in_touch(&self.life.view()).is_empty()
                && let Ok(Some(stored)) = read_view(&*self.life.environment.store).await
            {
                let kinship = self.life.view.borrow().kinship(&stored);
                match kinship {
                    Kinship::Same | Kinship::Earlier => {}
                    Kinship::Later => self.adopt(Update::Whole(Box::new(stored))),
                    // Even if that era is an earlier one: no master may have ours to write back.
                    Kinship::FarLater | Kinship::Fork | Kinship::OtherEra => {
                        return self.standing.give_up("the view that it belonged to has been lost");
                    }
                }
            }
        }
    }
}

impl Life {
    /// So that whoever has a lock next, or fences this member, refuses a store that lacks what this
    /// one has written. `None` is for every master.
    pub(super) fn tell_of_store(&self, to: Option<MasterId>) {
        let Some(sighting) = self.disk.sighting() else { return };
        for (&master, link) in self.masters.links.borrow_mut().iter_mut() {
            if let Some(sender) = link.sender.as_ref().filter(|_| to.is_none_or(|to| to == master))
                && link.sighting.replace(sighting) != Some(sighting)
            {
                sender.send(&ToMaster::Saw(sighting));
            }
        }
    }

    /// Passes the view on to the masters that may not have it.
    pub(super) fn gossip(&self) {
        let view = self.view.borrow();
        for link in self.masters.links.borrow_mut().values_mut() {
            if let (Some(sender), Some(epoch)) = (&link.sender, &mut link.epoch)
                && let Some(update) = view.update_from(*epoch)
            {
                sender.send(&ToMaster::View(update));
                *epoch = view.epoch;
            }
        }
    }
}
