//! The volume grows under nodes that are not told.

use glockworks_disk::{Disk, Key};
use glockworks_format::{OldGroups, grow};
use glockworks_fs::interface::Usage;
use glockworks_lock::HotPolicy;
use glockworks_sim::devices::Host;
use glockworks_sim::files::call::{Call, Name};
use glockworks_sim::files::{Shape, Simulation};
use glockworks_sim::world::{self, Detail};

use crate::stage::{Node, TINY, bytes, heat, seconds};

async fn double(simulation: &Simulation) {
    let medium = &simulation.farm.plan.medium;
    medium.grow(2 * medium.open().size_bytes());
    let (disk, key) = (medium.open(), Key(1));
    disk.register(key).await.unwrap();
    grow(&*disk, OldGroups::Refuse).await.unwrap();
    disk.preempt(key).await.unwrap();
}

async fn story(policy: HotPolicy) {
    let simulation = Simulation::start(Shape { policy, ..TINY }).await;
    let node = async |index| Node::on(&simulation, Host::Node(index)).await;
    let [a, b, c] = [node(0).await, node(1).await, node(2).await];
    let small = simulation.usage().await;
    a.fill_volume(a.make_file("filler", bytes(1, 4096)).await).await;
    double(&simulation).await;

    let frame = a.make_file("frame", bytes(2, 1 << 20)).await;
    let shot = a.make_directory("shot").await;
    let inner = Name::new(shot, "inner");
    a.does(Call::create(inner.clone(), libc::S_IFREG)).await;
    heat(frame, [&b, &c]).await;
    a.does(Call::Sync(shot)).await;
    let last = a.make_file("last", bytes(3, 1 << 20)).await;
    a.does(Call::Sync(last)).await;

    simulation.farm.alibis.suspect(a.host);
    simulation.farm.kill(a.host);
    assert_eq!(b.read(last).await, bytes(3, 1 << 20));
    assert_eq!(c.read(frame).await[1..], bytes(2, (1 << 20) - 1));
    c.does(Call::Unlink(inner)).await;
    b.unlink("frame").await;
    simulation.farm.start(a.host);
    simulation.farm.until_whole().await;

    seconds(1).await;
    let large = simulation.usage().await;
    assert!(large.total_bytes > 4 * small.total_bytes, "{small:?} became {large:?}");
    let empty =
        Usage { free_bytes: large.total_bytes, free_inodes: large.total_inodes - 1, ..large };
    simulation.check_space_comes_back(empty).await;
}

#[test]
fn nodes_that_know_only_the_old_size_read_host_replay_and_free_what_is_in_the_new_groups() {
    for (seed, policy) in (0..8).zip([HotPolicy::Defer, HotPolicy::Bounce].into_iter().cycle()) {
        let replay = format!("run this test again; it failed with seed {seed}");
        world::run(seed, replay, Detail::OnFailure, story(policy));
    }
}
