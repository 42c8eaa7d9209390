//! Bytes and sizes, through calls and through mappings.

use libc::{EFAULT, EISDIR, ENODEV};

use super::steps::{Step, Steps, agree, fail_if};
use super::world::{Byte, Id, Inode, WRITE};
use crate::races::call::{On, PAGE, ROOT, Reply, Slot, Space, Via};

impl Inode {
    /// The smaller and the larger of the sizes that a mapping may go by.
    fn sizes(&self) -> (u64, u64) {
        let before = self.size_before.unwrap_or(self.size);
        (self.size.min(before), self.size.max(before))
    }

    fn may_hold(&self, offset: u64, value: u8) -> bool {
        let is_being_cut_off = self.size_before.is_some_and(|before| before > self.size);
        match self.bytes.get(&offset) {
            Some(byte) if value == 0 => byte.is_fleeting || is_being_cut_off && offset >= self.size,
            Some(byte) => byte.value == value,
            None => value == 0,
        }
    }

    fn set_size(&mut self, size: u64) {
        if size != self.size {
            self.size_before = Some(std::mem::replace(&mut self.size, size));
        }
    }

    /// A page wholly beyond the end cannot be touched.
    fn fault(&self, offset: u64, did_fail: bool) -> Step {
        let (smaller, larger) = self.sizes();
        let size = if did_fail { smaller } else { larger };
        fail_if(offset >= size.next_multiple_of(PAGE), EFAULT)
    }

    /// What comes first in every change of a file's data.
    fn begin_change(&mut self, by_root: bool) {
        self.touch();
        if !by_root {
            self.mode &= !libc::S_ISUID;
        }
    }
}

