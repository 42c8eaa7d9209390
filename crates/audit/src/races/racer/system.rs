//! Turns each [`Call`] into the system call that it stands for.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, Seek, SeekFrom, Write};
use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{self as unix, FileExt, MetadataExt, PermissionsExt};
use std::path::PathBuf;

use memmap2::{MmapMut, MmapOptions, MmapRaw};
use nix::fcntl::{FcntlArg, fcntl};
use nix::sched::{CloneFlags, unshare};
use nix::unistd::{Gid, Uid, setgid, setgroups, setuid};
use rustix::fs::{self as raw, CWD, FallocateFlags, FlockOperation, Mode, OFlags, XattrFlags};

use crate::races::call::*;

const ATTRIBUTE: &str = "user.race";
/// No time that a racer sets is later than this.
const LAST_SET_TIME: i64 = 1000;

pub struct System {
    arena: PathBuf,
    files: BTreeMap<Slot, File>,
    mappings: BTreeMap<Slot, MmapRaw>,
    /// A file in memory, through which single bytes are moved to and from mappings.
    scratch: File,
    /// Aligned, for direct reads.
    page: MmapMut,
}

fn attributes(metadata: Metadata) -> Reply {
    Reply::Attributes(Attributes {
        number: metadata.ino(),
        mode: metadata.mode(),
        links: metadata.nlink() as u32,
        owner: metadata.uid(),
        group: metadata.gid(),
        size: metadata.size(),
        stamp: metadata.mtime().wrapping_mul(1_000_000_000).wrapping_add(metadata.mtime_nsec()),
        modified: match metadata.mtime() {
            time @ 0..=LAST_SET_TIME => Time::Set(time as u32),
            _ => Time::Recent,
        },
    })
}

fn whole_file(kind: i32) -> libc::flock {
    libc::flock { l_type: kind as i16, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 }
}

fn become_user(user: User, in_namespace: bool) -> io::Result<()> {
    setgroups(&[])?;
    setgid(Gid::from_raw(user))?;
    setuid(Uid::from_raw(user))?;
    // Otherwise its own files in /proc would still belong to root.
    nix::sys::prctl::set_dumpable(true)?;
    if in_namespace {
        unshare(CloneFlags::CLONE_NEWUSER)?;
        fs::write("/proc/self/uid_map", format!("{user} {user} 1"))?;
    }
    Ok(())
}

impl System {
    pub fn new(arena: PathBuf) -> io::Result<Self> {
        rustix::process::umask(Mode::empty());
        let scratch = raw::memfd_create("scratch", raw::MemfdFlags::empty())?.into();
        let page = MmapMut::map_anon(PAGE as usize)?;
        Ok(Self { arena, files: BTreeMap::new(), mappings: BTreeMap::new(), scratch, page })
    }

    pub fn make_arena(&self) -> io::Result<()> {
        Ok(raw::mkdir(&self.arena, Mode::from_raw_mode(0o755))?)
    }

    pub fn is_open(&self, slot: Slot) -> bool {
        self.files.contains_key(&slot)
    }

    pub fn is_mapped(&self, slot: Slot) -> bool {
        self.mappings.contains_key(&slot)
    }

    fn path(&self, path: &Path) -> PathBuf {
        let start = match path.start {
            Start::Arena => self.arena.clone(),
            Start::WorkingDirectory => PathBuf::new(),
            Start::Descriptor(slot) => {
                format!("/proc/self/fd/{}", self.files[&slot].as_raw_fd()).into()
            }
        };
        if path.rest.is_empty() { start } else { start.join(&path.rest) }
    }

    /// Makes one form of a call or the other.
    fn on<T, E: Into<io::Error>>(
        &self,
        on: &On,
        by_path: impl FnOnce(PathBuf) -> Result<T, E>,
        by_descriptor: impl FnOnce(&File) -> Result<T, E>,
    ) -> io::Result<T> {
        match on {
            On::Path(path) => by_path(self.path(path)).map_err(Into::into),
            On::Descriptor(slot) => by_descriptor(&self.files[slot]).map_err(Into::into),
        }
    }

