//! Telling the calls of an NFS or SMB server from others.
//!
//! Its clients take a change of names or attributes for durable once it is answered, and it syncs
//! none. Nor do they send their writes again after a fencing, or a reconnection by SMB. So each of
//! its changes is committed before its reply. See journal/an-nfs-servers-changes.md.

use super::Callers;
use crate::linux::procfs::field_of;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FileServer {
    Ganesha,
    /// One process serves each connection.
    Samba {
        process: u32,
        /// It has its client's address in its name, as 4.22 has and 4.17 has not.
        is_recent: bool,
    },
    /// The kernel's own, or a thread that cannot be seen. A needless commit costs only time.
    Other,
}

impl Callers {
    pub fn file_server(&self, thread: u32) -> Option<FileServer> {
        let look = || {
            let mut status = self.machine.glance(thread, "status").ok()?;
            let process = field_of(&status, "Tgid:")?.parse().ok()?;
            if process != thread {
                status = self.machine.glance(process, "status").ok()?;
            }
            Some(match field_of(&status, "Name:").unwrap_or_default() {
                "ganesha.nfsd" => Some(FileServer::Ganesha),
                "nfsd" => Some(FileServer::Other),
                "smbd" => Some(FileServer::Samba { process, is_recent: false }),
                name if name.starts_with("smbd[") => {
                    Some(FileServer::Samba { process, is_recent: true })
                }
                _ => None,
            })
        };
        let mut known = self.file_servers.borrow_mut();
        *known.entry(thread).or_insert_with(|| look().unwrap_or(Some(FileServer::Other)))
    }

    pub fn is_file_server(&self, thread: u32) -> bool {
        self.file_server(thread).is_some()
    }

    pub fn is_samba(&self, thread: u32) -> bool {
        matches!(self.file_server(thread), Some(FileServer::Samba { .. }))
    }
}
