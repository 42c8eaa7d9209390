//! Finding out whether a thread that we answered has taken its answer in.
//!
//! The kernel installs a reply, and starts its timeout, only when the calling thread next runs.
//! An invalidation that comes before that is lost, and on a busy machine no fixed delay is both
//! short and safe. So we look for proof that it has run: it has gone to sleep, or used the processor.

use std::time::Duration;

use glockworks_fs::interface::InodeId;
use glockworks_runtime::Instant;

use crate::linux::procfs::{Unseen, field_of};
use crate::{Machine, is_a_wait_for_a_page};

/// A thread that takes longer than this is a *straggler*, which no recall waits for.
pub const USUAL_RECEIPT: Duration = Duration::from_secs(1);

/// The kernel adds to a running thread's time at least this often.
pub const TICK: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub struct Caller {
    pub thread: u32,
    /// What the request was sent to: for a lookup, the directory.
    pub inode: InodeId,
    /// Taking in the answer can make it wait for a page, so being blocked proves nothing.
    pub may_block: bool,
}

/// A look reads only files of `/proc` that no program can make it wait for. What cannot be read
/// proves nothing, so the thread is then taken not to have run.
#[derive(Clone, Copy)]
pub struct Watch {
    pub caller: Caller,
    pub answered: Instant,
    first_ticks: Option<u64>,
}

impl Watch {
    pub fn new(caller: Caller, answered: Instant) -> Self {
        Self { caller, answered, first_ticks: None }
    }

    pub fn is_straggler(&self) -> bool {
        self.answered.elapsed() >= USUAL_RECEIPT
    }

    pub fn has_run(&mut self, machine: &dyn Machine) -> bool {
        // The count is rounded, so only its second step shows that time was really spent.
        match self.busy_ticks(machine) {
            Ok(Some(ticks)) => ticks >= *self.first_ticks.get_or_insert(ticks) + 2,
            Ok(None) | Err(Unseen::Ended) => true,
            Err(Unseen::Unreadable) => false,
        }
    }

    /// As [`Self::has_run`], but false too for a thread that may be queued for a lock of the kernel's.
    pub fn has_moved_on(&mut self, machine: &dyn Machine) -> bool {
        state_of(machine, self.caller.thread) != Ok('D') && self.has_run(machine)
    }

    /// The processor time of a thread that may still be inside the call, or `None` if it waits for
    /// something else.
    fn busy_ticks(&self, machine: &dyn Machine) -> Result<Option<u64>, Unseen> {
        let Caller { thread, may_block, .. } = self.caller;
        // A straggler holds up its directory, so it must not be one that only waits for that.
        let may_be_for_a_page =
            |place: &[u8]| may_block && (!self.is_straggler() || is_a_wait_for_a_page(place));
        // Only a sleeping thread shows a place, and this file costs a quarter of what its state does.
        let place = machine.glance(thread, "wchan")?;
        let is_elsewhere = !matches!(&place[..], b"" | b"0") && !may_be_for_a_page(&place)
            || match state_of(machine, thread)? {
                'R' => false,
                'D' => !(may_block && may_be_for_a_page(&machine.glance(thread, "wchan")?)),
                _ => true,
            };
        if is_elsewhere { Ok(None) } else { ticks_of(machine, thread).map(Some) }
    }
}

pub fn state_of(machine: &dyn Machine, thread: u32) -> Result<char, Unseen> {
    let status = machine.glance(thread, "status")?;
    field_of(&status, "State:").and_then(|state| state.chars().next()).ok_or(Unseen::Unreadable)
}

pub fn processor_time_of(machine: &dyn Machine, thread: u32) -> Result<Duration, Unseen> {
    processor_time_in(&machine.glance(thread, "schedstat")?)
}

pub fn processor_time_in(schedstat: &[u8]) -> Result<Duration, Unseen> {
    let time = || str::from_utf8(schedstat).ok()?.split(' ').next()?.parse().ok();
    time().map(Duration::from_nanos).ok_or(Unseen::Unreadable)
}

fn ticks_of(machine: &dyn Machine, thread: u32) -> Result<u64, Unseen> {
    Ok((processor_time_of(machine, thread)?.as_nanos() / TICK.as_nanos()) as u64)
}
