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
//! - A host [does the same](super::proposals) for those that can read, once for a whole group of appends.
//!   Before level 16 it tells them after its commit, and holds back every answer that shows the new size.
//! - A watcher that only appends needs the size for the position after an append, and that can be
//!   right only if no other overlaps it. So only the last of a race tells it. See [`Racer`].
//! - Watchers are told one by one. So one that must show a size which no host has described waits
//!   until that is true, and the others have it too.
//! - A host can die between its telling and its commit. So after each recovery, watchers ask for the sizes themselves.
//! - A watcher whose supervisor has hidden the file's end from the kernel is told no more until the
//!   lock has moved.
//! - A size can be lowered only under the inode's lock. So whoever shortens the file lets that go,
//!   and then has each watcher ask for the size.
//!
//! A watcher needs no lock to follow growth. If it does not answer within seconds, it is being
//! fenced, or one of its readers gets no processor.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_cluster::{Incarnation, Kind, Mode, Tenure};
use glockworks_format::FileType;
use glockworks_net::LEVEL_OF_0_7;
use glockworks_runtime::{Instant, Tasks, now, timeout};

use super::proposals::Told;
use super::{Answer, Deferred, Hosts, Work, answer};
use crate::coherence::InodeState;
use crate::coherence::Locks;
use crate::coherence::waivers::Waiving;
use crate::interface::{Attributes, Error, InodeId, Interest};
use crate::node::Node;
use crate::node::lock_of;
use crate::peers::Peers;
use crate::peers::messages::{Growth, Message};
use crate::peers::watchers::{Watchers, Whom, Word};
use crate::setback::{Attempt, Setback};
use crate::signal::Queue;
use crate::volume::losses::Unsaved;
use crate::volume::{Owner, Step, Transaction, View};

const REVIEWED_AT_ONCE: usize = 64;
/// A log is busy if others have added so many lines since this node's last, with gaps this short on
/// average. The last of a race then has the patience for a successor, and soon gets one.
const BUSY_LINES: u64 = 16;
const BUSY_GAP: Duration = Duration::from_micros(1500);

/// One node's part in watching one file.
#[derive(Default)]
struct Watching {
    /// Those to tell, with the tenure of the lock that lets this node grow the file.
    watchers: RefCell<Option<(Option<Tenure>, Rc<Watchers>)>>,
    /// The file has grown here under the exclusive lock.
    has_grown: Cell<bool>,
    /// The number of the latest growth that each node has told this one of.
    heard: RefCell<BTreeMap<Incarnation, u64>>,
}

/// What a hot file's host, and so each later one, takes this node's interest to be at the least.
#[derive(Default)]
pub(crate) struct Standing {
    known: Cell<Interest>,
    /// The number of this node's latest word that may have lowered it.
    lowered: Cell<u64>,
    /// What it is to be once the file is closed, if this node appends to it.
    when_closed: Cell<Option<Interest>>,
    has_raced: Cell<bool>,
    /// Where this node's last append ended, and when.
    last_append: Cell<Option<(u64, Instant)>>,
    /// Its request for the file's waiver, which it makes once at most in each deferral.
    pub(super) waiving: OnceCell<Waiving>,
}

impl Standing {
    /// If so, no append is answered before this node has heard of its end.
    pub(crate) fn is_told_of_everything(&self) -> bool {
        self.known.get() == Interest::Everything
    }

    /// An append has raced if it follows some that this node had not been told of.
    ///
    /// On a busy log one that has not raced stays a watcher too. Once all do, each append is relieved by
    /// the next, and no open or close needs a message. The others' lines are guessed to be like its own.
    pub(crate) fn note_append(&self, bytes: Range<u64>, has_raced: bool) {
        let last = self.last_append.replace(Some((bytes.end, now())));
        let is_busy = last.is_some_and(|(end, time)| {
            let lines = bytes.start.saturating_sub(end) / (bytes.end - bytes.start).max(1);
            lines >= BUSY_LINES && time.elapsed().div_f64(lines as f64) <= BUSY_GAP
        });
        self.has_raced.set(has_raced);
        let interest = if has_raced || is_busy { Interest::Appends } else { Interest::Nothing };
        self.when_closed.set(Some(interest));
    }

