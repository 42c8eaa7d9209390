//! What `getcwd` shows on one node, when another removes or renames the directory.

use std::rc::Rc;
use std::time::Duration;

use futures::join;
use glockworks_runtime::timeout;
use glockworks_sim::devices::Host;
use glockworks_sim::farm::Fault;
use glockworks_sim::kernel::{Answer, Call, Temper};
use glockworks_sim::world::world;

use crate::late_replies::{must, play};
use crate::stage::seconds;

const REMOVED: &[u8] = b"d (deleted)";

#[test]
fn a_removal_waits_for_a_node_that_is_slow_to_hear_of_it() {
    play(async |simulation, stage, [root, user]| {
        // So that the slow node has no lock that the removal needs.
        must(stage, &root, ["/.", "/d"].map(|path| Call::SetTimes(path.into(), 1))).await;
        let pause = Fault::Pause(Host::Node(0));
        let remove = async {
            seconds(1).await;
            let removed = stage.call(&root, Call::RemoveDirectory("/d".into())).await;
            assert_eq!(removed, Ok(Answer::Done));
            assert_eq!(user.name_of_working_directory(), REMOVED);
        };
        join!(simulation.farm.suffer(pause, Duration::from_secs(3)), remove);
    });
}

#[test]
fn a_removal_shows_though_its_node_dies_before_it_can_say_so() {
    for writes in 0..3 {
        play(async move |simulation, stage, [root, user]| {
            must(stage, &root, ["/.", "/d"].map(|path| Call::SetTimes(path.into(), 1))).await;
            seconds(10).await;
            let (farm, remover) = (Rc::clone(&simulation.farm), Host::Node(1));
            let witness = stage.cast(2, 0, Temper::PROMPT);
            let remove = async {
                simulation.farm.disk.after_writes(writes, move |_| farm.kill(remover));
                let remove = stage.call(&root, Call::RemoveDirectory("/d".into()));
                let _cut_short = timeout(Duration::from_secs(20), remove).await;
                simulation.farm.disk.disarm();
                simulation.farm.kill(remover);
                simulation.farm.start(remover);
            };
            simulation.farm.episode(vec![remover], false, remove).await;
            let is_gone = stage.call(&witness, Call::Stat("/d".into())).await.is_err();
            assert_eq!(user.name_of_working_directory() == REMOVED, is_gone);
        });
    }
}

#[test]
fn a_rename_shows_on_another_node_as_soon_as_it_has_returned() {
    play(async |_, stage, [root, user]| {
        must(stage, &root, [Call::MakeDirectory("/e".into(), 0o755)]).await;
        for (from, to, name) in [("/d", "/f", "f"), ("/f", "/e/g", "g"), ("/e/g", "/h", "h")] {
            must(stage, &root, [Call::Rename(from.into(), to.into(), 0)]).await;
            assert_eq!(user.name_of_working_directory(), name.as_bytes());
        }
    });
}

/// Each holds its kernel's lock on the parent, which that kernel needs to follow the other.
#[test]
fn renames_on_two_nodes_do_not_wait_for_each_other() {
    play(async |_, stage, [root, _]| {
        let other = stage.cast(0, 0, Temper::PROMPT);
        must(stage, &root, ["/a0", "/b0"].map(|it| Call::MakeDirectory(it.into(), 0o755))).await;
        for (actor, path) in [(&root, "/b0"), (&other, "/a0")] {
            must(stage, actor, [Call::ChangeDirectory(path.into())]).await;
        }
        let rename = async |actor, name| {
            for step in 0..20 {
                let [from, to] = [step, step + 1].map(|it| format!("/{name}{it}"));
                let began = world().now();
                must(stage, actor, [Call::Rename(from, to, 0)]).await;
                assert!(world().now() - began < Duration::from_secs(1));
            }
        };
        join!(rename(&root, 'a'), rename(&other, 'b'));
    });
}
