//! Connections that move between the store's event loops. A new store uses them all, and under a
//! light load gives one up every 0.3 s.

use std::time::Duration;

use futures::future::join_all;
use glockworks_disk::{DiskError, Key};
use glockworks_runtime::{now, sleep};

use crate::rig::{MIB, Relay, Rig, filled, run};

#[test]
fn a_move_loses_no_request_and_no_fence() {
    run(async {
        let mut rig = Rig::new(64 * MIB);
        let relay = Relay::to(&rig).await;
        let end = now() + Duration::from_secs(3);
        let nodes = (1..=12).map(async |key| {
            let disk = relay.client.open().await.unwrap();
            disk.register(Key(key)).await.unwrap();
            disk.write(key * MIB, filled(key as u8, 4096)).await.unwrap();
            for round in (0..=u8::MAX).cycle().take_while(|_| now() < end) {
                let offsets = || (1..4).map(|piece| key * MIB + piece * 32768);
                let writes = offsets().map(|at| disk.write_forced(at, filled(round, 20480)));
                assert!(join_all(writes).await.iter().all(Result::is_ok));
                for read in join_all(offsets().map(|at| disk.read(at, 20480))).await {
                    assert!(read == Ok(filled(round, 20480)));
                }
                sleep(Duration::from_millis(20)).await;
            }
            disk.flush().await.unwrap();
            disk
        });
        let nodes = join_all(nodes).await;
        assert_eq!(relay.connections_made(), 12, "a reconnection would hide a failed move");

        for (key, node) in (1..).zip(&nodes).skip(6) {
            nodes[0].preempt(Key(key)).await.unwrap();
            assert_eq!(node.write(0, filled(1, 512)).await, Err(DiskError::Fenced));
        }
        drop(nodes);
        rig.restart();
        let reader = rig.open().await;
        for key in 1..=12 {
            assert_eq!(reader.read(key * MIB, 4096).await, Ok(filled(key as u8, 4096)));
        }
    });
}
