//! Calls between members: requests, replies, and the rule that departures are causal.
//! `peers` finds the routes.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use glockworks_lock::Incarnation;
use glockworks_runtime::{Instant, now, sleep, timeout, timeout_at};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{Mutex, oneshot};

use super::Life;
use super::peers::{Path, Peer};
use crate::observer::{Actor, Awaited};
use crate::protocol::{CallFrame, MAX_BODY_BYTES};

const FIRST_RETRY_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A master can drop an answer without its caller's route breaking. This doubles each time that it
/// runs out, so that a slow handler is heard in the end.
const FIRST_ANSWER_PATIENCE: Duration = Duration::from_secs(4);

pub type CallHandler = Rc<dyn Fn(Incarnation, Bytes) -> LocalBoxFuture<'static, Bytes>>;

/// After any of these, the peer may have run the call, or may yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error("the peer is no longer a member")]
    PeerGone,
    /// Trying again at once is fine: another route is tried.
    #[error("the connection to the peer broke")]
    Broken,
    /// As `Broken`, but the peer is alive, and within reach through a master.
    #[error("the link to the peer is bad")]
    Rerouted,
    #[error("the request or its reply does not fit in a frame")]
    TooLarge,
    #[error("this node was fenced, and must join the cluster again")]
    Fenced,
}

#[derive(Default)]
pub struct Calls {
    pub handler: RefCell<Option<CallHandler>>,
    /// Those that this member has a connection with, or wants one.
    pub peers: RefCell<FxHashMap<Incarnation, Peer>>,
    /// Those that a master has heard leave, and that the view still lists.
    pub left: RefCell<FxHashSet<Incarnation>>,
    /// Queues the frames that came through masters.
    pub relay_order: Mutex<()>,
    /// Notices that wait for the next answer to their peer, with when the oldest must go by itself.
    riders: RefCell<FxHashMap<Incarnation, (Instant, Vec<Bytes>)>>,
    last_number: Cell<u64>,
    late_hosts: RefCell<Vec<Weak<(Subject, Incarnation)>>>,
}

/// While it lasts, a call that has been given up excuses late demotes as if it were still unanswered.
pub struct LateHost {
    _entry: Rc<(Subject, Incarnation)>,
}

/// The calls to one peer that have no answer yet, oldest first.
#[derive(Default)]
pub struct Unanswered(BTreeMap<u64, (Instant, Actor, Subject, Caller)>);

/// The inode that a call is about, if it is about one.
pub type Subject = Option<u64>;
type Caller = oneshot::Sender<Result<Bytes, CallError>>;

impl Unanswered {
    pub fn fail(&mut self, error: CallError) {
        for (.., caller) in std::mem::take(&mut self.0).into_values() {
            let _ = caller.send(Err(error));
        }
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn oldest(&self) -> Option<Instant> {
        self.0.values().next().map(|&(since, ..)| since)
    }

    pub fn forget_abandoned(&mut self) {
        self.0.retain(|_, (.., caller)| !caller.is_closed());
    }
}

impl Calls {
    /// For each subject, a peer that has left a call unanswered for `long`.
    pub fn slow(&self, long: Duration) -> BTreeMap<Subject, Incarnation> {
        let (peers, now) = (self.peers.borrow(), now());
        let slow = peers.iter().flat_map(|(&id, peer)| {
            let old = peer.unanswered.0.values().take_while(|(since, ..)| now - *since >= long);
            old.map(move |&(_, _, subject, _)| (subject, id))
        });
        let late_hosts = self.late_hosts.borrow();
        slow.chain(late_hosts.iter().filter_map(|it| it.upgrade().as_deref().copied())).collect()
    }

    /// The peers whose answers have been awaited for `long`, and are still wanted.
    pub fn awaited_for(&self, long: Duration) -> Vec<Incarnation> {
        let is_late = |peer: &Peer| {
            let mut old = peer.unanswered.0.values().take_while(|it| it.0.elapsed() >= long);
            old.any(|(.., caller)| !caller.is_closed())
        };
        let peers = self.peers.borrow();
        let mut late = Vec::from_iter(peers.iter().filter(|it| is_late(it.1)).map(|it| *it.0));
        late.sort_unstable();
        late
    }

