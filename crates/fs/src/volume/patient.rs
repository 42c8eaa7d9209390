//! The committer's way to the disk, on which a write that finds no room waits for some.
//!
//! Callers are refused long before that happens: see `node::backing`. But something else may fill
//! the storage behind the disk faster than its reserve allows for. The write was accepted by then,
//! and giving up would lose it, along with the node.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use glockworks_cluster::Member;
use glockworks_disk::{Disk, DiskError, DiskFuture, Steps};
use glockworks_runtime::sleep;

const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// Up to this many writes are each forced, which saves the round trip of a flush.
const FORCED_WRITES_MAX: usize = 16;

type Outcome = Result<(), DiskError>;

pub(crate) struct PatientDisk {
    disk: Rc<dyn Disk>,
    /// Tells the masters why this node's demotes are late.
    member: Rc<Member>,
}

impl PatientDisk {
    pub(crate) fn new(member: Rc<Member>) -> Self {
        Self { disk: member.disk(), member }
    }

    pub(super) fn writes_in_steps(&self) -> bool {
        self.disk.writes_in_steps()
    }

    /// As [`Disk::write_in_steps`], but for any disk and any size.
    pub(super) async fn write_in_steps(&self, steps: Steps) -> Outcome {
        if self.writes_in_steps() && steps.fit_one_request() {
            return self.request(steps).await;
        }
        let is_stream = steps.is_stream;
        for requests in [steps.first, steps.second].map(Steps::cut) {
            if self.writes_in_steps() {
                try_join_all(
                    requests.into_iter().map(|it| self.request(Steps { is_stream, ..it })),
                )
                .await?;
            } else {
                self.write_each(&Vec::from_iter(requests.iter().flat_map(Steps::places))).await?;
            }
        }
        Ok(())
    }

    fn request(&self, steps: Steps) -> impl Future<Output = Outcome> {
        let steps = Rc::new(steps);
        self.persist(move || self.disk.write_in_steps(Rc::clone(&steps)))
    }

    async fn write_each(&self, places: &[&[(u64, Bytes)]]) -> Outcome {
        let is_forced = places.len() <= FORCED_WRITES_MAX;
        let write = if is_forced { Disk::write_forced } else { Disk::write };
        let submit = |pieces: &&[(u64, Bytes)]| {
            let (address, bytes) = match pieces {
                [only] => only.clone(),
                _ => {
                    (pieces[0].0, Vec::from_iter(pieces.iter().map(|it| &it.1[..])).concat().into())
                }
            };
            self.persist(move || write(&*self.disk, address, bytes.clone()))
        };
        try_join_all(places.iter().map(submit)).await?;
        if is_forced { Ok(()) } else { self.persist(|| self.disk.flush()).await }
    }

    /// As with the disk itself, the request is submitted when this is called.
    fn persist(&self, submit: impl Fn() -> DiskFuture<()>) -> impl Future<Output = Outcome> {
        let first = submit();
        async move {
            let (mut outcome, mut excuse) = (first.await, None);
            while outcome == Err(DiskError::NoSpace) {
                excuse.get_or_insert_with(|| {
                    tracing::warn!("a commit waits for room: {}", DiskError::NoSpace);
                    self.member.begin_long_job()
                });
                sleep(RETRY_PAUSE).await;
                outcome = submit().await;
            }
            outcome
        }
    }
}
