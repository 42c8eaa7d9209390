//! Noticing that a lock is being fought over.

use std::collections::BTreeMap;

use glockworks_runtime::Instant;

use super::Context;
use super::queue::Waiter;
use crate::rivalry::{HOT_WINDOW, Rivalry, Use};
use crate::{Deferral, LockId, Mode};

#[derive(Clone, Copy, Debug, Hash)]
struct Heat {
    rivalry: Rivalry,
    hot: bool,
    expires: Instant,
}

/// Only locks that changed hands lately are here. While anyone holds a lock `Deferred` it needs
/// no heat to stay so, which is why heat need not survive a change of master.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct HeatMap(BTreeMap<LockId, Heat>);

impl HeatMap {
    pub fn is_hot(&self, lock: LockId, now: Instant) -> bool {
        self.0.get(&lock).is_some_and(|heat| heat.hot && now < heat.expires)
    }

    /// A request that accepts deferral is about to take the lock from another node.
    pub fn note_handoff(&mut self, lock: LockId, waiter: &Waiter, context: &mut Context) {
        let heat = self.touch(lock, context);
        let kind = match (waiter.ask.mode, waiter.ask.deferral) {
            (Mode::Exclusive, Deferral::Invite) => Use::ChangeOfNames,
            (Mode::Exclusive, _) | (_, Deferral::Invite) => Use::Write,
            _ => Use::Read,
        };
        if heat.rivalry.note(waiter.member, kind) && !heat.hot {
            heat.hot = true;
            context.counters.turned_hot += 1;
        }
    }

    /// A request that refuses deferral interrupts it. It should resume without bouncing first.
    pub fn keep_hot(&mut self, lock: LockId, context: &Context) {
        self.touch(lock, context).hot = true;
    }

    pub fn forget(&mut self, lock: LockId) {
        self.0.remove(&lock);
    }

    pub fn expire(&mut self, now: Instant) {
        self.0.retain(|_, heat| now < heat.expires);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn touch(&mut self, lock: LockId, context: &Context) -> &mut Heat {
        let cold = Heat { rivalry: Rivalry::default(), hot: false, expires: context.now };
        let heat = self.0.entry(lock).or_insert(cold);
        if heat.expires <= context.now {
            *heat = cold;
        }
        heat.expires = context.now + HOT_WINDOW;
        heat
    }
}
