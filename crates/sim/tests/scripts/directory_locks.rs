//! Nodes take turns at the `flock` of a directory, which each kernel grants by itself.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use futures::join;
use glockworks_sim::devices::Host;
use glockworks_sim::farm::{Fault, in_time};
use glockworks_sim::files::races::{Actor, Stage};
use glockworks_sim::kernel::{Call, Temper};
use glockworks_sim::world::world;
use nix::errno::Errno;

use crate::late_replies::{MOMENT, must, play};
use crate::stage::seconds;

async fn open(stage: &Stage, actor: &Actor) {
    must(stage, actor, [Call::Open("/d".into(), libc::O_RDONLY, 0)]).await;
}

async fn take_turns(stage: &Stage, nodes: &[usize], rounds: usize) {
    let is_held = Cell::new(false);
    let work = async |actor: Actor| {
        for _ in 0..rounds {
            open(stage, &actor).await;
            in_time("the lock", actor.lock_directory(true)).await.unwrap();
            assert!(!is_held.replace(true), "the lock has two holders");
            world().sleep(world().dice.duration(Duration::ZERO..MOMENT)).await;
            is_held.set(false);
            must(stage, &actor, [Call::Close]).await;
            world().sleep(world().dice.duration(Duration::ZERO..4 * MOMENT)).await;
        }
    };
    join_all(nodes.iter().map(|&node| work(stage.cast(node, 0, Temper::PROMPT)))).await;
}

#[test]
fn each_waiter_gets_the_lock_alone() {
    play(async |_, stage, _| take_turns(stage, &[0, 0, 1, 1, 2], 20).await);
}

#[test]
fn the_lock_has_one_holder_while_masters_and_another_node_die() {
    play(async |simulation, stage, _| {
        let farm = &simulation.farm;
        let faults = async {
            for host in farm.masters().chain([Host::Node(2)]) {
                farm.suffer(Fault::Kill(host), Duration::from_secs(1)).await;
            }
        };
        join!(take_turns(stage, &[0, 0, 1], 100), faults);
    });
}

#[test]
fn a_waiter_gets_the_lock_when_its_holders_node_has_died() {
    play(async |simulation, stage, [holder, waiter]| {
        open(stage, &holder).await;
        holder.lock_directory(false).await.unwrap();
        open(stage, &waiter).await;
        let has_died = Cell::new(false);
        let kill = async {
            seconds(3).await;
            has_died.set(true);
            simulation.farm.suffer(Fault::Kill(Host::Node(1)), Duration::from_secs(1)).await;
        };
        let wait = async {
            in_time("the lock", waiter.lock_directory(true)).await.unwrap();
            assert!(has_died.get(), "the lock has two holders");
        };
        join!(kill, wait);
    });
}

#[test]
fn a_fenced_node_that_had_the_turn_guards_the_directory_until_it_has_another() {
    play(async |simulation, stage, [first, second]| {
        open(stage, &first).await;
        simulation.farm.suffer(Fault::Pause(Host::Node(1)), Duration::from_secs(15)).await;
        open(stage, &second).await;
        second.lock_directory(false).await.unwrap();
        assert_eq!(first.lock_directory(false).await, Err(Errno::EAGAIN));
        must(stage, &second, [Call::Close]).await;
        in_time("the lock", first.lock_directory(true)).await.unwrap();
    });
}
