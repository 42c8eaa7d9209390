//! File data, seen from several mounts at once.

use std::fs::{self, File, Permissions};
use std::io::IoSlice;
use std::io::{Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI32, AtomicU64};
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::fcntl::{FallocateFlags, fallocate};
use rustix::fs::{AtFlags, StatxFlags, fgetxattr, fremovexattr, statx};

use crate::double::{
    GO_ON, SIZE_IN_DOUBT, SIZE_OF_A_CLEAN_FILE, SIZE_THAT_FAILS_TO_GROW, SLOW_OFFSET, SLOW_SIZE,
    SLOW_TO_CHANGE, SLOW_WORD,
};
use crate::farm::Farm;
use crate::tools::{
    Mapping, PAGE, eventually, open_both, rounds, starve_within, together, turn_to_starve,
};

fn word_at(file: &File, offset: usize) -> u64 {
    let mut bytes = [0; 8];
    file.read_exact_at(&mut bytes, offset as u64).unwrap();
    u64::from_ne_bytes(bytes)
}

pub fn a_mapped_counter_is_exact() {
    let farm = Farm::start(4);
    fs::write(farm.path(0, "counter"), [0; PAGE]).unwrap();
    let counts = together(8, |worker| {
        let mapping = Mapping::of(&open_both(farm.path(worker % 4, "counter")));
        rounds(2).inspect(|_| _ = mapping.word(0).fetch_add(1, SeqCst)).count() as u64
    });
    assert!(counts.iter().all(|&count| count > 100), "a worker starved: {counts:?}");
    assert_eq!(word_at(&File::open(farm.path(0, "counter")).unwrap(), 0), counts.iter().sum());
}

/// Each worker owns one word of every page. Some store, some `pwrite`, and all read the others'.
pub fn mappings_writes_and_cached_reads_agree() {
    const WORKERS: usize = 9;
    const PAGES: usize = 80;
    let farm = Farm::start(3);
    fs::write(farm.path(0, "mixed"), vec![0; PAGES * PAGE]).unwrap();
    let confirmed: Vec<_> = (0..PAGES * WORKERS).map(|_| AtomicU64::new(0)).collect();
    let offset = |slot: usize| slot / WORKERS * PAGE + slot % WORKERS * 8;
    together(WORKERS, |worker| {
        let path = farm.path(worker % 3, "mixed");
        let reader = File::open(&path).unwrap();
        for _ in rounds(4) {
            let writer = open_both(&path);
            let mapping = Mapping::of(&writer);
            for _ in 0..20 {
                let random = glockworks_runtime::random() as usize;
                let (mine, other) =
                    (random % PAGES * WORKERS + worker, (random >> 16) % confirmed.len());
                let value = confirmed[mine].load(SeqCst) + 1;
                match worker / 3 {
                    0 => writer.write_all_at(&value.to_ne_bytes(), offset(mine) as u64).unwrap(),
                    _ => mapping.word(offset(mine)).store(value, SeqCst),
                }
                confirmed[mine].store(value, SeqCst);
                let least = confirmed[other].load(SeqCst);
                let seen = match (random >> 40) % 3 {
                    0 => word_at(&reader, offset(other)),
                    1 => word_at(&writer, offset(other)),
                    _ => mapping.word(offset(other)).load(SeqCst),
                };
                assert!(seen >= least, "read {seen} after {least} was written");
            }
        }
    });
    let file = File::open(farm.path(1, "mixed")).unwrap();
    for (slot, value) in confirmed.iter().enumerate() {
        assert_eq!(word_at(&file, offset(slot)), value.load(SeqCst));
    }
}

pub fn a_page_filled_for_a_reader_can_be_changed_through_a_later_mapping() {
    let farm = Farm::start(2);
    fs::write(farm.path(0, "file"), [0; PAGE]).unwrap();
    let readers = [0, 1].map(|node| File::open(farm.path(node, "file")).unwrap());
    assert_eq!(readers.each_ref().map(|reader| word_at(reader, 0)), [0, 0]);
    let mapping = Mapping::of(&open_both(farm.path(0, "file")));
    assert_eq!(word_at(&readers[0], 0), 0);
    mapping.word(0).store(7, SeqCst);
    assert_eq!(word_at(&readers[1], 0), 7);
}

