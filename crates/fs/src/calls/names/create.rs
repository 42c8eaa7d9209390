//! New names, for new inodes and for old ones.

use std::rc::Rc;

use bytes::Bytes;
use glockworks_cluster::{Deadline, Deferral, Kind, LockError, Mode, Request, Wait};
use glockworks_format::{FileType, Inode, inline};
use glockworks_runtime::random;

use super::borders::Borders;
use super::{Names, links};
use crate::access::{Credentials, ListKind};
use crate::coherence::{Held, InodeState, LockSet};
use crate::hot::{Claimed, Wanted, Work};
use crate::interface::{Attributes, Entry, Error, InodeId, NewInode};
use crate::node::lock_of;
use crate::setback::{Attempt, Setback};
use crate::volume::attributes::{attributes_of, is_directory, now, require_sure, touch};
use crate::volume::claimed::NameChange;
use crate::volume::entries::{self, Child, check_name};
use crate::volume::lists::Heir;
use crate::volume::{Step, Transaction, View, space};

/// Makes an inode whose count does not yet include its name.
fn make_inode(
    change: &mut Transaction,
    inode: InodeId,
    heir: &Heir,
    parent: &Attributes,
) -> Step<()> {
    let new = &heir.inode;
    if !space::claim_inode(change, inode)? {
        return Err(Setback::Changed.into());
    }
    let (geometry, notes_birth) = (change.geometry, change.has_checksums);
    let sector = change.create_block(geometry.inode_place(inode.0))?;
    let stored = Inode::initialize(sector, geometry, inode.0, new.mode);
    stored.set_flag(
        Inode::HAS_EVERY_NAME,
        geometry.features().has_intents() && !is_directory(stored),
    );
    stored.begin_life(random());
    set_attributes(stored, new, parent);
    if notes_birth {
        stored.note_birth(stored.changed);
    }
    change.answer_to_quotas(inode);
    if !new.link_target.is_empty() {
        inline::write(change, change.tree(inode), &new.link_target)?;
    }
    heir.store_lists(change, inode)
}

/// What `caller` gets for asking to make `new` in a directory whose lock it holds, or the refusal.
async fn judge(
    names: &Rc<Names>,
    caller: &Credentials,
    directory: &InodeState,
    new: &NewInode,
) -> Attempt<Result<Heir, Error>> {
    if names.calls.seen_under_lock(directory).await?.is_immutable {
        return Ok(Err(Error::NotPermitted));
    }
    let above = names.calls.permissions(caller, directory).await?;
    let default = names.calls.stored_list(directory, &above, ListKind::Default).await?;
    Ok(caller.may_create(&above, new).map(|new| Heir::new(new, default)))
}

fn set_attributes(stored: &mut Inode, new: &NewInode, parent: &Attributes) {
    let inherits = parent.mode & libc::S_ISGID;
    stored.mode.set(new.mode);
    stored.user.set(new.user);
    stored.group.set(if inherits != 0 { parent.group } else { new.group });
    stored.device.set(new.device);
    stored.size.set(new.link_target.len() as u64);
    stored.set_quota_tree(parent.quota_tree);
    touch(stored);
    stored.accessed = stored.modified;
    if is_directory(stored) {
        stored.mode |= inherits;
        stored.links.set(1);
        stored.parent.set(parent.inode.0);
    }
}

/// Both halves of a new name.
fn add_name(
    change: &mut Transaction,
    (parent, name): (InodeId, &[u8]),
    inode: InodeId,
) -> Step<Attributes> {
    let stored = change.inode_mut(inode)?;
    stored.links.set(stored.links.get().checked_add(1).ok_or(Error::TooManyLinks)?);
    let attributes = attributes_of(stored);
    let child = Child { inode, file_type: attributes.mode & libc::S_IFMT };
    entries::set(change, parent, name, Some(child))?;
    Ok(attributes)
}

