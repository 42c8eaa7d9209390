//! Power cuts of the store's own host. Killing a process cannot show these, because the page cache
//! outlives it; so these tests run without checkpoints, and take back what no one had synced.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use glockworks_runtime::{block_on, timeout};
use rustix::fs::Advice;
use tempfile::TempDir;

use super::{Buffer, Content, LOG_FILE, Lane, Record, Route, StoreError, Volume, blocking};

pub(super) const MIB: usize = 1 << 20;
/// A disk this small has one file, with every byte at its own offset, and a log of 32 MiB.
pub(super) const SIZE: usize = 48 * MIB;

pub(super) fn new_disk() -> TempDir {
    let directory = TempDir::new().unwrap();
    Volume::create(directory.path(), SIZE as u64, || Ok(())).unwrap();
    directory
}

/// Recovers the disk, runs `script` on it, and crashes.
pub(super) fn run<T>(directory: &TempDir, script: impl AsyncFnOnce(&Arc<Volume>) -> T) -> T {
    with_volume(directory.path(), script)
}

pub(super) fn with_volume<T>(directory: &Path, script: impl AsyncFnOnce(&Arc<Volume>) -> T) -> T {
    let volume = Arc::new(Volume::open(directory).unwrap());
    let writer = Arc::clone(&volume);
    let writer = thread::spawn(move || writer.run_log_writer());
    let output = block_on(script(&volume));
    volume.stop();
    writer.join().unwrap();
    output
}

/// Returns the log position after the write.
pub(super) async fn write(
    volume: &Arc<Volume>,
    offset: usize,
    length: usize,
    byte: u8,
    lane: Lane,
) -> u64 {
    let mut data = Buffer::new(length);
    data.fill(byte);
    let position = volume
        .change(offset as u64, Content::Data(data.freeze()), lane, Route::Direct)
        .await
        .unwrap();
    volume.commit(position).await;
    position
}

pub(super) async fn write_long(
    volume: &Arc<Volume>,
    offset: usize,
    length: usize,
    byte: u8,
    route: Route,
) {
    let mut data = Buffer::new(length);
    data.fill(byte);
    let content = Content::Data(data.freeze());
    volume.commit(volume.change(offset as u64, content, Lane::Bulk, route).await.unwrap()).await;
}

fn cached_bytes(directory: &TempDir) -> usize {
    let mut fincore = Command::new("fincore");
    fincore.args(["--bytes", "--noheadings", "--output=RES"]);
    let output = fincore.arg(directory.path().join("stripes-000")).output().unwrap();
    String::from_utf8(output.stdout).unwrap().trim().parse().unwrap()
}

pub(super) fn overwrite(path: &Path, offset: usize, data: &[u8]) {
    OpenOptions::new().write(true).open(path).unwrap().write_all_at(data, offset as u64).unwrap();
}

const RECEIPT: usize = 32 * MIB + 4096;

/// Leaves the log as long as an earlier release made it.
pub(super) fn drop_receipt(directory: &TempDir) {
    let log = OpenOptions::new().write(true).open(directory.path().join(LOG_FILE)).unwrap();
    log.set_len(RECEIPT as u64).unwrap();
}

/// All of the disk, and the offsets of its rotten sectors.
pub(super) async fn read_all(volume: &Arc<Volume>) -> (Vec<u8>, Vec<u64>) {
    let (mut bytes, mut rotten) = (Vec::new(), Vec::new());
    for part in super::split(0..volume.size_bytes(), 4 << 20) {
        let read = volume.read(1, part.start, (part.end - part.start) as usize).await.unwrap();
        bytes.extend_from_slice(&read.buffer);
        rotten.extend(read.rotten);
    }
    (bytes, rotten)
}

fn recover(directory: &TempDir) -> Vec<u8> {
    assert_eq!(run(directory, read_all).1, []);
    fs::read(directory.path().join("stripes-000")).unwrap()
}

#[test]
fn a_run_of_short_writes_takes_the_hosts_space_about_once_for_each_stripe() {
    const PIECE: usize = 64 << 10;
    let directory = new_disk();
    run(&directory, async |volume| {
        let lacks_room =
            |at: usize| !volume.sectors.is_known_to_have_room(&(at as u64..(at + PIECE) as u64));
        let mut allocations = 0;
        for offset in (0..8 * MIB).step_by(PIECE) {
            allocations += usize::from(lacks_room(offset));
            write(volume, offset, PIECE, 1, Lane::Bulk).await;
            assert!(lacks_room((offset + PIECE) * 3 / 2), "too much was taken at {offset}");
        }
        assert!(allocations <= 16, "{allocations} for 128 writes");
        let sums = fs::metadata(directory.path().join("sums-000")).unwrap();
        assert!(sums.blocks() * 512 >= 8 * MIB as u64 / 128, "their checksums have no room");
    });
}

