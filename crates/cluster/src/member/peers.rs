//! Routes between members. A call goes straight to its peer if it can, and through a master if it
//! cannot or the link is bad, so that a bad link between two healthy nodes costs neither of them its life.
//!
//! In a small farm every pair keeps a connection. In a large one most pairs seldom meet, so their
//! first calls go through a master, and they have a connection only while it is worth its handshake.

use std::collections::hash_map::Entry;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{AbortHandle, abortable};
use glockworks_lock::{Incarnation, MasterId};
use glockworks_net::{Connection, Listener, Receiver, Sender, Service};
use glockworks_runtime::{Instant, now, random, sleep, timeout};

use super::calls::Unanswered;
use super::{CallError, Calling, Core};
use crate::View;
use crate::gauge::{Gauge, Grade, SlightDelay};
use crate::protocol::{CallFrame, CallOpening, ToMaster};
use crate::timing::{ABANDONED, ATTEMPT, Backoff, PULSE};

/// How long calls wait for a connection before they go through a master.
const DIAL_PATIENCE: Duration = Duration::from_secs(1);
/// A route that answers no ping for this long is given up.
const ROUTE_SILENCE: Duration = ATTEMPT;
/// Or for this long, if the peer has meanwhile answered through a master.
const BAD_LINK_SILENCE: Duration = Duration::from_millis(1250);
/// A node with this many bad links tests all its others, or a call could meet them one by one.
const MANY_BAD_LINKS: usize = 2;

const MEMBERS_OF_A_SMALL_FARM: usize = 128;
const GREETING_GAP: Duration = Duration::from_millis(10);
/// A handshake costs about as much as a master spends on passing this many calls on.
const CALLS_WORTH_A_CONNECTION: u32 = 16;
/// A call of this size is worth a connection by itself, since bulk would hold up a master's grants.
const BULK_BYTES: usize = 8 << 10;
/// In a large farm, a peer that has not been called for this long is forgotten.
const IDLE_PEER_LIFE: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub enum Path {
    Direct(Sender),
    Through(MasterId),
}

impl Path {
    pub fn send(&self, core: &Calling, to: Incarnation, frame: CallFrame) {
        match self {
            Self::Direct(sender) => sender.send(&frame),
            Self::Through(master) => {
                core.life.masters.send(*master, &ToMaster::Relay { to, frame })
            }
        }
    }
}

/// The calling side of a pair of members.
pub struct Peer {
    pub unanswered: Unanswered,
    /// The one that every unanswered call has taken, which keeps them in order.
    route: Option<Path>,
    /// The frames that wait for a route.
    backlog: Vec<CallFrame>,
    /// A connection that will be the route as soon as the relay is idle.
    direct: Option<Sender>,
    /// On the attentive clock.
    pinged_at: Option<Instant>,
    /// The master through which it has answered since, though its direct route has not.
    heard_through: Option<(MasterId, Instant)>,
    /// The direct route is to be tested even while no call is waiting.
    is_suspect: bool,
    /// Grades the direct link. It is read only while that is in use or in trouble.
    gauge: Gauge,
    is_in_use: bool,
    dialler: Option<AbortHandle>,
    /// `None` if it was met in a small farm, and so is kept for good.
    recent_calls: Option<RecentCalls>,
}

struct RecentCalls {
    count: u32,
    last: Instant,
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.dialler.iter().for_each(AbortHandle::abort);
    }
}

impl Peer {
    pub fn send(&mut self, core: &Rc<Calling>, to: Incarnation, frame: CallFrame) {
        self.is_in_use = true;
        if let Some(recent) = &mut self.recent_calls {
            *recent = RecentCalls { count: recent.count.saturating_add(1), last: now() };
            let is_bulk =
                matches!(&frame, CallFrame::Request { body, .. } if body.len() >= BULK_BYTES);
            let is_worth_it = is_bulk || recent.count >= CALLS_WORTH_A_CONNECTION;
            // It waits for the connection, unless that would let it overtake another call.
            if is_bulk && self.dialler.is_none() && self.unanswered.count() <= 1 {
                self.route = None;
            } else if self.route.is_none()
                && self.backlog.is_empty()
                && let Some(relay) = core.good_relay()
            {
                self.take_route(core, to, Path::Through(relay));
            }
            if self.dialler.is_none() && (is_worth_it || self.route.is_none()) {
                self.dialler = Some(core.start_dialler(to, None));
            }
        }
        match &self.route {
            Some(path) => path.send(core, to, frame),
            None => self.backlog.push(frame),
        }
    }

