//! The host's disk changes the store's files, and says nothing.

use std::fs::{self, File};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tempfile::TempDir;

use super::tests::{
    MIB, SIZE, drop_receipt, new_disk, overwrite, read_all, run, write, write_long,
};
use super::{Content, LOG_FILE, Lane, Route, Volume};
use crate::tape::Tape;
use crate::{StoreError, host};

fn file(directory: &TempDir, name: &str) -> PathBuf {
    directory.path().join(name)
}

fn sectors(range: Range<usize>) -> Vec<u64> {
    (range.start as u64..range.end as u64).step_by(512).collect()
}

fn rotten(directory: &TempDir) -> Vec<u64> {
    run(directory, read_all).1
}

/// Its first mebibyte went through the log, and the third past it. The log is empty.
fn used_disk() -> TempDir {
    let directory = new_disk();
    run(&directory, async |volume| {
        write_long(volume, 2 * MIB, MIB, 2, Route::Direct).await;
        for offset in (0..MIB).step_by(128 << 10) {
            write(volume, offset, 128 << 10, 1, Lane::Bulk).await;
        }
    });
    assert_eq!(rotten(&directory), []);
    directory
}

/// The first field of a manifest is its version, and version 1 has nothing after its runs.
pub(super) fn make_first_version(directory: &TempDir) {
    let manifest = super::Manifest::load(directory.path()).unwrap();
    let mut bytes = postcard::to_stdvec(&manifest).unwrap();
    bytes[0] = 1;
    bytes.extend(host::checksum(&bytes).to_le_bytes());
    fs::write(file(directory, "manifest"), bytes).unwrap();
    fs::remove_file(file(directory, "sums-000")).unwrap();
}

#[test]
fn only_the_sectors_that_have_changed_are_rotten_and_a_write_or_a_discard_mends_each() {
    let directory = used_disk();
    let places = [512, 2 * MIB + 4096, 9 * MIB];
    for place in places {
        overwrite(&file(&directory, "stripes-000"), place + 100, &[7]);
    }
    run(&directory, async |volume| {
        assert_eq!(read_all(volume).await.1, places.map(|place| place as u64));
        assert_eq!(volume.rotten_sectors(), 3);
        // Its neighbour's write does not make a rotten sector good.
        write(volume, 0, 512, 3, Lane::Bulk).await;
        write(volume, places[1], 512, 3, Lane::Bulk).await;
        let hole = volume.change(places[2] as u64, Content::Zeros(512), Lane::Bulk, Route::Direct);
        volume.commit(hole.await.unwrap()).await;
        assert_eq!(read_all(volume).await.1, [512]);
    });
    assert_eq!(rotten(&directory), [512]);
}

#[test]
fn a_sector_that_is_misplaced_with_its_sum_is_rotten() {
    let directory = used_disk();
    overwrite(&file(&directory, "stripes-000"), 0, &[2; 512]);
    let sums = fs::read(file(&directory, "sums-000")).unwrap();
    overwrite(&file(&directory, "sums-000"), 0, &sums[2 * MIB / 128..][..4]);
    assert_eq!(rotten(&directory), [0]);
}

#[test]
fn another_stores_files_are_rotten() {
    let (directory, other) = (used_disk(), used_disk());
    for name in ["stripes-000", "sums-000"] {
        fs::copy(file(&other, name), file(&directory, name)).unwrap();
    }
    assert_eq!(rotten(&directory), [sectors(0..MIB), sectors(2 * MIB..3 * MIB)].concat());
}

#[test]
fn a_write_that_the_host_has_lost_is_rotten() {
    for length in [4096, MIB] {
        let directory = used_disk();
        run(&directory, async |volume| write_long(volume, 2 * MIB, length, 5, Route::Direct).await);
        if length < MIB {
            assert_eq!(rotten(&directory), []);
        }
        overwrite(&file(&directory, "stripes-000"), 2 * MIB, &[2; 1024]);
        assert_eq!(rotten(&directory), sectors(2 * MIB..2 * MIB + 1024));
    }
}

