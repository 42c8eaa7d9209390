//! A request does not say whether a write asked to append, nor where a read's buffer is.

#![expect(unsafe_code, reason = "a mapping that the kernel reads into has no safe interface")]

use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::scope;
use std::time::{Duration, Instant};

use nix::errno::Errno;
use nix::libc::{self, RWF_APPEND, RWF_NOAPPEND};

use crate::farm::Farm;
use crate::ways::{LOW_ADDRESS, Transfer, Way};

/// One name, as each of two nodes has it.
type Paths = [PathBuf; 2];

fn open(path: &Path) -> File {
    File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

fn open_log(path: &Path) -> File {
    File::options().append(true).create(true).open(path).unwrap()
}

fn text(path: &Path) -> String {
    fs::read_to_string(path).unwrap()
}

fn appends_and_overwrites_at_an_old_end_are_told_apart(paths: Paths, way: Way) {
    // Without this flag, a ring leaves all its writes to other threads.
    let flags = if way == Way::LinkedRing { libc::O_DIRECT } else { 0 };
    let mut there = open_log(&paths[1]);
    let here = File::options().read(true).write(true).custom_flags(flags).open(&paths[0]).unwrap();
    let mut expected = String::new();
    // The file turns hot on the way.
    for _ in 0..10 {
        there.write_all(b"theirs").unwrap();
        way.write(&here, b"ours", 0, RWF_APPEND).unwrap();
        let old_end = here.metadata().unwrap().len();
        there.write_all(b"later").unwrap();
        way.write(&here, b"L", old_end, 0).unwrap();
        expected += "theirsoursLater";
    }
    assert_eq!(text(&paths[1]), expected, "{way:?}");
    there.set_len(2).unwrap();
    way.write(&here, &vec![b'x'; 3 << 20], 0, RWF_APPEND).unwrap();
    assert!(text(&paths[1]) == format!("th{}", "x".repeat(3 << 20)), "{way:?}");
}

fn a_write_can_ask_not_to_append(paths: Paths, way: Way) {
    let mut here = open_log(&paths[0]);
    here.write_all(b"header").unwrap();
    // Linux has had this flag since 6.9.
    if way.write(&File::create("/dev/null").unwrap(), b"x", 0, RWF_NOAPPEND).is_ok() {
        way.write(&here, b"H", 0, RWF_NOAPPEND).unwrap();
        open_log(&paths[1]).write_all(b"body").unwrap();
        // A log's old ends are not retired, so a ring's write may be refused there, but only once.
        match way.write(&here, b"B", 6, RWF_NOAPPEND) {
            Err(Errno::EAGAIN) if way.is_a_ring() => way.write(&here, b"B", 6, RWF_NOAPPEND),
            outcome => outcome,
        }
        .unwrap();
        way.write(&here, b".", 0, 0).unwrap();
        assert_eq!(text(&paths[1]), "HeaderBody.", "{way:?}");
    }
}

fn appends_that_race_are_all_kept_or_refused(paths: Paths, way: Way, may_refuse: bool) {
    let append = |path: &Path, way: Way, record: &[u8]| {
        let log = open(path);
        for _ in 0..200 {
            while let Err(error) = way.write(&log, record, 0, RWF_APPEND) {
                assert!(
                    (may_refuse || way.is_a_ring()) && error == Errno::EAGAIN,
                    "{way:?}: {error}"
                );
            }
        }
    };
    scope(|scope| {
        scope.spawn(|| append(&paths[0], way, b"aa"));
        scope.spawn(|| append(&paths[1], Way::Plain, b"bb"));
    });
    let log = text(&paths[1]);
    assert_eq!(["aa", "bb"].map(|record| log.matches(record).count()), [200; 2], "{way:?}");
}

/// The other node shortens the file, and grows it again past all the sizes that it has had.
fn an_append_that_races_a_shrink_overwrites_nothing(paths: Paths) {
    let (here, there, is_over) = (open(&paths[0]), open_log(&paths[1]), AtomicBool::new(false));
    let repeat = |step: &(dyn Fn() + Sync)| while_not(&is_over, step);
    scope(|scope| {
        let _ends = Ending(&is_over);
        scope.spawn(|| repeat(&|| Way::Plain.write(&here, b"a", 0, RWF_APPEND).unwrap()));
        scope.spawn(|| repeat(&|| drop(here.metadata())));
        for _ in rounds() {
            there.set_len(0).and_then(|()| (&there).write_all(&[b'b'; 5000])).unwrap();
            let log = text(&paths[1]);
            assert_eq!((log.matches('b').count(), log.matches('\0').count()), (5000, 0));
        }
    });
}

fn a_write_at_an_old_end_stays_there(paths: Paths) {
    let (here, there) = (open(&paths[0]), open(&paths[1]));
    let write = |data: &[u8], offset| Way::Plain.write(&here, data, offset, 0);
    assert_eq!([write(b"one", 0), write(b"two", 3), write(b"O", 0)], [Ok(()); 3]);
    here.set_len(8192).unwrap();
    assert_eq!(write(b"three", 6), Ok(()));
    there.write_all_at(b"far", 20_000).unwrap();
    assert_eq!(write(b"a hole", 8192), Ok(()));
    there.write_all_at(b"more", 20_003).unwrap();
    assert_eq!(write(b"M", 20_003), Ok(()));
    assert_eq!(text(&paths[1]).replace('\0', ""), "Onetwothreea holefarMore");
}

fn while_not(is_over: &AtomicBool, step: &(dyn Fn() + Sync)) {
    while !is_over.load(Ordering::Relaxed) {
        step();
    }
}

/// Stops the other threads even if this one fails.
struct Ending<'a>(&'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// At least ten, and for at least a second.
fn rounds() -> impl Iterator<Item = u64> {
    let end = Instant::now() + Duration::from_secs(1);
    (0..).take_while(move |&round| round < 10 || Instant::now() < end)
}

fn a_write_appends_if_it_asked_to_and_never_overwrites_by_mistake(farm: &Farm) {
    let seen = |name: &str| [0, 1].map(|node| farm.on(node, name));
    for way in Way::visible() {
        let seen = |name| seen(&format!("{name}-{way:?}"));
        appends_and_overwrites_at_an_old_end_are_told_apart(seen("end"), way);
        a_write_can_ask_not_to_append(seen("header"), way);
        appends_that_race_are_all_kept_or_refused(seen("race"), way, false);
        if way == Way::Ring {
            appends_that_race_are_all_kept_or_refused(seen("forget"), Way::ForgetfulRing, true);
        }
    }
    an_append_that_races_a_shrink_overwrites_nothing(seen("shrink"));
    a_write_at_an_old_end_stays_there(seen("old-end"));
}

/// More than one request's worth, and not a whole number of pages.
const READ_BYTES: usize = (1 << 20) + 10_000;
const READ_FROM: u64 = 77;
const READ_TO: usize = 4096 + 5;

struct Mapping(u64);

impl Mapping {
    fn of(file: &File) -> Self {
        let (rights, kind) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_SHARED | LOW_ADDRESS);
        // SAFETY: this replaces no other mapping.
        let address = unsafe {
            libc::mmap(
                std::ptr::null_mut(),
                READ_TO + READ_BYTES,
                rights,
                kind,
                file.as_raw_fd(),
                0,
            )
        };
        assert_ne!(address, libc::MAP_FAILED);
        Self(address.expose_provenance() as u64)
    }

    fn buffer(&self) -> std::ops::Range<u64> {
        self.0 + READ_TO as u64..self.0 + (READ_TO + READ_BYTES) as u64
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing refers to the mapping.
        unsafe { libc::munmap(self.0 as *mut _, READ_TO + READ_BYTES) };
    }
}

