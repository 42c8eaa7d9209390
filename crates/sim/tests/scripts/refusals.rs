//! The kernel refuses some changes of names by itself, from facts that it gathered at different times.

use std::time::Duration;

use futures::join;
use glockworks_fuse::abi::opcode;
use glockworks_sim::kernel::{Answer, Call, Temper};
use glockworks_sim::world::world;
use nix::errno::Errno;

use crate::late_replies::{MOMENT, USER, must, play};
use crate::stage::seconds;

fn make(path: &str) -> Call {
    Call::OpenAndClose(path.into(), libc::O_CREAT | libc::O_RDWR, 0o644)
}

fn rename(from: &str, to: &str) -> Call {
    Call::Rename(from.into(), to.into(), 0)
}

#[test]
fn a_new_mode_is_not_judged_together_with_a_name_that_had_gone_before() {
    let cases: [fn() -> (Call, &'static str); 3] = [
        || (Call::Unlink("name".into()), "/d"),
        || (rename("name", "new"), "/d"),
        || (rename("name", "../new"), "/"),
    ];
    for (case, is_cached) in [(0, false), (1, false), (1, true), (2, false), (2, true)] {
        play(async move |_, stage, [root, user]| {
            let (call, directory) = cases[case]();
            let set_mode =
                |path: &str, mode| Call::SetMode(format!("{path}/.").replace("//", "/"), mode);
            must(stage, &root, [make("/d/name"), set_mode("/d", 0o777), set_mode("/", 0o777)])
                .await;
            seconds(3).await;
            for _ in 0..if is_cached { 100 } else { 0 } {
                must(stage, &user, [Call::Stat("name".into())]).await;
                world().sleep(MOMENT / 10).await;
            }
            let remove_and_protect = async {
                world().sleep(MOMENT).await;
                let remove = Call::Unlink("/d/name".into());
                must(stage, &root, [remove, set_mode(directory, 0o755)]).await;
            };
            user.starve_after(opcode::LOOKUP, Duration::from_secs(8));
            let (answer, ()) = join!(stage.call(&user, call), remove_and_protect);
            assert_eq!(answer, Err(Errno::ENOENT), "case {case}, cached: {is_cached}");
        });
    }
}

const UNLINK_OF_32_BITS: i64 = 10;

fn remove_beside_a_new_mode(shown_number: i64) {
    play(async move |_, stage, [root, user]| {
        must(stage, &root, [make("/d/name"), Call::SetMode("/d".into(), 0o777)]).await;
        seconds(3).await;
        let remove_and_protect = async {
            world().sleep(MOMENT).await;
            let calls = [Call::Unlink("/d/name".into()), Call::SetMode("/d".into(), 0o755)];
            must(stage, &root, calls).await;
        };
        user.show_calls_as(shown_number);
        user.starve_after(opcode::LOOKUP, Duration::from_secs(8));
        let remove = stage.call(&user, Call::Unlink("name".into()));
        assert_eq!(join!(remove, remove_and_protect).0, Err(Errno::ENOENT));
    });
}

#[test]
fn a_removal_by_a_32_bit_program_or_a_ring_is_not_judged_by_a_new_mode_and_an_old_name() {
    remove_beside_a_new_mode(UNLINK_OF_32_BITS);
    remove_beside_a_new_mode(libc::SYS_io_uring_enter);
}

/// The kernel would then judge the call without asking for the mode.
#[test]
fn another_thread_does_not_bring_in_a_new_sticky_bit_behind_the_back_of_a_removal() {
    play(async |_, stage, [root, user]| {
        let give = Call::SetOwner("/d/own".into(), USER);
        let open_up = Call::SetMode("/d".into(), 0o777);
        must(stage, &root, [make("/d/name"), make("/d/own"), give, open_up]).await;
        seconds(3).await;
        let replace_and_protect = async {
            world().sleep(MOMENT).await;
            let protect = Call::SetMode("/d".into(), 0o1777);
            must(stage, &root, [rename("/d/own", "/d/name"), protect]).await;
            let neighbour = stage.cast(0, 0, Temper::PROMPT);
            for _ in 0..80 {
                must(stage, &neighbour, [Call::Stat("/d".into())]).await;
                world().sleep(MOMENT).await;
            }
        };
        user.starve_after(opcode::LOOKUP, Duration::from_secs(8));
        let remove = stage.call(&user, Call::Unlink("name".into()));
        assert_eq!(join!(remove, replace_and_protect).0, Ok(Answer::Done));
    });
}

/// A slow `mkdir` keeps the kernel from following another node's move, so it still has the working
/// directory beneath the directory that is to be moved into it.
#[test]
fn a_directory_can_be_moved_into_one_that_has_just_left_it() {
    for is_cached in [false, true] {
        play(async move |_, stage, [root, _]| {
            let folders = ["/e", "/d/outer", "/d/outer/inner", "/d/outer/inner/work"];
            must(stage, &root, folders.map(|it| Call::MakeDirectory(it.into(), 0o755))).await;
            let [mover, maker] = [0, 0].map(|node| stage.cast(node, 0, Temper::PROMPT));
            must(stage, &mover, [Call::ChangeDirectory(folders[3].into())]).await;
            seconds(3).await;
            for _ in 0..if is_cached { 300 } else { 0 } {
                must(stage, &mover, [Call::Stat("/d/outer".into())]).await;
                world().sleep(MOMENT / 10).await;
            }
            maker.starve_after(opcode::MKDIR, 8 * MOMENT);
            let move_both = async {
                world().sleep(MOMENT).await;
                must(stage, &root, [rename("/d/outer/inner", "/e/inner")]).await;
                stage.call(&mover, rename("/d/outer", "outer")).await
            };
            let slow = must(stage, &maker, [Call::MakeDirectory("/d/outer/slow".into(), 0o755)]);
            assert_eq!(join!(slow, move_both).1, Ok(Answer::Done), "cached: {is_cached}");
        });
    }
}
