//! A stand-in for the kernel above a FUSE mount.
//!
//! It keeps all that it is allowed to keep, for as long as it is allowed to, and answers from that
//! without asking. So a recall that the file system forgets shows as a stale answer. It also
//! serialises calls no more than Linux does.

mod names;
mod pages;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use glockworks_cluster::Member;
use glockworks_fs::access::{Credentials, Rights};
use glockworks_fs::interface::{
    AttributeChanges, Attributes, Cacheable, Error, InodeId, Operations, PAGE_BYTES, Result,
    UpperCache,
};
use glockworks_fs::{Filesystem, Settings, StartError};
use glockworks_runtime::{Instant, now};
use tokio::sync::{Mutex, RwLock};

use super::call::{Answer, Call, Data, increment};
use crate::farm::{Life, in_time};
use crate::world::{detail, world};

const LONGEST_RECALL: Duration = Duration::from_millis(2);

const LONGEST_CUT_SHORT: Duration = Duration::from_millis(20);

/// The error of a call that the simulation has timed out on purpose.
pub fn cut_short() -> Error {
    Error::Unavailable("cut short".into())
}

pub struct Kernel {
    member: Rc<Member>,
    life: Rc<Life>,
    filesystem: OnceCell<Filesystem>,
    inodes: RefCell<BTreeMap<InodeId, Rc<CachedInode>>>,
    /// Linux lets one rename between directories run at a time.
    renaming: Mutex<()>,
    local_changes: Cell<u64>,
    odds_of_timeout: Rc<Cell<Option<u64>>>,
}

#[derive(Default)]
struct CachedInode {
    /// Taken for writing by calls that change a directory or a file's size.
    lock: RwLock<()>,
    attributes: Cell<Option<(Attributes, Instant)>>,
    /// The count of local changes when it last had one. An answer that raced with it is not kept.
    last_change: Cell<u64>,
    names: RefCell<BTreeMap<Bytes, (Option<InodeId>, Instant)>>,
    pages: pages::Pages,
    handles: Cell<u32>,
}

impl Kernel {
    pub async fn mount(
        member: Rc<Member>,
        life: Rc<Life>,
        settings: Settings,
        odds_of_timeout: Rc<Cell<Option<u64>>>,
    ) -> std::result::Result<Rc<Self>, StartError> {
        let (filesystem, inodes, renaming, local_changes) = Default::default();
        let kernel = Rc::new(Self {
            member,
            life,
            filesystem,
            inodes,
            renaming,
            local_changes,
            odds_of_timeout,
        });
        let recalls = Rc::new(Recalls(Rc::downgrade(&kernel)));
        let filesystem = Filesystem::start(Rc::clone(&kernel.member), recalls, settings).await?;
        kernel.filesystem.get_or_init(|| filesystem);
        Ok(kernel)
    }

    pub fn filesystem(&self) -> &Filesystem {
        self.filesystem.get().expect("nothing is cached or called before the mount")
    }

    /// Writes everything back and closes every file. No call may be under way.
    pub async fn empty(&self) {
        let inodes = self.inodes.borrow().clone();
        for (id, inode) in inodes {
            self.drop_pages(id, inode.pages.cached(0..u64::MAX, false)).await;
            (0..inode.handles.take()).for_each(|_| self.filesystem().close(id));
        }
    }

