//! A trial. TRIAL names a file of one letter, which switches all processes together.

use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU8, Ordering};

#[allow(unsafe_code)]
static LETTER: LazyLock<Option<&AtomicU8>> = LazyLock::new(|| {
    let file = std::fs::File::open(std::env::var_os("TRIAL")?).unwrap();
    // SAFETY: the mapping is never removed.
    unsafe {
        let (at, fd) = (std::ptr::null_mut(), file.as_raw_fd());
        libc::mmap(at, 1, libc::PROT_READ, libc::MAP_SHARED, fd, 0).cast::<AtomicU8>().as_ref()
    }
});

pub fn is(any_of: &str) -> bool {
    LETTER.is_some_and(|it| any_of.as_bytes().contains(&it.load(Ordering::Relaxed)))
}

#[allow(unsafe_code)]
pub fn set_real_time(is_on: bool) {
    thread_local!(static IS_ON: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });
    if IS_ON.replace(is_on) != is_on {
        let policy = if is_on { libc::SCHED_RR } else { libc::SCHED_OTHER };
        let parameters = libc::sched_param { sched_priority: is_on.into() };
        // SAFETY: the call only reads `parameters`.
        unsafe { libc::sched_setscheduler(0, policy, &parameters) };
    }
}
