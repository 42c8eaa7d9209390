//! An inode's attributes, plain and extended.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_cluster::{Incarnation, Mode};
use glockworks_format::quotas::TABLE_NAME;
use glockworks_format::{FileType, NAME_BYTES_MAX, extended_attributes, inline};
use glockworks_runtime::timeout;

use super::{Calls, GUESS_PATIENCE};
use crate::access::{Credentials, Rights};
use crate::coherence::acquaintances::Class;
use crate::coherence::{ALL_PAGES, Held, InodeState};
use crate::hot::{Work, answer};
use crate::interface::{
    AttributeChanges, Attributes, Cacheable, Error, ExtendedAttributeMode, InodeId, Result,
    SizeHold,
};
use crate::node::patient;
use crate::peers::messages::Message;
use crate::setback::{Attempt, Setback};
use crate::volume::View;
use crate::volume::attributes::{apply, attributes_of, now, sets_a_date};

/// The longest list of names that `listxattr` can return.
const NAME_LIST_BYTES_MAX: usize = 64 << 10;
/// Nothing keeps a hot directory's size and times up to date here, so they must not get too old.
/// And its host ends the deferral only if it sees calls.
const OUTLINE_LIFE: Duration = Duration::from_secs(1);

/// Who must hear of a change of attributes before it returns.
pub(crate) enum Audience {
    Nobody,
    /// The file has become shorter.
    Watchers(Vec<Incarnation>),
    /// The inode has new owners or permissions.
    Acquaintances(Class),
}

/// A change stands even if its call then runs out of time, so its audience is told when this is dropped.
pub(crate) struct Untold {
    calls: Rc<Calls>,
    inode: InodeId,
    pub(crate) audience: Audience,
}

impl Untold {
    pub(super) fn new(calls: &Rc<Calls>, inode: InodeId, audience: Audience) -> Self {
        // The call will not return for a while, and this node's kernel must not go on by the old rights.
        if matches!(audience, Audience::Acquaintances(_)) {
            calls.locks.upper.refresh_attributes(inode);
        }
        Self { calls: Rc::clone(calls), inode, audience }
    }

    /// Call with no lock held.
    pub(crate) async fn tell(mut self) -> Result<()> {
        let Self { calls, inode, audience } = &self;
        calls.node.call(async || calls.announce(*inode, audience).await).await?;
        self.audience = Audience::Nobody;
        Ok(())
    }
}

impl Drop for Untold {
    fn drop(&mut self) {
        let (node, inode) = (Rc::clone(&self.calls), self.inode);
        match std::mem::replace(&mut self.audience, Audience::Nobody) {
            Audience::Nobody => {}
            audience => self
                .calls
                .node
                .tasks
                .spawn(async move { _ = node.announce(inode, &audience).await }),
        }
    }
}

impl Calls {
    pub(crate) fn outline(self: &Rc<Self>, directory: InodeId) -> Option<Attributes> {
        let deferred = self.locks.inodes.get(directory)?.deferred()?;
        let seen = deferred.last_seen.of_directory();
        let seen = seen.filter(|_| !self.node.member.lease_left().is_zero())?;
        // The caller may have the kernel's lock on the directory, and must not wait.
        if deferred.described_at.get().elapsed() >= OUTLINE_LIFE {
            deferred.described_at.set(glockworks_runtime::now());
            let this = Rc::clone(self);
            self.node.tasks.spawn(async move {
                let renew = this.node.call(async || {
                    this.hosts.sketch(&*this.locks.lock(directory, Mode::Shared).await?).await
                });
                let _only_for_the_future = timeout(GUESS_PATIENCE, renew).await;
            });
        }
        Some(seen)
    }

    pub(crate) fn outline_of_file(&self, file: InodeId) -> Option<Attributes> {
        let deferred = self.locks.inodes.get(file)?.deferred()?;
        let seen = Attributes {
            size: deferred.last_seen.expected_size(),
            ..deferred.last_seen.of_plain_file()?
        };
        Some(seen).filter(|_| !self.node.member.lease_left().is_zero())
    }

    /// What [`Self::attributes`] would answer, if that needs no wait.
    pub(crate) fn attributes_at_once(&self, inode: InodeId) -> Option<Cacheable<Attributes>> {
        // Claims on a directory's names may have changed its times.
        let state = self.locks.at_hand(inode).filter(|_| !self.node.space.rolls.has(inode))?;
        let attributes = self
            .node
            .inspect_at_once(|reading| crate::volume::attributes::describe(reading, inode))?;
        Some(self.locks.cacheable(&state, attributes))
    }

