//! Each kind of item against a model.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};

use glockworks_format::directory::Target;
use glockworks_format::extents::Extent;
use glockworks_format::receipts::Receipt;
use glockworks_format::*;
use proptest::collection::vec;
use proptest::prelude::*;

use crate::volume::{Volume, id};

const LOGICAL_BLOCKS: u64 = 2000;

/// For each logical block, the physical one and whether it is unwritten.
type BlockMap = BTreeMap<u64, (u64, bool)>;

fn by_block(extents: &[Extent]) -> BlockMap {
    let blocks = extents.iter().flat_map(|extent| {
        (0..u64::from(extent.length))
            .map(|step| (extent.logical + step, (extent.physical + step, extent.unwritten)))
    });
    blocks.collect()
}

fn within(model: &BlockMap, range: Range<u64>) -> BlockMap {
    model.range(range).map(|(&logical, &block)| (logical, block)).collect()
}

#[derive(Clone, Debug)]
enum Edit {
    Fill { unwritten: bool, contiguous: bool },
    Punch { limit: usize },
    MarkWritten,
}

fn edits() -> impl Strategy<Value = Vec<(Edit, Range<u64>)>> {
    let edit = prop_oneof![
        4 => any::<(bool, bool)>()
            .prop_map(|(unwritten, contiguous)| Edit::Fill { unwritten, contiguous }),
        1 => (0usize..4).prop_map(|limit| Edit::Punch { limit }),
        1 => Just(Edit::MarkWritten),
    ];
    let range =
        (0..LOGICAL_BLOCKS - 20, 0u64..20).prop_map(|(start, length)| start..start + length);
    vec((edit, range), 0..1500)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn extents_map_each_block_as_a_table_would(edits in edits()) {
        let mut volume = Volume::new(512);
        let file = volume.new_inode(FileType::Regular);
        let base = volume.geometry.data_blocks(1).start;
        let mut model = BlockMap::new();
        for (edit, range) in edits {
            match edit {
                Edit::Fill { unwritten, contiguous } => {
                    let length =
                        range.clone().take_while(|block| !model.contains_key(block)).count();
                    let physical = base + range.start + if contiguous { 0 } else { 500 };
                    let new =
                        Extent { logical: range.start, physical, length: length as u32, unwritten };
                    if length > 0 {
                        extents::insert(&mut volume, file, new).unwrap();
                        model.extend(by_block(&[new]));
                    } else if !range.is_empty() {
                        assert!(
                            extents::insert(&mut volume, file, Extent { length: 1, ..new })
                                .is_err()
                        );
                    }
                }
                Edit::Punch { limit } => {
                    let removed = extents::remove(&mut volume, file, range.clone(), limit).unwrap();
                    for (logical, block) in by_block(&removed) {
                        prop_assert!(range.contains(&logical));
                        prop_assert_eq!(model.remove(&logical), Some(block));
                    }
                    let finished =
                        removed.len() < limit && within(&model, range.clone()).is_empty();
                    prop_assert!(finished || removed.len() == limit);
                }
                Edit::MarkWritten => {
                    extents::mark_written(&mut volume, file, range.clone()).unwrap();
                    model.range_mut(range.clone()).for_each(|(_, block)| block.1 = false);
                }
            }
            volume.verify_changes();
            let around = range.start.saturating_sub(9)..range.end + 9;
            let mapped = extents::map(&mut volume, file, around.clone()).unwrap();
            prop_assert_eq!(by_block(&mapped), within(&model, around));
        }
        let all = extents::map(&mut volume, file, 0..u64::MAX).unwrap();
        prop_assert_eq!(&by_block(&all), &model);
        for pair in all.windows(2) {
            let adjacent =
                pair[0].logical_end() == pair[1].logical && pair[0].run().end() == pair[1].physical;
            prop_assert!(
                !adjacent || pair[0].unwritten != pair[1].unwritten,
                "not joined: {:?}",
                pair
            );
        }
        prop_assert_eq!(volume.inode(file).blocks.get(), (model.len() + volume.nodes.len()) as u64);

        let allocated = volume.nodes_ever_allocated;
        for end in [LOGICAL_BLOCKS / 2, 0] {
            extents::remove(&mut volume, file, end..u64::MAX, usize::MAX).unwrap();
        }
        prop_assert_eq!(
            (volume.inode(file).blocks.get(), volume.nodes_ever_allocated),
            (0, allocated)
        );
    }

    #[test]
    fn a_listing_shows_once_each_name_that_stays(
        changes in vec((0usize..600, prop::bool::weighted(0.7)), 0..2000),
    ) {
        let mut volume = Volume::new(512);
        let (root, file) = (volume.root(), volume.new_inode(FileType::Regular));
        let mut model = BTreeMap::new();
        let (mut position, mut unlisted) = (0, BTreeSet::new());
        let mut listed = BTreeSet::new();
        for (step, (number, present)) in changes.into_iter().enumerate() {
            let name = format!("{number:x<width$}-", width = number % 255).into_bytes();
            let inode = volume.group().inode_id(1, step as u64);
            let target = Target { inode, file_type: volume.inode(file).file_type().unwrap() };
            prop_assert_eq!(
                directory::find(&mut volume, root, &name).unwrap(),
                model.get(&name).copied()
            );
            if present {
                let replaced = directory::insert(&mut volume, root, &name, target).unwrap();
                prop_assert_eq!(replaced, Ok(model.insert(name, target)));
            } else {
                prop_assert_eq!(
                    directory::remove(&mut volume, root, &name).unwrap(),
                    model.remove(&name)
                );
                unlisted.remove(&name);
            }
            prop_assert_eq!(volume.inode(root).entries.get(), model.len() as u64);
            volume.verify_changes();

            let batch = directory::list(&mut volume, root, position, 3).unwrap();
            if batch.is_empty() {
                prop_assert!(unlisted.is_empty());
                (position, unlisted, listed) =
                    (0, model.keys().cloned().collect(), BTreeSet::new());
            }
            for entry in batch {
                prop_assert_eq!(entry.target, model[&entry.name]);
                position = entry.next_position;
                unlisted.remove(&entry.name);
                prop_assert!(listed.insert(entry.name));
            }
        }
    }

    #[test]
    fn extended_attributes_keep_their_values(
        changes in vec(
            (1usize..8, prop::option::of(prop_oneof![0usize..1100, 65_000usize..=65_536])),
            0..30,
        ),
    ) {
        let mut volume = Volume::new(512);
        let root = volume.root();
        let mut model = BTreeMap::new();
        for (number, length) in changes {
            let name = vec![b'n'; NAME_BYTES_MAX / number];
            if let Some(length) = length {
                let value: Vec<u8> =
                    (0..length).map(|index| (index % 251 + length) as u8).collect();
                extended_attributes::set(&mut volume, root, &name, &value).unwrap().unwrap();
                model.insert(name.clone(), value);
            } else {
                let removed = extended_attributes::remove(&mut volume, root, &name).unwrap();
                prop_assert_eq!(removed, model.remove(&name).is_some());
            }
            prop_assert_eq!(
                extended_attributes::contains(&mut volume, root, &name),
                Ok(length.is_some())
            );
            let mut found = BTreeMap::new();
            for name in extended_attributes::list(&mut volume, root).unwrap() {
                let value = extended_attributes::get(&mut volume, root, &name).unwrap();
                found.insert(name, value.unwrap());
            }
            prop_assert!(found == model);
        }
        let report = volume.check();
        prop_assert!(report.is_clean(), "{}", report);
    }

    #[test]
    fn inline_data_is_what_was_last_written(contents in vec(vec(any::<u8>(), 0..=4096), 1..5)) {
        let mut volume = Volume::new(512);
        let file = volume.new_inode(FileType::Regular);
        for bytes in contents.into_iter().chain([Vec::new()]) {
            inline::write(&mut volume, file, &bytes).unwrap();
            volume.verify_changes();
            prop_assert_eq!(inline::read(&mut volume, file).unwrap(), bytes);
        }
        prop_assert!(volume.nodes.is_empty());
    }
}

