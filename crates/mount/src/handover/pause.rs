//! Bringing a session to a moment at which the kernel has nothing cached, and no call is half done.
//!
//! A request that is held may have one of the kernel's locks, which a call in progress or a recall needs.
//! So each attempt is short, and the held requests are served before the next.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::Estate;
use glockworks_cluster::timing::HEIR_PATIENCE;
use glockworks_fs::interface::Operations;
use glockworks_runtime::{now, sleep, timeout, timeout_at};

use super::Successor;
use super::state::{self, Heirloom};
use crate::fuse::abi::opcode;
use crate::fuse::request::Request;
use crate::linux::procfs::status_of;
use crate::service::{Membership, WIND_DOWN_LIMIT};
use crate::session::Session;

const PATIENCE: Duration = Duration::from_secs(10);
/// Less than other nodes wait for a recall before they blame this one.
const LONGEST_ATTEMPT: Duration = Duration::from_millis(750);
const REST: Duration = Duration::from_millis(250);
const LOOK_INTERVAL: Duration = Duration::from_millis(2);

/// It outlasts the session, whose successor serves the requests.
#[derive(Default)]
pub struct Pause {
    pub is_on: Cell<bool>,
    /// Each with whatever makes recalls and the supervisor allow for it.
    pub(super) held: RefCell<Vec<(Request, Box<dyn Any>)>>,
}

