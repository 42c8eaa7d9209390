//! Answering the [bell](crate::linux::bell), which stands in for `SYNCFS` but names no caller.
//!
//! The kernel tells each open handle of a loss once. A thread whose change was lost is owed the error
//! through any handle, so every sync fails for as long as one of those lives.

use std::convert::Infallible;

use glockworks_fs::interface::{Deadline, Operations};
use nix::errno::Errno;

use crate::linux::bell::{Ring, Rings};
use crate::machine::{Unseen, Worker};
use crate::session::Session;

pub async fn answer<F: Operations>(session: &Session<F>, rings: Option<&Rings>) -> Infallible {
    while let Some(rings) = rings
        && let Some(ring) = rings.next().await
    {
        let verdict = Deadline::fresh().governs(Box::pin(judge(session, &ring))).await;
        session.review_exposure();
        let _too_late = ring.verdict.send(verdict);
    }
    std::future::pending().await
}

async fn judge<F: Operations>(session: &Session<F>, ring: &Ring) -> Result<u64, Errno> {
    let Ok(Ok(())) = session.commit_everything().await else { return Err(Errno::EIO) };
    let (losses, authors) = session.handles.borrow().losses.tally();
    // Whoever unmounts has had the error, so the next mount need not inherit it.
    if ring.reported_losses == Some(losses) {
        let _was_reported = session.handles.borrow_mut().report_any_loss(0);
        return Ok(losses);
    }
    if authors.is_empty() {
        return Ok(losses);
    }
    let find_a_living_one = async move |worker: &dyn Worker| {
        for thread in authors {
            if worker.read_about_thread(thread, "wchan").await != Err(Unseen::Ended) {
                return Some(thread);
            }
        }
        None
    };
    let Some(thread) = session.cache.machine.start(find_a_living_one).await else {
        session.handles.borrow_mut().losses.forget_authors(losses);
        return Ok(losses);
    };
    tracing::warn!(thread, "`syncfs` fails until this thread, which has lost a change, has ended");
    Err(Errno::EIO)
}
