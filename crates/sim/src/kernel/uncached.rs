//! The calls that are one request, of which the kernel keeps nothing.

use bytes::Bytes;
use glockworks_fuse::abi::{
    self, GetExtendedAttributeIn, SetExtendedAttributeIn, UsageOut, opcode,
};
use zerocopy::IntoBytes;

use super::connection::parse;
use super::inode::{Inode, part};
use super::{Result, Thread};

impl Thread {
    pub(crate) async fn get_extended(
        &self,
        inode: &Inode,
        name: &[u8],
        room: u32,
    ) -> Result<Bytes> {
        let request = GetExtendedAttributeIn { room, padding: 0 };
        self.ask(opcode::GETXATTR, inode.node, &[request.as_bytes(), name, &[0]]).await
    }

    /// Sorted.
    pub(crate) async fn list_extended(&self, inode: &Inode) -> Result<Vec<Bytes>> {
        let request = GetExtendedAttributeIn { room: 1 << 16, padding: 0 };
        let list = self.ask(opcode::LISTXATTR, inode.node, &[request.as_bytes()]).await?;
        let names = list.split(|&byte| byte == 0).filter(|name| !name.is_empty());
        let mut names: Vec<_> = names.map(Bytes::copy_from_slice).collect();
        names.sort();
        Ok(names)
    }

    /// Takes a value and flags, or `None` to remove the attribute.
    pub(crate) async fn set_extended(
        &self,
        inode: &Inode,
        name: &[u8],
        new: Option<(&Bytes, i32)>,
    ) -> Result {
        let _locked = self.lock(inode).await;
        self.send_extended(inode, name, new).await
    }

    /// Call with the inode locked.
    pub(super) async fn send_extended(
        &self,
        inode: &Inode,
        name: &[u8],
        new: Option<(&Bytes, i32)>,
    ) -> Result {
        match new {
            Some((value, flags)) => {
                let request =
                    SetExtendedAttributeIn { length: value.len() as u32, flags: flags as u32 };
                self.ask(opcode::SETXATTR, inode.node, &[request.as_bytes(), name, &[0], value])
                    .await?
            }
            None => self.ask(opcode::REMOVEXATTR, inode.node, &[name, &[0]]).await?,
        };
        inode.mark_stale(part::TIMES);
        Ok(())
    }

    /// Linux does keep the target, but that never changes.
    pub(crate) async fn read_link(&self, inode: &Inode) -> Result<Bytes> {
        self.ask(opcode::READLINK, inode.node, &[]).await
    }

    pub(crate) async fn usage(&self) -> Result<UsageOut> {
        Ok(parse(&self.ask(opcode::STATFS, abi::ROOT_NODE, &[]).await?))
    }

    /// `syncfs`.
    pub(crate) async fn sync_all(&self) -> Result {
        for inode in self.kernel.cached_inodes() {
            self.write_and_wait(&inode, 0..u64::MAX).await;
        }
        self.ask(opcode::SYNCFS, abi::ROOT_NODE, &[&[0; 8]]).await.map(drop)
    }
}
