//! The kernel's sleeping locks. They are fair, and go to a waiter even before it has a processor.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use super::Thread;
use super::scheduler::{Activity, Sleep};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Mode {
    #[default]
    Shared,
    Exclusive,
}

#[derive(Default)]
pub struct Lock(Rc<State>);

#[derive(Default)]
struct State {
    holders: Cell<usize>,
    mode: Cell<Mode>,
    waiters: RefCell<VecDeque<(Rc<Activity>, Mode)>>,
}

pub struct Held(Rc<State>);

impl State {
    fn admit(&self, mode: Mode) -> bool {
        let fits =
            self.holders.get() == 0 || (self.mode.get(), mode) == (Mode::Shared, Mode::Shared);
        if fits {
            self.holders.update(|holders| holders + 1);
            self.mode.set(mode);
        }
        fits
    }
}

impl Lock {
    pub fn try_take(&self, mode: Mode) -> Option<Held> {
        (self.0.waiters.borrow().is_empty() && self.0.admit(mode)).then(|| Held(Rc::clone(&self.0)))
    }

    pub async fn take(&self, thread: &Thread, mode: Mode) -> Held {
        if let Some(held) = self.try_take(mode) {
            return held;
        }
        self.0.waiters.borrow_mut().push_back((Rc::clone(&thread.activity), mode));
        thread.sleep(Sleep::FOR_INODE).await;
        Held(Rc::clone(&self.0))
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let state = &self.0;
        state.holders.update(|holders| holders - 1);
        let mut waiters = state.waiters.borrow_mut();
        while let Some((waiter, _)) = waiters.pop_front_if(|(_, mode)| state.admit(*mode)) {
            waiter.wake();
        }
    }
}
