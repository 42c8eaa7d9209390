//! The offsets that the kernel may have taken for the end of a file that is open for writing.
//!
//! An append reads the kernel's size once it has the kernel's lock on the file to itself, and keeps
//! that lock until it is answered. So whenever we answer any holder of that lock, no append is on
//! its way, and all the sizes that the kernel no longer has can be forgotten.
//!
//! A write at a size that is still listed may be an append, and is refused if nothing shows what it
//! is. So when another node changes the size, a call of our own takes that lock.

use std::ops::RangeInclusive;
use std::time::Duration;

use futures::FutureExt;
use futures::future::Shared;
use glockworks_fs::interface::InodeId;
use glockworks_machine::linux::blocking::Lane;
use glockworks_machine::{OwnFile, Worker};
use glockworks_runtime::{sleep, spawn, timeout};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::{SmallVec, smallvec};
use tokio::sync::oneshot;

use super::SizeCache;
use super::ledger::{Bounds, Effect, Ledger};
use crate::barriers::own_calls::Purpose;
use crate::callers::watches::waits_for_a_lock;

/// Beyond this many, one range that covers them all is kept instead.
const MOST_ENDS: usize = 32;
const LOOK_INTERVAL: Duration = Duration::from_millis(1);
/// For our own call to reach the lock. Another node is waiting meanwhile.
const LONGEST_START: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Ends {
    sizes: FxHashMap<InodeId, SmallVec<[RangeInclusive<u64>; 2]>>,
    /// The files that have had a handle which writes at offsets. Logs are spared our calls.
    overwritten: FxHashSet<InodeId>,
    /// Those for whose lock a call of ours is under way.
    being_locked: FxHashMap<InodeId, Touch>,
}

/// A call of ours that takes the kernel's lock on a file.
#[derive(Clone)]
struct Touch {
    thread: Shared<oneshot::Receiver<u32>>,
    end: Shared<oneshot::Receiver<()>>,
}

impl SizeCache {
    /// Call once the kernel has another node's change of the size. Ends when the older sizes have
    /// been forgotten, unless a call has the kernel's lock: that may be waiting for the other node.
    pub async fn retire_old_ends(&self, inode: InodeId) {
        let are_old = || {
            let bounds = self.size_bounds(inode);
            self.ends().needs_the_lock(inode, bounds)
        };
        if !are_old() {
            return;
        }
        let retire = async {
            // One that is under way may have been answered before this change.
            let earlier = self.ends().being_locked.get(&inode).cloned();
            if let Some(earlier) = earlier
                && !(self.outwait(earlier).await && are_old())
            {
                return;
            }
            let later = self.ends().being_locked.get(&inode).cloned();
            self.outwait(later.unwrap_or_else(|| self.take_the_lock(inode))).await;
        };
        let _is_starved = timeout(LONGEST_START, retire).await;
    }

    fn take_the_lock(&self, inode: InodeId) -> Touch {
        let (own, file) = (self.gateway.own_calls.clone(), (inode, self.gateway.node_of(inode)));
        let (running, runner) = oneshot::channel();
        let touched = self.gateway.machine.start(async move |worker| {
            let _nobody_waits = running.send(worker.thread());
            let touch = async |file: &dyn OwnFile| file.touch().await;
            let _is_refused = own.make(worker, file, (Purpose::Probe, libc::O_PATH), touch).await;
        });
        let (cache, (done, end)) = (self.shared(), oneshot::channel::<()>());
        let touch = Touch { thread: runner.shared(), end: end.shared() };
        self.ends().being_locked.insert(inode, touch.clone());
        spawn(async move {
            touched.await;
            cache.ends().being_locked.remove(&inode);
            drop(done);
        });
        touch
    }

