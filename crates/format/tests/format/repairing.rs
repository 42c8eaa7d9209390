//! A repair mends each kind of planted damage, keeps all that the damage spared, and can be cut
//! short anywhere.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use futures::FutureExt;
use futures::executor::block_on;
use glockworks_disk::{Disk, MemoryDisk};
use glockworks_format::access_lists::{AccessList, ListKind, Lists, Tag};
use glockworks_format::extents::Extent;
use glockworks_format::*;

use crate::checking::Sample;
use crate::interrupted::{Rationed, at_every_point};
use crate::volume::{Volume, id};

/// By path, a checksum of each inode's data and attributes.
type Listing = BTreeMap<String, u32>;

fn list(disk: &Rc<MemoryDisk>) -> Listing {
    let mut volume = Volume::open(disk);
    let (mut listing, mut unread) = (Listing::new(), vec![(String::new(), volume.root())]);
    while let Some((path, tree)) = unread.pop() {
        for entry in directory::list(&mut volume, tree, 0, usize::MAX).unwrap() {
            let name = String::from_utf8(entry.name).unwrap();
            unread.push((format!("{path}/{name}"), volume.geometry.tree(entry.target.inode)));
        }
        let mut bytes = inline::read(&mut volume, tree).unwrap();
        for name in extended_attributes::list(&mut volume, tree).unwrap() {
            bytes.extend(extended_attributes::get(&mut volume, tree, &name).unwrap().unwrap());
        }
        for extent in extents::map(&mut volume, tree, 0..u64::MAX).unwrap() {
            for (logical, block) in (extent.logical..).zip(extent.physical..extent.run().end()) {
                bytes.extend(logical.to_le_bytes());
                bytes.extend(block_on(disk.read(block * BLOCK_BYTES, 512)).unwrap());
            }
        }
        listing.insert(path, crc32c::crc32c(&bytes));
    }
    listing
}

thread_local!(static REDO: tempfile::TempDir = tempfile::tempdir().unwrap());

fn try_to_plan(disk: &dyn Disk, gives_up_missing: bool) -> Result<Repair, RepairError> {
    let folder = RedoFolder { path: REDO.with(|it| it.path().into()), gives_up_missing };
    block_on(Repair::plan_with_redo(disk, Some(folder), |_| {}))
}

fn plan(disk: &dyn Disk) -> Repair {
    try_to_plan(disk, false).unwrap()
}

/// Returns whether it admitted to a loss.
#[track_caller]
fn repair(disk: &MemoryDisk) -> bool {
    // With a copy of the redo files, since one interruption is judged several times.
    let folder = tempfile::tempdir().unwrap();
    for file in REDO.with(|it| it.path().read_dir().unwrap()).map(Result::unwrap) {
        std::fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
    }
    let redo = RedoFolder { path: folder.path().into(), gives_up_missing: false };
    let repair = block_on(Repair::plan_with_redo(disk, Some(redo), |_| {})).unwrap();
    let loses = repair.actions.iter().any(|action| action.loses);
    block_on(repair.apply(&*disk.medium().open())).unwrap();
    let report = block_on(fsck(disk, |_| {})).unwrap();
    assert!(report.is_clean(), "{report}");
    loses
}

/// A sample whose data blocks all differ, stored, with its listing.
fn sample() -> (Sample, Listing) {
    let mut sample = Sample::new();
    for extent in extents::map(&mut sample.volume, sample.frame, 0..u64::MAX).unwrap() {
        for block in extent.physical..extent.run().end() {
            let data = block.to_le_bytes().repeat(64).into();
            block_on(sample.volume.disk.write_forced(block * BLOCK_BYTES, data)).unwrap();
        }
    }
    sample.volume.store();
    let listing = list(&sample.volume.disk);
    (sample, listing)
}

struct Outcome {
    sample: Sample,
    before: Listing,
    after: Listing,
    loses: bool,
}

/// `plant` returns the blocks that are to rot, once its other changes have been stored.
#[track_caller]
fn damaged(plant: impl FnOnce(&mut Sample) -> Vec<Place>) -> (Sample, Listing) {
    let (mut sample, before) = sample();
    let rotten = plant(&mut sample);
    sample.volume.store();
    let disk = &*sample.volume.disk;
    for place in rotten {
        block_on(disk.write_forced(place.address, vec![0x5a; 512].into())).unwrap();
    }
    assert!(!block_on(fsck(disk, |_| {})).unwrap().is_clean(), "nothing was planted");
    (sample, before)
}