    /// Whether its last append has raced, so that the last of the race will tell it the size.
    pub(crate) fn is_racing(&self) -> bool {
        self.has_raced.get()
    }

    fn lower(&self, word: Word) {
        if word.interest < Interest::Everything {
            self.known.update(|known| known.min(word.interest));
            self.lowered.set(word.number);
        }
    }

    fn confirm(&self, word: Word) {
        if word.number > self.lowered.get() {
            self.known.update(|known| known.max(word.interest));
        }
    }
}

/// A host's change that may have grown a file, from when it is made until it may be answered.
///
/// At every moment, each appender's kernel has the file's size, or some change is still unanswered.
/// So a racer that a later one has *relieved* tells no appender, and on a busy log none ever does.
pub(crate) struct Racer<'a> {
    sizes: &'a Rc<Sizes>,
    inode: InodeId,
    watchers: &'a Rc<Watchers>,
    size: u64,
    has_raced: bool,
    has_finished: bool,
}

impl<'a> Racer<'a> {
    pub(crate) fn new(
        sizes: &'a Rc<Sizes>,
        inode: InodeId,
        watchers: &'a Rc<Watchers>,
        size: u64,
    ) -> Self {
        let has_raced = watchers.begin_growth();
        Self { sizes, inode, watchers, size, has_raced, has_finished: false }
    }

    fn may_go(&self) -> bool {
        self.watchers.greatest_size() > self.size || !self.watchers.are_behind(self.size, Whom::All)
    }

    pub(crate) async fn finish(mut self, is_followed: bool) -> Attempt<()> {
        let may_go = || self.watchers.moved_on.until(|| self.may_go());
        // Appends that take turns never overlap, and would each wait in vain.
        if (self.has_raced || is_followed) && !self.may_go() {
            let _relieved = timeout(self.watchers.patience(), may_go()).await;
        }
        if !self.may_go() {
            self.sizes.prepare_to_tell(self.inode).await?;
        }
        if !self.may_go() {
            self.sizes.start_telling(self.inode, self.watchers, self.size, Whom::All);
            may_go().await;
        }
        self.has_finished = true;
        Ok(())
    }
}

impl Drop for Racer<'_> {
    fn drop(&mut self) {
        self.watchers.end_growth();
        // The host's own call has run out of time.
        if !self.has_finished {
            let (this, watchers) = (Rc::clone(self.sizes), Rc::clone(self.watchers));
            let (inode, size) = (self.inode, self.size);
            self.sizes.node.tasks.spawn(async move {
                if this.prepare_to_tell(inode).await.is_ok() {
                    this.start_telling(inode, &watchers, size, Whom::All);
                }
            });
        }
    }
}

/// Keeps the watchers' kernels up with each file's size.
pub(crate) struct Sizes {
    pub(crate) node: Rc<Node>,
    pub(crate) locks: Rc<Locks>,
    pub(crate) peers: Rc<Peers>,
    /// The sizes that this node has proposed in vain, and has yet to take back.
    pub(super) taking_back: Queue,
}

impl Sizes {
    pub(crate) fn new(peers: Rc<Peers>) -> Rc<Self> {
        let (node, locks) = (Rc::clone(&peers.node), Rc::clone(&peers.locks));
        Rc::new(Self { node, locks, peers, taking_back: Queue::default() })
    }

    /// An earlier release takes each size that a host tells it for a durable one.
    pub(crate) fn tells_first(&self) -> bool {
        self.node.member.view().level >= LEVEL_OF_0_7
    }

    async fn prepare_to_tell(&self, inode: InodeId) -> Attempt<()> {
        if !self.tells_first() {
            self.node.storage.commit(Owner::Inode(inode)).await?;
        }
        Ok(())
    }

    pub(super) fn known_watchers(&self, state: &InodeState) -> Option<Rc<Watchers>> {
        Some(Rc::clone(&state.notes.find::<Watching>()?.watchers.borrow().as_ref()?.1))
    }

