//! Answering the [bell](glockworks_machine::linux::bell), which stands in for `SYNCFS` but names no caller.
//!
//! The kernel tells each open handle of an alarm once. A process is owed the error through any handle, so
//! after a loss the callers are [searched for](syncers), and the alarm sounds again for each that is owed it.

use std::convert::Infallible;
use std::rc::Rc;

use glockworks_fs::interface::{Deadline, Operations};
use glockworks_machine::Worker;
use glockworks_machine::linux::bell::{Ring, Rings};
use nix::errno::Errno;

use super::syncers;
use crate::admission::deadlines::in_time;
use crate::session::Session;

pub async fn answer<F: Operations>(session: &Rc<Session<F>>, rings: Option<&Rings>) -> Infallible {
    while let Some(rings) = rings
        && let Some(ring) = rings.next().await
    {
        let verdict = Deadline::fresh().governs(Box::pin(judge(session, &ring))).await;
        session.review_exposure();
        let _too_late = ring.verdict.send(verdict);
    }
    std::future::pending().await
}

async fn judge<F: Operations>(session: &Rc<Session<F>>, ring: &Ring) -> Result<u64, Errno> {
    let Ok(Ok(())) = session.commit_everything().await else { return Err(Errno::EIO) };
    let alarms = || session.files.durability.borrow().losses.alarms();
    // Whoever unmounts has had the error, so the next mount need not inherit it.
    if ring.sounded == Some(alarms()) {
        let _was_reported = session.files.durability.borrow_mut().report_any_loss(0);
    } else if session.files.durability.borrow().losses.has_any() {
        let device = session.gateway.device.get();
        let search = async move |worker: &dyn Worker| {
            let running = worker.processes().await.ok()?;
            Some((syncers::among(worker, &running, device).await.ok()?, running))
        };
        let found = in_time(session.gateway.machine.start(search)).await;
        let (syncers, running) = found.ok().flatten().ok_or(Errno::EIO)?;
        let mut durability = session.files.durability.borrow_mut();
        for syncer in syncers {
            let owed_to_process = durability.losses.tell_process(syncer.process, running.clone());
            if durability.report_any_loss(syncer.thread).and(owed_to_process).is_err() {
                durability.losses.note_alarm();
            }
        }
    }
    Ok(alarms())
}