    /// Returns whether the route is direct already.
    pub fn connect(&mut self, core: &Rc<Calling>, to: Incarnation) -> bool {
        self.recent_calls.iter_mut().for_each(|recent| recent.last = now());
        self.dialler.get_or_insert_with(|| core.start_dialler(to, None));
        matches!(self.route, Some(Path::Direct(_)))
    }

    pub fn heard(&mut self, path: &Path) {
        if let (Some(Path::Direct(_)), &Path::Through(master)) = (&self.route, path) {
            self.heard_through = self.pinged_at.and(self.heard_through.or(Some((master, now()))));
        } else {
            self.end_test();
            self.prefer_direct();
        }
    }

    pub fn suspect(&mut self) {
        self.is_suspect = matches!(self.route, Some(Path::Direct(_)));
    }

    pub fn is_slow_to_answer_a_ping(&self) -> bool {
        self.heard_through.is_some()
    }

    /// Returns whether the direct link is being probed.
    fn probe(&mut self, slight_delay: SlightDelay, now: Instant) -> bool {
        let sender = match &self.route {
            Some(Path::Direct(sender)) => Some(sender),
            _ => self.direct.as_ref(),
        };
        let is_watched = std::mem::take(&mut self.is_in_use) || self.gauge.grade() != Grade::Good;
        is_watched
            && sender
                .is_some_and(|it| self.gauge.probe(it, false, &CallFrame::Probe, slight_delay, now))
    }

    fn is_forgettable(&self) -> bool {
        self.recent_calls.as_ref().is_some_and(|recent| recent.last.elapsed() >= IDLE_PEER_LIFE)
            && self.unanswered.oldest().is_none()
    }

    fn end_test(&mut self) {
        (self.pinged_at, self.heard_through, self.is_suspect) = (None, None, false);
    }

    fn prefer_direct(&mut self) {
        if self.unanswered.oldest().is_none()
            && (self.route.is_none() || self.gauge.grade() != Grade::Bad)
            && let Some(direct) = self.direct.take()
        {
            self.route = Some(Path::Direct(direct));
        }
    }

    fn take_route(&mut self, core: &Calling, to: Incarnation, path: Path) {
        self.backlog.drain(..).for_each(|frame| path.send(core, to, frame));
        self.route = Some(path);
    }

    fn break_route(&mut self, error: CallError) {
        if let Some(Path::Direct(sender)) = self.route.take() {
            sender.close();
        }
        self.end_test();
        self.unanswered.fail(error);
        self.prefer_direct();
    }
}

impl Calling {
    /// `accepted` is a connection that the peer made, which serves in both directions.
    pub(super) fn meet(self: &Rc<Self>, to: Incarnation, accepted: Option<Connection>) -> Peer {
        let is_kept = self.is_farm_small();
        let (unanswered, backlog) = (Unanswered::default(), Vec::new());
        Peer {
            unanswered,
            route: None,
            backlog,
            direct: None,
            pinged_at: None,
            heard_through: None,
            is_suspect: false,
            gauge: Gauge::default(),
            is_in_use: false,
            dialler: is_kept.then(|| self.start_dialler(to, accepted)),
            recent_calls: (!is_kept).then(|| RecentCalls { count: 0, last: now() }),
        }
    }

    fn is_farm_small(&self) -> bool {
        self.life.view.borrow().members.len() <= MEMBERS_OF_A_SMALL_FARM
    }

    fn start_dialler(
        self: &Rc<Self>,
        to: Incarnation,
        accepted: Option<Connection>,
    ) -> AbortHandle {
        let address = self.life.view.borrow().members[&to].address;
        let (work, dialler) = abortable(Rc::clone(self).keep_connected(to, address, accepted));
        self.life.tasks.spawn(async move { work.await.unwrap_or(()) });
        dialler
    }

    fn good_relay(&self) -> Option<MasterId> {
        let relays = self.life.masters.well_connected(&self.life.view());
        (!relays.is_empty()).then(|| relays[random() as usize % relays.len()])
    }

    fn edit_peer(&self, peer: Incarnation, edit: impl FnOnce(&mut Peer)) {
        self.calls.peers.borrow_mut().get_mut(&peer).map(edit);
    }