#[track_caller]
fn repaired(plant: impl FnOnce(&mut Sample) -> Vec<Place>) -> Outcome {
    let (sample, before) = damaged(plant);
    let loses = repair(&sample.volume.disk);
    Outcome { after: list(&sample.volume.disk), sample, before, loses }
}

#[track_caller]
fn is_undone(plant: impl FnOnce(&mut Sample)) {
    let Outcome { before, after, loses, .. } = repaired(|it| {
        plant(it);
        vec![]
    });
    assert_eq!((after, loses), (before, false));
}

fn moved(listing: &Listing, from: &str, to: Tree) -> Listing {
    let to = format!("/lost+found/{}", id(to));
    let rename = |path: &str| path.strip_prefix(from).map_or(path.into(), |rest| to.clone() + rest);
    let renamed = listing.iter().map(|(path, &sum)| (rename(path), sum));
    renamed.chain([("/lost+found".to_owned(), 0)]).collect()
}

fn unlink(sample: &mut Sample, parent: Tree, name: &str) {
    directory::remove(&mut sample.volume, parent, name.as_bytes()).unwrap().unwrap();
}

#[test]
fn a_sound_volume_is_left_alone() {
    let (sample, _) = sample();
    assert!(plan(&*sample.volume.disk).actions.is_empty());
}

#[test]
fn a_repair_makes_a_new_edition_of_the_volume() {
    let Outcome { sample, .. } = repaired(|it| vec![it.frame.root()]);
    let after = block_on(read_geometry(&*sample.volume.disk)).unwrap();
    assert_ne!(after.edition(), sample.volume.geometry.edition());
}

#[test]
fn no_edition_comes_again_after_an_old_copy_of_the_superblock_is_put_back() {
    let (sample, _) = sample();
    let disk = &*sample.volume.disk;
    let copy = block_on(disk.read(0, SUPERBLOCK_BYTES)).unwrap();
    let [first, second] = [sample.frame, sample.link].map(|inode| {
        block_on(disk.write_forced(0, copy.clone())).unwrap();
        block_on(disk.write_forced(inode.root().address, vec![0x5a; 512].into())).unwrap();
        repair(disk);
        block_on(read_geometry(disk)).unwrap().edition()
    });
    assert_ne!(first, second);
}

#[test]
fn quotas_are_counted_again_from_what_the_repair_leaves() {
    let join = |it: &mut Sample, inode| {
        it.volume.inode(inode).set_quota_tree(Some(counts::Account::ROOT));
        counts::Charge::of(it.volume.inode(inode))
    };
    let count = |it: &mut Sample, inode| {
        for part in join(it, inode).parts() {
            counts::add(&mut it.volume, it.slot, part).unwrap();
        }
    };
    let (mut sound, _) = sample();
    let frame = sound.frame;
    count(&mut sound, frame);
    sound.volume.store();
    assert!(plan(&*sound.volume.disk).actions.is_empty());

    is_undone(|it| _ = join(it, it.frame));
    is_undone(|it| [it.scene; 2].into_iter().for_each(|twice| count(it, twice)));
    let outcome = repaired(|it| {
        let orphan = it.orphan(FileType::Regular);
        [it.frame, it.scene, it.shots, orphan].into_iter().for_each(|inode| count(it, inode));
        vec![it.nodes_of(it.frame)[1], it.shots.root()]
    });
    assert!(outcome.loses);
}

#[test]
fn counts_and_bitmaps_are_made_anew() {
    is_undone(|it| it.volume.inode(it.frame).links += 1);
    is_undone(|it| it.volume.inode(it.frame).links.set(0));
    is_undone(|it| it.volume.inode(it.shots).links -= 1);
    is_undone(|it| it.volume.inode(it.scene).parent.set(id(it.root)));
    is_undone(|it| it.volume.inode(it.frame).blocks += 1);
    is_undone(|it| it.volume.inode(it.scene).entries -= 1);
    is_undone(|it| it.volume.inode(it.slot).slot_blocks += 1);
    is_undone(|it| _ = it.volume.allocate_run(3));
    is_undone(|it| it.volume.group().free(it.first_extent.run()).unwrap());
    is_undone(|it| it.volume.group().free_inode(id(it.shots)).unwrap());
    is_undone(|it| pending_frees::add(&mut it.volume, it.slot, it.first_extent.run()).unwrap());
    is_undone(|it| it.make_unsure(it.frame, it.shots, "frame"));
    is_undone(|it| it.volume.name(it.root, "again", it.scene));
    is_undone(|it| it.volume.name(it.scene, "up", it.root));
}