    /// For the holder of the inode's exclusive lock, or of its host lock.
    pub(crate) fn watchers(&self, state: &InodeState) -> Rc<Watchers> {
        let lock = lock_of(if state.is_deferred() { Kind::Host } else { Kind::Inode }, state.id);
        let watching = state.notes.get::<Watching>();
        let (tenure, mut known) = (self.node.member.tenure(lock), watching.watchers.borrow_mut());
        known.take_if(|(known, _)| *known != tenure);
        let from_the_grant = || {
            let own = state.is_deferred().then(|| self.node.member.incarnation());
            let all = Vec::from_iter(self.node.member.watchers(lock).into_iter().chain(own));
            let watchers = Watchers::of(&all);
            let storers = all.iter().filter(|_| own.is_some());
            watchers.storers.borrow_mut().extend(storers.map(|&it| (it, 0)));
            (tenure, Rc::new(watchers))
        };
        Rc::clone(&known.get_or_insert_with(from_the_grant).1)
    }

    /// For an append to a hot file. A kernel with no handle that can read shows nothing of it.
    pub(crate) fn waive_if_unread(&self, inode: InodeId, deferred: &Deferred) {
        if deferred.standing.waiving.get().is_none()
            && self.node.member.may_be_fenced_in_stages()
            && self.locks.upper.interest(inode) < Interest::Everything
        {
            _ = deferred.standing.waiving.set(self.locks.waive(inode));
        }
    }

    /// For a file's last close. A node stays a watcher, to spare its next open a call, unless the
    /// next append would probably have to tell it.
    pub(crate) fn stop_watching(self: &Rc<Self>, state: &InodeState) {
        let (inode, own) = (state.id, self.node.member.incarnation());
        if let Some(deferred) = state.deferred()
            && let Some(interest) = deferred.standing.when_closed.get()
            && interest < deferred.standing.known.get()
            && !self.locks.upper.is_watching(inode)
            && let Some((host, tenure)) = deferred.last_host(own)
        {
            let word = Word { interest, number: self.node.next_number() };
            deferred.standing.lower(word);
            if host == own {
                return self.hear_of_close((own, word), inode, tenure);
            }
            let message = Message::<()>::Unwatched { inode, tenure, word }.encode();
            self.node.member.notify(host, message);
        }
    }

    pub(crate) fn hear_of_close(
        &self,
        (from, word): (Incarnation, Word),
        inode: InodeId,
        tenure: Tenure,
    ) {
        if let Some(state) = self.locks.inodes.get(inode).filter(|it| it.is_deferred())
            && let Some((known, watchers)) = &*state.notes.get::<Watching>().watchers.borrow()
            && *known == Some(tenure)
        {
            watchers.leave(from, word);
        }
    }

    /// Whether the file is known to reach `size`, and every watcher to have that.
    pub(crate) fn is_size_everywhere(&self, inode: InodeId, size: u64) -> bool {
        self.locks.inodes.get(inode).is_some_and(|state| match state.deferred() {
            Some(deferred) => deferred.last_seen.described_size() >= size,
            None => {
                matches!(state.mode(), Mode::Shared | Mode::Exclusive)
                    && self.node.inspect_at_once(|at| Ok(at.inode(inode)?.size.get())) >= Some(size)
            }
        })
    }

    /// Ends when they have a size of at least `size`. The telling goes on if this is dropped.
    pub(crate) async fn tell_watchers(
        self: &Rc<Self>,
        inode: InodeId,
        watchers: &Rc<Watchers>,
        size: u64,
        whom: Whom,
    ) {
        self.start_telling(inode, watchers, size, whom);
        watchers.answered.until(|| !watchers.are_behind(size, whom)).await;
    }

    pub(super) fn start_telling(
        self: &Rc<Self>,
        inode: InodeId,
        watchers: &Rc<Watchers>,
        size: u64,
        whom: Whom,
    ) {
        for member in watchers.want(size, whom) {
            self.node.tasks.spawn(Rc::clone(self).keep_telling(inode, Rc::clone(watchers), member));
        }
    }

    /// For the demote of the lock that let this node grow the file, once all growth is durable.
    /// A call that ran out of time may have left watchers untold, or a message on its way.
    pub(crate) async fn finish_telling(self: &Rc<Self>, state: &InodeState) {
        let Some(watching) = state.notes.find::<Watching>() else { return };
        let known = watching.watchers.borrow().clone();
        if let Some((_, watchers)) = known {
            self.tell_watchers(state.id, &watchers, watchers.greatest_size(), Whom::All).await;
            watching.watchers.take();
        }
    }

