//! Making the workloads' calls as system calls, on the model of the kernel.

mod exposure;
mod places;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_fs::interface::{
    Error, ExtendedAttributeMode, InodeId, RenameMode, Seek, SpaceChange, Usage, WriteAt,
};
use glockworks_fuse::abi::{self, SetAttributesIn, Stat, UsageOut, change};
use libc::{O_APPEND, O_CREAT, O_DIRECT, O_DIRECTORY, O_EXCL, O_RDONLY, O_RDWR, O_WRONLY};
use nix::errno::Errno;

pub use self::exposure::Exposure;
use self::places::NO_PATH;
pub use self::places::Places;
use super::call::{Answer, Call, Data, FIRST_OWNERSHIP, Listing, Name, Ownership, Status};
use crate::farm::in_time;
use crate::kernel::dentries::Dentry;
use crate::kernel::file::File;
use crate::kernel::inode::{Inode, part};
use crate::kernel::mapping::Mapping;
use crate::kernel::walk::{Path, Trust, with_one_retry};
use crate::kernel::{Identity, Kernel, Result, Temper, Thread};
use crate::world::{ProcessId, world};

/// The workloads of one incarnation of a node.
pub struct Translator {
    pub kernel: Rc<Kernel>,
    root: InodeId,
    places: Rc<Places>,
    exposure: Rc<Exposure>,
    open: RefCell<BTreeMap<InodeId, Vec<Rc<OpenFile>>>>,
    /// The daemon, which its programs do not outlive.
    process: ProcessId,
    has_ended: Cell<bool>,
}

struct OpenFile {
    file: Rc<File>,
    mapping: Mapping,
}

/// What an error number stands for. Any other comes of a fault, or else it is a bug.
pub fn error_of(errno: Errno) -> Error {
    use Error::*;
    let refusals = [
        NotFound,
        Exists,
        NotDirectory,
        IsDirectory,
        NotEmpty,
        NameTooLong,
        Invalid,
        NotPermitted,
        TooManyLinks,
        FileTooLarge,
        NoSuchAttribute,
        PastTheEnd,
        NoSpace,
    ];
    refusals.into_iter().find(|error| error.errno() == errno as i32).unwrap_or_else(
        || match errno {
            NO_PATH => Stale,
            Errno::EIO | Errno::ENOTCONN | Errno::ECONNABORTED => Unavailable(errno.to_string()),
            _ => panic!("no call should fail with {errno}"),
        },
    )
}

impl Translator {
    pub fn new(
        kernel: Rc<Kernel>,
        root: InodeId,
        places: Rc<Places>,
        exposure: Rc<Exposure>,
    ) -> Rc<Self> {
        Rc::new(Self {
            kernel,
            root,
            places,
            exposure,
            open: RefCell::default(),
            process: world().current_process(),
            has_ended: Cell::new(false),
        })
    }

    /// It may do anything, and what it makes gets the first ownership.
    pub fn new_thread(&self) -> Thread {
        let starved = world().dice.one_in(4).then_some((10, Duration::from_millis(5)));
        let Ownership { user, group, .. } = FIRST_OWNERSHIP;
        self.kernel.new_thread_of(
            Identity { user, group, is_privileged: true },
            Temper { starved, computes: false },
        )
    }

    /// The programs of an incarnation end with it. Their files close, and they store no more.
    pub fn end(&self) {
        self.has_ended.set(true);
        self.open.take();
    }

    fn is_over(&self) -> bool {
        self.has_ended.get() || !world().is_alive(self.process)
    }

    pub async fn perform(&self, thread: &Thread, call: &Call) -> Result<Answer> {
        let began = world().now();
        if call.changes_something() {
            self.exposure.note_change(call, None);
        }
        let answer =
            with_one_retry(Trust::Cached, async |trust| self.attempt(thread, call, trust).await)
                .await;
        if call.changes_something() {
            self.exposure.note_change(call, answer.as_ref().ok());
        }
        if self.is_over() && call.changes_something() {
            // The next incarnation has served it, which the workload has no way to account for.
            thread.sync_all().await.or(thread.sync_all().await)?;
        }
        match (call, &answer) {
            // That incarnation may rightly lack what the call was meant for.
            (_, Ok(_) | Err(NO_PATH)) if self.is_over() => return Err(Errno::EIO),
            (&Call::Sync(inode), Ok(_)) => self.exposure.note_sync(inode, began),
            (_, Err(Errno::ESTALE)) => {
                panic!("{call:x?} gave ESTALE, as no local file system does")
            }
            _ => {}
        }
        answer
    }

