//! Making, removing, moving and listing names.
//!
//! Each change first locks its directories and is judged. Link counts and times may show it from
//! then on, and the names change in its last step.

use libc::{EACCES, EEXIST, EINVAL, EISDIR, ENOENT, ENOTDIR, ENOTEMPTY, EPERM};

use super::paths::entry;
use super::steps::{Step, Steps, Stop, agree, fail_if, lock};
use super::world::{Id, Inode, READ, SEARCH, WRITE, World};
use crate::races::call::{LINK_TARGET, Path, Renaming, Reply, Slot, User};

fn may_add(world: &World, directory: Id, user: User) -> Step {
    fail_if(world.inode(directory).is_removed, ENOENT)?;
    fail_if(!world.inode(directory).allows(user, WRITE | SEARCH), EACCES)
}

fn may_remove(world: &World, directory: Id, victim: Id, user: User, as_directory: bool) -> Step {
    let (directory, victim) = (world.inode(directory), world.inode(victim));
    fail_if(!directory.allows(user, WRITE | SEARCH), EACCES)?;
    fail_if(directory.is_sticky() && !directory.obeys(user) && !victim.obeys(user), EPERM)?;
    fail_if(as_directory && !victim.is_directory(), ENOTDIR)?;
    fail_if(!as_directory && victim.is_directory(), EISDIR)
}

/// Begins to take away one of an inode's names.
fn drop_link(world: &mut World, directory: Id, victim: Id, racer: usize) -> Step {
    let inode = lock(world, victim, racer)?;
    fail_if(!inode.entries.is_empty(), ENOTEMPTY)?;
    if inode.is_directory() {
        inode.links.shift_to(0);
        inode.is_removed = true;
        world.change(directory).add_links(-1);
    } else {
        inode.add_links(-1);
    }
    Ok(())
}

/// Gives a name a new meaning, or none.
fn set_entry(world: &mut World, directory: Id, name: &str, id: Option<Id>) {
    let inode = world.change(directory);
    inode.modified.settle();
    inode.entries.remove(name);
    let Some(id) = id else { return };
    inode.entries.insert(name.into(), id);
    if world.inode(id).is_directory() {
        let inode = world.change(id);
        inode.has_moved |= inode.parent != directory;
        inode.parent = directory;
    }
}

impl Steps<'_> {
    /// Locks the directory in which a path's last name is to be made.
    fn claim<'p>(&mut self, path: &'p Path) -> Step<(Id, &'p str)> {
        let (directory, name) = self.resolve_parent(path)?;
        self.locked(directory, |inode| {
            fail_if(inode.is_removed, ENOENT)?;
            fail_if(inode.entries.contains_key(name), EEXIST)
        })?;
        Ok((directory, name))
    }

    /// The directory is locked, and the name is free.
    pub fn add_new(&mut self, directory: Id, name: &str, mode: u32) -> Step<Id> {
        let (id, racer, user) = (self.case.place as Id + 1, self.racer, self.user);
        let mut inode = Inode::new(mode, user, directory);
        if inode.is_symlink() {
            inode.size = LINK_TARGET.len() as u64;
        }
        let is_directory = inode.is_directory();
        self.act(|world| {
            may_add(world, directory, user)?;
            world.change(directory).touch();
            world.change(directory).add_links(is_directory.into());
            Ok(())
        })?;
        self.act(|world| {
            let inherited = world.inode(directory).listed_by_default;
            inode.listed = inherited.filter(|_| !inode.is_symlink());
            inode.listed_by_default = inherited.filter(|_| is_directory);
            world.add(id, inode);
            set_entry(world, directory, name, Some(id));
            world.release(racer);
            Ok(())
        })?;
        Ok(id)
    }

    pub fn make(&mut self, path: &Path, mode: u32) -> Step {
        let (directory, name) = self.claim(path)?;
        self.add_new(directory, name, mode).map(drop)
    }

    pub fn readlink(&mut self, path: &Path) -> Step {
        let id = self.resolve(path, false)?;
        fail_if(!self.fixed().inode(id).is_symlink(), EINVAL)?;
        agree(*self.reply == Reply::Text(LINK_TARGET.into()), "target")
    }

    pub fn link(&mut self, from: &Path, to: &Path) -> Step {
        let id = self.resolve(from, false)?;
        let (directory, name) = self.claim(to)?;
        let (racer, user, is_protected) = (self.racer, self.user, self.protections.hardlinks);
        self.act(|world| {
            let inode = world.inode(id);
            let is_harmless = inode.mode & (libc::S_IFMT | libc::S_ISUID) == libc::S_IFREG
                && inode.allows(user, READ | WRITE);
            fail_if(is_protected && !inode.obeys(user) && !is_harmless, EPERM)?;
            may_add(world, directory, user)?;
            fail_if(inode.is_directory(), EPERM)
        })?;
        self.act(|world| {
            let inode = lock(world, id, racer)?;
            fail_if(inode.links.now == 0, ENOENT)?;
            inode.add_links(1);
            world.change(directory).touch();
            Ok(())
        })?;
        self.act(|world| {
            set_entry(world, directory, name, Some(id));
            Ok(())
        })
    }

    pub fn remove(&mut self, path: &Path, as_directory: bool) -> Step {
        let (directory, name) = self.resolve_parent(path)?;
        let (racer, user) = (self.racer, self.user);
        let victim = self.learn(false, |world| {
            lock(world, directory, racer)?;
            let victim = entry(world, directory, name).ok_or(Stop::Fails(ENOENT))?;
            may_remove(world, directory, victim, user, as_directory).map(|()| victim)
        })?;
        self.act(|world| {
            drop_link(world, directory, victim, racer)?;
            world.change(directory).touch();
            Ok(())
        })?;
        self.act(|world| {
            set_entry(world, directory, name, None);
            Ok(())
        })
    }

    pub fn rename(&mut self, from: &Path, to: &Path, how: Renaming) -> Step {
        let rename = Rename { from: self.resolve_parent(from)?, to: self.resolve_parent(to)?, how };
        let (racer, user) = (self.racer, self.user);
        let changes_anything = self.learn(false, |world| {
            rename.lock_directories(world, racer)?;
            rename.judge(world, user).map(u64::from)
        })?;
        if changes_anything == 0 {
            return Ok(());
        }
        self.act(|world| rename.begin(world, racer))?;
        self.act(|world| rename.finish(world))
    }

    /// Each name is there or not at an instant of its own, which is all that POSIX promises.
    pub fn list(&mut self, slot: Slot) -> Step {
        let directory = self.descriptor(slot).inode;
        let Reply::Listing(listed) = self.reply else { return Ok(()) };
        let contested = &self.case.contested;
        let is_steady = |name: &String| !contested.contains(name);
        self.see("listing", |world| {
            let mut steady: Vec<_> = listed.iter().filter(|(name, _)| is_steady(name)).collect();
            steady.sort();
            let entries = world.inode(directory).entries.clone();
            let entries: Vec<_> = entries.iter().filter(|(name, _)| is_steady(name)).collect();
            steady.len() == entries.len()
                && (steady.into_iter().zip(entries)).all(|((listed, number), (name, &id))| {
                    listed == name && world.identify(id, *number)
                })
        })?;

        let present = listed.iter().filter(|(name, _)| !is_steady(name));
        let absent = contested.iter().filter(|name| listed.iter().all(|it| it.0 != **name));
        let present = present.map(|(name, number)| (name, Some(*number)));
        let parts: Vec<_> = present.chain(absent.map(|name| (name, None))).collect();
        self.see_each(&vec!["listing"; parts.len()], |world, part| {
            let (name, number) = parts[part];
            match (world.inode(directory).entries.get(name), number) {
                (Some(&id), Some(number)) => world.identify(id, number),
                (found, number) => found.is_none() && number.is_none(),
            }
        })
    }
}

