//! Asking every node what it has used, so that `statfs` shows all that has returned anywhere.
//!
//! A node takes one census at a time, which answers all the calls that came before it began. A
//! pause between two bounds what `df` in a loop costs the farm, and makes it slower, not staler.
//! A node that does not answer is taken at what it last wrote to the disk.
//!
//! In a large farm the elder takes the census for all. So however many nodes run `df`, the farm pays
//! for one, and a node that asks needs one call and one connection. It asks for itself only those
//! that the elder has not heard from, since the fault may be the elder's.
//!
//! The elder does not ask a node that has promised to keep [still](crate::node::stillness), so idle nodes
//! add nothing to a call. Only a question about orphans must go to all.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use glockworks_cluster::Incarnation;
use glockworks_net::{LEVEL_OF_0_7, LEVEL_OF_0_8};
use glockworks_runtime::{Instant, now, sleep_until, timeout, timeout_at};
use serde::{Deserialize, Serialize};

use super::Reaper;
use crate::interface::{InodeId, Usage};
use crate::node::stillness::TRUSTED_TERM;
use crate::node::usage::Counts;
use crate::peers::messages::Message;
use crate::setback::Attempt;
use crate::volume::{Transaction, View};

/// So a node sends or serves at most 2,000 questions a second, apart from those that bring a promise.
const PAUSE_FOR_A_QUESTION: Duration = Duration::from_micros(500);
const PATIENCE: Duration = Duration::from_secs(1);
/// With fewer other nodes, the elder would only add a round trip.
const LARGE_FARM: usize = 12;
const MOST_ORPHANS_OF_OTHERS: usize = 4096;

#[derive(Default)]
pub(crate) struct Census {
    not_before: Instant,
    /// With this node's number from when it began.
    latest: Option<(u64, Usage)>,
    latest_for_others: Option<(u64, Vec<Count>)>,
    /// A node is not asked again until it has answered, or questions would pile up for a silent one.
    /// With the time from which it counts as silent.
    unanswered: BTreeMap<Incarnation, (oneshot::Receiver<Bytes>, Instant)>,
}

impl Census {
    fn charge(&mut self, questions: usize) {
        self.not_before = self.not_before.max(now()) + PAUSE_FOR_A_QUESTION * questions as u32;
    }
}

/// The counts of the nodes that keep still, each with the time until which it can be trusted. A node has
/// `None` while it is being asked, since the news that it has stirred can overtake its promise.
pub(crate) type StillNodes = BTreeMap<Incarnation, Option<(Count, Instant)>>;

/// One node's answer.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Count {
    slot: u32,
    blocks: i64,
    inodes: i64,
    /// Among the orphans that it was asked about.
    in_use: Vec<InodeId>,
}

impl Reaper {
    pub(crate) async fn usage(self: &Rc<Self>) -> Attempt<Usage> {
        let asked = self.node.next_number();
        let mut census = self.census.lock().await;
        if let Some((_, usage)) = census.latest.filter(|&(began, _)| began > asked) {
            return Ok(usage);
        }
        let began = self.await_turn(&census).await;
        let orphans = self.node.inspect(View::Current, |at| self.orphans_in_doubt(at)).await?;
        let (mut told, mut unused) = (Counts::new(), BTreeSet::from_iter(orphans.clone()));
        let mut counts = self.ask_elder(&mut census, &orphans).await.unwrap_or_default();
        counts.extend(self.ask_around(&mut census, orphans, &counts).await);
        for Count { slot, blocks, inodes, in_use } in counts {
            told.insert(slot, (blocks, inodes));
            in_use.iter().for_each(|orphan| _ = unused.remove(orphan));
        }
        let freed = |at: &mut Transaction| self.about_to_be_freed(at, |it| unused.contains(&it));
        let usage = self.node.usage_given(&told, freed).await?;
        census.latest = Some((began, usage));
        Ok(usage)
    }

    /// Returns a number from when the census may begin.
    async fn await_turn(&self, census: &Census) -> u64 {
        if now() < census.not_before {
            sleep_until(census.not_before).await;
        }
        self.node.next_number()
    }

    async fn ask_elder(&self, census: &mut Census, orphans: &[InodeId]) -> Option<Vec<Count>> {
        let (view, listeners) = (self.node.member.view(), self.peers.listeners());
        let elder = view.elder().filter(|it| listeners.contains(it))?;
        let is_silent =
            census.unanswered.get_mut(&elder).is_some_and(|it| it.0.try_recv() == Ok(None));
        if is_silent || view.level < LEVEL_OF_0_7 || listeners.len() < LARGE_FARM {
            return None;
        }
        let question = Message::<()>::CountAll(orphans.to_vec()).encode();
        let mut answer = self.peers.tell_until_heard(elder, question, None);
        census.charge(1);
        // It may have to finish one census, pause for asking and serving every node, and take another.
        let longest = 2 * (PATIENCE + PAUSE_FOR_A_QUESTION * listeners.len() as u32);
        let Ok(bytes) = timeout(longest, &mut answer).await else {
            census.unanswered.insert(elder, (answer, now()));
            return None;
        };
        postcard::from_bytes(&bytes.ok()?).ok()?
    }

