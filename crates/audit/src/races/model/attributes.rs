//! Modes, owners, times and extended attributes.

use libc::{EACCES, EEXIST, EINVAL, ENODATA, EPERM};

use super::steps::{Step, Steps, Stop, agree, fail_if};
use super::world::{Id, READ, Shifting, WRITE};
use crate::races::call::{On, Path, ROOT, Reply, Setting, Time, User};

/// How a user namespace shows an id that it does not map.
const UNMAPPED: User = 65534;

impl Steps<'_> {
    pub fn stat(&mut self, id: Id) -> Step {
        let Reply::Attributes(seen) = self.reply else { return Ok(()) };
        let (user, in_namespace) = (self.user, self.in_namespace);
        let parts = ["inode", "mode", "owner", "group", "size", "link count", "mtime"];
        self.see_each(&parts, |world, part| {
            let inode = world.inode(id);
            match parts[part] {
                "inode" => world.identify(id, seen.number),
                "mode" => seen.mode == inode.mode,
                "owner" if in_namespace && inode.owner != user => seen.owner == UNMAPPED,
                "owner" => seen.owner == inode.owner,
                "group" => seen.group == if in_namespace { UNMAPPED } else { inode.group },
                "size" => inode.is_directory() || seen.size == inode.size,
                "link count" if inode.links.next == Some(seen.links) => {
                    world.change(id).links.settle();
                    true
                }
                "link count" => seen.links == inode.links.now,
                _ if inode.modified.next == Some(seen.modified) => {
                    world.change(id).modified.settle();
                    true
                }
                _ => seen.modified == inode.modified.now,
            }
        })
    }

    pub fn access(&mut self, path: &Path, wanted: u32) -> Step {
        let id = self.resolve(path, true)?;
        self.require_access(id, wanted)
    }

    pub fn chmod(&mut self, on: &On, mode: u32) -> Step {
        let (id, user) = (self.find(on)?, self.user);
        self.locked(id, |inode| {
            fail_if(!inode.obeys(user), EPERM)?;
            inode.mode = inode.mode & libc::S_IFMT | mode;
            Ok(())
        })
    }

    /// With no mode, it is the default list that is set.
    pub fn set_list(&mut self, on: &On, mode: Option<u32>, entry: (User, u32)) -> Step {
        let (id, user) = (self.find(on)?, self.user);
        fail_if(self.in_namespace && entry.0 != user, EINVAL)?;
        self.locked(id, |inode| {
            fail_if(mode.is_none() && !inode.is_directory(), EACCES)?;
            fail_if(!inode.obeys(user), EPERM)?;
            match mode {
                Some(mode) => {
                    (inode.mode, inode.listed) = (inode.mode & !0o777 | mode, Some(entry))
                }
                None => inode.listed_by_default = Some(entry),
            }
            Ok(())
        })
    }

    pub fn chown(&mut self, on: &On, owner: User) -> Step {
        let (id, user) = (self.find(on)?, self.user);
        fail_if(self.in_namespace && owner != user, EINVAL)?;
        self.locked(id, |inode| {
            fail_if(user != ROOT && (user != inode.owner || user != owner), EPERM)?;
            inode.owner = owner;
            Ok(())
        })?;
        self.drop_set_user_id(id)
    }

    pub fn chgrp(&mut self, on: &On, group: User) -> Step {
        let (id, user) = (self.find(on)?, self.user);
        fail_if(self.in_namespace, EINVAL)?;
        self.locked(id, |inode| {
            let is_allowed = user == inode.owner && (group == user || group == inode.group);
            fail_if(user != ROOT && !is_allowed, EPERM)?;
            inode.group = group;
            Ok(())
        })?;
        self.drop_set_user_id(id)
    }

    fn drop_set_user_id(&mut self, id: Id) -> Step {
        self.locked(id, |inode| {
            if !inode.is_directory() {
                inode.mode &= !libc::S_ISUID;
            }
            Ok(())
        })
    }

    pub fn utimes(&mut self, on: &On, time: Option<u32>) -> Step {
        let (id, user) = (self.find(on)?, self.user);
        self.locked(id, |inode| {
            match time {
                Some(_) => fail_if(!inode.obeys(user), EPERM)?,
                None => fail_if(!inode.obeys(user) && !inode.allows(user, WRITE), EACCES)?,
            }
            inode.modified = Shifting::new(time.map_or(Time::Recent, Time::Set));
            Ok(())
        })
    }

    pub fn get_attribute(&mut self, on: &On) -> Step {
        let (id, reply) = (self.find(on)?, self.reply);
        self.require_access(id, READ)?;
        self.act(|world| {
            let value = world.inode(id).attribute.ok_or(Stop::Fails(ENODATA))?;
            agree(*reply == Reply::Byte(value), "value")
        })
    }

    pub fn list_attributes(&mut self, on: &On) -> Step {
        let (id, reply) = (self.find(on)?, self.reply);
        self.see("list", |world| *reply == Reply::Answer(world.inode(id).attribute.is_some()))
    }

    pub fn set_attribute(&mut self, on: &On, how: Setting, value: Option<u8>) -> Step {
        let (id, user) = (self.find(on)?, self.user);
        self.locked(id, |inode| {
            fail_if(inode.is_directory() && inode.is_sticky() && !inode.obeys(user), EPERM)?;
            fail_if(!inode.allows(user, WRITE), EACCES)?;
            fail_if(how == Setting::Create && inode.attribute.is_some(), EEXIST)?;
            fail_if(how == Setting::Replace && inode.attribute.is_none(), ENODATA)?;
            inode.attribute = value;
            Ok(())
        })
    }
}
