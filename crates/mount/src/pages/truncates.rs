//! Getting a file's dirty pages out of the kernel before it is truncated.
//!
//! While a change of size is unanswered, the kernel writes none of the file's pages back. A recall
//! of them would wait for the answer, which may be waiting for the recall. So no page may be dirty
//! then, and we need to hear of a truncate beforehand.
//!
//! A truncate costs a file its capabilities. The kernel asks whether there are any, and we always
//! say yes. It then has them removed, under its lock on the file and just before it asks for the new
//! size. That removal is our *notice*: we recall the writable pages, and hand out no more until the
//! truncate has been answered. The next request that needs the kernel's lock ends the notice.

use std::cell::RefCell;
use std::sync::{Arc, Weak};
use std::time::Duration;

use glockworks_fs::interface::InodeId;
use glockworks_fuse::request::Request;
use glockworks_machine::OwnFile;
use glockworks_runtime::{sleep, spawn};
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedRwLockReadGuard, OwnedRwLockWriteGuard, RwLock, oneshot};

use super::sizes::Effect;
use super::sizes::SizeCache;
use crate::barriers::own_calls::Purpose;
use crate::callers::watches::Caller;

/// A notice that stands for longer belongs to a thread that is starved, or that will not truncate.
const USUAL_NOTICE: Duration = Duration::from_millis(50);

/// While it lives, the file has no writable pages.
pub struct Notice {
    thread: u32,
    _turn: OwnedRwLockWriteGuard<()>,
}

#[derive(Default)]
pub struct Truncates {
    /// Writable fills share a file's lock. It is fair, so neither they nor truncates starve.
    turns: RefCell<FxHashMap<InodeId, Weak<RwLock<()>>>>,
    /// A notice is given under the kernel's lock, so a file has one at most. Dropping the sender
    /// ends the watch on it.
    notices: RefCell<FxHashMap<InodeId, (Notice, oneshot::Sender<()>)>>,
    /// The thread of each file's latest truncate, which may not have run since its answer.
    answered: RefCell<FxHashMap<InodeId, u32>>,
}

impl Truncates {
    fn turn(&self, inode: InodeId) -> Arc<RwLock<()>> {
        let mut turns = self.turns.borrow_mut();
        let known = turns.entry(inode).or_default();
        let turn = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&turn);
        turn
    }
}

impl SizeCache {
    /// Keep the result until the writable pages have been handed out.
    pub async fn turn_to_fill(&self, inode: InodeId) -> OwnedRwLockReadGuard<()> {
        let turn = self.truncates.turn(inode).read_owned().await;
        // Writeback goes on only when the truncate's caller has run. A page that was dirtied before
        // would keep a recall waiting for it, and this node would be fenced.
        let thread = self.truncates.answered.borrow().get(&inode).copied();
        if let Some(thread) = thread.filter(|&thread| self.may_be_truncating(inode, thread)) {
            let caller = Caller { thread, inode, may_block: false };
            self.gateway.callers.replies.track(caller).taken_in().await;
            self.truncates.answered.borrow_mut().remove(&inode);
        }
        turn
    }

    /// Whether a truncate on this node holds fills back, and so keeps the kernel's size from being lowered.
    pub(super) fn has_notice(&self, inode: InodeId) -> bool {
        self.truncates.turn(inode).try_read().is_err()
    }

    /// Call with the reply to a truncate.
    pub fn end_notice(&self, inode: InodeId, Notice { thread, .. }: Notice) {
        self.truncates.answered.borrow_mut().insert(inode, thread);
    }

    pub(crate) fn sweep_truncates(&self) {
        let Truncates { turns, answered, .. } = &self.truncates;
        turns.borrow_mut().retain(|_, turn| turn.strong_count() > 0);
        answered.borrow_mut().retain(|&inode, &mut thread| self.may_be_truncating(inode, thread));
    }

    /// The thread's next request ends this, so its own faults never wait.
    fn may_be_truncating(&self, inode: InodeId, thread: u32) -> bool {
        self.is_pending(inode, |it| it.thread == thread && it.effect.sets_size())
    }

    /// For a request to remove the file's capabilities, which must be answered only after this.
    pub async fn give_notice(&self, inode: InodeId, thread: u32) {
        // A cut of our own would wait for the fills that the notice holds back.
        let turn = loop {
            self.see_landed(inode, |it| it.effect == Effect::OwnCut).await;
            let turn = self.truncates.turn(inode).write_owned().await;
            if !self.is_pending(inode, |it| it.effect == Effect::OwnCut) {
                break turn;
            }
        };
        self.pages.recall_pages(inode, 0..u64::MAX, true).await;
        let (cache, (stands, ended)) = (self.shared(), oneshot::channel());
        self.truncates.notices.borrow_mut().insert(inode, (Notice { thread, _turn: turn }, stands));
        spawn(async move {
            tokio::select! {
                biased;
                _ = ended => {}
                () = cache.see_abandoned(inode, thread) => {
                    cache.truncates.notices.borrow_mut().remove(&inode);
                }
            }
        });
    }

    /// Call for every request. Returns the notice if this is the truncate that it announced.
    pub fn take_notice(&self, request: &Request, inode: InodeId) -> Option<Notice> {
        if !request.holds_the_files_lock() {
            return None;
        }
        let (notice, _) = self.truncates.notices.borrow_mut().remove(&inode)?;
        (request.is_truncate() && request.header.thread == notice.thread).then_some(notice)
    }

    /// No truncate follows if the thread is killed, or if a program asked for the removal itself.
    /// Then a request of our own ends the notice. But that can queue behind a call that waits for a
    /// page, so this also ends once the thread is seen to have moved on.
    async fn see_abandoned(&self, inode: InodeId, thread: u32) {
        sleep(USUAL_NOTICE).await;
        let has_moved_on = async {
            while !self.gateway.callers.is_at_rest(thread) {
                sleep(USUAL_NOTICE).await;
            }
            // It also rests while its truncate is on the way to us. Requests come in order.
            let nothing = async |_: &dyn OwnFile| Ok(());
            let _has_been_answered =
                self.gateway.through_own_mount(inode, Purpose::Probe, nothing).await;
        };
        tokio::select! {
            biased;
            () = self.queue_for_the_lock(inode) => {}
            () = has_moved_on => {}
        }
    }
}
