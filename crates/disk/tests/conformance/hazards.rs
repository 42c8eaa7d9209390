//! The ways in which a device's reservations promise less than a disk must.

use std::time::Duration;

use glockworks_disk::{DiskError, Fencing, Key};
use glockworks_runtime::{sleep, timeout};

use crate::array::Array;
use crate::promises::{Site, filled, run};

const A_WHILE: Duration = Duration::from_millis(400);

#[test]
fn a_machine_cannot_register_again_while_a_paused_process_may_still_write() {
    run(async {
        let array = Array::new(Fencing::Reservations);
        let (paused, survivor) = (array.join(0, 1).await, array.join(1, 2).await);
        paused.write(0, filled(1, 4096)).await.unwrap();
        survivor.preempt(Key(1)).await.unwrap();

        let successor = array.another_process(0).open().await.unwrap();
        let mut registered = successor.register(Key(3));
        assert!(timeout(A_WHILE, &mut registered).await.is_err());
        assert_eq!(paused.write(0, filled(2, 4096)).await, Err(DiskError::Fenced));
        registered.await.unwrap();
    });
}

#[test]
fn a_path_that_was_down_keeps_no_old_key_to_get_round_a_fence() {
    run(async {
        let array = Array::new(Fencing::Reservations);
        let survivor = array.join(1, 9).await;
        drop(array.join(0, 1).await);
        array.state().down.insert((0, 0));
        let _victim = array.join(0, 2).await;
        survivor.preempt(Key(2)).await.unwrap();
        assert!(!array.state().may_write((0, 0)));
    });
}

#[test]
fn the_reservation_stands_after_the_last_member_has_left() {
    run(async {
        let array = Array::new(Fencing::Reservations);
        array.join(0, 1).await.preempt(Key(1)).await.unwrap();
        assert!(!array.state().may_write((1, 0)));
        let _next = array.join(1, 2).await;
        assert!(!array.state().may_write((0, 0)));
    });
}

#[test]
fn a_fenced_node_stays_out_when_the_device_forgets_its_reservations() {
    run(async {
        let array = Array::new(Fencing::WeakReservations);
        let (victim, survivor) = (array.join(0, 1).await, array.join(1, 2).await);
        victim.write(0, filled(1, 4096)).await.unwrap();
        survivor.preempt(Key(1)).await.unwrap();
        array.state().holder = None;
        array.state().registrations.clear();
        assert_eq!(victim.write(0, filled(2, 4096)).await, Err(DiskError::Fenced));
        assert_eq!(survivor.preempt(Key(1)).await, Err(DiskError::Fenced));
        assert_eq!(array.join(1, 3).await.read(0, 4096).await, Ok(filled(1, 4096)));
    });
}

#[test]
fn a_preempt_restores_a_reservation_that_somebody_released() {
    run(async {
        let array = Array::new(Fencing::Reservations);
        let (_victim, survivor) = (array.join(0, 1).await, array.join(1, 2).await);
        array.state().holder = None;
        survivor.preempt(Key(1)).await.unwrap();
        assert!(!array.state().may_write((0, 0)));
    });
}

/// A preempt that finds no victim is tried on every path, and would wait for a silent one.
#[test]
fn only_keys_that_the_device_has_are_preempted() {
    run(async {
        let array = Array::new(Fencing::Reservations);
        let (_victim, survivor) = (array.join(0, 1).await, array.join(1, 2).await);
        for _ in 0..2 {
            survivor.preempt(Key(1)).await.unwrap();
        }
        assert_eq!(array.state().preempted, [Key(1)]);
    });
}

#[test]
fn the_reservation_stands_when_the_machine_that_made_it_is_retired() {
    run(async {
        let array = Array::new(Fencing::Reservations);
        let _first = array.join(0, 1).await;
        let (_victim, survivor) = (array.join(1, 2).await, array.join(2, 3).await);
        survivor.preempt(Key(2)).await.unwrap();
        array.state().retire(0);
        assert!(!array.state().may_write((1, 0)));
    });
}

#[test]
fn a_reservation_with_one_holder_is_shared_by_the_first_node_to_join() {
    for first in [0, 1] {
        run(async {
            let array = Array::new(Fencing::Reservations);
            let parked = Key(u64::from_be_bytes(*b"\xffGLKPARK"));
            array.state().registrations.extend([((0, 0), parked), ((0, 1), parked)]);
            array.state().holder = Some((0, 0));
            let disk = array.join(first, 1).await;
            assert!(array.state().is_held_by_all);
            assert_eq!(
                array.state().registrations,
                [((first, 0), Key(1)), ((first, 1), Key(1))].into()
            );
            disk.write(0, filled(1, 4096)).await.unwrap();
        });
    }
}

#[test]
fn a_reservation_that_has_gone_is_taken_again_with_no_join_or_fencing() {
    for fencing in [Fencing::Reservations, Fencing::WeakReservations] {
        run(async {
            let array = Array::new(fencing);
            let disk = array.join(0, 1).await;
            array.state().holder = None;
            sleep(Duration::from_secs(1)).await;
            disk.write(0, filled(1, 4096)).await.unwrap();
            assert!(!array.state().may_write((1, 0)));
        });
    }
}

#[test]
fn weak_reservations_are_refused_unless_asked_for() {
    run(async {
        let array = Array::new(Fencing::Reservations);
        array.state().is_weak = true;
        let refusal = array.open(0).await.register(Key(1)).await.unwrap_err().to_string();
        assert!(refusal.contains("weak-reservations"), "{refusal}");
        assert!(array.state().registrations.is_empty());
    });
}

#[test]
fn requests_wait_while_no_path_works() {
    run(async {
        let array = Array::new(Fencing::Reservations);
        let disk = array.join(0, 1).await;
        array.state().down.extend([(0, 0), (0, 1)]);
        let written = disk.write(0, filled(1, 4096));
        while disk.silent_for() < A_WHILE {
            sleep(A_WHILE / 8).await;
        }
        array.state().down.remove(&(0, 1));
        written.await.unwrap();
    });
}

#[test]
fn an_open_handle_can_use_what_the_device_has_grown_by() {
    run(async {
        let array = Array::new(Fencing::Reservations);
        let disk = array.join(0, 1).await;
        array.state().bytes.extend([7; 4096]);
        assert_eq!(disk.read(disk.size_bytes(), 4096).await, Ok(filled(7, 4096)));
    });
}
