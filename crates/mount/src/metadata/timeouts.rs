//! Names and attributes: handed out with a timeout, recalled by notification or by waiting.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};
use glockworks_fs::access::Protection;
use glockworks_fs::interface::{Deadline, InodeId, LONG_TIMEOUT, Renamed};
use glockworks_fuse::abi;
use glockworks_runtime::{Instant, now, timeout_at};
use glockworks_supervisor::Listing;
use rustc_hash::FxHashMap;

use super::absences::Absences;
use super::changes::{Place, Unseen};
use super::lapses::Lapse;
use super::names::NameCache;
use super::news::{Stamp, Subject};
use super::receipts::Answer;
use crate::barriers::guards::{Guard, start_guard};
use crate::callers::watches::{Caller, USUAL_RECEIPT};

/// The kernel rounds a timeout up to its clock's ticks, and honours it for one tick more.
const ROUNDING: Duration = Duration::from_millis(21);

pub(super) type Names = FxHashMap<Bytes, Given>;

#[derive(Default)]
pub struct Metadata {
    attributes: Option<Given>,
    /// For the supervisor to end their timeout if the daemon dies, or with the lease if the flag is set.
    listing: Option<(Listing, bool)>,
    pub(super) names: Names,
    pub(super) absences: Absences,
    pub(super) lapses: Vec<Lapse>,
    pub(super) unseen: Option<Box<Unseen>>,
    /// Counts the [`super::lapses::Withheld`]s.
    pub(super) withheld: u32,
    recall: Option<Guard>,
}

#[derive(Clone, Copy)]
pub(crate) struct Given {
    at: Instant,
    timeout: Duration,
    /// What a name stands for.
    pub child: Option<InodeId>,
    /// The lock of its directory does not cover it: it has lapsed, or a rename has brought it here.
    is_stray: bool,
    /// It is among the [`Absences`].
    is_lasting: bool,
    /// It may stay in the kernel past the lease.
    is_long: bool,
}

impl Given {
    fn new(timeout: Duration, child: Option<InodeId>) -> Self {
        Self { at: now(), timeout, child, is_stray: false, is_lasting: false, is_long: false }
    }

    /// Stands for a directory's entry, which matters until it has gone, whatever its timeout.
    pub fn for_entry_of(directory: InodeId) -> Self {
        Self::new(Deadline::LIMIT, Some(directory))
    }

    pub fn again(self, at: Instant) -> Self {
        Self { at, ..self }
    }

    /// The timeout runs from when the caller took the answer in, which it had by `received_by`.
    /// What a straggler was given is recorded again.
    fn end(self, received_by: Instant) -> Instant {
        received_by.min(self.at + USUAL_RECEIPT) + self.timeout + ROUNDING
    }

    pub fn may_be_cached(self, now: Instant) -> bool {
        now < self.end(now)
    }

    /// A call that has found a name in the cache goes on using it after its timeout.
    fn may_be_in_use(self, now: Instant, has_old_calls: bool) -> bool {
        self.may_be_cached(now)
            || self.child.is_some() && (has_old_calls || now < self.end(now) + Deadline::LIMIT)
    }

    /// Replies can be taken in out of order, so the older one may be the one that stays.
    fn renewed(self, newer: Self) -> Self {
        let left = (self.at + self.timeout) - newer.at;
        let is_long = newer.is_long || self.is_long && self.may_be_cached(newer.at);
        Self { timeout: newer.timeout.max(left), is_long, ..newer }
    }
}

impl Metadata {
    fn withholds_attributes(&self) -> bool {
        self.withheld > 0 || !self.lapses.is_empty()
    }

    pub(super) fn outlasts_lease(&self) -> bool {
        !self.absences.lasting.is_empty() || self.names.values().any(|given| given.is_long)
    }

    /// Forgets what has run out, and says whether anything is left.
    pub fn prune(&mut self, now: Instant, has_old_calls: bool) -> bool {
        self.attributes.take_if(|given| !given.may_be_cached(now));
        self.listing.take_if(|_| self.attributes.is_none());
        self.names.retain(|_, given| given.may_be_in_use(now, has_old_calls));
        self.names.shrink_to(2 * self.names.len());
        self.recall.take_if(|recall| recall.peek().is_some());
        self.unseen.take_if(|unseen| !unseen.names.values().any(|it| it.may_be_cached(now)));
        self.absences.lasting.retain(|_, given| given.may_be_cached(now));
        let has_names = !(self.names.is_empty()
            && self.absences.lasting.is_empty()
            && self.lapses.is_empty()
            && self.unseen.is_none());
        has_names || self.withheld > 0 || self.attributes.is_some() || self.recall.is_some()
    }
}

