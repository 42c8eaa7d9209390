//! A short, fixed set of lock simulations. `crates/sim/README.md` says how to run long ones.

mod common;

use glockworks_sim::Subject;

#[test]
fn the_promises_hold_under_faults() {
    let tally = common::run_seeds(Subject::Locks, 0..40);
    for what in
        ["locks taken over from the dead", "incarnations fenced alive", "requests abandoned"]
    {
        assert!(tally.get(what) > 0, "the seeds had no {what}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    common::check_replay(Subject::Locks, 1);
}
