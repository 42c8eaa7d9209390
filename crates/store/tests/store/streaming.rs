//! A connection that goes to a thread of its own for a stream, and comes back.

use std::cell::Cell;
use std::fs;
use std::time::Duration;

use futures::future::try_join_all;
use glockworks_disk::Disk;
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
