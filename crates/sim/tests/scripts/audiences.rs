//! A call that other nodes must hear of costs nothing on those that it does not concern.

use std::time::Duration;

use futures::future::join_all;
use glockworks_sim::devices::Host;
use glockworks_sim::farm::Fault;
use glockworks_sim::files::Simulation;
use glockworks_sim::files::call::Call::{Close, Open, Usage};
use glockworks_sim::kernel::{Call, Temper};
use glockworks_sim::world::world;

use crate::crowds::CROWD;
use crate::late_replies::{must, play};
use crate::stage::{Node, bytes, seconds, tell_once};

fn calls_heard(simulation: &Simulation, node: u16) -> u64 {
    let lives = simulation.farm.lives.unfinished();
    let life = lives.iter().find(|it| it.host == Host::Node(node)).expect("it is running");
    life.member().expect("it is running").observer().calls_hosted()
}

async fn free_mebibytes(node: &Node) -> u64 {
    node.does(Usage).await.usage().free_bytes >> 20
}

fn elder_and_others(nodes: &[Node]) -> (&Node, Vec<&Node>) {
    let elder = nodes[0].mount.life.member().unwrap().view().elder();
    let (elder, others): (Vec<_>, _) =
        nodes.iter().partition(|it| Some(it.mount.life.incarnation) == elder);
    (elder[0], others)
}

fn changes() -> [Call; 4] {
    [
        Call::SetOwner("/d".into(), 7),
        Call::Rename("/d".into(), "/e".into(), 0),
        Call::SetOwner("/e".into(), 8),
        Call::RemoveDirectory("/e".into()),
    ]
}

#[test]
fn only_the_nodes_that_know_an_inode_are_told_of_its_changes() {
    play(async |simulation, stage, [root, user]| {
        let before = calls_heard(simulation, 2);
        let [owner, rename, next_owner, removal] = changes();
        must(stage, &root, [owner, rename]).await;
        assert_eq!(user.name_of_working_directory(), b"e");
        must(stage, &root, [next_owner, removal]).await;
        assert_eq!(user.name_of_working_directory(), b"e (deleted)");
        assert_eq!(calls_heard(simulation, 2), before);
    });
}

#[test]
fn a_new_master_learns_who_knows_a_directory() {
    for master in (0..3).map(Host::Master) {
        play(async move |simulation, stage, [root, user]| {
            must(stage, &root, [Call::SetTimes("/d".into(), 1)]).await;
            let rename = async {
                for (from, to) in [("d", "e"), ("e", "f"), ("f", "g")] {
                    must(stage, &root, [Call::Rename(format!("/{from}"), format!("/{to}"), 0)])
                        .await;
                    assert_eq!(user.name_of_working_directory(), to.as_bytes());
                    seconds(1).await;
                }
            };
            let length = Duration::from_secs(4);
            futures::join!(simulation.farm.suffer(Fault::Pause(master), length), rename);
        });
    }
}

#[test]
fn a_node_that_was_fenced_hears_of_what_its_kernel_knew_before() {
    play(async |simulation, stage, [root, user]| {
        let length = Duration::from_secs(10);
        simulation.farm.suffer(Fault::Isolate(Host::Node(0)), length).await;
        must(stage, &root, changes().into_iter().take(2)).await;
        assert_eq!(user.name_of_working_directory(), b"e");
    });
}

#[test]
fn a_directory_is_still_followed_once_the_list_of_those_known_has_been_reviewed() {
    play(async |_, stage, [root, user]| {
        let looker = stage.cast(0, 0, Temper::PROMPT);
        must(stage, &root, [Call::SetTimes("/d".into(), 1)]).await;
        for path in (0..80).map(|number| format!("/{number}")) {
            must(stage, &root, [Call::MakeDirectory(path.clone(), 0o755)]).await;
            must(stage, &looker, [Call::Stat(path.clone())]).await;
            must(stage, &root, [Call::RemoveDirectory(path)]).await;
        }
        must(stage, &root, changes().into_iter().take(2)).await;
        assert_eq!(user.name_of_working_directory(), b"e");
    });
}

#[test]
fn one_census_serves_every_node_of_a_large_farm_and_is_exact() {
    tell_once(CROWD, async |simulation, _| {
        let nodes = join_all((0..40).map(|at| Node::on(simulation, Host::Node(at)))).await;
        let heard = || (0..40).map(|it| calls_heard(simulation, it)).sum::<u64>();
        let file = nodes[7].make_file("open", bytes(1, 1)).await;
        let empty = free_mebibytes(&nodes[0]).await;
        nodes[7].write(file, 0, bytes(1, 8 << 20)).await;
        let before = heard();
        let all = join_all(nodes.iter().map(free_mebibytes)).await;
        let calls = heard() - before;
        assert!(all.iter().all(|it| (8..10).contains(&(empty - it))), "{all:?} of {empty}");
        assert!(calls <= 5 * 40, "{calls} calls");

        nodes[7].does(Open(file)).await;
        nodes[8].unlink("open").await;
        assert!(empty - free_mebibytes(&nodes[8]).await >= 8, "it is still open");
        nodes[7].does(Close(file)).await;

        let (elder, others) = elder_and_others(&nodes);
        let ask = async {
            seconds(1).await;
            let began = world().now();
            others[0].does(Usage).await;
            assert!((world().now() - began).as_millis() < 2_500, "it waited for the elder");
        };
        let length = Duration::from_secs(4);
        futures::join!(simulation.farm.suffer(Fault::Pause(elder.host), length), ask);
    });
}

#[test]
fn a_node_that_the_elder_cannot_reach_is_counted_all_the_same() {
    tell_once(CROWD, async |simulation, _| {
        let nodes = join_all((0..40).map(|at| Node::on(simulation, Host::Node(at)))).await;
        let (elder, others) = elder_and_others(&nodes);
        let (writer, asker) = (others[0], others[1]);
        let file = writer.make_file("file", bytes(1, 1)).await;
        let empty = free_mebibytes(asker).await;
        let work = async {
            writer.write(file, 0, bytes(1, 8 << 20)).await;
            let used = empty - free_mebibytes(asker).await;
            assert!((8..10).contains(&used), "{used} MiB are used");
        };
        let cut = Fault::CutLink(elder.host, writer.host);
        futures::join!(simulation.farm.suffer(cut, Duration::from_secs(4)), work);
    });
}

#[test]
fn a_node_that_had_to_take_its_own_census_goes_back_to_the_elder() {
    tell_once(CROWD, async |simulation, _| {
        let nodes = join_all((0..40).map(|at| Node::on(simulation, Host::Node(at)))).await;
        let (elder, others) = elder_and_others(&nodes);
        let ask_all = || join_all(others.iter().map(|it| it.does(Usage)));
        let meanwhile = async {
            seconds(1).await;
            ask_all().await;
        };
        let pause = simulation.farm.suffer(Fault::Pause(elder.host), Duration::from_secs(4));
        futures::join!(pause, meanwhile);
        seconds(3).await;
        let heard = || (0..40).map(|it| calls_heard(simulation, it)).sum::<u64>();
        let before = heard();
        ask_all().await;
        assert!(heard() - before <= 5 * 40, "{} calls", heard() - before);
    });
}
