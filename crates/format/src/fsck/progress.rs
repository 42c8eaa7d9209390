//! Telling the operator how far a long check has come.

use std::cell::Cell;

/// How far the check is through one of its stages.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub stage: &'static str,
    pub done: u64,
    pub total: u64,
}

pub(crate) struct Meter<'a> {
    progress: Cell<Progress>,
    on_progress: &'a dyn Fn(Progress),
}

impl<'a> Meter<'a> {
    pub(crate) fn new(on_progress: &'a dyn Fn(Progress)) -> Self {
        let progress = Cell::new(Progress { stage: "", done: 0, total: 0 });
        Self { progress, on_progress }
    }

    pub(crate) fn begin(&self, stage: &'static str, total: u64) {
        self.progress.set(Progress { stage, done: 0, total });
        self.advance(0);
    }

    pub(crate) fn advance(&self, steps: u64) {
        self.progress.update(|progress| Progress { done: progress.done + steps, ..progress });
        (self.on_progress)(self.progress.get());
    }
}
