//! Reading and changing access control lists.
//!
//! A list is changed only under the inode's exclusive lock, as a mode is, and never by a host.

use std::rc::Rc;

use bytes::Bytes;
use glockworks_cluster::Mode;

use super::Calls;
use super::attributes::{Audience, Untold};
use crate::access::{AccessList, Credentials, ListKind, Protection};
use crate::coherence::InodeState;
use crate::coherence::acquaintances::Class;
use crate::hot::{Work, answer};
use crate::interface::{Error, InodeId};
use crate::setback::{Attempt, Setback};
use crate::volume::attributes::{attributes_of, now, require_sure, set_permissions};
use crate::volume::lists;

impl Calls {
    /// The list as it is stored. The caller has held the inode's lock since it read `protection`.
    pub(crate) async fn stored_list(
        self: &Rc<Self>,
        state: &InodeState,
        protection: &Protection,
        kind: ListKind,
    ) -> Attempt<Option<Rc<AccessList>>> {
        if !protection.lists.has(kind) {
            return Ok(None);
        }
        let deferred = state.deferred();
        let kept = deferred.as_ref().map(|it| it.last_seen.list(kind));
        if let Some(list) = kept.and_then(|kept| kept.get()) {
            return Ok(Some(Rc::clone(list)));
        }
        let list = Rc::new(Box::pin(self.fetch_list(state, kind)).await?);
        kept.inspect(|kept| _ = kept.set(Rc::clone(&list)));
        Ok(Some(list))
    }

    async fn fetch_list(
        self: &Rc<Self>,
        state: &InodeState,
        kind: ListKind,
    ) -> Attempt<AccessList> {
        let work = Work::ExtendedAttribute(Bytes::from_static(kind.name()));
        let list = match self.hosts.perform(state, work).await {
            Err(Setback::Failed(Error::NoSuchAttribute)) => None,
            outcome => AccessList::decode(&answer!(Bytes, outcome?)),
        };
        let place = self.node.geometry.inode_place(state.id.0);
        list.ok_or_else(|| place.damage("has lost an access control list").into())
    }

    /// Anybody who can reach an inode may see its lists.
    pub(crate) async fn show_list(
        self: &Rc<Self>,
        inode: InodeId,
        kind: ListKind,
    ) -> Attempt<Bytes> {
        let held = self.locks.lock(inode, Mode::Shared).await?;
        let file = self.protection(&held).await?;
        let list = self.stored_list(&held, &file, kind).await?.ok_or(Error::NoSuchAttribute)?;
        Ok(Bytes::from(match kind {
            ListKind::Access => Rc::unwrap_or_clone(list).under_mode(file.mode).encode(),
            ListKind::Default => list.encode(),
        }))
    }

    /// Sets a list, or with no `value` removes it, whether or not there is one.
    pub(crate) async fn change_list(
        self: &Rc<Self>,
        caller: &Credentials,
        inode: InodeId,
        kind: ListKind,
        value: Option<&[u8]>,
    ) -> Attempt<Untold> {
        let list =
            value.map(|value| AccessList::decode(value).ok_or(Error::Invalid)).transpose()?;
        let held = self.locks.lock_exactly(inode, Mode::Exclusive).await?;
        let before = self.protection(&held).await?;
        self.require_mutable(&held).await?;
        let lasting_bits = caller.may_set_list(&before)?;
        let after = self.node.transact(|change| {
            if !kind.suits(&require_sure(change, inode)?) && list.is_some() {
                return Err(Error::Denied.into());
            }
            let stored = change.inode_mut(inode)?;
            stored.changed = now();
            if let (ListKind::Access, Some(list)) = (kind, &list) {
                set_permissions(stored, list.imposed_on(before.mode) & lasting_bits);
            }
            let to_keep =
                list.as_ref().filter(|it| kind == ListKind::Default || !it.is_only_a_mode());
            lists::store(change, inode, kind, to_keep)?;
            Ok(Protection::from(&attributes_of(&change.inode(inode)?)))
        });
        let is_news = before.must_announce(&after.await?) && !held.only_here.get();
        let audience = if is_news {
            Audience::Acquaintances(Class::of(before.mode))
        } else {
            Audience::Nobody
        };
        let untold = Untold::new(self, inode, audience);
        self.commit_for(caller).await?;
        Ok(untold)
    }
}
