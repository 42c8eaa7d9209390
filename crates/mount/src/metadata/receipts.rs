//! The answers that may not have reached the kernel's cache yet, and what is done about late ones.
//!
//! A recall waits for these, but not for a straggler: one starved program must not get its node
//! fenced. Instead it *guards* the straggler's directory. Every walk through a directory checks
//! its permissions before it looks at a name, and for a guarded one that check waits until the
//! straggler has run and its name has been expired.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use glockworks_fs::interface::InodeId;
use glockworks_runtime::{next_turn, now, sleep, spawn, timeout};
use glockworks_supervisor::Listing;
use rustc_hash::FxHashMap;

use super::names::NameCache;
use super::timeouts::Given;
use crate::barriers::guards::{Guard, start_guard};
use crate::callers::replies::{FIRST_PAUSE, Reply};
use crate::callers::watches::{Caller, USUAL_RECEIPT};

/// Three of these, which a busy thread needs, are less than a straggler's delay.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// The same, while a call is waiting for the outcome.
const URGENT_INTERVAL: Duration = Duration::from_millis(2);
/// A user can bring any number of threads, and the event loop has other work.
const LOOKS_AT_A_TIME: usize = 32;

#[derive(Default)]
pub struct Receipts {
    /// By thread. Its next request is the usual proof of receipt.
    awaited: RefCell<FxHashMap<u32, Answer>>,
    /// The attributes among those answers, for the supervisor to drop if the lease ends.
    listings: RefCell<FxHashMap<u32, Listing>>,
    is_reviewing: Cell<bool>,
    guards: RefCell<FxHashMap<InodeId, Guard>>,
    /// By thread, the guards that stand because its answer is still awaited.
    guarded: RefCell<FxHashMap<u32, Vec<Guarded>>>,
}

/// An answer has one for each place that its name has had, however many recalls meet it.
struct Guarded {
    place: (InodeId, Option<Bytes>),
    _until_taken_in: oneshot::Sender<()>,
}

#[derive(Clone)]
pub(crate) struct Answer {
    reply: Reply,
    /// With its directory.
    pub name: Option<(InodeId, Bytes, Given)>,
    pub attributes: Option<(InodeId, Given)>,
    /// The inode whose mode and owners it carries, with or without a timeout.
    describes: Option<InodeId>,
    /// That is a new protection, which the kernel will have for good once it has taken this in.
    installs: bool,
}

impl Answer {
    pub fn has_name_in(&self, directory: InodeId) -> bool {
        self.name.as_ref().is_some_and(|(of, ..)| *of == directory)
    }

    fn puts_elsewhere(&self, directory: InodeId, parent: InodeId) -> bool {
        self.describes == Some(directory)
            && ![parent, directory].contains(&self.reply.caller().inode)
    }

    pub fn has_attributes_of(&self, inode: InodeId) -> bool {
        self.attributes.is_some_and(|(of, _)| of == inode)
    }
}

impl NameCache {
    pub fn has_stragglers(&self) -> bool {
        self.receipts.awaited.borrow().values().any(|answer| answer.reply.is_straggler())
    }

    pub fn stragglers(&self) -> Vec<u32> {
        let awaited = self.receipts.awaited.borrow();
        awaited.iter().filter(|(_, it)| it.reply.is_straggler()).map(|(&id, _)| id).collect()
    }

    /// Call for every request.
    pub fn heard_from(&self, thread: u32) {
        // It has no guard or listing either, then.
        let Some(answer) = self.receipts.awaited.borrow_mut().remove(&thread) else { return };
        if let Some(inode) = answer.describes.filter(|_| answer.installs) {
            self.protections.borrow_mut().note_change_taken_in(inode);
        }
        let is_guarded = self.receipts.guarded.borrow_mut().remove(&thread).is_some();
        if is_guarded || answer.reply.is_straggler() {
            if let Some((inode, _)) = answer.attributes {
                self.gateway.expire_attributes(inode);
            }
            self.renew(&answer);
        }
        self.receipts.listings.borrow_mut().remove(&thread);
    }

    /// Call before giving attributes a timeout. Returns false if the supervisor may have missed them.
    pub(crate) fn list_attributes(&self, inode: InodeId, caller: Caller) -> bool {
        let listing = self.gateway.link.list_attributes(self.gateway.node_of(inode));
        let is_in_time = !self.gateway.link.is_covering();
        if is_in_time {
            self.receipts.listings.borrow_mut().insert(caller.thread, listing);
        }
        is_in_time
    }

