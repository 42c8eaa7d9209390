//! The lowest storey of a session: one incarnation of the file system, and the calls that wait for it.

use std::cell::Cell;
use std::rc::Rc;
use std::task::Context;
use std::time::Duration;

use futures::FutureExt;
use glockworks_cluster::observer::{Actor, Errand, Observer};
use glockworks_fs::interface::{Attributes, Deadline, Operations, Side};
use glockworks_runtime::{Seat, Tasks, sleep};

use super::deadlines::{Deadlines, Timing};
use super::shares::Shares;
use crate::metadata::MetadataCache;
use crate::metadata::protections::History;
use glockworks_fuse::abi::Stat;

/// Each write through a direct handle is a request, so programs should make them large.
const PREFERRED_TRANSFER_BYTES: u32 = 64 << 10;
/// A hot directory's tree grows when its names are delivered, which is after their calls have returned.
/// `tar` would take that for a change, so every directory shows one size.
const DIRECTORY_BYTES: u64 = 4096;

pub struct Serving<F> {
    pub filesystem: F,
    pub cache: Rc<MetadataCache>,
    pub observer: Rc<Observer>,
    pub deadlines: Rc<Deadlines>,
    pub shares: Shares,
    /// The calls that could not be answered at once.
    pub parked: Tasks,
    parked_count: Cell<usize>,
    pub closing: Cell<bool>,
}

impl<F: Operations> Serving<F> {
    pub fn new(
        filesystem: F,
        cache: &Rc<MetadataCache>,
        deadlines: Rc<Deadlines>,
        observer: Rc<Observer>,
    ) -> Rc<Self> {
        cache.root.set(filesystem.root());
        let (shares, parked, parked_count, closing) = Default::default();
        let cache = Rc::clone(cache);
        Rc::new(Self {
            filesystem,
            cache,
            observer,
            deadlines,
            shares,
            parked,
            parked_count,
            closing,
        })
    }

    pub async fn outwait_calls(&self) {
        while self.parked_count.get() > 0 {
            sleep(Duration::from_millis(2)).await;
        }
    }

    /// Most calls are answered from the node's caches, and never become a task.
    pub(crate) fn start(
        self: &Rc<Self>,
        call: Option<(Errand, Timing)>,
        work: impl Future<Output = ()> + 'static,
    ) {
        let (errand, mut timing) = call.unzip();
        let actor = errand.as_ref().map_or(Actor::Node, |errand| Actor::Call(errand.number));
        let deadline = timing.as_ref().map_or_else(Deadline::fresh, |it| it.deadline.clone());
        let mut work = deadline.governs(Box::pin(work));
        let seat = Seat::reserve();
        if actor.does(|| work.poll_unpin(&mut Context::from_waker(&seat.waker()))).is_pending() {
            let (session, listed) = (Rc::clone(self), errand.map(|it| self.observer.park(it)));
            timing.iter_mut().for_each(Timing::park);
            self.parked_count.update(|count| count + 1);
            self.parked.resume(seat, async move {
                actor.awaits(work).await;
                drop((listed, timing));
                session.parked_count.update(|count| count - 1);
            });
        }
    }

    /// Prepares attributes to be shown to the kernel. Their size has been through [`crate::pages::sizes::gate`].
    pub(crate) fn show(&self, attributes: &Attributes) -> Stat {
        self.cache.protections.borrow_mut().show(attributes.into(), History::ChangedElsewhere);
        let side = Side::of_inode(attributes.mode, attributes.device);
        self.cache.protections.borrow_mut().note_side(attributes.inode, side);
        if attributes.links == 0 {
            self.cache.protections.borrow_mut().note_loss_of_a_name(attributes.inode);
        }
        stat_of(attributes)
    }

    /// For a reply that has had to wait since it was first [shown](Self::show), and that the kernel
    /// cannot drop. It must not undo a newer mode or owner.
    pub(crate) fn take_newest_protection(&self, attributes: &mut Attributes) {
        if let Some((newest, _)) = self.cache.protections.borrow().get(attributes.inode) {
            (attributes.mode, attributes.lists) = (newest.mode, newest.lists);
            (attributes.user, attributes.group) = (newest.user, newest.group);
        }
    }
}

pub(crate) fn stat_of(attributes: &Attributes) -> Stat {
    let Attributes { accessed, modified, changed, .. } = attributes;
    Stat {
        inode: attributes.inode.0,
        size: if attributes.parent.is_some() { DIRECTORY_BYTES } else { attributes.size },
        sectors: attributes.allocated_bytes.div_ceil(512),
        accessed: accessed.seconds,
        modified: modified.seconds,
        changed: changed.seconds,
        accessed_nanoseconds: accessed.nanoseconds,
        modified_nanoseconds: modified.nanoseconds,
        changed_nanoseconds: changed.nanoseconds,
        mode: attributes.mode,
        links: attributes.links,
        user: attributes.user,
        group: attributes.group,
        device: if Side::is_device(attributes.mode) { attributes.device } else { 0 },
        block_bytes: PREFERRED_TRANSFER_BYTES,
        flags: 0,
    }
}
