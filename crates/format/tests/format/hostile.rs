//! Garbage under a good checksum gets an error or an answer, never a panic or an endless loop.

use futures::executor::block_on;
use glockworks_format::journal::{RecordBuilder, Write};
use glockworks_format::*;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::checking::Sample;
use crate::journals::{force, open_ring};
use crate::volume::{Volume, id, small_disk};

/// Bytes that hold structure are mostly near the start or the end.
fn scribbles() -> impl Strategy<Value = Vec<(isize, u8)>> {
    let offset = prop_oneof![40isize..64, 40isize..180, -80isize..0, 0isize..4096];
    vec((offset, prop_oneof![0u8..3, any::<u8>()]), 1..4)
}

fn scribble(bytes: &mut [u8], scribbles: &[(isize, u8)]) {
    for &(offset, byte) in scribbles {
        bytes[offset.rem_euclid(bytes.len() as isize) as usize] = byte;
    }
}

/// Stops at the first error, as a transaction would.
pub fn use_everything(volume: &mut Volume, tree: Tree) -> Result<(), Damage> {
    inline::read(volume, tree)?;
    unsure_links::list(volume, tree)?;
    receipts::get(volume, tree, 0)?;
    pending_frees::list(volume, tree, 0, 100)?;
    for name in extended_attributes::list(volume, tree)? {
        extended_attributes::get(volume, tree, &name)?;
    }
    for entry in directory::list(volume, tree, 0, 100)? {
        directory::find(volume, tree, &entry.name)?;
    }
    extents::map(volume, tree, 0..u64::MAX)?;
    extents::mark_written(volume, tree, 0..100)?;
    extents::remove(volume, tree, 1..700, 1000)?;
    extents::cut(volume, tree, 720..u64::MAX)?;
    _ = extended_attributes::set(volume, tree, b"user.note", &[2; 9000])?;
    while let Some(key) = tree.first_key(volume)? {
        assert!(tree.remove(volume, key)?, "a node that empties this tree would never finish");
    }
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn in_a_metadata_block(victim: Index, scribbles in scribbles()) {
        let Sample { mut volume, root, slot, shots, scene, frame, link, .. } = Sample::new();
        ORPHANS.add(&mut volume, slot, id(link)).unwrap();
        unsure_links::add(&mut volume, link, id(root), b"unsure").unwrap();
        let trees = [root, slot, shots, scene, frame, link];
        let mut places = Vec::from(trees.map(Tree::root));
        places.extend(&volume.nodes);
        places.push(volume.geometry.group_place(0));
        let victim = *victim.get(&places);
        scribble(volume.write(victim).unwrap(), &scribbles);
        volume.check();
        volume.cache.clear();
        if victim.kind != BlockKind::GroupHeader && victim != slot.root() {
            let tree = volume.geometry.tree(victim.owner);
            _ = use_everything(&mut volume, tree);
        }
    }

    #[test]
    fn in_a_journal_record(scribbles in scribbles()) {
        let (disk, geometry) = small_disk(512);
        let mut record = RecordBuilder::new();
        let sparse: Vec<u8> = (0..512).map(|index| u8::from(index % 100 == 0)).collect();
        record.change(geometry.inode_table(0).start, Some(&[0; 512]), &sparse);
        record.forget(geometry.group_place(1).address);
        record.change(geometry.group_place(1).address, None, &[0; 4096]);
        let [Write { address, bytes }, _] = open_ring(&*disk, &geometry, 0).place(&record).unwrap();
        let mut bytes = bytes.to_vec();
        scribble(&mut bytes[..record.len()], &scribbles);
        let checksum = crc32c::crc32c(&bytes[8..record.len()]);
        bytes[4..8].copy_from_slice(&checksum.to_le_bytes());
        force(&*disk, [Write { address, bytes: bytes.into() }]);
        block_on(fsck(&*disk, |_| {})).unwrap();
        _ = block_on(replay(&*disk, 0));
        prop_assert_eq!(block_on(read_geometry(&*disk)).unwrap(), geometry);
    }

    #[test]
    fn in_a_journal_header(scribbles in scribbles()) {
        let (disk, geometry) = small_disk(512);
        let ring = open_ring(&*disk, &geometry, 0);
        let [Write { address, bytes }, _] = ring.header(ring.head());
        let mut bytes = bytes.to_vec();
        scribble(&mut bytes, &scribbles);
        seal(&mut bytes);
        force(&*disk, [Write { address, bytes: bytes.into() }]);
        let outcome = block_on(replay(&*disk, 0));
        assert!(matches!(outcome, Ok(Replayed { records: 0, .. }) | Err(VolumeError::Damaged(_))));
    }
}

#[test]
fn a_block_passes_only_in_its_own_place() {
    let mut volume = Sample::new().volume;
    volume.seal();
    let place = *volume.nodes.first().unwrap();
    let problem = |place| {
        volume
            .geometry
            .verify(&volume.cache[&volume.nodes.first().unwrap().address], place)
            .map_err(|damage| damage.problem)
    };
    assert_eq!(problem(place), Ok(()));
    assert_eq!(problem(Place { owner: 1, ..place }), Err("has another owner"));
    assert_eq!(problem(Place { address: 4096, ..place }), Err("written to the wrong address"));
    assert_eq!(problem(Place { kind: BlockKind::GroupHeader, ..place }), Err("wrong magic number"));
    assert_eq!(problem(Place { kind: BlockKind::Inode, ..place }), Err("wrong length"));
}
