//! A writer that keeps the journal's rules, crashes, and replay.

use std::collections::BTreeMap;
use std::rc::Rc;

use futures::executor::block_on;
use glockworks_disk::{Disk, MemoryDisk};
use glockworks_format::journal::{RecordBuilder, Ring, Write, journals_in_use};
use glockworks_format::*;
use proptest::prelude::*;
use rand::prelude::{IteratorRandom, Rng, SeedableRng, StdRng};

use crate::interrupted::Rationed;
use crate::volume::small_disk;

pub fn open_ring(disk: &dyn Disk, geometry: &Geometry, slot: u32) -> Ring {
    let header = disk.read(geometry.journal_place(slot).address, geometry.sector_bytes());
    Ring::open(geometry, slot, &block_on(header).unwrap()).unwrap()
}

pub fn force(disk: &dyn Disk, writes: impl IntoIterator<Item = Write>) {
    for Write { address, bytes } in writes {
        block_on(disk.write_forced(address, bytes)).unwrap();
    }
}

type Contents = BTreeMap<u64, Vec<u8>>;

struct Writer {
    disk: Rc<MemoryDisk>,
    ring: Ring,
    random: StdRng,
    /// What each block must hold after a crash.
    committed: Contents,
}

impl Writer {
    fn any_block(&mut self) -> u64 {
        *self.committed.keys().choose(&mut self.random).unwrap()
    }

    fn write_in_place(&self, address: u64) {
        block_on(self.disk.write(address, self.committed[&address].clone().into())).unwrap();
    }

    fn checkpoint(&mut self) {
        self.committed.keys().for_each(|&address| self.write_in_place(address));
        block_on(self.disk.flush()).unwrap();
        force(&*self.disk, self.ring.header(self.ring.head()));
        self.ring.move_tail(self.ring.head());
    }

    fn place(&mut self, record: &RecordBuilder) -> [Write; 2] {
        let fits = record.len() as u64 <= self.ring.free_bytes();
        let write = self.ring.place(record);
        assert_eq!(write.is_some(), fits);
        write.unwrap_or_else(|| {
            self.checkpoint();
            self.ring.place(record).unwrap()
        })
    }

    /// A record to write, and what the blocks hold once it counts.
    fn transaction(&mut self) -> ([Write; 2], Contents) {
        let (mut record, mut contents) = (RecordBuilder::new(), self.committed.clone());
        for _ in 0..self.random.random_range(1..6) {
            let address = self.any_block();
            let block = contents.get_mut(&address).unwrap();
            let before = self.random.random_bool(0.8).then(|| block.clone());
            if before.is_none() {
                block.fill(0);
            }
            for _ in 0..self.random.random_range(0..6) {
                let start = self.random.random_range(0..block.len());
                let end = block.len().min(start + self.random.random_range(1..700));
                self.random.fill(&mut block[start..end]);
            }
            record.change(address, before.as_deref(), block);
        }
        (self.place(&record), contents)
    }

    /// Gives a block up, to someone who overwrites it without this journal's knowing.
    fn hand_on(&mut self) {
        let address = self.any_block();
        self.write_in_place(address);
        block_on(self.disk.flush()).unwrap();
        let mut record = RecordBuilder::new();
        record.forget(address);
        let write = self.place(&record);
        force(&*self.disk, write);
        let block = self.committed.get_mut(&address).unwrap();
        self.random.fill(&mut block[..]);
        block_on(self.disk.write_forced(address, block.clone().into())).unwrap();
    }

    fn step(&mut self) {
        match self.random.random_range(0..50) {
            0 => self.checkpoint(),
            1..5 => self.hand_on(),
            5..20 => {
                let address = self.any_block();
                self.write_in_place(address);
            }
            _ => {
                let (write, contents) = self.transaction();
                force(&*self.disk, write);
                self.committed = contents;
            }
        }
    }

