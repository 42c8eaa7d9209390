//! Many nodes that open one file with `O_TRUNC`, and so take turns, through real mounts.

use std::time::Duration;

use futures::future::{join, join_all};
use glockworks_sim::devices::Host;
use glockworks_sim::farm::Fault;
use glockworks_sim::files::races::{Actor, Stage};
use glockworks_sim::files::{Shape, Simulation, Upper, Volume};
use glockworks_sim::kernel::{self, Answer, Call, Temper};
use glockworks_sim::world::{self, Detail, world};
use libc::{O_CREAT, O_RDONLY, O_TRUNC, O_WRONLY};

use crate::followers::{open, pause};
use crate::stage::ROOMY;

const NODES: usize = 12;
const ROUNDS: usize = 4;
const WORDS: u64 = 3;

/// Half of the seeds have the level of 0.7.0.
fn play(script: impl AsyncFn(&Stage) + Copy + 'static) {
    for seed in 0..6 {
        let replay = format!("run this test again; it failed with seed {seed}");
        world::run(seed, replay, Detail::OnFailure, async move {
            let volume = Volume { slots: 32, ..Volume::ROOMY };
            let (shape, level) =
                (Shape { nodes: NODES as u16, volume, ..ROOMY }, [17, 16][seed as usize % 2]);
            let simulation = Simulation::start_at_level(Upper::RealMount, shape, level).await;
            let stage = Stage::new(&simulation, String::new());
            let maker = open(&stage, 0, O_CREAT | O_WRONLY, Temper::PROMPT).await;
            stage.call(&maker, Call::Close).await.unwrap();
            script(&stage).await;
            simulation.stop().await;
        });
    }
}

async fn overwrite(stage: &Stage, actor: &Actor, word: u64) -> kernel::Result<Answer> {
    stage.call(actor, Call::Open("/log".into(), O_WRONLY | O_TRUNC, 0)).await?;
    let written = stage.call(actor, Call::WriteWords(0, WORDS, word)).await;
    written.and(stage.call(actor, Call::Close).await)
}

async fn overwrite_on(stage: &Stage, nodes: impl Iterator<Item = usize>) {
    let work = async |(actor, word)| {
        for _ in 0..ROUNDS {
            overwrite(stage, &actor, word).await.unwrap();
        }
    };
    let actors = Vec::from_iter(nodes.map(|it| (stage.cast(it, 0, Temper::PROMPT), it as u64 + 1)));
    join_all(actors.into_iter().map(work)).await;
}

/// `sendfile` asks for no attributes, so it shows the size that the kernel was told.
async fn check_is_whole(stage: &Stage, reader: &Actor) {
    let first = stage.call(reader, Call::Send(0)).await;
    assert!(matches!(first, Ok(Answer::Number(1..))), "the file begins with {first:?}");
    assert_eq!(stage.call(reader, Call::Send((WORDS - 1) * 8)).await, first);
    assert_eq!(stage.call(reader, Call::SeekEnd).await, Ok(Answer::Number(WORDS * 8)));
    stage.call(reader, Call::Close).await.unwrap();
}

#[test]
fn an_overwrite_does_not_call_the_nodes_that_wait_to_overwrite() {
    play(async |stage| {
        stage.simulation.farm.links.stop_straggling();
        let calls = || {
            let of = |it| stage.mount(it).life.member().unwrap().observer().totals().calls_to_hosts;
            (0..NODES).map(of).sum::<u64>() as usize
        };
        let before = calls();
        overwrite_on(stage, 0..NODES).await;
        let each = (calls() - before) / (NODES * ROUNDS);
        println!("CALLS {each}");
        assert!(each < NODES / 2, "{each} calls for each overwrite");
        check_is_whole(stage, &open(stage, 0, O_RDONLY, Temper::PROMPT).await).await;
    });
}

#[test]
fn an_overwriter_that_never_closes_loses_its_turn() {
    play(async |stage| {
        let idler = open(stage, 0, O_WRONLY | O_TRUNC, Temper::PROMPT).await;
        overwrite_on(stage, 1..NODES).await;
        assert_eq!(stage.call(&idler, Call::SeekEnd).await, Ok(Answer::Number(WORDS * 8)));
        stage.call(&idler, Call::Close).await.unwrap();
    });
}

#[test]
fn overwriters_go_on_when_one_dies_in_its_turn_and_a_reader_sees_the_last() {
    play(async |stage| {
        let (farm, last) = (&stage.simulation.farm, NODES - 1);
        let (reader, victim) =
            (open(stage, 0, O_RDONLY, Temper::PROMPT).await, Host::Node(last as u16));
        let doomed = open(stage, last, O_WRONLY | O_TRUNC, Temper::PROMPT).await;
        if world().dice.one_in(2) {
            stage.call(&doomed, Call::Write(0, 0)).await.unwrap();
        }
        let crash = async {
            pause(5).await;
            Fault::Kill(victim).inflict(farm, Duration::ZERO).await;
        };
        farm.episode(vec![victim], false, join(overwrite_on(stage, 1..last), crash)).await;
        check_is_whole(stage, &reader).await;
    });
}
