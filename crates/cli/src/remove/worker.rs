//! Carrying records out, each with no more rights than its user had when asking.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::unistd::{Gid, User, geteuid, getgrouplist, setgid, setgroups, setuid};
use rustix::io::Errno;

use super::clearing::{clear, is_named};
use super::for_each;
use super::records::{Record, Records, hidden_name, own_groups};
use super::volume::{Handle, Volume};
use crate::AlreadyReported;

const NOTE_EVERY: Duration = Duration::from_secs(1);
/// A further pass finds what was made or moved meanwhile, and tries each failure again.
const PASSES: usize = 3;

/// `CAP_DAC_OVERRIDE` and `CAP_FOWNER`, with which root can delete anybody's files.
const ROOTS_RIGHTS: u64 = 1 << 1 | 1 << 3;

/// Whoever resumes root's removal has all of root's rights, so whoever asks must have them too.
pub fn require_resumable_rights() -> Result<()> {
    let held = procfs::process::Process::myself()?.status()?.capeff;
    ensure!(
        !geteuid().is_root() || held & ROOTS_RIGHTS == ROOTS_RIGHTS,
        "root needs CAP_DAC_OVERRIDE and CAP_FOWNER for this; use rm -rf, or ask as another user"
    );
    Ok(())
}

fn command_to_resume(volume: &Volume) -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("glockworks").args(["remove", "--resume"]).arg(&volume.mount_point);
    command.current_dir("/").stdin(Stdio::null());
    command
}

/// The worker keeps no pipe of its caller's open, and hears nothing from the terminal.
pub fn start(volume: &Volume) -> io::Result<()> {
    let mut command = command_to_resume(volume);
    command.process_group(0).stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(drop)
}

pub fn resume(volume: &Volume) -> Result<()> {
    let Some(records) = Records::of(volume)? else { return Ok(()) };
    let (user, groups) = (geteuid(), own_groups()?);
    for_each(records.all()?, |record| {
        let record = record?;
        let is_own = record.user == user.as_raw();
        let has_gained = groups.iter().any(|it| !record.order.groups.contains(it));
        let is_anothers = !user.is_root() && (!is_own || has_gained);
        if is_anothers || !record.can_be_taken || record.is_taken()? {
            return Ok(());
        }
        if is_own {
            return finish(volume, &record, find_parent(volume, &record)?);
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
    let parent = find_parent(volume, &record)?;
    setgroups(&groups).and_then(|()| setgid(groups[0])).and_then(|()| setuid(user.uid))?;
    finish(volume, &record, parent)
}

/// The folder around the tree, which only root can follow if that has moved. `None` if it has gone.
fn find_parent(volume: &Volume, record: &Record) -> Result<Option<PathBuf>> {
    let path = record.order.path().parent().unwrap_or(Path::new(""));
    match geteuid().is_root() && !matches!(open_parent(volume, record, path), Ok(Some(_))) {
        true => volume.locate(record.order.parent),
        false => Ok(Some(path.into())),
    }
}

/// `None` if it is not there.
fn open_parent(volume: &Volume, record: &Record, path: &Path) -> io::Result<Option<File>> {
    match volume.open_folder(path) {
        Ok(found) => Ok((Handle::of(&found)? == record.order.parent).then_some(found)),
        Err(Errno::NOENT | Errno::STALE | Errno::NOTDIR | Errno::LOOP | Errno::XDEV) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// Those that the user had when asking, and this worker lacks. No group bars root.
fn lost_groups(record: &Record) -> Result<Vec<u32>> {
    let (own, asked_with) = (own_groups()?, record.order.groups.iter().copied());
    Ok(asked_with.filter(|it| record.user != 0 && !own.contains(it)).collect())
}

fn finish(volume: &Volume, record: &Record, parent: Option<PathBuf>) -> Result<()> {
    if !record.take()? {
        return Ok(());
    }
    let Some(path) = parent else { return record.discard() };
    let parent = open_parent(volume, record, &path);
    let Some(parent) = parent.with_context(|| format!("cannot open /{}", path.display()))? else {
        return Ok(());
    };
    let (hidden, top) = (hidden_name(&record.name), record.order.top_inode);
    let (mut progress, mut noted, mut leftovers) = (record.progress()?, Instant::now(), None);
    // One that has failed is not tried again, but its record goes when its tree does.
    let passes = if progress.problem.is_none() { PASSES } else { 0 };
    let lost_groups = lost_groups(record)?;
    for _ in 0..passes {
        let count = || {
            progress.removed += 1;
            if noted.elapsed() >= NOTE_EVERY {
                let _may_find_no_room = record.note(&progress);
                noted = Instant::now();
            }
        };
        leftovers = clear(&parent, &hidden, top, &lost_groups, count)?;
    }
    if !is_named(&parent, &hidden, top)? {
        parent.sync_all()?;
        record.discard()?;
    } else if progress.problem.is_none() {
        progress.problem = Some(leftovers.unwrap_or("it is still being changed".into()));
        record.note(&progress)?;
    }
    Ok(())
}
