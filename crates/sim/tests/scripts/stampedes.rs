//! Many nodes do the same thing at the same moment, as at the start of a job.

use std::pin::pin;
use std::time::Duration;

use futures::future::{join_all, select};
use glockworks_cluster::{Kind, LockId, Mode};
use glockworks_sim::files::races::{Actor, Stage};
use glockworks_sim::files::{Shape, Simulation, Upper};
use glockworks_sim::kernel::{self, Answer, Call, Temper};
use glockworks_sim::world::{self, Detail, world};
use libc::{O_APPEND, O_CREAT, O_EXCL, O_WRONLY};
use nix::errno::Errno;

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
    for seed in 0..8 {
        play(seed, async |stage, actors| {
            assert!(are_walks_cached(stage, actors, "/alone", 1).await);
            let are_cached = are_walks_cached(stage, actors, "/race", NODES).await;
            assert!(are_cached, "the losers have made the directory hot");
        });
    }
}

#[test]
fn a_race_to_make_one_directory_has_one_winner_and_leaves_its_parent_cold() {
    for seed in 0..200 {
        play(seed, async |stage, actors| {
            let make = |_| Call::MakeDirectory("/job/out".into(), 0o777);
            assert_eq!(race(stage, actors, make).await, (1, false));
        });
    }
}

#[test]
fn a_crowd_that_makes_different_names_still_turns_the_directory_hot() {
    for seed in 0..8 {
        play(seed, async |stage, actors| {
            let make = |node| exclusive_create(&format!("/job/{node}"));
            assert_eq!(race(stage, actors, make).await, (NODES, true));
        });
    }
}

fn exclusive_create(path: &str) -> Call {
    Call::OpenAndClose(path.into(), O_CREAT | O_EXCL | O_WRONLY, 0o666)
}

/// Makes `/job`, and has every node look at it. Returns its inode.
async fn make_job(stage: &Stage, actors: &[Actor]) -> u64 {
    stage.call(&actors[0], Call::MakeDirectory("/job".into(), 0o777)).await.unwrap();
    let looks = join_all(actors.iter().map(|it| stage.call(it, Call::Stat("/job".into())))).await;
    seconds(3).await;
    let Ok(Answer::Status(job)) = looks[0] else { panic!("{looks:?}") };
    job.inode
}

/// Returns how many calls succeed, and whether `/job` has turned hot.
async fn race(stage: &Stage, actors: &[Actor], make: impl Fn(usize) -> Call) -> (usize, bool) {
    let lock = LockId::new(Kind::Inode, make_job(stage, actors).await, 0);
    let answers = join_all((0..NODES).map(|node| stage.call(&actors[node], make(node)))).await;
    let mode = |node| stage.mount(node).life.member().unwrap().cached_mode(lock);
    (count_winners(&answers), (0..NODES).any(|node| mode(node) == Mode::Deferred))
}

fn count_winners(answers: &[kernel::Result<Answer>]) -> usize {
    let mut errors = answers.iter().filter_map(|answer| answer.as_ref().err());
    assert!(errors.all(|&error| error == Errno::EEXIST), "{answers:?}");
    answers.iter().flatten().count()
}

#[test]
fn racers_who_outlive_a_crash_agree_on_one_file() {
    for seed in 0..24 {
        play(seed, async move |stage, actors| {
            make_job(stage, actors).await;
            let (victim, survivors) = actors.split_first().unwrap();
            let create = |actor| stage.call(actor, exclusive_create("/job/lock"));
            let (farm, host) = (&stage.simulation.farm, stage.mount(0).life.host);
            let crash = async {
                let lifetime = world().sleep(Duration::from_micros(seed * seed * 40));
                select(pin!(create(victim)), pin!(lifetime)).await;
                let kill = async {
                    farm.kill(host);
                    farm.start(host);
                };
                farm.episode(vec![host], true, kill).await;
            };
            let (answers, ()) = futures::join!(join_all(survivors.iter().map(create)), crash);
            assert!(count_winners(&answers) <= 1, "{answers:?}");
            let look = |actor| stage.call(actor, Call::Stat("/job/lock".into()));
            let looks = join_all(survivors.iter().map(look)).await;
            assert!(looks.iter().all(|it| it.is_ok() && *it == looks[0]), "{looks:?}");
        });
    }
}