    /// Returns false as soon as it is seen to be queued for the lock.
    async fn outwait(&self, Touch { thread, end }: Touch) -> bool {
        let is_queued = async {
            let Ok(thread) = thread.await else { return };
            let look = async move |worker: &dyn Worker| waits_for_a_lock(worker, thread).await;
            sleep(LOOK_INTERVAL).await;
            while !self.gateway.machine.start_in(Lane::Look, look).await {
                sleep(LOOK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            _ = end => true,
            () = is_queued => false,
        }
    }
}

impl Ends {
    /// Call for each handle that can write.
    pub fn watch(&mut self, inode: InodeId, Bounds { floor, ceiling }: Bounds, appends: bool) {
        self.sizes.entry(inode).or_insert_with(|| smallvec![floor..=ceiling]);
        self.overwritten.extend((!appends).then_some(inode));
    }

    pub fn forget(&mut self, inode: InodeId) {
        self.sizes.remove(&inode);
        self.overwritten.remove(&inode);
    }

    fn needs_the_lock(&self, inode: InodeId, Bounds { floor, ceiling }: Bounds) -> bool {
        let is_old = |it: &RangeInclusive<u64>| *it.start() < floor || *it.end() > ceiling;
        self.overwritten.contains(&inode) && self.sizes[&inode].iter().any(is_old)
    }

    pub fn has_only(&self, inode: InodeId, size: u64) -> bool {
        self.sizes.get(&inode).is_some_and(|sizes| sizes.iter().all(|it| *it == (size..=size)))
    }

    pub fn contains(&self, inode: InodeId, offset: u64) -> bool {
        self.sizes.get(&inode).is_none_or(|sizes| sizes.iter().any(|it| it.contains(&offset)))
    }

    pub fn add(&mut self, inode: InodeId, new: RangeInclusive<u64>) {
        let Some(sizes) = self.sizes.get_mut(&inode) else { return };
        if !sizes.contains(&new) {
            sizes.push(new);
        }
        if sizes.len() > MOST_ENDS {
            let span = |one: RangeInclusive<u64>, other: RangeInclusive<u64>| {
                *one.start().min(other.start())..=*one.end().max(other.end())
            };
            *sizes = std::mem::take(sizes).into_iter().reduce(span).into_iter().collect();
        }
    }

    /// Call when a size has been entered in the `ledger`.
    pub(super) fn note(&mut self, ledger: &Ledger, inode: InodeId, size: u64, effect: Effect) {
        match effect {
            Effect::Extend => self.narrow(ledger, inode, size),
            Effect::Keep | Effect::Cut => {
                self.sizes.entry(inode).and_modify(|sizes| *sizes = smallvec![size..=size]);
            }
            _ if effect.sets_size() || effect == Effect::OwnRaise => self.add(inode, size..=size),
            _ => {}
        }
    }

    /// Call while a holder of the kernel's lock waits for us, who will leave a size of at `least` this.
    pub(super) fn narrow(&mut self, ledger: &Ledger, inode: InodeId, least: u64) {
        let Some(old) = self.sizes.get_mut(&inode) else { return };
        let Bounds { floor, ceiling } = ledger.bounds(inode);
        for sizes in std::mem::take(old) {
            let (first, last) = (floor.max(*sizes.start()), ceiling.min(*sizes.end()));
            if first <= last {
                self.add(inode, first.max(least)..=last.max(least));
            }
        }
        // These need no lock, and so can land after the holder has gone.
        for cut in ledger.pending(inode).iter().filter(|it| it.effect == Effect::OwnCut) {
            self.add(inode, cut.size..=cut.size);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: InodeId = InodeId(7);

    #[test]
    fn an_old_size_counts_until_a_holder_of_the_lock_is_answered_and_no_other_offset_does() {
        let (mut ledger, mut ends) = (Ledger::default(), Ends::default());
        ledger.introduce(FILE, 10);
        ends.watch(FILE, ledger.bounds(FILE), false);
        let mut after = |size, effect| {
            ledger.send(FILE, 1, size, effect);
            ends.note(&ledger, FILE, size, effect);
            ledger.land_all(FILE, |_| true);
            Vec::from_iter((0..100).filter(|&offset| ends.contains(FILE, offset)))
        };
        assert_eq!(after(30, Effect::OwnRaise), [10, 30]);
        assert_eq!(after(20, Effect::Extend), [30]);
        assert_eq!(after(5, Effect::OwnCut), [5, 30]);
        assert_eq!(after(40, Effect::Extend), [40]);
        assert_eq!(after(0, Effect::Cut), [0]);
    }
}
