//! Getting a file's dirty pages out of the kernel before it is truncated.
//!
//! While a change of size is unanswered, the kernel writes none of the file's pages back. A recall
//! of them would wait for the answer, which may be waiting for the recall. But just before, the
//! kernel asks whether the file has capabilities to lose. We take that as *notice*: we recall the
//! writable pages then, and hand out no more until the truncate is over.
//!
//! The question comes before the truncate has the kernel's lock on the file, and whoever has that
//! lock may need a page that the notice would keep back. But if the answer is yes, the kernel asks
//! again under the lock. So a thread that `/proc` shows to be truncating is told yes, and only its
//! second question is its notice. Any other thread gets the truth, and a notice that soon lapses.

use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared, WeakShared};
use glockworks_fs::interface::{Deadline, InodeId, Operations, UpperCache};
use glockworks_runtime::{Instant, now, sleep, timeout};
use nix::errno::Errno;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedRwLockReadGuard, OwnedRwLockWriteGuard, RwLock};

use super::Session;
use super::call::Call;
use super::deadlines::in_time;
use crate::cache::{Caller, Effect, Watch};
use crate::kernel::abi::{SetAttributesIn, change, opcode};
use crate::machine::Worker;

/// A few other calls ask the same question, and their threads may then fall silent.
const NOTICE_LIFE: Duration = Duration::from_millis(250);
/// For a thread with notice to get a processor.
const NOTICE_PATIENCE: Duration = Duration::from_secs(10);
const LOOK_INTERVAL: Duration = Duration::from_millis(10);
/// For a recall that may be stuck behind the very call that waits for it.
const DOUBT_PATIENCE: Duration = Duration::from_millis(500);

type Turn = Rc<OwnedRwLockWriteGuard<()>>;

/// While it lives, the file gets no writable pages.
pub struct Notice {
    given: Instant,
    /// `None` if the thread has been told to ask again.
    turn: Option<Turn>,
}

#[derive(Default)]
pub struct Truncates {
    /// Writable fills share a file's lock. It is fair, so neither they nor truncates starve.
    turns: FxHashMap<InodeId, Weak<RwLock<()>>>,
    /// Any user can ask the kernel's question. So all who wait for notice share one turn, and a
    /// crowd of them holds the fills back no longer than one does.
    next_turns: FxHashMap<InodeId, WeakShared<LocalBoxFuture<'static, Turn>>>,
    /// By thread.
    notices: FxHashMap<u32, Notice>,
    /// The recalls that failed truncates have left unfinished.
    doubts: FxHashMap<InodeId, Shared<LocalBoxFuture<'static, ()>>>,
}

impl Truncates {
    pub fn take_notice(&mut self, thread: u32) -> Option<Notice> {
        self.notices.remove(&thread)
    }

    pub fn sweep(&mut self) {
        self.notices.retain(|_, it| it.turn.is_some() || it.given.elapsed() < Deadline::LIMIT);
        self.turns.retain(|_, turn| turn.strong_count() > 0);
        self.next_turns.retain(|_, turn| turn.upgrade().is_some());
        self.doubts.retain(|_, recall| recall.peek().is_none());
    }

    fn next_turn(&mut self, inode: InodeId) -> Shared<LocalBoxFuture<'static, Turn>> {
        let awaited = self.next_turns.get(&inode).and_then(WeakShared::upgrade);
        awaited.filter(|turn| turn.peek().is_none()).unwrap_or_else(|| {
            let turn = self.turn(inode).write_owned().map(Rc::new).boxed_local().shared();
            self.next_turns.extend(turn.downgrade().map(|turn| (inode, turn)));
            turn
        })
    }

    fn turn(&mut self, inode: InodeId) -> Arc<RwLock<()>> {
        let known = self.turns.entry(inode).or_default();
        let turn = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&turn);
        turn
    }
}

/// For a thread that is waiting for our reply. The kernel says nothing of it until it is asleep.
async fn is_truncating(worker: &dyn Worker, thread: u32) -> bool {
    for look in 0..8 {
        let Some(text) = worker.read_about_thread(thread, "syscall").await else { break };
        if !text.starts_with(b"running") {
            let calls = [libc::SYS_ftruncate, libc::SYS_truncate, libc::SYS_openat];
            return calls.iter().any(|call| text.starts_with(format!("{call} ").as_bytes()));
        }
        worker.sleep(Duration::from_micros(20 << look)).await;
    }
    false
}

