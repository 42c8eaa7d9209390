//! Lookups, listings and new names.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use glockworks_fs::interface::{Attributes, Entry, Error, InodeId, Operations, Result, Side};
use glockworks_fuse::abi::{
    DirectoryEntryOut, EntryOut, MakeDirectoryIn, MakeNodeIn, TransferIn, opcode,
};
use glockworks_fuse::inodes::has_type;
use glockworks_machine::LEAVES_THE_ENTRY;
use glockworks_runtime::timeout;
use nix::errno::Errno;
use zerocopy::IntoBytes;

use super::Names;
use super::file_handles::fail_if_by_handle;
use super::pairs::Trail;
use crate::admission::deadlines::in_time;
use crate::barriers::guards::Guard;
use crate::callers::call::{Call, Outcome};
use crate::callers::watches::{Caller, SystemCall};
use crate::metadata::changes::Place;
use crate::metadata::lapses::Lapsed;
use crate::metadata::news::Stamp;
use crate::pages::sizes::Bounds;

/// A listed entry with a short name.
const SMALLEST_LISTED_BYTES: usize = size_of::<DirectoryEntryOut>() + 8;
/// A freeze can run out while it is still waiting for a node that has failed.
const MOST_FREEZES: u32 = 8;
/// Names that take longer than this to expire may be queued behind the very call that waits.
const USUAL_EXPIRY: Duration = Duration::from_millis(2);
/// Then the caller is looked at.
const PATIENCE_WITH_EXPIRY: Duration = Duration::from_millis(10);

fn missing_entry(timeout: Duration) -> EntryOut {
    let (name_seconds, name_nanoseconds) = (timeout.as_secs(), timeout.subsec_nanos());
    EntryOut { name_seconds, name_nanoseconds, ..EntryOut::default() }
}

/// Waits for names to expire, unless the caller has found all of its names already. It may then have
/// the directory locked, and so be what the expiry is waiting for.
pub(crate) async fn hold_if_walking(call: &Call, expiry: Guard) -> Outcome {
    let hold = async {
        if timeout(PATIENCE_WITH_EXPIRY, expiry.clone()).await.is_err()
            && !call.is_past_walks().await
        {
            expiry.await;
        }
    };
    // Even the patience must end with the deadline, since thousands of overdue calls may be queued.
    Ok(in_time(hold).await?)
}

impl<F: Operations> Names<F> {
    /// A lookup that fails can discard an entry too. Which errors do that depends on the kernel.
    pub(crate) async fn look_up_with_care(&self, call: &mut Call, since: Stamp) -> Outcome {
        let name = call.request.clone().take_name()?;
        let outcome = self.look_up(call, since).await;
        self.metadata.follower.drop_entry_if_removed((call.inode, &name));
        if outcome.is_err() {
            if self.paths.is_own(call) {
                return Err(LEAVES_THE_ENTRY.into());
            }
            self.paths.note_discards(call, (call.inode, &name), None);
        }
        outcome
    }

    /// For a lookup that [`Self::threatens_entry`]. Returns whether it has answered.
    async fn spare_entry(&self, call: &mut Call, place: Place<'_>) -> Outcome<bool> {
        if self.paths.is_own(call) {
            return if self.paths.is_taken(place) {
                Err(LEAVES_THE_ENTRY.into())
            } else {
                Ok(false)
            };
        }
        let Some(stack) = call.stack().await else { return Ok(false) };
        if !stack.is_checking_an_entry {
            self.paths.note_visit(call, place.0);
            return Ok(false);
        }
        if !stack.is_walking && call.second_pass().is_some() {
            // It is about to act on the name, and cannot start over again.
            return Ok(false);
        }
        // A hot directory's host can show a rename before the call here that made it has ended.
        if let Some(rename) =
            self.metadata.names.guard_of(place.0, call.thread()).filter(|_| stack.is_walking)
        {
            let _ended_or_too_long = timeout(Duration::from_secs(1), rename).await;
        }
        let is_renaming = !stack.is_walking && call.system_call().await? == SystemCall::Rename;
        let Some((directory, true)) = self.paths.entry_being_checked(call, place) else {
            return Ok(false);
        };
        let Some(entry) = self.paths.bare_entry(directory) else { return Ok(false) };
        self.paths.walks.trails.borrow_mut().note(call.thread(), place, Some(directory), None);
        if is_renaming {
            // The rename's other name may have come about only after the directory had left this one.
            self.refuse_before_judging(call, place);
        }
        self.paths.note_discards(call, place, Some(directory));
        call.reply(&entry).map(|()| true)
    }

