//! Making a call on a path start over, and seeing to it that its second pass succeeds.
//!
//! Such a call is several requests, and what its lookups found may have changed by the next.
//! `ESTALE` makes the kernel start over, but only once. So for the second pass we hold open the
//! files that the thread looks up, as a local file system's reference count would, and other nodes
//! are kept from the names that it lost a race for.
//!
//! A pass can end without a word to us, so nothing that is right or wrong depends on knowing which
//! pass a request belongs to. A mistake only keeps something for a moment in vain.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use glockworks_fs::access::{Credentials, Rights};
use glockworks_fs::interface::{Error, InodeId, Kept, Operations};
use glockworks_runtime::{Instant, next_turn, now, sleep, spawn};
use nix::errno::Errno;
use rustc_hash::FxHashMap;

use super::Session;
use super::call::{Call, Outcome};
use crate::cache::{Caller, Name, Place, SystemCall, Watch, Withheld};
use crate::kernel::abi::opcode;

const RETRY_WINDOW: Duration = Duration::from_secs(3);
/// Enough for the paths of one call. A thread that has moved on soon stops paying.
const MOST_PINS: u32 = 8;
const MOST_STEPS: u32 = 64;
/// A thread that has run, and has sent nothing for this long, has left its call.
const NEXT_STEP: Duration = Duration::from_millis(3);

/// The threads that were told `ESTALE` lately.
#[derive(Default)]
pub struct Retries(FxHashMap<u32, Retry>);

#[derive(Default)]
struct Retry {
    stale: Option<InodeId>,
    last_seen: Instant,
    pins_left: u32,
    pinned: Vec<InodeId>,
    pass: Option<Rc<SecondPass>>,
}

/// The race that a call has lost.
pub enum Race {
    /// For an inode, which has been freed.
    Inode(InodeId),
    /// To remove or rename what these names stand for, or to move that in the kernel's tree.
    Change(Vec<Name>),
    /// To make this name.
    Creation(Name),
}

#[derive(Default)]
pub struct SecondPass {
    names: RefCell<Vec<Name>>,
    is_creating: bool,
    /// Its first name is missing, so it is about to end.
    has_found_nothing: Cell<bool>,
    /// It is a rename, and we know only one of its names for certain.
    lacks_a_name: Cell<bool>,
    /// Until the walk reaches one of these directories, when it holds no lock of the kernel's yet.
    first_stop: RefCell<Vec<Withheld>>,
    kept_tree: RefCell<Kept>,
    kept_names: RefCell<Option<Kept>>,
    steps_taken: Cell<u32>,
    steps_ended: Cell<u32>,
}

fn has(names: &[Name], place: Place) -> bool {
    names.iter().any(|(parent, name)| (*parent, name) == place)
}

impl SecondPass {
    fn keeps_anything(&self) -> bool {
        !self.kept_tree.borrow().has_ended() || self.keeps_names()
    }

    fn keeps_names(&self) -> bool {
        self.kept_names.borrow().as_ref().is_some_and(|kept| !kept.has_ended())
    }

    fn let_go(&self) {
        self.kept_tree.take();
        self.kept_names.take();
    }

    /// Only ever a guide to what is worth doing. It proves nothing about earlier answers.
    pub fn keeps(&self, place: Place) -> bool {
        self.keeps_names() && has(&self.names.borrow(), place)
    }

    /// True just once.
    pub fn is_at_first_stop(&self) -> bool {
        !self.first_stop.take().is_empty()
    }

    pub fn note_guess(&self) {
        self.lacks_a_name.set(true);
    }

    pub fn note_system_call(&self, call: SystemCall) {
        self.lacks_a_name.set(call == SystemCall::Rename && self.names.borrow().len() == 1);
        if call == SystemCall::Stat {
            self.names.take();
        }
    }

    pub fn keep_tree(&self, kept: Kept) {
        self.kept_tree.replace(kept);
    }
}

impl Retries {
    pub fn expects(&self, thread: u32) -> bool {
        self.0.get(&thread).is_some_and(|retry| retry.pins_left > 0)
    }

