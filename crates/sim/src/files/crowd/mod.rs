//! Many calls at once on a few hot inodes.
//!
//! No model can say in which order they take effect, so each scene checks only what must hold in
//! every order. A scene is played in a fresh directory, which is deleted while it is still hot.

mod churn;
mod counters;
mod exclusive;
mod log;
mod renames;
mod replace;

use std::cell::Cell;
use std::rc::Rc;

use futures::future::join_all;
use glockworks_fs::interface::InodeId;
use libc::S_IFDIR;

use super::Simulation;
use super::call::Call;
use super::mount::{Failure, Mount, Outcome};
use crate::world::{detail, world};

#[derive(Clone, Copy, Debug)]
pub enum Scene {
    Churn,
    Counters,
    ExclusiveCreates,
    Log,
    CrossedRenames,
    Replacements,
}

/// Plays scenes until the trouble is over.
pub async fn play(simulation: &Rc<Simulation>) {
    use Scene::{Churn, Counters, CrossedRenames, ExclusiveCreates, Log, Replacements};
    while !simulation.is_over.get() {
        let scenes = [Churn, Counters, ExclusiveCreates, Log, CrossedRenames, Replacements];
        world().dice.pick(&scenes).play(simulation).await;
    }
}

impl Scene {
    pub async fn play(self, simulation: &Rc<Simulation>) {
        let (at, directory) = simulation.make_safely(simulation.root(), S_IFDIR).await;
        detail(format_args!("{self:?} in {directory:x?}"));
        let stage = Stage { simulation, directory, was_interrupted: Cell::new(false) };
        match self {
            Self::Churn => churn::play(&stage).await,
            Self::Counters => counters::play(&stage).await,
            Self::ExclusiveCreates => exclusive::play(&stage).await,
            Self::Log => log::play(&stage).await,
            Self::CrossedRenames => renames::play(&stage).await,
            Self::Replacements => replace::play(&stage).await,
        }
        world().count("crowd scenes", 1);
        // What a fault leaves behind is deleted at the end of the run.
        let sweeper = simulation.any_mount().await;
        if sweeper.remove_contents(directory).await.is_ok() {
            _ = sweeper.must(Call::RemoveDirectory(at)).await;
        }
    }
}

struct Stage<'a> {
    simulation: &'a Rc<Simulation>,
    directory: InodeId,
    was_interrupted: Cell<bool>,
}

impl Stage<'_> {
    /// Runs several actors at once, each on some node. An actor stops at its first interruption.
    async fn cast(&self, actor: impl AsyncFn(&Rc<Mount>) -> Outcome<()>) {
        let actors = (0..world().dice.within(2..10)).map(|_| async {
            self.note(actor(&self.simulation.any_mount().await).await);
        });
        join_all(actors).await;
        if self.was_interrupted.take() {
            self.simulation.until_calm().await;
        }
    }

    /// Does `work` through one node after another, until one is not interrupted.
    async fn persist<T>(&self, work: impl AsyncFn(&Rc<Mount>) -> Outcome<T>) -> T {
        loop {
            if let Some(output) = self.note(work(&self.simulation.any_mount().await).await) {
                return output;
            }
            self.simulation.until_calm().await;
        }
    }

    fn note<T>(&self, outcome: Outcome<T>) -> Option<T> {
        match outcome {
            Err(Failure::Refused(error)) => panic!("in {:x?}: {error}", self.directory),
            Err(Failure::Interrupted) => self.was_interrupted.set(true),
            Ok(output) => return Some(output),
        }
        None
    }

    /// How many things an actor does.
    fn lines(&self) -> std::ops::Range<u64> {
        0..world().dice.within(1..40)
    }
}

impl Mount {
    /// Keeps `inode` open while `work` runs.
    async fn with_open<T>(
        self: &Rc<Self>,
        inode: InodeId,
        work: impl Future<Output = Outcome<T>>,
    ) -> Outcome<Option<T>> {
        match self.call(Call::Open(inode)).await {
            Err(Failure::Refused(glockworks_fs::interface::Error::Stale)) => return Ok(None),
            opened => opened?,
        };
        let output = work.await;
        self.must(Call::Close(inode)).await?;
        output.map(Some)
    }
}
