//! A volume grows all at once or not at all, and no further than its group map reaches.

use futures::executor::block_on;
use glockworks_disk::{Disk, MemoryMedium};
use glockworks_format::extents::Extent;
use glockworks_format::*;

use crate::checking::Sample;
use crate::interrupted::{Rationed, at_every_point};

#[test]
fn a_growth_that_is_cut_short_leaves_a_sound_volume_of_either_size() {
    let mut sample = Sample::new();
    sample.volume.store();
    let (medium, before) = (sample.volume.disk.medium(), sample.volume.geometry);
    medium.grow(1 << 50);
    let after = block_on(grow(&*medium.fork().open(), OldGroups::Refuse)).unwrap().1;
    assert!(after.map_sectors() > before.map_sectors());
    assert_eq!(after.volume_bytes(), before.volume_bytes_max());

    // Its plan only reads, twice for each new group, so no cut within that leaves another state.
    let growth = block_on(Growth::plan(&*medium.open(), OldGroups::Refuse)).unwrap();
    let job = |disk: &Rationed| block_on(growth.apply(disk)).is_ok();
    at_every_point(medium, job, |disk| {
        assert!([before, after].contains(&block_on(read_geometry(&*disk)).unwrap()));
        assert!(block_on(fsck(&*disk, |_| {})).unwrap().is_clean());
        assert_eq!(block_on(grow(&*disk, OldGroups::Refuse)).unwrap().1, after);
        assert!(block_on(fsck(&*disk, |_| {})).unwrap().is_clean());
    });
}

#[test]
fn a_handle_and_a_geometry_from_before_the_growth_serve_the_new_groups() {
    let mut sample = Sample::new();
    sample.volume.store();
    let (old_disk, before) = (sample.volume.disk.clone(), sample.volume.geometry);
    old_disk.medium().grow(2 * old_disk.size_bytes());
    let after = block_on(grow(&*old_disk.medium().open(), OldGroups::Refuse)).unwrap().1;
    assert_eq!(block_on(read_geometry(&*old_disk)).unwrap(), after);

    let physical = after.data_blocks(after.groups() - 1).start;
    let extent = Extent { logical: 0, physical, length: 1, unwritten: false };
    let file = sample.volume.new_inode(FileType::Regular);
    extents::insert(&mut sample.volume, file, extent).unwrap();
    sample.volume.seal();
    let sector = &sample.volume.cache[&file.root().address];
    assert!(before.verify(sector, file.root()).is_err());
    assert_eq!(before.allowing_growth().verify(sector, file.root()), Ok(()));
}

/// A volume that has been doubled, and has a header and an inode in its last group. Also returns
/// what it was and what it is.
fn grown_and_used() -> (MemoryMedium, Geometry, Geometry) {
    let mut sample = Sample::new();
    sample.volume.store();
    let medium = sample.volume.disk.medium().fork();
    medium.grow(2 * sample.volume.disk.size_bytes());
    let disk = medium.open();
    let (before, after) = block_on(grow(&*disk, OldGroups::Refuse)).unwrap();
    let (group, mut header) = (after.groups() - 1, vec![0; BLOCK_BYTES as usize]);
    let id = GroupHeader::initialize(&mut header, &after, group).inode_id(0, 0);
    let mut inode = vec![0; after.sector_bytes()];
    Inode::initialize(&mut inode, &after, id, FileType::Regular.mode_bits());
    seal(&mut header);
    seal(&mut inode);
    let address = after.group_place(group).address;
    let witness = after.witness_for(address, &header).unwrap();
    for (address, bytes) in
        [witness, (address, header.into()), (after.inode_address(id), inode.into())]
    {
        block_on(disk.write_forced(address, bytes)).unwrap();
    }
    (medium, before, after)
}

fn last_group_is_blank(disk: &dyn Disk, geometry: &Geometry) -> bool {
    let group = geometry.groups() - 1;
    let start = geometry.group_place(group).address;
    let length = geometry.data_blocks(group).start * BLOCK_BYTES - start;
    block_on(disk.read(start, length as usize)).unwrap().iter().all(|&byte| byte == 0)
}

#[test]
fn groups_that_a_restore_abandoned_are_wiped_wherever_the_next_growth_is_cut_short() {
    let (medium, before, after) = grown_and_used();
    for address in [0, CLUSTER_AREA.start - SUPERBLOCK_BYTES as u64] {
        block_on(medium.open().write_forced(address, before.to_superblock().into())).unwrap();
    }
    let copy = medium.fork().open();
    assert!(block_on(grow(&*copy, OldGroups::Refuse)).is_err());
    assert_eq!(block_on(grow(&*copy, OldGroups::Keep)).unwrap(), (before, after));
    assert!(!last_group_is_blank(&*copy, &after));

    let job = |disk: &Rationed| block_on(grow(disk, OldGroups::Wipe)).is_ok();
    at_every_point(&medium, job, |disk| {
        assert_eq!(block_on(grow(&*disk, OldGroups::Wipe)).unwrap().1, after);
        assert!(last_group_is_blank(&*disk, &after));
    });
}

#[test]
fn groups_are_kept_if_only_the_superblock_has_gone_back() {
    let (medium, before, after) = grown_and_used();
    let disk = medium.open();
    block_on(disk.write_forced(0, before.to_superblock().into())).unwrap();
    assert_eq!(block_on(grow(&*disk, OldGroups::Refuse)).unwrap(), (before, after));
    assert!(!last_group_is_blank(&*disk, &after));
}

#[test]
fn a_repair_takes_back_the_groups_that_the_map_lists_wherever_it_is_cut_short() {
    let (medium, before, after) = grown_and_used();
    let (disk, group) = (medium.open(), after.groups() - 1);
    let place = after.map_place(group);
    let mut map = block_on(disk.read(place.address, after.sector_bytes())).unwrap().to_vec();
    GroupMap::insert(&mut map, group);
    seal(&mut map);
    block_on(disk.write_forced(place.address, map.into())).unwrap();
    for address in [0, CLUSTER_AREA.start - SUPERBLOCK_BYTES as u64] {
        block_on(disk.write_forced(address, before.to_superblock().into())).unwrap();
    }
    let plan = |disk: &dyn Disk| block_on(Repair::plan(disk, |_| {})).unwrap();
    let job = |disk: &Rationed| block_on(plan(&*disk.disk).apply(disk)).is_ok();
    at_every_point(&medium, job, |disk| {
        block_on(plan(&*disk).apply(&*disk.medium().open())).unwrap();
        assert_eq!(block_on(read_geometry(&*disk)).unwrap().groups(), after.groups());
        assert!(block_on(fsck(&*disk, |_| {})).unwrap().is_clean());
    });
}
