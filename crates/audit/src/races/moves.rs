//! The moves that are raced in pairs. Each is one call, or the few that make its result visible.
//!
//! Every race starts from this tree, in which `n` is a name that is missing:
//!
//! ```text
//! /a/f  /a/g  /a/s -> f  /a/d/f  /a/e/  /b/g  /b/e/
//! ```

use libc::{O_APPEND, O_CREAT, O_DIRECTORY, O_EXCL, O_PATH, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::call::Call::{self, *};
use super::call::Renaming::{self, Exchange, NoReplace, Replace};
use super::call::Slot::{self, *};
use super::call::{At, Family, Hold, On, PAGE, Path, ROOT, Setting, Space, User, Via};

pub const USERS: [User; 3] = [ROOT, 54321, 54322];

/// What a race's moves draw their arguments from.
pub struct Draw {
    pub random: StdRng,
    /// The size with which `/a/f` starts.
    pub size: u64,
    /// An offset that the moves favour, so that they meet.
    pub focus: u64,
}

impl Draw {
    pub fn one_of<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.random).expect("there is a choice").clone()
    }

    pub fn one_in(&mut self, count: u32) -> bool {
        self.random.random_ratio(1, count)
    }

    pub fn any_offset(&mut self) -> u64 {
        let (size, last_page) = (self.size, (self.size - 1) / PAGE * PAGE);
        self.one_of(&[0, last_page + 3, size - 1, size, size + 3, size + PAGE])
    }

    fn offset(&mut self) -> u64 {
        if self.one_in(3) { self.any_offset() } else { self.focus }
    }

    fn at(&mut self) -> At {
        At::Byte(self.offset())
    }

    fn smaller(&mut self) -> u64 {
        self.one_of(&[0, self.size / 2, self.size - 1])
    }

    fn larger(&mut self) -> u64 {
        self.size + self.one_of(&[0, 5, 2 * PAGE])
    }

    /// One byte, or a whole page.
    fn range(&mut self, how: Space) -> Call {
        let offset = self.offset();
        let (offset, length) = self.one_of(&[(offset, 1), (offset / PAGE * PAGE, PAGE)]);
        Fallocate(ReadWrite, how, offset, length)
    }

    fn readable(&mut self) -> Slot {
        self.one_of(&[ReadOnly, ReadWrite])
    }

    fn file(&mut self) -> On {
        self.one_of(&[named("/a/f"), On::Descriptor(ReadWrite), On::Descriptor(ReadOnly)])
    }

    fn directory(&mut self) -> On {
        self.one_of(&[named("/a"), named("/a/d"), On::Descriptor(Parent)])
    }

    fn file_mode(&mut self) -> u32 {
        self.one_of(&[0o600, 0o600, 0o644, 0o4666])
    }

    fn missing(&mut self) -> Path {
        Path::new(self.one_of(&["/a/n", "/a/n", "/a/n", "/b/n", "/a/e/n"]))
    }
}

pub struct Play {
    pub calls: Vec<Call>,
    /// Puts things back, so that in a burst each round has something to do.
    pub undo: Vec<Call>,
}

pub struct Move {
    pub name: &'static str,
    pub draw: fn(&mut Draw) -> Play,
}

fn just<const N: usize>(calls: [Call; N]) -> Play {
    Play { calls: calls.into(), undo: Vec::new() }
}

impl Play {
    fn undone_by(mut self, call: Call) -> Self {
        self.undo.push(call);
        self
    }
}

fn path(text: &str) -> Path {
    Path::new(text)
}

fn named(text: &str) -> On {
    On::Path(path(text))
}

const FRESH: On = On::Descriptor(Fresh);
const WRITABLE: On = On::Descriptor(ReadWrite);

/// The `fstat` tells which file was opened.
fn open(path: Path, flags: i32) -> Play {
    just([Open(path, flags, Fresh), Stat(FRESH)])
}

fn list(path: Path) -> Play {
    just([Open(path, O_RDONLY | O_DIRECTORY, Fresh), List(Fresh)])
}

fn make(draw: &mut Draw, call: fn(Path) -> Call, undo: fn(Path) -> Call) -> Play {
    let name = draw.missing();
    just([call(name.clone())]).undone_by(undo(name))
}

fn there_and_back(from: &str, to: &str, how: Renaming) -> Play {
    just([Rename(path(from), path(to), how)]).undone_by(Rename(path(to), path(from), how))
}

fn replace(from: &str, to: &str, make_again: fn(Path) -> Call) -> Play {
    just([Rename(path(from), path(to), Replace)]).undone_by(make_again(path(from)))
}

