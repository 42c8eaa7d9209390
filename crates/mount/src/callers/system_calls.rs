//! Telling apart requests that look the same, by the system call that their thread is in.

use std::ops::Range;

use glockworks_fs::interface::Error;
use glockworks_machine::{Machine, Unseen};

use super::Callers;
use super::call::Call;
use super::glances::{Patience, glance_at_sleeper, is_seen_in, read_on_a_worker, read_once_asleep};

/// What a thread is doing, where its requests would be the same for calls that need different answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SystemCall {
    Rename,
    /// `unlink` or `rmdir`.
    Remove,
    Stat,
    Open,
    OpenByHandle,
    /// It makes a name, and fails if that exists.
    Make,
    /// `sync` or a remount, which tells its caller of no error.
    Sync,
    Chown,
    Other,
    /// It may be any of these.
    Unknown,
}

/// Each list has the numbers for 64-bit programs, and then those for 32-bit ones. `/proc` does not
/// say which kind a thread is, so a few other calls are taken for these, which is only slower. A mistake
/// about `Make` or `Remove` would not be, so they have only 64-bit numbers, and a 32-bit removal is `Unknown`.
#[cfg(target_arch = "x86_64")]
const NUMBERS: &[(SystemCall, &[u64])] = &[
    (SystemCall::Rename, &[82, 264, 316, 38, 302, 353]),
    (SystemCall::Remove, &[84, 87, 263]),
    (SystemCall::Unknown, &[10, 40, 301]),
    (SystemCall::Stat, &[4, 5, 6, 262, 332, 106, 107, 108, 195, 196, 197, 300, 383]),
    (SystemCall::Open, &[2, 85, 257, 437, 8, 295]),
    (SystemCall::OpenByHandle, &[304, 342]),
    (SystemCall::Make, &[49, 83, 86, 88, 133, 258, 259, 265, 266]),
    (SystemCall::Sync, &[162, 165, 431, 36]),
    (SystemCall::Chown, &[92, 93, 94, 260, 16, 95, 182, 198, 207, 212, 298]),
];
#[cfg(target_arch = "aarch64")]
const NUMBERS: &[(SystemCall, &[u64])] = &[
    (SystemCall::Rename, &[38, 276, 329, 382]),
    (SystemCall::Remove, &[35]),
    (SystemCall::Unknown, &[10, 40, 328]),
    (SystemCall::Stat, &[79, 80, 291, 106, 107, 108, 195, 196, 197, 327, 397]),
    (SystemCall::Open, &[56, 437, 5, 8, 322]),
    (SystemCall::OpenByHandle, &[265, 371]),
    (SystemCall::Make, &[33, 34, 36, 37, 200]),
    (SystemCall::Sync, &[81, 431]),
    (SystemCall::Chown, &[54, 55]),
];
#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
const NUMBERS: &[(SystemCall, &[u64])] = &[];
/// `renameat2`, for 64-bit programs and for 32-bit ones. No other rename has flags.
const RENAMES_WITH_FLAGS: [u64; 2] =
    [libc::SYS_renameat2 as u64, if cfg!(target_arch = "x86_64") { 353 } else { 382 }];
/// `io_uring_enter`, which has this number everywhere.
const ANY_CALL: u64 = 426;

