//! Moving a directory's entry in the kernel's tree to where the volume has the directory.
//!
//! No notification does that. So a thread of ours renames the entry, or exchanges two, and we let
//! that succeed without changing anything on the volume. An entry that cannot be renamed is looked up
//! under its new name instead. That moves it too, but only if two locks happen to be free.

use std::cell::RefCell;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::poll_fn;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use glockworks_fs::interface::{Error, InodeId, MovedDirectory, Operations, Result};
use glockworks_fuse::abi::{EntryOut, opcode};
use glockworks_machine::linux::blocking::Lane;
use glockworks_runtime::sleep;
use nix::errno::Errno;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Paths;
use super::entries::LAST_CHECKS;
use crate::barriers::own_calls::Purpose;
use crate::callers::call::{Call, Outcome};
use crate::metadata::changes::{Name, Place};
use crate::metadata::tree::Version;

/// A directory that is a mount point cannot be renamed, so only a lucky lookup moves it.
const MOST_TRIES: u32 = 200;
const PAUSE: Duration = Duration::from_millis(2);
/// A longer chain of entries, each in the way of the one before, is taken for a ring.
const MOST_IN_THE_WAY: usize = 32;
/// Each directory costs a lock, and every node may have been fenced at once.
const CATCH_UP_PAUSE: Duration = Duration::from_millis(10);
const LISTED_AT_ONCE: usize = 1024;

/// The renames that our threads are making, by number.
#[derive(Default)]
pub struct Plans(RefCell<FxHashMap<u64, Plan>>);

#[derive(Clone)]
struct Plan {
    step: Step,
    from: Name,
    to: Name,
    /// The directory that has the new name, and gets the old one.
    exchanged: Option<(InodeId, Version)>,
}

/// One directory of a path, as the volume had it at some time after `version`.
#[derive(Clone, Copy)]
struct Step {
    directory: InodeId,
    parent: InodeId,
    version: Version,
}

fn place_of((parent, name): &Name) -> Place<'_> {
    (*parent, name)
}

impl<F: Operations> Paths<F> {
    /// Does the work, which must go on even when those who wait for it lose patience.
    pub async fn follow_moves(&self) -> Infallible {
        self.metadata.names.moves.borrow_mut().start_again();
        let mut under_way = FuturesUnordered::new();
        under_way.push(self.catch_up().boxed_local());
        loop {
            let next = poll_fn(|context| self.metadata.names.moves.borrow_mut().poll_next(context));
            tokio::select! {
                biased;
                () = self.last_call_ended.notified() => break,
                Some(()) = under_way.next() => {}
                directory = next => under_way.push(self.run_errand(directory).boxed_local()),
            }
        }
        // A node that is leaving gives each lock up as soon as it is idle. Work that went on then
        // could take one again and again, and keep the node from leaving.
        drop(under_way);
        std::future::pending().await
    }

    /// After a fencing, looks for the moves and removals that were announced while this node was out.
    async fn catch_up(&self) {
        let all = self.metadata.names.tree.borrow().all();
        for directory in all {
            // The kernel is being asked to drop all that is not in use, which is nearly all.
            if self.metadata.names.tree.borrow().has(directory) {
                sleep(CATCH_UP_PAUSE).await;
            }
            let Some(name) = self.metadata.names.tree.borrow().last_name(directory) else {
                continue;
            };
            let Ok(Step { parent, .. }) = self.read_step(directory).await else {
                continue;
            };
            self.metadata.names.tree.borrow_mut().note_life(directory);
            let is_there =
                self.metadata.names.tree.borrow().occupant((parent, &name)) == Some(directory);
            if !is_there || self.cx.filesystem.resolve(parent, &name).await != Ok(Some(directory)) {
                drop(self.metadata.follower.follow(MovedDirectory { directory, parent, name }));
            }
        }
    }

