//! What every kind of disk promises, written once. Each kind supplies a [`Site`].

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use glockworks_disk::{Disk, DiskError, Key};
use glockworks_runtime::{block_on, random, timeout};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub const MIB: u64 = 1 << 20;

/// A disk of at least 64 MiB with no keys, which three machines share.
pub trait Site {
    async fn open(&self, machine: usize) -> Rc<dyn Disk>;

    async fn join(&self, machine: usize, key: u64) -> Rc<dyn Disk> {
        let disk = self.open(machine).await;
        disk.register(Key(key)).await.unwrap();
        disk
    }
}

pub fn run(test: impl Future<Output = ()>) {
    block_on(async { timeout(Duration::from_secs(300), test).await.expect("the test hung") });
}

pub fn filled(byte: u8, length: u64) -> Bytes {
    vec![byte; length as usize].into()
}

/// Makes a module of tests for one kind of disk: `transfers`, `fencing` or both. With `@` before one
/// of those, it only passes the names of its promises to another macro.
#[macro_export]
macro_rules! conformance {
    ($kind:ident, $site:expr, $($part:ident),+) => {
        mod $kind {
            use super::*;
            $($crate::conformance!(@$part $crate::conformance, @tests $site;);)+
        }
    };
    (@transfers $user:path $(, $($first:tt)+)?) => {
        $user!($($($first)+)?
            requests_in_flight_together_respect_earlier_writes
            a_completed_write_is_seen_on_another_machine
            only_whole_sectors_inside_the_disk_are_accepted
            a_dropped_request_still_takes_effect
            nothing_succeeds_after_leaving
        );
    };
    (@fencing $user:path $(, $($first:tt)+)?) => {
        $user!($($($first)+)?
            a_preempted_key_can_neither_write_nor_preempt
            a_preempted_key_cannot_read
            no_queued_write_lands_once_a_preempt_has_returned
            of_two_that_preempt_each_other_one_survives
            without_a_key_a_disk_in_use_is_read_only
            a_new_key_on_the_machine_does_not_revive_the_old_one
            a_fence_outlasts_the_member_that_made_it
            a_tool_without_a_key_can_fence_everybody
        );
    };
    (@tests $site:expr; $($promise:ident)+) => {
        $(#[test]
        fn $promise() {
            $crate::promises::run(async { $crate::promises::$promise(&$site).await });
        })+
    };
}

pub async fn requests_in_flight_together_respect_earlier_writes(site: &impl Site) {
    let disk = site.join(0, 1).await;
    let (sector, mut dice) = (disk.sector_bytes(), StdRng::seed_from_u64(1));
    let mut model = vec![0; 64 * sector];
    let mut changes = vec![disk.discard(0, model.len() as u64)];
    for _ in 0..20 {
        let mut place = || {
            let first = dice.random_range(0..64);
            first * sector..dice.random_range(first + 1..=64.min(first + 16)) * sector
        };
        for _ in 0..30 {
            let (range, choice) = (place(), place().start / sector);
            let (offset, length) = (range.start as u64, range.len() as u64);
            let byte = if choice % 4 == 0 { 0 } else { changes.len() as u8 + 1 };
            model[range].fill(byte);
            changes.push(match choice % 4 {
                0 => disk.discard(offset, length),
                1 => disk.write_forced(offset, filled(byte, length)),
                _ => disk.write(offset, filled(byte, length)),
            });
        }
        assert!(disk.read(0, model.len()).await.unwrap() == model);
        try_join_all(changes.drain(..)).await.unwrap();
    }
    disk.flush().await.unwrap();
    assert_eq!(disk.silent_for(), Duration::ZERO);
}

pub async fn a_completed_write_is_seen_on_another_machine(site: &impl Site) {
    let (writer, reader) = (site.join(0, 1).await, site.open(1).await);
    let sector = writer.sector_bytes() as u64;
    for length in [sector, 3 * sector, 5 * MIB + sector] {
        // So that a cache on the reader's machine would have something stale.
        reader.read(sector, length as usize).await.unwrap();
        let data: Bytes = (0..length / 8).flat_map(|_| random().to_le_bytes()).collect();
        writer.write(sector, data.clone()).await.unwrap();
        assert!(reader.read(sector, data.len()).await == Ok(data));
        writer.discard(sector, length).await.unwrap();
        assert!(reader.read(sector, length as usize).await == Ok(filled(0, length)));
    }
}

pub async fn only_whole_sectors_inside_the_disk_are_accepted(site: &impl Site) {
    let disk = site.join(0, 1).await;
    let (sector, size) = (disk.sector_bytes() as u64, disk.size_bytes());
    disk.write(size - sector, filled(7, sector)).await.unwrap();
    for (offset, length) in [(sector / 2, sector), (0, sector / 2), (size - sector, 2 * sector)] {
        let refusal = Some(DiskError::OutOfRange { offset, length });
        assert_eq!(disk.read(offset, length as usize).await.err(), refusal);
        assert_eq!(disk.write(offset, filled(1, length)).await.err(), refusal);
        assert_eq!(disk.discard(offset, length).await.err(), refusal);
    }
    assert_eq!(disk.read(size - sector, sector as usize).await, Ok(filled(7, sector)));
}

pub async fn a_dropped_request_still_takes_effect(site: &impl Site) {
    let disk = site.join(0, 1).await;
    disk.discard(0, 4096).await.unwrap();
    drop(disk.write(0, filled(9, 4096)));
    assert_eq!(disk.read(0, 4096).await, Ok(filled(9, 4096)));
}