pub fn data_read_ahead_is_dropped_by_any_change() {
    const MIB: usize = 1 << 20;
    let farm = Farm::start(2);
    let changes: [fn(&File); 3] = [
        |file| file.write_all_at(&[0; 8], 3 * MIB as u64).unwrap(),
        |file| Mapping::of(file).word(3 * MIB).store(0, SeqCst),
        |file| [0, 8 * MIB].into_iter().for_each(|size| file.set_len(size as u64).unwrap()),
    ];
    for (index, change) in changes.iter().enumerate() {
        for node in [0, 1] {
            let name = format!("{index}-{node}");
            fs::write(farm.path(1, &name), vec![1; 8 * MIB]).unwrap();
            // A handle that cannot be mapped takes no pages back by being opened.
            let writer =
                || File::options().read(index == 1).write(true).open(farm.path(node, &name));
            let mut reader = File::open(farm.path(0, &name)).unwrap();
            (0..32).for_each(|_| reader.read_exact(&mut [0; MIB / 16]).unwrap());
            change(&writer().unwrap());
            assert_eq!(word_at(&reader, 3 * MIB), 0, "change {index} from node {node}");
        }
    }
}

pub fn a_truncate_that_fails_part_way_leaves_nothing_old_cached() {
    let farm = Farm::start(2);
    let length = 2 * PAGE as u64;
    let cut = |name| {
        fs::write(farm.path(0, name), [1; 2 * PAGE]).unwrap();
        let file = open_both(farm.path(0, name));
        let mapping = Mapping::of(&file);
        assert_ne!(mapping.word(PAGE).load(SeqCst), 0);
        assert_eq!(file.metadata().unwrap().len(), length);
        file.set_len(SIZE_IN_DOUBT).unwrap_err();
        (file, mapping)
    };

    // The kernel never sees this one's size change, so it drops no page by itself.
    let (file, mapping) = cut("regrown");
    file.set_len(length).unwrap();
    assert_eq!(mapping.word(PAGE).load(SeqCst), 0);

    let (file, _mapping) = cut("short");
    assert_eq!(file.metadata().unwrap().len(), SIZE_IN_DOUBT);
}

pub fn a_truncate_that_fails_part_way_leaves_no_dirty_page_behind() {
    const PAGES: usize = 512;
    let farm = Farm::start(1);
    for (name, allocates) in [("plain", false), ("allocated", true)] {
        fs::write(farm.path(0, name), vec![1; PAGES * PAGE]).unwrap();
        let file = open_both(farm.path(0, name));
        let mapping = Mapping::of(&file);
        if allocates {
            fallocate(&file, FallocateFlags::empty(), 0, 1).unwrap();
        }
        (0..PAGES).for_each(|page| mapping.word(page * PAGE).store(2, SeqCst));
        file.set_len(SIZE_IN_DOUBT).unwrap_err();
        file.set_len((PAGES * PAGE) as u64).unwrap();
        assert!((1..PAGES).rev().all(|page| mapping.word(page * PAGE).load(SeqCst) == 0), "{name}");
    }
}

/// Has an allocation hold the kernel's lock on `file` while a truncate to `size` queues behind it, and
/// `meanwhile` runs. Returns how the truncate ended.
fn truncate_behind_an_allocation(
    farm: &Farm,
    file: &File,
    size: u64,
    meanwhile: impl Fn() + Sync,
) -> std::io::Result<()> {
    let threads = [AtomicI32::new(0), AtomicI32::new(0)];
    let sleeps_in = |part: usize, call: i64, for_a_reply: bool| {
        let about =
            |file| fs::read_to_string(format!("/proc/{}/{file}", threads[part].load(SeqCst)));
        about("syscall").is_ok_and(|it| it.starts_with(&format!("{call} ")))
            && about("wchan").is_ok_and(|it| it != "0" && it.contains("request") == for_a_reply)
    };
    let mut outcomes = together(3, |part| {
        threads.get(part).inspect(|it| it.store(nix::unistd::gettid().as_raw(), SeqCst));
        match part {
            0 => fallocate(file, FallocateFlags::empty(), SLOW_OFFSET as i64, 1).unwrap(),
            1 => {
                eventually("the allocation has begun", || sleeps_in(0, libc::SYS_fallocate, true));
                return file.set_len(size);
            }
            _ => {
                eventually("the truncate has queued", || sleeps_in(1, libc::SYS_ftruncate, false));
                meanwhile();
                fs::write(farm.path(0, GO_ON), []).unwrap();
            }
        }
        Ok(())
    });
    outcomes.swap_remove(1)
}

