//! The two names of a rename, which must both have been true at one moment.
//!
//! The kernel compares what it finds under the two names before it asks us to rename anything. If
//! they are the same inode it returns success, and it gives several errors by itself too. Another
//! node's rename between the two could thus let both nodes win. Two rules prevent that.
//!
//! Before a lookup is answered, we ask whether its thread may be in a rename whose other name no
//! longer stands. Nearly always one of these rules that out, and they are tried in this order: no
//! name is in question, the thread is in another system call, or the names still stand. Otherwise
//! the rename starts over.
//!
//! A name can leave and come back between two looks. So where the kernel is about to give its own
//! verdict on the two, they count as standing only if both are seen while no other node can change them.
//!
//! And the kernel may not cache a name for an inode while any rename may be relying on another name
//! for it. So a rename that finds one inode twice has sent a lookup for the later of the two names.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use glockworks_fs::access::{Credentials, Protection};
use glockworks_fs::interface::{Attributes, Deadline, Error, InodeId, MovedDirectory, Operations};
use glockworks_fuse::abi::opcode;
use glockworks_runtime::{Instant, now};
use nix::errno::Errno;
use rustc_hash::FxHashMap;

use super::Names;
use super::retries::Race;
use crate::callers::call::{Call, Outcome};
use crate::callers::watches::SystemCall;
use crate::metadata::changes::{Name, Place};
use crate::metadata::lapses::Withheld;

/// Longer than any call lasts, unless it has outwaited the disk.
const TRAIL_LIFE: Duration = Duration::from_secs(60);
/// A thread that has sent nothing for this long is not going to come for its [`Refusal`].
const REFUSAL_LIFE: Duration = Duration::from_secs(5);

/// A freeze can run out while it is still waiting for a node that is slow.
const MOST_PROOFS: u32 = 4;

/// What each thread's latest walk has found.
#[derive(Default)]
pub struct Trails {
    by_thread: FxHashMap<u32, Trail>,
    /// The inode that each thread's latest lookup found, with that thread.
    latest: BTreeSet<(InodeId, u32)>,
}

#[derive(Default)]
pub struct Trail {
    /// The last two names, latest first. One name can take two lookups, if the kernel had it cached.
    answers: [Option<Answer>; 2],
    /// It comes with the directory's attributes withheld, so that the kernel must ask for them.
    refusal: Option<(Refusal, Withheld)>,
    last_seen: Instant,
}

enum Refusal {
    /// The kernel takes an error from the first of two lookups of a name only as a sign that the
    /// name has changed. So this one is refused until another request shows that the call has
    /// started over.
    Given(Name),
    /// The lookup of the last of these names was answered. The call is to start over when the kernel
    /// checks the directory's permissions, which it does before it judges types and owners.
    Due(Vec<Name>),
}

struct Answer {
    name: Name,
    child: Option<InodeId>,
    /// The directory's count of recalls, if its lock was here. It stands while that stays the same.
    recalls: Option<u64>,
    /// Only lookups have come since, as between those of a rename.
    is_fresh: bool,
}

/// How a rename's two names stand, beside what the kernel takes them for.
enum Pair {
    Together,
    SourceChanged,
    TargetChanged,
}

/// Whether the kernel may fail a rename onto another inode without asking us. Unknown flags may be any.
fn is_refused_unasked(flags: Option<u32>, kinds_differ: bool) -> bool {
    flags.is_none_or(|flags| {
        flags & libc::RENAME_NOREPLACE != 0 || kinds_differ && flags & libc::RENAME_EXCHANGE == 0
    })
}

fn is_at((parent, name): &Name, place: Place) -> bool {
    (*parent, name) == place
}

impl Trail {
    fn before(&self, place: Place) -> Option<&Answer> {
        let earlier = self.answers.iter().flatten().find(|answer| !is_at(&answer.name, place))?;
        // No rename moves a directory into itself.
        Some(earlier).filter(|it| it.is_fresh && it.child.is_some_and(|child| child != place.0))
    }

    /// Whether the kernel may check the permissions of `directory` for a change of these names.
    fn concerns(&self, directory: InodeId) -> bool {
        self.answers
            .iter()
            .flatten()
            .any(|it| it.name.0 == directory || it.child == Some(directory))
    }

    fn last_found(&self) -> Option<InodeId> {
        self.answers[0].as_ref()?.child
    }