    /// Call for each request that is its thread's next step. Returns the trail that led to it, if it ends one.
    pub(crate) fn advance_walk(&self, call: &mut Call) -> Option<Trail> {
        self.advance_search(call);
        self.paths.begin_step(call);
        let trail = self.paths.walks.trails.borrow_mut().advance(call);
        if !call.is_part_of_a_walk() {
            self.paths.end_attempts(call.thread());
        }
        trail
    }

    pub(crate) fn sweep_walks(&self) {
        self.paths.walks.trails.borrow_mut().sweep(self.gateway.may_have_old_calls.get());
        self.sweep_sightings();
        self.paths.sweep_attempts();
        self.paths.walks.departures.sweep();
        self.paths.sweep_retries();
        self.sweep_searches();
        self.paths.walks.likenesses.sweep();
    }

    /// Its attributes get no timeout. Only a lookup can add one, since only that can be taken back.
    pub(crate) fn entry(
        &self,
        call: &Call,
        attributes: &Attributes,
        name_timeout: Duration,
    ) -> EntryOut {
        self.metadata.names.await_description(attributes.inode, call.caller());
        let (node, stat) = (self.gateway.node_of(attributes.inode), self.metadata.show(attributes));
        self.metadata.protections.borrow_mut().count_lookup(attributes.inode);
        let generation = self.gateway.generations.give(node, attributes.generation());
        EntryOut { node, generation, stat, ..missing_entry(name_timeout) }
    }

    fn new_link(&self, call: &Call, name: &Bytes, entry: &Entry) -> EntryOut {
        let child = Some(entry.value.value.inode);
        // The kernel has the directory locked, so the only change here is this call's own.
        let (names, place) = (&self.metadata.names, (call.inode, name));
        let timeout =
            names.give_name(place, child, entry.keep_for, names.news.stamp(), call.caller());
        self.entry(call, &entry.value.value, timeout)
    }

    pub(crate) fn new_entry(&self, call: &Call, name: &Bytes, entry: &Entry) -> EntryOut {
        self.gate.admit_new(&entry.value.value, call.thread());
        self.new_link(call, name, entry)
    }

    /// Every change to names passes through here, in the same poll as its reply.
    pub(crate) fn note_change<T>(
        &self,
        call: &Call,
        places: &[Place],
        outcome: Result<T>,
    ) -> Result<T> {
        match outcome {
            Ok(_) => self.metadata.names.names_changed(places, call.caller()),
            Err(Error::Unavailable(_)) => self.metadata.names.names_in_doubt(places),
            Err(_) => {}
        }
        outcome
    }

