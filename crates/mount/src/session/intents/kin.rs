//! Telling which processes have a broken handle.
//!
//! `/proc` shows which files a process has open or mapped, but not through which handles. So we go by
//! descent: of a process and its ancestors, the nearest that has used a handle of the file decides.
//! A process that may have the file through an intact handle is left alone.

use glockworks_fs::interface::InodeId;
use rustc_hash::{FxHashMap, FxHashSet};

use super::memory::Region;
use crate::machine::procfs::field_of;
use crate::machine::{Unseen, Worker};

/// A program decides how many ancestors it has.
const LONGEST_LINEAGE: usize = 256;

/// Somebody who has opened a handle or locked through it, and may have ended since.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Party {
    pub thread: u32,
    pub account: u32,
}

impl Party {
    /// Whether the opener may have had this taker lock for it, as a shell does with `flock 9`. Nobody
    /// can stop another user's program by locking a descriptor that it has handed down.
    pub fn may_lock_for(self, opener: Self) -> bool {
        self.account == opener.account || self.account == 0
    }
}

/// Those who have used one file's handles.
#[derive(Default)]
pub struct Parties {
    /// Threads that have locked or faulted through a broken handle.
    pub users: FxHashSet<u32>,
    /// The opener of a broken handle, and the taker of its lock, if the opener counts only once that has ended.
    pub openers: FxHashSet<(u32, Option<u32>)>,
    /// Whose processes may have a broken handle though they descend from none of these any more.
    pub accounts: FxHashSet<u32>,
    /// How many intact handles each has opened.
    pub of_intact: FxHashMap<Party, usize>,
    /// The opener of each intact handle that was closed during the look, and so may have been listed.
    pub of_closed: Vec<u32>,
}

/// The processes among the [`Parties`] that are still running.
#[derive(Default)]
pub struct Kin {
    users: FxHashSet<u32>,
    openers: FxHashSet<u32>,
    accounts: FxHashSet<u32>,
    bystanders: FxHashMap<u32, usize>,
    /// An intact handle has outlived its opener, and may be with any process of those accounts.
    is_in_doubt: bool,
}

impl Kin {
    pub async fn of(worker: &dyn Worker, parties: Parties) -> Result<Self, Unseen> {
        let process_of =
            async |thread| Ok::<_, Unseen>(Member::of(worker, thread).await?.map(|it| it.process));
        let mut kin = Self { accounts: parties.accounts, ..Self::default() };
        for thread in parties.users {
            kin.users.extend(process_of(thread).await?);
        }
        for (opener, taker) in parties.openers {
            let Some(opener) = process_of(opener).await? else { continue };
            if taker.is_some_and(|taker| kin.users.contains(&taker)) {
                kin.bystanders.entry(opener).or_default();
            } else {
                kin.openers.insert(opener);
            }
        }
        for (Party { thread, account }, count) in parties.of_intact {
            match process_of(thread).await? {
                Some(process) => *kin.bystanders.entry(process).or_default() += count,
                None => kin.is_in_doubt |= account == 0 || kin.accounts.contains(&account),
            }
        }
        // One that has ended casts no doubt, or any program that polls the file would free the holder.
        for thread in parties.of_closed {
            if let Some(process) = process_of(thread).await? {
                *kin.bystanders.entry(process).or_default() += 1;
            }
        }
        Ok(kin)
    }

    /// For the first of `lineage`, which is of that account and has the file so many times.
    pub fn has_broken(&self, lineage: &[Member], account: u32, times: usize) -> bool {
        for (place, Member { process, .. }) in lineage.iter().enumerate() {
            let intact = self.bystanders.get(process);
            let is_explained = intact.is_some_and(|&count| place > 0 || times <= count);
            if self.users.contains(process) || self.openers.contains(process) && !is_explained {
                return place == 0 || !self.is_in_doubt;
            }
            if intact.is_some() {
                return false;
            }
        }
        self.accounts.contains(&account) && !self.is_in_doubt
    }
}

/// A process in a lineage.
#[derive(Clone, Copy)]
pub struct Member {
    pub process: u32,
    pub user: u32,
    parent: u32,
}

impl Member {
    /// `None` if the thread has ended. No program can make this wait.
    async fn of(worker: &dyn Worker, thread: u32) -> Result<Option<Self>, Unseen> {
        let status = read_unless_ended(worker, thread, "status").await?;
        // The last of the users is the one that requests carry.
        let number = |name| field_of(&status, name)?.rsplit('\t').next()?.parse().ok();
        let [user, parent] = ["Uid:", "PPid:"].map(|name| number(name).unwrap_or(0));
        Ok(number("Tgid:").map(|process| Self { process, user, parent }))
    }
}

/// The thread's process and then its ancestors. Empty if it has ended.
pub async fn lineage_of(worker: &dyn Worker, thread: u32) -> Result<Vec<Member>, Unseen> {
    let (mut lineage, mut next) = (Vec::new(), thread);
    while next != 0
        && lineage.len() < LONGEST_LINEAGE
        && let Some(member) = Member::of(worker, next).await?
    {
        lineage.push(member);
        next = member.parent;
    }
    Ok(lineage)
}

/// The process can make this wait or fail.
pub async fn has_mapped(
    worker: &dyn Worker,
    process: u32,
    file: (u64, InodeId),
) -> Result<bool, Unseen> {
    // A thread that has ended shows nothing, and the first may end before the others.
    for thread in worker.threads_of(process).await {
        let maps = read_unless_ended(worker, thread, "maps").await?;
        if !maps.is_empty() {
            let maps = String::from_utf8_lossy(&maps);
            return Ok(maps
                .lines()
                .filter_map(Region::parse)
                .any(|it| (it.device, it.inode) == file));
        }
    }
    Ok(false)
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
