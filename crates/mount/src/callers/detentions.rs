//! Keeping threads from storing to a page that the kernel is about to drop or wipe.
//!
//! A *detained* thread stops as it leaves the kernel. It is woken as if by a signal, so an `epoll_wait`
//! with a timeout gives `EINTR`, and a `sendfile` ends short. One that waits in a fault notices nothing.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared, join_all};
use glockworks_fs::interface::InodeId;
use glockworks_runtime::timeout;
use rustc_hash::FxHashMap;
use tokio::sync::Mutex;

use super::Callers;
use super::stacks::WAITING_FOR_FUSE;
use crate::machine::{Detention, Lane, Worker, is_a_wait_for_a_page};

/// A program can block a tracer, or a look at its mappings, for as long as it likes.
const LONGEST_LOOK: Duration = Duration::from_secs(1);

type Attempt = Shared<LocalBoxFuture<'static, Option<Rc<Detention>>>>;

#[derive(Default)]
pub(super) struct Detentions {
    /// A thread can have only one tracer.
    attempts: RefCell<FxHashMap<u32, Weak<Attempt>>>,
    /// So that searches which are blocked take only one thread of ours.
    turn_to_search: Arc<Mutex<()>>,
}

/// Its threads go on when it is dropped, unless another has them too.
#[derive(Default)]
pub struct Detained(Vec<Rc<Attempt>>);

impl Callers {
    /// Returns whether all of the threads are detained now.
    pub async fn detain(&self, threads: &[u32], detained: &mut Detained) -> bool {
        let attempts = Vec::from_iter(threads.iter().map(|&thread| self.attempt(thread)));
        let outcomes = join_all(attempts.iter().map(|it| Attempt::clone(it)));
        detained.0.extend(attempts);
        timeout(LONGEST_LOOK, outcomes).await.is_ok_and(|all| all.iter().all(Option::is_some))
    }

    /// Detains each thread that can store to these pages, but for `spared`. Returns whether none is left.
    pub async fn detain_mappers(
        &self,
        (device, inode, pages): (u64, InodeId, &Range<u64>),
        spared: u32,
        detained: &mut Detained,
    ) -> bool {
        let round_up = async {
            let mut known = BTreeSet::from([spared]);
            // One may have started another before it was stopped.
            loop {
                let turn = Arc::clone(&self.detentions.turn_to_search).lock_owned().await;
                let pages = pages.clone();
                let search = self.machine.start_in(Lane::Memory, async move |worker| {
                    let _turn = turn;
                    worker.mappers(device, inode, pages).await
                });
                let mut threads = search.await?;
                threads.retain(|&thread| known.insert(thread));
                if threads.is_empty() {
                    return Some(());
                }
                self.detain(&threads, detained).await.then_some(())?;
            }
        };
        matches!(timeout(LONGEST_LOOK, round_up).await, Ok(Some(())))
    }

    /// Whether the thread sleeps until a page comes, or until some request of its own is answered.
    pub fn may_await_a_fill(&self, thread: u32) -> bool {
        self.machine.glance(thread, "wchan").is_ok_and(|place| {
            is_a_wait_for_a_page(&place) || place.starts_with(WAITING_FOR_FUSE.as_bytes())
        })
    }

    pub async fn those_in_a_fault(&self, mut threads: Vec<u32>) -> Vec<u32> {
        threads.retain(|&thread| self.may_await_a_fill(thread));
        if threads.is_empty() {
            return threads;
        }
        let look = async move |worker: &dyn Worker| {
            let mut faulting = Vec::new();
            for thread in threads {
                let call = worker.read_about_thread(thread, "syscall").await;
                faulting.extend(call.is_ok_and(|it| it.starts_with(b"-1 ")).then_some(thread));
            }
            faulting
        };
        self.machine.start(look).await
    }

    fn attempt(&self, thread: u32) -> Rc<Attempt> {
        let mut attempts = self.detentions.attempts.borrow_mut();
        attempts.retain(|_, attempt| attempt.strong_count() > 0);
        attempts.get(&thread).and_then(Weak::upgrade).unwrap_or_else(|| {
            let begun = self.machine.detain(thread).map(|it| it.ok().map(Rc::new));
            let attempt = Rc::new(begun.boxed_local().shared());
            attempts.insert(thread, Rc::downgrade(&attempt));
            attempt
        })
    }
}
