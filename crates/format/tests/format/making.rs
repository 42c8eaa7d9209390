//! Layouts, mkfs and the superblock.

use futures::executor::block_on;
use glockworks_disk::{Disk, MemoryDisk, MemoryMedium};
use glockworks_format::*;
use proptest::prelude::*;

use crate::interrupted::{Rationed, at_every_point};

const FORCE: MkfsOptions = MkfsOptions {
    force: true,
    keeps_ledger: false,
    layout: Layout { slots: None, journal_bytes: None },
    cluster_id: 0,
};

#[test]
fn a_volume_is_refused_to_any_cluster_but_its_own() {
    let disk = MemoryMedium::new(1 << 28, 512).open();
    block_on(check_cluster(&*disk, 8)).expect("a blank disk is nobody's");
    block_on(mkfs(&*disk, MkfsOptions { cluster_id: 7, ..MkfsOptions::default() })).unwrap();
    block_on(check_cluster(&*disk, 7)).unwrap();
    assert!(matches!(
        block_on(check_cluster(&*disk, 8)),
        Err(VolumeError::Superblock(SuperblockError::OtherCluster { ours: 8, theirs: 7 }))
    ));
}

#[test]
fn a_new_volume_is_clean_at_any_size() {
    for (size, sector_bytes) in [(1 << 28, 512), (1 << 30, 4096), (40 << 40, 512), (1 << 50, 512)] {
        let medium = MemoryMedium::new(size, sector_bytes);
        let disk = medium.open();
        let geometry = block_on(mkfs(&*disk, MkfsOptions::default())).unwrap();
        assert_eq!(medium.unflushed_sectors(), 0);
        assert_eq!(block_on(read_geometry(&*disk)).unwrap(), geometry);
        let report = block_on(fsck(&*disk, |_| {})).unwrap();
        assert!(report.is_clean(), "{report}");
        assert_eq!((report.directories, report.used_inodes, report.used_blocks), (1, 1, 0));
        assert_eq!(block_on(replay(&*disk, 3)).unwrap(), Replayed { records: 0, blocks: 0 });
    }
}

#[test]
fn the_farms_volume_is_nearly_all_data() {
    let geometry = Geometry::plan(1, 40 << 40, 512, Layout::default()).unwrap();
    assert!(geometry.total_blocks() * BLOCK_BYTES > (40 << 40) / 100 * 96);
    assert!(geometry.total_inodes() > 300_000_000);
    assert_eq!(geometry.slots(), 4096);
}

#[test]
fn a_disk_in_use_is_formatted_only_by_force() {
    let disk = MemoryDisk::new(1 << 30);
    block_on(disk.write(1024, vec![7; 512].into())).unwrap();
    let refusal = block_on(mkfs(&*disk, MkfsOptions::default()));
    assert!(matches!(refusal, Err(MkfsError::HoldsOtherData)));
    let old = block_on(mkfs(&*disk, FORCE)).unwrap();
    assert!(matches!(block_on(mkfs(&*disk, MkfsOptions::default())), Err(MkfsError::HoldsVolume)));

    let mut header = vec![0; 4096];
    GroupHeader::initialize(&mut header, &old, 1);
    seal(&mut header);
    old.verify(&header, old.group_place(1)).unwrap();
    block_on(disk.write(CLUSTER_AREA.start, vec![7; 512].into())).unwrap();
    let new = block_on(mkfs(&*disk, FORCE)).unwrap();
    assert!(new.verify(&header, new.group_place(1)).unwrap_err().is_unwritten());
    assert_eq!(block_on(disk.read(CLUSTER_AREA.start, 512)).unwrap(), vec![0; 512]);
}

#[test]
fn data_behind_an_empty_first_block_is_destroyed_only_by_force() {
    for address in [4 << 10, 64 << 10, 1 << 20, (1 << 30) - (64 << 10), (1 << 30) - 512] {
        let disk = MemoryDisk::new(1 << 30);
        block_on(disk.write(address, vec![7; 512].into())).unwrap();
        let refusal = block_on(mkfs(&*disk, MkfsOptions::default()));
        assert!(matches!(refusal, Err(MkfsError::HoldsOtherData)), "{address}");
        assert_eq!(disk.medium().stored_bytes(), 512);
        block_on(mkfs(&*disk, FORCE)).unwrap();
    }
}

