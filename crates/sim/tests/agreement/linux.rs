//! Running a script on the real kernel. Each user's calls are made by a process of its own, so that
//! a page fault can never hold up the daemon.

use std::fs::File;
use std::io::{BufRead, BufReader, IoSlice, IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::OpenOptionsExt;
use std::process::{Child, Command, Stdio};
use std::rc::Rc;
use std::sync::{Arc, Mutex};

use glockworks_fs::access::ListKind;
use glockworks_fuse::device::Device;
use glockworks_machine::linux::{Linux, blocking};
use glockworks_mount::connection_at;
use glockworks_sim::kernel::{Answer, Call, Status, list_with};
use memmap2::{MmapOptions, MmapRaw};
use nix::errno::Errno;
use nix::mount::{MntFlags, MsFlags, mount, umount2};
use nix::sys::uio::{RemoteIoVec, process_vm_readv, process_vm_writev};
use nix::unistd::{self, Gid, Pid, Uid};
use rustix::fs::{self, AtFlags, CWD, FallocateFlags, Mode, OFlags, RenameFlags, SeekFrom};

use crate::{USERS, script};

pub const PROGRAM: &str = "program";
const MAPPED_BYTES: usize = 16 << 10;

pub fn run(seed: u64) -> Vec<String> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let mut options = File::options();
    let device =
        options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/fuse").unwrap();
    let options = format!(
        "fd={},rootmode=40000,user_id=0,group_id=0,default_permissions,allow_other",
        device.as_raw_fd()
    );
    mount(Some("puppet"), path, Some("fuse.glockworks"), MsFlags::MS_NOATIME, Some(&*options))
        .unwrap();
    let device = Device::from(OwnedFd::from(device));
    let machine = Rc::new(Linux::new(device.clone()));
    let no_loop_device = std::fs::File::open("/dev/null").unwrap().into();
    machine.own_mount().attach(path, connection_at(path).unwrap().unwrap(), device, no_loop_device);
    let programs = USERS.map(|user| {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.arg(PROGRAM).arg(path).arg(user.to_string());
        Arc::new(Mutex::new(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()))
    });
    let call = async |user: usize, call| {
        let program = Arc::clone(&programs[user]);
        blocking::start(move || ask(&mut program.lock().unwrap(), &call)).await
    };
    let transcript = glockworks_runtime::block_on(script::run(seed, machine, call));
    umount2(path, MntFlags::MNT_FORCE | MntFlags::MNT_DETACH).unwrap();
    for program in programs {
        assert!(program.lock().unwrap().wait().unwrap().success());
    }
    transcript
}

