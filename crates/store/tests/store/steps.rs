//! Commits that go as one request.

use std::rc::Rc;
use std::time::Duration;

use glockworks_disk::{DiskError, Steps};
use glockworks_runtime::timeout;

use crate::rig::{MIB, Rig, filled, run};

/// Long enough to go past the log, which takes several trips to the host's disk.
const LONG: u64 = MIB / 2;

/// Each has new space for its data, and the same two places for its record.
fn commit(number: u8) -> Rc<Steps> {
    let (data_at, record) = (2 * MIB * u64::from(number), filled(number, 512));
    let first = vec![(data_at, filled(number, LONG))];
    let second = vec![(0, record.clone()), (8192, record)];
    Rc::new(Steps { first, second, is_stream: number.is_multiple_of(2) })
}

#[test]
fn no_crash_leaves_a_record_without_its_data() {
    run(async {
        let mut rig = Rig::with(4096 * MIB, |settings| settings.lose_unflushed_writes = false);
        for number in 1..=24 {
            let disk = rig.open().await;
            let patience = Duration::from_micros(200 * u64::from(number));
            let outcome = timeout(patience, disk.write_in_steps(commit(number))).await;
            drop(disk);
            rig.restart();
            let disk = rig.open().await;
            let copies =
                [disk.read(0, 512).await.unwrap()[0], disk.read(8192, 512).await.unwrap()[0]];
            assert!(outcome.is_err() || copies == [number; 2], "commit {number} was confirmed");
            if copies.contains(&number) {
                let (offset, data) = commit(number).first[0].clone();
                assert!(disk.read(offset, data.len()).await == Ok(data), "commit {number}");
            }
        }
    });
}

#[test]
fn a_commit_is_one_request_and_is_refused_whole() {
    run(async {
        let rig = Rig::new(64 * MIB);
        let disk = rig.open().await;
        disk.write_in_steps(commit(1)).await.unwrap();
        let traffic = rig.store().traffic();
        assert_eq!(
            (traffic.writes, traffic.written_places, traffic.written_bytes),
            (1, 3, LONG + 1024)
        );
        let refused = disk.write_in_steps(commit(32)).await;
        assert!(matches!(refused, Err(DiskError::OutOfRange { .. })));
        for copy in [0, 8192] {
            assert_eq!(disk.read(copy, 512).await, Ok(filled(1, 512)));
        }
    });
}
