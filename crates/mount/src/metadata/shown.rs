//! Attributes as the kernel is shown them.

use glockworks_fs::interface::{Attributes, Side};
use glockworks_fuse::abi::Stat;

use super::MetadataCache;
use super::protections::History;

/// Each write through a direct handle is a request, so programs should make them large.
const PREFERRED_TRANSFER_BYTES: u32 = 64 << 10;
/// A hot directory's tree grows when its names are delivered, which is after their calls have returned.
/// `tar` would take that for a change, so every directory shows one size.
const DIRECTORY_BYTES: u64 = 4096;

impl MetadataCache {
    /// Prepares attributes to be shown to the kernel. Their size has been through [`crate::pages::sizes::gate`].
    pub(crate) fn show(&self, attributes: &Attributes) -> Stat {
        self.protections.borrow_mut().show(attributes.into(), History::ChangedElsewhere);
        let side = Side::of_inode(attributes.mode, attributes.device);
        self.protections.borrow_mut().note_side(attributes.inode, side);
        if attributes.links == 0 {
            self.protections.borrow_mut().note_loss_of_a_name(attributes.inode);
        }
        stat_of(attributes)
    }

    /// For a reply that has had to wait since it was first [shown](Self::show), and that the kernel
    /// cannot drop. It must not undo a newer mode or owner.
    pub(crate) fn take_newest_protection(&self, attributes: &mut Attributes) {
        if let Some((newest, _)) = self.protections.borrow().get(attributes.inode) {
            (attributes.mode, attributes.lists) = (newest.mode, newest.lists);
            (attributes.user, attributes.group) = (newest.user, newest.group);
        }
    }
}

pub(crate) fn stat_of(attributes: &Attributes) -> Stat {
    let Attributes { accessed, modified, changed, .. } = attributes;
    Stat {
        inode: attributes.inode.0,
        size: if attributes.parent.is_some() { DIRECTORY_BYTES } else { attributes.size },
        sectors: attributes.allocated_bytes.div_ceil(512),
        accessed: accessed.seconds,
        modified: modified.seconds,
        changed: changed.seconds,
        accessed_nanoseconds: accessed.nanoseconds,
        modified_nanoseconds: modified.nanoseconds,
        changed_nanoseconds: changed.nanoseconds,
        mode: attributes.mode,
        links: attributes.links,
        user: attributes.user,
        group: attributes.group,
        device: if Side::is_device(attributes.mode) { attributes.device } else { 0 },
        block_bytes: PREFERRED_TRANSFER_BYTES,
        flags: 0,
    }
}