#[test]
fn a_stripe_that_is_filled_in_no_order_is_taken_whole_but_not_at_once() {
    const PIECE: usize = 64 << 10;
    let directory = new_disk();
    run(&directory, async |volume| {
        let lacks_room =
            |at: &usize| !volume.sectors.is_known_to_have_room(&(*at as u64..(at + PIECE) as u64));
        let mut lacking = Vec::new();
        for piece in [9, 2, 14, 6, 11] {
            write(volume, MIB + piece * PIECE, PIECE, 1, Lane::Bulk).await;
            lacking.push((0..3 * MIB).step_by(PIECE).filter(lacks_room).count());
        }
        assert_eq!(lacking, [47, 46, 45, 44, 32]);
    });
}

#[test]
fn the_log_restores_what_the_page_cache_lost_lap_after_lap() {
    const PIECE: usize = 200 << 10;
    let directory = new_disk();
    let mut model = vec![0; SIZE];
    for lap in 1..=5 {
        run(&directory, async |volume| {
            for offset in (512..20 * MIB).step_by(PIECE) {
                write(volume, offset, PIECE, lap + (offset / PIECE) as u8, Lane::Bulk).await;
                model[offset..][..PIECE].fill(lap + (offset / PIECE) as u8);
            }
            let discard = volume
                .change(3 << 20, Content::Zeros(1024), Lane::Bulk, Route::Direct)
                .await
                .unwrap();
            volume.commit(discard).await;
            model[3 << 20..][..1024].fill(0);
        });
        overwrite(&directory.path().join("stripes-000"), 512, &vec![0xee; 20 * MIB]);
        assert!(recover(&directory) == model, "lap {lap}");
    }
}

#[test]
fn replay_never_puts_an_older_change_over_a_long_write() {
    for route in [Route::Direct, Route::ThroughCache] {
        let directory = new_disk();
        run(&directory, async |volume| {
            write(volume, 4096, 512, 1, Lane::Bulk).await;
            volume.change(5 << 20, Content::Zeros(512), Lane::Bulk, route).await.unwrap();
            write_long(volume, 0, 8 * MIB, 2, route).await;
        });
        assert!(recover(&directory)[..8 * MIB].iter().all(|byte| *byte == 2));
    }
}

/// No replay can restore it, so it must be on the host's disk by the time that it is answered.
#[test]
fn a_long_write_through_the_cache_is_cached_and_clean_and_not_logged() {
    let directory = new_disk();
    run(&directory, async |volume| {
        let before = volume.witness().position;
        write_long(volume, 0, 4 * MIB, 1, Route::ThroughCache).await;
        assert!(volume.witness().position - before < 64 << 10);
        // Tests of the page cache mean nothing where the file lives in it.
        let file = fs::File::open(directory.path().join("stripes-000")).unwrap();
        if rustix::fs::fstatfs(&file).unwrap().f_type == libc::TMPFS_MAGIC {
            return;
        }
        assert_eq!(cached_bytes(&directory), 4 * MIB);
        // This drops only the pages that are clean.
        rustix::fs::fadvise(&file, 0, None, Advice::DontNeed).unwrap();
        assert_eq!(cached_bytes(&directory), 0);
    });
}

#[test]
fn a_long_write_is_not_logged_for_the_sake_of_its_neighbours() {
    const LONG: usize = MIB - 8192;
    for route in [Route::Direct, Route::ThroughCache] {
        let directory = new_disk();
        run(&directory, async |volume| {
            let before = write(volume, 0, 4096, 1, Lane::Bulk).await;
            let short = write(volume, MIB - 4096, 4096, 3, Lane::Bulk);
            futures::join!(short, write_long(volume, 4096, LONG, 2, route));
            assert!(volume.witness().position - before < 64 << 10);
        });
        let expected = [vec![1; 4096], vec![2; LONG], vec![3; 4096]].concat();
        assert!(recover(&directory)[..MIB] == expected);
    }
}

#[test]
fn neighbouring_long_writes_by_both_routes_leave_no_stale_page() {
    const PIECE: usize = 256 << 10;
    run(&new_disk(), async |volume| {
        for round in 0..20 {
            let writes = (0..16).map(|piece| {
                let route = [Route::Direct, Route::ThroughCache][(piece + round / 2 * round) % 2];
                write_long(volume, piece * PIECE, PIECE, round as u8, route)
            });
            join_all(writes).await;
            for offset in (0..16 * PIECE).step_by(PIECE / 2) {
                let data = volume.read(1, offset as u64, PIECE / 2).await.unwrap();
                assert!(data.buffer.iter().all(|byte| *byte == round as u8), "round {round}");
            }
        }
    });
}

/// Writes a batch in the log's second block. Its parity does not land, so the third stays as it was.
fn write_before_stale_record(directory: &TempDir) {
    let log = directory.path().join(LOG_FILE);
    let before = fs::read(&log).unwrap();
    let end = run(directory, async |volume| write(volume, 1024, 512, 4, Lane::Bulk).await);
    assert_eq!(end / 4096, 1);
    overwrite(&log, 2 * 4096, &before[2 * 4096..3 * 4096]);
}

