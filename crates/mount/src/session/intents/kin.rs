//! Telling which processes may have a broken handle.
//!
//! `/proc` shows which files a process has open or mapped, but not through which handles. So we go by
//! descent: a handle is with those who opened it or locked through it, and with their descendants.

use glockworks_fs::interface::InodeId;
use rustc_hash::FxHashSet;

use super::memory::Region;
use crate::machine::procfs::field_of;
use crate::machine::{Unseen, Worker};

/// A program decides how many ancestors it has.
const LONGEST_LINEAGE: usize = 256;

/// The thread that opened a handle, and the process that last locked through it. Either may have ended.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Users {
    pub opener: u32,
    pub taker: Option<u32>,
}

/// The users of one file's handles.
#[derive(Default)]
pub struct Parties {
    pub of_broken: FxHashSet<Users>,
    pub of_intact: FxHashSet<Users>,
}

/// The processes among the [`Parties`] that are still running.
pub struct Kin {
    of_broken: FxHashSet<u32>,
    of_intact: FxHashSet<u32>,
}

impl Kin {
    pub async fn of(worker: &dyn Worker, parties: Parties) -> Result<Self, Unseen> {
        let (mut of_broken, mut of_intact) = (FxHashSet::default(), FxHashSet::default());
        let mut is_untraced = false;
        for users in parties.of_broken {
            let running = running_among(worker, users).await?;
            is_untraced |= running.is_empty();
            of_broken.extend(running);
        }
        // A handle that has outlived its users may be with anybody.
        if !is_untraced {
            for users in parties.of_intact {
                of_intact.extend(running_among(worker, users).await?);
            }
        }
        Ok(Self { of_broken, of_intact })
    }

    pub fn is_heir_to_broken(&self, lineage: &[u32]) -> bool {
        lineage.iter().any(|process| self.of_broken.contains(process))
    }

    /// Whether an intact handle explains why the first of `lineage` has the file.
    pub fn is_bystander(&self, lineage: &[u32]) -> bool {
        !self.is_heir_to_broken(lineage) && lineage.iter().any(|it| self.of_intact.contains(it))
    }

    /// Whether anybody but a bystander has the file mapped.
    pub async fn has_stale_mapping(
        &self,
        worker: &dyn Worker,
        (device, inode): (u64, InodeId),
    ) -> Result<bool, Unseen> {
        let mut seen = FxHashSet::default();
        // The second round finds the child of a process that ended before its turn in the first.
        for _ in 0..2 {
            let processes = worker.processes().await.or(Err(Unseen::Unreadable))?;
            for process in processes.into_iter().filter(|&process| seen.insert(process)) {
                if self.is_bystander(&lineage_of(worker, process).await?) {
                    continue;
                }
                let maps = read_unless_ended(worker, process, "maps").await?;
                let is_the_file = |it: Region| (it.device, it.inode) == (device, inode);
                if String::from_utf8_lossy(&maps).lines().filter_map(Region::parse).any(is_the_file)
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

/// The thread's process and then its ancestors. Empty if it has ended.
pub async fn lineage_of(worker: &dyn Worker, thread: u32) -> Result<Vec<u32>, Unseen> {
    let (mut lineage, mut next) = (Vec::new(), thread);
    while lineage.len() < LONGEST_LINEAGE
        && let Some((process, parent)) = process_and_parent(worker, next).await?
    {
        lineage.push(process);
        if parent == 0 {
            break;
        }
        next = parent;
    }
    Ok(lineage)
}

async fn running_among(worker: &dyn Worker, users: Users) -> Result<Vec<u32>, Unseen> {
    let mut running = Vec::new();
    for thread in users.taker.into_iter().chain([users.opener]) {
        running.extend(process_and_parent(worker, thread).await?.map(|(process, _)| process));
    }
    Ok(running)
}

async fn process_and_parent(
    worker: &dyn Worker,
    thread: u32,
) -> Result<Option<(u32, u32)>, Unseen> {
    let status = read_unless_ended(worker, thread, "status").await?;
    let number = |name| field_of(&status, name)?.parse().ok();
    Ok(number("Tgid:").map(|process| (process, number("PPid:").unwrap_or(0))))
}

/// Empty if the thread has ended.
pub(super) async fn read_unless_ended(
    worker: &dyn Worker,
    thread: u32,
    file: &'static str,
) -> Result<Vec<u8>, Unseen> {
    match worker.read_about_thread(thread, file).await {
        Err(Unseen::Ended) => Ok(Vec::new()),
        text => text,
    }
}