fn truncate(draw: &mut Draw, on: On, size: fn(&mut Draw) -> u64) -> Play {
    just([Truncate(on.clone(), size(draw))]).undone_by(Truncate(on, draw.size))
}

fn read_last_byte(draw: &mut Draw, via: Via) -> Play {
    let slot = draw.readable();
    just([Stat(On::Descriptor(slot)), Read(slot, At::LastByte, via)])
}

fn chmod(on: On, mode: u32, back: u32) -> Play {
    just([Chmod(on.clone(), mode)]).undone_by(Chmod(on, back))
}

/// The later changes keep recalling the attributes that another node is trying to learn.
fn then_busy(mut play: Play, changes: [Call; 2]) -> Play {
    play.calls.extend(changes.into_iter().cycle().take(6));
    play
}

fn give_away(draw: &mut Draw, on: On, call: fn(On, User) -> Call) -> Play {
    just([call(on.clone(), draw.one_of(&USERS))]).undone_by(call(on, draw.one_of(&USERS)))
}

fn restrict(draw: &mut Draw, call: impl Fn((User, u32)) -> Call) -> Play {
    let user = draw.one_of(&USERS[1..]);
    just([call((user, draw.one_of(&[0, 5])))]).undone_by(call((user, 7)))
}

fn lock(draw: &mut Draw, family: Family) -> Play {
    let choices =
        [(ReadWrite, Hold::Exclusive), (ReadWrite, Hold::Shared), (ReadOnly, Hold::Shared)];
    let (slot, hold) = draw.one_of(&choices);
    just([Lock(slot, family, hold)]).undone_by(Lock(slot, family, Hold::Nothing))
}

/// A mapping keeps the old description alive after its descriptor has been closed.
fn lock_past_an_old_description(_: &mut Draw) -> Play {
    let play = just([
        Open(path("/a/f"), O_RDONLY, Fresh),
        Lock(Fresh, Family::Posix, Hold::Shared),
        Map(Fresh),
        Close(Fresh),
        Lock(ReadWrite, Family::Posix, Hold::Exclusive),
        Unmap(Fresh),
    ]);
    play.undone_by(Lock(ReadWrite, Family::Posix, Hold::Nothing))
}

macro_rules! moves {
    ($($name:literal => $draw:expr,)*) => { &[$(Move { name: $name, draw: $draw }),*] };
}