    pub(super) async fn look_up(&self, call: &mut Call, since: Stamp) -> Outcome {
        let name = call.request.take_name()?;
        let (thread, place) = (call.thread(), (call.inode, &name));
        if self.paths.walks.trails.borrow_mut().is_refused(thread, place) {
            return Err(Errno::ESTALE.into());
        }
        let (mut may_spare, mut checked) = (true, None);
        let (mut system_call, mut is_checking, mut arrived) = (None, None, None);
        let mut freezes_left = MOST_FREEZES;
        let motive = self.gateway.callers.take_motive(thread);
        // An answer must be given in the poll in which it was read, so each wait is followed by
        // another look.
        loop {
            let look = async |caller: &_| {
                self.cx.filesystem.lookup_for(motive, caller, call.inode, &name).await
            };
            let began = self.gateway.number();
            let found = self.cx.on_behalf_of(call, &[call.inode], look).await?;
            let child = found.value.as_ref().map(|child| &child.value);
            let inode = child.map(|child| child.inode);
            if self.has_lost_search(call, inode) {
                Box::pin(fail_if_by_handle(call)).await?;
                continue;
            }
            // A rename here can overtake a host's answer, which would then seem to move the entry back.
            if inode.is_some_and(|it| self.paths.walks.departures.has_left_since(place, it, began))
            {
                continue;
            }
            if self.paths.threatens_entry(call, place, inode)
                && (std::mem::take(&mut may_spare)
                    || self.paths.is_own(call) && self.paths.is_taken(place))
            {
                if Box::pin(self.spare_entry(call, place)).await? {
                    return Ok(());
                }
                continue;
            }
            if let Some(pass) = call.second_pass().filter(|_| freezes_left > 0)
                && Box::pin(self.paths.keep_answer(call, &pass, place, inode)).await?
            {
                freezes_left -= 1;
                continue;
            }
            if checked != Some(inode) {
                let names = self.names_in_question(call, place, inode);
                if !names.is_empty() {
                    let stands = Box::pin(self.check_pair(call, place, child, names)).await?;
                    checked = stands.then_some(inode);
                    continue;
                }
            }
            if !call.has_names_frozen()
                && system_call.is_none_or(|it| it == SystemCall::Rename)
                && let Some(first) = self.paths.name_across_a_move(call, place, inode)
            {
                if system_call.is_some() {
                    return Err(self
                        .refuse(call, place, vec![first, (place.0, name.clone())])
                        .into());
                }
                system_call = Some(Box::pin(call.system_call_past_walks()).await?);
                continue;
            }
            if let Some(child) = child.filter(|child| self.may_need_stand_in(call, child)) {
                // An earlier lookup has found it here, but may have failed to move its entry.
                let may_be_there = self.metadata.names.tree.borrow().occupant(place) == inode;
                match system_call {
                    Some(SystemCall::Make) if !may_be_there || is_checking == Some(false) => {
                        return self.give_stand_in(call, place, child.inode);
                    }
                    Some(SystemCall::Make) if is_checking.is_none() => {
                        let stack = Box::pin(call.stack()).await;
                        is_checking = Some(stack.is_some_and(|it| it.is_checking_an_entry));
                        continue;
                    }
                    Some(SystemCall::Rename) if !may_be_there && !call.has_names_frozen() => {
                        return Err(self.refuse_moved(call, place, child.inode).into());
                    }
                    Some(_) => {}
                    None => {
                        system_call = Some(Box::pin(call.system_call_past_walks()).await?);
                        continue;
                    }
                }
            }
            // A late reply would move the directory back unknown to us. If the kernel could not do
            // that, its call would start over, and a `mkdir` would then make a second directory.
            if let Some(child) = child.filter(|it| self.paths.is_misplaced(it) && arrived != inode)
                && self.metadata.names.may_arrive_elsewhere(child.inode, place.0)
            {
                let arrivals = self.metadata.names.outwait_arrivals_elsewhere(child.inode, place.0);
                Box::pin(in_time(arrivals)).await?;
                arrived = inode;
                continue;
            }
            self.note_answer(call, place, child, found.keep_for);
            let mut attributes = match found.value {
                Some(attributes) => attributes,
                None => {
                    if let Some(outcome) = self.give_likeness(call, place) {
                        return outcome;
                    }
                    let timeout = match self.paths.walks.likenesses.may_be_needed_in(place.0) {
                        true => Duration::ZERO,
                        false => self.metadata.names.give_name(
                            place,
                            None,
                            found.keep_for,
                            since,
                            call.caller(),
                        ),
                    };
                    return call.reply(&missing_entry(timeout));
                }
            };
            let inode = attributes.value.inode;
            if self.paths.walks.retries.borrow().expects(thread)
                && !has_type(&attributes.value, libc::S_IFDIR)
            {
                if !self.paths.pin(thread, inode).await? {
                    continue;
                }
                let mut attributes = self.cx.filesystem.attributes(inode).await?;
                self.gate.admit_unseen(&mut attributes.value);
                self.paths.drop_reply_if_count_is_falling(inode);
                return call.reply(&self.entry(call, &attributes.value, Duration::ZERO));
            }
            let caller = Caller { may_block: self.pages.has_pages(inode), ..call.caller() };
            let may_keep = !found.keep_for.is_zero() && self.may_cache_name(place, inode);
            let keep_for = if may_keep { found.keep_for } else { Duration::ZERO };
            let name_timeout =
                self.metadata.names.give_name(place, Some(inode), keep_for, since, caller);
            let size = attributes.value.size;
            self.gate.admit_unseen(&mut attributes.value);
            if self.gate.would_drop_pages(&attributes) {
                attributes.value.modified = self.pages.unchanging_time(&attributes.value);
            }
            let mut entry = self.entry(call, &attributes.value, name_timeout);
            if self.may_spare_stat(call, &Attributes { size, ..attributes.value }) {
                let protection = (&attributes.value).into();
                let timeout = self.metadata.names.give_attributes(
                    protection,
                    attributes.keep_for,
                    since,
                    caller,
                );
                entry.attributes_seconds = timeout.as_secs();
                entry.attributes_nanoseconds = timeout.subsec_nanos();
            }
            self.paths.drop_reply_if_count_is_falling(inode);
            return call.reply(&entry);
        }
    }