#[test]
fn a_tiny_file_needs_no_block() {
    let mut volume = Volume::new(512);
    let file = volume.new_inode(FileType::Regular);
    let most = inline::bytes_within_inode(&volume.geometry);
    inline::write(&mut volume, file, &vec![1; most]).unwrap();
    assert_eq!(volume.nodes.len(), 0);
    inline::write(&mut volume, file, &vec![1; most + 1]).unwrap();
    assert_eq!(volume.nodes.len(), 1);
}

/// Real collisions cannot be found, so other names are planted under the hash of `name`.
fn plant_collisions(volume: &mut Volume, name: &[u8], others: &[Vec<u8>]) -> Target {
    let root = volume.root();
    let target = Target { inode: id(root), file_type: FileType::Directory };
    let mut take_item = |name: &[u8]| {
        directory::insert(volume, root, name, target).unwrap().unwrap();
        let key = root.first_key(volume).unwrap().unwrap();
        let value = root.get(volume, key).unwrap().unwrap().to_vec();
        directory::remove(volume, root, name).unwrap();
        (key, value)
    };
    let bucket: Vec<u8> = others.iter().flat_map(|other| take_item(other).1).collect();
    let key = take_item(name).0;
    root.put(volume, key, &bucket).unwrap();
    target
}

#[test]
fn names_that_share_a_hash_are_kept_apart() {
    let mut volume = Volume::new(512);
    let root = volume.root();
    let target = plant_collisions(&mut volume, b"mine", &[b"other".to_vec()]);
    assert_eq!(directory::find(&mut volume, root, b"mine"), Ok(None));
    assert_eq!(directory::insert(&mut volume, root, b"mine", target), Ok(Ok(None)));
    let listed = directory::list(&mut volume, root, 0, 1).unwrap();
    assert_eq!(
        listed.iter().map(|entry| &entry.name[..]).collect::<Vec<_>>(),
        [&b"other"[..], b"mine"]
    );
    assert_eq!(directory::list(&mut volume, root, listed[0].next_position, 9).unwrap(), listed);
    assert_eq!(directory::list(&mut volume, root, listed[1].next_position, 9).unwrap(), []);
    assert_eq!(directory::remove(&mut volume, root, b"mine"), Ok(Some(target)));
    assert_eq!(directory::list(&mut volume, root, 0, 9).unwrap()[0].name, b"other");
}

