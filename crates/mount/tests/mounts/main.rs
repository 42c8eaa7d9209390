// needs: kind=busy cores=4 seconds=10
//! The kernel's side of coherence, on real mounts. Needs root.

mod absences;
mod cluster;
mod deadlines;
mod double;
mod failures;
mod farm;
mod helper;
mod locks;
mod names;
mod pages;
mod tools;

use std::process::Command;

use libtest_mimic::{Arguments, Failed, Trial};

macro_rules! trials {
    ($($test:path,)*) => {
        [$((stringify!($test), $test as fn())),*]
    };
}

/// In a shared process, one test's children would inherit another's open files, and wait for that
/// test's frozen mount when they close them.
fn run_apart(name: &str) -> Result<(), Failed> {
    let status = Command::new(std::env::current_exe()?).args(["trial", name]).status()?;
    if status.success() { Ok(()) } else { Err(status.into()) }
}

fn main() {
    let trials = trials![
        failures::a_call_that_is_old_already_when_its_daemon_freezes_ends_in_time,
        failures::a_call_ends_in_time_though_it_is_several_slow_requests_or_queues_behind_others,
        deadlines::a_call_ends_in_time_behind_the_calls_of_other_users,
        deadlines::each_call_ends_in_time_and_fails_only_what_it_waited_behind,
        pages::a_mapped_counter_is_exact,
        pages::mappings_writes_and_cached_reads_agree,
        pages::a_page_filled_for_a_reader_can_be_changed_through_a_later_mapping,
        pages::data_read_ahead_is_dropped_by_any_change,
        pages::a_truncate_that_fails_part_way_leaves_nothing_old_cached,
        pages::a_truncate_that_fails_part_way_leaves_no_dirty_page_behind,
        pages::a_truncate_that_queues_and_fails_leaves_no_dirty_page_behind,
        pages::a_truncate_that_began_before_the_file_was_mapped_finds_no_dirty_page,
        pages::a_program_sees_no_capabilities_and_holds_up_no_fault_by_removing_them,
        pages::a_truncate_that_queues_in_the_kernel_still_finds_no_dirty_page,
        pages::no_page_is_dirtied_while_a_truncate_waits_for_a_processor,
        pages::a_store_survives_a_reply_that_is_taken_in_after_the_file_has_grown,
        pages::a_mapped_last_page_keeps_what_another_node_has_added_to_it,
        pages::appends_are_whole_and_in_order,
        pages::a_write_that_asks_to_append_goes_to_the_true_end,
        pages::a_seek_to_the_end_counts_no_growth_that_fails_however_often,
        pages::a_size_that_stat_has_shown_can_be_read,
        pages::a_size_that_stat_has_shown_is_kept_though_it_is_smaller,
        pages::a_size_shown_after_a_long_rest_can_be_read,
        names::cached_names_and_their_absence_are_recalled,
        names::a_file_that_is_being_replaced_is_never_missing_or_old,
        names::racing_creates_all_open_the_file_and_exclusive_ones_have_one_winner,
        names::a_create_that_meets_a_rival_empties_it_only_once,
        names::a_renamed_entry_is_recalled_with_its_new_directory,
        names::a_recall_leaves_a_directory_in_use_attached,
        names::a_name_that_is_renamed_into_a_hot_directory_is_not_left_cached,
        names::a_name_that_outlives_its_directorys_lock_is_not_found,
        names::a_user_who_has_lost_a_file_on_another_node_cannot_change_its_permissions,
        names::a_change_that_takes_effect_and_fails_leaves_no_old_name,
        names::a_name_is_gone_here_once_it_shows_in_a_hot_directory_elsewhere,
        names::a_lookup_that_is_starved_past_a_recall_leaves_no_old_name,
        absences::a_search_path_is_remembered_until_another_node_adds_to_it,
        absences::a_search_path_is_forgotten_by_a_node_that_was_fenced,
        absences::a_name_that_cannot_be_expired_yet_is_not_missed,
        absences::calls_that_queue_in_a_searched_directory_do_not_wait_for_its_names_to_run_out,
        locks::a_total_kept_under_flock_is_exact,
        locks::closing_any_descriptor_drops_a_process_lock_at_once,
        locks::a_process_lock_ends_with_a_close_and_not_with_a_later_release,
        locks::a_description_lock_lasts_until_its_last_descriptor_is_closed,
        locks::a_signal_ends_a_wait_and_leaves_no_lock,
        locks::a_wait_on_a_node_that_stops_gets_an_error_that_programs_know,
        locks::calls_that_failed_in_an_outage_leave_no_lock_behind,
        locks::a_fencing_ends_a_locks_holder_and_breaks_its_handle,
        failures::stores_survive_a_freeze_that_is_not_fenced,
        failures::purging_many_dirty_pages_takes_few_threads,
        failures::a_fenced_node_shows_nothing_old_and_writes_nothing_late,
        failures::calls_on_a_frozen_daemon_end_in_time_even_when_queued_behind_each_other,
        failures::an_append_that_is_sent_again_as_the_mount_is_handed_back_is_done_once,
        failures::killing_a_daemon_with_its_supervisor_during_a_recall_leaves_no_call_stuck,
        failures::a_dead_daemon_leaves_only_errors_and_no_cached_page,
    ];
    let mut arguments = std::env::args().skip(1);
    match arguments.next().as_deref() {
        Some("supervise") => return glockworks_mount::supervise().unwrap(),
        Some("daemons") => return farm::run_daemons(arguments.map(Into::into).collect()),
        Some("helper") => return helper::play(&arguments.next().unwrap()),
        Some("trial") => {
            let wanted = arguments.next().unwrap();
            return trials.into_iter().find(|(name, _)| *name == wanted).unwrap().1();
        }
        _ => {}
    }
    let trials = trials.map(|(name, _)| Trial::test(name, move || run_apart(name))).into();
    let mut arguments = Arguments::from_args();
    // Only for a plain `cargo test`, which sets no cores aside. `tests/run` asks for one test at a time.
    arguments.test_threads.get_or_insert(2);
    libtest_mimic::run(&arguments, trials).exit();
}
