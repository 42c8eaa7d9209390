//! Changing attributes, which the kernel then takes from the reply however late that is.

use std::rc::Rc;

use glockworks_fuse::abi::{AttributesOut, SetAttributesIn, change, opcode};
use glockworks_runtime::Instant;
use nix::errno::Errno;
use zerocopy::IntoBytes;

use super::connection::parse;
use super::dentries::Dentry;
use super::inode::Inode;
use super::{Result, Thread};

impl Thread {
    /// The kernel asks this before a change that would cost a file its privileges.
    /// Returns whether it has any.
    pub(super) async fn ask_for_capabilities(&self, inode: &Inode) -> bool {
        self.get_extended(inode, b"security.capability", 0).await.is_ok()
    }

    /// Call with the inode locked. With `asks_first`, only if it has any.
    async fn remove_capabilities(&self, inode: &Inode, asks_first: bool) -> Result {
        if asks_first && !self.ask_for_capabilities(inode).await {
            return Ok(());
        }
        match self.ask(opcode::REMOVEXATTR, inode.node, &[b"security.capability\0"]).await {
            Ok(_) | Err(Errno::EOPNOTSUPP) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// What comes before an allocation, with the inode locked. It ends in a change of nothing.
    pub(super) async fn drop_privileges(&self, inode: &Rc<Inode>) -> Result {
        if self.ask_for_capabilities(inode).await {
            self.remove_capabilities(inode, true).await?;
            self.send_changes(inode, &SetAttributesIn::default()).await?;
        }
        Ok(())
    }

    pub(crate) async fn truncate(
        &self,
        inode: &Rc<Inode>,
        size: u64,
        handle: Option<u64>,
    ) -> Result {
        let has_capabilities = self.ask_for_capabilities(inode).await;
        let _locked = self.lock(inode).await;
        if has_capabilities {
            self.remove_capabilities(inode, true).await?;
        }
        let valid = change::SIZE | handle.map_or(0, |_| change::HANDLE);
        let handle = handle.unwrap_or(0);
        let wanted = SetAttributesIn { valid, size, handle, ..SetAttributesIn::default() };
        self.suspend_writeback(inode).await;
        inode.is_size_unstable.set(true);
        let outcome = self.send_changes(inode, &wanted).await;
        inode.is_size_unstable.set(false);
        outcome
    }

    /// For all but the size.
    pub(crate) async fn change_attributes(
        &self,
        dentry: &Dentry,
        wanted: &SetAttributesIn,
    ) -> Result {
        let (inode, has) = (dentry.inode()?, |bits| wanted.valid & bits != 0);
        let _locked = self.lock(&inode).await;
        let has_capabilities = has(change::USER | change::GROUP)
            && !inode.is_directory()
            && self.ask_for_capabilities(&inode).await;
        self.check_owner(&inode)?;
        let stat = inode.stat.get();
        let gives_away = has(change::USER) && wanted.user != stat.user
            || has(change::GROUP) && ![stat.group, self.group()].contains(&wanted.group);
        if gives_away && !self.is_privileged() {
            return Err(Errno::EPERM);
        }
        if has_capabilities {
            self.remove_capabilities(&inode, false).await?;
        }
        self.send_changes(&inode, wanted).await?;
        if inode.is_directory() && has(change::MODE) {
            dentry.expire();
        }
        Ok(())
    }

    pub(super) async fn set_access_time(&self, inode: &Rc<Inode>) -> Result {
        let _locked = self.lock(inode).await;
        let valid = change::ACCESSED | change::ACCESSED_NOW;
        self.send_changes(inode, &SetAttributesIn { valid, ..SetAttributesIn::default() }).await
    }

    async fn send_changes(&self, inode: &Rc<Inode>, wanted: &SetAttributesIn) -> Result {
        let asked = self.kernel.asking();
        let reply = self.ask(opcode::SETATTR, inode.node, &[wanted.as_bytes()]).await;
        let sizes = reply.map(|reply| {
            let AttributesOut { keep_seconds, keep_nanoseconds, stat, .. } = parse(&reply);
            // A reply that has been overtaken is installed all the same, but with no timeout.
            let until = self.kernel.expiry(keep_seconds, keep_nanoseconds);
            let is_overtaken = inode.version.get() > asked.version;
            let old = inode.overwrite(stat, if is_overtaken { Instant::ORIGIN } else { until });
            (old.size, stat.size)
        });
        inode.resume_writeback();
        let (old, new) = sizes?;
        if old != new && inode.file_type() == libc::S_IFREG {
            // Growth too zeroes what lay past the old end.
            if old < new {
                self.cut_pages(inode, old..new).await;
            }
            self.cut_pages(inode, new..u64::MAX).await;
            self.invalidate_pages(inode, 0..u64::MAX).await;
        }
        inode.list.forget();
        Ok(())
    }
}
