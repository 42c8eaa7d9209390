//! A volume in memory, shared by several nodes, with one bouncing lock for each inode.
//!
//! Calls on names that start with `slow`, and writes of data that does, take a while. A directory renamed to `hot` is as if deferred:
//! its names may not be cached, and so are never recalled. A change to a name that starts with
//! `doubtful` takes effect and then fails, and one to `lingering` is answered long after it shows.
//! A name that starts with `contested` is never cached, and takes eight seconds to look up unless its
//! call's deadline comes first, or it has yet to be made in the root.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_cluster::Incarnation;
use glockworks_cluster::records::Target;
use glockworks_cluster::{Member, RecordLocks};
use glockworks_fs::access::{Credentials, Protection, Rights};
use glockworks_fs::interface::*;
use glockworks_mount::{Membership, MountError};
use glockworks_runtime::{Instant, now, sleep, timeout};
use tokio::sync::{Mutex, Notify, OwnedMutexGuard};

const ROOT: InodeId = InodeId(2);
const LEASE: Duration = Duration::from_secs(2);
/// A truncate to this size takes effect and then fails, like one that runs out of time part way.
pub const SIZE_IN_DOUBT: u64 = 13;
/// The attributes of a file of this size are slow to come, like those that wait for a lock.
pub const SLOW_SIZE: u64 = 17;

/// A file of this size takes a moment to link, or to change the attributes of.
pub const SLOW_TO_CHANGE: u64 = 18;
/// A file of this size is told that it will grow, again and again in vain.
pub const SIZE_THAT_FAILS_TO_GROW: u64 = 70_001;
const FAILED_GROWTHS: u32 = 10;
/// A truncate to this size needs the node's own pages back, as that of a hot file does. It fails if
/// they are dirty, since the kernel then keeps them.
pub const SIZE_OF_A_CLEAN_FILE: u64 = 16;
/// An allocation at this offset lasts until the root has the name [`GO_ON`].
pub const SLOW_OFFSET: u64 = 19;
/// This name takes as long to create as to look up, so another node can make it in between.
pub const SLOW_TO_CREATE: &str = "slower-to-create";
pub const GO_ON: &str = "go-on";
/// Writing back a page that starts with this takes a second.
pub const SLOW_WORD: u64 = u64::from_ne_bytes(*b"slowpage");
/// The pages of a file that starts with this never come.
pub const UNREACHABLE: &[u8] = b"unreachable";
/// A write of data that starts with `contested` waits this long, unless its deadline comes first.
pub const CONTESTED_WRITE: Duration = Duration::from_secs(12);

pub struct Volume(RefCell<BTreeMap<InodeId, Inode>>);

struct Inode {
    attributes: Attributes,
    data: Vec<u8>,
    names: BTreeMap<Bytes, InodeId>,
    opens: usize,
    is_hot: bool,
    /// The nodes that hold the lock, and whether exclusively.
    holders: Arc<Mutex<Vec<(Node, bool)>>>,
}

impl Volume {
    pub fn new() -> Rc<Self> {
        let volume = Self(RefCell::default());
        volume.add(libc::S_IFDIR | 0o777, 0, 0);
        Rc::new(volume)
    }

    fn add(&self, mode: u32, user: u32, group: u32) -> InodeId {
        let inode = InodeId(ROOT.0 + self.0.borrow().len() as u64);
        let time = Timestamp::default();
        let attributes = Attributes {
            born: None,
            inode,
            parent: (mode & libc::S_IFMT == libc::S_IFDIR).then_some(ROOT),
            mode,
            may_be_running: false,
            has_every_name: false,
            lists: Default::default(),
            links: 1,
            user,
            group,
            device: 0,
            size: 0,
            allocated_bytes: 0,
            accessed: time,
            modified: time,
            changed: time,
            contents_version: 0,
            writers_turn: 0,
            quota_tree: None,
            is_immutable: false,
        };
        let (data, names, holders) = Default::default();
        self.0
            .borrow_mut()
            .insert(inode, Inode { attributes, data, names, opens: 0, is_hot: false, holders });
        inode
    }

