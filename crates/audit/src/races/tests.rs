//! The judge on histories written by hand: each known kind of bug, beside its nearest legal twin.

use std::collections::BTreeSet;

use libc::{EACCES, EBUSY, EFAULT, ENOENT, EPERM, ESTALE, O_CREAT, O_EXCL, O_RDONLY, O_RDWR};

use super::call::Call::{self, *};
use super::call::Slot::{Fresh, ReadWrite};
use super::call::{
    At, Attributes, Entry, Family, Hold, On, PAGE, Path, Renaming, Reply, Space, Time, User, Via,
};
use super::findings::set_aside;
use super::model::Protections;
use super::moves::MOVES;
use super::plan::{Menu, Plan};
use super::search::{Judgement, judge};
use super::stamps::find_unchanged;
use crate::time::{Nanos, Span};

const USER: User = 1000;
const OK: Reply = Reply::Done;
const FILE: On = On::Descriptor(ReadWrite);

/// Starts with `/a/d` and `/b`, and with `/a/f` of 100 bytes open in racers 0 to 2. Each is on a
/// node of its own, and racer 2 is not root.
#[derive(Clone)]
struct History(Vec<Entry>);

fn path(text: &str) -> Path {
    Path::new(text)
}

fn rename(from: &str, to: &str) -> Call {
    Rename(path(from), path(to), Renaming::Replace)
}

fn store(offset: u64, value: u8) -> Call {
    Write(ReadWrite, At::Byte(offset), Via::Mapping, value)
}

fn read(offset: u64, via: Via) -> Call {
    Read(ReadWrite, At::Byte(offset), via)
}

fn file_with(change: impl FnOnce(&mut Attributes)) -> Reply {
    let (mode, modified) = (libc::S_IFREG | 0o666, Time::Recent);
    let mut seen =
        Attributes { number: 7, mode, links: 1, owner: 0, group: 0, size: 100, modified, stamp: 1 };
    change(&mut seen);
    Reply::Attributes(seen)
}

impl History {
    fn new() -> Self {
        let mut history = Self(Vec::new());
        for directory in ["/a", "/a/d", "/b"] {
            history = history.then(0, Mkdir(path(directory)), OK);
        }
        for racer in 0..3 {
            history = history.then(racer, Open(path("/a/f"), O_RDWR | O_CREAT, ReadWrite), OK);
        }
        let history = history.then(0, Truncate(FILE, 100), OK);
        history.then(2, Become { user: USER, in_namespace: false }, OK)
    }

    fn add(&self, racer: usize, span: Span, call: Call, reply: Reply) -> Self {
        Self([&self.0[..], &[Entry { racer, node: racer as u16, span, call, reply }]].concat())
    }

    /// A call that begins after the last one has ended.
    fn then(&self, racer: usize, call: Call, reply: Reply) -> Self {
        let from = self.0.last().map_or(0, |entry| entry.span.to) + 1;
        self.add(racer, Span::new(from, from + 10), call, reply)
    }

    /// A call that overlaps the last `count` calls.
    fn during(&self, count: usize, racer: usize, call: Call, reply: Reply) -> Self {
        let end: Nanos = self.0[self.0.len() - 1].span.to;
        self.add(racer, Span::new(self.0[self.0.len() - count].span.from, end), call, reply)
    }

    #[track_caller]
    fn is_legal(&self) {
        assert!(matches!(judge(&self.0, Protections::default(), 10_000), Judgement::Legal));
    }

    #[track_caller]
    fn is_illegal(&self) {
        assert!(matches!(judge(&self.0, Protections::default(), 10_000), Judgement::Illegal(_)));
    }
}

#[test]
fn a_rename_has_one_winner() {
    let race = |reply| {
        History::new().then(0, rename("/a/f", "/a/n"), OK).during(
            1,
            1,
            rename("/a/f", "/a/n"),
            reply,
        )
    };
    race(Reply::Error(ENOENT)).is_legal();
    race(OK).is_illegal();
    race(Reply::Error(ESTALE)).is_illegal();
}

#[test]
fn a_path_is_resolved_at_one_instant_and_acted_on_at_another() {
    let replaced = History::new().then(0, Unlink(path("/a/f")), OK);
    let deleted = || file_with(|it| it.links = 0);
    replaced.during(1, 1, Lstat(path("/a/f")), deleted()).is_legal();
    replaced.then(1, Lstat(path("/a/f")), deleted()).is_illegal();
    replaced.then(1, Stat(FILE), deleted()).is_legal();
    replaced.then(1, Stat(FILE), file_with(|_| ())).is_illegal();
}

#[test]
fn a_replaced_name_is_never_missing() {
    let history =
        History::new().then(0, Mknod(path("/a/g")), OK).then(0, rename("/a/g", "/a/f"), OK);
    history.during(1, 1, Open(path("/a/f"), O_RDONLY, Fresh), OK).is_legal();
    history.during(1, 1, Open(path("/a/f"), O_RDONLY, Fresh), Reply::Error(ENOENT)).is_illegal();
}

