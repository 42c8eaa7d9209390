//! Reservations, and connections that must be shut out.

use std::time::Duration;

use futures::future::join_all;
use glockworks_disk::{DiskError, Key, StoreClient};
use glockworks_net::Transport;
use glockworks_runtime::{sleep, timeout};
use glockworks_store::{Store, StoreError};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::rig::{MIB, Relay, Rig, filled, run};

#[test]
fn reservations_survive_a_restart() {
    run(async {
        let mut rig = Rig::new(64 * MIB);
        let (victim, survivor) = (rig.join(1).await, rig.join(2).await);
        survivor.preempt(Key(1)).await.unwrap();
        survivor.preempt(Key(3)).await.unwrap();
        rig.restart();
        assert_eq!(survivor.keys().await, Ok(vec![Key(2)]));
        assert_eq!(victim.write(0, filled(1, 512)).await, Err(DiskError::Fenced));
        assert_eq!(victim.read(0, 512).await, Err(DiskError::Fenced));
        assert_eq!(rig.open().await.register(Key(3)).await, Err(DiskError::Fenced));
        assert_eq!(rig.open().await.write(0, filled(1, 512)).await, Err(DiskError::Reserved));
    });
}

#[test]
fn without_a_key_a_reserved_disk_is_read_only() {
    run(async {
        let rig = Rig::new(64 * MIB);
        let tool = rig.open().await;
        tool.write_forced(0, filled(1, 512)).await.unwrap();
        let node = rig.join(1).await;
        assert_eq!(tool.write(0, filled(2, 512)).await, Err(DiskError::Reserved));
        assert_eq!(tool.discard(0, 512).await, Err(DiskError::Reserved));
        assert_eq!(tool.read(0, 512).await, Ok(filled(1, 512)));
        node.preempt(Key(1)).await.unwrap();
        tool.write(0, filled(2, 512)).await.unwrap();
    });
}

#[test]
fn no_queued_write_lands_once_a_preempt_has_returned() {
    run(async {
        let rig = Rig::with(64 * MIB, |settings| settings.lose_unflushed_writes = false);
        let survivor = rig.join(1000).await;
        for round in 1..=20_u8 {
            let victim = rig.join(round.into()).await;
            let length = if round % 2 == 0 { MIB } else { 4096 };
            let data = filled(round, length);
            let mut writes: Vec<_> =
                (0..48).map(|at| victim.write(at * MIB, data.clone())).collect();
            writes.remove(0).await.unwrap();
            survivor.preempt(Key(round.into())).await.unwrap();
            let sample = || join_all((0..48).map(|at| survivor.read(at * MIB + length - 512, 512)));
            let at_the_fence = sample().await;
            join_all(writes).await;
            assert_eq!(victim.flush().await, Err(DiskError::Fenced));
            assert!(sample().await == at_the_fence);
        }
    });
}

#[test]
fn of_two_that_preempt_each_other_one_survives() {
    run(async {
        let rig = Rig::new(64 * MIB);
        let (one, two) = (rig.join(1).await, rig.join(2).await);
        let (first, second) = futures::join!(one.preempt(Key(2)), two.preempt(Key(1)));
        assert_ne!(first.is_ok(), second.is_ok());
    });
}

#[test]
fn what_a_fenced_node_wrote_cannot_be_taken_back() {
    run(async {
        let mut rig = Rig::new(64 * MIB);
        let (victim, survivor) = (rig.join(1).await, rig.join(2).await);
        victim.write(0, filled(1, MIB)).await.unwrap();
        survivor.preempt(Key(1)).await.unwrap();
        rig.restart();
        assert!(survivor.read(0, MIB as usize).await == Ok(filled(1, MIB)));
    });
}

#[test]
fn a_silent_connection_is_replaced_and_its_late_write_never_lands() {
    run(async {
        let rig = Rig::new(64 * MIB);
        let relay = Relay::to(&rig).await;
        let disk = relay.client.open().await.unwrap();
        relay.hold();
        let delayed = disk.write_forced(0, filled(1, 512));
        sleep(Duration::from_millis(500)).await;
        assert!(disk.silent_for() >= Duration::from_millis(500));
        delayed.await.unwrap();
        assert_eq!(disk.silent_for(), Duration::ZERO);
        disk.write_forced(0, filled(2, 512)).await.unwrap();
        relay.release().await;
        assert_eq!(disk.read(0, 512).await, Ok(filled(2, 512)));
    });
}

#[test]
fn strangers_are_refused_and_harm_nothing() {
    run(async {
        let rig = Rig::new(64 * MIB);
        let (ours, address) = (rig.settings.transport.clone(), rig.settings.address);
        let other_authority = Rig::new(MIB).settings.transport.clone();
        let plain = Transport { tls: None, ..ours.clone() };
        for stranger in [other_authority, plain, Transport { cluster_id: 2, ..ours }] {
            let refusal = StoreClient::new(stranger, address).open().await.err();
            assert!(matches!(refusal, Some(DiskError::Unreachable(_))), "{refusal:?}");
        }
        let oversized = [&[0, 0, 0, 1][..], b"IHAVEOPT", &[0, 0, 0, 7], &[0xff; 4]].concat();
        for junk in [&b"GET / HTTP/1.1\r\n\r\n"[..], &oversized] {
            let mut socket = TcpStream::connect(address).await.unwrap();
            socket.write_all(junk).await.unwrap();
            let closed = timeout(Duration::from_secs(5), socket.read_to_end(&mut Vec::new())).await;
            assert!(closed.is_ok());
        }
        rig.open().await.write_forced(0, filled(1, 512)).await.unwrap();
    });
}

#[test]
fn two_stores_cannot_share_a_directory() {
    let rig = Rig::new(MIB);
    assert!(matches!(Store::start(rig.settings.clone()), Err(StoreError::InUse(_))));
}