    pub async fn perform(&self, call: &Call) -> Result<Answer> {
        let files = self.filesystem();
        let done = |()| Answer::Done;
        let data = |bytes| Answer::Data(Data(bytes));
        match call.clone() {
            Call::Lookup(at) => self.lookup(&at).await,
            Call::Stat(inode) => Ok(Answer::Status(self.attributes(inode).await?.into())),
            Call::SetOwnership(inode, ownership) => {
                let changes = AttributeChanges {
                    permissions: Some(ownership.permissions),
                    user: Some(ownership.user),
                    group: Some(ownership.group),
                    ..AttributeChanges::default()
                };
                self.change(call, inode, files.set_attributes(Credentials::ROOT, inode, changes))
                    .await?;
                Ok(Answer::Done)
            }
            Call::Truncate(inode, size) => self.truncate(inode, size).await.map(done),
            Call::Create { at, file_type, link_target, open } => {
                self.create(&at, file_type, link_target.0, open).await
            }
            Call::Link(inode, at) => self.link(inode, &at).await.map(done),
            Call::Unlink(at) => self
                .change_names(call, files.unlink(Credentials::ROOT, at.directory, &at.name))
                .await
                .map(|_| Answer::Done),
            Call::RemoveDirectory(at) => {
                let removal =
                    files.remove_directory(Credentials::ROOT, at.directory, &at.name, None);
                self.change_names(call, removal).await.map(|_| Answer::Done)
            }
            Call::Rename(from, to, mode) => {
                let crosses = from.directory != to.directory;
                let _renaming = if crosses { Some(self.renaming.lock().await) } else { None };
                let (from, to) = ((from.directory, &*from.name), (to.directory, &*to.name));
                self.change_names(
                    call,
                    files.rename(Credentials::ROOT, from, to, mode, Default::default()),
                )
                .await
                .map(|_| Answer::Done)
            }
            Call::List(directory) => self.list(directory).await.map(Answer::Listing),
            Call::ReadLink(inode) => in_time(call, files.read_link(inode)).await.map(data),
            Call::Open(inode) => {
                self.ask(call, files.open(Credentials::ROOT, inode, Rights::NONE)).await?;
                self.inode(inode).handles.update(|handles| handles + 1);
                Ok(Answer::Done)
            }
            Call::Close(inode) => self.close(inode).await.map(done),
            Call::Read { inode, bytes, cached: true } => self.read(inode, bytes).await.map(data),
            Call::Read { inode, bytes, cached: false } => {
                let length = (bytes.end - bytes.start) as u32;
                self.clean_pages(inode, bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES))
                    .await?;
                match world().dice.one_in(3) {
                    true => in_time(call, files.read(inode, bytes.start, length)).await,
                    false => in_time(call, files.read_and_keep(inode, bytes.start, length)).await,
                }
                .map(data)
            }
            Call::Write(inode, at, bytes) => self.write(inode, at, bytes).await.map(Answer::Number),
            Call::Store(inode, offset, Data(bytes)) => {
                let store = |place: &mut [u8]| place.copy_from_slice(&bytes);
                self.touch(inode, offset, bytes.len(), store).await.map(done)
            }
            Call::Increment(inode, offset) => {
                self.touch(inode, offset, 8, increment).await.map(Answer::Number)
            }
            Call::Sync(inode) => {
                self.clean_pages(inode, 0..u64::MAX).await?;
                self.ask(call, files.sync(inode)).await.map(done)
            }
            Call::ChangeSpace(inode, bytes, change) => {
                self.change_space(call, inode, bytes, change).await.map(done)
            }
            Call::Seek(inode, offset, to) => {
                let cached = self.inode(inode);
                let _locked = cached.lock.write().await;
                in_time(call, files.seek(inode, offset, to)).await.map(Answer::Number)
            }
            Call::GetExtended(inode, name) => {
                in_time(call, files.extended_attribute(Credentials::ROOT, inode, &name))
                    .await
                    .map(data)
            }
            Call::ListExtended(inode) => {
                let mut names = in_time(call, files.extended_attribute_names(inode)).await?;
                names.sort();
                Ok(Answer::Names(names))
            }
            Call::SetExtended(inode, name, value, mode) => {
                let set =
                    files.set_extended_attribute(Credentials::ROOT, inode, &name, &value.0, mode);
                self.change(call, inode, set).await.map(done)
            }
            Call::RemoveExtended(inode, name) => {
                let removal = files.remove_extended_attribute(Credentials::ROOT, inode, &name);
                self.change(call, inode, removal).await.map(done)
            }
            Call::Usage => in_time(call, files.usage()).await.map(Answer::Usage),
        }
    }

    fn inode(&self, id: InodeId) -> Rc<CachedInode> {
        Rc::clone(self.inodes.borrow_mut().entry(id).or_default())
    }

    /// For calls that change something. A call's deadline drops its work at whatever it is waiting
    /// for, but that takes a long fault to bring about, so this does the same at will.
    async fn ask<T>(&self, what: impl Debug, work: impl Future<Output = Result<T>>) -> Result<T> {
        let world = world();
        let odds = self.odds_of_timeout.get();
        if !odds.is_some_and(|odds| world.dice.one_in(odds)) {
            return in_time(what, work).await;
        }
        tokio::select! {
            biased;
            result = work => result,
            () = world.sleep(world.dice.delay(LONGEST_CUT_SHORT)) => Err(cut_short()),
        }
    }

    async fn change<T>(
        &self,
        call: &Call,
        id: InodeId,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let inode = self.inode(id);
        let _locked = inode.lock.write().await;
        let result = self.ask(call, work).await;
        self.forget_attributes(id);
        result
    }

    async fn attributes(&self, id: InodeId) -> Result<Attributes> {
        let inode = self.inode(id);
        if let Some((attributes, _)) = inode.attributes.get().filter(|(_, until)| now() < *until) {
            world().count("answers from the kernel's caches", 1);
            return Ok(attributes);
        }
        let changes_before = self.local_changes.get();
        let answer = in_time(Call::Stat(id), self.filesystem().attributes(id)).await?;
        Ok(self.keep_attributes(answer, changes_before))
    }

    fn keep_attributes(&self, answer: Cacheable<Attributes>, changes_before: u64) -> Attributes {
        let inode = self.inode(answer.value.inode);
        if inode.last_change.get() <= changes_before {
            inode.attributes.set(Some((answer.value, self.expiry(&answer))));
        }
        answer.value
    }

    fn forget_attributes(&self, id: InodeId) {
        let inode = self.inode(id);
        inode.attributes.take();
        self.local_changes.update(|changes| changes + 1);
        inode.last_change.set(self.local_changes.get());
    }

    fn expiry<T>(&self, answer: &Cacheable<T>) -> Instant {
        assert!(answer.keep_for <= self.member.lease_left(), "an answer outlives the lease");
        now() + answer.keep_for
    }

    /// Unmapping writes dirty pages back before the handle is released.
    async fn close(&self, id: InodeId) -> Result<()> {
        let cleaned = self.clean_pages(id, 0..u64::MAX).await;
        self.inode(id).handles.update(|handles| handles - 1);
        self.filesystem().close(id);
        cleaned
    }
}

