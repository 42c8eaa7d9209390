//! Making a call on a path start over, and seeing to it that its second pass succeeds.
//!
//! Such a call is several requests, and what its lookups found may have changed by the next.
//! `ESTALE` makes the kernel start over, but only once. So whatever the second pass finds must stay
//! as it is. We hold open the files that it looks up, as a local file system's reference count
//! would, and if it is going to change a name, other nodes are kept from changing any name in the
//! directories that it looks into.
//!
//! A pass can end without a word to us, so no call's effect depends on knowing which pass a request
//! belongs to. A mistake only keeps something for a moment in vain.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use glockworks_fs::access::{Credentials, Rights};
use glockworks_fs::interface::{Deadline, Error, InodeId, Kept, Operations};
use glockworks_fuse::abi::opcode;
use glockworks_runtime::{Instant, next_turn, now, sleep, spawn, timeout};
use nix::errno::Errno;
use rustc_hash::FxHashMap;

use super::Paths;
use crate::callers::call::{Call, Outcome};
use crate::callers::watches::{Caller, SystemCall, Watch};
use crate::metadata::changes::{Name, Place};
use crate::metadata::lapses::Withheld;

const RETRY_WINDOW: Duration = Duration::from_secs(3);
/// After a silence this long, we begin to look whether a thread has left its call.
const LONG_SILENCE: Duration = Duration::from_millis(500);
/// Enough for the paths of one call. A thread that has moved on soon stops paying.
const MOST_PINS: u32 = 8;
const MOST_STEPS: u32 = 192;
/// A thread that has run, and has sent nothing for this long, has left its call.
const NEXT_STEP: Duration = Duration::from_millis(10);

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
    /// The last of them is the one at which it was stopped.
    Change(Vec<Name>),
    /// To make this name.
    Creation(Name),
}

/// Which of a pass's answers must stay true.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Reliance {
    #[default]
    None,
    OnNames,
    OnAbsence,
}

/// How far a pass seems to have got.
#[derive(Clone, Copy, Default)]
enum Stage {
    #[default]
    Walking,
    /// It has come to the name that stopped it before, or to one that is missing.
    Found(Option<InodeId>),
    /// The kernel has checked permissions since, which it does after a rename's lookups.
    Checked,
}

#[derive(Default)]
pub struct SecondPass {
    names: Vec<Name>,
    reliance: Cell<Reliance>,
    stage: Cell<Stage>,
    /// So that the walk must stop at these directories, and so that no more of their names are cached.
    _withheld: Vec<Withheld>,
    has_stopped: Cell<bool>,
    has_outwaited_old_names: Cell<bool>,
    kept: RefCell<Kept>,
    /// The directories that `kept` covers.
    frozen: RefCell<Vec<InodeId>>,
    steps_taken: Cell<u32>,
    steps_ended: Cell<u32>,
    /// Its names have once been let go, since its thread seemed to have left the call.
    seems_over: Cell<bool>,
    /// Since its latest step, the thread has been seen to be neither starved nor queued in the kernel.
    has_left: Cell<bool>,
    watch: Cell<Option<Watch>>,
}

fn has(names: &[Name], place: Place) -> bool {
    names.iter().any(|(parent, name)| (*parent, name) == place)
}

impl Call {
    pub fn second_pass(&self) -> Option<Rc<SecondPass>> {
        self.pass.clone()?.downcast().ok()
    }

    /// Whether this seems to be from the second pass of a call that removes or renames.
    pub fn has_names_frozen(&self) -> bool {
        self.second_pass().is_some_and(|pass| pass.relies_on_names())
    }

    /// The same, unless that pass has probably ended with the kernel's own verdict, and this is a later call.
    pub fn cannot_start_over(&self) -> bool {
        self.second_pass().is_some_and(|pass| pass.relies_on_names() && !pass.seems_over.get())
    }
}

impl SecondPass {
    /// Whether it is that of a call which removes or renames, and so has its names frozen.
    pub fn relies_on_names(&self) -> bool {
        self.reliance.get() == Reliance::OnNames
    }

    pub fn directories(&self) -> impl Iterator<Item = InodeId> {
        self.names.iter().map(|(parent, _)| *parent)
    }

    pub fn has_frozen(&self, directory: InodeId) -> bool {
        self.frozen.borrow().contains(&directory) && !self.kept.borrow().has_ended()
    }

