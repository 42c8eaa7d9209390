//! A shard's sessions with the members.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use rustc_hash::FxHashMap;

use super::Context;
use crate::message::{Report, Session, ToGlock};
use crate::{Incarnation, LockId, ToClient};

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Peer {
    pub standing: Standing,
    /// How many of the shard's glocks it holds. This often saves looking through them all.
    pub holdings: usize,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) enum Standing {
    /// Not connected, or dead. It has no requests here, and its locks stay as they are.
    #[default]
    Absent,
    /// Its report counts only when all of it has come.
    Reporting(Session, Box<Report>),
    InSession(Session),
}

/// Not a tree: with a thousand members in each shard, every level of one is a miss in the cache.
#[derive(Clone, Debug, Default)]
pub(super) struct Peers(pub FxHashMap<Incarnation, Peer>);

impl Hash for Peers {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.iter().collect::<BTreeMap<_, _>>().hash(state);
    }
}

/// What a shard's tables need in order to act.
pub(super) struct Scope<'a> {
    pub peers: &'a mut Peers,
    pub context: &'a mut Context,
    /// False during a rebuild, when requests are only queued.
    pub granting: bool,
}

impl Scope<'_> {
    /// Without a session the message is dropped: what still matters is said again in the next.
    pub fn send(&mut self, member: Incarnation, message: impl FnOnce(Session) -> ToClient) {
        if let Some(&Peer { standing: Standing::InSession(session), .. }) =
            self.peers.0.get(&member)
        {
            self.context.send(member, message(session));
        }
    }

    pub fn tell(&mut self, member: Incarnation, lock: LockId, message: ToGlock) {
        self.context.inquire(member, lock);
        self.send(member, |session| ToClient::Glock { session, lock, message });
    }

    pub fn holdings(&mut self, member: Incarnation) -> &mut usize {
        &mut self.peers.0.entry(member).or_default().holdings
    }
}
