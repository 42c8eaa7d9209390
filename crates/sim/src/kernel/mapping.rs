//! Shared mappings. A page that is mapped is used with no check at all, even of the size.

use std::rc::Rc;

use glockworks_fs::interface::PAGE_BYTES;
use nix::errno::Errno;

use super::file::File;
use super::pages::Page;
use super::{Result, Thread};

/// A load's fault also maps the cached pages among so many.
const MAPPED_AROUND: u64 = 16;

/// Covers the whole file, however long that gets.
pub struct Mapping {
    file: Rc<File>,
    number: u32,
}

impl Thread {
    pub(crate) async fn map(&self, file: &Rc<File>) -> Mapping {
        if file.is_direct() {
            self.invalidate_pages(&file.inode, 0..u64::MAX).await;
        }
        if file.is_writable() {
            file.inode.pages.writer.set(file.handle);
            self.activity.mapped_writable.set(Some(file.inode.node));
        }
        Mapping { file: Rc::clone(file), number: self.kernel.number() }
    }

    pub(crate) async fn unmap(&self, Mapping { file, number }: &Mapping) {
        self.activity.mapped_writable.set(None);
        for page in file.inode.pages.within(0..u64::MAX) {
            page.mapped_by.borrow_mut().remove(number);
        }
        self.write_and_wait(&file.inode, 0..u64::MAX).await;
    }

    /// Lets `visit` use the page from `offset` on. `EFAULT` stands for `SIGBUS`.
    pub(crate) async fn touch<T>(
        &self,
        mapping: &Mapping,
        offset: u64,
        stores: bool,
        visit: impl FnOnce(&mut [u8]) -> T,
    ) -> Result<T> {
        let (index, mut may_read_again) = (offset / PAGE_BYTES, true);
        loop {
            self.stop_if_detained().await;
            if let Some(page) = mapping.file.inode.pages.get(index)
                && page.mapped_by.borrow().get(&mapping.number).is_some_and(|&can| can || !stores)
            {
                return Ok(visit(&mut page.data.borrow_mut()[(offset % PAGE_BYTES) as usize..]));
            }
            if self.fault(mapping, index, stores).await.is_err()
                && !std::mem::take(&mut may_read_again)
            {
                return Err(Errno::EFAULT);
            }
            self.may_be_preempted().await;
        }
    }

    /// It may end without having mapped the page, and then the program faults again.
    async fn fault(&self, Mapping { file, number }: &Mapping, index: u64, stores: bool) -> Result {
        let inode = &file.inode;
        let is_mapped = |page: Rc<Page>| page.mapped_by.borrow().contains_key(number);
        let is_within =
            || index * PAGE_BYTES < inode.size() || inode.pages.get(index).is_some_and(is_mapped);
        let check_size = || is_within().then_some(()).ok_or(Errno::EFAULT);
        let first = index - index % MAPPED_AROUND;
        let around = first..inode.size().div_ceil(PAGE_BYTES).min(first + MAPPED_AROUND);
        for page in inode.pages.within(around).iter().filter(|page| !stores && page.is_ready()) {
            page.mapped_by.borrow_mut().entry(*number).or_insert(false);
        }
        check_size()?;
        if inode.pages.get(index).is_none() {
            let first = index.saturating_sub(self.kernel.read_around / 2);
            self.read_ahead(inode, file.handle, first..first + self.kernel.read_around);
        }
        let page = inode.pages.get_or_add(index);
        let Some(locked) = self.lock_page(&page).await else { return Ok(()) };
        if !page.is_filled() {
            return self.read_page(inode, file.handle, locked).await;
        }
        // A fault that has slept starts again, and first sees to its signals.
        if self.activity.is_detained() {
            return Ok(());
        }
        check_size()?;
        if stores {
            self.wait_for_write(&page).await;
            self.wait_for_copy(inode, &page).await;
            page.is_dirty.set(true);
        }
        page.mapped_by.borrow_mut().insert(*number, stores);
        Ok(())
    }
}
