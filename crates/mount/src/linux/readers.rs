//! The search for programs that can still read the cached pages of a dead mount.
//!
//! Nothing more can be opened on such a mount, so only files that are already held count. Where the
//! kernel does not show which file is held, it is taken to be one of the mount's.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use rustix::fs::{AtFlags, FileType, StatxFlags, statx};
use rustix::io::Errno;

use super::abort_switch;
use super::mount_table::{self, device_number};
use super::procfs::{self, Unseen};
use super::regions::Region;

const RING: &str = "anon_inode:[io_uring]";

/// Where a program `may_hold_a_lock`, one that can only write counts too.
pub fn may_exist(connection: u64, may_hold_a_lock: bool) -> bool {
    let is_in_use = if may_hold_a_lock { is_open } else { is_for_reading };
    let may_read =
        |process| reads(process, connection, is_in_use).unwrap_or_else(|it| it != Unseen::Ended);
    procfs::processes().map_or(true, |all| all.into_iter().any(may_read))
}

fn reads(process: u32, connection: u64, is_in_use: fn(&[u8]) -> bool) -> Result<bool, Unseen> {
    let (threads, plain) = (procfs::threads_of(process), OnceCell::new());
    let is_on_it = |thread, device, link: &str| {
        let plain = plain.get_or_init(|| mount_table::unstacked_devices(thread));
        device == connection || !plain.contains(&device) && is_over_a_dead_mount(device, link)
    };
    let mut rings = BTreeSet::new();
    // Each may have a table of its own.
    for &thread in &threads {
        for descriptor in procfs::descriptors_of(thread) {
            let link = format!("{thread}/task/{thread}/fd/{descriptor}");
            let how = AtFlags::STATX_DONT_SYNC;
            let Ok(found) = statx(procfs::mount()?, &link, how, StatxFlags::empty()) else {
                continue;
            };
            let says = |holds_one: fn(&[u8]) -> bool| {
                let about = procfs::read_about_thread(thread, &format!("fdinfo/{descriptor}"));
                about.map_or_else(|it| it != Unseen::Ended, |it| holds_one(&it))
            };
            let device = device_number(found.stx_dev_major.into(), found.stx_dev_minor.into());
            let may_read = match FileType::from_raw_mode(found.stx_mode.into()) {
                FileType::Socket => says(has_files_in_flight),
                _ if procfs::read_link(&link).is_ok_and(|it| it.as_os_str() == RING) => {
                    rings.insert(found.stx_ino);
                    says(may_have_files_registered)
                }
                FileType::RegularFile => is_on_it(thread, device, &link) && says(is_in_use),
                _ => false,
            };
            if may_read {
                return Ok(true);
            }
        }
    }
    // Last, since a file can be mapped and closed meanwhile. A thread that has ended shows none.
    for thread in threads {
        let maps = match procfs::read_about_thread(thread, "maps") {
            Err(Unseen::Ended) => continue,
            maps => String::from_utf8_lossy(&maps?).into_owned(),
        };
        let may_read = |(line, Region { addresses, device, inode, .. }): (&str, _)| {
            let link = format!("{thread}/map_files/{:x}-{:x}", addresses.start, addresses.end);
            // Without a descriptor, nothing shows what a ring holds.
            let is_closed_ring = line.ends_with(RING) && !rings.contains(&inode.0);
            is_closed_ring || device != 0 && is_on_it(thread, device, &link)
        };
        if !maps.is_empty() {
            return Ok(maps.lines().filter_map(|it| Some((it, Region::parse(it)?))).any(may_read));
        }
    }
    Ok(false)
}

/// An overlay shows its own device for a file whose pages are a layer's, but passes a `stat` on.
fn is_over_a_dead_mount(device: u64, link: &str) -> bool {
    let ask = |top| statx(top, link, AtFlags::STATX_FORCE_SYNC, StatxFlags::SIZE);
    mount_table::is_anonymous(device)
        // Another FUSE mount has its own pages, and might never answer.
        && abort_switch::open(device).is_err()
        && procfs::mount().is_ok_and(|it| matches!(ask(it), Err(Errno::NOTCONN | Errno::CONNABORTED)))
}

fn is_for_reading(about: &[u8]) -> bool {
    lacks(about, libc::O_WRONLY | libc::O_PATH)
}

fn is_open(about: &[u8]) -> bool {
    lacks(about, libc::O_PATH)
}

fn lacks(about: &[u8], unwanted: i32) -> bool {
    let flags = procfs::field_of(about, "flags:").and_then(|it| i32::from_str_radix(it, 8).ok());
    flags.is_none_or(|it| it & unwanted == 0)
}

fn has_files_in_flight(about: &[u8]) -> bool {
    procfs::field_of(about, "scm_fds:").is_some_and(|count| count != "0")
}

/// A ring gives only its files' names, which do not say what mount they are on. A busy one gives nothing.
fn may_have_files_registered(about: &[u8]) -> bool {
    let about = String::from_utf8_lossy(about);
    let Some((_, rest)) = about.split_once("UserFiles:") else { return true };
    let Some((list, _)) = rest.split_once("UserBufs:") else { return true };
    let is_harmless = |name: &str| {
        name == "<none>"
            || ["socket:[", "pipe:[", "anon_inode:"].iter().any(|it| name.starts_with(it))
    };
    list.lines().skip(1).any(|line| !line.split_once(": ").is_some_and(|it| is_harmless(it.1)))
}
