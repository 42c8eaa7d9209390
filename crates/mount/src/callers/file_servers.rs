//! The NFS or SMB server for which a gateway's mount was made. No other program can reach that mount.
//!
//! Its clients take a change of names or attributes for durable once it is answered, and it syncs
//! none. Nor do they send their writes again after a fencing, or a reconnection by SMB. So each of
//! its changes is committed before its reply. See journal/an-nfs-servers-changes.md.

use glockworks_fs::interface::Side;

use super::Callers;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Nfs,
    Smb,
}

#[derive(Clone, Copy, Debug)]
pub struct FileServer {
    pub side: Side,
    pub protocol: Protocol,
    /// Whether root may make folders for it at the top of the volume.
    pub publishes: bool,
}

impl Callers {
    pub fn is_file_server(&self) -> bool {
        self.file_server.get().is_some()
    }

    pub fn is_nfs_server(&self) -> bool {
        self.file_server.get().is_some_and(|it| it.protocol == Protocol::Nfs)
    }

    /// The side that every caller of this mount is on.
    pub fn side(&self) -> Side {
        self.file_server.get().map_or(Side::FARM, |it| it.side)
    }
}