    fn crash_and_recover(&mut self, geometry: &Geometry) {
        let (in_flight, if_it_landed) = self.transaction();
        for Write { address, bytes } in in_flight {
            block_on(self.disk.write(address, bytes)).unwrap();
        }
        let medium = self.disk.medium().clone();
        medium.power_cut(self.random.random());
        loop {
            let requests_left = self.random.random_range(0..60).into();
            let outcome = block_on(replay(&Rationed { disk: medium.open(), requests_left }, 1));
            if outcome.is_ok() || self.random.random() {
                medium.power_cut(self.random.random());
            }
            match outcome {
                Ok(_) => break,
                Err(error) => assert!(matches!(error, VolumeError::Disk(_)), "{error}"),
            }
        }
        let read = |(&address, block): (&u64, &Vec<u8>)| {
            (address, block_on(self.disk.read(address, block.len())).unwrap().into())
        };
        let found: Contents = self.committed.iter().map(read).collect();
        assert!(found == self.committed || found == if_it_landed);
        self.committed = found;
        self.ring = open_ring(&*self.disk, geometry, 1);
    }
}

proptest! {
    #[test]
    fn replay_restores_exactly_what_was_committed(
        seed: u64,
        sector_bytes in prop_oneof![3 => Just(512usize), 1 => Just(4096)],
        lives in prop::collection::vec(prop_oneof![0..3, 0..200], 1..6),
    ) {
        let (disk, geometry) = small_disk(sector_bytes);
        let inodes =
            geometry.inode_table(1).step_by(sector_bytes).take(4).map(|at| (at, sector_bytes));
        let nodes = geometry.data_blocks(1).take(4).map(|block| (block * BLOCK_BYTES, 4096));
        let others =
            [(geometry.group_place(1).address, 4096), (geometry.group_place(3).address, 4096)];
        let committed =
            inodes.chain(nodes).chain(others).map(|(at, length)| (at, vec![0; length])).collect();
        let ring = open_ring(&*disk, &geometry, 1);
        let mut writer = Writer { disk, ring, random: StdRng::seed_from_u64(seed), committed };
        for steps in lives {
            (0..steps).for_each(|_| writer.step());
            writer.crash_and_recover(&geometry);
        }
    }
}

fn filling(address: u64, byte: u8) -> RecordBuilder {
    let mut record = RecordBuilder::new();
    record.change(address, None, &[byte; 4096]);
    record
}

#[test]
fn an_earlier_occupants_records_are_never_replayed() {
    let (disk, geometry) = small_disk(512);
    let address = geometry.group_place(1).address;
    // Each occupant stops just where one of the last one's records starts.
    for records in [4, 3, 2, 1] {
        let mut ring = open_ring(&*disk, &geometry, 0);
        for _ in 0..records {
            force(&*disk, ring.place(&filling(address, records)).unwrap());
        }
        let replayed = block_on(replay(&*disk, 0)).unwrap();
        assert_eq!(replayed, Replayed { records: records.into(), blocks: 1 });
        assert_eq!(block_on(disk.read(address, 4096)).unwrap(), vec![records; 4096]);
    }
}

#[test]
fn a_ring_whose_tail_lags_is_never_overwritten() {
    let (disk, geometry) = small_disk(512);
    let mut ring = open_ring(&*disk, &geometry, 0);
    let mut marks = std::collections::VecDeque::new();
    for count in 0..200 {
        let mut record = filling(geometry.group_place(1).address, 1);
        (0..count % 3).for_each(|_| record.append(&filling(geometry.group_place(2).address, 2)));
        while record.len() as u64 > ring.free_bytes() {
            let mark = marks.pop_front().unwrap();
            force(&*disk, ring.header(mark));
            ring.move_tail(mark);
        }
        force(&*disk, ring.place(&record).unwrap());
        marks.push_back(ring.head());
        let replayed = block_on(replay(&*disk.medium().fork().open(), 0)).unwrap();
        assert_eq!(replayed.records, marks.len() as u64);
    }
}

