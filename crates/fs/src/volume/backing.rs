//! A node's share of a thinly provisioned disk's storage. `node::backing` renews it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use glockworks_disk::Headroom;
use glockworks_runtime::Instant;

use crate::signal::Signal;

/// Others use the same storage, so the disk is asked again after this much, or at the first use
/// after this long. What a node takes without knowing better must fit in the disk's reserve.
/// Overwrites count too, since a snapshot makes them take room before the node has heard of it.
const ASK_AFTER_BYTES: u64 = 4 << 20;

const ASK_AFTER: Duration = Duration::from_secs(1);

/// To forget one only makes it count again.
const MOST_PAID_GRAINS: usize = 1024;

/// Who wants room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Taker {
    /// It can be refused.
    #[default]
    Call,
    /// A page that was promised its room. It alone may use what is kept back from calls.
    Promise,
}

/// What one transaction takes from the share.
#[derive(Default)]
pub(crate) struct Bill {
    pub(crate) taker: Taker,
    pub(crate) bytes: u64,
    /// Overwrites, while the disk says that they take no room.
    pub(crate) uncharged_bytes: u64,
    /// Those of [`Headroom::grain_bytes`] that `bytes` pays for, by number.
    grains: Vec<u64>,
}

#[derive(Default)]
pub(crate) struct Backing {
    /// All that this incarnation has spent, and how far each kind of taker may bring that.
    pub(crate) spent: Cell<u64>,
    limits: [Cell<u64>; 2],
    /// How much is left of the room that is kept back from calls.
    pub(crate) kept_back: Cell<u64>,
    /// When the disk was last asked, and how much has been written since.
    pub(crate) asked: Cell<(Instant, u64)>,
    /// The same for this node's promises, which other nodes may have written.
    pub(crate) used_since_asked: Cell<u64>,
    pub(crate) headroom: Cell<Option<Headroom>>,
    pub(crate) is_due: Cell<bool>,
    pub(crate) became_due: Signal,
    paid_grains: RefCell<BTreeSet<u64>>,
}

impl Backing {
    pub(crate) fn limit(&self, taker: Taker) -> &Cell<u64> {
        &self.limits[taker as usize]
    }

    pub(crate) fn allows(&self, taker: Taker, bytes: u64) -> bool {
        self.spent.get() + bytes <= self.limit(taker).get()
    }

    /// For all nodes together. `None` if the disk cannot run out.
    pub(crate) fn free_bytes(&self, taker: Taker) -> Option<u64> {
        let kept_back = if taker == Taker::Promise { self.kept_back.get() } else { 0 };
        Some(self.headroom.get()?.free_bytes + kept_back)
    }

    pub(crate) fn charges_overwrites(&self) -> bool {
        self.headroom.get().is_some_and(|it| it.charges_overwrites)
    }

    pub(crate) fn grain_bytes(&self) -> Option<u64> {
        self.headroom.get()?.grain_bytes
    }

    /// For new bytes at these addresses of the disk.
    pub(crate) fn add_to(&self, bill: &mut Bill, addresses: Range<u64>) {
        let mut bytes = addresses.end - addresses.start;
        if let Some(grain_bytes) = self.grain_bytes() {
            let (paid, before) = (self.paid_grains.borrow(), bill.grains.len());
            for grain in addresses.start / grain_bytes..addresses.end.div_ceil(grain_bytes) {
                if !paid.contains(&grain) && !bill.grains.contains(&grain) {
                    bill.grains.push(grain);
                }
            }
            bytes = bytes.max((bill.grains.len() - before) as u64 * grain_bytes);
        }
        bill.bytes += bytes;
    }

    pub(crate) fn note_discard(&self, addresses: Range<u64>) {
        if let Some(grain_bytes) = self.grain_bytes() {
            let shortened = addresses.start / grain_bytes..addresses.end / grain_bytes;
            self.paid_grains.borrow_mut().retain(|grain| !shortened.contains(grain));
        }
    }

    pub(crate) fn spend(&self, Bill { bytes, uncharged_bytes, grains, .. }: &Bill) {
        if self.paid_grains.borrow().len() >= MOST_PAID_GRAINS {
            self.paid_grains.take();
        }
        self.paid_grains.borrow_mut().extend(grains);
        self.spent.update(|spent| spent + bytes);
        self.asked.update(|(at, since)| (at, since + bytes + uncharged_bytes));
        if self.is_out_of_date() && !self.is_due.replace(true) {
            self.became_due.raise();
        }
    }

    /// For promised pages that have been written, maybe by another node. The disk's next word replaces it.
    pub(crate) fn note_used(&self, bytes: u64) {
        self.used_since_asked.update(|used| used + bytes);
        let lessen =
            |it: Headroom| Headroom { free_bytes: it.free_bytes.saturating_sub(bytes), ..it };
        self.headroom.update(|headroom| headroom.map(lessen));
    }

    pub(crate) fn is_out_of_date(&self) -> bool {
        let (at, bytes_since) = self.asked.get();
        bytes_since.max(self.used_since_asked.get()) >= ASK_AFTER_BYTES || at.elapsed() >= ASK_AFTER
    }
}