    /// True just once, for a request that comes before the thread has taken any lock of the kernel's.
    pub fn is_at_first_stop(&self) -> bool {
        !self.names.is_empty() && !self.has_stopped.replace(true)
    }

    pub fn note_system_call(&self, call: SystemCall) {
        match call {
            SystemCall::Stat | SystemCall::Make => self.reliance.set(Reliance::None),
            SystemCall::Open => self.reliance.set(Reliance::OnAbsence),
            SystemCall::Rename
            | SystemCall::Remove
            | SystemCall::OpenByHandle
            | SystemCall::Sync
            | SystemCall::Chown
            | SystemCall::Other
            | SystemCall::Unknown => {}
        }
    }

    /// Call for each answer to a lookup.
    pub fn note_answer(&self, place: Place, child: Option<InodeId>) {
        if self.relies_on_names() && (child.is_none() || self.was_stopped_at(place)) {
            self.stage.set(Stage::Found(child));
        }
    }

    pub fn keep_tree(&self, kept: Kept) {
        if self.kept.borrow().has_ended() {
            self.frozen.take();
            self.kept.replace(kept);
        }
    }

    fn was_stopped_at(&self, place: Place) -> bool {
        has(&self.names[self.names.len().saturating_sub(1)..], place)
    }

    /// Returns false if the request must belong to a later call.
    fn advance(&self, call: &Call) -> bool {
        match (self.stage.get(), call.request.header.opcode) {
            // It is walking on through that name.
            (Stage::Found(child), _) if child == Some(call.inode) => self.stage.set(Stage::Walking),
            (Stage::Found(_), opcode::GETATTR) => self.stage.set(Stage::Checked),
            (Stage::Checked, opcode::LOOKUP) => return false,
            _ => {}
        }
        self.steps_taken.get() < MOST_STEPS
    }
}

impl Retries {
    pub fn expects(&self, thread: u32) -> bool {
        self.0.get(&thread).is_some_and(|retry| retry.pins_left > 0)
    }

    fn pass_of(&self, thread: u32) -> Option<Rc<SecondPass>> {
        self.0.get(&thread)?.pass.clone()
    }

    /// Returns the inodes to close.
    fn sweep(&mut self, has_old_calls: bool) -> Vec<InodeId> {
        let is_over = |Retry { last_seen, pass, .. }: &Retry| {
            let goes_on = |pass: &SecondPass| {
                pass.steps_ended < pass.steps_taken
                    || !pass.has_left.get()
                        && (has_old_calls || last_seen.elapsed() < Deadline::LIMIT)
            };
            last_seen.elapsed() > RETRY_WINDOW && !pass.as_deref().is_some_and(goes_on)
        };
        self.0.extract_if(|_, retry| is_over(retry)).flat_map(|(_, retry)| retry.pinned).collect()
    }

    /// For a new incarnation. What the last one kept has gone with it, and must be frozen again.
    pub fn after_fencing(mut self) -> Self {
        for Retry { last_seen, pinned, pass, .. } in self.0.values_mut() {
            (*last_seen, *pinned) = (now(), Vec::new());
            if let Some(pass) = pass {
                pass.kept.take();
                pass.steps_ended.set(pass.steps_taken.get());
            }
        }
        self
    }

    pub fn into_pinned(self) -> impl Iterator<Item = InodeId> {
        self.0.into_values().flat_map(|retry| retry.pinned)
    }
}

impl<F: Operations> Paths<F> {
    /// A pass that was forgotten would be taken for a first, and told to start over once more.
    pub(super) fn sweep_retries(&self) {
        let mut retries = self.walks.retries.borrow_mut();
        retries
            .sweep(self.gateway.may_have_old_calls.get())
            .into_iter()
            .for_each(|inode| self.cx.filesystem.close(inode));
        let silent = retries.0.iter().filter(|(_, it)| it.last_seen.elapsed() > LONG_SILENCE);
        for (&thread, pass) in silent.filter_map(|(thread, it)| Some((thread, it.pass.as_ref()?))) {
            let caller = Caller { thread, inode: self.gateway.root.get(), may_block: false };
            let mut watch = pass.watch.get().unwrap_or(Watch::new(caller, now()));
            pass.has_left.set(watch.has_moved_on(&*self.gateway.machine));
            pass.watch.set(Some(watch));
        }
    }

