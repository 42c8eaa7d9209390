//! fsck passes every state that a crash can leave, and finds each class of planted damage.

use futures::executor::block_on;
use glockworks_disk::Disk;
use glockworks_format::ProblemClass::{
    BadBlock, Contents, Hierarchy, Journal, Leak, LinkCount, Name, Ownership, Usage,
};
use glockworks_format::extents::Extent;
use glockworks_format::journal::RecordBuilder;
use glockworks_format::*;

use crate::journals::{force, open_ring};
use crate::volume::{Volume, id};

/// `/shots/scene/` with many names, `/shots/frame` with many extents, and `/link`.
pub struct Sample {
    pub volume: Volume,
    pub root: Tree,
    pub slot: Tree,
    pub shots: Tree,
    pub scene: Tree,
    pub frame: Tree,
    pub link: Tree,
    pub first_extent: Extent,
}

impl Sample {
    pub fn new() -> Self {
        let mut volume = Volume::new(512);
        let (root, slot) = (volume.root(), volume.slot());
        let shots = volume.create(root, "shots", FileType::Directory);
        let scene = volume.create(shots, "scene", FileType::Directory);
        let frame = volume.create(shots, "frame", FileType::Regular);
        let link = volume.create(root, "link", FileType::SymbolicLink);
        inline::write(&mut volume, link, b"shots").unwrap();
        volume.inode(link).size.set(5);
        for index in 0..60 {
            volume.create(scene, &format!("{index:0200}"), FileType::Regular);
        }
        let first_extent = volume.give_blocks(frame, 0, 2);
        for index in 1..400 {
            volume.give_blocks(frame, index * 3, 1);
        }
        extended_attributes::set(&mut volume, frame, b"user.note", &[1; 3000]).unwrap().unwrap();
        Self { volume, root, slot, shots, scene, frame, link, first_extent }
    }

    pub fn nodes_of(&self, tree: Tree) -> Vec<Place> {
        self.volume.nodes.iter().copied().filter(|place| place.owner == id(tree)).collect()
    }

    pub fn orphan(&mut self, file_type: FileType) -> Tree {
        let inode = self.volume.new_inode(file_type);
        ORPHANS.add(&mut self.volume, self.slot, id(inode)).unwrap();
        inode
    }

    pub fn make_unsure(&mut self, inode: Tree, directory: Tree, name: &str) {
        unsure_links::add(&mut self.volume, inode, id(directory), name.as_bytes()).unwrap();
        self.volume.inode(inode).set_flag(Inode::UNSURE, true);
    }

    pub fn log_change(&mut self, slot: u32, places: &[Place]) {
        let Volume { disk, geometry, cache, .. } = &self.volume;
        let mut record = RecordBuilder::new();
        places.iter().for_each(|place| record.change(place.address, None, &cache[&place.address]));
        force(&**disk, open_ring(&**disk, geometry, slot).place(&record).unwrap());
    }
}

fn classes(report: &Report) -> Vec<ProblemClass> {
    let mut classes: Vec<_> = report.problems.iter().map(|problem| problem.class).collect();
    classes.sort();
    classes.dedup();
    classes
}

#[track_caller]
fn finds(expected: &[ProblemClass], plant: impl FnOnce(&mut Sample)) -> Report {
    let mut sample = Sample::new();
    plant(&mut sample);
    let report = sample.volume.check();
    assert_eq!(classes(&report), expected, "{report}");
    assert_eq!(report.is_clean(), expected.is_empty());
    report
}

#[test]
fn a_sound_volume_is_counted() {
    let report = finds(&[], |_| {});
    assert_eq!((report.directories, report.files, report.used_inodes), (3, 62, 65));
}

#[test]
fn work_that_a_crash_left_unfinished_is_no_damage() {
    let report = finds(&[], |it| {
        let open = it.orphan(FileType::Regular);
        it.volume.give_blocks(open, 0, 3);
        it.orphan(FileType::Directory);
        let dying = it.orphan(FileType::SymbolicLink);
        it.volume.inode(dying).size.set(10);
        it.volume.inode(dying).set_flag(Inode::DYING, true);
        let freed = it.orphan(FileType::Regular);
        it.volume.inode(freed).mode.set(0);
        PENDING_INODES.add(&mut it.volume, it.slot, id(freed)).unwrap();
        ORPHANS.add(&mut it.volume, it.slot, id(it.frame)).unwrap();
        let run = it.volume.allocate_run(7);
        pending_frees::add(&mut it.volume, it.slot, run).unwrap();
    });
    assert_eq!((report.orphans, report.pending_inodes, report.pending_blocks), (3, 1, 7));
}

