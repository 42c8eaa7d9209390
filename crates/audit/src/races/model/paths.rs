//! Walking paths, and opening what they lead to.

use libc::{EACCES, EEXIST, EISDIR, ELOOP, ENOENT, ENOTDIR};

use super::steps::{Step, Steps, Stop, fail_if, lock};
use super::world::{ARENA, Descriptor, Id, READ, SEARCH, WRITE, World};
use crate::races::call::{LINK_TARGET, On, Path, Reply, Slot, Start, User};

/// Linux gives up after 40 links. All of ours have one target, so few can be followed without a
/// loop, and the model lets a walk give up sooner.
const LINKS_THAT_MAY_BE_A_LOOP: usize = 3;
const MOST_LINKS: usize = 40;
/// What a lookup learns of a name that is not there.
const MISSING: Id = Id::MAX;

pub fn entry(world: &World, directory: Id, name: &str) -> Option<Id> {
    match name {
        "." => Some(directory),
        ".." => Some(world.inode(directory).parent),
        _ => world.inode(directory).entries.get(name).copied(),
    }
}

impl Steps<'_> {
    fn start(&self, path: &Path) -> Id {
        match path.start {
            Start::Arena => ARENA,
            Start::WorkingDirectory => self.fixed().process(self.racer).working_directory,
            Start::Descriptor(slot) => self.descriptor(slot).inode,
        }
    }

    pub fn require_access(&mut self, id: Id, wanted: u32) -> Step {
        let user = self.user;
        self.require(EACCES, |world| world.inode(id).allows(user, wanted))
    }

    fn search(&mut self, directory: Id) -> Step {
        fail_if(!self.fixed().inode(directory).is_directory(), ENOTDIR)?;
        // Unlike Linux, POSIX takes `.` and `..` from a removed directory. One that has moved may lack them.
        if self.failed_with(ENOENT) {
            self.require(ENOENT, |world| {
                !(world.inode(directory).is_removed && world.inode(directory).has_moved)
            })?;
        }
        self.require_access(directory, SEARCH)
    }

    fn look_up(&mut self, directory: Id, name: &str) -> Step<Option<Id>> {
        let is_settled = !self.case.contested.iter().any(|contested| contested == name);
        let found = |world: &mut World| Ok(entry(world, directory, name).unwrap_or(MISSING));
        self.learn(is_settled, found).map(|id| (id != MISSING).then_some(id))
    }

    /// Counts a link, and checks that it may be followed as the last part of a path.
    fn pass_link(&mut self, directory: Id, link: Id, links: &mut usize, is_last: bool) -> Step {
        *links += 1;
        let may_be_a_loop = *links >= LINKS_THAT_MAY_BE_A_LOOP && self.failed_with(ELOOP);
        fail_if(may_be_a_loop || *links > MOST_LINKS, ELOOP)?;
        if self.protections.symlinks && is_last {
            let user = self.user;
            self.require(EACCES, |world| {
                let (directory, link) = (world.inode(directory), world.inode(link));
                let is_public = directory.is_sticky() && directory.mode & libc::S_IWOTH != 0;
                !is_public || link.owner == user || link.owner == directory.owner
            })?;
        }
        self.search(directory)
    }

    fn follow(&mut self, directory: Id, mut name: &str, is_last: bool) -> Step<Id> {
        let mut links = 0;
        loop {
            let id = self.look_up(directory, name)?.ok_or(Stop::Fails(ENOENT))?;
            if !self.fixed().inode(id).is_symlink() {
                return Ok(id);
            }
            self.pass_link(directory, id, &mut links, is_last)?;
            name = LINK_TARGET;
        }
    }

    /// The directory that holds a path's last name, and that name.
    pub fn resolve_parent<'p>(&mut self, path: &'p Path) -> Step<(Id, &'p str)> {
        let mut names = path.names();
        let last = names.next_back().expect("only a descriptor's path can be empty");
        let mut directory = self.start(path);
        for name in names {
            self.search(directory)?;
            directory = self.follow(directory, name, false)?;
        }
        self.search(directory)?;
        Ok((directory, last))
    }

    pub fn resolve(&mut self, path: &Path, follows: bool) -> Step<Id> {
        if path.rest.is_empty() {
            return Ok(self.start(path));
        }
        let (directory, name) = self.resolve_parent(path)?;
        if follows {
            return self.follow(directory, name, true);
        }
        self.look_up(directory, name)?.ok_or(Stop::Fails(ENOENT))
    }

    pub fn find(&mut self, on: &On) -> Step<Id> {
        match on {
            On::Path(path) => self.resolve(path, true),
            On::Descriptor(slot) => Ok(self.descriptor(*slot).inode),
        }
    }

    /// Says too whether this call made the file.
    fn find_or_create(&mut self, path: &Path, is_exclusive: bool) -> Step<(Id, bool)> {
        let (directory, mut name) = self.resolve_parent(path)?;
        let (racer, user, mut links) = (self.racer, self.user, 0);
        loop {
            // A name that is there is found without the directory's lock.
            let found = self.learn(false, |world| match entry(world, directory, name) {
                Some(id) => Ok(id),
                None => lock(world, directory, racer).map(|_| MISSING),
            })?;
            if found == MISSING {
                return Ok((self.add_new(directory, name, libc::S_IFREG | 0o666)?, true));
            }
            fail_if(is_exclusive, EEXIST)?;
            fail_if(self.fixed().inode(found).is_directory(), EISDIR)?;
            if self.fixed().inode(found).is_symlink() {
                self.pass_link(directory, found, &mut links, true)?;
                name = LINK_TARGET;
                continue;
            }
            let writable_by = [0, libc::S_IWOTH, libc::S_IWOTH | libc::S_IWGRP];
            let writable_by = writable_by[usize::from(self.protections.regular.min(2))];
            self.require(EACCES, |world| {
                let (directory, file) = (world.inode(directory), world.inode(found));
                let is_public = directory.is_sticky() && directory.mode & writable_by != 0;
                !is_public || file.owner == user || file.owner == directory.owner
            })?;
            return Ok((found, false));
        }
    }

    pub fn open(&mut self, path: &Path, flags: i32, slot: Slot) -> Step {
        let has = |flag| flags & flag != 0;
        let (inode, is_new) = match has(libc::O_CREAT) {
            true => self.find_or_create(path, has(libc::O_EXCL))?,
            false => (self.resolve(path, true)?, false),
        };
        let is_directory = self.fixed().inode(inode).is_directory();
        fail_if(has(libc::O_DIRECTORY) && !is_directory, ENOTDIR)?;
        if !is_new && !has(libc::O_PATH) {
            let wanted = [READ, WRITE, READ | WRITE][(flags & libc::O_ACCMODE) as usize];
            let wanted = wanted | if has(libc::O_TRUNC) { WRITE } else { 0 };
            fail_if(is_directory && wanted & WRITE != 0, EISDIR)?;
            self.require_access(inode, wanted)?;
            if has(libc::O_TRUNC) {
                self.resize(inode, 0, true)?;
            }
        }
        let racer = self.racer;
        self.act(|world| {
            world.change_process(racer).descriptors.insert(slot, Descriptor { inode, flags });
            Ok(())
        })
    }

    pub fn change_directory(&mut self, path: &Path) -> Step {
        let (directory, racer) = (self.resolve(path, true)?, self.racer);
        self.search(directory)?;
        self.act(|world| {
            world.change_process(racer).working_directory = directory;
            Ok(())
        })
    }

    pub fn getcwd(&mut self) -> Step {
        let (directory, reply) = (self.fixed().process(self.racer).working_directory, self.reply);
        self.act(|world| {
            let path = world.path_of(directory).ok_or(Stop::Fails(ENOENT))?;
            super::steps::agree(*reply == Reply::Text(path), "path")
        })
    }

    pub fn become_user(&mut self, user: User, in_namespace: bool) -> Step {
        let racer = self.racer;
        self.act(|world| {
            let process = world.change_process(racer);
            (process.user, process.in_namespace) = (user, in_namespace);
            Ok(())
        })
    }
}