    /// For a demote from the exclusive mode. This node's own kernel takes in a write's size only
    /// when the writer next runs, and another node could see the growth before that.
    pub(crate) async fn tell_own_kernel(self: &Rc<Self>, state: &InodeState) {
        if state.notes.find::<Watching>().is_some_and(|it| it.has_grown.take())
            && self.locks.upper.is_watching(state.id)
            && let Ok(stored) = self.node.inspect(View::Current, |at| at.inode(state.id)).await
        {
            let _bounded = self.node.member.begin_long_job();
            self.locks.upper.follow_growth(state.id, stored.size.get()).await;
        }
    }

    /// Call with no lock held, since the watchers will take the inode's.
    pub(crate) async fn announce_lower_size(
        &self,
        inode: InodeId,
        watchers: &[Incarnation],
        news: fn(InodeId) -> Message<()>,
    ) -> Attempt<()> {
        let tell = async |&to| {
            if self.peers.tell::<bool>(to, inode, news(inode)).await.is_none() {
                self.node.member.outwait_removal(to).await;
            }
        };
        join_all(watchers.iter().map(tell)).await;
        Ok(())
    }

    async fn keep_telling(self: Rc<Self>, inode: InodeId, watchers: Rc<Watchers>, to: Incarnation) {
        // Nobody must blame this node for the time that it takes to fence the watcher.
        let _waiting = self.node.member.begin_long_job();
        loop {
            let growth =
                Growth { inode, size: watchers.size_to_tell(), number: self.node.next_number() };
            let word = if to == self.node.member.incarnation() {
                self.follow_growth(to, growth).await
            } else {
                let gone = Word { interest: Interest::Nothing, number: u64::MAX };
                let answer = self.peers.tell(to, inode, Message::Grown(growth)).await;
                if answer.is_none() && watchers.is_a_reader(to) {
                    Box::pin(self.locks.outwait_kernel(to, inode)).await;
                }
                answer.unwrap_or(gone)
            };
            if !watchers.note_answer(to, growth.size, word) {
                return;
            }
        }
    }

    /// A next host would tell of a dead one's last growth, but the deferral may end without one.
    pub(crate) async fn review_sizes_after_recoveries(self: Rc<Self>) {
        let reviews = Tasks::default();
        loop {
            self.node.member.next_recovery().await;
            let mut files = Vec::new();
            for state in self.locks.inodes.all() {
                state.note_shrink();
                if matches!(state.mode(), Mode::Shared | Mode::Exclusive) {
                    continue;
                }
                if self.locks.upper.is_watching(state.id) {
                    files.push(state.id);
                }
                if let Some(deferred) = state.deferred() {
                    deferred.last_seen.doubt(deferred.last_seen.expected_size());
                }
            }
            let upper = Rc::clone(&self.locks.upper);
            reviews.spawn(async move {
                for some in files.chunks(REVIEWED_AT_ONCE) {
                    join_all(some.iter().map(|&file| upper.review_size(file))).await;
                }
            });
        }
    }

    /// The watcher's side.
    pub(crate) async fn follow_growth(&self, from: Incarnation, growth: Growth) -> Word {
        let Growth { inode, size, number } = growth;
        let say = |interest| Word { interest, number: self.node.next_number() };
        let Some(state) = self.locks.inodes.get(inode) else { return say(Interest::Nothing) };
        // A copy that comes after its original has been answered may be from before a shrink.
        let is_a_copy = {
            let watching = state.notes.get::<Watching>();
            let mut heard = watching.heard.borrow_mut();
            let latest = heard.entry(from).or_default();
            std::mem::replace(latest, number.max(*latest)) > number
        };
        if is_a_copy || matches!(state.mode(), Mode::Shared | Mode::Exclusive) {
            return say(Interest::Everything);
        }
        let is_hidden = self.locks.upper.hides_end(inode);
        let word =
            say(if is_hidden { Interest::Nothing } else { self.locks.upper.interest(inode) });
        if let Some(deferred) = state.deferred() {
            deferred.last_seen.note_told(size);
            deferred.standing.lower(word);
        }
        if word.interest > Interest::Nothing {
            state.note_told(size);
            self.locks.upper.follow_growth(inode, size).await;
        }
        word
    }
}

