//! Sparing a future that seldom has news from being polled along with a busy one.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures::future::poll_fn;
use futures::task::AtomicWaker;

struct Flag {
    raised: AtomicBool,
    task: AtomicWaker,
}

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.raised.store(true, Ordering::Release);
        self.task.wake();
    }
}

/// Polls `work` only after its own waker has fired. `select!` polls every arm whenever one is
/// woken, which around a loop that serves requests is a cost on each request.
pub async fn when_woken<T>(work: impl Future<Output = T>) -> T {
    let flag = Arc::new(Flag { raised: AtomicBool::new(true), task: AtomicWaker::new() });
    let waker = Waker::from(Arc::clone(&flag));
    let (mut work, mut registered) = (pin!(work), None::<Waker>);
    poll_fn(|context| {
        let is_registered = registered.as_ref().is_some_and(|task| task.will_wake(context.waker()));
        if is_registered && !flag.raised.load(Ordering::Acquire) {
            return Poll::Pending;
        }
        // Waking takes the registration away, so this is needed after each wake too.
        flag.task.register(context.waker());
        if !is_registered {
            registered = Some(context.waker().clone());
        }
        if !flag.raised.swap(false, Ordering::AcqRel) {
            return Poll::Pending;
        }
        work.as_mut().poll(&mut Context::from_waker(&waker))
    })
    .await
}
