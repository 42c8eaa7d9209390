//! A connection that goes to a thread of its own for a stream, and comes back, and the second one beside it.

use std::cell::Cell;
use std::collections::VecDeque;
use std::fs;
use std::rc::Rc;
use std::time::Duration;

use futures::future::try_join_all;
use glockworks_disk::{Disk, DiskError, Key, Steps};
use glockworks_runtime::sleep;

use crate::rig::{MIB, Relay, Rig, filled, run};

const STREAM_MIB: u64 = 48;

fn has_stream_thread() -> bool {
    let name = |thread: fs::DirEntry| fs::read_to_string(thread.path().join("comm")).ok();
    fs::read_dir("/proc/self/task")
        .unwrap()
        .flatten()
        .filter_map(name)
        .any(|it| it == "disk-stream\n")
}

async fn read_back(disk: &dyn Disk, round: u64) {
    let reads = (0..STREAM_MIB).map(|at| disk.read(at * MIB, MIB as usize));
    for (at, read) in (0..).zip(try_join_all(reads).await.unwrap()) {
        assert!(read == filled((round + at) as u8, MIB));
    }
}

#[test]
fn small_requests_and_the_connection_outlast_the_moves() {
    run(async {
        let rig = Rig::new(64 * MIB);
        let relay = Relay::to(&rig).await;
        let (disk, done) = (relay.client.open().await.unwrap(), Cell::new(false));
        let stream = async {
            for round in 0..3 {
                let write = |at| disk.write(at * MIB, filled((round + at) as u8, MIB));
                let writes = try_join_all((0..STREAM_MIB).map(write));
                let seen = async {
                    while !has_stream_thread() {
                        sleep(Duration::from_millis(1)).await;
                    }
                };
                futures::join!(writes, seen).0.unwrap();
                read_back(&*disk, round).await;
                sleep(Duration::from_millis(600)).await;
            }
            done.set(true);
        };
        let chatter = async |at: u64| {
            for byte in (0..=u8::MAX).cycle().take_while(|_| !done.get()) {
                let offset = (STREAM_MIB + at) * MIB;
                disk.write(offset, filled(byte, 4096)).await.unwrap();
                assert!(disk.read(offset, 4096).await == Ok(filled(byte, 4096)));
            }
        };
        futures::join!(stream, chatter(0), chatter(1), chatter(2));
        assert_eq!(relay.connections_made(), 1);
    });
}

#[test]
fn a_crash_of_the_store_in_the_middle_of_a_stream_is_invisible() {
    run(async {
        let mut rig = Rig::new(64 * MIB);
        let disk = rig.join(1).await;
        for round in 0..2 {
            let write = |at| disk.write(at * MIB, filled((round + at) as u8, MIB));
            for (at, written) in Vec::from_iter((0..STREAM_MIB).map(write)).into_iter().enumerate()
            {
                written.await.unwrap();
                if at == 4 {
                    rig.restart();
                }
            }
            read_back(&*disk, round).await;
        }
    });
}

fn commit_all(disk: &dyn Disk, round: u64) -> impl Future<Output = Result<Vec<()>, DiskError>> {
    let commit = |at| {
        let first = vec![(at * MIB, filled((round + at) as u8, MIB))];
        disk.write_in_steps(Rc::new(Steps { first, ..Steps::default() }))
    };
    try_join_all(Vec::from_iter((0..STREAM_MIB).map(commit)))
}

/// Returns in the middle of a stream of reads, whose second connection is in use.
async fn widened(relay: &Relay) -> Rc<dyn Disk> {
    let disk = relay.client.open().await.unwrap();
    disk.register(Key(1)).await.unwrap();
    let read = |_| disk.read(0, MIB as usize);
    let mut reads = VecDeque::from_iter((0..20).map(read));
    while relay.connections_made() == 1 || relay.bytes_of_the_latest() < MIB {
        reads.pop_front().unwrap().await.unwrap();
        reads.push_back(read(0));
    }
    disk
}

#[test]
fn a_streams_second_connection_is_replaced_if_it_falls_silent_and_nothing_of_it_lands_later() {
    run(async {
        // A second connection closes once it is idle for a tick, and then there is nothing to silence.
        let (_rig, relay, disk) = loop {
            let rig = Rig::new(64 * MIB);
            let relay = Relay::to(&rig).await;
            let disk = widened(&relay).await;
            let made = relay.connections_made();
            relay.hold_only_the_latest();
            commit_all(&*disk, 1).await.unwrap();
            if relay.connections_made() > made {
                break (rig, relay, disk);
            }
            assert!(!relay.has_held_data(), "commits ended though their data was held up");
        };
        commit_all(&*disk, 2).await.unwrap();
        relay.release().await;
        read_back(&*disk, 2).await;
    });
}

#[test]
fn a_stream_on_two_connections_outlasts_a_crash_and_ends_with_a_fence() {
    run(async {
        let mut rig = Rig::new(64 * MIB);
        let relay = Relay::to(&rig).await;
        let disk = widened(&relay).await;
        disk.write(60 * MIB, filled(7, 4096)).await.unwrap();
        let committed = commit_all(&*disk, 1);
        sleep(Duration::from_millis(20)).await;
        rig.restart();
        committed.await.unwrap();
        read_back(&*disk, 1).await;
        assert!(disk.read(60 * MIB, 4096).await == Ok(filled(7, 4096)));
        let other = rig.join(2).await;
        other.preempt(Key(1)).await.unwrap();
        assert_eq!(commit_all(&*disk, 2).await, Err(DiskError::Fenced));
        read_back(&*other, 1).await;
    });
}
