//! Nodes start on a tree that another has just made.

use glockworks_mount::abi::opcode;
use glockworks_runtime::timeout;
use glockworks_sim::kernel::Call;
use nix::errno::Errno;

use crate::late_replies::{MOMENT, must, play};
use crate::stage::seconds;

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
