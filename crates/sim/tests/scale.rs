//! A farm four times the size may not make each node send much more.

use std::cell::Cell;
use std::rc::Rc;

use glockworks_sim::files::scale;
use glockworks_sim::world::{self, Detail};

/// What an unmount may move in a farm of any size, apart from a reading of the whole ledger.
const MOST_BYTES: u64 = 28_000;
/// Only in the smaller farm does each node read its 128 slots as it leaves, to date the disk.
const SMALL_LEDGER_BYTES: u64 = 128 * 512;

/// For each node: the night's messages, and the bytes that its unmount moved to and from the disk.
fn costs_per_node(nodes: u16) -> (u64, u64) {
    let totals = Rc::new(Cell::new((0, 0)));
    let count = Rc::clone(&totals);
    let night = scale::simulate(nodes, move |act| {
        count.set((count.get().0 + act.traffic.frames, act.traffic.disk_bytes));
    });
    world::run(0, format!("glockworks-sim scale --nodes {nodes}"), Detail::OnFailure, night);
    let (messages, last_acts_bytes) = totals.get();
    (messages / u64::from(nodes), last_acts_bytes / u64::from(nodes))
}

#[test]
fn messages_and_reads_of_the_ledger_do_not_grow_with_the_square_of_the_nodes() {
    let (small, large) = (costs_per_node(75), costs_per_node(300));
    let figures = format!("{small:?} for each of 75 nodes, and {large:?} for each of 300");
    assert!(large.0 < 2 * small.0, "{figures}");
    assert!(large.1 < MOST_BYTES && small.1 < MOST_BYTES + SMALL_LEDGER_BYTES, "{figures}");
}
