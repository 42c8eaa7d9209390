//! Names and attributes: handed out with a timeout, recalled by notification or by waiting.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared, ready};
use glockworks_fs::interface::InodeId;
use glockworks_runtime::{Instant, now, spawn, timeout_at};
use nix::errno::Errno;
use rustc_hash::FxHashMap;

use super::KernelCache;
use super::callers::{Caller, Callers, LONGEST_RECEIPT};
use crate::blocking;
use crate::kernel::abi;

/// The kernel rounds a timeout up to its clock's ticks, and honours it for one tick more.
const ROUNDING: Duration = Duration::from_millis(21);

#[derive(Default)]
pub struct Metadata {
    attributes: Option<Given>,
    names: FxHashMap<Bytes, Given>,
    callers: Callers,
    recall: Option<Shared<LocalBoxFuture<'static, ()>>>,
}

#[derive(Clone, Copy)]
struct Given {
    at: Instant,
    timeout: Duration,
}

impl Given {
    /// The timeout runs from when the caller took the answer in, which it had by `received_by`.
    fn end(self, received_by: Instant) -> Instant {
        received_by.min(self.at + LONGEST_RECEIPT) + self.timeout + ROUNDING
    }

    fn may_be_cached(self, now: Instant) -> bool {
        now < self.end(now)
    }

    /// Replies can be taken in out of order, so the older one may be the one that stays.
    fn renewed(self, newer: Self) -> Self {
        let left = (self.at + self.timeout) - newer.at;
        Self { at: newer.at, timeout: newer.timeout.max(left) }
    }
}

impl Metadata {
    /// Forgets what has run out, and says whether anything is left.
    pub fn prune(&mut self, now: Instant) -> bool {
        self.attributes.take_if(|given| !given.may_be_cached(now));
        self.names.retain(|_, given| given.may_be_cached(now));
        self.names.shrink_to(2 * self.names.len());
        self.recall.take_if(|recall| recall.peek().is_some());
        self.attributes.is_some() || !self.names.is_empty() || self.recall.is_some()
    }

    fn note_name(&mut self, name: &Bytes, given: Given) {
        self.names.entry(name.clone()).and_modify(|old| *old = old.renewed(given)).or_insert(given);
    }
}

/// Leaves room for the kernel's rounding and the caller's delay before the lease ends.
fn with_margin(keep_for: Duration) -> Duration {
    keep_for / 8 * 7
}

impl KernelCache {
    /// Notes that `caller` is being given attributes, and returns the timeout to give with them.
    pub fn give_attributes(&self, inode: InodeId, keep_for: Duration, caller: Caller) -> Duration {
        let timeout = with_margin(keep_for);
        if !timeout.is_zero() {
            let given = Given { at: now(), timeout };
            self.record(inode, given.at, |cached| {
                let metadata = &mut cached.metadata;
                metadata.attributes = Some(metadata.attributes.unwrap_or(given).renewed(given));
                metadata.callers.note(caller, given.at);
            });
        }
        timeout
    }

    /// As [`Self::give_attributes`], for a name or its absence.
    pub fn give_name(
        &self,
        directory: InodeId,
        name: &Bytes,
        keep_for: Duration,
        caller: Caller,
    ) -> Duration {
        if keep_for.is_zero() {
            return keep_for;
        }
        let at = now();
        let earned = self.familiarity.borrow_mut().earned(directory, name, at);
        let timeout = with_margin(keep_for).min(earned);
        if !timeout.is_zero() {
            self.record(directory, at, |cached| {
                cached.metadata.note_name(name, Given { at, timeout });
                cached.metadata.callers.note(caller, at);
            });
        }
        timeout
    }

    /// A rename carries the kernel's entry to its new name, timeout and all, although the new
    /// directory promised nothing. Call before the reply, so that the expiry queues behind it.
    pub fn name_moves(&self, from: (InodeId, &Bytes), to: (InodeId, &Bytes)) {
        let now = now();
        let given = self.existing(from.0, |cached| cached.metadata.names.get(from.1).copied());
        let Some(given) = given.flatten().filter(|given| given.may_be_cached(now)) else { return };
        self.record(to.0, now, |cached| cached.metadata.note_name(to.1, given));
        if from.0 != to.0 {
            drop(self.expire_names(to.0, vec![to.1.clone()]));
        }
    }

    /// This mount has changed the inode in a way that the kernel does not fully account for.
    pub fn attributes_changed(&self, inode: InodeId) {
        let given = self.existing(inode, |cached| cached.metadata.attributes).flatten();
        if given.is_some_and(|given| given.may_be_cached(now())) {
            let _not_cached = self.device.invalidate_attributes(self.node_of(inode));
        }
    }

    pub(super) fn take_back_metadata(&self, inode: InodeId) -> LocalBoxFuture<'static, ()> {
        let outstanding = self.existing(inode, |cached| {
            cached.metadata.prune(now()).then(|| std::mem::take(&mut cached.metadata))
        });
        let Some(Metadata { attributes, names, callers, recall: earlier }) = outstanding.flatten()
        else {
            return ready(()).boxed_local();
        };
        let node = self.node_of(inode);
        // An inode that the kernel does not know may be on its way in, with these attributes.
        let arriving =
            attributes.is_some() && self.device.invalidate_attributes(node) == Err(Errno::ENOENT);
        if arriving {
            self.existing(inode, |cached| cached.size.doubt());
        } else if names.is_empty() && earlier.is_none() {
            return ready(()).boxed_local();
        }

        let cache = self.shared();
        let recall = async move {
            callers.await_receipt(&cache.last_requests).await;
            let received_by = now();
            if arriving {
                let _not_cached = cache.device.invalidate_attributes(node);
            }
            if let Some(end) = names.values().map(|given| given.end(received_by)).max() {
                // The notification waits for the directory's kernel lock, whose holder may be
                // waiting for the very glock that is being given up.
                let expiry = cache.expire_names(inode, names.into_keys().collect());
                let _either_will_do = timeout_at(end, expiry).await;
            }
            if let Some(earlier) = earlier {
                earlier.await;
            }
        };
        let recall = recall.boxed_local().shared();
        self.existing(inode, |cached| cached.metadata.recall = Some(recall.clone()));
        spawn(recall.clone());
        recall.boxed_local()
    }

    /// Expiring a name, unlike removing it, spares the working directories, mounts and cached
    /// pages beneath it.
    fn expire_names(
        &self,
        directory: InodeId,
        names: Vec<Bytes>,
    ) -> impl Future<Output = ()> + use<> {
        let (device, directory) = (self.device.clone(), self.node_of(directory));
        let flags = if self.kernel.get().expires_names { abi::ENTRY_EXPIRE_ONLY } else { 0 };
        blocking::start(move || {
            for name in names {
                let _not_cached = device.invalidate_name(directory, &name, flags);
            }
        })
    }
}