/// `None` is `read`, which goes by the descriptor's position.
fn a_read_into_a_mapping_is_kept(paths: Paths, way: Option<Way>, disturb: fn(&[File; 2])) {
    let (mut source, targets) =
        (&open(&paths[0].with_extension("in")), paths.each_ref().map(|path| open(path)));
    targets[0].set_len((READ_TO + READ_BYTES) as u64).unwrap();
    let (mapping, is_over) = (Mapping::of(&targets[0]), AtomicBool::new(false));
    scope(|scope| {
        let _ends = Ending(&is_over);
        scope.spawn(|| {
            while_not(&is_over, &|| {
                disturb(&targets);
                std::thread::sleep(Duration::from_millis(2));
            })
        });
        for round in 0..6 {
            let data = Vec::from_iter((round..round + READ_BYTES).map(|it| (it % 251) as u8));
            source.write_all_at(&data, READ_FROM).unwrap();
            source.seek(SeekFrom::Start(READ_FROM)).unwrap();
            let (file, buffer) = (source, mapping.buffer());
            // SAFETY: nothing refers to the mapping.
            let read = unsafe {
                match way {
                    None => Ok(libc::read(file.as_raw_fd(), buffer.start as _, READ_BYTES) as u64),
                    Some(way) => way.run(&Transfer {
                        file,
                        writes: false,
                        buffer,
                        offset: READ_FROM,
                        flags: 0,
                    }),
                }
            };
            let Ok(read) = read.map(|it| it as usize) else {
                assert!(
                    way.is_some_and(Way::is_a_ring)
                        && matches!(read, Err(Errno::EAGAIN | Errno::EBUSY)),
                    "{way:?}: {read:?}"
                );
                continue;
            };
            assert!(read == READ_BYTES || way.is_some_and(Way::is_a_ring), "{way:?} was short");
            let stored = fs::read(&paths[1]).unwrap();
            assert!(stored[READ_TO..][..read] == data[..read], "{paths:?}: the read was lost");
            assert_eq!(
                (stored.len(), &stored[..READ_TO]),
                (READ_TO + READ_BYTES, &[0; READ_TO][..])
            );
        }
    });
}

fn a_read_into_a_mapping_survives_whatever_drops_its_pages(farm: &Farm, way: Option<Way>) {
    type Disturbance = (&'static str, fn(&[File; 2]));
    let disturbances: [Disturbance; 3] = [
        ("map", |[here, _]| drop(Mapping::of(here))),
        ("read", |[_, there]| there.read_exact_at(&mut [0; 9000], 0).unwrap()),
        ("own", |[here, _]| std::os::unix::fs::fchown(here, Some(0), None).unwrap()),
    ];
    for (name, disturb) in disturbances {
        let paths = [0, 1].map(|node| farm.on(node, &format!("{name}-{way:?}")));
        a_read_into_a_mapping_is_kept(paths, way, disturb);
    }
}

#[test]
// needs: seconds=21
fn reads_and_writes_do_what_was_asked_in_every_way_of_asking() {
    let farm = &Farm::start("--nodes 2 --size 4G");
    let mut ways = Way::visible();
    ways.extend(ways.contains(&Way::Ring).then_some(Way::ForgetfulRing));
    scope(|scope| {
        for way in ways.into_iter().map(Some).chain([None]) {
            scope.spawn(move || a_read_into_a_mapping_survives_whatever_drops_its_pages(farm, way));
        }
        a_write_appends_if_it_asked_to_and_never_overwrites_by_mistake(farm);
    });
    farm.stop_and_check();
}
