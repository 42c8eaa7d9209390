//! The calls that race, their replies, and the history that records both.

use std::fmt;

use nix::errno::Errno;
use serde::{Deserialize, Serialize};

use crate::record::Node;
use crate::time::Span;

pub const PAGE: u64 = 4096;
/// Every mapping starts at the start of its file, and is this long whatever the file's size.
pub const MAPPED_LENGTH: u64 = 256 * PAGE;
/// What every symbolic link points to.
pub const LINK_TARGET: &str = "f";

/// A user's id, which is also the id of that user's only group.
pub type User = u32;
pub const ROOT: User = 0;

/// A racer's name for one of its descriptors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Slot {
    /// This and the next four are opened on `/a/f` before the race.
    ReadWrite,
    ReadOnly,
    Appending,
    Direct,
    PathOnly,
    /// Opened on `/a` before the race.
    Parent,
    /// Opened on `/a/d` before the race.
    Directory,
    /// A file that only this racer uses, as the other end of `copy_file_range`.
    Private,
    /// Whatever the racer opened last during the race.
    Fresh,
}

/// Where a path starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// The directory that was made for this race.
    Arena,
    WorkingDirectory,
    /// `/proc/self/fd/N`, which reaches a file whatever its name is by now.
    Descriptor(Slot),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Path {
    pub start: Start,
    pub rest: String,
}

impl Path {
    /// A leading slash stands for the arena.
    pub fn new(text: &str) -> Self {
        match text.strip_prefix('/') {
            Some(rest) => Self { start: Start::Arena, rest: rest.into() },
            None => Self { start: Start::WorkingDirectory, rest: text.into() },
        }
    }

    pub fn through(slot: Slot, rest: &str) -> Self {
        Self { start: Start::Descriptor(slot), rest: rest.into() }
    }

    pub fn names(&self) -> impl DoubleEndedIterator<Item = &str> {
        self.rest.split('/').filter(|name| !name.is_empty())
    }
}

/// The file that a call is about. A path's last symbolic link is followed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum On {
    Path(Path),
    Descriptor(Slot),
}

/// An offset. A racer turns the last two into bytes, by the size that it learnt last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum At {
    Byte(u64),
    LastByte,
    PageAfterTheEnd,
}