    /// Whether the failure of this call may be the report of what a fencing has lost.
    pub fn may_report_loss(&self, call: &Call) -> bool {
        let &Call::Sync(inode) = call else { return false };
        self.exposure.excuses_sync(inode, !self.places.can_be_opened(inode))
    }

    async fn attempt(&self, thread: &Thread, call: &Call, trust: Trust) -> Result<Answer> {
        let reach = async |inode| {
            thread.begin_call(libc::SYS_openat);
            let dentry = in_time(call, self.reach(thread, inode, trust)).await;
            thread.begin_call(system_call(call));
            dentry
        };
        let mut paths = Vec::new();
        for at in call.names() {
            paths.push(Path { start: reach(at.directory).await?, text: at.name.clone() });
        }
        let Some(inode) = call.inode() else {
            return in_time(call, self.call_on_names(thread, call, &paths)).await;
        };
        let dentry = reach(inode).await?;
        let flags = match call {
            Call::Read { cached: false, .. } => O_RDONLY | O_DIRECT,
            Call::Read { .. } | Call::Seek(..) => O_RDONLY,
            Call::Sync(_)
                if matches!(dentry.inode()?.file_type(), libc::S_IFREG | libc::S_IFDIR) =>
            {
                O_RDONLY
            }
            Call::Write(_, WriteAt::End, _) => O_WRONLY | O_APPEND,
            Call::Write(..) | Call::ChangeSpace(..) => O_WRONLY,
            _ => return in_time(call, self.call_on_inode(thread, call, dentry, &paths)).await,
        };
        thread.begin_call(libc::SYS_openat);
        let file = in_time(call, thread.open_inode(dentry.inode()?, Some(dentry), flags)).await?;
        thread.begin_call(system_call(call));
        let answer = in_time(call, call_on_file(thread, call, &file)).await;
        in_time(call, thread.flush(&file)).await.and(answer)
    }

    async fn call_on_names(&self, thread: &Thread, call: &Call, paths: &[Path]) -> Result<Answer> {
        match *call {
            Call::Lookup(ref at) => {
                let stat = async |trust| {
                    let inode = thread.find(&paths[0], trust).await?.inode()?;
                    thread.attributes(&inode, part::ALL, None).await
                };
                return match with_one_retry(Trust::Cached, stat).await {
                    Err(Errno::ENOENT) => Ok(Answer::Missing),
                    stat => Ok(self.found(at, stat?)),
                };
            }
            Call::Create { ref at, open: true, .. } => {
                let flags = O_CREAT | O_EXCL | O_RDWR;
                let file = thread.open(&paths[0], flags, FIRST_OWNERSHIP.permissions).await?;
                let answer = self.found(at, file.inode.stat.get());
                self.keep_open(thread, file).await;
                return Ok(answer);
            }
            Call::Create { ref at, file_type, ref link_target, .. } => {
                let mode = file_type | FIRST_OWNERSHIP.permissions;
                let made = thread.make(&paths[0], mode, &link_target.0).await?;
                return Ok(self.found(at, made.inode()?.stat.get()));
            }
            Call::Unlink(_) => thread.remove(&paths[0], false).await?,
            Call::RemoveDirectory(_) => thread.remove(&paths[0], true).await?,
            Call::Rename(ref from, ref to, mode) => {
                let flags = match mode {
                    RenameMode::Replace => 0,
                    RenameMode::NoReplace => libc::RENAME_NOREPLACE,
                    RenameMode::Exchange => libc::RENAME_EXCHANGE,
                };
                thread.rename(&paths[0], &paths[1], flags).await?;
                self.places.note_rename(from, to);
            }
            Call::Usage => return thread.usage().await.map(usage),
            _ => unreachable!("{call:?} is about an inode"),
        }
        Ok(Answer::Done)
    }

