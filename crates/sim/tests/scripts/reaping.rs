//! One thing that cannot be freed must not hold up anything else.

use std::time::Duration;

use futures::join;
use glockworks_cluster::{Kind, LockId, Mode, Request, Wait};
use glockworks_disk::{Disk, Key};
use glockworks_format::{BLOCK_BYTES, Inode, read_geometry};
use glockworks_fs::interface::ExtendedAttributeMode::Set;
use glockworks_fs::interface::{Error, InodeId, WriteAt};
use glockworks_sim::devices::Flaw;
use glockworks_sim::farm::Fault;
use glockworks_sim::files::Simulation;
use glockworks_sim::files::call::{Call, Data};
use glockworks_sim::files::mount::Failure;
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, seconds, tell};

/// Each node's file is in a group of its own. Whichever is listed first, it is damaged in one round.
#[test]
fn a_damaged_group_does_not_keep_other_groups_space() {
    tell(ROOMY, async |simulation, [a, b, c]| {
        let medium = &simulation.farm.plan.medium;
        let geometry = read_geometry(&*medium.open()).await.unwrap();
        for damaged in 0..2 {
            let mut files = Vec::new();
            for (name, node) in [&b, &c].into_iter().enumerate() {
                let node = Node::on(simulation, node.host).await;
                files.push(node.make_file(name, bytes(1, 1 << 20)).await);
            }
            for node in [&b, &c] {
                remount(simulation, node).await;
            }
            let a = Node::on(simulation, a.host).await;
            let group = geometry.group_of_inode(files[damaged].0).unwrap();
            let address = geometry.group_place(group).address;
            let disk = medium.open();
            disk.register(Key(a.mount.who().0)).await.unwrap();
            let header = disk.read(address, BLOCK_BYTES as usize).await.unwrap();
            disk.write_forced(address, bytes(7, header.len())).await.unwrap();

            // Until then, this node may answer with other nodes' counts from before the two files.
            seconds(1).await;
            let before = a.does(Call::Usage).await.usage();
            a.unlink(0).await;
            a.unlink(1).await;
            seconds(5).await;
            let after = a.does(Call::Usage).await.usage();
            // The file's sums take one block.
            assert_eq!(after.free_bytes, before.free_bytes + (1 << 20) + BLOCK_BYTES);
            assert_eq!(after.free_inodes, before.free_inodes + 1);

            disk.write_forced(address, header).await.unwrap();
            remount(simulation, &a).await;
            // What was passed over is freed now, and must not count towards the next round.
            seconds(5).await;
        }
    });
}

/// Whichever node looks after vacant slots, in one round the other has the orphan's lock.
#[test]
fn an_orphan_that_cannot_be_locked_does_not_keep_a_node_from_its_slot() {
    tell(ROOMY, async |simulation, [a, b, c]| {
        for holder in [b.host, c.host] {
            // A joiner gets the lowest free slot, and the last round's holder may have left one.
            remount(simulation, &a).await;
            let (a, holder) =
                (Node::on(simulation, a.host).await, Node::on(simulation, holder).await);
            let file = a.make_file("orphan", bytes(1, 10)).await;
            holder.does(Call::Open(file)).await;
            a.unlink("orphan").await;
            seconds(1).await;
            holder.does(Call::SetExtended(file, bytes(b'x', 1), Data(bytes(1, 1)), Set)).await;

            let rejoin = async {
                seconds(1).await;
                simulation.farm.kill(a.host);
                seconds(7).await;
                let start = world().now();
                simulation.farm.start(a.host);
                let again = Node::on(simulation, a.host).await;
                assert_eq!(again.mount.life.slot, a.mount.life.slot);
                assert!(world().now() - start < Duration::from_secs(4));
            };
            let hang = Fault::Hang(holder.host);
            join!(simulation.farm.suffer(hang, Duration::from_secs(20)), rejoin);
            _ = holder.mount.call(Call::Close(file)).await;
        }
    });
}

#[test]
fn a_caretaker_that_gets_nowhere_makes_way_for_another() {
    tell(ROOMY, async |simulation, mut nodes| {
        seconds(5).await;
        let post = LockId::new(Kind::Slot, u64::MAX, 0);
        let has_post =
            |it: &Node| it.mount.life.member().unwrap().cached_mode(post) == Mode::Exclusive;
        nodes.sort_by_key(has_post);
        let [leaver, other, caretaker] = nodes;
        assert!(has_post(&caretaker));

        let free = async || other.does(Call::Usage).await.usage().free_inodes;
        let before = free().await;
        let file = leaver.make_file("orphan", bytes(1, 10)).await;
        leaver.does(Call::Open(file)).await;
        leaver.unlink("orphan").await;
        leaver.does(Call::Sync(file)).await;
        let geometry = read_geometry(&*simulation.farm.plan.medium.open()).await.unwrap();
        let meanwhile = async {
            simulation.farm.kill(leaver.host);
            seconds(40).await;
            assert_eq!(free().await, before);
        };
        simulation
            .farm
            .disk
            .fail_reads_of(caretaker.host, geometry.slot_table().start, meanwhile)
            .await;
        simulation.farm.start(leaver.host);
    });
}