    pub fn perform(&mut self, call: &Call) -> io::Result<Reply> {
        use Call::*;
        match call {
            Getcwd => {
                let path = rustix::process::getcwd(Vec::new())?.to_string_lossy().into_owned();
                let inside = path.strip_prefix(&*self.arena.to_string_lossy());
                Ok(Reply::Text(inside.unwrap_or(&path).into()))
            }
            &Read(slot, at, via) => self.read(slot, at.offset(), via),
            ReadAll(slot) => self.read_all(*slot),
            SeekEnd(slot) => (&self.files[slot]).seek(SeekFrom::End(0)).map(Reply::Size),
            SeekData(slot, at) => {
                match raw::seek(&self.files[slot], raw::SeekFrom::Data(at.offset())) {
                    Err(rustix::io::Errno::NXIO) => Ok(Reply::Answer(false)),
                    found => Ok(Reply::Answer(found? == at.offset())),
                }
            }
            Stat(on) => self.on(on, fs::metadata, File::metadata).map(attributes),
            Lstat(path) => fs::symlink_metadata(self.path(path)).map(attributes),
            GetXattr(on) => {
                let (mut one, mut other) = ([0], [0]);
                let by_path = |path| raw::getxattr(path, ATTRIBUTE, &mut one);
                self.on(on, by_path, |file| raw::fgetxattr(file, ATTRIBUTE, &mut other))?;
                Ok(Reply::Byte(one[0] | other[0]))
            }
            ListXattr(on) => {
                let (mut one, mut other) = ([0; 256], [0; 256]);
                let by_path = |path| raw::listxattr(path, &mut one);
                self.on(on, by_path, |file| raw::flistxattr(file, &mut other))?;
                let mut names = one.split(|&it| it == 0).chain(other.split(|&it| it == 0));
                Ok(Reply::Answer(names.any(|name| name == ATTRIBUTE.as_bytes())))
            }
            Readlink(path) => {
                Ok(Reply::Text(fs::read_link(self.path(path))?.to_string_lossy().into()))
            }
            List(slot) => self.list(*slot),
            TestLock(slot) => {
                let mut lock = whole_file(libc::F_WRLCK);
                fcntl(&self.files[slot], FcntlArg::F_GETLK(&mut lock))?;
                Ok(Reply::Answer(lock.l_type != libc::F_UNLCK as i16))
            }
            _ => self.perform_without_answer(call).map(|()| Reply::Done),
        }
    }