#[test]
fn losing_all_the_allocation_state_loses_nothing() {
    let Outcome { before, after, loses, .. } = repaired(|it| {
        vec![it.volume.geometry.group_place(0), it.volume.geometry.map_place(0), it.slot.root()]
    });
    assert_eq!((after, loses), (before, false));
}

#[test]
fn what_was_deleted_is_freed_and_does_not_come_back() {
    let usage = |report: Report| (report.used_blocks, report.used_inodes);
    let mut used_before = (0, 0);
    let Outcome { sample, before, after, .. } = repaired(|it| {
        used_before = usage(it.volume.check());
        let open = it.orphan(FileType::Regular);
        it.volume.give_blocks(open, 0, 3);
        let dying = it.orphan(FileType::Regular);
        it.volume.inode(dying).set_flag(Inode::DYING, true);
        vec![it.slot.root()]
    });
    assert_eq!(after, before);
    let report = block_on(fsck(&*sample.volume.disk, |_| {})).unwrap();
    assert_eq!(usage(report), used_before);
}

#[test]
fn what_has_no_name_goes_to_lost_and_found() {
    let it = repaired(|it| {
        unlink(it, it.shots, "frame");
        vec![]
    });
    assert_eq!(it.after, moved(&it.before, "/shots/frame", it.sample.frame));

    let it = repaired(|it| {
        unlink(it, it.root, "shots");
        it.volume.name(it.scene, "circle", it.shots);
        vec![]
    });
    assert_eq!(it.after, moved(&it.before, "/shots", it.sample.shots));
}

#[test]
fn a_file_called_lost_and_found_is_kept() {
    let it = repaired(|it| {
        it.volume.create(it.root, "lost+found", FileType::Regular);
        unlink(it, it.root, "link");
        vec![]
    });
    assert!(it.after.contains_key("/lost+found"));
    assert_eq!(it.after[&format!("/lost+found.1/{}", id(it.sample.link))], it.before["/link"]);
}

#[test]
fn only_a_lost_and_found_that_is_roots_alone_is_used() {
    for (user, permissions, name) in
        [(0, 0o700, "lost+found"), (0, 0o705, "lost+found.1"), (1002, 0o700, "lost+found.1")]
    {
        let it = repaired(|it| {
            let directory = it.volume.create(it.root, "lost+found", FileType::Directory);
            let inode = it.volume.inode(directory);
            inode.user.set(user);
            inode.mode.set(FileType::Directory.mode_bits() | permissions);
            unlink(it, it.root, "link");
            vec![]
        });
        assert!(
            it.after.contains_key(&format!("/{name}/{}", id(it.sample.link))),
            "{:?}",
            it.after
        );
    }
}

#[test]
fn the_children_of_a_lost_directory_survive_it() {
    let it = repaired(|it| vec![it.root.root()]);
    let expected = moved(&moved(&it.before, "/shots", it.sample.shots), "/link", it.sample.link);
    assert_eq!((it.after, it.loses), (expected, true));

    let it = repaired(|it| vec![it.nodes_of(it.scene)[0]]);
    assert!(it.loses && it.after.len() == it.before.len() + 1);
    assert!(it.after.keys().any(|path| path.starts_with("/shots/scene/")));
}

#[test]
fn a_lost_file_loses_its_name_and_nothing_else() {
    let mut it = repaired(|it| vec![it.frame.root()]);
    it.before.remove("/shots/frame");
    assert_eq!((it.after, it.loses), (it.before, true));
}

fn share_blocks(it: &mut Sample) {
    let twin = it.volume.create(it.root, "twin", FileType::Regular);
    extents::insert(&mut it.volume, twin, Extent { logical: 9, ..it.first_extent }).unwrap();
}

#[test]
fn blocks_with_two_owners_are_copied() {
    let (sample, _) = damaged(|it| {
        share_blocks(it);
        vec![]
    });
    let before = list(&sample.volume.disk);
    assert!(repair(&sample.volume.disk));
    assert_eq!(list(&sample.volume.disk), before);
}

