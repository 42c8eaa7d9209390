//! Bounding the tiles that a node has in flight, so that a backlog waits where it holds no lock.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::time::Duration;

use glockworks_runtime::{Instant, now, timeout_at};
use tokio::sync::Mutex;

use crate::signal::Signal;

const LONGEST_TURN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Turns {
    queue: Mutex<()>,
    /// Each with when it runs out. The oldest comes first.
    taken: RefCell<VecDeque<(Weak<Turn>, Instant)>>,
    ended: Rc<Signal>,
}

pub(crate) struct Turn(Rc<Signal>);

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.raise();
    }
}

/// The turns of a file's handles.
#[derive(Default)]
pub(crate) struct OfOpens(pub(crate) RefCell<VecDeque<Rc<Turn>>>);

impl Turns {
    pub(crate) async fn take(&self, limit: u32) -> Rc<Turn> {
        let _first = self.queue.lock().await;
        let is_free = || {
            let mut taken = self.taken.borrow_mut();
            taken.retain(|(turn, end)| turn.strong_count() > 0 && now() < *end);
            taken.len() < limit as usize
        };
        while !is_free() {
            let end = self.taken.borrow()[0].1;
            let _or_it_runs_out = timeout_at(end, self.ended.until(is_free)).await;
        }
        let turn = Rc::new(Turn(Rc::clone(&self.ended)));
        self.taken.borrow_mut().push_back((Rc::downgrade(&turn), now() + LONGEST_TURN));
        turn
    }
}
