//! Sparing a future that seldom has news from being polled along with a busy one.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};

use futures::future::poll_fn;

struct Flag {
    raised: AtomicBool,
    /// Waking must leave this in place: a poll that finds the flag down does not put it back.
    task: Mutex<Waker>,
}

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.raised.store(true, Ordering::Release);
        self.task.lock().expect("a waker does not panic").wake_by_ref();
    }
}

/// Polls `work` only after its own waker has fired. `select!` polls every arm whenever one is
/// woken, which around a loop that serves requests is a cost on each request.
pub async fn when_woken<T>(work: impl Future<Output = T>) -> T {
    let mut registered = Waker::noop().clone();
    let flag = Arc::new(Flag { raised: true.into(), task: registered.clone().into() });
    let (waker, mut work) = (Waker::from(Arc::clone(&flag)), pin!(work));
    poll_fn(|context| {
        if !registered.will_wake(context.waker()) {
            registered = context.waker().clone();
            *flag.task.lock().expect("a waker does not panic") = registered.clone();
        }
        // The plain load spares most polls the cost of the swap.
        if !(flag.raised.load(Ordering::Acquire) && flag.raised.swap(false, Ordering::AcqRel)) {
            return Poll::Pending;
        }
        work.as_mut().poll(&mut Context::from_waker(&waker))
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::SeqCst;
    use std::sync::mpsc::channel;

    use super::*;

    #[derive(Default)]
    struct Count(AtomicUsize);

    impl Wake for Count {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, SeqCst);
        }
    }

    /// A poll may see the flag raised before the thread that raised it has woken the task.
    #[test]
    fn a_poll_during_a_wake_from_another_thread_does_not_lose_the_next_wake() {
        let (count, (keep, kept)) = (Arc::new(Count::default()), channel());
        let task = Waker::from(Arc::clone(&count));
        let mut keep = Some(keep);
        let mut work = pin!(when_woken(poll_fn(|context| {
            keep.take().inspect(|keep| keep.send(context.waker().clone()).unwrap());
            Poll::<()>::Pending
        })));
        let mut poll = || _ = work.as_mut().poll(&mut Context::from_waker(&task));
        poll();
        let waker: Waker = kept.recv().unwrap();
        for _ in 0..2000 {
            std::thread::scope(|scope| {
                let waking = scope.spawn(|| (0..100).for_each(|_| waker.wake_by_ref()));
                while !waking.is_finished() {
                    poll();
                }
            });
            poll();
            let before = count.0.load(SeqCst);
            waker.wake_by_ref();
            assert_eq!(count.0.load(SeqCst), before + 1, "the task was not woken");
        }
    }
}
