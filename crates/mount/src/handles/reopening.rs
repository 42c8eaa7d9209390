//! Carrying the handles of a fenced incarnation over to the next.
//!
//! A handle is given up only on an answer, such as that its file is gone. If no answer comes in time,
//! the node serves without it and goes on asking, and so does any call through that handle.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_fs::access::{Credentials, Rights};
use glockworks_fs::interface::{Error, InodeId, Operations, Side};
use glockworks_runtime::sleep;
use nix::errno::Errno;

use super::OpenFiles;
use crate::admission::deadlines::in_time;
use crate::callers::call::{Failure, Outcome};

const REOPENED_AT_ONCE: usize = 256;
/// A lock that has been waited for in vain times out at once, until it moves.
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// For the kernel to say what it has dropped. One that it says later only costs a lock.
const FORGETTING: Duration = Duration::from_millis(2);

/// A handle and its file.
type Survivor = (u64, InodeId);

fn may_pass(failure: &Failure) -> bool {
    matches!(
        failure,
        Failure::Filesystem(Error::Unavailable(_) | Error::Fenced) | Failure::Errno(Errno::EIO)
    )
}

impl<F: Operations> OpenFiles<F> {
    /// Tries each handle once before it returns.
    pub async fn reopen_files(self: &Rc<Self>) {
        self.durability.borrow_mut().note_incarnation(self.cx.filesystem.incarnation());
        self.catch_up_on_sides().await;
        let survivors = self.survivors();
        let (_, left) = self.reopen_each(&survivors).await;
        self.guard_survivors();
        survivors.iter().for_each(|&(handle, _)| self.claim_in_background(handle));
        let mut open = Vec::from_iter(survivors.into_iter().map(|(_, inode)| inode));
        open.extend(self.metadata.protections.borrow().open_without_a_handle());
        let session = Rc::clone(self);
        self.cx.parked.spawn(async move {
            session.catch_up_on_owners(&open).await;
            session.catch_up_on_the_rest().await;
        });
        if !left.is_empty() {
            tracing::warn!(handles = left.len(), "some open files are out of reach; still trying");
            self.cx.parked.spawn(Rc::clone(self).keep_reopening(left));
        }
    }

    /// `hand-over` runs while a fenced node is away, and its kernel keeps what is open or entered.
    async fn catch_up_on_sides(&self) {
        let (protections, edition) = (&self.metadata.protections, self.cx.filesystem.edition());
        if protections.borrow().edition.is_some_and(|it| it != edition) {
            let all = Vec::from_iter(protections.borrow().inodes());
            for some in all.chunks(REOPENED_AT_ONCE) {
                let _stay_unknown = join_all(some.iter().map(|&it| self.read_side(it))).await;
            }
        }
        protections.borrow_mut().edition = Some(edition);
    }

    async fn read_side(&self, inode: InodeId) -> Outcome {
        let file = self.cx.filesystem.attributes(inode).await.map(|it| it.value);
        let side = file.as_ref().map_or(Side::UNKNOWN, |it| Side::of_inode(it.mode, it.device));
        self.metadata.protections.borrow_mut().note_side(inode, side);
        Ok(file.map(drop)?)
    }

    /// Whether this mount's side writes the inode.
    pub(crate) fn is_on_our_side(&self, inode: InodeId) -> bool {
        self.metadata.protections.borrow().side(inode) == self.gateway.callers.side()
    }

    /// Call as a stop begins. A holder may end on the errors that follow, and leave its work running.
    pub async fn note_holders(&self) {
        if self.holders.borrow().locked.stakes().next().is_some() {
            let tree = self.gateway.machine.start(async |it| it.family_tree().await).await;
            self.holders.borrow_mut().families = tree;
        }
        self.holders.borrow_mut().locked.keep_ended_locks();
    }

    /// Call before any call is served again. See [`super::locked_files`].
    pub async fn kill_the_condemned(&self) {
        let stakes =
            self.holders.borrow().condemned_on(&self.handles.borrow(), self.gateway.device.get());
        if !stakes.is_empty() {
            let (lost, tree) =
                (stakes.clone(), std::mem::take(&mut self.holders.borrow_mut().families));
            let barred =
                self.gateway.machine.start(async |it| it.kill_losers(lost, tree).await).await;
            self.holders.borrow_mut().barred.add(barred);
        }
        self.holders.borrow_mut().note_killed(&stakes);
    }

    /// Call before a handle is used.
    pub(crate) async fn check_handle(self: &Rc<Self>, handle: u64) -> Outcome {
        if self.handles.borrow().file_to_reopen(handle).is_some() {
            Box::pin(self.reopen(handle)).await?;
        }
        Ok(self.handles.borrow().check(handle)?)
    }

