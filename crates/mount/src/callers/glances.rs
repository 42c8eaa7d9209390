//! Reading what a caller is doing, as a rule without leaving the event loop.
//!
//! `/proc` shows a thread's call and stack only while it sleeps. A read of those files can wait for
//! an `exec`, and for a thread that lost its processor on the way to sleep. Neither holds for one
//! that `wchan` shows waiting for our answer: it has left the run queue, and an `exec` by another
//! of its process's threads waits for it to end before taking the lock.

use std::time::Duration;

use glockworks_fs::interface::Deadline;
use glockworks_machine::{Machine, Unseen, Worker};
use glockworks_runtime::sleep;

use super::stacks::WAITING_FOR_FUSE;

const FIRST_PAUSE: Duration = Duration::from_micros(20);
/// The pause doubles up to this, so all those before it take as long again.
const LONGEST_PAUSE: Duration = Duration::from_millis(5);

/// How long to wait for a thread to fall asleep, which one that has sent a request is about to do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Patience {
    Brief,
    /// Until the deadline. It could not take an answer in meanwhile, so it loses little by the wait.
    Full,
}

/// `None` unless the thread is asleep already. It must have sent a request that we have not answered,
/// other than a flush or a fill, which an `exec` can send while it holds its lock.
pub fn glance_while_waiting(
    machine: &dyn Machine,
    thread: u32,
    file: &'static str,
) -> Option<Vec<u8>> {
    machine
        .glance(thread, "wchan")
        .ok()
        .filter(|it| it.starts_with(WAITING_FOR_FUSE.as_bytes()))?;
    machine.glance(thread, file).ok()
}

/// Whether such a thread is seen to be in this function of the kernel. Only `syscall` waits for a
/// thread to leave the run queue, which a busy scheduler puts off, so this seldom fails.
pub fn is_seen_in(machine: &dyn Machine, thread: u32, function: &str) -> bool {
    let has_it = |stack: Vec<u8>| {
        stack.split(|byte| b" +".contains(byte)).any(|word| word == function.as_bytes())
    };
    glance_at_stack(machine, thread).is_some_and(has_it)
}

/// For such a thread. It is empty or cut short if the thread has a processor.
pub(super) fn glance_at_stack(machine: &dyn Machine, thread: u32) -> Option<Vec<u8>> {
    (!Deadline::current().has_passed()).then(|| machine.glance(thread, "stack").ok())?
}

/// The `syscall` or `stack` of a thread that waits for our answer. `None` if it did not fall asleep.
pub(super) async fn read_once_asleep(
    machine: &(dyn Machine + 'static),
    thread: u32,
    file: &'static str,
    patience: Patience,
) -> Result<Option<Vec<u8>>, Unseen> {
    match glance_at_sleeper(machine, thread, file) {
        None => Box::pin(read_on_a_worker(machine, thread, file, patience)).await,
        text => Ok(text),
    }
}

pub(super) fn glance_at_sleeper(
    machine: &dyn Machine,
    thread: u32,
    file: &'static str,
) -> Option<Vec<u8>> {
    // The supervisor may have failed the request, and its thread may then be waiting for another.
    if Deadline::current().has_passed() {
        return None;
    }
    glance_while_waiting(machine, thread, file).filter(|text| is_of_a_sleeper(file, text))
}

fn is_of_a_sleeper(file: &str, text: &[u8]) -> bool {
    match file {
        "stack" => String::from_utf8_lossy(text).contains(" fuse_"),
        _ => !text.starts_with(b"running"),
    }
}

/// As [`read_once_asleep`], for a thread that may be anywhere.
pub(super) async fn read_on_a_worker(
    machine: &(dyn Machine + 'static),
    thread: u32,
    file: &'static str,
    patience: Patience,
) -> Result<Option<Vec<u8>>, Unseen> {
    let wait = async {
        let mut pause = FIRST_PAUSE;
        loop {
            let look =
                async move |worker: &dyn Worker| worker.read_about_thread(thread, file).await;
            let text = Some(machine.start(look).await?).filter(|it| is_of_a_sleeper(file, it));
            if text.is_some() || pause == LONGEST_PAUSE && patience == Patience::Brief {
                return Ok(text);
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    };
    Deadline::current().limit(wait).await.unwrap_or(Err(Unseen::Unreadable))
}