    pub fn child_at(&self, place: Place) -> Option<Option<InodeId>> {
        self.answers.iter().flatten().find(|it| is_at(&it.name, place)).map(|it| it.child)
    }
}

impl Trails {
    /// Call for every request. Returns the trail if this request is the one that it led to.
    pub fn advance(&mut self, call: &Call) -> Option<Trail> {
        if !call.is_part_of_a_walk() {
            return self.take(call.thread());
        }
        if call.request.header.opcode == opcode::GETATTR {
            let trail = self.by_thread.get_mut(&call.thread())?;
            trail.answers.iter_mut().flatten().for_each(|answer| answer.is_fresh = false);
            trail.refusal.take_if(|(refusal, _)| matches!(refusal, Refusal::Given(_)));
        }
        None
    }

    /// For a new incarnation. No lock has covered the names that the last one gave.
    pub fn after_fencing(mut self) -> Self {
        let answers = self.by_thread.values_mut().flat_map(|trail| &mut trail.answers);
        answers.flatten().for_each(|answer| answer.recalls = None);
        self
    }

    pub fn start_afresh(&mut self, thread: u32) {
        self.take(thread);
    }

    pub fn note(
        &mut self,
        thread: u32,
        place: Place,
        child: Option<InodeId>,
        recalls: Option<u64>,
    ) {
        let trail = self.by_thread.entry(thread).or_default();
        trail.last_found().map(|old| self.latest.remove(&(old, thread)));
        self.latest.extend(child.map(|child| (child, thread)));
        let Trail { answers, last_seen, .. } = trail;
        if !answers[0].as_ref().is_some_and(|latest| is_at(&latest.name, place)) {
            answers.swap(0, 1);
        }
        answers[0] =
            Some(Answer { name: (place.0, place.1.clone()), child, recalls, is_fresh: true });
        *last_seen = now();
    }

    /// The name before `place`, if the two may be those of a rename.
    pub fn first_of_pair(&self, thread: u32, place: Place) -> Option<Name> {
        self.first_answer(thread, place).map(|(name, _)| name)
    }

    /// As [`Self::first_of_pair`], with what it stood for.
    pub fn first_answer(&self, thread: u32, place: Place) -> Option<(Name, InodeId)> {
        let answer = self.by_thread.get(&thread)?.before(place)?;
        Some((answer.name.clone(), answer.child?))
    }

    fn latest_name(&self, thread: u32) -> Option<Name> {
        Some(self.by_thread.get(&thread)?.answers[0].as_ref()?.name.clone())
    }

    /// Call for every lookup.
    pub fn is_refused(&mut self, thread: u32, place: Place) -> bool {
        let Some(Trail { refusal, .. }) = self.by_thread.get_mut(&thread) else { return false };
        refusal.take_if(|(refusal, _)| match refusal {
            Refusal::Given(name) => !is_at(name, place),
            Refusal::Due(names) => !names.last().is_some_and(|name| is_at(name, place)),
        });
        matches!(refusal, Some((Refusal::Given(_), _)))
    }

    pub fn sweep(&mut self, has_old_calls: bool) {
        self.by_thread.retain(|_, trail| {
            trail.refusal.take_if(|(refusal, _)| {
                matches!(refusal, Refusal::Due(_)) && trail.last_seen.elapsed() > REFUSAL_LIFE
            });
            has_old_calls || trail.last_seen.elapsed() < TRAIL_LIFE
        });
        self.latest.retain(|(_, thread)| self.by_thread.contains_key(thread));
    }

    fn take(&mut self, thread: u32) -> Option<Trail> {
        let trail = self.by_thread.remove(&thread)?;
        trail.last_found().map(|child| self.latest.remove(&(child, thread)));
        Some(trail)
    }

    /// The names other than `place` under which threads have just found `inode`. Each is given once.
    fn take_other_names(&mut self, place: Place, inode: InodeId) -> Vec<Name> {
        let other_name = |thread: &u32| {
            let answer = self.by_thread.get(thread)?.answers[0].as_ref()?;
            (answer.is_fresh && !is_at(&answer.name, place)).then(|| (*thread, answer.name.clone()))
        };
        let finders = self.latest.range((inode, 0)..=(inode, u32::MAX));
        let others: Vec<_> = finders.filter_map(|(_, thread)| other_name(thread)).collect();
        others.iter().for_each(|&(thread, _)| _ = self.latest.remove(&(inode, thread)));
        others.into_iter().map(|(_, name)| name).collect()
    }
}

