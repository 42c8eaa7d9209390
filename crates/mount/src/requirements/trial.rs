//! Trying what a node assumes of the kernel, on a tiny file system that appears in nobody's tree.
//!
//! One thread makes a few calls on it. Another answers them, and looks at the first as a node would.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::mpsc::{Sender, channel};
use std::thread;
use std::time::Duration;

use glockworks_fuse::abi::{
    self, AttributesOut, EntryOut, LengthOut, OpenOut, Stat, opcode, opened,
};
use glockworks_fuse::device::{BUFFER_BYTES, Device};
use glockworks_fuse::handshake::{self, Kernel};
use glockworks_fuse::request::Request;
use glockworks_machine::linux::loop_device::LoopDevice;
use glockworks_machine::linux::{Linux, mount_table, procfs};
use nix::errno::Errno;
use nix::sched::{CloneFlags, unshare};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, mkdirat, openat, statx, syncfs, unlinkat};
use zerocopy::IntoBytes;

use super::Unfit;
use crate::callers::stacks::{Stack, WAITING_FOR_FUSE};
use crate::handles::long_appends::WRITTEN;

/// No volume has such an inode, so no search for a lost file's users can take us for one.
const FILE: u64 = u64::MAX - 1;
const RAISED_SIZE: u64 = 10_000;
const LOOK_INTERVAL: Duration = Duration::from_micros(100);

/// What the calls have shown to the thread that made them.
struct Outcome {
    size: u64,
    is_write_counted: bool,
}

/// What their requests have shown.
#[derive(Default)]
struct Seen {
    kernel: Kernel,
    walk: Option<Sight>,
    /// The file's first lookup, the check of its entry, and another if the kernel has discarded that.
    lookups: usize,
    check: Option<Sight>,
    making: Option<Sight>,
    removal: Option<Sight>,
    has_synced: bool,
    has_pruned: bool,
}

#[derive(Clone, Copy)]
struct Sight {
    stack: Stack,
    waits_for_fuse: bool,
}

pub struct Findings {
    pub kernel: Kernel,
    pub passes_syncs_on: bool,
    pub prunes: bool,
    /// Whether a cached name whose check is refused keeps its entry.
    pub refusal_leaves_entry: bool,
}

pub fn run(loop_device: &LoopDevice) -> Result<Findings, Unfit> {
    let device = Device::open()?;
    let (descriptor, (mounted, mounting)) = (device.as_raw_fd(), channel());
    let (seen, outcome) = thread::scope(|scope| {
        let call = move || make_calls(&mount(descriptor, loop_device, &mounted)?);
        let caller = thread::Builder::new().spawn_scoped(scope, call)?;
        // Closing the device ends whatever call is left waiting.
        let seen = mounting.recv().ok().map(move |()| serve(&device)).transpose();
        let outcome = caller.join().expect("it does not panic");
        Ok::<_, Unfit>((seen?.unwrap_or_default(), outcome?))
    })?;

    let shows = |sight: Option<Sight>, is_right: fn(Sight) -> bool, function| {
        sight.is_some_and(is_right).then_some(()).ok_or(Unfit::Function(function))
    };
    shows(seen.walk, |it| it.stack.is_walking, "link_path_walk")?;
    shows(seen.check, |it| it.stack.is_walking, "lookup_fast")?;
    shows(seen.check, |it| it.stack.is_checking_an_entry, "fuse_dentry_revalidate")?;
    shows(seen.making, |it| it.stack.is_making && !it.stack.is_removing, "filename_create")?;
    shows(seen.removal, |it| it.stack.is_removing && !it.stack.is_walking, "unlinkat")?;
    let does = |is_so: bool, what| is_so.then_some(()).ok_or(Unfit::Behaviour(what));
    does(outcome.size == RAISED_SIZE, "raise a file's size for a store that it cannot read")?;
    // It shows who may have pinned a writable page.
    shows(seen.walk, |it| it.waits_for_fuse, WAITING_FOR_FUSE)?;
    if seen.has_synced {
        does(outcome.is_write_counted, "count a direct write in its thread's `write_bytes`")?;
    }
    let Seen { kernel, has_synced: passes_syncs_on, has_pruned: prunes, lookups, .. } = seen;
    Ok(Findings { kernel, passes_syncs_on, prunes, refusal_leaves_entry: lookups == 2 })
}

/// The calling thread's.
pub fn written_bytes() -> Result<u64, Unfit> {
    let counts = procfs::read("thread-self/io").or(Err(Unfit::Accounting))?;
    procfs::field_of(&counts, WRITTEN).and_then(|it| it.parse().ok()).ok_or(Unfit::Accounting)
}

/// Gives this thread descriptors of its own, without the device. If the process is killed, the device
/// is then closed, which ends this thread's wait. Otherwise each would wait for the other, for good.
fn mount(device: RawFd, loop_device: &LoopDevice, mounted: &Sender<()>) -> io::Result<OwnedFd> {
    unshare(CloneFlags::CLONE_FILES)?;
    let root = mount_table::make(device, "trial", Default::default(), loop_device)?;
    nix::unistd::close(device)?;
    let _is_awaited = mounted.send(());
    Ok(root)
}