/// Each end is a directory and a name.
struct Rename<'a> {
    from: (Id, &'a str),
    to: (Id, &'a str),
    how: Renaming,
}

impl Rename<'_> {
    fn crosses(&self) -> bool {
        self.from.0 != self.to.0
    }

    fn lock_directories(&self, world: &mut World, racer: usize) -> Step {
        if self.crosses() && world.renamer.replace(racer).is_some() {
            return Err(Stop::Waits);
        }
        lock(world, self.from.0, racer)?;
        lock(world, self.to.0, racer).map(drop)
    }

    /// What moves, and what is in its way.
    fn inodes(&self, world: &World) -> Step<(Id, Option<Id>)> {
        let source = entry(world, self.from.0, self.from.1).ok_or(Stop::Fails(ENOENT))?;
        Ok((source, entry(world, self.to.0, self.to.1)))
    }

    /// Says whether there is anything to do: two names of one inode are both left as they are.
    fn judge(&self, world: &World, user: User) -> Step<bool> {
        let (source, target) = self.inodes(world)?;
        let (old, new, exchanges) = (self.from.0, self.to.0, self.how == Renaming::Exchange);
        fail_if(world.inode(new).is_removed, ENOENT)?;
        fail_if(self.how == Renaming::NoReplace && target.is_some(), EEXIST)?;
        fail_if(exchanges && target.is_none(), ENOENT)?;
        fail_if(world.is_within(new, source), EINVAL)?;
        let holds_source = target.is_some_and(|target| world.is_within(old, target));
        fail_if(holds_source, if exchanges { EINVAL } else { ENOTEMPTY })?;
        if target == Some(source) {
            return Ok(false);
        }

        let is_directory = |id| world.inode(id).is_directory();
        may_remove(world, old, source, user, is_directory(source))?;
        match target {
            None => may_add(world, new, user)?,
            Some(target) => {
                let kind = is_directory(if exchanges { target } else { source });
                may_remove(world, new, target, user, kind)?;
            }
        }
        // A directory that gets a new parent has its `..` written to.
        for moved in [Some(source), target.filter(|_| exchanges)].into_iter().flatten() {
            let is_written = self.crosses() && is_directory(moved);
            fail_if(is_written && !world.inode(moved).allows(user, WRITE), EACCES)?;
        }
        Ok(true)
    }

    fn begin(&self, world: &mut World, racer: usize) -> Step {
        let (source, target) = self.inodes(world)?;
        let (old, new) = (self.from.0, self.to.0);
        let exchanges = self.how == Renaming::Exchange;
        if let Some(target) = target.filter(|_| !exchanges) {
            drop_link(world, new, target, racer)?;
        }
        let mut carry = |moved, from, to| {
            let count = world.inode(moved).is_directory().into();
            world.change(to).add_links(count);
            world.change(from).add_links(-count);
            world.change(from).touch();
            world.change(to).touch();
        };
        carry(source, old, new);
        if let Some(target) = target.filter(|_| exchanges) {
            carry(target, new, old);
        }
        Ok(())
    }

    fn finish(&self, world: &mut World) -> Step {
        let (source, target) = self.inodes(world)?;
        let left_behind = target.filter(|_| self.how == Renaming::Exchange);
        set_entry(world, self.from.0, self.from.1, left_behind);
        set_entry(world, self.to.0, self.to.1, Some(source));
        Ok(())
    }
}