    /// If it gives up, the directory stays in doubt, and its next use tries again.
    async fn run_errand(&self, directory: InodeId) {
        let (mut failures, mut waiters) = (0, Vec::new());
        while self.metadata.names.tree.borrow().is_in_doubt(directory)
            && failures < MOST_TRIES
            && !self.cx.closing.get()
        {
            let round = self.metadata.names.moves.borrow_mut().start_round(directory);
            let Some((moved, newcomers)) = round else { break };
            waiters.extend(newcomers);
            match self.place(&moved, &[]).await {
                Ok(true) => (waiters, failures) = (Vec::new(), 0),
                Ok(false) | Err(Error::Unavailable(_)) => {
                    failures += 1;
                    sleep(PAUSE).await;
                }
                // The next session takes it up.
                Err(Error::Fenced) => return,
                Err(_) => break,
            }
        }
        self.metadata.names.moves.borrow_mut().end(directory);
    }

    /// Goes down from the root, since the kernel may lack the new parent, or have it *beneath* the
    /// directory. False if something changed meanwhile.
    async fn place(
        &self,
        moved: &MovedDirectory,
        in_the_way: &[(InodeId, Version)],
    ) -> Result<bool> {
        let (mut path, mut directory) = (Vec::<Step>::new(), moved.directory);
        let mut seen = FxHashSet::default();
        while directory != self.gateway.root.get() {
            let step = match self.read_step(directory).await {
                Err(Error::Stale) if !path.is_empty() => {
                    return Ok(false);
                }
                step => step?,
            };
            if !seen.insert(directory) {
                return Ok(false);
            }
            path.push(step);
            directory = step.parent;
        }
        for step in path.into_iter().rev() {
            let Step { directory, parent, .. } = step;
            let is_in_doubt = self.metadata.names.tree.borrow().is_in_doubt(directory);
            if !is_in_doubt && self.metadata.names.tree.borrow().is_under(directory, parent) {
                continue;
            }
            self.metadata.follower.set_course(directory, parent);
            let Some(name) = self.name_of(directory, parent, &moved.name).await? else {
                return Ok(false);
            };
            if !self.place_one(step, (parent, name), in_the_way).await? {
                return Ok(false);
            }
            self.metadata.names.tree.borrow_mut().settle(directory, parent, step.version);
        }
        Ok(true)
    }

    /// Fails for a removed directory. The kernel cannot move an entry without giving it a name, which
    /// `getcwd` would show.
    async fn read_step(&self, directory: InodeId) -> Result<Step> {
        let version = self.metadata.names.tree.borrow().version(directory);
        let attributes = match self.cx.filesystem.outline(directory) {
            Some(outline) => Ok(outline),
            None => self.cx.filesystem.attributes(directory).await.map(|it| it.value),
        };
        let is_removed =
            attributes.as_ref().map_or_else(|it| *it == Error::Stale, |it| it.links == 0);
        if is_removed {
            self.metadata.follower.note_end(directory);
            return Err(Error::Stale);
        }
        Ok(Step { directory, parent: attributes?.parent.ok_or(Error::Stale)?, version })
    }

    /// A directory knows its parent, but not its name there.
    async fn name_of(
        &self,
        child: InodeId,
        parent: InodeId,
        guess: &Bytes,
    ) -> Result<Option<Bytes>> {
        let last_name = self.metadata.names.tree.borrow().last_name(child);
        for guess in [guess.clone()].into_iter().chain(last_name) {
            if !guess.is_empty() && self.cx.filesystem.resolve(parent, &guess).await? == Some(child)
            {
                return Ok(Some(guess));
            }
        }
        let mut position = 0;
        loop {
            let listed = self.cx.filesystem.list(parent, position, LISTED_AT_ONCE).await?;
            let Some(last) = listed.last() else { return Ok(None) };
            position = last.next_position;
            if let Some(entry) = listed.into_iter().find(|it| it.inode == child && it.name != "..")
            {
                return Ok(Some(entry.name));
            }
        }
    }