/// Leaves room for the kernel's rounding and the caller's delay before the lease ends.
fn with_margin(keep_for: Duration) -> Duration {
    if keep_for == LONG_TIMEOUT { keep_for } else { keep_for / 8 * 7 }
}

impl NameCache {
    /// Notes that `caller` is being given attributes, and returns the timeout to give with them.
    /// There is none if they have changed, or their lock has left, `since` the request came.
    ///
    /// The request must be a lookup or a `GETATTR`. The kernel takes in any other reply however late.
    pub fn give_attributes(
        &self,
        of: Protection,
        keep_for: Duration,
        since: Stamp,
        caller: Caller,
    ) -> Duration {
        let (inode, timeout) = (of.inode, with_margin(keep_for));
        if timeout.is_zero()
            || self.news.has_any(Subject::Attributes(inode), since)
            || !self.protections.borrow().is_in_place(of)
            || self.guard_of(inode, caller.thread).is_some()
            || self.records.existing(inode, |cached| cached.withholds_attributes()) == Some(true)
            || self.tree.borrow().may_be_elsewhere(inode)
            || self.moves.borrow().is_closed(inode)
            || caller.inode != inode && !self.decoy.is_ready()
            || !self.list_attributes(inode, caller)
        {
            return Duration::ZERO;
        }
        let given = Given { is_long: timeout == LONG_TIMEOUT, ..Given::new(timeout, None) };
        self.note_attributes(inode, given);
        self.await_receipt_of(caller, |answer| answer.attributes = Some((inode, given)));
        timeout
    }

    /// As [`Self::give_attributes`], for the name of `child`, or a name's absence.
    pub fn give_name(
        &self,
        (directory, name): Place,
        child: Option<InodeId>,
        keep_for: Duration,
        since: Stamp,
        caller: Caller,
    ) -> Duration {
        if keep_for.is_zero()
            || self.news.has_any(Subject::Name((directory, name)), since)
            || self.news.has_any(Subject::NamesIn(directory), since)
            || self.records.existing(directory, |cached| cached.withheld > 0) == Some(true)
        {
            return Duration::ZERO;
        }
        let is_lasting = child.is_none()
            && self.records.existing(directory, |cached| cached.absences.has_room()) == Some(true);
        let mut familiarity = self.familiarity.borrow_mut();
        let timeout = match is_lasting || keep_for == LONG_TIMEOUT && familiarity.take_on_trust() {
            true => LONG_TIMEOUT,
            false => with_margin(keep_for).min(familiarity.earned(directory, name, now())),
        };
        if !timeout.is_zero() {
            let is_long = keep_for == LONG_TIMEOUT;
            let given = Given { is_lasting, is_long, ..Given::new(timeout, child) };
            self.note_name(directory, name, given);
            let name = Some((directory, name.clone(), given));
            self.await_receipt_of(caller, |answer| answer.name = name);
        }
        timeout
    }

    /// Records an answer as if it were being given now.
    pub(crate) fn renew(&self, answer: &Answer) {
        if let Some((directory, name, given)) = &answer.name {
            // A later answer may have said what the name stands for, and the kernel then has that.
            let latest = self.records.existing(*directory, |it| it.names.get(name).copied());
            let child = latest.flatten().filter(|_| !given.is_lasting).unwrap_or(*given).child;
            self.note_name(*directory, name, Given { child, ..given.again(now()) });
        }
        if let Some((inode, given)) = answer.attributes {
            self.note_attributes(inode, given.again(now()));
        }
    }

    fn note_attributes(&self, inode: InodeId, given: Given) {
        self.records.change(inode, given.at, |cached| {
            let attributes = cached.attributes.unwrap_or(given).renewed(given);
            cached.attributes = Some(attributes);
            if cached.listing.as_ref().is_none_or(|it| it.1 != attributes.is_long) {
                let (link, node) = (&self.gateway.link, self.gateway.node_of(inode));
                let is_long = attributes.is_long;
                let listing =
                    if is_long { link.list_attributes(node) } else { link.list_timed(node) };
                cached.listing = Some((listing, is_long));
            }
        });
    }

