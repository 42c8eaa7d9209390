//! Each inode has one writing side: the farm, or one gateway. So nothing that a file server or its
//! clients remember of their own files can be made untrue, and nothing that they remember of the
//! others can lead to a write. See journal/one-writing-side.md.
//!
//! An inode has its maker's side, which changes only while no node is a member. So no lock is needed,
//! but a mount that was fenced meanwhile must catch up, which `handles::reopening` does.

use std::rc::Rc;

use glockworks_fs::access::{ListKind, Protection};
use glockworks_fs::interface::{Operations, Side};
use glockworks_fuse::abi::{LockIn, MakeDirectoryIn, ROOT_NODE, opcode};
use glockworks_fuse::request::Request;
use nix::errno::Errno;

use crate::callers::call::{Call, Outcome};
use crate::session::Session;

impl<F: Operations> Session<F> {
    /// Whether the request would change, open for writing or lock what is another side's.
    pub(super) fn crosses_sides(&self, request: &Request, changed: [Option<u64>; 2]) -> bool {
        let (header, protections) = (&request.header, self.metadata.protections.borrow());
        let server = self.gateway.callers.file_server.get();
        if server.is_none() && protections.are_all_the_farms() {
            return false;
        }
        let named = match header.opcode {
            opcode::SETLK | opcode::SETLKW => {
                let kind = request.peek().map(|it: LockIn| it.lock.kind as i32);
                // A workstation can lose a lock unawares, so it gets none on which others rely.
                let is_harmless =
                    kind == Ok(libc::F_UNLCK) || kind == Ok(libc::F_RDLCK) && server.is_none();
                [(!is_harmless).then_some(header.node), None]
            }
            opcode::MKDIR if header.node == ROOT_NODE && header.user == 0 => {
                let mut rest = request.clone();
                let name = rest.take::<MakeDirectoryIn>().and_then(|_| rest.take_name());
                return server.is_some_and(|it| !name.is_ok_and(|name| it.publishes(&name)));
            }
            _ if request.opens_to_write() => [Some(header.node), None],
            _ => changed,
        };
        let own = self.gateway.callers.side();
        named.into_iter().flatten().any(|node| protections.side(self.gateway.inode_of(node)) != own)
    }

    /// An NFS server judges for its clients, and gives a user whom only the mask bars what others have.
    /// It opens a file to read its list, so it can serve nothing of one that it cannot open.
    pub(super) fn keep_narrow_mask_from_nfs(&self, call: &Call) -> Outcome {
        if !self.gateway.callers.is_nfs_server() {
            return Ok(());
        }
        // The kernel has just checked these, as it does before any open.
        let shown = self.metadata.protections.borrow().get(call.inode);
        match shown.is_some_and(|(it, _)| has_narrow_mask(it)) {
            true => Err(Errno::EACCES.into()),
            false => Ok(()),
        }
    }

    pub(super) async fn read_for_server(self: &Rc<Self>, call: &mut Call) -> Outcome {
        self.judge_as_an_open(call).await?;
        self.data.read(call).await
    }

    pub(super) async fn write_for_server(self: &Rc<Self>, call: &mut Call) -> Outcome {
        self.judge_as_an_open(call).await?;
        self.data.write(call).await
    }

    /// A server, or its client, keeps a handle and uses it for later opens of the same name.
    async fn judge_as_an_open(&self, call: &Call) -> Outcome {
        let file = self.cx.filesystem.attributes(call.inode).await?.value;
        if file.links == 0 && Side::of_inode(file.mode, file.device) != self.gateway.callers.side()
        {
            return Err(Errno::ESTALE.into());
        }
        if self.gateway.callers.is_nfs_server() && has_narrow_mask((&file).into()) {
            return Err(Errno::EACCES.into());
        }
        Ok(())
    }
}

/// Whether its list's mask lacks a right that others have.
fn has_narrow_mask(file: Protection) -> bool {
    file.lists.has(ListKind::Access) && file.mode & !(file.mode >> 3) & 0o7 != 0
}
