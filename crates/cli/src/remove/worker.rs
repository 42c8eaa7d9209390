//! Carrying records out, each with no more rights than its user had when asking.

use std::ffi::OsStr;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::unistd::{Gid, User, geteuid, getgrouplist, setgid, setgroups, setuid};
use rustix::io::Errno;

use super::clearing::{clear, is_named};
use super::for_each;
use super::records::{Record, Records, hidden_name, own_groups};
use super::volume::Volume;
use crate::AlreadyReported;

const NOTE_EVERY: Duration = Duration::from_secs(1);
/// A further pass finds what was made or moved meanwhile, and tries each failure again.
const PASSES: usize = 3;

fn command_to_resume(volume: &Volume) -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("glockworks").args(["remove", "--resume"]).arg(&volume.mount_point);
    command.current_dir("/").stdin(Stdio::null());
    command
}

/// The worker keeps no pipe of its caller's open, and hears nothing from the terminal.
pub fn start(volume: &Volume) -> std::io::Result<()> {
    let mut command = command_to_resume(volume);
    command.process_group(0).stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(drop)
}

pub fn resume(volume: &Volume) -> Result<()> {
    let Some(records) = Records::of(volume)? else { return Ok(()) };
    let (user, groups) = (geteuid(), own_groups()?);
    for_each(records.all()?, |record| {
        let record = record?;
        if record.user == user.as_raw() {
            let has_gained = groups.iter().any(|it| !record.order.groups.contains(it));
            return if has_gained && !user.is_root() { Ok(()) } else { finish(volume, &record) };
        }
        if !user.is_root() || record.is_taken()? {
            return Ok(());
        }
        let option = std::ffi::OsString::from_iter(["--record=".as_ref(), &*record.name]);
        let status = command_to_resume(volume).arg(option).status()?;
        if status.success() { Ok(()) } else { Err(AlreadyReported.into()) }
    })
}

/// A record could claim any group, so it gets only those that its user still has on this machine.
pub fn resume_as_owner(volume: &Volume, name: &OsStr) -> Result<()> {
    let Some(records) = Records::of(volume)? else { return Ok(()) };
    let Some(record) = records.get(name)? else { return Ok(()) };
    let user = User::from_uid(record.user.into())?.with_context(|| {
        format!("this machine does not know user {}, whose removal waits", record.user)
    })?;
    let allowed = getgrouplist(&std::ffi::CString::new(&*user.name)?, user.gid)?;
    let mut groups = Vec::from_iter(record.order.groups.iter().copied().map(Gid::from));
    groups.retain(|it| allowed.contains(it));
    ensure!(!groups.is_empty(), "{}, whose removal waits, has none of its groups here", user.name);
    setgroups(&groups).and_then(|()| setgid(groups[0])).and_then(|()| setuid(user.uid))?;
    finish(volume, &record)
}

fn finish(volume: &Volume, record: &Record) -> Result<()> {
    if !record.take()? {
        return Ok(());
    }
    let (order, hidden, mut progress) =
        (&record.order, hidden_name(&record.name), record.progress()?);
    let parent = match open_parent(volume, record)? {
        Ok(parent) => parent,
        Err(problem) => {
            progress.problem = Some(problem);
            return record.note(&progress);
        }
    };
    let is_there = || is_named(&parent, &hidden, order.top_inode);
    // One that has failed is not tried again, but its record goes when its tree does.
    if progress.problem.is_none() {
        let (mut noted, mut leftovers) = (Instant::now(), None);
        for _ in 0..PASSES {
            let count = || {
                progress.removed += 1;
                if noted.elapsed() >= NOTE_EVERY {
                    let _may_find_no_room = record.note(&progress);
                    noted = Instant::now();
                }
            };
            leftovers = clear(&parent, &hidden, order.top_inode, count)?;
        }
        if is_there()? {
            progress.problem = Some(leftovers.unwrap_or("it is still being changed".into()));
            record.note(&progress)?;
        }
    }
    if is_there()? {
        return Ok(());
    }
    parent.sync_all()?;
    record.discard()
}

/// The inner error will not pass by itself.
fn open_parent(volume: &Volume, record: &Record) -> Result<Result<File, String>> {
    let path = record.order.path().parent().unwrap_or(Path::new(""));
    Ok(match volume.open_folder(path) {
        Ok(parent) if parent.metadata()?.ino() == record.order.parent_inode => Ok(parent),
        Ok(_) | Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP | Errno::XDEV) => {
            Err("the folder around it has been moved or removed".into())
        }
        Err(Errno::ACCESS) => Err("its user may not open the folder around it".into()),
        Err(error) => return Err(error.into()),
    })
}
