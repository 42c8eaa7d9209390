//! Open files, and the calls on them.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use bytes::{Buf, Bytes};
use glockworks_fs::interface::PAGE_BYTES;
use glockworks_fuse::abi::{
    self, AllocateIn, CreateIn, DirectoryEntryOut, EntryOut, FlushIn, LengthOut, OpenIn, OpenOut,
    SeekIn, TransferIn, opcode, opened,
};
use nix::errno::Errno;
use zerocopy::IntoBytes;

use super::connection::parse;
use super::dentries::Dentry;
use super::inode::{Inode, part};
use super::lock::Mode;
use super::pages::pages_under;
use super::permission::{READ, WRITE};
use super::walk::{Path, Place, Trust, with_one_retry};
use super::{Result, Thread};
use crate::world::world;

/// With this capability, it is the `OPEN` that empties a file.
const ATOMIC_TRUNCATE: u64 = 1 << 3;
const LARGEST_TRANSFER: usize = abi::LARGEST_WRITE_BYTES;

pub struct File {
    pub inode: Rc<Inode>,
    /// It cannot be reclaimed while the file is open. `None` if that was opened by its number.
    pub dentry: Option<Rc<Dentry>>,
    pub handle: u64,
    flags: i32,
    kind: u32,
    failures_reported: Cell<u64>,
    /// Where the kernel takes the last append to have ended.
    pub(crate) position: Cell<u64>,
}

impl File {
    fn new(inode: Rc<Inode>, dentry: Option<Rc<Dentry>>, flags: i32, reply: OpenOut) -> Self {
        let (handle, kind) = (reply.handle, reply.flags);
        let failures_reported = Cell::new(inode.pages.failures.get().0);
        Self { inode, dentry, handle, flags, kind, failures_reported, position: Cell::new(0) }
    }

    pub fn is_direct(&self) -> bool {
        self.kind & opened::DIRECT != 0
    }

    pub fn is_writable(&self) -> bool {
        self.flags & libc::O_ACCMODE != libc::O_RDONLY
    }

    /// Reports a failed writeback, once to each file.
    fn check_writes(&self) -> Result {
        let (count, error) = self.inode.pages.failures.get();
        error.filter(|_| self.failures_reported.replace(count) < count).map_or(Ok(()), Err)
    }

    fn transfer(&self, offset: u64, length: usize, transfer_flags: u32) -> TransferIn {
        let (handle, length, flags) = (self.handle, length as u32, self.flags as u32);
        TransferIn { handle, offset, length, transfer_flags, flags, owner: 1, padding: 0 }
    }
}

/// Nobody waits for a release.
impl Drop for File {
    fn drop(&mut self) {
        let inode = Rc::clone(&self.inode);
        if let Some(kernel) = inode.kernel.upgrade().filter(|_| crate::world::is_running()) {
            inode.flock.unlock(self.handle);
            let opcode = if inode.is_directory() { opcode::RELEASEDIR } else { opcode::RELEASE };
            let (to, parts) = ((opcode, inode.node), [self.handle.as_bytes(), &[0; 16]]);
            kernel.connection.send(None, to, &parts, Some(Box::new(move |_| drop(inode))));
        }
    }
}

