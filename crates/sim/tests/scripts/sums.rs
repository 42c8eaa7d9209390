//! Damage to a file's data gives an error, and nothing else looks like it.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use futures::FutureExt;
use glockworks_disk::Disk;
use glockworks_fs::interface::{Error, InodeId, SpaceChange, WriteAt};
use glockworks_fs::scrub::{Scrubbed, attribute_at};
use glockworks_sim::devices::Host;
use glockworks_sim::files::Simulation;
use glockworks_sim::files::call::{Answer, Call, Data};
use glockworks_sim::files::mount::{Failure, Outcome};
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, TINY, bytes, heat, seconds, tell, tell_once};

const PAGE: u64 = 4096;

/// No two pages are alike.
fn frame(version: u8, length: u64) -> Bytes {
    (0..length).map(|at| (at / PAGE + at % 251) as u8 ^ version).collect()
}

fn write(file: InodeId, offset: u64, data: Bytes) -> Call {
    Call::Write(file, WriteAt::Offset(offset), Data(data))
}

fn damage_at<T>(inode: InodeId, offset: u64) -> Outcome<T> {
    Err(Failure::Refused(Error::DamagedData { inode, offset }))
}

async fn read(node: &Node, inode: InodeId, bytes: Range<u64>, cached: bool) -> Outcome<Bytes> {
    node.mount.call(Call::Read { inode, bytes, cached }).await.map(Answer::data)
}

async fn scrub(node: &Node, file: InodeId) -> Scrubbed {
    let mut found = Scrubbed { next: Some(0), ..Scrubbed::default() };
    while let Some(offset) = found.next {
        let step = node.does(Call::GetExtended(file, attribute_at(offset).into())).await;
        found.add(Scrubbed::decode(&step.data()).unwrap());
    }
    found
}

fn all_sound(sound_bytes: u64) -> Scrubbed {
    Scrubbed { sound_bytes, ..Scrubbed::default() }
}

/// Stops the farm, and puts each `new` block where the disk has the `old` one.
async fn tamper(simulation: &Rc<Simulation>, changes: &[(&[u8], &[u8])]) -> [Node; 3] {
    simulation.stop().await;
    let medium = simulation.farm.disk.medium();
    let disk = medium.open();
    for (old, new) in changes {
        let is_there = |&address: &u64| {
            disk.read(address, PAGE as usize).now_or_never().unwrap().unwrap().starts_with(old)
        };
        let address = (0..disk.size_bytes()).step_by(PAGE as usize).find(is_there).unwrap();
        medium.decay(address, new);
    }
    simulation.has_damaged_data.set(true);
    simulation.boot().await;
    let node = async |index| Node::on(simulation, Host::Node(index)).await;
    [node(0).await, node(1).await, node(2).await]
}

fn page_of(contents: &Bytes, page: u64) -> &[u8] {
    contents.chunks(PAGE as usize).nth(page as usize).unwrap()
}

#[test]
fn a_block_that_rots_or_goes_back_fails_alone_until_it_is_replaced() {
    const LENGTH: u64 = 300 * PAGE + 100;
    tell(TINY, async |simulation, [a, _, _]| {
        let (old, new) = (frame(1, LENGTH), frame(2, LENGTH));
        let file = a.make_file("frame", old.clone()).await;
        a.does(Call::Sync(file)).await;
        a.write(file, 0, new.clone()).await;
        let mut rotten = page_of(&new, 3).to_vec();
        rotten[world().dice.index(PAGE as usize)] ^= 1;
        let changes = [(page_of(&new, 3), &rotten[..]), (page_of(&new, 200), page_of(&old, 200))];
        let [a, b, c] = tamper(simulation, &changes).await;

        for is_hot in [false, true] {
            if is_hot {
                for node in [&a, &b].iter().cycle().take(6) {
                    node.write(file, 0, new.slice(..1)).await;
                }
            }
            for (node, cached) in [(&a, false), (&b, true), (&c, false)] {
                for page in [3, 200] {
                    let word = page * PAGE + 8..page * PAGE + 16;
                    assert_eq!(read(node, file, word, cached).await, damage_at(file, page * PAGE));
                }
                let between = read(node, file, 4 * PAGE..200 * PAGE, false).await;
                assert!(between == Ok(new.slice(4 * PAGE as usize..200 * PAGE as usize)));
                let damaged = vec![3 * PAGE..4 * PAGE, 200 * PAGE..201 * PAGE];
                let expected = Scrubbed { damaged, ..all_sound(LENGTH - 2 * PAGE) };
                assert_eq!(scrub(node, file).await, expected);
            }
            // Each would otherwise give the damage a good sum.
            let punch = SpaceChange::PunchHole;
            for call in [
                write(file, 3 * PAGE + 10, bytes(9, 10)),
                Call::Truncate(file, 3 * PAGE + 4000),
                Call::ChangeSpace(file, 3 * PAGE..3 * PAGE + 10, punch),
            ] {
                assert_eq!(b.mount.call(call).await, damage_at(file, 3 * PAGE));
            }
        }

        for page in [3, 200] {
            c.write(file, page * PAGE, Bytes::copy_from_slice(page_of(&new, page))).await;
        }
        assert!(a.read(file).await == new);
        assert_eq!(scrub(&b, file).await, all_sound(LENGTH));
    });
}

