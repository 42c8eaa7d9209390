//! Telling the calls of an NFS or SMB server from others.
//!
//! Its clients take a change of names or attributes for durable once it is answered, and it syncs
//! none. Nor do they send their writes again after a fencing, or a reconnection by SMB. So each of
//! its changes is committed before its reply. See journal/an-nfs-servers-changes.md.

use super::Callers;
use crate::linux::procfs::field_of;

/// Samba may add a client's address to the name of the process that serves it.
fn is_a_servers(name: &str) -> bool {
    matches!(name, "ganesha.nfsd" | "nfsd" | "smbd") || name.starts_with("smbd[")
}

impl Callers {
    pub fn is_file_server(&self, thread: u32) -> bool {
        let look = || {
            let mut status = self.machine.glance(thread, "status").ok()?;
            let process = field_of(&status, "Tgid:")?.parse().ok()?;
            if process != thread {
                status = self.machine.glance(process, "status").ok()?;
            }
            Some(field_of(&status, "Name:").is_some_and(is_a_servers))
        };
        // A needless commit costs only time.
        *self.file_servers.borrow_mut().entry(thread).or_insert_with(|| look().unwrap_or(true))
    }
}