    /// Whether a `GETATTR` after this lookup would have nothing to do but give these attributes.
    fn may_spare_stat(&self, call: &Call, found: &Attributes) -> bool {
        let Attributes { inode, size, mode, .. } = *found;
        let has_its_size = || {
            self.sizes.size_bounds(inode) == Bounds::exactly(size)
                && !self.sizes.may_hide_end(inode, size)
        };
        call.second_pass().is_none()
            && mode & libc::S_ISVTX == 0
            && (!has_type(found, libc::S_IFREG) || has_its_size())
            && !self.paths.is_misplaced(found)
            && !self.files.handles.borrow().has_broken_reader(inode)
            && !self.paths.is_own(call)
    }

    fn note_answer(
        &self,
        call: &Call,
        place: Place,
        child: Option<&Attributes>,
        keep_for: Duration,
    ) {
        let inode = child.map(|child| child.inode);
        let recalls = (!keep_for.is_zero()).then(|| self.metadata.names.recalls.of(place.0));
        self.paths.walks.trails.borrow_mut().note(call.thread(), place, inode, recalls);
        call.second_pass().inspect(|pass| pass.note_answer(place, inode));
        self.paths.note_place(call, place, child);
    }

    /// Ends when a walk that is under way can find no name in the call's directory that is out of date.
    pub(crate) async fn see_past(&self, call: &Call, lapsed: Lapsed) -> Outcome {
        let Lapsed { names, expiry, expiry_of_unlisted } = lapsed;
        hold_if_walking(call, expiry_of_unlisted).await?;
        if timeout(USUAL_EXPIRY, expiry.clone()).await.is_ok() {
            return Ok(());
        }
        let is_right = async |(name, child): &(Bytes, Option<InodeId>)| {
            self.cx.filesystem.resolve(call.inode, name).await == Ok(*child)
        };
        if join_all(names.iter().map(is_right)).await.contains(&false) {
            hold_if_walking(call, expiry).await?;
        }
        Ok(())
    }