impl<F: Operations> Names<F> {
    /// Whether the kernel may keep `place` as a name for `inode`.
    pub(super) fn may_cache_name(&self, place: Place, inode: InodeId) -> bool {
        // Those threads may have gone long ago. A sighting ends as soon as that is certain.
        for (parent, name) in self.paths.walks.trails.borrow_mut().take_other_names(place, inode) {
            self.paths.walks.sightings.note((parent, &name), inode, self.gateway.number());
        }
        self.other_names_in_use(place, inode).is_empty()
    }

    /// The names that may be the other one of the caller's rename, and that may have changed. Each
    /// comes with what the kernel takes it to stand for. A name can be renamed to itself, so `place`
    /// is among them if it has changed.
    pub(super) fn names_in_question(
        &self,
        call: &Call,
        place: Place,
        found: Option<InodeId>,
    ) -> Vec<(Name, InodeId)> {
        let trails = self.paths.walks.trails.borrow();
        let trail = trails.by_thread.get(&call.thread());
        let latest = trail.and_then(|trail| trail.answers[0].as_ref());
        let again = latest.filter(|it| it.is_fresh && is_at(&it.name, place));
        let looked_up = (trail.and_then(|trail| trail.before(place)).into_iter().chain(again))
            .filter(|answer| answer.recalls != Some(self.metadata.names.recalls.of(answer.name.0)))
            .filter_map(|answer| Some((answer.name.clone(), answer.child?)));
        // The other name took no lookup if the kernel had it cached.
        let overtaken = self.metadata.names.overtaken();
        let cached = overtaken.iter().flat_map(|overtaken| {
            let likely = overtaken.names.iter().filter(|it| it.2 || Some(it.1) == found);
            likely.map(|it| ((overtaken.directory, it.0.clone()), it.1))
        });
        // A second pass cannot start over, so it is not failed on a guess about the kernel's cache,
        // unless it would otherwise be told of a success that it has not had.
        let is_second_pass = call.has_names_frozen();
        let cached = cached.filter(|it| !is_second_pass || found == Some(it.1));
        let matters = |(name, child): &(Name, InodeId)| match is_at(name, place) {
            true => found != Some(*child) && !is_second_pass,
            false => found.is_some(),
        };
        looked_up.chain(cached).filter(|it| it.1 != place.0 && matters(it)).collect()
    }

    /// Fails if the caller must start over, rather than be told that `place` stands for `found`.
    /// Returns false if a freeze has run out meanwhile, so that nothing is proven.
    pub(super) async fn check_pair(
        &self,
        call: &Call,
        place: Place<'_>,
        attributes: Option<&Attributes>,
        mut names: Vec<(Name, InodeId)>,
    ) -> Outcome<bool> {
        let found = attributes.map(|it| it.inode);
        let is_frozen = || call.second_pass().is_some_and(|pass| pass.has_frozen(place.0));
        let was_frozen = is_frozen();
        // A failed lookup would discard an entry. So it is the refusal's own look that fails the call.
        let system_call = call.system_call_past_walks().await.unwrap_or(SystemCall::Rename);
        if !system_call.may_be(SystemCall::Rename) {
            return Ok(true);
        }
        let (mut parted, mut forbids_replacing) = (Vec::new(), false);
        if let Some(target) = attributes {
            let flags = call.flags_of_rename().await;
            forbids_replacing = flags.is_some_and(|it| it & libc::RENAME_NOREPLACE != 0);
            let is_judged = |(name, source): &(Name, InodeId)| {
                let is_directory = self.metadata.names.tree.borrow().has(*source);
                let kinds_differ = is_directory != target.parent.is_some();
                !is_at(name, place)
                    && *source != target.inode
                    && is_refused_unasked(flags, kinds_differ)
            };
            let judged: Vec<_> = names.extract_if(.., |it| is_judged(it)).collect();
            for source in judged {
                match self.compare(call, &source, place, target.inode).await? {
                    Pair::Together => {}
                    Pair::TargetChanged => return Ok(false),
                    Pair::SourceChanged if call.cannot_start_over() => {
                        return Err(Errno::EIO.into());
                    }
                    Pair::SourceChanged => parted.push(source),
                }
            }
        }
        // The kernel gives `EEXIST` before it checks any permission, so no later refusal would do.
        let is_last_chance = forbids_replacing && !parted.is_empty();
        names.retain(|it| !call.has_names_frozen() || found == Some(it.1));
        // A name can leave and come back, so only a freeze proves that one inode has both at once.
        let stands = async |(name, child): &(Name, InodeId)| {
            Outcome::Ok(
                !is_at(name, place)
                    && self.still_stands(name, *child).await?
                    && (found != Some(*child) || is_frozen()),
            )
        };
        let standing = try_join_all(names.iter().map(stands)).await?;
        if was_frozen && !is_frozen() {
            return Ok(false);
        }
        let changed = names.into_iter().zip(standing).filter(|(_, stands)| !stands);
        let (changed, children): (Vec<_>, Vec<_>) = changed.map(|(it, _)| it).chain(parted).unzip();
        if changed.is_empty() {
            return Ok(true);
        }
        let is_one_inode = found.is_some_and(|found| children.contains(&found));
        let is_one_name = changed.iter().all(|name| is_at(name, place));
        // To fail the lookup would detach the mounts beneath a directory that the kernel has here.
        let is_familiar =
            found.is_some_and(|found| self.metadata.names.tree.borrow().is_at(found, place));
        let mut names = changed;
        names.push((place.0, place.1.clone()));
        if is_one_inode || is_last_chance || !(is_one_name || is_familiar) {
            return Err(self.refuse(call, place, names).into());
        }
        if system_call == SystemCall::Rename {
            self.note_refusal(call, Refusal::Due(names));
        }
        Ok(true)
    }

