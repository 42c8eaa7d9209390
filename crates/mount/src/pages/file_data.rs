//! Serving the data of files.

use std::cell::Cell;
use std::rc::Rc;

use glockworks_fs::access::Credentials;
use glockworks_fs::interface::{
    AttributeChanges, Attributes, Committers, Deadline, Error, InodeId, Operations, Result,
};
use nix::errno::Errno;

use super::WHOLE_FILE;
use super::late_stores::LateStores;
use super::sizes::gate::SizeGate;
use crate::admission::context::Context;
use crate::admission::deadlines::in_time;
use crate::barriers::gateway::Gateway;
use crate::callers::call::{Call, Outcome};
use crate::handles::OpenFiles;
use crate::metadata::MetadataCache;
use crate::pages::cache::PageCache;
use crate::pages::sizes::SizeCache;

pub struct FileData<F> {
    pub cx: Rc<Context<F>>,
    pub gateway: Rc<Gateway>,
    pub metadata: Rc<MetadataCache>,
    pub pages: Rc<PageCache>,
    pub sizes: Rc<SizeCache>,
    pub files: Rc<OpenFiles<F>>,
    pub gate: Rc<SizeGate<F>>,
    pub(super) late_stores: LateStores,
    pub(super) write_backs: Cell<usize>,
}

impl<F: Operations> FileData<F> {
    pub fn new(gate: Rc<SizeGate<F>>) -> Rc<Self> {
        Rc::new(Self {
            cx: Rc::clone(&gate.cx),
            gateway: Rc::clone(&gate.gateway),
            metadata: Rc::clone(&gate.metadata),
            pages: Rc::clone(&gate.pages),
            sizes: Rc::clone(&gate.sizes),
            files: Rc::clone(&gate.files),
            gate,
            late_stores: LateStores::default(),
            write_backs: Cell::new(0),
        })
    }

    /// For a program that has asked for a sync, which must outlast an old copy of the disk too.
    pub(crate) async fn sync(
        &self,
        inode: InodeId,
        sync: impl AsyncFnOnce(&F, InodeId) -> Result<()>,
    ) -> Outcome {
        let filesystem = &self.cx.filesystem;
        let stay = filesystem.stay(inode).filter(|_| !filesystem.is_durable(inode));
        self.make_durable(inode, sync).await?;
        let by = match stay.is_some() && filesystem.stay(inode) == stay {
            true => Committers::ThisMember,
            false => Committers::Anybody,
        };
        Ok(Box::pin(filesystem.confirm_commits(by)).await?)
    }

    pub(crate) async fn make_durable(
        &self,
        inode: InodeId,
        sync: impl AsyncFnOnce(&F, InodeId) -> Result<()>,
    ) -> Outcome {
        self.await_punches(Some(inode)).await?;
        in_time(self.pages.backlog.landed(inode, &WHOLE_FILE)).await?;
        let commits = !self.cx.filesystem.is_durable(inode);
        let synced = sync(&self.cx.filesystem, inode).await;
        // The commit has covered other inodes too, such as the directory of a new file.
        if commits && synced.is_ok() {
            self.pages.at_risk.review(|inode| self.cx.filesystem.is_durable(inode));
        }
        // A host's refusal of mapped pages is told to one sync, but they may be any handle's.
        if let Err(error) = &synced
            && !matches!(error, Error::Unavailable(_) | Error::Fenced | Error::Stale)
        {
            self.files.durability.borrow_mut().note_loss(inode, Errno::from_raw(error.errno()));
        }
        Ok(synced?)
    }

    pub(crate) async fn change_attributes(
        &self,
        caller: &Credentials,
        inode: InodeId,
        changes: AttributeChanges,
    ) -> Result<Attributes> {
        // Pages that landed later would stamp the file again.
        if changes.modified.is_some() {
            Deadline::current().limit(self.pages.backlog.landed(inode, &WHOLE_FILE)).await?;
        }
        let changed = self.cx.filesystem.set_attributes(caller, inode, changes).await;
        if changes.size.is_some()
            && let Err(
                Error::Unavailable(_)
                | Error::NoSpace
                | Error::Damaged(_)
                | Error::Unreadable { .. }
                | Error::DamagedData { .. },
            ) = changed
        {
            // A file of many fragments is shortened in steps, so a truncate may fail after some
            // of them. The kernel takes a failure to mean that nothing has changed.
            self.metadata.names.attributes_changed(inode);
            self.pages.recall_pages(inode, 0..u64::MAX, false).await;
        }
        Ok(changed?.value)
    }

    /// Clears the set-id bits that a change to the file's data by this caller must clear.
    pub(crate) async fn drop_privileges(&self, call: &Call) -> Result<()> {
        let changes = AttributeChanges { drop_privileges: true, ..AttributeChanges::default() };
        let drop_if_any = async |caller: &Credentials| {
            let file = self.cx.filesystem.protection(call.inode).await?;
            if caller.may_change(&file.into(), changes)?.drop_privileges {
                self.change_attributes(caller, call.inode, changes).await?;
                self.metadata.names.attributes_changed(call.inode);
            }
            Ok(())
        };
        self.cx.on_behalf_of(call, &[], drop_if_any).await
    }
}
