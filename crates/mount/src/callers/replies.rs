//! The replies that the kernel may not have taken in.
//!
//! The kernel acts on a reply only when the calling thread next runs. There are two proofs of that.
//! The thread's next request costs nothing, and is the usual one. Until that comes, a [`Watch`] looks
//! at the thread in `/proc`.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use glockworks_machine::Machine;
use glockworks_runtime::{Instant, now, timeout};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::Notify;

use super::watches::{Caller, Watch};

/// Between looks at a thread. The pause doubles up to the second, and then grows with the wait.
pub const FIRST_PAUSE: Duration = Duration::from_micros(100);
const USUAL_PAUSE: Duration = Duration::from_millis(4);
/// Shorter than a round of loans, so that each round knows that the thread is still awaited.
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

pub struct Replies {
    machine: Rc<dyn Machine>,
    /// By thread, for as long as some [`Reply`] waits to hear from it.
    silences: RefCell<FxHashMap<u32, Weak<Silence>>>,
    late: RefCell<FxHashSet<u32>>,
}

/// Lasts until its thread's next request.
struct Silence {
    replies: Rc<Replies>,
    thread: u32,
    is_broken: Cell<bool>,
    broken: Notify,
}

impl Drop for Silence {
    fn drop(&mut self) {
        if !self.is_broken.get() {
            self.replies.silences.borrow_mut().remove(&self.thread);
        }
    }
}

/// One reply, with what is known of its caller since.
#[derive(Clone)]
pub struct Reply {
    silence: Rc<Silence>,
    watch: Watch,
}

impl Replies {
    pub fn new(machine: Rc<dyn Machine>) -> Rc<Self> {
        Rc::new(Self { machine, silences: RefCell::default(), late: RefCell::default() })
    }

    /// Call with the reply, or at any time after it. Until the reply has been sent its caller is
    /// asleep, as if it had run, so the result must not be asked sooner.
    pub fn track(self: &Rc<Self>, caller: Caller) -> Reply {
        let mut silences = self.silences.borrow_mut();
        let known = silences.entry(caller.thread).or_default();
        let silence = known.upgrade().unwrap_or_else(|| {
            let (replies, (is_broken, broken)) = (Rc::clone(self), Default::default());
            Rc::new(Silence { replies, thread: caller.thread, is_broken, broken })
        });
        *known = Rc::downgrade(&silence);
        Reply { silence, watch: Watch::new(caller, now()) }
    }

    /// Call for each request that is its thread's next step. One from the background is no proof.
    pub fn heard_from(&self, thread: u32) {
        let Some(silence) = self.silences.borrow_mut().remove(&thread) else { return };
        let silence = silence.upgrade().expect("a silence leaves the table as it is dropped");
        silence.is_broken.set(true);
        silence.broken.notify_waiters();
    }

    /// The threads that have been waited for long, since the last call.
    pub fn take_late(&self) -> FxHashSet<u32> {
        self.late.take()
    }
}

impl Reply {
    pub fn caller(&self) -> Caller {
        self.watch.caller
    }

    pub fn answered(&self) -> Instant {
        self.watch.answered
    }

    pub fn is_straggler(&self) -> bool {
        self.watch.is_straggler()
    }

    /// Whether its thread has sent another request. It takes no look.
    pub fn is_followed(&self) -> bool {
        self.silence.is_broken.get()
    }

    pub fn is_taken_in(&mut self) -> bool {
        self.is_followed() || self.watch.has_run(&*self.silence.replies.machine)
    }

    /// This does wait for a straggler, so no lock may wait for it.
    pub async fn taken_in(&mut self) {
        self.taken_in_unless(|_| false).await;
    }

    /// Ends when it has been taken in, or `gives_up` holds.
    pub async fn taken_in_unless(&mut self, gives_up: impl Fn(&Self) -> bool) {
        let (began, mut pause) = (now(), FIRST_PAUSE);
        while !self.is_taken_in() && !gives_up(self) {
            if began.elapsed() >= LONGEST_PAUSE {
                self.silence.replies.late.borrow_mut().insert(self.silence.thread);
            }
            let _time_to_look = timeout(pause, self.silence.broken.notified()).await;
            pause = (pause * 2).min((began.elapsed() / 16).clamp(USUAL_PAUSE, LONGEST_PAUSE));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::fd::OwnedFd;

    use glockworks_fs::interface::InodeId;
    use glockworks_machine::linux::Linux;

    use super::*;

    #[test]
    fn a_request_proves_only_its_threads_earlier_replies_and_nothing_outlives_them() {
        let unused = OwnedFd::from(File::open("/dev/null").unwrap());
        let replies = Replies::new(Rc::new(Linux::new(unused.into())));
        let track = |thread| replies.track(Caller { thread, inode: InodeId(1), may_block: false });
        let earlier = [track(50), track(50), track(60)];
        replies.heard_from(50);
        let later = track(50);
        assert_eq!(earlier.each_ref().map(Reply::is_followed), [true, true, false]);
        drop(earlier);
        assert!(!later.is_followed());
        replies.heard_from(50);
        assert!(later.is_followed() && replies.silences.borrow().is_empty());
    }
}