#[rustfmt::skip]
pub const MOVES: &[Move] = moves![
    "open-read" => |d| just([Open(path("/a/f"), O_RDONLY, Fresh), Read(Fresh, d.at(), Via::Plain)]),
    "open-write" => |d| just([Open(path("/a/f"), O_WRONLY, Fresh), Write(Fresh, d.at(), Via::Plain, 0)]),
    "open-append" => |_| just([Open(path("/a/f"), O_WRONLY | O_APPEND | O_CREAT, Fresh), Append(Fresh, 0)]),
    "open-truncate" => |d| open(path("/a/f"), O_WRONLY | O_TRUNC | d.one_of(&[0, O_CREAT])),
    "open-path" => |_| open(path("/a/f"), O_PATH),
    "open-through-link" => |d| open(path("/a/s"), d.one_of(&[O_RDONLY, O_RDWR | O_CREAT])),
    "open-in-directory" => |_| open(path("/a/d/f"), O_RDONLY),
    "reopen" => |d| open(Path::through(PathOnly, ""), d.one_of(&[O_RDONLY, O_RDWR])),
    "create" => |d| { let name = d.missing(); open(name.clone(), O_RDWR | O_CREAT).undone_by(Unlink(name)) },
    "create-exclusive" => |d| { let name = d.missing(); open(name.clone(), O_RDWR | O_CREAT | O_EXCL).undone_by(Unlink(name)) },
    "create-truncate" => |_| just([Open(path("/a/n"), O_WRONLY | O_CREAT | O_TRUNC, Fresh), Write(Fresh, At::Byte(0), Via::Plain, 0)]).undone_by(Unlink(path("/a/n"))),

    "read" => |d| just([Read(d.readable(), d.at(), Via::Plain)]),
    "read-direct" => |d| just([Read(Direct, d.at(), Via::Plain)]),
    "read-last" => |d| read_last_byte(d, Via::Plain),
    "sendfile" => |d| just([Read(d.readable(), d.at(), Via::Sendfile)]),
    "copy-from" => |d| just([Read(d.readable(), d.at(), Via::CopyFileRange)]),
    "load" => |d| just([Read(d.readable(), d.at(), Via::Mapping)]),
    "load-last" => |d| read_last_byte(d, Via::Mapping),
    "seek-end" => |d| just([SeekEnd(d.readable())]),
    "seek-data" => |d| just([SeekData(d.readable(), d.at())]),
    "write" => |d| just([Write(ReadWrite, d.at(), Via::Plain, 0)]),
    "write-past-end" => |_| just([SeekEnd(ReadWrite), Write(ReadWrite, At::PageAfterTheEnd, Via::Plain, 0)]),
    "append" => |_| just([Append(Appending, 0)]),
    "append-fsync" => |_| just([Append(Appending, 0), Fsync(Appending)]),
    "copy-to" => |d| just([Write(ReadWrite, d.at(), Via::CopyFileRange, 0)]),
    "store" => |d| just([Write(ReadWrite, d.at(), Via::Mapping, 0)]),
    "store-last" => |_| just([Stat(WRITABLE), Write(ReadWrite, At::LastByte, Via::Mapping, 0)]),
    "store-msync" => |d| just([Write(ReadWrite, d.at(), Via::Mapping, 0), Msync(ReadWrite)]),
    "store-unmap" => |d| just([Write(ReadWrite, d.at(), Via::Mapping, 0), Unmap(ReadWrite)]).undone_by(Map(ReadWrite)),
    "msync" => |_| just([Msync(ReadWrite)]),
    "fsync" => |d| just([Fsync(d.one_of(&[ReadWrite, ReadOnly, Parent]))]),
    "shrink" => |d| truncate(d, named("/a/f"), Draw::smaller),
    "grow" => |d| truncate(d, named("/a/f"), Draw::larger),
    "fshrink" => |d| truncate(d, WRITABLE, Draw::smaller),
    "fgrow" => |d| truncate(d, WRITABLE, Draw::larger),
    "allocate" => |d| just([d.range(Space::Allocate)]),
    "punch" => |d| just([d.range(Space::Punch)]),
    "zero" => |d| just([d.range(Space::Zero)]),

    "stat" => |_| just([Stat(named("/a/f"))]),
    "fstat" => |d| just([Stat(On::Descriptor(d.one_of(&[ReadWrite, ReadOnly, PathOnly])))]),
    "stat-other" => |d| just([Lstat(path(d.one_of(&["/a/n", "/a/n", "/a/g", "/b/n", "/b/g"])))]),
    "stat-directory" => |d| just([Stat(d.directory())]),
    "fstat-directory" => |_| just([Stat(On::Descriptor(Directory))]),
    "stat-in-directory" => |d| just([Stat(named(d.one_of(&["/a/d/f", "/b/n/f", "/b/e/f"])))]),
    "access" => |d| just([Access(path("/a/f"), d.one_of(&[libc::R_OK, libc::W_OK]))]),
    "chmod" => |d| chmod(named("/a/f"), d.file_mode(), 0o666),
    "fchmod" => |d| chmod(On::Descriptor(d.readable()), d.file_mode(), 0o666),
    "chmod-then-append" => |_| then_busy(chmod(named("/a/f"), 0o600, 0o666), [Append(Appending, 0), Append(Appending, 0)]),
    "chmod-then-create" => |_| then_busy(chmod(named("/a/d"), 0o700, 0o777), [Mknod(path("/a/d/n")), Unlink(path("/a/d/n"))]),
    "chmod-directory" => |d| chmod(d.directory(), d.one_of(&[0o700, 0o755, 0o1777]), 0o777),
    "setfacl" => |d| { let file = d.file(); restrict(d, |entry| SetList(file.clone(), 0o666, entry)) },
    "setfacl-directory" => |d| { let directory = d.directory(); restrict(d, |entry| SetList(directory.clone(), 0o777, entry)) },
    "setfacl-default" => |d| { let directory = d.directory(); restrict(d, |entry| SetDefaultList(directory.clone(), entry)) },
    "chown" => |d| { let file = d.file(); give_away(d, file, Chown) },
    "chgrp" => |d| { let file = d.file(); give_away(d, file, Chgrp) },
    "chown-directory" => |d| { let directory = d.directory(); give_away(d, directory, Chown) },
    "utimes" => |d| just([Utimes(d.file(), Some(0))]),
    "touch" => |d| just([Utimes(d.file(), None)]),
    "utimes-directory" => |d| just([Utimes(d.directory(), Some(0))]),
    "getxattr" => |d| just([GetXattr(d.file())]),
    "listxattr" => |d| just([ListXattr(d.file())]),
    "setxattr" => |d| just([SetXattr(d.file(), d.one_of(&[Setting::Either, Setting::Create, Setting::Replace]), 0)]).undone_by(RemoveXattr(d.file())),
    "removexattr" => |d| just([RemoveXattr(d.file())]).undone_by(SetXattr(d.file(), Setting::Create, 0)),

    "mknod" => |d| make(d, Mknod, Unlink),
    "mkdir" => |d| make(d, Mkdir, Rmdir),
    "symlink" => |d| make(d, Symlink, Unlink),
    "link" => |d| make(d, |name| Link(path("/a/f"), name), Unlink),
    "readlink" => |d| just([Readlink(path(d.one_of(&["/a/s", "/a/n"])))]),
    "unlink" => |_| just([Unlink(path("/a/f"))]).undone_by(Mknod(path("/a/f"))),
    "unlink-other" => |_| just([Unlink(path("/a/g"))]).undone_by(Link(path("/a/f"), path("/a/g"))),
    "rmdir" => |_| just([Rmdir(path("/a/e"))]).undone_by(Mkdir(path("/a/e"))),
    "remove-tree" => |_| just([Unlink(path("/a/d/f")), Rmdir(path("/a/d"))]).undone_by(Mkdir(path("/a/d"))),
    "rename" => |_| there_and_back("/a/f", "/a/n", Replace),
    "rename-other" => |_| there_and_back("/a/g", "/a/n", Replace),
    "rename-noreplace" => |d| there_and_back(d.one_of(&["/a/f", "/a/g"]), "/a/n", NoReplace),
    "rename-across" => |d| there_and_back("/a/f", "/b/n", d.one_of(&[Replace, NoReplace])),
    "rename-over" => |d| replace(d.one_of(&["/a/g", "/b/g"]), "/a/f", Mknod),
    "rename-onto" => |d| replace("/a/f", d.one_of(&["/a/g", "/b/g"]), Mknod),
    "exchange" => |d| there_and_back("/a/f", d.one_of(&["/a/g", "/b/g", "/a/e"]), Exchange),
    "rename-directory" => |d| there_and_back("/a/d", "/a/n", d.one_of(&[Replace, NoReplace])),
    "rename-directory-across" => |d| there_and_back("/a/d", "/b/n", d.one_of(&[Replace, NoReplace])),
    "rename-directory-over" => |d| replace(d.one_of(&["/b/e", "/a/d"]), "/a/e", Mkdir),
    "rename-empty-directory" => |d| there_and_back("/a/e", d.one_of(&["/a/n", "/b/n"]), Replace),
    "rename-directory-inward" => |d| { let (from, to) = d.one_of(&[("/a/d", "/a/e/n"), ("/a/e", "/a/d/n"), ("/b", "/a/d/n"), ("/a/d", "/b/e/n")]); there_and_back(from, to, Replace) },
    "exchange-directories" => |d| there_and_back("/a/d", d.one_of(&["/a/e", "/b/e"]), Exchange),
    "list" => |d| list(path(d.one_of(&["/a", "/a", "/b", "/a/d", "/a/e"]))),
    "list-open" => |d| just([List(d.one_of(&[Parent, Directory]))]),
    "getcwd" => |_| just([Getcwd]),
    "dot-dot" => |d| just([Stat(named(d.one_of(&["..", "../g"])))]),
    "open-relative" => |_| open(path("f"), O_RDONLY),
    "create-relative" => |_| open(path("n"), O_WRONLY | O_CREAT).undone_by(Unlink(path("n"))),
    "chdir" => |d| just([Chdir(path(d.one_of(&["/a/d", "/a/e"]))), Stat(named("."))]),

    "lock-posix" => |d| lock(d, Family::Posix),
    "lock-description" => |d| lock(d, Family::Description),
    "flock" => |d| lock(d, Family::Flock),
    "lock-close" => |_| just([Open(path("/a/f"), O_RDWR, Fresh), Lock(Fresh, Family::Posix, Hold::Exclusive), Close(Fresh)]),
    "lock-after-mapping" => lock_past_an_old_description,
    "test-lock" => |d| just([TestLock(d.readable())]),
];

/// What bystanders do more often than the rest, because it has so often been the third party.
pub const FAVOURITES: [&str; 12] = [
    "stat",
    "stat",
    "fstat",
    "fstat",
    "store",
    "append",
    "append",
    "load-last",
    "fchmod",
    "utimes",
    "list",
    "stat-in-directory",
];

pub fn called(name: &str) -> Result<&'static Move, String> {
    let found = MOVES.iter().find(|it| it.name == name);
    found.ok_or_else(|| "`audit races --list` shows the moves".into())
}