/// Its notice comes only once it has the kernel's lock, so the store neither waits nor is in its way.
pub fn a_truncate_that_queues_in_the_kernel_still_finds_no_dirty_page() {
    let farm = Farm::start(1);
    fs::write(farm.path(0, "file"), [1; 2 * PAGE]).unwrap();
    let file = open_both(farm.path(0, "file"));
    let mapping = Mapping::of(&file);
    let store = || mapping.word(0).store(7, SeqCst);
    truncate_behind_an_allocation(&farm, &file, SIZE_OF_A_CLEAN_FILE, store).unwrap();
    assert_eq!(word_at(&file, 0), 7);
}

pub fn a_truncate_that_began_before_the_file_was_mapped_finds_no_dirty_page() {
    let farm = Farm::start(1);
    fs::write(farm.path(0, "file"), [1; 2 * PAGE]).unwrap();
    let file = File::options().write(true).open(farm.path(0, "file")).unwrap();
    let mapping = OnceLock::new();
    let store = || {
        let mapping = mapping.get_or_init(|| Mapping::of(&open_both(farm.path(0, "file"))));
        mapping.word(0).store(7, SeqCst);
    };
    truncate_behind_an_allocation(&farm, &file, SIZE_OF_A_CLEAN_FILE, store).unwrap();
    assert_eq!(word_at(&open_both(farm.path(0, "file")), 0), 7);
}

/// The kernel is told that every file has some, so that it gives notice of a truncate.
pub fn a_program_sees_no_capabilities_and_holds_up_no_fault_by_removing_them() {
    let farm = Farm::start(1);
    fs::write(farm.path(0, "file"), [1; PAGE]).unwrap();
    let (file, name) = (open_both(farm.path(0, "file")), "security.capability");
    for room in [0, 64] {
        assert_eq!(fgetxattr(&file, name, &mut [0_u8; 64][..room]), Err(rustix::io::Errno::NODATA));
    }
    let mapping = Mapping::of(&file);
    fremovexattr(&file, name).unwrap_err();
    let began = Instant::now();
    mapping.word(0).store(7, SeqCst);
    assert!(began.elapsed() < Duration::from_secs(5));
}

pub fn a_truncate_that_queues_and_fails_leaves_no_dirty_page_behind() {
    const PAGES: usize = 512;
    let farm = Farm::start(1);
    fs::write(farm.path(0, "file"), vec![1; PAGES * PAGE]).unwrap();
    let file = File::options().write(true).open(farm.path(0, "file")).unwrap();
    let mapping = OnceLock::new();
    let store = || {
        let mapping = mapping.get_or_init(|| Mapping::of(&open_both(farm.path(0, "file"))));
        (0..PAGES).for_each(|page| mapping.word(page * PAGE).store(2, SeqCst));
    };
    truncate_behind_an_allocation(&farm, &file, SIZE_IN_DOUBT, store).unwrap_err();
    let mapping = mapping.get().unwrap();
    file.set_len((PAGES * PAGE) as u64).unwrap();
    assert!((1..PAGES).rev().all(|page| mapping.word(page * PAGE).load(SeqCst) == 0));
}

pub fn no_page_is_dirtied_while_a_truncate_waits_for_a_processor() {
    const PAGES: usize = 512;
    let _turn = turn_to_starve();
    let farm = Farm::start(1);
    fs::write(farm.path(0, "file"), vec![1; PAGES * PAGE]).unwrap();
    let file = open_both(farm.path(0, "file"));
    let mapping = Mapping::of(&file);
    let truncate = || {
        mapping.word(0).store(SLOW_WORD, SeqCst);
        file.set_len((2 * PAGES * PAGE) as u64).unwrap();
    };
    starve_within(libc::SYS_ftruncate, truncate, |is_over| {
        eventually("the notice has recalled the first page", || !mapping.has_first_page());
        mapping.word((PAGES - 1) * PAGE).store(2, SeqCst);
        assert!(is_over.load(SeqCst), "the store came between the notice and the truncate");
    });
}