    fn perform_without_answer(&mut self, call: &Call) -> io::Result<()> {
        use Call::*;
        let all = |bits| Mode::from_raw_mode(bits);
        match call {
            &Become { user, in_namespace } => become_user(user, in_namespace)?,
            Chdir(path) => std::env::set_current_dir(self.path(path))?,
            Open(path, flags, slot) => {
                let flags = OFlags::from_bits_retain(*flags as u32);
                self.files.insert(*slot, raw::open(self.path(path), flags, all(0o666))?.into());
            }
            Close(slot) => nix::unistd::close(self.files.remove(slot).expect("it is open"))?,
            Map(slot) => {
                let mut options = MmapOptions::new();
                let (options, file) = (options.len(MAPPED_LENGTH as usize), &self.files[slot]);
                let mapping = match slot {
                    Slot::ReadWrite => options.map_raw(file)?,
                    _ => options.map_raw_read_only(file)?,
                };
                self.mappings.insert(*slot, mapping);
            }
            Unmap(slot) => drop(self.mappings.remove(slot)),
            Fsync(slot) => self.files[slot].sync_all()?,
            Msync(slot) => self.mappings[slot].flush()?,

            &Write(slot, at, via, value) => self.write(slot, at.offset(), via, value)?,
            Append(slot, value) => (&self.files[slot]).write_all(&[*value])?,
            &Truncate(ref on, size) => {
                let by_path = |path: PathBuf| nix::unistd::truncate(&path, size as i64);
                self.on(on, by_path, |file| nix::unistd::ftruncate(file, size as i64))?;
            }
            Fallocate(slot, how, offset, length) => {
                let flags = match how {
                    Space::Allocate => FallocateFlags::empty(),
                    Space::Punch => FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
                    Space::Zero => FallocateFlags::ZERO_RANGE,
                };
                raw::fallocate(&self.files[slot], flags, *offset, *length)?;
            }

            Access(path, wanted) => {
                raw::access(self.path(path), raw::Access::from_bits_retain(*wanted as _))?;
            }
            Chmod(on, mode) => {
                let mode = || Permissions::from_mode(*mode);
                let by_path = |path| fs::set_permissions(path, mode());
                self.on(on, by_path, |file| file.set_permissions(mode()))?;
            }
            SetList(on, mode, entry) => {
                self.set_list(on, "system.posix_acl_access", *mode, *entry)?
            }
            SetDefaultList(on, entry) => {
                self.set_list(on, "system.posix_acl_default", 0o777, *entry)?
            }
            Chown(on, owner) => self.chown(on, Some(*owner), None)?,
            Chgrp(on, group) => self.chown(on, None, Some(*group))?,
            Utimes(on, time) => {
                let tv_nsec = if time.is_some() { 0 } else { raw::UTIME_NOW };
                let time = raw::Timespec { tv_sec: time.unwrap_or(0).into(), tv_nsec };
                let times = raw::Timestamps { last_access: time, last_modification: time };
                let by_path = |path| raw::utimensat(CWD, path, &times, raw::AtFlags::empty());
                self.on(on, by_path, |file| raw::futimens(file, &times))?;
            }
            &SetXattr(ref on, how, value) => {
                let flags = match how {
                    Setting::Either => XattrFlags::empty(),
                    Setting::Create => XattrFlags::CREATE,
                    Setting::Replace => XattrFlags::REPLACE,
                };
                let by_path = |path| raw::setxattr(path, ATTRIBUTE, &[value], flags);
                self.on(on, by_path, |file| raw::fsetxattr(file, ATTRIBUTE, &[value], flags))?;
            }
            RemoveXattr(on) => {
                let by_path = |path| raw::removexattr(path, ATTRIBUTE);
                self.on(on, by_path, |file| raw::fremovexattr(file, ATTRIBUTE))?;
            }

            Mknod(path) => {
                raw::mknodat(CWD, self.path(path), raw::FileType::RegularFile, all(0o666), 0)?;
            }
            Mkdir(path) => fs::create_dir(self.path(path))?,
            Symlink(path) => unix::symlink(LINK_TARGET, self.path(path))?,
            Link(from, to) => fs::hard_link(self.path(from), self.path(to))?,
            Unlink(path) => fs::remove_file(self.path(path))?,
            Rmdir(path) => fs::remove_dir(self.path(path))?,
            Rename(from, to, how) => {
                let flags = match how {
                    Renaming::Replace => raw::RenameFlags::empty(),
                    Renaming::NoReplace => raw::RenameFlags::NOREPLACE,
                    Renaming::Exchange => raw::RenameFlags::EXCHANGE,
                };
                raw::renameat_with(CWD, self.path(from), CWD, self.path(to), flags)?;
            }
            &Lock(slot, family, hold) => self.lock(slot, family, hold)?,
            _ => unreachable!("{call} has an answer"),
        }
        Ok(())
    }

    fn set_list(
        &self,
        on: &On,
        name: &str,
        mode: u32,
        (user, rights): (u32, u32),
    ) -> io::Result<()> {
        // The tags are those of the owner, a user, the owning group, the mask and the others.
        let entries = [(1, mode >> 6), (2, rights), (4, 7), (16, mode >> 3), (32, mode)];
        let words = entries.into_iter().flat_map(|(tag, rights)| [(rights & 7) << 16 | tag, user]);
        let list: Vec<_> = [2].into_iter().chain(words).flat_map(u32::to_le_bytes).collect();
        let by_path = |path| raw::setxattr(path, name, &list, XattrFlags::empty());
        self.on(on, by_path, |file| raw::fsetxattr(file, name, &list, XattrFlags::empty()))
    }

    fn chown(&self, on: &On, owner: Option<User>, group: Option<User>) -> io::Result<()> {
        self.on(on, |path| unix::chown(path, owner, group), |file| unix::fchown(file, owner, group))
    }

    /// The kernel touches the mapping for us. That takes the same page fault as a load or a store
    /// would, but gives `EFAULT` where they would raise `SIGBUS`.
    #[allow(unsafe_code)]
    fn touch(&self, slot: Slot, offset: u64, is_store: bool) -> io::Result<()> {
        assert!(offset < MAPPED_LENGTH);
        let address = self.mappings[&slot].as_mut_ptr().wrapping_add(offset as usize).cast();
        let scratch = self.scratch.as_raw_fd();
        // SAFETY: the byte lies within a live mapping, to which Rust holds no reference.
        let moved = unsafe {
            match is_store {
                true => libc::pread(scratch, address, 1, 0),
                false => libc::pwrite(scratch, address, 1, 0),
            }
        };
        if moved < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
    }

