//! A call on a name is overtaken by another node's, at a point that the script chooses.

use std::time::Duration;

use futures::join;
use glockworks_mount::abi::opcode;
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
