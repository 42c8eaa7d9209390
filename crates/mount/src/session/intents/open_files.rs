//! The files that a process and its ancestors have open.

use glockworks_fs::interface::InodeId;
use rustc_hash::{FxHashMap, FxHashSet};

use super::kin::{Kin, lineage_of, read_unless_ended};
use crate::kernel::mount_table::device_number;
use crate::machine::procfs::field_of;
use crate::machine::{Unseen, Worker};

pub struct OpenFiles {
    lineage: Vec<u32>,
    /// By the inode's number, on any file system: a place in the lineage, and the number of a mount.
    files: FxHashMap<InodeId, FxHashSet<(usize, u64)>>,
}

impl OpenFiles {
    pub async fn of(worker: &dyn Worker, thread: u32) -> Result<Self, Unseen> {
        let lineage = lineage_of(worker, thread).await?;
        if lineage.is_empty() {
            return Err(Unseen::Ended);
        }
        let mut files = FxHashMap::<_, FxHashSet<_>>::default();
        for (place, &process) in lineage.iter().enumerate() {
            // The first thread of the caller's process may have ended.
            let thread = if place == 0 { thread } else { process };
            for descriptor in worker.descriptors(thread).await {
                let about = worker.read_about_descriptor(thread, descriptor).await;
                let number = |name| field_of(about.as_deref()?, name)?.parse().ok();
                if let Some((inode, mount)) = number("ino:").zip(number("mnt_id:")) {
                    files.entry(InodeId(inode)).or_default().insert((place, mount));
                }
            }
        }
        Ok(Self { lineage, files })
    }

    pub fn inodes(&self) -> impl Iterator<Item = InodeId> {
        self.files.keys().copied()
    }

    /// Whether any of the processes has the file open, and is no bystander. Doubt counts only against
    /// the broken handle's own user, or anybody could stop all those who have a shared file open.
    pub async fn may_include_broken(
        &self,
        worker: &dyn Worker,
        kin: &Kin,
        (device, inode): (u64, InodeId),
        is_same_user: bool,
    ) -> Result<bool, Unseen> {
        for &(place, mount) in self.files.get(&inode).into_iter().flatten() {
            let lineage = &self.lineage[place..];
            let is_heir = kin.is_heir_to_broken(lineage);
            if kin.is_bystander(lineage) || !is_heir && !is_same_user {
                continue;
            }
            let mounts = read_unless_ended(worker, lineage[0], "mountinfo").await?;
            // A mount that has been detached is not listed, and nor is that of pipes.
            let is_the_file = device_of(&String::from_utf8_lossy(&mounts), mount)
                .map_or(is_heir, |found| found == device);
            if is_the_file {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn device_of(mounts: &str, mount: u64) -> Option<u64> {
    let line = mounts.lines().find_map(|line| line.strip_prefix(&format!("{mount} ")))?;
    let (major, minor) = line.split(' ').nth(1)?.split_once(':')?;
    Some(device_number(major.parse().ok()?, minor.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mount_is_found_by_its_whole_number() {
        let mounts = "310 1 0:7 / /a rw - tmpfs a rw\n31 1 0:52 / /b rw - fuse b rw\n";
        assert_eq!(device_of(mounts, 31), Some(device_number(0, 52)));
        assert_eq!(device_of(mounts, 3), None);
    }
}