fn prepare_to_link(change: &mut Transaction, inode: InodeId) -> Step<()> {
    match require_sure(change, inode)? {
        stored if is_directory(&stored) => Err(Error::NotPermitted.into()),
        stored if stored.links == 0 && !stored.has_flag(Inode::NEVER_NAMED) => {
            Err(Error::NotFound.into())
        }
        stored if stored.links == u32::MAX => Err(Error::TooManyLinks.into()),
        _ => {
            change.inode_mut(inode)?.changed = now();
            Ok(())
        }
    }
}

fn require_vacant(reading: &mut Transaction, parent: InodeId, name: &[u8]) -> Step<()> {
    entries::find(reading, parent, name)?.map_or(Ok(()), |_| Err(Error::Exists.into()))
}

impl Names {
    pub(crate) async fn create(
        self: &Rc<Self>,
        caller: &Credentials,
        parent: InodeId,
        name: &[u8],
        new: &NewInode,
        open: bool,
    ) -> Attempt<Entry> {
        check_name(name)?;
        FileType::of_mode(new.mode).ok_or(Error::Invalid)?;
        if new.link_target.len() >= inline::BYTES_MAX {
            return Err(Error::NameTooLong.into());
        }
        let _gate = self.pass_gate(parent).await?;
        let inode = self.node.next_inode().await?;
        // Nobody else knows of this lock, so it is outside the order.
        let held = self.locks.lock_exactly(inode, Mode::Exclusive).await?;
        let directory = match self.node.member.cached_mode(lock_of(Kind::Inode, parent)) {
            Mode::Exclusive | Mode::Deferred => self.locks.lock(parent, Mode::Exclusive).await?,
            _ if std::env::var_os("CURE").is_none() => self.locks.lock(parent, Mode::Exclusive).await?,
            Mode::Shared | Mode::Unlocked => {
                let taken = Box::pin(self.take_unless_beaten(caller, parent, name)).await;
                taken.inspect_err(|_| self.node.return_unused_inode(inode))?
            }
        };
        held.only_here.set(true);
        let new = &match judge(self, caller, &directory, new).await? {
            Ok(new) => new,
            Err(refusal) => {
                self.node.return_unused_inode(inode);
                return Err(self.explain_refusal(caller, &directory, name, refusal).await?.into());
            }
        };
        let attributes = if directory.is_deferred() {
            Box::pin(self.create_through_host(&directory, name, inode, new)).await?
        } else {
            let created = self.node.transact(|change| {
                require_vacant(change, parent, name)?;
                let above = attributes_of(&change.inode(parent)?);
                make_inode(change, inode, new, &above)?;
                add_name(change, (parent, name), inode)
            });
            created.await.inspect_err(|setback| {
                if matches!(setback, Setback::Failed(_)) {
                    self.node.return_unused_inode(inode);
                }
            })?
        };
        directory.modified_seconds.set(attributes.changed.seconds);
        self.calls.commit_for(caller).await?;
        held.opens.update(|opens| opens + u32::from(open));
        Ok(self.locks.cacheable_name(&directory, self.locks.cacheable(&held, attributes)))
    }

    /// Locks a directory for a create, unless another node makes the name first. A loser who took the
    /// lock from the winner would count as a second writer, and turn the directory hot for every walk.
    async fn take_unless_beaten(
        self: &Rc<Self>,
        caller: &Credentials,
        parent: InodeId,
        name: &[u8],
    ) -> Attempt<Held> {
        let (member, lock) = (&self.node.member, lock_of(Kind::Inode, parent));
        let is_undisturbed =
            || member.cached_mode(lock) == Mode::Shared && !member.is_called_back(lock);
        if is_undisturbed() {
            self.refuse_known_name(caller, parent, name).await?;
        }
        if is_undisturbed() {
            let request = Request::new(Mode::Exclusive, Wait::ToOust(Deadline::current().end()));
            match self.locks.acquire_inode(parent, request.with_deferral(Deferral::Accept)).await {
                Err(LockError::WouldBlock { .. }) => {}
                outcome => return Ok(outcome.map_err(Error::from)?),
            }
        } else if member.cached_mode(lock) == Mode::Shared {
            // The minimum hold would let the look below come before the rival's turn.
            member.release(lock).await;
        }
        self.refuse_known_name(caller, parent, name).await?;
        Ok(self.locks.lock(parent, Mode::Exclusive).await?)
    }

