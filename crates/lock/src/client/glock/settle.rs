//! The one routine that decides what a glock does next.

use std::collections::VecDeque;
use std::time::Duration;

use glockworks_runtime::Instant;

use super::{Claim, Demote, Glock, Recall};
use crate::client::ClientAction;
use crate::client::context::Context;
use crate::message::{Ask, FromGlock, IfBusy};
use crate::{Deferral, LockError, Mode, Request, RequestId};

impl Glock {
    pub(super) fn settle(&mut self, context: &mut Context) {
        self.resume_release(context);
        self.admit(context);
        while self.blocks_tries() && self.waiters.front().is_some_and(|first| first.is_try()) {
            self.refuse_first(LockError::WouldBlock { holder: None }, context);
            self.admit(context);
        }
        self.cancel_unwanted_claim(context);
        if self.holders == 0 && self.demote.is_none() {
            match self.recall {
                Some(_) if self.keepers > 0 => {}
                Some(recall) => self.obey(recall, context),
                None => self.convert_for_first_waiter(context),
            }
        }
        if self.waiters.is_empty() {
            // Most glocks are idle for most of their lives, and should own no queue then.
            self.waiters = VecDeque::new();
            if self.recall.is_none() {
                self.clear_alarm(context);
            }
        }
    }

    fn resume_release(&mut self, context: &mut Context) {
        if self.claim == Claim::None && std::mem::take(&mut self.is_disowned) {
            match self.mode {
                Mode::Unlocked => context.emit(ClientAction::Released { lock: self.lock }),
                _ => self.recall_to(Mode::Unlocked, Duration::ZERO).awaited = true,
            }
        }
    }

    /// Whether a new caller may be considered without queueing.
    pub(super) fn is_open_to(&self, request: &Request, now: Instant) -> bool {
        self.demote.is_none()
            && match self.recall {
                None => self.waiters.is_empty(),
                Some(_) if request.ahead_of_demote => true,
                Some(recall) => self.may_put_off(recall, now) && self.waiters.is_empty(),
            }
    }

    fn may_put_off(&self, recall: Recall, now: Instant) -> bool {
        self.keepers > 0 || now < self.end_of_hold(recall)
    }

    /// The mode in which the cached lock, and its present holders, let this request run.
    pub(super) fn admissible(&self, request: &Request) -> Option<Mode> {
        let mode = match (self.mode, request.mode) {
            (Mode::Deferred, _) if request.deferral.accepts() => Mode::Deferred,
            (Mode::Exclusive, Mode::Shared) => Mode::Shared,
            (cached, wanted) if cached == wanted => wanted,
            _ => return None,
        };
        (self.holders == 0 || mode.is_compatible_with(self.holders_mode)).then_some(mode)
    }

    /// Whether a waiter that was not admitted would have to wait for more than a master's answer.
    pub(super) fn blocks_tries(&self) -> bool {
        self.holders > 0 || self.recall.is_some()
    }

    pub(super) fn add_holder(&mut self, mode: Mode) {
        self.holders += 1;
        self.holders_mode = mode;
        self.wrote |= mode == Mode::Exclusive;
        if let Some(recall) = &mut self.recall {
            recall.linger_until = None;
        }
    }

    fn admit(&mut self, context: &mut Context) {
        if self.demote.is_some() {
            return;
        }
        if self.recall.is_none_or(|recall| self.may_put_off(recall, context.now)) {
            self.admit_in_order(context);
        }
        if self.recall.is_some() {
            let mut place = 0;
            while let Some(waiter) = self.waiters.get(place) {
                if !(waiter.request.ahead_of_demote && self.admit_one(place, context)) {
                    place += 1;
                }
            }
        }
    }

    pub(super) fn admit_in_order(&mut self, context: &mut Context) {
        while !self.waiters.is_empty() && self.admit_one(0, context) {}
    }

    fn admit_one(&mut self, place: usize, context: &mut Context) -> bool {
        let waiter = self.waiters[place];
        let Some(mode) = self.admissible(&waiter.request) else { return false };
        self.waiters.remove(place);
        self.add_holder(mode);
        context.emit(ClientAction::Granted { ticket: waiter.ticket, lock: self.lock, mode });
        true
    }

    pub(super) fn refuse_first(&mut self, error: LockError, context: &mut Context) {
        if let Some(waiter) = self.waiters.pop_front() {
            context.counters.refusals += 1;
            context.emit(ClientAction::Failed { ticket: waiter.ticket, error });
        }
    }

    /// A request left in the master's queue would hold up everyone behind it.
    fn cancel_unwanted_claim(&mut self, context: &mut Context) {
        let Claim::Asking { id, ask } = self.claim else { return };
        let wanted = self.waiters.front().is_some_and(|first| first.ask() == ask);
        if !wanted && (ask.if_busy.queues() || self.waiters.is_empty()) {
            self.claim = Claim::Cancelling { id };
            context.counters.cancels += 1;
            context.tell_master(self.lock, FromGlock::Cancel { id });
        }
    }

    fn obey(&mut self, recall: Recall, context: &mut Context) {
        if self.claim != Claim::None && !recall.by_master {
            // A grant could cross the demote. The outcome brings us back here.
            return;
        }
        let linger_until = (recall.linger_until)
            .unwrap_or_else(|| context.now + self.forecast.linger())
            .min(self.end_of_hold(recall));
        if self.waiters.is_empty() && context.now < linger_until {
            self.recall = Some(Recall { linger_until: Some(linger_until), ..recall });
            self.wake_by(linger_until, context);
        } else {
            self.start_demote(self.mode.meet(recall.to), context);
        }
    }

    fn convert_for_first_waiter(&mut self, context: &mut Context) {
        let (Claim::None, Some(first)) = (self.claim, self.waiters.front()) else { return };
        let ask = first.ask();
        match (self.mode, ask.mode) {
            (Mode::Unlocked, _) | (Mode::Shared, Mode::Exclusive) => {
                if self.is_linked(context) {
                    let id = RequestId(context.next_number());
                    self.claim = Claim::Asking { id, ask };
                    self.forecast = context.handoffs.forecast(self.lock, context.now);
                    let ask = self.looking_ahead(ask);
                    context.counters.requests += 1;
                    let head_starts = self.waiters.iter().map(|it| it.request.head_start_ms);
                    let head_start_ms = head_starts.max().unwrap_or(0);
                    context.tell_master(self.lock, FromGlock::Request { id, ask, head_start_ms });
                }
            }
            (Mode::Exclusive, wanted) => self.start_demote(wanted, context),
            (Mode::Shared | Mode::Deferred, _) => self.start_demote(Mode::Unlocked, context),
        }
    }

    /// A reader that is followed by a writer would otherwise wait for one round of the other nodes
    /// to read, and for another to write. A caller that refuses deferral gets just what it asks.
    fn looking_ahead(&self, ask: Ask) -> Ask {
        let may_rise = ask.mode == Mode::Shared
            && ask.if_busy == IfBusy::Queue
            && ask.deferral == Deferral::Accept;
        if may_rise && self.forecast.expects_write() {
            Ask { mode: Mode::Exclusive, ..ask }
        } else {
            ask
        }
    }

    fn start_demote(&mut self, to: Mode, context: &mut Context) {
        self.demote = Some(Demote { to, started: context.now });
        context.departing += usize::from(to == Mode::Unlocked);
        context.counters.demotes += 1;
        context.emit(ClientAction::Demote { lock: self.lock, from: self.mode, to });
    }
}