    /// Returns whether the kernel now has the directory under the name `to`, or under a later one.
    async fn place_one(
        &self,
        step: Step,
        to: Name,
        in_the_way: &[(InodeId, Version)],
    ) -> Result<bool> {
        let occupant = || self.metadata.names.tree.borrow().occupant(place_of(&to));
        let has_arrived =
            async || self.find_entry(step.directory).await.is_some_and(|from| from == to);
        let from = self.find_entry(step.directory).await;
        if from.as_ref() == Some(&to) {
            return Ok(true);
        }
        if let Some(other) = occupant().filter(|_| self.is_taken(place_of(&to)))
            && self.find_entry(other).await.as_ref() == Some(&to)
        {
            let exchanged = Some((other, self.metadata.names.tree.borrow().version(other)));
            let holder = match &from {
                Some((parent, name)) => self.cx.filesystem.resolve(*parent, name).await?,
                None => None,
            };
            // It has gone back meanwhile. A round that chased it might never end.
            if holder == Some(step.directory) && from.as_ref().is_some_and(|from| from.0 == to.0) {
                return Ok(true);
            }
            if let Some(from) = from.filter(|_| holder == Some(other)) {
                self.metadata.follower.set_course(other, from.0);
                sleep(LAST_CHECKS).await;
                if self.rename_entry(Plan { step, from, to: to.clone(), exchanged }).await {
                    return Ok(true);
                }
            }
            return self.clear_the_way(other, to.0, in_the_way).await.map(|()| false);
        }
        if let Some(from) = from.clone()
            && self.rename_entry(Plan { step, from, to: to.clone(), exchanged: None }).await
        {
            return Ok(true);
        }
        let (own, parent) = (self.gateway.own_calls.clone(), self.gateway.node_of(to.0));
        let name = to.1.clone();
        let looked_up = self.gateway.machine.start_in(Lane::Move, async move |worker| {
            let _own = own.enter(worker, step.directory, Purpose::Probe);
            worker.look_up((parent, &name)).await
        });
        let _may_be_refused = looked_up.await;
        Ok(has_arrived().await)
    }

