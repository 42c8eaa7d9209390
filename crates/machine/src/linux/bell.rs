//! Hearing of `sync`, `syncfs` and an unmount on a kernel that sends no request for them.
//!
//! Each ends by writing the dirty sectors of the mount's block device, and waiting for them. So a sector
//! of the loop device is kept dirty, and the file behind that device, the *bell*, is the root of a second,
//! private FUSE mount. A write to it is a *ring*. Another sector is made dirty before the node hears of a
//! ring, so every sync waits for a commit that began after it did.
//!
//! A thread of the daemon keeps the bell, and one of the supervisor fails the rings while the daemon is
//! frozen. Overlapping syncs share one ring's error, so the [`alarm`] is sounded before a ring is failed.
//! If it cannot be, the mount is ended first, and its tripwire tells them all.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use glockworks_fs::interface::{Deadline, PAGE_BYTES};
use glockworks_fuse::abi::{self, InHeader, TransferIn, opcode};
use glockworks_fuse::device::Device;
use glockworks_fuse::request::Request;
use memmap2::{MmapMut, MmapOptions, MmapRaw};
use nix::errno::Errno;
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::time::ClockId;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{major, minor};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{Mutex, Notify};
use zerocopy::IntoBytes;

use super::loop_device::{Badge, LoopDevice};
use super::{abort_switch, alarm, blocking, mount_table, procfs};

/// They take turns, so that a sync which waits for one is not overtaken by the next. No request spans both.
const SECTOR_OFFSETS: [u64; 2] = [0, 2 * PAGE_BYTES];
const FILE_BYTES: u64 = 3 * PAGE_BYTES;

const HEAD_BYTES: usize = size_of::<InHeader>() + size_of::<TransferIn>();
/// The desk begins with the daemon's buffer, so reading a request is what makes it known.
const BUFFER_BYTES: usize = 16 << 10;
/// Then come the time when the daemon last had no ring to answer, and the last ring that got a successor.
const IDLE_AT: u64 = BUFFER_BYTES as u64;
const FOLLOWED_RING: u64 = IDLE_AT + 8;

const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// Once the file system has been unmounted, only that unmount can be waiting.
const UNMOUNT_PATIENCE: Duration = Duration::from_secs(3);
const ALARM_PATIENCE: Duration = Duration::from_secs(1);
/// A sync waits for several rings. So after one has run out of time, the others fail at once for this long.
const AFTERMATH: Duration = Duration::from_secs(2);

pub struct Bell {
    device: Device,
    loop_device: File,
    /// Memory that the daemon and its supervisor share.
    desk: File,
    abort_switch: File,
    main_device: Device,
    mount_point: PathBuf,
}

/// A question to the node, which answers once it has committed everything.
pub struct Ring {
    /// For the unmount's ring: how many alarms have been sounded.
    pub sounded: Option<u64>,
    /// Takes the number of alarms that have been due so far, or an error that every sync must get.
    pub verdict: mpsc::Sender<Result<u64, Errno>>,
}

/// The node's end of its bell.
pub struct Rings {
    pub bell: Arc<Bell>,
    rings: Mutex<UnboundedReceiver<Ring>>,
    resident: OnceLock<MmapRaw>,
    /// Notified when the node must end its mount. A ring waits for that.
    pub must_end: Arc<Notify>,
}

/// What the keeper of a bell needs when the alarm does not sound.
pub struct LastResort {
    /// Whether several calls of `syncfs` may be waiting on this connection. It can block.
    pub may_overlap: fn(&Device, u64) -> bool,
    pub end_the_mount: Box<dyn Fn() + Send>,
}