impl Steps<'_> {
    fn file(&self, slot: Slot) -> Step<Id> {
        let id = self.descriptor(slot).inode;
        fail_if(self.fixed().inode(id).is_directory(), EISDIR).map(|()| id)
    }

    pub fn map(&mut self, slot: Slot) -> Step {
        fail_if(self.file(slot).is_err(), ENODEV)
    }

    /// A read checks the size and then copies, and a truncate can come between the two.
    pub fn read(&mut self, slot: Slot, offset: u64, via: Via) -> Step {
        let (id, reply) = (self.file(slot)?, self.reply);
        if via == Via::Mapping {
            let did_fail = self.failed_with(EFAULT);
            return self.act(|world| {
                let inode = world.inode(id);
                inode.fault(offset, did_fail)?;
                agree(matches!(*reply, Reply::Byte(value) if inode.may_hold(offset, value)), "byte")
            });
        }
        let &Reply::Byte(value) = reply else {
            return self.see("end of file", |world| world.inode(id).size <= offset);
        };
        self.see("end of file", |world| offset < world.inode(id).size)?;
        self.see("byte", |world| world.inode(id).may_hold(offset, value))
    }

    pub fn read_all(&mut self, slot: Slot) -> Step {
        let id = self.file(slot)?;
        let Reply::Contents(size, bytes) = self.reply else { return Ok(()) };
        self.see("size", |world| world.inode(id).size == *size)?;
        self.see("contents", |world| {
            let inode = world.inode(id);
            let expected = inode.bytes.range(..size).map(|(offset, _)| *offset);
            let mut zeros = expected.filter(|offset| bytes.iter().all(|(at, _)| at != offset));
            bytes.iter().all(|&(offset, value)| inode.may_hold(offset, value))
                && zeros.all(|offset| inode.may_hold(offset, 0))
        })
    }

    pub fn write(&mut self, slot: Slot, offset: u64, via: Via, value: u8) -> Step {
        match via {
            Via::Mapping => self.store(self.file(slot)?, offset, value),
            _ => self.put(self.file(slot)?, Some(offset), value),
        }
    }

    pub fn append(&mut self, slot: Slot, value: u8) -> Step {
        self.put(self.file(slot)?, None, value)
    }

    fn put(&mut self, id: Id, offset: Option<u64>, value: u8) -> Step {
        let (by_root, found_at) = (self.user == ROOT, self.case.found_at.as_ref());
        self.locked(id, |inode| {
            inode.begin_change(by_root);
            agree(
                found_at.is_none_or(|all| all.contains(&inode.size)),
                "offset, by where its byte was found",
            )
        })?;
        self.locked(id, |inode| {
            inode.bytes.insert(offset.unwrap_or(inode.size), Byte { value, is_fleeting: false });
            Ok(())
        })?;
        self.locked(id, |inode| {
            inode.size = inode.size.max(offset.unwrap_or(inode.size) + 1);
            inode.modified.settle();
            Ok(())
        })
    }

    /// POSIX lets the time change at any instant after a store. Setting it puts an end to that.
    fn store(&mut self, id: Id, offset: u64, value: u8) -> Step {
        let did_fail = self.failed_with(EFAULT);
        self.learn(true, |world| {
            world.change(id).touch();
            Ok(0)
        })?;
        self.act(|world| {
            let inode = world.change(id);
            inode.touch();
            inode.fault(offset, did_fail)?;
            let is_fleeting = offset >= inode.sizes().0;
            inode.bytes.insert(offset, Byte { value, is_fleeting });
            Ok(())
        })
    }

    pub fn truncate(&mut self, on: &On, size: u64) -> Step {
        let id = self.find(on)?;
        let by_descriptor = matches!(on, On::Descriptor(_));
        if !by_descriptor {
            fail_if(self.fixed().inode(id).is_directory(), EISDIR)?;
            self.require_access(id, WRITE)?;
        }
        self.resize(id, size, by_descriptor)
    }

    /// File systems differ on whether a truncate by path that changes nothing sets the time.
    pub fn resize(&mut self, id: Id, size: u64, always_touches: bool) -> Step {
        // Linux decides this before it takes the lock.
        let keeps_set_user_id = self.user == ROOT
            || self.learn(false, |world| Ok((world.inode(id).mode & libc::S_ISUID).into()))? == 0;
        self.locked(id, |inode| {
            inode.begin_change(keeps_set_user_id);
            Ok(())
        })?;
        self.locked(id, |inode| {
            inode.set_size(size);
            Ok(())
        })?;
        self.locked(id, |inode| {
            if inode.size_before.is_some_and(|before| before > size) {
                inode.bytes.split_off(&size);
            }
            inode.bytes.split_off(&size.next_multiple_of(PAGE));
            if always_touches || inode.size_before.is_some() {
                inode.modified.settle();
            }
            Ok(())
        })
    }

    pub fn fallocate(&mut self, slot: Slot, how: Space, offset: u64, length: u64) -> Step {
        let (id, by_root, end) = (self.file(slot)?, self.user == ROOT, offset + length);
        self.locked(id, |inode| {
            inode.begin_change(by_root);
            Ok(())
        })?;
        if how != Space::Allocate {
            self.locked(id, |inode| {
                // What is beyond the end may go at any time, but need not.
                let end = end.min(inode.size);
                inode.bytes.retain(|at, _| !(offset..end).contains(at));
                Ok(())
            })?;
        }
        if how != Space::Punch {
            self.locked(id, |inode| {
                inode.set_size(inode.size.max(end));
                Ok(())
            })?;
        }
        self.locked(id, |inode| {
            if inode.size_before.is_some() || how != Space::Allocate && offset < inode.size {
                inode.modified.settle();
            }
            Ok(())
        })
    }

    pub fn seek_end(&mut self, slot: Slot) -> Step {
        let (id, reply) = (self.file(slot)?, self.reply);
        self.see("size", |world| *reply == Reply::Size(world.inode(id).size))
    }

    /// Zeros may count as data, but nothing else may count as a hole.
    pub fn seek_data(&mut self, slot: Slot, offset: u64) -> Step {
        let (id, found_data) = (self.file(slot)?, *self.reply == Reply::Answer(true));
        self.see("hole", |world| match world.inode(id) {
            inode if found_data => offset < inode.size,
            inode => offset >= inode.size || inode.may_hold(offset, 0),
        })
    }
}
