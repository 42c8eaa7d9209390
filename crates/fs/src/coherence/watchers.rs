//! Telling the nodes that have a file open that its size has changed.
//!
//! The kernel ends a mapping, a `sendfile` and an asynchronous read at its own idea of the size, and
//! asks nobody. It counts an append's file position from there too. That size cannot be recalled,
//! only raised. So a node that has the file open is a *watcher*, and no node may see the file grow
//! until every watcher has raised its size.
//!
//! - A watcher holds the inode's lock, or else its watch lock. Nobody ever calls the watch lock back.
//!   It only lets the master name the watchers, which it does as it grants the right to grow the file.
//! - Opening needs the inode's lock, so no watcher can come while that is held exclusively. While it
//!   is deferred, a new watcher tells the host.
//! - An exclusive holder tells the watchers before it grows the file. They need its lock to see more.
//! - A host tells them after its commit, once for a whole group of appends, and holds back every
//!   answer that shows the new size. Told sooner, they would take its old sizes for a shrink.
//! - Watchers are told one by one. So one that is asked for a size which it has only been told of
//!   waits until the others have it too.
//! - A host can die between its commit and its telling. So after each recovery, watchers ask for the sizes themselves.
//! - A watcher whose supervisor has hidden the file's end from the kernel is told no more until the
//!   lock has moved.
//! - A size can be lowered only under the inode's lock. So whoever shortens the file lets that go,
//!   and then has each watcher ask for the size.
//!
//! A watcher needs no lock to follow growth. If it does not answer within seconds, it is being
//! fenced, or one of its readers gets no processor.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_cluster::{Incarnation, Kind, Mode, Tenure};
use glockworks_runtime::{Tasks, sleep, timeout};
use serde::{Deserialize, Serialize};

use super::{InodeState, lock_of};
use crate::hot::{Message, Work, answer};
use crate::interface::InodeId;
use crate::node::Node;
use crate::setback::{Attempt, Setback};
use crate::signal::Signal;
use crate::volume::{Step, Transaction, View};

/// Longer than a watcher takes, unless its answer has been lost.
const ANSWER_PATIENCE: Duration = Duration::from_secs(4);
const REVIEWED_AT_ONCE: usize = 64;
const RETRY_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Growth {
    inode: InodeId,
    size: u64,
    /// Is the same when it is sent again, and greater for the sender's next.
    number: u64,
}

impl Growth {
    pub(crate) fn is_well_formed(&self) -> bool {
        self.size <= crate::calls::data::SIZE_MAX
    }
}

/// One node's part in watching one file.
#[derive(Default)]
pub(crate) struct Watching {
    /// Those to tell, with the tenure of the lock that lets this node grow the file.
    watchers: RefCell<Option<(Option<Tenure>, Rc<Watchers>)>>,
    /// The file has grown here under the exclusive lock.
    has_grown: Cell<bool>,
    /// The number of the latest growth that each node has told this one of.
    heard: RefCell<BTreeMap<Incarnation, u64>>,
}

#[derive(Default)]
pub(crate) struct Watchers {
    members: RefCell<BTreeMap<Incarnation, Watcher>>,
    /// See [`crate::peers::storers`]. Each has the number that its latest word was given.
    pub(crate) storers: RefCell<BTreeMap<Incarnation, u64>>,
    /// The greatest size that they are to be told.
    wanted: Cell<u64>,
    /// The greatest size that a host has read or written, which may not be durable yet.
    seen: Cell<u64>,
    answered: Signal,
}

#[derive(Clone, Copy, Default)]
struct Watcher {
    size: u64,
    is_being_told: bool,
    /// It has opened the file since the last message to it was sent, so a refusal is out of date.
    has_returned: bool,
}

impl Watchers {
    pub(crate) fn are_behind(&self, size: u64) -> bool {
        self.members.borrow().values().any(|watcher| watcher.size < size)
    }

    /// For a node that is about to learn from its own answer that the file has this size.
    pub(crate) fn add(&self, member: Incarnation, size: u64) {
        let mut members = self.members.borrow_mut();
        members.entry(member).or_insert(Watcher { size, ..Watcher::default() }).has_returned = true;
    }

    pub(crate) fn members(&self) -> Vec<Incarnation> {
        self.members.borrow().keys().copied().collect()
    }

    pub(crate) fn note_size(&self, size: u64) {
        self.seen.update(|seen| seen.max(size));
    }
}

