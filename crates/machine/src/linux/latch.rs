//! Keeping a mount from being made read-only by anybody but the helper.
//!
//! Linux drops the result of a remount's sync, and passes no `syncfs` of a read-only mount on. So only
//! the helper, which asks the node afterwards, can report a loss that comes to light meanwhile.
//!
//! A remount gives `EBUSY` while the kernel has an inode with no links. The *latch* is such an inode,
//! which only the kernel has. An anchor holds it, so it is in no unmount's way. Like the alarm's, its
//! requests need no state.

use std::io;
use std::path::Path;

use glockworks_fuse::abi::{EntryOut, Stat};

use super::own_mount::{OwnMount, Root};
use super::{alarm, anchors, blocking};

/// No volume has such inodes.
const NUMBER: u64 = u64::MAX - 8;
/// A lookup of these is answered with the latch. The kernel takes its count of links, and then fails
/// the call before it makes an entry, whose end would take the anchor from an inode with no links.
const CLOSER: u64 = NUMBER - 1;
const OPENER: u64 = NUMBER - 2;

pub(super) fn entry_for(node: u64) -> Option<EntryOut> {
    let links = match node {
        NUMBER | OPENER => 1,
        CLOSER => 0,
        _ => return None,
    };
    let stat = Stat { inode: NUMBER, mode: libc::S_IFREG | 0o600, links, ..Stat::default() };
    Some(EntryOut { node: NUMBER, attributes_seconds: u32::MAX.into(), stat, ..<_>::default() })
}

/// Call once for each mount. It ends with the mount. The work begins at once, and needs the mount served.
pub fn fit_in_background(mount: OwnMount) -> impl Future<Output = ()> {
    let fit = |root: &Root| {
        std::mem::forget(anchors::anchor(&root.reach(NUMBER)?)?);
        let _always_fails = root.reach(CLOSER);
        Ok(())
    };
    blocking::start(move || {
        let _diverted = alarm::divert_requests();
        // Not through the mount point, which is in use by now, and would be too busy to unmount.
        if let Err(error) = mount.mounted_again().and_then(|root| fit(&root)) {
            tracing::warn!(%error, "a remount that bypasses the helper will not be refused");
        }
    })
}

/// A mount that cannot be reached has lost its latch with its node.
pub fn while_unlatched<T>(
    mount_point: &Path,
    remount: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    let root = alarm::open_root_unheard(mount_point).map(|root| Root(root, Default::default()));
    let turn = |node| {
        let _diverted = alarm::divert_requests();
        let _always_fails = root.as_ref().map(|root| root.reach(node));
    };
    turn(OPENER);
    scopeguard::defer!(turn(CLOSER));
    remount()
}
