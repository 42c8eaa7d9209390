//! Compares the whole tree with the model, allowing for what crashes may have undone.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use bytes::Bytes;
use glockworks_cluster::Incarnation;
use glockworks_fs::interface::{InodeId, PAGE_BYTES};
use libc::S_IFDIR;

use super::fact::Fact;
use super::{Inode, Model, UNNAMED, signature};
use crate::files::call::{Call, Listing, Status};

/// Every inode that can be reached by a name or by an open handle.
pub type Survey = BTreeMap<InodeId, Surveyed>;

pub struct Surveyed {
    pub surveyor: Incarnation,
    pub status: Status,
    pub listing: Option<Listing>,
    pub link_target: Bytes,
    /// Each without its trailing zeros.
    pub pages: BTreeMap<u64, Bytes>,
    pub extended: BTreeMap<Bytes, Bytes>,
}

struct Judge<'a> {
    id: InodeId,
    surveyor: Incarnation,
    is_lost: &'a dyn Fn(Incarnation) -> bool,
    is_lenient: bool,
}

impl Judge<'_> {
    fn settle<T: Clone + PartialEq + Debug>(&self, what: impl Debug, fact: &mut Fact<T>, found: T) {
        let possible = fact.possible(self.is_lost);
        assert!(
            self.is_lenient || fact.is_unknown() || possible.contains(&&found),
            "{what:?} of {:x?} is {found:x?}, but can only be one of {possible:x?}",
            self.id
        );
        fact.settle(self.surveyor, found);
    }

    fn settle_all<T: Clone + PartialEq + Debug>(
        &self,
        facts: &mut BTreeMap<Bytes, Fact<Option<T>>>,
        mut found: BTreeMap<Bytes, T>,
    ) {
        found.keys().for_each(|name| _ = facts.entry(name.clone()).or_default());
        for (name, fact) in facts.iter_mut() {
            self.settle(name, fact, found.remove(name));
        }
        facts.retain(|_, fact| fact.history().any(Option::is_some));
    }

    /// A write that was not synced may survive in part, so each byte is judged alone.
    fn settle_page(&self, index: u64, fact: &mut Fact<Bytes>, found: Bytes, size: u64) {
        let possible = fact.possible(self.is_lost);
        let byte_of = |page: &Bytes, at: usize| page.get(at).copied().unwrap_or(0);
        let visible = size.saturating_sub(index * PAGE_BYTES).min(PAGE_BYTES) as usize;
        for at in (0..visible).take_while(|_| !possible.contains(&&found)) {
            let byte = byte_of(&found, at);
            let allowed = || possible.iter().map(|page| byte_of(page, at));
            let is_right = match self.is_lenient {
                true => byte == 0 || byte & 0xf == signature(self.id),
                false => allowed().any(|allowed| allowed == byte),
            };
            assert!(
                is_right,
                "byte {:#x} of {:x?} is {byte:#x}, but can only be one of {:x?}",
                index * PAGE_BYTES + at as u64,
                self.id,
                allowed().collect::<Vec<_>>()
            );
        }
        fact.settle(self.surveyor, found);
    }
}

impl Model {
    /// Gives up on all that `call` could have changed, since a crash may have undone the state
    /// that the model would apply it to. It must still make sense, and show nobody else's bytes.
    pub fn forget_effects_of(&mut self, call: &Call) {
        if !call.changes_something() {
            return;
        }
        let mut renamed: Vec<InodeId> = Vec::new();
        for at in call.names() {
            self.entry(at).forget();
            renamed.extend(self.entry(at).history().flatten());
        }
        match call {
            Call::Create { at, file_type, link_target, .. } => {
                self.add_inode(UNNAMED, at, *file_type, &link_target.0);
                renamed.push(UNNAMED);
            }
            Call::Link(id, _) => renamed.push(*id),
            _ => call.inode().into_iter().for_each(|id| self.inode(id).is_unknown = true),
        }
        renamed.into_iter().for_each(|id| self.inode(id).names.forget());
    }

