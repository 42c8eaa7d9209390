//! Telling an NFS server's calls from others.
//!
//! Its clients take a change of names or attributes for durable once it is answered, and send their
//! writes again only if the server restarts. It syncs none of the first, and outlives a fencing. So
//! each of its changes is committed before its reply. See journal/an-nfs-servers-changes.md.

use super::Callers;
use crate::linux::procfs::field_of;

const PROGRAMS: [&str; 2] = ["ganesha.nfsd", "nfsd"];

impl Callers {
    pub fn is_nfs_server(&self, thread: u32) -> bool {
        let look = || {
            let mut status = self.machine.glance(thread, "status").ok()?;
            let process = field_of(&status, "Tgid:")?.parse().ok()?;
            if process != thread {
                status = self.machine.glance(process, "status").ok()?;
            }
            Some(field_of(&status, "Name:").is_some_and(|name| PROGRAMS.contains(&name)))
        };
        // A needless commit costs only time.
        *self.nfs_servers.borrow_mut().entry(thread).or_insert_with(|| look().unwrap_or(true))
    }
}
