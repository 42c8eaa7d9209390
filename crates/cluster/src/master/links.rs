//! A master's connections from members.

use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use glockworks_disk::hearsay::Hearsay;
use glockworks_lock::Incarnation;
use glockworks_net::{
    Connection, LEVEL_OF_0_7, LEVEL_OF_0_8, Revoked, Sender, Serial, full_size_padding,
};
use glockworks_runtime::{now, random, sleep, timeout, yield_now};

use super::{Evidence, Server, State};
use crate::gauge::{Gauge, SlightDelay};
use crate::ledger::Renewal;
use crate::protocol::{Echo, Opening, ToMaster, ToMember, Wish};
use crate::store::bounded;
use crate::timing::{ABANDONED, PROBING, PULSE};
use crate::{Duty, View};

/// After this many messages with no pulse, the other connections get a turn. The pulse may be
/// seconds behind in the same stream, so the messages stand in for it, at both ends.
const FLOOD: u64 = 256;
/// Calls are not relayed to a member that has this much waiting for it. They would hold up its
/// grants, and the master's memory would grow with the other members' work.
const RELAY_BACKLOG_BYTES: usize = 16 << 20;

pub struct Link {
    /// Tells it from a later connection of the same member.
    token: u64,
    sender: Sender,
    /// The member has this view, or will have by the time that it reads what is sent next.
    epoch: u64,
    /// The newest `Confirm` that has no answer yet.
    pub confirm: Option<u64>,
    /// Those that it has exchanged calls with through this master.
    relay_peers: BTreeSet<Incarnation>,
    revocations_sent: usize,
    /// What the member knows of the store. Before level 16, `None` until it has spoken of one.
    hearsay: Option<Hearsay>,
}

impl Link {
    pub fn send(&self, message: &ToMember) {
        self.sender.send(message);
    }

    pub fn bring_up_to(&mut self, view: &View) {
        if let Some(update) = view.update_from(self.epoch) {
            self.epoch = view.epoch;
            self.send(&ToMember::View(update));
        }
    }

    pub fn pass_on(&mut self, hearsay: &Hearsay) {
        let Some(known) = &mut self.hearsay else { return };
        for milestone in hearsay.milestones().filter(|&it| known.add(it)) {
            self.sender.send(&ToMember::StoreReached(milestone));
        }
    }

    fn tell_of(&mut self, revoked: &[Serial]) {
        let news = &revoked[std::mem::replace(&mut self.revocations_sent, revoked.len())..];
        if !news.is_empty() {
            self.send(&ToMember::RevokedCertificates(news.to_vec()));
        }
    }

    pub fn dismiss(self) {
        self.send(&ToMember::Stranger);
    }
}

