//! What can happen between the two halves of a punch or a zeroing, when its caller has had its answer.

use std::ops::Range;

use glockworks_fs::interface::{InodeId, Operations, SpaceChange};
use glockworks_sim::files::call::Call;

use crate::stage::{Node, ROOMY, TINY, bytes, tell, tell_once};

const KINDS: [SpaceChange; 2] = [SpaceChange::PunchHole, SpaceChange::Zero { keep_size: true }];

/// Does the first half, and returns the second.
async fn begin(
    node: &Node,
    file: InodeId,
    range: Range<u64>,
    kind: SpaceChange,
) -> Option<impl Future<Output = ()>> {
    let same = range.clone();
    let begun =
        node.mount.beneath_kernel(async move |files| files.change_space(file, same, kind).await);
    let hold = begun.await.ok()??;
    Some(node.mount.beneath_kernel(async move |files| {
        files.clear(&hold, range, kind).await.expect("the second half has failed");
    }))
}

#[test]
fn a_tiny_file_can_be_punched_on_a_full_volume() {
    tell(TINY, async |_, [a, b, _]| {
        let file = a.make_file("tiny", bytes(1, 200)).await;
        a.fill_volume(a.create(a.root, "filler").await).await;
        a.does(Call::ChangeSpace(file, 8..16, SpaceChange::PunchHole)).await;
        assert_eq!(b.read(file).await, [bytes(1, 8), bytes(0, 8), bytes(1, 184)].concat());
    });
}

#[test]
fn a_zeroing_keeps_its_space_from_a_program_that_takes_all_it_can() {
    tell(TINY, async |_, [a, b, _]| {
        let file = a.make_file("file", bytes(1, 1 << 20)).await;
        let filler = a.create(a.root, "filler").await;
        let second_half = begin(&a, file, 0..1 << 20, KINDS[1]).await.unwrap();
        a.fill_volume(filler).await;
        futures::join!(second_half, a.fill_volume(filler));
        assert!(b.read(file).await == bytes(0, 1 << 20));
        a.write(file, 0, bytes(2, 1 << 20)).await;
    });
}

#[test]
fn a_zeroing_of_many_extents_reaches_them_all() {
    tell_once(ROOMY, async |_, [a, b, _]| {
        let file = a.create(a.root, "file").await;
        for page in (0..=2000).step_by(2) {
            a.write(file, page * 4096, bytes(1, 4096)).await;
        }
        a.does(Call::ChangeSpace(file, 8..2001 * 4096 - 8, KINDS[1])).await;
        let expected = [bytes(1, 8), bytes(0, 2001 * 4096 - 16), bytes(1, 8)].concat();
        assert!(b.read(file).await == expected);
    });
}

/// Each hole splits an extent, so sooner or later a file's tree needs a block.
#[test]
fn a_punch_that_was_accepted_takes_effect_when_others_have_used_up_the_reserve() {
    const PAGES: u64 = 32;
    let hole = |page: u64| page * 4096..(page + 1) * 4096;
    for kind in KINDS {
        tell(TINY, async move |_, [a, b, _]| {
            let mut files = Vec::new();
            for name in 0..30 {
                files.push(a.make_file(name, bytes(1, PAGES as usize * 4096)).await);
            }
            a.fill_volume(a.create(a.root, "filler").await).await;
            let mut holes = Vec::new();
            for page in (1..PAGES).step_by(2) {
                let mut accepted = Vec::new();
                for &file in &files {
                    accepted.extend(begin(&a, file, hole(page), kind).await.map(|it| (file, it)));
                }
                for (file, second_half) in accepted {
                    second_half.await;
                    holes.push((file, page));
                }
            }
            assert!(holes.len() < files.len() * PAGES as usize / 2, "the reserve has lasted");
            for (file, page) in holes {
                assert_eq!(b.word(file, page * 4096).await, 0);
                assert_ne!(b.word(file, page * 4096 - 8).await, 0);
            }
        });
    }
}

/// The edge of a punch changes only data, of which a small commit keeps a copy in its record.
#[test]
fn a_replay_does_not_put_a_punched_page_back_over_another_nodes() {
    tell(ROOMY, async |simulation, [a, b, c]| {
        let file = a.make_file("file", bytes(1, 4096)).await;
        let other = a.create(a.root, "other").await;
        let second_half = begin(&a, file, 8..16, SpaceChange::PunchHole).await.unwrap();
        // This takes the journal's tail past the first half.
        for _ in 0..60 {
            a.write(other, 0, bytes(1, 28 << 10)).await;
            a.does(Call::Sync(other)).await;
        }
        second_half.await;
        b.write(file, 0, bytes(2, 4096)).await;
        b.does(Call::Sync(file)).await;

        simulation.farm.alibis.suspect(a.host);
        simulation.farm.kill(a.host);
        simulation.farm.start(a.host);
        c.read(other).await;
        assert!(c.read(file).await == bytes(2, 4096));
    });
}
