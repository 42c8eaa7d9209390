//! Tasks, time and randomness, from the machine or from the simulator.
//!
//! A node or a master is one thread of cooperating tasks, so its state needs no mutexes and
//! anything between two `await`s is atomic. Code that takes its clock, its tasks and its random
//! numbers from here, and nowhere else, runs unchanged and repeatably under the simulator.
//!
//! `tokio::sync` is safe to use under both, except `watch`, which wakes its waiters in a random
//! order. `tokio::select!` is safe only with `biased;`.

mod tasks;
mod time;
mod woken;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::LocalBoxFuture;

pub use tasks::{Tasks, spawn, yield_now};
pub use time::{Instant, TimedOut, now, sleep, sleep_until, timeout, timeout_at, wall_clock};
pub use woken::when_woken;

/// What the simulator supplies in place of the machine.
pub trait Simulation {
    fn now(&self) -> Instant;
    fn wall_clock(&self) -> Duration;
    fn sleep_until(&self, deadline: Instant) -> LocalBoxFuture<'static, ()>;
    /// The task belongs to the simulated process that is running now.
    fn spawn(&self, task: LocalBoxFuture<'static, ()>);
    fn random(&self) -> u64;
}

thread_local! {
    static SIMULATION: RefCell<Option<Rc<dyn Simulation>>> = const { RefCell::new(None) };
}

/// Makes this thread run under `simulation`, or on the machine again if it is `None`.
pub fn simulate(simulation: Option<Rc<dyn Simulation>>) {
    SIMULATION.set(simulation);
}

fn simulation() -> Option<Rc<dyn Simulation>> {
    SIMULATION.with_borrow(Clone::clone)
}

/// Runs `main` and the tasks that it spawns on this thread, with the machine's clock and sockets.
///
/// # Panics
/// If the process has no file descriptors left for the event loop.
pub fn block_on<T>(main: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .expect("cannot create an event loop; raise the limit on open files");
    // The set would otherwise poll `main` each time that any task runs.
    tokio::task::LocalSet::new().block_on(&runtime, when_woken(main))
}

pub fn random() -> u64 {
    simulation().map_or_else(rand::random, |simulation| simulation.random())
}
