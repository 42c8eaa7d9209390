//! The directories that are waiting to be moved in the kernel's tree, and the walks that wait for them.
//!
//! While a directory's errand lasts, its old and new parents are *closed*: the kernel may not keep
//! their attributes, so every walk through one asks for them, and is held until the errand has made
//! a round. No new walk can then find the directory's entry under a name that it has lost.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::task::{Context, Poll, Waker};

use futures::channel::oneshot;
use glockworks_fs::interface::{InodeId, MovedDirectory};

use super::changes::Name;
use super::names::Follower;

const MOST_NAMES_LEFT: usize = 8;

/// Resolves, with an error, once the directory has been put where it was at some time since.
pub type End = oneshot::Receiver<()>;
pub type Waiters = Vec<oneshot::Sender<()>>;

/// There is at most one for each directory, which goes on for as long as its place is in doubt.
#[derive(Default)]
pub struct Errands {
    all: BTreeMap<InodeId, Errand>,
    /// Each closed parent, with a directory whose errand has closed it.
    closed: BTreeSet<(InodeId, InodeId)>,
    unstarted: VecDeque<InodeId>,
    runner: Option<Waker>,
}

struct Errand {
    latest: MovedDirectory,
    waiters: Waiters,
    parents: Vec<InodeId>,
    /// The latest names from which other nodes have set out to move it. It really had each of them.
    left: VecDeque<Name>,
    trust: Trust,
}

/// Whether the directory really had the name of its entry at some time during each walk that can find it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Trust {
    No,
    /// Only if the announcement with this receipt came before the move.
    IfHeardInTime(u64),
    Yes,
}

impl Errand {
    fn wait(&mut self) -> End {
        let (ends, end) = oneshot::channel();
        self.waiters.retain(|waiter| !waiter.is_canceled());
        self.waiters.push(ends);
        end
    }
}

impl Errands {
    fn add(&mut self, moved: MovedDirectory) -> End {
        let errand = self.all.entry(moved.directory).or_insert_with(|| {
            self.unstarted.push_back(moved.directory);
            self.runner.take().into_iter().for_each(Waker::wake);
            let (latest, (waiters, parents, left)) = (moved.clone(), Default::default());
            Errand { latest, waiters, parents, left, trust: Trust::No }
        });
        if !moved.name.is_empty() {
            errand.latest = moved;
        }
        errand.wait()
    }

    /// True if this errand had not closed it yet.
    fn close(&mut self, parent: InodeId, directory: InodeId) -> bool {
        let Some(errand) = self.all.get_mut(&directory) else { return false };
        let is_new = self.closed.insert((parent, directory));
        errand.parents.extend(is_new.then_some(parent));
        is_new
    }

    fn closers_of(&self, parent: InodeId) -> Vec<InodeId> {
        let all = self.closed.range((parent, InodeId(0))..=(parent, InodeId(u64::MAX)));
        all.map(|&(_, directory)| directory).collect()
    }

    /// Each directory that has an errand, with the parent that it is bound for.
    pub fn courses(&self) -> impl Iterator<Item = (InodeId, InodeId)> {
        self.all.iter().map(|(&directory, errand)| (directory, errand.latest.parent))
    }

    pub fn is_closed(&self, parent: InodeId) -> bool {
        !self.closed.is_empty() && !self.closers_of(parent).is_empty()
    }

    pub fn wait_for(&mut self, directory: InodeId) -> Option<End> {
        self.all.get_mut(&directory).map(Errand::wait)
    }

    pub fn wait_to_enter(&mut self, parent: InodeId) -> Vec<End> {
        self.closers_of(parent).into_iter().filter_map(|it| self.wait_for(it)).collect()
    }

    pub fn wait_for_all(&mut self) -> Vec<End> {
        self.all.values_mut().map(Errand::wait).collect()
    }

    /// Call when a walk may be entering a closed parent without having waited to the end.
    pub fn note_early_entry(&mut self, parent: InodeId) {
        self.closers_of(parent).into_iter().for_each(|directory| self.distrust(directory));
    }

    pub(crate) fn distrust(&mut self, directory: InodeId) {
        self.all.entry(directory).and_modify(|errand| errand.trust = Trust::No);
    }