    pub(crate) async fn attributes(
        self: &Rc<Self>,
        inode: InodeId,
    ) -> Attempt<Cacheable<Attributes>> {
        let describe = async |held: &Held| {
            let attributes = self.hosts.describe(held).await?;
            Ok(self.locks.cacheable(held, attributes))
        };
        match self
            .locks
            .unless_size_is_held(inode, Mode::Shared, self.locks.lock(inode, Mode::Shared))
            .await
        {
            Ok(held) => describe(&held?).await,
            Err(lent) => describe(&lent).await,
        }
    }

    pub(crate) async fn set_attributes(
        self: &Rc<Self>,
        caller: &Credentials,
        inode: InodeId,
        asked: AttributeChanges,
    ) -> Attempt<(Cacheable<Attributes>, Untold)> {
        let untold = |audience| Untold::new(self, inode, audience);
        let resizes = asked.size.is_some();
        if asked.user.is_some() && !resizes && self.node.space.limits.table().is_some() {
            Box::pin(self.hosts.prepare_for_new_payer(inode)).await;
        }
        let mut held = self.locks.lock(inode, Mode::Exclusive).await?;
        let mut before = self.permissions(caller, &held.state).await?;
        let mut changes = caller.may_change(&before, asked)?;
        if held.state.is_deferred() {
            match self.change_at_host(&held.state, changes).await {
                // A host needs room for a receipt, which the holder of the exclusive lock does not.
                Err(Setback::Changed | Setback::Failed(Error::NoSpace)) => {}
                outcome => {
                    let mut attributes = outcome?;
                    if let Some(deferred) = held.state.deferred() {
                        attributes = deferred.last_seen.note(attributes);
                    }
                    return Ok((
                        self.locks.cacheable(&held.state, attributes),
                        untold(Audience::Nobody),
                    ));
                }
            }
            drop(held);
            held = self.locks.lock_exactly(inode, Mode::Exclusive).await?;
            before = self.permissions(caller, &held.state).await?;
            changes = caller.may_change(&before, asked)?;
        }
        if sets_a_date(&changes) && !resizes {
            self.locks.recall_pages(&held.state, ALL_PAGES, true).await;
        }
        if let Some(size) = changes.size {
            // A kernel drops every page as it takes a smaller size, and shows no progress meanwhile.
            if size < self.hosts.size_in_this_tenure(&held).await? {
                self.hosts.prepare_to_change(&held, ALL_PAGES).await?;
            }
            self.locks.upper.bytes_will_change(inode, size..u64::MAX);
        }
        let changed = self.hosts.transact_resizing(&held.state, |change| {
            let old_size = change.inode(inode)?.bytes();
            apply(change, inode, &changes)?;
            Ok((old_size, attributes_of(&change.inode(inode)?)))
        });
        let (old_size, attributes) = changed.await?;
        self.note_swept(inode);
        if attributes.size < old_size {
            held.state.note_shrink();
        }
        let mut watchers = self.sizes.watchers(&held.state).members();
        watchers.retain(|&watcher| watcher != self.node.member.incarnation());
        // A truncate can only clear set-id bits, and must not wait for every node.
        let is_news =
            !resizes && !held.state.only_here.get() && before.must_announce(&(&attributes).into());
        let audience = if is_news {
            Audience::Acquaintances(Class::of(before.mode))
        } else if resizes && attributes.size < old_size && !watchers.is_empty() {
            Audience::Watchers(watchers)
        } else {
            Audience::Nobody
        };
        let untold = untold(audience);
        self.commit_for(caller).await?;
        Ok((self.locks.cacheable(&held.state, attributes), untold))
    }

    /// Call with no lock held.
    pub(crate) async fn announce(&self, inode: InodeId, audience: &Audience) -> Attempt<()> {
        match audience {
            Audience::Nobody => Ok(()),
            Audience::Watchers(watchers) => {
                self.sizes.announce_lower_size(inode, watchers, Message::Shrunk).await
            }
            Audience::Acquaintances(class) => self.peers.announce_protection(inode, *class).await,
        }
    }

    async fn change_at_host(
        self: &Rc<Self>,
        state: &InodeState,
        changes: AttributeChanges,
    ) -> Attempt<Attributes> {
        let mut last_page: Option<u64> = None;
        loop {
            let pages = last_page.map_or(0..0, |page| page..page + 1);
            let _pages = self.hosts.lock_pages(state, pages, Mode::Exclusive).await?;
            let work = |serial| Work::SetAttributes { changes, last_page, serial };
            match self.hosts.perform_once(state, work).await {
                Err(Setback::EndsIn(page)) => last_page = Some(page),
                outcome => return Ok(answer!(Description, outcome?)),
            }
        }
    }

