//! What mounts in this place have left on the machine, which decides whether it may keep its power.
//!
//! A node answers for an earlier one only if that one's pages are gone and its lock holders are
//! dead: see [`Origin`]. And it leaves the cluster by itself only if its own pages are gone.

use std::cell::{Cell, OnceCell};
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use glockworks_cluster::Origin;
use glockworks_cluster::timing::LONGEST_PURGE;
use nix::sys::memfd::{MFdFlags, memfd_create};

use crate::durability::exposure::{make_anew, path_of};
use crate::fuse::device::Device;
use crate::linux::abort_switch;
use crate::supervisor::Proof;

/// For the processes of a mount that has been taken away to notice. They may also go on serving it.
const LINGERING: Duration = Duration::from_millis(500);

pub struct Leftovers {
    pub proof: Proof,
    device: Device,
    /// `None` on a farm with no fence agent, which has no use for any of this.
    origin: Cell<Option<Origin>>,
    /// The connection, and its abort switch. The kernel takes that away with the last use of the mount.
    switch: OnceCell<(u64, File)>,
}

impl Leftovers {
    /// Takes over from the last daemon at `mount_point`, once its lock holders have been looked for.
    pub async fn inherit(
        mount_point: &Path,
        device: Device,
        mut origin: Option<Origin>,
        has_dead_mount: bool,
        are_holders_dead: bool,
    ) -> io::Result<Self> {
        let path = path_of(mount_point, "proof");
        if let Some(own) = &mut origin {
            let last = File::open(&path).ok().map(|file| Proof::from(OwnedFd::from(file)));
            let earlier = last.as_ref().and_then(Proof::origin).filter(|it| it.boot == own.boot);
            own.has_leftovers = has_dead_mount;
            if let Some((last, earlier)) = last.zip(earlier) {
                let patience = if has_dead_mount { LONGEST_PURGE } else { LINGERING };
                let has_ended = last.is_given_up_within(patience).await;
                let is_clean = last.is_empty() && are_holders_dead;
                own.has_leftovers = earlier.has_leftovers || !is_clean;
                if has_ended && is_clean {
                    own.lineage = earlier.lineage;
                } else if has_dead_mount {
                    tracing::warn!("the last node may have left old pages or lock holders here");
                }
            }
        }
        let proof = Proof::begin(match make_anew(&path, "no crash will leave proof of a purge") {
            Some(file) => file,
            None => memfd_create("glockworks-proof", MFdFlags::MFD_CLOEXEC)?.into(),
        })?;
        Ok(Self::carried_on(proof, device, origin))
    }

    /// For a mount that the last daemon has handed over.
    pub fn carried_on(proof: Proof, device: Device, origin: Option<Origin>) -> Self {
        origin.inspect(|&origin| proof.set_origin(origin));
        Self { proof, device, origin: Cell::new(origin), switch: OnceCell::new() }
    }

    pub fn origin(&self) -> Option<Origin> {
        self.origin.get()
    }

    /// For a node that has been fenced, and could not find all the holders of its locks.
    pub fn note_living_holders(&self) {
        let Some(last) = self.origin.get() else { return };
        tracing::warn!("some programs that held locks may be alive, so this machine has no proof");
        let origin = Origin { has_leftovers: true, ..Origin::new(last.boot) };
        self.proof.set_origin(origin);
        self.origin.set(Some(origin));
    }

    /// Call before the new mount is served.
    pub fn note_mount(&self, connection: u64) -> io::Result<()> {
        let _only_once = self.switch.set((connection, abort_switch::open(connection)?));
        self.proof.note_use()
    }

    /// Whether the connection has ended, though the kernel may still have pages of it. That is so
    /// for a moment in any unmount, and for good if root aborts a mount that is in use.
    pub fn has_unreachable_cache(&self) -> bool {
        if !self.device.has_been_cut() || self.origin.get().is_none() || self.proof.is_empty() {
            return false;
        }
        let Some((connection, own)) = self.switch.get() else { return false };
        // The number may be another mount's by now.
        let is_mounted = match abort_switch::open(*connection).and_then(|it| it.metadata()) {
            Ok(found) => own.metadata().is_ok_and(|own| own.ino() == found.ino()),
            Err(error) => error.kind() != io::ErrorKind::NotFound,
        };
        if !is_mounted {
            self.proof.note_empty();
        }
        is_mounted
    }
}
