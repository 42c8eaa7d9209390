//! Keeping a program's thread from running its own code for a moment.

use std::sync::mpsc;
use std::thread;

use nix::sys::ptrace::{self, Options};
use nix::unistd::Pid;
use tokio::sync::{Semaphore, oneshot};

use crate::machine::Detention;

static TRACERS: Semaphore = Semaphore::const_new(256);
const STACK_BYTES: usize = 64 << 10;

/// Each tracer is a thread that only ends. The kernel then lets go of the other in whatever state it
/// is: it keeps its signals and its job control, and if it was killed its parent hears of that.
pub fn detain(thread: u32) -> oneshot::Receiver<Detention> {
    let (begun, detention) = oneshot::channel();
    let Ok(turn) = TRACERS.try_acquire() else { return detention };
    let trace = move || {
        let (_turn, thread) = (turn, Pid::from_raw(thread as i32));
        if ptrace::seize(thread, Options::empty()).and_then(|()| ptrace::interrupt(thread)).is_ok()
        {
            let (lasts, ended) = mpsc::channel::<()>();
            drop(begun.send(Box::new(lasts) as Detention));
            let _dropped = ended.recv();
        }
    };
    drop(thread::Builder::new().name("detainer".into()).stack_size(STACK_BYTES).spawn(trace));
    detention
}