    pub fn note_late_host(&self, inode: u64, host: Incarnation) -> LateHost {
        let (entry, mut late_hosts) = (Rc::new((Some(inode), host)), self.late_hosts.borrow_mut());
        late_hosts.retain(|it| it.strong_count() > 0);
        late_hosts.push(Rc::downgrade(&entry));
        LateHost { _entry: entry }
    }

    /// Who waits for which answer, and since when.
    pub fn awaited(&self) -> Vec<(Actor, Awaited, Instant)> {
        let peers = self.peers.borrow();
        let calls = peers.iter().flat_map(|(&id, peer)| {
            let wanted = peer.unanswered.0.iter().filter(|(_, (.., caller))| !caller.is_closed());
            wanted.map(move |(&number, &(since, actor, ..))| {
                (actor, Awaited::Peer(id, number), since)
            })
        });
        calls.collect()
    }

    pub fn is_testing_a_route(&self) -> bool {
        self.peers.borrow().values().any(Peer::is_slow_to_answer_a_ping)
    }

    pub fn fail_all(&self) {
        self.peers.take().values_mut().for_each(|peer| peer.unanswered.fail(CallError::Fenced));
        self.handler.take();
    }
}

/// Calls are numbered from one.
const NOT_TO_BE_ANSWERED: u64 = 0;

pub(super) struct Calling {
    pub life: Rc<Life>,
    pub calls: Calls,
}

impl Calling {
    pub(super) fn is_member(&self, who: Incarnation) -> bool {
        self.life.view.borrow().is_live(who) && !self.calls.left.borrow().contains(&who)
    }

    /// Nothing is left of it: no lock, no lease and no cache.
    pub(super) fn is_gone(&self, who: Incarnation) -> bool {
        !self.life.view.borrow().members.contains_key(&who)
            || self.calls.left.borrow().contains(&who)
    }

    pub(super) fn call_until_gone(
        self: &Rc<Self>,
        to: Incarnation,
        subject: Subject,
        body: Bytes,
    ) -> impl Future<Output = Result<Bytes, CallError>> + use<> {
        let (core, mut call) = (Rc::clone(self), self.call(to, subject, body.clone()));
        async move {
            let (mut pause, mut patience) = (FIRST_RETRY_PAUSE, FIRST_ANSWER_PATIENCE);
            loop {
                match timeout(patience, call).await {
                    Ok(Err(CallError::Broken | CallError::Rerouted)) => {
                        sleep(pause).await;
                        pause = LONGEST_RETRY_PAUSE.min(pause * 2);
                    }
                    Ok(outcome) => return outcome,
                    Err(_) => patience *= 2,
                }
                call = core.call(to, subject, body.clone());
            }
        }
    }

    pub(super) fn call(
        self: &Rc<Self>,
        to: Incarnation,
        subject: Subject,
        body: Bytes,
    ) -> impl Future<Output = Result<Bytes, CallError>> + use<> {
        let answer = self.start_call(to, subject, body);
        async move { answer?.await.unwrap_or(Err(CallError::Fenced)) }
    }

    pub(super) fn notify(self: &Rc<Self>, to: Incarnation, body: Bytes) {
        let (number, roster_epoch) = (NOT_TO_BE_ANSWERED, self.life.view.borrow().roster_epoch);
        if !self.life.is_over() && self.is_member(to) {
            let mut peers = self.calls.peers.borrow_mut();
            let peer = peers.entry(to).or_insert_with(|| self.meet(to, None));
            peer.send(self, to, CallFrame::Request { number, roster_epoch, body });
        }
    }

    pub(super) fn notify_in_passing(
        self: &Rc<Self>,
        peers: Vec<Incarnation>,
        body: &Bytes,
        patience: Duration,
    ) {
        let (core, due) = (Rc::clone(self), now() + patience);
        for &to in &peers {
            let mut riders = self.calls.riders.borrow_mut();
            let (first_due, bodies) = riders.entry(to).or_insert((due, Vec::new()));
            *first_due = due.min(*first_due);
            bodies.push(body.clone());
        }
        self.life.tasks.spawn(async move {
            sleep(patience).await;
            for to in peers {
                if core.calls.riders.borrow().get(&to).is_some_and(|it| it.0 <= due) {
                    core.take_riders(to).into_iter().for_each(|body| core.notify(to, body));
                }
            }
        });
    }

    fn take_riders(&self, to: Incarnation) -> Vec<Bytes> {
        self.calls.riders.borrow_mut().remove(&to).map(|it| it.1).unwrap_or_default()
    }

