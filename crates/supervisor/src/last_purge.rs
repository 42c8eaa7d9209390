//! Emptying the kernel's cache of a mount that will never be served again.
//!
//! After an abort no notification works, and mappings would stay readable for good. So this takes as
//! long as it needs. No call waits meanwhile: each fails just as it will after the abort.

use std::rc::Rc;
use std::time::Duration;

use glockworks_machine::Machine;
use glockworks_runtime::timeout;
use nix::errno::Errno;

use super::board::Board;
use super::cover::Cover;
use super::{ends, next_request};

/// Another of the node's processes may take a request, and then stop without answering it.
const RESEND_INTERVAL: Duration = Duration::from_secs(1);
/// Before Linux 6.9, only an abort ends a request that a dead daemon had read. So there a purge counts
/// as finished when it has stood still for this long.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(2);

/// Several processes may run this at once. When any has finished, the connection may be aborted.
pub async fn run(machine: &Rc<dyn Machine>, board: &Board) -> Cover {
    let mut cover = Cover::begin(Rc::clone(machine), board);
    loop {
        let has_resent = cover.refuse(Errno::ENOTCONN, board);
        let purged = refuse_until(machine, &mut cover, |cover| {
            cover.purge.publish(board);
            cover.purge.is_done()
        });
        if timeout(RESEND_INTERVAL, purged).await.is_ok()
            || !has_resent && cover.purge.standstill() > LONGEST_STANDSTILL
        {
            break;
        }
    }
    let mut hiding = std::pin::pin!(ends::hide_for_good(machine, board));
    loop {
        tokio::select! {
            biased;
            () = &mut hiding => break,
            () = refuse_for(machine, &mut cover, LONGEST_STANDSTILL) => {}
        }
        if !cover.refuse(Errno::ENOTCONN, board) {
            return cover;
        }
    }
    cover.is_all_gone = cover.purge.is_done();
    cover
}

pub async fn refuse_for(machine: &Rc<dyn Machine>, cover: &mut Cover, time: Duration) {
    let _never_ends = timeout(time, refuse_until(machine, cover, |_| false)).await;
}

async fn refuse_until(
    machine: &Rc<dyn Machine>,
    cover: &mut Cover,
    is_done: impl Fn(&Cover) -> bool,
) {
    let mut requests = Some(machine.requests());
    while !is_done(cover) {
        tokio::select! {
            biased;
            () = cover.purge.advance(), if !cover.purge.is_done() => {}
            request = next_request(&mut requests) => cover.take(request),
        }
    }
}
