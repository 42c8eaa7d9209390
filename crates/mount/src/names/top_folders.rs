//! A gateway's folder hangs from the volume's root, which is the farm's. Its name must stay, since an
//! SMB client opens its files again by their paths.

use glockworks_fs::interface::{InodeId, Operations, Side};
use nix::errno::Errno;

use super::Names;

impl<F: Operations> Names<F> {
    /// Takes what the kernel believes a name to stand for. A directory loses its name only if that is right.
    pub(super) fn keep_published_folders(&self, believed: &[InodeId]) -> Result<(), Errno> {
        let (protections, own) = (self.metadata.protections.borrow(), self.gateway.callers.side());
        match believed.iter().all(|&inode| [own, Side::FARM].contains(&protections.side(inode))) {
            true => Ok(()),
            false => Err(Errno::EROFS),
        }
    }
}
