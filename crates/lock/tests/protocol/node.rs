//! A client, and a driver for it that does nothing until told to.

use std::collections::BTreeMap;

use glockworks_lock::records::{Operation, Owner, RecordResult, Target};
use glockworks_lock::{
    Acquired, Client, ClientAction, ClientSettings, LockError, LockId, MasterId, Mode, Request,
    Ticket, ToClient, ToMaster,
};
use glockworks_runtime::Instant;

#[derive(Clone, Hash)]
pub struct Node {
    pub client: Client,
    pub now: Instant,
    pub holders: Vec<(LockId, Mode)>,
    pub waiters: Vec<(LockId, Ticket)>,
    /// The targets of the demotes in progress.
    pub demotes: BTreeMap<LockId, Mode>,
    pub releases: Vec<LockId>,
    pub record_calls: Vec<(Ticket, (Target, u64))>,
    pub errors: Vec<LockError>,
    pub record_results: Vec<RecordResult>,
    pub outbox: Vec<(MasterId, ToMaster)>,
}

impl Node {
    pub fn new(settings: ClientSettings) -> Self {
        Self {
            client: Client::new(ClientSettings { trace_modes: true, ..settings }),
            now: Instant::ORIGIN,
            holders: Vec::new(),
            waiters: Vec::new(),
            demotes: BTreeMap::new(),
            releases: Vec::new(),
            record_calls: Vec::new(),
            errors: Vec::new(),
            record_results: Vec::new(),
            outbox: Vec::new(),
        }
    }

    pub fn acquire(&mut self, lock: LockId, request: Request) {
        match self.client.acquire(lock, request, self.now) {
            Acquired::Held(mode) => self.admit(lock, mode),
            Acquired::Waiting(ticket) => self.waiters.push((lock, ticket)),
            Acquired::Failed(error) => self.errors.push(error),
        }
    }

    pub fn cancel(&mut self, place: usize) {
        let (lock, ticket) = self.waiters.remove(place);
        assert!(self.client.cancel(lock, ticket, self.now), "a waiter was forgotten");
    }

    pub fn unhold(&mut self, lock: LockId) {
        let place = self.holders.iter().position(|&(held, _)| held == lock).expect("not a holder");
        self.holders.remove(place);
        self.client.unhold(lock, self.now);
    }

    pub fn finish_demote(&mut self, lock: LockId) {
        let to = self.demotes.remove(&lock).expect("no demote is in progress");
        self.client.demoted(lock, self.now);
        // Taken here, so that `carry_out_actions` can insist that no other fall ever happens.
        let fall = self.client.poll_action();
        assert!(matches!(fall, Some(ClientAction::ModeChanged { to: mode, .. }) if mode == to));
    }

    pub fn release(&mut self, lock: LockId) {
        if !self.client.release(lock, self.now) && !self.releases.contains(&lock) {
            self.releases.push(lock);
        }
    }

    pub fn record(&mut self, target: Target, owner: Owner, operation: Operation) {
        let ticket = self.client.request_record(target, owner, operation, self.now);
        self.record_calls.push((ticket, (target, owner.id)));
    }

    pub fn receive(&mut self, from: MasterId, message: ToClient) {
        self.client.handle(from, message, self.now).unwrap();
    }

    pub fn set_clock(&mut self, now: Instant) {
        self.now = now;
        if self.client.next_timeout().is_some_and(|due| due <= now) {
            self.client.handle_timeout(now);
        }
    }

    /// Also checks every promise that a client makes to its driver.
    pub fn carry_out_actions(&mut self) {
        while let Some(action) = self.client.poll_action() {
            match action {
                ClientAction::Send { to, message } => self.outbox.push((to, message)),
                ClientAction::Granted { ticket, lock, mode } => {
                    take_one(&mut self.waiters, |&(_, waiting)| waiting == ticket);
                    self.admit(lock, mode);
                }
                ClientAction::Failed { ticket, error } => {
                    take_one(&mut self.waiters, |&(_, waiting)| waiting == ticket);
                    self.errors.push(error);
                }
                ClientAction::Demote { lock, from, to } => {
                    assert!(from != to && from.covers(to), "a demote from {from} to {to}");
                    assert!(self.holders.iter().all(|held| held.0 != lock), "demoted while held");
                    assert!(self.demotes.insert(lock, to).is_none(), "two demotes at once");
                }
                ClientAction::Released { lock } => take_one(&mut self.releases, |&l| l == lock),
                ClientAction::RecordDone { ticket, result } => {
                    let call = self.record_calls.iter().position(|it| it.0 == ticket);
                    let (_, key) = self.record_calls.remove(call.expect("one outcome for a call"));
                    self.client.conclude_record(key, ticket, result.is_ok());
                    self.record_results.push(result);
                }
                ClientAction::ModeChanged { from, to, .. } => {
                    assert!(to.covers(from), "went from {from} to {to} without a demote");
                }
            }
        }
    }

    fn admit(&mut self, lock: LockId, mode: Mode) {
        assert!(self.client.cached_mode(lock).covers(mode), "a holder exceeds the cached mode");
        assert!(!self.demotes.contains_key(&lock), "a holder was admitted during a demote");
        let clash = |&(held, its): &(LockId, Mode)| held == lock && !its.is_compatible_with(mode);
        assert!(!self.holders.iter().any(clash), "local holders conflict");
        self.holders.push((lock, mode));
    }
}

fn take_one<T>(awaited: &mut Vec<T>, matches: impl Fn(&T) -> bool) {
    let place = awaited.iter().position(matches).expect("an outcome that nobody awaits");
    awaited.remove(place);
}
