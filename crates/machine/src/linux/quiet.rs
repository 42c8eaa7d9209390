//! Opening a file so that no watcher hears of it.
//!
//! inotify and fanotify report the daemon's opens, reads and closes like any program's, and a virus
//! scanner holds them up. Only the descriptor that comes with a fanotify event is exempt. So a worker
//! opens the file through a copy of the mount that we watch. Another thread, the *doorman*, keeps the
//! event's descriptor and denies that open, of which nobody else then hears.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};

use nix::errno::Errno;
use nix::sys::fanotify::{
    EventFFlags, Fanotify, FanotifyResponse, InitFlags, MarkFlags, MaskFlags, Response,
};
use nix::unistd::{getpid, gettid};
use rustix::fs::OFlags;
use rustix::mount::{OpenTreeFlags, open_tree};

use super::procfs;

/// No other flags can be had. With these, a program's lease fails the open at once.
pub const FLAGS: i32 = libc::O_RDONLY | libc::O_NONBLOCK;
const STACK_BYTES: usize = 64 << 10;

/// It serves one worker at a time, so that its requests can be taken for that one's.
static DOOR: Mutex<Option<Door>> = Mutex::new(None);
static DOORMAN: AtomicU32 = AtomicU32::new(u32::MAX);
static SERVED: AtomicU32 = AtomicU32::new(u32::MAX);

struct Door {
    group: Arc<Fanotify>,
    opened: Receiver<io::Result<OwnedFd>>,
}

/// A file on a mount that has no mount point, so that no program's open waits for the doorman.
pub struct Secluded(OwnedFd);

/// The worker on whose behalf this thread asks, which for all but the doorman is itself.
pub fn principal_of(thread: u32) -> u32 {
    if thread == DOORMAN.load(SeqCst) { SERVED.load(SeqCst) } else { thread }
}

/// False for a kernel that has no permission events.
pub fn is_possible() -> bool {
    let remove = |group: Fanotify| {
        let (how, top) = (MarkFlags::FAN_MARK_REMOVE, nix::fcntl::AT_FDCWD);
        group.mark(how, MaskFlags::FAN_OPEN_PERM, top, Some("/"))
    };
    !matches!(new_group().and_then(remove), Err(Errno::EINVAL | Errno::ENOSYS))
}

/// Its class hears of an open before a scanner's does.
fn new_group() -> Result<Fanotify, Errno> {
    Fanotify::init(
        InitFlags::FAN_CLASS_PRE_CONTENT | InitFlags::FAN_CLOEXEC | InitFlags::FAN_UNLIMITED_MARKS,
        EventFFlags::from_bits_retain((FLAGS | libc::O_CLOEXEC | libc::O_LARGEFILE) as u32),
    )
}

impl Secluded {
    /// Fails for a mount that has been detached.
    pub fn copy_of(place: &OwnedFd) -> io::Result<Self> {
        let how = OpenTreeFlags::OPEN_TREE_CLONE
            | OpenTreeFlags::OPEN_TREE_CLOEXEC
            | OpenTreeFlags::AT_EMPTY_PATH;
        Ok(Self(open_tree(place, "", how)?))
    }

    /// For a file that has been reached through a mount made for the purpose.
    pub fn already(place: OwnedFd) -> Self {
        Self(place)
    }

    /// Opens it with [`FLAGS`]. A recall may be waiting, so it is opened even if watchers must hear of that.
    pub fn open(&self) -> io::Result<OwnedFd> {
        let path = format!("self/fd/{}", self.0.as_raw_fd());
        let open = || procfs::open_with(&path, OFlags::from_bits_retain(FLAGS as u32));
        let mut turn = DOOR.lock().expect("a panic ends the process");
        let door = match Door::watch(&mut turn, &path) {
            Ok(door) => door,
            Err(error) => {
                drop(turn);
                tracing::debug!(%error, "cannot hide an open from the file's watchers");
                return open().map(OwnedFd::from);
            }
        };
        SERVED.store(gettid().as_raw() as u32, SeqCst);
        match (open(), door.opened.try_recv()) {
            (_, Ok(opened)) => opened,
            // The kernel denies an open whose event can get no descriptor, as under a lease.
            (Err(error), _) if error.raw_os_error() == Some(libc::EPERM) => {
                Err(Errno::EWOULDBLOCK.into())
            }
            (outcome, _) => outcome.map(OwnedFd::from),
        }
    }
}

impl Door {
    /// The mark ends with the mount.
    fn watch<'a>(door: &'a mut Option<Self>, path: &str) -> io::Result<&'a Self> {
        let door = match door {
            Some(door) => door,
            None => door.insert(Self::new()?),
        };
        let how = MarkFlags::FAN_MARK_ADD | MarkFlags::FAN_MARK_MOUNT;
        door.group.mark(how, MaskFlags::FAN_OPEN_PERM, procfs::mount()?, Some(path))?;
        Ok(door)
    }

    fn new() -> io::Result<Self> {
        let (group, (sender, opened)) = (Arc::new(new_group()?), mpsc::channel());
        let (events, thread) = (Arc::clone(&group), std::thread::Builder::new());
        thread
            .name("doorman".into())
            .stack_size(STACK_BYTES)
            .spawn(move || serve(&events, &sender))?;
        Ok(Self { group, opened })
    }
}

fn serve(group: &Fanotify, opened: &Sender<io::Result<OwnedFd>>) {
    DOORMAN.store(gettid().as_raw() as u32, SeqCst);
    loop {
        for event in group.read_events().unwrap_or_default() {
            let Some(file) = event.fd() else { continue };
            // Root can reach the mount through `/proc`. The next worker would take that file for its own.
            if event.pid() == getpid().as_raw() {
                opened.send(file.try_clone_to_owned()).expect("the door is never dropped");
            }
            let _its_worker_was_killed =
                group.write_response(FanotifyResponse::new(file, Response::FAN_DENY));
        }
    }
}