#[test]
fn a_sticky_directory_protects_a_name_from_the_moment_it_is_made() {
    let sticky = History::new().then(0, Chmod(On::Path(path("/a")), 0o1777), OK);
    let made = sticky.then(2, Mknod(path("/a/g")), OK);
    let made = made.then(0, Open(path("/a/n"), O_RDWR | O_CREAT | O_EXCL, Fresh), OK);
    made.during(1, 2, rename("/a/g", "/a/n"), Reply::Error(EPERM)).is_legal();
    made.during(1, 2, rename("/a/g", "/a/n"), OK).is_illegal();
}

#[test]
fn a_chmod_binds_every_later_open() {
    let closed = History::new().then(0, Chmod(FILE, 0o600), OK);
    let open = || Open(path("/a/f"), O_RDONLY, Fresh);
    closed.during(1, 2, open(), OK).is_legal();
    closed.then(2, open(), Reply::Error(EACCES)).is_legal();
    closed.then(2, open(), OK).is_illegal();
    closed.then(2, Chmod(FILE, 0o4777), OK).is_illegal();
}

#[test]
fn a_list_binds_every_later_open() {
    let open = || Open(path("/a/f"), O_RDONLY, Fresh);
    let barred = History::new().then(0, SetList(FILE, 0o666, (USER, 0)), OK);
    barred.then(2, open(), Reply::Error(EACCES)).is_legal();
    barred.then(2, open(), OK).is_illegal();
}

#[test]
fn a_change_that_would_change_nothing_at_first_may_take_effect_last() {
    let both = History::new().then(0, Chmod(FILE, 0o600), OK).during(1, 1, Chmod(FILE, 0o666), OK);
    both.then(0, Stat(FILE), file_with(|_| ())).is_legal();
}

#[test]
fn appends_are_neither_zeroed_nor_laid_over_each_other() {
    let both =
        History::new().then(0, Append(ReadWrite, 1), OK).during(1, 1, Append(ReadWrite, 2), OK);
    let holds =
        |size, bytes: &[_]| both.then(2, ReadAll(ReadWrite), Reply::Contents(size, bytes.into()));
    holds(102, &[(100, 1), (101, 2)]).is_legal();
    holds(102, &[(100, 2), (101, 1)]).is_legal();
    holds(102, &[(101, 1)]).is_illegal();
    holds(101, &[(100, 2)]).is_illegal();
}

#[test]
fn only_a_store_beyond_the_end_may_be_lost() {
    let lost = |before: History| before.then(1, read(200, Via::Plain), Reply::Byte(0));
    let grow = || Truncate(FILE, 2 * PAGE);
    lost(History::new().then(0, store(200, 9), OK).then(1, grow(), OK)).is_legal();
    lost(History::new().then(1, grow(), OK).then(0, store(200, 9), OK)).is_illegal();
}

#[test]
fn a_page_faults_only_beyond_the_end() {
    let grown = History::new().then(1, Truncate(FILE, 2 * PAGE), OK);
    grown.during(1, 0, read(PAGE, Via::Mapping), Reply::Error(EFAULT)).is_legal();
    grown.then(0, read(PAGE, Via::Mapping), Reply::Error(EFAULT)).is_illegal();
    grown.then(0, read(2 * PAGE, Via::Mapping), Reply::Byte(0)).is_illegal();
    grown.then(0, read(PAGE, Via::Sendfile), Reply::EndOfFile).is_illegal();
}

#[test]
fn an_old_end_is_never_set_aside() {
    let grown = History::new().then(1, Truncate(FILE, 2 * PAGE), OK);
    for (via, reply) in [(Via::Mapping, Reply::Error(EFAULT)), (Via::Sendfile, Reply::EndOfFile)] {
        let history = grown.then(0, read(PAGE, via), reply);
        History(set_aside(&history.0, Protections::default()).0).is_illegal();
    }
}

#[test]
fn nothing_excuses_a_path_from_getcwd_after_a_removal() {
    let removed = History::new().then(0, Chdir(path("/a/d")), OK).then(1, Rmdir(path("/a/d")), OK);
    let rest =
        |reply| History(set_aside(&removed.then(0, Getcwd, reply).0, Protections::default()).0);
    rest(Reply::Error(ENOENT)).is_legal();
    rest(Reply::Text("/a/d".into())).is_illegal();
}

#[test]
fn a_size_does_not_go_back_even_while_the_write_lasts() {
    let sizes = |first, second| {
        let seen = History::new().then(1, SeekEnd(ReadWrite), Reply::Size(first));
        seen.then(1, SeekEnd(ReadWrite), Reply::Size(second)).during(2, 0, Append(ReadWrite, 1), OK)
    };
    sizes(100, 101).is_legal();
    sizes(101, 100).is_illegal();
}

