//! The disk in memory must be as unkind as a real one, or the tests built on it prove little.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::executor::block_on;
use glockworks_disk::{Disk, DiskError, Key, MemoryMedium};

fn sectors(bytes: &[u8]) -> Bytes {
    bytes.iter().flat_map(|byte| [*byte; 512]).collect()
}

/// All that the first two sectors can hold after a power cut.
fn outcomes(medium: &MemoryMedium) -> BTreeSet<[u8; 2]> {
    let outcome = |seed| {
        let copy = medium.fork();
        copy.power_cut(seed);
        let data = block_on(copy.open().read(0, 1024)).unwrap();
        assert_eq!(data, sectors(&[data[0], data[512]]), "a sector was torn");
        [data[0], data[512]]
    };
    (0..500).map(outcome).collect()
}

#[test]
fn a_power_cut_leaves_each_sector_with_any_value_since_its_last_flush() {
    let medium = MemoryMedium::new(1 << 20, 512);
    let (disk, other) = (medium.open(), medium.open());
    block_on(disk.write_forced(0, sectors(&[1, 1]))).unwrap();
    block_on(disk.write(0, sectors(&[2, 2]))).unwrap();
    block_on(disk.discard(512, 512)).unwrap();
    block_on(other.flush()).unwrap();
    assert_eq!(outcomes(&medium), [[1, 0], [1, 1], [1, 2], [2, 0], [2, 1], [2, 2]].into());
    block_on(disk.flush()).unwrap();
    assert_eq!(outcomes(&medium), [[2, 0]].into());
}

#[test]
fn a_preempt_is_final_and_settles_the_victims_writes() {
    let medium = MemoryMedium::new(1 << 20, 512);
    let (victim, tool) = (medium.open(), medium.open());
    block_on(victim.register(Key(1))).unwrap();
    block_on(victim.write(0, sectors(&[1, 1]))).unwrap();
    assert_eq!(block_on(tool.write(0, sectors(&[2]))), Err(DiskError::Reserved));
    block_on(tool.preempt(Key(1))).unwrap();
    assert_eq!(block_on(victim.read(0, 512)), Err(DiskError::Fenced));
    assert_eq!(block_on(medium.open().register(Key(1))), Err(DiskError::Fenced));
    assert_eq!(outcomes(&medium), [[1, 1]].into());
}
