//! Finding and listing names.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_cluster::{Deferral, Kind, Mode};

use super::Names;
use super::scout::Scout;
use crate::access::Credentials;
use crate::calls::checks::check_stored;
use crate::coherence::InodeState;
use crate::hot::{Work, answer};
use crate::interface::{Attributes, Cacheable, Error, InodeId, Listed, Motive};
use crate::node::{lock_of, patient};
use crate::setback::{Attempt, Setback};
use crate::volume::entries::{self, Child, check_name};

/// A directory that is never where its name is may be damaged, and must not hold a lookup for good.
const MOST_MOVES: u32 = 16;

type Found = Cacheable<Option<Cacheable<Attributes>>>;

/// The first half of a lookup: what a directory said of the name, and when.
pub(crate) struct Search {
    directory: Rc<InodeState>,
    found: Option<Child>,
    is_a_tip: bool,
    demotes: u32,
    asked_at: u64,
    roster: u64,
}

impl Names {
    /// The caller holds the directory's lock.
    pub(super) async fn find(
        self: &Rc<Self>,
        parent: &InodeState,
        name: &[u8],
    ) -> Attempt<Option<Child>> {
        if let Some(found) = self.find_here(parent, name) {
            return Ok(found);
        }
        Ok(answer!(
            Found,
            self.hosts.perform(parent, Work::Find(Bytes::copy_from_slice(name))).await?
        ))
    }

    /// For a name in a hot directory that nobody else can have changed.
    fn find_here(&self, parent: &InodeState, name: &[u8]) -> Option<Option<Child>> {
        self.hosts
            .known_child(parent, name)
            .map(Some)
            .or_else(|| self.hosts.claims.senders.find(parent.id, name))
    }

    /// As [`Self::find`], for a name that the kernel may be about to make.
    async fn find_or_reserve(
        self: &Rc<Self>,
        parent: &InodeState,
        name: &[u8],
    ) -> Attempt<Option<Child>> {
        if parent.is_deferred()
            && self.find_here(parent, name).is_none()
            && let Some(found) =
                Box::pin(self.hosts.claims.senders.reserve(&self.hosts, parent, name)).await?
        {
            return Ok(found);
        }
        self.find(parent, name).await
    }

    fn begin_search(&self, directory: Rc<InodeState>) -> Search {
        let (asked_at, roster) = (self.node.next_number(), self.node.member.view().roster_epoch);
        let demotes = directory.demotes();
        Search { directory, found: None, is_a_tip: false, demotes, asked_at, roster }
    }

    fn search_at_once(&self, caller: &Credentials, parent: InodeId, name: &[u8]) -> Option<Search> {
        let directory = self.locks.at_hand(parent)?;
        check_name(name).ok().filter(|()| self.find_here(&directory, name).is_none())?;
        let found = self.node.inspect_at_once(|reading| {
            let stored = reading.inode(parent)?;
            check_stored(caller, &stored, Credentials::may_search)?;
            directory.note_hints(&stored);
            entries::find(reading, parent, name)
        })?;
        Some(Search { found, ..self.begin_search(directory) })
    }

    /// The order of locks is by id, so the directory's cannot be kept for the second half.
    async fn search(
        self: &Rc<Self>,
        caller: &Credentials,
        parent: InodeId,
        name: &[u8],
    ) -> Attempt<Search> {
        check_name(name)?;
        let held = self.locks.lock(parent, Mode::Shared).await?;
        self.calls.check(caller, &held, Credentials::may_search).await?;
        let search = self.begin_search(Rc::clone(&held.state));
        let tip = held.deferred().and_then(|it| it.tips.borrow_mut().take(name, search.roster));
        let found = if tip.is_some() { tip } else { self.find_or_reserve(&held, name).await? };
        Ok(Search { found, is_a_tip: tip.is_some(), ..search })
    }

    /// What [`Self::lookup`] would answer, if that needs no wait. Otherwise it can go on from what has been found.
    pub(crate) fn lookup_at_once(
        &self,
        caller: &Credentials,
        parent: InodeId,
        name: &[u8],
    ) -> Result<Found, Option<Search>> {
        let search = self.search_at_once(caller, parent, name).ok_or(None)?;
        let Some(child) = search.found else {
            return Ok(self.locks.cacheable_name(&search.directory, None));
        };
        let is_in_place = |it: &Cacheable<Attributes>| {
            it.value.links > 0 && it.value.parent.is_none_or(|it| it == parent)
        };
        let Some(child) = self.calls.attributes_at_once(child.inode).filter(is_in_place) else {
            return Err(Some(search));
        };
        search.directory.notes.find::<Scout>().inspect(|scout| scout.note_lookup());
        Ok(self.locks.cacheable_name(&search.directory, Some(child)))
    }

