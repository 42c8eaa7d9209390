//! The inodes whose next `fsync` must fail if this daemon dies now, kept where the next can read them.
//!
//! An inode is listed before a change that is not durable is answered, and struck off before any
//! node's sync can confirm that change. A second file has the threads that made those changes, each
//! of which must be told too.
//!
//! A store to a mapping comes with no request. So a file is also listed for as long as it can be
//! mapped and the kernel has a writable page of it, or a page that has gone may still be pinned.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::fs::File;
use std::io;
use std::rc::Rc;

use glockworks_fs::interface::InodeId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::risks::{Change, MOST_AUTHORS};
use super::slots::Slots;
use crate::metadata::changes::Name;

pub type InodeSlots = Slots<1>;
/// An inode and a thread.
pub type AuthorSlots = Slots<2>;

/// No thread has this number. It is an author of each file whose bytes have changed, and is told of
/// their loss by the next rename or link of that file, unless a sync comes first.
pub const PUBLISHER: u32 = u32::MAX;

#[derive(Default)]
pub struct AtRisk {
    list: RefCell<Option<List>>,
    mapped: RefCell<FxHashMap<InodeId, Stores>>,
}

/// Keeps the node's mark set, and the file listed.
type Stores = (Change, Option<Change>);

struct List {
    inodes: InodeSlots,
    authors: AuthorSlots,
    listed: FxHashMap<InodeId, Listed>,
    /// The slots of the authors of lost changes, who have not been told.
    owed: BTreeMap<(InodeId, u32), usize>,
}

struct Listed {
    slot: usize,
    /// Shared with each change that has been accepted, but has not reached the file system.
    on_the_way: Rc<()>,
    has_untold_loss: bool,
    /// Each thread with its slot, oldest first.
    authors: SmallVec<[(u32, usize); 1]>,
    /// Where this node made the file, or last renamed it to. The next daemon does not learn that.
    made_at: Option<Rc<Name>>,
}

impl AtRisk {
    /// Nothing is listed until this has been called.
    pub fn keep_in(&self, inodes: File, authors: File) -> io::Result<()> {
        let (inodes, authors) = (Slots::new(inodes)?, Slots::new(authors)?);
        let (listed, owed) = Default::default();
        self.list.replace(Some(List { inodes, authors, listed, owed }));
        Ok(())
    }

    pub fn make_room(&self) -> io::Result<()> {
        self.change(|list| list.inodes.make_room().and_then(|()| list.authors.make_room()))
    }

    /// It stays listed at least as long as the result lives.
    pub fn add(&self, inode: InodeId) -> io::Result<Option<Rc<()>>> {
        self.change(|list| Ok(Some(Rc::clone(&list.enter(inode)?.on_the_way))))
    }

    pub fn add_author(&self, inode: InodeId, thread: u32) -> io::Result<()> {
        self.change(|list| {
            if list.enter(inode)?.authors.iter().all(|&(author, _)| author != thread) {
                let slot = list.authors.add([inode.0, thread.into()])?;
                let authors = &mut list.enter(inode)?.authors;
                authors.push((thread, slot));
                if authors.len() > MOST_AUTHORS {
                    let (_, oldest) = authors.remove(0);
                    list.authors.remove(oldest);
                }
            }
            Ok(())
        })
    }

    /// Only a file that is listed keeps it.
    pub fn note_origin(&self, inode: InodeId, made_at: Option<Rc<Name>>) {
        if let Some(list) = self.list.borrow_mut().as_mut() {
            list.listed.entry(inode).and_modify(|it| it.made_at = made_at);
        }
    }

    /// The files whose [`PUBLISHER`] has yet to be told, of those that were put in such a folder.
    pub fn incomplete_in(&self, is_such: impl Fn(InodeId) -> bool) -> Vec<(InodeId, Rc<Name>)> {
        let list = self.list.borrow();
        let Some(List { listed, owed, .. }) = list.as_ref() else { return Vec::new() };
        let files = owed.keys().filter(|it| it.1 == PUBLISHER).map(|it| it.0);
        let made = files.filter_map(|file| Some((file, listed.get(&file)?.made_at.clone()?)));
        made.filter(|(_, made_at)| is_such(made_at.0)).collect()
    }