    /// Ends when `thread` may walk through `directory`. `None` if it may now.
    pub fn guard_of(&self, directory: InodeId, thread: u32) -> Option<Guard> {
        self.guard_unseen_change(directory, thread);
        self.standing_guard(directory)
    }

    fn standing_guard(&self, directory: InodeId) -> Option<Guard> {
        let guards = self.receipts.guards.borrow();
        guards.get(&directory).filter(|guard| guard.peek().is_none()).cloned()
    }

    /// After a fencing, timeouts are all that ends a name's life, and a straggler's has not begun.
    pub fn guard_against_all_awaited(&self) {
        let awaited: Vec<_> = self.receipts.awaited.borrow().values().cloned().collect();
        awaited.into_iter().for_each(|answer| self.guard(answer));
    }

    pub(crate) fn await_receipt_of(&self, caller: Caller, fill: impl FnOnce(&mut Answer)) {
        let track = || self.gateway.callers.replies.track(caller);
        let blank = || Answer {
            reply: track(),
            name: None,
            attributes: None,
            describes: None,
            installs: false,
        };
        fill(self.receipts.awaited.borrow_mut().entry(caller.thread).or_insert_with(blank));
        if !self.receipts.is_reviewing.replace(true) {
            let cache = self.shared();
            spawn(async move { cache.review_quiet_callers().await });
        }
    }

    /// Call for a reply that may put the inode into the kernel, or that the kernel cannot drop.
    pub fn await_description(&self, inode: InodeId, caller: Caller) {
        self.await_receipt_of(caller, |answer| answer.describes = Some(inode));
    }

    /// Call in the same poll as the reply to a change of attributes, if the kernel has accepted that.
    pub fn await_change(&self, inode: InodeId, thread: u32) {
        let mut awaited = self.receipts.awaited.borrow_mut();
        let mut descriptions = awaited.iter_mut().filter(|(_, it)| it.describes == Some(inode));
        if let (Some((&only, answer)), None) = (descriptions.next(), descriptions.next())
            && only == thread
        {
            answer.installs = self.protections.borrow_mut().note_change_sent(inode);
        }
    }

    pub(super) fn may_yet_be_described(&self, inode: InodeId) -> bool {
        self.receipts.awaited.borrow().values().any(|it| it.describes == Some(inode))
    }

    /// Whether any reply with a timeout for these attributes may not have been taken in yet.
    pub(super) fn may_yet_be_timed(&self, inode: InodeId) -> bool {
        self.receipts.awaited.borrow().values().any(|it| it.has_attributes_of(inode))
    }

    /// Whether a lookup's reply with a timeout for these attributes may not have been taken in yet.
    pub(crate) fn may_arrive_with_attributes(&self, inode: InodeId) -> bool {
        let brings_it =
            |it: &Answer| it.has_attributes_of(inode) && it.reply.caller().inode != inode;
        self.receipts.awaited.borrow().values().any(brings_it)
    }

    /// Whether a reply that puts `directory` under another parent may not have been taken in yet.
    pub fn may_arrive_elsewhere(&self, directory: InodeId, parent: InodeId) -> bool {
        self.receipts.awaited.borrow().values().any(|it| it.puts_elsewhere(directory, parent))
    }

    pub async fn outwait_arrivals_elsewhere(&self, directory: InodeId, parent: InodeId) {
        self.outwait(|answer| answer.puts_elsewhere(directory, parent)).await;
    }

    /// Ends when the kernel has taken in all that has been [awaited](Self::await_description) of the
    /// inode so far. This does wait for stragglers, so no lock may wait for it.
    pub(crate) async fn outwait_descriptions(&self, inode: InodeId) {
        self.outwait(|answer| answer.describes == Some(inode)).await;
    }

    /// Ends when the answers that have been given so far, and that `matter`, have been taken in.
    pub(super) async fn outwait(&self, matter: impl Fn(&Answer) -> bool) {
        let began = now();
        let is_awaited = |answer: &Answer| answer.reply.answered() <= began && matter(answer);
        while self.receipts.awaited.borrow().values().any(is_awaited) {
            sleep(URGENT_INTERVAL).await;
            self.review(is_awaited).await;
        }
    }

