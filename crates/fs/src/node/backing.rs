//! Taking no more new data than a thinly provisioned disk has storage for.
//!
//! A write is answered long before it reaches the disk, and a commit cannot be taken back. So the
//! refusal has to come first. A node asks the disk for its headroom and allows itself a share, which
//! transactions spend as they put bytes where there were none. While the disk has plenty, the share
//! is renewed in the background, and no call ever waits for it.
//!
//! The disk does not know what nodes have promised to their mappings. But calls stop short of its end,
//! for the journals' sake. So near the end nodes promise only half of that room, and those pages use it.

use std::rc::Rc;

use glockworks_cluster::{Member, View};
use glockworks_disk::Headroom;
use glockworks_format::Geometry;
use glockworks_runtime::now;

use super::Node;
use crate::interface::{Error, Result};
use crate::volume::backing::Taker;
use crate::volume::shortage::Search;

/// More than the farm can write before a node has reviewed its promises.
const MARGIN_BYTES: u64 = 4 << 30;

/// A journal takes storage all through its first lap, and no commit can be refused for that.
fn room_for_journals(view: &View, geometry: &Geometry) -> u64 {
    view.members.len().max(1) as u64 * 2 * geometry.journal_half_bytes()
}

/// The part of a disk's `headroom` that the nodes in `view` will use for new data.
pub fn usable_headroom(headroom: Headroom, view: &View, geometry: &Geometry) -> Headroom {
    let free_bytes = headroom.free_bytes.saturating_sub(room_for_journals(view, geometry));
    Headroom { free_bytes, ..headroom }
}

/// Nobody has left room for the journal of a node that mounts after the storage has filled. It is
/// not refused, since it may have come to delete, but it keeps to a small part of its journal.
pub(crate) async fn fit_journal_to_backing(
    member: &Member,
    geometry: Geometry,
) -> Result<Geometry> {
    let headroom = member.disk().headroom(0).await?;
    if headroom.is_none_or(|it| it.free_bytes >= room_for_journals(&member.view(), &geometry)) {
        return Ok(geometry);
    }
    tracing::warn!(
        "the store is full, so this node uses a short journal until it is mounted again"
    );
    Ok(geometry.with_short_ring())
}

impl Node {
    pub(crate) async fn keep_backing(self: Rc<Self>) {
        let backing = &self.space.backing;
        loop {
            // A failure is left to the call that runs out, which asks for itself.
            _ = self.renew_backing(0).await;
            backing.became_due.until(|| backing.is_due.take()).await;
        }
    }

    /// The share is at least `needed_bytes`, if the disk has them.
    pub(crate) async fn renew_backing(&self, needed_bytes: u64) -> Result<()> {
        let backing = &self.space.backing;
        let (spent, unwritten) = (backing.spent.get(), self.storage.unwritten_bytes());
        backing.asked.set((now(), 0));
        backing.used_since_asked.set(0);
        let headroom = self.member.disk().headroom(spent).await?;
        let view = self.member.view();
        backing.headroom.set(headroom.map(|it| usable_headroom(it, &view, &self.geometry)));
        let kept_back = room_for_journals(&view, &self.geometry);
        backing.kept_back.set(headroom.map_or(0, |it| it.free_bytes.min(kept_back)));
        for taker in [Taker::Call, Taker::Promise] {
            let share = backing.free_bytes(taker).map_or(u64::MAX, |free_bytes| {
                // Most is left over, since every node may ask again before the others have written,
                // and a slow one may spend its share after the others have used up the rest.
                let share = free_bytes / (4 * view.members.len().max(1) as u64);
                share.max(needed_bytes).min(free_bytes)
            });
            backing.limit(taker).set(spent.saturating_add(share.saturating_sub(unwritten)));
        }
        Ok(())
    }

    /// How much of the disk's storage this node may have promised. `None` if the disk cannot run out.
    pub(crate) fn promisable_bytes(&self) -> Option<u64> {
        let (headroom, members) =
            (self.space.backing.headroom.get()?, self.member.view().members.len());
        let ample = headroom.free_bytes.saturating_sub(MARGIN_BYTES.min(headroom.total_bytes / 4));
        Some((ample / (4 * members.max(1) as u64)).max(self.geometry.journal_half_bytes()))
    }

    /// As the disk said within the last second or so.
    pub(crate) async fn headroom(&self) -> Result<Option<Headroom>> {
        if self.space.backing.is_out_of_date() {
            self.renew_backing(0).await?;
        }
        Ok(self.space.backing.headroom.get())
    }

    /// For a transaction that needs more `bytes` than are left of this node's share.
    pub(crate) async fn find_backing(
        &self,
        taker: Taker,
        bytes: u64,
        search: Search,
    ) -> Result<()> {
        let (space, started) = (&self.space, now());
        // The search that has just failed may have been a call's.
        let has_more = taker == Taker::Promise && space.backing.kept_back.get() >= bytes;
        if space.is_hopeless(search) && !has_more {
            return Err(Error::NoSpace);
        }
        // If the last snapshot has gone, the transaction may need nothing after all.
        let charged_overwrites = space.backing.charges_overwrites();
        let is_cheaper = || charged_overwrites && !space.backing.charges_overwrites();
        let is_enough = async || {
            self.renew_backing(bytes)
                .await
                .map(|()| space.backing.allows(taker, bytes) || is_cheaper())
        };
        // What this node has yet to write counts against its share, and what it has deleted is
        // not yet free. Other callers may take the room first, but each of those uses some up.
        loop {
            if is_enough().await? {
                return Ok(());
            }
            let freed = space.reaper.freed();
            let left = space.backing.free_bytes(taker).unwrap_or(u64::MAX);
            if left >= bytes {
                self.storage.commit_all().await?;
                continue;
            }
            space.reaper.hurry().await;
            if space.reaper.freed() == freed || started.elapsed() >= super::groups::PERSISTENCE {
                break;
            }
        }
        if is_enough().await? {
            return Ok(());
        }
        space.shortage.note_failure(search, started);
        Err(Error::NoSpace)
    }
}