fn make_calls(root: &OwnedFd) -> Result<Outcome, Unfit> {
    let open = |name, how| openat(root, name, how | OFlags::CLOEXEC, Mode::empty());
    let mut file = File::from(open("file", OFlags::WRONLY).map_err(io::Error::from)?);
    let before = written_bytes()?;
    file.write_all(b"1")?;
    let is_write_counted = written_bytes()? != before;
    let _is_refused = open("file", OFlags::PATH);
    let _is_refused = mkdirat(root, "made", Mode::empty());
    let _is_refused = unlinkat(root, "removed", AtFlags::empty());
    open(".", OFlags::RDONLY).and_then(syncfs).map_err(io::Error::from)?;
    let cached = statx(&file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE);
    Ok(Outcome { size: cached.map_err(io::Error::from)?.stx_size, is_write_counted })
}

/// Ends when the file system has gone, and so has let go of its loop device.
fn serve(device: &Device) -> Result<Seen, Unfit> {
    let (machine, mut seen) = (Linux::new(device.clone()), Seen::default());
    let mut buffer = vec![0; BUFFER_BYTES];
    while let Some(request) = next_request(device, &mut buffer).map_err(io::Error::from)? {
        answer(device, &machine, request, &mut seen).map_err(io::Error::from)?;
    }
    Ok(seen)
}

fn next_request(device: &Device, buffer: &mut [u8]) -> Result<Option<Request>, Errno> {
    loop {
        match nix::unistd::read(device, buffer) {
            Ok(length) => return Request::parse(buffer[..length].to_vec().into()).map(Some),
            Err(Errno::ENODEV) => return Ok(None),
            Err(Errno::EAGAIN | Errno::EINTR) => {
                let _read_again = poll(&mut [PollFd::new(device, PollFlags::IN)], None);
            }
            Err(error) => return Err(error),
        }
    }
}

fn answer(
    device: &Device,
    _machine: &Linux,
    mut request: Request,
    seen: &mut Seen,
) -> Result<(), Errno> {
    let abi::InHeader { opcode, unique, node, thread, .. } = request.header;
    let stat = |inode| {
        let kind = if inode == FILE { libc::S_IFREG } else { libc::S_IFDIR };
        Stat { inode, mode: kind | 0o700, links: 1, ..Stat::default() }
    };
    // The kernel may let go of the file system with a release unanswered.
    let reply = |message: &[u8]| _ = device.reply(unique, message, &[]);
    let keep_seconds = u32::MAX.into();
    match opcode {
        opcode::INIT => {
            seen.kernel = handshake::answer(
                |it| device.reply(unique, it, &[]),
                request,
                false,
                handshake::Terms::default(),
                abi::MOST_PAGES,
            )?;
        }
        opcode::GETATTR => {
            seen.walk = seen.walk.or_else(|| look_at(thread));
            let stat = stat(node);
            reply(AttributesOut { keep_seconds, stat, ..AttributesOut::default() }.as_bytes());
        }
        opcode::LOOKUP => {
            let name = request.take_name()?;
            seen.lookups += usize::from(name == "file");
            match (&*name, seen.lookups) {
                (b"file", 1) => {
                    let (stat, attributes_seconds) = (stat(FILE), keep_seconds);
                    let entry =
                        EntryOut { node: FILE, attributes_seconds, stat, ..EntryOut::default() };
                    reply(entry.as_bytes());
                    return Ok(());
                }
                (b"file", 2) => seen.check = look_at(thread),
                (b"made", _) => seen.making = look_at(thread),
                (b"removed", _) => {
                    seen.removal = look_at(thread);
                    seen.has_pruned = device.prune(FILE).is_ok();
                    let _the_size_shows_it = device.raise_size(FILE, RAISED_SIZE);
                }
                _ => {}
            }
            device.fail(unique, Errno::EACCES);
        }
        opcode::OPEN => reply(OpenOut { flags: opened::DIRECT, ..OpenOut::default() }.as_bytes()),
        opcode::WRITE => reply(LengthOut { length: 1, padding: 0 }.as_bytes()),
        opcode::FORGET | opcode::BATCH_FORGET | opcode::INTERRUPT => {}
        _ => {
            seen.has_synced |= opcode == opcode::SYNCFS;
            device.fail(unique, Errno::ENOSYS);
        }
    }
    Ok(())
}

/// For a thread whose request we have read. It may not have fallen asleep yet, and a signal can wake it.
fn look_at(thread: u32) -> Option<Sight> {
    let read = |file| procfs::read_about_thread(thread, file).ok();
    // Only this file waits until the thread is off its processor.
    let is_asleep = || read("syscall").map(|it| !it.starts_with(b"running"));
    let sleeps = || procfs::status_of(thread, ["voluntary_ctxt_switches:"]).ok();
    loop {
        let before = sleeps()?;
        if is_asleep()? {
            let (stack, place) = (Stack::parse(&read("stack")?), read("wchan")?);
            if is_asleep()? && sleeps()? == before {
                let waits_for_fuse = String::from_utf8_lossy(&place).contains(WAITING_FOR_FUSE);
                return Some(Sight { stack: stack?, waits_for_fuse });
            }
        }
        thread::sleep(LOOK_INTERVAL);
    }
}