    /// The answers that `matter`. Their timeouts may not have begun, so they are recorded afresh.
    pub(crate) fn awaited(&self, mut matter: impl FnMut(&mut Answer) -> bool) -> Vec<Answer> {
        let mut awaited = self.receipts.awaited.borrow_mut();
        let chosen = awaited.values_mut().filter_map(|it| matter(it).then(|| it.clone()));
        chosen.inspect(|answer| self.renew(answer)).collect()
    }

    /// Ends when each of `answers` has been taken in, or is guarded against. The clock bounds that,
    /// whatever the threads do, and however long the looks at them take.
    pub(crate) async fn see_in(&self, answers: Vec<Answer>) {
        let replies = answers.iter().map(|it| (it.reply.caller().thread, it.reply.answered()));
        let replies: FxHashMap<_, _> = replies.collect();
        let is_one =
            |it: &Answer| replies.get(&it.reply.caller().thread) == Some(&it.reply.answered());
        let is_due = |it: &Answer| self.is_awaited(it) && !it.reply.is_straggler();
        let look = async {
            let mut pause = FIRST_PAUSE;
            self.review(is_one).await;
            while answers.iter().any(is_due) {
                sleep(pause).await;
                pause = (pause * 2).min(2 * URGENT_INTERVAL);
                self.review(is_one).await;
            }
        };
        if !answers.is_empty() {
            let _guarded_otherwise = timeout(USUAL_RECEIPT, look).await;
        }
        answers.iter().filter(|it| self.is_awaited(it)).for_each(|it| self.guard(it.clone()));
    }

    fn is_awaited(&self, Answer { reply, .. }: &Answer) -> bool {
        let awaited = self.receipts.awaited.borrow();
        awaited
            .get(&reply.caller().thread)
            .is_some_and(|it| it.reply.answered() == reply.answered())
    }

    /// For an answer that is awaited. Its thread's next request or a review ends the wait.
    fn guard(&self, answer: Answer) {
        let Answer { reply, name, attributes, .. } = answer;
        let directory = name.as_ref().map_or(reply.caller().inode, |(directory, ..)| *directory);
        let place = (directory, name.as_ref().map(|(_, name, _)| name.clone()));
        let mut guarded = self.receipts.guarded.borrow_mut();
        let guarded = guarded.entry(reply.caller().thread).or_default();
        if guarded.iter().any(|it| it.place == place) {
            return;
        }
        let (cache, (_until_taken_in, taken_in)) = (self.shared(), oneshot::channel());
        guarded.push(Guarded { place, _until_taken_in });
        self.hold_walks(directory, async move {
            let _dropped = taken_in.await;
            if let Some((inode, _)) = attributes {
                cache.gateway.expire_attributes(inode);
            }
            if let Some((_, name, given)) = name {
                let names = FxHashMap::from_iter([(name, given.again(now()))]);
                cache.expire_or_outlast(directory, names).await;
            }
        });
    }

    /// Guards `directory` until `work` has ended, and any earlier guard.
    pub(crate) fn hold_walks(&self, directory: InodeId, work: impl Future<Output = ()> + 'static) {
        let guard = start_guard(self.standing_guard(directory), work);
        let mut guards = self.receipts.guards.borrow_mut();
        guards.retain(|_, guard| guard.peek().is_none());
        guards.insert(directory, guard);
        self.gateway.expire_attributes(directory);
    }

    async fn review_quiet_callers(&self) {
        while !self.receipts.awaited.borrow().is_empty() {
            let quiet_since = now();
            sleep(REVIEW_INTERVAL).await;
            self.review(|answer| answer.reply.answered() <= quiet_since).await;
        }
        self.receipts.is_reviewing.set(false);
    }

    /// Takes one look at the threads that were given the `chosen` answers.
    async fn review(&self, chosen: impl Fn(&Answer) -> bool) {
        let awaited = &self.receipts.awaited;
        let replies: Vec<_> =
            awaited.borrow().values().filter(|it| chosen(it)).map(|it| it.reply.clone()).collect();
        for (index, mut reply) in replies.into_iter().enumerate() {
            if index % LOOKS_AT_A_TIME == LOOKS_AT_A_TIME - 1 {
                next_turn().await;
            }
            let (thread, has_run) = (reply.caller().thread, reply.is_taken_in());
            let is_current = awaited
                .borrow_mut()
                .get_mut(&thread)
                .filter(|answer| answer.reply.answered() == reply.answered())
                .map(|answer| answer.reply = reply)
                .is_some();
            if is_current && has_run {
                self.heard_from(thread);
            }
        }
    }
}
