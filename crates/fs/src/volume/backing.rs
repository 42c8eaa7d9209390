//! A node's share of a thinly provisioned disk's storage. `node::backing` renews it.

use std::cell::Cell;
use std::time::Duration;

use glockworks_disk::Headroom;
use glockworks_runtime::Instant;

use crate::signal::Signal;

/// Others use the same storage, so the disk is asked again after this much, or at the first use
/// after this long. What a node takes without knowing better must fit in the disk's reserve.
const ASK_AFTER_BYTES: u64 = 4 << 20;

const ASK_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Backing {
    /// All that this incarnation has spent, and how far that may go.
    pub(crate) spent: Cell<u64>,
    pub(crate) limit: Cell<u64>,
    /// When the disk was last asked, and what had been spent by then.
    pub(crate) asked: Cell<(Instant, u64)>,
    pub(crate) headroom: Cell<Option<Headroom>>,
    pub(crate) is_due: Cell<bool>,
    pub(crate) became_due: Signal,
}

impl Backing {
    pub(crate) fn allows(&self, bytes: u64) -> bool {
        self.spent.get() + bytes <= self.limit.get()
    }

    pub(crate) fn spend(&self, bytes: u64) {
        self.spent.update(|spent| spent + bytes);
        if self.is_out_of_date() && !self.is_due.replace(true) {
            self.became_due.raise();
        }
    }

    pub(crate) fn is_out_of_date(&self) -> bool {
        let (at, spent) = self.asked.get();
        self.spent.get() - spent >= ASK_AFTER_BYTES || at.elapsed() >= ASK_AFTER
    }
}
