//! Letting a call that is already old go ahead of younger ones, in every queue that it comes to.

use std::cell::Cell;
use std::time::Duration;

use futures::FutureExt;
use futures::future::poll_fn;

#[derive(Clone, Copy, Default)]
pub struct HeadStart(pub Duration);

thread_local! {
    static CURRENT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

impl HeadStart {
    pub(crate) fn current() -> Duration {
        CURRENT.get()
    }

    /// Gives it to every lock request that `work` makes.
    pub fn given_to<F: Future + Unpin>(
        self,
        mut work: F,
    ) -> impl Future<Output = F::Output> + Unpin {
        poll_fn(move |context| {
            let before = CURRENT.replace(self.0);
            let output = work.poll_unpin(context);
            CURRENT.set(before);
            output
        })
    }
}