struct Recalls(Weak<Kernel>);

impl UpperCache for Recalls {
    fn recall_metadata(&self, id: InodeId) -> LocalBoxFuture<'static, ()> {
        detail(format_args!("kernel: recall the metadata of {:#x}", id.0));
        let kernel = self.0.upgrade();
        Box::pin(async move {
            let (Some(kernel), world) = (kernel, world()) else { return };
            world.sleep(world.dice.delay(LONGEST_RECALL)).await;
            kernel.life.unless_hung().await;
            let inode = kernel.inode(id);
            inode.attributes.take();
            inode.names.take();
        })
    }

    fn refresh_attributes(&self, id: InodeId) {
        self.0.upgrade().inspect(|kernel| kernel.forget_attributes(id));
    }

    fn read_only_pages(&self, id: InodeId) -> Vec<Range<u64>> {
        let cached = self.0.upgrade().map(|it| it.inode(id).pages.cached(0..u64::MAX, false));
        cached.into_iter().flatten().map(|page| page..page + 1).collect()
    }

    fn renew_protection(&self, _: InodeId) -> LocalBoxFuture<'static, ()> {
        // This kernel uses no attributes past their recall.
        Box::pin(async {})
    }

    fn recall_pages(
        &self,
        id: InodeId,
        pages: Range<u64>,
        writable_only: bool,
    ) -> LocalBoxFuture<'static, ()> {
        detail(format_args!("kernel: recall pages {pages:?} of {:#x}, {writable_only}", id.0));
        let kernel = self.0.upgrade();
        Box::pin(async move {
            let (Some(kernel), world) = (kernel, world()) else { return };
            let cached = kernel.inode(id).pages.cached(pages, writable_only);
            if !cached.is_empty() {
                // As in Linux, it goes on even if the call that asked for it runs out of time.
                let process = kernel.life.process;
                let delay = world.sleep(world.dice.delay(LONGEST_RECALL));
                let recall = async move {
                    delay.await;
                    kernel.life.unless_hung().await;
                    kernel.drop_pages(id, cached).await;
                };
                world.run_in(process, recall).await;
            }
        })
    }
}
