//! What a node only reads stays in its kernel past the lease, and from first sight.

use std::time::Duration;

use futures::join;
use glockworks_fuse::abi::opcode;
use glockworks_sim::devices::Host;
use glockworks_sim::farm::Fault;
use glockworks_sim::files::races::{Actor, Stage};
use glockworks_sim::kernel::Call;
use glockworks_sim::world::world;
use libc::{O_CREAT, O_RDONLY};
use nix::errno::Errno;

use crate::late_replies::{MOMENT, play};
use crate::stage::seconds;

fn stat(name: &str) -> Call {
    Call::Stat(name.into())
}

/// Afterwards the user has seen that `file` is there, and that `missing` is not.
async fn look_at_a_library(stage: &Stage, [root, user]: &[Actor; 2]) {
    stage.call(root, Call::SetMode("/d".into(), 0o777)).await.unwrap();
    for name in ["/d/file", "/other"] {
        stage.call(root, Call::OpenAndClose(name.into(), O_CREAT, 0o644)).await.unwrap();
    }
    seconds(11).await;
    stage.keep_names(0);
    // This plants the decoy.
    stage.call(user, Call::OpenAndClose("/other".into(), O_RDONLY, 0)).await.unwrap();
    stage.call(user, stat("file")).await.unwrap();
    assert_eq!(stage.call(user, stat("missing")).await, Err(Errno::ENOENT));
}

#[test]
fn a_name_that_was_seen_once_needs_no_request_after_several_leases() {
    play(async |_, stage, actors| {
        look_at_a_library(stage, &actors).await;
        seconds(10).await;
        let ([_, user], began) = (actors, world().now());
        for request in [opcode::LOOKUP, opcode::GETATTR] {
            user.starve_after(request, Duration::from_secs(2));
            stage.call(&user, stat("file")).await.unwrap();
            assert_eq!(stage.call(&user, stat("missing")).await, Err(Errno::ENOENT));
        }
        assert!(world().now() - began < Duration::from_secs(2), "the kernel has asked");
    });
}

/// The names cannot expire while it has the lock, and it used to be held until they had.
#[test]
fn a_call_that_has_the_directory_locked_does_not_wait_for_a_wrong_names_timeout() {
    play(async |_, stage, actors| {
        look_at_a_library(stage, &actors).await;
        let ([root, user], began) = (actors, world().now());
        user.starve_after(opcode::LOOKUP, 5 * MOMENT);
        let make = stage.call(&user, Call::MakeDirectory("new".into(), 0o755));
        let rename = async {
            world().sleep(MOMENT).await;
            stage.call(&root, Call::Rename("/d/file".into(), "/d/missing".into(), 0)).await
        };
        let (made, renamed) = join!(make, rename);
        made.and(renamed).unwrap();
        assert_eq!(stage.call(&user, stat("file")).await, Err(Errno::ENOENT));
        stage.call(&user, stat("missing")).await.unwrap();
        assert!(world().now() - began < Duration::from_secs(3), "it has waited");
    });
}

#[test]
fn a_fenced_node_shows_nothing_whose_timeout_is_still_running() {
    play(async |simulation, stage, actors| {
        look_at_a_library(stage, &actors).await;
        let ([root, user], began) = (actors, world().now());
        stage.call(&user, stat("/other")).await.unwrap();
        let freeze = simulation.farm.suffer(Fault::Pause(Host::Node(0)), Duration::from_secs(9));
        let change_and_look = async {
            world().sleep(MOMENT).await;
            stage.call(&root, Call::SetTimes("/other".into(), 1)).await.unwrap();
            stage
                .call(&root, Call::Rename("/d/file".into(), "/d/missing".into(), 0))
                .await
                .unwrap();
            assert!(world().now() - began < Duration::from_secs(9), "it has not been fenced");
            assert_eq!(stage.call(&user, stat("file")).await, Err(Errno::ENOENT));
            stage.call(&user, stat("missing")).await.unwrap();
            let seen = stage.call(&user, stat("/other")).await;
            assert_eq!(seen, stage.call(&root, stat("/other")).await);
            assert!(world().now() - began < Duration::from_secs(14), "the timeouts have run out");
        };
        join!(freeze, change_and_look);
    });
}
