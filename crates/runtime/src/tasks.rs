//! Background tasks, and groups of them that end together.

use std::cell::RefCell;
use std::rc::Rc;
use std::task::Poll;

use futures::future::{AbortHandle, abortable, poll_fn};
use slab::Slab;

use crate::simulation;

/// Runs `task` until it ends or the process does.
pub fn spawn(task: impl Future<Output = ()> + 'static) {
    match simulation() {
        Some(simulation) => simulation.spawn(Box::pin(task)),
        None => drop(tokio::task::spawn_local(task)),
    }
}

/// Lets the other tasks that are ready run first.
pub async fn yield_now() {
    let mut yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

/// Tasks that must not outlive their owner, such as those of one incarnation of a node.
#[derive(Default)]
pub struct Tasks {
    running: Rc<RefCell<Running>>,
}

#[derive(Default)]
struct Running {
    handles: Slab<AbortHandle>,
    stopped: bool,
}

impl Tasks {
    /// Does nothing once the group is stopped.
    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        if self.running.borrow().stopped {
            return;
        }
        let (task, handle) = abortable(task);
        let key = self.running.borrow_mut().handles.insert(handle);
        let running = Rc::clone(&self.running);
        spawn(async move {
            if task.await.is_ok() {
                running.borrow_mut().handles.try_remove(key);
            }
        });
    }

    /// No task of the group is polled again. Dropping the group does the same.
    pub fn stop(&self) {
        let stopped = Running { handles: Slab::new(), stopped: true };
        for (_, handle) in self.running.replace(stopped).handles {
            handle.abort();
        }
    }
}

impl Drop for Tasks {
    fn drop(&mut self) {
        self.stop();
    }
}
