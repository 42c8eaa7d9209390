//! Names that the kernel may still have, though the lock that they were given under has gone.
//!
//! Expiring a name needs the directory's kernel lock, and a local call that holds it may be waiting
//! for the very glock that is being given up. So the glock does not wait. The names *lapse*: every
//! walk checks the directory's attributes first, and those are withheld until the names have expired.
//!
//! A call that holds the kernel lock makes the same check. So whoever asks is let through if all the
//! names are in fact still right, or if it is seen to have finished its walks. Only for a holder that
//! cannot be seen must calls wait for a wrong name's timeout, and then only on this node.

use std::rc::Rc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use glockworks_fs::interface::InodeId;
use glockworks_runtime::{now, spawn};

use super::changes::Place;
use super::names::NameCache;
use super::receipts::Answer;
use super::timeouts::Names;
use crate::barriers::guards::Guard;

/// A lapse of more names is too long to check for each walk. No directory has more lasting absences.
const MOST_TO_CHECK: usize = super::absences::MOST_NAMES;

/// The names that one recall has left.
pub(super) struct Lapse {
    number: u64,
    pub names: Names,
    expiry: Guard,
}

/// All that has lapsed in a directory.
pub struct Lapsed {
    /// With what the kernel may take each to stand for.
    pub names: Vec<(Bytes, Option<InodeId>)>,
    pub expiry: Guard,
    /// That of further names, which are too many to check.
    pub expiry_of_unlisted: Guard,
}

/// Names whose lock has gone, and that a call which has its directory locked may still be using.
#[derive(Clone)]
pub struct Overtaken {
    number: u64,
    end: Guard,
    pub directory: InodeId,
    /// Each with its inode, and whether its timeout was still running.
    pub names: Vec<(Bytes, InodeId, bool)>,
}

/// While this lives, every walk through a directory asks us for its attributes, and no more of
/// its names are cached.
pub struct Withheld(Rc<NameCache>, InodeId);

impl Drop for Withheld {
    fn drop(&mut self) {
        self.0.records.existing(self.1, |cached| cached.withheld -= 1);
    }
}

impl NameCache {
    pub fn withhold_attributes(&self, directory: InodeId) -> Withheld {
        self.records.change(directory, now(), |cached| cached.withheld += 1);
        self.gateway.expire_attributes(directory);
        Withheld(self.shared(), directory)
    }

    pub fn overtaken(&self) -> Vec<Rc<Overtaken>> {
        self.overtaken.borrow().clone()
    }

    /// Ends when no call is using any overtaken name in `directories`.
    pub async fn outwait_overtaken(&self, directories: &[InodeId]) {
        let any = || self.overtaken().into_iter().find(|it| directories.contains(&it.directory));
        while let Some(overtaken) = any() {
            overtaken.end.clone().await;
        }
    }

    /// For a name that a call here has changed. It had the directory locked, so no other is using it.
    pub(super) fn forget_overtaken(&self, (directory, name): Place) {
        for overtaken in self.overtaken.borrow_mut().iter_mut() {
            if overtaken.directory == directory {
                Rc::make_mut(overtaken).names.retain(|(other, ..)| other != name);
            }
        }
    }

    /// Lists `names` as overtaken until their `expiry`, after which no call can find them, and then
    /// until the kernel's lock on the directory has been free, after which none is using them.
    pub(super) fn overtake(
        &self,
        directory: InodeId,
        names: &Names,
        expiry: impl Future<Output = ()> + 'static,
    ) {
        let names = names.iter().filter_map(|(name, given)| {
            Some((name.clone(), given.child?, given.may_be_cached(now())))
        });
        let names: Vec<_> = names.collect();
        if names.is_empty() {
            return;
        }
        let (cache, number, node) =
            (self.shared(), self.gateway.number(), self.gateway.node_of(directory));
        let end = async move {
            expiry.await;
            // The kernel caches no such name, so this only takes the lock.
            let barrier = cache
                .gateway
                .machine
                .start(async move |worker| worker.invalidate_name(node, b".", 0).await);
            let _not_cached = barrier.await;
            cache.overtaken.borrow_mut().retain(|other| other.number != number);
        };
        let end = end.boxed_local().shared();
        spawn(end.clone());
        self.overtaken.borrow_mut().push(Rc::new(Overtaken { number, end, directory, names }));
    }

    pub fn lapsed_in(&self, directory: InodeId) -> Option<Lapsed> {
        self.records.existing(directory, |cached| {
            let lapses = Some(&cached.lapses).filter(|lapses| !lapses.is_empty())?;
            let (listed, unlisted): (Vec<_>, Vec<_>) =
                lapses.iter().partition(|lapse| lapse.names.len() <= MOST_TO_CHECK);
            let expiry_of = |lapses: &[&Lapse]| {
                join_all(lapses.iter().map(|lapse| lapse.expiry.clone()))
                    .map(drop)
                    .boxed_local()
                    .shared()
            };
            let names = listed.iter().flat_map(|lapse| &lapse.names);
            Some(Lapsed {
                names: names.map(|(name, given)| (name.clone(), given.child)).collect(),
                expiry: expiry_of(&listed),
                expiry_of_unlisted: expiry_of(&unlisted),
            })
        })?
    }

    /// After a fencing, since not every name has ended with the lease.
    pub fn let_all_lapse(&self) {
        let has_names = |&it: &InodeId| self.records.existing(it, |it| it.outlasts_lease());
        for directory in self.records.all().into_iter().filter(|it| has_names(it) == Some(true)) {
            drop(self.take_back_metadata(directory));
        }
    }

    pub(super) fn let_absences_lapse(&self, directory: InodeId) {
        let has_some = self.records.existing(directory, |it| !it.absences.lasting.is_empty());
        let awaited = match has_some {
            Some(true) => self.awaited(|answer| answer.has_name_in(directory)),
            _ => Vec::new(),
        };
        let absences = self.records.existing(directory, |it| std::mem::take(&mut it.absences));
        self.lapse(directory, absences.unwrap_or_default().lasting, awaited);
    }

    /// The names are expired once the `awaited` answers have been taken in.
    pub(super) fn lapse(&self, directory: InodeId, names: Names, awaited: Vec<Answer>) {
        if names.is_empty() {
            return;
        }
        let (cache, number, all) = (self.shared(), self.gateway.number(), names.clone());
        let expiry = async move {
            cache.see_in(awaited).await;
            cache.expire_or_outlast(directory, all).await;
            cache.records.existing(directory, |it| it.lapses.retain(|it| it.number != number));
        };
        let expiry = expiry.boxed_local().shared();
        spawn(expiry.clone());
        self.records.change(directory, now(), |it| it.lapses.push(Lapse { number, names, expiry }));
        self.gateway.expire_attributes(directory);
    }

    /// For a name that this mount has changed. The old record would make it look wrong in a lapse.
    pub(super) fn forget_name(&self, (directory, name): Place) {
        let was_given = self.records.existing(directory, |cached| {
            let lapsed = cached.lapses.iter_mut().map(|lapse| &mut lapse.names);
            let records = lapsed.chain([&mut cached.names]);
            records.filter_map(|names| names.remove(name)).count() > 0
        });
        if was_given == Some(true) {
            // An absence is taken in under the kernel lock, which the change has had since.
            self.awaited(|answer| {
                answer.name.take_if(|(of, it, given)| {
                    (*of, &*it) == (directory, name) && given.child.is_none()
                });
                false
            });
        }
    }
}