#[test]
fn rot_in_both_copies_of_a_committed_record_is_not_taken_for_the_end() {
    let (disk, geometry) = small_disk(512);
    let mut ring = open_ring(&*disk, &geometry, 0);
    let writes =
        [1, 2].map(|byte| ring.place(&filling(geometry.group_place(1).address, byte)).unwrap());
    let rotten = writes[0]
        .clone()
        .map(|write| Write { address: write.address + 1024, bytes: vec![9; 512].into() });
    writes.into_iter().for_each(|write| force(&*disk, write));
    force(&*disk, rotten);
    assert!(matches!(block_on(replay(&*disk, 0)), Err(VolumeError::Damaged(_))));
}

#[test]
fn no_damage_to_a_records_first_sector_is_taken_for_the_end() {
    let (disk, geometry) = small_disk(512);
    let mut ring = open_ring(&*disk, &geometry, 0);
    let record = filling(geometry.group_place(1).address, 1);
    // The four records that count lie on both sides of the ring's end.
    while ring.used_bytes() + 3 * record.len() as u64 <= ring.capacity_bytes() {
        force(&*disk, ring.place(&record).unwrap());
    }
    force(&*disk, ring.header(ring.head()));
    ring.move_tail(ring.head());
    let writes = [(); 4].map(|()| ring.place(&record).unwrap());
    assert!(writes[3][0].address < writes[0][0].address);
    writes.iter().for_each(|write| force(&*disk, write.clone()));

    for (index, [first, second]) in writes.iter().enumerate() {
        let flipped = (0..60).map(|offset| {
            let mut sector = first.bytes[..512].to_vec();
            sector[offset] ^= 0x10;
            sector
        });
        for sector in flipped.chain([vec![0; 512]]) {
            let spoiled = |halves: &[&Write]| {
                let copy = disk.medium().fork().open();
                let spoil =
                    |it: &&Write| Write { address: it.address, bytes: sector.clone().into() };
                force(&*copy, halves.iter().map(spoil));
                copy
            };
            for half in [first, second] {
                assert_eq!(block_on(replay(&*spoiled(&[half]), 0)).unwrap().records, 4);
            }
            if index < 3 {
                let copy = spoiled(&[first, second]);
                assert!(!block_on(fsck(&*copy, |_| {})).unwrap().unreadable_slots.is_empty());
                assert!(matches!(block_on(replay(&*copy, 0)), Err(VolumeError::Damaged(_))));
            }
        }
    }
}

#[test]
fn a_journal_is_in_use_unless_its_header_or_the_copy_says_otherwise() {
    let (disk, geometry) = small_disk(512);
    let wiped = |write: &Write| [Write { address: write.address, bytes: vec![0; 512].into() }];
    let [idle, mut used] = [0, 1].map(|slot| open_ring(&*disk, &geometry, slot));
    force(&*disk, used.header(used.head()));
    force(&*disk, used.place(&filling(geometry.group_place(1).address, 1)).unwrap());
    [&idle, &used].iter().for_each(|ring| force(&*disk, wiped(&ring.idle_header()[0])));
    assert_eq!(block_on(journals_in_use(&*disk)).unwrap(), [1]);
    assert_eq!(block_on(replay(&*disk, 1)).unwrap().records, 1);
    force(&*disk, wiped(&idle.idle_header()[1]));
    assert_eq!(block_on(journals_in_use(&*disk)).unwrap(), [0]);
}

#[test]
fn a_record_cannot_change_the_superblock() {
    let (disk, geometry) = small_disk(512);
    force(&*disk, open_ring(&*disk, &geometry, 0).place(&filling(0, 1)).unwrap());
    assert!(matches!(block_on(replay(&*disk, 0)), Err(VolumeError::Damaged(_))));
    assert_eq!(block_on(read_geometry(&*disk)).unwrap(), geometry);
}

#[test]
fn an_empty_journal_costs_eight_requests() {
    let (disk, _) = small_disk(512);
    block_on(replay(&Rationed { disk, requests_left: 8.into() }, 0)).unwrap();
}

