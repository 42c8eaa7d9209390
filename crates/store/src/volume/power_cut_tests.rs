//! Random changes of every kind race each other, reads, checkpoints, growth, kills and a full host.
//! Then the power is cut at random moments of that past, recoveries included. No sector may look
//! rotten, and none may be older than its last change that was confirmed as durable. Nor may a read
//! miss a change that was confirmed before it began.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use futures::future::join_all;
use glockworks_runtime::block_on;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use super::rot_tests::make_first_version;
use super::tests::{MIB, read_all, run};
use super::{Buffer, Content, Lane, Route, Volume};
use crate::tape::Tape;

const SECTOR: usize = 512;
const FIRST_SIZE: usize = 6 * MIB;
const NEVER: u64 = u64::MAX;
const CUTS: usize = 25;

/// Each of its sectors is full of `stamp`. The rest are moments of the tape.
struct Change {
    sectors: Range<usize>,
    stamp: u64,
    began: u64,
    ended: u64,
    is_confirmed: bool,
    durable: u64,
}

/// What a read of the sectors from `first` on found, and when.
struct Reading {
    first: usize,
    stamps: Vec<u64>,
    moments: Range<u64>,
}

fn folder() -> TempDir {
    TempDir::new_in("/dev/shm").unwrap()
}

fn stamp_of(sector: &[u8]) -> u64 {
    assert!(sector[8..] == sector[..SECTOR - 8], "a sector is torn");
    u64::from_le_bytes(sector[..8].try_into().unwrap())
}

async fn client(
    volume: &Arc<Volume>,
    tape: &Tape,
    history: &RefCell<Vec<Change>>,
    seed: u64,
) -> Vec<Reading> {
    let (mut random, mut readings) = (StdRng::seed_from_u64(seed), Vec::new());
    for _ in 0..random.random_range(1..25) {
        let (unit, most) = [(SECTOR, 20), (SECTOR, 300), (64 << 10, 20), (256 << 10, 6)]
            [random.random_range(0..4)];
        let length = unit * random.random_range(1..most);
        // Short changes keep mostly to the start, or no long write would ever go past the log.
        let end = if unit == SECTOR && random.random_bool(0.9) {
            MIB
        } else {
            volume.size_bytes() as usize
        };
        let offset = unit * random.random_range(0..=(end - length) / unit);
        let (stamp, content) = match random.random_range(0..20) {
            0..5 => {
                let began = tape.tick();
                let read = volume.read(seed, offset as u64, length).await.unwrap();
                assert_eq!(read.rotten, [], "a read that raced changes gave a false alarm");
                let stamps = read.buffer.chunks(SECTOR).map(stamp_of).collect();
                readings.push(Reading {
                    first: offset / SECTOR,
                    stamps,
                    moments: began..tape.tick(),
                });
                continue;
            }
            5 if volume.size_bytes() < 2 * FIRST_SIZE as u64 => {
                volume.grow(volume.size_bytes() + (MIB + SECTOR) as u64).unwrap();
                continue;
            }
            6 => (0, Content::Zeros(length as u64)),
            kind => {
                let (stamp, mut data) =
                    (if kind == 7 { 0 } else { random.random::<u64>() }, Buffer::new(length));
                data.as_chunks_mut().0.fill(stamp.to_le_bytes());
                (stamp, Content::Data(data.freeze()))
            }
        };
        let sectors = offset / SECTOR..(offset + length) / SECTOR;
        let route = [Route::Direct, Route::ThroughCache][random.random_range(0..2)];
        let began = tape.tick();
        let outcome = volume.change(offset as u64, content, Lane::Bulk, route).await;
        let mut change = Change {
            sectors,
            stamp,
            began,
            ended: tape.tick(),
            is_confirmed: outcome.is_ok(),
            durable: NEVER,
        };
        if let Ok(position) = outcome
            && random.random_bool(0.6)
        {
            volume.commit(position).await;
            change.durable = tape.tick();
        }
        history.borrow_mut().push(change);
    }
    readings
}

/// One run of the store, which ends as a kill does.
fn live(directory: &TempDir, tape: &Tape, history: &RefCell<Vec<Change>>, seed: u64) {
    let (volume, is_over) =
        (Arc::new(Volume::open(directory.path()).unwrap()), AtomicBool::new(false));
    let now_and_then = |seed, act: &dyn Fn(&mut StdRng)| {
        let mut random = StdRng::seed_from_u64(seed);
        while !is_over.load(SeqCst) {
            thread::sleep(Duration::from_micros(random.random_range(0..4000)));
            act(&mut random);
        }
    };
    thread::scope(|scope| {
        scope.spawn(|| volume.run_log_writer());
        scope.spawn(|| now_and_then(seed, &|random| drop(volume.checkpoint(random.random()))));
        scope.spawn(|| {
            now_and_then(seed + 1, &|random| tape.is_full.store(random.random_bool(0.1), SeqCst));
            tape.is_full.store(false, SeqCst);
        });
        scope.spawn(|| {
            now_and_then(seed + 2, &|random| {
                if volume.is_converted.load(SeqCst) && random.random_bool(0.1) {
                    drop(volume.sum_for(Duration::ZERO));
                }
            });
        });
        let clients = || {
            block_on(join_all((0..5).map(|number| client(&volume, tape, history, seed ^ number))))
        };
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(clients));
        is_over.store(true, SeqCst);
        volume.stop();
        for reading in outcome.unwrap().iter().flatten() {
            let is_settled =
                |change: &Change| change.is_confirmed && change.ended < reading.moments.start;
            explain(reading, &history.borrow(), is_settled);
        }
        // The kill may lose the rest.
        history.borrow_mut().iter_mut().for_each(|it| it.is_confirmed = it.durable != NEVER);
    });
}