pub async fn serve(server: Rc<Server>, connection: Connection) {
    let Connection { sender, mut receiver, peer } = connection;
    let Ok(Ok(opening)) = timeout(ABANDONED, receiver.receive()).await else { return };
    let (to, member, candidate, mark, is_on_trial) = match opening {
        Opening::Inspect { lock_limit } => return sender.send(&server.report(lock_limit)),
        Opening::Hosts(inodes) => return sender.send(&server.state.borrow().locks.hosts(&inodes)),
        Opening::ReadStore => {
            return sender.send(&bounded(server.store.read()).await.map_err(|it| it.to_string()));
        }
        Opening::Order(order) if sender.is_to_a_node() => {
            return tracing::warn!(?order, %peer, "refused an order under a node's certificate");
        }
        Opening::Order(order) => {
            tracing::warn!(?order, from = %peer, "an operator's order");
            server.take_order(order);
            return sender.send(&());
        }
        Opening::Revoke(revocation) => {
            return sender.send(&server.state.borrow_mut().pledges.revoke(revocation, now()));
        }
        Opening::Member { candidate, .. } if !candidate.is_well_formed() => {
            return tracing::warn!(%peer, "refused a member whose name or lease is too long");
        }
        Opening::Member { to, member, candidate, view, is_on_trial } => {
            (to, member, candidate, view, is_on_trial)
        }
    };
    let token = random();
    let mut link = Link {
        token,
        sender,
        epoch: mark.epoch,
        confirm: None,
        relay_peers: BTreeSet::new(),
        revocations_sent: 0,
        hearsay: None,
    };
    {
        let state = &mut *server.state.borrow_mut();
        if mark.era != state.view.era {
            return link.dismiss();
        }
        link.bring_up_to(&state.view);
        if to != server.judge.id {
            return link.dismiss();
        }
        // Ahead of the first echo, by which a member knows that it has the whole list.
        link.tell_of(&server.network.revoked().map(Revoked::all).unwrap_or_default());
        // Likewise, so that it has checked the disk against this master's marks before it joins.
        if state.view.level >= LEVEL_OF_0_7 {
            link.hearsay = Some(Hearsay::default());
            let renewals = &state.evidence.renewals.0;
            if !renewals.is_empty() {
                link.send(&ToMember::DeviceHad(renewals.clone()));
            }
        }
        if let Some(synced) = state.evidence.synced.filter(|_| state.view.level >= LEVEL_OF_0_8) {
            link.send(&ToMember::StoreHad(synced));
        }
        unlink(state, member);
        state.links.insert(member, link);
        state.evidence.linked(member, candidate);
        state.evidence.note_source(member, peer.ip());
        if is_on_trial && !state.view.members.contains_key(&member) {
            *state.evidence.gauge(member) = Gauge::on_trial();
        }
        echo(state, member);
        server.drive(state, |locks, now| locks.connected(member, now));
    }

    let mut since_pulse = 0;
    loop {
        let message = receiver.receive().await;
        since_pulse = if matches!(message, Ok(ToMaster::Pulse(_))) { 0 } else { since_pulse + 1 };
        let is_flood = since_pulse > 0 && since_pulse % FLOOD == 0;
        if is_flood {
            yield_now().await;
        }
        let mut state = server.state.borrow_mut();
        if state.links.get(&member).is_none_or(|link| link.token != token) {
            return;
        }
        if is_flood {
            echo(&mut state, member);
            state.evidence.flooded_by(member);
        }
        match message {
            Ok(ToMaster::View(update)) => {
                let link = state.links.get_mut(&member).expect("it was just found");
                link.epoch = link.epoch.max(update.epoch());
                // One that does not fit is left to the keeper, which has the store's word.
                let newer = state.view.updated(update).ok().flatten();
                let newer = newer.filter(|view| server.judge.build.speaks(view.level));
                drop(state);
                newer.into_iter().for_each(|view| server.adopt(view));
            }
            Ok(message) => handle(&server, &mut state, member, message),
            Err(error) => {
                tracing::debug!(%member, %error, "a member's connection ended");
                unlink(&mut state, member);
                state.evidence.unlinked(member);
                server.drive(&mut state, |locks, _| locks.disconnected(member));
                return server.start_probes(&mut state);
            }
        }
    }
}

fn handle(server: &Server, state: &mut State, member: Incarnation, message: ToMaster) {
    match message {
        ToMaster::Lock(message) => {
            server.drive(state, |locks, now| locks.handle(member, message, now));
        }
        ToMaster::Pulse(pulse) if !pulse.is_well_formed() => {}
        ToMaster::Pulse(pulse) => {
            echo(state, member);
            if matches!(pulse.wish, Wish::Leave { .. }) {
                state.links[&member].send(&ToMember::Farewell);
            }
            if state.evidence.pulse(member, pulse, server.clock.now()) {
                server.news.notify_one();
            }
            state.evidence.stalled_at = server.clock.stalled_at();
        }
        ToMaster::Plea(asked) => {
            if let Some(entry) = state.view.members.get(&member).filter(|it| it.is_live())
                && state.evidence.deserves_bridge(member, entry.lease, server.clock.now())
                && state.pledges.vouch(member, entry.lease, now())
            {
                state.links[&member].send(&ToMember::Vouched(asked));
            }
        }
        ToMaster::HandBack(back) => {
            if back.is_well_formed() && state.view.holder_of(back.duty) == Some(member) {
                state.evidence.handed_back(member, back);
                server.news.notify_one();
            }
        }
        ToMaster::Progress(victim, progress) => {
            if state.view.level >= LEVEL_OF_0_7
                && state.view.holder_of(Duty::Fence(victim)) == Some(member)
                && state.evidence.note_progress(member, victim, progress)
            {
                server.news.notify_one();
            }
        }
        ToMaster::Pageless { member: dead, inode, has_timeouts } if state.view.is_live(member) => {
            server
                .drive(state, |locks, now| locks.release_pageless(dead, inode, has_timeouts, now));
        }
        ToMaster::Pageless { .. } => {}
        ToMaster::Watchdog(time) => state.evidence.note_watchdog(member, time),
        ToMaster::Lag(lag) => {
            if state.evidence.note_lag(member, lag, server.clock.now()) {
                server.news.notify_one();
            }
        }
        ToMaster::KeptWaitingBy(peers) => state.evidence.note_caller(&peers, server.clock.now()),
        ToMaster::WhoHolds { number, locks, epoch } => {
            let each: Option<Vec<_>> =
                locks.iter().map(|&lock| state.locks.holders_of(lock, epoch)).collect();
            state.links[&member].send(&ToMember::Holders(number, each.map(|it| it.concat())));
        }
        ToMaster::ServedNothing => state.evidence.note_proof(Duty::Fence(member), &state.view),
        ToMaster::CannotReach(place) => {
            state.evidence.cannot_reach(member, place, server.clock.now())
        }
        ToMaster::Reached(place) => state.evidence.reached(member, place, server.clock.now()),
        // Whoever hears of a run takes it that members have checked the store, which a candidate has not.
        ToMaster::Saw(_) | ToMaster::Note(_) if !state.view.members.contains_key(&member) => {}
        ToMaster::Note(synced) => server.ask_for_note(state, member, synced),
        ToMaster::Saw(sighting) => {
            state.evidence.saw(member, sighting);
            if let Some(link) = state.links.get_mut(&member) {
                link.hearsay.get_or_insert_default().add(sighting.latest);
            }
        }
        ToMaster::ReadBack(number) => {
            if let Some(slot) = state.view.members.get(&member).and_then(|entry| entry.slot) {
                state.evidence.renewals.add(slot, Renewal { by: member, number });
            }
        }
        ToMaster::Confirm(number) => {
            state.links.entry(member).and_modify(|link| link.confirm = Some(number));
            server.news.notify_one();
        }
        ToMaster::Relay { to, frame } => match state.links.get_mut(&to) {
            Some(link)
                if frame.is_well_formed() && link.sender.queued_bytes() < RELAY_BACKLOG_BYTES =>
            {
                link.send(&ToMember::Relayed { from: member, frame });
                link.relay_peers.insert(member);
                if let Some(link) = state.links.get_mut(&member) {
                    link.relay_peers.insert(to);
                }
            }
            _ => {
                state.links[&member].send(&leave_of(state, to).unwrap_or(ToMember::RelayBroken(to)))
            }
        },
        // The answer carries TCP's acknowledgement, which would otherwise be held back.
        ToMaster::Probe(padding) if padding.is_empty() => {
            state.links[&member].send(&ToMember::Probe(padding));
        }
        ToMaster::Probe(_) => state.links[&member].send(&ToMember::Probe(full_size_padding())),
        ToMaster::View(_) => unreachable!("views are taken by the caller"),
    }
}

