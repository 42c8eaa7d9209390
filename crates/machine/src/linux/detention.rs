//! Keeping a program's thread from running its own code for a moment, and finding a page's mappers.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use glockworks_fs::interface::InodeId;
use nix::errno::Errno;
use nix::sys::ptrace::{self, Options};
use nix::unistd::Pid;
use tokio::sync::{Semaphore, oneshot};

use super::census;
use super::procfs::{self, Unseen};
use super::regions::Region;
use crate::{Detention, Mappers};

static TRACERS: Semaphore = Semaphore::const_new(1024);
const STACK_BYTES: usize = 64 << 10;
const PAUSE: Duration = Duration::from_micros(100);

/// Each tracer is a thread that only ends. The kernel then lets go of the other in whatever state it
/// is: it keeps its signals and its job control, and if it was killed its parent hears of that.
pub fn detain(thread: u32) -> oneshot::Receiver<Detention> {
    let (begun, detention) = oneshot::channel();
    let Ok(turn) = TRACERS.try_acquire() else { return detention };
    let trace = move || {
        let _turn = turn;
        // The tracer of its last detention may not have ended yet.
        while is_traced_by_us(thread) {
            if begun.is_closed() {
                return;
            }
            thread::sleep(PAUSE);
        }
        if stop(thread) {
            let (lasts, ended) = mpsc::channel::<()>();
            drop(begun.send(Box::new(lasts) as Detention));
            let _dropped = ended.recv();
            resume_wait(thread);
        }
    };
    drop(thread::Builder::new().name("detainer".into()).stack_size(STACK_BYTES).spawn(trace));
    detention
}

fn is_traced_by_us(thread: u32) -> bool {
    procfs::status_of(thread, ["TracerPid:"])
        .is_ok_and(|[tracer]| tracer.parse().is_ok_and(|it| it != 0 && procfs::is_our_thread(it)))
}

/// Returns whether the thread will run no more of its own code, as is true too of one that has ended.
fn stop(thread: u32) -> bool {
    let id = Pid::from_raw(thread as i32);
    match ptrace::seize(id, Options::empty()).and_then(|()| ptrace::interrupt(id)) {
        Ok(()) | Err(Errno::ESRCH) => true,
        Err(_) => match procfs::status_of(thread, ["State:"]) {
            Ok([state]) => state.starts_with(['Z', 'X']),
            Err(unseen) => unseen == Unseen::Ended,
        },
    }
}

/// Has the kernel repeat a wait that the stop has ended with `EINTR`, unless a signal's handler runs first.
/// A wait with a timeout is left alone: it would start afresh each time, and might never end.
#[cfg(target_arch = "x86_64")]
fn resume_wait(thread: u32) {
    /// The kernel's code for such a repetition, and its segment for 64-bit programs.
    const UNLESS_HANDLED: i64 = 514;
    const CODE_OF_64_BITS: u64 = 0x33;
    const ENTER_HAS_A_TIMEOUT: u64 = 1 << 3;
    /// Well short of what the next detention will wait.
    const LONGEST_WAKING: Duration = Duration::from_millis(500);

    let (id, began) = (Pid::from_raw(thread as i32), std::time::Instant::now());
    let mut registers = loop {
        // A thread that has been woken shows its registers only once it has run and stopped.
        let is_waking = procfs::status_of(thread, ["State:"]).is_ok_and(|[it]| it.starts_with('R'));
        match ptrace::getregs(id) {
            Ok(registers) => break registers,
            Err(_) if is_waking && began.elapsed() < LONGEST_WAKING => thread::sleep(PAUSE),
            Err(_) => return,
        }
    };
    let has_no_timeout = match registers.orig_rax as i64 {
        libc::SYS_epoll_wait | libc::SYS_epoll_pwait => (registers.r10 as i32) < 0,
        libc::SYS_epoll_pwait2 | libc::SYS_semtimedop => registers.r10 == 0,
        libc::SYS_rt_sigtimedwait => registers.rdx == 0,
        libc::SYS_io_getevents => registers.r8 == 0,
        libc::SYS_io_uring_enter => registers.r10 & ENTER_HAS_A_TIMEOUT == 0,
        call => call == libc::SYS_semop,
    };
    let was_interrupted = registers.rax as i64 == -i64::from(libc::EINTR);
    if registers.cs == CODE_OF_64_BITS && has_no_timeout && was_interrupted {
        registers.rax = -UNLESS_HANDLED as u64;
        let _it_has_been_killed = ptrace::setregs(id, registers);
    }
}

