//! Races that have bitten other cluster file systems above their lock managers.

use std::time::Duration;

use futures::future::join_all;
use futures::join;
use glockworks_fs::interface::{Error, InodeId, WriteAt};
use glockworks_sim::farm::Fault;
use glockworks_sim::files::Shape;
use glockworks_sim::files::call::{Call, Data, Name};
use glockworks_sim::files::mount::{Failure, Outcome};
use glockworks_sim::world::world;

use crate::stage::{NO_SPACE, Node, ROOMY, TINY, bytes, heat, seconds, tell};

const PAST_FENCING: Duration = Duration::from_secs(12);

/// Making room means evicting dirty inodes, which means committing them and releasing their locks.
#[test]
fn reclaim_enters_manager() {
    tell(Shape { memory_bytes: 0, cached_locks: 4, ..ROOMY }, async |_, [a, b, c]| {
        let make =
            |number: u8| [&a, &b][number as usize % 2].make_file(number, bytes(number, 50_000));
        for (number, file) in (0..).zip(join_all((0..100).map(make)).await) {
            assert_eq!(c.read(file).await, bytes(number, 50_000));
        }
    });
}

/// The demote of an open file takes another lock, which pushes yet another out of a full cache.
#[test]
fn demoter_evicts() {
    tell(Shape { cached_locks: 1, ..ROOMY }, async |_, [a, b, _]| {
        let files = join_all((0..20).map(|number| a.make_file(number, bytes(0, 8)))).await;
        join_all(files.iter().map(|&file| a.does(Call::Open(file)))).await;
        let increment = async |&file| {
            join!(a.does(Call::Increment(file, 0)), b.read(file));
            assert_eq!(b.word(file, 0).await, 1);
            a.does(Call::Close(file)).await;
        };
        join_all(files.iter().map(increment)).await;
    });
}

#[test]
fn unlinked_but_open() {
    tell(TINY, async |_, [a, b, c]| {
        let file = a.make_file("doomed", bytes(1, 100_000)).await;
        b.does(Call::Open(file)).await;
        a.unlink("doomed").await;
        seconds(10).await;
        c.fill_volume(c.make_file("filler", bytes(0, 1)).await).await;

        assert_eq!(b.read(file).await, bytes(1, 100_000));
        b.does(Call::Close(file)).await;
    });
}

#[test]
fn unlinked_but_open_on_a_node_that_dies() {
    tell(ROOMY, async |simulation, [a, b, _]| {
        let file = a.make_file("doomed", bytes(1, 100_000)).await;
        b.does(Call::Open(file)).await;
        a.unlink("doomed").await;
        simulation.farm.suffer(Fault::Kill(b.host), Duration::ZERO).await;
    });
}

/// The dead node's slot still lists the old inode when its sector has become another file's.
#[test]
fn delete_after_reuse() {
    tell(TINY, async |simulation, [a, b, c]| {
        let old = join_all((0..20).map(|number| a.make_file(number, bytes(1, 10)))).await;
        join_all((0..20).map(|number| a.unlink(number))).await;
        a.does(Call::Sync(a.root)).await;
        world().sleep(world().dice.duration(Duration::ZERO..Duration::from_millis(600))).await;
        let reuse = async {
            seconds(4).await;
            join_all((0..200).map(|number| b.make_file(number, bytes(2, 10)))).await
        };
        let ((), new) = join!(simulation.farm.suffer(Fault::Kill(a.host), PAST_FENCING), reuse);

        for file in new {
            assert_eq!(c.read(file).await, bytes(2, 10));
        }
        for file in old {
            assert_eq!(c.mount.call(Call::Stat(file)).await, Err(Failure::Refused(Error::Stale)));
        }
    });
}

/// Each node needs the blocks of files that are deleted and not yet freed, by itself or by another.
#[test]
fn allocator_reaps_orphan() {
    tell(TINY, async |_, nodes| {
        let churn = async |node: &Node| {
            for _ in 0..4 {
                let at = node.name(node.host);
                match node.mount.call(Call::create(at.clone(), libc::S_IFREG)).await {
                    Ok(file) => node.fill_volume(file.status().inode).await,
                    Err(failure) => return assert_eq!(failure, NO_SPACE),
                }
                node.does(Call::Unlink(at)).await;
            }
        };
        join_all(nodes.iter().map(churn)).await;
    });
}

