//! What calls through a real mount are told during and after a long outage.

use std::time::Duration;

use futures::future::join_all;
use futures::join;
use glockworks_sim::devices::Host;
use glockworks_sim::farm::Fault;
use glockworks_sim::kernel::{Answer, Call, Temper};
use glockworks_sim::world::world;
use libc::{O_CREAT, O_RDWR};
use nix::errno::Errno;

use crate::late_replies::{must, play};
use crate::stage::seconds;

#[test]
fn a_sync_may_wait_for_the_disk_when_the_masters_have_been_given_up() {
    play(async |simulation, stage, _| {
        let (farm, writer) = (&simulation.farm, stage.cast(0, 0, Temper::PROMPT));
        let open = Call::Open("/d/frame".into(), O_CREAT | O_RDWR, 0o644);
        must(stage, &writer, [open, Call::Write(0, 1), Call::Sync]).await;
        let kills = farm.masters().map(|it| Fault::Kill(it).inflict(farm, Duration::from_secs(40)));
        let work = async {
            seconds(32).await;
            let stall = farm.disk.stall_flushes(0, world().sleep(Duration::from_millis(1200)));
            join!(stall, must(stage, &writer, [Call::Write(0, 2), Call::Sync]));
        };
        let outage = async { drop(join_all(kills).await) };
        join!(farm.episode(Vec::new(), true, outage), work);
        must(stage, &writer, [Call::Close]).await;
    });
}

/// The removal is only in memory, behind a long commit that never ends, when a `stat` sees it.
#[test]
fn a_directory_is_like_any_other_once_a_fencing_has_undone_its_removal() {
    play(async |simulation, stage, [root, user]| {
        let (farm, remover) = (&simulation.farm, stage.cast(0, 0, Temper::PROMPT));
        let (syncer, pause) = (stage.cast(0, 0, Temper::PROMPT), Duration::from_secs(15));
        let fill = |value| (0..200).map(move |page| Call::Write(page << 12, value));
        let folders = ["/d/e", "/d/f"].map(|it| Call::MakeDirectory(it.into(), 0o755));
        must(stage, &remover, folders).await;
        must(stage, &remover, [Call::RemoveDirectory("/d/f".into())]).await;
        let open = Call::Open("/filler".into(), O_CREAT | O_RDWR, 0o644);
        must(stage, &syncer, [open].into_iter().chain(fill(1)).chain([Call::Sync])).await;
        must(stage, &user, [Call::ChangeDirectory("e".into())]).await;
        let fail_to_sync = async {
            must(stage, &syncer, fill(2)).await;
            assert_eq!(stage.call(&syncer, Call::Sync).await, Err(Errno::EIO));
        };
        let fail_to_remove = async {
            seconds(1).await;
            let removed = stage.call(&remover, Call::RemoveDirectory("/d/e".into())).await;
            assert_eq!(removed, Err(Errno::EIO));
            let seen = stage.call(&user, Call::Stat(".".into())).await;
            assert!(matches!(seen, Ok(Answer::Status(it)) if it.links == 0), "{seen:?}");
            Fault::Pause(Host::Node(0)).inflict(farm, pause).await;
        };
        let stall = farm.disk.stall_flushes(16 << 10, seconds(29));
        let trouble = async { join!(stall, fail_to_sync, fail_to_remove) };
        farm.episode(vec![Host::Node(0)], true, trouble).await;
        seconds(10).await;
        assert_eq!(user.name_of_working_directory(), b"e");

        let remove = async {
            seconds(4).await;
            must(stage, &root, [Call::RemoveDirectory("/d/e".into())]).await;
        };
        join!(farm.suffer(Fault::Pause(Host::Node(0)), pause), remove);
        seconds(10).await;
        assert_eq!(user.name_of_working_directory(), b"e (deleted)");
        let _is_broken = stage.call(&syncer, Call::Close).await;
    });
}
