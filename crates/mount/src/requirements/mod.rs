//! What a node needs of its machine. It is checked before the node joins, so a refusal fences nobody.
//!
//! No check has a time limit, so a busy machine only makes one slower.

pub mod shortfalls;
mod trial;

use std::fs::{DirBuilder, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};

use glockworks_fs::interface::PAGE_BYTES;
use glockworks_machine::linux::loop_device::{Badge, LoopDevice};
use glockworks_machine::linux::{procfs, starvation};
use nix::unistd::{SysconfVar, sysconf};

use self::trial::Findings;
use crate::callers::stacks::{LOADING, WORKING_FOR_A_RING};
use crate::durability::exposure::FOLDER;

#[derive(Debug, thiserror::Error)]
pub enum Unfit {
    #[error(
        "this kernel's pages have {0} bytes, and a node locks pages of 4096; boot a kernel with \
         4 KiB pages"
    )]
    PageSize(u64),
    #[error(
        "cannot read the kernel's stacks in /proc ({0}), so some calls would get false errors; use \
         a kernel with CONFIG_STACKTRACE and CONFIG_KALLSYMS, and run as the machine's own root"
    )]
    Stacks(io::Error),
    #[error("cannot read how long a thread has run ({0}); use a kernel with CONFIG_SCHED_INFO")]
    RunTimes(io::Error),
    #[error(
        "cannot read a thread's counts of written bytes in /proc, without which appends could be \
         torn; use a kernel with CONFIG_TASK_IO_ACCOUNTING"
    )]
    Accounting,
    #[error(
        "cannot get a loop device ({0}), without which the node does not hear of `sync`; run \
         `modprobe loop`, and let the node use /dev/loop-control and every /dev/loopN"
    )]
    LoopDevice(io::Error),
    #[error(
        "cannot give a thread a real-time priority, so a starved program could get this node \
         fenced; leave it CAP_SYS_NICE, in a cgroup that allows real time"
    )]
    Loans,
    #[error(
        "this kernel does not {0}, and a node relies on that; use another, and report this one"
    )]
    Behaviour(&'static str),
    #[error(
        "this kernel does not show its function {0} where a node looks for it, so some calls would \
         be mistaken for others; use another, and report this one"
    )]
    Function(&'static str),
    #[error(
        "cannot write in {FOLDER} ({0}), so after a crash `fsync` would hide what was lost, and \
         programs would outlive their locks; make /run writable, with some room"
    )]
    Records(io::Error),
    #[error(
        "on this kernel, as on Linux 6.16 and 6.17, `syncfs` could confirm changes that a crash had \
         lost; use Linux 6.18 or later, or 6.15 or earlier"
    )]
    Tripwire,
    #[error(
        "this kernel cannot hide the node's own opens, so watchers would hear of false ones at every \
         fault; use one with CONFIG_FANOTIFY_ACCESS_PERMISSIONS, or Linux 6.18 or later"
    )]
    QuietOpens,
    #[error("cannot try this kernel's FUSE ({0}); run as the machine's own root")]
    Trial(#[from] io::Error),
}

pub struct Fit {
    /// To mount on, if the kernel passes `syncfs` on. Otherwise it needs one with a bell.
    pub loop_device: Option<LoopDevice>,
    pub writes_from_copies: bool,
    pub shortfalls: Vec<&'static str>,
    /// See [`glockworks_machine::Machine::refusal_leaves_entry`].
    pub refusal_leaves_entry: bool,
}

/// Blocks, but for no other program.
pub fn check(mount_point: &std::path::Path, badge: Option<Badge>) -> Result<Fit, Unfit> {
    let page_bytes = sysconf(SysconfVar::PAGE_SIZE).map_err(io::Error::from)?.unwrap_or(0) as u64;
    if page_bytes != PAGE_BYTES {
        return Err(Unfit::PageSize(page_bytes));
    }
    procfs::read("thread-self/stack").map_err(Unfit::Stacks)?;
    procfs::read("thread-self/schedstat").map_err(Unfit::RunTimes)?;
    trial::written_bytes()?;
    try_keeping_a_record().map_err(Unfit::Records)?;
    if !starvation::may_lend()? {
        return Err(Unfit::Loans);
    }
    let loop_device = LoopDevice::labelled_for(mount_point, badge).map_err(Unfit::LoopDevice)?;
    let symbols = procfs::open("kallsyms").map_err(Unfit::Stacks)?;
    find_functions(BufReader::new(symbols), vec![LOADING, WORKING_FOR_A_RING])?;
    let Findings { kernel, passes_syncs_on, prunes, refusal_leaves_entry } =
        trial::run(&loop_device)?;
    let writes_from_copies = counts_copies()?;
    if !passes_syncs_on && !writes_from_copies {
        return Err(Unfit::Tripwire);
    }
    if writes_from_copies && !glockworks_machine::linux::quiet::is_possible() {
        return Err(Unfit::QuietOpens);
    }
    let features = [
        (kernel.maps_direct_handles, shortfalls::DIRECT_MAPPINGS),
        (!writes_from_copies, shortfalls::WRITEBACK_IN_PLACE),
        (passes_syncs_on, shortfalls::SYNCFS),
        (prunes, shortfalls::PRUNE),
    ];
    let shortfalls = features.into_iter().filter_map(|(has, it)| (!has).then_some(it)).collect();
    Ok(Fit {
        loop_device: passes_syncs_on.then_some(loop_device),
        writes_from_copies,
        shortfalls,
        refusal_leaves_entry,
    })
}

/// A kernel that writes from copies counts them. One that has only kept the count is waited for needlessly.
fn counts_copies() -> io::Result<bool> {
    Ok(procfs::field_of(&procfs::read("vmstat")?, "nr_writeback_temp").is_some())
}

fn try_keeping_a_record() -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(FOLDER)?;
    File::options().write(true).custom_flags(libc::O_TMPFILE).open(FOLDER)?.write_all(&[0])
}

/// For functions that the trial does not reach. The list is slow to read, so this stops at the last.
fn find_functions(symbols: impl BufRead, mut missing: Vec<&'static str>) -> Result<(), Unfit> {
    let mut lines = symbols.lines();
    while let Some(&first) = missing.first() {
        let line = lines.next().ok_or(Unfit::Function(first))?.map_err(Unfit::Stacks)?;
        // A compiler may add to a name, as in `link_path_walk.part.0`.
        let name = line.split([' ', '\t', '.']).nth(2);
        missing.retain(|&it| Some(it) != name);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_function_is_found_by_its_whole_name_whatever_a_compiler_has_added() {
        let symbols = "00 t walk.part.0\n01 T __pfx_load\n02 t load_more\n03 t wait\t[fuse]\n";
        let find = |names| find_functions(symbols.as_bytes(), names);
        assert!(find(vec!["wait", "walk"]).is_ok());
        assert!(matches!(find(vec!["walk", "load"]), Err(Unfit::Function("load"))));
    }
}
