//! Moving a directory's entry in the kernel's tree to where the volume has the directory.
//!
//! No notification does that. So a thread of ours renames the entry, or exchanges two, and we let
//! that succeed without changing anything on the volume. An entry that cannot be renamed is looked up
//! under its new name instead. That moves it too, but only if two locks happen to be free.

use std::cell::RefCell;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::poll_fn;
use futures::stream::FuturesUnordered;
use glockworks_fs::interface::{Error, InodeId, MovedDirectory, Operations, Result};
use glockworks_runtime::{Instant, now, sleep, timeout};
use nix::errno::Errno;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Session;
use super::call::{Call, Outcome};
use super::entries::LAST_CHECKS;
use crate::cache::{Name, Place, Purpose, Version};
use crate::kernel::abi::{EntryOut, opcode};

/// A directory that is a mount point cannot be renamed, so only a lucky lookup moves it.
const MOST_TRIES: u32 = 200;
const PAUSE: Duration = Duration::from_millis(2);
/// How long a directory waits for another's entry to leave its name. Each may be in the other's way.
const PATIENCE: Duration = Duration::from_millis(300);
/// For an entry that has no name: one that was discarded, or a removed directory's. It is too long
/// for the volume, so no user can have put a file, or its absence, into the kernel's cache under it.
const PASSING_NAME: Bytes = Bytes::from_static(&[b'~'; 256]);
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
    is_removed: bool,
    version: Version,
}

fn place_of((parent, name): &Name) -> Place<'_> {
    (*parent, name)
}

impl<F: Operations> Session<F> {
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

    /// If it gives up, the directory stays in doubt, and its next use tries again.
    async fn run_errand(&self, directory: InodeId) {
        let (mut failures, mut waiters, mut round_began) = (0, Vec::new(), now());
        while self.cache.tree.borrow().is_in_doubt(directory)
            && failures < MOST_TRIES
            && !self.closing.get()
        {
            let round = self.cache.moves.borrow_mut().start_round(directory);
            let Some((moved, newcomers)) = round else { break };
            waiters.extend(newcomers);
            match self.place(&moved, round_began).await {
                Ok(true) => (waiters, failures, round_began) = (Vec::new(), 0, now()),
                Ok(false) | Err(Error::Unavailable(_)) => {
                    failures += 1;
                    sleep(PAUSE).await;
                }
                // The next session takes it up.
                Err(Error::Fenced) => return,
                Err(_) => break,
            }
        }
        self.cache.moves.borrow_mut().end(directory);
    }

    /// Goes down from the root, since the kernel may lack the new parent, or have it *beneath* the
    /// directory. False if something changed meanwhile.
    async fn place(&self, moved: &MovedDirectory, began: Instant) -> Result<bool> {
        let (mut path, mut directory) = (Vec::<Step>::new(), moved.directory);
        let mut seen = FxHashSet::default();
        while directory != self.cache.root.get() {
            let step = match self.read_step(directory).await {
                Err(Error::Stale) if path.last().is_some_and(|it| !it.is_removed) => {
                    return Ok(false);
                }
                step => step?,
            };
            if step.is_removed && !self.cache.moves.borrow().is_parent_needed(moved.directory) {
                return if path.is_empty() { Err(Error::Stale) } else { Ok(false) };
            }
            if !seen.insert(directory) {
                return Ok(false);
            }
            path.push(step);
            directory = step.parent;
        }
        for step in path.into_iter().rev() {
            let Step { directory, parent, .. } = step;
            let is_in_doubt = self.cache.tree.borrow().is_in_doubt(directory);
            if !is_in_doubt && self.cache.tree.borrow().is_under(directory, parent) {
                continue;
            }
            self.cache.set_course(directory, parent);
            let has_arrived = match step.is_removed {
                true => self.place_removed(step).await,
                false => match self.name_of(directory, parent, &moved.name).await? {
                    Some(name) => self.place_one(step, (parent, name), began).await?,
                    None => false,
                },
            };
            if !has_arrived {
                return Ok(false);
            }
            self.cache.tree.borrow_mut().settle(directory, parent, step.version);
        }
        Ok(true)
    }

    async fn read_step(&self, directory: InodeId) -> Result<Step> {
        let version = self.cache.tree.borrow().version(directory);
        let attributes = match self.filesystem.outline(directory) {
            Some(outline) => Ok(outline),
            None => self.filesystem.attributes(directory).await.map(|it| it.value),
        };
        let is_removed =
            attributes.as_ref().map_or_else(|it| *it == Error::Stale, |it| it.links == 0);
        if is_removed {
            self.cache.note_end(directory);
        }
        Ok(Step { directory, parent: attributes?.parent.ok_or(Error::Stale)?, is_removed, version })
    }

