//! Keeping a file's pages from *stale* mappings: those that were made through a handle that is now broken.
//!
//! A fencing empties the page cache, and a fill through a broken handle fails. But the cache belongs to
//! the file, so a page that is filled through any other handle serves a stale mapping with no request.
//! So new handles do not use the cache, and no page is handed out while a stale mapping may be able to
//! store. One that cannot store stops no fill, or any reader of a file could keep it from all others.
//!
//! A mapping that is made after our look is no danger, since the kernel drops all of a file's pages
//! when a handle that can write is mapped, and waits for the fills that are under way.

use glockworks_fs::interface::Operations;
use nix::errno::Errno;

use super::call::Call;
use super::deadlines::in_time;
use super::intents::Kin;
use super::{Handles, Session};
use crate::machine::{Lane, Unseen, Worker};

impl<F: Operations> Session<F> {
    /// For a fill of a file that has a broken handle which can be mapped writable.
    pub(super) async fn rule_out_stale_mappings(&self, call: &Call) -> Result<(), Errno> {
        let file = (self.cache.device.get(), call.inode);
        let is_stale = self.look_at_processes(call, |handles| {
            let is_broken = |number| handles.can_map(number) && handles.check(number).is_err();
            let parties = handles.parties(call.inode, is_broken);
            async move |worker: &dyn Worker| {
                Kin::of(worker, parties).await?.has_stale_mapping(worker, file).await
            }
        });
        if is_stale.await? { Err(Errno::EIO) } else { Ok(()) }
    }

    /// Runs on another thread what `prepare` returns when the caller's turn has come.
    pub(super) async fn look_at_processes<T, W>(
        &self,
        call: &Call,
        prepare: impl FnOnce(&Handles) -> W,
    ) -> Result<T, Errno>
    where
        T: Send + 'static,
        W: AsyncFnOnce(&dyn Worker) -> Result<T, Unseen> + Send + 'static,
    {
        let turn = self.shares.admit_look(call.request.header.user).await?;
        let work = prepare(&self.handles.borrow());
        let look = async move |worker: &dyn Worker| {
            let _turn = turn;
            work(worker).await
        };
        in_time(self.cache.machine.start_in(Lane::Memory, look)).await?.or(Err(Errno::EIO))
    }
}
