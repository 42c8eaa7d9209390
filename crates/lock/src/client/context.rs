//! What all of a client's glocks share.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use glockworks_runtime::Instant;
use rustc_hash::{FxHashMap, FxHashSet};

use super::hold::RecentHandoffs;
use super::links::Links;
use super::{ClientAction, ClientCounters, ClientSettings, ImpossibleGrant, Told};
use crate::message::{FromGlock, Session};
use crate::{LockId, ShardId, ToMaster};

#[derive(Clone)]
pub(super) struct Context {
    pub settings: ClientSettings,
    /// The time of the event being handled.
    pub now: Instant,
    /// No wait for a glock runs out before this.
    pub reprieve: Instant,
    pub links: Links,
    pub actions: VecDeque<ClientAction>,
    /// At most one for each glock, and none for an idle one.
    pub alarms: BTreeSet<(Instant, LockId)>,
    /// Unanswered callbacks, and when they came.
    pub called_back: BTreeMap<LockId, Instant>,
    /// Glocks in a demote to `Unlocked`, which need no evicting.
    pub departing: usize,
    /// Glocks that [cover pages](super::Client::note_pages).
    pub with_pages: usize,
    /// Each lasts until it is taken, or its glock's mode changes.
    pub values: FxHashMap<LockId, Told>,
    /// Only a hint. Each lasts until its glock's mode changes.
    pub popular: FxHashSet<LockId>,
    pub handoffs: RecentHandoffs,
    pub counters: ClientCounters,
    pub last_number: u64,
    /// What was wrong with the message being handled.
    pub impossible_grant: Option<ImpossibleGrant>,
}

impl Context {
    pub fn new(settings: ClientSettings) -> Self {
        Self {
            settings,
            now: Instant::ORIGIN,
            reprieve: Instant::ORIGIN,
            links: Links::default(),
            actions: VecDeque::new(),
            alarms: BTreeSet::new(),
            called_back: BTreeMap::new(),
            departing: 0,
            with_pages: 0,
            values: FxHashMap::default(),
            popular: FxHashSet::default(),
            handoffs: RecentHandoffs::default(),
            counters: ClientCounters::default(),
            last_number: 0,
            impossible_grant: None,
        }
    }

    /// Tickets and requests share one sequence, so their numbers tell which came first.
    pub fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    pub fn emit(&mut self, action: ClientAction) {
        self.actions.push_back(action);
    }

    /// Without a session the message is dropped: the report that opens one will say it all.
    pub fn send(&mut self, shard: ShardId, message: impl FnOnce(Session) -> ToMaster) {
        if let Some(link) = self.links.get(shard) {
            self.emit(ClientAction::Send { to: link.master, message: message(link.session) });
        }
    }

    pub fn tell_master(&mut self, lock: LockId, message: FromGlock) {
        self.send(lock.shard(), |session| ToMaster::Glock { session, lock, message });
    }
}