    async fn keep_connected(
        self: Rc<Self>,
        to: Incarnation,
        address: SocketAddr,
        mut accepted: Option<Connection>,
    ) {
        let mut backoff = Backoff::new();
        loop {
            let connection = match accepted.take() {
                None => self.dial(to, address).await,
                accepted => accepted,
            };
            let Some(Connection { sender, mut receiver, .. }) = connection else {
                backoff.wait().await;
                continue;
            };
            self.edit_peer(to, |peer| match peer.route {
                None => peer.take_route(&self, to, Path::Direct(sender.clone())),
                Some(_) => peer.direct = Some(sender.clone()),
            });
            self.take_frames(to, &mut receiver, Path::Direct(sender)).await;
            self.edit_peer(to, |peer| {
                peer.direct = None;
                if matches!(peer.route, Some(Path::Direct(_))) {
                    peer.break_route(CallError::Broken);
                }
            });
            backoff = Backoff::new();
            backoff.wait().await;
        }
    }

    async fn dial(&self, to: Incarnation, address: SocketAddr) -> Option<Connection> {
        let attempt = async {
            let mut connection =
                self.life.environment.network.connect(address, Service::Calls).await?;
            let roster_epoch = self.life.view.borrow().roster_epoch;
            connection.sender.send(&CallOpening::Peer {
                from: self.life.incarnation,
                to,
                roster_epoch,
            });
            // Another process may have the port by now, and must not be taken for a route.
            connection.receiver.receive::<CallFrame>().await.map(|_| connection)
        };
        timeout(ATTEMPT, attempt).await.ok()?.ok()
    }

    /// Connects ahead of need, or else a small farm's first second of work would be thousands of TLS
    /// handshakes. Younger members do the same, so it need only turn to the older ones.
    pub(super) async fn greet_older_members(self: Rc<Self>) {
        let view = self.life.view();
        let mut by_age: Vec<_> = view.live().map(|(id, entry)| (entry.joined_epoch, id)).collect();
        by_age.sort();
        let older =
            by_age.iter().rev().map(|&(_, id)| id).skip_while(|&id| id != self.life.incarnation);
        for id in older.skip(1).take_while(|_| self.is_farm_small()) {
            if self.is_member(id) {
                self.calls.peers.borrow_mut().entry(id).or_insert_with(|| self.meet(id, None));
            }
            sleep(GREETING_GAP).await;
        }
    }

    async fn take_frames(self: &Rc<Self>, from: Incarnation, receiver: &mut Receiver, path: Path) {
        while let Ok(frame) = receiver.receive().await {
            // Most frames are ready, and need no timer.
            if !self.is_ready_for(&frame) && !self.await_readiness(&frame, now() + ABANDONED).await
            {
                return;
            }
            self.take_frame(from, frame, &path);
        }
    }

    /// It cannot wait in the master's connection, which may be the one to bring the view.
    pub(super) fn take_relayed(self: &Rc<Self>, by: MasterId, from: Incarnation, frame: CallFrame) {
        let (core, deadline) = (Rc::clone(self), now() + ABANDONED);
        self.life.tasks.spawn(async move {
            let _in_order = core.calls.relay_order.lock().await;
            if core.is_ready_for(&frame) || core.await_readiness(&frame, deadline).await {
                core.take_frame(from, frame, &Path::Through(by));
            }
        });
    }

    /// For one peer, or for all.
    pub(super) fn relay_broken(&self, master: MasterId, only: Option<Incarnation>) {
        for (&id, peer) in self.calls.peers.borrow_mut().iter_mut() {
            if only.is_none_or(|only| only == id)
                && matches!(peer.route, Some(Path::Through(relay)) if relay == master)
            {
                // A master's death says nothing against the peer, so nobody should wait for its fencing.
                peer.break_route(only.map_or(CallError::Rerouted, |_| CallError::Broken));
            }
        }
    }

    /// On the direct connections that there are now.
    pub(super) fn bytes_delivered_to_peers(&self) -> u64 {
        self.calls.peers.borrow().values().map(|peer| peer.gauge.delivered_bytes()).sum()
    }

    /// Moves calls off bad links, if a master offers a better way. Returns whether it probed any.
    pub(super) fn probe_peers(&self, slight_delay: SlightDelay, now: Instant) -> bool {
        let mut has_probed = false;
        for (&to, peer) in self.calls.peers.borrow_mut().iter_mut() {
            has_probed |= peer.probe(slight_delay, now);
            if peer.gauge.grade() == Grade::Bad
                && matches!(peer.route, Some(Path::Direct(_)))
                && let Some(relay) = self.good_relay()
            {
                tracing::warn!(peer = %to, "the link to a peer is bad; calling through a master");
                peer.break_route(CallError::Rerouted);
                peer.route = Some(Path::Through(relay));
            }
        }
        has_probed
    }

