//! Finding a path to an inode. The workloads know inodes by number, but a kernel knows them by name.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use glockworks_fs::interface::InodeId;
use nix::errno::Errno;

use super::Translator;
use crate::files::call::Name;
use crate::kernel::dentries::Dentry;
use crate::kernel::walk::{Path, Trust};
use crate::kernel::{Result, Thread};

/// A directory that is being moved about can slip past one search.
const MOST_SEARCHES: usize = 30;
/// Hints that are out of date can form a loop.
const DEEPEST_PATH: usize = 200;

/// For an inode that has no name, and is not open here. It is not `ESTALE`, so that one from the mount stands out.
pub(super) const NO_PATH: Errno = Errno::EIDRM;

/// Where each inode was last seen, on any node, and its type.
#[derive(Default)]
pub struct Places(RefCell<BTreeMap<InodeId, (Name, u32)>>);

impl Places {
    pub fn note(&self, inode: InodeId, at: Name, file_type: u32) {
        self.0.borrow_mut().insert(inode, (at, file_type));
    }

    pub fn note_rename(&self, from: &Name, to: &Name) {
        let mut places = self.0.borrow_mut();
        places.values_mut().filter(|(at, _)| at == from).for_each(|(at, _)| *at = to.clone());
    }

    fn type_of(&self, inode: InodeId) -> Option<u32> {
        self.0.borrow().get(&inode).map(|place| place.1)
    }

    pub(super) fn can_be_opened(&self, inode: InodeId) -> bool {
        matches!(self.type_of(inode), None | Some(libc::S_IFREG | libc::S_IFDIR))
    }

    /// From the top down.
    fn path_to(&self, inode: InodeId) -> Vec<Name> {
        let place_of = |inode| Some(self.0.borrow().get(&inode)?.0.clone());
        let upwards = std::iter::successors(place_of(inode), |at| place_of(at.directory));
        let mut path: Vec<_> = upwards.take(DEEPEST_PATH).collect();
        path.reverse();
        path
    }
}

/// Whether a walk has only gone astray, as opposed to having been failed by the mount.
fn is_wrong_turn(error: Errno) -> bool {
    matches!(error, Errno::ENOENT | Errno::ENOTDIR)
}

impl Translator {
    pub(super) async fn reach(
        &self,
        thread: &Thread,
        inode: InodeId,
        trust: Trust,
    ) -> Result<Rc<Dentry>> {
        if inode == self.root {
            return Ok(self.kernel.root());
        }
        if let Some(open) = self.open_file(inode) {
            return Ok(open.file.dentry.clone().expect("it was opened by name"));
        }
        let is_directory = self.places.type_of(inode) == Some(libc::S_IFDIR);
        for searches_left in (0..=if is_directory { MOST_SEARCHES } else { 1 }).rev() {
            let names = self.places.path_to(inode);
            let text = names.iter().map(|at| &*at.name).collect::<Vec<_>>().join(&b'/').into();
            match thread.find(&Path { start: self.kernel.root(), text }, trust).await {
                Ok(found) if found.inode()?.node == inode.0 => return Ok(found),
                Err(error) if !is_wrong_turn(error) => return Err(error),
                _ if searches_left == 0 => {}
                // No workload moves anything out of its own top directory.
                _ => match names.iter().find(|at| at.directory == self.root) {
                    Some(top) => self.survey(thread, self.kernel.root(), top).await?,
                    None => self.survey_all(thread, self.kernel.root()).await?,
                },
            }
        }
        // The kernel's retry makes one more search.
        Err(if trust == Trust::Cached { Errno::ESTALE } else { NO_PATH })
    }

    /// Notes the places of all that lies below a name in `parent`.
    async fn survey(&self, thread: &Thread, parent: Rc<Dentry>, at: &Name) -> Result {
        let path = Path { start: parent, text: at.name.clone() };
        let surveyed =
            async { self.survey_all(thread, thread.find(&path, Trust::Cached).await?).await };
        surveyed.await.or_else(|error| if is_wrong_turn(error) { Ok(()) } else { Err(error) })
    }

    async fn survey_all(&self, thread: &Thread, directory: Rc<Dentry>) -> Result {
        let id = self.id_of(&*directory.inode()?);
        for (name, (_, file_type)) in self.list(thread, Rc::clone(&directory)).await?.entries {
            if file_type == libc::S_IFDIR {
                Box::pin(self.survey(thread, Rc::clone(&directory), &Name::new(id, name))).await?;
            }
        }
        Ok(())
    }
}