#[test]
fn a_time_that_was_set_after_a_store_stays() {
    let set = History::new().then(0, store(0, 9), OK).then(0, Utimes(FILE, Some(5)), OK);
    let old = || file_with(|it| it.modified = Time::Set(5));
    set.then(1, Stat(FILE), old()).is_legal();
    set.then(1, Stat(FILE), file_with(|_| ())).is_illegal();
    set.then(0, Write(ReadWrite, At::Byte(0), Via::Plain, 1), OK)
        .then(1, Stat(FILE), old())
        .is_illegal();
}

#[test]
fn a_time_differs_after_each_change() {
    let looked = History::new().then(1, Stat(FILE), file_with(|_| ()));
    let written = looked.then(0, Write(ReadWrite, At::Byte(0), Via::Plain, 1), OK);
    let at = |stamp| file_with(|it| it.stamp = stamp);
    assert!(find_unchanged(&written.then(1, Stat(FILE), at(1)).0).is_some());
    assert!(find_unchanged(&written.then(1, Stat(FILE), at(2)).0).is_none());
    assert!(find_unchanged(&written.during(1, 1, Stat(FILE), at(1)).0).is_none());
}

#[test]
fn another_nodes_rename_excuses_only_an_old_path_from_getcwd() {
    let moved = History::new().then(0, Chdir(path("/a/d")), OK).then(1, rename("/a/d", "/b/d"), OK);
    let rest =
        |reply| History(set_aside(&moved.then(0, Getcwd, reply).0, Protections::default()).0);
    rest(Reply::Text("/a/d".into())).is_legal();
    rest(Reply::Text("/a/~~~".into())).is_illegal();
    rest(Reply::Error(ENOENT)).is_illegal();
}

#[test]
fn only_its_own_nodes_fault_on_its_pages_excuses_a_busy_punch() {
    let (punch, busy) = (|| Fallocate(ReadWrite, Space::Punch, 0, 50), || Reply::Error(EBUSY));
    let rest = |history: History| History(set_aside(&history.0, Protections::default()).0);
    let on_one_node = |mut history: History| {
        history.0.iter_mut().for_each(|entry| entry.node = 0);
        history
    };
    let grown = History::new().then(0, Truncate(FILE, 2 * PAGE), OK);
    let beside = |offset| grown.then(1, store(offset, 9), OK).during(1, 0, punch(), busy());
    rest(on_one_node(beside(5))).is_legal();
    rest(on_one_node(beside(5).then(0, read(5, Via::Plain), Reply::Byte(0)))).is_illegal();
    rest(on_one_node(beside(PAGE))).is_illegal();
    rest(on_one_node(grown.then(1, store(5, 9), OK).then(0, punch(), busy()))).is_illegal();
    rest(beside(5)).is_illegal();
}

#[test]
fn a_working_directory_moves_with_its_directory() {
    let moved = History::new().then(0, Chdir(path("/a/d")), OK).then(1, rename("/a/d", "/b/d"), OK);
    moved.then(0, Getcwd, Reply::Text("/b/d".into())).is_legal();
    moved.then(0, Getcwd, Reply::Text("/a/d".into())).is_illegal();
    moved.then(0, Lstat(path("../f")), file_with(|_| ())).is_illegal();
}

#[test]
fn a_listing_shows_each_lasting_name_once() {
    let opened = History::new().then(0, Open(path("/a"), O_RDONLY, Fresh), OK);
    let shows = |names: &[(&str, u64)]| {
        let listing = Reply::Listing(names.iter().map(|&(name, it)| (name.into(), it)).collect());
        opened.then(0, List(Fresh), listing).during(1, 1, Mknod(path("/a/n")), OK)
    };
    shows(&[("f", 7), ("d", 8)]).is_legal();
    shows(&[("f", 7), ("n", 9), ("d", 8)]).is_legal();
    shows(&[("f", 7)]).is_illegal();
    shows(&[("f", 7), ("d", 8), ("f", 7)]).is_illegal();
    shows(&[("f", 7), ("d", 7)]).is_illegal();
}

#[test]
fn a_write_lock_lasts_until_its_process_closes_the_file() {
    let lock = || Lock(ReadWrite, Family::Posix, Hold::Exclusive);
    let held = History::new().then(0, lock(), OK);
    held.then(1, lock(), OK).is_illegal();
    held.then(0, Close(ReadWrite), OK).then(1, lock(), OK).is_legal();
}

#[test]
fn consecutive_seeds_go_through_every_pair() {
    let pairs = (MOVES.len() * (MOVES.len() + 1) / 2) as u64;
    let seen: BTreeSet<_> =
        (5..5 + pairs).map(|it| Plan::new(it, &Menu::default()).pair()).collect();
    assert_eq!(seen.len() as u64, pairs);
}
