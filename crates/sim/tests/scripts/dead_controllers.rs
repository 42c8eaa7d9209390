//! A machine freezes with its kernel still answering, and its power controller is dead.

use std::time::Duration;

use futures::future::{join, join_all};
use glockworks_runtime::timeout;
use glockworks_sim::devices::Host;
use glockworks_sim::files::races::{Actor, Stage};
use glockworks_sim::files::{SLOW_WATCHDOG, Shape, Simulation, Upper};
use glockworks_sim::kernel::{Answer, Call, Temper};
use glockworks_sim::world::{self, Detail, world};
use libc::{O_APPEND, O_CREAT, O_RDONLY, O_RDWR, O_WRONLY};

use crate::followers::pause;
use crate::stage::{ROOMY, seconds};

const NODES: usize = 4;
const APPENDING: i32 = O_CREAT | O_WRONLY | O_APPEND;
const WORD: u64 = 8;

/// The script is given the node that is to fail, and one that is not.
fn play(
    seeds: u64,
    watchdog: Duration,
    script: impl AsyncFn(&Stage, usize, usize) + Copy + 'static,
) {
    for seed in 0..seeds {
        let replay = format!("run this test again; it failed with seed {seed}");
        world::run(seed, replay, Detail::OnFailure, async move {
            let shape = Shape { nodes: NODES as u16, ..ROOMY };
            let simulation = Simulation::start_with_agent(Upper::RealMount, shape, watchdog).await;
            let (farm, victim) = (&simulation.farm, seed as usize % NODES);
            farm.set_controller(host(victim), false);
            script(&Stage::new(&simulation, String::new()), victim, (victim + 1) % NODES).await;
            farm.set_controller(host(victim), true);
            farm.until_whole().await;
            seconds(20).await;
            simulation.stop().await;
        });
    }
}

fn host(node: usize) -> Host {
    Host::Node(node as u16)
}

async fn open(stage: &Stage, node: usize, path: &str, flags: i32) -> Actor {
    let actor = stage.cast(node, 0, Temper::PROMPT);
    stage.call(&actor, Call::Open(path.into(), flags, 0o666)).await.unwrap();
    actor
}

/// One piece of the main job. Returns how long it took.
async fn task(stage: &Stage, actor: &Actor, name: String) -> Duration {
    let (began, draft) = (world().now(), format!("/frames/{name}.part"));
    for call in [
        Call::Open(draft.clone(), O_CREAT | O_WRONLY, 0o666),
        Call::Write(0, 1),
        Call::Rename(draft, format!("/frames/{name}"), 0),
        Call::Open("/log".into(), APPENDING, 0o666),
        Call::Write(0, 1),
        Call::Close,
    ] {
        stage.call(actor, call.clone()).await.unwrap_or_else(|error| panic!("{call:?}: {error}"));
    }
    world().now() - began
}

/// Makes the log hot.
async fn append_everywhere(stage: &Stage) -> Vec<Actor> {
    let all = join_all((0..NODES).map(|node| open(stage, node, "/log", APPENDING))).await;
    for actor in all.iter().cycle().take(4 * NODES) {
        stage.call(actor, Call::Write(0, 1)).await.unwrap();
    }
    all
}

/// Each node is the victim in turn, so that is sometimes the host of the log or of the directory.
#[test]
fn the_others_work_on_in_a_shared_directory_and_a_shared_log() {
    play(24, SLOW_WATCHDOG, async |stage, victim, other| {
        let (farm, top) = (&stage.simulation.farm, stage.cast(other, 0, Temper::PROMPT));
        stage.call(&top, Call::MakeDirectory("/frames".into(), 0o777)).await.unwrap();
        append_everywhere(stage).await;
        let end = world().now() + Duration::from_secs(40);
        let work = async |node: usize| {
            let (actor, mut done) = (stage.cast(node, 0, Temper::PROMPT), 0);
            while world().now() < end {
                let took = task(stage, &actor, format!("{node}-{done}")).await;
                assert!(took < Duration::from_secs(10), "a task took {took:?}");
                done += 1;
                pause(400).await;
            }
        };
        let fail = async {
            pause(3000).await;
            stage.simulation.freeze(host(victim));
            seconds(38).await;
        };
        let doomed = async {
            tokio::select! {
                biased;
                () = fail => {}
                () = async {
                    let _for_good = timeout(Duration::from_secs(20), work(victim)).await;
                    std::future::pending().await
                } => {}
            }
        };
        join(doomed, join_all((0..NODES).filter(|&it| it != victim).map(work))).await;
        let view = farm.lives.unfinished()[0].member().unwrap().view();
        assert_eq!(view.replayed().count(), 1, "the victim is still between the two stages");

        // These need the locks of directories that the victim had only shared or deferred.
        stage.call(&top, Call::MakeDirectory("/more".into(), 0o777)).await.unwrap();
        stage.call(&top, Call::SetMode("/frames".into(), 0o775)).await.unwrap();
        stage.call(&top, Call::List("/frames".into())).await.unwrap();
    });
}