    /// Reads both names of a rename at one moment. Fails if other nodes cannot be held off for that long.
    async fn compare(
        &self,
        call: &Call,
        (name, source): &(Name, InodeId),
        place: Place<'_>,
        target: InodeId,
    ) -> Outcome<Pair> {
        let (pass, directories) = (call.second_pass().unwrap_or_default(), [name.0, place.0]);
        let is_frozen = || directories.iter().all(|&it| pass.has_frozen(it));
        let (deadline, mut proofs) = (Deadline::current(), 0);
        while proofs < MOST_PROOFS {
            let began = now();
            for directory in directories.into_iter().filter(|&it| !pass.has_frozen(it)) {
                self.paths.freeze(&pass, directory).await?;
            }
            let was_frozen = is_frozen();
            if !self.still_stands(name, *source).await? {
                return Ok(Pair::SourceChanged);
            }
            if self.cx.filesystem.resolve(place.0, place.1).await? != Some(target) {
                return Ok(Pair::TargetChanged);
            }
            if was_frozen && is_frozen() {
                return Ok(Pair::Together);
            }
            // On a hard mount it may have been the disk that was slow.
            proofs = if deadline.renewed_at() > began { 0 } else { proofs + 1 };
        }
        Err(Errno::EIO.into())
    }

    /// A fencing or an outage must fail the call as such, since it may be unable to start over.
    async fn still_stands(&self, (parent, name): &Name, child: InodeId) -> Outcome<bool> {
        match self.cx.filesystem.resolve(*parent, name).await {
            Err(error @ (Error::Fenced | Error::Unavailable(_))) => Err(error.into()),
            found => Ok(found == Ok(Some(child))),
        }
    }

    /// For a rename whose lookup has found a directory that the kernel has under another parent. It
    /// could not move that while it holds the rename's locks, and would start over without telling us.
    pub(super) fn refuse_moved(&self, call: &Call, place: Place, directory: InodeId) -> Errno {
        let (parent, name) = (place.0, place.1.clone());
        drop(self.metadata.follower.follow(MovedDirectory {
            directory,
            parent,
            name: name.clone(),
        }));
        let first = self.paths.walks.trails.borrow().first_of_pair(call.thread(), place);
        self.refuse(call, place, first.into_iter().chain([(parent, name)]).collect())
    }

    /// For a rename that is told of a name which no longer stands, so that the kernel keeps its entry.
    pub(super) fn refuse_before_judging(&self, call: &Call, place: Place) {
        let first = self.paths.walks.trails.borrow().first_of_pair(call.thread(), place);
        let names = first.into_iter().chain([(place.0, place.1.clone())]).collect();
        self.note_refusal(call, Refusal::Due(names));
    }

