//! The files that a process has open.

use glockworks_fs::interface::InodeId;
use rustc_hash::FxHashMap;

use super::kin::read_unless_ended;
use crate::kernel::mount_table::device_number;
use crate::machine::procfs::field_of;
use crate::machine::{Unseen, Worker};

/// How many descriptors the process has of each file on the device. The process can make this wait.
pub async fn open_files(
    worker: &dyn Worker,
    process: u32,
    device: u64,
) -> Result<FxHashMap<InodeId, usize>, Unseen> {
    let (mut files, mut devices) = (FxHashMap::default(), FxHashMap::default());
    // A thread that has ended shows nothing, and the first may end before the others.
    for thread in worker.threads_of(process).await {
        let descriptors = worker.descriptors(thread).await;
        if descriptors.is_empty() {
            continue;
        }
        let mounts = read_unless_ended(worker, thread, "mountinfo").await?;
        let mounts = String::from_utf8_lossy(&mounts);
        for descriptor in descriptors {
            let about = worker.read_about_descriptor(thread, descriptor).await;
            let number = |name| field_of(about.as_deref()?, name)?.parse().ok();
            let Some((inode, mount)) = number("ino:").zip(number("mnt_id:")) else { continue };
            if about.as_deref().is_some_and(is_only_a_path) {
                continue;
            }
            let mut found = *devices.entry(mount).or_insert_with(|| device_of(&mounts, mount));
            // A mount that is detached or outside the process's root is not listed, and may be ours.
            // The descriptor may be another file's by now, so this answer says nothing of the mount.
            if found.is_none() {
                found = worker.device_behind(thread, descriptor).await;
            }
            if found.is_none_or(|found| found == device) {
                *files.entry(InodeId(inode)).or_default() += 1;
            }
        }
        break;
    }
    Ok(files)
}

/// Such a descriptor has no handle, and so no lock.
fn is_only_a_path(about: &[u8]) -> bool {
    let flags = field_of(about, "flags:").and_then(|it| i32::from_str_radix(it, 8).ok());
    flags.is_some_and(|flags| flags & libc::O_PATH != 0)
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