/// Each change begins from a synced file. Returns whether its overwrites are few enough to be carried.
fn change(kind: u64, file: InodeId, size: u64) -> (Vec<Call>, bool) {
    let zero = SpaceChange::Zero { keep_size: true };
    let calls = match kind {
        0 => vec![write(file, 1000, frame(2, 9000))],
        1 => vec![write(file, 1000, frame(2, 9000)), write(file, size, frame(3, 50_000))],
        2 => vec![write(file, size, frame(2, 100)), write(file, size + 100, frame(2, 5000))],
        3 => vec![Call::ChangeSpace(file, 0..4 * PAGE, zero), write(file, PAGE, frame(2, 5000))],
        4 => vec![Call::Truncate(file, 5000), write(file, 5000, frame(2, 100))],
        5 => vec![write(file, PAGE, frame(2, 5000)), Call::Truncate(file, 5000)],
        6 => vec![Call::Truncate(file, size - 50), Call::Truncate(file, size + 5000)],
        7 => return (vec![write(file, 100, frame(2, size))], false),
        _ => return (vec![write(file, 0, frame(2, size)), Call::Truncate(file, 5000)], false),
    };
    (calls, true)
}

/// The file is larger than the journal, and its sums have a leaf of their own.
#[test]
fn a_crash_at_any_write_never_looks_like_damage() {
    const SIZE: u64 = 150 * PAGE + 100;
    tell(ROOMY, async |simulation, [_, b, _]| {
        let (host, mut filled_bytes) = (Host::Node(0), 0);
        for (kind, writes) in (0..9).flat_map(|kind| (0..6).map(move |writes| (kind, writes))) {
            let a = Node::on(simulation, host).await;
            let file = a.make_file(format!("{kind}-{writes}"), frame(1, SIZE)).await;
            if world().dice.one_in(2) {
                heat(file, [&b, &a]).await;
            }
            a.does(Call::Sync(file)).await;

            let farm = Rc::clone(&simulation.farm);
            simulation.farm.alibis.suspect(host);
            simulation.farm.disk.after_writes(writes, move |_| farm.kill(host));
            let (calls, are_carried) = change(kind, file, SIZE);
            for call in calls.into_iter().chain([Call::Sync(file)]) {
                _ = a.mount.call(call).await;
            }
            simulation.farm.disk.disarm();
            simulation.farm.kill(host);
            simulation.farm.start(host);

            b.read(file).await;
            let found = scrub(&b, file).await;
            assert!(found.damaged.is_empty() && found.unsummed_bytes == 0, "{kind}: {found:?}");
            assert!(!are_carried || found.filled_bytes == 0, "{kind}: a small change lost sums");
            assert_eq!(scrub(&b, file).await, all_sound(found.sound_bytes + found.filled_bytes));
            filled_bytes += found.filled_bytes;
        }
        assert!(filled_bytes > 0, "no crash came between a withdrawal and its commit");
    });
}

