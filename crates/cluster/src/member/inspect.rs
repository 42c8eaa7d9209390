//! A member's answers to an operator's [`Question`]s.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use glockworks_lock::{Incarnation, LockId, Mode};
use glockworks_net::Sender;
use glockworks_runtime::{Instant, now};
use rustc_hash::FxHashSet;
use slab::Slab;

use super::Locking;
use crate::observer::{Actor, Awaited, FencingProgress, Question, Summary, Waiting, Waits};

/// Keeps an answer well inside one frame.
const MOST_LISTED: usize = 5_000;

/// Who holds and awaits what, which the lock client knows only as counts and tickets.
#[derive(Default)]
pub struct Register {
    holds: RefCell<Slab<(LockId, Actor)>>,
    waits: RefCell<Slab<(LockId, Mode, Actor, Instant)>>,
    /// The time of the lock client's last event. It times the waits without another clock read.
    pub latest: Cell<Instant>,
    /// For each victim: when its fencing began, and the step that it is at.
    pub fencings: RefCell<BTreeMap<Incarnation, (Instant, &'static str)>>,
}

impl Register {
    pub fn longest_wait(&self) -> Duration {
        self.waits.borrow().iter().map(|(_, it)| it.3.elapsed()).max().unwrap_or_default()
    }
}

impl Locking {
    pub(super) fn begin_hold(&self, lock: LockId) -> usize {
        self.register.holds.borrow_mut().insert((lock, Actor::current()))
    }

    pub(super) fn end_hold(&self, key: usize) {
        self.register.holds.borrow_mut().remove(key);
    }

    pub(super) fn begin_wait(&self, lock: LockId, mode: Mode) -> usize {
        let since = self.register.latest.get();
        self.register.waits.borrow_mut().insert((lock, mode, Actor::current(), since))
    }

    pub(super) fn end_wait(&self, key: usize) {
        let (lock, .., since) = self.register.waits.borrow_mut().remove(key);
        self.life.environment.observer.note_wait(lock, self.register.latest.get() - since);
    }

    pub(super) fn become_observed(self: &Rc<Self>) {
        let core = Rc::downgrade(self);
        let summary = move || Some(core.upgrade().filter(|core| !core.life.is_over())?.summary());
        self.life.environment.observer.follow(summary);
    }

    pub(super) async fn answer(&self, question: Question, asker: &Sender) {
        let observer = &self.life.environment.observer;
        match question {
            Question::Summary => asker.send(&self.summary()),
            Question::Waits => asker.send(&self.waits()),
            Question::Sample(length) => asker.send(&observer.sample(length).await),
            Question::Paths(length) => asker.send(&observer.sample_paths(length).await),
            Question::Identify(unknowns) => asker.send(&observer.identify(unknowns).await),
        }
    }

    fn summary(&self) -> Summary {
        let waits = self.all_waiting();
        Summary {
            lease_left: self.life.lease.left(),
            disk_silent_for: self.life.disk_silent_for(),
            longest_wait: waits.first().map(|wait| wait.age).unwrap_or_default(),
            waiting: waits.len() as u64,
            locks: self.locks.client.borrow().counters(),
            totals: self.life.environment.observer.totals(),
            fencings: self.fencings(),
            is_elder: self.life.is_elder.get(),
        }
    }

    fn waits(&self) -> Waits {
        let mut glocks = self.locks.client.borrow().dump(now());
        glocks.retain(|glock| !glock.waiters.is_empty() || glock.recalled_to.is_some());
        glocks.truncate(MOST_LISTED);
        let wanted: FxHashSet<_> = glocks.iter().map(|glock| glock.lock).collect();
        let holds = self.register.holds.borrow();
        let holds = holds.iter().map(|(_, &hold)| hold).filter(|(lock, _)| wanted.contains(lock));
        Waits {
            glocks,
            holds: holds.take(MOST_LISTED).collect(),
            waits: self.all_waiting().into_iter().take(MOST_LISTED).collect(),
            errands: self.life.environment.observer.errands(MOST_LISTED),
            disk_silent_for: self.life.disk_silent_for(),
            fencings: self.fencings(),
        }
    }

    fn all_waiting(&self) -> Vec<Waiting> {
        let (now, locks) = (now(), self.register.waits.borrow());
        let for_locks = locks
            .iter()
            .map(|(_, &(lock, mode, actor, since))| (actor, Awaited::Lock(lock, mode), since));
        let mut waits: Vec<_> = (for_locks.chain(self.calling.calls.awaited()))
            .map(|(actor, awaited, since)| Waiting { actor, awaited, age: now - since })
            .collect();
        waits.sort_by_key(|wait| Reverse(wait.age));
        waits
    }

    fn fencings(&self) -> Vec<FencingProgress> {
        let fencings = self.register.fencings.borrow();
        let progress = fencings.iter().map(|(&victim, &(began, step))| FencingProgress {
            victim,
            step: step.to_owned(),
            age: began.elapsed(),
        });
        progress.collect()
    }
}
