//! Killing the programs that have certain files open or mapped.

use std::os::fd::OwnedFd;

use rustc_hash::{FxHashMap, FxHashSet};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open, pidfd_send_signal};

use super::procfs::{self, field_of};
use super::subordinates::Subordinates;
use crate::callers::intents::Region;

/// A program can keep forking, and the later rounds look only at new processes.
const MOST_ROUNDS: usize = 100;

/// The programs that a use of a file counts against.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Whose {
    Anybody,
    Account(u32),
    Process(u32),
}

/// For each device and inode, the uses that condemn a program.
pub type Uses = FxHashMap<(u64, u64, Whose), u8>;
/// A shared mapping.
pub const MAPPED: u8 = 1 << 4;
/// One that can store.
pub const MAPPED_WRITABLE: u8 = 1 << 5;
/// Any mapping, as of a program that is running.
pub const RUN: u8 = 1 << 6;

/// The use of a file through a descriptor that has these flags.
pub fn opened_with(flags: i32) -> u8 {
    u8::from(flags & libc::O_PATH == 0) << (flags & libc::O_ACCMODE)
}

/// Make it before the look that condemns it, so that no later owner of its number is killed.
struct Suspect {
    process: u32,
    /// `None` if we lack a descriptor, which must spare nobody.
    identity: Option<OwnedFd>,
}

impl Suspect {
    fn new(process: u32) -> Option<Self> {
        match pidfd_open(Pid::from_raw(process as i32)?, PidfdFlags::empty()) {
            Err(Errno::SRCH | Errno::NOENT | Errno::INVAL) => None,
            identity => Some(Self { process, identity: identity.ok() }),
        }
    }

    fn kill(&self) -> Option<()> {
        match &self.identity {
            Some(identity) => pidfd_send_signal(identity, Signal::KILL).ok(),
            None => kill_process(Pid::from_raw(self.process as i32)?, Signal::KILL).ok(),
        }
    }
}

fn parent_of(process: u32) -> Option<u32> {
    procfs::status_of(process, ["PPid:"]).ok()?[0].parse().ok()
}

/// Their descendants work for them, and die too. Returns all their threads, each of which may still
/// have a request waiting.
pub fn kill(uses: &Uses) -> Vec<u32> {
    let (mut seen, mut threads) = (FxHashSet::from_iter([std::process::id()]), Vec::new());
    let subordinates = Subordinates::at_present();
    for _ in 0..MOST_ROUNDS {
        let mut new = procfs::processes().unwrap_or_default();
        new.retain(|&process| seen.insert(process));
        if new.is_empty() {
            break;
        }
        let mut children = FxHashMap::<u32, Vec<u32>>::default();
        for &process in &new {
            children.entry(parent_of(process).unwrap_or(0)).or_default().push(process);
        }
        let suspects = new.into_iter().filter(|&process| process != 1).filter_map(Suspect::new);
        let mut found =
            Vec::from_iter(suspects.filter(|it| is_user(it.process, uses, &subordinates)));
        // All are found before any dies, since that gives its children another parent.
        let mut condemned = Vec::new();
        while let Some(parent) = found.pop() {
            let listed = children.remove(&parent.process).unwrap_or_default();
            let listed = listed.into_iter().filter_map(Suspect::new);
            found.extend(listed.filter(|it| parent_of(it.process) == Some(parent.process)));
            condemned.push(parent);
        }
        for suspect @ Suspect { process, .. } in condemned {
            if suspect.kill().is_some() {
                tracing::warn!(process, "killed a program that has lost a lock or mapped stores");
                threads.extend(procfs::threads_of(process));
            }
        }
    }
    threads
}

fn is_user(process: u32, uses: &Uses, subordinates: &Subordinates) -> bool {
    // A thread that has ended shows nothing, and the first may end before the others.
    let maps_of = |thread| Some((thread, procfs::read_about_thread(thread, "maps").ok()?));
    let mut threads = procfs::threads_of(process).into_iter().filter_map(maps_of);
    let (thread, maps) = threads.find(|(_, maps)| !maps.is_empty()).unwrap_or((process, vec![]));
    let [users] = procfs::status_of(thread, ["Uid:"]).unwrap_or_default();
    let users = users.split_whitespace().flat_map(str::parse);
    let mut names = vec![Whose::Anybody, Whose::Process(process)];
    names.extend(users.map(|user| Whose::Account(subordinates.account_of(user))));
    let counts = |(device, inode), how| {
        names.iter().filter_map(|&name| uses.get(&(device, inode, name))).any(|it| it & how != 0)
    };
    let has_open = |descriptor| {
        let about = procfs::read_about_thread(thread, &format!("fdinfo/{descriptor}")).ok()?;
        let flags = i32::from_str_radix(field_of(&about, "flags:")?, 8).ok()?;
        let inode = field_of(&about, "ino:")?.parse().ok()?;
        Some(counts((procfs::device_behind(thread, descriptor).ok()?, inode), opened_with(flags)))
    };
    let has_mapped = |it: Region| {
        let how = if it.is_shared_and_writable { MAPPED | MAPPED_WRITABLE } else { MAPPED };
        counts((it.device, it.inode.0), if it.is_shared { RUN | how } else { RUN })
    };
    String::from_utf8_lossy(&maps).lines().filter_map(Region::parse).any(has_mapped)
        || procfs::descriptors_of(thread).into_iter().any(|it| has_open(it) == Some(true))
}
