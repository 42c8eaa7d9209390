//! Names that were changed through this mount, while the kernel may still show the old ones.
//!
//! The kernel amends its names only when the calling thread next runs, and not at all if the call
//! fails. Other nodes can see the change at once, and a directory that they only read is not
//! recalled. So walks through the directory are held back until the old names are gone.

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::select;
use glockworks_fs::interface::InodeId;
use glockworks_runtime::now;

use super::names::NameCache;
use super::news::Subject;
use super::timeouts::{Given, Names};
use crate::callers::replies::Reply;
use crate::callers::watches::Caller;

/// A directory, and a name in it.
pub type Place<'a> = (InodeId, &'a Bytes);
/// A [`Place`] that can be kept.
pub type Name = (InodeId, Bytes);

/// A change that has been answered, but that its caller may not have taken in.
pub(super) struct Unseen {
    reply: Reply,
    pub names: Names,
}

/// Holds back walks until it is dropped, which must be in the same poll as the reply.
pub struct ChangeUnderWay {
    _ends: Vec<oneshot::Sender<()>>,
}

impl NameCache {
    /// Call before a change in two directories. If one is hot, it shows there before the call ends.
    pub fn names_may_change(&self, places: &[Place]) -> ChangeUnderWay {
        let hold = |(directory, _)| {
            let (end, ended) = oneshot::channel();
            let cache = self.shared();
            self.hold_walks(directory, async move {
                let _dropped = ended.await;
                if let Some(unseen) = cache.take_unseen(directory) {
                    cache.see_change_in(directory, unseen).await;
                }
            });
            end
        };
        ChangeUnderWay { _ends: self.cached_names(places).into_iter().map(hold).collect() }
    }

    /// Call in the same poll as the reply.
    pub fn names_changed(&self, places: &[Place], caller: Caller) {
        places.iter().for_each(|&place| self.forget_overtaken(place));
        // The kernel lets one change into a directory at a time, so any earlier one has been seen.
        for (directory, names) in self.cached_names(places) {
            let unseen = Unseen { reply: self.gateway.callers.replies.track(caller), names };
            // A directory's entry needs no timeout, so its parent may have no record yet.
            self.records.change(directory, now(), |cached| cached.unseen = Some(Box::new(unseen)));
        }
        self.directories_changed(places);
    }

    /// Call before failing a change that may have taken effect.
    pub fn names_in_doubt(&self, places: &[Place]) {
        // A directory's entry has no timeout to end the wait, and the expiry can queue behind a call
        // that is being held back. So only the names that were given one count here.
        for (directory, names) in self.names_at(places, |place| self.given_name(place)) {
            names
                .values()
                .filter_map(|given| given.child)
                .for_each(|it| self.attributes_changed(it));
            let (cache, awaited) = (self.shared(), self.awaited(|it| it.has_name_in(directory)));
            self.hold_walks(directory, async move {
                cache.see_in(awaited).await;
                cache.expire_or_outlast(directory, names).await;
            });
        }
        self.directories_changed(places);
    }

    /// Nearly always the thread that made the change has been heard from by the next walk. So proof is
    /// sought only when another `thread` needs it sooner.
    pub(crate) fn guard_unseen_change(&self, directory: InodeId, thread: u32) {
        let unseen = self.take_unseen(directory);
        if let Some(unseen) = unseen.filter(|unseen| unseen.reply.caller().thread != thread) {
            let cache = self.shared();
            self.hold_walks(directory, async move { cache.see_change_in(directory, unseen).await });
        }
    }

    fn take_unseen(&self, directory: InodeId) -> Option<Unseen> {
        let unseen = self.records.existing(directory, |cached| cached.unseen.take())??;
        (!unseen.reply.is_followed()).then_some(*unseen)
    }

    /// Either proof will do. An expiry can queue behind a call that we are holding back, and a
    /// thread that keeps busy takes two clock ticks to show that it has run.
    async fn see_change_in(&self, directory: InodeId, Unseen { mut reply, names }: Unseen) {
        select(Box::pin(self.expire_or_outlast(directory, names)), Box::pin(reply.taken_in()))
            .await;
    }

    /// Makes the next walk through each ask for its attributes, which is what can be held back.
    fn directories_changed(&self, places: &[Place]) {
        for &place in places {
            self.news.note(Subject::Name(place));
            // It is more than a place to search, then.
            self.let_absences_lapse(place.0);
            self.forget_name(place);
        }
        for same in places.chunk_by(|one, other| one.0 == other.0) {
            self.attributes_changed(same[0].0);
        }
    }

    fn cached_names(&self, places: &[Place]) -> Vec<(InodeId, Names)> {
        self.names_at(places, |place| {
            let entry = self.tree.borrow().occupant(place).map(Given::for_entry_of);
            entry.or_else(|| self.given_name(place))
        })
    }

    fn names_at(
        &self,
        places: &[Place],
        find: impl Fn(Place) -> Option<Given>,
    ) -> Vec<(InodeId, Names)> {
        let in_directory = |same: &[Place]| {
            let given = |&place: &Place| Some((place.1.clone(), find(place)?));
            let names: Names = same.iter().filter_map(given).collect();
            (!names.is_empty()).then_some((same[0].0, names))
        };
        places.chunk_by(|one, other| one.0 == other.0).filter_map(in_directory).collect()
    }
}
