//! The tree against a `BTreeMap`.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use glockworks_format::extents::Extent;
use glockworks_format::journal::RecordBuilder;
use glockworks_format::offcuts::Offcut;
use glockworks_format::*;
use proptest::prelude::*;
use rand::prelude::{IndexedRandom, Rng, SeedableRng, SliceRandom, StdRng};

use crate::volume::Volume;

/// Items of three kinds that pass the verifier. Any bytes do for an attribute's later chunks.
fn random_item(random: &mut StdRng, numbers: u64, longest: usize) -> (Key, Vec<u8>) {
    let (key, length) = match random.random_range(0..20) {
        0 => (ItemKind::Receipt.key(random.random_range(0..2)), 24),
        1 => (ItemKind::Inline.key(random.random_range(0..4)), random.random_range(1..=longest)),
        _ => (
            ItemKind::ExtendedAttribute.key(random.random_range(0..numbers) * 2 + 1),
            random.random_range(0..=longest),
        ),
    };
    (key, vec![random.random(); length])
}

fn compare_around(volume: &mut Volume, model: &BTreeMap<Key, Vec<u8>>, key: Key) {
    let tree = volume.root();
    assert_eq!(tree.get(volume, key).unwrap(), model.get(&key).map(Vec::as_slice));
    let floor = model.range(Key { number: 0, ..key }..=key).next_back();
    assert_eq!(
        tree.floor(volume, key).unwrap(),
        floor.map(|(key, value)| (key.number, &value[..]))
    );
    let mut scanned = Vec::new();
    tree.scan(volume, key, |number, value| {
        scanned.push((number, value.to_vec()));
        if scanned.len() < 12 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })
    .unwrap();
    let following = model.range(key..=Key { number: u64::MAX, ..key }).take(12);
    assert!(following.map(|(key, value)| (key.number, value.clone())).eq(scanned));
    assert_eq!(tree.first_key(volume).unwrap(), model.keys().next().copied());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn a_tree_is_an_ordered_map(
        seed: u64,
        sector_bytes in prop_oneof![3 => Just(512usize), 1 => Just(4096)],
        numbers in prop_oneof![4u64..40, 40u64..4000],
        longest in prop_oneof![Just(8), Just(200), Just(VALUE_BYTES_MAX)],
    ) {
        let mut random = StdRng::seed_from_u64(seed);
        let mut volume = Volume::new(sector_bytes);
        let tree = volume.root();
        let mut model = BTreeMap::new();
        for share_of_puts in [0.9, 0.1, 0.6] {
            for _ in 0..2 * numbers {
                let (key, value) = random_item(&mut random, numbers, longest);
                let allocated = volume.nodes_ever_allocated;
                let may_allocate = if random.random_bool(share_of_puts) {
                    tree.put(&mut volume, key, &value).unwrap();
                    let length = value.len();
                    model.insert(key, value).is_none_or(|old| old.len() < length)
                } else {
                    let removed = tree.remove(&mut volume, key).unwrap();
                    prop_assert_eq!(removed, model.remove(&key).is_some());
                    false
                };
                prop_assert!(may_allocate || volume.nodes_ever_allocated == allocated);
                volume.verify_changes();
                compare_around(&mut volume, &model, key);
                compare_around(&mut volume, &model, random_item(&mut random, numbers, 1).0);
            }
            prop_assert_eq!(volume.inode(tree).blocks.get(), volume.nodes.len() as u64);
            let report = volume.check();
            let is_structural = |problem: &Problem| problem.class != ProblemClass::Contents;
            prop_assert!(!report.problems.iter().any(is_structural), "{}", report);
        }
        let mut keys: Vec<Key> = model.keys().copied().collect();
        if random.random() {
            keys.shuffle(&mut random);
        }
        for key in keys {
            prop_assert_eq!(tree.get(&mut volume, key).unwrap(), Some(&model[&key][..]));
            prop_assert!(tree.remove(&mut volume, key).unwrap());
            volume.verify_changes();
        }
        prop_assert!(tree.is_empty(&mut volume).unwrap() && volume.nodes.is_empty());
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn a_cut_takes_exactly_its_range_and_reads_little(
        seed: u64,
        count in prop_oneof![10u64..3000, 20_000u64..40_000],
    ) {
        let mut random = StdRng::seed_from_u64(seed);
        let mut volume = Volume::new(512);
        let file = volume.new_inode(FileType::Regular);
        extended_attributes::set(&mut volume, file, b"user.note", &[2; 9000]).unwrap().unwrap();
        // They all share three blocks, which only fsck would mind.
        let physical = volume.allocate_run(3).start;
        let extent = |index| Extent { logical: index * 4, physical, length: 3, unwritten: false };
        let mut model: Vec<_> = (0..count).map(extent).collect();
        model.iter().for_each(|&extent| extents::insert(&mut volume, file, extent).unwrap());
        volume.seal();
        for _ in 0..4 {
            let start = random.random_range(0..count * 4) * u64::from(random.random_bool(0.9));
            let ends = [random.random_range(start..=count * 4), extents::LOGICAL_END];
            let range = start..*ends.choose(&mut random).unwrap();
            let offcuts = extents::cut(&mut volume, file, range.clone()).unwrap();
            let changed = volume.seal().len();
            prop_assert!(changed <= 12 && offcuts.len() < 800, "{changed}, {}", offcuts.len());

            let length = |extent: &Extent| u64::from(extent.length);
            let cut: u64 = model.iter().filter_map(|it| it.clip(&range)).map(|it| length(&it)).sum();
            prop_assert_eq!(offcuts.into_iter().map(|it| free(&mut volume, it)).sum::<u64>(), cut);
            let kept = |it: &Extent| [it.clip(&(0..range.start)), it.clip(&(range.end..u64::MAX))];
            if !range.is_empty() {
                model = model.iter().flat_map(kept).flatten().collect();
            }
            prop_assert_eq!(&extents::map(&mut volume, file, 0..u64::MAX).unwrap(), &model);
            let owned = model.iter().map(length).sum::<u64>() + volume.nodes.len() as u64;
            prop_assert_eq!(volume.inode(file).blocks.get(), owned);
        }
        let note = extended_attributes::get(&mut volume, file, b"user.note").unwrap();
        prop_assert_eq!(note, Some(vec![2; 9000]));
    }
}

/// Frees the nodes of an offcut, and returns how many data blocks it had.
fn free(volume: &mut Volume, offcut: Offcut) -> u64 {
    let Offcut::Branch(branch) = offcut else { return offcut.blocks() };
    let parts = branch.parts(volume.read(branch.place()).unwrap()).unwrap();
    assert_eq!(offcut.blocks(), 1 + parts.iter().map(|part| part.blocks()).sum::<u64>());
    volume.free(branch.place()).unwrap();
    parts.into_iter().map(|part| free(volume, part)).sum()
}

/// Whichever block of the path to an item goes back, the item's old value is not believed.
#[test]
fn a_block_that_has_gone_back_to_an_older_copy_is_damage() {
    let mut volume = Volume::new(512);
    let tree = volume.root();
    for index in 0..40 * 20 {
        tree.put(&mut volume, key(index), &VALUE).unwrap();
    }
    volume.seal();
    let old = volume.cache.clone();
    tree.put(&mut volume, key(100), &[2; 88]).unwrap();
    let path = volume.seal();
    assert_eq!(path.len(), 3);
    let older = "it or its parent has gone back to an older copy";
    for Place { address, .. } in path {
        let new = volume.cache.insert(address, old[&address].clone()).unwrap();
        assert_eq!(tree.get(&mut volume, key(100)).map_err(|it| it.problem), Err(older));
        assert_eq!(tree.remove(&mut volume, key(100)).map_err(|it| it.problem), Err(older));
        assert!(volume.check().to_string().contains(older));
        volume.cache.insert(address, new);
    }
}

fn key(index: u64) -> Key {
    ItemKind::ExtendedAttribute.key(2 * index + 1)
}

/// With their keys, forty such values fill a leaf.
const VALUE: [u8; 88] = [1; _];

#[test]
fn ascending_keys_leave_full_leaves_even_before_another_kind() {
    let mut volume = Volume::new(512);
    let tree = volume.root();
    inline::write(&mut volume, tree, b"later kind").unwrap();
    for index in 0..40 * 100 {
        tree.put(&mut volume, key(index), &VALUE).unwrap();
    }
    assert!(volume.nodes.len() <= 104, "{} nodes", volume.nodes.len());
}

#[test]
fn a_thinned_tree_gives_its_blocks_back() {
    let mut volume = Volume::new(512);
    let tree = volume.root();
    for index in 0..40 * 100 {
        tree.put(&mut volume, key(index), &VALUE).unwrap();
    }
    for index in (0..40 * 100).filter(|index| index % 20 != 0) {
        tree.remove(&mut volume, key(index)).unwrap();
    }
    assert!(volume.nodes.len() <= 20, "{} nodes for 5 leaves' worth", volume.nodes.len());
    for index in 2..40 * 100 {
        tree.remove(&mut volume, key(index)).unwrap();
    }
    assert!(volume.nodes.is_empty() && !tree.is_empty(&mut volume).unwrap());
}

#[test]
fn a_new_name_in_a_large_directory_makes_a_short_journal_entry() {
    let mut volume = Volume::new(512);
    let (root, file) = (volume.root(), volume.new_inode(FileType::Regular));
    let mut record = RecordBuilder::new();
    let mut logged = BTreeMap::<u64, Vec<u8>>::new();
    for index in 0..20_000 {
        volume.name(root, &format!("frame-{index:06}.exr"), file);
        for Place { address, .. } in volume.seal() {
            let after = &volume.cache[&address];
            record.change(address, logged.insert(address, after.clone()).as_deref(), after);
        }
    }
    let bytes_per_name = record.len() / 20_000;
    assert!(bytes_per_name < 400, "{bytes_per_name} bytes");
}