/// A volume with no free block, and a tree to be made anew that has this many more `notes` in it.
fn full(notes: u8) -> (Sample, Listing) {
    let (sample, _) = damaged(|it| {
        for note in 0..notes {
            let name = format!("user.{note}");
            extended_attributes::set(&mut it.volume, it.frame, name.as_bytes(), &[1; 3000])
                .unwrap()
                .unwrap();
        }
        it.make_unsure(it.frame, it.shots, "frame");
        fill(it);
        vec![]
    });
    let before = list(&sample.volume.disk);
    (sample, before)
}

/// Gives every block that is free, the reserve included, to one file.
fn fill(it: &mut Sample) {
    let (geometry, filler) =
        (it.volume.geometry, it.volume.create(it.root, "filler", FileType::Regular));
    let give = |volume: &mut Volume, Run { start, length }| {
        let extent = Extent { logical: start, physical: start, length, unwritten: true };
        extents::insert(volume, filler, extent).unwrap();
    };
    for group in 1..geometry.groups() {
        let mut block = vec![0; BLOCK_BYTES as usize];
        let run = GroupHeader::initialize(&mut block, &geometry, group).allocate(0, u32::MAX);
        seal(&mut block);
        it.volume.cache.insert(geometry.group_place(group).address, block);
        GroupMap::insert(it.volume.write(geometry.map_place(group)).unwrap(), group);
        give(&mut it.volume, run.unwrap());
    }
    while let Some(run) = it.volume.group().allocate(0, u32::MAX) {
        give(&mut it.volume, run);
    }
}

/// Cuts the repair short at every point. The next one must leave the volume as `expected`.
fn can_be_cut_short(sample: &Sample, expected: impl Fn(bool, Listing)) {
    let job = |rationed: &Rationed| block_on(plan(&*rationed.disk).apply(rationed)).is_ok();
    at_every_point(sample.volume.disk.medium(), job, |disk| expected(repair(&disk), list(&disk)));
}

#[test]
fn a_repair_with_no_free_block_can_be_cut_short() {
    let (sample, before) = full(0);
    can_be_cut_short(&sample, |loses, after| assert_eq!((loses, &after), (false, &before)));
}

#[test]
fn a_repair_with_no_free_block_can_be_cut_short_among_several_trees() {
    let (sample, _) = damaged(|it| {
        for name in ["a", "b", "c"] {
            let file = it.volume.create(it.root, name, FileType::Regular);
            for note in 0..20 {
                let (name, value) = (format!("user.{note}"), [note + 1; 3000]);
                extended_attributes::set(&mut it.volume, file, name.as_bytes(), &value)
                    .unwrap()
                    .unwrap();
            }
            it.make_unsure(file, it.root, name);
        }
        fill(it);
        vec![]
    });
    let before = list(&sample.volume.disk);
    can_be_cut_short(&sample, |loses, after| assert_eq!((loses, &after), (false, &before)));
}

#[test]
fn a_repair_with_no_free_block_names_a_lost_directorys_files_in_the_blocks_that_it_had() {
    let (sample, before) = damaged(|it| {
        fill(it);
        vec![it.scene.root()]
    });
    can_be_cut_short(&sample, |_, after| {
        // `/lost+found` has come, as well as `/filler`, and `/shots/scene` has gone.
        assert_eq!(after.len(), before.len() + 1);
    });
}

#[test]
fn a_repair_with_no_free_block_can_be_cut_short_however_large_one_tree_is() {
    let (sample, before) = full(60);
    can_be_cut_short(&sample, |loses, after| assert_eq!((loses, &after), (false, &before)));
}

#[test]
fn a_repair_goes_on_without_its_redo_file_only_if_told_to() {
    let (sample, _) = full(0);
    let job = |rationed: &Rationed| block_on(plan(&*rationed.disk).apply(rationed)).is_ok();
    let mut refusals = 0;
    at_every_point(sample.volume.disk.medium(), job, |disk| {
        for file in REDO.with(|it| it.path().read_dir().unwrap()) {
            std::fs::write(file.unwrap().path(), "cut short").unwrap();
        }
        let Err(refusal) = try_to_plan(&*disk, false) else { return };
        assert!(matches!(refusal, RepairError::RedoMissing { .. }), "{refusal}");
        refusals += 1;
        block_on(try_to_plan(&*disk, true).unwrap().apply(&*disk.medium().open())).unwrap();
        assert!(block_on(fsck(&*disk, |_| {})).unwrap().is_clean());
    });
    assert!(refusals > 0);
}