impl Thread {
    /// `mode` is for a new file.
    pub(crate) async fn open(&self, path: &Path, flags: i32, mode: u32) -> Result<File> {
        self.activity.open_flags.set(flags);
        // A file whose open fails is let go only as the call returns, and keeps its dentry until then.
        let abandoned = Cell::new(None);
        with_one_retry(Trust::Cached, async |trust| {
            let place = self.walk_to_last(path, trust).await?;
            let is_exclusive = flags & libc::O_EXCL != 0;
            let mut found = match flags & libc::O_CREAT {
                0 => Some(self.step(&place, trust).await?),
                _ if is_exclusive => None,
                _ => self.cached(&place, trust).await?.filter(|dentry| dentry.inode().is_ok()),
            };
            if found.is_none() {
                let directory = place.parent.inode()?;
                let locked = self.lock(&directory).await;
                if directory.is_dead.get() {
                    return Err(Errno::ENOENT);
                }
                let trust = if is_exclusive { Trust::Nothing } else { trust };
                found = self.cached(&place, trust).await?;
                if found.as_ref().is_none_or(|dentry| dentry.inode().is_err()) {
                    let permitted = self.check_adding(&directory).await;
                    if found.is_none() {
                        found = Some(self.look_up_locked(&place, trust).await?);
                    }
                    if found.as_ref().is_some_and(|dentry| dentry.inode().is_err()) {
                        permitted?;
                        let file = self.create(&place, flags, mode).await?;
                        drop(locked);
                        // It needs no right to its own new file, but the kernel still renews the attributes.
                        let Err(error) = self.check_access(&file.inode, 0).await else {
                            return Ok(file);
                        };
                        abandoned.set(Some(file));
                        return Err(error);
                    }
                }
            }
            let dentry = found.filter(|_| !is_exclusive).ok_or(Errno::EEXIST)?;
            self.open_inode(dentry.inode()?, Some(dentry), flags).await
        })
        .await
    }

    /// The kernel takes whatever file it is given for a new one, and checks nothing about it.
    async fn create(&self, place: &Place, flags: i32, mode: u32) -> Result<File> {
        let mode = mode | libc::S_IFREG;
        let request = CreateIn { flags: flags as u32, mode, ..CreateIn::default() };
        let parts = [request.as_bytes(), &place.name, &[0]];
        let reply = self.ask(opcode::CREATE, place.parent.inode()?.node, &parts).await;
        let dentry = self.add(place, reply.clone()).await?;
        let opened = parse(&reply?[size_of::<EntryOut>()..]);
        let file = File::new(dentry.inode()?, Some(dentry), flags, opened);
        self.settle_pages(&file).await;
        Ok(file)
    }

    pub(crate) async fn open_inode(
        &self,
        inode: Rc<Inode>,
        dentry: Option<Rc<Dentry>>,
        flags: i32,
    ) -> Result<File> {
        let (access, empties) = (flags & libc::O_ACCMODE, flags & libc::O_TRUNC != 0);
        let wanted = if access == libc::O_WRONLY { 0 } else { READ }
            | if access != libc::O_RDONLY || empties { WRITE } else { 0 };
        if inode.is_directory() && (wanted & WRITE != 0 || flags & libc::O_CREAT != 0) {
            return Err(Errno::EISDIR);
        }
        if !inode.is_directory() && flags & libc::O_DIRECTORY != 0 {
            return Err(Errno::ENOTDIR);
        }
        self.check_access(&inode, wanted).await?;
        self.may_be_preempted().await;
        let opcode = if inode.is_directory() { opcode::OPENDIR } else { opcode::OPEN };
        let is_atomic = self.kernel.connection.has_agreed(ATOMIC_TRUNCATE);
        let flags = flags & !libc::O_CREAT & if is_atomic { !0 } else { !libc::O_TRUNC };
        let request = OpenIn { flags: flags as u32, open_flags: 0 };
        let reply = parse(&self.ask(opcode, inode.node, &[request.as_bytes()]).await?);
        let file = File::new(Rc::clone(&inode), dentry, flags, reply);
        if empties && is_atomic {
            inode.note_change();
            inode.set_size(0);
            inode.mark_stale(part::SIZE | part::TIMES);
        }
        self.settle_pages(&file).await;
        if empties && !is_atomic {
            self.truncate(&inode, 0, None).await?;
        } else if empties {
            // The kernel goes on to truncate as it would any file, but tells the daemon nothing.
            self.ask_for_capabilities(&inode).await;
            let _locked = self.lock(&inode).await;
            inode.list.forget();
            inode.set_size(0);
            self.cut_pages(&inode, 0..u64::MAX).await;
        }
        Ok(file)
    }

    async fn settle_pages(&self, file: &File) {
        if file.flags & libc::O_TRUNC != 0 && self.kernel.connection.has_agreed(ATOMIC_TRUNCATE) {
            self.cut_pages(&file.inode, 0..u64::MAX).await;
        } else if file.kind & opened::KEEP_CACHE == 0 {
            self.invalidate_pages(&file.inode, 0..u64::MAX).await;
        }
    }