    /// A directory knows its parent, but not its name there.
    async fn name_of(
        &self,
        child: InodeId,
        parent: InodeId,
        guess: &Bytes,
    ) -> Result<Option<Bytes>> {
        let last_name = self.cache.tree.borrow().last_name(child);
        for guess in [guess.clone()].into_iter().chain(last_name) {
            if !guess.is_empty()
                && guess != PASSING_NAME
                && self.filesystem.resolve(parent, &guess).await? == Some(child)
            {
                return Ok(Some(guess));
            }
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

    /// Returns whether the kernel now has the directory under the name `to`.
    async fn place_one(&self, step: Step, to: Name, began: Instant) -> Result<bool> {
        let occupant = || self.cache.tree.borrow().occupant(place_of(&to));
        let has_arrived =
            async || self.find_entry(step.directory).await.is_some_and(|from| from == to);
        let from = self.find_entry(step.directory).await;
        if from.as_ref() == Some(&to) {
            return Ok(true);
        }
        let from = from.filter(|from| from.1 != PASSING_NAME);
        if let Some(other) = occupant().filter(|_| self.is_taken(place_of(&to)))
            && self.find_entry(other).await.as_ref() == Some(&to)
        {
            let exchanged = Some((other, self.cache.tree.borrow().version(other)));
            if let Some(from) = from
                && self.filesystem.resolve(from.0, &from.1).await? == Some(other)
            {
                self.cache.set_course(other, from.0);
                sleep(LAST_CHECKS).await;
                if self.rename_entry(Plan { step, from, to: to.clone(), exchanged }).await {
                    return Ok(true);
                }
            }
            if began.elapsed() > PATIENCE {
                self.cache.discard(other).await;
            }
            let name = Bytes::new();
            let has_left =
                self.cache.follow(MovedDirectory { directory: other, parent: to.0, name });
            let _left_or_not = timeout(8 * PAUSE, has_left).await;
            return Ok(false);
        }
        if let Some(from) = from.clone()
            && self.rename_entry(Plan { step, from, to: to.clone(), exchanged: None }).await
        {
            return Ok(true);
        }
        let (own, parent) = (self.cache.own_calls.clone(), self.cache.node_of(to.0));
        let name = to.1.clone();
        let looked_up = self.cache.machine.start(async move |worker| {
            let _own = own.enter(worker, step.directory, Purpose::Probe);
            worker.look_up((parent, &name)).await
        });
        let _may_be_refused = looked_up.await;
        Ok(has_arrived().await)
    }

    /// Its entry has to be given a name in order to move, and is then discarded again.
    async fn place_removed(&self, step: Step) -> bool {
        let Some(from) = self.find_entry(step.directory).await else { return false };
        if from.0 == step.parent {
            return true;
        }
        let to = (step.parent, PASSING_NAME);
        let has_moved = self.rename_entry(Plan { step, from, to, exchanged: None }).await;
        self.cache.discard(step.directory).await;
        has_moved
    }

    /// Where the kernel has the directory. The name is [`PASSING_NAME`] if the entry was discarded.
    async fn find_entry(&self, directory: InodeId) -> Option<Name> {
        let (own, node) = (self.cache.own_calls.clone(), self.cache.node_of(directory));
        let version = self.cache.tree.borrow().version(directory);
        let seen = self.cache.machine.start(async move |worker| {
            let _own = own.enter(worker, directory, Purpose::Probe);
            Some((
                InodeId(worker.parent_of(node).await.ok()?),
                worker.is_detached(node).await.ok()?,
            ))
        });
        let (parent, is_detached) = seen.await?;
        let mut tree = self.cache.tree.borrow_mut();
        if tree.has_lain_still(directory, version) {
            tree.note_sighting(directory, parent, is_detached);
        }
        let place = tree.places_of(directory).into_iter().rfind(|(of, _)| *of == parent);
        Some(place.unwrap_or((parent, PASSING_NAME)))
    }

    pub(super) async fn parent_in_kernel(&self, directory: InodeId) -> Option<InodeId> {
        let (own, node) = (self.cache.own_calls.clone(), self.cache.node_of(directory));
        let parent = self.cache.machine.start(async move |worker| {
            let _own = own.enter(worker, directory, Purpose::Probe);
            worker.parent_of(node).await
        });
        parent.await.ok().map(InodeId)
    }

    async fn rename_entry(&self, plan: Plan) -> bool {
        let (own, number) = (self.cache.own_calls.clone(), self.cache.number());
        let [from, to] = [&plan.from, &plan.to]
            .map(|(parent, name)| (self.cache.node_of(*parent), name.clone()));
        let flags = if plan.exchanged.is_some() { libc::RENAME_EXCHANGE } else { 0 };
        let directory = plan.step.directory;
        self.plans.0.borrow_mut().insert(number, plan);
        let renamed = self.cache.machine.start(async move |worker| {
            let _own = own.enter(worker, directory, Purpose::Move(number));
            worker.rename((from.0, &from.1), (to.0, &to.1), flags).await
        });
        let _the_plan_says = renamed.await;
        // A plan that has been carried out has gone.
        self.plans.0.borrow_mut().remove(&number).is_none()
    }

    /// Answers the requests of our own thread's rename. It holds the kernel's locks, so this must not wait.
    pub(super) fn let_move(&self, call: &mut Call, number: u64) -> Outcome {
        let plan = self.plans.0.borrow().get(&number).cloned().ok_or(Errno::EAGAIN)?;
        let Plan { step: Step { directory, version, .. }, from, to, exchanged } = &plan;
        let (from, to, mut tree) = (place_of(from), place_of(to), self.cache.tree.borrow_mut());
        // It may have waited for those locks behind a call that has changed either name.
        let is_source_right = match tree.occupant(from) {
            None => *from.1 == PASSING_NAME,
            Some(occupant) => occupant == *directory,
        };
        let target = tree.occupant(to).filter(|&it| tree.is_alive(it));
        if !is_source_right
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
            self.departures.note(
                call,
                from,
                directory,
                self.cache.moves.borrow().is_trusted(directory),
            );
        }
        self.plans.0.borrow_mut().remove(&number);
        call.reply(&())
    }
}
