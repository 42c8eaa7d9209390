//! The committer's way to the disk, on which a write that finds no room waits for some.
//!
//! Callers are refused long before that happens: see `node::backing`. But something else may fill
//! the storage behind the disk faster than its reserve allows for. The write was accepted by then,
//! and giving up would lose it, along with the node.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use glockworks_cluster::Member;
use glockworks_disk::{Disk, DiskError, Steps};
use glockworks_format::Geometry;
use glockworks_runtime::sleep;

const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// Up to this many writes are each forced, which saves the round trip of a flush.
const FORCED_WRITES_MAX: usize = 16;

type Outcome = Result<(), DiskError>;

pub(crate) struct PatientDisk {
    disk: Rc<dyn Disk>,
    /// Tells the masters why this node's demotes are late.
    member: Rc<Member>,
    geometry: Geometry,
}

impl PatientDisk {
    pub(crate) fn new(member: Rc<Member>, geometry: Geometry) -> Self {
        Self { disk: member.disk(), member, geometry }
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

    async fn write_each<'a>(&self, places: &[&'a [(u64, Bytes)]]) -> Outcome {
        let is_forced = places.len() <= FORCED_WRITES_MAX;
        let write = if is_forced { Disk::write_forced } else { Disk::write };
        let write_piece = |&(address, ref bytes): &(u64, Bytes)| {
            let bytes = bytes.clone();
            self.persist(move || {
                let excuse = move |it| self.geometry.excuse_first_witness(&*self.disk, address, it);
                write(&*self.disk, address, bytes.clone()).then(excuse)
            })
        };
        let submit = |&pieces: &&'a [(u64, Bytes)]| {
            let (address, bytes): (_, Bytes) = match pieces {
                [only] => only.clone(),
                _ => {
                    (pieces[0].0, Vec::from_iter(pieces.iter().map(|it| &it.1[..])).concat().into())
                }
            };
            let has_a_witness = || pieces.iter().any(|it| self.geometry.is_inode_witness(it.0));
            self.persist(move || {
                write(&*self.disk, address, bytes.clone()).then(move |outcome| async move {
                    match outcome == Err(DiskError::NoSpace) && has_a_witness() {
                        true => try_join_all(pieces.iter().map(write_piece)).await.map(drop),
                        false => outcome,
                    }
                })
            })
        };
        let mut writes = Vec::new();
        self.disk.submit_together(&mut || writes.extend(places.iter().map(submit)));
        try_join_all(writes).await?;
        if is_forced { Ok(()) } else { self.persist(|| self.disk.flush()).await }
    }

    /// As with the disk itself, the request is submitted when this is called.
    fn persist<F: Future<Output = Outcome>>(
        &self,
        submit: impl Fn() -> F,
    ) -> impl Future<Output = Outcome> {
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
