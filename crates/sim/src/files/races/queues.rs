//! Long queues in the kernel, while a node lacks something that their calls need.
//!
//! As in [`super::waits`], each call must end in time. Here there are more programs and more kinds
//! of outage, and calls may already be old when the outage begins, because the disk was slow.
//! A call that needs nothing that is missing must go on working, and so must all calls afterwards.

use std::time::Duration;

use futures::future::{join_all, join3};
use glockworks_cluster::{Kind, LockId, Mode};
use libc::{O_CREAT, O_RDWR};
use nix::errno::Errno;

use super::waits::{FOLDERS, any_call, call, clear_the_stage, must, set_the_stage};
use super::{Actor, Stage};
use crate::devices::Host;
use crate::farm::Fault;
use crate::kernel::{Call, Temper};
use crate::world::world;

/// No error may outlast its cause by more than this.
const RECOVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outage {
    None,
    MastersDie,
    MastersPause,
    /// Without etcd, no other master can take its shards.
    OneMasterAndEtcd,
    Disk,
    Flushes,
}

pub async fn simulate() {
    use Outage::{Disk, Flushes, MastersDie, MastersPause, OneMasterAndEtcd};
    let world = world();
    let (stage, actors) = set_the_stage(4..40).await;
    let farm = &stage.simulation.farm;
    let outage =
        world.dice.pick(&[Outage::None, MastersDie, MastersPause, OneMasterAndEtcd, Disk, Flushes]);
    let length = world.dice.duration(Duration::from_secs(20)..Duration::from_secs(60));
    let is_slow_at_first = outage == Outage::None || world.dice.one_in(3);
    let faults = match outage {
        Outage::None => vec![],
        MastersDie => farm.masters().map(Fault::Kill).collect(),
        MastersPause => farm.masters().map(Fault::Pause).collect(),
        OneMasterAndEtcd => vec![Fault::LoseQuorum, Fault::Kill(Host::Master(0))],
        Disk => vec![Fault::StallDisk],
        Flushes => vec![Fault::StallFlushes],
    };
    let spares_the_disk = !is_slow_at_first && matches!(outage, MastersDie | MastersPause);
    let bystander = stage.cast(0, 0, Temper::PROMPT);
    must(&bystander, Call::Open("/private".into(), O_CREAT | O_RDWR, 0o644)).await;
    must(&bystander, Call::Write(0, 1)).await;
    must(&bystander, Call::Sync).await;

    let lead = if is_slow_at_first { length } else { Duration::from_secs(1) };
    let end = world.now() + lead + length;
    let trouble = async {
        match is_slow_at_first {
            true => Fault::Lag(Host::Disk, world.dice.within(20..400)).inflict(farm, lead).await,
            false => world.sleep(lead).await,
        }
        join_all(faults.iter().map(|fault| fault.inflict(farm, length))).await;
        world.sleep(RECOVERY).await;
        if !is_slow_at_first {
            join_all([0, 1].map(|node| works_again(stage.cast(node, 0, Temper::PROMPT)))).await;
        }
    };
    let stand_by = async {
        while spares_the_disk && world.now() < end {
            for wanted in [Call::Write(0, 2), Call::Sync] {
                let answer = call(&bystander, wanted.clone()).await;
                let is_excused = answer == Err(Errno::EIO) && has_had_to_share(&stage, &bystander);
                assert!(
                    answer.is_ok() || is_excused,
                    "{wanted:?} failed with no fault: {answer:?}"
                );
            }
            world.count("syncs while the masters were away", 1);
            world.sleep(Duration::from_millis(700)).await;
        }
    };
    let suspects = if is_slow_at_first { farm.nodes().collect() } else { vec![] };
    let work = join_all(actors.iter().map(|actor| work_until(&stage, actor, end)));
    join3(farm.episode(suspects, true, trouble), stand_by, work).await;
    if !is_slow_at_first {
        join_all(actors.iter().map(has_no_error_left)).await;
    }
    clear_the_stage(stage).await;
}

/// The other node may have fetched the bystander's file ahead, as a neighbour of a name that it
/// looked up. A write then needs a master.
fn has_had_to_share(stage: &Stage, bystander: &Actor) -> bool {
    let lock = LockId::new(Kind::Inode, bystander.program.node_of_open_file(), 0);
    let member = stage.simulation.mounts.borrow()[&Host::Node(0)].life.member();
    member.is_some_and(|member| member.cached_mode(lock) == Mode::Shared)
}

async fn work_until(stage: &Stage, actor: &Actor, end: Duration) {
    let world = world();
    loop {
        world.sleep(world.dice.duration(Duration::ZERO..stage.simulation.shape.longest_rest)).await;
        let began = world.now();
        if began >= end {
            return;
        }
        if call(actor, any_call()).await.is_err() && world.now() - began > Duration::from_secs(10) {
            world.count("calls that ran out of time", 1);
        }
    }
}

async fn works_again(actor: Actor) {
    let began = world().now();
    for folder in FOLDERS {
        let open = Call::OpenAndClose(format!("{folder}/after"), O_CREAT | O_RDWR, 0o644);
        assert_ne!(call(&actor, open).await, Err(Errno::EIO), "an error has outlasted its cause");
    }
    assert!(world().now() - began < RECOVERY, "a wait has outlasted its cause");
}

/// Ages are kept for each thread, so an error could stick to one that lived through the outage.
async fn has_no_error_left(actor: &Actor) {
    let answer = call(actor, Call::OpenAndClose("/c/after".into(), O_CREAT | O_RDWR, 0o644)).await;
    assert_ne!(answer, Err(Errno::EIO), "an error has outlasted its cause");
}