impl Rings {
    /// Blocks. The file system must be mounted on the device that this gives.
    pub fn start(
        main_device: Device,
        mount_point: &Path,
        badge: Option<Badge>,
        may_overlap: fn(&Device, u64) -> bool,
    ) -> io::Result<(Self, LoopDevice)> {
        let device = Device::open()?;
        let root = mount_table::make_file(device.as_raw_fd())?;
        let switch = abort_switch::open(mount_table::number_of(&root)?)?;
        let loop_device = thread::scope(|scope| {
            let attaching = thread::Builder::new().spawn_scoped(scope, || {
                let path = format!("self/fd/{}", root.as_raw_fd());
                let file = procfs::within(|| File::options().read(true).write(true).open(&path))??;
                // The loop device takes the size that the kernel has.
                file.metadata().and_then(|_| LoopDevice::over(&file, badge))
            })?;
            let mut buffer = vec![0; BUFFER_BYTES];
            while !attaching.is_finished() {
                let _no_sector_is_dirty = next_ring(&device, &mut buffer, Duration::from_millis(1));
            }
            attaching.join().expect("it does not panic")
        })?;
        let desk = memfd_create("glockworks-bell", MFdFlags::MFD_CLOEXEC)?;
        let [ours, second] =
            [device.as_fd(), loop_device.as_fd()].map(|it| it.try_clone_to_owned());
        let bell = Bell::over([ours?, second?, desk, switch.into()], main_device, mount_point)?;
        bell.note_idle();
        let (buffer, (sender, rings)) = (bell.map_buffer()?, unbounded_channel());
        let (keeper, must_end) = (Arc::clone(&bell), Arc::new(Notify::new()));
        let order = Arc::clone(&must_end);
        let resort =
            LastResort { may_overlap, end_the_mount: Box::new(move || order.notify_one()) };
        thread::Builder::new()
            .name("bell".into())
            .spawn(move || keeper.keep(buffer, &sender, &resort))?;
        Ok((Self { bell, rings: rings.into(), resident: OnceLock::new(), must_end }, loop_device))
    }

    /// Call once the file system is on the device, since that empties the device's cache.
    pub fn arm(&self) -> io::Result<()> {
        // A program that read one of these pages in would keep it locked, while its read waited behind a ring.
        let pages = MmapOptions::new()
            .len(FILE_BYTES as usize)
            .map_raw_read_only(&self.bell.loop_device)?;
        self.resident.get_or_init(|| pages).lock()?;
        self.bell.make_dirty(SECTOR_OFFSETS[0])
    }

    /// Cancel-safe. A ring that is dropped unanswered comes again.
    pub async fn next(&self) -> Option<Ring> {
        self.rings.lock().await.recv().await
    }

    /// Call once the mount's connection has ended. The kernel would log a sector that was left dirty as lost.
    pub async fn silence(&self) {
        let mut rings = self.rings.lock().await;
        rings.close();
        while rings.recv().await.is_some() {}
        let bell = Arc::clone(&self.bell);
        let sync = move || {
            let loop_device = bell.loop_device.as_raw_fd();
            let apart = thread::Builder::new().name("silence".into());
            apart.spawn(move || sync_apart(loop_device)).map(|it| it.join().is_ok())
        };
        let _was_aborted = blocking::start(sync).await;
    }
}

/// No signal ends this wait, and the thread that answers it dies with the process. So the caller first gives up
/// all its other descriptors for good. Otherwise it would keep the bell open after a kill, and wait for ever.
#[expect(unsafe_code, reason = "`close_range` has no safe interface")]
fn sync_apart(loop_device: RawFd) -> nix::Result<()> {
    let (kept, unshare) = (loop_device as u32, libc::CLOSE_RANGE_UNSHARE);
    // SAFETY: this closes only copies, in a table of this thread's own, and the thread uses no other again.
    unsafe {
        Errno::result(libc::syscall(libc::SYS_close_range, kept + 1, u32::MAX, unshare))?;
        Errno::result(libc::syscall(libc::SYS_close_range, 0, kept - 1, 0))?;
        Errno::result(libc::fdatasync(loop_device)).map(drop)
    }
}

impl Bell {
    /// From the [`Self::descriptors`] of another process.
    pub fn over(
        [device, loop_device, desk, abort_switch]: [OwnedFd; 4],
        main_device: Device,
        mount_point: &Path,
    ) -> io::Result<Arc<Self>> {
        // The last close of the loop device rings, and would wait for good if the process that made it still
        // had the bell open. One that is killed lets go of its highest descriptor first.
        let device = rustix::io::fcntl_dupfd_cloexec(device, loop_device.as_raw_fd())?;
        // The mount's connection ends before both, so that the alarm has sounded when the rings fail.
        let main_device = rustix::io::fcntl_dupfd_cloexec(main_device, device.as_raw_fd())?.into();
        let device = device.into();
        let [loop_device, desk, abort_switch] = [loop_device, desk, abort_switch].map(File::from);
        let mount_point = mount_point.into();
        Ok(Arc::new(Self { device, loop_device, desk, abort_switch, main_device, mount_point }))
    }

    pub fn descriptors(&self) -> [RawFd; 4] {
        [
            self.device.as_fd(),
            self.loop_device.as_fd(),
            self.desk.as_fd(),
            self.abort_switch.as_fd(),
        ]
        .map(|it| it.as_raw_fd())
    }

