//! What the kernel and the programs still believe once the caches are empty, as one daemon tells the next.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_cluster::Estate;
use glockworks_fs::interface::{InodeId, Operations};
use glockworks_runtime::sleep;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::cache::KernelCache;
use crate::handles::table::Handles;
use crate::names::walks::BequeathedWalks;
use crate::service::Service;
use crate::session::Session;
use crate::supervisor::Passed;

const REVIEWED_AT_ONCE: usize = 64;

/// What an incarnation leaves to the next, in this process or another.
#[derive(Serialize, Deserialize)]
pub struct Heirloom {
    pub estate: Estate,
    pub walks: BequeathedWalks,
}

/// A change to any type in here is a change of [`super::process::LAYOUT`].
pub(super) fn save(cache: &KernelCache, handles: &Handles, heirloom: Option<&Heirloom>) -> Vec<u8> {
    let held = Vec::from_iter(cache.pause.held.borrow().iter().map(|(it, _)| Passed::new(it)));
    let all = (
        (cache.kernel.get(), cache.root.get(), &cache.next_number, &cache.closes.markers.opened),
        (&cache.protections, &cache.names.tree, &cache.sizes, &cache.readers),
        (handles, heirloom, held, cache.machine.uptime() + cache.link.lease_left()),
    );
    postcard::to_stdvec(&all).expect("it is only numbers and bytes")
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> postcard::Result<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes)?;
    Ok(value)
}

impl Service {
    /// Call after [`crate::Ended::HandedOver`], with no `await` in between.
    pub fn save(&self) -> Vec<u8> {
        save(&self.cache, &self.handles.borrow(), self.heirloom.as_ref())
    }

    /// For a new service, which must then [`watch`](Self::watch).
    pub fn restore(&mut self, mut state: &[u8]) -> postcard::Result<()> {
        let (cache, state) = (&self.cache, &mut state);
        cache.kernel.set(take(state)?);
        cache.root.set(take(state)?);
        cache.next_number.set(take(state)?);
        cache.closes.markers.opened.set(take(state)?);
        cache.protections.replace(take(state)?);
        cache.names.tree.replace(take(state)?);
        cache.sizes.inherit(take(state)?);
        cache.readers.replace(take(state)?);
        self.handles.replace(take(state)?);
        self.handles.borrow_mut().watch_again(|inode, can_read, appends| {
            Box::new(cache.watch_size(inode, can_read, appends).hand_over())
        });
        self.heirloom = take(state)?;
        let held = take::<Vec<Passed>>(state)?.into_iter().flat_map(Passed::into_request);
        held.for_each(|request| cache.hold(request, ()));
        let lease_end: Duration = take(state)?;
        cache.link.publish_lease(|| lease_end.saturating_sub(cache.machine.uptime()));
        if state.is_empty() { Ok(()) } else { Err(postcard::Error::DeserializeBadEncoding) }
    }

    /// The locks with which the next incarnation must join.
    pub fn estate(&self) -> Option<Estate> {
        self.heirloom.as_ref().map(|it| it.estate.clone())
    }

    /// For a node that was fenced before its heir could join.
    pub async fn lose_estate(&mut self) -> Result<(), crate::MountError> {
        self.heirloom = None;
        self.clean_up_after_fencing().await
    }
}

impl<F: Operations> Session<F> {
    /// Calls are served meanwhile, since other nodes may be waiting for this kernel with the files' locks.
    pub(crate) fn reopen_as_heir(self: &Rc<Self>, Heirloom { estate, walks }: Heirloom) {
        self.inherit_walks(walks);
        self.note_cover();
        self.cache.link.take_refusal();
        let (session, survivors) = (Rc::clone(self), self.handles.borrow_mut().all_to_reopen());
        self.start(None, async move {
            session.reopen_all(survivors).await;
            while !session.handles.borrow().is_all_reopened() && !session.closing.get() {
                sleep(Duration::from_millis(10)).await;
            }
            let files =
                Vec::from_iter(estate.locks.glocks.iter().map(|it| InodeId(it.lock.object)));
            for some in files.chunks(REVIEWED_AT_ONCE) {
                some.iter().for_each(|&inode| session.filesystem.close(inode));
                join_all(some.iter().map(|&inode| session.cache.have_size_reviewed(inode))).await;
            }
        });
    }
}
