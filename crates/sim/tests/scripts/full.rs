//! A full volume loses nothing, hangs nothing, and still lets files be deleted.

use std::time::Duration;

use futures::future::join_all;
use glockworks_fs::interface::{Seek, SpaceChange, WriteAt};
use glockworks_sim::files::call::{Call, Data, Name};
use glockworks_sim::files::{Shape, Volume};
use glockworks_sim::world::world;

use crate::stage::{NO_SPACE, Node, ROOMY, TINY, bytes, heat, seconds, tell, tell_once};

async fn fill(node: &Node) {
    node.fill_volume(node.make_file("filler", bytes(1, 4096)).await).await;
}

#[test]
fn a_store_to_a_hole_fails_at_the_next_sync() {
    tell(TINY, async |_, [a, b, _]| {
        let file = a.make_file("sparse", bytes(1, 4096)).await;
        a.does(Call::Truncate(file, 1 << 20)).await;
        fill(&a).await;
        heat(file, [&b, &a]).await;
        a.does(Call::Store(file, 8192, Data(bytes(2, 8)))).await;
        assert_eq!(a.mount.call(Call::Sync(file)).await, Err(NO_SPACE));
    });
}

#[test]
fn a_write_that_timed_out_does_not_fail_the_next_sync() {
    tell(TINY, async |simulation, [a, b, _]| {
        let file = a.make_file("hot", bytes(1, 4096)).await;
        fill(&a).await;
        heat(file, [&b, &a]).await;
        simulation.odds_of_timeout.set(Some(1));
        for _ in 0..10 {
            let write = Call::Write(file, WriteAt::Offset(8192), Data(bytes(2, 8)));
            assert!(a.mount.call(write).await.is_err());
        }
        simulation.odds_of_timeout.set(None);
        a.does(Call::Sync(file)).await;
    });
}

/// Under deferral each such inode needs a block of its own, to note which name is going.
#[test]
fn small_files_with_long_names_can_be_deleted_from_a_hot_directory() {
    tell(TINY, async |_, nodes| {
        let name = |number| format!("{number:0250}");
        for number in 0..200 {
            nodes[0].make_file(name(number), bytes(1, 256)).await;
        }
        fill(&nodes[0]).await;
        for (number, node) in (0..200).zip(nodes.iter().cycle()) {
            node.unlink(name(number)).await;
        }
    });
}

/// The list of blocks to free takes blocks itself.
#[test]
fn fragmented_files_can_be_truncated_and_deleted() {
    tell(TINY, async |_, [a, b, c]| {
        let directory = a.make_directory("fragments").await;
        let names = (0..4).map(|number| Name::new(directory, number.to_string()));
        let create = async |name| a.does(Call::create(name, libc::S_IFREG)).await.status().inode;
        let files = join_all(names.clone().map(create)).await;
        for &file in files.iter().cycle() {
            if a.append(file, bytes(1, 4096)).await == Err(NO_SPACE) {
                break;
            }
        }
        futures::join!(b.does(Call::Truncate(files[0], 0)), c.does(Call::Truncate(files[2], 0)));
        join_all(names.map(|name| b.does(Call::Unlink(name)))).await;
    });
}

/// An orphan that is open elsewhere gives the reaper work, which each search for room waits for.
#[test]
fn a_demote_whose_pages_find_no_room_does_not_get_its_node_fenced() {
    tell(TINY, async |_, [a, b, c]| {
        let file = a.make_file("sparse", bytes(1, 4096)).await;
        a.does(Call::Truncate(file, 1000 * 4096)).await;
        let orphan = c.make_file("orphan", bytes(1, 1)).await;
        c.does(Call::Open(orphan)).await;
        a.unlink("orphan").await;
        fill(&a).await;
        for page in 1..1000 {
            a.does(Call::Store(file, page * 4096, Data(bytes(2, 8)))).await;
        }
        assert_eq!(b.does(Call::Seek(file, 0, Seek::Hole)).await.number(), 4096);
        c.does(Call::Close(orphan)).await;
    });
}

/// A congested network makes each search for room slow, as a busy cluster does.
#[test]
fn many_stores_to_holes_do_not_hold_up_a_demote() {
    tell(TINY, async |simulation, [a, b, _]| {
        let file = a.make_file("sparse", bytes(1, 4096)).await;
        a.does(Call::Truncate(file, 1 << 20)).await;
        fill(&a).await;
        heat(file, [&b, &a]).await;
        a.does(Call::Open(file)).await;
        // An orphan that stays open keeps the reaper busy.
        let orphan = a.make_file("orphan", bytes(1, 1)).await;
        a.does(Call::Open(orphan)).await;
        a.unlink("orphan").await;
        for page in 1..256 {
            a.does(Call::Store(file, page * 4096, Data(bytes(2, 8)))).await;
        }

        simulation.farm.links.congest();
        let start = world().now();
        b.does(Call::Seek(file, 0, Seek::Data)).await;
        assert!(world().now() - start < Duration::from_secs(5));
        simulation.farm.links.decongest();

        assert_eq!(b.word(file, 255 * 4096).await, 0);
        a.does(Call::Close(file)).await;
        a.does(Call::Close(orphan)).await;
    });
}

