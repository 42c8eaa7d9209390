//! The reference model: one tree of files, on one machine, that takes one call at a time.

mod contents;
mod fact;
mod reconcile;
mod refusals;

use std::collections::BTreeMap;

use bytes::Bytes;
use glockworks_cluster::Incarnation;
use glockworks_fs::interface::{Error, InodeId, RenameMode, Seek, SpaceChange, WriteAt};
use libc::S_IFDIR;

use contents::Contents;
pub use contents::{signature, trimmed};
pub use fact::Author;
use fact::Fact;
pub use reconcile::{Survey, Surveyed};

use super::call::{Answer, Call, Data, FIRST_OWNERSHIP, Listing, Name, Ownership, Status};

/// Stands for the inode that an interrupted call may have created.
const UNNAMED: InodeId = InodeId(0);

#[derive(Clone, Debug, Default)]
pub struct Inode {
    pub file_type: u32,
    link_target: Bytes,
    born_as: Option<Name>,
    /// How many entries point to it.
    names: Fact<u32>,
    ownership: Fact<Ownership>,
    pub contents: Contents,
    entries: BTreeMap<Bytes, Fact<Option<InodeId>>>,
    extended: BTreeMap<Bytes, Fact<Option<Bytes>>>,
    /// As for a [`Fact`], of all but its names and entries.
    is_unknown: bool,
}

impl Inode {
    fn new(file_type: u32) -> Self {
        Self { file_type, ownership: Fact::new(FIRST_OWNERSHIP), ..Self::default() }
    }

    pub fn entries(&self) -> impl Iterator<Item = (&Bytes, InodeId)> {
        self.entries.iter().filter_map(|(name, entry)| Some((name, (*entry.get())?)))
    }

    pub fn is_named(&self) -> bool {
        *self.names.get() > 0
    }

    pub fn size(&self) -> u64 {
        *self.contents.size.get()
    }
}

pub struct Model {
    /// The directory that holds the tree, and the one that holds that.
    pub top: InodeId,
    above: InodeId,
    pub inodes: BTreeMap<InodeId, Inode>,
}

impl Model {
    pub fn new(top: InodeId, above: InodeId) -> Self {
        let directory = Inode { names: Fact::new(1), ..Inode::new(S_IFDIR) };
        Self { top, above, inodes: BTreeMap::from([(top, directory)]) }
    }

    pub fn target(&self, at: &Name) -> Option<InodeId> {
        *self.inodes[&at.directory].entries.get(&at.name)?.get()
    }

    pub fn a_name_of(&self, id: InodeId) -> Option<Name> {
        self.inodes.iter().find_map(|(&directory, inode)| {
            let (name, _) = inode.entries().find(|&(_, target)| target == id)?;
            Some(Name::new(directory, name.clone()))
        })
    }

    /// The names that lead to it, from the top down.
    pub fn path_to(&self, id: InodeId) -> Vec<Name> {
        let upwards = std::iter::successors(self.a_name_of(id), |at| self.a_name_of(at.directory));
        let mut path: Vec<Name> = upwards.collect();
        path.reverse();
        path
    }

    /// Checks what the file system made of `call`, and takes the call's effect.
    pub fn check(&mut self, caller: Incarnation, call: &Call, result: Result<Answer, Error>) {
        let refusals = self.refusals(call);
        let answer = match result {
            Err(error) if refusals.contains(&error) => return,
            Ok(answer) if refusals.is_empty() => answer,
            Err(Error::PastTheEnd) if self.has_no_more_data(call) => return,
            _ => panic!("{call:x?} gave {result:x?}, but the model allows errors {refusals:?}"),
        };
        if let Call::Seek(id, offset, to) = *call {
            return self.check_seek(id, offset, to, answer.number());
        }
        let created = if let Answer::Status(status) = answer { status.inode } else { UNNAMED };
        let expected = self.apply(Author { life: caller, is_certain: true }, call, created);
        if let (Answer::Data(Data(got)), Answer::Data(Data(expected))) = (&answer, &expected)
            && let Some(at) = got.iter().zip(expected).position(|(got, expected)| got != expected)
        {
            panic!("{call:x?}: byte {at:#x} of it is {:#x}, not {:#x}", got[at], expected[at]);
        }
        let is_blind_append =
            matches!((call, &answer), (Call::Write(_, WriteAt::End, _), Answer::Done));
        assert!(
            answer == expected || is_blind_append,
            "{call:x?} gave {answer:x?}, not {expected:x?}"
        );
    }

