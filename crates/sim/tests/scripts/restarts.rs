//! A node's daemon hands its mount to another, while its programs and the other nodes go on.

use std::rc::Rc;
use std::time::Duration;

use futures::join;
use glockworks_cluster::records::{
    Family, Owner, Range, RecordError, RecordMode, RecordResult, Target, Waiting,
};
use glockworks_mount::abi::opcode;
use glockworks_sim::devices::Host;
use glockworks_sim::files::races::{Theme, simulate_with_restarts};
use glockworks_sim::files::{Simulation, Upper};
use glockworks_sim::kernel::{Answer, Call};
use glockworks_sim::world::{self, Detail, world};
use libc::{O_CREAT, O_RDWR};

use crate::late_replies::{MOMENT, must, play};
use crate::stage::seconds;

const NODE: Host = Host::Node(0);
const THEMES: &[Theme] = {
    use Theme::*;
    &[Sizes, Growth, Writes, Names, Moves, Permissions, Verdicts, Lists]
};

async fn restart(simulation: &Simulation, gap_seconds: u64) {
    simulation.farm.restarts.gap.set(Duration::from_secs(gap_seconds));
    simulation.farm.restarts.order(NODE).await.unwrap();
}

async fn lock(simulation: &Rc<Simulation>, host: Host, file: u64) -> RecordResult {
    let life = Rc::clone(&simulation.mount_where(|mount| mount.life.host == host).await.life);
    let (target, owner) = (Target { file, family: Family::Flock }, Owner { id: 1, pid: 1 });
    let records = life.member().unwrap().records();
    let set = async move {
        records.set(target, owner, RecordMode::Write, Range::WHOLE, Waiting::No, 0).await
    };
    world().run_in(life.process, set).await.unwrap()
}

fn open() -> Call {
    Call::Open("/f".into(), O_CREAT | O_RDWR, 0o666)
}

#[test]
fn a_mapped_file_that_grows_and_loses_its_name_between_two_daemons_is_kept_whole() {
    play(async |simulation, stage, [root, user]| {
        must(stage, &root, [open(), Call::Write(0, 1)]).await;
        must(stage, &user, [open(), Call::Map, Call::Store(0, 2)]).await;
        restart(simulation, 3).await;
        assert_eq!(stage.call(&root, Call::Read(0)).await, Ok(Answer::Number(2)));
        must(stage, &root, [Call::Write(8, 3)]).await;
        assert_eq!(stage.call(&user, Call::Send(8)).await, Ok(Answer::Number(3)));

        restart(simulation, 4).await;
        must(stage, &root, [Call::Close, Call::Unlink("/f".into())]).await;
        seconds(20).await;
        assert_eq!(stage.call(&user, Call::Load(0)).await, Ok(Answer::Number(2)));
    });
}

#[test]
fn a_removal_of_the_working_directory_waits_for_the_new_daemon() {
    play(async |simulation, stage, [root, user]| {
        restart(simulation, 3).await;
        must(stage, &root, [Call::SetOwner("/d".into(), 7)]).await;
        assert_eq!(user.owner_of_working_directory(), 7);
        restart(simulation, 3).await;
        must(stage, &root, [Call::RemoveDirectory("/d".into())]).await;
        assert_eq!(user.name_of_working_directory(), b"d (deleted)");
    });
}

#[test]
fn locks_stay_held_though_a_master_dies_between_two_daemons() {
    play(async |simulation, _, _| {
        let (farm, files) = (&simulation.farm, 1..20);
        for file in files.clone() {
            lock(simulation, NODE, file).await.unwrap();
        }
        for master in [None, Some(Host::Master(0))] {
            restart(simulation, 3).await;
            master.inspect(|&master| farm.kill(master));
            for file in files.clone().chain([0]).chain(files.clone()) {
                match file {
                    0 => seconds(10).await,
                    _ => assert_eq!(
                        lock(simulation, Host::Node(1), file).await,
                        Err(RecordError::WouldBlock)
                    ),
                }
            }
            master.inspect(|&master| farm.start(master));
        }
    });
}

#[test]
fn a_daemon_that_comes_too_late_finds_its_node_fenced_and_has_lost_no_data() {
    play(async |simulation, stage, [root, user]| {
        must(stage, &root, [open()]).await;
        must(stage, &user, [open(), Call::Write(0, 1)]).await;
        lock(simulation, NODE, 1).await.unwrap();
        simulation.farm.alibis.suspect(NODE);
        restart(simulation, 15).await;
        seconds(10).await;
        lock(simulation, Host::Node(1), 1).await.unwrap();
        must(stage, &root, [Call::Write(8, 2)]).await;
        assert_eq!(stage.call(&user, Call::Send(8)).await, Ok(Answer::Number(2)));
        assert_eq!(stage.call(&user, Call::Read(0)).await, Ok(Answer::Number(1)));
    });
}

#[test]
fn a_restart_is_refused_while_a_thread_has_yet_to_take_in_its_answer() {
    play(async |simulation, stage, [_, user]| {
        user.starve_after(opcode::LOOKUP, Duration::from_secs(20));
        let restart = async {
            world().sleep(MOMENT).await;
            simulation.farm.restarts.order(NODE).await
        };
        let (found, refusal) = join!(stage.call(&user, Call::Stat("/d".into())), restart);
        assert!(found.is_ok() && refusal.unwrap_err().contains("gets no processor"));
    });
}

#[test]
fn races_have_the_same_outcomes_while_daemons_are_restarted() {
    let seeds = std::env::var("RESTART_SEEDS").map_or(3, |count| count.parse().unwrap());
    for (seed, &theme) in (0..seeds).flat_map(|seed| std::iter::repeat(seed).zip(THEMES)) {
        let upper = if seed % 3 == 2 { Upper::OldMount } else { Upper::RealMount };
        let replay = format!("run this test again; it failed with seed {seed} and {theme:?}");
        world::run(seed, replay, Detail::OnFailure, simulate_with_restarts(upper, theme));
    }
}
