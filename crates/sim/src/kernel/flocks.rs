//! An exclusive `flock` on a directory, which the kernel grants by itself.

use std::cell::{Cell, RefCell};

use glockworks_machine::Guard;
use nix::errno::Errno;
use slab::Slab;

use super::file::File;
use super::scheduler::{Queue, Sleep};
use super::{Result, Thread};

#[derive(Default)]
pub struct Flock {
    /// A handle's number.
    holder: Cell<Option<u64>>,
    waiters: Cell<usize>,
    queue: Queue,
}

impl Flock {
    pub fn is_awaited(&self) -> bool {
        self.waiters.get() > 0
    }

    pub fn unlock(&self, handle: u64) {
        if self.holder.get() == Some(handle) {
            self.holder.set(None);
            self.queue.wake_all();
        }
    }

    fn try_lock(&self, handle: u64) -> bool {
        self.holder.update(|holder| holder.or(Some(handle)));
        self.holder.get() == Some(handle)
    }
}

impl Thread {
    pub(super) async fn lock_directory(&self, file: &File, may_wait: bool) -> Result {
        let flock = &file.inode.flock;
        if may_wait {
            flock.waiters.update(|count| count + 1);
            self.wait_until(&flock.queue, Sleep::FOR_FLOCK, || flock.try_lock(file.handle)).await;
            flock.waiters.update(|count| count - 1);
        }
        if flock.try_lock(file.handle) { Ok(()) } else { Err(Errno::EAGAIN) }
    }
}

thread_local! {
    /// A [`Guard`] may cross threads, and a file of the model may not.
    static GUARDS: RefCell<Slab<File>> = const { RefCell::new(Slab::new()) };
}

struct Place(usize);

pub fn guard_of(directory: File) -> Box<dyn Guard> {
    Box::new(Place(GUARDS.with_borrow_mut(|all| all.insert(directory))))
}

impl Guard for Place {
    fn try_lock(&self) -> bool {
        GUARDS.with_borrow(|all| all[self.0].inode.flock.try_lock(all[self.0].handle))
    }

    fn unlock(&self) {
        GUARDS.with_borrow(|all| all[self.0].inode.flock.unlock(all[self.0].handle));
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let _the_thread_may_be_ending = GUARDS.try_with(|all| all.borrow_mut().remove(self.0));
    }
}
