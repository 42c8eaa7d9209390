//! Work that goes on by itself, and that any number of calls can wait for.

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{LocalBoxFuture, OptionFuture, Shared};
use glockworks_runtime::spawn;

pub type Guard = Shared<LocalBoxFuture<'static, ()>>;

/// Starts `work`. The result ends when that has, and `earlier` too.
///
/// Each is a task of its own. If one guard contained the last, polling or waking it would take a
/// frame of the stack for each, and a user can bring as many as they like.
pub fn start_guard(earlier: Option<Guard>, work: impl Future<Output = ()> + 'static) -> Guard {
    let (ends, ended) = oneshot::channel::<()>();
    let guard = ended.map(drop).boxed_local().shared();
    let result = guard.clone();
    spawn(async move {
        work.await;
        OptionFuture::from(earlier).await;
        drop(ends);
        // So that `peek` shows the end, though nobody else waits for it.
        guard.await;
    });
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_chain_needs_no_deep_stack_and_ends_only_with_its_first() {
        glockworks_runtime::block_on(async {
            let (ends, ended) = oneshot::channel::<()>();
            let first = start_guard(None, ended.map(drop));
            let last = (0..100_000).fold(first, |guard, _| start_guard(Some(guard), async {}));
            glockworks_runtime::sleep(std::time::Duration::from_millis(1)).await;
            assert!(last.clone().now_or_never().is_none());
            drop(ends);
            last.await;
        });
    }
}