    async fn call_on_inode(
        &self,
        thread: &Thread,
        call: &Call,
        dentry: Rc<Dentry>,
        paths: &[Path],
    ) -> Result<Answer> {
        let (inode, data) = (dentry.inode()?, |bytes| Answer::Data(Data(bytes)));
        match *call {
            Call::Stat(_) => return thread.attributes(&inode, part::ALL, None).await.map(status),
            Call::List(_) => return self.list(thread, dentry).await.map(Answer::Listing),
            Call::ReadLink(_) => return thread.read_link(&inode).await.map(data),
            Call::SetOwnership(_, Ownership { permissions: mode, user, group }) => {
                let valid = change::MODE | change::USER | change::GROUP;
                let wanted = SetAttributesIn { valid, mode, user, group, ..Default::default() };
                thread.change_attributes(&dentry, &wanted).await?;
            }
            Call::Truncate(_, size) => thread.truncate(&inode, size, None).await?,
            Call::Link(..) => thread.link(async |_| Ok(Rc::clone(&dentry)), &paths[0]).await?,
            Call::Open(_) => {
                self.keep_open(thread, thread.open_inode(inode, Some(dentry), O_RDWR).await?).await
            }
            Call::Close(id) => {
                let open =
                    self.open.borrow_mut().get_mut(&id).and_then(Vec::pop).ok_or(Errno::EIO)?;
                thread.unmap(&open.mapping).await;
                thread.flush(&open.file).await?;
            }
            Call::Store(id, offset, Data(ref bytes)) => {
                self.touch(thread, id, offset, |place| place[..bytes.len()].copy_from_slice(bytes))
                    .await?;
            }
            Call::Increment(id, offset) => {
                let increment = |place: &mut [u8]| super::call::increment(&mut place[..8]);
                return self.touch(thread, id, offset, increment).await.map(Answer::Number);
            }
            // Only files and directories can be opened.
            Call::Sync(_) => thread.sync_all().await?,
            Call::GetExtended(_, ref name) => {
                return thread.get_extended(&inode, name, 1 << 16).await.map(data);
            }
            Call::ListExtended(_) => return thread.list_extended(&inode).await.map(Answer::Names),
            Call::SetExtended(_, ref name, Data(ref value), mode) => {
                let flags = match mode {
                    ExtendedAttributeMode::Set => 0,
                    ExtendedAttributeMode::CreateOnly => libc::XATTR_CREATE,
                    ExtendedAttributeMode::ReplaceOnly => libc::XATTR_REPLACE,
                };
                thread.set_extended(&inode, name, Some((value, flags))).await?;
            }
            Call::RemoveExtended(_, ref name) => thread.set_extended(&inode, name, None).await?,
            _ => unreachable!("{call:?} is about a name or an open file"),
        }
        Ok(Answer::Done)
    }

    /// A page by which another node has grown the file faults until `stat` has been called.
    async fn touch<T>(
        &self,
        thread: &Thread,
        id: InodeId,
        offset: u64,
        change: impl Fn(&mut [u8]) -> T,
    ) -> Result<T> {
        let open = self.open_file(id).ok_or(Errno::EIO)?;
        let change = |place: &mut [u8]| (!self.is_over()).then(|| change(place));
        let mut touched = thread.touch(&open.mapping, offset, true, &change).await;
        if touched.is_err() && offset >= open.file.inode.size() {
            thread.begin_call(libc::SYS_statx);
            if offset >= thread.attributes(&open.file.inode, part::ALL, None).await?.size {
                return Err(Errno::ENXIO);
            }
            touched = thread.touch(&open.mapping, offset, true, &change).await;
        }
        touched.ok().flatten().ok_or(Errno::EIO)
    }

    async fn keep_open(&self, thread: &Thread, file: File) {
        let (id, file) = (self.id_of(&file.inode), Rc::new(file));
        let open = OpenFile { mapping: thread.map(&file).await, file };
        if !self.is_over() {
            self.open.borrow_mut().entry(id).or_default().push(Rc::new(open));
        }
    }

    /// The oldest, which is closed last.
    fn open_file(&self, inode: InodeId) -> Option<Rc<OpenFile>> {
        self.open.borrow().get(&inode)?.first().cloned()
    }

