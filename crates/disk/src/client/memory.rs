//! What one process knows of its store's past, through all its handles.

use std::cell::{Cell, RefCell};

use crate::hearsay::{Hearsay, Milestone, RunEnds, Sighting};
use crate::nbd::{Attached, Witness};

#[derive(Default)]
pub struct Memory {
    /// The latest state that it has seen for itself.
    witness: Cell<Option<Witness>>,
    /// By the account of the witness's run.
    ends: Cell<RunEnds>,
    hearsay: RefCell<Hearsay>,
    /// What another process saw, and the store lacks. It stays, since this one has used that store.
    missing: Cell<Option<Milestone>>,
    pub has_written: Cell<bool>,
}

impl Memory {
    pub fn observe(&self, seen: Witness) {
        let age = |witness: Witness| (witness.run_number, witness.position);
        if self.witness.get().is_none_or(|known| age(known) < age(seen)) {
            self.witness.set(Some(seen));
        }
    }

    pub fn witness(&self) -> Option<Witness> {
        self.witness.get()
    }

    pub fn forget_unless_used(&self) {
        if !self.has_written.get() && !self.knows_of_old_copy() {
            self.witness.take();
            self.ends.take();
        }
    }

    pub fn note_attached(&self, attached: &Attached) {
        self.observe(attached.witness);
        if self.witness.get().is_some_and(|it| it.run_id == attached.witness.run_id) {
            self.ends.set(attached.ends);
            self.compare();
        }
    }

    pub fn hear_of(&self, reached: Milestone) {
        self.hearsay.borrow_mut().add(reached);
        self.compare();
    }

    fn compare(&self) {
        self.missing.update(|known| known.or(self.hearsay.borrow().beyond(&self.ends.get())));
    }

    pub fn knows_of_old_copy(&self) -> bool {
        self.missing.get().is_some()
    }

    pub fn sighting(&self) -> Option<Sighting> {
        Some(Sighting { latest: self.witness.get()?.into(), ends: self.ends.get() })
    }

    /// What the store must account for, and whether it is condemned if it cannot.
    pub fn testimony(&self) -> (Option<Witness>, bool) {
        match self.witness.get().zip(self.missing.get()) {
            Some((own, Milestone { run_number, run_id, position })) => {
                (Some(Witness { run_number, run_id, position, ..own }), true)
            }
            None => (self.witness.get(), self.has_written.get()),
        }
    }
}