    /// Call before pages are handed out. All of a file's handles share them, so a program whose file
    /// was out of reach would run them before it had been judged.
    pub(crate) async fn judge_programs(self: &Rc<Self>, inode: InodeId) -> Outcome {
        let unjudged = || self.handles.borrow().program_to_reopen(inode);
        while let Some(handle) = unjudged() {
            Box::pin(self.reopen(handle)).await?;
        }
        // `keep_reopening` kills it.
        while self.holders.borrow().has_condemned_program(inode) {
            in_time(sleep(RETRY_PAUSE / 10)).await?;
        }
        Ok(())
    }

    /// Even a handle that is not used must keep its file from being freed.
    async fn keep_reopening(self: Rc<Self>, mut left: Vec<Survivor>) {
        while !left.is_empty() {
            sleep(RETRY_PAUSE).await;
            if self.cx.closing.get() {
                return;
            }
            let settled;
            (settled, left) = self.reopen_each(&left).await;
            self.kill_the_condemned().await;
            self.catch_up_on_owners(&Vec::from_iter(settled.iter().map(|&(_, inode)| inode))).await;
        }
    }

    /// Returns those that are settled, and those that have had no answer.
    async fn reopen_each(self: &Rc<Self>, all: &[Survivor]) -> (Vec<Survivor>, Vec<Survivor>) {
        for some in all.chunks(REOPENED_AT_ONCE) {
            join_all(some.iter().map(|&(handle, _)| self.reopen(handle))).await;
        }
        all.iter().partition(|&&(handle, _)| self.handles.borrow().file_to_reopen(handle).is_none())
    }

    /// Fails if there was no answer. Several tries may overlap, and the first to end counts.
    async fn reopen(self: &Rc<Self>, handle: u64) -> Outcome {
        let Some(inode) = self.handles.borrow().file_to_reopen(handle) else { return Ok(()) };
        match self.open_and_claim(handle, inode).await {
            Ok(()) if self.handles.borrow_mut().note_reopened(handle) => {}
            Ok(()) => self.cx.filesystem.close(inode),
            Err(_) if self.handles.borrow().file_to_reopen(handle).is_none() => {}
            Err(failure) if may_pass(&failure) => return Err(failure),
            Err(_) => self.break_handle(handle),
        }
        Ok(())
    }

    async fn open_and_claim(self: &Rc<Self>, handle: u64, inode: InodeId) -> Outcome {
        if !self.is_on_our_side(inode) && self.handles.borrow().can_write(handle) {
            self.read_side(inode).await?;
            if !self.is_on_our_side(inode) {
                return Err(Errno::EROFS.into());
            }
        }
        let file = self.cx.filesystem.open(Credentials::ROOT, inode, Rights::NONE).await?;
        self.pass_over_own_deaths(inode, file.losses);
        // These need requests to be served, which they may not be yet, so they must not be waited for.
        drop(self.upper.follow_growth(inode, file.size));
        // No truncate was told to a node that was out. A file that is only read has its end hidden.
        if self.handles.borrow().is_writable(inode) {
            drop(self.upper.review_size(inode));
        }
        // Another node may have begun to run or to write the file meanwhile.
        let claimed = async {
            self.outwait_brief_writers(handle).await;
            self.claim_for(handle).await
        };
        claimed.await.inspect_err(|_| self.cx.filesystem.close(inode))
    }

    /// Nothing says which inodes a mount or an `O_PATH` descriptor holds, but those outlast a pruning.
    async fn catch_up_on_the_rest(&self) {
        // Each name that is cached in a directory keeps it, so directories come last.
        let tree = &self.metadata.names.tree;
        let mut all = Vec::from_iter(self.metadata.protections.borrow().inodes());
        all.retain(|&inode| !tree.borrow().has(inode));
        all.extend(tree.borrow_mut().begin_shedding());
        for some in all.chunks(REOPENED_AT_ONCE) {
            for &inode in some {
                let _old_kernels_keep_it = self.gateway.machine.prune(self.gateway.node_of(inode));
            }
            sleep(FORGETTING).await;
            let is_kept =
                |inode: &InodeId| self.metadata.protections.borrow().get(*inode).is_some();
            self.catch_up_on_owners(&Vec::from_iter(some.iter().copied().filter(is_kept))).await;
        }
    }

    /// A node hears of no new owners while it is out. A path is looked up afresh after that, but
    /// `fchmod` and its kin go by what the kernel has.
    async fn catch_up_on_owners(&self, open: &[InodeId]) {
        let catch_up = async |&inode| {
            let shown = self.metadata.protections.borrow().get(inode).map(|(shown, _)| shown);
            if self.cx.filesystem.protection(inode).await.is_ok_and(|now| Some(now) != shown) {
                self.upper.renew_protection(inode).await;
            }
        };
        for some in open.chunks(REOPENED_AT_ONCE) {
            join_all(some.iter().map(catch_up)).await;
        }
    }
}
