//! What a client tells its masters about the callbacks that it has not answered.
//!
//! It cannot tell which task waits for what, so any long wait on the node excuses each late answer
//! that it could explain. That errs towards not fencing, and the master bounds it. But a node that
//! knows itself to be hung pleads no waits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use glockworks_runtime::Instant;

use super::{Client, Glock};
use crate::message::FromGlock;
use crate::{Blocked, Incarnation, Kind, LockId};

/// How often a late demote is explained to the master, and how old a wait must be to explain it.
const PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Default, Hash)]
pub(super) struct Excuses {
    blocked: Option<Blocked>,
    is_hung: bool,
    /// By inode.
    slow_hosts: BTreeMap<u64, Incarnation>,
    /// Only of locks that are called back.
    progress: BTreeMap<LockId, Progress>,
    pub due: Option<Instant>,
}

#[derive(Clone, Default, Hash)]
struct Progress {
    called_back_at: Instant,
    steps: BTreeSet<u64>,
    /// There has been a new step since the master was last told.
    is_news: bool,
}

impl Client {
    /// Says what the node has been waiting for, outside the lock layer, for over a second. While
    /// that lasts, masters are told that late demotes are not this node's fault.
    pub fn set_blocked(&mut self, blocked: Option<Blocked>) {
        self.excuses.blocked = blocked;
    }

    /// The same for work that was sent to inodes' hosts. It holds up no demote of another inode.
    pub fn set_slow_hosts(&mut self, by_inode: BTreeMap<u64, Incarnation>) {
        self.excuses.slow_hosts = by_inode;
    }

    /// Says that some of the node's work has stopped for no reason outside it. Whoever it waits for
    /// may then be waiting for it, so such waits excuse nothing.
    pub fn set_hung(&mut self, is_hung: bool) {
        self.excuses.is_hung = is_hung;
    }

    /// The work that keeps `lock` here has taken a step. If the lock is called back, and the step
    /// is new since then, the master is told to be patient. Going round in circles earns nothing.
    pub fn note_progress(&mut self, lock: LockId, step: u64) {
        if let Some(&called_back_at) = self.context.called_back.get(&lock) {
            let progress = self.excuses.progress.entry(lock).or_default();
            if progress.called_back_at != called_back_at {
                *progress = Progress { called_back_at, ..Progress::default() };
            }
            progress.is_news |= progress.steps.insert(step);
        }
    }

    pub(super) fn plan_excuses(&mut self, now: Instant) {
        if self.excuses.due.is_none() && !self.context.called_back.is_empty() {
            self.excuses.due = Some(now + PERIOD);
        }
    }

    pub(super) fn send_excuses_if_due(&mut self, now: Instant) {
        let Some(due) = self.excuses.due.take_if(|due| *due <= now) else { return };
        let called_back = &self.context.called_back;
        self.excuses.progress.retain(|lock, it| called_back.get(lock) == Some(&it.called_back_at));
        let is_old = |since: Instant| now - since >= PERIOD;
        let awaited: Vec<LockId> = (self.context.alarms.iter().map(|&(_, lock)| lock))
            .filter(|lock| self.glocks[lock].awaits_master_since(&self.context).is_some_and(is_old))
            .collect();
        let excuses: Vec<(LockId, Blocked)> = (called_back.iter())
            .filter(|&(_, &since)| is_old(since))
            .filter_map(|(&lock, _)| Some((lock, self.excuse_for(lock, &awaited, due)?)))
            .collect();
        for (lock, blocked) in excuses {
            self.excuses.progress.entry(lock).and_modify(|progress| progress.is_news = false);
            self.context.counters.excuses += 1;
            self.context.tell_master(lock, FromGlock::Excuse(blocked));
        }
        self.plan_excuses(now);
    }

    fn excuse_for(&self, lock: LockId, awaited: &[LockId], due: Instant) -> Option<Blocked> {
        let Excuses { blocked, slow_hosts, progress, .. } = &self.excuses;
        if let Some(Blocked::Disk | Blocked::Flush | Blocked::Recovery) = blocked {
            return *blocked;
        }
        // A demote that had to wait for its holders deserves its own time.
        let demote_began = self.glocks.get(&lock).and_then(Glock::demoting_since);
        if demote_began.is_some_and(|began| began + PERIOD > due)
            || progress.get(&lock).is_some_and(|progress| progress.is_news)
        {
            return Some(Blocked::Working);
        }
        if self.excuses.is_hung {
            return None;
        }
        // A holder may be waiting for anything but that same lock.
        let explains = |other: LockId| match demote_began {
            None => other != lock,
            Some(_) => other != lock && may_hold_up(other, lock),
        };
        let host = match demote_began {
            None => slow_hosts.values().next(),
            Some(_) => slow_hosts.get(&lock.object),
        };
        let other = || awaited.iter().copied().find(|&other| explains(other)).map(Blocked::Lock);
        blocked.or(host.copied().map(Blocked::Peer)).or_else(other)
    }
}

fn may_hold_up(awaited: LockId, demoting: LockId) -> bool {
    match awaited.kind {
        // A rename takes its directories' host locks in order, and keeps each meanwhile.
        Kind::Host if demoting.kind == Kind::Host => awaited.object > demoting.object,
        Kind::Page | Kind::Span | Kind::Zone | Kind::Host => awaited.object == demoting.object,
        kind => kind.may_hold_up_a_demote(),
    }
}
