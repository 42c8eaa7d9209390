//! What a local Linux file system does, as the atomic steps that each call takes.
//!
//! A call is one step only where Linux makes it so. A path is walked one name at a time, a `stat`
//! reads each field at an instant of its own, and a write shows its byte before its size. A file
//! system that takes all of a call's steps at once is therefore always within the model.
//! `audit races --local` holds the model itself to ext4 or tmpfs.

mod attributes;
mod data;
mod file_locks;
mod names;
mod paths;
mod steps;
mod world;

use std::collections::BTreeSet;
use std::fs;

use steps::{Step, Steps, Stop};
pub use world::World;

use super::call::{Call, Entry, Reply, error_name};

/// The machine's `fs.protected_*` settings.
#[derive(Clone, Copy, Default)]
pub struct Protections {
    hardlinks: bool,
    symlinks: bool,
    regular: u8,
}

impl Protections {
    pub fn of_this_machine() -> Self {
        let level = |name| {
            let text = fs::read_to_string(format!("/proc/sys/fs/protected_{name}"));
            text.ok().and_then(|text| text.trim().parse().ok()).unwrap_or(0)
        };
        Self {
            hardlinks: level("hardlinks") > 0,
            symlinks: level("symlinks") > 0,
            regular: level("regular"),
        }
    }
}

/// A recorded call, with what the rest of the history says about it.
pub struct Case {
    pub entry: Entry,
    /// Its place in the history.
    pub place: usize,
    /// The names that calls which overlap it may change.
    pub contested: Vec<String>,
    /// For an append, the offsets at which its byte was later found, of which one is its own.
    pub found_at: Option<BTreeSet<u64>>,
}

pub enum Progress {
    /// If the step is inevitable, no later instant could have served better for it.
    Stepped {
        is_inevitable: bool,
    },
    Finished {
        is_inevitable: bool,
    },
    /// The step cannot be taken now, for this reason.
    Refused(Refusal),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    Waits,
    Differs(&'static str),
    ShouldFail(i32),
    ShouldSucceed,
}

impl std::fmt::Display for Refusal {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Waits => write!(out, "it did not wait for another call"),
            Self::Differs(what) => write!(out, "wrong {what}"),
            Self::ShouldFail(error) => write!(out, "it should give {}", error_name(*error)),
            Self::ShouldSucceed => write!(out, "it should succeed"),
        }
    }
}

/// Takes a call's next step. After a refusal, the world and the log are of no further use.
pub fn advance(
    world: &mut World,
    log: &mut Vec<u64>,
    case: &Case,
    protections: Protections,
) -> Progress {
    let mut steps = Steps::new(world, log, case, protections);
    let (outcome, is_inevitable) = (steps.run(), steps.was_inevitable);
    match (outcome, &case.entry.reply) {
        (Err(Stop::Later), _) => return Progress::Stepped { is_inevitable },
        (Err(Stop::Waits), _) => return Progress::Refused(Refusal::Waits),
        (Err(Stop::Fails(error)), Reply::Error(given)) if error == *given => {}
        (Err(Stop::Fails(error)), _) => return Progress::Refused(Refusal::ShouldFail(error)),
        (_, Reply::Error(_)) => return Progress::Refused(Refusal::ShouldSucceed),
        (Err(Stop::Differs(what)), _) => return Progress::Refused(Refusal::Differs(what)),
        (Ok(()), _) => {}
    }
    world.release(case.entry.racer);
    // A change that finds its value already there could still make a difference later.
    let only_looked = case.entry.call.only_looks() || matches!(case.entry.reply, Reply::Error(_));
    Progress::Finished { is_inevitable: is_inevitable || only_looked }
}

impl Steps<'_> {
    fn run(&mut self) -> Step {
        use Call::*;
        match &self.case.entry.call {
            &Become { user, in_namespace } => self.become_user(user, in_namespace),
            Chdir(path) => self.change_directory(path),
            Getcwd => self.getcwd(),

            Open(path, flags, slot) => self.open(path, *flags, *slot),
            Close(slot) => self.close(*slot),
            Map(slot) => self.map(*slot),
            Unmap(_) | Fsync(_) | Msync(_) => Ok(()),

            &Read(slot, at, via) => self.read(slot, at.offset(), via),
            ReadAll(slot) => self.read_all(*slot),
            &Write(slot, at, via, value) => self.write(slot, at.offset(), via, value),
            &Append(slot, value) => self.append(slot, value),
            Truncate(on, size) => self.truncate(on, *size),
            &Fallocate(slot, how, offset, length) => self.fallocate(slot, how, offset, length),
            SeekEnd(slot) => self.seek_end(*slot),
            &SeekData(slot, at) => self.seek_data(slot, at.offset()),

            Stat(on) => self.find(on).and_then(|id| self.stat(id)),
            Lstat(path) => self.resolve(path, false).and_then(|id| self.stat(id)),
            Access(path, wanted) => self.access(path, *wanted as u32),
            SetList(on, mode, entry) => self.set_list(on, Some(*mode), *entry),
            SetDefaultList(on, entry) => self.set_list(on, None, *entry),
            Chmod(on, mode) => self.chmod(on, *mode),
            Chown(on, owner) => self.chown(on, *owner),
            Chgrp(on, group) => self.chgrp(on, *group),
            Utimes(on, time) => self.utimes(on, *time),
            GetXattr(on) => self.get_attribute(on),
            ListXattr(on) => self.list_attributes(on),
            SetXattr(on, how, value) => self.set_attribute(on, *how, Some(*value)),
            RemoveXattr(on) => self.set_attribute(on, super::call::Setting::Replace, None),

            Mknod(path) => self.make(path, libc::S_IFREG | 0o666),
            Mkdir(path) => self.make(path, libc::S_IFDIR | 0o777),
            Symlink(path) => self.make(path, libc::S_IFLNK | 0o777),
            Readlink(path) => self.readlink(path),
            Link(from, to) => self.link(from, to),
            Unlink(path) => self.remove(path, false),
            Rmdir(path) => self.remove(path, true),
            Rename(from, to, how) => self.rename(from, to, *how),
            List(slot) => self.list(*slot),

            &Lock(slot, family, hold) => self.set_file_lock(slot, family, hold),
            TestLock(slot) => self.test_file_lock(*slot),
        }
    }
}
