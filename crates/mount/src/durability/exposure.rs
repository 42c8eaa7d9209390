//! Whether this daemon's death would lose a change, kept where the next daemon can read it.
//!
//! A node is started again by itself, so a job can outlive a crash without making any call that
//! fails. Its `syncfs` or `umount` must then not confirm what the dead node took with it.
//!
//! The mark is the length of a file, which needs no space to change. The file is named after the
//! mount point, so it lasts through any number of restarts. Only a length of [`SAFE`] clears the dead node,
//! so a mark that could not be made counts against it. Its second name is after the connection, by
//! which an unmount finds it from any bind of the mount.
//!
//! Beside it lies the list of the inodes that are [`AtRisk`], for `fsync`.

use std::fs::{self, DirBuilder, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::rc::Rc;

use glockworks_fs::interface::InodeId;
use rustc_hash::FxHashMap;

use super::at_risk::AtRisk;
use crate::linux::procfs;

pub const FOLDER: &str = "/run/glockworks";
const EXPOSED: u64 = 0;
const SAFE: u64 = 1;

/// An inode may be changed for as long as this lives.
pub type Change = Rc<()>;

#[derive(Default)]
pub struct Exposure {
    mark: Option<File>,
    is_safe: bool,
    changed: FxHashMap<InodeId, Change>,
    at_risk: Rc<AtRisk>,
}

/// What a dead daemon has left for the next to report.
#[derive(Default)]
pub struct Legacy {
    pub may_have_lost_changes: bool,
    pub inodes: Vec<InodeId>,
}

/// Containers may share the folder. A namespace's number is used again, but not with the same start.
pub fn path_of(mount_point: &Path, kind: &str) -> PathBuf {
    let namespace =
        procfs::open("self/ns/pid").and_then(|it| it.metadata()).map_or(0, |it| it.ino());
    let first = String::from_utf8_lossy(&procfs::read("1/stat").unwrap_or_default()).into_owned();
    let start = first.rsplit(')').next().and_then(|it| it.split_whitespace().nth(19)).unwrap_or("");
    // The next daemon may be of another version, so no library's hash will do.
    let mix = |hash: u64, &byte: &u8| hash.wrapping_mul(1_000_003) ^ u64::from(byte);
    let place = mount_point.as_os_str().as_bytes().iter().fold(0, mix);
    Path::new(FOLDER).join(format!("{namespace}-{start}-{place:x}.{kind}"))
}

pub fn make_anew(path: &Path, otherwise: &str) -> Option<File> {
    let _is_there = DirBuilder::new().mode(0o700).create(FOLDER);
    // Its last owner may still be running, and have it open.
    let _is_absent = fs::remove_file(path);
    let complain = |error: &_| tracing::info!(%error, ?path, "cannot make this, so {otherwise}");
    File::create_new(path).inspect_err(complain).ok()
}

fn mark_of(connection: u64) -> PathBuf {
    Path::new(FOLDER).join(format!("connection-{connection}"))
}

fn is_exposed(mark: &Path) -> bool {
    !fs::metadata(mark).is_ok_and(|mark| mark.len() == SAFE)
}

fn has_had_a_node(mount_point: &Path) -> bool {
    path_of(mount_point, "mark").exists()
}

/// Whether the connection's node is known to have been mounted on another folder.
pub fn is_a_bind(mount_point: &Path, connection: u64) -> bool {
    mark_of(connection).exists() && !has_had_a_node(mount_point)
}

/// For a connection that is still mounted.
pub fn may_have_lost_changes(connection: u64) -> bool {
    is_exposed(&mark_of(connection))
}

/// Call once an unmount has reported them, and only if that has ended the node.
pub fn forget_losses(mount_point: &Path) {
    for kind in ["inodes", "mark"] {
        let _is_absent = fs::remove_file(path_of(mount_point, kind));
    }
}

impl Legacy {
    pub fn of(mount_point: &Path, has_dead_mount: bool) -> Self {
        let may_have_lost_changes = (has_dead_mount || has_had_a_node(mount_point))
            && is_exposed(&path_of(mount_point, "mark"));
        let inodes = AtRisk::read(&path_of(mount_point, "inodes"));
        Self { may_have_lost_changes, inodes }
    }
}

impl Exposure {
    /// The last daemon's files stay until [`Self::replace_the_last`].
    pub fn keep_mark(&mut self, mount_point: &Path, connection: u64, at_risk: &Rc<AtRisk>) {
        let make = |kind, otherwise| make_anew(&path_of(mount_point, kind), otherwise);
        self.mark = make("mark.new", "a `syncfs` will fail after any crash");
        let _is_absent = fs::remove_file(mark_of(connection));
        let _counts_as_exposed =
            fs::hard_link(path_of(mount_point, "mark.new"), mark_of(connection));
        (self.is_safe, self.at_risk) = (false, Rc::clone(at_risk));
        if let Some(list) = make("inodes.new", "no `fsync` will report a crash") {
            at_risk.keep_in(list);
        }
    }

    /// Call once the [`Legacy`] has been inherited.
    pub fn replace_the_last(&self, mount_point: &Path) {
        for kind in ["inodes", "mark"] {
            let path = path_of(mount_point, kind);
            let renamed = fs::rename(path_of(mount_point, &format!("{kind}.new")), &path);
            let _was_logged = renamed.or_else(|_| fs::remove_file(path));
        }
    }

    /// Call before the change can be answered.
    pub fn begin_change(&mut self, inode: InodeId) -> Change {
        self.set_safe(false);
        Rc::clone(self.changed.entry(inode).or_default())
    }

    /// No sync will report the loss of the `forgotten` inode any more.
    pub fn note_loss(&mut self, inode: InodeId, forgotten: Option<InodeId>) {
        self.set_safe(false);
        self.at_risk.note_loss(inode);
        forgotten.into_iter().for_each(|inode| self.note_told(inode));
    }

    pub fn note_told(&self, inode: InodeId) {
        self.at_risk.note_told(inode);
    }

    /// A loss that nobody has heard of would be forgotten in a crash, and so counts too.
    pub fn review(&mut self, is_durable: impl Fn(InodeId) -> bool, has_untold_loss: bool) {
        self.changed.retain(|&inode, change| Rc::strong_count(change) > 1 || !is_durable(inode));
        self.at_risk.review(is_durable);
        self.changed.shrink_to(4 * self.changed.len());
        self.set_safe(self.changed.is_empty() && !has_untold_loss);
    }

    fn set_safe(&mut self, is_safe: bool) {
        if std::mem::replace(&mut self.is_safe, is_safe) != is_safe
            && let Some(mark) = &self.mark
            && let Err(error) = mark.set_len(if is_safe { SAFE } else { EXPOSED })
        {
            tracing::error!(%error, "cannot change the mark in {FOLDER}; check that file system");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_safe_once_its_changes_have_ended_and_are_durable_and_its_losses_are_told() {
        let mut exposure = Exposure::default();
        let change = exposure.begin_change(InodeId(7));
        exposure.review(|_| true, false);
        assert!(!exposure.is_safe);
        drop(change);
        for (is_durable, has_untold_loss) in [(false, false), (true, true), (true, false)] {
            exposure.review(|_| is_durable, has_untold_loss);
            assert_eq!(exposure.is_safe, is_durable && !has_untold_loss);
        }
    }
}
