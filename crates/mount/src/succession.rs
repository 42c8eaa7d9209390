//! What a new node owes to the dead mount whose place it takes.
//!
//! It may wait to join for any length of time, and the operator may remount or unmount the dead one
//! meanwhile. So a node that was started by nobody's order goes by that mount as it is at the swap.

use std::cell::Cell;
use std::future::pending;
use std::io::{self, PipeWriter};
use std::path::{Path, PathBuf};
use std::time::Duration;

use glockworks_fuse::device::Device;
use glockworks_machine::linux::inner_mounts::{Places, Record};
use glockworks_machine::linux::own_mount::OwnMount;
use glockworks_machine::linux::{blocking, inner_mounts, mount_table};
use glockworks_runtime::{now, sleep, timeout};
use nix::errno::Errno;
use tokio::sync::oneshot;

use crate::Restrictions;

const PROBE_INTERVAL: Duration = Duration::from_millis(20);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Time for the supervisor of a daemon that has just died to free its mount.
pub const PREDECESSOR_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mandate {
    /// It mounts, whatever becomes of the dead mount.
    Ordered,
    /// It mounts only in the dead mount's place.
    Inherited,
    /// That mount has been seen to be gone. Its number may be another's by now.
    Withdrawn,
}

pub struct Succession {
    mount_point: PathBuf,
    /// The connection of a dead mount, which stays until the new one is ready to take its place.
    pub predecessor: Option<u64>,
    mandate: Cell<Mandate>,
    inner_mounts: Cell<Places>,
    record: Record,
    /// The record is kept up to date for as long as this is open.
    recording: Cell<Option<PipeWriter>>,
}

impl Succession {
    pub async fn begin(mount_point: &Path, is_restart: bool) -> io::Result<Self> {
        // The record may lag, and an earlier release kept none.
        let listed = inner_mounts::places_in(mount_point)?;
        let predecessor = dead_predecessor(mount_point).await?;
        let record = Record::at(mount_point);
        Ok(Self {
            mount_point: mount_point.into(),
            inner_mounts: Cell::new(&listed | &record.places()),
            record,
            recording: Cell::new(None),
            predecessor,
            mandate: Cell::new(if is_restart { Mandate::Inherited } else { Mandate::Ordered }),
        })
    }

    /// Ends if the node is no longer to mount.
    pub async fn withdrawn(&self) {
        while self.mandate.get() == Mandate::Inherited {
            let _looked_at_again = self.review();
            sleep(LOOK_INTERVAL).await;
        }
        if self.mandate.get() == Mandate::Ordered {
            pending::<()>().await;
        }
        tracing::warn!("the dead mount has been unmounted; stopping");
    }

    /// Call once, just before the swap. Returns the restrictions of the new mount.
    pub fn conclude(&self, ordered: Restrictions) -> io::Result<Restrictions> {
        if !self.review()? {
            self.inner_mounts.take();
        }
        let restrictions = match self.mandate.replace(Mandate::Ordered) {
            Mandate::Ordered => Some(ordered),
            Mandate::Inherited => mount_table::restrictions_at(&self.mount_point)?,
            Mandate::Withdrawn => None,
        };
        restrictions.ok_or_else(|| io::Error::other("it has been unmounted; mount it again"))
    }

    /// [Seals](inner_mounts) the places where the dead mount had others inside it, and then keeps the
    /// record for the next node. Returns the end of the sealing, if there is any to do. That needs the
    /// new mount served, and no program may walk into it meanwhile.
    pub fn tend_inner_mounts(
        &self,
        mount: OwnMount,
        connection: u64,
        device: Device,
    ) -> io::Result<Option<impl Future<Output = ()> + use<>>> {
        let (places, record) = (self.inner_mounts.take(), self.record.clone());
        let has_any = !places.is_empty();
        let ((stop, recording), (sealing, sealed)) = (io::pipe()?, oneshot::channel::<()>());
        self.recording.set(Some(recording));
        std::thread::Builder::new().name("mounts".into()).spawn(move || {
            places.iter().for_each(|place| seal(&mount, place));
            drop((mount, sealing));
            if let Err(error) = record.keep(connection, &device, &stop) {
                tracing::warn!(%error, "no longer recording the mounts inside the volume");
            }
        })?;
        Ok(has_any.then_some(async { _ = sealed.await }))
    }

    /// Returns whether the dead mount is there.
    fn review(&self) -> io::Result<bool> {
        let is_there = mount_table::dead_mount_at(&self.mount_point, self.predecessor)?.is_some();
        if !is_there && self.mandate.get() == Mandate::Inherited {
            self.mandate.set(Mandate::Withdrawn);
        }
        Ok(is_there)
    }
}

/// Tries for as long as the mount is there.
fn seal(mount: &OwnMount, place: &Path) {
    while let Ok(outcome) = mount.at_the_mount_point().map(|root| inner_mounts::seal(root, place)) {
        match outcome {
            Ok(false) => return,
            Ok(true) => {
                return tracing::warn!(
                    ?place,
                    "a mount inside the volume was lost; mount it again"
                );
            }
            Err(error) => {
                tracing::error!(?place, %error, "holding calls until this place is sealed")
            }
        }
        std::thread::sleep(RETRY_PAUSE);
    }
}

/// Finds the mount that a dead node has left, and refuses a live one.
async fn dead_predecessor(mount_point: &Path) -> io::Result<Option<u64>> {
    glockworks_supervisor::abort_if_abandoned(mount_point)?;
    let started = now();
    while let Some(connection) = mount_table::connection_at(mount_point)? {
        if started.elapsed() > PREDECESSOR_PATIENCE {
            return Err(io::Error::other("a node is already mounted there; stop it first"));
        }
        let path = mount_point.to_owned();
        let probe = blocking::start(move || nix::sys::statvfs::statvfs(&path));
        match timeout(PREDECESSOR_PATIENCE, probe).await {
            Ok(Err(Errno::ENOTCONN)) => return Ok(Some(connection)),
            _ => sleep(PROBE_INTERVAL).await,
        }
    }
    Ok(None)
}