fn ask(program: &mut Child, call: &Call) -> Result<Answer, Errno> {
    writeln!(program.stdin.as_mut().unwrap(), "{}", serde_json::json!(call)).unwrap();
    let mut line = String::new();
    BufReader::new(program.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    serde_json::from_str::<Result<Answer, i32>>(&line).unwrap().map_err(Errno::from_raw)
}

/// Makes the calls on its standard input.
pub fn be_a_program(mount_point: &str, user: u32) {
    // Unlike `chdir`, this asks the daemon nothing.
    let root = fs::open(mount_point, OFlags::PATH, Mode::empty()).unwrap();
    nix::sys::stat::umask(nix::sys::stat::Mode::empty());
    unistd::setgroups(&[]).unwrap();
    unistd::setgid(Gid::from_raw(user)).unwrap();
    unistd::setuid(Uid::from_raw(user)).unwrap();
    let mut program = Program { root, has_moved: false, file: None, mapping: None };
    for line in std::io::stdin().lines() {
        let answer = program.perform(&serde_json::from_str(&line.unwrap()).unwrap());
        println!("{}", serde_json::json!(answer.map_err(rustix::io::Errno::raw_os_error)));
    }
}

struct Program {
    root: OwnedFd,
    /// Until then its working directory is the mount's root.
    has_moved: bool,
    file: Option<OwnedFd>,
    mapping: Option<MmapRaw>,
}

type Outcome<T = Answer> = rustix::io::Result<T>;

fn from_nix(error: Errno) -> rustix::io::Errno {
    rustix::io::Errno::from_raw_os_error(error as i32)
}

impl Program {
    fn perform(&mut self, call: &Call) -> Outcome {
        let (none, mut word) = (AtFlags::empty(), [0; 8]);
        match *call {
            Call::ChangeDirectory(ref path) => {
                unistd::chdir(&*self.path(path)).map_err(from_nix)?;
                self.has_moved = true;
            }
            Call::Stat(ref path) => return fs::stat(self.path(path)).map(status),
            Call::List(ref path) => {
                let directory = self.open(path, libc::O_DIRECTORY, 0)?;
                let mut buffer = [MaybeUninit::uninit(); 4096];
                // The puppet's directories are empty.
                assert!(fs::RawDir::new(directory, &mut buffer).next().transpose()?.is_none());
                return Ok(Answer::Names(Vec::new()));
            }
            Call::MakeDirectory(ref path, mode) => fs::mkdir(self.path(path), mode.into())?,
            Call::Link(ref from, ref to) => fs::link(self.path(from), self.path(to))?,
            Call::Unlink(ref path) => fs::unlink(self.path(path))?,
            Call::RemoveDirectory(ref path) => fs::rmdir(self.path(path))?,
            Call::Rename(ref from, ref to, flags) => {
                let flags = RenameFlags::from_bits_retain(flags);
                fs::renameat_with(CWD, self.path(from), CWD, self.path(to), flags)?;
            }
            Call::SetMode(ref path, mode) => fs::chmod(self.path(path), mode.into())?,
            Call::SetList(ref path, mode, user, rights) => {
                let (name, list) = (ListKind::Access.name(), list_with(mode, user, rights));
                fs::setxattr(self.path(path), name, &list, fs::XattrFlags::empty())?;
            }
            Call::RemoveList(ref path) => {
                fs::removexattr(self.path(path), ListKind::Access.name())?
            }
            Call::SetOwner(ref path, user) => {
                unistd::chown(&*self.path(path), Some(user.into()), Some(user.into()))
                    .map_err(from_nix)?;
            }
            Call::SetTimes(ref path, tv_sec) => {
                let time = fs::Timespec { tv_sec, tv_nsec: 0 };
                let times = fs::Timestamps { last_access: time, last_modification: time };
                fs::utimensat(CWD, self.path(path), &times, none)?;
            }
            Call::TruncatePath(ref path, size) => {
                unistd::truncate(&*self.path(path), size as i64).map_err(from_nix)?;
            }
            Call::Open(ref path, flags, mode) => {
                let file = self.open(path, flags, mode)?;
                (self.mapping, self.file) = (None, Some(file));
            }
            Call::OpenAndClose(ref path, flags, mode) => drop(self.open(path, flags, mode)?),
            Call::Close => (self.mapping, self.file) = (None, None),
            Call::Map => {
                let mut options = MmapOptions::new();
                options.len(MAPPED_BYTES);
                let mapped = options
                    .map_raw(self.file())
                    .or_else(|_| options.map_raw_read_only(self.file()));
                self.mapping = Some(mapped.unwrap());
            }
            Call::StatFile => return fs::fstat(self.file()).map(status),
            Call::SeekEnd => return fs::seek(self.file(), SeekFrom::End(0)).map(Answer::Number),
            Call::Read(offset) => {
                let length = rustix::io::pread(self.file(), &mut word, offset)?;
                return Ok(if length == 8 {
                    Answer::Number(u64::from_le_bytes(word))
                } else {
                    Answer::End
                });
            }
            Call::Send(mut offset) => {
                let sink = fs::memfd_create("sent", fs::MemfdFlags::CLOEXEC)?;
                fs::sendfile(&sink, self.file(), Some(&mut offset), word.len())?;
                let is_whole = rustix::io::pread(&sink, &mut word, 0)? == word.len();
                let number = Answer::Number(u64::from_le_bytes(word));
                return Ok(if is_whole { number } else { Answer::End });
            }
            Call::Write(offset, value) => {
                _ = rustix::io::pwrite(self.file(), &value.to_le_bytes(), offset)?
            }
            Call::WriteWords(offset, count, value) => {
                _ = rustix::io::pwrite(
                    self.file(),
                    &value.to_le_bytes().repeat(count as usize),
                    offset,
                )?
            }
            // These fault as a load and a store do, but give `EFAULT` in place of `SIGBUS`.
            Call::Load(offset) => {
                let local = &mut [IoSliceMut::new(&mut word)];
                process_vm_readv(Pid::this(), local, &self.mapped(offset)).map_err(from_nix)?;
                return Ok(Answer::Number(u64::from_le_bytes(word)));
            }
            Call::Store(offset, value) => {
                word = value.to_le_bytes();
                process_vm_writev(Pid::this(), &[IoSlice::new(&word)], &self.mapped(offset))
                    .map_err(from_nix)?;
            }
            Call::Truncate(size) => fs::ftruncate(self.file(), size)?,
            Call::Allocate(mode, offset, length) => {
                fs::fallocate(
                    self.file(),
                    FallocateFlags::from_bits_retain(mode as u32),
                    offset,
                    length,
                )?;
            }
            Call::Sync => fs::fsync(self.file())?,
        }
        Ok(Answer::Done)
    }

    fn path(&self, path: &str) -> String {
        match self.has_moved && !path.starts_with('/') {
            true => path.into(),
            false => {
                format!("/proc/self/fd/{}/{}", self.root.as_raw_fd(), path.trim_start_matches('/'))
            }
        }
    }

    fn open(&self, path: &str, flags: i32, mode: u32) -> Outcome<OwnedFd> {
        let file = fs::open(self.path(path), OFlags::from_bits_retain(flags as u32), mode.into())?;
        fs::fadvise(&file, 0, None, fs::Advice::Random)?;
        Ok(file)
    }

    fn file(&self) -> &OwnedFd {
        self.file.as_ref().unwrap()
    }

    fn mapped(&self, offset: u64) -> [RemoteIoVec; 1] {
        [RemoteIoVec {
            base: self.mapping.as_ref().unwrap().as_ptr() as usize + offset as usize,
            len: 8,
        }]
    }
}

fn status(stat: fs::Stat) -> Answer {
    let (links, size) = (stat.st_nlink as u32, stat.st_size as u64);
    Answer::Status(Status {
        inode: stat.st_ino,
        mode: stat.st_mode,
        links,
        user: stat.st_uid,
        size,
    })
}
