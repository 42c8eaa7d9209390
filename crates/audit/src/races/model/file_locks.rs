//! `fcntl`, open file description and `flock` locks, each on a whole file.

use super::steps::{Step, Steps, fail_if};
use super::world::{Inode, LockOwner};
use crate::races::call::{Family, Hold, Reply, Slot};

/// `flock` locks and the other two families do not see each other.
fn is_opposed(inode: &Inode, asker: LockOwner, wants_exclusive: bool) -> bool {
    inode.file_locks.iter().any(|(&holder, &is_exclusive)| {
        holder != asker
            && (holder.family == Family::Flock) == (asker.family == Family::Flock)
            && (is_exclusive || wants_exclusive)
    })
}

impl Steps<'_> {
    fn owner(&self, slot: Slot, family: Family) -> LockOwner {
        LockOwner { racer: self.racer, family, slot: (family != Family::Posix).then_some(slot) }
    }

    pub fn set_file_lock(&mut self, slot: Slot, family: Family, hold: Hold) -> Step {
        let (id, owner) = (self.descriptor(slot).inode, self.owner(slot, family));
        let wants_exclusive = hold == Hold::Exclusive;
        if family == Family::Flock {
            // As its manual says, `flock` gives up the old lock before it tries for the new one.
            self.act(|world| {
                let locks = &mut world.change(id).file_locks;
                locks.retain(|holder, is_exclusive| {
                    *holder != owner || *is_exclusive == wants_exclusive
                });
                Ok(())
            })?;
        }
        self.act(|world| {
            let inode = world.change(id);
            if hold == Hold::Nothing {
                inode.file_locks.remove(&owner);
            } else {
                fail_if(is_opposed(inode, owner, wants_exclusive), libc::EAGAIN)?;
                inode.file_locks.insert(owner, wants_exclusive);
            }
            Ok(())
        })
    }

    pub fn test_file_lock(&mut self, slot: Slot) -> Step {
        let (id, reply) = (self.descriptor(slot).inode, self.reply);
        let owner = self.owner(slot, Family::Posix);
        self.see("lock", |world| *reply == Reply::Answer(is_opposed(world.inode(id), owner, true)))
    }

    /// Closing any descriptor of a file frees its process's POSIX locks on that file.
    pub fn close(&mut self, slot: Slot) -> Step {
        let (descriptor, racer) = (self.descriptor(slot), self.racer);
        self.act(|world| {
            world.change_process(racer).descriptors.remove(&slot);
            if descriptor.flags & libc::O_PATH == 0 {
                world.change(descriptor.inode).file_locks.retain(|holder, _| {
                    holder.racer != racer || holder.slot.is_some_and(|other| other != slot)
                });
            }
            Ok(())
        })
    }
}