    fn with<T>(&self, inode: InodeId, change: impl FnOnce(&mut Inode) -> T) -> T {
        change(self.0.borrow_mut().get_mut(&inode).unwrap())
    }
}

#[derive(Clone)]
pub struct Node(Rc<State>);

struct State {
    volume: Rc<Volume>,
    /// Only for its record locks.
    member: Rc<Member>,
    upper: Rc<dyn UpperCache>,
    frozen_since: Rc<Cell<Option<Instant>>>,
    fenced: Cell<bool>,
    /// The lookups that found nothing, which `statfs` shows as the number of inodes.
    misses: Cell<u64>,
    failed_growths: Cell<u32>,
    /// Fills need no lock of their own while the size is held.
    holds: RefCell<BTreeMap<InodeId, Weak<Held>>>,
    hold_began: Notify,
}

async fn dawdle(name: &[u8]) {
    if name.starts_with(b"slow") {
        sleep(Duration::from_millis(if name.starts_with(b"slower") { 600 } else { 50 })).await;
    }
}

async fn conclude(name: &[u8]) -> Result<()> {
    if name.starts_with(b"lingering") {
        sleep(Duration::from_millis(200)).await;
    }
    if name.starts_with(b"doubtful") { Err(no_answer()) } else { Ok(()) }
}

fn no_answer() -> Error {
    Error::Unavailable("the disk does not answer".into())
}

type Held = OwnedMutexGuard<Vec<(Node, bool)>>;

impl Node {
    pub fn join(
        volume: Rc<Volume>,
        member: Rc<Member>,
        upper: Rc<dyn UpperCache>,
        frozen_since: Rc<Cell<Option<Instant>>>,
    ) -> Self {
        Self(Rc::new(State {
            volume,
            member,
            upper,
            frozen_since,
            fenced: Cell::new(false),
            misses: Cell::new(0),
            failed_growths: Cell::new(0),
            holds: RefCell::default(),
            hold_began: Notify::new(),
        }))
    }

    async fn lock(&self, inode: InodeId, exclusive: bool) -> Result<Held> {
        let volume = &self.0.volume;
        let mut holders = volume.with(inode, |it| Arc::clone(&it.holders)).lock_owned().await;
        let mut mine = exclusive;
        for (holder, held_exclusive) in std::mem::take(&mut *holders) {
            if Rc::ptr_eq(&holder.0, &self.0) {
                mine |= held_exclusive;
            } else if (exclusive || held_exclusive) && !volume.with(inode, |it| it.is_hot) {
                holder.demote(inode).await;
            } else {
                holders.push((holder, false));
            }
        }
        holders.push((self.clone(), mine));
        match volume.with(inode, |it| it.attributes.links == 0 && it.opens == 0) {
            _ if self.0.fenced.get() => Err(Error::Fenced),
            true => Err(Error::Stale),
            false => Ok(holders),
        }
    }

    async fn borrow_lock(&self, inode: InodeId) -> Rc<Held> {
        loop {
            if let Some(lent) = self.0.holds.borrow().get(&inode).and_then(Weak::upgrade) {
                return lent;
            }
            self.0.hold_began.notified().await;
        }
    }

    async fn demote(&self, inode: InodeId) {
        while self.0.frozen_since.get().is_some() && !self.0.fenced.get() {
            self.0.fenced.set(self.lease_left().is_zero());
            sleep(Duration::from_millis(1)).await;
        }
        if !self.0.fenced.get() {
            self.0.upper.recall_pages(inode, 0..u64::MAX, false).await;
            self.0.upper.recall_metadata(inode).await;
        }
    }

    async fn dawdle_over(&self, inode: InodeId) {
        if self.0.volume.with(inode, |it| it.data.len() as u64 == SLOW_TO_CHANGE) {
            sleep(Duration::from_millis(300)).await;
        }
    }

