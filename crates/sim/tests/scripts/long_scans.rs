//! However large a user makes a file or a tree, work on it is linear and gets nobody fenced.

use std::rc::Rc;
use std::time::Duration;

use futures::join;
use glockworks_fs::interface::ExtendedAttributeMode::Set;
use glockworks_fs::interface::{Error, InodeId, Seek, SpaceChange};
use glockworks_sim::devices::{Flaw, Host};
use glockworks_sim::files::call::{Call, Data, Name};
use glockworks_sim::files::mount::Failure;
use glockworks_sim::files::{Shape, Simulation};
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, TINY, bytes, seconds, tell_once};

/// Its cache holds about 120 blocks.
const FORGETFUL: Shape = Shape { memory_bytes: 64 << 10, ..ROOMY };
const EXTENTS: u64 = 40_000;
const SIZE: u64 = EXTENTS * 4096;
const ALLOCATE: SpaceChange = SpaceChange::Allocate { keep_size: false };

/// Two files that grow side by side have an extent for each block.
async fn fragmented(node: &Node, is_written: bool) -> InodeId {
    let files = [node.create(node.root, "one").await, node.create(node.root, "other").await];
    let page = bytes(1, 4096);
    for offset in (0..SIZE).step_by(4096) {
        for file in files {
            match is_written {
                true => node.write(file, offset, page.clone()).await,
                false => {
                    _ = node.does(Call::ChangeSpace(file, offset..offset + 4096, ALLOCATE)).await
                }
            }
        }
    }
    node.does(Call::Sync(files[0])).await;
    files[0]
}

/// Runs `work` with each request to the disk slowed down. Soon after it has begun, `bystander` must
/// get its answer within `patience`.
async fn beside<T>(
    simulation: &Rc<Simulation>,
    work: impl Future<Output = T>,
    bystander: impl Future,
    patience: Duration,
) -> T {
    let answers = || simulation.farm.nodes().map(|node| (Host::Disk.address(), node.address()));
    answers().for_each(|route| simulation.farm.links.spoil(route, Flaw::Delay(20)));
    let wait = async {
        seconds(1).await;
        let start = world().now();
        bystander.await;
        assert!(world().now() - start < patience, "waited {:?}", world().now() - start);
    };
    let (output, ()) = join!(work, wait);
    answers().for_each(|route| simulation.farm.links.restore(route, Flaw::Delay(20)));
    output
}

const BRIEFLY: Duration = Duration::from_millis(2500);

#[test]
fn seeking_a_hole_in_a_fragmented_log_lets_appends_through() {
    tell_once(FORGETFUL, async |simulation, [a, b, _]| {
        let log = fragmented(&a, true).await;
        let seek = b.does(Call::Seek(log, 0, Seek::Hole));
        let hole = beside(simulation, seek, a.write(log, SIZE, bytes(2, 10)), BRIEFLY).await;
        assert_eq!(hole.number(), SIZE + 10);

        let punched = SIZE - 8192..SIZE - 4096;
        a.does(Call::ChangeSpace(log, punched.clone(), SpaceChange::PunchHole)).await;
        assert_eq!(b.does(Call::Seek(log, 0, Seek::Hole)).await.number(), punched.start);
    });
}

#[test]
fn passing_over_many_unwritten_extents_lets_writes_through() {
    tell_once(FORGETFUL, async |simulation, [a, b, c]| {
        let file = fragmented(&a, false).await;
        let seek = b.does(Call::Seek(file, 0, Seek::Data));
        let data = beside(simulation, seek, a.write(file, SIZE, bytes(2, 10)), BRIEFLY).await;
        assert_eq!(data.number(), SIZE);

        let allocate = c.does(Call::ChangeSpace(file, 0..SIZE + 8192, ALLOCATE));
        beside(simulation, allocate, a.write(file, SIZE, bytes(3, 10)), BRIEFLY).await;
        assert_eq!(b.does(Call::Stat(file)).await.status().size, SIZE + 8192);
    });
}

#[test]
fn a_deleted_file_of_many_fragments_is_not_kept_locked_while_it_is_freed() {
    tell_once(FORGETFUL, async |simulation, [a, b, _]| {
        let file = fragmented(&a, false).await;
        beside(simulation, b.unlink("one"), a.mount.call(Call::Stat(file)), BRIEFLY).await;
    });
}

#[test]
fn a_truncate_or_a_punch_of_many_fragments_keeps_nobody_waiting() {
    // Reading the leaves of either half of the file takes over 2 s.
    const AT_ONCE: Duration = Duration::from_millis(700);
    tell_once(FORGETFUL, async |simulation, [a, b, c]| {
        let file = fragmented(&a, true).await;
        let punch = b.does(Call::ChangeSpace(file, 4096..SIZE / 2, SpaceChange::PunchHole));
        beside(simulation, punch, a.write(file, 0, bytes(2, 10)), AT_ONCE).await;
        assert_eq!(c.does(Call::Seek(file, 4096, Seek::Data)).await.number(), SIZE / 2);

        let truncate = b.does(Call::Truncate(file, SIZE / 2 + 100));
        beside(simulation, truncate, a.write(file, 0, bytes(3, 10)), AT_ONCE).await;
        // What was cut off is still being freed, and must not show through.
        c.write(file, SIZE - 1, bytes(4, 1)).await;
        assert_eq!(
            a.does(Call::Seek(file, SIZE / 2 + 4096, Seek::Data)).await.number(),
            SIZE - 4096
        );
    });
}