    /// Moves an entry in `parent` that has a name which is now another directory's.
    async fn clear_the_way(
        &self,
        directory: InodeId,
        parent: InodeId,
        earlier: &[(InodeId, Version)],
    ) -> Result<()> {
        let moved = MovedDirectory { directory, parent, name: Bytes::new() };
        if !self.metadata.names.tree.borrow().is_in_doubt(directory) {
            drop(self.metadata.follower.follow(moved.clone()));
        }
        let this = (directory, self.metadata.names.tree.borrow().version(directory));
        if earlier.contains(&this) || earlier.len() >= MOST_IN_THE_WAY {
            // They form a ring. Unless one can step aside, one must do without an entry for a moment.
            let ring = || earlier.iter().skip_while(|&&it| it != this);
            for &(member, _) in ring() {
                if self.step_aside(member).await? {
                    return Ok(());
                }
            }
            // Each member has an errand, and another may have opened the ring meanwhile.
            if ring().all(|it| self.metadata.names.tree.borrow().has_lain_still(it.0, it.1)) {
                self.metadata.follower.discard(directory).await;
            }
            return Ok(());
        }
        match Box::pin(self.place(&moved, &[earlier, &[this]].concat())).await {
            // It has been removed.
            Ok(_) | Err(Error::Stale) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Renames an entry to a name in the same parent through which its mover took it, if one is free.
    async fn step_aside(&self, directory: InodeId) -> Result<bool> {
        let Some(from) = self.find_entry(directory).await else { return Ok(false) };
        let version = self.metadata.names.tree.borrow().version(directory);
        let step = Step { directory, parent: from.0, version };
        let names = self.metadata.names.moves.borrow().names_since(directory, &from);
        for to in names.into_iter().filter(|to| to.0 == from.0 && !self.is_taken(place_of(to))) {
            if self.cx.filesystem.resolve(to.0, &to.1).await?.is_none() {
                self.metadata.names.moves.borrow_mut().distrust(directory);
                return Ok(self.rename_entry(Plan { step, from, to, exchanged: None }).await);
            }
        }
        Ok(false)
    }

    /// Where the kernel has the directory. `None` if it does not have it, has discarded its entry, or has
    /// moved it meanwhile.
    async fn find_entry(&self, directory: InodeId) -> Option<Name> {
        let (own, node) = (self.gateway.own_calls.clone(), self.gateway.node_of(directory));
        let version = self.metadata.names.tree.borrow().version(directory);
        let parents = self.metadata.names.tree.borrow().recent_parents(directory);
        let parents: Vec<_> = parents.into_iter().map(|it| self.gateway.node_of(it)).collect();
        let seen = self.gateway.machine.start_in(Lane::Move, async move |worker| {
            // A lookup that we have answered can still move the entry, until it lets go of its lock.
            for parent in parents {
                // The kernel caches no such name, so this only takes that lock.
                let _not_cached = worker.invalidate_name(parent, b".", 0).await;
            }
            let _own = own.enter(worker, directory, Purpose::Probe);
            Some((InodeId(worker.parent_of(node).await.ok()?), worker.shown_name(node).await.ok()))
        });
        let (parent, name) = seen.await?;
        let mut tree = self.metadata.names.tree.borrow_mut();
        if !tree.has_lain_still(directory, version) {
            return None;
        }
        tree.note_sighting(directory, parent, name.map(Bytes::from));
        tree.places_of(directory).into_iter().rfind(|(of, _)| *of == parent)
    }

    pub(super) async fn parent_in_kernel(&self, directory: InodeId) -> Option<InodeId> {
        let (own, node) = (self.gateway.own_calls.clone(), self.gateway.node_of(directory));
        let parent = self.gateway.machine.start(async move |worker| {
            let _own = own.enter(worker, directory, Purpose::Probe);
            worker.parent_of(node).await
        });
        parent.await.ok().map(InodeId)
    }

    async fn rename_entry(&self, plan: Plan) -> bool {
        let (own, number) = (self.gateway.own_calls.clone(), self.gateway.number());
        let [from, to] = [&plan.from, &plan.to]
            .map(|(parent, name)| (self.gateway.node_of(*parent), name.clone()));
        let flags = if plan.exchanged.is_some() { libc::RENAME_EXCHANGE } else { 0 };
        let directory = plan.step.directory;
        self.walks.plans.0.borrow_mut().insert(number, plan);
        let renamed = self.gateway.machine.start_in(Lane::Move, async move |worker| {
            let _own = own.enter(worker, directory, Purpose::Move(number));
            worker.rename((from.0, &from.1), (to.0, &to.1), flags).await
        });
        let _the_plan_says = renamed.await;
        // A plan that has been carried out has gone.
        self.walks.plans.0.borrow_mut().remove(&number).is_none()
    }

    /// Answers the requests of our own thread's rename. It holds the kernel's locks, so this must not wait.
    pub(crate) fn let_move(&self, call: &mut Call, number: u64) -> Outcome {
        let plan = self.walks.plans.0.borrow().get(&number).cloned().ok_or(Errno::EAGAIN)?;
        let Plan { step: Step { directory, version, .. }, from, to, exchanged } = &plan;
        let (from, to, mut tree) =
            (place_of(from), place_of(to), self.metadata.names.tree.borrow_mut());
        // It may have waited for those locks behind a call that has changed either name.
        let target = tree.occupant(to).filter(|&it| tree.is_alive(it));
        if tree.occupant(from) != Some(*directory)
            || target != exchanged.map(|(other, _)| other)
            || ![(*directory, *version)]
                .iter()
                .chain(exchanged)
                .all(|it| tree.has_lain_still(it.0, it.1))
        {
            return Err(Errno::EAGAIN.into());
        }
        if call.request.header.opcode == opcode::LOOKUP {
            let is_source = (call.inode, &call.request.take_name()?) == from;
            let entry = match if is_source { Some(*directory) } else { target } {
                Some(directory) => self.bare_entry(directory).ok_or(Errno::EAGAIN)?,
                None => EntryOut::default(),
            };
            return call.reply(&entry);
        }
        if target.is_none()
            && let Some(removed) = tree.occupant(to)
        {
            tree.note_discard(to, removed, call.caller());
        }
        for (from, to, directory) in [(from, to, Some(*directory)), (to, from, target)] {
            let Some(directory) = directory else { continue };
            tree.note_arrival(to, directory);
            self.note_departure(
                call,
                from,
                directory,
                self.metadata.names.moves.borrow().is_trusted(directory),
            );
        }
        self.walks.plans.0.borrow_mut().remove(&number);
        call.reply(&())
    }
}
