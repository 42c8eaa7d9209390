//! The hostile user's program. It reads what the load works on, and writes only files of its own.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Result, ensure};
use memmap2::{Advice, MmapOptions, MmapRaw};
use nix::fcntl::{
    FallocateFlags, PosixFadviseAdvice, SpliceFFlags, fallocate, posix_fadvise, splice,
};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Gid, Pid, Uid, Whence, gettid, lseek, setgid, setgroups, setuid};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::load::layout;
use crate::record::{Guard, Object};
use crate::time::{Nanos, now};

const USER: u32 = 54321;
const PAGE: usize = 4096;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Style {
    /// Asks for as much as it can.
    Flood,
    /// Holds on to whatever it is given.
    Stall,
    /// Uses extreme offsets, and a file's own pages as its buffers.
    Odd,
}

#[derive(Serialize, Deserialize)]
pub struct Orders {
    pub style: Style,
    /// The mount to attack, and another node's, to make its locks move.
    pub here: PathBuf,
    pub there: PathBuf,
    pub length: Nanos,
    pub seed: u64,
}

struct User {
    /// Its own folder on the two nodes.
    here: PathBuf,
    there: PathBuf,
    /// The page that every node's load keeps changing.
    hot_file: PathBuf,
    hot_folder: PathBuf,
    end: Nanos,
    seed: u64,
}

