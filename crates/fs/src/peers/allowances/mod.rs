//! Sharing what is left of a quota among the nodes, so that a write seldom asks anybody.
//!
//! The oldest node is the *treasurer*. It keeps a [`book`] for each budget, in memory, and gives out
//! allowances that together fit the limit. When they no longer do, and after any change of the view or
//! of the quotas, it takes them all back and [`recount`]s. It refuses only after that, and after
//! calling in the [promises](crate::volume::promises) that are in the way. It takes no lock for any of
//! this, so a demote can wait for it.

mod book;
mod recount;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_cluster::{Incarnation, View};
use glockworks_format::quotas::{NO_LIMIT, Table};
use glockworks_runtime::{Instant, now, sleep, sleep_until, timeout};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use self::book::{Book, Verdict};
use self::recount::{AtRest, PROMISED, Recent, gather_counts};
pub(crate) use self::recount::{Recount, exact_counts, read_slots, recent_counts, report_counts};
use super::Peers;
use super::messages::Message;
use crate::interface::Error;
use crate::setback::Attempt;
use crate::volume::charges::{Budget, Measure, Round, spent};
use crate::volume::shortage::Search;

/// Between two recounts of a budget. It bounds what a program costs the farm by ignoring `EDQUOT`.
const PAUSE_FOR_EACH_NODE: Duration = Duration::from_millis(1);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// Longer than a treasurer takes, unless its answer has been lost.
const ANSWER_PATIENCE: Duration = Duration::from_secs(8);
/// A promise that is not back by then counts as used. Its page may be queued behind the very write
/// that wants the room.
const CALL_IN_PATIENCE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Treasury {
    desks: RefCell<BTreeMap<Budget, Rc<Mutex<Desk>>>>,
    at_rest: Mutex<AtRest>,
    recent: Mutex<Recent>,
}