/// Each crash comes later than the last. The early ones meet the call, and the late ones the reaper.
#[test]
fn a_crash_leaves_a_truncate_or_a_punch_of_many_fragments_whole_or_not_begun() {
    const PART: u64 = SIZE / 10;
    tell_once(FORGETFUL, async |simulation, [a, b, _]| {
        let file = fragmented(&a, true).await;
        for round in 0..8 {
            let (end, is_punch) = (SIZE - round * PART, round % 2 == 1);
            let victim = Node::on(simulation, b.host).await;
            let call = match is_punch {
                true => Call::ChangeSpace(file, end - PART..end, SpaceChange::PunchHole),
                false => Call::Truncate(file, end - PART),
            };
            let crash = async {
                world().sleep(Duration::from_millis(10 << round)).await;
                simulation.farm.kill(victim.host);
            };
            _ = join!(victim.mount.call(call), crash);
            let size = a.does(Call::Stat(file)).await.status().size;
            assert!([end, end - PART].contains(&size), "a size of {size} in round {round}");
            if is_punch {
                let edges = [a.word(file, end - PART).await, a.word(file, end - 8).await];
                assert_eq!(edges[0], edges[1], "half a punch in round {round}");
            }
            a.does(Call::Truncate(file, end - PART)).await;
            simulation.farm.start(victim.host);
        }
    });
}

#[test]
fn a_file_of_many_fragments_can_be_truncated_on_a_full_volume() {
    tell_once(TINY, async |_, [a, b, _]| {
        let files = [a.create(a.root, "one").await, a.create(a.root, "other").await];
        let page = bytes(1, 4096);
        while a.append(files[0], page.clone()).await.is_ok() {
            _ = a.append(files[1], page.clone()).await;
        }
        let size = a.does(Call::Stat(files[0])).await.status().size;
        b.does(Call::Truncate(files[0], 100 * 4096)).await;
        b.fill_volume(files[1]).await;
        assert!(b.does(Call::Stat(files[1])).await.status().size > size * 3 / 2);
    });
}

#[test]
fn many_large_extended_attributes_can_be_listed() {
    tell_once(FORGETFUL, async |simulation, [a, b, c]| {
        let file = a.create(a.root, "file").await;
        let set = |name: String, length| {
            Call::SetExtended(file, name.into(), Data(bytes(1, length)), Set)
        };
        for number in 0..250 {
            a.does(set(format!("user.{number}"), 16 << 10)).await;
        }
        let (list, write) = (b.does(Call::ListExtended(file)), c.write(file, 0, bytes(1, 1)));
        assert_eq!(beside(simulation, list, write, BRIEFLY).await.names().len(), 250);
    });
}

#[test]
fn a_rename_deep_in_a_tree_does_not_hold_up_other_renames() {
    tell_once(ROOMY, async |simulation, [a, b, c]| {
        let make = async |parent, name| {
            a.does(Call::create(Name::new(parent, name), libc::S_IFDIR)).await.status().inode
        };
        let mut chain = vec![a.make_directory("deep").await];
        for _ in 0..300 {
            chain.push(make(chain[chain.len() - 1], "d").await);
        }
        let bottom = chain[chain.len() - 1];
        let (_, neighbour) = (make(bottom, "p").await, make(bottom, "q").await);
        let (_, elsewhere) = (a.make_directory("x").await, a.make_directory("y").await);

        let reads = simulation.farm.disk.reads();
        b.rename(Name::new(bottom, "p"), Name::new(neighbour, "p")).await.unwrap();
        assert!(simulation.farm.disk.reads() - reads < 100, "it walked to the root");

        let far = b.rename(b.name("deep"), Name::new(bottom, "loop"));
        let near = async { c.rename(c.name("x"), Name::new(elsewhere, "x")).await.unwrap() };
        let outcome = beside(simulation, far, near, BRIEFLY).await;
        assert_eq!(outcome, Err(Failure::Refused(Error::Invalid)));

        // Emptying the volume afterwards recurses, so the chain goes here.
        a.does(Call::RemoveDirectory(Name::new(neighbour, "p"))).await;
        a.does(Call::RemoveDirectory(Name::new(bottom, "q"))).await;
        for &parent in chain.iter().rev().skip(1) {
            a.does(Call::RemoveDirectory(Name::new(parent, "d"))).await;
        }
    });
}