    /// What each `close` does. The release comes when the file has no more users.
    pub(crate) async fn flush(&self, file: &File) -> Result {
        if file.kind & opened::NO_FLUSH != 0 || file.inode.is_directory() {
            return Ok(());
        }
        self.write_and_wait(&file.inode, 0..u64::MAX).await;
        if self.kernel.writes_from_copies() {
            let _locked = self.lock(&file.inode).await;
            self.wait_for_all_copies(&file.inode).await;
        }
        let request = FlushIn { handle: file.handle, padding: 0, owner: self.id.into() };
        self.ask(opcode::FLUSH, file.inode.node, &[request.as_bytes()]).await.map(drop)
    }

    /// Call with the inode locked. Newer copies are held back until this thread has run again.
    async fn wait_for_all_copies(&self, inode: &Rc<Inode>) {
        self.suspend_writeback(inode).await;
        self.may_be_preempted().await;
        inode.resume_writeback();
    }

    pub(super) async fn prepare_direct_read(&self, inode: &Rc<Inode>, pages: Range<u64>) {
        if self.kernel.maps_direct_handles() {
            self.write_and_wait(inode, pages.clone()).await;
        }
        if inode.pages.has_copies(&pages) {
            let _locked = self.lock(inode).await;
            self.wait_for_all_copies(inode).await;
        }
    }

    pub(crate) async fn read(&self, file: &File, bytes: Range<u64>) -> Result<Bytes> {
        if !file.is_direct() {
            self.attributes(&file.inode, part::SIZE, Some(file.handle)).await?;
            return self.read_cached(file, bytes).await;
        }
        self.prepare_direct_read(&file.inode, pages_under(&bytes)).await;
        let mut read = Vec::new();
        for offset in bytes.clone().step_by(LARGEST_TRANSFER) {
            let length = (bytes.end - offset).min(LARGEST_TRANSFER as u64) as usize;
            let request = file.transfer(offset, length, abi::READ_HAS_OWNER);
            let data = self.ask(opcode::READ, file.inode.node, &[request.as_bytes()]).await;
            file.inode.mark_stale(part::TIMES);
            read.extend_from_slice(&data.clone()?);
            if data?.len() < length {
                break;
            }
        }
        Ok(read.into())
    }

    /// Goes by the kernel's size, and asks for no attributes, as `sendfile` does.
    pub(crate) async fn read_cached(&self, file: &File, bytes: Range<u64>) -> Result<Bytes> {
        let (inode, mut read, mut offset) = (&file.inode, Vec::new(), bytes.start);
        while offset < bytes.end.min(inode.size()) {
            let index = offset / PAGE_BYTES;
            let Some(page) = inode.pages.get(index) else {
                let wanted = pages_under(&bytes).end.min(index + 256);
                self.read_ahead(
                    inode,
                    file.handle,
                    index..wanted.max(index + self.kernel.read_around),
                );
                continue;
            };
            if !page.is_filled() {
                if let Some(locked) = self.lock_page(&page).await.filter(|_| !page.is_filled()) {
                    self.read_page(inode, file.handle, locked).await?;
                }
                // The page may have been dropped while this thread waited for it.
                continue;
            }
            world().count("pages from the kernel's cache", 1);
            // It has the page now, even if that is dropped, and has yet to read the size.
            let stand_still = async {
                if let Some(length) = self.activity.starved_with_a_page.take() {
                    world().sleep(length).await;
                }
                self.may_be_preempted().await;
            };
            self.within("filemap_read", stand_still).await;
            let end = bytes.end.min(inode.size()).min((index + 1) * PAGE_BYTES).max(offset);
            let within = |byte| (byte - index * PAGE_BYTES) as usize;
            read.extend_from_slice(&page.data.borrow()[within(offset)..within(end)]);
            offset = end;
        }
        Ok(read.into())
    }