/// Each of these calls makes the kernel go back to the size in its reply.
pub fn a_store_survives_a_reply_that_is_taken_in_after_the_file_has_grown() {
    let _turn = turn_to_starve();
    let farm = Farm::start(2);
    let memory = File::options().write(true).open("/proc/self/mem").unwrap();
    type Call = fn(&Path);
    let calls: [(i64, Call); 3] = [
        (libc::SYS_fchmod, |path| {
            open_both(path).set_permissions(Permissions::from_mode(0o600)).unwrap()
        }),
        (libc::SYS_linkat, |path| fs::hard_link(path, path.with_extension("link")).unwrap()),
        (libc::SYS_openat, |path| drop(File::create(path).unwrap())),
    ];
    for (number, call) in calls {
        let [path, far_path] = [0, 1].map(|node| farm.path(node, &number.to_string()));
        let (file, far) = (open_both(&path), open_both(&far_path));
        file.set_len(2 * PAGE as u64).unwrap();
        let mapping = Mapping::of(&file);
        file.set_len(SLOW_TO_CHANGE).unwrap();
        starve_within(
            number,
            || call(&path),
            |_| {
                sleep(Duration::from_secs(1));
                far.set_len(2 * PAGE as u64).unwrap();
                file.metadata().unwrap();
                // Fails only on a machine so slow that the call came after the growth.
                if memory
                    .write_all_at(&7_u64.to_ne_bytes(), mapping.address() + PAGE as u64)
                    .is_err()
                {
                    assert_eq!(far.metadata().unwrap().len(), 0);
                }
            },
        );
        if far.metadata().unwrap().len() > 0 {
            assert_eq!(word_at(&far, PAGE), 7, "system call {number}");
        }
    }
}

/// Writing a page back clears whatever lies in it beyond the size that the kernel knows.
pub fn a_mapped_last_page_keeps_what_another_node_has_added_to_it() {
    let farm = Farm::start(2);
    for (name, added) in [("within", PAGE / 4), ("beyond", 2 * PAGE)] {
        let file = open_both(farm.path(0, name));
        file.set_len(PAGE as u64).unwrap();
        let mapping = Mapping::of(&file);
        file.set_len(PAGE as u64 / 2).unwrap();
        let other = open_both(farm.path(1, name));
        other.write_all_at(&vec![0xff; added], PAGE as u64 / 2).unwrap();
        for round in 1..=2 {
            mapping.word(0).store(round, SeqCst);
            mapping.sync().unwrap();
            file.metadata().unwrap();
        }
        assert_eq!(mapping.word(PAGE / 2).load(SeqCst), u64::MAX, "{name}");
        assert_eq!([0, PAGE / 2].map(|offset| word_at(&other, offset)), [2, u64::MAX], "{name}");
    }
}

pub fn appends_are_whole_and_in_order() {
    let farm = Farm::start(4);
    let counts = together(8, |worker| {
        let path = farm.path(worker % 4, "log");
        let mut log = File::options().append(true).create(true).open(path).unwrap();
        let mut append = |line: u64| log.write_all(format!("{worker} {line}\n").as_bytes());
        rounds(1).map(|line| append(line).unwrap()).count()
    });
    let mut seen = vec![0; 8];
    for line in fs::read_to_string(farm.path(0, "log")).unwrap().lines() {
        let (worker, number) = line.split_once(' ').unwrap();
        let expected = &mut seen[worker.parse::<usize>().unwrap()];
        assert_eq!(number, expected.to_string());
        *expected += 1;
    }
    assert_eq!(seen, counts);
}

