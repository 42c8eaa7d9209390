//! Keeping the kernel from discarding the entry of a directory that has only moved.
//!
//! A walk checks a cached name with a lookup. If our answer differs in any way, the kernel discards
//! the entry, even if a rename has carried it to a new name meanwhile. `getcwd` then takes the
//! directory for deleted, and mounts beneath it are detached.
//!
//! So from before a directory is renamed, here or elsewhere, until its entry has moved, new walks
//! wait at its parent. A walk that is already past that point overlaps the rename. It is *spared*:
//! it is told that the old name still stands, which was true during its call.
//!
//! Where that cannot be done, the entry is brought back as soon as it has been discarded.

use std::cell::RefCell;
use std::time::Duration;

use bytes::Bytes;
use glockworks_fs::interface::{InodeId, MovedDirectory, Operations};
use glockworks_fuse::abi::{EntryOut, Stat};
use glockworks_machine::LEAVES_THE_ENTRY;
use glockworks_runtime::{Instant, now, spawn};
use nix::errno::Errno;
use rustc_hash::FxHashMap;

use super::Paths;
use crate::barriers::own_calls::Purpose;
use crate::callers::call::Call;
use crate::metadata::changes::Place;
use crate::metadata::lapses::Withheld;
use crate::metadata::tree::DISCARDED;

/// After an exchange, a lookup does not show which of the two entries it is checking. So an exchange
/// waits this long, with its parents closed, for the lookups of walks that are already inside.
pub const LAST_CHECKS: Duration = Duration::from_millis(1);
/// How long after a rename a lookup of the old name may still be from a walk that began before it.
const LATEST_WALK: Duration = Duration::from_secs(2);

/// The names that directories' entries have lately been moved from, by parent.
#[derive(Default)]
pub struct Departures(RefCell<FxHashMap<InodeId, Parent>>);

struct Parent {
    departures: FxHashMap<Bytes, Departure>,
    /// The cache's number when each thread was last answered here. It had found no entry by then.
    visits: FxHashMap<u32, u64>,
    /// So that every new walk makes such a visit.
    _withheld: Withheld,
}

#[derive(Clone, Copy)]
struct Departure {
    directory: InodeId,
    number: u64,
    at: Instant,
    /// The directory had this name at some time during each walk that was already inside.
    is_trusted: bool,
}

impl Departures {
    pub fn sweep(&self) {
        self.0.borrow_mut().retain(|_, Parent { departures, visits, .. }| {
            departures.retain(|_, departure| departure.at.elapsed() < LATEST_WALK);
            let oldest = departures.values().map(|departure| departure.number).min();
            visits.retain(|_, visit| Some(*visit) > oldest);
            oldest.is_some()
        });
    }

    /// Whether the entry of `directory` has left the name since the cache gave out `number`.
    pub fn has_left_since(&self, (parent, name): Place, directory: InodeId, number: u64) -> bool {
        let all = self.0.borrow();
        let departure = all.get(&parent).and_then(|known| known.departures.get(name));
        departure.is_some_and(|it| it.directory == directory && it.number > number)
    }

    /// That of the entry which the caller may have found under this name before it moved.
    fn of(&self, call: &Call, (parent, name): Place) -> Option<Departure> {
        let all = self.0.borrow();
        let Parent { departures, visits, .. } = all.get(&parent)?;
        departures.get(name).copied().filter(|it| visits.get(&call.thread()) < Some(&it.number))
    }
}

impl<F: Operations> Paths<F> {
    /// Call with the reply that makes the kernel move the entry of `directory` away from a name.
    pub(super) fn note_departure(
        &self,
        call: &Call,
        (parent, name): Place,
        directory: InodeId,
        is_trusted: bool,
    ) {
        let departure =
            Departure { directory, number: self.gateway.number(), at: now(), is_trusted };
        let mut all = self.walks.departures.0.borrow_mut();
        let known = all.entry(parent).or_insert_with(|| Parent {
            departures: FxHashMap::default(),
            visits: FxHashMap::default(),
            _withheld: self.metadata.names.withhold_attributes(parent),
        });
        known.departures.insert(Bytes::copy_from_slice(name), departure);
        drop(all);
        self.note_visit(call, parent);
    }

    /// Call with each reply that gives a directory's attributes, or a name in it.
    pub(crate) fn note_visit(&self, call: &Call, directory: InodeId) {
        let mut all = self.walks.departures.0.borrow_mut();
        if let Some(parent) = all.get_mut(&directory) {
            parent.visits.insert(call.thread(), self.gateway.number());
        }
    }