    pub(crate) async fn read_link(self: &Rc<Self>, inode: InodeId) -> Attempt<Bytes> {
        let _held = self.locks.lock_exactly(inode, Mode::Shared).await?;
        self.node
            .inspect(View::Current, |reading| match reading.inode(inode)?.file_type() {
                Some(FileType::SymbolicLink) => {
                    Ok(inline::read(reading, reading.tree(inode))?.into())
                }
                _ => Err(Error::Invalid.into()),
            })
            .await
    }

    pub(crate) async fn extended_attribute(
        self: &Rc<Self>,
        caller: &Credentials,
        inode: InodeId,
        name: &[u8],
    ) -> Attempt<Bytes> {
        let held = self.locks.lock(inode, Mode::Shared).await?;
        self.check(caller, &held, |it, file| it.may_use_extended(file, name, Rights::READ)).await?;
        let work = Work::ExtendedAttribute(Bytes::copy_from_slice(name));
        Ok(answer!(Bytes, self.hosts.perform(&held, work).await?))
    }

    /// Stops early if there are more than Linux can list, since the caller will refuse them anyway.
    pub(crate) async fn extended_attribute_names(
        self: &Rc<Self>,
        inode: InodeId,
    ) -> Attempt<Vec<Bytes>> {
        let (mut names, mut listed_bytes, mut next) = (Vec::new(), 0, Some(0));
        while let Some(position) = next.filter(|_| listed_bytes <= NAME_LIST_BYTES_MAX) {
            let held = self.locks.lock(inode, Mode::Shared).await?;
            let (work, found) = (Work::ExtendedAttributeNames { position }, names.len());
            let (more, following) = answer!(Names, self.hosts.perform(&held, work).await?);
            names.extend(more.into_iter().filter(|name| name != TABLE_NAME));
            // Ordinary users are not shown trusted names, so those must not crowd out the rest.
            let shown = names[found..].iter().filter(|name| !name.starts_with(b"trusted."));
            listed_bytes += shown.map(|name| name.len() + 1).sum::<usize>();
            next = following;
        }
        Ok(names)
    }

    /// Sets an extended attribute, or with no `value` removes it.
    pub(crate) async fn change_extended_attribute(
        self: &Rc<Self>,
        caller: &Credentials,
        inode: InodeId,
        name: &[u8],
        value: Option<&[u8]>,
        mode: ExtendedAttributeMode,
    ) -> Attempt<()> {
        let too_long =
            value.is_some_and(|value| value.len() > extended_attributes::VALUE_BYTES_MAX);
        if name.is_empty() || name.len() > NAME_BYTES_MAX || too_long {
            return Err(Error::Invalid.into());
        }
        let held = self.locks.lock_exactly(inode, Mode::Exclusive).await?;
        self.check(caller, &held, |it, file| it.may_use_extended(file, name, Rights::WRITE))
            .await?;
        self.require_mutable(&held).await?;
        self.node
            .transact(|change| {
                change.inode(inode)?;
                let tree = change.tree(inode);
                match (extended_attributes::contains(change, tree, name)?, mode, value) {
                    (true, ExtendedAttributeMode::CreateOnly, _) => {
                        return Err(Error::Exists.into());
                    }
                    (false, ExtendedAttributeMode::ReplaceOnly, _) | (false, _, None) => {
                        return Err(Error::NoSuchAttribute.into());
                    }
                    (true, _, None) => _ = extended_attributes::remove(change, tree, name)?,
                    (_, _, Some(value)) => {
                        change.answer_to_quotas(inode);
                        extended_attributes::set(change, tree, name, value)?
                            .or(Err(Error::NoSpace))?;
                    }
                }
                change.inode_mut(inode)?.changed = now();
                Ok(())
            })
            .await?;
        self.commit_for(caller).await
    }

    pub(crate) async fn hold_size(
        self: &Rc<Self>,
        inode: InodeId,
        writable: bool,
    ) -> Attempt<SizeHold> {
        let mode = if writable { Mode::Exclusive } else { Mode::Shared };
        let acquire = self.locks.acquire_inode(inode, patient(mode));
        let held = match self.locks.unless_size_is_held(inode, mode, acquire).await {
            Ok(held) => Rc::new(held?),
            Err(lent) => lent,
        };
        let attributes = self.hosts.describe(&held).await?;
        Ok(self.locks.lend(held, mode, attributes))
    }
}