impl SystemCall {
    /// For a thread that may be anywhere.
    pub async fn of(machine: &(dyn Machine + 'static), thread: u32) -> Result<Self, Error> {
        Self::from_file(read_on_a_worker(machine, thread, "syscall", Patience::Brief).await)
    }

    fn from_file(text: Result<Option<Vec<u8>>, Unseen>) -> Result<Self, Error> {
        if text == Err(Unseen::Unreadable) {
            return Err(Error::Unavailable("the caller's call cannot be read from /proc".into()));
        }
        Ok(text.ok().flatten().and_then(|it| Self::parse(&it)).unwrap_or(Self::Unknown))
    }

    /// The text starts with the call's number, and ends with the place in the program that made it.
    /// A thread of the kernel's own, which works for others, has no such place.
    fn parse(text: &[u8]) -> Option<Self> {
        let mut fields = std::str::from_utf8(text).ok()?.split_ascii_whitespace();
        let number = fields.next()?.parse().ok()?;
        let is_telling = fields.next_back()? != "0x0" && number != ANY_CALL && !NUMBERS.is_empty();
        let listed = NUMBERS.iter().find(|(_, numbers)| numbers.contains(&number));
        is_telling.then(|| listed.map_or(Self::Other, |&(call, _)| call))
    }

    pub fn may_be(self, call: Self) -> bool {
        self == call || self == Self::Unknown
    }
}

/// `None` unless the text is of an `openat`.
fn flags_of_open(text: &[u8]) -> Option<u32> {
    let mut fields = std::str::from_utf8(text).ok()?.split_ascii_whitespace();
    fields.next().filter(|number| number.parse() == Ok(libc::SYS_openat))?;
    Some(u64::from_str_radix(fields.nth(2)?.strip_prefix("0x")?, 16).ok()? as u32)
}

impl Call {
    pub async fn system_call(&self) -> Result<SystemCall, Error> {
        let text = read_once_asleep(&*self.machine, self.thread(), "syscall", Patience::Brief);
        SystemCall::from_file(text.await)
    }

    /// `None` unless it is seen to be a rename.
    pub async fn flags_of_rename(&self) -> Option<u32> {
        let text = read_once_asleep(&*self.machine, self.thread(), "syscall", Patience::Full);
        let text = String::from_utf8(text.await.ok()??).ok()?;
        SystemCall::parse(text.as_bytes()).filter(|&it| it == SystemCall::Rename)?;
        let mut fields = text.split_ascii_whitespace();
        if !RENAMES_WITH_FLAGS.contains(&fields.next()?.parse().ok()?) {
            return Some(0);
        }
        Some(u64::from_str_radix(fields.nth(4)?.strip_prefix("0x")?, 16).ok()? as u32)
    }

    /// For a sync. `None` unless it is seen to be an `msync`.
    pub async fn addresses_of_msync(&self) -> Option<Range<u64>> {
        let text = read_once_asleep(&*self.machine, self.thread(), "syscall", Patience::Full);
        let text = String::from_utf8(text.await.ok()??).ok()?;
        let mut fields = text.split_ascii_whitespace();
        fields.next().filter(|number| number.parse() == Ok(libc::SYS_msync))?;
        let mut argument = || u64::from_str_radix(fields.next()?.strip_prefix("0x")?, 16).ok();
        let start = argument()?;
        Some(start..start.checked_add(argument()?)?)
    }

    /// For a request for attributes: whether no program is going to see them.
    pub async fn only_checks_permission(&self, callers: &Callers) -> bool {
        let is_no_stat = |call: SystemCall| !call.may_be(SystemCall::Stat);
        let glanced = glance_at_sleeper(&*self.machine, self.thread(), "syscall");
        callers.note_open(self.thread(), glanced.as_deref().and_then(flags_of_open));
        // The stack costs twice as much. But it needs no wait for the thread to leave the run queue,
        // and a `stat` that is only passing through is spared the host.
        glanced.as_deref().and_then(SystemCall::parse).is_some_and(is_no_stat)
            || is_seen_in(&*self.machine, self.thread(), "fuse_permission")
            || glanced.is_none() && self.system_call().await.is_ok_and(is_no_stat)
    }

    /// As [`Self::system_call`], but `Other` for a thread that is seen to be still on its way along
    /// a path. Such a lookup is none of those that the call is about.
    pub async fn system_call_past_walks(&self) -> Result<SystemCall, Error> {
        let text = read_once_asleep(&*self.machine, self.thread(), "syscall", Patience::Full);
        let system_call = SystemCall::from_file(text.await)?;
        if !matches!(system_call, SystemCall::Rename | SystemCall::Make | SystemCall::Unknown) {
            return Ok(system_call);
        }
        Ok(match self.stack().await {
            Some(stack) if stack.is_walking => SystemCall::Other,
            Some(stack) if stack.is_making => SystemCall::Make,
            _ => system_call,
        })
    }
}
