//! A call on a name is overtaken by another node's, at a point that the script chooses.

use std::time::Duration;

use futures::join;
use glockworks_fuse::abi::opcode;
use glockworks_sim::kernel::{Answer, Call, Temper};
use glockworks_sim::world::world;
use libc::{O_CREAT, O_EXCL, O_RDONLY, O_RDWR, O_TRUNC};
use nix::errno::Errno;

use crate::late_replies::{MOMENT, must, play};
use crate::stage::seconds;

fn make(path: &str) -> Call {
    Call::OpenAndClose(path.into(), O_CREAT | O_RDWR, 0o666)
}

fn make_directory(path: &str) -> Call {
    Call::MakeDirectory(path.into(), 0o777)
}

/// A starved call has the old parent locked, so no lookup of the new name can move the directory.
#[test]
fn a_directory_that_an_earlier_lookup_failed_to_move_is_still_found_to_exist() {
    play(async |_, stage, [root, _]| {
        let [inside, starved, first, second] = [(); 4].map(|()| stage.cast(0, 0, Temper::PROMPT));
        must(stage, &root, ["/old", "/new", "/old/it"].map(make_directory)).await;
        must(stage, &inside, [Call::ChangeDirectory("/old/it".into())]).await;
        seconds(3).await;
        starved.starve_after(opcode::MKDIR, Duration::from_secs(15));
        let move_and_make = async {
            world().sleep(MOMENT).await;
            must(stage, &root, [Call::Rename("/old/it".into(), "/new/it".into(), 0)]).await;
            let create = Call::OpenAndClose("/new/it".into(), O_CREAT | O_EXCL, 0o666);
            let make = async {
                world().sleep(MOMENT).await;
                stage.call(&second, make_directory("/new/it")).await
            };
            assert_eq!(join!(stage.call(&first, create), make).1, Err(Errno::EEXIST));
        };
        join!(must(stage, &starved, [make_directory("/old/other")]), move_and_make);
    });
}

/// The second pass is starved until its freeze has run out. A neighbour then opens the rival's file
/// by another name, while a late reply on the rival's node would hold up a truncate's end.
#[test]
fn a_create_that_loses_twice_does_not_both_empty_the_file_and_fail() {
    play(async |_, stage, [root, _]| {
        let [creator, neighbour, toucher] =
            [0, 0, 1].map(|node| stage.cast(node, 0, Temper::PROMPT));
        let fill = [Call::Open("/kept".into(), O_CREAT | O_RDWR, 0o666), Call::Write(0, 7)];
        must(stage, &root, fill).await;
        seconds(3).await;
        let link = || Call::Link("/kept".into(), "/d/it".into());
        let rival = async {
            world().sleep(MOMENT).await;
            creator.starve_after(opcode::CREATE, Duration::from_secs(1));
            must(stage, &root, [link()]).await;
            seconds(1).await;
            creator.starve_after(opcode::LOOKUP, Duration::from_secs(5));
            must(stage, &root, [Call::Unlink("/d/it".into())]).await;
            seconds(2).await;
            must(stage, &root, [link()]).await;
        };
        let touch = async {
            seconds(6).await;
            toucher.starve_after(opcode::SETATTR, Duration::from_secs(3));
            must(stage, &toucher, [Call::SetTimes("/kept".into(), 1)]).await;
        };
        let open = async {
            seconds(8).await;
            must(stage, &neighbour, [Call::Open("/kept".into(), O_RDONLY, 0)]).await;
        };
        must(stage, &creator, [Call::ChangeDirectory("/d".into())]).await;
        creator.starve_after(opcode::LOOKUP, Duration::from_secs(1));
        let create = Call::OpenAndClose("it".into(), O_CREAT | O_TRUNC | O_RDWR, 0o666);
        let answer = join!(stage.call(&creator, create), rival, touch, open).0;
        let expected = if answer.is_ok() { Answer::End } else { Answer::Number(7) };
        assert_eq!(stage.call(&root, Call::Read(0)).await, Ok(expected), "it gave {answer:?}");
        must(stage, &root, [Call::Close]).await;
        must(stage, &neighbour, [Call::Close]).await;
    });
}

/// The kernel counts one link where there are two, since a write overtakes the reply that tells of
/// the second. The `link` is past its lookups by then, and queues for the file's lock.
#[test]
fn a_link_behind_the_removal_of_a_name_that_the_kernel_never_counted_finds_its_file() {
    play(async |_, stage, [root, _]| {
        let [remover, linker, writer] = [(); 3].map(|()| stage.cast(0, 0, Temper::PROMPT));
        must(stage, &root, [make("/first")]).await;
        must(stage, &writer, [Call::Open("/first".into(), O_RDWR, 0)]).await;
        must(stage, &remover, [Call::ChangeDirectory("/d".into())]).await;
        seconds(3).await;
        linker.starve_after(opcode::LOOKUP, Duration::from_secs(1));
        let remove = async {
            world().sleep(MOMENT).await;
            linker.starve_after(opcode::LOOKUP, Duration::from_secs(5));
            seconds(2).await;
            must(stage, &root, [Call::Link("/first".into(), "/d/second".into())]).await;
            remover.starve_after(opcode::LOOKUP, Duration::from_secs(2));
            let overtake = async {
                world().sleep(MOMENT).await;
                remover.starve_after(opcode::UNLINK, Duration::from_secs(4));
                must(stage, &writer, [Call::Write(0, 7)]).await;
            };
            join!(must(stage, &remover, [Call::Unlink("second".into())]), overtake);
        };
        let link = stage.call(&linker, Call::Link("/first".into(), "/third".into()));
        assert_eq!(join!(link, remove).0, Ok(Answer::Done));
        must(stage, &writer, [Call::Close]).await;
    });
}

/// The kernel takes a link from the file that it had found, which another node has moved to safety.
/// The remover is starved for long after that, and the `link` queues behind it for the file's lock.
#[test]
fn a_link_behind_a_stalled_removal_of_another_file_finds_its_own() {
    play(async |_, stage, [root, _]| {
        let [remover, linker] = [(); 2].map(|()| stage.cast(0, 0, Temper::PROMPT));
        must(stage, &root, [make("/d/it")]).await;
        must(stage, &remover, [Call::ChangeDirectory("/d".into())]).await;
        seconds(3).await;
        remover.starve_after(opcode::LOOKUP, Duration::from_secs(4));
        let move_and_link = async {
            world().sleep(MOMENT).await;
            remover.starve_after(opcode::UNLINK, Duration::from_secs(6));
            must(stage, &root, [Call::Rename("/d/it".into(), "/kept".into(), 0), make("/d/it")])
                .await;
            remover.begins_to_starve().await;
            stage.call(&linker, Call::Link("/kept".into(), "/third".into())).await
        };
        let remove = must(stage, &remover, [Call::Unlink("it".into())]);
        assert_eq!(join!(move_and_link, remove).0, Ok(Answer::Done));
    });
}