    fn stat(&self, inode: InodeId) -> Cacheable<Attributes> {
        let size = self.0.volume.with(inode, |it| it.data.len() as u64);
        self.keep(Attributes { size, ..self.0.volume.with(inode, |it| it.attributes) })
    }

    fn keep<T>(&self, value: T) -> Cacheable<T> {
        Cacheable { value, keep_for: self.lease_left().min(Duration::from_millis(300)) }
    }

    fn bytes(&self, inode: InodeId, range: Range<u64>) -> Bytes {
        self.0.volume.with(inode, |it| {
            let within = |offset: u64| it.data.len().min(offset as usize);
            Bytes::copy_from_slice(&it.data[within(range.start)..within(range.end)])
        })
    }

    async fn drop_link(&self, inode: Option<InodeId>) -> Result<Unlinked> {
        let inode = inode.ok_or(Error::NotFound)?;
        let _held = self.lock(inode, true).await?;
        self.0.volume.with(inode, |it| it.attributes.links -= 1);
        Ok(Unlinked { inode, has_other_names: self.stat(inode).value.links > 0 })
    }
}

impl Membership for Node {
    fn lease_left(&self) -> Duration {
        let frozen_for = self.0.frozen_since.get().map_or(Duration::ZERO, |since| now() - since);
        if self.0.fenced.get() { Duration::ZERO } else { LEASE.saturating_sub(frozen_for) }
    }

    fn silences(&self) -> glockworks_cluster::Silences {
        self.0.member.silences()
    }

    fn records(&self) -> RecordLocks {
        self.0.member.records()
    }

    async fn fenced(&self) {
        while !self.0.fenced.get() {
            sleep(Duration::from_millis(20)).await;
        }
    }

    async fn leave(&self) -> std::result::Result<(), MountError> {
        Ok(())
    }

    fn abandon(&self) {
        self.0.member.give_up("the test has fenced it");
    }
}

impl Operations for Node {
    fn root(&self) -> InodeId {
        ROOT
    }

    async fn lookup(
        &self,
        _: &Credentials,
        directory: InodeId,
        name: &[u8],
    ) -> Result<Cacheable<Option<Cacheable<Attributes>>>> {
        dawdle(name).await;
        let is_there = self.0.volume.with(directory, |it| it.names.contains_key(name));
        if name.starts_with(b"contested") && (is_there || directory != ROOT) {
            Deadline::current().limit(sleep(Duration::from_secs(8))).await?;
        }
        let _held = self.lock(directory, false).await?;
        let mut found = match self.0.volume.with(directory, |it| it.names.get(name).copied()) {
            Some(inode) => self.keep(Some(self.attributes(inode).await?)),
            None => self.keep(None),
        };
        self.0.misses.update(|misses| misses + u64::from(found.value.is_none()));
        if name.starts_with(b"contested") || self.0.volume.with(directory, |it| it.is_hot) {
            found.keep_for = Duration::ZERO;
        }
        Ok(found)
    }

    async fn resolve(&self, directory: InodeId, name: &[u8]) -> Result<Option<InodeId>> {
        let _held = self.lock(directory, false).await?;
        Ok(self.0.volume.with(directory, |it| it.names.get(name).copied()))
    }

    async fn attributes(&self, inode: InodeId) -> Result<Cacheable<Attributes>> {
        if self.0.volume.with(inode, |it| it.data.len() as u64 == SLOW_SIZE) {
            dawdle(b"slower").await;
        }
        if let told @ 1.. = self.expected_size(inode) {
            self.0.upper.follow_growth(inode, told).await;
        }
        tokio::select! {
            biased;
            _lent = self.borrow_lock(inode) => Ok(self.stat(inode)),
            held = self.lock(inode, false) => held.map(|_held| self.stat(inode)),
        }
    }

    fn may_have_been_told(&self, file: InodeId, size: u64) -> bool {
        size > SIZE_THAT_FAILS_TO_GROW && self.stat(file).value.size == SIZE_THAT_FAILS_TO_GROW
    }

