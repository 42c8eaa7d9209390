//! Which master, and which session with it, serves each shard.

use std::collections::BTreeMap;

use crate::message::{Report, Session};
use crate::{MasterId, SHARD_COUNT, ShardId};

#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Link {
    pub master: MasterId,
    pub session: Session,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Links {
    by_shard: Vec<Option<Link>>,
}

impl Links {
    pub fn get(&self, shard: ShardId) -> Option<Link> {
        *self.by_shard.get(usize::from(shard.0))?
    }

    pub fn master(&self, shard: ShardId) -> Option<MasterId> {
        self.get(shard).map(|link| link.master)
    }

    pub fn is_current(&self, shard: ShardId, session: Session) -> bool {
        self.get(shard).is_some_and(|link| link.session == session)
    }

    /// Moves to each offered session that is later than ours, and returns an empty report for it.
    /// There is no way back: a deposed master that still grants is never listened to again.
    pub fn accept(
        &mut self,
        master: MasterId,
        offer: &[(ShardId, Session)],
    ) -> BTreeMap<ShardId, Report> {
        let mut reports = BTreeMap::new();
        for &(shard, session) in offer {
            let index = usize::from(shard.0);
            if index < SHARD_COUNT && self.get(shard).is_none_or(|link| link.session < session) {
                self.by_shard.resize(self.by_shard.len().max(index + 1), None);
                self.by_shard[index] = Some(Link { master, session });
                reports.insert(shard, Report::default());
            }
        }
        reports
    }
}