#[test]
fn rot_in_a_sum_costs_its_own_sector() {
    let directory = used_disk();
    overwrite(&file(&directory, "sums-000"), 4, &[0; 4]);
    overwrite(&file(&directory, "sums-000"), 9 * MIB / 128, &[1]);
    assert_eq!(rotten(&directory), [512, 9 * MIB as u64]);
}

#[test]
fn a_file_that_was_cut_short_is_refused_and_is_rotten_if_it_is_made_long_again() {
    for (name, scale) in [("stripes-000", 1), ("sums-000", 128)] {
        let directory = used_disk();
        let cut = File::options().write(true).open(file(&directory, name)).unwrap();
        run(&directory, async |volume| {
            cut.set_len((MIB / scale) as u64).unwrap();
            assert!(volume.read(1, 2 * MIB as u64, 512).await.is_err());
        });
        assert!(matches!(Volume::open(directory.path()), Err(StoreError::Damaged(_))));
        cut.set_len((SIZE / scale) as u64).unwrap();
        assert_eq!(rotten(&directory), sectors(2 * MIB..3 * MIB));
    }
}

#[test]
fn a_block_that_the_host_cannot_read_holds_writes_up_only_for_a_while_and_costs_none_of_them() {
    for (name, lost_bytes) in [("stripes-000", 4096), ("sums-000", 512 << 10)] {
        for is_restarted in [false, true] {
            let directory = used_disk();
            let tape = Tape::start(directory.path());
            run(&directory, async |volume| {
                *tape.unreadable.lock() = Some(name);
                write(volume, 0, 512, 7, Lane::Bulk).await;
                assert!(volume.checkpoint(false).is_err(), "an outage cost the neighbours");
                while !is_restarted && volume.checkpoint(false).is_err() {
                    std::thread::sleep(Duration::from_millis(100));
                }
            });
            let (bytes, rotten) = run(&directory, read_all);
            assert_eq!((bytes[0], rotten), (7, sectors(512..lost_bytes)));
            tape.stop();
        }
    }
}

/// Returns where in the log the first of three confirmed writes ends.
async fn three_writes(volume: &Arc<Volume>) -> usize {
    let first = write(volume, 0, 1024, 7, Lane::Bulk).await;
    write(volume, 4096, 512, 8, Lane::Bulk).await;
    write(volume, 8192, 512, 9, Lane::Bulk).await;
    first as usize
}

#[test]
fn rot_in_the_data_of_a_record_costs_that_write_alone() {
    let directory = used_disk();
    let end = run(&directory, three_writes);
    overwrite(&file(&directory, LOG_FILE), end - 1, &[0]);
    let (bytes, rotten) = run(&directory, read_all);
    assert_eq!((rotten, bytes[4096], bytes[8192]), (vec![0, 512], 8, 9));
}

#[test]
fn rot_in_the_header_of_a_record_stops_the_store_until_the_loss_is_accepted() {
    let directory = used_disk();
    let end = run(&directory, three_writes);
    overwrite(&file(&directory, LOG_FILE), end - 1024 - 40, &[0; 4096]);
    for _ in 0..2 {
        assert!(matches!(Volume::open(directory.path()), Err(StoreError::DamagedLog { .. })));
    }
    fs::write(file(&directory, "skip-damaged-log"), "").unwrap();
    let (bytes, rotten) = run(&directory, read_all);
    assert_eq!((rotten, bytes[0], bytes[8192]), (vec![], 1, 1));
    assert!(!file(&directory, "skip-damaged-log").exists());
}

/// Confirms a write in a batch of three blocks, and has the host spoil `damage` of those and their
/// parity while the store is down. Returns whether the write is read back, and the rotten sectors.
fn after_rot_in_the_last_batch(damage: Range<usize>) -> (bool, Vec<u64>) {
    let directory = used_disk();
    let start = run(&directory, async |volume| {
        write(volume, 64 << 10, 512, 6, Lane::Bulk).await;
        let start = volume.witness().position as usize;
        write(volume, 0, 9216, 7, Lane::Bulk).await;
        start
    });
    overwrite(&file(&directory, LOG_FILE), start + damage.start, &vec![0xa5; damage.len()]);
    let (bytes, rotten) = run(&directory, read_all);
    (bytes[..9216] == [7; 9216], rotten)
}