    /// Called with each pulse. Calls that are answered promptly cause no pings.
    pub(super) fn watch_peers(&self) {
        let now = self.life.masters.clock.now();
        let relays = self.life.masters.in_touch(&self.life.view());
        let any_relay = || relays[random() as usize % relays.len()];
        let (mut peers, mut found_a_bad_link) = (self.calls.peers.borrow_mut(), false);
        peers.retain(|_, peer| !peer.is_forgettable());
        for (&to, peer) in peers.iter_mut() {
            peer.unanswered.forget_abandoned();
            peer.prefer_direct();
            let waited = peer.unanswered.oldest().map(Instant::elapsed);
            let Some(waited) = waited.max(peer.is_suspect.then_some(PULSE)) else {
                peer.backlog.clear();
                peer.end_test();
                continue;
            };
            match (&peer.route, peer.pinged_at) {
                (None, _) if waited >= DIAL_PATIENCE && !relays.is_empty() => {
                    peer.take_route(self, to, Path::Through(any_relay()));
                }
                (Some(path), None) if waited >= PULSE => {
                    path.send(self, to, CallFrame::Ping);
                    peer.pinged_at = Some(now);
                }
                (Some(_), Some(pinged_at)) if now - pinged_at >= ROUTE_SILENCE => {
                    tracing::warn!(peer = %to, "a peer does not answer; trying another route");
                    peer.break_route(CallError::Broken);
                }
                (Some(Path::Direct(_)), Some(pinged_at)) => match peer.heard_through {
                    Some((relay, heard))
                        if now - pinged_at >= BAD_LINK_SILENCE && heard.elapsed() >= PULSE / 2 =>
                    {
                        tracing::warn!(peer = %to, "a peer answers only through a master");
                        peer.break_route(CallError::Rerouted);
                        peer.route.get_or_insert(Path::Through(relay));
                        found_a_bad_link = true;
                    }
                    None if !relays.is_empty() => {
                        Path::Through(any_relay()).send(self, to, CallFrame::Ping);
                    }
                    _ => {}
                },
                _ => {}
            }
        }
        let relayed = peers.values().filter(|peer| matches!(peer.route, Some(Path::Through(_))));
        if found_a_bad_link && relayed.count() >= MANY_BAD_LINKS {
            peers.values_mut().for_each(Peer::suspect);
        }
    }

    pub(super) fn note_leave(&self, peer: Incarnation) {
        self.calls.left.borrow_mut().insert(peer);
        self.drop_departed_peers(&self.life.view());
        self.life.announce();
    }

    pub(super) fn drop_departed_peers(&self, view: &View) {
        self.calls.left.borrow_mut().retain(|id| view.members.contains_key(id));
        self.calls.peers.borrow_mut().retain(|&id, peer| {
            if !self.is_member(id) {
                peer.unanswered.fail(CallError::PeerGone);
            }
            self.is_member(id)
        });
    }
}

impl Core {
    pub(super) async fn accept_peers(self: Rc<Self>, mut listener: Box<dyn Listener>) {
        loop {
            let connection = listener.accept().await;
            self.life.tasks.spawn(Rc::clone(&self).welcome(connection));
        }
    }

    async fn welcome(self: Rc<Self>, mut connection: Connection) {
        let opening = timeout(ABANDONED, connection.receiver.receive()).await;
        let (from, roster_epoch) = match opening {
            Ok(Ok(CallOpening::Peer { from, to, roster_epoch })) if to == self.life.incarnation => {
                (from, roster_epoch)
            }
            Ok(Ok(CallOpening::Inspect { to, question })) if to == self.life.incarnation => {
                return self.locking.answer(question, &connection.sender).await;
            }
            Ok(Ok(CallOpening::Hold { to, length })) if to == self.life.incarnation => {
                return self.standing.hold_writes(length, connection).await;
            }
            _ => return,
        };
        let caught_up =
            timeout(ABANDONED, self.life.until(|| self.life.view.borrow().epoch >= roster_epoch));
        if caught_up.await.is_err() || !self.calling.is_member(from) {
            return;
        }
        connection.sender.send(&CallFrame::Pong);
        if self.calling.is_farm_small()
            && let Entry::Vacant(vacant) = self.calling.calls.peers.borrow_mut().entry(from)
        {
            vacant.insert(self.calling.meet(from, Some(connection)));
            return;
        }
        // Each calls on a connection of its own, and so can close that without breaking the other's calls.
        self.calling
            .take_frames(from, &mut connection.receiver, Path::Direct(connection.sender))
            .await;
    }
}