fn echo(state: &mut State, member: Incarnation) {
    let State { view, links, evidence, .. } = state;
    let grade = evidence.gauge(member).grade();
    let Evidence { wants_comparison, wants_flush, wants_relief, .. } = *evidence;
    let echo = Echo { epoch: view.epoch, grade, wants_comparison, wants_flush, wants_relief };
    links.entry(member).and_modify(|link| link.pass_on(&evidence.hearsay));
    links[&member].send(&ToMember::Echo(echo));
    for &place in evidence.compared_places.iter() {
        links[&member].send(&ToMember::TryToReach(place));
    }
}

/// Reads every link once in a pulse, and those in trouble as often as they are probed.
pub async fn watch(server: Rc<Server>) {
    let (mut watched, mut next_round) = (Vec::new(), server.clock.now());
    loop {
        {
            let State { links, evidence, .. } = &mut *server.state.borrow_mut();
            let (now, probe) = (server.clock.now(), ToMember::Probe(Bytes::new()));
            if now >= next_round {
                let revoked = server.network.revoked().map(Revoked::all).unwrap_or_default();
                links.values_mut().for_each(|link| link.tell_of(&revoked));
                (watched, next_round) = (links.keys().copied().collect(), now + PULSE);
            }
            watched.retain(|&member| {
                let Some(Link { sender, .. }) = links.get(&member) else { return false };
                let gauge = evidence.gauge(member);
                let is_troubled = gauge.probe(sender, false, &probe, SlightDelay::Ignored, now);
                // A master only answers, so with late pulses it would never see how slow a link is.
                if !is_troubled && gauge.is_idle() {
                    sender.send(&probe);
                }
                is_troubled
            });
        }
        sleep(if watched.is_empty() { PULSE } else { PROBING }).await;
    }
}

/// Only the view store can take a member out of the view, and nobody must wait for that.
fn leave_of(state: &State, member: Incarnation) -> Option<ToMember> {
    let State { view, evidence, .. } = state;
    (view.is_live(member) && evidence.has_left(member)).then_some(ToMember::Left(member))
}

fn unlink(state: &mut State, member: Incarnation) {
    let Some(link) = state.links.remove(&member) else { return };
    link.sender.close();
    if let Some(leave) = leave_of(state, member) {
        state.links.values().for_each(|link| link.send(&leave));
    }
    for peer in link.relay_peers {
        if let Some(peer) = state.links.get_mut(&peer) {
            peer.relay_peers.remove(&member);
            peer.send(&ToMember::RelayBroken(member));
        }
    }
}
