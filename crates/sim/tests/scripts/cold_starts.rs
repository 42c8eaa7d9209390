//! Nodes start on a tree that another has just made.

use futures::future::join_all;
use futures::join;
use glockworks_mount::abi::opcode;
use glockworks_runtime::timeout;
use glockworks_sim::farm::Fault;
use glockworks_sim::kernel::Call;
use nix::errno::Errno;

use crate::late_replies::{MOMENT, must, play};
use crate::stage::{ROOMY, bytes, seconds, tell};

#[test]
fn after_a_rush_of_first_readers_the_others_do_not_wait_for_the_writer() {
    tell(ROOMY, async |simulation, [writer, early, late]| {
        let mut files = Vec::new();
        for number in 0..100 {
            files.push((writer.make_file(number, bytes(number, 9)).await, bytes(number, 9)));
        }
        seconds(2).await;
        let (first, others) = files.split_at(70);
        let reads = first.iter().map(|(file, _)| early.read(*file));
        join_all(reads).await;
        seconds(1).await;
        let read = async {
            let reads = join_all(others.iter().map(|(file, _)| late.read(*file)));
            let read = timeout(4 * MOMENT, reads).await.expect("the writer still had a lock");
            assert!(read.iter().eq(others.iter().map(|(_, contents)| contents)));
        };
        join!(simulation.farm.suffer(Fault::Pause(writer.host), 5 * MOMENT), read);

        writer.write(others[0].0, 0, bytes(200, 9)).await;
        assert_eq!(late.read(others[0].0).await, bytes(200, 9));
    });
}

#[test]
fn a_folder_in_a_quiet_directory_is_looked_up_once_until_it_changes() {
    play(async |_, stage, [root, user]| {
        must(stage, &root, ["/e", "/e/f"].map(|it| Call::MakeDirectory(it.into(), 0o755))).await;
        seconds(6).await;
        let stat = || stage.call(&user, Call::Stat("/e/f".into()));
        stat().await.unwrap();
        user.starve_after(opcode::LOOKUP, 2 * MOMENT);
        timeout(MOMENT, stat()).await.expect("the second walk sent a lookup").unwrap();

        must(stage, &root, [Call::RemoveDirectory("/e/f".into())]).await;
        assert_eq!(stat().await, Err(Errno::ENOENT));
    });
}