#[test]
fn sound_journals_are_replayed_and_a_damaged_one_is_discarded() {
    let (mut sample, _) = damaged(|it| {
        let header = it.volume.geometry.journal_place(0);
        let copy = header.address + it.volume.geometry.journal_half_bytes();
        vec![header, Place { address: copy, ..header }]
    });
    sample.volume.create(sample.root, "new", FileType::Regular);
    let changed = Vec::from_iter(sample.volume.seal());
    sample.log_change(1, &changed);
    assert!(repair(&sample.volume.disk));
    assert!(list(&sample.volume.disk).contains_key("/new"));
    assert_eq!(block_on(replay(&*sample.volume.disk, 1)).unwrap().records, 0);
}

#[test]
fn a_repair_that_is_cut_short_keeps_nodes_out_and_loses_nothing_more() {
    let (mut sample, _) = damaged(|it| {
        share_blocks(it);
        unlink(it, it.root, "link");
        it.make_unsure(it.frame, it.shots, "frame");
        let unmarked = it.volume.create(it.scene, "a/b", FileType::Regular);
        it.volume.group().free_inode(id(unmarked)).unwrap();
        vec![it.nodes_of(it.scene)[0], it.volume.geometry.group_place(0)]
    });
    sample.volume.inode(sample.shots).links += 5;
    sample.volume.name(sample.shots, "journaled", sample.frame);
    let changed = Vec::from_iter(sample.volume.seal());
    sample.log_change(1, &changed);
    let medium = sample.volume.disk.medium();
    let problems = block_on(fsck(&*medium.open(), |_| {})).unwrap().problem_count;
    let whole = medium.fork().open();
    repair(&whole);
    let (expected, mut kept_out) = (list(&whole), 0);

    let job = |rationed: &Rationed| block_on(plan(&*rationed.disk).apply(rationed)).is_ok();
    at_every_point(medium, job, |disk| {
        match block_on(fsck(&*disk, |_| {})) {
            Ok(report) => assert!([0, problems].contains(&report.problem_count), "{report}"),
            Err(VolumeError::Superblock(SuperblockError::UnderRepair)) => kept_out += 1,
            Err(error) => panic!("{error}"),
        }
        repair(&disk);
        assert_eq!(list(&disk), expected);
    });
    assert!(kept_out > 20, "{kept_out}");
}

/// Lets a repair stand still after each of its requests in turn, while `successor` has the disk.
fn is_fenced_wherever_it_stands_still(successor: impl Fn(&MemoryDisk)) {
    let (sample, _) = damaged(|it| vec![it.scene.root()]);
    let mut fenced = 0;
    for requests in 0.. {
        let medium = sample.volume.disk.medium().fork();
        let first = Rationed { disk: medium.open(), requests_left: requests.into() };
        if block_on(plan(&*first.disk).apply(&first)).is_ok() {
            break;
        }
        let has_key = !block_on(first.disk.keys()).unwrap().is_empty();
        successor(&medium.open());
        assert_eq!(block_on(medium.open().keys()), Ok(vec![]));
        if has_key {
            let late = block_on(first.disk.write(0, vec![0; 512].into()));
            assert_eq!(late, Err(glockworks_disk::DiskError::Fenced));
            fenced += 1;
        } else {
            block_on(read_geometry(&*first.disk)).expect("it writes nothing without a key");
        }
    }
    assert!(fenced > 10, "{fenced}");
}

#[test]
fn a_repair_that_stands_still_is_fenced_by_the_next() {
    is_fenced_wherever_it_stands_still(|disk| _ = repair(disk));
}

#[test]
fn a_repair_that_stands_still_is_fenced_by_a_node() {
    is_fenced_wherever_it_stands_still(|disk| block_on(fence_tools(disk)).unwrap());
}