impl<F: Operations> Session<F> {
    /// Keep the result until the pages have been handed out.
    pub(super) async fn turn_to_fill(&self, inode: InodeId) -> OwnedRwLockReadGuard<()> {
        let turn = self.truncates.borrow_mut().turn(inode);
        turn.read_owned().await
    }

    /// For the question whether a file has capabilities, with the notice that the thread's last
    /// request left. Returns whether to say yes.
    pub(super) async fn heed_notice(self: &Rc<Self>, call: &Call, last: Option<Notice>) -> bool {
        let (inode, thread) = (call.inode, call.thread());
        if last.is_some_and(|last| last.turn.is_none()) {
            self.cache.note_locked(inode);
        } else if self.fills_writable(inode) && thread != 0 {
            let look = async move |worker: &dyn Worker| is_truncating(worker, thread).await;
            if self.cache.machine.start(look).await {
                let notice = Notice { given: now(), turn: None };
                self.truncates.borrow_mut().notices.insert(thread, notice);
                return true;
            }
        }
        self.expect_truncate(inode, thread).await;
        false
    }

    /// The thread's next request takes the notice, whatever that request is.
    async fn expect_truncate(self: &Rc<Self>, inode: InodeId, thread: u32) {
        let next_turn = || self.truncates.borrow_mut().next_turn(inode);
        let clear_the_way = async {
            // Our own cut would wait for the fills that the notice holds back.
            let turn = loop {
                self.see_own_cuts_in(inode).await;
                let turn = next_turn().await;
                if !self.cache.is_pending(inode, |it| it.effect == Effect::OwnCut) {
                    break turn;
                }
            };
            self.cache.recall_pages(inode, 0..u64::MAX, true).await;
            turn
        };
        let Ok(turn) = in_time(clear_the_way).await else { return };
        let (session, given) = (Rc::clone(self), now());
        self.truncates.borrow_mut().notices.insert(thread, Notice { given, turn: Some(turn) });
        self.parked.spawn(async move {
            let stands = || {
                let notices = &session.truncates.borrow().notices;
                notices.get(&thread).is_some_and(|notice| notice.given == given)
            };
            sleep(NOTICE_LIFE).await;
            // A thread that sleeps may be waiting for a page that the notice keeps back. One that
            // only waits for a processor is not, and will go on to truncate.
            let mut watch = Watch::new(Caller { thread, inode, may_block: false }, given);
            while stands() && given.elapsed() < NOTICE_PATIENCE {
                let has_run;
                (has_run, watch) = session
                    .cache
                    .machine
                    .start(async move |worker| (watch.has_run(worker).await, watch))
                    .await;
                // Its request may be on its way to us.
                sleep(LOOK_INTERVAL).await;
                if has_run {
                    break;
                }
            }
            if stands() {
                session.truncates.borrow_mut().notices.remove(&thread);
            }
        });
    }

    /// A file of many fragments is shortened in steps, so a truncate may fail after some of them.
    /// The kernel takes a failure to mean that nothing has changed.
    pub(super) async fn doubt_contents(&self, inode: InodeId) {
        self.cache.attributes_changed(inode);
        let recall = self.cache.recall_pages(inode, 0..u64::MAX, false).shared();
        if timeout(DOUBT_PATIENCE, recall.clone()).await.is_err() {
            self.parked.spawn(recall.clone());
            self.truncates.borrow_mut().doubts.insert(inode, recall);
        }
    }

    /// Until such a file's old pages are gone, no call may show whether the truncate took effect.
    /// Returns the call if it can go ahead.
    pub(super) fn unless_in_doubt(self: &Rc<Self>, mut call: Call) -> Option<Call> {
        let recall = self.truncates.borrow().doubts.get(&call.inode).cloned();
        let Some(recall) = recall.filter(|recall| recall.peek().is_none()) else {
            return Some(call);
        };
        let request = &call.request;
        // A close shows nothing, and must take effect.
        let closes = matches!(request.header.opcode, opcode::RELEASE | opcode::FLUSH);
        if closes || request.is_write_back() || request.pages_to_fill().is_some() {
            return Some(call);
        }
        if request.header.opcode == opcode::SETATTR
            && request.peek().is_ok_and(|set: SetAttributesIn| set.valid & change::SIZE != 0)
        {
            call.fail(Errno::EIO);
            return None;
        }
        let session = Rc::clone(self);
        let errand = call.errand();
        let timing = self.deadlines.start(&call.request, &errand);
        self.start(Some((errand, timing)), async move {
            if let Err(errno) = in_time(recall).await {
                return call.fail(errno);
            }
            call.leave_unanswered();
            session.dispatch(call.request.clone());
        });
        None
    }
}