    pub(super) fn refuse(&self, call: &Call, place: Place, names: Vec<Name>) -> Errno {
        self.paths.note_discards(call, place, None);
        let errno = self.paths.start_over(call.thread(), Race::Change(names));
        self.note_refusal(call, Refusal::Given((place.0, place.1.clone())));
        errno
    }

    fn note_refusal(&self, call: &Call, refusal: Refusal) {
        let mut trails = self.paths.walks.trails.borrow_mut();
        let trail = trails.by_thread.entry(call.thread()).or_default();
        trail.refusal = Some((refusal, self.metadata.names.withhold_attributes(call.inode)));
        trail.last_seen = now();
    }

    /// Call before a directory's attributes are given. The kernel may refuse a rename or a removal by
    /// that mode, though its names had changed before the mode came about. Returns whether it had to
    /// look, in which case the attributes must be read again.
    pub(crate) async fn check_names_under_mode(
        &self,
        call: &Call,
        mode: Protection,
    ) -> Outcome<bool> {
        let caller = Credentials::new(call.request.header.user, call.request.header.group);
        let may_refuse =
            mode.mode & libc::S_ISVTX != 0 || caller.may_change_names(&mode.into()).is_err();
        let names = if may_refuse { self.names_to_be_judged(call) } else { Vec::new() };
        if names.is_empty() || call.second_pass().is_some() {
            return Ok(false);
        }
        let system_call = call.system_call_past_walks().await;
        let can_start_over = match system_call {
            Ok(SystemCall::Rename | SystemCall::Remove) | Err(_) => true,
            Ok(SystemCall::Unknown) => call.stack().await.is_some_and(|it| it.is_removing),
            Ok(_) => false,
        };
        if !can_start_over {
            return Ok(true);
        }
        for (name, child) in names {
            if !self.still_stands(&name, child).await? {
                system_call?;
                let mut names = vec![name];
                names.extend(self.paths.walks.trails.borrow().latest_name(call.thread()));
                return Err(self.paths.start_over(call.thread(), Race::Change(names)).into());
            }
        }
        Ok(true)
    }

    /// Those that may have changed, of the names that the caller has looked up or found cached.
    fn names_to_be_judged(&self, call: &Call) -> Vec<(Name, InodeId)> {
        let trails = self.paths.walks.trails.borrow();
        let trail = trails.by_thread.get(&call.thread()).filter(|it| it.concerns(call.inode));
        let looked_up = (trail.into_iter().flat_map(|trail| &trail.answers).flatten())
            .filter(|answer| answer.recalls != Some(self.metadata.names.recalls.of(answer.name.0)))
            .filter_map(|answer| Some((answer.name.clone(), answer.child?)));
        // A rename's source can be in another directory, if this is where its target was looked up.
        let overtaken = self.metadata.names.overtaken();
        let near = overtaken.iter().filter(|it| trail.is_some() || it.directory == call.inode);
        let cached = near.flat_map(|overtaken| {
            let likely = overtaken.names.iter().filter(|it| it.2);
            likely.map(|it| ((overtaken.directory, it.0.clone()), it.1))
        });
        looked_up.chain(cached).collect()
    }

    /// If the kernel kept a sticky directory's attributes, it would judge those names without asking.
    pub(crate) fn may_others_rely_on_names(&self, call: &Call) -> bool {
        let has_found_one =
            |trail: &Trail| trail.answers.iter().flatten().any(|it| it.name.0 == call.inode);
        self.metadata.names.overtaken().iter().any(|it| it.directory == call.inode)
            || (self.paths.walks.trails.borrow().by_thread.iter())
                .any(|(&thread, trail)| thread != call.thread() && has_found_one(trail))
    }

    /// Call for every request for attributes. Fails if that is where a rename must start over.
    pub(crate) async fn check_for_due_refusal(&self, call: &Call) -> Outcome {
        let refusal = (self.paths.walks.trails.borrow_mut().by_thread.get_mut(&call.thread()))
            .and_then(|trail| trail.refusal.take());
        match refusal {
            Some((Refusal::Due(names), _withheld))
                if Box::pin(call.system_call()).await? == SystemCall::Rename =>
            {
                Err(self.paths.start_over(call.thread(), Race::Change(names)).into())
            }
            _ => Ok(()),
        }
    }
}