#[test]
fn crossed_rename() {
    tell(ROOMY, async |_, [a, b, c]| {
        let (left, right) = (c.make_directory("left").await, c.make_directory("right").await);
        let (mut one, mut other) = (Name::new(left, "one"), Name::new(right, "other"));
        c.does(Call::create(one.clone(), libc::S_IFREG)).await;
        c.does(Call::create(other.clone(), libc::S_IFREG)).await;
        for _ in 0..10 {
            let new_one = Name { directory: other.directory, ..one.clone() };
            let new_other = Name { directory: one.directory, ..other.clone() };
            let done = join!(a.rename(one, new_one.clone()), b.rename(other, new_other.clone()));
            assert!(done.0.is_ok() && done.1.is_ok(), "{done:?}");
            (one, other) = (new_one, new_other);
        }

        let (first, second) = join!(
            a.rename(a.name("left"), Name::new(right, "left")),
            b.rename(b.name("right"), Name::new(left, "right")),
        );
        assert_eq!(first.clone().err().xor(second.err()), Some(Failure::Refused(Error::Invalid)));
    });
}

/// Each node has a fill waiting for a page that the other must first have recalled.
#[test]
fn page_lock_inversion() {
    tell(ROOMY, async |_, [a, b, c]| {
        let file = c.make_file("frame", bytes(0, 8192)).await;
        let touch = async |node: &Node, offset| {
            for _ in 0..20 {
                node.does(Call::Increment(file, offset)).await;
                node.word(file, 4096 - offset).await;
            }
        };
        join!(touch(&a, 0), touch(&a, 4096), touch(&b, 4096), touch(&b, 0));
        assert_eq!((c.word(file, 0).await, c.word(file, 4096).await), (40, 40));
    });
}

/// The kernel copies a write's bytes before it asks, so what is left of this race is a write that
/// needs its own node's mapping written back, while another node is calling the lock back.
#[test]
fn fault_inside_write() {
    tell(ROOMY, async |_, [a, b, _]| {
        let file = a.make_file("frame", bytes(0, 4096)).await;
        for round in 1..20 {
            a.does(Call::Store(file, 0, Data(bytes(round, 8)))).await;
            join!(a.write(file, 8, bytes(round, 8)), b.write(file, 16, bytes(round, 8)));
            assert_eq!(b.read(file).await[..24], bytes(round, 24));
        }
    });
}

/// Blocks in a dead node's journal have since been freed, and filled with another node's data.
#[test]
fn replay_over_reuse() {
    tell(TINY, async |simulation, [a, b, c]| {
        let directory = a.make_directory("logged").await;
        let names = (0..100).map(|number| Name::new(directory, format!("{number:0200}")));
        for name in names.clone() {
            a.does(Call::create(name, libc::S_IFIFO)).await;
        }
        a.does(Call::Sync(directory)).await;
        for name in names {
            b.does(Call::Unlink(name)).await;
        }
        b.does(Call::RemoveDirectory(b.name("logged"))).await;
        seconds(2).await;
        let filler = b.make_file("filler", bytes(0xff, 4096)).await;
        b.fill_volume(filler).await;
        b.does(Call::Sync(filler)).await;

        simulation.farm.suffer(Fault::Kill(a.host), Duration::ZERO).await;
        assert!(c.read(filler).await.iter().all(|&byte| byte == 0xff));
    });
}

/// The node stalls with writes on their way to the disk, and wakes when the file is another's.
#[test]
fn paused_writer() {
    tell(ROOMY, async |simulation, [a, b, c]| {
        let file = a.make_file("contested", bytes(1, 20_000)).await;
        heat(file, [&b, &a]).await;
        let late = async { while overwrite(&a, file).await.is_ok() {} };
        let successor = async {
            seconds(1).await;
            b.write(file, 0, bytes(3, 20_000)).await;
            b.does(Call::Sync(file)).await;
        };
        join!(simulation.farm.suffer(Fault::Pause(a.host), PAST_FENCING), late, successor);
        assert_eq!(c.read(file).await, bytes(3, 20_000));
    });
}

async fn overwrite(node: &Node, file: InodeId) -> Outcome {
    node.mount.call(Call::Write(file, WriteAt::Offset(0), Data(bytes(2, 20_000)))).await?;
    node.mount.call(Call::Sync(file)).await
}
