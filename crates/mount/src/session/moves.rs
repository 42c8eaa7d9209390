//! Moving a directory in the kernel's tree, after another node has renamed it.
//!
//! No notification does that. The kernel moves a directory when a lookup finds it in a new place,
//! but only if two locks happen to be free, and otherwise it fails the walk with `ESTALE`. So a thread
//! of ours looks the directory up, and if that fails, renames it: a rename waits for those locks,
//! and we let it succeed without changing anything on the volume.
//!
//! There are three ways to learn of a move. The mover's report is all that `getcwd` can go by. A
//! walk to `..` asks for the directory's attributes first, and waits here. So does the second pass
//! of a walk whose lookup could not move it.

use std::cell::RefCell;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join_all, poll_fn};
use futures::stream::FuturesUnordered;
use glockworks_fs::interface::{Attributes, Error, InodeId, MovedDirectory, Operations, Result};
use glockworks_runtime::{Instant, now, sleep, timeout};
use nix::errno::Errno;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Session;
use super::call::{Call, Outcome};
use super::retries::Race;
use crate::cache::{Name, Place, Purpose, SystemCall, Withheld};
use crate::kernel::abi::{EntryOut, ROOT_NODE, opcode};

/// A call that waits for a move may hold a lock of the kernel's that the move needs. It is then past
/// its walk, and loses nothing by going on.
const PATIENCE: Duration = Duration::from_secs(2);
/// For a call that seems to hold such a lock.
const PATIENCE_UNDER_LOCKS: Duration = Duration::from_millis(200);
/// A thread that has sent nothing for this long after a lookup is not starting over.
const SILENCE: Duration = Duration::from_millis(500);
/// A directory that is a mount point cannot be renamed, so only a lucky lookup moves it.
const MOST_TRIES: u32 = 200;
const PAUSE: Duration = Duration::from_millis(2);
/// The name under which a directory leaves its old parent. Its real one may be another's by now.
/// It is too long for the volume, so no user can have put a file of their own, or its absence, into
/// the kernel's cache under it. The kernel would rename that without a lookup.
const PASSING_NAME: &[u8] = &[b'~'; 256];
const LISTED_AT_ONCE: usize = 1024;

/// By thread, the lookups that asked the kernel to move a directory.
#[derive(Default)]
pub struct Attempts(RefCell<FxHashMap<u32, Vec<Attempt>>>);

struct Attempt {
    moved: MovedDirectory,
    /// The name before it, if this may be a rename's second.
    first: Option<Name>,
    at: Instant,
    /// The thread has come to the new parent again, so it is at the start of a pass.
    is_retraced: bool,
    /// So that a second pass must ask us before it locks the new parent.
    _withheld: Withheld,
}

impl<F: Operations> Session<F> {
    /// Call for every reply that gives a name, or its absence.
    pub(super) fn note_place(&self, call: &Call, place: Place, child: Option<&Attributes>) {
        let is_superseded = |it: &Attempt| (it.moved.parent, &it.moved.name) == place;
        let superseded = self.take_attempts(call.thread(), is_superseded);
        let directory = child.filter(|child| child.parent.is_some()).map(|child| child.inode);
        for attempt in superseded.into_iter().filter(|it| Some(it.moved.directory) != directory) {
            self.follow_soon(attempt.moved);
        }
        let Some(directory) = directory else { return };
        for attempt in self.attempts.0.borrow_mut().get_mut(&call.thread()).into_iter().flatten() {
            attempt.is_retraced |= attempt.moved.parent == directory;
        }
        let is_ours = self.cache.own_calls.purpose(call.thread(), call.inode).is_some();
        let is_known = self.cache.tree.borrow().has(directory);
        if is_ours && is_known && self.cache.moves.borrow().is_bound_for(directory, place.0) {
            return self.cache.tree.borrow_mut().add_name(place, directory);
        }
        self.cache.tree.borrow_mut().note_name(place, directory);
        if self.cache.tree.borrow().may_be_elsewhere(directory) {
            let moved = MovedDirectory { directory, parent: place.0, name: place.1.clone() };
            if is_ours {
                return self.follow_soon(moved);
            }
            let _withheld = self.cache.withhold_attributes(place.0);
            let first = self.trails.borrow().first_of_pair(call.thread(), place);
            let attempt = Attempt { moved, first, at: now(), is_retraced: false, _withheld };
            self.attempts.0.borrow_mut().entry(call.thread()).or_default().push(attempt);
        }
    }

    /// Call for a request that ends a walk, and so shows that its lookups have succeeded.
    pub(super) fn end_attempts(&self, thread: u32) {
        self.take_attempts(thread, |_| true).into_iter().for_each(|it| self.follow_soon(it.moved));
    }

    pub(super) fn sweep_attempts(&self) {
        let threads: Vec<_> = self.attempts.0.borrow().keys().copied().collect();
        for thread in threads {
            let old = self.take_attempts(thread, |attempt| attempt.at.elapsed() > SILENCE);
            old.into_iter().for_each(|it| self.follow_soon(it.moved));
        }
    }