#[test]
fn an_unsure_link_counts_only_if_the_name_is_there() {
    for file_type in [FileType::Regular, FileType::Directory] {
        for named in [false, true] {
            let report = finds(&[], |it| {
                let new = it.orphan(file_type);
                let is_directory = file_type == FileType::Directory;
                it.make_unsure(new, it.root, "new");
                it.make_unsure(new, it.root, "link");
                it.volume.inode(new).links.set(is_directory.into());
                it.volume.inode(new).parent.set(id(it.root));
                if named {
                    it.volume.name(it.root, "new", new);
                    it.volume.inode(it.root).links += u32::from(is_directory);
                }
            });
            assert_eq!(report.orphans, u64::from(!named));
        }
    }
    finds(&[LinkCount], |it| it.make_unsure(it.frame, it.shots, "frame"));
    finds(&[Contents], |it| it.volume.inode(it.frame).set_flag(Inode::UNSURE, true));
}

#[test]
fn a_flipped_bit_in_any_metadata_block_is_found_and_named() {
    let mut sample = Sample::new();
    sample.volume.store();
    let geometry = sample.volume.geometry;
    let places = [
        geometry.map_place(0),
        geometry.group_place(0),
        geometry.journal_place(1),
        sample.slot.root(),
        sample.root.root(),
        sample.link.root(),
        sample.nodes_of(sample.scene)[0],
        sample.nodes_of(sample.frame)[1],
    ];
    for place in places {
        let disk = sample.volume.disk.medium().fork().open();
        let mut sector = block_on(disk.read(place.address, 512)).unwrap().to_vec();
        sector[300] ^= 4;
        block_on(disk.write(place.address, sector.into())).unwrap();
        let report = block_on(fsck(&*disk, |_| {})).unwrap();
        let expected = format!("at byte {}: bad checksum", place.address);
        assert!(report.problems[0].description.ends_with(&expected), "{report}");
    }
}

#[test]
fn a_wiped_group_header_is_not_an_unused_group() {
    finds(&[BadBlock], |it| {
        GroupMap::insert(it.volume.write(it.volume.geometry.map_place(0)).unwrap(), 2);
    });
    finds(&[BadBlock], |it| {
        GroupMap::insert(it.volume.write(it.volume.geometry.map_place(0)).unwrap(), 3000);
    });
}

#[test]
fn a_leaf_with_another_leafs_keys_is_found() {
    finds(&[ProblemClass::Tree, Contents, Leak, LinkCount], |it| {
        let nodes = it.nodes_of(it.scene);
        let other = it.volume.read(nodes[0]).unwrap()[size_of::<Header>()..].to_vec();
        it.volume.write(nodes[1]).unwrap()[size_of::<Header>()..].copy_from_slice(&other);
    });
}

#[test]
fn blocks_and_bitmaps_must_agree_both_ways() {
    finds(&[Leak], |it| _ = it.volume.allocate_run(3));
    finds(&[Ownership, Usage], |it| it.volume.group().free(it.first_extent.run()).unwrap());
    finds(&[Ownership], |it| {
        let twice = Extent { logical: 5000, ..it.first_extent };
        extents::insert(&mut it.volume, it.frame, twice).unwrap();
    });
    finds(&[Ownership], |it| {
        pending_frees::add(&mut it.volume, it.slot, it.first_extent.run()).unwrap();
    });
    finds(&[Ownership], |it| {
        let physical = it.volume.geometry.data_blocks(2).start;
        let in_unused_group = Extent { logical: 5000, physical, ..it.first_extent };
        extents::insert(&mut it.volume, it.frame, in_unused_group).unwrap();
    });
}

#[test]
fn inodes_and_bitmaps_must_agree_both_ways() {
    finds(&[Leak], |it| _ = it.volume.new_inode(FileType::Regular));
    finds(&[Leak], |it| {
        let freed = it.volume.new_inode(FileType::Regular);
        it.volume.inode(freed).mode.set(0);
    });
    finds(&[Name, Usage], |it| it.volume.group().free_inode(id(it.link)).unwrap());
    finds(&[Ownership], |it| PENDING_INODES.add(&mut it.volume, it.slot, id(it.link)).unwrap());
}

