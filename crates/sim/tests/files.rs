//! A short, fixed set of file system simulations. `crates/sim/README.md` says how to run long ones.

mod common;

use glockworks_sim::Subject;

#[test]
fn files_match_the_model_under_faults() {
    let tally = common::run_seeds(Subject::Files, 0..60);
    for what in [
        "answers from the kernel's caches",
        "calls refused for lack of space",
        "crowd scenes",
        "journals replayed",
        "pages written back",
        "trees compared with the model",
    ] {
        assert!(tally.get(what) > 0, "the seeds had no {what}");
    }
}

#[test]
fn files_match_the_model_under_faults_through_real_mounts() {
    let tally = common::run_seeds(Subject::Mounts, 0..12);
    for what in [
        "crowd scenes",
        "journals replayed",
        "pages written back",
        "requests from the kernel",
        "trees compared with the model",
    ] {
        assert!(tally.get(what) > 0, "the seeds had no {what}");
    }
}

#[test]
fn quotas_count_what_is_there_after_any_faults() {
    let tally = common::run_seeds(Subject::Quotas, 0..20);
    for what in ["calls refused for lack of space", "crowd scenes", "journals replayed"] {
        assert!(tally.get(what) > 0, "the seeds had no {what}");
    }
}

#[test]
fn old_kernels_give_the_same_answers() {
    for (subject, seeds) in
        [(Subject::OldSizes, 0..60), (Subject::OldWrites, 0..30), (Subject::OldMounts, 0..4)]
    {
        assert!(common::run_seeds(subject, seeds).get("pages written back") > 0);
    }
}

#[test]
fn racing_system_calls_give_the_answers_of_one_machine() {
    for subject in
        [Subject::Sizes, Subject::Growth, Subject::Names, Subject::Moves, Subject::Permissions]
    {
        let tally = common::run_seeds(subject, 0..20);
        for what in ["replies that the kernel dropped", "scenes judged", "threads starved"] {
            assert!(tally.get(what) > 0, "the seeds of {subject:?} had no {what}");
        }
    }
}

#[test]
fn starved_users_are_never_judged_by_an_old_mode_or_owner() {
    let tally = common::run_seeds(Subject::Verdicts, 0..130);
    for what in ["replies that the kernel dropped", "scenes judged", "threads starved"] {
        assert!(tally.get(what) > 0, "the seeds had no {what}");
    }
}

#[test]
fn nobody_is_judged_by_an_old_access_list() {
    let tally = common::run_seeds(Subject::Lists, 0..100);
    for what in ["calls that only a list allowed", "scenes judged", "threads starved"] {
        assert!(tally.get(what) > 0, "the seeds had no {what}");
    }
}

#[test]
fn no_call_on_a_hard_mount_fails_for_lack_of_the_disk() {
    let tally = common::run_seeds(Subject::HardMounts, 0..16);
    assert!(tally.get("calls that outwaited the disk") > 0);
}

#[test]
fn a_seed_replays_exactly() {
    common::check_replay(Subject::Files, 1);
    common::check_replay(Subject::Mounts, 1);
    common::check_replay(Subject::Sizes, 1);
}

#[test]
fn a_damaged_volume_works_again_after_its_repair() {
    let tally = common::run_seeds(Subject::Repair, 0..16);
    for what in [
        "repairs",
        "repairs with losses",
        "calls refused because of damage",
        "trees compared with the model",
    ] {
        assert!(tally.get(what) > 0, "the seeds had no {what}");
    }
}

#[test]
fn damage_under_running_nodes_aborts_none_and_spreads_to_no_file() {
    let tally = common::run_seeds(Subject::Decay, 0..12);
    for what in [
        "blocks that went back to an old copy",
        "calls refused because of damage",
        "calls refused because of damaged data",
        "files that outlived damage",
    ] {
        assert!(tally.get(what) > 0, "the seeds had no {what}");
    }
}

#[test]
fn system_calls_end_in_time_however_the_kernel_queues_them() {
    let tally = common::run_seeds(Subject::Queues, 0..40);
    for what in ["syncs while the masters were away", "calls that ran out of time"] {
        assert!(tally.get(what) > 0, "the seeds had no {what}");
    }
}

/// In the first a call once gave `EIO` early, and in the others one outlasted 30 s on a slow disk.
#[test]
fn the_seeds_of_queues_that_once_failed_pass() {
    common::run_seeds(Subject::Queues, [163, 583, 1310, 71232, 71635, 71794, 821966448, 821971294]);
}

#[test]
fn system_calls_end_in_time_beside_a_hostile_user_and_through_outages() {
    let tally = common::run_seeds(Subject::Waits, 0..40);
    for what in ["calls beside a hostile user", "calls that ran out of time"] {
        assert!(tally.get(what) > 0, "the seeds had no {what}");
    }
}

#[test]
fn a_snapshot_is_of_one_instant_or_is_known_to_be_spoiled() {
    let tally = common::run_seeds(Subject::Snapshots, 0..6);
    assert!(tally.get("sound snapshots") > 0 && tally.get("spoiled snapshots") > 0);
}
