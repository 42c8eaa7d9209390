//! Asking every node what it has used, so that `statfs` shows all that has returned anywhere.
//!
//! A node takes one census at a time, which answers all the calls that came before it began. A
//! pause between two bounds what `df` in a loop costs the farm, and makes it slower, not staler.
//! A node that does not answer is taken at what it last wrote to the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use glockworks_cluster::Incarnation;
use glockworks_runtime::{Instant, now, sleep_until, timeout_at};
use serde::{Deserialize, Serialize};

use super::Reaper;
use crate::interface::{InodeId, Usage};
use crate::node::usage::Counts;
use crate::peers::messages::Message;
use crate::setback::Attempt;
use crate::volume::{Transaction, View};

/// So a node sends at most 2,000 questions a second, and gets as many if every node does.
const PAUSE_FOR_EACH_NODE: Duration = Duration::from_micros(500);
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Census {
    not_before: Instant,
    /// With this node's number from when it began.
    latest: Option<(u64, Usage)>,
    /// A node is not asked again until it has answered, or questions would pile up for a silent one.
    /// With the time from which it counts as silent.
    unanswered: BTreeMap<Incarnation, (oneshot::Receiver<Bytes>, Instant)>,
}

/// One node's answer.
#[derive(Serialize, Deserialize)]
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
        if now() < census.not_before {
            sleep_until(census.not_before).await;
        }
        let began = self.node.next_number();
        census.not_before = now() + PAUSE_FOR_EACH_NODE * self.peers.listeners().len() as u32;

        let orphans = self.node.inspect(View::Current, |at| self.orphans_in_doubt(at)).await?;
        let (mut told, mut unused) = (Counts::new(), BTreeSet::from_iter(orphans.clone()));
        for answer in self.ask_around(&mut census, orphans).await {
            if let Ok(Some(Count { slot, blocks, inodes, in_use })) = postcard::from_bytes(&answer)
            {
                told.insert(slot, (blocks, inodes));
                in_use.iter().for_each(|orphan| _ = unused.remove(orphan));
            }
        }
        let freed = |at: &mut Transaction| self.about_to_be_freed(at, |it| unused.contains(&it));
        let usage = self.node.usage_given(&told, freed).await?;
        census.latest = Some((began, usage));
        Ok(usage)
    }

    async fn ask_around(self: &Rc<Self>, census: &mut Census, orphans: Vec<InodeId>) -> Vec<Bytes> {
        let (question, unanswered) =
            (Message::<()>::Count(orphans).encode(), &mut census.unanswered);
        // A census that was abandoned leaves questions with nodes that are not silent at all.
        for (answer, end) in unanswered.values_mut() {
            if now() < *end && answer.try_recv() == Ok(None) {
                let _too_old_to_use = timeout_at(*end, answer).await;
            }
        }
        unanswered.retain(|_, (answer, _)| answer.try_recv() == Ok(None));
        let mut asked = self.peers.listeners();
        asked.retain(|peer| !unanswered.contains_key(peer));
        let (end, mut answers) = (now() + PATIENCE, Vec::new());
        let ask = |&peer| (peer, (self.peers.tell_until_heard(peer, question.clone(), None), end));
        unanswered.extend(asked.iter().map(ask));
        for (_, (answer, _)) in unanswered.iter_mut().filter(|(peer, _)| asked.contains(peer)) {
            answers.extend(timeout_at(end, answer).await.ok().and_then(Result::ok));
        }
        answers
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