    /// Checks `survey`, and then believes it.
    pub fn reconcile(
        &mut self,
        surveyor: Incarnation,
        survey: &Survey,
        is_lost: &dyn Fn(Incarnation) -> bool,
    ) {
        let strangers: Vec<_> = survey.keys().filter(|id| !self.inodes.contains_key(id)).collect();
        let (newcomer, unnamed) = (strangers.first().map(|&&id| id), self.inodes.remove(&UNNAMED));
        assert!(strangers.len() <= unnamed.iter().len(), "nobody made {strangers:x?}");
        self.inodes.extend(newcomer.zip(unnamed));
        let mut names = BTreeMap::from([(self.top, 1)]);
        for (&directory, found) in survey {
            for (id, file_type) in found.listing.iter().flat_map(|found| found.entries.values()) {
                *names.entry(*id).or_default() += 1;
                let parent = survey[id].listing.as_ref().map_or(directory, |below| below.parent);
                assert_eq!((parent, *file_type), (directory, survey[id].status.file_type));
            }
        }
        for (&id, inode) in &mut self.inodes {
            let mut judge = Judge { id, surveyor, is_lost, is_lenient: false };
            let names = names.get(&id).copied().unwrap_or(0);
            judge.settle("the count of names", &mut inode.names, names);
            if let Some(found) = survey.get(&id) {
                assert_eq!(found.status.links, found.links_due(names), "the links of {id:x?}");
                judge.surveyor = found.surveyor;
                inode.settle_entries(&judge, found, newcomer);
                judge.is_lenient = std::mem::take(&mut inode.is_unknown);
                inode.settle_the_rest(&judge, found);
            }
        }
        self.drop_unreachable(survey);
    }

    /// An inode that is gone must stay in the model while a crash could bring it back.
    fn drop_unreachable(&mut self, survey: &Survey) {
        let entries = self.inodes.values().flat_map(|inode| inode.entries.values());
        let remembered: BTreeSet<InodeId> =
            entries.flat_map(|entry| entry.history().flatten().copied()).collect();
        for (_, gone) in self.inodes.iter_mut().filter(|(id, _)| !survey.contains_key(id)) {
            gone.entries.values_mut().for_each(Fact::blank_out);
        }
        self.inodes.retain(|id, _| survey.contains_key(id) || remembered.contains(id));
    }
}

impl Surveyed {
    fn links_due(&self, names: u32) -> u32 {
        let Some(listing) = &self.listing else { return names };
        assert_eq!((names, &listing.repeated[..]), (1, &[][..]), "{:x?}", self.status.inode);
        2 + listing.entries.values().filter(|(_, file_type)| *file_type == S_IFDIR).count() as u32
    }
}

impl Inode {
    fn settle_entries(&mut self, judge: &Judge, found: &Surveyed, newcomer: Option<InodeId>) {
        for entry in self.entries.values_mut() {
            entry.rename_value(&Some(UNNAMED), newcomer.or(Some(UNNAMED)));
        }
        let entries = found.listing.iter().flat_map(|listing| &listing.entries);
        let entries = entries.map(|(name, (id, _))| (name.clone(), *id));
        judge.settle_all(&mut self.entries, entries.collect());
    }

    fn settle_the_rest(&mut self, judge: &Judge, found: &Surveyed) {
        let Status { file_type, ownership, size, .. } = found.status;
        assert_eq!((file_type, &found.link_target), (self.file_type, &self.link_target));
        judge.settle("the ownership", &mut self.ownership, ownership);
        judge.settle("the size", &mut self.contents.size, size);
        judge.settle_all(&mut self.extended, found.extended.clone());
        found.pages.keys().for_each(|&index| _ = self.contents.pages.entry(index).or_default());
        for (&index, page) in &mut self.contents.pages {
            let found = found.pages.get(&index).cloned().unwrap_or_default();
            judge.settle_page(index, page, found, size);
        }
        self.contents.pages.retain(|_, page| page.history().any(|page| !page.is_empty()));
    }
}
