//! The intent behind a request for an `fcntl` lock, which the caller's `struct flock` holds.
//!
//! The kernel turns a range into offsets by its own size and position, which may be old, and does not
//! say that it has. Nor does it say whether the lock is a process's or an open file description's.

use glockworks_machine::Worker;
use nix::errno::Errno;

use super::arguments_of;
use super::decode::Arguments;
use super::memory::Process;
use crate::callers::Callers;
use crate::callers::call::Call;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LockIntent {
    pub is_of_a_description: bool,
    pub whence: i32,
    /// The range's first byte, counted from there.
    pub distance: i64,
}

impl LockIntent {
    /// For a caller that gives offsets, as the kernel's own NFS server does.
    pub const PLAIN: Self =
        Self { is_of_a_description: false, whence: libc::SEEK_SET, distance: 0 };

    async fn of(process: Process<'_>, arguments: Arguments) -> Option<Self> {
        let Some((number, [_descriptor, command, address, ..])) = arguments.of_a_program() else {
            return Some(Self::PLAIN);
        };
        let command = command as i32;
        // Where the start and the length are in the structure, and the size of each.
        let (at, word) = match (number, command) {
            (libc::SYS_fcntl, _) => (8, 8),
            // The two calls of a program with short pointers.
            #[cfg(target_arch = "x86_64")]
            (55 | 221, libc::F_GETLK | libc::F_SETLK | libc::F_SETLKW) => (4, 4),
            #[cfg(target_arch = "x86_64")]
            (221, _) => (4, 8),
            _ => return None,
        };
        let bytes = process.read(address..address.checked_add((at + 2 * word) as u64)?).await?;
        let field = |at: usize| match word {
            4 => Some(i32::from_ne_bytes(*bytes[at..].first_chunk()?).into()),
            _ => Some(i64::from_ne_bytes(*bytes[at..].first_chunk()?)),
        };
        Some(Self {
            is_of_a_description: (libc::F_OFD_GETLK..=libc::F_OFD_SETLKW).contains(&command),
            whence: i16::from_ne_bytes([bytes[2], bytes[3]]).into(),
            // A negative length reaches back from the start.
            distance: field(at)?.checked_add(field(at + word)?.min(0))?,
        })
    }
}

impl Callers {
    /// Runs `work` with the descriptor that a caller of `flock` or `fcntl` named. The caller can
    /// block whoever touches that. `None` if it does not show, or the deadline has passed.
    pub(crate) async fn with_locked_descriptor<T: Send + 'static>(
        &self,
        call: &Call,
        work: impl AsyncFnOnce(&dyn Worker, i32) -> T + Send + 'static,
    ) -> Option<T> {
        let (_, [descriptor, ..]) = arguments_of(call).await?.of_a_program()?;
        let work = async move |process: Process| work(process.worker, descriptor as i32).await;
        self.read_in_turn(call, work).await.ok()
    }

    pub(crate) async fn lock_intent(&self, call: &Call) -> Result<LockIntent, Errno> {
        if call.is_from_outside() {
            return Err(Errno::ENOLCK);
        }
        let (thread, arguments) = (call.thread(), arguments_of(call).await);
        let read = async move |process: Process| LockIntent::of(process, arguments?).await;
        let intent = self.read_in_turn(call, read).await;
        intent.ok().flatten().ok_or_else(|| {
            tracing::warn!(thread, "cannot place a lock, since /proc does not show its range");
            Errno::ENOLCK
        })
    }
}
