//! Whatever is on the disk, under good checksums: nothing panics or hangs, and a repair ends clean.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::executor::block_on;
use futures::future::LocalBoxFuture;
use glockworks_disk::{Disk, MemoryDisk, MemoryMedium};
use glockworks_format::journal::{RecordBuilder, Write};
use glockworks_format::*;
use glockworks_fuzz::{Fuzzer, run};
use glockworks_runtime::{Instant, Simulation, simulate};

use crate::checking::Sample;
use crate::hostile::use_everything;
use crate::journals::{force, open_ring};
use crate::volume::{Volume, id};

/// A repair keeps the cluster area, and reads it again.
const MEMORY_BYTES: u64 = 64 << 20;
const RECORD_CHECKSUM: std::ops::Range<usize> = 4..8;

/// The volume's id decides the shape of its trees, so it must be the same in every run.
struct Predictable(Cell<u64>);

impl Simulation for Predictable {
    fn now(&self) -> Instant {
        Instant::ORIGIN
    }

    fn wall_clock(&self) -> Duration {
        Duration::ZERO
    }

    fn sleep_until(&self, _: Instant) -> LocalBoxFuture<'static, ()> {
        unreachable!("the format has no timers")
    }

    fn spawn(&self, _: LocalBoxFuture<'static, ()>) {
        unreachable!("the format has no tasks")
    }

    fn random(&self) -> u64 {
        self.0.replace(self.0.get() + 1)
    }
}

/// A volume with every kind of item, to be copied for each case.
struct Original {
    medium: MemoryMedium,
    geometry: Geometry,
    places: Vec<Place>,
}

impl Original {
    fn new() -> Self {
        simulate(Some(Rc::new(Predictable(Cell::new(1)))));
        let mut sample = Sample::new();
        let (open, freed) = (sample.orphan(FileType::Regular), sample.orphan(FileType::Fifo));
        sample.make_unsure(open, sample.root, "unsure");
        let Sample { mut volume, root, slot, shots, scene, frame, link, .. } = sample;
        volume.inode(freed).mode.set(0);
        PENDING_INODES.add(&mut volume, slot, id(freed)).unwrap();
        let run = volume.allocate_run(5);
        pending_frees::add(&mut volume, slot, run).unwrap();
        let receipt = receipts::Receipt { incarnation: 1, sequence: 2, result: 3 };
        receipts::put(&mut volume, frame, 1, receipt).unwrap();
        let small = volume.create(root, "small", FileType::Regular);
        volume.give_blocks(small, 1, 2);
        inline::write(&mut volume, small, &[7; 2500]).unwrap();
        volume.inode(small).size.set(9000);
        assert!(volume.check().is_clean());

        let geometry = volume.geometry;
        let trees = [root, slot, shots, scene, frame, link, open, freed, small];
        let mut places = Vec::from(trees.map(Tree::root));
        places.extend([geometry.group_place(0), geometry.map_place(0), geometry.journal_place(0)]);
        places.extend(&volume.nodes);
        Self { medium: volume.disk.medium().clone(), geometry, places }
    }

    fn copy(&self, fuzzer: &mut Fuzzer) -> Rc<MemoryDisk> {
        let numbers = |place: &Place| [place.owner, place.address, place.address / BLOCK_BYTES];
        fuzzer.known = self.places.iter().flat_map(numbers).collect();
        self.medium.fork().open()
    }

    fn read(&self, disk: &dyn Disk, place: Place) -> Vec<u8> {
        block_on(disk.read(place.address, self.geometry.length_of(place.kind))).unwrap().into()
    }

    /// Sealed, with its header whole.
    fn spoiled(&self, fuzzer: &mut Fuzzer, disk: &dyn Disk, place: Place) -> Vec<u8> {
        let mut block = self.read(disk, place);
        let other = *fuzzer.pick(&self.places);
        let body = &mut block[size_of::<Header>()..];
        match fuzzer.below(4) {
            0 if other.kind == place.kind => {
                body.copy_from_slice(&self.read(disk, other)[size_of::<Header>()..]);
            }
            1 => self.repoint(fuzzer, body),
            _ => fuzzer.spoil(body),
        }
        seal(&mut block);
        block
    }

    /// Swaps one id or address for another, which gets past a verifier as little else does.
    fn repoint(&self, fuzzer: &mut Fuzzer, body: &mut [u8]) {
        let known = fuzzer.known.clone();
        let is_known = |bytes: &[u8]| {
            let number = u64::from_le_bytes(bytes.try_into().unwrap());
            number > 1 && known.contains(&number)
        };
        let found = body.windows(8).enumerate().filter(|(_, bytes)| is_known(bytes));
        let offsets: Vec<usize> = found.map(|(offset, _)| offset).collect();
        if !offsets.is_empty() {
            let offset = *fuzzer.pick(&offsets);
            body[offset..][..8].copy_from_slice(&fuzzer.pick(&known).to_le_bytes());
        }
    }
}

