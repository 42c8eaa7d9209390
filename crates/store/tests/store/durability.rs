//! What survives when the store crashes, loses power, or comes back as something else.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use glockworks_disk::DiskError;
use glockworks_runtime::{sleep, timeout};
use glockworks_store::StoreError;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::rig::{MIB, Rig, copy_directory, filled, run};

#[test]
fn the_test_mode_loses_what_was_not_flushed_and_nothing_else() {
    run(async {
        let mut rig = Rig::new(64 * MIB);
        let (careful, careless) = (rig.join(1).await, rig.join(2).await);
        try_join_all((0..256).map(|at| careless.write(at * 4096, filled(1, 4096)))).await.unwrap();
        careless.write_forced(MIB, filled(2, 4096)).await.unwrap();
        careful.write(2 * MIB, filled(3, MIB)).await.unwrap();
        careful.flush().await.unwrap();
        drop((careful, careless));
        rig.restart();
        let disk = rig.open().await;
        let unflushed = disk.read(0, MIB as usize).await.unwrap();
        assert!(unflushed.contains(&0) && unflushed.contains(&1));
        assert!(disk.read(MIB, 4096).await == Ok(filled(2, 4096)));
        assert!(disk.read(2 * MIB, MIB as usize).await == Ok(filled(3, MIB)));
    });
}

#[test]
fn a_kept_write_is_not_resent_over_the_next_holders_data() {
    run(async {
        let mut rig = Rig::new(64 * MIB);
        let (first, next) = (rig.join(1).await, rig.join(2).await);
        first.write(0, filled(1, 1536)).await.unwrap();
        first.write_forced(512, filled(2, 512)).await.unwrap();
        next.write_forced(512, filled(3, 512)).await.unwrap();
        rig.restart();
        assert!(first.read(0, 1536).await.unwrap() == [[1; 512], [3; 512], [1; 512]].concat());
    });
}

/// Overlapping requests of every kind and size, many in flight, with the store crashing among them.
#[test]
fn crashes_are_invisible_to_a_client_that_survives() {
    const SIZE: usize = 12 << 20;
    for (seed, lose_unflushed_writes) in [(1, true), (2, false)] {
        run(async {
            let mut rig = Rig::with(256 * MIB, |settings| {
                settings.lose_unflushed_writes = lose_unflushed_writes;
            });
            let mut random = StdRng::seed_from_u64(seed);
            let (disk, mut model) = (rig.join(1).await, vec![0_u8; SIZE]);
            for round in 0..120 {
                let mut requests = Vec::new();
                for _ in 0..random.random_range(1..20) {
                    let (unit, most) =
                        [(512, 16), (512, 300), (4096, 600)][random.random_range(0..3)];
                    let length = unit * random.random_range(1..most);
                    let start = unit * random.random_range(0..(SIZE - length) / unit);
                    let (offset, target) = (start as u64, &mut model[start..start + length]);
                    let kind = random.random_range(0..10);
                    if kind == 0 {
                        requests.push(disk.flush());
                    } else if kind == 1 {
                        target.fill(0);
                        requests.push(disk.discard(offset, length as u64));
                    } else {
                        target.chunks_mut(512).for_each(|sector| sector.fill(random.random()));
                        let data = Bytes::copy_from_slice(target);
                        requests.push(match kind {
                            2..5 => disk.write_forced(offset, data),
                            _ => disk.write(offset, data),
                        });
                    }
                }
                if round % 6 == 0 {
                    sleep(Duration::from_millis(random.random_range(0..4))).await;
                    rig.restart();
                }
                try_join_all(requests).await.unwrap();
                if round % 3 == 0 {
                    assert!(disk.read(0, SIZE).await.unwrap() == model, "round {round}");
                }
            }
            disk.flush().await.unwrap();
            drop(disk);
            rig.restart();
            assert!(rig.open().await.read(0, SIZE).await.unwrap() == model);
        });
    }
}

