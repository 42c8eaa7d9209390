//! Who gets a lock, in which mode, and who is called back.

use super::Table;
use crate::master::peers::Scope;
use crate::master::queue::{Queue, Waiter};
use crate::message::{Held, IfBusy, Outcome, ToGlock};
use crate::{Deferral, HotPolicy, Incarnation, Kind, LockId, Mode, ToClient};

impl Table {
    /// Answers a new request at once if it can, and otherwise queues it.
    pub(super) fn submit(&mut self, lock: LockId, waiter: Waiter, scope: &mut Scope) {
        if waiter.ask.deferral == Deferral::Cool {
            self.heat.forget(lock);
        }
        if scope.granting {
            self.note_invitation(lock, &waiter, scope);
            let queue = self.queues.get(&lock);
            let mode = self.mode_for(lock, &waiter, scope);
            if queue.is_none_or(|queue| queue.waiters.is_empty())
                && self.can_grant(lock, queue, &waiter, mode)
            {
                return self.grant(lock, &waiter, mode, scope);
            }
            if !waiter.ask.if_busy.queues() {
                return self.refuse(lock, &waiter, scope);
            }
        }
        self.queues.entry(lock).or_default().enter(waiter, scope.context.now);
    }

    /// A reader that is about to write counts as it comes, so that those ahead of it are deferred with it.
    /// It may call nobody back, since a node that has mapped a sparse file gives its lock up at the close.
    fn note_invitation(&mut self, lock: LockId, waiter: &Waiter, scope: &mut Scope) {
        if (waiter.ask.mode, waiter.ask.deferral) == (Mode::Shared, Deferral::Invite)
            && scope.context.settings.policy == HotPolicy::Defer
            && self.held.get(&lock).is_none_or(|holders| holders.mode() != Mode::Deferred)
        {
            self.heat.note_handoff(lock, waiter, scope.context);
        }
    }

    /// Grants all that can be granted, and calls back whoever blocks the rest. It runs after every
    /// event, so no path can forget a waiter.
    pub(super) fn run_queue(&mut self, lock: LockId, scope: &mut Scope) {
        let Some(mut queue) = self.queues.remove(&lock) else { return };
        if scope.granting {
            while self.serve_first(lock, &mut queue, scope) {
                queue.tell_watchers(lock, scope);
            }
            if queue.is_quiet() {
                return queue.tell_watchers(lock, scope);
            }
        }
        self.queues.insert(lock, queue);
    }

    pub(super) fn run_all_queues(&mut self, scope: &mut Scope) {
        for lock in self.contended().collect::<Vec<_>>() {
            self.run_queue(lock, scope);
        }
    }

    /// Returns whether the first waiter was granted.
    fn serve_first(&mut self, lock: LockId, queue: &mut Queue, scope: &mut Scope) -> bool {
        let Some(&first) = queue.waiters.front() else { return false };
        let mode = self.mode_for(lock, &first, scope);
        if self.can_grant(lock, Some(queue), &first, mode) {
            queue.waiters.pop_front();
            self.grant(lock, &first, mode, scope);
            if mode == Mode::Deferred {
                self.defer_all_who_accept(lock, queue, scope);
            }
            self.dismiss_ousters(lock, queue, scope);
            return true;
        }
        let holders = &self.held[&lock];
        if first.announced == Some(mode) || holders.allow(first.member, mode) {
            // Only answers are missing, perhaps the waiter's own.
            return false;
        }
        if first.announced.is_none() {
            let may_heat = scope.context.settings.policy == HotPolicy::Defer
                || queue.is_too_long_to_go_round(scope.context.now);
            match first.ask.deferral {
                Deferral::Accept | Deferral::Invite
                    if !holders.is_only(first.member) && may_heat =>
                {
                    self.heat.note_handoff(lock, &first, scope.context);
                }
                Deferral::Refuse if holders.mode() == Mode::Deferred => {
                    self.heat.keep_hot(lock, scope.context);
                }
                Deferral::Cool => self.heat.forget(lock),
                Deferral::Accept | Deferral::Invite | Deferral::Refuse => {}
            }
        }
        // That handoff may have been the one to turn the lock hot.
        let mode = self.mode_for(lock, &first, scope);
        queue.waiters[0].announced = Some(mode);
        queue.call_back(lock, holders, (first.member, mode), scope);
        false
    }

    /// They pass any waiter that refuses deferral, but only this once: later ones queue behind it.
    fn defer_all_who_accept(&mut self, lock: LockId, queue: &mut Queue, scope: &mut Scope) {
        let Queue { waiters, callbacks, .. } = queue;
        waiters.retain(|waiter| {
            let deferred = waiter.ask.deferral.accepts() && !callbacks.contains_key(&waiter.member);
            if deferred {
                self.grant(lock, waiter, Mode::Deferred, scope);
            }
            !deferred
        });
    }