    fn is_size_everywhere(&self, inode: InodeId, size: u64) -> bool {
        !self.may_have_been_told(inode, size)
    }

    fn expected_size(&self, file: InodeId) -> u64 {
        let told = SIZE_THAT_FAILS_TO_GROW + 1;
        let is_due = self.0.failed_growths.get() < FAILED_GROWTHS;
        if is_due && self.may_have_been_told(file, told) { told } else { 0 }
    }

    async fn await_watchers(&self, inode: InodeId, size: u64) -> Result<bool> {
        let has_failed = self.may_have_been_told(inode, size);
        self.0.failed_growths.update(|count| count + u32::from(has_failed));
        Ok(!has_failed)
    }

    async fn protection(&self, inode: InodeId) -> Result<Protection> {
        self.lock(inode, false).await.map(|_held| Protection::from(&self.stat(inode).value))
    }

    async fn set_attributes(
        &self,
        caller: &Credentials,
        inode: InodeId,
        changes: AttributeChanges,
    ) -> Result<Cacheable<Attributes>> {
        self.dawdle_over(inode).await;
        if changes.size == Some(SIZE_OF_A_CLEAN_FILE) {
            let recall = self.0.upper.recall_pages(inode, 0..u64::MAX, true);
            timeout(Duration::from_secs(5), recall).await.or(Err(no_answer()))?;
        }
        let _held = self.lock(inode, true).await?;
        caller.may_change(&Protection::from(&self.stat(inode).value).into(), changes)?;
        if let Some(size) = changes.size {
            self.0.upper.bytes_will_change(inode, size..u64::MAX);
        }
        self.0.volume.with(inode, |it| changes.size.map(|size| it.data.resize(size as usize, 0)));
        self.0.volume.with(inode, |it| changes.user.map(|user| it.attributes.user = user));
        if changes.size == Some(SIZE_IN_DOUBT) {
            return Err(no_answer());
        }
        Ok(self.stat(inode))
    }

    async fn hold_size(&self, inode: InodeId, writable: bool) -> Result<SizeHold> {
        let lent = tokio::select! {
            biased;
            lent = self.borrow_lock(inode) => lent,
            held = self.lock(inode, writable) => Rc::new(held?),
        };
        self.0.holds.borrow_mut().insert(inode, Rc::downgrade(&lent));
        self.0.hold_began.notify_waiters();
        Ok(SizeHold { attributes: self.stat(inode).value, lock: Box::new(lent) })
    }

    async fn create(
        &self,
        _: &Credentials,
        directory: InodeId,
        name: &[u8],
        new: NewInode,
        open: bool,
    ) -> Result<Entry> {
        if name == SLOW_TO_CREATE.as_bytes() {
            sleep(Duration::from_millis(600)).await;
        }
        let _held = self.lock(directory, true).await?;
        let volume = &self.0.volume;
        if volume.with(directory, |it| it.names.contains_key(name)) {
            return Err(Error::Exists);
        }
        let inode = volume.add(new.mode, new.user, new.group);
        volume.with(inode, |it| it.opens = open.into());
        volume.with(inode, |it| it.attributes.parent = it.attributes.parent.and(Some(directory)));
        volume.with(directory, |it| it.names.insert(Bytes::copy_from_slice(name), inode));
        conclude(name).await?;
        Ok(self.keep(self.attributes(inode).await?))
    }

    async fn unlink(&self, _: &Credentials, directory: InodeId, name: &[u8]) -> Result<Unlinked> {
        let _held = self.lock(directory, true).await?;
        let unlinked =
            self.drop_link(self.0.volume.with(directory, |it| it.names.remove(name))).await?;
        conclude(name).await.map(|()| unlinked)
    }