    fn read(&mut self, slot: Slot, mut offset: u64, via: Via) -> io::Result<Reply> {
        let file = &self.files[&slot];
        let (holder, place, count) = match via {
            Via::Plain if slot == Slot::Direct => {
                let (within, start) = ((offset % PAGE) as usize, offset - offset % PAGE);
                let count = file.read_at(&mut self.page, start)?;
                let byte = self.page[..count].get(within);
                return Ok(byte.map_or(Reply::EndOfFile, |&byte| Reply::Byte(byte)));
            }
            Via::Plain => (file, offset, 1),
            Via::Mapping => (&self.scratch, 0, self.touch(slot, offset, false).map(|()| 1)?),
            Via::Sendfile => {
                (&self.scratch).rewind()?;
                (&self.scratch, 0, raw::sendfile(&self.scratch, file, Some(&mut offset), 1)?)
            }
            Via::CopyFileRange => {
                let private = &self.files[&Slot::Private];
                let (from, to) = (Some(&mut offset), Some(&mut 0));
                (private, 0, raw::copy_file_range(file, from, private, to, 1)?)
            }
        };
        let mut byte = [0];
        let is_read = count == 1 && holder.read_at(&mut byte, place)? == 1;
        Ok(if is_read { Reply::Byte(byte[0]) } else { Reply::EndOfFile })
    }

    fn read_all(&self, slot: Slot) -> io::Result<Reply> {
        let (mut bytes, mut size, mut buffer) = (Vec::new(), 0, [0; 1 << 15]);
        loop {
            let count = self.files[&slot].read_at(&mut buffer, size)?;
            bytes.extend((size..).zip(buffer[..count].iter().copied()).filter(|it| it.1 != 0));
            size += count as u64;
            if count == 0 {
                return Ok(Reply::Contents(size, bytes));
            }
        }
    }

    fn write(&self, slot: Slot, mut offset: u64, via: Via, value: u8) -> io::Result<()> {
        let file = &self.files[&slot];
        match via {
            Via::Mapping => {
                self.scratch.write_all_at(&[value], 0)?;
                self.touch(slot, offset, true)
            }
            Via::CopyFileRange => {
                let private = &self.files[&Slot::Private];
                private.write_all_at(&[value], 0)?;
                match raw::copy_file_range(private, Some(&mut 0), file, Some(&mut offset), 1)? {
                    0 => Err(io::Error::from_raw_os_error(libc::ENODATA)),
                    _ => Ok(()),
                }
            }
            Via::Plain | Via::Sendfile => file.write_all_at(&[value], offset),
        }
    }

    fn list(&self, slot: Slot) -> io::Result<Reply> {
        let mut directory = &self.files[&slot];
        directory.rewind()?;
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let (mut reader, mut entries) = (raw::RawDir::new(directory, &mut buffer), Vec::new());
        while let Some(entry) = reader.next() {
            let entry = match entry {
                // What a removed directory gives, and `readdir` takes for the end.
                Err(rustix::io::Errno::NOENT) => break,
                entry => entry?,
            };
            let name = entry.file_name().to_string_lossy().into_owned();
            if name != "." && name != ".." {
                entries.push((name, entry.ino()));
            }
        }
        Ok(Reply::Listing(entries))
    }

    fn lock(&self, slot: Slot, family: Family, hold: Hold) -> io::Result<()> {
        let (kind, operation) = match hold {
            Hold::Nothing => (libc::F_UNLCK, FlockOperation::NonBlockingUnlock),
            Hold::Shared => (libc::F_RDLCK, FlockOperation::NonBlockingLockShared),
            Hold::Exclusive => (libc::F_WRLCK, FlockOperation::NonBlockingLockExclusive),
        };
        let (file, lock) = (&self.files[&slot], whole_file(kind));
        match family {
            Family::Posix => drop(fcntl(file, FcntlArg::F_SETLK(&lock))?),
            Family::Description => drop(fcntl(file, FcntlArg::F_OFD_SETLK(&lock))?),
            Family::Flock => raw::flock(file, operation)?,
        }
        Ok(())
    }
}
