//! System calls as values, and a program of one thread that makes them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_fuse::abi::{SetAttributesIn, Stat, change};
use nix::errno::Errno;
use serde::{Deserialize, Serialize};

use super::dentries::Dentry;
use super::file::File;
use super::inode::part;
use super::lists::list_with;
use super::mapping::Mapping;
use super::permission::{SEARCH, WRITE};
use super::walk::{Path, walk_and_work};
use super::{Result, Thread};
use crate::world::detail;

/// A program has one open file at a time, which the calls without a path are about. Paths start
/// at the working directory, or at the mount's root if they begin with a slash. Files are read and
/// written in words of eight bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    ChangeDirectory(String),
    Stat(String),
    List(String),
    MakeDirectory(String, u32),
    Link(String, String),
    Unlink(String),
    RemoveDirectory(String),
    Rename(String, String, u32),
    SetMode(String, u32),
    /// With the arguments of [`list_with`].
    SetList(String, u32, u32, u16),
    RemoveList(String),
    /// Sets the group to the same number.
    SetOwner(String, u32),
    SetTimes(String, i64),
    TruncatePath(String, u64),
    /// With its flags, and the mode of a new file. The file that was open is closed on success.
    Open(String, i32, u32),
    /// As [`Self::Open`], but it is the new file that is closed.
    OpenAndClose(String, i32, u32),
    /// Unmaps too.
    Close,
    Map,
    StatFile,
    SeekEnd,
    Read(u64),
    /// Reads by `sendfile`, which goes through the page cache and asks for no attributes.
    Send(u64),
    /// The offset means nothing if the file was opened to append.
    Write(u64, u64),
    /// One write of so many words from this offset on, all with the last as their value.
    WriteWords(u64, u64, u64),
    Load(u64),
    Store(u64, u64),
    Truncate(u64),
    /// With the mode, offset and length of `fallocate`.
    Allocate(i32, u64, u64),
    Sync,
}