#[test]
fn a_plan_that_an_earlier_repair_has_outrun_is_not_carried_out() {
    let (sample, _) = damaged(|it| vec![it.scene.root()]);
    let medium = sample.volume.disk.medium();
    // The first repair has marked the volume, and has yet to write an inode.
    let first = (0..).find_map(|requests: u32| {
        let first = Rationed { disk: medium.fork().open(), requests_left: requests.into() };
        block_on(plan(&*first.disk).apply(&first)).unwrap_err();
        block_on(read_geometry(&*first.disk)).is_err().then_some(first.disk)
    });
    let first = first.unwrap();
    let second = first.medium().open();
    let outrun = plan(&*second);
    block_on(first.write_forced(sample.shots.root().address, vec![0x5a; 512].into())).unwrap();
    assert!(matches!(block_on(outrun.apply(&*second)), Err(RepairError::Outdated)));
    repair(&first.medium().open());
}

#[test]
fn a_volume_that_a_node_has_or_has_had_since_the_plan_is_refused() {
    let (sample, _) = damaged(|it| vec![it.slot.root()]);
    let (disk, key) = (&*sample.volume.disk, glockworks_disk::Key(7));
    let (early, node) = (plan(disk), disk.medium().open());
    block_on(node.register(key)).unwrap();
    assert!(matches!(block_on(plan(disk).apply(disk)), Err(RepairError::InUse)));
    block_on(node.write(CLUSTER_AREA.start, vec![1; 512].into())).unwrap();
    block_on(node.preempt(key)).unwrap();
    assert!(matches!(block_on(early.apply(disk)), Err(RepairError::InUse)));
    assert!(!block_on(fsck(disk, |_| {})).unwrap().is_clean());
}

#[test]
fn what_a_node_changes_during_the_plan_is_not_taken_for_damage() {
    let (sample, _) = damaged(|it| vec![it.slot.root()]);
    let (medium, steps) = (sample.volume.disk.medium(), Cell::new(0));
    block_on(Repair::plan(&*medium.open(), |_| steps.update(|steps| steps + 1))).unwrap();
    let deleted = sample.shots.root();
    let mut freed = vec![0; sample.volume.geometry.sector_bytes()];
    Inode::initialize(&mut freed, &sample.volume.geometry, deleted.owner, 0);
    seal(&mut freed);
    assert!(steps.get() > 0);
    for moment in 0..steps.get() {
        let (disk, step) = (medium.fork().open(), Cell::new(0));
        let write = |address, bytes: Vec<u8>| {
            disk.write(address, bytes.into()).now_or_never().unwrap().unwrap();
        };
        let planned = block_on(Repair::plan(&*disk, |_| {
            if step.replace(step.get() + 1) == moment {
                write(CLUSTER_AREA.start, vec![1; 512]);
                write(deleted.address, freed.clone());
            }
        }));
        assert!(matches!(planned, Err(RepairError::InUse)), "at step {moment}");
    }
}

#[test]
fn a_damaged_superblock_or_copy_loses_nothing_and_is_mended() {
    let (sample, before) = sample();
    let disk = &sample.volume.disk;
    for (address, byte) in [(0, 0), (60 << 10, 0), (0, 0x5a), (60 << 10, 0x5a)] {
        block_on(disk.write_forced(address, vec![byte; 512].into())).unwrap();
        let layout = Layout { slots: Some(2), journal_bytes: None };
        let refusal = block_on(mkfs(&**disk, MkfsOptions { layout, ..MkfsOptions::default() }));
        assert!(matches!(refusal, Err(MkfsError::HoldsVolume)));
        assert!(block_on(check_cluster(&**disk, 8)).is_err());
        let report = block_on(fsck(&**disk, |_| {})).unwrap();
        assert!(report.to_string().contains(&format!("superblock at byte {address}:")), "{report}");
        assert!(!repair(disk));
        assert_eq!(list(disk), before);
    }
}

