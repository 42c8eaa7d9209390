//! The checks that the kernel makes by itself, from the attributes that it has.

use std::rc::Rc;

use glockworks_fs::access::{AccessList, Tag};
use glockworks_fuse::abi::Stat;
use nix::errno::Errno;

use super::inode::{Inode, part};
use super::{Result, Thread};

pub const READ: u32 = 4;
pub const WRITE: u32 = 2;
pub const SEARCH: u32 = 1;

impl Thread {
    /// Asks for attributes that have run out, and once more before it refuses. Either way it then
    /// goes by the cached ones, which are as they were if the reply was dropped.
    pub(super) async fn check_access(&self, inode: &Rc<Inode>, wanted: u32) -> Result {
        let is_fresh = self.kernel.is_fresh(inode, part::OWNERSHIP);
        if is_fresh && self.is_granted(inode, wanted).await? {
            return Ok(());
        }
        self.within("fuse_permission", self.fetch_attributes(inode, None)).await?;
        if self.is_granted(inode, wanted).await? { Ok(()) } else { Err(Errno::EACCES) }
    }

    /// The mode is read before the list is asked for. Privileges count only after both.
    async fn is_granted(&self, inode: &Inode, wanted: u32) -> Result<bool> {
        let stat = inode.stat.get();
        let list = match stat.user != self.user() && stat.mode & libc::S_IRWXG != 0 {
            true => self.within("fuse_permission", Box::pin(self.access_list(inode))).await,
            false => Ok(None),
        };
        let rights = match list {
            Ok(Some(list)) => self.rights_in(&list, inode.stat.get()),
            Ok(None) | Err(Errno::EAGAIN) => {
                let class = [stat.user == self.user(), stat.group == self.group()];
                stat.mode >> (6 - 3 * class.iter().position(|&is| is).unwrap_or(2))
            }
            Err(error) => return Err(error),
        };
        Ok(self.is_privileged() || rights & wanted == wanted)
    }

    fn rights_in(&self, list: &AccessList, stat: Stat) -> u32 {
        let mode = list.imposed_on(0);
        let own = list.entries(Tag::User).find(|&(user, _)| user == self.user());
        let group = list.entries(Tag::OwningGroup).find(|_| stat.group == self.group());
        match own.or(group) {
            _ if stat.user == self.user() => mode >> 6,
            Some((_, rights)) => rights & mode >> 3,
            None => mode,
        }
    }

    /// Goes by the last owner that the kernel has seen, however long ago.
    pub(super) fn check_owner(&self, inode: &Inode) -> Result {
        let is_owner = self.is_privileged() || inode.stat.get().user == self.user();
        if is_owner { Ok(()) } else { Err(Errno::EPERM) }
    }

    /// As with `fs.protected_hardlinks`, which nearly all machines set.
    pub(super) async fn check_linking(&self, inode: &Rc<Inode>) -> Result {
        let is_file = inode.file_type() == libc::S_IFREG;
        if is_file && self.check_access(inode, READ | WRITE).await.is_ok() {
            return Ok(());
        }
        self.check_owner(inode)
    }

    pub(super) async fn check_adding(&self, directory: &Rc<Inode>) -> Result {
        if directory.is_dead.get() {
            return Err(Errno::ENOENT);
        }
        self.check_access(directory, WRITE | SEARCH).await
    }

    pub(super) async fn check_removing(
        &self,
        directory: &Rc<Inode>,
        victim: &Inode,
        expects_directory: bool,
    ) -> Result {
        self.check_access(directory, WRITE | SEARCH).await?;
        if directory.stat.get().mode & libc::S_ISVTX != 0 {
            self.check_owner(victim).or_else(|_| self.check_owner(directory))?;
        }
        match (expects_directory, victim.is_directory()) {
            (true, false) => Err(Errno::ENOTDIR),
            (false, true) => Err(Errno::EISDIR),
            _ if directory.is_dead.get() => Err(Errno::ENOENT),
            _ => Ok(()),
        }
    }
}