impl Call {
    /// As `/proc` shows it. Of a call that is several, this is the first.
    fn number(&self) -> i64 {
        match self {
            Self::ChangeDirectory(_) => libc::SYS_chdir,
            Self::Stat(_) | Self::StatFile => libc::SYS_statx,
            Self::List(_) | Self::Open(..) | Self::OpenAndClose(..) => libc::SYS_openat,
            Self::MakeDirectory(..) => libc::SYS_mkdirat,
            Self::Link(..) => libc::SYS_linkat,
            Self::Unlink(_) | Self::RemoveDirectory(_) => libc::SYS_unlinkat,
            Self::Rename(..) => libc::SYS_renameat2,
            Self::SetMode(..) => libc::SYS_fchmodat,
            Self::SetList(..) => libc::SYS_setxattr,
            Self::RemoveList(_) => libc::SYS_removexattr,
            Self::SetOwner(..) => libc::SYS_fchownat,
            Self::SetTimes(..) => libc::SYS_utimensat,
            Self::TruncatePath(..) => libc::SYS_truncate,
            Self::Close => libc::SYS_close,
            Self::Map => libc::SYS_mmap,
            Self::SeekEnd => libc::SYS_lseek,
            Self::Read(_) => libc::SYS_pread64,
            Self::Send(_) => libc::SYS_sendfile,
            Self::Write(..) | Self::WriteWords(..) => libc::SYS_pwrite64,
            Self::Load(_) | Self::Store(..) => -1,
            Self::Truncate(_) => libc::SYS_ftruncate,
            Self::Allocate(..) => libc::SYS_fallocate,
            Self::Sync => libc::SYS_fsync,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Status(Status),
    /// Sorted, and without `.` and `..`.
    Names(Vec<String>),
    Number(u64),
    /// The word does not lie wholly within the file.
    End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub inode: u64,
    pub mode: u32,
    pub links: u32,
    pub user: u32,
    pub size: u64,
}

impl From<Stat> for Answer {
    fn from(Stat { inode, mode, links, user, size, .. }: Stat) -> Self {
        Self::Status(Status { inode, mode, links, user, size })
    }
}

#[derive(Clone)]
pub struct Program(Rc<State>);

struct State {
    thread: Thread,
    working_directory: RefCell<Rc<Dentry>>,
    file: RefCell<Option<Rc<File>>>,
    mapping: RefCell<Option<Rc<Mapping>>>,
    shown_number: Cell<Option<i64>>,
}

impl Program {
    pub fn new(thread: Thread) -> Self {
        let (working_directory, (file, mapping, shown_number)) =
            (thread.kernel.root().into(), Default::default());
        Self(Rc::new(State { thread, working_directory, file, mapping, shown_number }))
    }

    pub fn starve_after(&self, opcode: u32, length: Duration) {
        self.0.thread.activity.starved_after.set(Some((opcode, length)));
    }

    pub fn has_yet_to_starve(&self) -> bool {
        self.0.thread.activity.starved_after.get().is_some()
    }

    pub fn show_calls_as(&self, number: i64) {
        self.0.shown_number.set(Some(number));
    }

    pub fn starve_with_a_page(&self, length: Duration) {
        self.0.thread.activity.starved_with_a_page.set(Some(length));
    }

    /// As a shortage of memory would. The daemon hears of it only after `delay`.
    pub async fn drop_inodes_unannounced(&self, delay: Duration) {
        self.0.thread.kernel.drop_inodes_unannounced(delay).await;
    }

    /// As `/proc` shows it, which like `getcwd` sends no request.
    pub fn name_of_working_directory(&self) -> Vec<u8> {
        self.0.thread.kernel.dentries.shown_name(&self.0.working_directory.borrow())
    }

    pub fn time_starved(&self) -> std::time::Duration {
        self.0.thread.activity.time_starved.get()
    }

    /// The open file's position after an append, and its size. Both are had with no request.
    pub fn position_and_size(&self) -> (u64, u64) {
        let file = self.0.file.borrow().clone().expect("a file is open");
        (file.position.get(), file.inode.size())
    }

    pub fn node_of_open_file(&self) -> u64 {
        self.0.file.borrow().as_ref().expect("a file is open").inode.node
    }

    /// As the kernel has it, however old that is.
    pub fn owner_of_working_directory(&self) -> u32 {
        self.0.working_directory.borrow().inode().expect("it is in use").stat.get().user
    }

    /// `EFAULT` stands for `SIGBUS`.
    pub async fn call(&self, call: Call) -> Result<Answer> {
        let state = Rc::clone(&self.0);
        let make = async move |thread: &Thread| {
            detail(format_args!("thread {} calls {call:?}", thread.id));
            thread.begin_call(state.shown_number.get().unwrap_or(call.number()));
            let answer = state.perform(thread, &call).await;
            detail(format_args!("thread {} ends {call:?}: {answer:?}", thread.id));
            answer
        };
        self.0.thread.enter(make).await
    }

    /// Takes an exclusive `flock` on the directory that is open, until that is closed.
    pub async fn lock_directory(&self, may_wait: bool) -> Result {
        let file = self.0.file.borrow().clone().expect("a directory is open");
        self.0.thread.enter(async move |thread| thread.lock_directory(&file, may_wait).await).await
    }

    /// Asks about the open file as the kernel does before a truncate. Any user can, by `fgetxattr`.
    pub async fn feign_a_truncate(&self) {
        let file = self.0.file.borrow().clone().expect("a file is open");
        let ask = async move |thread: &Thread| {
            thread.activity.system_call.set(libc::SYS_fgetxattr);
            thread.ask_for_capabilities(&file.inode).await;
        };
        self.0.thread.enter(ask).await;
    }
}

impl State {
    async fn perform(&self, thread: &Thread, call: &Call) -> Result<Answer> {
        let file = || self.file.borrow().clone().ok_or(Errno::EBADF);
        let mapping = || self.mapping.borrow().clone().ok_or(Errno::EBADF);
        let change = async |path, wanted: SetAttributesIn| {
            self.at(path, async |dentry| thread.change_attributes(&dentry, &wanted).await).await
        };
        let set_list = async |path, list: Option<Bytes>| {
            self.at(path, async |it| thread.set_access_list(&*it.inode()?, list.clone()).await)
                .await
        };
        let nothing = SetAttributesIn::default();
        match *call {
            Call::ChangeDirectory(ref path) => self.change_directory(path).await?,
            Call::Stat(ref path) => {
                let stat =
                    async |it: Rc<Dentry>| thread.attributes(&it.inode()?, part::ALL, None).await;
                return self.at(path, stat).await.map(Answer::from);
            }
            Call::List(ref path) => return self.list(path).await,
            Call::MakeDirectory(ref path, mode) => {
                thread.make(&self.path(path), libc::S_IFDIR | mode, &[]).await?;
            }
            Call::Link(ref from, ref to) => {
                let from = async |trust| thread.find(&self.path(from), trust).await;
                thread.link(from, &self.path(to)).await?;
            }
            Call::Unlink(ref path) => thread.remove(&self.path(path), false).await?,
            Call::RemoveDirectory(ref path) => thread.remove(&self.path(path), true).await?,
            Call::Rename(ref from, ref to, flags) => {
                thread.rename(&self.path(from), &self.path(to), flags).await?;
            }
            Call::SetMode(ref path, mode) => {
                change(path, SetAttributesIn { valid: change::MODE, mode, ..nothing }).await?;
            }
            Call::SetList(ref path, mode, user, rights) => {
                set_list(path, Some(list_with(mode, user, rights).into())).await?;
            }
            Call::RemoveList(ref path) => set_list(path, None).await?,
            Call::SetOwner(ref path, user) => {
                let valid = change::USER | change::GROUP;
                change(path, SetAttributesIn { valid, user, group: user, ..nothing }).await?;
            }
            Call::SetTimes(ref path, modified) => {
                let (valid, accessed) = (change::ACCESSED | change::MODIFIED, modified);
                change(path, SetAttributesIn { valid, accessed, modified, ..nothing }).await?;
            }
            Call::TruncatePath(ref path, size) => self.truncate(path, size).await?,
            Call::Open(ref path, flags, mode) => {
                let opened = thread.open(&self.path(path), flags, mode).await?;
                self.close().await?;
                self.file.replace(Some(Rc::new(opened)));
            }
            Call::OpenAndClose(ref path, flags, mode) => {
                thread.flush(&thread.open(&self.path(path), flags, mode).await?).await?;
            }
            Call::Close => self.close().await?,
            Call::Map => drop(self.mapping.replace(Some(Rc::new(thread.map(&file()?).await)))),
            Call::StatFile => {
                return thread.attributes(&file()?.inode, part::ALL, None).await.map(Answer::from);
            }
            Call::SeekEnd => {
                return thread.seek(&*file()?, 0, libc::SEEK_END).await.map(Answer::Number);
            }
            Call::Read(offset) => {
                return Ok(word(&thread.read(&*file()?, offset..offset + 8).await?));
            }
            Call::Send(offset) => {
                return Ok(word(&thread.read_cached(&*file()?, offset..offset + 8).await?));
            }
            Call::Write(offset, value) => {
                _ = thread.write(&*file()?, offset, &value.to_le_bytes()).await?
            }
            Call::WriteWords(offset, count, value) => {
                let data = value.to_le_bytes().repeat(count as usize);
                if thread.write(&*file()?, offset, &data).await? < 8 * count {
                    return Err(Errno::EIO);
                }
            }
            Call::Load(offset) => {
                return thread.touch(&*mapping()?, offset, false, |it| word(it)).await;
            }
            Call::Store(offset, value) => {
                let store = |place: &mut [u8]| place[..8].copy_from_slice(&value.to_le_bytes());
                thread.touch(&*mapping()?, offset, true, store).await?;
            }
            Call::Truncate(size) => {
                let file = file()?;
                thread.truncate(&file.inode, size, Some(file.handle)).await?;
            }
            Call::Allocate(mode, offset, length) => {
                thread.allocate(&*file()?, offset..offset + length, mode).await?;
            }
            Call::Sync => thread.sync(&*file()?).await?,
        }
        Ok(Answer::Done)
    }

    fn path(&self, text: &str) -> Path {
        let (start, text) = match text.strip_prefix('/') {
            Some(rest) => (self.thread.kernel.root(), rest),
            None => (self.working_directory.borrow().clone(), text),
        };
        Path { start, text: Bytes::copy_from_slice(text.as_bytes()) }
    }

    async fn at<T>(&self, path: &str, work: impl AsyncFn(Rc<Dentry>) -> Result<T>) -> Result<T> {
        let path = self.path(path);
        let walk = async |trust| self.thread.find(&path, trust).await;
        walk_and_work(walk, async |dentry, _| work(dentry).await).await
    }

    async fn change_directory(&self, path: &str) -> Result {
        self.at(path, async |dentry| {
            let inode =
                Some(dentry.inode()?).filter(|it| it.is_directory()).ok_or(Errno::ENOTDIR)?;
            self.thread.check_access(&inode, SEARCH).await?;
            self.working_directory.replace(dentry);
            Ok(())
        })
        .await
    }

    async fn truncate(&self, path: &str, size: u64) -> Result {
        self.at(path, async |dentry| {
            let inode =
                Some(dentry.inode()?).filter(|it| !it.is_directory()).ok_or(Errno::EISDIR)?;
            self.thread.check_access(&inode, WRITE).await?;
            self.thread.truncate(&inode, size, None).await
        })
        .await
    }

    async fn list(&self, path: &str) -> Result<Answer> {
        let directory =
            self.thread.open(&self.path(path), libc::O_DIRECTORY | libc::O_NONBLOCK, 0).await?;
        let listed: BTreeMap<_, _> = self.thread.list(&directory).await?.into_iter().collect();
        let names = listed.keys().map(|name| String::from_utf8_lossy(name).into_owned());
        Ok(Answer::Names(names.filter(|name| name != "." && name != "..").collect()))
    }

    async fn close(&self) -> Result {
        if let Some(mapping) = self.mapping.take() {
            self.thread.unmap(&mapping).await;
        }
        match self.file.take() {
            Some(file) => self.thread.flush(&file).await,
            None => Ok(()),
        }
    }
}

fn word(bytes: &[u8]) -> Answer {
    bytes.first_chunk().map_or(Answer::End, |word| Answer::Number(u64::from_le_bytes(*word)))
}