impl Hosts {
    /// As [`Self::transact`], for the holder of the exclusive lock, whose `body` may change the size.
    pub(crate) async fn transact_resizing<T>(
        self: &Rc<Self>,
        state: &InodeState,
        mut body: impl FnMut(&mut Transaction) -> Step<T>,
    ) -> Attempt<T> {
        let (watchers, mut has_no_entry) = (self.sizes.watchers(state), false);
        let mut told = None;
        loop {
            let (mut untold, mut must_expose) = (None, false);
            let checked = |change: &mut Transaction| {
                let before = change.inode(state.id)?;
                let output = body(change)?;
                let after = change.inode(state.id)?;
                let (old, new) = (before.bytes(), after.bytes());
                must_expose = after.file_type() == Some(FileType::Regular)
                    && after.contents_version() != before.contents_version()
                    && !has_no_entry
                    && !self.admit_write(state);
                if must_expose {
                    return Err(Setback::Changed.into());
                }
                if new > old && watchers.are_behind(new, Whom::All) {
                    change.enter_charges()?;
                    untold = Some(new);
                    return Err(Setback::Changed.into());
                }
                state.notes.get::<Watching>().has_grown.update(|has_grown| has_grown || new > old);
                Ok(output)
            };
            let outcome = self.node.transact(checked).await;
            if must_expose {
                match Box::pin(self.expose(state, Unsaved::Writes)).await {
                    Err(Setback::Failed(Error::NoSpace)) => has_no_entry = true,
                    entered => entered?,
                }
                continue;
            }
            if outcome.is_ok() {
                told.take().into_iter().for_each(Told::come_true);
            }
            if has_no_entry && outcome.is_ok() {
                self.node.storage.commit(Owner::Inode(state.id)).await?;
            }
            let Some(size) = untold else { return outcome };
            told = Some(Told::new(self, state, &watchers, size));
            self.sizes.tell_watchers(state.id, &watchers, size, Whom::All).await;
        }
    }

    /// Makes this node a watcher, and returns the size that its kernel needs. The caller holds
    /// the inode's deferred lock.
    pub(crate) async fn start_watching(self: &Rc<Self>, state: &InodeState) -> Attempt<u64> {
        let deferred = state.deferred().ok_or(Setback::Changed)?;
        let interest = self.locks.upper.interest(state.id);
        if interest == Interest::Everything && deferred.standing.waiving.get().is_some() {
            self.locks.retract_waiver(state.id).await?;
        }
        if deferred.standing.known.get() < interest {
            let word = Word { interest, number: self.node.next_number() };
            let answer = self.perform(state, Work::Watch(word)).await?;
            deferred.last_seen.note(answer!(Met, answer).0);
            if !self.locks.upper.hides_end(state.id) {
                deferred.standing.confirm(word);
            }
        }
        Ok(deferred.last_seen.greatest_heard_of())
    }

    /// Describes a regular file for a lookup. The caller holds its lock.
    pub(crate) async fn meet(self: &Rc<Self>, state: &InodeState) -> Attempt<Attributes> {
        let is_new = |it: &Rc<Deferred>| {
            it.last_seen.get().is_none() && !self.locks.upper.is_watching(state.id)
        };
        let Some(deferred) = state.deferred().filter(is_new) else {
            return self.describe(state).await;
        };
        let number = self.node.next_number();
        let (attributes, interest) = answer!(Met, self.perform(state, Work::Meet(number)).await?);
        if !self.locks.upper.hides_end(state.id) {
            deferred.standing.confirm(Word { interest, number });
        }
        Ok(deferred.last_seen.note(attributes))
    }

    /// No lock but a deferred one is granted before its last holder has finished telling.
    pub(crate) async fn await_watchers(
        self: &Rc<Self>,
        inode: InodeId,
        size: u64,
    ) -> Attempt<bool> {
        let held = self.locks.lock(inode, Mode::Shared).await?;
        if !held.is_deferred() {
            return Ok(self.size_in_this_tenure(&held).await? >= size);
        }
        Ok(self.sizes.is_size_everywhere(inode, size)
            || matches!(self.perform(&held, Work::AwaitWatchers(size)).await?, Answer::Done))
    }
}
