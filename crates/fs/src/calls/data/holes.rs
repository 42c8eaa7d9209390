//! Setting room aside for the holes that a mapping is about to be given.
//!
//! The kernel does not say whether a fault is a store, and sends no word of a later one. To give
//! blocks to every hole that is mapped would fill in each sparse file that is read. So that is done
//! only while the volume is short of room, and a fault that finds none fails.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::Mode;
use glockworks_net::LEVEL_OF_0_6;
use glockworks_runtime::timeout;

use super::Data;
use super::fill::request_to_fill;
use crate::hot::Work;
use crate::interface::{Error, InodeId};
use crate::node::usage::Counts;
use crate::setback::{Attempt, Setback};
use crate::volume::shortage::Search;
use crate::volume::space::{Room, rooms};
use crate::volume::{Stop, Transaction, View, Want};

/// Several times what a kernel may have dirty, since the counts of other nodes' usage lag.
const MARGIN_FOR_EACH_NODE: u64 = 1 << 30;
/// A small volume would otherwise always be short.
const LARGEST_SHARE: u64 = 8;
/// By then the counts have caught up. A search that cannot reach the masters must fail no fault, since
/// the writeback will wait for them.
const SEARCH_PATIENCE: Duration = Duration::from_secs(3);

impl Data {
    pub(crate) async fn set_room_aside(
        self: &Rc<Self>,
        inode: InodeId,
        pages: Range<u64>,
    ) -> Attempt<()> {
        if self.is_short_of_room().await? {
            let held = self.acquire_inode(inode, request_to_fill(Mode::Exclusive));
            let held = match self.unless_size_is_held(inode, Mode::Exclusive, held).await {
                Ok(held) => Rc::new(held?),
                Err(lent) => lent,
            };
            if !held.is_deferred() || self.member.view().level >= LEVEL_OF_0_6 {
                self.perform(&held, Work::SetAside(pages)).await?;
            }
        }
        Ok(())
    }

    async fn is_short_of_room(self: &Rc<Self>) -> Attempt<bool> {
        let usage = self.usage_given(&Counts::new(), |_| Ok((0, 0))).await?;
        let margin = MARGIN_FOR_EACH_NODE * self.member.view().members.len() as u64;
        if usage.free_bytes < margin.min(usage.total_bytes / LARGEST_SHARE) {
            return Ok(true);
        }
        // One `fallocate` can outrun the counts. But it cannot fill the volume and leave us a group.
        let has_a_group = |reading: &mut Transaction| match rooms(reading, Room::Blocks)?.is_empty()
        {
            true => Err(Stop::Wants(Want::Room(Room::Blocks, Search::UnlessJustFailed))),
            false => Ok(()),
        };
        let found = timeout(SEARCH_PATIENCE, self.inspect(View::Current, has_a_group)).await;
        Ok(matches!(found, Ok(Err(Setback::Failed(Error::NoSpace)))))
    }
}