impl Node {
    /// For the holder of the inode's exclusive lock, or of its host lock.
    pub(crate) fn watchers(&self, state: &InodeState) -> Rc<Watchers> {
        let lock = lock_of(if state.is_deferred() { Kind::Host } else { Kind::Inode }, state.id);
        let (tenure, mut known) = (self.member.tenure(lock), state.watching.watchers.borrow_mut());
        known.take_if(|(known, _)| *known != tenure);
        let from_the_grant = || {
            let own = state.is_deferred().then(|| self.member.incarnation());
            let all = Vec::from_iter(self.member.watchers(lock).into_iter().chain(own));
            let storers =
                RefCell::new(all.iter().filter(|_| own.is_some()).map(|&it| (it, 0)).collect());
            let members = RefCell::new(all.iter().map(|&it| (it, Watcher::default())).collect());
            (tenure, Rc::new(Watchers { members, storers, ..Watchers::default() }))
        };
        Rc::clone(&known.get_or_insert_with(from_the_grant).1)
    }

    /// Makes this node a watcher, and returns a size that the file has had since. The caller holds
    /// the inode's deferred lock.
    pub(crate) async fn start_watching(self: &Rc<Self>, state: &InodeState) -> Attempt<u64> {
        let deferred = state.deferred().ok_or(Setback::Changed)?;
        if !deferred.is_watched.get() {
            deferred.last_seen.note(answer!(Description, self.perform(state, Work::Watch).await?));
            deferred.is_watched.set(!self.upper.hides_end(state.id));
        }
        Ok(deferred.last_seen.size())
    }

    /// Whether every watcher is known to have at least `size`, which this node has seen the file have.
    pub(crate) fn is_size_everywhere(&self, inode: InodeId, size: u64) -> bool {
        self.inodes.get(inode).is_some_and(|state| match state.deferred() {
            Some(deferred) => deferred.last_seen.described_size() >= size,
            None => matches!(state.mode(), Mode::Shared | Mode::Exclusive),
        })
    }

    /// No lock but a deferred one is granted before its last holder has finished telling.
    pub(crate) async fn await_watchers(self: &Rc<Self>, inode: InodeId, size: u64) -> Attempt<()> {
        let held = self.lock(inode, Mode::Shared).await?;
        if !self.is_size_everywhere(inode, size) {
            self.perform(&held, Work::AwaitWatchers(size)).await?;
        }
        Ok(())
    }

    /// As [`Self::transact`], for the holder of the exclusive lock, whose `body` may change the size.
    pub(crate) async fn transact_resizing<T>(
        self: &Rc<Self>,
        state: &InodeState,
        mut body: impl FnMut(&mut Transaction) -> Step<T>,
    ) -> Attempt<T> {
        let watchers = self.watchers(state);
        loop {
            let mut untold = None;
            let checked = |change: &mut Transaction| {
                let old = change.inode(state.id)?.size.get();
                let output = body(change)?;
                let new = change.inode(state.id)?.size.get();
                if new > old && watchers.are_behind(new) {
                    untold = Some(new);
                    return Err(Setback::Changed.into());
                }
                state.watching.has_grown.update(|has_grown| has_grown || new > old);
                Ok(output)
            };
            let outcome = self.transact(checked).await;
            let Some(size) = untold else { return outcome };
            self.tell_watchers(state.id, &watchers, size).await;
        }
    }

    /// Ends when every watcher has a size of at least `size`. The telling goes on if this is dropped.
    pub(crate) async fn tell_watchers(
        self: &Rc<Self>,
        inode: InodeId,
        watchers: &Rc<Watchers>,
        size: u64,
    ) {
        watchers.wanted.update(|wanted| wanted.max(size));
        for (&member, watcher) in watchers.members.borrow_mut().iter_mut() {
            if watcher.size < size && !std::mem::replace(&mut watcher.is_being_told, true) {
                self.tasks.spawn(Rc::clone(self).keep_telling(inode, Rc::clone(watchers), member));
            }
        }
        watchers.answered.until(|| !watchers.are_behind(size)).await;
    }

    /// For the demote of the lock that let this node grow the file, once all growth is durable.
    /// A call that ran out of time may have left watchers untold, or a message on its way.
    pub(crate) async fn finish_telling(self: &Rc<Self>, state: &InodeState) {
        let known = state.watching.watchers.borrow().clone();
        if let Some((_, watchers)) = known {
            let size = watchers.seen.get().max(watchers.wanted.get());
            self.tell_watchers(state.id, &watchers, size).await;
            state.watching.watchers.take();
        }
    }

