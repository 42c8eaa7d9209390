//! What closes and syncs must do about stores to mappings, which may be in the kernel, in a retained
//! page or in the backlog.

use std::rc::Rc;

use glockworks_fs::interface::{InodeId, Operations};

use super::WHOLE_FILE;
use super::file_data::FileData;
use crate::admission::deadlines::in_time;
use crate::callers::call::Outcome;

impl<F: Operations> FileData<F> {
    /// For a close, before which the kernel has written its dirty pages back.
    pub(crate) async fn settle_stores(self: &Rc<Self>, inode: InodeId) -> Outcome {
        self.await_punches(Some(inode)).await?;
        self.merge_late_stores(inode, WHOLE_FILE).await?;
        Ok(in_time(self.pages.backlog.landed(inode, &WHOLE_FILE)).await?)
    }

    pub(crate) async fn settle_all_stores(self: &Rc<Self>) -> Outcome {
        // Newer kernels only start their own writeback of a FUSE mount, and may skip pages.
        in_time(self.pages.write_dirty_pages()).await?;
        let files = self.retained().files();
        for inode in files {
            self.merge_late_stores(inode, WHOLE_FILE).await?;
        }
        self.await_punches(None).await?;
        Ok(in_time(self.pages.backlog.all_landed()).await?)
    }

    pub(crate) fn retains_pages(&self) -> bool {
        !self.retained().files().is_empty()
    }

    /// The file must not be freed under its backlog. No program waits for a release.
    pub(crate) async fn settle_for_release(self: &Rc<Self>, inode: InodeId, handle: u64) {
        if self.files.handles.borrow().can_map(handle) {
            self.pages.backlog.landed(inode, &WHOLE_FILE).await;
        }
        if self.files.handles.borrow().file_mapped_only_by(handle).is_some() {
            Box::pin(self.merge_for_the_last_time(inode)).await;
            self.pages.backlog.landed(inode, &WHOLE_FILE).await;
        }
    }

    /// Call before the handle leaves the table.
    pub(crate) fn forget_pages_of(&self, handle: u64) {
        self.pages.refused_reads.borrow_mut().remove(&handle);
        if let Some(unmappable) = self.files.handles.borrow().file_mapped_only_by(handle) {
            self.retained().forget(unmappable);
            self.pages.at_risk.expect_no_stores(unmappable);
            self.cx.filesystem.expect_no_stores(unmappable);
        }
    }

    pub(crate) fn review_mapped_files(&self) {
        if self.cx.closing.get() {
            self.retained().keep_only_late_stores();
        }
        self.pages.at_risk.review_stores(|inode| self.pages.may_have_unseen_stores(inode));
    }
}
