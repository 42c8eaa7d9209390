//! Finding the threads whose `syncfs` a ring of the bell is for.
//!
//! Such a call ends by writing a sector, and sleeps at once until that ring is answered. So a thread that is
//! seen to sleep elsewhere, or to go on running, either makes no such call or will wait for a later ring.

use std::time::{Duration, Instant};

use glockworks_fs::interface::Deadline;
use glockworks_fuse::device::Device;
use glockworks_machine::linux::machine::Linux;
use glockworks_machine::linux::procfs;
use glockworks_machine::stretches::is_outside;
use glockworks_machine::{Unseen, Worker};

use crate::callers::intents::Arguments;
use crate::callers::watches::{TICK, processor_time_in};

const FUNCTION: &str = "sys_syncfs";

#[derive(Clone, Copy)]
pub struct Syncer {
    pub process: u32,
    pub thread: u32,
}

/// Blocks. Call while the ring is unanswered.
pub fn may_overlap(device: &Device, connection: u64) -> bool {
    let worker = Linux::new(device.clone());
    let search = async { among(&worker, &worker.processes().await.ok()?, connection).await.ok() };
    futures::executor::block_on(search).is_none_or(|syncers| syncers.len() > 1)
}

/// Call while the ring is unanswered.
pub async fn among(
    worker: &dyn Worker,
    processes: &[u32],
    device: u64,
) -> Result<Vec<Syncer>, Unseen> {
    let (began, mut suspects, mut found) = (Instant::now(), Vec::new(), Vec::new());
    for &process in processes {
        let threads = worker.threads_of(process).await;
        // The list is also empty if it could not be read.
        if threads.is_empty() && procfs::status_of(process, []) != Err(Unseen::Ended) {
            return Err(Unseen::Unreadable);
        }
        suspects.extend(threads.into_iter().map(|thread| (Syncer { process, thread }, None)));
    }
    loop {
        for (suspect, mut first_time) in std::mem::take(&mut suspects) {
            match is_syncing(worker, suspect.thread, device, &mut first_time).await {
                Ok(Some(true)) => found.push(suspect),
                Ok(Some(false)) | Err(Unseen::Ended) => {}
                Ok(None) if began.elapsed() < Deadline::LIMIT => {
                    suspects.push((suspect, first_time));
                }
                Ok(None) | Err(Unseen::Unreadable) => return Err(Unseen::Unreadable),
            }
        }
        if suspects.is_empty() {
            return Ok(found);
        }
        worker.sleep(TICK / 2).await;
    }
}

/// `None` if it is running, and has not run for long since the first look.
async fn is_syncing(
    worker: &dyn Worker,
    thread: u32,
    device: u64,
    first_time: &mut Option<Duration>,
) -> Result<Option<bool>, Unseen> {
    if thread == worker.thread() || is_outside(worker, thread, &[FUNCTION]).await {
        return Ok(Some(false));
    }
    let read = async |file| {
        Ok::<_, Unseen>(
            String::from_utf8_lossy(&worker.read_about_thread(thread, file).await?).into_owned(),
        )
    };
    let time = processor_time_in(&worker.read_about_thread(thread, "schedstat").await?)?;
    let Some(call) = Arguments::parse(&read("syscall").await?) else {
        return Ok((time >= *first_time.get_or_insert(time) + 2 * TICK).then_some(false));
    };
    Ok(Some(match call.of_a_program() {
        Some((_, [descriptor, ..])) if read("stack").await?.contains(FUNCTION) => {
            procfs::device_behind(thread, descriptor as u32)? == device
        }
        _ => false,
    }))
}
