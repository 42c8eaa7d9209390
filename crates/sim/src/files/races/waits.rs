//! How long system calls take, through real mounts, when they queue behind each other in the kernel.
//!
//! First a hostile user crowds a file, which may fail nobody else's call. Then the masters or the
//! disk go away for up to a minute. Calls may fail then, but each must end in time.

use std::ops::Range;
use std::time::Duration;

use futures::future::{join, join_all};
use glockworks_cluster::Timing;
use glockworks_lock::HotPolicy;
use libc::{O_APPEND, O_CREAT, O_RDONLY, O_RDWR, O_WRONLY};

use super::{Actor, Stage};
use crate::farm::{Fault, in_time};
use crate::files::{Shape, Simulation, Upper, Volume};
use crate::kernel::{self, Answer, Call, Temper};
use crate::world::world;

const HOSTILE_USER: u32 = 54321;
pub(super) const FOLDERS: [&str; 3] = ["/a", "/a/b", "/c"];
const FILE: &str = "/a/shared";
/// What one failure may cost others. A hostile user may cost no more.
const LONGEST_BESIDE_A_HOSTILE_USER: Duration = Duration::from_secs(10);

pub async fn simulate() {
    let (stage, actors) = set_the_stage(2..12).await;
    beside_a_hostile_user(&stage, &actors[..2]).await;
    through_an_outage(&stage, &actors).await;
    clear_the_stage(stage).await;
}

/// Two nodes, each with the same number of programs, which all map one file.
pub(super) async fn set_the_stage(programs_per_node: Range<u64>) -> (Stage, Vec<Actor>) {
    set_the_stage_with(Timing::default(), programs_per_node).await
}

pub(super) async fn set_the_stage_with(
    timing: Timing,
    programs_per_node: Range<u64>,
) -> (Stage, Vec<Actor>) {
    let world = world();
    let shape = Shape {
        nodes: 2,
        policy: world.dice.pick(&[HotPolicy::Defer, HotPolicy::Bounce]),
        volume: Volume::ROOMY,
        memory_bytes: 256 << 20,
        cached_locks: 100_000,
        creates_in_a_storm: u32::MAX,
        longest_rest: Duration::from_secs(world.dice.pick(&[1, 10, 30])),
    };
    let simulation = Simulation::start_with_timing(Upper::RealMount, shape, timing).await;
    let stage = Stage::new(&simulation, String::new());
    let host = stage.cast(0, 0, Temper::PROMPT);
    for folder in FOLDERS {
        must(&host, Call::MakeDirectory(folder.into(), 0o755)).await;
    }
    must(&host, Call::Open(FILE.into(), O_CREAT | O_RDWR, 0o644)).await;
    must(&host, Call::Truncate(16 << 12)).await;
    let mut actors = Vec::new();
    for node in [0, 1].repeat(world.dice.within(programs_per_node) as usize) {
        let actor = stage.cast(node, 0, Temper { starved: None, computes: world.dice.one_in(3) });
        must(&actor, Call::Open(FILE.into(), O_RDWR, 0)).await;
        must(&actor, Call::Map).await;
        actors.push(actor);
    }
    (stage, actors)
}

pub(super) async fn clear_the_stage(stage: Stage) {
    for actor in stage.actors.take() {
        let _may_report_a_loss = call(&actor, Call::Close).await;
    }
    stage.simulation.stop().await;
}

pub(super) async fn call(actor: &Actor, call: Call) -> kernel::Result<Answer> {
    in_time((actor.number, &call), actor.program.call(call.clone())).await
}

pub(super) async fn must(actor: &Actor, wanted: Call) {
    let answer = call(actor, wanted.clone()).await;
    assert!(answer.is_ok(), "{wanted:?} failed with no fault: {answer:?}");
}

async fn beside_a_hostile_user(stage: &Stage, bystanders: &[Actor]) {
    let world = world();
    let end = world.now() + Duration::from_secs(3);
    let attack = async |number: u64| {
        let starved = world.dice.one_in(4).then_some((4, Duration::from_millis(300)));
        let actor = stage.cast(0, HOSTILE_USER, Temper { starved, computes: number % 3 == 1 });
        must(&actor, Call::Open(FILE.into(), O_RDONLY, 0)).await;
        while world.now() < end {
            actor.program.feign_a_truncate().await;
            world.sleep(world.dice.delay(Duration::from_secs(1))).await;
        }
    };
    let work = async |actor| {
        while world.now() < end {
            let began = world.now();
            must(actor, Call::Store(0, 1)).await;
            let waited = world.now() - began;
            assert!(waited < LONGEST_BESIDE_A_HOSTILE_USER, "a fault took {waited:?}");
            world.count("calls beside a hostile user", 1);
            world.sleep(Duration::from_millis(100)).await;
        }
    };
    join(join_all((0..60).map(attack)), join_all(bystanders.iter().map(work))).await;
}

async fn through_an_outage(stage: &Stage, actors: &[Actor]) {
    let (world, simulation) = (world(), &stage.simulation);
    let length = world.dice.duration(Duration::from_secs(10)..Duration::from_secs(60));
    let faults = match world.dice.one_in(2) {
        true => vec![Fault::StallDisk],
        false => simulation.farm.masters().map(Fault::Kill).collect(),
    };
    let end = world.now() + length;
    let work = async |actor| {
        while world.now() < end {
            world.sleep(world.dice.duration(Duration::ZERO..simulation.shape.longest_rest)).await;
            let began = world.now();
            if call(actor, any_call()).await.is_err()
                && world.now() - began > Duration::from_secs(20)
            {
                world.count("calls that ran out of time", 1);
            }
        }
    };
    let suffer = async |fault| {
        world.sleep(Duration::from_secs(1)).await;
        simulation.farm.suffer(fault, length).await;
    };
    join(join_all(faults.into_iter().map(suffer)), join_all(actors.iter().map(work))).await;
}

pub(super) fn any_call() -> Call {
    let world = world();
    let dice = &world.dice;
    let name = || format!("{}/{}", dice.pick(&FOLDERS), dice.below(3));
    let offset = dice.below(3) << 12;
    match dice.below(12) {
        0 => Call::Stat(name()),
        1 => Call::MakeDirectory(name(), 0o755),
        2 => Call::RemoveDirectory(name()),
        3 | 4 => Call::Rename(name(), name(), 0),
        5 => Call::OpenAndClose(name(), O_CREAT | O_WRONLY | O_APPEND, 0o644),
        6 => Call::Unlink(name()),
        7 => Call::Load(offset),
        8 => Call::Store(offset, 2),
        9 => Call::Write(offset, 3),
        10 => Call::Truncate((16 + dice.below(2)) << 12),
        _ => Call::Sync,
    }
}
