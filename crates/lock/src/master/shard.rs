//! One shard in one epoch: rebuilt from reports, then granting.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::blame::Patience;
use super::peers::{Peer, Peers, Scope, Standing};
use super::records::RecordTable;
use super::table::Table;
use super::{Context, Fault, MasterAction, ShardDump};
use crate::message::{Report, Session};
use crate::{Epoch, Incarnation, LockId, ShardId, ToMaster};

/// A new epoch is a new `Shard`, so nothing of an interrupted rebuild can leak into the next.
#[derive(Clone, Debug, Hash)]
pub(super) struct Shard {
    id: ShardId,
    epoch: Epoch,
    rebuild: Option<Rebuild>,
    peers: Peers,
    pub glocks: Table,
    pub records: RecordTable,
}

#[derive(Clone, Debug, Hash)]
struct Rebuild {
    /// Those who may hold something from an earlier epoch. Whoever joins later cannot: a master
    /// that knew of them would also know that it had lost the shard.
    awaited: BTreeSet<Incarnation>,
    patience: Patience,
}

impl Shard {
    pub fn new(
        id: ShardId,
        epoch: Epoch,
        members: impl Iterator<Item = Incarnation>,
        patience: Duration,
        expected_locks: usize,
    ) -> Self {
        let rebuild = Rebuild { awaited: members.collect(), patience: Patience::new(patience) };
        Self {
            id,
            epoch,
            rebuild: Some(rebuild),
            peers: Peers::default(),
            glocks: Table::with_room_for(expected_locks),
            records: RecordTable::default(),
        }
    }