#[test]
fn a_full_bucket_refuses_another_name() {
    let mut volume = Volume::new(512);
    let (root, name) = (volume.root(), [b'z'; 255]);
    let target =
        plant_collisions(&mut volume, &name, &[b'a', b'b', b'c'].map(|byte| vec![byte; 255]));
    assert_eq!(directory::insert(&mut volume, root, &name, target), Ok(Err(directory::Collision)));
    assert_eq!(directory::list(&mut volume, root, 0, 9).unwrap().len(), 3);
}

#[test]
fn the_small_kinds_come_back_as_they_went_in() {
    let mut volume = Volume::new(512);
    let (root, slot, file) = (volume.root(), volume.slot(), volume.new_inode(FileType::Regular));
    let receipt = Receipt { incarnation: 1, sequence: 2, result: 3 };
    receipts::put(&mut volume, file, 1, receipt).unwrap();
    let first = unsure_links::add(&mut volume, file, id(root), b"first").unwrap();
    let second = unsure_links::add(&mut volume, file, id(root), b"second").unwrap();
    assert_eq!(unsure_links::remove(&mut volume, file, first), Ok(true));
    let run = volume.allocate_run(5);
    pending_frees::add(&mut volume, slot, run).unwrap();
    PENDING_INODES.add(&mut volume, slot, id(root)).unwrap();
    ORPHANS.add(&mut volume, slot, id(file)).unwrap();
    volume.verify_changes();

    assert_eq!(receipts::get(&mut volume, file, 0), Ok(None));
    assert_eq!(receipts::get(&mut volume, file, 1), Ok(Some(receipt)));
    let link =
        unsure_links::UnsureLink { number: second, directory: id(root), name: b"second".into() };
    assert_eq!(unsure_links::list(&mut volume, file), Ok(vec![link]));
    assert_eq!(pending_frees::list(&mut volume, slot, 0, 9), Ok(vec![run]));
    assert_eq!(PENDING_INODES.list(&mut volume, slot, 0, 9), Ok(vec![id(root)]));
    assert_eq!(ORPHANS.list(&mut volume, slot, 0, 9), Ok(vec![id(file)]));
    assert_eq!(ORPHANS.list(&mut volume, slot, id(file) + 1, 9), Ok(vec![]));
    extents::scan(&mut volume, file, 0..u64::MAX, |extent| -> ControlFlow<()> {
        panic!("{extent:?} is of another kind")
    })
    .unwrap();
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn sums_are_kept_as_a_table_would_keep_them(
        edits in vec((0u8..8, 0u64..8000, 0u64..300), 0..200),
    ) {
        let mut volume = Volume::new(512);
        let file = volume.new_inode(FileType::Regular);
        let mut model = vec![sums::Sum::NONE; 16_000];
        for (number, (edit, start, length)) in edits.into_iter().enumerate() {
            if edit == 0 {
                let range = start..start + 20 * length;
                model[range.start as usize..range.end as usize].fill(sums::Sum::NONE);
                sums::cut(&mut volume, file, range).unwrap();
            } else {
                let new = &mut model[start as usize..][..length as usize];
                for (place, sum) in new.iter_mut().enumerate() {
                    *sum = sums::Sum::of([number, place].map(usize::to_le_bytes).as_flattened());
                }
                sums::put(&mut volume, file, start, new).unwrap();
            }
        }
        assert!(sums::get(&mut volume, file, 0..16_000).unwrap() == model);
        sums::cut(&mut volume, file, 0..extents::LOGICAL_END).unwrap();
        assert!(file.is_empty(&mut volume).unwrap());
    }
}
