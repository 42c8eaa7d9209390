//! Many nodes do the same thing at the same moment, as at the start of a job.

use std::time::Duration;

use futures::future::join_all;
use glockworks_sim::files::races::{Actor, Stage};
use glockworks_sim::files::{Shape, Simulation, Upper};
use glockworks_sim::kernel::{Call, Temper};
use glockworks_sim::world::{self, Detail, world};
use libc::{O_APPEND, O_CREAT, O_WRONLY};

use crate::stage::{ROOMY, seconds};

const NODES: usize = 8;

fn play(seed: u64, script: impl AsyncFn(&Stage, &[Actor]) + 'static) {
    let replay = format!("run this test again; it failed with seed {seed}");
    world::run(seed, replay, Detail::OnFailure, async move {
        let shape = Shape { nodes: NODES as _, ..ROOMY };
        let simulation = Simulation::start_under(Upper::RealMount, shape).await;
        let stage = Stage::new(&simulation, String::new());
        let actors = Vec::from_iter((0..NODES).map(|node| stage.cast(node, 0, Temper::PROMPT)));
        (0..NODES).for_each(|node| stage.keep_names(node));
        script(&stage, &actors).await;
        simulation.stop().await;
    });
}

/// Whether, a second after `makers` nodes have each opened a new log, walks past it cost under one request each.
async fn are_walks_cached(stage: &Stage, actors: &[Actor], top: &str, makers: usize) -> bool {
    const ROUNDS: u64 = 50;
    let does = async |actor, call| stage.call(actor, call).await.unwrap();
    let shaders = format!("{top}/shaders");
    let walk_for_a_second = async || {
        for _ in 0..ROUNDS {
            let walks = join_all(actors.iter().map(|it| does(it, Call::Stat(shaders.clone()))));
            futures::join!(walks, world().sleep(Duration::from_millis(20)));
        }
    };
    let totals = |node| stage.mount(node).life.member().unwrap().observer().totals();
    let requests = || (0..NODES).flat_map(|node| totals(node).calls).sum::<u64>();
    for directory in [top, &shaders] {
        does(&actors[0], Call::MakeDirectory(directory.into(), 0o777)).await;
    }
    seconds(11).await;
    walk_for_a_second().await;
    let open = Call::OpenAndClose(format!("{top}/log"), O_CREAT | O_WRONLY | O_APPEND, 0o666);
    join_all(actors[..makers].iter().map(|it| does(it, open.clone()))).await;
    walk_for_a_second().await;
    let before = requests();
    walk_for_a_second().await;
    requests() - before < ROUNDS * NODES as u64
}

#[test]
fn a_race_to_make_one_name_slows_walks_no_more_than_one_create() {
    for seed in 0..24 {
        play(seed, async |stage, actors| {
            assert!(are_walks_cached(stage, actors, "/alone", 1).await);
            let are_cached = are_walks_cached(stage, actors, "/race", NODES).await;
            assert!(are_cached, "the losers have made the directory hot");
        });
    }
}