#[test]
fn the_copy_of_the_superblock_is_not_believed_once_the_disk_has_another_use() {
    let (sample, before) = sample();
    let disk = &sample.volume.disk;
    let sound = block_on(disk.read(0, 60 << 10)).unwrap();
    let changed = |changes: &[(usize, &[u8])]| {
        let mut start = sound.to_vec();
        for &(at, bytes) in changes {
            start[at..at + bytes.len()].copy_from_slice(bytes);
        }
        block_on(disk.write_forced(0, start.into())).unwrap();
    };
    let empty_partition_table: &[(usize, &[u8])] = &[(510, &[0x55, 0xaa])];
    let label_in_first_sector: &[(usize, &[u8])] = &[(0, &[0; 512]), (0, b"LABEL")];
    let label_further_on: &[(usize, &[u8])] = &[(0, &[0; 4096]), (4096, b"LABEL")];
    for other_use in [empty_partition_table, label_in_first_sector, label_further_on] {
        changed(other_use);
        let refusal = SuperblockError::Overwritten.to_string();
        let cluster = MkfsOptions::default().cluster_id;
        assert_eq!(block_on(read_geometry(&**disk)).unwrap_err().to_string(), refusal);
        assert_eq!(block_on(check_cluster(&**disk, cluster)).unwrap_err().to_string(), refusal);
        assert_eq!(block_on(Repair::plan(&**disk, |_| {})).err().unwrap().to_string(), refusal);
    }
    for flipped in [0, 8, 16, 30, 300, 511] {
        changed(&[(flipped, &[sound[flipped] ^ 0x10])]);
        assert_eq!(list(disk), before);
    }
    // The way back that the refusal names.
    changed(&[(0, &[0; 60 << 10])]);
    assert!(!repair(disk));
    assert_eq!(list(disk), before);
}

#[test]
fn an_inode_from_before_its_file_gave_up_blocks_is_damaged() {
    let (mut sample, _) = sample();
    let (geometry, volume) = (sample.volume.geometry, &mut sample.volume);
    let file = volume.create(sample.root, "file", FileType::Regular);
    let (disk, address) = (Rc::clone(&volume.disk), file.root().address);
    volume.give_blocks(file, 0, 2);
    volume.store();
    let old = volume.cache[&address].clone();

    extents::remove(volume, file, 0..2, usize::MAX).unwrap();
    volume.seal();
    sample.log_change(1, &[file.root()]);
    block_on(replay(&*disk, 1)).unwrap();
    let place = geometry.witness_place(file.root()).unwrap();
    let testimony = block_on(disk.read(place.address, geometry.sector_bytes())).unwrap();
    let witness = geometry.inode_witness(&testimony, place).unwrap();
    let ask = |sector: &[u8]| witness.check(Inode::view(sector), file.root());
    assert_eq!(ask(&old), Err(file.root().damage("has gone back to an older copy")));
    let mut namesake = old.clone();
    Inode::view_mut(&mut namesake).begin_life(1);
    assert_eq!(ask(&namesake), Ok(()));

    block_on(disk.write_forced(address, old.into())).unwrap();
    assert!(repair(&disk));
    assert!(!list(&disk).contains_key("/file"));
}

#[test]
fn an_inode_that_only_lacks_its_last_changes_is_damaged_and_a_repair_keeps_it() {
    for file_type in [FileType::Regular, FileType::Directory, FileType::Fifo] {
        let (mut sample, _) = sample();
        let inode = sample.volume.create(sample.root, "secret", file_type);
        let (disk, address) = (Rc::clone(&sample.volume.disk), inode.root().address);
        sample.volume.store();
        let (old, before) = (sample.volume.cache[&address].clone(), list(&disk));

        sample.volume.inode(inode).mode &= !0o077;
        sample.volume.seal();
        sample.log_change(1, &[inode.root()]);
        block_on(replay(&*disk, 1)).unwrap();
        assert!(block_on(fsck(&*disk, |_| {})).unwrap().is_clean());
        block_on(disk.write_forced(address, old.into())).unwrap();
        assert!(!block_on(fsck(&*disk, |_| {})).unwrap().is_clean());

        assert!(repair(&disk), "the lost change is listed");
        assert_eq!(list(&disk), before);
    }
}

/// Has a slot rename "frame" in many steps, of which the directory has taken in none.
fn leave_intents(it: &mut Sample) {
    let (slot, directory) = (it.volume.slot(), id(it.shots));
    let target = directory::Target { inode: id(it.frame), file_type: FileType::Regular };
    let mut add = |number, term, from: &str, to: &str| {
        let (from, to) = (Some(from.as_bytes()), Some(to.as_bytes()));
        let intent = intents::Intent {
            number,
            directory,
            term,
            stamp: intents::Stamp::Granted(number),
            target,
            from,
            to,
        };
        intents::add(&mut it.volume, slot, intent).unwrap();
    };
    add(5, 7, "frame", "taken in already");
    add(10, 7, "frame", "frame-10");
    (11..=40).for_each(|it| add(it, 7, &format!("frame-{}", it - 1), &format!("frame-{it}")));
    add(50, 6, "frame-40", "of an earlier term");
    let claimant = claimants::Claimant { slot: 1, incarnation: 3, term: 7, applied: 5 };
    claimants::put(&mut it.volume, it.shots, claimant).unwrap();
}