pub async fn nothing_succeeds_after_leaving(site: &impl Site) {
    let disk = site.join(0, 1).await;
    disk.preempt(Key(1)).await.unwrap();
    assert_eq!(disk.write(0, filled(1, 4096)).await, Err(DiskError::Fenced));
    assert_eq!(disk.read(0, 4096).await, Err(DiskError::Fenced));
    assert_eq!(disk.flush().await, Err(DiskError::Fenced));
    let next = site.open(0).await;
    assert_eq!(next.keys().await, Ok(vec![]));
    next.write_forced(0, filled(2, 4096)).await.unwrap();
}

pub async fn a_preempted_key_can_neither_write_nor_preempt(site: &impl Site) {
    let (first, second) = (site.join(0, 1).await, site.join(1, 2).await);
    let survivor = site.join(2, 3).await;
    assert_eq!(survivor.keys().await, Ok(vec![Key(1), Key(2), Key(3)]));
    first.write(0, filled(1, 4096)).await.unwrap();
    // The second time, the key is already gone.
    for key in [1, 2, 1] {
        survivor.preempt(Key(key)).await.unwrap();
    }
    assert_eq!(first.write(0, filled(2, 4096)).await, Err(DiskError::Fenced));
    assert_eq!(first.register(Key(1)).await, Err(DiskError::Fenced));
    assert_eq!(second.preempt(Key(3)).await, Err(DiskError::Fenced));
    assert_eq!(survivor.keys().await, Ok(vec![Key(3)]));
    assert_eq!(survivor.read(0, 4096).await, Ok(filled(1, 4096)));
}

pub async fn a_preempted_key_cannot_read(site: &impl Site) {
    let (victim, survivor) = (site.join(0, 1).await, site.join(1, 2).await);
    victim.read(0, 4096).await.unwrap();
    survivor.preempt(Key(1)).await.unwrap();
    assert_eq!(victim.read(0, 4096).await, Err(DiskError::Fenced));
}

pub async fn no_queued_write_lands_once_a_preempt_has_returned(site: &impl Site) {
    let survivor = site.join(0, 1000).await;
    for round in 1..=4_u8 {
        let victim = site.join(1, round.into()).await;
        let length = if round % 2 == 0 { MIB } else { 4096 };
        let data = filled(round, length);
        let mut writes: Vec<_> = (0..48).map(|at| victim.write(at * MIB, data.clone())).collect();
        writes.remove(0).await.unwrap();
        survivor.preempt(Key(round.into())).await.unwrap();
        let sample = || join_all((0..48).map(|at| survivor.read(at * MIB + length - 4096, 4096)));
        let at_the_fence = sample().await;
        join_all(writes).await;
        assert_eq!(victim.write(0, data).await, Err(DiskError::Fenced));
        assert!(sample().await == at_the_fence);
    }
}

pub async fn of_two_that_preempt_each_other_one_survives(site: &impl Site) {
    let (one, two) = (site.join(0, 1).await, site.join(1, 2).await);
    let (first, second) = futures::join!(one.preempt(Key(2)), two.preempt(Key(1)));
    assert_ne!(first.is_ok(), second.is_ok());
    assert_eq!(one.write(0, filled(1, 4096)).await, first);
    assert_eq!(two.write(0, filled(2, 4096)).await, second);
}

pub async fn without_a_key_a_disk_in_use_is_read_only(site: &impl Site) {
    let tool = site.open(0).await;
    tool.write_forced(0, filled(1, 4096)).await.unwrap();
    let node = site.join(1, 1).await;
    assert_eq!(tool.write(0, filled(2, 4096)).await, Err(DiskError::Reserved));
    assert_eq!(site.open(1).await.discard(0, 4096).await, Err(DiskError::Reserved));
    assert_eq!(tool.read(0, 4096).await, Ok(filled(1, 4096)));
    node.preempt(Key(1)).await.unwrap();
    tool.write(0, filled(2, 4096)).await.unwrap();
}

pub async fn a_new_key_on_the_machine_does_not_revive_the_old_one(site: &impl Site) {
    let (old, survivor) = (site.join(0, 1).await, site.join(1, 2).await);
    old.write(0, filled(1, 4096)).await.unwrap();
    survivor.preempt(Key(1)).await.unwrap();
    let new = site.join(0, 3).await;
    assert_eq!(old.write(0, filled(2, 4096)).await, Err(DiskError::Fenced));
    assert_eq!(new.read(0, 4096).await, Ok(filled(1, 4096)));
    // A late preempt of the old key is no harm to the new one.
    survivor.preempt(Key(1)).await.unwrap();
    new.write(0, filled(3, 4096)).await.unwrap();
}

pub async fn a_fence_outlasts_the_member_that_made_it(site: &impl Site) {
    let (victim, survivor) = (site.join(0, 1).await, site.join(1, 2).await);
    victim.write(0, filled(1, 4096)).await.unwrap();
    survivor.preempt(Key(1)).await.unwrap();
    survivor.preempt(Key(2)).await.unwrap();
    assert_eq!(victim.write(0, filled(2, 4096)).await, Err(DiskError::Fenced));
    assert_eq!(site.open(2).await.read(0, 4096).await, Ok(filled(1, 4096)));
}

pub async fn a_tool_without_a_key_can_fence_everybody(site: &impl Site) {
    drop(site.join(0, 1).await);
    let paused = site.join(1, 2).await;
    paused.write(0, filled(1, 4096)).await.unwrap();
    let tool = site.open(0).await;
    for key in tool.keys().await.unwrap() {
        tool.preempt(key).await.unwrap();
    }
    tool.write(0, filled(2, 4096)).await.unwrap();
    assert_eq!(paused.write(0, filled(3, 4096)).await, Err(DiskError::Fenced));
}
