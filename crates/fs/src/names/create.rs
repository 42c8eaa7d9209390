//! New names, for new inodes and for old ones.

use std::rc::Rc;

use bytes::Bytes;
use glockworks_cluster::{Deferral, Mode};
use glockworks_format::{FileType, Inode, inline};

use super::{Child, check_name, entries, links, require_sure};
use crate::attributes::{attributes_of, is_directory, now, touch};
use crate::hosting::Work;
use crate::interface::{Attributes, Entry, Error, InodeId, NewInode};
use crate::locking::{InodeState, LockSet};
use crate::node::Node;
use crate::setback::{Attempt, Setback};
use crate::space;
use crate::storage::{Step, Transaction};

/// Makes an inode whose count does not yet include its name.
fn make_inode(
    change: &mut Transaction,
    inode: InodeId,
    new: &NewInode,
    parent: InodeId,
    (parent_mode, parent_group): (u32, u32),
) -> Step<()> {
    if !space::claim_inode(change, inode)? {
        return Err(Setback::Changed.into());
    }
    let geometry = change.geometry;
    let sector = change.create_block(geometry.inode_place(inode.0));
    let stored = Inode::initialize(sector, geometry, inode.0, new.mode);
    let inherits = parent_mode & libc::S_ISGID;
    stored.user.set(new.user);
    stored.group.set(if inherits != 0 { parent_group } else { new.group });
    stored.device.set(new.device);
    stored.size.set(new.link_target.len() as u64);
    touch(stored);
    stored.accessed = stored.modified;
    if is_directory(stored) {
        stored.mode |= inherits;
        stored.links.set(1);
        stored.parent.set(parent.0);
    }
    if !new.link_target.is_empty() {
        inline::write(change, change.tree(inode), &new.link_target)?;
    }
    Ok(())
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

fn require_vacant(reading: &mut Transaction, parent: InodeId, name: &[u8]) -> Step<()> {
    entries::find(reading, parent, name)?.map_or(Ok(()), |_| Err(Error::Exists.into()))
}

impl Node {
    pub(crate) async fn create(
        self: &Rc<Self>,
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
        let inode = self.next_inode().await?;
        // Nobody else knows of this lock, so it is outside the order.
        let held = self.lock_exactly(inode, Mode::Exclusive).await?;
        let directory = self.lock(parent, Mode::Exclusive).await?;
        held.only_here.set(true);
        let attributes = if directory.is_deferred() {
            Box::pin(self.create_through_host(&directory, name, inode, new)).await?
        } else {
            let created = self.transact(|change| {
                require_vacant(change, parent, name)?;
                let above = change.inode(parent)?;
                make_inode(change, inode, new, parent, (above.mode.get(), above.group.get()))?;
                add_name(change, (parent, name), inode)
            });
            created.await.inspect_err(|setback| {
                if matches!(setback, Setback::Failed(_)) {
                    self.return_unused_inode(inode);
                }
            })?
        };
        directory.modified_seconds.set(attributes.changed.seconds);
        held.opens.update(|opens| opens + u32::from(open));
        Ok(self.cacheable_name(&directory, self.cacheable(&held, attributes)))
    }

    async fn create_through_host(
        self: &Rc<Self>,
        parent: &InodeState,
        name: &[u8],
        inode: InodeId,
        new: &NewInode,
    ) -> Attempt<Attributes> {
        let above = match parent.deferred().and_then(|deferred| deferred.last_seen.get()) {
            Some(seen) => seen,
            None => self.describe(parent).await?.attributes,
        };
        let made = self.transact(|change| {
            make_inode(change, inode, new, parent.id, (above.mode, above.group))?;
            // Read first, since a long unsure link takes a block for the moment.
            let made = change.inode(inode)?;
            links::add_unsure(change, inode, (parent.id, name))?;
            Ok(made)
        });
        let attributes = attributes_of(&made.await?);
        let child = Child { inode, file_type: new.mode & libc::S_IFMT };
        let work = Work::Insert { name: Bytes::copy_from_slice(name), child };
        self.change_name_at_host(parent, inode, work, true).await?;
        self.remember_name(parent, name, child);
        Ok(Attributes { links: attributes.links + 1, ..attributes })
    }

    pub(crate) async fn link(
        self: &Rc<Self>,
        inode: InodeId,
        parent: InodeId,
        name: &[u8],
    ) -> Attempt<Entry> {
        check_name(name)?;
        let mut locks = LockSet::default();
        self.lock_more(&mut locks, [(parent, Deferral::Accept), (inode, Deferral::Refuse)]).await?;
        let linked = self.transact_on(&locks, |change| {
            require_vacant(change, parent, name)?;
            match require_sure(change, inode)? {
                stored if is_directory(&stored) => return Err(Error::NotPermitted.into()),
                stored if stored.links == 0 => return Err(Error::NotFound.into()),
                _ => change.inode_mut(inode)?.changed = now(),
            }
            add_name(change, (parent, name), inode)
        });
        let attributes = linked.await?;
        Ok(self.cacheable_name(locks.get(parent), self.cacheable(locks.get(inode), attributes)))
    }
}
