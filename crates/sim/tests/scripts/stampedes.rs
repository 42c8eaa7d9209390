//! Many nodes do the same thing at the same moment, as at the start of a job.

use std::time::Duration;

use futures::future::join_all;
use glockworks_cluster::{Kind, LockId};
use glockworks_fs::interface::PAGE_BYTES as PAGE;
use glockworks_sim::files::races::{Actor, Stage};
use glockworks_sim::files::{Shape, Simulation, Upper};
use glockworks_sim::kernel::{Answer, Call, Temper};
use glockworks_sim::world::{self, Detail, world};
use libc::{O_APPEND, O_CREAT, O_RDWR, O_WRONLY};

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
#[should_panic(expected = "the losers have made the directory hot")]
fn a_race_to_make_one_name_slows_walks_no_more_than_one_create() {
    for seed in 0..4 {
        play(seed, async |stage, actors| {
            assert!(are_walks_cached(stage, actors, "/alone", 1).await);
            let are_cached = are_walks_cached(stage, actors, "/race", NODES).await;
            assert!(are_cached, "the losers have made the directory hot");
        });
    }
}

/// Each node paints one tile of a new hot frame, and shares a page with each neighbour.
async fn lock_requests_for_tiles(stage: &Stage, actors: &[Actor], is_at_once: bool) -> u64 {
    let does = async |actor, call| stage.call(actor, call).await.unwrap();
    let open = || Call::Open(format!("/frame-{is_at_once}"), O_CREAT | O_RDWR, 0o666);
    join_all(actors.iter().map(|it| does(it, open()))).await;
    does(&actors[0], Call::Truncate(512 * PAGE)).await;
    for actor in actors.iter().chain(actors) {
        does(actor, Call::Write(0, 1)).await;
    }
    join_all(actors.iter().map(|it| does(it, Call::Close))).await;
    let paint = async |node: usize| {
        let start = 200 * PAGE + node as u64 * (12 * PAGE + 64);
        let stores = (0..13).map(|page| Call::Store(start + page * PAGE, 1));
        for call in [open(), Call::Map].into_iter().chain(stores).chain([Call::Sync, Call::Close]) {
            does(&actors[node], call).await;
        }
    };
    let counters = |node| stage.mount(node).life.member().unwrap().counters();
    let requests = || (0..NODES).map(|node| counters(node).requests).sum::<u64>();
    let before = requests();
    if is_at_once {
        join_all((0..NODES).map(paint)).await;
    } else {
        for node in 0..NODES {
            paint(node).await;
            world().sleep(Duration::from_millis(200)).await;
        }
    }
    requests() - before
}

#[test]
#[should_panic(expected = "the painters have fought")]
fn tiles_that_are_painted_at_once_take_at_most_twice_the_lock_requests() {
    for seed in 0..4 {
        play(seed, async |stage, actors| {
            let in_turn = lock_requests_for_tiles(stage, actors, false).await;
            let at_once = lock_requests_for_tiles(stage, actors, true).await;
            assert!(at_once <= 2 * in_turn, "the painters have fought: {at_once}, not {in_turn}");
        });
    }
}

#[test]
fn trace() {
  for racers in [0, 1, 2, 8] { for seed in 0..4 {
    play(seed, async move |stage, actors| {
        let does = async |actor, call| stage.call(actor, call).await.unwrap();
        let open = |path: &str, flags| Call::OpenAndClose(path.into(), flags, 0o666);
        does(&actors[0], Call::MakeDirectory("/job".into(), 0o777)).await;
        does(&actors[0], Call::MakeDirectory("/job/shaders".into(), 0o777)).await;
        does(&actors[0], open("/job/shaders/a", O_CREAT)).await;
        let Answer::Status(job) = does(&actors[0], Call::Stat("/job".into())).await else { panic!() };
        seconds(11).await;
        let member = |n| stage.mount(n).life.member().unwrap();
        let count = || (0..NODES).map(|n| member(n).observer().totals()).fold((0, 0), |a, t| (a.0 + t.calls.iter().sum::<u64>(), a.1 + t.calls_to_hosts));
        let mut line = format!("racers {racers} seed {seed}:");
        for second in 0..9 {
            if second == 1 {
                join_all(actors[..racers].iter().map(|it| does(it, open("/job/log", O_CREAT | O_WRONLY | O_APPEND)))).await;
            }
            let before = count();
            for _ in 0..50 {
                let walks = join_all(actors.iter().map(|it| does(it, Call::Stat("/job/shaders/a".into()))));
                futures::join!(walks, world().sleep(Duration::from_millis(20)));
            }
            let after = count();
            line += &format!(" {:?}:{}/{}", member(3).cached_mode(LockId::new(Kind::Inode, job.inode, 0)), after.0 - before.0, after.1 - before.1);
        }
        eprintln!("{line}");
    });
  }}
}

#[test]
fn tiles() {
  for seed in 0..12 { for at_once in [false, true] {
    play(seed, async move |stage, actors| {
        let does = async |actor, call| stage.call(actor, call).await.unwrap();
        let open = || Call::Open("/frame".into(), O_CREAT | libc::O_RDWR, 0o666);
        for actor in actors { does(actor, open()).await; }
        does(&actors[0], Call::Truncate(512 * PAGE)).await;
        for actor in actors.iter().chain(actors) { does(actor, Call::Write(0, 1)).await; }
        for actor in actors { does(actor, Call::Close).await; }
        let member = |n| stage.mount(n).life.member().unwrap();
        let count = || (0..NODES).map(|n| member(n).observer().totals()).fold(((0..NODES).map(|n| member(n).counters().requests).sum::<u64>(), 0), |a, t| (a.0, a.1 + t.calls_to_hosts));
        let before = count();
        let paint = async |node: usize| {
            let (actor, start) = (&actors[node], 200 * PAGE + node as u64 * (12 * PAGE + 64));
            does(actor, open()).await;
            does(actor, Call::Map).await;
            for page in 0..13 { does(actor, Call::Store(start + page * PAGE, 1)).await; }
            does(actor, Call::Sync).await;
            does(actor, Call::Close).await;
        };
        if at_once { join_all((0..NODES).map(paint)).await; } else { for node in 0..NODES { paint(node).await; world().sleep(Duration::from_millis(200)).await; } }
        let after = count();
        eprintln!("seed {seed} {at_once} waits {} hosts {}", after.0 - before.0, after.1 - before.1);
    });
  }}
}
