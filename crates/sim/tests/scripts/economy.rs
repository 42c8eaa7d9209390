//! What a call reads must not grow with the volume, or with the directory.

use glockworks_fs::interface::SpaceChange;
use glockworks_sim::files::call::{Call, Name};
use glockworks_sim::files::{Shape, Volume};

use crate::stage::{ROOMY, bytes, seconds, tell_once};

const MEBIBYTE: u64 = 1 << 20;
const ALLOCATE: SpaceChange = SpaceChange::Allocate { keep_size: false };

/// Every group that a node took used to cost it a look at 266 others.
#[test]
fn room_on_an_evenly_full_volume_is_found_in_a_few_reads() {
    let volume = Volume { size_bytes: 64 << 30, ..Volume::ROOMY };
    tell_once(Shape { volume, ..ROOMY }, async |simulation, [a, b, _]| {
        let filler = a.make_file("filler", bytes(1, 1)).await;
        let mut end = 0;
        while a.mount.call(Call::ChangeSpace(filler, end..end + (1 << 30), ALLOCATE)).await.is_ok()
        {
            end += 1 << 30;
        }
        for start in (0..end).step_by(12 * MEBIBYTE as usize) {
            a.does(Call::ChangeSpace(filler, start..start + MEBIBYTE, SpaceChange::PunchHole))
                .await;
        }
        seconds(30).await;

        let file = b.make_file("file", bytes(1, 1)).await;
        let before = simulation.farm.disk.reads();
        for start in (0..400).map(|piece| piece * MEBIBYTE) {
            b.does(Call::ChangeSpace(file, start..start + MEBIBYTE, ALLOCATE)).await;
        }
        let reads = simulation.farm.disk.reads() - before;
        assert!(reads < 4000, "{reads} reads");
    });
}

/// Every second lookup used to fetch a batch of other names' inodes.
#[test]
fn lookups_that_do_not_follow_a_long_listing_fetch_little_else() {
    let shape = Shape { memory_bytes: 6 << 20, cached_locks: 1024, ..ROOMY };
    tell_once(shape, async |simulation, [a, b, _]| {
        let directory = a.make_directory("large").await;
        let name = |number: u32| Name::new(directory, number.to_string());
        for number in 0..4000 {
            a.does(Call::create(name(number), libc::S_IFREG)).await;
        }
        b.does(Call::List(directory)).await;
        let before = simulation.farm.disk.reads();
        for number in 0..300 {
            b.does(Call::Lookup(name(number))).await;
        }
        let reads = simulation.farm.disk.reads() - before;
        assert!(reads < 1000, "{reads} reads");
    });
}