    /// For a demote from the exclusive mode. This node's own kernel takes in a write's size only
    /// when the writer next runs, and another node could see the growth before that.
    pub(crate) async fn tell_own_kernel(self: &Rc<Self>, state: &InodeState) {
        if state.watching.has_grown.take()
            && self.upper.is_watching(state.id)
            && let Ok(stored) = self.inspect(View::Current, |at| at.inode(state.id)).await
        {
            let _bounded = self.member.begin_long_job();
            self.upper.follow_growth(state.id, stored.size.get()).await;
        }
    }

    /// Call with no lock held, since the watchers will take the inode's.
    pub(crate) async fn announce_shrink(
        &self,
        inode: InodeId,
        watchers: &[Incarnation],
    ) -> Attempt<()> {
        join_all(watchers.iter().map(|&to| self.tell(to, inode, Message::Shrunk(inode)))).await;
        Ok(())
    }

    async fn keep_telling(self: Rc<Self>, inode: InodeId, watchers: Rc<Watchers>, to: Incarnation) {
        // Nobody must blame this node for the time that it takes to fence the watcher.
        let _waiting = self.member.begin_long_job();
        let mut is_behind = true;
        while is_behind {
            let growth = Growth { inode, size: watchers.wanted.get(), number: self.next_number() };
            watchers.members.borrow_mut().entry(to).and_modify(|it| it.has_returned = false);
            let is_watching = if to == self.member.incarnation() {
                self.follow_growth(to, growth).await
            } else {
                self.tell(to, inode, Message::Grown(growth)).await
            };
            let mut members = watchers.members.borrow_mut();
            let watcher = members.get_mut(&to).expect("only this task removes it");
            watcher.size = watcher.size.max(growth.size);
            is_behind = watcher.size < watchers.wanted.get();
            watcher.is_being_told = is_behind;
            if !is_watching && !watcher.has_returned {
                members.remove(&to);
                is_behind = false;
            }
            watchers.answered.raise();
        }
    }

    /// Returns whether `to` is still a watcher. A node that is marked dead can answer from its
    /// caches until its lease has run out, which is certain only once it has left the view.
    pub(crate) async fn tell(&self, to: Incarnation, inode: InodeId, message: Message<()>) -> bool {
        while self.member.view().members.contains_key(&to) {
            let answer =
                timeout(ANSWER_PATIENCE, self.member.call_about(inode.0, to, message.encode()));
            match answer.await.ok().and_then(|it| postcard::from_bytes(&it.ok()?).ok()) {
                Some(is_watching) => return is_watching,
                None => sleep(RETRY_PAUSE).await,
            }
        }
        false
    }

    /// A next host would tell of a dead one's last growth, but the deferral may end without one.
    pub(crate) async fn review_sizes_after_recoveries(self: Rc<Self>) {
        let reviews = Tasks::default();
        loop {
            self.member.next_recovery().await;
            let is_away = |state: &Rc<InodeState>| {
                !matches!(state.mode(), Mode::Shared | Mode::Exclusive)
                    && self.upper.is_watching(state.id)
            };
            let files =
                Vec::from_iter(self.inodes.all().into_iter().filter(is_away).map(|it| it.id));
            let upper = Rc::clone(&self.upper);
            reviews.spawn(async move {
                for some in files.chunks(REVIEWED_AT_ONCE) {
                    join_all(some.iter().map(|&file| upper.review_size(file))).await;
                }
            });
        }
    }

    /// The watcher's side. Returns whether this node wants to be told again.
    pub(crate) async fn follow_growth(&self, from: Incarnation, growth: Growth) -> bool {
        let Growth { inode, size, number } = growth;
        let Some(state) = self.inodes.get(inode) else { return false };
        // A copy that comes after its original has been answered may be from before a shrink.
        let is_a_copy = {
            let mut heard = state.watching.heard.borrow_mut();
            let latest = heard.entry(from).or_default();
            std::mem::replace(latest, number.max(*latest)) > number
        };
        if is_a_copy || matches!(state.mode(), Mode::Shared | Mode::Exclusive) {
            return true;
        }
        let is_watching = self.upper.is_watching(inode) && !self.upper.hides_end(inode);
        if let Some(deferred) = state.deferred() {
            deferred.last_seen.note_data_up_to(size);
            deferred.is_watched.update(|is_watched| is_watched && is_watching);
        }
        if is_watching {
            self.upper.follow_growth(inode, size).await;
        }
        is_watching
    }
}
