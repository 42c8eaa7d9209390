//! Choosing a new hot inode's host.
//!
//! A host that is called often has warm caches, and shares its wakes and its commits among its inodes.
//! So in a large farm, a node that finds no host first asks one of a few *foster* nodes to adopt the
//! inode. That one only tries for the host lock, as any node may, so no rule of hosting depends on this.
//! A foster that is too busy declines, and gives up what it has adopted, one inode at a time.

use std::cell::Cell;
use std::hash::BuildHasher;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Deferral, Incarnation, Kind, Mode, Request, Tenure, View, Wait};
use glockworks_format::FileType;
use glockworks_net::LEVEL_OF_0_7;
use glockworks_runtime::{Instant, now, timeout};
use rustc_hash::FxBuildHasher;

use super::{Deferred, Hosts, Work};
use crate::interface::InodeId;
use crate::node::lock_of;
use crate::peers::messages::Message;
use crate::volume;

const NODES_FOR_EACH_FOSTER: usize = 24;
/// In a smaller farm, it is worth more that the host is one of the inode's users.
const SMALLEST_FARM: usize = 100_000;
/// It needs three round trips. A foster that is paused costs each new hot inode this much.
const PATIENCE: Duration = Duration::from_millis(25);
const PERIOD: Duration = Duration::from_millis(250);
/// For each period. Where the cores are full, that is about half of what one thread can do.
const MOST_CALLS: u64 = 2000;
/// So many written bytes cost a host as much as one more call.
const BYTES_OF_A_CALL: usize = 32 << 10;

/// How much this node has hosted lately.
#[derive(Default)]
pub(super) struct Load {
    since: Cell<Instant>,
    calls: Cell<u64>,
    busy_until: Cell<Instant>,
}

impl Load {
    /// Returns whether these are the calls that pass the limit of their period.
    fn note(&self, calls: u64, now: Instant) -> bool {
        if now - self.since.get() >= PERIOD {
            self.since.set(now);
            self.calls.set(0);
        }
        self.calls.update(|earlier| earlier + calls);
        let is_too_much = self.calls.get() > MOST_CALLS;
        if is_too_much {
            self.calls.set(0);
            self.busy_until.set(now + 4 * PERIOD);
        }
        is_too_much
    }
}

/// The oldest members, since no join changes those, and a machine that keeps failing is never one.
/// Nodes whose views disagree lose only speed.
fn foster_of(inode: InodeId, view: &View) -> Option<Incarnation> {
    let mounts = view.live().filter(|(_, entry)| entry.slot.is_some());
    let mut by_age = Vec::from_iter(mounts.map(|(id, entry)| (entry.joined_epoch, id)));
    if view.level < LEVEL_OF_0_7 || by_age.len() < SMALLEST_FARM {
        return None;
    }
    let place =
        FxBuildHasher.hash_one(inode) as usize % by_age.len().div_ceil(NODES_FOR_EACH_FOSTER);
    Some(by_age.select_nth_unstable(place).1.1)
}

impl Hosts {
    /// Returns another node that has become the host, or was already.
    pub(super) async fn ask_foster(
        &self,
        inode: InodeId,
        deferred: &Deferred,
    ) -> Option<(Incarnation, Tenure)> {
        let (own, foster) =
            (self.node.member.incarnation(), foster_of(inode, &self.node.member.view())?);
        if foster == own {
            deferred.is_adopted.set(true);
            return None;
        }
        let asked = self.node.member.call(foster, Message::<()>::Adopt(inode).encode());
        let answer = timeout(PATIENCE, asked).await.ok()?.ok()?;
        let host: Option<(Incarnation, Tenure)> = postcard::from_bytes(&answer).ok()?;
        host.filter(|it| it.0 != own)
    }

    /// The asker may have given up long ago, so this waits for no lock, and disturbs nobody.
    pub(crate) async fn adopt(self: &Rc<Self>, inode: InodeId) -> Option<(Incarnation, Tenure)> {
        if self.node.has_ended() || now() < self.load.busy_until.get() {
            return None;
        }
        let request = Request::new(Mode::Shared, Wait::Try).with_deferral(Deferral::Accept);
        let held = self.locks.acquire_inode(inode, request).await.ok()?;
        let deferred = held.deferred()?;
        let _alone = deferred.finding_host.lock().await;
        if !deferred.has_looked_for_host.replace(true) && !deferred.is_host() {
            deferred.is_adopted.set(true);
            // Its machine must not hold up a file that it only hosts, if that dies without proof.
            if let Some(_hosting) = self.try_to_host(inode, &deferred).await.ok()?
                && self.node.member.may_be_fenced_in_stages()
                && let Ok(stored) =
                    self.node.inspect(volume::View::Current, |at| at.inode(inode)).await
                && stored.file_type() == Some(FileType::Regular)
            {
                self.sizes.waive_if_unread(inode, &deferred);
            }
        }
        deferred.last_host(self.node.member.incarnation())
    }

    /// Call for each piece of another node's work. The inode that is given up is thus more likely to
    /// be a busy one. One of its users then hosts it, and never gives it up for this reason.
    pub(super) fn note_load(&self, inode: InodeId, deferred: &Deferred, work: &Work) {
        let bytes = match work {
            Work::Write(segments) => segments.iter().map(|it| it.data.len()).sum(),
            Work::Append { data, .. } => data.len(),
            Work::Read { length, .. } => *length as usize,
            _ => 0,
        };
        if self.load.note(1 + (bytes / BYTES_OF_A_CALL) as u64, now()) && deferred.is_adopted.take()
        {
            drop(self.node.member.release(lock_of(Kind::Host, inode)));
        }
    }
}
