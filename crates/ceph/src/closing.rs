//! Closing what Ceph has open. An image that a process leaves open stays on Ceph's list for 30 s, and
//! each snapshot or growth meanwhile waits 5 s for it. So an exit lets the closings finish.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// A Ceph that takes longer is away.
const PATIENCE: Duration = Duration::from_millis(500);

static COUNT: Mutex<usize> = Mutex::new(0);
static ONE_FEWER: Condvar = Condvar::new();

/// On a thread of its own, since closing waits for Ceph, and for the threads that run its callbacks.
pub fn close_aside(close: impl FnOnce() + Send + 'static) {
    *COUNT.lock() += 1;
    std::thread::spawn(|| {
        close();
        *COUNT.lock() -= 1;
        ONE_FEWER.notify_all();
    });
}

pub fn wait_for_all() {
    ONE_FEWER.wait_while_for(&mut COUNT.lock(), |count| *count > 0, PATIENCE);
}
