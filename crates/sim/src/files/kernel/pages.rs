//! The kernel's page cache: fills, stores through mappings, writeback and truncation.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use glockworks_fs::access::Credentials;
use glockworks_fs::interface::{
    AttributeChanges, Error, InodeId, Operations, PAGE_BYTES, Result, SpaceChange, WriteAt,
};
use tokio::sync::{Notify, RwLock};

use super::Kernel;
use crate::farm::{LONGEST_CALL, in_time};
use crate::files::call::{Call, Data};
use crate::world::{detail, note, world};

/// A window of the greater size can take whole spans.
const MOST_READ_AHEAD: [u64; 3] = [8, 8, 32];

#[derive(Default)]
pub(super) struct Pages {
    cached: RefCell<BTreeMap<u64, Page>>,
    filling: RefCell<BTreeSet<u64>>,
    writing_back: RefCell<BTreeSet<u64>>,
    /// Linux writes back nothing of a file while it waits for a change of its size.
    is_truncating: Cell<bool>,
    /// Writable fills share it, and a truncate has it alone.
    turn: RwLock<()>,
    changed: Notify,
}

struct Page {
    /// Up to the end of the file, as far as this page knows.
    data: Vec<u8>,
    is_writable: bool,
    is_dirty: bool,
    /// It is locked and on its way out, so nothing more may be stored to it.
    is_leaving: bool,
}

impl Pages {
    pub fn cached(&self, pages: Range<u64>, writable_only: bool) -> Vec<u64> {
        let cached = self.cached.borrow();
        let chosen = cached.range(pages).filter(|(_, page)| page.is_writable || !writable_only);
        chosen.map(|(&index, _)| index).collect()
    }

    async fn until(&self, condition: impl Fn(&Self) -> bool) {
        while !condition(self) {
            self.changed.notified().await;
        }
    }

    fn is_absent(&self, index: u64) -> bool {
        !self.cached.borrow().contains_key(&index) && !self.filling.borrow().contains(&index)
    }

    fn is_locked(&self, index: u64) -> bool {
        self.filling.borrow().contains(&index)
            || self.cached.borrow().get(&index).is_some_and(|page| page.is_leaving)
    }

    fn cut_at(&self, size: u64) {
        let mut cached = self.cached.borrow_mut();
        drop(cached.split_off(&size.div_ceil(PAGE_BYTES)));
        if let Some(last) = cached.get_mut(&(size / PAGE_BYTES)) {
            last.data.truncate((size % PAGE_BYTES) as usize);
        }
        self.changed.notify_waiters();
    }
}

impl Kernel {
    pub(super) async fn read(&self, id: InodeId, bytes: Range<u64>) -> Result<Bytes> {
        let end = bytes.end.min(self.attributes(id).await?.size);
        let (mut read, mut offset) = (Vec::new(), bytes.start);
        while offset < end {
            let start = (offset % PAGE_BYTES) as usize;
            let length = (end - offset).min(PAGE_BYTES - start as u64) as usize;
            let copy = |page: &mut Page| {
                let known = page.data.get(start..).unwrap_or_default();
                read.extend(known.iter().copied().chain(std::iter::repeat(0)).take(length));
            };
            if self.with_page(id, offset / PAGE_BYTES, false, copy).await?.is_none() {
                break;
            }
            offset += length as u64;
        }
        Ok(read.into())
    }

    /// Changes mapped bytes. [`Error::PastTheEnd`] stands for `SIGBUS`.
    pub(super) async fn touch<T>(
        &self,
        id: InodeId,
        offset: u64,
        length: usize,
        change: impl FnOnce(&mut [u8]) -> T,
    ) -> Result<T> {
        let start = (offset % PAGE_BYTES) as usize;
        let store = |page: &mut Page| {
            page.data.resize(page.data.len().max(start + length), 0);
            page.is_dirty = true;
            change(&mut page.data[start..start + length])
        };
        self.with_page(id, offset / PAGE_BYTES, true, store).await?.ok_or(Error::PastTheEnd)
    }