    pub(super) fn may_be_starting_over(&self, call: &Call) -> bool {
        call.second_pass.is_some() || self.attempts.0.borrow().contains_key(&call.thread())
    }

    /// Call before a directory's attributes are read. A second pass holds no lock of the kernel's at
    /// this point, so it is the last at which we can see to it that its lookups need move nothing.
    pub(super) async fn prepare_second_pass(&self, call: &mut Call) -> Outcome {
        let mut patience = PATIENCE;
        if let Some(attempt) = self.conclude_attempts_in(call.thread(), call.inode) {
            let Attempt { moved, first, is_retraced, .. } = attempt;
            let is_elsewhere = async || {
                self.parent_in_kernel(moved.directory).await.is_some_and(|it| it != moved.parent)
            };
            if is_retraced || is_elsewhere().await {
                // The kernel has started over by itself.
                let names = first.into_iter().chain([(moved.parent, moved.name.clone())]).collect();
                self.end_step(call);
                self.start_over(call.thread(), Race::Change(names));
                self.begin_step(call);
                let system_call = call.system_call().await;
                call.second_pass.as_ref().inspect(|pass| pass.note_system_call(system_call));
                // Unless this is `O_CREAT`, which asks between its two lookups of one name.
                if !is_retraced && system_call.may_be(SystemCall::Open) {
                    patience = PATIENCE_UNDER_LOCKS;
                }
            }
        }
        let Some(pass) = call.second_pass.as_ref().filter(|it| it.is_at_first_stop()) else {
            return Ok(());
        };
        if self.cache.tree.borrow().is_changing() {
            pass.keep_tree(self.filesystem.keep_tree().await?);
            let all = self.cache.moves.borrow_mut().wait_for_all();
            let _moved_or_too_long = timeout(patience, join_all(all)).await;
        }
        Ok(())
    }

    /// Whether a walk to the `..` of this inode would go astray.
    pub(super) fn is_misplaced(&self, attributes: &Attributes) -> bool {
        let tree = self.cache.tree.borrow();
        let parent =
            attributes.parent.filter(|_| attributes.links > 0 && tree.has(attributes.inode));
        parent.is_some_and(|parent| !tree.is_under(attributes.inode, parent))
    }

    /// For a directory that [`Self::is_misplaced`].
    pub(super) async fn await_move(
        &self,
        call: &Call,
        &Attributes { inode, parent, .. }: &Attributes,
    ) {
        let Some(parent) = parent else { return };
        let end =
            self.cache.follow(MovedDirectory { directory: inode, parent, name: Bytes::new() });
        if self.parent_in_kernel(inode).await == Some(parent) {
            return;
        }
        let is_past_its_walk = self.trails.borrow().has_searched_or_found(call.thread(), inode)
            && call.system_call().await == SystemCall::Rename;
        let patience = if is_past_its_walk { PATIENCE_UNDER_LOCKS } else { PATIENCE };
        let _moved_or_too_long = timeout(patience, end).await;
    }

    /// Does the work, which must go on even when those who wait for it lose patience.
    pub async fn follow_moves(&self) -> Infallible {
        self.cache.moves.borrow_mut().start_again();
        let mut under_way = FuturesUnordered::new();
        loop {
            let next = poll_fn(|context| self.cache.moves.borrow_mut().poll_next(context));
            tokio::select! {
                biased;
                () = self.last_call_ended.notified() => break,
                Some(()) = under_way.next() => {}
                directory = next => under_way.push(self.run_errand(directory)),
            }
        }
        // A node that is leaving gives each lock up as soon as it is idle. Work that went on then
        // could take one again and again, and keep the node from leaving.
        drop(under_way);
        std::future::pending().await
    }

    /// Returns the latest.
    fn conclude_attempts_in(&self, thread: u32, parent: InodeId) -> Option<Attempt> {
        let mut attempts = self.take_attempts(thread, |attempt| attempt.moved.parent == parent);
        attempts.iter().for_each(|attempt| self.follow_soon(attempt.moved.clone()));
        attempts.pop()
    }

    fn take_attempts(&self, thread: u32, which: impl Fn(&Attempt) -> bool) -> Vec<Attempt> {
        let mut all = self.attempts.0.borrow_mut();
        let Some(attempts) = all.get_mut(&thread) else { return Vec::new() };
        let taken = attempts.extract_if(.., |it| which(it)).collect();
        if attempts.is_empty() {
            all.remove(&thread);
        }
        taken
    }

    fn follow_soon(&self, moved: MovedDirectory) {
        drop(self.cache.follow(moved));
    }

    /// After an error the directory stays in doubt, and its next use tries again.
    async fn run_errand(&self, directory: InodeId) {
        let is_in_doubt = || self.cache.tree.borrow().doubt_about(directory).is_some();
        let (mut failures, mut waiters) = (0, Vec::new());
        while is_in_doubt() && failures < MOST_TRIES && !self.closing.get() {
            let round = self.cache.moves.borrow_mut().start_round(directory);
            let Some((moved, newcomers)) = round else { break };
            waiters.extend(newcomers);
            match self.place(&moved).await {
                Ok(true) => waiters.clear(),
                Ok(false) => {
                    failures += 1;
                    sleep(PAUSE).await;
                }
                Err(_) => break,
            }
        }
        self.cache.moves.borrow_mut().end(directory);
    }