    /// Only an early way out: the create itself looks again, as does a hot directory's host.
    async fn refuse_known_name(
        self: &Rc<Self>,
        caller: &Credentials,
        parent: InodeId,
        name: &[u8],
    ) -> Attempt<()> {
        let directory = self.locks.lock(parent, Mode::Shared).await?;
        if directory.is_deferred() {
            return Ok(());
        }
        self.calls.check(caller, &directory, Credentials::may_search).await?;
        self.find(&directory, name).await?.map_or(Ok(()), |_| Err(Error::Exists.into()))
    }

    /// The file is an orphan from the start, so it is freed at its last close, or after a crash.
    pub(crate) async fn create_unnamed(
        self: &Rc<Self>,
        caller: &Credentials,
        parent: InodeId,
        new: &NewInode,
    ) -> Attempt<Attributes> {
        if FileType::of_mode(new.mode) != Some(FileType::Regular) {
            return Err(Error::Invalid.into());
        }
        let directory = self.locks.lock(parent, Mode::Shared).await?;
        let new = judge(self, caller, &directory, new).await??;
        let above = self.calls.seen_under_lock(&directory).await?;
        drop(directory);
        let inode = self.node.next_inode().await?;
        let held = self.locks.lock_exactly(inode, Mode::Exclusive).await?;
        held.only_here.set(true);
        let made = self.node.transact(|change| {
            make_inode(change, inode, &new, &above)?;
            change.inode_mut(inode)?.set_flag(Inode::NEVER_NAMED, true);
            links::list_as_orphan(change, inode)?;
            Ok(attributes_of(&change.inode(inode)?))
        });
        let attributes = made.await.inspect_err(|setback| {
            if matches!(setback, Setback::Failed(_)) {
                self.node.return_unused_inode(inode);
            }
        })?;
        held.opens.update(|opens| opens + 1);
        Ok(attributes)
    }

    /// A caller who may search the directory learns that the name exists, rather than that it may
    /// not be made. `O_CREAT` then opens the file.
    async fn explain_refusal(
        self: &Rc<Self>,
        caller: &Credentials,
        directory: &InodeState,
        name: &[u8],
        refusal: Error,
    ) -> Attempt<Error> {
        self.calls.check(caller, directory, Credentials::may_search).await?;
        Ok(if Box::pin(self.find(directory, name)).await?.is_some() {
            Error::Exists
        } else {
            refusal
        })
    }

    async fn create_through_host(
        self: &Rc<Self>,
        parent: &InodeState,
        name: &[u8],
        inode: InodeId,
        new: &Heir,
    ) -> Attempt<Attributes> {
        let above = match parent.deferred().and_then(|deferred| deferred.last_seen.get()) {
            Some(seen) => seen,
            None => self.hosts.sketch(parent).await?,
        };
        let child = Child { inode, file_type: new.inode.mode & libc::S_IFMT };
        let make = |change: &mut Transaction| {
            make_inode(change, inode, new, &above)?;
            let made = change.inode_mut(inode)?;
            made.links += 1;
            Ok(attributes_of(made))
        };
        let change = NameChange::new(child, None, Some(name));
        let wanted = Wanted { change, replaced: None, is_confirmed: false, must_last: false };
        let spare_the_inode = |setback: &Setback| {
            if matches!(setback, Setback::Failed(Error::OverQuota)) {
                self.node.return_unused_inode(inode);
            }
        };
        let claimed = self.hosts.claims.senders.change(&self.hosts, parent, wanted, make).await;
        match claimed.inspect_err(spare_the_inode)? {
            Claimed::Done(attributes) => {
                self.hosts.remember_name(parent, name, child);
                return Ok(attributes);
            }
            Claimed::Occupied(_) => {
                self.node.return_unused_inode(inode);
                return Err(Error::Exists.into());
            }
            Claimed::Declined => {}
        }
        let made = self.node.transact(|change| {
            make_inode(change, inode, new, &above)?;
            // Read first, since a long unsure link takes a block for the moment.
            let made = change.inode(inode)?;
            links::add_unsure(change, inode, (parent.id, name))?;
            Ok(made)
        });
        let attributes = attributes_of(&made.await.inspect_err(spare_the_inode)?);
        let work = Work::Insert { name: Bytes::copy_from_slice(name), child };
        self.change_name_at_host(parent, inode, work, true).await?;
        self.hosts.remember_name(parent, name, child);
        Ok(Attributes { links: attributes.links + 1, ..attributes })
    }

