//! What a node may trust of a deferred inode without asking its host.
//!
//! No host changes an inode's owners or permissions, or frees it, or changes a file's links, or
//! makes a file shorter. Those all end the deferral. So one description serves for as long as the
//! deferral lasts, wherever the times and the exact size do not matter.
//!
//! A size that this node is only [told](super::proposals) is kept apart, since it may not come true.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;

use crate::access::{AccessList, ListKind};
use crate::interface::Attributes;

#[derive(Default)]
pub(crate) struct LastSeen {
    attributes: Cell<Option<Attributes>>,
    size: Cell<u64>,
    /// The greatest size in a host's description, which it gives only once every watcher has it.
    described_size: Cell<u64>,
    /// The greatest size that this node has been told, and the greatest of those that is in doubt.
    told: Cell<u64>,
    doubted: Cell<u64>,
    lists: [OnceCell<Rc<AccessList>>; 2],
}

impl LastSeen {
    /// The size is the greatest that this node has seen, since the upper cache takes a smaller one
    /// to mean that the file has shrunk.
    pub(crate) fn get(&self) -> Option<Attributes> {
        self.attributes.get().map(|seen| Attributes { size: self.size.get(), ..seen })
    }

    /// As [`Self::get`], but only for a file whose whole mode is still certain: a write clears the
    /// bits that raise a program's privileges.
    pub(crate) fn of_plain_file(&self) -> Option<Attributes> {
        let bits = libc::S_IFMT | libc::S_ISUID | libc::S_ISGID;
        self.get().filter(|seen| seen.mode & bits == libc::S_IFREG)
    }

    /// Its count of links is as old as its times.
    pub(crate) fn of_directory(&self) -> Option<Attributes> {
        self.get().filter(|seen| seen.parent.is_some())
    }

    /// Answers can come in any order. Returns this one, with the greatest size so far.
    pub(crate) fn note(&self, attributes: Attributes) -> Attributes {
        self.attributes.set(Some(attributes));
        self.note_data_up_to(attributes.size);
        self.described_size.update(|size| size.max(attributes.size));
        Attributes { size: self.size.get(), ..attributes }
    }

    /// The place for a list that the host has been asked for.
    pub(crate) fn list(&self, kind: ListKind) -> &OnceCell<Rc<AccessList>> {
        &self.lists[kind as usize]
    }

    pub(crate) fn size(&self) -> u64 {
        self.size.get()
    }

    pub(crate) fn described_size(&self) -> u64 {
        self.described_size.get()
    }

    pub(crate) fn note_told(&self, size: u64) {
        self.told.update(|told| told.max(size));
    }

    /// No append that a reader's host has answered lies beyond this.
    pub(crate) fn greatest_heard_of(&self) -> u64 {
        self.told.get().max(self.size.get())
    }

    /// The size that the kernel may have, with no reason to lower it. It is not fit to be shown.
    pub(crate) fn expected_size(&self) -> u64 {
        if self.told.get() > self.doubted.get() {
            self.greatest_heard_of()
        } else {
            self.size.get()
        }
    }

    pub(crate) fn is_in_doubt(&self) -> bool {
        self.greatest_heard_of() > self.expected_size()
    }

    /// A doubt costs only time: the kernel's size is then compared with a new description.
    pub(crate) fn doubt(&self, size: u64) {
        if size > self.size.get() {
            self.doubted.update(|doubted| doubted.max(size));
        }
    }

    pub(crate) fn note_data_up_to(&self, end: u64) {
        self.size.update(|size| size.max(end));
    }
}
