//! Giving a directory its name back, after a walk has raced with its rename on this node.
//!
//! A walk checks a cached name with a lookup, and holds no lock meanwhile. If we answer that the
//! name has gone, the kernel discards the entry that it asked about, even if a rename has just
//! carried that entry to its new name. `getcwd` then takes the directory for deleted, until
//! something looks the new name up. So we do that, as soon as the walker has taken its answer in.

use std::cell::RefCell;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared};
use glockworks_fs::interface::{InodeId, MovedDirectory, Operations};
use glockworks_runtime::{Instant, now, spawn, timeout};
use rustc_hash::FxHashMap;

use super::Session;
use super::call::Call;
use crate::cache::{Name, Place, Watch};

/// How long after a rename a lookup of the old name may still be from a walk that began before it.
const LATEST_WALK: Duration = Duration::from_secs(2);
/// The lookup that waits may hold a lock of the kernel's that ours needs.
const PATIENCE: Duration = Duration::from_millis(50);

type Repair = Shared<LocalBoxFuture<'static, ()>>;

/// The names that directories have lately left, by renames on this node.
#[derive(Default)]
pub struct Departures(RefCell<FxHashMap<Name, Departure>>);

struct Departure {
    moved: MovedDirectory,
    at: Instant,
    /// The threads that cannot discard the entry any more, each with the repair that it may await.
    threads: FxHashMap<u32, Option<Repair>>,
}

impl Departures {
    pub fn note(&self, call: &Call, from: Place, (parent, name): Place, directory: InodeId) {
        let moved = MovedDirectory { directory, parent, name: Bytes::copy_from_slice(name) };
        let threads = FxHashMap::from_iter([(call.thread(), None)]);
        let from = (from.0, Bytes::copy_from_slice(from.1));
        self.0.borrow_mut().insert(from, Departure { moved, at: now(), threads });
    }

    /// Having discarded an entry, a walk looks its name up afresh. If that lookup waits for this,
    /// then the directory has its name again by the end of the call.
    pub fn take_repair(&self, call: &Call, place: Place) -> Option<impl Future + use<>> {
        let mut all = self.0.borrow_mut();
        let departure = all.get_mut(&(place.0, place.1.clone()))?;
        Some(timeout(PATIENCE, departure.threads.get_mut(&call.thread())?.take()?))
    }

    pub fn sweep(&self) {
        self.0.borrow_mut().retain(|_, departure| departure.at.elapsed() < LATEST_WALK);
    }
}

impl<F: Operations> Session<F> {
    /// Call in the same poll as the reply to a lookup.
    pub(super) fn repair_after_lookup(&self, call: &Call, place: Place, child: Option<InodeId>) {
        let mut all = self.departures.0.borrow_mut();
        let Some(Departure { moved, threads, .. }) = all.get_mut(&(place.0, place.1.clone()))
        else {
            return;
        };
        let is_ours = self.cache.own_calls.purpose(call.thread(), call.inode).is_some();
        if is_ours || child == Some(moved.directory) || threads.contains_key(&call.thread()) {
            return;
        }
        let (cache, moved) = (self.cache.clone(), moved.clone());
        let mut watch = Watch::new(call.caller(), now());
        let repair = async move {
            cache.machine.start(async move |worker| watch.wait(worker, |_| false).await).await;
            let _ended = cache.follow(moved).await;
        };
        let repair = repair.boxed_local().shared();
        spawn(repair.clone());
        threads.insert(call.thread(), Some(repair));
    }
}