    pub fn pass_of(&self, thread: u32) -> Option<Rc<SecondPass>> {
        self.0.get(&thread)?.pass.clone()
    }

    /// Returns the inodes to close.
    pub fn sweep(&mut self) -> Vec<InodeId> {
        let is_over = |retry: &Retry| {
            let is_busy = retry.pass.as_ref().is_some_and(|it| it.steps_ended < it.steps_taken);
            retry.last_seen.elapsed() > RETRY_WINDOW && !is_busy
        };
        self.0.extract_if(|_, retry| is_over(retry)).flat_map(|(_, retry)| retry.pinned).collect()
    }

    pub fn into_pinned(self) -> impl Iterator<Item = InodeId> {
        self.0.into_values().flat_map(|retry| retry.pinned)
    }
}

impl<F: Operations> Session<F> {
    pub(super) fn explain_stale(&self, call: &Call) -> Errno {
        // A directory is empty when it goes, so this was true at that moment.
        if matches!(call.request.header.opcode, opcode::LOOKUP | opcode::READDIR) {
            return Errno::ENOENT;
        }
        let earlier = self.retries.borrow().0.get(&call.thread()).and_then(|retry| retry.stale);
        // No path leads to the same dead inode twice, so the caller is inside it. A link is the
        // exception: there, the request's inode is the directory, which may be alive.
        if earlier == Some(call.inode) && call.request.header.opcode != opcode::LINK {
            return Errno::ENOENT;
        }
        self.start_over(call.thread(), Race::Inode(call.inode))
    }

    pub(super) fn start_over(&self, thread: u32, race: Race) -> Errno {
        self.deadlines.will_start_over(thread);
        self.end_attempts(thread);
        self.trails.borrow_mut().start_afresh(thread, self.cache.number());
        let (stale, names, is_creating) = match race {
            Race::Inode(inode) => (Some(inode), Vec::new(), false),
            Race::Change(names) => (None, names, false),
            Race::Creation(name) => (None, vec![name], true),
        };
        let parents = names.iter().map(|(parent, _)| self.cache.withhold_attributes(*parent));
        let first_stop = RefCell::new(parents.collect());
        let pass =
            SecondPass { names: names.into(), is_creating, first_stop, ..Default::default() };
        let pass = Some(Rc::new(pass));
        let retry =
            Retry { stale, last_seen: now(), pins_left: MOST_PINS, pinned: Vec::new(), pass };
        let earlier = self.retries.borrow_mut().0.insert(thread, retry);
        for inode in earlier.into_iter().flat_map(|retry| retry.pinned) {
            self.filesystem.close(inode);
        }
        Errno::ESTALE
    }

    /// Call for every request. One that is not part of a walk is the last of its pass.
    pub(super) fn begin_step(&self, call: &mut Call) {
        let mut retries = self.retries.borrow_mut();
        let Some(retry) = retries.0.get_mut(&call.thread()) else { return };
        let Some(pass) = retry.pass.clone() else { return };
        pass.steps_taken.update(|steps| steps + 1);
        retry.last_seen = now();
        let is_a_lookup = call.request.header.opcode == opcode::LOOKUP;
        // Once its names are kept, a call asks only about them. Another call might wait for
        // those who are waiting for these.
        let is_about_its_names = match call.request.clone().take_name() {
            Ok(name) if is_a_lookup => pass.lacks_a_name.get() || pass.keeps((call.inode, &name)),
            _ => self.trails.borrow().has_searched_or_found(call.thread(), call.inode),
        };
        if !is_about_its_names {
            pass.kept_names.take();
        }
        let has_ended = pass.has_found_nothing.get() && !is_a_lookup;
        if has_ended || !call.is_part_of_a_walk() || pass.steps_taken.get() >= MOST_STEPS {
            retry.pass = None;
        }
        call.second_pass = Some(pass);
    }

