//! Feature bits that this program does not know: compatible ones are kept, and others refused.

use std::rc::Rc;

use futures::executor::block_on;
use glockworks_disk::{Disk, MemoryDisk};
use glockworks_format::*;

use crate::volume::small_disk;

const COPY: u64 = 60 << 10;
const UNKNOWN: u64 = 1 << 63;

fn volume_with(features: Features) -> (Rc<MemoryDisk>, Geometry) {
    let (disk, geometry) = small_disk(512);
    let geometry = geometry.with_features(features);
    [0, COPY].into_iter().for_each(|at| disk.medium().decay(at, &geometry.to_superblock()));
    (disk, geometry)
}

fn stored_format(disk: &dyn Disk) -> u8 {
    block_on(disk.read(0, 512)).unwrap()[8]
}

#[test]
fn an_unknown_compatible_bit_outlives_a_growth_and_a_repair() {
    let features = Features { compatible: UNKNOWN, incompatible: 0 };
    let (disk, before) = volume_with(features);
    let medium = disk.medium();
    medium.grow(2 * disk.size_bytes());
    assert!(
        block_on(grow(&*medium.open(), OldGroups::Refuse)).unwrap().1.groups() > before.groups()
    );
    assert_eq!(block_on(read_geometry(&*disk)).unwrap().features(), features);

    medium.decay(0, &[0x5a; 512]);
    let repair = block_on(Repair::plan(&*medium.open(), |_| {})).unwrap();
    block_on(repair.apply(&*medium.open())).unwrap();
    assert!(block_on(fsck(&*disk, |_| {})).unwrap().is_clean());
    assert_eq!(block_on(read_geometry(&*disk)).unwrap().features(), features);
    assert_eq!(stored_format(&*disk), 4, "release 0.1.0 can still open it");
}

#[test]
fn an_unknown_incompatible_bit_is_refused_by_everything_whichever_superblock_is_left() {
    let plain = |geometry: Geometry| geometry.with_features(Features::default()).to_superblock();
    for harm in ["none", "the superblock is damaged", "the copy is from before the feature"] {
        let (disk, geometry) = volume_with(Features { compatible: 0, incompatible: UNKNOWN });
        assert_eq!(stored_format(&*disk), 5, "release 0.1.0 refuses any format above 4");
        match harm {
            "none" => {}
            "the superblock is damaged" => disk.medium().decay(0, &[0x5a; 512]),
            _ => disk.medium().decay(COPY, &plain(geometry)),
        }
        let disk = &*disk;
        let refusals = [
            block_on(read_geometry(disk)).unwrap_err().to_string(),
            block_on(check_cluster(disk, 0)).unwrap_err().to_string(),
            block_on(replay(disk, 0)).unwrap_err().to_string(),
            block_on(grow(disk, OldGroups::Refuse)).unwrap_err().to_string(),
            block_on(fsck(disk, |_| {})).unwrap_err().to_string(),
            block_on(Repair::plan(disk, |_| {})).err().unwrap().to_string(),
            block_on(Upgrade::plan(disk, |_| {})).err().unwrap().to_string(),
        ];
        for refusal in refusals {
            assert_eq!(refusal, SuperblockError::UnknownFeatures(UNKNOWN).to_string(), "{harm}");
        }
        assert!(matches!(block_on(check_blank(disk)), Err(MkfsError::HoldsVolume)));
    }
}