#[test]
fn fsck_counts_the_names_of_live_intents_only() {
    let (Sample { mut volume, shots, frame, .. }, _) = sample();
    let (slot, new) = (volume.slot(), volume.new_inode(FileType::Regular));
    volume.inode(new).links += 1;
    volume.inode(frame).links -= 1;
    ORPHANS.add(&mut volume, slot, id(frame)).unwrap();
    for (number, file, from, to) in [(1, new, None, Some("new")), (2, frame, Some("frame"), None)] {
        let target = directory::Target { inode: id(file), file_type: FileType::Regular };
        let [from, to] = [from, to].map(|name| name.map(str::as_bytes));
        let directory = id(shots);
        let intent = intents::Intent {
            number,
            directory,
            term: 7,
            stamp: intents::Stamp::Granted(number),
            target,
            from,
            to,
        };
        intents::add(&mut volume, slot, intent).unwrap();
    }
    for (term, applied, is_clean) in [(7, 0, true), (7, 1, false), (8, 0, false)] {
        let claimant = claimants::Claimant { slot: 1, incarnation: 3, term, applied };
        claimants::put(&mut volume, shots, claimant).unwrap();
        assert_eq!(volume.check().is_clean(), is_clean, "{claimant:?}: {}", volume.check());
    }
}

#[test]
fn a_repair_takes_intents_in_wherever_it_is_cut_short() {
    let (sample, before) = damaged(|it| {
        leave_intents(it);
        vec![it.volume.geometry.group_place(0)]
    });
    let renamed =
        |(path, sum): (&String, &u32)| (path.replace("shots/frame", "shots/frame-40"), *sum);
    let expected = Listing::from_iter(before.iter().map(renamed));
    assert_ne!(expected, before);
    can_be_cut_short(&sample, |loses, after| assert_eq!((loses, &after), (false, &expected)));
}

#[test]
fn intents_that_go_with_a_damaged_slot_are_a_loss() {
    let Outcome { before, after, loses, .. } = repaired(|it| {
        leave_intents(it);
        vec![it.slot.root()]
    });
    assert_eq!((after, loses), (before, true));
}

#[test]
fn a_repair_that_is_cut_short_leaves_no_deleted_inode_for_a_later_one_to_revive() {
    let mut deleted = None;
    let (sample, before) = damaged(|it| {
        let orphan = *deleted.insert(it.orphan(FileType::Regular));
        it.volume.give_blocks(orphan, 0, 3);
        vec![it.slot.root()]
    });
    let planned = plan(&*sample.volume.disk);
    let apply = |disk: &Rationed| block_on(planned.apply(disk)).is_ok();
    at_every_point(sample.volume.disk.medium(), apply, |disk| {
        repair(&disk);
        assert_eq!(list(&disk), before);
        assert_eq!(Volume::open(&disk).inode(deleted.unwrap()).file_type(), None);
    });
}

#[test]
fn a_repair_never_lets_in_somebody_whom_a_list_barred() {
    let entries = [Tag::Owner, Tag::OwningGroup, Tag::Mask, Tag::Others].map(|tag| (tag, None, 4));
    let (list, kind) = (AccessList::new(&entries).unwrap().encode(), ListKind::Access);
    for (value, is_flagged) in [(None, true), (Some(&list[..20]), true), (Some(&list[..]), false)] {
        let Outcome { sample, loses, .. } = repaired(|it| {
            if let Some(value) = value {
                extended_attributes::set(&mut it.volume, it.frame, kind.name(), value)
                    .unwrap()
                    .unwrap();
            }
            let inode = it.frame.inode_mut(&mut it.volume).unwrap();
            inode.set_lists(Lists::default().with(kind, is_flagged));
            inode.mode |= 0o044;
            vec![]
        });
        let inode = *sample.frame.inode(&mut Volume::open(&sample.volume.disk)).unwrap();
        let is_closed = inode.mode.get() & 0o077 == 0;
        assert_eq!([loses, is_closed, !inode.lists().has(kind)], [is_flagged; 3]);
    }
}