    /// Call after a lookup, and look again if this returns true. The names are kept only from now
    /// on, since the thread has the kernel's locks by now, and so will wait for no other call.
    pub(super) async fn keep_names(
        &self,
        call: &Call,
        place: Place<'_>,
        exists: bool,
    ) -> Outcome<bool> {
        let Some(pass) = call.second_pass.as_ref() else { return Ok(false) };
        let first = self.trails.borrow().first_of_pair(call.thread(), place);
        let mut names = pass.names.borrow().clone();
        // A directory that was found just before may only be the end of the walk to the other name.
        let found_before = self.trails.borrow().child_before(call.thread(), place);
        let follows_a_file = found_before.is_some_and(|it| !self.cache.tree.borrow().has(it));
        let is_known = |first: &Name| names.contains(first) || follows_a_file && has(&names, place);
        if let Some(first) = first.filter(|first| pass.lacks_a_name.get() && is_known(first)) {
            pass.lacks_a_name.set(false);
            if pass.keeps(place) && names.contains(&first) {
                return Ok(false);
            }
            names = vec![first, (place.0, place.1.clone())];
            pass.names.replace(names.clone());
        } else {
            // The other way round, the call is about to fail, or to open a file that is held for it.
            let may_lose_again = exists != pass.is_creating;
            if has(&names[..names.len().min(1)], place) {
                pass.has_found_nothing.set(!exists && !pass.is_creating);
            }
            if !may_lose_again || !has(&names, place) || pass.keeps(place) {
                return Ok(false);
            }
            // To wait for the other directory later would take locks out of order. The walk to
            // it has probably just ended.
            if pass.lacks_a_name.get() {
                let other = self.trails.borrow().last_found(call.thread());
                let other = other.filter(|&it| self.cache.tree.borrow().has(it));
                names.extend(other.map(|parent| (parent, place.1.clone())));
            }
        }
        let places: Vec<_> = names.iter().map(|(parent, name)| (*parent, &**name)).collect();
        let kept = match self.filesystem.keep_names(&places).await {
            // One of the directories has been removed, which the call will find by itself.
            Err(Error::Stale | Error::NotFound) => return Ok(false),
            kept => kept?,
        };
        pass.kept_names.replace(Some(kept));
        Ok(true)
    }

    /// Call when a request has been answered. Stops the keeping unless the thread sends another.
    pub(super) fn end_step(&self, call: &mut Call) {
        let Some(pass) = call.second_pass.take() else { return };
        pass.steps_ended.update(|steps| steps + 1);
        let current = self.retries.borrow().pass_of(call.thread());
        if !(pass.keeps_anything() && current.is_some_and(|current| Rc::ptr_eq(&current, &pass))) {
            return pass.let_go();
        }
        // Until the names are kept, it may be queueing for the kernel's locks.
        let may_block = !pass.keeps_names();
        let mut watch = Watch::new(Caller { may_block, ..call.caller() }, now());
        let (steps, pass) = (pass.steps_taken.get(), Rc::downgrade(&pass));
        // The kernel checks permissions last, so a rename that has got so far will not end unheard.
        let is_checked = !may_block && call.request.header.opcode == opcode::GETATTR;
        let thread = call.thread();
        let has_left = call.machine.start(async move |worker| {
            watch.wait(worker, Watch::is_straggler).await;
            !(is_checked && SystemCall::of(worker, thread).await == SystemCall::Rename)
        });
        spawn(async move {
            if has_left.await {
                sleep(NEXT_STEP).await;
                // Its next request may be waiting to be read.
                next_turn().await;
                if let Some(pass) = pass.upgrade().filter(|pass| pass.steps_taken.get() == steps) {
                    pass.let_go();
                }
            }
        });
    }

    /// Returns false if the inode has already gone.
    pub(super) async fn pin(&self, thread: u32, inode: InodeId) -> Outcome<bool> {
        match self.filesystem.open(Credentials::ROOT, inode, Rights::NONE).await {
            Err(Error::Stale) => return Ok(false),
            opened => opened?,
        };
        let mut retries = self.retries.borrow_mut();
        let retry = retries.0.entry(thread).or_default();
        retry.last_seen = now();
        retry.pins_left = retry.pins_left.saturating_sub(1);
        retry.pinned.push(inode);
        Ok(true)
    }
}
