//! Telling the operator which file's data is damaged.

use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::observer::Unknowns;
use glockworks_runtime::sleep;

use super::Node;
use crate::interface::InodeId;

/// The kernel and its programs try a failed read again, so a file is named once in this time.
const QUIET: Duration = Duration::from_secs(1);

impl Node {
    /// A file does not know its names, but the kernel has the one by which it is being read.
    pub(crate) fn report_damaged_data(self: &Rc<Self>, inode: InodeId, offset: u64) {
        if !self.reported_files.borrow_mut().insert(inode) {
            return;
        }
        let node = Rc::clone(self);
        self.tasks.spawn(async move {
            let file = Unknowns { inodes: vec![inode.0], threads: Vec::new() };
            let path = node.member.observer().identify(file).await.paths.remove(&inode.0);
            tracing::error!(
                path,
                inode = inode.0,
                offset,
                "a file's data does not match its checksum; restore the file, and run `glockworks scrub`"
            );
            sleep(QUIET).await;
            node.reported_files.borrow_mut().remove(&inode);
        });
    }
}
