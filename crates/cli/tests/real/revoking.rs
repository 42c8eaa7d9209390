//! What a node's certificate cannot do, and how it is revoked.

use std::fs;
use std::net::SocketAddr;

use glockworks_cli::{Config, Wiring};
use glockworks_cluster::{Hold, Order, ask_member, give_order, observer::Question, read_view};
use glockworks_disk::{DiskError, StoreClient};
use glockworks_net::{NetError, Service, is_revocation};
use glockworks_runtime::{block_on, timeout};

use crate::farm::{Farm, Job, eventually, glockworks, seconds};
use crate::publishers::Publishers;
use crate::snapshots::mounts;

pub fn certify(farm: &Farm, name: &str, folder: &str) -> Config {
    farm.run(&format!("certify {name} {}", farm.path(folder).display())).succeeds();
    Config::load(&farm.path(folder)).unwrap()
}

pub fn run_on(machine: &Config, words: &str) -> Job {
    Job::start(glockworks(words).current_dir(&machine.folder))
}

fn wiring(machine: &Config) -> Wiring {
    Wiring::for_any_machine(machine, None).unwrap()
}

fn mount(machine: &Config, name: &str) -> Job {
    fs::create_dir_all(machine.folder.join("mnt")).unwrap();
    let node = run_on(machine, &format!("mount mnt --name {name}"));
    eventually("it is mounted", seconds(60), || machine.folder.join("mnt/log").exists());
    node
}

#[test]
// needs: kind=busy cores=2 seconds=10
fn a_nodes_certificate_may_look_but_not_serve_or_give_orders() {
    let farm = Farm::start("--nodes 1 --size 1G");
    let machine = certify(&farm, "render-07", "seven");
    for words in ["status", "locks", "top --interval 0.1"] {
        run_on(&machine, words).succeeds();
    }
    let roles = ["master --index 0", "etcd --index 0"];
    let orders =
        ["fence node-0", "drain master-0", "grow", "format --force", "fsck", "snapshot create x"];
    for words in roles.into_iter().chain(orders) {
        assert!(run_on(&machine, words).fails().contains("certify --server"), "{words}");
    }

    // The servers refuse too, whatever the machine's own program does.
    block_on(async {
        let (wiring, config) = (wiring(&machine), farm.config());
        let (network, relayed) = (wiring.network(), wiring.view_store().unwrap());
        let victim = read_view(&*relayed).await.unwrap().unwrap().elder().unwrap();
        assert!(
            give_order(&*network, config.masters.addresses[0], Order::Fence(victim)).await.is_err()
        );
        assert!(read_view(&wiring.view_store_at(&config.etcd.addresses).unwrap()).await.is_err());
        let store = StoreClient::new(wiring.transport.clone(), config.store().unwrap().address);
        assert_eq!(store.grow(2 << 30).await, Err(DiskError::Reserved));
        assert_eq!(store.hold(seconds(1)).await.err(), Some(DiskError::Reserved));
        assert!(
            Hold::begin(&*network, &*relayed, store.open().await.unwrap(), seconds(1))
                .await
                .is_err()
        );
        let impostor =
            network.listen(SocketAddr::from(([127, 0, 0, 1], 0)), Service::Locks).unwrap();
        let greeted =
            self::wiring(&config).network().connect(impostor.address(), Service::Locks).await;
        assert!(matches!(greeted, Err(NetError::NoServer)));
    });
    assert!(farm.log("etcd-0").contains("incompatible key usage"));
    assert!(farm.is_healthy() && !farm.log("node-0").contains("incarnation is over"));
    farm.stop_and_check();
}

#[test]
// needs: kind=busy cores=2 seconds=40
fn a_revoked_machine_is_shut_out_for_good_while_the_others_work_on() {
    let farm = Farm::start("--nodes 2 --size 2G");
    let load = Publishers::start(&mounts(&farm, 2));
    let (stolen, other) =
        (certify(&farm, "render-07", "seven"), certify(&farm, "render-08", "eight"));
    assert!(farm.run("revoke render-7").fails().contains("no machine called render-7"));
    assert!(run_on(&stolen, "revoke render-08").fails().contains("where `init` was run"));
    let (victim, bystander) = (mount(&stolen, "render-07"), mount(&other, "render-08"));

    block_on(async {
        let wiring = wiring(&stolen);
        let (disk, store) = (wiring.reach_disk().await.unwrap(), wiring.view_store().unwrap());
        let view = read_view(&*store).await.unwrap().unwrap();
        farm.run("revoke render-07").succeeds();
        assert!(!matches!(timeout(seconds(3), disk.read(0, 512)).await, Ok(Ok(_))));
        for (member, entry) in view.live().filter(|(_, entry)| entry.name != "render-07") {
            let answer =
                ask_member::<()>(&*wiring.network(), (member, entry.address), Question::Summary)
                    .await;
            assert!(is_revocation(&answer.unwrap_err()));
        }
    });
    eventually("it is fenced", seconds(60), || {
        let status = farm.run("status").ends().1;
        let mentions = Vec::from_iter(status.lines().filter(|it| it.contains("render-07")));
        matches!(mentions[..], [only] if only.starts_with("Absent"))
    });
    drop(victim);
    load.await_progress();
    load.stop();
    fs::write(other.folder.join("mnt/later"), "frame").unwrap();
    bystander.signal(nix::sys::signal::SIGTERM);
    assert!(!bystander.succeeds().contains("incarnation is over"));
    Job::start(std::process::Command::new("umount").arg("-l").arg(stolen.folder.join("mnt")))
        .ends();

    // Only the store remembers.
    farm.down();
    fs::remove_dir_all(farm.path("etcd-0")).unwrap();
    farm.up("").succeeds();
    eventually("every server refuses it", seconds(30), || {
        run_on(&stolen, "status").ends().1.lines().filter(is_revocation).count() >= 4
    });
    run_on(&certify(&farm, "render-07", "seven-again"), "status").succeeds();
    farm.stop_and_check();
}
