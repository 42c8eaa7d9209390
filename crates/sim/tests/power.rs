//! A short, fixed set of simulations with a fence agent.

mod common;

use glockworks_sim::Subject;

#[test]
fn machines_lose_their_power_when_they_must_and_only_then() {
    let tally = common::run_seeds(Subject::Power, (0..400).chain([944]));
    for what in
        ["power cuts by the agent", "runs of the agent ended early", "restarts without proof"]
    {
        assert!(tally.get(what) > 0, "the seeds had no {what}");
    }
}

#[test]
fn files_match_the_model_between_the_two_stages_of_a_fencing() {
    let mut tally = common::run_seeds(Subject::Stages, 0..40);
    // Few seeds have a reset, and any change to the nodes' requests moves it to others.
    for first in (40..400).step_by(8) {
        if tally.get("resets by a watchdog") == 0 {
            tally.merge(common::run_seeds(Subject::Stages, first..first + 8));
        }
    }
    for what in [
        "inquiries about the locks of the dead",
        "members seen between the two stages",
        "resets by a watchdog",
        "trees compared with the model",
    ] {
        assert!(tally.get(what) > 0, "the seeds had no {what}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    common::check_replay(Subject::Power, 1);
}