#[derive(Default)]
struct Desk {
    book: Book,
    /// Of the last recount, with the version of the table at that time.
    round: Round,
    version: u64,
    not_before: Instant,
    /// The part of each slot's count that was only promised, if any.
    promised: BTreeMap<u32, i64>,
    /// This node's number as a call-in last ran out of time. Those who had asked by then need not each wait.
    gave_up: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Draw {
    budget: Budget,
    /// Of the sender's table.
    version: u64,
    /// What its slot's count is to reach.
    wanted: i64,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Drawn {
    Ceiling(i64, Round),
    Refused,
    /// The two nodes have different views, or different tables.
    OutOfStep,
}

pub(crate) fn treasurer(view: &View) -> Option<Incarnation> {
    mounts(view).next().map(|(node, _)| node)
}

/// The live nodes, oldest first, with their slots.
pub(super) fn mounts(view: &View) -> impl Iterator<Item = (Incarnation, u32)> {
    view.live().filter_map(|(id, entry)| Some((id, entry.slot.filter(|_| entry.has_mount)?)))
}

/// Ends when every live node has a table as new as this one's, and no allowance from an older one.
pub(crate) async fn announce_table(peers: &Rc<Peers>) {
    let table = peers.node.space.limits.table().unwrap_or_default();
    let message = Message::<()>::Quotas(Table::clone(&table)).encode();
    let tell = |peer| peers.tell_until_heard(peer, message.clone(), None);
    join_all(peers.listeners().into_iter().map(tell)).await;
}

/// Call once a table has been announced. What was promised under the `old` one may no longer fit.
pub(crate) async fn call_in_under_lower_limits(peers: &Rc<Peers>, old: &Table) {
    let (view, new) = (peers.node.member.view(), peers.node.space.limits.table_in_use());
    let old_limit = |account| old.quotas.get(account).map_or(NO_LIMIT, |it| it.limit.blocks);
    for (account, quota) in &new.quotas {
        if peers.node.promises_room() && quota.limit.blocks < old_limit(account) {
            let budget = (*account, Measure::Blocks);
            let called_in = join_all(mounts(&view).map(|it| call_in(peers, it.0, budget)));
            let _or_it_goes_on_unwatched = timeout(CALL_IN_PATIENCE, called_in).await;
        }
    }
}

/// Answers with this node's table, if that is newer.
pub(crate) fn hear_of_table(peers: &Peers, table: Table) -> Option<Table> {
    let (theirs, newest) = (table.version, peers.node.space.limits.adopt(table));
    (newest.version > theirs).then(|| Table::clone(&newest))
}

async fn ask<T: DeserializeOwned>(peers: &Peers, to: Incarnation, what: Message<()>) -> Option<T> {
    let answer = timeout(ANSWER_PATIENCE, peers.node.member.call(to, what.encode())).await;
    postcard::from_bytes(&answer.ok()?.ok()?).ok()
}

/// Ends when this node may add `growth` to its count, or fails with [`Error::OverQuota`].
pub(crate) async fn draw(
    peers: &Rc<Peers>,
    budget: Budget,
    growth: i64,
    search: Search,
) -> Attempt<()> {
    let (limits, reaper, here) =
        (&peers.node.space.limits, &peers.node.space.reaper, peers.node.member.incarnation());
    let (allowance, started, mut has_reaped) = (limits.allowance(budget), now(), false);
    if search != Search::Always && allowance.shortage.has_just_failed(reaper.has_litter()) {
        return Err(Error::OverQuota.into());
    }
    loop {
        let (table, had_litter) = (limits.table().unwrap_or_default(), reaper.has_litter());
        let count =
            || peers.node.inspect(crate::volume::View::Current, |at| spent(at, &table, budget));
        let wanted = count().await?.saturating_add(growth);
        if Some(wanted) <= allowance.ceiling.get() {
            return Ok(());
        }
        let request = Draw { budget, version: table.version, wanted };
        let other = treasurer(&peers.node.member.view()).filter(|&it| it != here);
        let drawn = match other {
            Some(treasurer) => ask(peers, treasurer, Message::Draw(request)).await.flatten(),
            None => Some(serve_draw(peers, here, request).await?),
        };
        let has_fallen =
            matches!(drawn, Some(Drawn::Refused)) && count().await?.saturating_add(growth) < wanted;
        match drawn {
            // It has asked for promises too that have since been called in, or counted by their hosts.
            _ if has_fallen => {}
            _ if limits.table().is_some_and(|it| it.version != table.version) => {}
            Some(Drawn::Ceiling(ceiling, round)) if round >= allowance.recalled_in.get() => {
                allowance.ceiling.update(|old| old.max(Some(ceiling)));
            }
            // What this node has deleted counts until it has been taken apart.
            Some(Drawn::Refused) if had_litter && !has_reaped => {
                reaper.await_round().await;
                has_reaped = true;
            }
            Some(Drawn::Refused) => {
                allowance.shortage.note_failure(search, started);
                return Err(Error::OverQuota.into());
            }
            Some(Drawn::OutOfStep) if let Some(treasurer) = other => {
                let newer = ask(peers, treasurer, Message::Quotas(Table::clone(&table))).await;
                match newer.flatten() {
                    Some(newer) => drop(limits.adopt(newer)),
                    None => sleep(RETRY_PAUSE).await,
                }
            }
            Some(Drawn::Ceiling(..) | Drawn::OutOfStep) | None => sleep(RETRY_PAUSE).await,
        }
    }
}

pub(crate) async fn serve_draw(peers: &Rc<Peers>, from: Incarnation, draw: Draw) -> Attempt<Drawn> {
    let (limits, (account, measure), asked) =
        (&peers.node.space.limits, draw.budget, peers.node.next_number());
    let desk = Rc::clone(peers.treasury.desks.borrow_mut().entry(draw.budget).or_default());
    let (mut desk, mut has_called_in) = (desk.lock().await, false);
    loop {
        let (view, table) = (peers.node.member.view(), limits.table().unwrap_or_default());
        let is_in_step = treasurer(&view) == Some(peers.node.member.incarnation())
            && table.version == draw.version;
        let Some((_, slot)) = mounts(&view).find(|&(id, _)| is_in_step && id == from) else {
            return Ok(Drawn::OutOfStep);
        };
        let limit = table.quotas.get(&account).map_or(NO_LIMIT, |it| measure.of(it.limit));
        let nodes = mounts(&view).count();
        if (desk.round.0, desk.version) == (view.epoch, table.version) {
            match desk.book.draw(slot, draw.wanted, limit, nodes) {
                Verdict::Ceiling(ceiling) => return Ok(Drawn::Ceiling(ceiling, desk.round)),
                Verdict::Spent if desk.round.1 > asked => {
                    let with_promised =
                        desk.promised.values().fold(limit, |sum, &it| sum.saturating_add(it));
                    if std::mem::replace(&mut has_called_in, true)
                        || desk.gave_up > asked
                        || !desk.book.would_fit(slot, draw.wanted, with_promised)
                    {
                        return Ok(Drawn::Refused);
                    }
                    let holders = mounts(&view).filter(|it| desk.promised.contains_key(&it.1));
                    let called_in = join_all(holders.map(|it| call_in(peers, it.0, draw.budget)));
                    if timeout(CALL_IN_PATIENCE, called_in).await.is_err() {
                        desk.gave_up = peers.node.next_number();
                    }
                }
                Verdict::Spent | Verdict::Promised if now() < desk.not_before => {
                    sleep_until(desk.not_before).await;
                    continue;
                }
                Verdict::Spent | Verdict::Promised => {}
            }
        }
        // Should this be dropped half done, the old book's grants would be void on some nodes.
        let gave_up = std::mem::take(&mut *desk).gave_up;
        let round = (view.epoch, peers.node.next_number());
        let slots = gather_counts(peers, &view, Recount::Recall(draw.budget, round)).await?;
        let total = |counts: &[_], of| measure.of(table.total(counts, of));
        let promised = slots.iter().map(|(&slot, counts)| (slot, total(counts, PROMISED)));
        let promised = BTreeMap::from_iter(promised.filter(|it| it.1 > 0));
        let used = |counts| total(counts, account).saturating_add(total(counts, PROMISED));
        let book = Book::new(slots.iter().map(|(&slot, counts)| (slot, used(counts))).collect());
        let not_before = now() + PAUSE_FOR_EACH_NODE * nodes as u32;
        *desk = Desk { book, round, version: table.version, not_before, promised, gave_up };
    }
}

async fn call_in(peers: &Rc<Peers>, node: Incarnation, budget: Budget) {
    if node != peers.node.member.incarnation() {
        let message = Message::<()>::CallInPromises(budget).encode();
        _ = peers.tell_until_heard(node, message, None).await;
    } else if let Ok(remedies) = peers.node.remedies() {
        _ = remedies.call_in_promises(budget).await;
    }
}
