//! The NFS or SMB server for which a gateway's mount was made. No other program can reach that mount.
//!
//! Its clients take a change of names or attributes for durable once it is answered, and it syncs
//! none. Nor do they send their writes again after a fencing, or a reconnection by SMB. So each of
//! its changes is committed before its reply. See journal/an-nfs-servers-changes.md.

use glockworks_fs::interface::Side;
use glockworks_fuse::abi::{InHeader, opcode};
use glockworks_machine::linux::server_group::ServerGroup;
use nix::errno::Errno;

use super::Callers;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Nfs,
    Smb,
}

#[derive(Debug)]
pub struct FileServer {
    pub side: Side,
    pub protocol: Protocol,
    /// The names of its folders at the top of the volume.
    pub published: Vec<String>,
    pub group: ServerGroup,
}

impl FileServer {
    pub fn publishes(&self, name: &[u8]) -> bool {
        self.published.iter().any(|it| it.as_bytes() == name)
    }

    /// A server expects the errors of a local disk. Where it would make a false answer of one, its
    /// client gets a closed connection instead. See journal/a-servers-errors.md.
    pub(super) fn end_if_misled_by(&self, error: Errno, request: &InHeader) {
        use opcode::{GETATTR, GETXATTR, LOOKUP, OPENDIR, READDIR, READLINK};
        let may_be_listing =
            matches!(request.opcode, LOOKUP | GETATTR | GETXATTR | READLINK | OPENDIR | READDIR);
        match error {
            Errno::ENOTCONN => self.group.end(),
            // Samba would leave the name out, or end the list. Each connection has its own process.
            Errno::EIO if self.protocol == Protocol::Smb && may_be_listing => {
                self.group.end_member(request.thread);
            }
            _ => {}
        }
    }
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