    /// The elder's side. `None` leaves it to the node that asked.
    pub(crate) async fn count_for_another(
        self: &Rc<Self>,
        orphans: Vec<InodeId>,
    ) -> Option<Vec<Count>> {
        if self.others_orphans.borrow().len() + orphans.len() > MOST_ORPHANS_OF_OTHERS {
            return None;
        }
        self.others_orphans.borrow_mut().extend(orphans);
        let asked = self.node.next_number();
        let mut census = self.census.lock().await;
        if census.latest_for_others.as_ref().is_none_or(|it| it.0 < asked) {
            let began = self.await_turn(&census).await;
            let orphans = Vec::from_iter(self.others_orphans.take());
            let mut counts = self.ask_around(&mut census, orphans.clone(), &[]).await;
            counts.extend(self.answer_census(orphans).await);
            census.latest_for_others = Some((began, counts));
        }
        census.charge(1);
        census.latest_for_others.as_ref().map(|it| it.1.clone())
    }

    /// Returns the counts of the nodes that are not among those `known`.
    async fn ask_around(
        self: &Rc<Self>,
        census: &mut Census,
        orphans: Vec<InodeId>,
        known: &[Count],
    ) -> Vec<Count> {
        let unanswered = &mut census.unanswered;
        // A census that was abandoned leaves questions with nodes that are not silent at all.
        for (answer, end) in unanswered.values_mut() {
            if now() < *end && answer.try_recv() == Ok(None) {
                let _too_old_to_use = timeout_at(*end, answer).await;
            }
        }
        unanswered.retain(|_, (answer, _)| answer.try_recv() == Ok(None));
        let mut asked = self.peers.listeners();
        let (view, slots) =
            (self.node.member.view(), BTreeSet::from_iter(known.iter().map(|it| it.slot)));
        let is_known = |peer: &_| view.members[peer].slot.is_some_and(|it| slots.contains(&it));
        let takes_promises = orphans.is_empty()
            && view.level >= LEVEL_OF_0_8
            && view.elder() == Some(self.node.member.incarnation())
            && asked.len() >= LARGE_FARM;
        asked.retain(|peer| !unanswered.contains_key(peer) && !is_known(peer));
        let (began, mut answers) = (now(), Vec::new());
        let question = if takes_promises {
            answers = self.take_out_the_still(&mut asked);
            Message::<()>::CountAndKeepStill.encode()
        } else {
            Message::<()>::Count(orphans).encode()
        };
        let (end, mut promises) = (began + PATIENCE, 0);
        let ask = |&peer| (peer, (self.peers.tell_until_heard(peer, question.clone(), None), end));
        unanswered.extend(asked.iter().map(ask));
        // In advance, since this census may be abandoned.
        census.charge(asked.len());
        let awaited = census.unanswered.iter_mut().filter(|(peer, _)| asked.contains(peer));
        for (peer, (answer, _)) in awaited {
            let Ok(Ok(bytes)) = timeout_at(end, answer).await else { continue };
            let Ok((Some(count), rest)) = postcard::take_from_bytes::<Option<Count>>(&bytes) else {
                continue;
            };
            if rest == [u8::from(true)]
                && let Some(entry) = self.still_nodes.borrow_mut().get_mut(peer)
            {
                *entry = Some((count.clone(), began + TRUSTED_TERM));
                promises += 1;
            }
            answers.push(count);
        }
        if promises > 0 {
            census.not_before = began + PAUSE_FOR_A_QUESTION * (asked.len() - promises) as u32;
        }
        answers
    }

    /// Returns their counts, and notes that the rest are being asked.
    fn take_out_the_still(&self, asked: &mut Vec<Incarnation>) -> Vec<Count> {
        let (mut still, mut counts) = (self.still_nodes.borrow_mut(), Vec::new());
        still.retain(|_, entry| entry.as_ref().is_some_and(|(_, until)| now() < *until));
        asked.retain(|&peer| {
            let entry = still.entry(peer).or_default();
            counts.extend(entry.as_ref().map(|(count, _)| count.clone()));
            entry.is_none()
        });
        counts
    }

    pub(crate) fn hear_of_stirring(&self, from: Incarnation) {
        self.still_nodes.borrow_mut().remove(&from);
    }

    pub(crate) async fn answer_census(self: &Rc<Self>, mut orphans: Vec<InodeId>) -> Option<Count> {
        let own = self
            .node
            .inspect(View::Current, |at| at.inode(self.node.space.slot_inode))
            .await
            .ok()?;
        orphans.retain(|&orphan| {
            self.locks.inodes.get(orphan).is_some_and(|it| self.locks.is_in_use(&it))
        });
        let (blocks, inodes) = (own.slot_blocks.get(), own.slot_inodes.get());
        Some(Count { slot: self.node.member.slot(), blocks, inodes, in_use: orphans })
    }
}