/// Each sector must be from a change that no settled one has come wholly after.
fn explain(reading: &Reading, history: &[Change], is_settled: impl Fn(&Change) -> bool) {
    let Reading { first, stamps, moments } = reading;
    let places = |change: &Change| {
        change.sectors.start.saturating_sub(*first)
            ..change.sectors.end.saturating_sub(*first).min(stamps.len())
    };
    let (mut floors, mut is_explained) = (vec![0; stamps.len()], vec![false; stamps.len()]);
    for change in history.iter().filter(|change| is_settled(change)) {
        places(change).for_each(|at| floors[at] = change.began.max(floors[at]));
    }
    for change in history.iter().filter(|change| change.began < moments.end) {
        for at in places(change) {
            is_explained[at] |= stamps[at] == change.stamp && change.ended >= floors[at];
        }
    }
    assert_eq!(is_explained.iter().position(|it| !it), None, "a sector has gone back in time");
}

/// Returns what the disk holds.
fn check(directory: &TempDir, history: &[Change], moment: u64) -> Vec<u8> {
    let (bytes, rotten) = run(directory, async |volume| {
        volume.convert().unwrap();
        volume.sum_for(Duration::MAX).unwrap();
        read_all(volume).await
    });
    assert_eq!(rotten, [], "a false alarm");
    let stamps = bytes.chunks(SECTOR).map(stamp_of).collect();
    explain(&Reading { first: 0, stamps, moments: moment..moment }, history, |it| {
        it.durable < moment
    });
    bytes
}

fn cut_power_at_random(seed: u64) {
    let (mut random, mut directory) = (StdRng::seed_from_u64(seed), folder());
    Volume::create(directory.path(), FIRST_SIZE as u64, || Ok(())).unwrap();
    let mut bytes = Vec::new();
    for round in 0..3 {
        if round == 2 {
            run(&directory, async |_| ());
            make_first_version(&directory);
        }
        bytes.resize(3 * FIRST_SIZE, 0);
        let found = bytes.chunks(SECTOR).map(stamp_of).enumerate();
        let found = found.map(|(at, stamp)| Change {
            sectors: at..at + 1,
            stamp,
            began: 0,
            ended: 0,
            is_confirmed: true,
            durable: 0,
        });
        let (history, tape) = (RefCell::new(found.collect()), Tape::start(directory.path()));
        (0..3).for_each(|_| live(&directory, &tape, &history, random.random::<u32>().into()));
        tape.stop();
        let (end, mut next) = (tape.tick(), None);
        for _ in 0..CUTS {
            let (moment, after) = (random.random_range(1..=end), folder());
            tape.cut_power(moment, &mut random, after.path());
            bytes = check(&after, &history.borrow(), moment);
            next = Some(after);
        }
        directory = next.unwrap();
    }
}

#[test]
fn no_power_cut_looks_like_rot_or_loses_what_was_durable() {
    let seeds = std::env::var("POWER_CUT_SEEDS").map_or(3, |count| count.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        cut_power_at_random(seed);
    }
}

#[test]
fn half_of_a_long_write_that_has_failed_does_not_look_like_rot_after_a_power_cut() {
    let (directory, mut random) = (folder(), StdRng::seed_from_u64(0));
    Volume::create(directory.path(), FIRST_SIZE as u64, || Ok(())).unwrap();
    let tape = Tape::start(directory.path());
    run(&directory, async |volume| {
        let mut data = Buffer::new(MIB);
        data.fill(1);
        tape.is_full.store(true, SeqCst);
        let write = volume.change(0, Content::Data(data.freeze()), Lane::Bulk, Route::ThroughCache);
        let make_room = async {
            // The write has then failed for good, and its sums are waiting for room.
            while !tape.has_tried_to_change("sums-000") {
                glockworks_runtime::sleep(Duration::from_millis(1)).await;
            }
            tape.is_full.store(false, SeqCst);
        };
        assert!(futures::join!(write, make_room).0.is_err());
        assert!(volume.checkpoint(false).unwrap());
    });
    tape.stop();
    for _ in 0..10 {
        let after = folder();
        tape.cut_power(tape.tick(), &mut random, after.path());
        assert_eq!(run(&after, read_all).1, []);
    }
}
