//! A sync on the block store waits until its state is recorded elsewhere, and a store that lacks it is
//! refused after a crash of everything.

use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Committers, Member};
use glockworks_runtime::timeout;
use glockworks_sim::devices::Host;
use glockworks_sim::farm::{Farm, eventually};
use glockworks_sim::power::{idle, idle_farm};
use glockworks_sim::world::{self, Detail, world};

use crate::stage::seconds;

fn on_a_store(story: impl AsyncFn(&Rc<Farm>, Rc<Member>) + Copy + 'static) {
    for seed in 0..30 {
        world::run(seed, format!("it failed with seed {seed}"), Detail::OnFailure, async move {
            let farm = idle_farm();
            farm.disk.run_ends.replace(Some(Vec::new()));
            farm.boot(Rc::new(|member, life| Box::pin(idle(member, life)))).await;
            let wait = world().dice.duration(Duration::from_secs(5)..Duration::from_secs(10));
            world().sleep(wait).await;
            story(&farm, farm.lives.unfinished()[0].member().unwrap()).await;
        });
    }
}

async fn syncs_within(limit: u64, member: &Member) -> bool {
    let sync = member.confirm_commits(Committers::ThisMember);
    timeout(Duration::from_secs(limit), sync).await == Ok(Ok(()))
}

fn any_master() -> Host {
    Host::Master(world().dice.below(3) as u8)
}

/// The view store hears nothing of it. The store comes back without its last writes before the sync.
async fn sync_and_crash(farm: &Rc<Farm>, member: Rc<Member>, lost_writes: u64) {
    farm.view_store.lose_quorum();
    let reached = farm.disk.writes();
    assert!(syncs_within(5, &member).await);
    farm.nodes().chain(farm.masters()).for_each(|host| farm.kill(host));
    let end = if lost_writes == 0 { farm.disk.writes() } else { reached - lost_writes };
    // It starts many times before a node comes.
    farm.disk.run_ends.replace(Some(vec![end; 9]));
    seconds(5).await;
    farm.view_store.regain_quorum();
}

fn start_all_but(farm: &Rc<Farm>, absent: Host) {
    farm.masters().chain(farm.nodes()).filter(|&it| it != absent).for_each(|it| farm.start(it));
}

async fn must_be_refused(farm: &Farm) {
    let all_refuse = || {
        assert!(!farm.lives.unfinished().iter().any(|life| life.is_working()));
        farm.refusals.get() == farm.plan.nodes
    };
    eventually("every node has refused the store", Duration::from_secs(60), all_refuse).await;
}

#[test]
fn any_two_masters_refuse_a_store_that_lacks_the_last_sync() {
    on_a_store(async |farm, member| {
        sync_and_crash(farm, member, 1).await;
        start_all_but(farm, any_master());
        must_be_refused(farm).await;
    });
}

#[test]
fn any_two_masters_start_the_farm_on_the_right_store() {
    on_a_store(async |farm, member| {
        sync_and_crash(farm, member, 0).await;
        start_all_but(farm, any_master());
        farm.until_whole().await;
    });
}

#[test]
fn one_master_without_the_note_lets_nobody_join() {
    on_a_store(async |farm, member| {
        sync_and_crash(farm, member, 1).await;
        let first = any_master();
        farm.notebooks.borrow_mut().remove(&first);
        farm.nodes().chain([first]).for_each(|host| farm.start(host));
        seconds(60).await;
        assert!(!farm.lives.unfinished().iter().any(|life| life.is_working()));
        farm.masters().for_each(|host| farm.start(host));
        must_be_refused(farm).await;
    });
}

#[test]
fn a_master_that_is_replaced_learns_of_the_last_sync() {
    on_a_store(async |farm, member| {
        let reached = farm.disk.writes();
        assert!(syncs_within(5, &member).await);
        for host in farm.masters() {
            farm.kill(host);
            farm.notebooks.borrow_mut().remove(&host);
            farm.start(host);
            seconds(10).await;
        }
        farm.nodes().chain(farm.masters()).for_each(|host| farm.kill(host));
        farm.disk.run_ends.replace(Some(vec![reached - 1]));
        start_all_but(farm, any_master());
        must_be_refused(farm).await;
    });
}

#[test]
fn with_one_master_left_the_view_records_a_sync_and_nodes_can_join() {
    on_a_store(async |farm, member| {
        let last = any_master();
        farm.masters().filter(|&it| it != last).for_each(|host| farm.kill(host));
        for _ in 0..3 {
            let serial = member.view().disk_serial;
            assert!(syncs_within(20, &member).await && member.view().disk_serial > serial);
        }
        let node = farm.nodes().last().unwrap();
        farm.kill(node);
        farm.start(node);
        farm.until_whole().await;
    });
}

#[test]
fn with_no_master_a_sync_waits_until_one_is_back() {
    on_a_store(async |farm, member| {
        farm.masters().for_each(|host| farm.kill(host));
        assert!(!syncs_within(20, &member).await);
        farm.start(any_master());
        assert!(syncs_within(20, &member).await);
    });
}

#[test]
fn a_master_that_has_lost_its_notes_counts_only_when_all_are_back() {
    on_a_store(async |farm, member| {
        sync_and_crash(farm, member, 0).await;
        let (blank, absent) = (Host::Master(0), Host::Master(1));
        farm.notebooks.borrow_mut().remove(&blank);
        start_all_but(farm, absent);
        seconds(60).await;
        assert!(!farm.lives.unfinished().iter().any(|life| life.is_working()));
        farm.notebooks.borrow_mut().remove(&absent);
        farm.start(absent);
        farm.until_whole().await;
    });
}

/// The store restarts, and a node is lost with two masters, before it or some time after it.
async fn lose_a_rack(farm: &Rc<Farm>, outlives_the_restart: bool) -> Host {
    let (node, last) = (farm.nodes().last().unwrap(), any_master());
    farm.masters().filter(|&it| it != last).for_each(|host| farm.kill(host));
    let restart = || farm.disk.run_ends.replace(Some(vec![farm.disk.writes()]));
    if outlives_the_restart {
        restart();
        seconds(10).await;
        farm.kill(node);
    } else {
        farm.kill(node);
        restart();
    }
    farm.start(node);
    last
}

#[test]
fn a_node_that_died_with_the_store_is_replayed_once_most_masters_are_back() {
    on_a_store(async |farm, _| {
        let last = lose_a_rack(farm, false).await;
        seconds(60).await;
        let working = farm.lives.unfinished().into_iter().find(|life| life.is_working());
        assert!(working.unwrap().member().unwrap().view().dead().next().is_some());
        farm.start(farm.masters().find(|&it| it != last).unwrap());
        farm.until_whole().await;
    });
}

#[test]
fn one_master_is_enough_to_replay_a_node_that_had_checked_the_restarted_store() {
    on_a_store(async |farm, _| {
        lose_a_rack(farm, true).await;
        farm.until_whole().await;
    });
}