    pub(crate) async fn link(
        self: &Rc<Self>,
        caller: &Credentials,
        inode: InodeId,
        parent: InodeId,
        name: &[u8],
    ) -> Attempt<Entry> {
        check_name(name)?;
        let borders = Borders::around(&self.calls, [parent; 2]).await?;
        let _gate = self.pass_gate(parent).await?;
        let mut locks = LockSet::default();
        self.locks
            .lock_more(&mut locks, [(parent, Deferral::Accept), (inode, Deferral::Refuse)])
            .await?;
        let directory = locks.get(parent);
        let file = self.calls.permissions(caller, locks.get(inode)).await?;
        let above = self.calls.permissions(caller, directory).await?;
        if let Err(refusal) = caller.may_link(&file).and_then(|()| caller.may_change_names(&above))
        {
            return Err(self.explain_refusal(caller, directory, name, refusal).await?.into());
        }
        for state in [directory, locks.get(inode)] {
            if self.calls.seen_under_lock(state).await?.is_immutable {
                return Err(self
                    .explain_refusal(caller, directory, name, Error::NotPermitted)
                    .await?
                    .into());
            }
        }
        if Borders::may_matter(&self.calls) {
            Box::pin(borders.admit_link(&self.calls, &locks, locks.get(inode))).await?;
        }
        let hosted = match directory.deferred() {
            Some(_) => Some(Box::pin(self.link_through_host(directory, name, inode)).await),
            None => None,
        };
        let link = |change: &mut Transaction| {
            require_vacant(change, parent, name)?;
            prepare_to_link(change, inode)?;
            links::note_name(change, inode)?;
            add_name(change, (parent, name), inode)
        };
        let attributes = match hosted {
            // As the host, this node has no doubt to find room for.
            None | Some(Err(Setback::Failed(Error::NoSpace))) => {
                self.transact_on(&locks, link).await?
            }
            Some(linked) => linked?,
        };
        self.calls.note_swept(inode);
        self.calls.commit_for(caller).await?;
        Ok(self
            .locks
            .cacheable_name(locks.get(parent), self.locks.cacheable(locks.get(inode), attributes)))
    }

    async fn link_through_host(
        self: &Rc<Self>,
        parent: &InodeState,
        name: &[u8],
        inode: InodeId,
    ) -> Attempt<Attributes> {
        // The host would take a name that the inode has already for this very work, done before.
        if self.find(parent, name).await?.is_some() {
            return Err(Error::Exists.into());
        }
        let doubt = self.node.transact(|change| {
            prepare_to_link(change, inode)?;
            links::add_unsure(change, inode, (parent.id, name))?;
            Ok(change.inode(inode)?.mode.get() & libc::S_IFMT)
        });
        let child = Child { inode, file_type: doubt.await? };
        let work = Work::Insert { name: Bytes::copy_from_slice(name), child };
        self.change_name_at_host(parent, inode, work, true).await?;
        self.node.inspect(View::Current, |reading| Ok(attributes_of(&reading.inode(inode)?))).await
    }
}