    pub fn is_granting(&self) -> bool {
        self.rebuild.is_none()
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns the new session, unless there is one already.
    pub fn invite(&mut self, member: Incarnation, number: u64) -> Option<Session> {
        let peer = self.peers.0.entry(member).or_default();
        let session = Session { epoch: self.epoch, number };
        matches!(peer.standing, Standing::Absent).then(|| {
            peer.standing = Standing::Reporting(session, Box::default());
            session
        })
    }

    pub fn end_session(&mut self, member: Incarnation, context: &mut Context) {
        self.end_sessions(&[member], context);
    }

    /// The `silenced` are no longer live. Those who are `gone` hold nothing any more.
    pub fn apply_departures(
        &mut self,
        silenced: &[Incarnation],
        gone: &BTreeSet<Incarnation>,
        context: &mut Context,
    ) {
        self.end_sessions(silenced, context);
        let (glocks, _, mut scope) = self.parts(context);
        glocks.drop_holdings(gone, &mut scope);
        for &member in gone {
            let (_, records, mut scope) = self.parts(context);
            records.replace_holdings(member, &[], &mut scope);
            self.peers.0.remove(&member);
            self.rebuild.iter_mut().for_each(|rebuild| _ = rebuild.awaited.remove(&member));
        }
        self.finish_rebuild_if_complete(context);
    }

    pub fn release_unshown(&mut self, member: Incarnation, context: &mut Context) {
        let (glocks, _, mut scope) = self.parts(context);
        glocks.release(member, glocks.unshown(member), &mut scope);
    }

    pub fn release(&mut self, member: Incarnation, lock: LockId, context: &mut Context) {
        let (glocks, _, mut scope) = self.parts(context);
        glocks.release(member, vec![lock], &mut scope);
    }

    /// Returns false if the message is not part of the sender's current session.
    pub fn handle(&mut self, from: Incarnation, message: ToMaster, context: &mut Context) -> bool {
        let Some(peer) = self.peers.0.get_mut(&from) else { return false };
        match (&mut peer.standing, message) {
            (Standing::InSession(current), ToMaster::Glock { session, lock, message })
                if *current == session =>
            {
                let (glocks, _, mut scope) = self.parts(context);
                glocks.handle(from, lock, message, &mut scope);
            }
            (Standing::InSession(current), ToMaster::Record { session, target, message })
                if *current == session =>
            {
                let (_, records, mut scope) = self.parts(context);
                records.handle(from, target, message, &mut scope);
            }
            (Standing::InSession(current), ToMaster::Value { session, lock, value })
                if *current == session =>
            {
                self.glocks.accept_value(from, lock, value);
            }
            (
                Standing::Reporting(current, report),
                ToMaster::Report { session, batch, last, .. },
            ) if *current == session => {
                report.append(*batch);
                if last {
                    let report = std::mem::take(&mut **report);
                    peer.standing = Standing::InSession(session);
                    self.accept_report(from, &report, context);
                }
            }
            _ => return false,
        }
        true
    }

    pub fn tick(&mut self, faults: &mut BTreeMap<Incarnation, Fault>, context: &Context) {
        if let Some(rebuild) = &mut self.rebuild
            && rebuild.patience.tick()
        {
            for &member in rebuild.awaited.intersection(&context.live) {
                faults.insert(member, Fault::NoReport(self.id));
            }
        }
        self.glocks.tick(faults, context);
        if self.rebuild.is_none() {
            self.glocks.give_back_room();
        }
    }

    pub fn serve_crowds(&mut self, context: &mut Context) {
        let (_, records, mut scope) = self.parts(context);
        records.serve_crowds(&mut scope);
    }

    pub fn needs_ticks(&self) -> bool {
        self.rebuild.is_some() || self.glocks.needs_ticks()
    }

    pub fn holdings(&self) -> usize {
        self.peers.0.values().map(|peer| peer.holdings).sum()
    }

    pub fn holdings_of(&self, member: Incarnation) -> usize {
        self.peers.0.get(&member).map_or(0, |peer| peer.holdings)
    }

    pub fn dump(&self) -> ShardDump {
        let awaited = self.rebuild.iter().flat_map(|rebuild| &rebuild.awaited);
        ShardDump {
            shard: self.id,
            epoch: self.epoch,
            locks: self.glocks.len() as u64,
            awaited: awaited.copied().collect(),
        }
    }

    fn accept_report(&mut self, member: Incarnation, report: &Report, context: &mut Context) {
        context.counters.reports += 1;
        self.replace_holdings(member, report, context);
        if let Some(rebuild) = &mut self.rebuild {
            // While reports keep coming, the rest may only be queued behind them.
            if rebuild.awaited.remove(&member) {
                rebuild.patience.extend(context.settings.patience);
            }
        }
        self.finish_rebuild_if_complete(context);
    }

    fn replace_holdings(&mut self, member: Incarnation, report: &Report, context: &mut Context) {
        let (glocks, records, mut scope) = self.parts(context);
        glocks.replace_holdings(member, &report.glocks, &mut scope);
        records.replace_holdings(member, &report.records, &mut scope);
    }

    /// All at once, so that withdrawing one's requests grants nothing to another of them.
    fn end_sessions(&mut self, members: &[Incarnation], context: &mut Context) {
        let mut ended = BTreeSet::new();
        for &member in members {
            if let Some(Peer { standing, .. }) = self.peers.0.get_mut(&member)
                && matches!(std::mem::take(standing), Standing::InSession(_))
            {
                ended.insert(member);
            }
        }
        if !ended.is_empty() {
            let (glocks, records, mut scope) = self.parts(context);
            glocks.withdraw_requests(&ended, &mut scope);
            records.withdraw_requests(&ended, &mut scope.context.accounts);
        }
    }

    fn finish_rebuild_if_complete(&mut self, context: &mut Context) {
        if self.rebuild.take_if(|rebuild| rebuild.awaited.is_empty()).is_some() {
            let ready = MasterAction::ShardReady { shard: self.id, epoch: self.epoch };
            context.actions.push_back(ready);
            let (glocks, records, mut scope) = self.parts(context);
            glocks.start_granting(&mut scope);
            records.start_granting(&mut scope);
        }
    }

    fn parts<'a>(
        &'a mut self,
        context: &'a mut Context,
    ) -> (&'a mut Table, &'a mut RecordTable, Scope<'a>) {
        let granting = self.rebuild.is_none();
        (&mut self.glocks, &mut self.records, Scope { peers: &mut self.peers, context, granting })
    }
}