    async fn list(&self, thread: &Thread, dentry: Rc<Dentry>) -> Result<Listing> {
        let directory = thread
            .open_inode(dentry.inode()?, Some(dentry), O_DIRECTORY | libc::O_NONBLOCK)
            .await?;
        let (id, listed) = (self.id_of(&directory.inode), thread.list(&directory).await?);
        let [(dot, own), (dots, parent), rest @ ..] = &listed[..] else {
            panic!("a listing lacks . or ..")
        };
        assert_eq!((&**dot, own.inode, &**dots), (&b"."[..], id.0, &b".."[..]));
        let (entries, repeated) = Default::default();
        let mut listing = Listing { parent: InodeId(parent.inode), entries, repeated };
        for (name, entry) in rest {
            let (inode, file_type) = (InodeId(entry.inode), entry.file_type << 12);
            self.places.note(inode, Name::new(id, name.clone()), file_type);
            if listing.entries.insert(name.clone(), (inode, file_type)).is_some() {
                listing.repeated.push(name.clone());
            }
        }
        Ok(listing)
    }

    fn found(&self, at: &Name, stat: Stat) -> Answer {
        self.places.note(InodeId(stat.inode), at.clone(), stat.mode & libc::S_IFMT);
        status(stat)
    }

    fn id_of(&self, inode: &Inode) -> InodeId {
        if inode.node == abi::ROOT_NODE { self.root } else { InodeId(inode.node) }
    }
}

/// The mount asks `/proc` which call a thread is in, but tells only a few apart.
fn system_call(call: &Call) -> i64 {
    match call {
        Call::Lookup(_) | Call::Stat(_) => libc::SYS_statx,
        Call::Rename(..) => libc::SYS_renameat2,
        Call::Truncate(..) => libc::SYS_truncate,
        Call::Write(..) => libc::SYS_pwrite64,
        Call::Open(_) | Call::List(_) | Call::Create { open: true, .. } => libc::SYS_openat,
        Call::Store(..) | Call::Increment(..) => -1,
        _ => libc::SYS_ioctl,
    }
}

async fn call_on_file(thread: &Thread, call: &Call, file: &File) -> Result<Answer> {
    let keep = |keep_size| if keep_size { libc::FALLOC_FL_KEEP_SIZE } else { 0 };
    match *call {
        Call::Read { ref bytes, .. } => {
            let read: Bytes = thread.read(file, bytes.clone()).await?;
            return Ok(Answer::Data(Data(read)));
        }
        Call::Seek(_, offset, to) => {
            let whence = if to == Seek::Data { libc::SEEK_DATA } else { libc::SEEK_HOLE };
            return thread.seek(file, offset, whence).await.map(Answer::Number);
        }
        Call::Write(_, at, Data(ref data)) => {
            let offset = if let WriteAt::Offset(offset) = at { Some(offset) } else { None };
            let written = thread.write(file, offset.unwrap_or(0), data).await?;
            // A short write has failed part way, and does not say why.
            let whole = Some(offset).filter(|_| written == data.len() as u64).ok_or(Errno::EIO)?;
            return Ok(whole.map_or(Answer::Done, Answer::Number));
        }
        Call::ChangeSpace(_, ref bytes, change) => {
            let mode = match change {
                SpaceChange::Allocate { keep_size } => keep(keep_size),
                SpaceChange::PunchHole => libc::FALLOC_FL_PUNCH_HOLE | keep(true),
                SpaceChange::Zero { keep_size } => libc::FALLOC_FL_ZERO_RANGE | keep(keep_size),
            };
            thread.allocate(file, bytes.clone(), mode).await?;
        }
        Call::Sync(_) => thread.sync(file).await?,
        _ => unreachable!("{call:?} needs no open file"),
    }
    Ok(Answer::Done)
}

fn status(Stat { inode, mode, links, user, group, size, .. }: Stat) -> Answer {
    let (inode, file_type) = (InodeId(inode), mode & libc::S_IFMT);
    let ownership = Ownership { permissions: mode & !libc::S_IFMT, user, group };
    // Linux gives every new symbolic link the same permissions, whatever the workload asks for.
    let is_new_link = file_type == libc::S_IFLNK
        && ownership == Ownership { permissions: 0o777, ..FIRST_OWNERSHIP };
    let ownership = if is_new_link { FIRST_OWNERSHIP } else { ownership };
    let size = if file_type == libc::S_IFDIR { 0 } else { size };
    Answer::Status(Status { inode, file_type, links, ownership, size })
}

fn usage(usage: UsageOut) -> Answer {
    let bytes = |blocks| blocks * u64::from(usage.block_bytes);
    Answer::Usage(Usage {
        total_bytes: bytes(usage.blocks),
        free_bytes: bytes(usage.free_blocks),
        total_inodes: usage.inodes,
        free_inodes: usage.free_inodes,
    })
}