/// The page goes back and forth, so it can have the same sum before and after a read that saw the other.
#[test]
fn writes_that_overtake_a_read_or_a_scrub_never_look_like_damage() {
    const SIZE: u64 = 40 * PAGE;
    tell(ROOMY, async |_, [a, b, _]| {
        let file = a.make_file("file", bytes(0, SIZE as usize)).await;
        for is_hot in [false, true] {
            let is_over = Cell::new(false);
            let store = async |node: &Node, page: u64| {
                for round in 0..60 {
                    node.does(Call::Store(file, page * PAGE, Data(bytes(round % 2, 8)))).await;
                    node.does(Call::Sync(file)).await;
                }
                is_over.set(true);
            };
            let look = async |scrubs: bool| {
                while !is_over.get() {
                    match scrubs {
                        true => assert_eq!(scrub(&a, file).await, all_sound(SIZE)),
                        false => drop(read(&a, file, 0..SIZE, false).await.unwrap()),
                    }
                }
            };
            let other = async {
                if is_hot {
                    store(&b, 39).await
                }
            };
            futures::join!(store(&a, 1), other, look(false), look(true));
        }
    });
}

#[test]
fn what_is_written_into_set_aside_space_on_a_full_volume_has_its_sums() {
    const PAGES: u64 = 600;
    tell(TINY, async |_, [a, b, _]| {
        let file = a.create(a.root, "file").await;
        let allocate = SpaceChange::Allocate { keep_size: false };
        a.does(Call::ChangeSpace(file, 0..PAGES * PAGE, allocate)).await;
        a.fill_volume(a.create(a.root, "filler").await).await;
        for page in (0..PAGES).step_by(20) {
            b.write(file, page * PAGE, frame(1, 20 * PAGE)).await;
        }
        assert_eq!(scrub(&a, file).await, all_sound(PAGES * PAGE));
    });
}

/// Each file's sums need a block of their own, and there are more files than the reserve has blocks.
#[test]
fn a_write_into_set_aside_space_works_even_when_no_room_is_left_for_sums() {
    tell_once(TINY, async |_, [a, _, _]| {
        let (allocate, mut files) = (SpaceChange::Allocate { keep_size: false }, Vec::new());
        let pages = || [63 * PAGE, 127 * PAGE].into_iter();
        for number in 0..60 {
            let file = a.create(a.root, number).await;
            for offset in pages() {
                a.does(Call::ChangeSpace(file, offset..offset + PAGE, allocate)).await;
            }
            files.push(file);
        }
        a.fill_volume(a.create(a.root, "filler").await).await;
        let mut unsummed_bytes = 0;
        for &file in &files {
            for offset in pages() {
                a.write(file, offset, frame(1, PAGE)).await;
            }
            unsummed_bytes += scrub(&a, file).await.unsummed_bytes;
        }
        assert!(unsummed_bytes > 0, "the reserve has lasted");

        a.unlink("filler").await;
        seconds(10).await;
        for &file in &files {
            unsummed_bytes -= scrub(&a, file).await.filled_bytes;
            assert_eq!(scrub(&a, file).await, all_sound(2 * PAGE));
        }
        assert_eq!(unsummed_bytes, 0);
    });
}

/// Each page has an item to itself, so the sums take whole branches.
#[test]
fn a_punch_or_a_truncate_frees_the_room_of_the_sums() {
    const STRIDE: u64 = 64 * PAGE;
    tell_once(ROOMY, async |simulation, [a, b, _]| {
        let file = a.create(a.root, "sparse").await;
        let free_bytes = async || {
            seconds(30).await;
            simulation.usage().await.free_bytes
        };
        let before = free_bytes().await;
        let punch = Call::ChangeSpace(file, STRIDE..400 * STRIDE, SpaceChange::PunchHole);
        for cut in [punch, Call::Truncate(file, STRIDE)] {
            for number in 1..=400 {
                a.write(file, number * STRIDE - PAGE, frame(1, PAGE)).await;
            }
            b.does(cut).await;
            assert_eq!(scrub(&a, file).await, all_sound(PAGE));
            // The page, and at most one node of the tree.
            assert!(before - free_bytes().await <= 2 * PAGE);
        }
    });
}