    pub(crate) async fn make_node(&self, call: &mut Call) -> Outcome {
        let (mode, umask, device) = match call.request.header.opcode {
            opcode::MKNOD => {
                call.request.take().map(|it: MakeNodeIn| (it.mode, it.umask, it.device))?
            }
            opcode::MKDIR => call
                .request
                .take()
                .map(|it: MakeDirectoryIn| (it.mode | libc::S_IFDIR, it.umask, 0))?,
            _ => (libc::S_IFLNK | 0o777, 0, 0),
        };
        let name = call.request.take_name()?;
        let mut new = call.new_inode(mode, umask, self.gateway.callers.side());
        if Side::is_device(mode) {
            // Its number leaves no room for a side.
            if self.gateway.callers.is_file_server() {
                return Err(Errno::EPERM.into());
            }
            new.device = device;
        }
        if call.request.header.opcode == opcode::SYMLINK {
            new.link_target = call.request.take_name()?;
        }
        let make = async |caller: &_| {
            self.cx.filesystem.create(caller, call.inode, &name, new.clone(), false).await
        };
        let made = self.cx.on_behalf_of(call, &[call.inode], make).await;
        let entry = self.note_change(call, &[(call.inode, &name)], made)?;
        self.paths.note_place(call, (call.inode, &name), Some(&entry.value.value));
        let entry = self.new_entry(call, &name, &entry);
        call.reply(&entry)
    }

    pub(crate) async fn link(&self, call: &mut Call) -> Outcome {
        let inode = self.gateway.inode_of(call.request.take()?);
        self.sizes.note_locked(inode);
        self.refuse_if_incomplete(inode)?;
        let name = call.request.take_name()?;
        let link =
            async |caller: &_| self.cx.filesystem.link(caller, inode, call.inode, &name).await;
        let mut linked = self.cx.on_behalf_of(call, &[inode, call.inode], link).await;
        if matches!(linked, Err(Error::Stale)) {
            // The error does not say which of the two has gone.
            for suspect in [inode, call.inode] {
                if let Err(Error::Stale) = Box::pin(self.cx.filesystem.attributes(suspect)).await {
                    self.metadata.names.attributes_changed(inode);
                    return Err(self.paths.explain_freed(call, suspect).into());
                }
            }
        }
        if let Ok(entry) = &mut linked {
            // The name's lock may have gone by the end of this.
            entry.keep_for = Duration::ZERO;
            if self.gate.admit_imposed(&mut entry.value.value, call.thread()).await.is_err() {
                linked = Err(Error::Unavailable("the kernel does not take the file's size".into()));
            }
        }
        self.metadata.names.attributes_changed(inode);
        let entry = self.note_change(call, &[(call.inode, &name)], linked)?;
        let entry = self.new_link(call, &name, &entry);
        call.reply(&entry)
    }

    pub(crate) async fn list(&self, call: &mut Call) -> Outcome {
        let TransferIn { handle, offset, length, .. } = call.request.take()?;
        let room = length as usize;
        let entries = match self.needs_likenesses(call) {
            true => Box::pin(self.list_with_likenesses(call, handle, offset)).await?,
            false => {
                self.cx.filesystem.list(call.inode, offset, room / SMALLEST_LISTED_BYTES).await?
            }
        };
        if self.has_lost_search(call, None) {
            Box::pin(fail_if_by_handle(call)).await?;
        }
        let mut listing = Vec::new();
        for entry in entries {
            let header = DirectoryEntryOut {
                inode: entry.inode.0,
                next_position: entry.next_position,
                name_length: entry.name.len() as u32,
                file_type: entry.file_type >> 12,
            };
            let end = (listing.len() + size_of_val(&header) + entry.name.len()).next_multiple_of(8);
            if end > room {
                break;
            }
            listing.extend_from_slice(header.as_bytes());
            listing.extend_from_slice(&entry.name);
            listing.resize(end, 0);
        }
        call.reply(listing.as_slice())
    }

    pub(crate) async fn read_link(&self, call: &mut Call) -> Outcome {
        let target = self.cx.filesystem.read_link(call.inode).await?;
        call.reply(&*target)
    }
}
