//! Stand-ins for directories that have moved, for calls that only need to learn that a name exists.
//!
//! `mkdir`, `mknod`, `symlink` and `link` do not start over if the lookup of their new name fails,
//! as it does when the kernel cannot move a directory there. So such a call finds a made-up
//! directory instead, which the kernel has nowhere else and may not cache, and gets `EEXIST`. If
//! the lookup was only part of its walk, it asks about the stand-in next, and does start over.

use std::cell::RefCell;

use glockworks_fs::interface::{Attributes, InodeId, MovedDirectory, Operations};
use glockworks_fuse::abi::{EntryOut, Stat};
use rustc_hash::FxHashMap;

use super::Names;
use super::retries::Race;
use crate::callers::call::{Call, Outcome};
use crate::metadata::changes::{Name, Place};

/// An inode's number ends with its address, and these bits would be that of the volume's header.
const ADDRESS_BITS: u32 = 41;

/// The name that each was given for, until the kernel forgets it.
#[derive(Default)]
pub struct StandIns(RefCell<FxHashMap<u64, Name>>);

impl StandIns {
    pub fn forget(&self, node: u64) {
        self.0.borrow_mut().remove(&node);
    }
}

impl<F: Operations> Names<F> {
    pub(super) fn may_need_stand_in(&self, call: &Call, found: &Attributes) -> bool {
        self.paths.is_misplaced(found) && !self.paths.is_own(call)
    }

    pub(super) fn give_stand_in(
        &self,
        call: &mut Call,
        place: Place,
        directory: InodeId,
    ) -> Outcome {
        self.paths.note_discards(call, place, None);
        let (parent, name) = (place.0, place.1.clone());
        drop(self.metadata.follower.follow(MovedDirectory {
            directory,
            parent,
            name: name.clone(),
        }));
        let node = (self.gateway.number() << 1 | 1) << ADDRESS_BITS;
        self.paths.walks.stand_ins.0.borrow_mut().insert(node, (parent, name));
        let stat = Stat { inode: directory.0, mode: libc::S_IFDIR, links: 2, ..Stat::default() };
        call.reply(&EntryOut { node, stat, ..EntryOut::default() })
    }

    /// Returns whether the request was about a stand-in, and so has been answered.
    pub(crate) fn refuse_stand_in(&self, call: &mut Call) -> bool {
        let node = call.request.header.node;
        if node.trailing_zeros() != ADDRESS_BITS {
            return false;
        }
        let names = Vec::from_iter(self.paths.walks.stand_ins.0.borrow().get(&node).cloned());
        let errno = self.paths.start_over(call.thread(), Race::Change(names));
        call.fail(errno);
        true
    }
}