    fn dismiss_ousters(&self, lock: LockId, queue: &mut Queue, scope: &mut Scope) {
        queue.waiters.retain(|waiter| {
            let is_content = waiter.ask.if_busy == IfBusy::QueueUntilItMoves;
            if is_content {
                self.refuse(lock, waiter, scope);
            }
            !is_content
        });
    }

    fn mode_for(&self, lock: LockId, waiter: &Waiter, scope: &Scope) -> Mode {
        if !waiter.ask.deferral.accepts() {
            return waiter.ask.mode;
        }
        let held = self.held.get(&lock).map(|holders| holders.mode());
        // A try cannot clear the way for deferral, so heat must not make it fail.
        let may_switch = held.is_none() || waiter.ask.if_busy.queues();
        let deferred = held == Some(Mode::Deferred)
            || waiter.announced == Some(Mode::Deferred)
            || (may_switch && self.heat.is_hot(lock, scope.context.now));
        if deferred { Mode::Deferred } else { waiter.ask.mode }
    }

    /// A member with an unanswered callback may be demoting, and a grant must not cross that.
    fn can_grant(&self, lock: LockId, queue: Option<&Queue>, waiter: &Waiter, mode: Mode) -> bool {
        queue.is_none_or(|queue| !queue.callbacks.contains_key(&waiter.member))
            && self.held.get(&lock).is_none_or(|holders| holders.allow(waiter.member, mode))
    }

    fn grant(&mut self, lock: LockId, waiter: &Waiter, mode: Mode, scope: &mut Scope) {
        let Waiter { member, id, .. } = *waiter;
        self.record_holder(member, Held { lock, mode, tenure: id }, scope);
        scope.context.counters.grants += 1;
        if mode == Mode::Deferred
            && let Some(hosts) = self.held.get(&LockId { kind: Kind::Host, ..lock })
            && let Some((host, tenure)) = hosts.iter().find(|&(host, _)| host != member)
        {
            scope.tell(member, lock, ToGlock::HostedBy(host, tenure));
        }
        if mode == Mode::Exclusive {
            self.name_watchers(lock, member, scope);
        }
        scope.tell(member, lock, ToGlock::Outcome { id, outcome: Outcome::Granted(mode) });
        // A lone reader, such as a backup, is not asked for values that nobody else may ever want.
        if mode == Mode::Shared && lock.kind.has_value() && !self.held[&lock].is_only(member) {
            let value = self.values.get(lock);
            let is_popular = self.held[&lock].iter().nth(2).is_some();
            scope.send(member, |session| ToClient::Value { session, lock, value, is_popular });
        }
    }

    /// A node that holds an inode's lock deferred may be watching the file without a watch lock.
    fn name_watchers(&self, lock: LockId, member: Incarnation, scope: &mut Scope) {
        let kinds: &[Kind] = match lock.kind {
            Kind::Inode => &[Kind::Watch],
            Kind::Host => &[Kind::Watch, Kind::Inode],
            _ => return,
        };
        let held = kinds.iter().filter_map(|&kind| self.held.get(&LockId { kind, ..lock }));
        let holders = held.flat_map(|holders| holders.iter().map(|(holder, _)| holder));
        let members: Box<[_]> = holders.filter(|&holder| holder != member).collect();
        if !members.is_empty() {
            scope.send(member, |session| ToClient::Watchers { session, lock, members });
        }
    }

    fn refuse(&self, lock: LockId, waiter: &Waiter, scope: &mut Scope) {
        let holders = self.held.get(&lock).into_iter().flat_map(|holders| holders.iter());
        let mut others = holders.filter(|&(holder, _)| holder != waiter.member).peekable();
        let outcome = Outcome::Refused { holder: others.peek().copied() };
        let is_exclusive = self.held.get(&lock).is_some_and(|held| held.mode() == Mode::Exclusive);
        let plea = match waiter.ask.if_busy {
            IfBusy::RefuseAndNudge => Some(ToGlock::Nudge),
            IfBusy::RefuseAndAskToShare => is_exclusive.then_some(ToGlock::Share),
            IfBusy::Queue | IfBusy::QueueUntilItMoves | IfBusy::Refuse => None,
        };
        if let Some(plea) = plea {
            others.for_each(|(holder, _)| scope.tell(holder, lock, plea));
        }
        scope.context.counters.refusals += 1;
        scope.tell(waiter.member, lock, ToGlock::Outcome { id: waiter.id, outcome });
    }
}