    /// An append goes to the kernel's idea of the end, and the daemon is told that it is one.
    pub(crate) async fn write(&self, file: &File, offset: u64, data: &[u8]) -> Result<u64> {
        self.activity.write_length.set(data.len());
        let (inode, appends) = (&file.inode, file.flags & libc::O_APPEND != 0);
        let _locked = inode.lock.take(self, Mode::Exclusive).await;
        let offset = if appends { inode.size() } else { offset };
        self.may_be_preempted().await;
        let pages = pages_under(&(offset..offset + data.len() as u64));
        if !file.is_direct() {
            let write = self.write_through_cache(file, offset, data);
            return self.within("fuse_file_write_iter", write).await;
        }
        let flushed = if self.kernel.maps_direct_handles() { pages.clone() } else { 0..0 };
        self.write_and_wait(inode, flushed.clone()).await;
        if inode.pages.has_copies(&pages) {
            self.wait_for_all_copies(inode).await;
        }
        self.invalidate_pages(inode, flushed.clone()).await;
        let flags = abi::WRITE_HAS_OWNER
            | if self.is_privileged() { 0 } else { abi::WRITE_DROPS_PRIVILEGES };
        let mut written = 0;
        for part in data.chunks(LARGEST_TRANSFER) {
            let request = file.transfer(offset + written, part.len(), flags);
            let request = TransferIn { owner: self.id.into(), ..request };
            match self.ask(opcode::WRITE, inode.node, &[request.as_bytes(), part]).await {
                Ok(reply) => written += u64::from(parse::<LengthOut>(&reply).length),
                Err(_) if written > 0 => break,
                Err(error) => {
                    inode.extend_to(0);
                    return Err(error);
                }
            }
        }
        self.invalidate_pages(inode, flushed).await;
        // A `stat` on another processor can see the new size before it is marked as stale.
        inode.note_change();
        inode.set_size(inode.size().max(offset + written));
        self.may_be_preempted().await;
        inode.mark_stale(part::SIZE | part::TIMES);
        if appends {
            file.position.set(offset + written);
        }
        Ok(written)
    }

    /// Call with the inode locked.
    async fn write_through_cache(&self, file: &File, offset: u64, data: &[u8]) -> Result<u64> {
        let inode = &file.inode;
        self.drop_privileges(inode).await?;
        inode.is_size_unstable.set(inode.size() < offset + data.len() as u64);
        let (mut written, mut outcome) = (0, Ok(()));
        while written < data.len() && outcome.is_ok() {
            let piece = self.write_cached_piece(file, offset + written as u64, &data[written..]);
            outcome = piece.await.map(|length| written += length);
        }
        inode.extend_to(if written > 0 { offset + written as u64 } else { 0 });
        inode.is_size_unstable.set(false);
        if written > 0 { Ok(written as u64) } else { outcome.map(|()| 0) }
    }

    /// A page that is neither cached nor filled by the write ends the piece, and stays locked.
    async fn write_cached_piece(&self, file: &File, offset: u64, data: &[u8]) -> Result<usize> {
        let (inode, mut length, mut changed, mut kept) = (&file.inode, 0, Vec::new(), None);
        while length < data.len().min(LARGEST_TRANSFER) && kept.is_none() {
            self.may_be_preempted().await;
            let place = offset + length as u64;
            let page = inode.pages.get_or_add(place / PAGE_BYTES);
            let Some(locked) = self.lock_page(&page).await else { continue };
            let start = (place % PAGE_BYTES) as usize;
            let part = &data[length..data.len().min(length + PAGE_BYTES as usize - start)];
            match page.is_filled() {
                true => page.data.borrow_mut()[start..start + part.len()].copy_from_slice(part),
                false if part.len() as u64 == PAGE_BYTES => drop(page.data.replace(part.into())),
                false => kept = Some(locked),
            }
            length += part.len();
            changed.push(page);
        }
        for page in &changed {
            self.wait_for_copy(inode, page).await;
        }
        self.may_be_preempted().await;
        let request = file.transfer(offset, length, 0);
        let reply =
            self.ask(opcode::WRITE, inode.node, &[request.as_bytes(), &data[..length]]).await;
        reply.map(|_| length)
    }