#[test]
fn an_old_copy_is_refused_even_after_newcomers_have_written_to_it() {
    run(async {
        let mut rig = Rig::new(64 * MIB);
        let client = rig.client();
        let survivor = client.open().await.unwrap();
        survivor.write_forced(0, filled(1, 512)).await.unwrap();
        copy_directory(&rig.settings.directory, &rig.path("copy"));
        survivor.write_forced(0, filled(2, 512)).await.unwrap();

        let address = rig.settings.address;
        rig.crash();
        rig.settings.directory = rig.path("copy");
        rig.settings.address.set_port(0);
        rig.start().unwrap();
        rig.open().await.write_forced(MIB, filled(3, 100 << 10)).await.unwrap();
        rig.settings.address = address;
        rig.restart();

        assert!(matches!(survivor.read(0, 512).await, Err(DiskError::Replaced(_))));
        assert!(matches!(client.open().await, Err(DiskError::Replaced(_))));
        assert!(matches!(rig.client().open().await, Err(DiskError::Replaced(_))));
        rig.crash();
        assert!(matches!(rig.start(), Err(StoreError::OldCopy(_))));
    });
}

#[test]
fn a_client_that_has_only_read_an_old_copy_cannot_condemn_the_right_disk() {
    run(async {
        let mut rig = Rig::new(64 * MIB);
        let right = rig.settings.directory.clone();
        copy_directory(&right, &rig.path("copy"));
        rig.open().await.write_forced(0, filled(1, 512)).await.unwrap();

        rig.settings.directory = rig.path("copy");
        rig.restart();
        let reader = rig.client().open().await.unwrap();
        rig.settings.directory = right;
        rig.restart();

        assert!(matches!(reader.read(0, 512).await, Err(DiskError::Replaced(_))));
        rig.restart();
        assert_eq!(rig.open().await.read(0, 512).await.unwrap(), filled(1, 512));
    });
}

#[test]
fn an_empty_store_is_refused() {
    run(async {
        let mut rig = Rig::new(64 * MIB);
        let client = rig.client();
        let survivor = client.open().await.unwrap();
        rig.crash();
        fs::remove_dir_all(&rig.settings.directory).unwrap();
        let size = rig.settings.create_bytes.take();
        assert!(matches!(rig.start(), Err(StoreError::NoDisk(_))));
        rig.settings.create_bytes = size;
        rig.start().unwrap();
        assert!(matches!(survivor.read(0, 512).await, Err(DiskError::Replaced(_))));
        assert!(matches!(client.open().await, Err(DiskError::Replaced(_))));
    });
}

#[test]
fn a_store_that_has_lost_a_file_does_not_start() {
    let mut rig = Rig::new(128 * MIB);
    rig.crash();
    for name in ["stripes-001", "sums-000", "log", "reservations", "manifest"] {
        let path = rig.settings.directory.join(name);
        fs::rename(&path, rig.path("aside")).unwrap();
        assert!(rig.start().is_err(), "started without {name}");
        fs::rename(rig.path("aside"), &path).unwrap();
    }
    rig.start().unwrap();
}

#[test]
fn a_petabyte_is_sparse_and_discards_give_space_back() {
    const PETABYTE: u64 = 1 << 50;
    run(async {
        let rig = Rig::with(PETABYTE, |settings| settings.lose_unflushed_writes = false);
        let data_bytes = || {
            let files = fs::read_dir(&rig.settings.directory).unwrap().map(Result::unwrap);
            let stripes =
                files.filter(|file| file.file_name() != "log" && file.file_name() != "reserve");
            stripes.map(|file| file.metadata().unwrap().blocks() * 512).sum::<u64>()
        };
        let disk = rig.open().await;
        let tail = PETABYTE - 8 * MIB;
        disk.write_forced(tail, filled(1, 8 * MIB)).await.unwrap();
        assert!(disk.read(tail, 8 << 20).await == Ok(filled(1, 8 * MIB)));
        assert!((8 * MIB..10 * MIB).contains(&data_bytes()));
        disk.discard(PETABYTE - (5 << 30), 5 << 30).await.unwrap();
        assert!(disk.read(tail, 8 << 20).await == Ok(filled(0, 8 * MIB)));
        // The second checkpoint from now takes in a change that nobody flushes.
        let freed = async {
            while data_bytes() >= 2 * MIB {
                sleep(Duration::from_millis(50)).await;
            }
        };
        timeout(Duration::from_secs(10), freed).await.expect("the space did not come back");
        assert!(matches!(disk.read(PETABYTE, 512).await, Err(DiskError::OutOfRange { .. })));
    });
}