    /// Call before a writable page is delivered.
    pub fn expect_stores(
        &self,
        inode: InodeId,
        begin_change: impl FnOnce() -> io::Result<Change>,
    ) -> io::Result<()> {
        if let Entry::Vacant(entry) = self.mapped.borrow_mut().entry(inode) {
            entry.insert((begin_change()?, self.add(inode)?));
        }
        Ok(())
    }

    pub fn expects_stores(&self) -> bool {
        !self.mapped.borrow().is_empty()
    }

    pub fn expect_no_stores(&self, inode: InodeId) {
        self.mapped.borrow_mut().remove(&inode);
    }

    pub fn review_stores(&self, may_have_stores: impl Fn(InodeId) -> bool) {
        self.mapped.borrow_mut().retain(|&inode, _| may_have_stores(inode));
    }

    /// It stays listed until [`Self::note_told`], and so does each of its authors.
    pub fn note_loss(&self, inode: InodeId) -> io::Result<()> {
        self.change(|list| {
            let listed = list.enter(inode)?;
            listed.has_untold_loss = true;
            for (thread, slot) in std::mem::take(&mut listed.authors) {
                if let Some(twin) = list.owed.insert((inode, thread), slot) {
                    list.authors.remove(twin);
                }
            }
            Ok(())
        })
    }

    /// For an author of what an earlier daemon has lost. Call once for each.
    pub fn owe(&self, inode: InodeId, thread: u32) -> io::Result<()> {
        self.change(|list| {
            list.owed.insert((inode, thread), list.authors.add([inode.0, thread.into()])?);
            Ok(())
        })
    }

    /// With no `thread`, none of its authors will be told any more.
    pub fn note_told(&self, inode: InodeId, thread: Option<u32>) {
        if let Some(List { listed, owed, authors, .. }) = self.list.borrow_mut().as_mut() {
            listed.entry(inode).and_modify(|it| it.has_untold_loss = false);
            let told = (inode, thread.unwrap_or(0))..=(inode, thread.unwrap_or(u32::MAX));
            owed.extract_if(told, |_, _| true).for_each(|(_, slot)| authors.remove(slot));
        }
        self.tell_publisher(inode);
    }

    /// Returns whether the [`PUBLISHER`] had yet to be told. No sync's error is used up.
    pub fn tell_publisher(&self, inode: InodeId) -> bool {
        let tell = |List { owed, authors, .. }: &mut List| {
            owed.remove(&(inode, PUBLISHER)).map(|slot| authors.remove(slot))
        };
        self.list.borrow_mut().as_mut().and_then(tell).is_some()
    }

    pub fn owes_anybody(&self) -> bool {
        self.list.borrow().as_ref().is_some_and(|list| !list.owed.is_empty())
    }

    /// All that has reached the file system is durable.
    pub fn note_durable(&self, inode: InodeId) {
        if let Some(list) = self.list.borrow_mut().as_mut()
            && let Entry::Occupied(entry) = list.listed.entry(inode)
            && entry.get().ends_with_a_commit()
        {
            let listed = entry.remove();
            listed.authors.iter().for_each(|&(_, slot)| list.authors.remove(slot));
            list.inodes.remove(listed.slot);
        }
    }

    pub fn review(&self, is_durable: impl Fn(InodeId) -> bool) {
        let mut durable = Vec::new();
        if let Some(List { listed, .. }) = self.list.borrow_mut().as_mut() {
            listed.shrink_to(4 * listed.len());
            let waiting = listed.iter().filter(|(_, it)| it.ends_with_a_commit());
            durable.extend(waiting.map(|(&inode, _)| inode).filter(|&inode| is_durable(inode)));
        }
        durable.into_iter().for_each(|inode| self.note_durable(inode));
    }

    /// Does nothing where no list is kept.
    fn change<T: Default>(&self, change: impl FnOnce(&mut List) -> io::Result<T>) -> io::Result<T> {
        self.list.borrow_mut().as_mut().map_or_else(|| Ok(T::default()), change)
    }
}

impl Listed {
    fn ends_with_a_commit(&self) -> bool {
        Rc::strong_count(&self.on_the_way) == 1 && !self.has_untold_loss
    }
}

impl List {
    fn enter(&mut self, inode: InodeId) -> io::Result<&mut Listed> {
        Ok(match self.listed.entry(inode) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let (slot, (on_the_way, authors)) =
                    (self.inodes.add([inode.0])?, Default::default());
                entry.insert(Listed {
                    slot,
                    on_the_way,
                    has_untold_loss: false,
                    authors,
                    made_at: None,
                })
            }
        })
    }
}
