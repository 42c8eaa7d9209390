//! The tree against a `BTreeMap`.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use glockworks_format::journal::RecordBuilder;
use glockworks_format::*;
use proptest::prelude::*;
use rand::prelude::{Rng, SeedableRng, SliceRandom, StdRng};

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