fn repair_ends_clean(disk: &MemoryDisk) {
    let repair = block_on(Repair::plan(disk, |_| {})).unwrap();
    block_on(repair.apply(&*disk.medium().open())).unwrap();
    let report = block_on(fsck(disk, |_| {})).unwrap();
    assert!(report.is_clean(), "{report}");
}

#[test]
fn metadata_blocks() {
    let original = Original::new();
    run(300, MEMORY_BYTES, |fuzzer| {
        let disk = original.copy(fuzzer);
        for _ in 0..=fuzzer.few(8) {
            let place = *fuzzer.pick(&original.places);
            let block = original.spoiled(fuzzer, &*disk, place);
            force(&*disk, [Write { address: place.address, bytes: block.into() }]);
        }
        repair_ends_clean(&disk);
    });
}

/// As a node would: it has no fsck, only the verifier of each block.
#[test]
fn trees_in_use() {
    let original = Original::new();
    let slot = original.geometry.slot_inode(1);
    let is_in_a_file = |place: &&Place| {
        matches!(place.kind, BlockKind::Inode | BlockKind::TreeNode) && place.owner != slot
    };
    let places: Vec<Place> = original.places.iter().filter(is_in_a_file).copied().collect();
    run(5000, MEMORY_BYTES, |fuzzer| {
        let (disk, place) = (original.copy(fuzzer), *fuzzer.pick(&places));
        let block = original.spoiled(fuzzer, &*disk, place);
        force(&*disk, [Write { address: place.address, bytes: block.into() }]);
        let mut volume = Volume::open(&disk);
        let is_node = |place: &&Place| place.kind == BlockKind::TreeNode;
        volume.nodes.extend(places.iter().filter(is_node));
        _ = use_everything(&mut volume, original.geometry.tree(place.owner));
    });
}

#[test]
fn journals() {
    let original = Original::new();
    run(300, MEMORY_BYTES, |fuzzer| {
        let disk = original.copy(fuzzer);
        for slot in 0..=fuzzer.few(1) as u32 {
            let mut ring = open_ring(&*disk, &original.geometry, slot);
            for _ in 0..=fuzzer.few(6) {
                let record = invent_record(fuzzer, &original, &*disk);
                let Some([Write { address, bytes }, _]) = ring.place(&record) else { break };
                let mut bytes = bytes.to_vec();
                if fuzzer.one_in(3) {
                    let record = &mut bytes[..record.len()];
                    fuzzer.spoil(&mut record[RECORD_CHECKSUM.end..]);
                    let checksum = crc32c::crc32c(&record[RECORD_CHECKSUM.end..]);
                    record[RECORD_CHECKSUM].copy_from_slice(&checksum.to_le_bytes());
                }
                force(&*disk, [Write { address, bytes: bytes.into() }]);
            }
        }
        let replayed = disk.medium().fork().open();
        for slot in 0..2 {
            let outcome = block_on(replay(&*replayed, slot));
            assert!(matches!(outcome, Ok(_) | Err(VolumeError::Damaged(_))), "{outcome:?}");
        }
        assert_eq!(block_on(read_geometry(&*replayed)).unwrap(), original.geometry);
        repair_ends_clean(if fuzzer.one_in(2) { &replayed } else { &disk });
    });
}

fn invent_record(fuzzer: &mut Fuzzer, original: &Original, disk: &dyn Disk) -> RecordBuilder {
    let mut record = RecordBuilder::new();
    for _ in 0..=fuzzer.few(3) {
        let place = *fuzzer.pick(&original.places);
        let (before, after) = (original.read(disk, place), original.spoiled(fuzzer, disk, place));
        let address = if fuzzer.one_in(8) { fuzzer.number(64) } else { place.address };
        match fuzzer.below(4) {
            0 => record.forget(address),
            1 => record.change(address, None, &after),
            _ => record.change(address, Some(&before), &after),
        }
    }
    record
}

#[test]
fn superblocks() {
    const CHECKED_BYTES: usize = 512;
    const FIELDS: std::ops::Range<usize> = 8..56;
    let original = Original::new();
    run(1000, MEMORY_BYTES, |fuzzer| {
        let medium = original.copy(fuzzer).medium().clone();
        // Or most cases would end at the size of the disk.
        medium.grow(1 << 38);
        let mut bytes = original.geometry.to_superblock();
        fuzzer.spoil(&mut bytes[FIELDS]);
        let checksum = crc32c::crc32c(&bytes[FIELDS.start..CHECKED_BYTES]);
        bytes[4..FIELDS.start].copy_from_slice(&checksum.to_le_bytes());
        let disk = medium.open();
        force(&*disk, [Write { address: 0, bytes: bytes.into() }]);
        _ = block_on(fsck(&*disk, |_| {}));
        _ = block_on(replay(&*disk, 1));
        _ = block_on(Repair::plan(&*disk, |_| {}));
    });
}