    /// `None` if the page is past the end of the file.
    async fn with_page<T>(
        &self,
        id: InodeId,
        index: u64,
        writable: bool,
        visit: impl FnOnce(&mut Page) -> T,
    ) -> Result<Option<T>> {
        let (inode, world) = (self.inode(id), world());
        let pages = &inode.pages;
        let mut was_cached = true;
        loop {
            self.until_leased().await?;
            if pages.is_locked(index) {
                // The end of the incarnation cuts recalls short.
                tokio::select! {
                    biased;
                    () = pages.until(|pages| !pages.is_locked(index)) => continue,
                    () = self.member.fenced() => return Err(Error::Fenced),
                }
            }
            if let Some(page) = pages.cached.borrow_mut().get_mut(&index)
                && (page.is_writable || !writable)
            {
                world.count("pages from the kernel's cache", was_cached.into());
                return Ok(Some(visit(page)));
            }
            pages.cached.borrow_mut().remove(&index);
            was_cached = false;
            let most = world.dice.pick(&MOST_READ_AHEAD);
            let wanted = index..index + world.dice.magnitude(most / 8..most + 1);
            let end = wanted.clone().find(|&next| !pages.is_absent(next)).unwrap_or(wanted.end);
            // A node with the file open for writing fills every page writable.
            let writable = writable || (inode.handles.get() > 0 && world.dice.one_in(4));
            match self.fill(id, pages, index..end, writable).await {
                Err(Error::OnePageAtATime) if end > index + 1 => {
                    if !pages.is_absent(index) {
                        continue;
                    }
                    self.fill(id, pages, index..index + 1, writable).await?;
                }
                filled => filled?,
            }
            if pages.is_absent(index) {
                return Ok(None);
            }
        }
    }

    /// The supervisor sees to it that no page is used outside the lease.
    async fn until_leased(&self) -> Result<()> {
        let deadline = world().now() + LONGEST_CALL;
        while self.member.lease_left().is_zero() {
            if self.member.end_reason().is_some() || world().now() > deadline {
                return Err(Error::Unavailable("the lease has lapsed".into()));
            }
            world().sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    }

    async fn fill(
        &self,
        id: InodeId,
        pages: &Pages,
        range: Range<u64>,
        is_writable: bool,
    ) -> Result<()> {
        pages.filling.borrow_mut().extend(range.clone());
        let _turn = if is_writable { Some(pages.turn.read().await) } else { None };
        let what = ("fill", id, range.clone(), is_writable);
        let filled = self.ask(&what, self.filesystem().fill(id, range.clone(), is_writable)).await;
        detail(format_args!("kernel: {what:x?}: {:?}", filled.as_ref().map(Bytes::len)));
        pages.filling.borrow_mut().retain(|index| !range.contains(index));
        pages.changed.notify_waiters();
        for (index, data) in range.zip(filled?.chunks(PAGE_BYTES as usize)) {
            let page = Page { data: data.into(), is_writable, is_dirty: false, is_leaving: false };
            pages.cached.borrow_mut().insert(index, page);
        }
        Ok(())
    }

    pub(super) async fn write(&self, id: InodeId, at: WriteAt, data: Data) -> Result<u64> {
        let call = Call::Write(id, at, data.clone());
        let write = self.filesystem().write(id, at, data.0, false);
        if at == WriteAt::End {
            return self.change(&call, id, write).await;
        }
        let inode = self.inode(id);
        let _locked = inode.lock.read().await;
        let written = self.ask(call, write).await;
        self.forget_attributes(id);
        written
    }

    pub(super) async fn truncate(&self, id: InodeId, size: u64) -> Result<()> {
        let inode = self.inode(id);
        let (_locked, pages) = (inode.lock.write().await, &inode.pages);
        // The mount has notice of a truncate, and then keeps the file free of writable pages.
        let notice = pages.turn.write().await;
        self.drop_pages(id, pages.cached(0..u64::MAX, true)).await;
        pages.is_truncating.set(true);
        pages.until(|pages| pages.writing_back.borrow().is_empty()).await;
        let changes = AttributeChanges { size: Some(size), ..AttributeChanges::default() };
        let call = Call::Truncate(id, size);
        let result =
            self.ask(call, self.filesystem().set_attributes(Credentials::ROOT, id, changes)).await;
        self.forget_attributes(id);
        pages.is_truncating.set(false);
        drop(notice);
        pages.changed.notify_waiters();
        if let Err(Error::Unavailable(_)) = result {
            // It may have happened in part, so the mount recalls every page.
            pages.until(|pages| pages.filling.borrow().is_empty()).await;
            self.drop_pages(id, pages.cached(0..u64::MAX, false)).await;
        }
        self.keep_attributes(result?, self.local_changes.get());
        pages.cut_at(size);
        // Linux waits for each page that is being filled, and drops what it is filled with.
        let filling: Vec<u64> =
            pages.filling.borrow().range(size / PAGE_BYTES..).copied().collect();
        for index in filling {
            pages.until(|pages| !pages.filling.borrow().contains(&index)).await;
            self.drop_pages(id, vec![index]).await;
        }
        Ok(())
    }

    pub(super) async fn change_space(
        &self,
        call: &Call,
        id: InodeId,
        bytes: Range<u64>,
        change: SpaceChange,
    ) -> Result<()> {
        let (inode, files) = (self.inode(id), self.filesystem());
        let _locked = inode.lock.write().await;
        let changed = async {
            let Some(hold) = self.ask(call, files.change_space(id, bytes.clone(), change)).await?
            else {
                return Ok(());
            };
            let turn = inode.pages.turn.write().await;
            let pages = bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES);
            self.drop_pages(id, inode.pages.cached(pages.clone(), true)).await;
            let cleared =
                self.in_time_but_for_outages(call, files.clear(&hold, bytes, change)).await;
            drop(turn);
            inode.pages.until(|it| it.filling.borrow().range(pages.clone()).next().is_none()).await;
            self.drop_pages(id, inode.pages.cached(pages, false)).await;
            cleared
        };
        let changed = changed.await;
        self.forget_attributes(id);
        changed
    }