#[test]
fn a_short_ring_keeps_to_the_start_of_its_journal_and_is_replayed_across_its_end() {
    let disk = MemoryDisk::new(1 << 30);
    let layout = Layout { slots: Some(2), journal_bytes: Some(32 << 20) };
    let geometry =
        block_on(mkfs(&*disk, MkfsOptions { layout, ..MkfsOptions::default() })).unwrap();
    let mut ring = Ring::empty(&geometry.with_short_ring(), 0, 7);
    for count in 0..200 {
        if count % 100 == 0 {
            force(&*disk, ring.header(ring.head()));
            ring.move_tail(ring.head());
        }
        let writes = ring.place(&filling(geometry.group_place(1).address, count + 1)).unwrap();
        assert!(writes[0].address < geometry.journal(0).start + (512 << 10));
        force(&*disk, writes);
    }
    assert_eq!(block_on(replay(&*disk, 0)).unwrap().records, 100);
}

#[test]
fn a_rewound_ring_takes_a_record_of_more_than_half_its_length() {
    let (disk, geometry) = small_disk(512);
    let record_of = |blocks| {
        let mut record = RecordBuilder::new();
        for block in geometry.data_blocks(0).take(blocks) {
            record.change(block * BLOCK_BYTES, None, &[7; 4096]);
        }
        record
    };
    let mut ring = open_ring(&*disk, &geometry, 0);
    force(&*disk, ring.place(&record_of(7)).unwrap());
    ring.move_tail(ring.head());
    assert!(ring.place(&record_of(12)).is_none());
    ring.rewind();
    force(&*disk, ring.header(ring.tail()));
    force(&*disk, ring.place(&record_of(12)).unwrap());
    let Replayed { records, blocks } = block_on(replay(&*disk, 0)).unwrap();
    assert_eq!((records, blocks), (1, 12));
}

#[test]
fn a_record_far_beyond_the_damage_is_found_in_whichever_piece_of_the_ring_it_lies() {
    let disk = MemoryDisk::new(1 << 30);
    let layout = Layout { slots: Some(2), journal_bytes: Some(32 << 20) };
    let geometry =
        block_on(mkfs(&*disk, MkfsOptions { layout, ..MkfsOptions::default() })).unwrap();
    let mut ring = Ring::empty(&geometry, 0, 7);
    force(&*disk, ring.header(ring.head()));
    let record = filling(geometry.group_place(1).address, 1);
    let writes: Vec<_> = std::iter::from_fn(|| ring.place(&record)).collect();
    for survivor in writes.iter().skip(1).rev().step_by(writes.len() / 16) {
        let copy = disk.medium().fork().open();
        force(&*copy, survivor.clone());
        assert!(matches!(block_on(replay(&*copy, 0)), Err(VolumeError::Damaged(_))));
    }
    assert_eq!(block_on(replay(&*disk, 0)).unwrap().records, 0);
}

/// The disk has lost a write of the header. The old tail lies in a gap that a long record left.
#[test]
fn records_that_run_on_for_more_than_a_lap_are_replayed() {
    let (disk, geometry) = small_disk(512);
    let mut ring = open_ring(&*disk, &geometry, 0);
    let short = filling(geometry.group_place(1).address, 1);
    let mut long = filling(geometry.group_place(2).address, 2);
    (0..3).for_each(|_| long.append(&short));
    while ring.free_bytes() >= long.len() as u64 {
        ring.place(&short).unwrap();
    }
    force(&*disk, ring.header(ring.head()));
    ring.move_tail(ring.head());
    let first = ring.place(&long).unwrap();
    force(&*disk, first.clone());
    ring.move_tail(ring.head());
    let mut records = 1;
    while let Some(writes) = ring.place(&short).filter(|it| it[0].address > first[0].address) {
        force(&*disk, writes);
        records += 1;
    }
    assert_eq!(block_on(replay(&*disk, 0)).unwrap().records, records);
}
