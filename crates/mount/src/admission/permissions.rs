//! Telling the file system who is calling, so that it can check again what the kernel has judged.

use std::time::Duration;

use glockworks_fs::access::{Credentials, Details};
use glockworks_fs::interface::{Error, InodeId, Operations, Result};
use glockworks_runtime::timeout;

use super::context::Context;
use crate::callers::call::Call;
use crate::metadata::protections::History;

/// A refused call may hold a kernel lock that the install of a new owner is waiting for.
const PATIENCE: Duration = Duration::from_secs(3);

impl<F: Operations> Context<F> {
    /// Runs `operation` for the caller, and once more if it needs the caller's details. `judged` are
    /// the inodes whose permissions the kernel has checked for this very operation. It returns in
    /// the same poll as the operation does.
    pub(crate) async fn on_behalf_of<T>(
        &self,
        call: &Call,
        judged: &[InodeId],
        operation: impl AsyncFn(&Credentials) -> Result<T>,
    ) -> Result<T> {
        if call.never_syncs {
            Box::pin(self.filesystem.await_notaries()).await?;
        }
        let header = call.request.header;
        let with_history = |most| {
            let protections = self.metadata.protections.borrow();
            let known = judged.iter().filter_map(|&inode| protections.get(inode));
            known.filter(|&(_, history)| history <= most).map(|it| it.0).collect()
        };
        let mut caller = Credentials::new(header.user, header.group);
        caller.passed = with_history(History::Steady);
        caller.never_syncs = call.never_syncs;
        loop {
            match operation(&caller).await {
                Err(Error::Undecided) if caller.details.is_none() => {}
                Err(refusal @ (Error::NotPermitted | Error::Denied)) => {
                    let _refused_either_way =
                        timeout(PATIENCE, Box::pin(self.learn_owners(judged))).await;
                    return Err(refusal);
                }
                outcome => return outcome,
            }
            let found = Box::pin(call.details()).await?;
            if found.is_none() {
                caller.passed = with_history(History::ChangedHere);
            }
            caller.details = Some(found.unwrap_or(Details::assumed(header.user)));
        }
    }

    /// A refusal can show that a `chown` has taken effect before its announcement has come. The kernel
    /// must not go on to refuse the new owner as well.
    async fn learn_owners(&self, judged: &[InodeId]) {
        for &inode in judged {
            let Ok(current) = self.filesystem.protection(inode).await else { continue };
            let shown = self.metadata.protections.borrow().get(inode);
            if shown.is_some_and(|(shown, _)| shown.user != current.user) {
                self.metadata.protections.borrow_mut().show(current, History::ChangedElsewhere);
            }
            if self.metadata.protections.borrow().is_in_doubt(inode) {
                self.metadata.install_protection(inode).await;
            }
        }
    }
}