#[test]
fn a_node_sees_the_space_of_its_own_deletions_at_once() {
    tell(ROOMY, async |_, [a, b, _]| {
        let usage = async || a.does(Call::Usage).await.usage();
        let empty = usage().await;
        let (open, cut) = (a.create(a.root, "open").await, a.create(a.root, "cut").await);
        for file in [open, cut, a.create(a.root, "plain").await] {
            a.write(file, 0, bytes(1, 1 << 20)).await;
        }
        let in_use = async || {
            let now = usage().await;
            ((empty.free_bytes - now.free_bytes) >> 20, empty.free_inodes - now.free_inodes)
        };
        assert_eq!(in_use().await, (3, 3));
        a.does(Call::Truncate(cut, 0)).await;
        assert_eq!(in_use().await, (2, 3));
        a.unlink("plain").await;
        a.does(Call::Open(open)).await;
        a.unlink("open").await;
        // Nothing is counted twice, or not at all, at any step of the reaper's.
        for _ in 0..1000 {
            assert_eq!(in_use().await, (1, 2));
            world().sleep(Duration::from_millis(1)).await;
        }
        a.does(Call::Close(open)).await;
        assert_eq!(in_use().await, (0, 1));

        a.write(cut, 0, bytes(1, 1 << 20)).await;
        b.does(Call::Open(cut)).await;
        a.unlink("cut").await;
        seconds(1).await;
        assert_eq!(in_use().await, (1, 1));
        b.does(Call::Close(cut)).await;
    });
}

#[test]
fn statfs_shows_at_once_what_other_nodes_have_written_or_still_have_open() {
    tell(ROOMY, async |_, [a, b, c]| {
        let empty = a.does(Call::Usage).await.usage();
        let in_use = async || {
            let now = a.does(Call::Usage).await.usage();
            ((empty.free_bytes - now.free_bytes) >> 20, empty.free_inodes - now.free_inodes)
        };
        let (open, plain) = (b.create(b.root, "open").await, c.create(c.root, "plain").await);
        b.write(open, 0, bytes(1, 1 << 20)).await;
        c.write(plain, 0, bytes(1, 1 << 20)).await;
        assert_eq!(in_use().await, (2, 2));
        b.does(Call::Open(open)).await;
        a.unlink("open").await;
        assert_eq!(in_use().await, (2, 2));
        a.unlink("plain").await;
        assert_eq!(in_use().await, (1, 1));
        b.does(Call::Close(open)).await;
    });
}

#[test]
fn statfs_is_up_to_date_just_after_one_that_was_abandoned() {
    tell(ROOMY, async |simulation, [a, b, _]| {
        let file = b.create(b.root, "frame").await;
        let free_bytes = async || a.does(Call::Usage).await.usage().free_bytes;
        let ask = async {
            seconds(1).await;
            let before = free_bytes().await;
            world().sleep(Duration::from_millis(10)).await;
            a.mount.cut_short(Call::Usage, Duration::from_millis(20)).await;
            b.write(file, 0, bytes(1, 1 << 20)).await;
            assert_eq!((before - free_bytes().await) >> 20, 1);
        };
        let lag = Fault::SpoilLink(a.host, b.host, Flaw::Delay(100));
        join!(simulation.farm.suffer(lag, Duration::from_secs(3)), ask);
    });
}

async fn remount(simulation: &Simulation, node: &Node) {
    let life = &Node::on(simulation, node.host).await.mount.life;
    life.ask_to_leave();
    simulation.mount_where(|new| new.life.host == life.host && new.who() != life.incarnation).await;
}

/// The whole round used to wait for it, so a full volume stayed full for as long.
#[test]
fn an_orphan_that_cannot_be_locked_does_not_keep_other_files_space() {
    tell(ROOMY, async |simulation, [a, b, c]| {
        let stuck = a.make_file("stuck", bytes(1, 1)).await;
        a.make_file("large", bytes(1, 1 << 20)).await;
        // Node a counts space as free before it has freed it, so another node must be the judge.
        seconds(3).await;
        let before = c.does(Call::Usage).await.usage();
        b.does(Call::Open(stuck)).await;
        a.unlink("stuck").await;
        b.does(Call::Stat(stuck)).await;
        a.unlink("large").await;
        let freed = async {
            world().sleep(Duration::from_millis(1200)).await;
            assert!(c.does(Call::Usage).await.usage().free_bytes >= before.free_bytes + (1 << 20));
        };
        join!(simulation.farm.suffer(Fault::Hang(b.host), Duration::from_millis(1500)), freed);
        b.does(Call::Close(stuck)).await;
    });
}

