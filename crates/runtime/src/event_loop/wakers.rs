//! Wakers that are plain numbers: which loop, and which of its tasks.
//!
//! They own nothing, so cloning and dropping them is free. On its own thread a wake is a push onto
//! a queue. From any other it goes by the loop's mailbox, and rings its bell.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{RawWaker, RawWakerVTable, Waker};

use rustix::event::{EventfdFlags, eventfd};

use super::scheduler::{self, Lane, TaskId};

pub type LoopId = u32;

pub const NO_LOOP: LoopId = 0;

const _: () = assert!(usize::BITS >= LoopId::BITS + TaskId::BITS);

struct Mailbox {
    /// Whoever makes this non-empty rings the bell afterwards, and the loop empties it after each
    /// ring. So no wake is left in it without a ring to come.
    woken: Vec<TaskId>,
    bell: Arc<OwnedFd>,
}

static MAILBOXES: Mutex<BTreeMap<LoopId, Mailbox>> = Mutex::new(BTreeMap::new());
static LAST_LOOP: AtomicU32 = AtomicU32::new(NO_LOOP);
static METHODS: RawWakerVTable =
    RawWakerVTable::new(|data| RawWaker::new(data, &METHODS), wake, wake, |_| ());

thread_local! {
    static THIS_LOOP: Cell<LoopId> = const { Cell::new(NO_LOOP) };
}

pub fn this_loop() -> LoopId {
    THIS_LOOP.get()
}

/// Returns the bell.
pub fn open() -> io::Result<Arc<OwnedFd>> {
    let bell = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
    THIS_LOOP.set(LAST_LOOP.fetch_add(1, Ordering::Relaxed) + 1);
    mailboxes().insert(this_loop(), Mailbox { woken: Vec::new(), bell: Arc::clone(&bell) });
    Ok(bell)
}

pub fn close() {
    mailboxes().remove(&THIS_LOOP.replace(NO_LOOP));
}

#[expect(unsafe_code, reason = "the safe way to make a waker costs an allocation and atomics")]
pub fn for_task(task: TaskId) -> Waker {
    let number = (this_loop() as usize) << TaskId::BITS | task as usize;
    // SAFETY: the methods never follow the pointer, and all of them may be called on any thread.
    unsafe { Waker::new(std::ptr::without_provenance(number), &METHODS) }
}

/// The task of this thread's loop that `waker` wakes, if it is such a waker.
pub fn local_task(waker: &Waker) -> Option<TaskId> {
    let (owner, task) = unpack(waker.data());
    (std::ptr::eq(waker.vtable(), &METHODS) && owner == this_loop()).then_some(task)
}

/// Queues the tasks that other threads have woken.
pub fn collect() {
    let woken = mailboxes().get_mut(&this_loop()).map(|it| std::mem::take(&mut it.woken));
    woken.into_iter().flatten().for_each(|task| scheduler::wake(task, Lane::Ready));
}

fn unpack(data: *const ()) -> (LoopId, TaskId) {
    ((data.addr() >> TaskId::BITS) as LoopId, data.addr() as TaskId)
}

fn wake(data: *const ()) {
    match unpack(data) {
        (owner, task) if owner == this_loop() => scheduler::wake(task, Lane::Ready),
        (owner, task) => post(owner, task),
    }
}

#[inline(never)]
fn post(owner: LoopId, task: TaskId) {
    let bell = mailboxes().get_mut(&owner).and_then(|mailbox| {
        mailbox.woken.push(task);
        (mailbox.woken.len() == 1).then(|| Arc::clone(&mailbox.bell))
    });
    if let Some(bell) = bell {
        rustix::io::write(bell, &1_u64.to_ne_bytes()).expect("a bell can ring 2^64 times");
    }
}

fn mailboxes() -> MutexGuard<'static, BTreeMap<LoopId, Mailbox>> {
    MAILBOXES.lock().expect("nothing panics under this lock")
}
