//! Killing the programs that have certain files open or mapped.

use nix::sys::signal::{self, Signal};
use nix::unistd::Pid;
use rustc_hash::{FxHashMap, FxHashSet};

use super::procfs::{self, field_of};
use crate::session::Region;

/// A program can keep forking, and the later rounds look only at new processes.
const MOST_ROUNDS: usize = 100;

/// For each device and inode, the uses that condemn a program.
pub type Uses = FxHashMap<(u64, u64), u8>;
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

/// Their descendants work for them, and die too. Returns all their threads, each of which may still
/// have a request waiting.
pub fn kill(uses: &Uses) -> Vec<u32> {
    let (mut seen, mut threads) = (FxHashSet::from_iter([std::process::id()]), Vec::new());
    for _ in 0..MOST_ROUNDS {
        let mut new = procfs::processes().unwrap_or_default();
        new.retain(|&process| seen.insert(process));
        if new.is_empty() {
            break;
        }
        let mut children = FxHashMap::<u32, Vec<u32>>::default();
        for &process in &new {
            let [parent] = procfs::status_of(process, ["PPid:"]).unwrap_or_default();
            children.entry(parent.parse().unwrap_or(0)).or_default().push(process);
        }
        new.retain(|&process| process != 1 && is_user(process, uses));
        while let Some(process) = new.pop() {
            new.extend(children.remove(&process).unwrap_or_default());
            if signal::kill(Pid::from_raw(process as i32), Signal::SIGKILL).is_ok() {
                tracing::warn!(process, "killed a program that has lost a lock or mapped stores");
                threads.extend(procfs::threads_of(process));
            }
        }
    }
    threads
}

fn is_user(process: u32, uses: &Uses) -> bool {
    let counts = |file, how| uses.get(&file).is_some_and(|listed| listed & how != 0);
    // A thread that has ended shows nothing, and the first may end before the others.
    let maps_of = |thread| Some((thread, procfs::read_about_thread(thread, "maps").ok()?));
    let mut threads = procfs::threads_of(process).into_iter().filter_map(maps_of);
    let (thread, maps) = threads.find(|(_, maps)| !maps.is_empty()).unwrap_or((process, vec![]));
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