#[derive(Clone, Copy)]
enum Obstacle {
    Node(&'static str),
    Thread(u32, &'static str),
}

impl Obstacle {
    fn describe(self) -> String {
        let (thread, what) = match self {
            Self::Node(what) => return what.into(),
            Self::Thread(thread, what) => (thread, what),
        };
        match status_of(thread, ["Tgid:", "Name:"]) {
            Ok([process, name]) => format!("process {process} ({}) {what}", name.escape_debug()),
            Err(_) => format!("thread {thread}, which has ended, {what}"),
        }
    }
}

impl crate::cache::KernelCache {
    pub(super) fn hold(&self, request: Request, room: impl Any) {
        let inode = self.inode_of(request.header.node);
        let read = request.pages_to_fill().map(|pages| self.read_arrived(inode, pages));
        let is_a_call = !self.kernel.get().resends && request.header.opcode != opcode::INTERRUPT;
        let listing = is_a_call.then(|| self.link.list_call(inode.0, request.header.unique));
        self.pause.held.borrow_mut().push((request, Box::new((read, listing, room))));
    }
}

impl<F: Operations> Session<F> {
    /// Call during a pause. Returns the request if it must be served all the same.
    #[cold]
    pub(crate) fn hold(&self, request: Request) -> Option<Request> {
        use opcode::{BATCH_FORGET, FORGET, INTERRUPT, RELEASE, RELEASEDIR};
        let (cache, code, thread) = (&self.cache, request.header.opcode, request.header.thread);
        let inode = cache.inode_of(request.header.node);
        let ends_something = || code == RELEASE || cache.is_amid_a_change(inode);
        if matches!(code, FORGET | BATCH_FORGET | RELEASEDIR)
            || request.is_write_back()
            || cache.machine.is_our_thread(thread)
            || !self.closing.get() && ends_something()
        {
            return Some(request);
        }
        if code == RELEASE && request.peek() == Ok(0_u64) {
            // It is a handle of our own, whose thread may be waiting.
            let _nobody_waits = cache.machine.reply(request.header.unique, &[], &[]);
            return None;
        }
        if code != INTERRUPT {
            if !request.may_be_in_background() {
                cache.names.heard_from(thread);
            }
            cache.note_landings(&request, inode);
        }
        let room = request.may_be_in_background().then(|| self.take_background_room());
        cache.hold(request, room);
        None
    }

    /// Call when the supervisor covers, since it may fail these requests.
    pub(crate) fn pass_on_held(&self) {
        self.cache
            .pause
            .held
            .take()
            .iter()
            .for_each(|(request, _)| self.cache.link.pass_on(request));
    }

    pub(crate) fn end_pause(self: &Rc<Self>) {
        self.cache.pause.is_on.set(false);
        if self.cache.link.is_covering() {
            self.pass_on_held();
        }
        for (request, _until_listed_again) in self.cache.pause.held.take() {
            self.dispatch(request);
        }
    }

    pub(crate) fn is_handing_over(&self) -> bool {
        self.closing.get() && self.cache.pause.is_on.get()
    }

    /// Refuses restarts until one is possible. [`Self::hand_over`] must then follow in the same poll.
    pub(crate) async fn await_handover(
        self: &Rc<Self>,
        membership: &impl Membership,
        successor: Option<&dyn Successor>,
    ) {
        let Some(successor) = successor else { return std::future::pending().await };
        loop {
            successor.wanted().await;
            let sample = state::save(&self.cache, &self.handles.borrow(), None);
            let refusal = match successor.rehearse(sample).await {
                Err(refusal) => refusal,
                Ok(()) => match Box::pin(self.come_to_rest(membership, successor)).await {
                    Ok(()) => return,
                    Err(obstacle) => obstacle.describe() + "; try again when that has passed",
                },
            };
            self.cache.names.gives_no_timeouts.set(false);
            successor.refuse(&refusal);
        }
    }

    async fn come_to_rest(
        self: &Rc<Self>,
        membership: &impl Membership,
        successor: &dyn Successor,
    ) -> Result<(), Obstacle> {
        let end = now() + PATIENCE;
        let obstacle = Cell::new(Obstacle::Node("it is still writing its changes to the disk"));
        self.cache.names.gives_no_timeouts.set(true);
        while now() < end {
            // As much as possible is done while programs still run.
            let prepare = async {
                self.cache.recall_all_pages().await;
                let _told_at_the_next_sync = self.filesystem.sync_all().await;
                while !self.cache.names.take_back_everything() {
                    obstacle.set(self.obstacle(membership, successor).unwrap_or(obstacle.get()));
                    sleep(LOOK_INTERVAL).await;
                }
            };
            let attempt = async {
                self.cache.pause.is_on.set(true);
                loop {
                    match self.obstacle(membership, successor) {
                        Some(found) => obstacle.set(found),
                        None if self.set_aside_waits_for_locks() => {}
                        None => return,
                    }
                    sleep(LOOK_INTERVAL).await;
                    self.cache.recall_all_pages().await;
                }
            };
            let is_at_rest = timeout_at(end, prepare).await.is_ok()
                && timeout(LONGEST_ATTEMPT, attempt).await.is_ok();
            let later = self.cache.pause.held.take();
            self.take_set_aside().into_iter().for_each(|wait| self.cache.hold(wait, ()));
            self.cache.pause.held.borrow_mut().extend(later);
            if is_at_rest {
                return Ok(());
            }
            tracing::debug!(obstacle = obstacle.get().describe(), "not at rest yet");
            self.end_pause();
            sleep(REST).await;
            self.take_set_aside().into_iter().for_each(|wait| self.dispatch(wait));
        }
        Err(obstacle.get())
    }

    /// Also starts whatever may remove it.
    fn obstacle(
        &self,
        membership: &impl Membership,
        successor: &dyn Successor,
    ) -> Option<Obstacle> {
        let (cache, mut calls) = (&self.cache, self.observer.parked_threads().into_iter());
        Some(if !membership.can_bequeath() || !cache.link.has_caught_up() {
            Obstacle::Node("it cannot reach the disk or every master")
        } else if let Some((_, thread)) = calls.find(|it| it.1 != 0 && !self.waits_for_a_lock(it.0))
        {
            Obstacle::Thread(thread, "is in a call that has not ended")
        } else if let Some(thread) = cache.names.thread_that_has_not_run() {
            Obstacle::Thread(thread, "gets no processor")
        } else if self.parked_count() > self.waits_for_locks()
            || !self.handles.borrow().is_settled()
        {
            Obstacle::Node("it is still writing, closing or reopening files")
        } else if !cache.names.take_back_everything() || !self.walks.are_at_rest() {
            Obstacle::Node("its kernel is still catching up with changes of names")
        } else if cache.has_given_pages()
            || cache.has_a_change_under_way()
            || self.has_pages_in_doubt()
        {
            Obstacle::Node("its kernel is still giving pages back")
        } else if !successor.can_end_all_threads() {
            Obstacle::Node("one of its threads is waiting for the kernel")
        } else {
            return None;
        })
    }

    /// Leaves the cluster. Requests must still be dispatched meanwhile. `None` if it is fenced instead.
    pub(crate) async fn hand_over(
        self: &Rc<Self>,
        membership: &impl Membership,
        successor: &dyn Successor,
    ) -> Option<Heirloom> {
        tracing::info!("holding calls, and handing the mount over");
        self.closing.set(true);
        self.last_call_ended.notify_one();
        let walks = self.walks.bequeath();
        let estate: Estate = timeout(WIND_DOWN_LIMIT, membership.bequeath()).await.ok()??;
        self.collect_losses();
        self.cache.at_risk.review_stores(|inode| self.cache.may_have_unseen_stores(inode));
        self.handles.borrow_mut().review_exposure(|_| true);
        // The kernel has nothing but sizes, and no file grows before the heir has heard or the node is
        // fenced. That begins no sooner than this, and then takes a lease, as long as the last has run.
        let link = &self.cache.link;
        link.publish_lease(|| if link.has_lease() { HEIR_PATIENCE } else { Duration::ZERO });
        link.take_back().await;
        for (node, size) in link.take_hidden() {
            self.cache.note_hidden_end(self.cache.inode_of(node), size);
        }
        link.resume().into_iter().for_each(|request| self.dispatch(request));
        let began = now();
        while !successor.can_end_all_threads() && began.elapsed() < REST {
            sleep(LOOK_INTERVAL).await;
        }
        Some(Heirloom { estate, walks })
    }
}