#[test]
fn rot_in_any_one_block_of_the_last_batch_loses_nothing() {
    let blocks = (0..4).map(|block| block * 4096..(block + 1) * 4096);
    for damage in blocks.chain([0..8, 5000..5001, 9000..9001, 12280..12288]) {
        assert_eq!(after_rot_in_the_last_batch(damage.clone()), (true, vec![]), "{damage:?}");
    }
}

#[test]
fn rot_in_two_blocks_of_the_last_batch_is_noticed() {
    let (is_kept, rotten) = after_rot_in_the_last_batch(4000..4200);
    assert!(is_kept || !rotten.is_empty(), "a confirmed write has gone, and nothing says so");
}

#[test]
fn a_last_batch_that_has_gone_without_a_trace_stops_the_store() {
    let directory = used_disk();
    let start = run(&directory, async |volume| {
        let start = volume.witness().position as usize;
        write(volume, 0, 512, 7, Lane::Bulk).await;
        start
    });
    overwrite(&file(&directory, LOG_FILE), start, &[0; 2 * 4096]);
    assert!(matches!(Volume::open(directory.path()), Err(StoreError::DamagedLog { .. })));
}

#[test]
fn a_log_from_before_receipts_is_replayed() {
    let directory = used_disk();
    run(&directory, async |volume| write(volume, 0, 512, 7, Lane::Bulk).await);
    drop_receipt(&directory);
    let (bytes, rotten) = run(&directory, read_all);
    assert_eq!((bytes[0], rotten), (7, vec![]));
}

#[test]
fn a_folder_without_sums_opens_whole_and_gets_them_a_row_at_a_time_once_it_is_changed() {
    let directory = used_disk();
    let before = run(&directory, read_all).0;
    make_first_version(&directory);
    let version = || fs::read(file(&directory, "manifest")).unwrap()[0];
    assert!(run(&directory, read_all) == (before.clone(), vec![]));
    assert_eq!(version(), 1);

    run(&directory, async |volume| write(volume, 0, 512, 1, Lane::Bulk).await);
    assert_eq!(version(), 2);
    let mut starts = 0;
    while !run(&directory, async |volume| volume.sum_for(Duration::ZERO).unwrap()) {
        assert!(run(&directory, read_all) == (before.clone(), vec![]));
        starts += 1;
    }
    assert!((2..5).contains(&starts), "holes are passed over, but it took {starts} starts");
    overwrite(&file(&directory, "stripes-000"), 2 * MIB, &[0]);
    assert_eq!(rotten(&directory), [2 * MIB as u64]);
}

#[test]
fn reads_that_fail_while_an_old_folder_gets_its_sums_spoil_nothing_unless_they_go_on_failing() {
    for is_lasting in [false, true] {
        let directory = used_disk();
        make_first_version(&directory);
        let stripes = file(&directory, "stripes-000");
        let bytes = fs::read(&stripes).unwrap();
        run(&directory, async |volume| {
            volume.convert().unwrap();
            // Nothing past the first block can be read.
            File::options().write(true).open(&stripes).unwrap().set_len(4096).unwrap();
            while volume.sum_for(Duration::ZERO).is_err() && is_lasting {
                std::thread::sleep(Duration::from_millis(100));
            }
            overwrite(&stripes, 0, &bytes);
            assert!(volume.sum_for(Duration::MAX).unwrap());
        });
        let lost = if is_lasting { sectors(4096..MIB) } else { vec![] };
        assert!(rotten(&directory) == lost, "lasting: {is_lasting}");
    }
}

#[test]
fn a_later_releases_folder_is_refused_as_such() {
    let directory = new_disk();
    host::save(&file(&directory, "manifest"), &3_u32).unwrap();
    assert!(matches!(Volume::open(directory.path()), Err(StoreError::TooNew(_))));
}