/// Replies that race make the kernel drop some, and with them the size that the caller was shown.
/// The mount forgets idle inodes, and took its next reply for the kernel's first sight of the file.
// needs: kind=waits seconds=11
pub fn a_size_shown_after_a_long_rest_can_be_read() {
    let farm = Farm::start(2);
    fs::write(farm.path(0, "log"), [1; 8]).unwrap();
    let reader = File::open(farm.path(1, "log")).unwrap();
    let [far, near] =
        [0, 1].map(|node| File::options().write(true).open(farm.path(node, "log")).unwrap());
    sleep(Duration::from_secs(10));
    far.write_all_at(&[1], SLOW_SIZE - 1).unwrap();
    let size = std::thread::scope(|scope| {
        // A write that overtakes the reply makes the kernel show its size, and not keep it.
        scope.spawn(|| {
            sleep(Duration::from_millis(200));
            near.write_all_at(&[1], 0).unwrap();
        });
        reader.metadata().unwrap().len()
    });
    assert_eq!(size, SLOW_SIZE);
    let (sink, mut last) = (File::create("/dev/null").unwrap(), size as i64 - 1);
    assert_eq!(nix::sys::sendfile::sendfile(&sink, &reader, Some(&mut last), 1), Ok(1));
}

/// `SEEK_END` and cached reads go by the size that the kernel has kept, not by the one that it got.
pub fn a_size_that_stat_has_shown_is_kept_though_it_is_smaller() {
    let farm = Farm::start(2);
    fs::write(farm.path(0, "file"), [1; PAGE]).unwrap();
    let [far, near] = [0, 1].map(|node| open_both(farm.path(node, "file")));
    assert_eq!(near.metadata().unwrap().len(), PAGE as u64);
    far.set_len(SLOW_SIZE).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            sleep(Duration::from_millis(200));
            near.write_all_at(&[1], 0).unwrap();
        });
        assert_eq!(near.metadata().unwrap().len(), SLOW_SIZE);
    });
    let kept = statx(&near, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE);
    assert_eq!(kept.unwrap().stx_size, SLOW_SIZE);
}

// needs: kind=waits cores=2 seconds=2
pub fn a_seek_to_the_end_counts_no_growth_that_fails_however_often() {
    let farm = Farm::start(1);
    let mut log = File::create(farm.path(0, "log")).unwrap();
    log.write_all(&[1; SIZE_THAT_FAILS_TO_GROW as usize]).unwrap();
    assert_eq!(log.seek(SeekFrom::End(0)).unwrap(), SIZE_THAT_FAILS_TO_GROW);
}

pub fn a_size_that_stat_has_shown_can_be_read() {
    let farm = Farm::start(2);
    let mut log = File::options().append(true).create(true).open(farm.path(0, "log")).unwrap();
    log.write_all(&[1; 8]).unwrap();
    together(5, |worker| {
        if worker == 0 {
            return rounds(2).for_each(|_| (&log).write_all(&[1; 8]).unwrap());
        }
        let reader = File::open(farm.path(1, "log")).unwrap();
        let sink = File::create("/dev/null").unwrap();
        for _ in rounds(2) {
            // Like a mapping, `sendfile` goes by the kernel's size without asking.
            let mut last = reader.metadata().unwrap().len() as i64 - 1;
            assert_eq!(nix::sys::sendfile::sendfile(&sink, &reader, Some(&mut last), 1), Ok(1));
        }
    });
    assert!(fs::read(farm.path(1, "log")).unwrap().iter().all(|&byte| byte == 1));
}

pub fn a_write_that_asks_to_append_goes_to_the_true_end() {
    use rustix::io::{ReadWriteFlags, pwritev2};
    let farm = Farm::start(2);
    let logs = [0, 1].map(|node| open_both(farm.path(node, "log")));
    let write = |node: usize, data: &[u8], offset, flags| {
        assert_eq!(pwritev2(&logs[node], &[IoSlice::new(data)], offset, flags), Ok(data.len()));
    };
    for (node, data) in [(0, b"aa"), (1, b"bb"), (0, b"cc"), (1, b"dd")] {
        write(node, data, 0, ReadWriteFlags::APPEND);
    }
    // This is just where the first node's kernel believes the file to end.
    write(0, b"e", 4, ReadWriteFlags::DSYNC);
    assert_eq!(fs::read_to_string(farm.path(1, "log")).unwrap(), "aabbecdd");
}