    async fn rename(
        &self,
        _: &Credentials,
        from: (InodeId, &[u8]),
        to: (InodeId, &[u8]),
        _: RenameMode,
        _: Expected,
    ) -> Result<Renamed> {
        dawdle(to.1).await;
        let first = self.lock(from.0.min(to.0), true).await?;
        let second =
            if from.0 == to.0 { None } else { Some(self.lock(from.0.max(to.0), true).await?) };
        let volume = &self.0.volume;
        let inode = volume.with(from.0, |it| it.names.remove(from.1)).ok_or(Error::NotFound)?;
        drop(self.lock(inode, true).await?);
        volume.with(inode, |it| it.is_hot = to.1 == b"hot");
        volume.with(inode, |it| it.attributes.parent = it.attributes.parent.and(Some(to.0)));
        let replaced =
            match volume.with(to.0, |it| it.names.insert(Bytes::copy_from_slice(to.1), inode)) {
                None => None,
                replaced => Some(self.drop_link(replaced).await?),
            };
        // Only the lock of a directory that is not hot keeps other nodes from looking.
        let _kept = [(from.0.min(to.0), Some(first)), (from.0.max(to.0), second)]
            .map(|(directory, held)| held.filter(|_| !volume.with(directory, |it| it.is_hot)));
        conclude(to.1).await.map(|()| Renamed { moved: inode, exchanged: None, replaced })
    }

    async fn open(&self, _: &Credentials, inode: InodeId, _: Rights) -> Result<Opened> {
        let _held = self.lock(inode, false).await?;
        self.0.volume.with(inode, |it| it.opens += 1);
        Ok(Opened::default())
    }

    async fn may_be_running(&self, inode: InodeId) -> Result<bool> {
        Ok(self.0.volume.with(inode, |it| it.attributes.mode & 0o111 != 0))
    }

    /// These nodes make no calls to each other.
    async fn await_closes(&self, _: Incarnation, _: Target) {}

    fn close(&self, inode: InodeId) {
        self.0.volume.with(inode, |it| it.opens -= 1);
    }

    async fn read(&self, inode: InodeId, offset: u64, length: u32) -> Result<Bytes> {
        self.lock(inode, false)
            .await
            .map(|_held| self.bytes(inode, offset..offset + u64::from(length)))
    }

    async fn write(&self, inode: InodeId, at: WriteAt, data: Bytes, _: bool) -> Result<u64> {
        dawdle(&data).await;
        if data.starts_with(b"contested") {
            Deadline::current().limit(sleep(CONTESTED_WRITE)).await?;
        }
        let _held = self.lock(inode, true).await?;
        let size = self.stat(inode).value.size;
        let start = match at {
            WriteAt::End | WriteAt::EndFrom(_) => size,
            WriteAt::ExpectedEnd(end) | WriteAt::ExactEnd(end) if end != size => {
                return Err(Error::Misplaced);
            }
            WriteAt::Offset(at)
            | WriteAt::ExpectedEnd(at)
            | WriteAt::ExactEnd(at)
            | WriteAt::Copied(at)
            | WriteAt::Within(at) => at,
        };
        let end = start + data.len() as u64;
        self.0.upper.recall_pages(inode, start / PAGE_BYTES..end.div_ceil(PAGE_BYTES), false).await;
        if at != WriteAt::Within(start) {
            self.0.volume.with(inode, |it| it.data.resize(it.data.len().max(end as usize), 0));
        }
        self.write_back(inode, start, data).await.map(|()| start)
    }

    async fn fill(&self, inode: InodeId, pages: Range<u64>, writable: bool) -> Result<Bytes> {
        if writable && pages.end - pages.start > 1 && pages.start % 2 == 1 {
            return Err(Error::OnePageAtATime);
        }
        if self.0.volume.with(inode, |it| it.data.starts_with(UNREACHABLE)) {
            Deadline::current().limit(std::future::pending::<()>()).await?;
        }
        tokio::select! {
            biased;
            _lent = self.borrow_lock(inode) => {}
            held = self.lock(inode, writable) => drop(held?),
        }
        Ok(self.bytes(inode, pages.start * PAGE_BYTES..pages.end * PAGE_BYTES))
    }