#[test]
fn a_first_format_that_is_cut_short_can_be_run_again_without_force() {
    let layout = Layout { slots: Some(2), journal_bytes: None };
    let options = MkfsOptions { layout, ..MkfsOptions::default() };
    let job = |rationed: &Rationed| block_on(mkfs(rationed, options)).is_ok();
    at_every_point(&MemoryMedium::new(1 << 28, 512), job, |disk| {
        assert!(matches!(block_on(mkfs(&*disk, options)), Ok(_) | Err(MkfsError::HoldsVolume)));
    });
}

#[test]
fn a_superblock_that_is_not_ours_is_refused_with_the_reason() {
    let geometry = Geometry::plan(1, 1 << 30, 512, Layout::default()).unwrap();
    let with_byte = |offset: usize, byte| {
        let mut bytes = geometry.to_superblock();
        bytes[offset] = byte;
        Geometry::from_superblock(&bytes).unwrap_err()
    };
    assert_eq!(with_byte(0, b'X'), SuperblockError::Foreign);
    assert_eq!(with_byte(8, 6), SuperblockError::UnknownFormat(6));
    assert_eq!(with_byte(20, 9), SuperblockError::Checksum);
    assert!(matches!(geometry.fits(1 << 29, 512), Err(SuperblockError::DiskTooSmall { .. })));
    assert!(matches!(geometry.fits(1 << 30, 4096), Err(SuperblockError::SectorsTooLarge { .. })));
    assert!(matches!(
        block_on(replay(&*MemoryDisk::new(1 << 30), 0)),
        Err(VolumeError::Superblock(SuperblockError::Blank))
    ));
}

proptest! {
    #[test]
    fn the_regions_follow_each_other_within_the_disk(
        size in (24u32..56).prop_flat_map(|bits| 1u64 << bits..2 << bits),
        sector_bytes in prop_oneof![Just(512u32), Just(4096)],
        slots in prop::option::of(1u32..4096),
    ) {
        let plan = Geometry::plan(1, size, sector_bytes, Layout { slots, journal_bytes: None });
        let Ok(geometry) = plan else {
            prop_assert!(matches!(plan, Err(LayoutError::TooSmall { .. })), "{:?}", plan);
            return Ok(());
        };
        let last = geometry.groups() - 1;
        let bounds = [
            CLUSTER_AREA.end,
            geometry.slot_table().start,
            geometry.slot_table().end,
            geometry.journal(0).start,
            geometry.journal(geometry.slots() - 1).end,
            geometry.map_place(0).address,
            geometry.map_place(last).address + u64::from(sector_bytes),
            geometry.group_place(0).address,
            geometry.group_place(last).address,
            geometry.inode_table(last).start - BLOCK_BYTES,
            geometry.inode_table(last).end,
            geometry.data_blocks(last).start * BLOCK_BYTES,
            geometry.data_blocks(last).end * BLOCK_BYTES,
            size,
        ];
        prop_assert!(bounds.is_sorted(), "{:?}", bounds);
        let blocks = geometry.data_blocks(last);
        let groups = [blocks.start - 1, blocks.start, blocks.end - 1, blocks.end]
            .map(|block| geometry.group_of_block(block));
        prop_assert_eq!(groups, [None, Some(last), Some(last), None]);
    }

    #[test]
    fn no_superblock_leads_to_a_panic(
        changes in prop::collection::vec((12usize..52, any::<u8>()), 1..4),
    ) {
        let mut bytes = Geometry::plan(1, 1 << 40, 512, Layout::default()).unwrap().to_superblock();
        for (offset, byte) in changes {
            bytes[offset] = byte;
        }
        let checksum = crc32c::crc32c(&bytes[8..512]);
        bytes[4..8].copy_from_slice(&checksum.to_le_bytes());
        if let Ok(geometry) = Geometry::from_superblock(&bytes) {
            let last = geometry.groups() - 1;
            prop_assert_eq!(geometry.group_of_block(geometry.data_blocks(last).start), Some(last));
        }
    }
}