    pub(crate) async fn sync(&self, file: &File) -> Result {
        let inode = &file.inode;
        let _locked = self.lock(inode).await;
        self.write_and_wait(inode, 0..u64::MAX).await;
        self.suspend_writeback(inode).await;
        inode.resume_writeback();
        file.check_writes()?;
        let opcode = if inode.is_directory() { opcode::FSYNCDIR } else { opcode::FSYNC };
        self.ask(opcode, inode.node, &[file.handle.as_bytes(), &[0; 8]]).await.map(drop)
    }

    pub(crate) async fn allocate(&self, file: &File, bytes: Range<u64>, mode: i32) -> Result {
        let inode = &file.inode;
        let zeroes = mode & (libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_ZERO_RANGE) != 0;
        let extends = mode & libc::FALLOC_FL_KEEP_SIZE == 0;
        let _locked = self.lock(inode).await;
        if zeroes {
            self.write_and_wait(inode, bytes.start / PAGE_BYTES..u64::MAX).await;
            self.suspend_writeback(inode).await;
            inode.resume_writeback();
        }
        self.drop_privileges(inode).await?;
        inode.is_size_unstable.set(extends);
        let (handle, offset, length) = (file.handle, bytes.start, bytes.end - bytes.start);
        let request = AllocateIn { handle, offset, length, mode: mode as u32, padding: 0 };
        let reply = self.ask(opcode::FALLOCATE, inode.node, &[request.as_bytes()]).await;
        if reply.is_ok() {
            if extends && inode.size() < bytes.end {
                // Whatever was stored past the kernel's end of the file must not show now.
                self.cut_pages(inode, inode.size()..bytes.end).await;
            }
            if extends {
                inode.extend_to(bytes.end);
            }
            if zeroes && bytes.end < PAGE_BYTES {
                // Linux rounds the end of what it unmaps down to zero, which stands for no end.
                let later = inode.pages.within(bytes.start.div_ceil(PAGE_BYTES)..u64::MAX);
                later.iter().for_each(|page| drop(page.mapped_by.take()));
            }
            if zeroes {
                self.within("fuse_file_fallocate", self.cut_pages(inode, bytes)).await;
            }
            inode.mark_stale(part::SIZE | part::TIMES);
        }
        inode.is_size_unstable.set(false);
        reply.map(drop)
    }

    pub(crate) async fn seek(&self, file: &File, offset: u64, whence: i32) -> Result<u64> {
        let _locked = self.lock(&file.inode).await;
        if whence == libc::SEEK_END {
            let refresh = self.attributes(&file.inode, part::SIZE, Some(file.handle));
            self.within("fuse_file_llseek", refresh).await?;
            return Ok(file.inode.size() + offset);
        }
        let request = SeekIn { handle: file.handle, offset, whence: whence as u32, padding: 0 };
        Ok(parse(&self.ask(opcode::LSEEK, file.inode.node, &[request.as_bytes()]).await?))
    }

    /// The whole of a directory, with `.` and `..`.
    pub(crate) async fn list(&self, file: &File) -> Result<Vec<(Bytes, DirectoryEntryOut)>> {
        let mut listed: Vec<(Bytes, DirectoryEntryOut)> = Vec::new();
        loop {
            let _locked = file.inode.lock.take(self, Mode::Shared).await;
            if file.inode.is_dead.get() {
                return Err(Errno::ENOENT);
            }
            let position = listed.last().map_or(0, |(_, last)| last.next_position);
            let request = file.transfer(position, PAGE_BYTES as usize, 0);
            let more = self.ask(opcode::READDIR, file.inode.node, &[request.as_bytes()]).await;
            file.inode.mark_stale(part::TIMES);
            let mut more = more?;
            if more.is_empty() {
                return Ok(listed);
            }
            while !more.is_empty() {
                let entry: DirectoryEntryOut = parse(&more);
                let end = size_of_val(&entry) + entry.name_length as usize;
                listed.push((more.slice(size_of_val(&entry)..end), entry));
                more.advance(end.next_multiple_of(8));
            }
        }
    }
}
