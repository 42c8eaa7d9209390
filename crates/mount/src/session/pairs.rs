//! The two lookups of a rename, which must both have been true at one moment.
//!
//! The kernel compares what it finds under the two names before it asks us to rename anything. If
//! they are the same inode it returns success, and it gives several errors by itself too. Another
//! node's rename between the two lookups could thus let both nodes win.
//!
//! So before a lookup finds something, we ask whether its thread may be in a rename whose first name
//! no longer stands. Nearly always one of these rules that out, and they are tried in this order:
//! no name is in question, the thread is in another system call, or the names still stand.
//! Otherwise the rename starts over.

use std::time::Duration;

use futures::future::join_all;
use glockworks_fs::interface::{Attributes, InodeId, Operations};
use glockworks_runtime::{Instant, now};
use nix::errno::Errno;
use rustc_hash::FxHashMap;

use super::Session;
use super::call::{Call, Outcome};
use super::retries::Race;
use crate::cache::{Name, Place, SystemCall, Withheld};
use crate::kernel::abi::opcode;

/// Longer than any call lasts.
const TRAIL_LIFE: Duration = Duration::from_secs(60);

/// What each thread's latest walk has found.
#[derive(Default)]
pub struct Trails(FxHashMap<u32, Trail>);

#[derive(Default)]
pub struct Trail {
    /// The last two names, latest first. One name can take two lookups, if the kernel had it cached.
    answers: [Option<Answer>; 2],
    /// The kernel takes an error from the first of two such lookups only as a sign that the name has
    /// changed. So this one is refused until another request shows that the call has started over.
    refused: Option<(Name, Withheld)>,
    /// The thread's present call has used no name that was overtaken before this number.
    pub began: u64,
    last_seen: Instant,
}

struct Answer {
    name: Name,
    child: Option<InodeId>,
    /// The count of recalls, if the directory's lock was here. It stands while that stays the same.
    recalls: Option<u64>,
    /// Only lookups have come since, as between those of a rename.
    is_fresh: bool,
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

    pub fn child_at(&self, place: Place) -> Option<Option<InodeId>> {
        self.answers.iter().flatten().find(|it| is_at(&it.name, place)).map(|it| it.child)
    }
}

impl Trails {
    /// Call for every request. Returns the trail if this request is the one that it led to.
    pub fn advance(&mut self, call: &Call) -> Option<Trail> {
        if !call.is_part_of_a_walk() {
            return self.0.remove(&call.thread());
        }
        if call.request.header.opcode == opcode::GETATTR {
            let trail = self.0.get_mut(&call.thread())?;
            trail.answers.iter_mut().flatten().for_each(|answer| answer.is_fresh = false);
            trail.refused = None;
        }
        None
    }

    pub fn start_afresh(&mut self, thread: u32, began: u64) -> &mut Trail {
        let trail = Trail { began, last_seen: now(), ..Trail::default() };
        self.0.entry(thread).insert_entry(trail).into_mut()
    }

    pub fn note(
        &mut self,
        thread: u32,
        place: Place,
        child: Option<InodeId>,
        recalls: Option<u64>,
    ) {
        let Trail { answers, last_seen, .. } = self.0.entry(thread).or_default();
        if !answers[0].as_ref().is_some_and(|latest| is_at(&latest.name, place)) {
            answers.swap(0, 1);
        }
        answers[0] =
            Some(Answer { name: (place.0, place.1.clone()), child, recalls, is_fresh: true });
        *last_seen = now();
    }

    /// The name before `place`, if the two may be those of a rename.
    pub fn first_of_pair(&self, thread: u32, place: Place) -> Option<Name> {
        Some(self.0.get(&thread)?.before(place)?.name.clone())
    }

    /// Whether one of the thread's last two lookups was in this directory, or found it.
    pub fn has_searched_or_found(&self, thread: u32, inode: InodeId) -> bool {
        let answers = self.0.get(&thread).into_iter().flat_map(|trail| &trail.answers);
        answers.flatten().any(|answer| answer.name.0 == inode || answer.child == Some(inode))
    }

    pub fn child_before(&self, thread: u32, place: Place) -> Option<InodeId> {
        self.0.get(&thread)?.before(place)?.child
    }

    pub fn last_found(&self, thread: u32) -> Option<InodeId> {
        self.0.get(&thread)?.answers[0].as_ref()?.child
    }

    pub fn is_refused(&mut self, thread: u32, place: Place) -> bool {
        self.0.get_mut(&thread).is_some_and(|trail| {
            trail.refused.take_if(|(name, _)| !is_at(name, place));
            trail.refused.is_some()
        })
    }

