//! A group's bitmaps against a set.

use std::collections::BTreeSet;

use glockworks_format::*;
use proptest::collection::vec;
use proptest::prelude::*;

fn geometry() -> Geometry {
    Geometry::plan(1, 1 << 30, 512, Layout::default()).unwrap()
}

proptest! {
    #[test]
    fn blocks_are_handed_out_once(steps in vec((any::<bool>(), 0u64..500, 1u32..150), 0..100)) {
        let geometry = geometry();
        let data = geometry.data_blocks(2);
        let mut block = vec![0; 4096];
        GroupHeader::initialize(&mut block, &geometry, 2);
        let mut free: BTreeSet<u64> = data.clone().collect();
        for (allocate, offset, length) in steps {
            let header = GroupHeader::view_mut(&mut block);
            let start = data.start - 10 + offset;
            let free_at = |start: u64| {
                (start..).take(length as usize).take_while(|it| free.contains(it)).count()
            };
            if allocate {
                let best = if free.contains(&start) {
                    Some(free_at(start))
                } else {
                    free.iter().map(|&it| free_at(it)).max()
                };
                let run = header.allocate(start, length);
                prop_assert_eq!(run.map(|run| run.length as usize), best);
                prop_assert!(!free.contains(&start) || run.unwrap().start == start);
                for block in run.into_iter().flat_map(|run| run.start..run.end()) {
                    prop_assert!(free.remove(&block));
                }
            } else {
                let run = Run { start, length: length / 8 + 1 };
                let used = (start..run.end()).all(|it| data.contains(&it) && !free.contains(&it));
                prop_assert_eq!(header.free(run).is_ok(), used);
                if used {
                    free.extend(start..run.end());
                }
            }
            prop_assert_eq!(header.free_blocks() as usize, free.len());
            seal(&mut block);
            geometry.verify(&block, geometry.group_place(2)).unwrap();
        }
    }
}

#[test]
fn inodes_are_handed_out_once() {
    let geometry = geometry();
    let mut block = vec![0; 4096];
    let header = GroupHeader::initialize(&mut block, &geometry, 2);
    let mut ids = Vec::new();
    while let Some(index) = header.next_free_inode(0) {
        let id = header.inode_id(index, u64::MAX - u64::from(index));
        assert_eq!(geometry.group_of_inode(id), Some(2));
        header.mark_inode(id).unwrap();
        assert!(header.mark_inode(id).is_err());
        ids.push(id);
    }
    assert_eq!((ids.len() as u64, header.free_inodes()), (geometry.inodes_per_group(), 0));
    header.free_inode(ids[70]).unwrap();
    assert!(
        header.free_inode(ids[70]).is_err() && header.free_inode(geometry.root_inode()).is_err()
    );
    assert_eq!([70, 71, u32::MAX].map(|from| header.next_free_inode(from)), [Some(70), None, None]);
}
