//! What mounts in this place have left on the machine, which decides whether it may keep its power.
//!
//! A node answers for an earlier one only if that one's pages are gone and its lock holders are
//! dead: see [`Origin`]. And it leaves the cluster by itself only if its own pages are gone.
//!
//! The kernel answers some calls on an open file from memory, however empty its cache. So where an agent can
//! cut the power, nobody answers for a node that ended with a file open.

use std::cell::{Cell, OnceCell};
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::time::Duration;

use glockworks_cluster::timing::LONGEST_PURGE;
use glockworks_cluster::{Incarnation, Origin};
use glockworks_fuse::device::Device;
use glockworks_machine::linux::abort_switch;
use glockworks_supervisor::{Proof, Tenancy, Word};
use nix::sys::memfd::{MFdFlags, memfd_create};

use crate::durability::exposure::{make_anew, path_of};

/// For the processes of a mount that has been taken away to notice. They may also go on serving it.
const LINGERING: Duration = Duration::from_millis(500);

pub struct Leftovers {
    pub proof: Proof,
    device: Device,
    /// `None` for a mount that no other node fences, which has no use for any of this.
    origin: Cell<Option<Origin>>,
    /// The connection, and its abort switch. The kernel takes that away with the last use of the mount.
    switch: OnceCell<(u64, File)>,
    /// The cluster's id and the node's name, once it has had a member.
    tenant: OnceCell<(u128, String)>,
    has_power_switch: Cell<bool>,
    /// Otherwise the proof is only in memory.
    can_be_found: bool,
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
                let is_clean =
                    last.is_empty() && last.get(Word::InUse).is_none() && are_holders_dead;
                // One that was only detached may yet leave cleanly. Its proof is put aside below, where
                // a new era looks at it as at any other mount's on the machine.
                let is_detached = !has_ended && !has_dead_mount && last.tenancy().is_some();
                let is_accounted_for = is_clean || is_detached && are_holders_dead;
                own.has_leftovers = earlier.has_leftovers || !is_accounted_for;
                if has_ended && is_clean {
                    own.lineage = earlier.lineage;
                } else if has_dead_mount {
                    tracing::warn!(
                        "the last node may have left old pages, open files or lock holders here"
                    );
                }
                // Whoever fences its member may yet find it clean.
                if own.lineage != earlier.lineage {
                    let aside = path.with_extension(format!("{:x}.proof", earlier.lineage));
                    own.has_leftovers |= std::fs::rename(&path, aside).is_err() && !is_clean;
                }
            }
        }
        let file = make_anew(&path, "no crash will leave proof of a purge");
        let can_be_found = file.is_some();
        let proof = Proof::begin(match file {
            Some(file) => file,
            None => memfd_create("glockworks-proof", MFdFlags::MFD_CLOEXEC)?.into(),
        })?;
        origin.inspect(|&origin| proof.set_origin(origin));
        let (switch, tenant, has_power_switch) = Default::default();
        Ok(Self {
            proof,
            device,
            origin: Cell::new(origin),
            switch,
            tenant,
            has_power_switch,
            can_be_found,
        })
    }

    pub fn origin(&self) -> Option<Origin> {
        self.origin.get()
    }

    /// Call once a fenced node has emptied the kernel's cache. Decides whether its next member answers for it.
    pub fn note_fencing(&self, has_open_files: bool, are_holders_dead: bool) {
        if has_open_files && self.has_power_switch.get() {
            return self.give_up_proof("programs have files open");
        }
        if let Some(member) = self.proof.get(Word::Member).filter(|_| !self.has_unreachable_cache())
        {
            self.proof.note_clean(member);
        }
        if !are_holders_dead {
            self.give_up_proof("some programs that held locks may be alive");
        }
    }

    fn give_up_proof(&self, reason: &str) {
        let Some(last) = self.origin.get() else { return };
        tracing::warn!("{reason}, so this machine has no proof");
        let origin = last.after_leftovers();
        self.proof.set_origin(origin);
        self.origin.set(Some(origin));
    }

    /// Call before the new mount is served.
    pub fn note_mount(&self, connection: u64) -> io::Result<()> {
        let _only_once = self.switch.set((connection, abort_switch::open(connection)?));
        if let Some((cluster_id, node)) = self.tenant.get().cloned() {
            self.proof.set_tenancy(&Tenancy { cluster_id, node, connection })?;
        }
        self.proof.note_use()
    }

    /// Call before `member` is served. Returns whether its neighbours can ask about it.
    pub fn note_member(
        &self,
        cluster_id: u128,
        node: &str,
        member: Incarnation,
        has_power_switch: bool,
    ) -> io::Result<bool> {
        self.has_power_switch.set(has_power_switch);
        // A file that had no room for its origin proves nothing, and must go on so.
        if !self.can_be_found || self.proof.origin().is_none() {
            return Ok(false);
        }
        self.tenant.get_or_init(|| (cluster_id, node.to_owned()));
        if has_power_switch {
            self.proof.set(Word::Switched, member)?;
        }
        self.proof.set(Word::Member, member)?;
        let _or_a_lapse_hides = self.proof.set(Word::Guarded, member);
        Ok(true)
    }

    /// Whether the connection has ended, though the kernel may still have pages of it. That is so
    /// for a moment in any unmount, and for good if root aborts a mount that is in use.
    pub fn has_unreachable_cache(&self) -> bool {
        if !self.device.has_been_cut() || self.origin.get().is_none() || self.proof.is_empty() {
            return false;
        }
        let Some((connection, own)) = self.switch.get() else { return false };
        let is_mounted = !abort_switch::has_gone(*connection, own);
        if !is_mounted {
            self.proof.note_empty();
        }
        is_mounted
    }
}