    pub(crate) fn explain_stale(&self, call: &Call) -> Errno {
        match call.request.header.opcode {
            // A directory is empty when it goes, so this was true at that moment.
            opcode::LOOKUP | opcode::READDIR => Errno::ENOENT,
            // It could not tell which of its inodes has gone, and the request's may be alive.
            opcode::LINK => self.start_over(call.thread(), Race::Inode(call.inode)),
            _ => self.explain_freed(call, call.inode),
        }
    }

    pub(super) fn explain_freed(&self, call: &Call, inode: InodeId) -> Errno {
        // An open inode is freed only while its node is fenced, and its handles then give this.
        if self.files.handles.borrow().is_open(inode)
            || self.metadata.protections.borrow().is_an_open_directory(inode)
                && call.is_about_the_inode_itself()
        {
            return Errno::EIO;
        }
        let earlier =
            self.walks.retries.borrow().0.get(&call.thread()).and_then(|retry| retry.stale);
        // No path leads to the same dead inode twice, so the caller is inside it.
        if earlier == Some(inode) {
            return Errno::ENOENT;
        }
        let errno = self.start_over(call.thread(), Race::Inode(inode));
        let reliance = match call.request.header.opcode {
            opcode::RENAME | opcode::RENAME2 | opcode::RMDIR => Reliance::OnNames,
            // It may have `O_CREAT`, which the request does not show.
            opcode::OPEN => Reliance::OnAbsence,
            _ => Reliance::None,
        };
        self.walks
            .retries
            .borrow()
            .pass_of(call.thread())
            .inspect(|pass| pass.reliance.set(reliance));
        errno
    }

    pub(crate) fn start_over(&self, thread: u32, race: Race) -> Errno {
        self.cx.deadlines.will_start_over(thread);
        self.end_attempts(thread);
        self.walks.trails.borrow_mut().start_afresh(thread);
        let (stale, names, reliance) = match race {
            Race::Inode(inode) => (Some(inode), Vec::new(), Reliance::None),
            Race::Change(names) => (None, names, Reliance::OnNames),
            Race::Creation(name) => (None, vec![name], Reliance::OnAbsence),
        };
        let _withheld =
            names.iter().map(|it| self.metadata.names.withhold_attributes(it.0)).collect();
        let pass = SecondPass { names, reliance: reliance.into(), _withheld, ..Default::default() };
        let pass = Some(Rc::new(pass));
        let retry =
            Retry { stale, last_seen: now(), pins_left: MOST_PINS, pinned: Vec::new(), pass };
        let earlier = self.walks.retries.borrow_mut().0.insert(thread, retry);
        for inode in earlier.into_iter().flat_map(|retry| retry.pinned) {
            self.cx.filesystem.close(inode);
        }
        Errno::ESTALE
    }

    /// Call for every request. One that is not part of a walk is the last of its pass.
    pub(super) fn begin_step(&self, call: &mut Call) {
        let mut retries = self.walks.retries.borrow_mut();
        let Some(retry) = retries.0.get_mut(&call.thread()) else { return };
        let Some(pass) = retry.pass.take().filter(|pass| pass.advance(call)) else { return };
        pass.steps_taken.update(|steps| steps + 1);

        pass.has_left.take();
        pass.watch.take();
        retry.last_seen = now();
        retry.pass = call.is_part_of_a_walk().then(|| Rc::clone(&pass));
        call.pass = Some(pass);
    }

    /// Call before a directory's attributes are read. We never know for certain that a request is
    /// from a second pass, which takes no name from the kernel's cache. So that cache is emptied of
    /// the names in question, and then none of them can cast doubt on the pass's lookups.
    pub(crate) async fn outwait_cached_names(&self, pass: &SecondPass) {
        if pass.relies_on_names() && !pass.has_outwaited_old_names.replace(true) {
            let directories: Vec<_> = pass.directories().collect();
            directories.iter().for_each(|&it| drop(self.files.upper.recall_metadata(it)));
            let out_of_use = self.metadata.names.outwait_overtaken(&directories);
            let _out_of_use_or_too_long = timeout(RETRY_WINDOW, out_of_use).await;
        }
    }