    pub(crate) async fn lookup(
        self: &Rc<Self>,
        motive: Motive,
        caller: &Credentials,
        parent: InodeId,
        name: &[u8],
        mut head_start: Option<Search>,
    ) -> Attempt<Found> {
        let (mut gone, mut moved) = (None, 0);
        loop {
            let Search { directory, found, is_a_tip, demotes, asked_at, roster } =
                match head_start.take() {
                    Some(search) => search,
                    None => self.search(caller, parent, name).await?,
                };
            let Some(child) = found else {
                return Ok(self.locks.cacheable_name(&directory, None));
            };
            directory.notes.get::<Scout>().note_lookup();
            if self.locks.inodes.get(child.inode).is_none()
                && self.node.member.cached_mode(lock_of(Kind::Inode, child.inode)) == Mode::Unlocked
            {
                self.note_cold_lookup(&directory);
            }
            let is_an_output = motive == Motive::Write && child.parts().1 == libc::S_IFREG;
            let deferral = if is_an_output { Deferral::Invite } else { Deferral::Accept };
            let request = patient(Mode::Shared).with_deferral(deferral);
            let held = self.locks.acquire_inode(child.inode, request).await?;
            let seen = held
                .deferred()
                .and_then(|it| it.last_seen.of_plain_file().or(it.last_seen.of_directory()));
            let described = match seen {
                Some(seen) => Ok(seen),
                None if held.is_deferred() && child.parts().1 == libc::S_IFREG => {
                    Box::pin(self.hosts.meet(&held)).await
                }
                None => self.hosts.sketch(&held).await,
            };
            // Whoever changed the name before the lock came has cleared that flag, or has died since.
            let has_kept_it = described.as_ref().is_ok_and(|it| it.has_every_name && it.links > 0)
                && self.node.member.view().roster_epoch == roster;
            let attributes = match described {
                _ if is_a_tip && !has_kept_it => continue,
                // The caller would take the directory back to where it has just come from.
                Ok(attributes)
                    if attributes.parent.is_some_and(|it| it != parent)
                        && attributes.links > 0
                        && moved < MOST_MOVES =>
                {
                    moved += 1;
                    continue;
                }
                Ok(attributes) if attributes.links > 0 => attributes,
                // The name went meanwhile. If it still stands for the same dead inode, it is damage.
                Ok(_) | Err(Setback::Failed(Error::Stale)) if gone != Some(child) => {
                    gone = Some(child);
                    continue;
                }
                Ok(_) | Err(Setback::Failed(Error::Stale)) => {
                    let place = self.node.geometry.inode_place(child.inode.0);
                    return Err(place.damage("is deleted or missing, yet has a name").into());
                }
                Err(setback) => return Err(setback),
            };
            if has_kept_it || held.name.is_steady_since(asked_at) {
                self.hosts.remember_name(&directory, name, child);
            } else if held.is_deferred() && directory.is_deferred() && self.node.is_far() {
                self.find_again_soon(parent, name, child);
            }
            let mut entry = self
                .locks
                .cacheable_name(&directory, Some(self.locks.cacheable(&held, attributes)));
            if directory.demotes() != demotes {
                entry.keep_for = Duration::ZERO;
            }
            return Ok(entry);
        }
    }

    pub(crate) async fn resolve(
        self: &Rc<Self>,
        parent: InodeId,
        name: &[u8],
    ) -> Attempt<Option<InodeId>> {
        let held = self.locks.lock(parent, Mode::Shared).await?;
        Ok(self.find(&held, name).await?.map(|child| child.inode))
    }

    pub(crate) async fn list(
        self: &Rc<Self>,
        directory: InodeId,
        position: u64,
        limit: usize,
    ) -> Attempt<Vec<Listed>> {
        let held = self.locks.lock(directory, Mode::Shared).await?;
        if position == 0 {
            self.note_new_listing(&held.state);
        }
        let work = Work::List { position, limit: limit.min(4096) };
        let listed = answer!(Listed, self.hosts.perform(&held, work).await?);
        self.calls.note_listing(directory, position, &listed);
        self.scout_ahead(directory, &listed);
        Ok(listed)
    }
}
