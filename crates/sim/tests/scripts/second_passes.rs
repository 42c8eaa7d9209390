//! A call on a path is held up, or its node is fenced, between two of its requests.

use std::rc::Rc;
use std::time::Duration;

use futures::join;
use glockworks_fuse::abi::opcode;
use glockworks_sim::devices::Host;
use glockworks_sim::farm::Fault;
use glockworks_sim::files::Simulation;
use glockworks_sim::kernel::{Answer, Call};
use glockworks_sim::world::world;
use nix::errno::Errno;

use crate::late_replies::{MOMENT, must, play};
use crate::stage::seconds;

const STARVATION: u64 = 19;

fn make(path: &str) -> Call {
    Call::OpenAndClose(path.into(), libc::O_CREAT | libc::O_RDWR, 0o644)
}

async fn have_fenced(simulation: &Rc<Simulation>) {
    simulation.farm.suffer(Fault::Pause(Host::Node(0)), Duration::from_secs(10)).await;
}

/// The two names are links to one file, so only a freeze lets the rename through once their
/// directory has changed between its lookups. That happens in both passes.
#[test]
fn a_second_pass_is_known_for_one_however_late_it_comes() {
    for is_fenced in [false, true] {
        play(async move |simulation, stage, [root, user]| {
            let link = Call::Link("/d/a".into(), "/d/b".into());
            must(stage, &root, [make("/d/a"), link, Call::SetMode("/d".into(), 0o777)]).await;
            seconds(3).await;
            user.starve_after(opcode::LOOKUP, Duration::from_secs(2));
            let interfere = async {
                world().sleep(MOMENT).await;
                user.starve_after(opcode::LOOKUP, Duration::from_secs(STARVATION));
                must(stage, &root, [make("/d/first")]).await;
            };
            let interfere_again = async {
                seconds(3).await;
                user.starve_after(opcode::LOOKUP, Duration::from_secs(2));
                seconds(STARVATION).await;
                must(stage, &root, [make("/d/second")]).await;
            };
            let fence = async {
                if is_fenced {
                    seconds(3).await;
                    have_fenced(simulation).await;
                }
            };
            let rename = stage.call(&user, Call::Rename("a".into(), "b".into(), 0));
            let answer = join!(rename, interfere, interfere_again, fence).0;
            assert_eq!(answer, Ok(Answer::Done), "fenced: {is_fenced}");
        });
    }
}

/// The kernel would find one file under both names, and return success without asking.
#[test]
fn a_rename_whose_node_is_fenced_between_its_lookups_is_not_a_second_winner() {
    play(async |simulation, stage, [root, user]| {
        must(stage, &root, [make("/d/a"), Call::SetMode("/d".into(), 0o777)]).await;
        seconds(3).await;
        user.starve_after(opcode::LOOKUP, Duration::from_secs(STARVATION));
        let rename = || Call::Rename("/d/a".into(), "/d/b".into(), 0);
        let win = async {
            seconds(4).await;
            must(stage, &root, [rename()]).await;
        };
        let fence = async {
            world().sleep(MOMENT).await;
            have_fenced(simulation).await;
        };
        let lose = stage.call(&user, Call::Rename("a".into(), "b".into(), 0));
        assert_eq!(join!(lose, win, fence).0, Err(Errno::ENOENT));
    });
}