/// Elsewhere the kernel decides on a repetition before the thread stops.
#[cfg(not(target_arch = "x86_64"))]
fn resume_wait(_thread: u32) {}

/// See [`crate::Worker::mappers`].
pub fn mappers(device: u64, inode: InodeId, which: Mappers) -> Option<Vec<u32>> {
    // At any moment `mprotect` can make it writable, and `mremap` can make it reach any page.
    let can_store = |it: Region| it.is_shared && (it.device, it.inode) == (device, inode);
    let mut mappers = Vec::new();
    for process in census::processes().ok()? {
        // In this order, so that an `mmap` which ends meanwhile is seen by one or the other.
        if which == Mappers::AndThoseInMmap && may_be_in_mmap(process, (device, inode))?
            || String::from_utf8_lossy(&maps_of(process)?)
                .lines()
                .filter_map(Region::parse)
                .any(can_store)
        {
            mappers.extend(procfs::threads_of(process));
        }
    }
    Some(mappers)
}

/// That takes a descriptor for reading and writing, and a thread that is not in an interruptible sleep.
fn may_be_in_mmap(process: u32, file: (u64, InodeId)) -> Option<bool> {
    if process == std::process::id() {
        return Some(false);
    }
    let look = |thread| -> Result<bool, Unseen> {
        let [state] = procfs::status_of(thread, ["State:"])?;
        if !state.starts_with(['R', 'D']) {
            return Ok(false);
        }
        let descriptors = procfs::numbers_in(&format!("{thread}/task/{thread}/fd"))?;
        Ok(descriptors.into_iter().any(|it| procfs::mappable_behind(thread, it) == Some(file)))
    };
    for thread in procfs::threads_of(process) {
        match look(thread) {
            Ok(false) | Err(Unseen::Ended) => {}
            seen => return seen.ok(),
        }
    }
    Some(false)
}

/// A first thread that has ended shows none, though the others live on.
fn maps_of(process: u32) -> Option<Vec<u8>> {
    let others = std::iter::once_with(|| procfs::threads_of(process)).flatten();
    for thread in [process].into_iter().chain(others) {
        match procfs::read_about_thread(thread, "maps") {
            Ok(maps) if !maps.is_empty() => return Some(maps),
            Ok(_) | Err(Unseen::Ended) => {}
            Err(Unseen::Unreadable) => return None,
        }
    }
    Some(Vec::new())
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
    use std::process::Command;

    use super::super::mount_table::device_number;
    use super::*;

    #[test]
    fn a_process_may_be_in_mmap_only_if_it_is_awake_and_can_write_the_file() {
        let mut options = File::options();
        options.read(true).write(true).custom_flags(libc::O_TMPFILE);
        let both = options.open("/dev/shm").unwrap();
        let about = both.metadata().unwrap();
        let (major, minor) = (rustix::fs::major(about.dev()), rustix::fs::minor(about.dev()));
        let file = (device_number(major.into(), minor.into()), InodeId(about.ino()));
        let is_found = |script: &str, input: File, state: char| {
            let mut child = Command::new("sh").args(["-c", script]).stdin(input).spawn().unwrap();
            while !procfs::status_of(child.id(), ["State:"]).unwrap()[0].starts_with(state) {
                thread::yield_now();
            }
            let found = may_be_in_mmap(child.id(), file);
            child.kill().and_then(|()| child.wait()).unwrap();
            found.unwrap()
        };
        let path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&both));
        assert!(is_found("while :; do :; done", both.try_clone().unwrap(), 'R'));
        assert!(!is_found("while :; do :; done", File::open(path).unwrap(), 'R'));
        assert!(!is_found("kill -STOP $$", both, 'T'));
    }
}
