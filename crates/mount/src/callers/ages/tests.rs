use super::*;

const DIRECTORY: u64 = 7;
const ELSEWHERE: u64 = 9;
const WALK: [u32; 2] = [opcode::GETATTR, opcode::LOOKUP];

fn at(seconds: u64) -> Instant {
    Instant::ORIGIN + Duration::from_secs(seconds)
}

fn step(thread: u32, operation: u32, inode: u64) -> Step {
    Step { thread, user: 0, operation, inode, name: 0 }
}

fn blocked(thread: u32, sleeps: u64) -> BlockedThread {
    BlockedThread { thread, user: 0, is_a_stranger: false, sleeps }
}

/// Makes the requests one after another from `start`, each taking three seconds.
fn request(ages: &mut Ages, thread: u32, start: u64, operations: &[u32]) {
    request_names(ages, thread, start, operations, u64::MAX);
}

fn request_names(ages: &mut Ages, thread: u32, start: u64, operations: &[u32], names: u64) {
    for (&operation, time) in operations.iter().zip((start..).step_by(3)) {
        ages.asked(thread, at(time));
        let step = Step { name: time % names, ..step(thread, operation, DIRECTORY) };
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
            ages.count(sleeps_per_second.map(|sleeps| blocked(1, sleeps * time)), at(time));
        }
        ages.review_queues(at(120));
        assert_eq!(ages.oldest_queued() == Some(at(100)), began == 100);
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
            ages.count((time >= first_seen).then_some(blocked(1, 0)), at(time));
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
fn an_overdue_call_suspects_the_inode_that_it_asked_about_and_later_any_slow_call() {
    let mut ages = Ages::new(at(100));
    request(&mut ages, 1, 100, &WALK.repeat(3));
    ages.count([blocked(1, 0)], at(121));
    let mut ask = |thread, inode, came| {
        ages.departed = None;
        ages.asked(thread, at(came));
        step(thread, opcode::MKDIR, inode)
    };
    let suspects = [ask(2, DIRECTORY, 121), ask(3, ELSEWHERE, 121)];
    let review = |ages: &mut Ages, time| {
        ages.review_queues(at(time));
        suspects.map(|it| ages.may_hold_up_an_overdue_call(it, at(time)))
    };
    assert_eq!(review(&mut ages, 124), [false; 2]);
    assert_eq!(review(&mut ages, 125), [true, false]);
    assert_eq!(review(&mut ages, 127), [true, false]);
    assert!(ages.needs_a_census(at(127)));
    ages.count([blocked(1, 0)], at(127));
    assert_eq!(review(&mut ages, 127), [true, true]);
    ages.asked(4, at(127));
    assert!(!ages.may_hold_up_an_overdue_call(step(4, opcode::MKDIR, ELSEWHERE), at(127)));
    // Its age may include an earlier call. But one that is silent for 30 s was never queued behind us.
    assert_eq!(review(&mut ages, 147), [true; 2]);
    assert_eq!(review(&mut ages, 148), [false; 2]);
}

#[test]
fn a_thread_that_is_blocked_for_reasons_of_its_own_costs_nobody_anything() {
    let mut ages = Ages::new(at(100));
    ages.asked(2, at(100));
    for time in 101..200 {
        ages.count([blocked(1, 0)], at(time));
        ages.review_queues(at(time));
        assert!(!ages.may_hold_up_an_overdue_call(step(2, opcode::FSYNC, DIRECTORY), at(time)));
    }
}

/// Its calls wait for pages that others have asked for, or go to another file system.
#[test]
fn nor_does_one_that_makes_a_slow_call_every_second_out_of_our_sight() {
    for has_asked in [false, true] {
        let mut ages = Ages::new(at(100));
        if has_asked {
            request(&mut ages, 1, 100, &[opcode::READ]);
        }
        ages.asked(2, at(103));
        for time in 103..200 {
            ages.count([blocked(1, 2 * time)], at(time));
            ages.review_queues(at(time));
            assert!(!ages.may_hold_up_an_overdue_call(step(2, opcode::READ, DIRECTORY), at(time)));
        }
    }
}

#[test]
fn a_thread_that_poses_as_an_old_call_does_not_make_a_new_one_old() {
    let mut ages = Ages::new(at(100));
    for time in (100..130).step_by(3) {
        if ages.needs_a_census(at(time)) {
            ages.count([blocked(1, 0)], at(time));
        }
        ages.asked(1, at(time));
        ages.answered(step(1, opcode::GETATTR, time), at(time), false);
    }
    assert_eq!(ages.asked(1, at(127)), at(100));
    assert!(at(127) - ages.asked(2, at(127)) <= CENSUS_INTERVAL);
}

/// The poser may have asked about the very inode, or have only gone from one sleep to the next.
#[test]
fn a_thread_that_poses_as_overdue_fails_no_call_of_another_user() {
    for (has_asked, user) in [(true, 0), (true, 1), (false, 0), (false, 1)] {
        let mut ages = Ages::new(at(100));
        if has_asked {
            request(&mut ages, 1, 100, &WALK[..1]);
        }
        // One victim has waited for long, and the other has just come out of a queue.
        ages.asked(2, at(103));
        for time in (103..=127).step_by(3) {
            ages.count([blocked(1, time), BlockedThread { user, ..blocked(3, 0) }], at(time));
        }
        ages.asked(3, at(127));
        for time in [127, 128, 129] {
            ages.review_queues(at(time));
            for (thread, inode) in [(2, DIRECTORY), (2, ELSEWHERE), (3, DIRECTORY), (3, ELSEWHERE)]
            {
                let victim = Step { user, ..step(thread, opcode::MKDIR, inode) };
                assert_eq!(ages.may_hold_up_an_overdue_call(victim, at(time)), user == 0);
            }
        }
    }
}

/// If the disk stalls now, the supervisor will ask for the oldest call before the next census is due.
#[test]
fn an_old_call_that_falls_silent_is_looked_for_at_once() {
    for (last, is_needed) in [(opcode::LOOKUP, true), (opcode::MKDIR, false)] {
        let mut ages = Ages::new(at(100));
        request(&mut ages, 1, 100, &[opcode::GETATTR, opcode::LOOKUP, last]);
        ages.count([], at(109));
        assert_eq!(ages.needs_a_census(at(110)), is_needed);
    }
}

/// Thread 2 waited for a page that thread 1 was reading, and so has no request of its own to make.
#[test]
fn a_queue_is_looked_at_again_once_the_old_call_ahead_of_it_has_ended() {
    let mut ages = Ages::new(at(100));
    ages.asked(1, at(100));
    ages.count([blocked(2, 0)], at(103));
    ages.count([blocked(2, 0)], at(106));
    ages.answered(step(1, opcode::READ, ELSEWHERE), at(106), false);
    ages.review_queues(at(106));
    assert_eq!((ages.oldest_queued(), ages.needs_a_census(at(106))), (Some(at(100)), false));

    let emptied = at(106) + HANDOVER;
    assert!(ages.needs_a_census(emptied));
    ages.count([], emptied);
    ages.review_queues(emptied);
    assert_eq!(ages.oldest_queued(), None);
}
