//! Writes to a hot file whose calls have failed.

use std::time::Duration;

use glockworks_cluster::{Kind, LockId};
use glockworks_fs::Filesystem;
use glockworks_fs::interface::{Deadline, InodeId, Operations, WriteAt};
use glockworks_lock::HotPolicy;
use glockworks_runtime::now;
use glockworks_sim::files::call::{Call, Data};

use crate::stage::{Node, ROOMY, bytes, heat, seconds, tell};

/// Less than a node takes to find another route.
const PATIENCE: Duration = Duration::from_millis(50);

async fn hot_file(name: impl ToString, nodes: &[Node; 3]) -> InodeId {
    let file = nodes[0].make_file(name, bytes(0, 1)).await;
    heat(file, [&nodes[0], &nodes[1]]).await;
    for node in nodes {
        node.append(file, bytes(0, 1)).await.unwrap();
    }
    file
}

/// Writes a one, and returns whether that succeeded. `None` if it failed on the host itself, which
/// may have done it in time, and been waiting for the disk.
async fn write_impatiently(node: &Node, file: InodeId, at: WriteAt) -> Option<bool> {
    write_ones_impatiently(node, file, at, 1).await
}

async fn write_ones_impatiently(
    node: &Node,
    file: InodeId,
    at: WriteAt,
    count: usize,
) -> Option<bool> {
    let write = async move |files: &Filesystem| {
        let deadline = Deadline::new(Duration::ZERO, now() + PATIENCE);
        deadline.governs(Box::pin(files.write(file, at, bytes(1, count), false))).await.is_ok()
    };
    let has_succeeded = node.mount.beneath_kernel(write).await;
    let tenure = node.mount.life.member().unwrap().tenure(LockId::new(Kind::Host, file.0, 0));
    (has_succeeded || tenure.is_none()).then_some(has_succeeded)
}

/// Each node writes in turn, so that one of them is not the host.
#[test]
fn a_write_that_reaches_its_host_after_it_has_failed_changes_nothing() {
    tell(ROOMY, async |simulation, nodes| {
        let links = &simulation.farm.links;
        for (way, at) in [WriteAt::End, WriteAt::Offset(0)].into_iter().enumerate() {
            for writer in &nodes {
                let file = hot_file(format!("{way}-{}", writer.host), &nodes).await;
                writer.write(file, 0, bytes(0, 1)).await;
                let routes = nodes.each_ref().map(|it| (writer.host.address(), it.host.address()));
                routes.iter().for_each(|&route| links.cut(route));
                let has_succeeded = write_impatiently(writer, file, at).await;
                routes.iter().for_each(|&route| links.mend(route));
                seconds(3).await;
                let is_there = writer.read(file).await.contains(&1);
                assert_eq!(is_there, has_succeeded.unwrap_or(is_there), "{at:?}");
            }
        }
    });
}

/// They leave the outbox together with the write that fails, or queue behind it.
#[test]
fn a_write_that_fails_takes_no_other_write_or_mapped_page_with_it() {
    const PAGE: usize = 4096;
    tell(ROOMY, async |simulation, nodes| {
        let links = &simulation.farm.links;
        for writer in &nodes {
            let file = hot_file(writer.host, &nodes).await;
            writer.write(file, 0, bytes(0, 4 * PAGE)).await;
            writer.does(Call::Store(file, PAGE as u64, Data(bytes(2, 1)))).await;
            let routes = nodes.each_ref().map(|it| (writer.host.address(), it.host.address()));
            routes.iter().for_each(|&route| links.cut(route));
            let fail = async {
                let has_succeeded = write_impatiently(writer, file, WriteAt::Offset(0)).await;
                routes.iter().for_each(|&route| links.mend(route));
                has_succeeded
            };
            let write =
                |page: u8| writer.write(file, page as u64 * PAGE as u64, bytes(page + 1, 1));
            let (_, has_succeeded, ..) =
                futures::join!(write(2), fail, write(3), writer.does(Call::Sync(file)));
            for reader in &nodes {
                let firsts = Vec::from_iter(reader.read(file).await.into_iter().step_by(PAGE));
                assert_eq!(firsts, [has_succeeded.map_or(firsts[0], u8::from), 2, 3, 4]);
            }
        }
    });
}

#[test]
fn an_append_that_fails_during_its_commit_is_seen_at_once_or_never() {
    tell(ROOMY, async |simulation, nodes| {
        // The file then has no host, and the append succeeds.
        if simulation.shape.policy == HotPolicy::Bounce {
            return;
        }
        let (file, [writer, ..]) = (hot_file("log", &nodes).await, &nodes);
        let size = async || writer.does(Call::Stat(file)).await.status().size;
        size().await;
        simulation.farm.disk.stall();
        // A shorter one would wait for no commit.
        assert_ne!(write_ones_impatiently(writer, file, WriteAt::End, 8192).await, Some(true));
        let resume = async {
            seconds(1).await;
            simulation.farm.disk.resume();
            seconds(1).await;
        };
        let (first, ()) = futures::join!(size(), resume);
        assert_eq!(first, size().await, "the file grew after the append had failed");
    });
}
