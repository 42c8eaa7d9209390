//! The process group of a gateway's NFS or SMB server, for whoever must end it before failing its calls.
//!
//! The server's first process writes its number to a file before it runs. That file is locked for as
//! long as the number can be nobody else's. The server's processes inherit the lock, since they can
//! outlive a gateway that is killed. Each start makes a new file.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use nix::fcntl::{FcntlArg, FdFlag, fcntl};
use nix::sys::signal::{Signal, kill, killpg};
use nix::unistd::{Pid, getpgid};

#[derive(Debug)]
pub struct ServerGroup {
    file: File,
    path: PathBuf,
}

impl ServerGroup {
    /// For the gateway. Nobody ends the group once this has been dropped.
    pub fn create(path: &Path) -> io::Result<Self> {
        let _left_by_a_predecessor = fs::remove_file(path);
        File::create_new(path)?;
        let group = Self::open(path)?;
        group.file.lock()?;
        Ok(group)
    }

    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { file: File::open(path)?, path: path.into() })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Call in the group's leader.
    pub fn enter(&self) -> io::Result<()> {
        fcntl(&self.file, FcntlArg::F_SETFD(FdFlag::empty()))?;
        fs::write(&self.path, Pid::this().as_raw().to_ne_bytes())
    }

    /// None of its threads gets back from a call once this has returned.
    pub fn end(&self) {
        let _has_ended = self.leader().map(|leader| killpg(leader, Signal::SIGKILL));
    }

    /// Ends the thread's process, if that is one of the server's.
    pub fn end_member(&self, thread: u32) {
        let thread = Pid::from_raw(thread as i32);
        if self.leader().is_some_and(|leader| getpgid(Some(thread)) == Ok(leader)) {
            let _has_ended = kill(thread, Signal::SIGKILL);
        }
    }

    fn leader(&self) -> Option<Pid> {
        let mut number = [0; 4];
        self.file.read_exact_at(&mut number, 0).ok()?;
        let is_kept = self.file.try_lock_shared().is_err();
        is_kept.then(|| Pid::from_raw(i32::from_ne_bytes(number)))
    }
}

impl Drop for ServerGroup {
    /// A close would leave the lock with any process that has left the group.
    fn drop(&mut self) {
        let _had_no_lock = self.file.unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_a_group_only_from_its_start_until_its_gateway_lets_go() {
        let path = std::env::temp_dir().join(format!("server-group-{}", Pid::this()));
        let gateways = ServerGroup::create(&path).unwrap();
        let nodes = ServerGroup::open(&path).unwrap();
        assert_eq!(nodes.leader(), None);
        gateways.enter().unwrap();
        assert_eq!(nodes.leader(), Some(Pid::this()));
        let successors = ServerGroup::create(&path).unwrap();
        successors.enter().unwrap();
        let _inherited = gateways.file.try_clone().unwrap();
        drop(gateways);
        assert_eq!(nodes.leader(), None);
        fs::remove_file(path).unwrap();
    }
}
