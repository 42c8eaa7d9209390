//! What `du`, `cp -al`, `chmod` and reading in order cost, counted in events.

use std::time::Duration;

use futures::join;
use glockworks_cluster::{Kind, LockId, Mode};
use glockworks_fs::access::Credentials;
use glockworks_fs::interface::{InodeId, Listed, Operations};
use glockworks_fuse::abi::opcode;
use glockworks_sim::files::call::{Call, Name};
use glockworks_sim::kernel::{self, Temper};
use glockworks_sim::world::world;
use nix::errno::Errno;

use crate::late_replies::{MOMENT, must, play};
use crate::stage::{Node, ROOMY, bytes, seconds, tell_once};

/// In the listing's own order.
async fn list(node: &Node, directory: InodeId) -> Vec<Listed> {
    let listed = node.mount.beneath_kernel(async move |it| it.list(directory, 0, 1000).await);
    listed.await.unwrap().split_off(2)
}

/// Returns what it has found, as `du` would.
async fn look_over(node: &Node, directory: InodeId) -> Vec<InodeId> {
    let listed = list(node, directory).await;
    let look_up_all = node.mount.beneath_kernel(async move |files| {
        for entry in &listed {
            files.lookup(Credentials::ROOT, directory, &entry.name).await.unwrap();
        }
        Vec::from_iter(listed.iter().map(|it| it.inode))
    });
    look_up_all.await
}

fn mode_of(node: &Node, inode: InodeId) -> Mode {
    node.mount.life.member().unwrap().cached_mode(LockId::new(Kind::Inode, inode.0, 0))
}

async fn make_shots(node: &Node, shots: usize, files: usize) -> InodeId {
    let top = node.make_directory("shots").await;
    for shot in 0..shots {
        let at = Name::new(top, shot.to_string());
        let shot = node.does(Call::create(at, libc::S_IFDIR)).await.status().inode;
        for file in 0..files {
            node.create(shot, file).await;
        }
    }
    seconds(3).await;
    top
}

#[test]
fn a_walk_has_the_next_directories_fetched_but_no_more_than_it_has_been_through() {
    tell_once(ROOMY, async |_, [a, b, _]| {
        let top = make_shots(&a, 12, 8).await;
        let shots = look_over(&b, top).await;
        for &shot in &shots[..3] {
            look_over(&b, shot).await;
        }
        seconds(1).await;
        let mut fetched = Vec::new();
        for &shot in &shots {
            let is_here = |it: &&Listed| mode_of(&b, it.inode) == Mode::Shared;
            fetched.push(list(&a, shot).await.iter().filter(is_here).count());
        }
        assert_eq!(fetched, [8, 8, 8, 8, 8, 8, 0, 0, 0, 0, 0, 0]);
    });
}

#[test]
fn links_in_the_order_of_the_inodes_have_the_next_locks_taken_ahead() {
    tell_once(ROOMY, async |_, [a, b, _]| {
        let shot = look_over(&a, make_shots(&a, 1, 32).await).await[0];
        let mut files = look_over(&b, shot).await;
        files.sort_unstable();
        for &file in &files[..4] {
            b.does(Call::Link(file, b.name(file.0))).await;
        }
        seconds(1).await;
        assert_eq!(files.iter().filter(|&&it| mode_of(&b, it) == Mode::Exclusive).count(), 8);
    });
}

#[test]
fn short_reads_in_order_share_long_reads_of_the_disk_and_show_a_later_write() {
    const PIECE: u32 = 16 << 10;
    const FILE: usize = 24 << 20;
    tell_once(ROOMY, async |simulation, [a, b, _]| {
        let file = a.create(a.root, "cache").await;
        for start in (0..FILE as u64).step_by(1 << 20) {
            a.write(file, start, bytes(1, 1 << 20)).await;
        }
        a.does(Call::Sync(file)).await;
        let expect = async |offsets: std::ops::Range<u64>, value| {
            let read = b.mount.beneath_kernel(async move |files| {
                for offset in offsets.step_by(PIECE as usize) {
                    let piece = files.read_and_keep(file, offset, PIECE).await.unwrap();
                    assert!(piece == bytes(value, PIECE as usize), "at {offset}");
                }
            });
            read.await;
        };
        let (before, end) = (simulation.farm.disk.reads(), (16 << 20) + u64::from(PIECE));
        expect(0..end, 1).await;
        // There was one for each 64 KiB.
        let reads = simulation.farm.disk.reads() - before;
        assert!(reads < 64, "{reads} reads");
        for (writer, value) in [(&b, 2), (&a, 3)] {
            writer.write(file, end, bytes(value, PIECE as usize)).await;
            expect(end..end + 1, value).await;
        }
    });
}

#[test]
fn a_new_mode_costs_the_next_stat_on_its_own_node_no_more_than_a_new_time_does() {
    play(async |_, stage, _| {
        let root = stage.cast(0, 0, Temper::PROMPT);
        stage.keep_names(0);
        must(stage, &root, [kernel::Call::ChangeDirectory("/d".into())]).await;
        let requests_after = async |change| {
            must(stage, &root, [change]).await;
            let before = world().counted("requests from the kernel");
            must(stage, &root, [kernel::Call::Stat(".".into())]).await;
            world().counted("requests from the kernel") - before
        };
        let here = || ".".to_owned();
        for change in [kernel::Call::SetMode(here(), 0o750), kernel::Call::SetOwner(here(), 5)] {
            let requests = requests_after(change).await;
            assert_eq!(requests, requests_after(kernel::Call::SetTimes(here(), 1)).await);
        }
    });
}

/// The change of times makes the kernel drop the reply to the check, and judge by what it has.
#[test]
fn a_mode_whose_reply_has_not_been_taken_in_lets_nobody_in_by_the_old_one() {
    play(async |_, stage, [remote, user]| {
        let local = stage.cast(0, 0, Temper::PROMPT);
        local.starve_after(opcode::SETATTR, Duration::from_secs(4));
        let shut = must(stage, &local, [kernel::Call::SetMode("/d".into(), 0o700)]);
        let enter = async {
            local.begins_to_starve().await;
            user.starve_after(opcode::GETATTR, Duration::from_secs(2));
            stage.call(&user, kernel::Call::Stat(".".into())).await
        };
        let touch = async {
            local.begins_to_starve().await;
            world().sleep(MOMENT).await;
            must(stage, &remote, [kernel::Call::SetTimes("/d".into(), 1)]).await;
        };
        assert_eq!(join!(shut, enter, touch).1, Err(Errno::EACCES));
    });
}
