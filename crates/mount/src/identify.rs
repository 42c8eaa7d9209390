//! From inodes to paths, and from threads to commands, for an operator who asks.
//!
//! A file does not know its names, and remembering them would cost every lookup something. But
//! whatever a program is using or waiting for is in the kernel's cache of names, so we ask that.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use glockworks_cluster::observer::{Identifier, Identities, Process, Unknowns};
use glockworks_fs::interface::InodeId;
use glockworks_runtime::timeout;

use crate::cache::KernelCache;
use crate::machine::{blocking, open_node};

/// Opening the mount is a call like any other, and waits if the root's lock or the disk is stuck.
const PATIENCE: Duration = Duration::from_millis(600);
const MOST_STUCK_THREADS: usize = 4;
const MOST_ANCESTORS: usize = 6;

static NAMING: AtomicUsize = AtomicUsize::new(0);

pub fn identifier(mount_point: PathBuf, cache: Rc<KernelCache>) -> Identifier {
    Rc::new(move |Unknowns { inodes, threads }| {
        let nodes = inodes.iter().map(|&inode| (inode, cache.node_of(InodeId(inode)))).collect();
        let mount_point = mount_point.clone();
        let paths = blocking::start(move || paths(&mount_point, nodes));
        let processes = blocking::start(move || {
            threads.into_iter().map(|thread| (thread, process_of(thread))).collect()
        });
        let root = (cache.root.get().0, "/".to_owned());
        join(timeout(PATIENCE, paths), timeout(PATIENCE, processes))
            .map(|(paths, processes)| Identities {
                paths: paths.into_iter().flatten().chain([root]).collect(),
                processes: processes.unwrap_or_default(),
            })
            .boxed_local()
    })
}

fn paths(mount_point: &Path, nodes: Vec<(u64, u64)>) -> BTreeMap<u64, String> {
    let may_open = NAMING.fetch_add(1, Ordering::Relaxed) < MOST_STUCK_THREADS && !nodes.is_empty();
    let mount = may_open.then(|| File::open(mount_point).ok()).flatten();
    NAMING.fetch_sub(1, Ordering::Relaxed);
    let path_of = |(inode, node)| {
        // With this flag the kernel asks the daemon nothing, so the inode's lock does not matter.
        let file = open_node(mount.as_ref()?, node, libc::O_PATH).ok()?;
        let path = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).ok()?;
        Some((inode, format!("/{}", path.strip_prefix(mount_point).ok()?.display())))
    };
    nodes.into_iter().filter_map(path_of).collect()
}

/// Not the command line: reading that waits for a process that is stuck in a page fault.
fn process_of(thread: u32) -> Option<Process> {
    let field = |of: u32, name: &str| {
        let status = fs::read(format!("/proc/{of}/status")).ok()?;
        let status = String::from_utf8_lossy(&status);
        let value = status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(":\t"))?;
        Some(value.split('\t').next()?.to_owned())
    };
    let pid = field(thread, "Tgid")?.parse().ok()?;
    let parent_of = |&child: &u32| field(child, "PPid")?.parse().ok();
    Some(Process {
        ancestors: std::iter::successors(parent_of(&pid), parent_of).take(MOST_ANCESTORS).collect(),
        pid,
        command: field(pid, "Name")?,
        user: field(pid, "Uid")?.parse().ok()?,
        stopped: field(pid, "State")?.starts_with(['T', 't']),
    })
}