    /// Fails every ring from now on, even if a process that has the bell open is paused.
    pub fn abort(&self) {
        let _ended_already = self.abort_switch.write_at(b"1", 0);
    }

    /// Starts a thread that fails the rings whenever the daemon has left them for too long.
    pub fn stand_by(self: Arc<Self>, resort: LastResort) -> io::Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        let work = move || -> io::Result<()> {
            loop {
                let is_mounted = self.main_device.is_connected();
                let patience = if is_mounted { Deadline::LIMIT } else { UNMOUNT_PATIENCE };
                if clock() < Duration::from_millis(self.word(IDLE_AT)) + patience + LOOK_INTERVAL {
                    thread::sleep(LOOK_INTERVAL);
                    continue;
                }
                let mut head = vec![0; HEAD_BYTES];
                self.desk.read_exact_at(&mut head, 0)?;
                let left = Request::parse(head.into())?;
                let is_news = self.word(FOLLOWED_RING) <= left.header.unique;
                let left = is_news.then(|| answer_unless_a_ring(&self.device, left)).flatten();
                left.inspect(|ring| self.refuse(ring, &resort));
                next_ring(&self.device, &mut buffer, LOOK_INTERVAL)?
                    .inspect(|it| self.refuse(it, &resort));
            }
        };
        thread::Builder::new().name("bell".into()).spawn(work).map(drop)
    }

    /// Ends when the bell has been aborted.
    fn keep(&self, mut buffer: MmapMut, node: &UnboundedSender<Ring>, resort: &LastResort) {
        let (mut sounded, mut fails_until) = (0, Instant::now());
        while let Ok(ring) = next_ring(&self.device, &mut buffer, LOOK_INTERVAL) {
            if let Some(ring) = ring {
                self.note_idle();
                let verdict = match Instant::now() < fails_until {
                    _ if node.is_closed() => Ok(0),
                    true => Err(Errno::EIO),
                    false => self.follow(&ring).and_then(|()| self.ask(node, sounded)),
                };
                self.note_idle();
                match verdict {
                    Ok(due) if due <= sounded => {
                        let length = ring.peek().map_or(0, |write: TransferIn| write.length);
                        let written = abi::LengthOut { length, padding: 0 };
                        let _too_late =
                            self.device.reply(ring.header.unique, written.as_bytes(), &[]);
                    }
                    Ok(due) if self.sound_the_alarm(ALARM_PATIENCE) => {
                        sounded = due;
                        self.device.fail(ring.header.unique, Errno::EIO);
                    }
                    _ => self.refuse(&ring, resort),
                }
                if verdict == Err(Errno::ETIMEDOUT) {
                    fails_until = Instant::now() + AFTERMATH;
                }
            }
            buffer[..HEAD_BYTES].fill(0);
            self.note_idle();
        }
    }

    fn ask(&self, node: &UnboundedSender<Ring>, sounded: u64) -> Result<u64, Errno> {
        let began = Instant::now();
        loop {
            let (verdict, answer) = mpsc::channel();
            let sounded = (!self.main_device.is_connected()).then_some(sounded);
            if node.send(Ring { sounded, verdict }).is_err() {
                return Ok(0);
            }
            match answer.recv_timeout(Deadline::LIMIT.saturating_sub(began.elapsed())) {
                Ok(Ok(due)) => return Ok(due),
                _ if began.elapsed() >= Deadline::LIMIT => return Err(Errno::ETIMEDOUT),
                Ok(failed) => return failed,
                Err(RecvTimeoutError::Disconnected | RecvTimeoutError::Timeout) => {}
            }
        }
    }

    fn refuse(&self, ring: &Request, resort: &LastResort) {
        let _fails_anyway = self.follow(ring);
        let is_mounted = || self.main_device.is_connected();
        // A lone caller gets the ring's own error. An alarm that is only slow is waited for.
        if !self.sound_the_alarm(ALARM_PATIENCE)
            && is_mounted()
            && (resort.may_overlap)(&self.main_device, self.connection())
            && !self.sound_the_alarm(Deadline::LIMIT)
        {
            tracing::error!("ending the mount, since a `syncfs` could otherwise hide a failure");
            (resort.end_the_mount)();
            while is_mounted() {
                thread::sleep(LOOK_INTERVAL / 10);
            }
        }
        self.device.fail(ring.header.unique, Errno::EIO);
    }

    fn connection(&self) -> u64 {
        let number = self.loop_device.metadata().map_or(0, |it| it.rdev());
        mount_table::device_number(major(number).into(), minor(number).into())
    }

    /// Returns whether it has sounded.
    fn sound_the_alarm(&self, patience: Duration) -> bool {
        let connection = self.connection();
        let (device, mount_point) = (self.main_device.clone(), self.mount_point.clone());
        let (done, outcome) = mpsc::channel();
        let sound = move || done.send(alarm::sound(&device, &mount_point, connection));
        let _shows_in_the_outcome = thread::Builder::new().name("alarm".into()).spawn(sound);
        let outcome = outcome.recv_timeout(patience).map_err(io::Error::other).flatten();
        outcome
            .inspect_err(|error| tracing::warn!(%error, "cannot tell every sync of a failure"))
            .is_ok()
    }

    /// Prepares the next ring, but only once: a sector that is dirty while it is being written can be
    /// locked by a sync until that write is answered.
    fn follow(&self, ring: &Request) -> Result<(), Errno> {
        if self.word(FOLLOWED_RING) < ring.header.unique {
            let was_first = ring.peek::<TransferIn>()?.offset == SECTOR_OFFSETS[0];
            self.make_dirty(SECTOR_OFFSETS[usize::from(was_first)]).or(Err(Errno::EIO))?;
            self.set_word(FOLLOWED_RING, ring.header.unique);
        }
        Ok(())
    }

    fn make_dirty(&self, offset: u64) -> io::Result<()> {
        self.loop_device.write_all_at(&[0; 512], offset)
    }

    fn note_idle(&self) {
        self.set_word(IDLE_AT, clock().as_millis() as u64);
    }

    /// Zero if it has never been written.
    fn word(&self, offset: u64) -> u64 {
        let mut word = [0; 8];
        self.desk.read_at(&mut word, offset).expect("it is in memory");
        u64::from_ne_bytes(word)
    }

    fn set_word(&self, offset: u64, value: u64) {
        self.desk.write_all_at(&value.to_ne_bytes(), offset).expect("it is in memory");
    }

    #[expect(unsafe_code, reason = "shared memory has no safe interface")]
    fn map_buffer(&self) -> io::Result<MmapMut> {
        // SAFETY: only the thread that is given this changes these bytes.
        unsafe { MmapOptions::new().len(BUFFER_BYTES).map_mut(&self.desk) }
    }
}