/// The caretaker frees orphans for a vacant slot. Its recalls hang, and it waits for their group
/// until its turn is over, so those past the reaper's first batch stay in its journal.
#[test]
fn an_inode_that_the_caretaker_freed_is_not_used_again_while_its_journal_has_it() {
    const FILES: usize = 300;
    tell(ROOMY, async |simulation, mut nodes| {
        let farm = &simulation.farm;
        let geometry = read_geometry(&*farm.plan.medium.open()).await.unwrap();
        let member = |node: &Node| node.mount.life.member().unwrap();
        seconds(3).await;
        nodes.sort_by_key(|it| {
            member(it).cached_mode(LockId::new(Kind::Slot, u64::MAX, 0)) == Mode::Unlocked
        });
        let [caretaker, maker, leaver] = nodes;
        let mut files = Vec::new();
        for name in 0..FILES {
            files.push(maker.create(maker.root, name).await);
            maker.does(Call::Open(files[name])).await;
        }
        maker.create(maker.root, "spare").await;
        for name in 0..FILES {
            leaver.unlink(name).await;
        }
        seconds(5).await;
        farm.kill(leaver.host);
        seconds(15).await;

        let group = geometry.group_of_inode(files[0].0).unwrap();
        let group = LockId::new(Kind::Group, group.into(), 0);
        let (keeper, process) = (member(&maker), maker.mount.life.process);
        let keep_group = async move {
            let wait = Wait::Until(glockworks_runtime::now() + Duration::from_secs(5));
            let _held = keeper.acquire(group, Request::new(Mode::Exclusive, wait)).await.unwrap();
            while !keeper.is_called_back(group) {
                world().sleep(Duration::from_millis(10)).await;
            }
            world().sleep(Duration::from_millis(1200)).await;
        };
        let close = async {
            // The last first, so that it is freed no later than any other if a round falls among these.
            for &file in files.iter().rev() {
                maker.does(Call::Close(file)).await;
            }
        };
        let use_again = async {
            join!(world().run_in(process, keep_group), close);
            farm.start(leaver.host);
            let heir = Node::on(simulation, leaver.host).await;
            assert_eq!(heir.mount.life.slot, leaver.mount.life.slot);
            seconds(2).await;
            // This brings it the group, whoever has freed the others.
            heir.unlink("spare").await;
            seconds(2).await;
            let sector = |file: InodeId| geometry.inode_address(file.0);
            let last = sector(*files.iter().max().unwrap());
            for name in 0..4 * geometry.inodes_per_group() {
                let frame = heir.create(heir.root, name).await;
                if sector(frame) == last {
                    heir.write(frame, 0, bytes(7, 10)).await;
                    heir.does(Call::Sync(frame)).await;
                    return frame;
                }
            }
            panic!("the sector was not used again");
        };
        let hang = farm.suffer(Fault::Hang(caretaker.host), Duration::from_secs(30));
        let ((), frame) = join!(hang, use_again);
        assert_eq!(maker.read(frame).await, bytes(7, 10));
    });
}

/// Its reaper lets the lock go between two transactions, and writers that never opened it make it hot.
#[test]
fn a_file_that_is_half_freed_cannot_be_opened_though_it_is_hot() {
    tell(ROOMY, async |simulation, [a, b, c]| {
        let file = a.make_file("frame", bytes(1, 1 << 16)).await;
        for name in 0..1000 {
            let name = format!("user.{name}").into();
            a.does(Call::SetExtended(file, name, Data(bytes(1, 2000)), Set)).await;
        }
        // The reaper will have to read all those attributes again, which takes it a while.
        remount(simulation, &a).await;
        let a = Node::on(simulation, a.host).await;
        a.unlink("frame").await;
        let geometry = read_geometry(&*simulation.farm.plan.medium.open()).await.unwrap();
        let is_dying = async || {
            let disk = simulation.farm.plan.medium.open();
            let sector = disk.read(geometry.inode_address(file.0), 512).await.unwrap();
            Inode::view(&sector).has_flag(Inode::DYING)
        };
        while !is_dying().await {
            world().sleep(Duration::from_millis(2)).await;
            _ = b.mount.call(Call::Stat(file)).await;
        }
        simulation.farm.kill(a.host);
        // This keeps the caretaker from finishing the job.
        let (member, process) = (b.mount.life.member().unwrap(), b.mount.life.process);
        let slot = LockId::new(Kind::Slot, a.mount.life.slot.into(), 0);
        let take_slot = async move {
            let wait = Wait::Until(glockworks_runtime::now() + Duration::from_secs(20));
            member.acquire(slot, Request::new(Mode::Exclusive, wait)).await.unwrap()
        };
        let slot = world().run_in(process, take_slot).await;
        for node in [&b, &c].iter().cycle().take(6) {
            let write = Call::Write(file, WriteAt::Offset(0), Data(bytes(0, 1)));
            _ = node.mount.call(write).await;
        }
        assert!(is_dying().await, "it was freed too soon");
        assert_eq!(b.mount.call(Call::Open(file)).await, Err(Failure::Refused(Error::Stale)));
        world().within(process, || drop(slot));
        simulation.farm.start(a.host);
    });
}
