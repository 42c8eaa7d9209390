//! The state of a local file system, and of the processes that use it.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::rc::Rc;

use crate::races::call::{Family, ROOT, Slot, Time, User};

/// The model's own name for an inode: the place in the history of the call that made it, plus one.
pub type Id = u64;
pub const ARENA: Id = 0;

pub const READ: u32 = 4;
pub const WRITE: u32 = 2;
pub const SEARCH: u32 = 1;

/// A value that a call is changing. The change shows at some instant before that call returns,
/// which is left open until somebody sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Shifting<T> {
    pub now: T,
    pub next: Option<T>,
}

impl<T: Copy + PartialEq> Shifting<T> {
    pub fn new(now: T) -> Self {
        Self { now, next: None }
    }

    pub fn shift_to(&mut self, next: T) {
        self.next = (next != self.now).then_some(next);
    }

    pub fn latest(self) -> T {
        self.next.unwrap_or(self.now)
    }

    pub fn settle(&mut self) {
        *self = Self::new(self.latest());
    }
}

/// A byte that is not a plain zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Byte {
    pub value: u8,
    /// It was stored through a mapping beyond the end of the file, so it may turn to zero.
    pub is_fleeting: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LockOwner {
    pub racer: usize,
    pub family: Family,
    /// A POSIX lock belongs to its process, and not to a descriptor.
    pub slot: Option<Slot>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Inode {
    /// What the file system calls it, once a reply has told us.
    pub number: Option<u64>,
    pub mode: u32,
    pub owner: User,
    pub group: User,
    /// The one user that its access list names, and their rights. And the same for its default list.
    pub listed: Option<(User, u32)>,
    pub listed_by_default: Option<(User, u32)>,
    pub links: Shifting<u32>,
    pub modified: Shifting<Time>,
    pub attribute: Option<u8>,
    /// The racer whose call holds the kernel's lock on this inode.
    pub locked_by: Option<usize>,

    pub size: u64,
    /// The size before the call that is changing it. Mappings may still go by that.
    pub size_before: Option<u64>,
    pub bytes: BTreeMap<u64, Byte>,
    /// Whether each lock is exclusive.
    pub file_locks: BTreeMap<LockOwner, bool>,

    pub entries: BTreeMap<String, Id>,
    pub parent: Id,
    pub is_removed: bool,
    /// It is a directory that has had another parent.
    pub has_moved: bool,
}

impl Inode {
    pub fn new(mode: u32, owner: User, parent: Id) -> Self {
        Self {
            number: None,
            mode,
            owner,
            group: owner,
            listed: None,
            listed_by_default: None,
            links: Shifting::new(if mode & libc::S_IFMT == libc::S_IFDIR { 2 } else { 1 }),
            modified: Shifting::new(Time::Recent),
            attribute: None,
            locked_by: None,
            size: 0,
            size_before: None,
            bytes: BTreeMap::new(),
            file_locks: BTreeMap::new(),
            entries: BTreeMap::new(),
            parent,
            is_removed: false,
            has_moved: false,
        }
    }

    pub fn is_directory(&self) -> bool {
        self.mode & libc::S_IFMT == libc::S_IFDIR
    }

    pub fn is_symlink(&self) -> bool {
        self.mode & libc::S_IFMT == libc::S_IFLNK
    }

    pub fn is_sticky(&self) -> bool {
        self.mode & libc::S_ISVTX != 0
    }

    pub fn allows(&self, user: User, wanted: u32) -> bool {
        let mask = self.mode >> 3 & 7;
        let rights = match self.listed {
            _ if user == self.owner => self.mode >> 6,
            Some((listed, rights)) if listed == user && mask != 0 => rights & mask,
            _ if user == self.group => mask,
            _ => self.mode,
        };
        user == ROOT || rights & wanted == wanted
    }

    pub fn obeys(&self, user: User) -> bool {
        user == ROOT || user == self.owner
    }

    pub fn touch(&mut self) {
        self.modified.shift_to(Time::Recent);
    }

    pub fn add_links(&mut self, count: i32) {
        self.links.shift_to(self.links.latest().saturating_add_signed(count));
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Process {
    pub user: User,
    /// It has every capability in a user namespace that maps only its own user id.
    pub in_namespace: bool,
    pub working_directory: Id,
    pub descriptors: BTreeMap<Slot, Descriptor>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Descriptor {
    pub inode: Id,
    pub flags: i32,
}

/// Cheap to copy and to compare, since the search does both at every step.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct World {
    inodes: BTreeMap<Id, Rc<Inode>>,
    processes: Vec<Rc<Process>>,
    /// Linux lets one rename at a time move anything between directories.
    pub renamer: Option<usize>,
}

impl World {
    pub fn new(racers: usize) -> Self {
        let arena = Inode::new(libc::S_IFDIR | 0o755, ROOT, ARENA);
        let processes = vec![Rc::default(); racers];
        Self { inodes: [(ARENA, Rc::new(arena))].into(), processes, renamer: None }
    }

    pub fn inode(&self, id: Id) -> &Inode {
        &self.inodes[&id]
    }

    pub fn change(&mut self, id: Id) -> &mut Inode {
        Rc::make_mut(self.inodes.get_mut(&id).expect("inodes are never dropped"))
    }

    pub fn add(&mut self, id: Id, inode: Inode) {
        self.inodes.insert(id, Rc::new(inode));
    }

    pub fn process(&self, racer: usize) -> &Process {
        &self.processes[racer]
    }

    pub fn change_process(&mut self, racer: usize) -> &mut Process {
        Rc::make_mut(&mut self.processes[racer])
    }

    /// Says whether this inode can have that number, and remembers it.
    pub fn identify(&mut self, id: Id, number: u64) -> bool {
        if let Some(known) = self.inode(id).number {
            return known == number;
        }
        // Only a deleted inode's number may be used again, and a caller may be slow to tell us.
        let is_taken = self.inode(id).links.latest() > 0
            && self.inodes.values().any(|it| it.number == Some(number) && it.links.latest() > 0);
        if !is_taken {
            self.change(id).number = Some(number);
        }
        !is_taken
    }

    pub fn is_within(&self, mut directory: Id, ancestor: Id) -> bool {
        while directory != ancestor && directory != ARENA {
            directory = self.inode(directory).parent;
        }
        directory == ancestor
    }

    pub fn path_of(&self, directory: Id) -> Option<String> {
        if directory == ARENA {
            return Some(String::new());
        }
        let parent = self.inode(directory).parent;
        let (name, _) = self.inode(parent).entries.iter().find(|(_, id)| **id == directory)?;
        Some(format!("{}/{name}", self.path_of(parent)?))
    }

    /// Ends a racer's call: whatever it locked is free again.
    pub fn release(&mut self, racer: usize) {
        self.renamer.take_if(|renamer| *renamer == racer);
        for inode in self.inodes.values_mut().filter(|inode| inode.locked_by == Some(racer)) {
            let inode = Rc::make_mut(inode);
            inode.locked_by = None;
            inode.size_before = None;
            inode.links.settle();
        }
    }

    /// Leaves out deleted inodes that nothing can reach, so that more states count as the same.
    pub fn fingerprint(&self, is_in_use: impl Fn(Id) -> bool, hasher: &mut impl Hasher) {
        let is_open = |id| {
            let mut descriptors = self.processes.iter().flat_map(|it| it.descriptors.values());
            descriptors.any(|descriptor| descriptor.inode == id)
        };
        for (&id, inode) in &self.inodes {
            if inode.links.now > 0 || inode.is_directory() || is_open(id) || is_in_use(id) {
                (id, inode).hash(hasher);
            }
        }
        (&self.processes, self.renamer).hash(hasher);
    }

    fn describe(&self, id: Id, name: &str, out: &mut fmt::Formatter) -> fmt::Result {
        let inode = self.inode(id);
        let Inode { mode, owner, group, links, modified, .. } = inode;
        write!(out, "    {name}: ")?;
        if let Some(number) = inode.number {
            write!(out, "inode {number} ")?;
        }
        write!(out, "mode {mode:o} links {} owner {owner}:{group} ", links.now)?;
        write!(out, "mtime {:?}", modified.now)?;
        if !inode.is_directory() {
            let bytes: Vec<_> = inode.bytes.iter().map(|(at, byte)| (at, byte.value)).collect();
            write!(out, " size {} bytes {bytes:?}", inode.size)?;
        }
        if let Some(attribute) = inode.attribute {
            write!(out, " xattr {attribute}")?;
        }
        if !inode.file_locks.is_empty() {
            write!(out, " locks {:?}", inode.file_locks)?;
        }
        writeln!(out)?;
        let mut entries = inode.entries.iter();
        entries.try_for_each(|(child, &id)| self.describe(id, &format!("{name}/{child}"), out))
    }
}

impl fmt::Display for World {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (name, &id) in &self.inode(ARENA).entries {
            if self.inode(id).is_directory() {
                self.describe(id, &format!("/{name}"), out)?;
            }
        }
        let open = self.processes.iter().flat_map(|it| it.descriptors.values().map(|it| it.inode));
        let deleted = open.filter(|&id| self.inode(id).links.now == 0);
        let deleted: std::collections::BTreeSet<_> = deleted.collect();
        deleted.into_iter().try_for_each(|id| self.describe(id, "deleted but open", out))
    }
}