/// The same in all processes.
fn clock() -> Duration {
    ClockId::CLOCK_MONOTONIC.now().expect("Linux always has this clock").into()
}

/// Deals with one request, if it comes in time. Fails once the connection has ended.
fn next_ring(device: &Device, buffer: &mut [u8], wait: Duration) -> Result<Option<Request>, Errno> {
    let wait = Timespec::try_from(wait).expect("it is short");
    let _the_read_tells = poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&wait));
    match nix::unistd::read(device, buffer) {
        Ok(length) => {
            Ok(answer_unless_a_ring(device, Request::parse(buffer[..length].to_vec().into())?))
        }
        Err(Errno::EAGAIN | Errno::EINTR | Errno::ENOENT) => Ok(None),
        Err(error) => Err(error),
    }
}

fn answer_unless_a_ring(device: &Device, request: Request) -> Option<Request> {
    let reply = |message: &[u8]| _ = device.reply(request.header.unique, message, &[]);
    match request.header.opcode {
        opcode::WRITE => return Some(request),
        opcode::INIT => {
            let (major, minor) = (abi::MAJOR_VERSION, abi::MINOR_VERSION);
            reply(abi::InitOut { major, minor, ..<_>::default() }.as_bytes());
        }
        opcode::GETATTR => {
            let (mode, size) = (libc::S_IFREG | 0o600, FILE_BYTES);
            let stat = abi::Stat { inode: abi::ROOT_NODE, size, mode, links: 1, ..<_>::default() };
            reply(
                abi::AttributesOut { keep_seconds: u32::MAX.into(), stat, ..<_>::default() }
                    .as_bytes(),
            );
        }
        opcode::OPEN => {
            reply(abi::OpenOut { flags: abi::opened::DIRECT, ..<_>::default() }.as_bytes())
        }
        opcode::READ => {
            reply(&vec![0; request.peek().map_or(0, |it: TransferIn| it.length as usize)])
        }
        // The first is an empty buffer.
        0 | opcode::FORGET | opcode::BATCH_FORGET | opcode::INTERRUPT => {}
        _ => device.fail(request.header.unique, Errno::ENOSYS),
    }
    None
}
