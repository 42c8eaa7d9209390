//! Running the new program in the daemon's own process, so that whatever started that notices nothing.

use std::ffi::{CString, OsString};
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::rc::Rc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use glockworks_cluster::timing::HEIR_PATIENCE;
use glockworks_cluster::{Origin, RestartOrders};
use nix::sys::memfd::{MFdFlags, memfd_create};
use serde::{Deserialize, Serialize};

use super::Successor;
use crate::linux::blocking;
use crate::linux::machine::Linux;
use crate::machine::Machine;
use crate::pages::retained::bequest::BequeathedFrame;
use crate::service::Service;
use crate::supervisor::Office;

/// Of the [`Kit`], the [state](super::state) and the bell's desk. A release that changes one must still
/// read the layout of the release before it.
pub const LAYOUT: u32 = 1;

/// How a daemon runs the program that is to take its place.
#[derive(Clone, Debug)]
pub struct Succession {
    pub program: PathBuf,
    /// From the program's name on. It gets `--rehearse` or `--take-over=DESCRIPTOR` after the second.
    pub arguments: Vec<OsString>,
    /// Undoes what the new program must not inherit.
    pub make_way: fn(),
}

/// What a mount consists of on Linux. The state follows it.
#[derive(Serialize, Deserialize)]
pub struct Kit {
    pub mount_point: PathBuf,
    pub connection: u64,
    pub covered: Vec<u64>,
    pub heeds_lists: bool,
    pub refusal_leaves_entry: bool,
    pub shortfalls: Vec<String>,
    pub origin: Option<Origin>,
    pub office: Office,
    pub has_bell: bool,
    pub frames: Vec<BequeathedFrame>,
    /// The FUSE device, the loop device, the proof and the last board, then any bell's, then the shelves.
    pub descriptors: Vec<RawFd>,
}

pub struct NewProgram {
    pub succession: Succession,
    pub orders: Rc<RestartOrders>,
}

impl Successor for NewProgram {
    fn wanted(&self) -> LocalBoxFuture<'_, ()> {
        self.orders.next().boxed_local()
    }

    fn rehearse(&self, state: Vec<u8>) -> LocalBoxFuture<'_, Result<(), String>> {
        let succession = self.succession.clone();
        let rehearse = move || {
            let program = succession.program.display();
            succession.rehearse(&state).map_err(|why| format!("{program} cannot take over: {why}"))
        };
        blocking::start(rehearse).boxed_local()
    }

    fn can_end_all_threads(&self) -> bool {
        blocking::is_idle()
    }

    fn refuse(&self, why: &str) {
        self.orders.refuse(why);
    }
}

impl Succession {
    fn arguments_with(&self, flag: String) -> Vec<OsString> {
        let mut arguments = self.arguments.clone();
        arguments.insert(2, flag.into());
        arguments
    }

    /// A program that is slow now would be too slow when the node's place is kept for it.
    fn rehearse(&self, state: &[u8]) -> io::Result<()> {
        let mut said = File::from(memfd_create("glockworks-rehearsal", MFdFlags::MFD_CLOEXEC)?);
        let mut command = Command::new(&self.program);
        command.args(&self.arguments_with("--rehearse".into())[1..]);
        command.stdin(letter(None, state)?).stdout(Stdio::null()).stderr(said.try_clone()?);
        let (mut child, began) = (command.spawn()?, Instant::now());
        while child.try_wait()?.is_none() {
            if began.elapsed() > HEIR_PATIENCE / 2 {
                child.kill().and_then(|()| child.wait())?;
                return Err(io::Error::other(
                    "it is too slow to start, or to reach the disk and etcd",
                ));
            }
            std::thread::sleep(Duration::from_millis(2));
        }
        let (status, mut words) = (child.wait()?, String::new());
        said.rewind().and_then(|()| said.read_to_string(&mut words))?;
        match words.lines().last() {
            _ if status.success() && words.contains(REHEARSED) => Ok(()),
            Some(line) => Err(io::Error::other(line.trim_start_matches("glockworks: "))),
            None => Err(io::Error::other(format!("it said nothing, and ended with {status}"))),
        }
    }

    /// Returns only if it fails.
    pub fn run(&self, mut kit: Kit, descriptors: &[BorrowedFd], state: &[u8]) -> io::Result<()> {
        // Unlike the originals, these copies stay open.
        let copies: Vec<_> = descriptors.iter().map(rustix::io::dup).collect::<Result<_, _>>()?;
        kit.descriptors = copies.iter().map(AsRawFd::as_raw_fd).collect();
        let letter = rustix::io::dup(letter(Some(&kit), state)?)?;
        let word = |word: OsString| CString::new(word.into_vec());
        let arguments = self.arguments_with(format!("--take-over={}", letter.as_raw_fd()));
        let arguments: Vec<_> = arguments.into_iter().map(word).collect::<Result<_, _>>()?;
        (self.make_way)();
        match nix::unistd::execv(&word(self.program.clone().into())?, &arguments)? {}
    }
}

/// The last words of a rehearsal that has gone well.
pub const REHEARSED: &str = "ready to take over";

fn letter(kit: Option<&Kit>, state: &[u8]) -> io::Result<File> {
    let mut file = File::from(memfd_create("glockworks-handover", MFdFlags::MFD_CLOEXEC)?);
    file.write_all(&postcard::to_stdvec(&(LAYOUT, kit)).map_err(io::Error::other)?)?;
    file.write_all(state).and_then(|()| file.rewind()).map(|()| file)
}

fn read_letter(mut from: impl Read) -> io::Result<(Option<Kit>, Vec<u8>)> {
    let mut bytes = Vec::new();
    from.read_to_end(&mut bytes)?;
    let Ok((LAYOUT, rest)) = postcard::take_from_bytes(&bytes) else { return Err(unreadable(())) };
    postcard::take_from_bytes(rest).map(|(kit, state)| (kit, state.into())).map_err(unreadable)
}

pub fn unreadable<T>(_: T) -> io::Error {
    io::Error::other("it cannot read this release's state; unmount and mount again instead")
}

/// For `--rehearse`. Restores the state on standard input, over a device that leads nowhere.
pub fn rehearse() -> io::Result<()> {
    let (_, state) = read_letter(io::stdin())?;
    let nowhere = OwnedFd::from(File::open("/dev/null")?);
    let machine: Rc<dyn Machine> = Rc::new(Linux::new(nowhere.into()));
    let (mut service, _never_runs) = Service::with_supervisor([Rc::clone(&machine), machine], 0);
    service.restore(&state).map_err(unreadable)
}

/// For `--take-over`, once. Gives the kit, its descriptors and the state.
#[expect(unsafe_code, reason = "descriptors are inherited as plain numbers")]
pub fn inherit(letter: RawFd) -> io::Result<(Kit, Vec<OwnedFd>, Vec<u8>)> {
    let own = |number: RawFd| {
        // SAFETY: this only sets a flag, and fails if there is no such descriptor.
        nix::errno::Errno::result(unsafe { libc::fcntl(number, libc::F_SETFD, libc::FD_CLOEXEC) })?;
        // SAFETY: it is open, and the last daemon made it for us alone.
        io::Result::Ok(unsafe { OwnedFd::from_raw_fd(number) })
    };
    let (kit, state) = read_letter(File::from(own(letter)?))?;
    let kit = kit.ok_or_else(|| unreadable(()))?;
    let descriptors = kit.descriptors.iter().copied().map(own).collect::<io::Result<_>>()?;
    Ok((kit, descriptors, state))
}