    /// Whether to answer `child` may make the caller discard the entry of a live directory.
    pub(crate) fn threatens_entry(
        &self,
        call: &Call,
        place: Place,
        child: Option<InodeId>,
    ) -> bool {
        self.entry_being_checked(call, place).is_some_and(|(it, _)| Some(it) != child)
    }

    /// The live directory whose entry the caller most likely has, and whether it may be spared.
    pub(super) fn entry_being_checked(&self, call: &Call, place: Place) -> Option<(InodeId, bool)> {
        let tree = self.metadata.names.tree.borrow();
        let likeliest = match (tree.occupant(place), self.walks.departures.of(call, place)) {
            (occupant, Some(left)) if occupant.is_none() || left.at >= call.request.came => {
                (left.directory, left.is_trusted)
            }
            (occupant, _) => (occupant?, self.metadata.names.moves.borrow().is_trusted(occupant?)),
        };
        Some(likeliest).filter(|&(directory, _)| tree.is_alive(directory))
    }

    /// A reply that names a directory which the kernel has, and gives it nothing to keep.
    pub(super) fn bare_entry(&self, directory: InodeId) -> Option<EntryOut> {
        let (shown, _) = self.metadata.protections.borrow().get(directory)?;
        let node = self.gateway.node_of(directory);
        // This makes the kernel disregard the attributes.
        self.gateway.machine.invalidate_attributes(node).ok()?;
        self.metadata.protections.borrow_mut().count_lookup(directory);
        let (inode, mode, user, group) = (directory.0, shown.mode, shown.user, shown.group);
        let stat = Stat { inode, mode, user, group, links: 2, ..Stat::default() };
        let generation = self.gateway.generations.of(node).into();
        Some(EntryOut { node, generation, stat, ..EntryOut::default() })
    }

    /// Call in the same poll as any reply that tells the kernel that `place` stands for `child`.
    pub(super) fn note_discards(&self, call: &Call, place: Place, child: Option<InodeId>) {
        let departed = self.walks.departures.of(call, place).map(|it| it.directory);
        let occupant = self.metadata.names.tree.borrow().occupant(place);
        self.note_visit(call, place.0);
        for directory in departed.into_iter().chain(occupant).filter(|&it| Some(it) != child) {
            self.bring_back_if_discarded(call, place, directory);
        }
        // A caller that is spared for an entry which has left is not checking the new one.
        let is_for_departed = child.is_some() && child == departed;
        if let Some(directory) = occupant.filter(|&it| Some(it) != child && !is_for_departed) {
            self.metadata.names.tree.borrow_mut().note_discard(place, directory, call.caller());
        }
    }

    fn bring_back_if_discarded(&self, call: &Call, (parent, _): Place, directory: InodeId) {
        if !self.metadata.names.tree.borrow().is_alive(directory) {
            return;
        }
        let (cache, mut reply) =
            (self.sizes.clone(), self.gateway.callers.replies.track(call.caller()));
        // This starts only after the reply. Until then the caller is asleep, as if it had run.
        spawn(async move {
            let (own, node) = (cache.gateway.own_calls.clone(), cache.gateway.node_of(directory));
            reply.taken_in().await;
            let is_detached = cache.gateway.machine.start(async move |worker| {
                let _own = own.enter(worker, directory, Purpose::Probe);
                worker.shown_name(node).await.is_ok_and(|name| name.ends_with(DISCARDED))
            });
            let is_detached = is_detached.await;
            // The record may also have been wrong to say that it was discarded.
            let is_placed = !cache.metadata.names.tree.borrow().places_of(directory).is_empty();
            if (is_detached || !is_placed) && cache.metadata.names.tree.borrow().is_alive(directory)
            {
                drop(cache.metadata.follower.follow(MovedDirectory {
                    directory,
                    parent,
                    name: Bytes::new(),
                }));
            }
        });
    }

    /// Answers the lookups of [`crate::metadata::names::Follower::discard`].
    pub(crate) fn let_discard(&self, call: &mut Call, directory: InodeId) -> Errno {
        let Ok(name) = call.request.take_name() else { return LEAVES_THE_ENTRY };
        let (place, mut tree) = ((call.inode, &name), self.metadata.names.tree.borrow_mut());
        if tree.occupant(place) != Some(directory) {
            return LEAVES_THE_ENTRY;
        }
        tree.note_discard(place, directory, call.caller());
        Errno::ENOENT
    }

    /// Whether a live directory's entry has this name.
    pub(super) fn is_taken(&self, place: Place) -> bool {
        let tree = self.metadata.names.tree.borrow();
        tree.occupant(place).is_some_and(|directory| tree.is_alive(directory))
    }

    pub(super) fn is_own(&self, call: &Call) -> bool {
        self.gateway.own_calls.aim_of(call.thread()).is_some()
    }
}