    fn start_call(
        self: &Rc<Self>,
        to: Incarnation,
        subject: Subject,
        body: Bytes,
    ) -> Result<oneshot::Receiver<Result<Bytes, CallError>>, CallError> {
        let view = self.life.view.borrow();
        if self.life.is_over() {
            return Err(CallError::Fenced);
        } else if !self.is_member(to) {
            return Err(CallError::PeerGone);
        } else if body.len() > MAX_BODY_BYTES {
            return Err(CallError::TooLarge);
        }
        let number = self.calls.last_number.get() + 1;
        self.calls.last_number.set(number);
        let (caller, answer) = oneshot::channel();
        let mut peers = self.calls.peers.borrow_mut();
        let peer = peers.entry(to).or_insert_with(|| self.meet(to, None));
        peer.unanswered.0.insert(number, (now(), Actor::current(), subject, caller));
        self.life.environment.observer.count(|totals| &mut totals.calls_to_hosts);
        peer.send(self, to, CallFrame::Request { number, roster_epoch: view.roster_epoch, body });
        Ok(answer)
    }

    /// Waits until `frame` may be taken, and returns false if that is not so by `deadline`. The
    /// masters bring the view that it lacks within moments. If they do not, this member is about to
    /// be fenced, or else there is no such view and the frame must not hold up those behind it.
    pub(super) async fn await_readiness(&self, frame: &CallFrame, deadline: Instant) -> bool {
        timeout_at(deadline, self.life.until(|| self.is_ready_for(frame))).await.is_ok()
    }

    pub(super) fn is_ready_for(&self, frame: &CallFrame) -> bool {
        let epoch = self.life.view.borrow().epoch;
        match *frame {
            CallFrame::Request { roster_epoch, .. } => {
                epoch >= roster_epoch && self.calls.handler.borrow().is_some()
            }
            CallFrame::Reply { roster_epoch, .. } => epoch >= roster_epoch,
            CallFrame::Ping | CallFrame::Pong | CallFrame::Probe | CallFrame::ProbeAnswer => true,
        }
    }

    /// Answers go back along `path`.
    pub(super) fn take_frame(self: &Rc<Self>, from: Incarnation, frame: CallFrame, path: &Path) {
        if self.life.is_over() || !self.is_member(from) {
            return;
        }
        match frame {
            CallFrame::Request { number, body, .. } => {
                let Some(handler) = self.calls.handler.borrow().clone() else { return };
                let (work, core, path) = (handler(from, body), Rc::clone(self), path.clone());
                if number != NOT_TO_BE_ANSWERED {
                    self.life.environment.observer.note_hosted_call();
                }
                self.life.tasks.spawn(async move {
                    let body = Actor::Guest(from, number).awaits(work).await;
                    if number == NOT_TO_BE_ANSWERED {
                        return;
                    }
                    core.life.outwait_unreachable_cache().await;
                    let body = Some(body).filter(|body| body.len() <= MAX_BODY_BYTES);
                    let roster_epoch = core.life.view.borrow().roster_epoch;
                    path.send(&core, from, CallFrame::Reply { number, roster_epoch, body });
                    for body in core.take_riders(from) {
                        let number = NOT_TO_BE_ANSWERED;
                        path.send(&core, from, CallFrame::Request { number, roster_epoch, body });
                    }
                });
            }
            CallFrame::Probe => path.send(self, from, CallFrame::ProbeAnswer),
            CallFrame::ProbeAnswer => {}
            CallFrame::Ping => {
                path.send(self, from, CallFrame::Pong);
                if let Path::Through(_) = path {
                    // It doubts the link between us, so this side should test it too.
                    self.calls.peers.borrow_mut().get_mut(&from).map(Peer::suspect);
                }
            }
            CallFrame::Reply { .. } | CallFrame::Pong => {
                let mut peers = self.calls.peers.borrow_mut();
                let Some(peer) = peers.get_mut(&from) else { return };
                if let CallFrame::Reply { number, body, .. } = frame
                    && let Some((sent, .., caller)) = peer.unanswered.0.remove(&number)
                {
                    self.life.environment.observer.note_answer(sent.elapsed());
                    let _ = caller.send(body.ok_or(CallError::TooLarge));
                }
                peer.heard(path);
            }
        }
    }
}