    async fn write_back(&self, inode: InodeId, offset: u64, data: Bytes) -> Result<()> {
        if data.starts_with(&SLOW_WORD.to_ne_bytes()) {
            sleep(Duration::from_secs(1)).await;
        }
        self.0.volume.with(inode, |it| {
            it.data.iter_mut().skip(offset as usize).zip(data).for_each(|(to, from)| *to = from);
        });
        Ok(())
    }

    async fn sync(&self, _: InodeId) -> Result<()> {
        Ok(())
    }

    async fn sync_own(&self, _: InodeId) -> Result<()> {
        Ok(())
    }

    async fn sync_all(&self) -> Result<()> {
        Ok(())
    }

    fn is_durable(&self, _: InodeId) -> bool {
        true
    }

    fn take_losses(&self) -> Vec<(InodeId, Error)> {
        Vec::new()
    }

    async fn create_unnamed(&self, _: &Credentials, _: InodeId, _: NewInode) -> Result<Attributes> {
        Err(Error::Invalid)
    }

    async fn link(
        &self,
        _: &Credentials,
        inode: InodeId,
        directory: InodeId,
        name: &[u8],
    ) -> Result<Entry> {
        self.dawdle_over(inode).await;
        let _held = (self.lock(directory, true).await?, self.lock(inode, true).await?);
        let volume = &self.0.volume;
        volume.with(directory, |it| it.names.insert(Bytes::copy_from_slice(name), inode));
        volume.with(inode, |it| it.attributes.links += 1);
        Ok(self.keep(self.stat(inode)))
    }

    async fn remove_directory(
        &self,
        _: &Credentials,
        _: InodeId,
        _: &[u8],
        _: Option<InodeId>,
    ) -> Result<Unlinked> {
        Err(Error::NotPermitted)
    }
    async fn keep_names(&self, _: &Kept, _: InodeId) -> Result<()> {
        Ok(())
    }
    async fn keep_tree(&self) -> Result<Kept> {
        Ok(Kept::default())
    }
    fn outline(&self, _: InodeId) -> Option<Attributes> {
        None
    }
    async fn list(&self, _: InodeId, _: u64, _: usize) -> Result<Vec<Listed>> {
        Err(Error::NotPermitted)
    }
    async fn read_link(&self, _: InodeId) -> Result<Bytes> {
        Err(Error::NotPermitted)
    }
    async fn change_space(
        &self,
        _: InodeId,
        bytes: Range<u64>,
        change: SpaceChange,
    ) -> Result<Option<SizeHold>> {
        let may_go_on = || self.0.volume.with(ROOT, |it| it.names.contains_key(GO_ON.as_bytes()));
        while bytes.start == SLOW_OFFSET && !may_go_on() {
            sleep(Duration::from_millis(5)).await;
        }
        matches!(change, SpaceChange::Allocate { .. }).then_some(None).ok_or(Error::NotPermitted)
    }
    async fn clear(&self, _: &SizeHold, _: Range<u64>, _: SpaceChange) -> Result<()> {
        Err(Error::NotPermitted)
    }
    async fn seek(&self, _: InodeId, _: u64, _: Seek) -> Result<u64> {
        Err(Error::NotPermitted)
    }
    async fn extended_attribute(&self, _: &Credentials, _: InodeId, _: &[u8]) -> Result<Bytes> {
        Err(Error::NoSuchAttribute)
    }
    async fn extended_attribute_names(&self, _: InodeId) -> Result<Vec<Bytes>> {
        Ok(Vec::new())
    }
    async fn set_extended_attribute(
        &self,
        _: &Credentials,
        _: InodeId,
        _: &[u8],
        _: &[u8],
        _: ExtendedAttributeMode,
    ) -> Result<()> {
        Err(Error::NotPermitted)
    }
    async fn remove_extended_attribute(&self, _: &Credentials, _: InodeId, _: &[u8]) -> Result<()> {
        Err(Error::NoSuchAttribute)
    }
    async fn usage(&self) -> Result<Usage> {
        let total_inodes = self.0.misses.get();
        Ok(Usage { total_bytes: 0, free_bytes: 0, total_inodes, free_inodes: 0 })
    }
}