/// The frozen machine can go on answering `look` by itself, so `change` must not be done, even if the
/// fencer or a master dies meanwhile.
async fn check(stage: &Stage, victim: usize, change: (&Actor, Call), look: (&Actor, Call)) {
    let (dice, farm) = (&world().dice, &stage.simulation.farm);
    stage.call(look.0, look.1).await.unwrap();
    stage.simulation.freeze(host(victim));
    let second = dice.pick(&[None, Some(Host::Master(0)), Some(host((victim + 2) % NODES))]);
    let strike = async {
        if let Some(second) = second {
            pause(12_000).await;
            farm.alibis.suspect(second);
            farm.kill(second);
            farm.start(second);
        }
    };
    let (changed, ()) = join(stage.call(change.0, change.1.clone()), strike).await;
    assert!(changed.is_err(), "{:?} is done, and a machine shows what was there before", change.1);
}

#[test]
fn a_page_that_the_machine_shows_does_not_change() {
    play(12, SLOW_WATCHDOG, async |stage, victim, other| {
        let writer = open(stage, other, "/frame", O_CREAT | O_RDWR).await;
        stage.call(&writer, Call::Write(0, 1)).await.unwrap();
        let mapper = open(stage, victim, "/frame", O_RDWR).await;
        // Some make it hot, so that the page has a lock of its own.
        for actor in [&mapper, &writer].into_iter().cycle().take(world().dice.pick(&[0, 8])) {
            stage.call(actor, Call::Write(0, 1)).await.unwrap();
        }
        stage.call(&mapper, Call::Map).await.unwrap();
        check(stage, victim, (&writer, Call::Write(0, 2)), (&mapper, Call::Load(0))).await;
    });
}

#[test]
fn a_log_does_not_grow_once_the_machine_has_opened_it_to_read() {
    play(12, SLOW_WATCHDOG, async |stage, victim, other| {
        let appenders = append_everywhere(stage).await;
        let reader = open(stage, victim, "/log", O_RDONLY).await;
        let end = 4 * NODES as u64 * WORD;
        assert_eq!(stage.call(&reader, Call::Send(end)).await, Ok(Answer::End));
        check(stage, victim, (&appenders[other], Call::Write(0, 2)), (&reader, Call::Send(end)))
            .await;
    });
}

/// In some seeds the directory was contended, long enough ago for its waiver to have ended, or not.
#[test]
fn a_name_is_made_only_once_the_machine_has_stopped_calling_it_missing() {
    play(16, SLOW_WATCHDOG, async |stage, victim, other| {
        let [remover, looker] = [other, victim].map(|node| stage.cast(node, 0, Temper::PROMPT));
        let (make, look) =
            (|name| Call::OpenAndClose(name, O_CREAT, 0o666), || Call::Stat("/d/scene".into()));
        stage.keep_names(victim);
        stage.call(&remover, Call::MakeDirectory("/d".into(), 0o777)).await.unwrap();
        stage.call(&remover, make("/d/scene".into())).await.unwrap();
        stage.call(&looker, Call::OpenAndClose("/d/scene".into(), O_RDONLY, 0)).await.unwrap();
        let losses = world().dice.pick(&[0, 2]);
        for number in 0..losses {
            seconds(3).await;
            stage.call(&remover, make(format!("/d/{number}"))).await.unwrap();
            stage.call(&looker, look()).await.unwrap();
        }
        let quiet = world().dice.pick(&[1, 20]);
        seconds(quiet).await;
        stage.call(&looker, look()).await.unwrap();
        stage.call(&looker, Call::Stat("/d/new".into())).await.unwrap_err();
        stage.simulation.freeze(host(victim));

        let began = world().now();
        stage.call(&remover, make("/d/new".into())).await.unwrap();
        let took = world().now() - began;
        assert!(took < Duration::from_secs(10) || (losses, quiet) != (2, 1), "it took {took:?}");
        let seen =
            timeout(Duration::from_secs(1), stage.call(&looker, Call::Stat("/d/new".into())));
        assert!(seen.await.is_err(), "the frozen machine still answers for the name");
    });
}

#[test]
fn a_working_directorys_rename_does_not_return() {
    play(8, SLOW_WATCHDOG, async |stage, victim, other| {
        let [mover, dweller] = [other, victim].map(|node| stage.cast(node, 0, Temper::PROMPT));
        stage.call(&mover, Call::MakeDirectory("/old".into(), 0o777)).await.unwrap();
        stage.call(&dweller, Call::ChangeDirectory("/old".into())).await.unwrap();
        stage.simulation.freeze(host(victim));
        let moved = stage.call(&mover, Call::Rename("/old".into(), "/new".into(), 0)).await;
        assert_eq!(dweller.name_of_working_directory(), b"old");
        assert!(moved.is_err(), "the rename is done, and a machine shows the old path");
    });
}

#[test]
fn a_watchdog_frees_the_files_too() {
    play(8, Duration::from_secs(12), async |stage, victim, other| {
        let writer = open(stage, other, "/frame", O_CREAT | O_RDWR).await;
        stage.call(&writer, Call::Write(0, 1)).await.unwrap();
        let mapper = open(stage, victim, "/frame", O_RDONLY).await;
        stage.call(&mapper, Call::Send(0)).await.unwrap();
        // It never comes back to answer for itself.
        let (farm, frozen) = (&stage.simulation.farm, host(victim));
        let routes = Vec::from_iter(farm.masters().map(|it| (frozen.address(), it.address())));
        routes.iter().for_each(|&route| farm.links.cut(route));
        stage.simulation.freeze(frozen);
        stage.call(&writer, Call::Write(0, 2)).await.unwrap();
        routes.iter().for_each(|&route| farm.links.mend(route));
    });
}
