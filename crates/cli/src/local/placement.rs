//! Sharing one machine's cores between more nodes than it has cores.
//!
//! On a farm each node has its own processors and their caches. Here, left to the scheduler, a node
//! wakes on any core with cold caches, and at once pushes aside a program that may hold a lock in the
//! kernel. So each node keeps to a few cores, and lets what runs there finish its turn first.

use std::os::unix::process::CommandExt;
use std::process::Command;

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

/// With fewer, a node that hosts a hot inode is short of time whenever its neighbours are busy.
const CORES_PER_GROUP: usize = 8;

/// Does nothing if there is a core for each node. Only speed depends on it, so it may fail.
#[allow(unsafe_code)]
pub fn place_node(command: &mut Command, index: u16, nodes: u16) {
    let Some(cores) = cores_of(index, nodes) else { return };
    // SAFETY: between fork and exec this makes two system calls and allocates nothing. The second
    // only reads its parameters, which outlive it.
    unsafe {
        command.pre_exec(move || {
            _ = sched_setaffinity(Pid::from_raw(0), &cores);
            let no_priority = libc::sched_param { sched_priority: 0 };
            libc::sched_setscheduler(0, libc::SCHED_BATCH, &no_priority);
            Ok(())
        })
    };
}

fn cores_of(index: u16, nodes: u16) -> Option<CpuSet> {
    let allowed = sched_getaffinity(Pid::from_raw(0)).ok()?;
    let cores = (0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true));
    let mut set = CpuSet::new();
    for &core in group_of(index.into(), nodes.into(), &cores.collect::<Vec<_>>())? {
        set.set(core).ok()?;
    }
    Some(set)
}

fn group_of(index: usize, nodes: usize, cores: &[usize]) -> Option<&[usize]> {
    let groups = (cores.len() / CORES_PER_GROUP).max(1);
    let border = |group| group * cores.len() / groups;
    (nodes > cores.len()).then(|| &cores[border(index % groups)..border(index % groups + 1)])
}

#[cfg(test)]
mod tests {
    use super::group_of;

    #[test]
    fn a_crowd_of_nodes_uses_every_core_and_a_few_are_left_free() {
        let cores: Vec<_> = (10..27).collect();
        assert_eq!(group_of(0, 17, &cores), None);
        assert_eq!(group_of(2, 96, &cores), Some(&cores[..8]));
        assert_eq!(group_of(95, 96, &cores), Some(&cores[8..]));
        assert_eq!(group_of(3, 4, &cores[..2]), Some(&cores[..2]));
    }
}