/// Starts as root, to be let into the mounts.
pub fn run(Orders { style, here, there, length, seed }: Orders) -> Result<()> {
    let folder = format!("hostile-{seed}");
    fs::create_dir(here.join(&folder))?;
    fs::set_permissions(here.join(&folder), fs::Permissions::from_mode(0o777))?;
    let mounts = [File::open(&here)?, File::open(&there)?];
    let [here, there] = mounts.each_ref().map(path_of);
    let user = User {
        hot_file: here.join("audit").join(layout::path(Object::Counter(Guard::Atomic))),
        hot_folder: here.join("audit").join(layout::SHARED),
        here: here.join(&folder),
        there: there.join(&folder),
        end: now() + length,
        seed,
    };
    setgroups(&[])?;
    setgid(Gid::from_raw(USER))?;
    setuid(Uid::from_raw(USER))?;
    nix::sys::prctl::set_dumpable(true)?;
    // A trick that cannot even begin would test nothing.
    ensure!(File::open(&user.hot_file).is_ok(), "cannot read {}", user.hot_file.display());
    let tricks: &[fn(&User) -> Result<()>] = match style {
        Style::Flood => {
            &[read_far_ahead, write_from_many_threads, open_many_files, miss_many_names]
        }
        Style::Stall => &[starve_itself, feign_truncates, stop_itself, fill_pipes, wait_for_locks],
        Style::Odd => &[use_extreme_offsets, use_a_file_as_its_own_buffer],
    };
    thread::scope(|scope| {
        let user = &user;
        let threads = Vec::from_iter(tricks.iter().map(|trick| scope.spawn(move || trick(user))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("a trick panicked"))
    })?;
    fs::read_dir(&user.here)?.try_for_each(|entry| fs::remove_file(entry?.path()))?;
    Ok(())
}

/// The folders above the mounts may be shut to the user.
fn path_of(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

fn open_both(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

/// A page fault that gives an error, where a load would raise a signal.
fn touch(mapping: &MmapRaw) {
    let _may_fail = mapping.advise_range(Advice::PopulateRead, 0, PAGE);
}

impl User {
    fn rounds(&self) -> impl Iterator<Item = u64> {
        (0..).take_while(|_| now() < self.end)
    }

    fn crowd(&self, count: u64, work: impl Fn(u64) + Sync) {
        let work = &work;
        thread::scope(|scope| {
            for index in 0..count {
                let builder = thread::Builder::new().stack_size(128 << 10);
                let _as_many_as_allowed = builder.spawn_scoped(scope, move || work(index));
            }
        });
    }
}

/// Each call leaves a read waiting in the background, while another node keeps the file's lock busy.
fn read_far_ahead(user: &User) -> Result<()> {
    const SIZE: u64 = 1 << 40;
    let far = open_both(&user.there.join("sparse"))?;
    far.set_len(SIZE)?;
    let near = File::open(user.here.join("sparse"))?;
    user.crowd(3, |index| {
        for round in user.rounds() {
            let offset = (index << 32) + round % 40_000 * 2 * PAGE as u64;
            let advice = PosixFadviseAdvice::POSIX_FADV_WILLNEED;
            match index {
                0 => _ = far.set_len(SIZE + round % 2),
                _ => _ = posix_fadvise(&near, offset as i64, PAGE as i64, advice),
            }
        }
    });
    Ok(())
}

fn write_from_many_threads(user: &User) -> Result<()> {
    let (file, data) = (open_both(&user.here.join("written"))?, vec![1; 1 << 20]);
    file.set_len(16 << 20)?;
    user.crowd(1500, |index| {
        user.rounds().take(2).for_each(|_| drop(file.write_at(&data, (index % 16) << 20)));
    });
    Ok(())
}

/// A mapping keeps its file open, and does not count against the limit on descriptors.
fn open_many_files(user: &User) -> Result<()> {
    let map = |round: u64| {
        let file = open_both(&user.here.join(format!("open-{}", round % 500))).ok()?;
        MmapOptions::new().len(PAGE).map_raw(&file).ok()
    };
    drop(Vec::from_iter(user.rounds().take(30_000).map(map)));
    Ok(())
}

fn miss_many_names(user: &User) -> Result<()> {
    user.rounds()
        .for_each(|round| _ = user.hot_folder.join(format!("{:0250}", round / 2)).exists());
    Ok(())
}

/// Threads of the lowest priority fault and look up, on a processor that others keep busy.
fn starve_itself(user: &User) -> Result<()> {
    const BUSY_THREADS: u64 = 30;
    let (allowed, mut one) = (sched_getaffinity(Pid::this())?, CpuSet::new());
    let cores = (0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true));
    one.set(cores.choose(&mut StdRng::seed_from_u64(user.seed)).unwrap_or(0))?;
    let file = File::open(&user.hot_file)?;
    let mapping = MmapOptions::new().len(PAGE).map_raw_read_only(&file)?;
    mapping.advise(Advice::Random)?;
    user.crowd(BUSY_THREADS + 40, |index| {
        if index >= BUSY_THREADS {
            let thread = gettid().to_string();
            let lowered = Command::new("chrt").args(["--idle", "--pid", "0", &thread]).status();
            assert!(lowered.is_ok_and(|status| status.success()));
        }
        sched_setaffinity(Pid::from_raw(0), &one).expect("the processor was allowed");
        for _ in user.rounds().filter(|_| index >= BUSY_THREADS) {
            if index % 2 == 0 {
                touch(&mapping);
            } else {
                _ = (user.hot_file.exists(), user.hot_folder.join("missing").exists());
            }
            sleep(Duration::from_millis(10));
        }
    });
    Ok(())
}

/// The kernel asks this question just before it truncates a file.
fn feign_truncates(user: &User) -> Result<()> {
    let file = File::open(&user.hot_file)?;
    user.crowd(200, |_| {
        for _ in user.rounds() {
            ask_for_capabilities(&file);
            sleep(Duration::from_millis(300));
        }
    });
    Ok(())
}

#[expect(unsafe_code, reason = "the wrappers offer a buffer, and the kernel's question has none")]
fn ask_for_capabilities(file: &File) {
    let (file, name) = (file.as_raw_fd(), c"security.capability");
    // SAFETY: the name ends with a NUL, and with a size of zero nothing is written.
    unsafe { libc::fgetxattr(file, name.as_ptr(), std::ptr::null_mut(), 0) };
}

fn stop_itself(user: &User) -> Result<()> {
    let mut stopped = Vec::new();
    for round in user.rounds() {
        let mut lister = Command::new("ls");
        lister.arg("-lR").current_dir(&user.hot_folder).stdout(Stdio::null());
        let child = lister.stderr(Stdio::null()).spawn()?;
        sleep(Duration::from_millis(round % 20));
        kill(Pid::from_raw(child.id() as i32), Signal::SIGSTOP)?;
        stopped.push(child);
        sleep(Duration::from_millis(200));
    }
    stopped.into_iter().try_for_each(|mut child| child.kill().and(child.wait()).map(drop))?;
    Ok(())
}

/// A pipe keeps the very page that was in the cache.
fn fill_pipes(user: &User) -> Result<()> {
    let (file, mut pipes) = (File::open(&user.hot_file)?, Vec::new());
    for _ in user.rounds() {
        let pipe = nix::unistd::pipe()?;
        let _may_fail = splice(&file, Some(&mut 0), &pipe.1, None, PAGE, SpliceFFlags::empty());
        pipes.push(pipe);
        sleep(Duration::from_millis(100));
    }
    Ok(())
}

fn wait_for_locks(user: &User) -> Result<()> {
    let held = open_both(&user.there.join("locked"))?;
    held.lock()?;
    user.crowd(500, |index| match index {
        0 => {
            user.rounds().for_each(|_| sleep(Duration::from_millis(100)));
            held.unlock().expect("an unlock works");
        }
        _ => _ = File::open(user.here.join("locked")).and_then(|file| file.lock_shared()),
    });
    Ok(())
}

fn use_extreme_offsets(user: &User) -> Result<()> {
    let files = [open_both(&user.here.join("vast"))?, open_both(&user.there.join("vast"))?];
    let (cached, folder) = (File::open(user.here.join("vast"))?, File::open(&user.here)?);
    let mut appender = File::options().append(true).open(user.here.join("vast"))?;
    let (mut random, mut buffer) = (StdRng::seed_from_u64(user.seed), [1; 2 * PAGE + 1]);
    for _ in user.rounds() {
        let [offset, length] = [(); 2].map(|()| {
            let edge = 1_u64 << [0, 12, 31, 32, 44, 52, 62, 63].choose(&mut random).unwrap_or(&0);
            (edge + 1).saturating_sub([0, 1, 2, 4097, 4098][random.random_range(0..5)]) as i64
        });
        let file = &files[random.random_range(0..2)];
        let hole = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
        let map = || MmapOptions::new().offset(offset as u64 & !4095).len(PAGE).map_raw(file);
        match random.random_range(0..10) {
            0 => _ = file.write_at(&buffer, offset as u64),
            1 => _ = file.read_at(&mut buffer, offset as u64),
            2 => _ = cached.read_at(&mut buffer, offset as u64),
            3 => _ = file.set_len(offset as u64),
            4 => _ = appender.write(&buffer),
            5 => _ = fallocate(file, hole, offset, length),
            6 => _ = fallocate(file, FallocateFlags::empty(), offset, 5000),
            7 => _ = [Whence::SeekData, Whence::SeekHole].map(|to| lseek(file, offset, to)),
            8 => _ = lseek(&folder, offset, Whence::SeekSet).map(|_| list_some(&folder)),
            _ => _ = map().map(|mapping| mapping.advise(Advice::PopulateWrite)),
        }
    }
    Ok(())
}

#[expect(unsafe_code, reason = "the wrappers always list from the start")]
fn list_some(folder: &File) {
    let mut buffer = [0_u8; PAGE];
    // SAFETY: the kernel writes at most the given length into the buffer.
    unsafe { libc::syscall(libc::SYS_getdents64, folder.as_raw_fd(), buffer.as_mut_ptr(), PAGE) };
}

fn use_a_file_as_its_own_buffer(user: &User) -> Result<()> {
    const LENGTH: usize = 8 * PAGE;
    for folder in [&user.here, &user.there] {
        open_both(&folder.join("mirror"))?.set_len(LENGTH as u64)?;
    }
    user.crowd(4, |index| {
        let path = [&user.here, &user.there][index as usize % 2].join("mirror");
        let (file, cached) = (open_both(&path).expect("it exists"), File::open(&path));
        let (cached, mapping) = (cached.expect("it exists"), MmapRaw::map_raw(&file));
        let mapping = mapping.expect("it can be mapped");
        for round in user.rounds() {
            let offset = (round / 3 % 4) as usize * PAGE;
            transfer([&file, &file, &cached][round as usize % 3], &mapping, offset, round % 3 == 0);
        }
    });
    Ok(())
}

/// Reads or writes two pages of the file, with the same two pages of its mapping as the buffer.
#[expect(unsafe_code, reason = "no slice may cover memory that others change")]
fn transfer(file: &File, mapping: &MmapRaw, offset: usize, writes: bool) {
    assert!(offset + 2 * PAGE <= mapping.len());
    let (file, buffer) = (file.as_raw_fd(), mapping.as_mut_ptr());
    let buffer = buffer.wrapping_add(offset).cast();
    // SAFETY: the buffer lies within the mapping, and only the kernel touches it.
    unsafe {
        match writes {
            true => libc::pwrite(file, buffer, 2 * PAGE, offset as i64),
            false => libc::pread(file, buffer, 2 * PAGE, offset as i64),
        }
    };
}
