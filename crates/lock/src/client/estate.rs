//! The locks that stand for a node's programs, which pass to its next incarnation in a restart.

use serde::{Deserialize, Serialize};

use super::Client;
use super::glock::Glock;
use crate::message::Held;
use crate::records::HeldRecord;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bequest {
    pub glocks: Vec<Held>,
    pub records: Vec<HeldRecord>,
}

impl Client {
    /// How many glocks are cached or wanted.
    pub fn len(&self) -> usize {
        self.glocks.len()
    }

    pub fn has_met_every_shard(&self) -> bool {
        crate::ShardId::all().all(|shard| self.context.links.master(shard).is_some())
    }

    /// `None` while it has a glock under which something may be cached.
    pub fn bequest(&self) -> Option<Bequest> {
        self.glocks.keys().all(|lock| lock.kind.is_inherited()).then(|| Bequest {
            glocks: self.glocks.values().filter_map(Glock::held).collect(),
            records: self.held_records().collect(),
        })
    }

    /// For a new client, whose masters are to [pass on](crate::Master::pass_on) these locks to it.
    pub fn inherit(&mut self, bequest: &Bequest) {
        self.glocks.extend(bequest.glocks.iter().map(|&held| (held.lock, Glock::inherited(held))));
        bequest.records.iter().for_each(|&held| self.records.inherit(held));
    }
}
