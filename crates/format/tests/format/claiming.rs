//! On a disk that has no keys, two tools never work at once, wherever either stands still.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::executor::block_on;
use futures::future::poll_fn;
use glockworks_disk::{Disk, DiskFuture, Key, MemoryDisk, MemoryMedium};
use glockworks_format::*;

/// Ends at its second poll.
async fn stand_still() {
    let mut has_stood = false;
    poll_fn(
        |_| if std::mem::replace(&mut has_stood, true) { Poll::Ready(()) } else { Poll::Pending },
    )
    .await
}

/// Stands still before each read and forced write.
struct Halting(Rc<MemoryDisk>);

impl Disk for Halting {
    fn size_bytes(&self) -> u64 {
        self.0.size_bytes()
    }
    fn sector_bytes(&self) -> usize {
        self.0.sector_bytes()
    }
    fn read(&self, offset: u64, length: usize) -> DiskFuture<Bytes> {
        let disk = Rc::clone(&self.0);
        Box::pin(stand_still().then(move |()| disk.read(offset, length)))
    }
    fn write_forced(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        let disk = Rc::clone(&self.0);
        Box::pin(stand_still().then(move |()| disk.write_forced(offset, data)))
    }
    fn write(&self, _: u64, _: Bytes) -> DiskFuture<()> {
        unreachable!("a claim is durable at once")
    }
    fn flush(&self) -> DiskFuture<()> {
        unreachable!("a claim is durable at once")
    }
    fn discard(&self, _: u64, _: u64) -> DiskFuture<()> {
        unreachable!("a claim discards nothing")
    }
    fn register(&self, _: Key) -> DiskFuture<()> {
        unreachable!("this disk has no keys")
    }
    fn preempt(&self, _: Key) -> DiskFuture<()> {
        unreachable!("this disk has no keys")
    }
    fn keys(&self) -> DiskFuture<Vec<Key>> {
        unreachable!("this disk has no keys")
    }
    fn silent_for(&self) -> Duration {
        Duration::ZERO
    }
}

fn claim(random: u64) -> ToolClaim {
    ToolClaim { random, holder: format!("tool {random}") }
}

fn keeps_nodes_out(disk: &dyn Disk) -> bool {
    matches!(fence_tools(disk).now_or_never(), Some(Err(VolumeError::Claimed { .. })))
}

#[test]
fn in_any_order_of_their_requests_one_tool_works_at_a_time_and_keeps_nodes_out() {
    // Four requests, the work and the release, and the step that starts a tool.
    const STEPS: u32 = 7;
    let mut orders_by_winners = [0; 3];
    for order in (0_u32..1 << (2 * STEPS)).filter(|order| order.count_ones() == STEPS) {
        let medium = MemoryMedium::new(32 << 20, 512);
        let (is_at_work, winners) = (Cell::new(false), Cell::new(0));
        let tool = async |number| {
            let (claim, disk) = (claim(number), Halting(medium.open()));
            if claim.take(&disk, false).await.is_ok() {
                assert!(!is_at_work.replace(true), "both work in order {order:b}");
                stand_still().await;
                is_at_work.set(false);
                winners.update(|winners| winners + 1);
                claim.release(&disk).await.unwrap();
            }
        };
        let mut tools = [pin!(tool(0).fuse()), pin!(tool(1).fuse())];
        for step in 0..2 * STEPS {
            tools[(order >> step & 1) as usize].as_mut().now_or_never();
            assert!(!is_at_work.get() || keeps_nodes_out(&*medium.open()));
        }
        orders_by_winners[winners.get()] += 1;
    }
    assert!(orders_by_winners.iter().all(|&orders| orders > 0), "{orders_by_winners:?}");
}

#[test]
fn a_claim_outlasts_the_format_that_it_is_for_until_an_operator_vouches_for_its_end() {
    let disk = &*MemoryMedium::new(1 << 30, 512).open();
    block_on(claim(1).take(disk, false)).unwrap();
    block_on(mkfs(disk, MkfsOptions::default())).unwrap();
    assert!(keeps_nodes_out(disk));

    let follow = |has_ended| block_on(claim(2).take(disk, has_ended));
    assert!(matches!(follow(false), Err(VolumeError::Claimed { holder }) if holder == "tool 1"));
    follow(true).unwrap();
    block_on(claim(2).release(disk)).unwrap();
    block_on(fence_tools(disk)).unwrap();
}