    /// Call after a lookup has found `child`, and look again if this returns true.
    pub(super) async fn keep_answer(
        &self,
        call: &Call,
        pass: &SecondPass,
        place: Place<'_>,
        child: Option<InodeId>,
    ) -> Outcome<bool> {
        let is_on_the_way = |child| {
            let tree = self.metadata.names.tree.borrow();
            pass.directories().any(|parent| tree.encloses(child, parent))
                && !has(&pass.names, place)
        };
        let matters = match pass.reliance.get() {
            Reliance::None => false,
            Reliance::OnNames => child.is_some_and(|child| !is_on_the_way(child)),
            // The call may have been stopped at an inode, or at a directory on its way.
            Reliance::OnAbsence => {
                child.is_none() && (pass.was_stopped_at(place) || pass.frozen.borrow().is_empty())
            }
        };
        // Nobody is held up in a directory that the path only leads through.
        if !matters
            || pass.has_frozen(place.0)
            || call.stack().await.is_some_and(|stack| stack.is_walking)
        {
            return Ok(false);
        }
        self.freeze(pass, place.0).await.map(|()| true)
    }

    /// Call at a pass's first stop. If a directory left one of its names any later, the lookup of
    /// that name would make the kernel discard the directory's entry.
    pub(super) async fn freeze_names_of_directories(&self, pass: &SecondPass) -> Outcome {
        for (parent, name) in pass.names.iter().filter(|_| pass.relies_on_names()) {
            let has_borne_one =
                !self.metadata.names.tree.borrow().bearers_of((*parent, name)).is_empty();
            if has_borne_one && !pass.has_frozen(*parent) {
                self.freeze(pass, *parent).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn freeze(&self, pass: &SecondPass, directory: InodeId) -> Outcome {
        if pass.kept.borrow().has_ended() {
            pass.keep_tree(self.cx.filesystem.keep_tree().await?);
        }
        let kept = pass.kept.borrow().clone();
        self.cx.filesystem.keep_names(&kept, directory).await?;
        pass.frozen.borrow_mut().push(directory);
        Ok(())
    }

    /// Call when a request has been answered. Stops the keeping unless the thread sends another.
    pub(crate) fn end_step(&self, call: &mut Call) {
        let Some(pass) = call.pass.take().and_then(|it| it.downcast::<SecondPass>().ok()) else {
            return;
        };
        pass.steps_ended.update(|steps| steps + 1);
        let mut retries = self.walks.retries.borrow_mut();
        let is_current = |it: &&mut Retry| it.pass.as_ref().is_some_and(|it| Rc::ptr_eq(it, &pass));
        let Some(retry) = retries.0.get_mut(&call.thread()).filter(is_current) else { return };
        retry.last_seen = now();
        if pass.kept.borrow().has_ended() {
            return;
        }
        let (caller, machine) = (call.caller(), Rc::clone(&self.gateway.machine));
        let [mut reply, mut blocked] = [false, true]
            .map(|may_block| self.gateway.callers.replies.track(Caller { may_block, ..caller }));
        let has_left = async move {
            let look = SystemCall::of(&*machine, caller.thread);
            reply.taken_in().await;
            // A rename may be queueing for the kernel's locks. No other sleep is worth waiting for,
            // since a program can choose to sleep in any call for as long as it likes.
            if !reply.is_followed() && !look.await.is_ok_and(|it| it != SystemCall::Rename) {
                blocked.taken_in().await;
            }
        };
        let (steps, pass) = (pass.steps_taken.get(), Rc::downgrade(&pass));
        spawn(async move {
            has_left.await;
            sleep(NEXT_STEP).await;
            // Its next request may be waiting to be read.
            next_turn().await;
            if let Some(pass) = pass.upgrade().filter(|pass| pass.steps_taken.get() == steps) {
                pass.kept.take();
                pass.seems_over.set(true);
            }
        });
    }

    /// Returns false if the inode has already gone.
    pub(super) async fn pin(&self, thread: u32, inode: InodeId) -> Outcome<bool> {
        match self.cx.filesystem.open(Credentials::ROOT, inode, Rights::NONE).await {
            Err(Error::Stale) => return Ok(false),
            opened => opened?,
        };
        let mut retries = self.walks.retries.borrow_mut();
        let retry = retries.0.entry(thread).or_default();
        retry.last_seen = now();
        retry.pins_left = retry.pins_left.saturating_sub(1);
        retry.pinned.push(inode);
        Ok(true)
    }
}
