//! Finding out that the kernel is done with a size that a reply gave it.
//!
//! The usual proofs cost nothing: the caller's next request, or any request that needs the kernel's
//! lock on the file, which the caller held. If somebody cannot wait for those, a thread of ours makes
//! such a request. That can queue behind a call that is waiting for us, so the caller is also
//! watched in `/proc`.

use std::future::pending;
use std::time::Duration;

use glockworks_fs::interface::InodeId;
use glockworks_fuse::abi::opcode;
use glockworks_fuse::request::Request;
use glockworks_machine::OwnFile;
use glockworks_runtime::{sleep, spawn, timeout};

use super::SizeCache;
use super::ledger::{Effect, Pending};
use crate::barriers::own_calls::Purpose;
use crate::callers::watches::Caller;

/// Most callers are heard from again within this time.
const USUAL_SILENCE: Duration = Duration::from_millis(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

impl SizeCache {
    /// Call for every request that expects a reply.
    pub fn note_landings(&self, request: &Request, inode: InodeId) {
        let (code, thread) = (request.header.opcode, request.header.thread);
        if request.is_write_back() || code == opcode::RELEASE {
            return;
        }
        let awaited = self.ledger.borrow().file_awaited_by(thread);
        if let Some(file) = awaited {
            // One `write` can be several requests, and can fault. It extends the file at its end.
            if matches!(code, opcode::READ | opcode::WRITE) {
                self.ledger.borrow_mut().doubt_extension(file, |it| it.thread == thread);
            }
            // A read ahead can be from before the call.
            let may_be_early = request.may_be_in_background();
            self.land(file, |it| {
                it.thread == thread && !(may_be_early && it.effect == Effect::Wipe)
            });
        }
        let locks_out = |effect: Effect| match code {
            opcode::SETATTR | opcode::FALLOCATE | opcode::FSYNC | opcode::LSEEK => true,
            opcode::SETXATTR | opcode::REMOVEXATTR => true,
            // It may be a later piece of the very write that extends the file.
            opcode::WRITE => !effect.extends(),
            _ => false,
        };
        self.land(inode, |it| it.effect.holds_lock() && locks_out(it.effect));
    }

    /// Call for a request that holds the kernel's lock on a file that it is not addressed to.
    pub fn note_locked(&self, inode: InodeId) {
        self.land(inode, |it| it.effect.holds_lock());
    }

    /// Ends when no chosen size is pending. New ones that are chosen are waited for too.
    pub async fn see_landed(&self, inode: InodeId, which: impl Fn(&Pending) -> bool) {
        while self.is_pending(inode, &which) {
            self.chase(inode, &which);
            self.changed.notified().await;
        }
    }

    /// Starts finding out when the chosen sizes land.
    pub fn chase(&self, inode: InodeId, which: impl Fn(&Pending) -> bool) {
        let chased = self.ledger.borrow_mut().chase(inode, |it| it.is_a_callers() && which(it));
        for entry in chased {
            let cache = self.shared();
            spawn(async move {
                let is_it = |it: &Pending| it.number == entry.number;
                let has_landed = async || {
                    while cache.is_pending(inode, is_it) {
                        cache.changed.notified().await;
                    }
                };
                // Nothing need follow a seek, and every append to a hot file waits meanwhile.
                if entry.effect != Effect::Seek
                    && timeout(USUAL_SILENCE, has_landed()).await.is_ok()
                {
                    return;
                }
                tokio::select! {
                    biased;
                    () = has_landed() => {}
                    () = cache.pass_the_lock(inode, entry) => {}
                    () = cache.see_run(inode, entry) => {
                        cache.ledger.borrow_mut().doubt_extension(inode, is_it);
                    }
                }
                cache.land(inode, is_it);
            });
        }
    }

    async fn pass_the_lock(&self, inode: InodeId, entry: Pending) {
        if !entry.effect.holds_lock() {
            return pending().await;
        }
        self.queue_for_the_lock(inode).await;
    }

    /// Makes requests that need the kernel's lock on the file. They are the proof that it has changed
    /// hands, and are refused. So this ends only if no call that takes the lock can be under way.
    pub(crate) async fn queue_for_the_lock(&self, inode: InodeId) {
        loop {
            let touch = async |file: &dyn OwnFile| file.touch().await;
            let touched = self.gateway.through_own_mount(inode, Purpose::Probe, touch).await;
            if let Some(libc::ESTALE | libc::EROFS) = touched.err().and_then(|it| it.raw_os_error())
            {
                return;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn see_run(&self, inode: InodeId, entry: Pending) {
        let Pending { thread, effect, .. } = entry;
        if matches!(effect, Effect::Cut | Effect::Wipe) {
            // It can be busy or blocked long before it is done, but it will not rest.
            while !self.gateway.callers.is_at_rest(thread) {
                sleep(USUAL_SILENCE).await;
            }
            return;
        }
        let caller = Caller { thread, inode, may_block: false };
        if effect == Effect::Seek {
            return drop(self.next_run(caller).await);
        }
        let mut reply = self.gateway.callers.replies.track(caller);
        reply.taken_in().await;
        // A write may wait for pages that it must drop before it extends the size.
        while effect.extends() && (self.is_blocked_on_a_page(thread).await || !reply.is_taken_in())
        {
            sleep(USUAL_SILENCE).await;
            reply.taken_in().await;
        }
    }
}