    /// Allows for a call that was interrupted, and so may or may not have taken effect.
    pub fn suppose(&mut self, caller: Incarnation, call: &Call) {
        if call.changes_something() && self.refusals(call).is_empty() {
            self.apply(Author { life: caller, is_certain: false }, call, UNNAMED);
        }
    }

    fn has_no_more_data(&self, call: &Call) -> bool {
        let Call::Seek(id, offset, Seek::Data) = *call else { return false };
        self.inodes[&id].contents.is_zero(offset..self.inodes[&id].size())
    }

    /// A file system may call zeros either data or a hole, but must skip nothing else.
    fn check_seek(&self, id: InodeId, offset: u64, to: Seek, found: u64) {
        let (contents, size) = (&self.inodes[&id].contents, self.inodes[&id].size());
        let is_right = match to {
            Seek::Data => (offset..size).contains(&found) && contents.is_zero(offset..found),
            Seek::Hole => (offset..=size).contains(&found) && contents.is_zero(found..found + 1),
        };
        assert!(is_right, "seeking {to:?} from {offset:#x} in {id:x?} found {found:#x}");
    }

    fn inode(&mut self, id: InodeId) -> &mut Inode {
        self.inodes.get_mut(&id).expect("calls name only inodes that the model has")
    }

    fn entry(&mut self, at: &Name) -> &mut Fact<Option<InodeId>> {
        self.inode(at.directory).entries.entry(at.name.clone()).or_default()
    }

    fn extended(&mut self, id: InodeId, name: &Bytes) -> &mut Fact<Option<Bytes>> {
        self.inode(id).extended.entry(name.clone()).or_default()
    }

    fn apply(&mut self, author: Author, call: &Call, created: InodeId) -> Answer {
        let caller = author.life;
        match call {
            Call::Lookup(at) => {
                let target = *self.entry(at).seen_by(caller);
                return target.map_or(Answer::Missing, |id| self.status(caller, id));
            }
            Call::Stat(id) => return self.status(caller, *id),
            Call::List(id) => return Answer::Listing(self.list(caller, *id)),
            Call::ReadLink(id) => return Answer::Data(Data(self.inodes[id].link_target.clone())),
            Call::Read { inode, bytes, .. } => {
                return Answer::Data(Data(self.inode(*inode).contents.read(caller, bytes.clone())));
            }
            Call::GetExtended(id, name) => {
                let value = self.extended(*id, name).seen_by(caller).clone();
                return Answer::Data(Data(value.unwrap_or_default()));
            }
            Call::ListExtended(id) => {
                let set = self.inodes[id].extended.iter().filter(|(_, set)| set.get().is_some());
                return Answer::Names(set.map(|(name, _)| name.clone()).collect());
            }
            Call::Create { at, file_type, link_target, .. } => {
                self.add_inode(created, at, *file_type, &link_target.0);
                self.point(author, &[(at, Some(created))]);
                return self.status(caller, created);
            }
            Call::Write(id, at, Data(data)) => {
                let offset =
                    if let WriteAt::Offset(at) = at { *at } else { self.inodes[id].size() };
                self.inode(*id).contents.write(author, offset, data);
                return Answer::Number(offset);
            }
            Call::Store(id, offset, data) => {
                self.inode(*id).contents.write(author, *offset, &data.0)
            }
            Call::SetOwnership(id, ownership) => self.inode(*id).ownership.set(author, *ownership),
            Call::Truncate(id, size) => self.inode(*id).contents.truncate(author, *size),
            Call::Link(id, at) => self.point(author, &[(at, Some(*id))]),
            Call::Unlink(at) | Call::RemoveDirectory(at) => self.point(author, &[(at, None)]),
            Call::Rename(from, to, mode) => {
                let (moved, replaced) = (self.target(from), self.target(to));
                let left = replaced.filter(|_| *mode == RenameMode::Exchange);
                if moved != replaced {
                    self.point(author, &[(from, left), (to, moved)]);
                }
            }
            Call::ChangeSpace(id, bytes, change) => {
                let contents = &mut self.inode(*id).contents;
                if !matches!(change, SpaceChange::Allocate { .. }) {
                    contents.zero(author, bytes.clone());
                }
                if let SpaceChange::Allocate { keep_size: false }
                | SpaceChange::Zero { keep_size: false } = change
                {
                    contents.grow(author, bytes.end);
                }
            }
            Call::SetExtended(id, name, value, _) => {
                self.extended(*id, name).set(author, Some(value.0.clone()));
            }
            Call::RemoveExtended(id, name) => self.extended(*id, name).set(author, None),
            Call::Sync(id) => self.sync(caller, *id),
            Call::Open(_) | Call::Close(_) => {}
            Call::Seek(..) | Call::Increment(..) | Call::Usage => {
                unreachable!("{call:?} has no one right answer")
            }
        }
        Answer::Done
    }