    fn note_name(&self, directory: InodeId, name: &Bytes, given: Given) {
        self.records.change(directory, now(), |cached| {
            let Metadata { names, absences, .. } = cached;
            if given.is_lasting {
                absences.lasting.insert(name.clone(), given);
                return;
            }
            let old = names.get(name).copied();
            let is_new = |old: Given| old.timeout < given.timeout / 2;
            if given.child.is_none() && !given.is_long && old.is_none_or(is_new) {
                absences.count(given.timeout);
            }
            names.insert(name.clone(), old.unwrap_or(given).renewed(given));
        });
    }

    /// Every inode that a call may have found under this name in the kernel's cache.
    pub fn cached_children(&self, (directory, name): Place) -> Vec<InodeId> {
        let covered = self.records.existing(directory, |it| it.names.get(name)?.child).flatten();
        let mut children = Vec::from_iter(covered);
        for overtaken in self.overtaken() {
            if overtaken.directory == directory {
                children.extend(overtaken.names.iter().filter(|it| it.0 == name).map(|it| it.1));
            }
        }
        children
    }

    pub(super) fn given_name(&self, (directory, name): Place) -> Option<Given> {
        self.records.existing(directory, |cached| {
            let Metadata { names, absences, lapses, .. } = &cached;
            let lapsed = lapses.iter().filter_map(|lapse| lapse.names.get(name));
            let lapsed = lapsed.map(|&given| Given { is_stray: true, ..given });
            let covered = absences.lasting.get(name).into_iter().chain(names.get(name));
            let all = lapsed.chain(covered.copied()).filter(|given| given.may_be_cached(now()));
            all.reduce(|older, newer| Given {
                is_stray: older.is_stray || newer.is_stray,
                ..older.renewed(newer)
            })
        })?
    }

    /// As [`Self::names_changed`]. A rename carries the kernel's entry to its new name, timeout and
    /// all. Call before the reply, so that an expiry queues behind it.
    ///
    /// Another directory has promised nothing, and if it is hot, no recall will come for it. But
    /// whoever changes the name must take the lock of the inode that it stands for, which the
    /// rename has left here. So that inode's recall waits for the entry to go.
    ///
    /// The entry may also stand for an inode that had lost the name already. It then lapses.
    /// `mistakes` has any such inode for each of the two names. So does any entry if the reply
    /// `is_late`, since those recalls may have come already.
    pub fn renamed(
        &self,
        from: Place,
        to: Place,
        renamed: Renamed,
        mistakes: [Option<InodeId>; 2],
        is_late: bool,
        caller: Caller,
    ) {
        let moves = [(from, to), (to, from)];
        let moves = &moves[..1 + usize::from(renamed.exchanged.is_some())];
        let is_for = |answer: &Answer, place: Place| {
            answer.name.as_ref().is_some_and(|(directory, name, _)| (*directory, name) == place)
        };
        self.awaited(|answer| moves.iter().any(|&(from, _)| is_for(answer, from)));
        let carried = moves.iter().zip(mistakes).filter_map(|(&(from, to), mistake)| {
            let given = self.given_name(from)?;
            let (child, is_stray) = (mistake.or(given.child), given.is_stray || from.0 != to.0);
            Some((to, Given { child, is_stray, ..given }))
        });
        let carried: Vec<_> = carried.collect();
        self.names_changed(&[from, to], caller);
        let awaited = self.awaited(|answer| {
            let moved = moves.iter().find(|&&(from, _)| is_for(answer, from));
            if let (Some(&(_, to)), Some((directory, name, given))) = (moved, &mut answer.name) {
                given.is_stray |= *directory != to.0;
                (*directory, *name) = (to.0, to.1.clone());
            }
            moved.is_some()
        });
        for ((directory, name), given) in carried {
            let names = FxHashMap::from_iter([(name.clone(), given)]);
            let arrived =
                if (directory, name) == to { Some(renamed.moved) } else { renamed.exchanged };
            // Other nodes must not wait for a long timeout.
            let must_lapse = is_late || given.is_stray && given.is_long;
            let Some(child) = arrived.filter(|_| given.child == arrived && !must_lapse) else {
                self.lapse(directory, names.clone(), awaited.clone());
                let expiry = self.lapsed_in(directory).map(|lapsed| lapsed.expiry);
                self.overtake(directory, &names, join_all(expiry).map(drop));
                continue;
            };
            self.note_name(directory, name, given);
            if given.is_stray {
                let (cache, awaited, all) = (self.shared(), awaited.clone(), names.clone());
                let expiry = self.start_recall(child, async move {
                    cache.see_in(awaited).await;
                    cache.expire_or_outlast(directory, all).await;
                });
                self.overtake(directory, &names, expiry);
            }
        }
    }

