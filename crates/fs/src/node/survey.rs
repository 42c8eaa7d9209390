//! Where to look for room, and when to stop looking.
//!
//! A 40 TB volume has over 400,000 groups, far too many to read for one call. But the slots'
//! counters say in one read how much is free in all. While that is over one part in [`NEEDLE`], at
//! least as large a part of the groups has room, so looks that are spread evenly soon find one.
//! Below that, a survey gives up after a glance, and the next one looks at other groups.

use std::rc::Rc;

use futures::future::join_all;
use glockworks_format::{BLOCK_BYTES, GroupHeader};

use super::Node;
use crate::setback::Attempt;
use crate::volume::space::Room;

const NEEDLE: u64 = 512;
/// So many groups are worth a look, however little the counters promise.
const GLANCE: u32 = 256;
/// Up to here, which is about 100 GiB, every group gets a look before a survey gives up.
const FEW_GROUPS: u32 = 1280;
const BATCH_MAX: u32 = 128;
/// The groups next to the last one are looked at first, so that a long file lies in one piece.
const NEIGHBOURS: u32 = 10;

/// A step that visits every group before any twice, and leaves no long stretch unvisited.
fn golden_stride(groups: u32) -> u32 {
    let shares_a_factor = |stride: u32| {
        let (mut larger, mut smaller) = (groups, stride);
        while smaller > 0 {
            (larger, smaller) = (smaller, larger % smaller);
        }
        larger > 1
    };
    let golden = (u64::from(groups) * 618_034 / 1_000_000) as u32;
    (golden.max(1)..).find(|&stride| !shares_a_factor(stride)).expect("groups + 1 shares none")
}

/// One look over the volume. It takes no locks, so all that it says is a guess.
pub(super) struct Survey<'a> {
    node: &'a Rc<Node>,
    room: Room,
    neighbours_seen: u32,
    seen_afield: u32,
    batch: u32,
}

impl<'a> Survey<'a> {
    pub(super) fn new(node: &'a Rc<Node>, room: Room) -> Self {
        Self { node, room, neighbours_seen: 0, seen_afield: 0, batch: 2 }
    }

    pub(super) fn has_had_a_glance(&self) -> bool {
        self.seen_afield >= GLANCE.min(self.node.storage.latest_geometry().groups())
    }

    /// Some more groups, each with the room that it seems to have. `None` once it is hopeless.
    pub(super) async fn next(&mut self) -> Attempt<Option<Vec<(u32, u32)>>> {
        let Some(groups) = self.choose().await? else { return Ok(None) };
        self.batch = (self.batch * 4).min(BATCH_MAX);
        let guess = async |group| (group, self.guess(group).await);
        Ok(Some(join_all(groups.into_iter().map(guess)).await))
    }

    async fn choose(&mut self) -> Attempt<Option<Vec<u32>>> {
        let (groups, bearings) =
            (self.node.storage.latest_geometry().groups(), &self.node.space.bearings);
        if self.neighbours_seen < NEIGHBOURS.min(groups) {
            let first = bearings.neighbour.get() + self.neighbours_seen;
            let count = self.batch.min(groups - self.neighbours_seen);
            self.neighbours_seen += count;
            return Ok(Some((first..first + count).map(|group| group % groups).collect()));
        }
        if self.seen_afield >= groups || self.neighbours_seen >= groups {
            return Ok(None);
        }
        let mut chosen = Vec::new();
        if groups > FEW_GROUPS && self.seen_afield % (4 * GLANCE) == GLANCE {
            let tally = self.node.tally().await?;
            let (free, total) = tally.free_of(self.room, &self.node.storage.latest_geometry());
            if free * NEEDLE <= total {
                // What little there is, is mostly where some node has just deleted something.
                chosen = tally.last_freed_groups;
                chosen.retain(|&group| group < groups);
                self.seen_afield = groups;
                return Ok(Some(chosen));
            }
        }
        let stride = u64::from(golden_stride(groups));
        for _ in 0..BATCH_MAX.min(groups - self.seen_afield) {
            let step = |group| ((u64::from(group) + stride) % u64::from(groups)) as u32;
            bearings.afield.update(step);
            chosen.push(bearings.afield.get());
        }
        self.seen_afield += chosen.len() as u32;
        Ok(Some(chosen))
    }

    async fn guess(&self, group: u32) -> u32 {
        let geometry = &self.node.geometry;
        let place = geometry.group_place(group);
        match self.node.member.disk().read_sealed(place.address, BLOCK_BYTES as usize).await {
            Ok(block) if geometry.verify(&block, place).is_ok() => {
                self.room.in_group(GroupHeader::view(&block), geometry)
            }
            // It has never been used, or its owner is writing it just now.
            _ => u32::MAX,
        }
    }
}