    pub fn sweep(&mut self) {
        self.0.retain(|_, trail| trail.last_seen.elapsed() < TRAIL_LIFE);
    }
}

impl<F: Operations> Session<F> {
    /// The names that may be the first of the caller's rename, if this is its second, and that may
    /// have changed. Each comes with what the kernel takes it to stand for.
    pub(super) fn names_in_question(
        &self,
        call: &Call,
        place: Place,
        found: &Attributes,
    ) -> Vec<(Name, InodeId)> {
        let trails = self.trails.borrow();
        let trail = trails.0.get(&call.thread());
        let mut names: Vec<_> = trail
            .and_then(|trail| trail.before(place))
            .filter(|answer| answer.recalls != Some(self.cache.recalls.get()))
            .and_then(|answer| Some((answer.name.clone(), answer.child?)))
            .into_iter()
            .collect();
        let is_kept = call.second_pass.as_ref().is_some_and(|pass| pass.keeps(place));
        // The first name took no lookup if the kernel had it cached.
        for overtaken in self.cache.overtaken() {
            if overtaken.number >= trail.map_or(0, |trail| trail.began) && !is_kept {
                let likely = overtaken.names.iter().filter(|it| it.2 || it.1 == found.inode);
                names.extend(likely.map(|it| ((overtaken.directory, it.0.clone()), it.1)));
            }
        }
        // A refusal would detach the mounts beneath a directory that the kernel already has here.
        let is_familiar = self.cache.tree.borrow().bearers_of(place) == [found.inode];
        names.retain(|(name, child)| {
            *child != place.0 && !is_at(name, place) && (*child == found.inode || !is_familiar)
        });
        names
    }

    /// Fails if the caller must start over, rather than be told that `place` stands for `found`.
    pub(super) async fn check_pair(
        &self,
        call: &Call,
        place: Place<'_>,
        found: &Attributes,
        names: Vec<(Name, InodeId)>,
    ) -> Outcome {
        if !call.system_call().await.may_be(SystemCall::Rename) {
            return Ok(());
        }
        // A name can leave and come back, but an inode with one name never had both.
        let has_one_name = found.parent.is_some() || found.links == 1;
        let stands = async |((parent, name), child): &(Name, InodeId)| {
            !(*child == found.inode && has_one_name)
                && self.filesystem.resolve(*parent, name).await == Ok(Some(*child))
        };
        let standing = join_all(names.iter().map(stands)).await;
        let changed = names.into_iter().zip(standing).filter(|(_, stands)| !stands);
        let Some(((first, _), _)) = changed.min_by_key(|((_, child), _)| *child != found.inode)
        else {
            return Ok(());
        };
        let second = (place.0, place.1.clone());
        let was_looked_up =
            self.trails.borrow().first_of_pair(call.thread(), place).as_ref() == Some(&first);
        self.start_over(call.thread(), Race::Change(vec![first, second.clone()]));
        if !was_looked_up {
            self.retries.borrow().pass_of(call.thread()).inspect(|pass| pass.note_guess());
        }
        self.refuse(call, second)
    }

    /// Whether the thread's last request found something else under this very name.
    pub(super) fn has_changed_since_last_lookup(
        &self,
        call: &Call,
        place: Place,
        found: Option<&Attributes>,
    ) -> bool {
        let trails = self.trails.borrow();
        let last = trails.0.get(&call.thread()).and_then(|trail| trail.answers[0].as_ref());
        let before =
            last.filter(|it| it.is_fresh && is_at(&it.name, place)).and_then(|it| it.child);
        before.is_some_and(|before| Some(before) != found.map(|found| found.inode))
    }

    /// A rename of a name to itself must find one inode twice, or the kernel judges it as a real
    /// rename, which the sticky bit may forbid. Any rename can look one name up twice, and starting
    /// over uses up its only retry, so this is done only where that bit applies.
    pub(super) async fn check_same_name(&self, call: &Call, place: Place<'_>) -> Outcome {
        if call.request.header.user == 0
            || self.filesystem.protection(place.0).await?.mode & libc::S_ISVTX == 0
            || call.system_call().await != SystemCall::Rename
        {
            return Ok(());
        }
        let name = (place.0, place.1.clone());
        self.start_over(call.thread(), Race::Change(vec![name.clone()]));
        self.retries.borrow().pass_of(call.thread()).inspect(|pass| pass.note_guess());
        self.refuse(call, name)
    }

    fn refuse(&self, call: &Call, name: Name) -> Outcome {
        let withheld = self.cache.withhold_attributes(name.0);
        let refused = Some((name, withheld));
        self.trails.borrow_mut().start_afresh(call.thread(), self.cache.number()).refused = refused;
        Err(Errno::ESTALE.into())
    }
}