impl At {
    pub fn offset(self) -> u64 {
        match self {
            Self::Byte(offset) => offset,
            _ => unreachable!("a racer settles each offset before it makes the call"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Via {
    Plain,
    Mapping,
    CopyFileRange,
    /// Only for reads.
    Sendfile,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Space {
    Allocate,
    Punch,
    Zero,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Renaming {
    Replace,
    NoReplace,
    Exchange,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    Either,
    Create,
    Replace,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Family {
    Posix,
    Description,
    Flock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hold {
    Nothing,
    Shared,
    Exclusive,
}

/// Data moves one byte at a time, because Linux makes no larger read or write atomic.
/// A racer fills in each `u8`, and each time, with a value that tells who wrote it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    Become {
        user: User,
        in_namespace: bool,
    },
    Chdir(Path),
    Getcwd,

    Open(Path, i32, Slot),
    Close(Slot),
    Map(Slot),
    Unmap(Slot),
    Fsync(Slot),
    Msync(Slot),

    Read(Slot, At, Via),
    /// Made only while nothing races.
    ReadAll(Slot),
    Write(Slot, At, Via, u8),
    Append(Slot, u8),
    Truncate(On, u64),
    /// An offset and a length.
    Fallocate(Slot, Space, u64, u64),
    SeekEnd(Slot),
    /// Asks `SEEK_DATA` whether there is data at this very offset.
    SeekData(Slot, At),

    Stat(On),
    Lstat(Path),
    Access(Path, i32),
    Chmod(On, u32),
    /// Sets an access list with this mode, in which one user has these rights.
    SetList(On, u32, (User, u32)),
    /// Sets a default list that gives these rights to one user, and all rights to the rest.
    SetDefaultList(On, (User, u32)),
    Chown(On, User),
    Chgrp(On, User),
    /// Seconds after 1970, or the present time.
    Utimes(On, Option<u32>),
    GetXattr(On),
    ListXattr(On),
    SetXattr(On, Setting, u8),
    RemoveXattr(On),

    Mknod(Path),
    Mkdir(Path),
    Symlink(Path),
    Readlink(Path),
    Link(Path, Path),
    Unlink(Path),
    Rmdir(Path),
    Rename(Path, Path, Renaming),
    List(Slot),

    /// On the whole file, and without waiting.
    Lock(Slot, Family, Hold),
    /// Asks `F_GETLK` whether anything is in the way of an exclusive lock.
    TestLock(Slot),
}

impl Call {
    /// The descriptor that must be open for this call to be made.
    pub fn slot(&self) -> Option<Slot> {
        use Call::*;
        let of_path = |path: &Path| match path.start {
            Start::Descriptor(slot) => Some(slot),
            _ => None,
        };
        match self {
            Become { .. } | Getcwd => None,
            Close(slot) | Map(slot) | Fsync(slot) | ReadAll(slot) | SeekEnd(slot) => Some(*slot),
            Read(slot, ..) | Write(slot, ..) | Append(slot, _) | Fallocate(slot, ..) => Some(*slot),
            SeekData(slot, _) | List(slot) | Lock(slot, ..) | TestLock(slot) => Some(*slot),
            Msync(slot) => Some(*slot),
            Unmap(_) => None,
            Truncate(on, _)
            | Stat(on)
            | Chmod(on, _)
            | SetList(on, ..)
            | SetDefaultList(on, _)
            | Chown(on, _)
            | Chgrp(on, _)
            | Utimes(on, _)
            | GetXattr(on)
            | ListXattr(on)
            | SetXattr(on, ..)
            | RemoveXattr(on) => match on {
                On::Path(path) => of_path(path),
                On::Descriptor(slot) => Some(*slot),
            },
            Chdir(path)
            | Open(path, ..)
            | Lstat(path)
            | Access(path, _)
            | Mknod(path)
            | Mkdir(path)
            | Symlink(path)
            | Readlink(path)
            | Link(path, _)
            | Unlink(path)
            | Rmdir(path)
            | Rename(path, ..) => of_path(path),
        }
    }

    /// Leaving such a call out of a legal history leaves it legal.
    pub fn only_looks(&self) -> bool {
        use Call::*;
        matches!(self, Getcwd | Read(..) | ReadAll(_) | SeekEnd(_) | SeekData(..) | TestLock(_))
            || matches!(self, Stat(_) | Lstat(_) | Access(..) | GetXattr(_) | ListXattr(_))
            || matches!(self, Readlink(_) | List(_) | Fsync(_) | Msync(_))
    }

    /// The names, in any directory, whose meaning this call may change.
    pub fn changed_names(&self) -> Vec<&str> {
        use Call::*;
        let (paths, more) = match self {
            Open(path, flags, _) if flags & libc::O_CREAT != 0 => (vec![path], Some(LINK_TARGET)),
            Mknod(path) | Mkdir(path) | Symlink(path) | Link(_, path) => (vec![path], None),
            Unlink(path) | Rmdir(path) => (vec![path], None),
            Rename(from, to, _) => (vec![from, to], Some("..")),
            _ => (vec![], None),
        };
        paths.into_iter().filter_map(|path| path.names().next_back()).chain(more).collect()
    }

    /// The call's name without its arguments.
    pub fn kind(&self) -> String {
        self.to_string().split('(').next().unwrap_or_default().into()
    }
}

/// The times that racers set are far in the past, so that they can be told from the present.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Time {
    Set(u32),
    Recent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    pub number: u64,
    /// With the bits that give the file's type.
    pub mode: u32,
    pub links: u32,
    pub owner: User,
    pub group: User,
    pub size: u64,
    pub modified: Time,
    /// The same time in full, as nanoseconds after 1970.
    pub stamp: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    /// `EFAULT` stands for `SIGBUS`.
    Error(i32),
    Byte(u8),
    EndOfFile,
    Size(u64),
    Answer(bool),
    Text(String),
    Attributes(Attributes),
    /// Names other than `.` and `..`, with their inode numbers.
    Listing(Vec<(String, u64)>),
    /// A size, and each byte that is not zero.
    Contents(u64, Vec<(u64, u8)>),
}

/// One call as it was made. Each racer makes one call at a time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub racer: usize,
    pub node: Node,
    pub span: Span,
    pub call: Call,
    pub reply: Reply,
}

impl fmt::Display for Path {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self.start {
            Start::Arena => write!(out, "/{}", self.rest),
            Start::WorkingDirectory => write!(out, "{}", self.rest),
            Start::Descriptor(slot) => write!(out, "/proc/self/fd/{slot:?}/{}", self.rest),
        }
    }
}

fn describe_flags(flags: i32) -> String {
    let access = ["O_RDONLY", "O_WRONLY", "O_RDWR", "?"][(flags & libc::O_ACCMODE) as usize];
    let others = [
        (libc::O_CREAT, "|O_CREAT"),
        (libc::O_EXCL, "|O_EXCL"),
        (libc::O_TRUNC, "|O_TRUNC"),
        (libc::O_APPEND, "|O_APPEND"),
        (libc::O_DIRECT, "|O_DIRECT"),
        (libc::O_DIRECTORY, "|O_DIRECTORY"),
        (libc::O_PATH, "|O_PATH"),
    ];
    let set = others.into_iter().filter(|(flag, _)| flags & flag != 0).map(|(_, name)| name);
    std::iter::once(access).chain(set).collect()
}

impl fmt::Display for At {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Byte(offset) => write!(out, "at {offset}"),
            other => write!(out, "at {other:?}"),
        }
    }
}

impl fmt::Display for Call {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        use Call::*;
        let of = |name: &str, on: &On, more: String| match on {
            On::Path(path) => format!("{name}({path}{more})"),
            On::Descriptor(slot) => format!("f{name}({slot:?}{more})"),
        };
        let text = match self {
            Become { user, in_namespace: false } => format!("setuid({user})"),
            Become { user, .. } => format!("setuid({user}) and enter a user namespace"),
            Chdir(path) => format!("chdir({path})"),
            Getcwd => "getcwd()".into(),
            Open(path, flags, slot) => {
                format!("open({path}, {}) as {slot:?}", describe_flags(*flags))
            }
            Close(slot) => format!("close({slot:?})"),
            Map(slot) => format!("mmap({slot:?})"),
            Unmap(slot) => format!("munmap({slot:?})"),
            Fsync(slot) => format!("fsync({slot:?})"),
            Msync(slot) => format!("msync({slot:?})"),
            Read(slot, at, Via::Plain) => format!("pread({slot:?}, {at})"),
            Read(slot, at, Via::Mapping) => format!("load({slot:?}, {at})"),
            Read(slot, at, Via::Sendfile) => format!("sendfile({slot:?}, {at})"),
            Read(slot, at, Via::CopyFileRange) => format!("copy_file_range from({slot:?}, {at})"),
            ReadAll(slot) => format!("read all({slot:?})"),
            Write(slot, at, Via::Mapping, byte) => format!("store({slot:?}, {at}, {byte})"),
            Write(slot, at, Via::CopyFileRange, byte) => {
                format!("copy_file_range to({slot:?}, {at}, {byte})")
            }
            Write(slot, at, _, byte) => format!("pwrite({slot:?}, {at}, {byte})"),
            Append(slot, byte) => format!("append({slot:?}, {byte})"),
            Truncate(on, size) => of("truncate", on, format!(", {size}")),
            Fallocate(slot, how, offset, length) => {
                format!("fallocate({slot:?}, {how:?}, {offset}..{})", offset + length)
            }
            SeekEnd(slot) => format!("SEEK_END({slot:?})"),
            SeekData(slot, at) => format!("SEEK_DATA finds data({slot:?}, {at})"),
            Stat(on) => of("stat", on, String::new()),
            Lstat(path) => format!("lstat({path})"),
            Access(path, wanted) => format!("access({path}, {wanted})"),
            SetList(on, mode, (user, rights)) => {
                of("setfacl", on, format!(", {mode:o}, u:{user}:{rights}"))
            }
            SetDefaultList(on, (user, rights)) => {
                of("setfacl", on, format!(", d:u:{user}:{rights}"))
            }
            Chmod(on, mode) => of("chmod", on, format!(", {mode:o}")),
            Chown(on, user) => of("chown", on, format!(", {user}, -1")),
            Chgrp(on, group) => of("chown", on, format!(", -1, {group}")),
            Utimes(on, Some(time)) => of("utimes", on, format!(", {time}")),
            Utimes(on, None) => of("utimes", on, ", now".into()),
            GetXattr(on) => of("getxattr", on, String::new()),
            ListXattr(on) => of("listxattr", on, String::new()),
            SetXattr(on, how, byte) => of("setxattr", on, format!(", {how:?}, {byte}")),
            RemoveXattr(on) => of("removexattr", on, String::new()),
            Mknod(path) => format!("mknod({path})"),
            Mkdir(path) => format!("mkdir({path})"),
            Symlink(path) => format!("symlink({LINK_TARGET}, {path})"),
            Readlink(path) => format!("readlink({path})"),
            Link(from, to) => format!("link({from}, {to})"),
            Unlink(path) => format!("unlink({path})"),
            Rmdir(path) => format!("rmdir({path})"),
            Rename(from, to, how) => format!("rename({from}, {to}, {how:?})"),
            List(slot) => format!("list({slot:?})"),
            Lock(slot, family, hold) => format!("lock({slot:?}, {family:?}, {hold:?})"),
            TestLock(slot) => format!("F_GETLK finds a lock({slot:?})"),
        };
        out.write_str(&text)
    }
}

pub fn error_name(error: i32) -> String {
    match Errno::from_raw(error) {
        Errno::EFAULT => "SIGBUS".into(),
        Errno::UnknownErrno => format!("errno {error}"),
        known => format!("{known:?}"),
    }
}

impl fmt::Display for Reply {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Done => write!(out, "ok"),
            Self::Error(error) => write!(out, "{}", error_name(*error)),
            Self::Byte(byte) => write!(out, "{byte}"),
            Self::EndOfFile => write!(out, "end of file"),
            Self::Size(size) => write!(out, "{size}"),
            Self::Answer(answer) => write!(out, "{answer}"),
            Self::Text(text) => write!(out, "{text:?}"),
            Self::Attributes(Attributes {
                number,
                mode,
                links,
                owner,
                group,
                size,
                modified,
                ..
            }) => {
                write!(out, "inode {number} mode {mode:o} links {links} owner {owner}:{group}")?;
                write!(out, " size {size} mtime {modified:?}")
            }
            Self::Listing(entries) => write!(out, "{entries:?}"),
            Self::Contents(size, bytes) => write!(out, "size {size}, bytes {bytes:?}"),
        }
    }
}
