//! Decides from when each change must be seen by everyone, whatever happens later.
//!
//! That is from the moment its call returned, unless a fault struck its node before it was safe.
//! Then it is from the moment a sync confirmed it, or never.

use std::collections::{BTreeMap, HashMap};

use crate::record::{Call, Chore, Object, Record, Reply, Request};
use crate::time::{Nanos, SECOND, Span};

/// A crash may lose "about the last five seconds" of changes that were not synced.
pub const UNSYNCED_LIFE: Nanos = 5 * SECOND;

pub struct Change<'a> {
    pub call: &'a Call,
    pub firm_from: Option<Nanos>,
}

/// Each object's changes, in the order in which they began.
pub type Changes<'a> = BTreeMap<Object, Vec<Change<'a>>>;

pub fn changes(record: &Record) -> Changes<'_> {
    let mut changes = Changes::new();
    let mut next_sync: HashMap<u32, HashMap<Object, Nanos>> = HashMap::new();
    for call in record.calls.iter().rev() {
        let syncs = next_sync.entry(call.client).or_default();
        match call.request {
            // A sync says nothing of what was written through descriptors closed before it.
            Request::Chore(Chore::Attach) => syncs.clear(),
            Request::Sync(object) if call.reply == Reply::Done => {
                syncs.insert(object, call.span.to);
            }
            Request::Write(object, _)
            | Request::Append(object, _)
            | Request::Increment(object)
            | Request::Claim(object) => {
                let firm_from = firm_from(record, call, object, syncs.get(&object).copied());
                changes.entry(object).or_default().push(Change { call, firm_from });
                // A flag's every change is synced through a different file, or not at all.
                if let Object::Flag(_) = object {
                    syncs.remove(&object);
                }
            }
            _ => {}
        }
    }
    changes.values_mut().for_each(|list| list.reverse());
    changes
}

fn firm_from(record: &Record, call: &Call, object: Object, synced: Option<Nanos>) -> Option<Nanos> {
    if call.reply.is_failure() || matches!(call.reply, Reply::Garbled(_)) {
        return None;
    }
    let mapped = object.is_stored_through_a_mapping();
    let life = if mapped { Nanos::MAX } else { call.span.to + UNSYNCED_LIFE };
    let exposed = Span::new(call.span.from, life.min(synced.unwrap_or(Nanos::MAX)));
    let endangered = record.may_have_lost(call.node, exposed)
        || record.faults_during(exposed).any(|fault| fault.fills_volume);
    if endangered { synced } else { Some(call.span.to) }
}

/// The highest of the values that have come due, for readers taken in the order they began.
pub struct Floor<T> {
    value: T,
    waiting: BTreeMap<Nanos, T>,
}

impl<T: Ord + Copy> Floor<T> {
    pub fn new(value: T) -> Self {
        Self { value, waiting: BTreeMap::new() }
    }

    pub fn raise_from(&mut self, at: Nanos, value: T) {
        if value > self.value {
            let waiting = self.waiting.entry(at).or_insert(value);
            *waiting = value.max(*waiting);
        }
    }

    pub fn at(&mut self, time: Nanos) -> T {
        while let Some(due) = self.waiting.first_entry().filter(|first| *first.key() < time) {
            self.value = self.value.max(due.remove());
        }
        self.value
    }
}
