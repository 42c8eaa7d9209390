//! Somebody else answers on the store's port while the store is away.

use std::time::Duration;

use glockworks_disk::DiskError;
use glockworks_runtime::{now, timeout};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

use crate::rig::{MIB, Rig, filled, run};

const ANSWERS: [&[u8]; 3] = [
    b"SSH-2.0-stranger, at some length\r\n",
    b"NBDMAGICIHAVEOPT\0\0",
    b"NBDMAGICIHAVEOPT\0\x03and then nonsense, at some length",
];

#[test]
fn a_handle_outlasts_a_stranger_but_a_new_one_is_told_of_it() {
    run(async {
        let mut rig = Rig::new(8 * MIB);
        let disk = rig.join(1).await;
        disk.write(0, filled(7, 4096)).await.unwrap();
        rig.crash();

        let listener = TcpListener::bind(rig.settings.address).await.unwrap();
        let mut callers = Vec::new();
        let mut squat = async || {
            for answer in ANSWERS.iter().cycle() {
                let (mut caller, _) = listener.accept().await.unwrap();
                let _hung_up = caller.write_all(answer).await;
                callers.push(caller);
            }
        };
        let read = disk.read(0, 4096);
        timeout(Duration::from_millis(700), squat()).await.unwrap_err();
        tokio::select! {
            opened = rig.client().open() => assert!(matches!(opened, Err(DiskError::Unreachable(_)))),
            () = squat() => {}
        }
        drop((listener, callers));

        rig.start().unwrap();
        let back_at = now();
        assert_eq!(read.await, Ok(filled(7, 4096)));
        assert!(back_at.elapsed() < Duration::from_secs(5));
    });
}