    /// For the second half of a punch. The real mount has answered its caller by then, so it must
    /// outwait any outage. The rest of its time is held to the limit of a call.
    async fn in_time_but_for_outages<T>(&self, call: &Call, work: impl Future<Output = T>) -> T {
        const SECOND: Duration = Duration::from_secs(1);
        let watchdog = async {
            let mut counted = Duration::ZERO;
            while counted < LONGEST_CALL {
                world().sleep(SECOND).await;
                let silences = self.member.silences();
                if silences.disk.max(silences.master) < SECOND {
                    counted += SECOND;
                }
            }
        };
        tokio::select! {
            biased;
            output = work => output,
            () = watchdog => panic!("{call:?} has not ended after {LONGEST_CALL:?} with no outage"),
        }
    }

    pub(super) async fn clean_pages(&self, id: InodeId, pages: Range<u64>) -> Result<()> {
        let inode = self.inode(id);
        for index in inode.pages.cached(pages, true) {
            self.write_back(id, &inode.pages, index).await?;
        }
        Ok(())
    }

    pub(super) async fn drop_pages(&self, id: InodeId, indices: Vec<u64>) {
        let inode = self.inode(id);
        let pages = &inode.pages;
        for index in indices {
            let leave = |page: &mut Page| page.is_leaving = true;
            if pages.cached.borrow_mut().get_mut(&index).map(leave).is_some() {
                // `write_back` has dealt with a failure.
                _ = self.write_back(id, pages, index).await;
                pages.cached.borrow_mut().retain(|&at, page| at != index || !page.is_leaving);
                pages.changed.notify_waiters();
            }
        }
    }

    async fn write_back(&self, id: InodeId, pages: &Pages, index: u64) -> Result<()> {
        let is_dirty = || pages.cached.borrow().get(&index).is_some_and(|page| page.is_dirty);
        let must_wait = |pages: &Pages| {
            pages.writing_back.borrow().contains(&index) || pages.is_truncating.get() && is_dirty()
        };
        pages.until(|pages| !must_wait(pages)).await;
        let data = match pages.cached.borrow_mut().get_mut(&index) {
            Some(page) if page.is_dirty => {
                page.is_dirty = false;
                Bytes::copy_from_slice(&page.data)
            }
            _ => return Ok(()),
        };
        pages.writing_back.borrow_mut().insert(index);
        let what = ("write back", id, index, data.len());
        let result =
            in_time(what, self.filesystem().write_back(id, index * PAGE_BYTES, data)).await;
        detail(format_args!("kernel: {what:x?}: {result:?}"));
        pages.writing_back.borrow_mut().remove(&index);
        pages.changed.notify_waiters();
        world().count("pages written back", 1);
        if let Err(error) = &result
            && *error != Error::NoSpace
        {
            // Stores were lost, which no model can allow for in a node that lives on.
            note(format_args!("{what:x?} failed: {error}"));
            if matches!(error, Error::Unavailable(_)) {
                self.life.has_lost_stores.set(true);
            }
            self.member.give_up("a dirty page could not be written back");
        }
        result
    }
}