#[test]
fn a_store_finds_the_room_that_a_delete_has_just_made() {
    tell(TINY, async |_, [a, _, _]| {
        let file = a.make_file("sparse", bytes(1, 4096)).await;
        a.does(Call::Truncate(file, 1 << 20)).await;
        fill(&a).await;
        a.does(Call::Store(file, 8192, Data(bytes(2, 8)))).await;
        assert_eq!(a.mount.call(Call::Sync(file)).await, Err(NO_SPACE));
        a.unlink("filler").await;
        a.does(Call::Store(file, 8192, Data(bytes(2, 8)))).await;
        a.does(Call::Sync(file)).await;
    });
}

/// Every search used to read all the groups six times over, and calls queued behind each other's.
#[test]
fn a_large_volume_says_soon_that_it_is_full_and_soon_has_room_again() {
    let volume = Volume { size_bytes: 500 << 30, ..Volume::ROOMY };
    tell_once(Shape { volume, ..ROOMY }, async |simulation, [a, b, c]| {
        let small = a.make_file("small", bytes(1, 1 << 20)).await;
        let (filler, file) =
            (a.make_file("filler", bytes(1, 1)).await, b.make_file("file", bytes(1, 1)).await);
        let allocate = SpaceChange::Allocate { keep_size: false };
        for start in (0..).step_by(1 << 30) {
            let piece = Call::ChangeSpace(filler, start..start + (1 << 30), allocate);
            if a.mount.call(piece).await == Err(NO_SPACE) {
                break;
            }
        }
        seconds(3).await;
        let usage = a.does(Call::Usage).await.usage();
        assert!(usage.free_bytes <= usage.total_bytes / 512);

        // Whatever scraps a node still finds, each refusal comes quickly.
        let reads = || simulation.farm.disk.reads();
        for attempt in 0..40 {
            let before = reads();
            let everything = Call::ChangeSpace(file, 0..100 << 30, allocate);
            assert_eq!(b.mount.call(everything).await, Err(NO_SPACE));
            assert!(attempt < 39 || reads() - before < 1000, "{} reads", reads() - before);
        }

        // Far too little to show in the counters, yet another node finds it.
        c.does(Call::Truncate(small, 0)).await;
        seconds(1).await;
        b.write(file, 200 << 30, bytes(2, 512 << 10)).await;
    });
}

/// A hole may need a block for its file's tree, and a deletion one for the list of what to reap.
#[test]
fn a_deletion_waits_for_the_reserve_that_others_have_used_up() {
    tell(TINY, async |_, [a, _, _]| {
        let mut holes = Vec::new();
        for number in 0..30 {
            let file = a.make_file(format!("file-{number}"), bytes(1, 32 * 4096)).await;
            let hole = |page: u64| page * 4096..(page + 1) * 4096;
            let punch = |page| Call::ChangeSpace(file, hole(page), SpaceChange::PunchHole);
            holes.extend((1..32).step_by(2).map(punch));
        }
        for number in 0..280 {
            a.make_directory(number).await;
        }
        fill(&a).await;
        let mut holes = holes.into_iter();
        while a.mount.call(holes.next().expect("the reserve has lasted")).await.is_ok() {}
        for number in 0..280 {
            a.does(Call::RemoveDirectory(a.name(number))).await;
        }
    });
}

/// Each takes the room that the other has just waited for the reaper to free.
#[test]
fn two_programs_that_fill_and_delete_files_which_both_fit_never_run_out_of_room() {
    const PIECE: u64 = 256 << 10;
    tell(TINY, async |_, [a, _, _]| {
        let pieces = a.does(Call::Usage).await.usage().free_bytes / 3 / PIECE;
        let fill_and_delete = async |name: &str, writes: bool| {
            for _ in 0..12 {
                let file = a.make_file(name, bytes(1, 1)).await;
                if writes {
                    for piece in 0..pieces {
                        a.write(file, piece * PIECE, bytes(2, PIECE as usize)).await;
                    }
                } else {
                    let allocate = SpaceChange::Allocate { keep_size: false };
                    a.does(Call::ChangeSpace(file, 0..pieces * PIECE, allocate)).await;
                }
                a.unlink(name).await;
            }
        };
        futures::join!(fill_and_delete("written", true), fill_and_delete("allocated", false));
    });
}

/// As in xfstests' generic/274. Each write splits an extent, so the file's tree would have to grow.
#[test]
fn space_that_was_set_aside_can_be_written_in_any_order() {
    const PAGES: u64 = 600;
    tell(TINY, async |_, [a, b, _]| {
        // Whatever a block held before must not show.
        fill(&a).await;
        a.unlink("filler").await;
        let (file, log) = (a.create(a.root, "file").await, a.create(a.root, "log").await);
        let allocate = SpaceChange::Allocate { keep_size: true };
        a.does(Call::ChangeSpace(file, 0..PAGES * 4096, allocate)).await;
        a.does(Call::ChangeSpace(log, 0..40 * 4096, allocate)).await;
        fill(&a).await;

        let mut expected = vec![0; (PAGES as usize - 1) * 4096];
        for (page, node) in (0..PAGES as usize).step_by(2).zip([&a, &a, &b].iter().cycle()) {
            node.write(file, page as u64 * 4096, bytes(2, 4096)).await;
            expected[page * 4096..][..4096].fill(2);
        }
        assert!(b.read(file).await == expected);
        for node in [&a, &b].iter().cycle().take(40) {
            node.append(log, bytes(3, 4096)).await.unwrap();
        }
    });
}