    /// Goes down from the root, since the kernel may lack the new parent, or have it *beneath* the
    /// directory. False if something changed meanwhile.
    async fn place(&self, moved: &MovedDirectory) -> Result<bool> {
        let (mut path, mut directory) = (Vec::new(), moved.directory);
        let mut seen = FxHashSet::default();
        while directory != self.cache.root.get() {
            let doubt = self.cache.tree.borrow().doubt_about(directory);
            let attributes = match self.filesystem.outline(directory) {
                Some(outline) => outline,
                None => self.filesystem.attributes(directory).await?.value,
            };
            let Some(parent) = attributes.parent.filter(|_| attributes.links > 0) else {
                return if path.is_empty() { Err(Error::Stale) } else { Ok(false) };
            };
            if !seen.insert(directory) {
                return Ok(false);
            }
            path.push((directory, parent, doubt));
            directory = parent;
        }
        for (directory, parent, doubt) in path.into_iter().rev() {
            if doubt.is_none() && self.cache.tree.borrow().is_under(directory, parent) {
                continue;
            }
            self.cache.moves.borrow_mut().set_course(directory, parent);
            let name = self.name_of(directory, parent, &moved.name).await?;
            if let Some(name) = &name {
                self.move_in_kernel(directory, (parent, name)).await;
            }
            if self.parent_in_kernel(directory).await != Some(parent) {
                return Ok(false);
            }
            // If it has been renamed again meanwhile, there is a new cause for doubt.
            doubt.inspect(|&it| self.cache.tree.borrow_mut().settle(directory, parent, it));
        }
        Ok(true)
    }

    /// A directory knows its parent, but not its name there.
    async fn name_of(
        &self,
        child: InodeId,
        parent: InodeId,
        guess: &Bytes,
    ) -> Result<Option<Bytes>> {
        if !guess.is_empty() && self.filesystem.resolve(parent, guess).await? == Some(child) {
            return Ok(Some(guess.clone()));
        }
        let mut position = 0;
        loop {
            let listed = self.filesystem.list(parent, position, LISTED_AT_ONCE).await?;
            let Some(last) = listed.last() else { return Ok(None) };
            position = last.next_position;
            if let Some(entry) = listed.into_iter().find(|it| it.inode == child && it.name != "..")
            {
                return Ok(Some(entry.name));
            }
        }
    }

    async fn parent_in_kernel(&self, directory: InodeId) -> Option<InodeId> {
        let (own, node) = (self.cache.own_calls.clone(), self.cache.node_of(directory));
        let parent = self.cache.machine.start(async move |worker| {
            let _own = own.enter(worker, directory, Purpose::Probe);
            worker.parent_of(node).await
        });
        parent.await.ok().map(InodeId)
    }

    async fn move_in_kernel(&self, directory: InodeId, (parent, name): Place<'_>) {
        let (own, root, name) = (self.cache.own_calls.clone(), self.cache.root.get(), name.clone());
        let (node, to) = (self.cache.node_of(directory), self.cache.node_of(parent));
        let moved = self.cache.machine.start(async move |worker| {
            let looking = own.enter(worker, directory, Purpose::Probe);
            let _may_be_refused = worker.look_up((to, &name)).await;
            let from = worker.parent_of(node).await.ok().filter(|&it| it != parent.0)?;
            drop(looking);
            let _moving = own.enter(worker, directory, Purpose::Move);
            let from = if from == root.0 { ROOT_NODE } else { from };
            worker.rename((from, PASSING_NAME), (to, &name)).await.ok()
        });
        moved.await;
    }

    /// Answers the requests of our own thread's rename of `directory`.
    pub(super) async fn let_move(&self, call: &mut Call, directory: Option<InodeId>) -> Outcome {
        let directory = directory.ok_or(Errno::EPROTO)?;
        let is_a_lookup = call.request.header.opcode == opcode::LOOKUP;
        if is_a_lookup && call.request.take_name()? != PASSING_NAME {
            return call.reply(&EntryOut::default());
        }
        let attributes = self.filesystem.attributes(directory).await?.value;
        if !self.cache.tree.borrow().has(directory) {
            return Err(Errno::ENOENT.into());
        }
        if is_a_lookup {
            return call.reply(&self.entry(call, &attributes, Duration::ZERO));
        }
        let parent = self.cache.inode_of(call.request.take()?);
        let (_passing, name) = (call.request.take_name()?, call.request.take_name()?);
        // It may have waited for the kernel's locks behind a rename that moved the directory on.
        if attributes.parent != Some(parent) {
            return Err(Errno::EAGAIN.into());
        }
        self.cache.tree.borrow_mut().note_arrival((parent, &name), directory);
        call.reply(&())
    }
}