    /// This mount has changed the inode in a way that the kernel does not fully account for.
    pub fn attributes_changed(&self, inode: InodeId) {
        self.news.note(Subject::Attributes(inode));
        self.void_lookups_of(inode);
        let given = self.records.existing(inode, |cached| cached.attributes).flatten();
        // A straggler's timeout has not begun, however old its record is.
        if given.is_some_and(|given| given.may_be_cached(now())) || self.may_yet_be_timed(inode) {
            self.gateway.expire_attributes(inode);
        }
    }

    /// Sees to it that no lookup which has been answered brings the inode in with a timeout.
    fn void_lookups_of(&self, inode: InodeId) {
        if !self.may_arrive_with_attributes(inode) {
            return;
        }
        let (machine, node) = (self.gateway.machine.clone(), self.gateway.node_of(inode));
        let drop_what_came_first = move |()| _ = machine.invalidate_attributes(node);
        if self.decoy.evict() {
            return drop_what_came_first(());
        }
        drop(self.start_recall(inode, self.decoy.clone().see_evicted().map(drop_what_came_first)));
    }

    pub(crate) fn take_back_metadata(&self, inode: InodeId) -> LocalBoxFuture<'static, ()> {
        self.news.note(Subject::Attributes(inode));
        self.news.note(Subject::NamesIn(inode));
        self.void_lookups_of(inode);
        self.recalls.count(inode);
        let mut awaited =
            self.awaited(|answer| answer.has_name_in(inode) || answer.has_attributes_of(inode));
        let has_old_calls = self.gateway.may_have_old_calls.get();
        let outstanding = self.records.existing(inode, |metadata| {
            metadata.prune(now(), has_old_calls);
            let names = std::mem::take(&mut metadata.names);
            let lasting = std::mem::take(&mut metadata.absences).lasting;
            (metadata.attributes.take(), names, lasting, metadata.recall.clone())
        });
        let (attributes, in_use, lasting, recall) = outstanding.unwrap_or_default();
        let mut names = in_use.clone();
        names.retain(|_, given| given.may_be_cached(now()));
        if attributes.is_some() {
            self.gateway.expire_attributes(inode);
        }
        awaited.retain(|answer| answer.has_name_in(inode));
        self.lapse(inode, lasting, awaited.clone());
        self.lapse(inode, names, awaited);
        let lapses = self.lapsed_in(inode).map(|lapsed| lapsed.expiry);
        self.overtake(inode, &in_use, join_all(recall.iter().cloned().chain(lapses)).map(drop));
        // The budget counts records by the node's locks, so in a scan they must go as fast as those do.
        if self.records.existing(inode, |it| it.prune(now(), has_old_calls)) == Some(false) {
            self.records.remove(inode);
        }
        join_all(recall).map(drop).boxed_local()
    }

    /// Starts `work`, which later recalls of `inode` wait for too. Ends after the earlier ones.
    fn start_recall(&self, inode: InodeId, work: impl Future<Output = ()> + 'static) -> Guard {
        self.records.change(inode, now(), |cached| {
            let recall = start_guard(cached.recall.take(), work);
            cached.recall.insert(recall).clone()
        })
    }

    /// Ends when `names`, which their callers have taken in by now, are no longer cached.
    pub(crate) async fn expire_or_outlast(&self, directory: InodeId, names: Names) {
        if let Some(end) = names.values().map(|given| given.end(now())).max() {
            // The notification waits for the directory's kernel lock, whose holder may be
            // waiting for the very glock that is being given up.
            let expiry = self.expire_names(directory, names.into_keys().collect());
            let _either_will_do = timeout_at(end, expiry).await;
        }
    }

    /// Expiring a name, unlike removing it, spares the working directories, mounts and cached
    /// pages beneath it.
    fn expire_names(
        &self,
        directory: InodeId,
        names: Vec<Bytes>,
    ) -> impl Future<Output = ()> + use<> {
        let directory = self.gateway.node_of(directory);
        let flags =
            if self.gateway.kernel.get().expires_names { abi::ENTRY_EXPIRE_ONLY } else { 0 };
        self.gateway.machine.start(async move |worker| {
            for name in names {
                let _not_cached = worker.invalidate_name(directory, &name, flags).await;
            }
        })
    }
}
