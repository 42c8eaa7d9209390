use super::*;

const DIRECTORY: u64 = 7;
const ELSEWHERE: u64 = 9;
const WALK: [u32; 2] = [opcode::GETATTR, opcode::LOOKUP];

fn at(seconds: u64) -> Instant {
    Instant::ORIGIN + Duration::from_secs(seconds)
}

fn step(thread: u32, operation: u32, inode: u64) -> Step {
    Step { thread, operation, inode, name: 0 }
}

/// Makes the requests one after another from `start`, each taking three seconds.
fn request(ages: &mut Ages, thread: u32, start: u64, operations: &[u32]) {
    request_names(ages, thread, start, operations, u64::MAX);
}

fn request_names(ages: &mut Ages, thread: u32, start: u64, operations: &[u32], names: u64) {
    for (&operation, time) in operations.iter().zip((start..).step_by(3)) {
        ages.asked(thread, at(time));
        let step = Step { thread, operation, inode: DIRECTORY, name: time % names };
        ages.answered(step, at(time + 3), false);
    }
}

#[test]
fn the_requests_of_one_call_add_up_and_those_of_a_loop_do_not() {
    for (walks, names, began) in [(4, u64::MAX, 100), (20, u64::MAX, 196), (4, 1, 112)] {
        let mut ages = Ages::new(at(0));
        request_names(&mut ages, 1, 100, &WALK.repeat(walks), names);
        assert_eq!(ages.asked(1, at(100 + 6 * walks as u64)), at(began));
    }
}

#[test]
fn an_open_ends_a_call_unless_the_kernel_must_start_over() {
    for (is_stale, began) in [(false, 109), (true, 100)] {
        let mut ages = Ages::new(at(0));
        request(&mut ages, 1, 100, &WALK);
        ages.asked(1, at(106));
        if is_stale {
            ages.will_start_over(1);
        }
        ages.answered(step(1, opcode::OPEN, 8), at(109), false);
        assert_eq!(ages.asked(1, at(109)), at(began));
    }
}

#[test]
fn time_in_a_kernel_queue_counts_and_time_spent_otherwise_does_not() {
    for (sleeps_per_second, began) in [(Some(1), 100), (Some(99), 117), (None, 120)] {
        let mut ages = Ages::new(at(0));
        request(&mut ages, 1, 100, &WALK);
        ages.asked(2, at(106));
        for time in (108..=120).step_by(3) {
            ages.count(sleeps_per_second.map(|sleeps| (1, sleeps * time)), at(time));
        }
        assert_eq!(ages.oldest(at(106)) == at(100), began == 100);
        ages.answered(step(2, opcode::MKDIR, DIRECTORY), at(121), false);
        assert_eq!(ages.asked(1, at(121)), at(began));
    }
}

#[test]
fn a_stranger_is_as_old_as_the_call_that_it_follows_only_if_it_was_seen_queueing() {
    for (first_seen, comes, began) in
        [(103, 124, 100), (112, 124, 109), (999, 124, 121), (103, 125, 125)]
    {
        let mut ages = Ages::new(at(100));
        ages.asked(2, at(100));
        for time in (103..=121).step_by(3) {
            ages.count((time >= first_seen).then_some((1, 0)), at(time));
        }
        ages.answered(step(2, opcode::MKDIR, DIRECTORY), at(124), false);
        assert_eq!(ages.asked(1, at(comes)), at(began));
    }
}

#[test]
fn a_fault_keeps_its_age_while_the_kernel_asks_again_and_a_failed_readlink_does_not() {
    for (operation, began) in [(opcode::READ, 100), (opcode::READLINK, 125)] {
        let mut ages = Ages::new(at(100));
        request(&mut ages, 1, 100, &[operation; 3]);
        ages.asked(1, at(109));
        for _ in 0..4 {
            ages.answered(step(1, operation, DIRECTORY), at(125), true);
            assert_eq!(ages.asked(1, at(125)), at(began));
        }
    }
}

#[test]
fn an_overdue_call_ends_only_what_it_can_be_queued_behind() {
    let mut ages = Ages::new(at(100));
    request(&mut ages, 1, 100, &WALK.repeat(3));
    let [likely, unlikely, later] = [(2, DIRECTORY, 117), (3, ELSEWHERE, 117), (4, DIRECTORY, 120)]
        .map(|(thread, inode, came)| {
            ages.departed = None;
            ages.asked(thread, at(came));
            step(thread, opcode::MKDIR, inode)
        });
    ages.count([(1, 0)], at(121));
    let in_the_way = |time| [likely, unlikely, later].map(|it| ages.is_in_the_way(it, at(time)));
    assert_eq!(in_the_way(124), [false; 3]);
    assert_eq!(in_the_way(125), [true, false, false]);
    assert_eq!(in_the_way(127), [true, true, false]);
}

#[test]
fn a_thread_that_is_blocked_for_reasons_of_its_own_costs_nobody_anything() {
    let mut ages = Ages::new(at(100));
    ages.asked(1, at(100));
    ages.answered(step(1, opcode::GETATTR, DIRECTORY), at(100), false);
    for time in 102..200 {
        ages.asked(2, at(time));
        ages.count([(1, 0)], at(time));
        assert!(!ages.is_in_the_way(step(2, opcode::FSYNC, DIRECTORY), at(time)));
        assert_eq!(ages.oldest(at(time)), at(time));
        ages.answered(step(2, opcode::FSYNC, DIRECTORY), at(time + 1), false);
    }
}

#[test]
fn a_thread_that_poses_as_overdue_cannot_fail_a_call_that_has_just_come() {
    for has_queued in [false, true] {
        let mut ages = Ages::new(at(100));
        // It asks now and then, and spends the rest of its time blocked, as in `vfork`.
        for (time, inode) in [(100, ELSEWHERE), (127, DIRECTORY)] {
            ages.asked(1, at(time));
            ages.answered(step(1, opcode::GETATTR, inode), at(time), false);
            ages.count([(1, 0)].into_iter().chain(has_queued.then_some((2, 0))), at(time));
        }
        ages.asked(2, at(127));
        let is_in_the_way = |time| ages.is_in_the_way(step(2, opcode::MKDIR, DIRECTORY), at(time));
        assert_eq!([127, 128].map(is_in_the_way), [has_queued, true]);
    }
}

#[test]
fn a_thread_that_poses_as_an_old_call_does_not_make_a_new_one_old() {
    let mut ages = Ages::new(at(100));
    for time in (100..130).step_by(3) {
        if ages.needs_a_census(at(time)) {
            ages.count([(1, 0)], at(time));
        }
        ages.asked(1, at(time));
        ages.answered(step(1, opcode::GETATTR, time), at(time), false);
    }
    assert_eq!(ages.asked(1, at(127)), at(100));
    assert!(at(127) - ages.asked(2, at(127)) <= CENSUS_INTERVAL);
}
