//! From inodes to paths, and from threads to commands, for an operator who asks.
//!
//! A file does not know its names, and remembering them would cost every lookup something. But
//! whatever a program is using or waiting for is in the kernel's cache of names, so we ask that.

use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use glockworks_cluster::observer::{Identifier, Identities, Process, Unknowns};
use glockworks_fs::interface::InodeId;
use glockworks_machine::linux::own_mount::{OwnMount, Root};
use glockworks_machine::linux::{blocking, procfs};
use glockworks_runtime::timeout;

use crate::cache::KernelCache;

/// Opening the mount is a call like any other, and waits if the root's lock or the disk is stuck.
const PATIENCE: Duration = Duration::from_millis(600);
const MOST_STUCK_THREADS: usize = 4;
const MOST_ANCESTORS: usize = 6;

static NAMING: AtomicUsize = AtomicUsize::new(0);

pub fn identifier(own_mount: OwnMount, cache: Rc<KernelCache>) -> Identifier {
    Rc::new(move |Unknowns { inodes, threads }| {
        let nodes: Vec<_> =
            inodes.iter().map(|&inode| (inode, cache.gateway.node_of(InodeId(inode)))).collect();
        let own_mount = own_mount.clone();
        let paths = blocking::start(move || paths(&own_mount, &nodes));
        let processes = blocking::start(move || {
            threads.into_iter().map(|thread| (thread, process_of(thread))).collect()
        });
        let root = (cache.gateway.root.get().0, "/".to_owned());
        join(timeout(PATIENCE, paths), timeout(PATIENCE, processes))
            .map(|(paths, processes)| Identities {
                paths: paths.into_iter().flatten().chain([root]).collect(),
                processes: processes.unwrap_or_default(),
            })
            .boxed_local()
    })
}

fn paths(own_mount: &OwnMount, nodes: &[(u64, u64)]) -> BTreeMap<u64, String> {
    let may_open = NAMING.fetch_add(1, Ordering::Relaxed) < MOST_STUCK_THREADS && !nodes.is_empty();
    let paths = may_open.then(|| own_mount.with_root(|root| paths_under(root, nodes)));
    NAMING.fetch_sub(1, Ordering::Relaxed);
    paths.and_then(Result::ok).unwrap_or_default()
}

fn paths_under(root: &Root, nodes: &[(u64, u64)]) -> io::Result<BTreeMap<u64, String>> {
    let top = procfs::path_of(&root.0)?;
    let path_of = |&(inode, node)| {
        // The kernel asks the daemon nothing, so the inode's lock does not matter.
        let file = root.reach(node).ok()?;
        let path = procfs::path_of(&file).ok()?;
        // A file for which the kernel has no name is shown as the root.
        let path = path.strip_prefix(&top).ok().filter(|it| !it.as_os_str().is_empty())?;
        Some((inode, format!("/{}", path.display())))
    };
    Ok(nodes.iter().filter_map(path_of).collect())
}

/// Not the command line: reading that waits for a process that is stuck in a page fault.
fn process_of(thread: u32) -> Option<Process> {
    let field = |of: u32, name: &str| {
        let status = procfs::read_about_thread(of, "status").ok()?;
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