#[test]
fn records_that_were_given_up_are_never_replayed_even_by_a_later_run() {
    let directory = new_disk();
    let torn = run(&directory, async |volume| {
        write(volume, 0, 512, 1, Lane::Bulk).await;
        let torn = write(volume, 512, 512, 2, Lane::Bulk).await;
        write(volume, 1024, 512, 3, Lane::Bulk).await;
        torn
    });
    overwrite(&directory.path().join(LOG_FILE), torn as usize - 552, &[0; 8]);
    fs::write(directory.path().join("skip-damaged-log"), "").unwrap();
    overwrite(&directory.path().join("stripes-000"), 0, &[0; 1536]);
    // The next run's batch ends exactly where the stale third record starts.
    write_before_stale_record(&directory);
    assert!(recover(&directory)[..1536] == [[1; 512], [0; 512], [4; 512]].concat());
}

#[test]
fn records_after_a_torn_one_are_never_replayed_even_by_a_later_run() {
    let directory = new_disk();
    let (torn, earlier_receipt) = run(&directory, async |volume| {
        write(volume, 0, 512, 1, Lane::Bulk).await;
        let receipt = fs::read(directory.path().join(LOG_FILE)).unwrap().split_off(RECEIPT);
        let change = async |offset, byte, length| {
            let content = Content::Data(vec![byte; length].into());
            volume.change(offset, content, Lane::Bulk, Route::Direct).await.unwrap()
        };
        // One batch, whose second record starts a block.
        let torn = change(512, 2, 512).await;
        let padding = Record::Padding { length: 4096 - 552 - 40 };
        volume.log.append(volume.log.reserve(Lane::Bulk, &padding).await, &padding);
        volume.commit(change(1024, 3, 512).await).await;
        (torn, receipt)
    });
    overwrite(&directory.path().join(LOG_FILE), torn as usize - 1, &[0]);
    // Its parity has not landed either, and so the receipt is still the earlier batch's.
    overwrite(&directory.path().join(LOG_FILE), RECEIPT, &earlier_receipt);
    overwrite(&directory.path().join(LOG_FILE), 3 * 4096, &[0; 4096]);
    // The next run's batch ends exactly where the stale record starts.
    write_before_stale_record(&directory);
    assert!(recover(&directory)[..1536] == [[1; 512], [0; 512], [4; 512]].concat());
}

#[test]
fn short_writes_pass_while_slow_reads_have_every_worker() {
    run(&new_disk(), async |volume| {
        let platter = Arc::new(tokio::sync::RwLock::new(()));
        let seek = platter.write().await;
        let read = |_| {
            let platter = Arc::clone(&platter);
            blocking(move || drop(platter.blocking_read()))
        };
        let reads = tokio::task::unconstrained(join_all((0..200).map(read)));
        let writes = async {
            let both = [Lane::Urgent, Lane::Bulk].map(|lane| write(volume, 0, 512, 1, lane));
            let outcome = timeout(Duration::from_secs(20), join_all(both)).await;
            drop(seek);
            outcome
        };
        assert!(futures::join!(reads, writes).1.is_ok(), "they waited for the reads");
    });
}

#[test]
fn leases_are_renewed_while_bulk_waits_for_a_checkpoint() {
    run(&new_disk(), async |volume| {
        let data = vec![1; 128 << 10];
        let has_room = || {
            let record = Record::Write { offset: 0, data: &data };
            let room = volume.log.reserve(Lane::Bulk, &record);
            tokio::task::unconstrained(room).now_or_never().is_some()
        };
        let mut accepted = 0;
        while has_room() {
            write(volume, 0, data.len(), 1, Lane::Bulk).await;
            accepted += data.len();
        }
        assert!(accepted > 16 << 20);
        let leases = async {
            for _ in 0..200 {
                write(volume, 8 * MIB, 512, 2, Lane::Urgent).await;
            }
        };
        tokio::select! {
            biased;
            _ = write(volume, 0, data.len(), 1, Lane::Bulk) => panic!("the bulk did not wait"),
            () = leases => {}
        }
    });
}

#[test]
fn only_a_creation_that_was_cut_short_is_made_again() {
    let directory = TempDir::new().unwrap();
    let (path, size) = (directory.path(), SIZE as u64);
    Volume::create(path, 4 * size, || Err(StoreError::BadSize(0))).unwrap_err();
    assert!(!Volume::exists(path));
    Volume::create(path, size, || Ok(())).unwrap();
    Volume::open(path).unwrap();

    fs::write(path.join("stripes-000"), "frame").unwrap();
    fs::remove_file(path.join("manifest")).unwrap();
    for _ in 0..2 {
        assert!(matches!(Volume::create(path, size, || Ok(())), Err(StoreError::NoManifest(_))));
    }
    assert_eq!(fs::read(path.join("stripes-000")).unwrap(), b"frame");
}