#[test]
fn an_inodes_fields_must_match_its_items() {
    finds(&[Contents], |it| it.volume.inode(it.frame).blocks += 1);
    finds(&[Contents], |it| it.volume.inode(it.scene).entries -= 1);
    finds(&[Contents], |it| it.volume.inode(it.frame).entries += 1);
    finds(&[Contents], |it| it.volume.inode(it.link).size += 1);
    finds(&[Contents], |it| _ = it.volume.give_blocks(it.shots, 0, 1));
    finds(&[Contents], |it| ORPHANS.add(&mut it.volume, it.frame, id(it.link)).unwrap());
    finds(&[Contents], |it| {
        it.volume.inode(it.frame).size.set(100);
        inline::write(&mut it.volume, it.frame, b"under block 0").unwrap();
    });
    for chunk in 0..3 {
        finds(&[Contents], |it| {
            let first = it.frame.first_key(&mut it.volume).unwrap().unwrap();
            it.frame.remove(&mut it.volume, Key { number: first.number + chunk, ..first }).unwrap();
        });
    }
    finds(&[Contents], |it| {
        it.volume.give_blocks(it.frame, 5000, 1);
        let key = ItemKind::Extent.key(5000);
        let value = it.frame.get(&mut it.volume, key).unwrap().unwrap().to_vec();
        it.frame.remove(&mut it.volume, key).unwrap();
        it.frame.put(&mut it.volume, ItemKind::Extent.key(1), &value).unwrap();
    });
}

#[test]
fn wrong_entries_are_found() {
    let enter = |it: &mut Sample, name: &str, inode, file_type| {
        let target = directory::Target { inode, file_type };
        directory::insert(&mut it.volume, it.root, name.as_bytes(), target).unwrap().unwrap();
    };
    finds(&[Name], |it| enter(it, "link", id(it.link), FileType::Fifo));
    finds(&[Name], |it| enter(it, "stale", id(it.link) + (1 << 50), FileType::SymbolicLink));
    finds(&[Name], |it| _ = it.volume.create(it.root, "a/b", FileType::Regular));
    finds(&[Name], |it| {
        let key = it.root.first_key(&mut it.volume).unwrap().unwrap();
        let value = it.root.get(&mut it.volume, key).unwrap().unwrap().to_vec();
        it.root.remove(&mut it.volume, key).unwrap();
        it.root.put(&mut it.volume, ItemKind::Entry.key(key.number + 1), &value).unwrap();
    });
}

#[test]
fn wrong_counts_are_found() {
    finds(&[LinkCount], |it| it.volume.inode(it.frame).links += 1);
    finds(&[LinkCount], |it| it.volume.inode(it.shots).links -= 1);
    finds(&[LinkCount], |it| it.volume.name(it.root, "again", it.frame));
    finds(&[Usage], |it| it.volume.inode(it.slot).slot_blocks += 1);
    finds(&[Usage], |it| it.volume.inode(it.slot).slot_inodes -= 1);
}

#[test]
fn directories_must_hang_from_the_root() {
    let unlink_shots = |it: &mut Sample| {
        directory::remove(&mut it.volume, it.root, b"shots").unwrap();
        it.volume.inode(it.root).links -= 1;
    };
    finds(&[Hierarchy], |it| it.volume.inode(it.scene).parent.set(id(it.root)));
    finds(&[Hierarchy], |it| {
        unlink_shots(it);
        it.volume.inode(it.shots).links.set(0);
        ORPHANS.add(&mut it.volume, it.slot, id(it.shots)).unwrap();
    });
    finds(&[Hierarchy], |it| {
        unlink_shots(it);
        it.volume.name(it.scene, "shots", it.shots);
        it.volume.inode(it.scene).links += 1;
        it.volume.inode(it.shots).parent.set(id(it.scene));
    });
}

#[test]
fn a_crashed_volume_is_judged_as_replay_will_leave_it_and_is_not_written() {
    let mut sample = Sample::new();
    sample.volume.store();
    sample.volume.create(sample.root, "new", FileType::Regular);
    let changed = Vec::from_iter(sample.volume.seal());
    sample.log_change(1, &changed);
    let (disk, torn) = (sample.volume.disk.clone(), sample.root.root().address);
    block_on(disk.write_forced(torn, vec![9; 512].into())).unwrap();

    let check = || block_on(fsck(&*disk, |_| {})).unwrap();
    let report = check();
    assert!(report.is_clean() && report.files == 63, "{report}");
    assert_eq!(report.unreplayed_slots, [1]);
    assert_eq!(block_on(disk.read(torn, 512)).unwrap(), vec![9; 512]);

    sample.log_change(0, &changed[..1]);
    assert_eq!(classes(&check()), [Journal]);
    for slot in [0, 1] {
        block_on(replay(&*disk, slot)).unwrap();
    }
    let report = check();
    assert!(report.is_clean() && report.files == 63 && report.unreplayed_slots.is_empty());
}