    fn add_inode(&mut self, id: InodeId, at: &Name, file_type: u32, link_target: &Bytes) {
        let mut inode = Inode::new(file_type);
        inode.contents.size = Fact::new(link_target.len() as u64);
        (inode.link_target, inode.born_as) = (link_target.clone(), Some(at.clone()));
        assert!(self.inodes.insert(id, inode).is_none(), "{id:x?} was given out twice");
    }

    /// Changes entries, and the counts of names, in one step.
    fn point(&mut self, author: Author, changes: &[(&Name, Option<InodeId>)]) {
        let mut gains = BTreeMap::<InodeId, i32>::new();
        for &(at, target) in changes {
            self.target(at).inspect(|&old| *gains.entry(old).or_default() -= 1);
            target.inspect(|&new| *gains.entry(new).or_default() += 1);
            self.entry(at).set(author, target);
        }
        for (id, gain) in gains {
            let names = &mut self.inode(id).names;
            names.set(author, names.get().strict_add_signed(gain));
        }
    }

    fn status(&mut self, caller: Incarnation, id: InodeId) -> Answer {
        let is_directory = |id: InodeId| self.inodes[&id].file_type == S_IFDIR;
        let below = self.inodes[&id].entries().filter(|&(_, id)| is_directory(id)).count() as u32;
        let inode = self.inode(id);
        let names = *inode.names.seen_by(caller);
        Answer::Status(Status {
            inode: id,
            file_type: inode.file_type,
            links: if inode.file_type == S_IFDIR { 2 + below } else { names },
            ownership: *inode.ownership.seen_by(caller),
            size: *inode.contents.size.seen_by(caller),
        })
    }

    fn list(&mut self, caller: Incarnation, id: InodeId) -> Listing {
        self.inode(id).entries.values_mut().for_each(|entry| _ = entry.seen_by(caller));
        let describe = |(name, id): (&Bytes, _)| (name.clone(), (id, self.inodes[&id].file_type));
        Listing {
            parent: self.a_name_of(id).map_or(self.above, |at| at.directory),
            entries: self.inodes[&id].entries().map(describe).collect(),
            repeated: Vec::new(),
        }
    }

    fn sync(&mut self, caller: Incarnation, id: InodeId) {
        let inode = self.inode(id);
        inode.names.synced_by(caller);
        inode.ownership.synced_by(caller);
        inode.contents.size.synced_by(caller);
        inode.contents.pages.values_mut().for_each(|page| page.synced_by(caller));
        inode.entries.values_mut().for_each(|entry| entry.synced_by(caller));
        inode.extended.values_mut().for_each(|value| value.synced_by(caller));
        if let Some(at) = inode.born_as.take()
            && self.inodes.contains_key(&at.directory)
            && self.target(&at) == Some(id)
        {
            self.entry(&at).synced_by(caller);
        }
    }
}
