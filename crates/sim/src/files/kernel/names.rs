//! The kernel's cache of names and missing names, and the calls that change directories.

use std::collections::BTreeMap;

use bytes::Bytes;
use glockworks_fs::access::Credentials;
use glockworks_fs::interface::{
    Attributes, Cacheable, Entry, Error, InodeId, Listed, NewInode, Operations, Result,
};
use glockworks_runtime::now;

use super::Kernel;
use crate::farm::in_time;
use crate::files::call::{Answer, Call, FIRST_OWNERSHIP, Listing, Name};
use crate::world::world;

impl Kernel {
    pub(super) async fn lookup(&self, at: &Name) -> Result<Answer> {
        if let Some(target) = self.cached_name(at) {
            world().count("answers from the kernel's caches", 1);
            let Some(target) = target else { return Ok(Answer::Missing) };
            return Ok(Answer::Status(self.attributes(target).await?.into()));
        }
        let directory = self.inode(at.directory);
        let mut may_start_over = true;
        loop {
            let found = {
                let _locked = directory.lock.read().await;
                self.ask_for_name(at).await?
            };
            let Some(found) = found else { return Ok(Answer::Missing) };
            if !found.keep_for.is_zero() {
                return Ok(Answer::Status(found.value.into()));
            }
            // The kernel shows no attributes that have run out. If the inode has gone, it starts
            // over, but only once.
            match self.attributes(found.value.inode).await {
                Err(Error::Stale) if std::mem::take(&mut may_start_over) => {}
                fresh => return Ok(Answer::Status(fresh?.into())),
            }
        }
    }

    pub(in crate::files) fn cached_name(&self, at: &Name) -> Option<Option<InodeId>> {
        let cached = self.inode(at.directory).names.borrow().get(&at.name).copied();
        cached.filter(|(_, until)| now() < *until).map(|(target, _)| target)
    }

    async fn ask_for_name(&self, at: &Name) -> Result<Option<Cacheable<Attributes>>> {
        let changes_before = self.local_changes.get();
        let answer =
            in_time(at, self.filesystem().lookup(Credentials::ROOT, at.directory, &at.name))
                .await?;
        let target = answer.value.map(|attributes| attributes.value.inode);
        let kept = (target, self.expiry(&answer));
        self.inode(at.directory).names.borrow_mut().insert(at.name.clone(), kept);
        Ok(answer.value.inspect(|&attributes| _ = self.keep_attributes(attributes, changes_before)))
    }

    pub(super) async fn create(
        &self,
        at: &Name,
        file_type: u32,
        link_target: Bytes,
        open: bool,
    ) -> Result<Answer> {
        let (user, group) = (FIRST_OWNERSHIP.user, FIRST_OWNERSHIP.group);
        let mode = file_type | FIRST_OWNERSHIP.permissions;
        let new = NewInode { mode, user, group, link_target, ..NewInode::default() };
        let (call, changes_before) =
            (Call::create(at.clone(), file_type), self.local_changes.get());
        let creation =
            self.filesystem().create(Credentials::ROOT, at.directory, &at.name, new, open);
        let entry = self.change_names(&call, creation).await?;
        let attributes = self.keep_name(at, &entry);
        self.keep_attributes(entry.value, changes_before);
        self.inode(attributes.inode).handles.update(|handles| handles + u32::from(open));
        Ok(Answer::Status(attributes.into()))
    }

    pub(super) async fn link(&self, inode: InodeId, at: &Name) -> Result<()> {
        let link = self.filesystem().link(Credentials::ROOT, inode, at.directory, &at.name);
        let entry = self.change_names(&Call::Link(inode, at.clone()), link).await;
        self.forget_attributes(inode);
        self.keep_name(at, &entry?);
        Ok(())
    }

    fn keep_name(&self, at: &Name, entry: &Entry) -> Attributes {
        let kept = (Some(entry.value.value.inode), self.expiry(entry));
        self.inode(at.directory).names.borrow_mut().insert(at.name.clone(), kept);
        entry.value.value
    }

    /// The file system recalls nothing for a change that came through this kernel, which must
    /// itself forget the names and the attributes of all that they stood for.
    pub(super) async fn change_names<T>(
        &self,
        call: &Call,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let names = call.names();
        let directories: BTreeMap<_, _> =
            names.iter().map(|at| (at.directory, self.inode(at.directory))).collect();
        let mut locked = Vec::new();
        for directory in directories.values() {
            locked.push(directory.lock.write().await);
        }
        let mut affected: Vec<InodeId> = directories.keys().copied().collect();
        if !matches!(call, Call::Create { .. } | Call::Link(..)) {
            for at in &names {
                affected.extend(match self.cached_name(at) {
                    Some(target) => target,
                    None => self.ask_for_name(at).await?.map(|attributes| attributes.value.inode),
                });
            }
        }
        let result = self.ask(call, work).await;
        for at in names {
            directories[&at.directory].names.borrow_mut().remove(&at.name);
        }
        affected.into_iter().for_each(|inode| self.forget_attributes(inode));
        result
    }

    pub(super) async fn list(&self, id: InodeId) -> Result<Listing> {
        let (directory, limit) = (self.inode(id), world().dice.magnitude(1..200) as usize);
        let mut listed = Vec::new();
        loop {
            let position = listed.last().map_or(0, |last: &Listed| last.next_position);
            let _locked = directory.lock.read().await;
            let more = in_time(Call::List(id), self.filesystem().list(id, position, limit)).await?;
            assert!(more.len() <= limit, "a listing of {limit} has {} entries", more.len());
            if more.is_empty() {
                break;
            }
            listed.extend(more);
        }
        let [own, parent, rest @ ..] = &listed[..] else { panic!("a listing lacks . or ..") };
        assert_eq!((&*own.name, own.inode, &*parent.name), (&b"."[..], id, &b".."[..]));
        let (entries, repeated) = Default::default();
        let mut listing = Listing { parent: parent.inode, entries, repeated };
        for entry in rest {
            let described = (entry.inode, entry.file_type);
            if listing.entries.insert(entry.name.clone(), described).is_some() {
                listing.repeated.push(entry.name.clone());
            }
        }
        Ok(listing)
    }
}