    pub fn note_heard_in_time(&mut self, directory: InodeId, receipt: u64) {
        let errand = self.all.get_mut(&directory);
        if let Some(errand) = errand.filter(|it| it.trust == Trust::IfHeardInTime(receipt)) {
            errand.trust = Trust::Yes;
        }
    }

    /// See [`Trust`].
    pub fn is_trusted(&self, directory: InodeId) -> bool {
        self.all.get(&directory).is_some_and(|errand| errand.trust == Trust::Yes)
    }

    /// Those that it has had since it last left `place`. The latest comes first.
    pub(crate) fn names_since(&self, directory: InodeId, place: &Name) -> Vec<Name> {
        let left = || self.all.get(&directory).into_iter().flat_map(|it| &it.left);
        left().take(left().position(|it| it == place).unwrap_or(0)).cloned().collect()
    }

    pub fn poll_next(&mut self, context: &Context) -> Poll<InodeId> {
        self.runner = Some(context.waker().clone());
        self.unstarted.pop_front().map_or(Poll::Pending, Poll::Ready)
    }

    /// The latest word of where the directory has gone, which is only a guess, and those who have
    /// begun to wait since the last call.
    pub fn start_round(&mut self, directory: InodeId) -> Option<(MovedDirectory, Waiters)> {
        let errand = self.all.get_mut(&directory)?;
        Some((errand.latest.clone(), std::mem::take(&mut errand.waiters)))
    }

    /// Whether its errand is taking it to `parent`, and so will see whether it gets there.
    pub fn is_bound_for(&self, directory: InodeId, parent: InodeId) -> bool {
        self.all.get(&directory).is_some_and(|errand| errand.latest.parent == parent)
    }

    pub fn end(&mut self, directory: InodeId) {
        for parent in self.all.remove(&directory).into_iter().flat_map(|errand| errand.parents) {
            self.closed.remove(&(parent, directory));
        }
    }

    /// For a new session, since those that the last had started have gone with it.
    pub fn start_again(&mut self) {
        self.unstarted = self.all.keys().copied().collect();
        self.all.values_mut().for_each(|errand| errand.trust = Trust::No);
    }
}

impl Follower {
    /// Has the session bring the directory's place in the kernel's tree up to date.
    pub fn follow(&self, moved: MovedDirectory) -> End {
        let MovedDirectory { directory, parent, .. } = moved;
        self.names.tree.borrow_mut().doubt(directory, parent);
        let end = self.names.moves.borrow_mut().add(moved);
        let places = self.names.tree.borrow().places_of(directory);
        for parent in places.iter().map(|(parent, _)| *parent).chain([parent]) {
            self.close(parent, directory);
        }
        end
    }

    /// Call before a thread of ours takes the directory to `parent`.
    pub fn set_course(&self, directory: InodeId, parent: InodeId) {
        self.names
            .moves
            .borrow_mut()
            .all
            .entry(directory)
            .and_modify(|it| it.latest.parent = parent);
        // No announcement has named this parent, so walks have been entering it freely.
        if self.close(parent, directory) {
            self.names.moves.borrow_mut().distrust(directory);
        }
    }

    pub(crate) fn expect_move(&self, from: &Name, to: MovedDirectory) -> Option<u64> {
        let directory = Some(to.directory).filter(|&it| self.names.tree.borrow().has(it))?;
        drop(self.follow(to));
        let mut moves = self.names.moves.borrow_mut();
        let (errand, receipt) = (moves.all.get_mut(&directory)?, self.gateway.number());
        errand.left.push_front(from.clone());
        errand.left.truncate(MOST_NAMES_LEFT);
        let is_there = self.names.tree.borrow().occupant((from.0, &from.1)) == Some(directory);
        if is_there && errand.trust != Trust::Yes {
            errand.trust = Trust::IfHeardInTime(receipt);
        }
        Some(receipt)
    }

    fn close(&self, parent: InodeId, directory: InodeId) -> bool {
        let is_new = self.names.moves.borrow_mut().close(parent, directory);
        if is_new {
            self.gateway.expire_attributes(parent);
        }
        is_new
    }
}
