//! Making sure that the kernel has an inode's new owners, mode and lists.
//!
//! Some of the kernel's verdicts never lead to a request, so they cannot be checked again: `access`,
//! `chdir`, opening a FIFO, a walk through a cached name, and every refusal. It asks for the
//! attributes before most of them. But it drops the reply if anything has touched the inode since it
//! asked, and then judges by what it had before. So once the owners or the mode have changed, such
//! a reply waits while we `stat` the inode through our own mount, until we see that the kernel has
//! kept them.
//!
//! An older reply could undo that, since the kernel takes in the reply to a change of attributes, a
//! link or a create however late its thread runs. So all such replies are waited for first.
//!
//! For the same reason the reply to a `chmod` or a `chown` on this node is an install by itself, if no
//! other such reply is on its way, and nothing else raises a doubt before it has been taken in.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared};
use glockworks_fs::access::Protection;
use glockworks_fs::interface::InodeId;
use glockworks_machine::OwnFile;
use glockworks_runtime::{now, sleep, spawn};

use super::MetadataCache;
use crate::barriers::own_calls::Purpose;

/// Only a program that keeps changing the inode on this node can have every reply dropped.
const PATIENCE: Duration = Duration::from_secs(5);
/// A try that takes longer has waited for the cluster or a processor, which says nothing of such a program.
const LONGEST_TRY: Duration = Duration::from_secs(1);

/// Yields whether it has succeeded.
pub type Install = Shared<LocalBoxFuture<'static, bool>>;

impl MetadataCache {
    /// Ends when the kernel has a protection that was the inode's own after this was called, and
    /// can never go back to an older one. Returns false if the kernel would not take it.
    pub async fn install_protection(self: &Rc<Self>, inode: InodeId) -> bool {
        if let Some(began_too_early) = self.install_under_way(inode) {
            began_too_early.await;
        }
        let is_in_doubt = self.protections.borrow().is_in_doubt(inode);
        !is_in_doubt || self.start_install(inode).await
    }

    /// As [`Self::install_protection`], and tries again later if that fails, as it does in an outage.
    /// No request may ever come to put the kernel right.
    pub(crate) async fn install_announced(self: &Rc<Self>, inode: InodeId) {
        if !self.install_protection(inode).await {
            let cache = Rc::clone(self);
            spawn(async move {
                sleep(LONGEST_TRY).await;
                Box::pin(cache.install_announced(inode)).await;
            });
        }
    }

    fn start_install(self: &Rc<Self>, inode: InodeId) -> Install {
        if let Some(install) = self.install_under_way(inode) {
            return install;
        }
        let cache = Rc::clone(self);
        let install = async move {
            let outcome = cache.ask_until_kept(inode).await;
            cache.installs.borrow_mut().remove(&inode);
            let report = |error: &io::Error| {
                tracing::warn!(inode = inode.0, %error, "cannot give the kernel a new mode or owner");
            };
            outcome.inspect_err(report).is_ok()
        };
        let install = install.boxed_local().shared();
        self.installs.borrow_mut().insert(inode, install.clone());
        spawn(install.clone().map(drop));
        install
    }

    /// Writes wait for this, because each one that ends makes the kernel drop the reply.
    pub fn install_under_way(&self, inode: InodeId) -> Option<Install> {
        self.installs.borrow().get(&inode).cloned()
    }

    async fn ask_until_kept(&self, inode: InodeId) -> io::Result<()> {
        let (mut last_ended, mut spent) = (None, Duration::ZERO);
        while self.protections.borrow_mut().begin_install(inode) {
            self.names.outwait_descriptions(inode).await;
            let began = last_ended.unwrap_or_else(now);
            // The kernel drops its lists before it asks, so it can have none older than these.
            let shown = self.protections.borrow().get(inode);
            let lists = shown.map(|(shown, _)| shown.lists).unwrap_or_default();
            let ask = async move |file: &dyn OwnFile| {
                file.fresh_size().await?;
                Ok(Protection { inode, lists, ..file.cached_protection().await? })
            };
            let asked = self.gateway.through_own_mount(inode, Purpose::Refresh, ask).await;
            (last_ended, spent) = (Some(now()), spent + began.elapsed().min(LONGEST_TRY));
            match asked {
                Ok(kept) if self.protections.borrow_mut().end_install(kept) => break,
                Ok(_) if spent < PATIENCE => {}
                Ok(_) => return Err(io::ErrorKind::TimedOut.into()),
                // The kernel does not have the inode, or it has been deleted.
                Err(error) if error.raw_os_error() == Some(libc::ESTALE) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
