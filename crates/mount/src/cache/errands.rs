//! The directories that are waiting to be moved in the kernel's tree.

use std::collections::{BTreeMap, VecDeque};
use std::task::{Context, Poll, Waker};

use futures::channel::oneshot;
use glockworks_fs::interface::{InodeId, MovedDirectory};

/// Resolves, with an error, once the directory has been put where it was at some time since.
pub type End = oneshot::Receiver<()>;
pub type Waiters = Vec<oneshot::Sender<()>>;

/// There is at most one for each directory, which goes on for as long as its place is in doubt.
#[derive(Default)]
pub struct Errands {
    all: BTreeMap<InodeId, Errand>,
    unstarted: VecDeque<InodeId>,
    runner: Option<Waker>,
}

struct Errand {
    latest: MovedDirectory,
    waiters: Waiters,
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
    pub fn add(&mut self, moved: MovedDirectory) -> End {
        let errand = self.all.entry(moved.directory).or_insert_with(|| {
            self.unstarted.push_back(moved.directory);
            self.runner.take().into_iter().for_each(Waker::wake);
            Errand { latest: moved.clone(), waiters: Vec::new() }
        });
        if !moved.name.is_empty() {
            errand.latest = moved;
        }
        errand.wait()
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

    pub fn set_course(&mut self, directory: InodeId, parent: InodeId) {
        self.all.entry(directory).and_modify(|errand| errand.latest.parent = parent);
    }

    /// Whether its errand is taking it to `parent`, and so will see whether it gets there.
    pub fn is_bound_for(&self, directory: InodeId, parent: InodeId) -> bool {
        self.all.get(&directory).is_some_and(|errand| errand.latest.parent == parent)
    }

    pub fn wait_for_all(&mut self) -> Vec<End> {
        self.all.values_mut().map(Errand::wait).collect()
    }

    pub fn end(&mut self, directory: InodeId) {
        self.all.remove(&directory);
    }

    /// For a new session, since those that the last had started have gone with it.
    pub fn start_again(&mut self) {
        self.unstarted = self.all.keys().copied().collect();
    }
}
