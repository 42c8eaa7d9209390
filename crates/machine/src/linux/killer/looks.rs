//! Examining one process for what it has lost. Any step but the first can block for good.

use std::io::{BufRead, BufReader};

use rustc_hash::FxHashMap;

use crate::linux::guards::{self, Waiter};
use crate::linux::procfs::{self, Unseen, field_of};
use crate::linux::regions::Region;
use crate::linux::stakes::{Kind, Stake, Suspect, Use, Verdict};
use crate::linux::subordinates::Subordinates;
use crate::linux::tags;

pub struct Losses {
    by_inode: FxHashMap<u64, Vec<Stake>>,
    subordinates: Subordinates,
    /// They would get a directory's lock as soon as its holder or its guard had gone.
    waiters: Vec<Waiter>,
}

/// `None` if the thing has gone, which unlike any other failure is an answer.
pub fn unless_ended<T>(seen: Result<T, Unseen>) -> Result<Option<T>, Unseen> {
    match seen {
        Err(Unseen::Ended) => Ok(None),
        seen => seen.map(Some),
    }
}

/// A thread that has ended shows nothing, and the first may end before the others.
fn users_if_running(thread: u32) -> Result<Option<String>, Unseen> {
    let status = unless_ended(procfs::status_of(thread, ["Uid:", "VmSize:"]))?;
    Ok(status.and_then(|[users, memory]| (!memory.is_empty()).then_some(users)))
}

impl Losses {
    pub fn new(stakes: Vec<Stake>) -> Self {
        let has_directories = stakes.iter().any(|it| it.kind == Kind::DirectoryLock);
        let waiters =
            has_directories.then(guards::waiters).and_then(Result::ok).unwrap_or_default();
        let mut by_inode = FxHashMap::<u64, Vec<Stake>>::default();
        stakes.into_iter().for_each(|stake| by_inode.entry(stake.inode).or_default().push(stake));
        Self { by_inode, subordinates: Subordinates::at_present(), waiters }
    }

    pub fn concerning(&self, suspect: &Suspect) -> impl Iterator<Item = Stake> {
        self.by_inode.values().flatten().copied().filter(|stake| stake.concerns(suspect))
    }

    /// With its threads, of which the first was running. `None` if it can have lost nothing.
    pub fn suspect(&self, process: u32) -> Result<Option<(Suspect, Vec<u32>)>, Unseen> {
        let threads = procfs::numbers_in(&format!("{process}/task"))?;
        for (index, &thread) in threads.iter().enumerate() {
            if let Some(users) = users_if_running(thread)? {
                let users = users.split_whitespace().flat_map(str::parse);
                let accounts = users.map(|user| self.subordinates.account_of(user)).collect();
                let suspect = Suspect { process, accounts };
                let is_concerned = self.concerning(&suspect).next().is_some();
                return Ok(is_concerned.then(|| (suspect, threads[index..].to_vec())));
            }
        }
        Ok(None)
    }

    /// Reports each verdict at once. Descriptors come first, since it is mappings that block.
    pub fn examine(
        &self,
        suspect: &Suspect,
        threads: &[u32],
        report: impl Fn(Stake, Verdict),
    ) -> Result<(), Unseen> {
        let judge = |device: u64, inode: u64, how: Use| {
            let stakes = self.by_inode.get(&inode).into_iter().flatten();
            stakes
                .filter(|it| it.device == device)
                .for_each(|it| report(*it, it.judge(suspect, how)));
        };
        let waits = self.waiters.iter().filter(|it| it.process == suspect.process);
        waits.for_each(|it| judge(it.device, it.inode, Use::LocalLock));
        let first = threads[0];
        for &thread in threads {
            if (thread == first || !tags::share_descriptors([first, thread]))
                && unless_ended(self.examine_descriptors(thread, judge))? == Some(true)
            {
                let locks = self.concerning(suspect).filter(|it| it.kind == Kind::DescriptionLock);
                locks
                    .filter(|it| it.points_to(suspect))
                    .for_each(|it| report(it, Verdict::LostUnlessClosed));
            }
        }
        unless_ended(examine_mappings(first, judge))?;
        // If it ended meanwhile it has shown only a part, and the process may live on.
        users_if_running(first)?.map(drop).ok_or(Unseen::Unreadable)
    }

    /// Returns whether it has others that cannot be seen: registered with a ring, or queued on a socket.
    fn examine_descriptors(
        &self,
        thread: u32,
        judge: impl Fn(u64, u64, Use),
    ) -> Result<bool, Unseen> {
        let examine = |descriptor| {
            let about = procfs::read_about_thread(thread, &format!("fdinfo/{descriptor}"))?;
            let number = |name, base| u64::from_str_radix(field_of(&about, name)?, base).ok();
            let (flags, inode) =
                number("flags:", 8).zip(number("ino:", 10)).ok_or(Unseen::Unreadable)?;
            if self.by_inode.contains_key(&inode) && flags as i32 & libc::O_PATH == 0 {
                // Linux takes the fourth mode for reading and writing, and so do our handles.
                let access = (flags as i32 & libc::O_ACCMODE).min(libc::O_RDWR) as u16;
                let may_have_tag = &|tag| tags::may_be_tagged(thread, descriptor, tag);
                let device = procfs::device_behind(thread, descriptor)?;
                judge(device, inode, Use::Descriptor { access, may_have_tag });
                if field_of(&about, "lock:").is_some_and(|it| it.contains("FLOCK")) {
                    judge(device, inode, Use::LocalLock);
                }
            }
            Ok(["UserFiles:", "scm_fds:"].into_iter().any(|name| number(name, 10) > Some(0)))
        };
        let descriptors = procfs::numbers_in(&format!("{thread}/task/{thread}/fdinfo"))?;
        let mut answers = descriptors.into_iter().map(|it| unless_ended(examine(it)));
        answers.try_fold(false, |hides_some, answer| Ok(answer? == Some(true) || hides_some))
    }
}

/// Goes line by line, since a program can make the list as long as it likes.
fn examine_mappings(thread: u32, judge: impl Fn(u64, u64, Use)) -> Result<(), Unseen> {
    for line in BufReader::new(procfs::open_about_thread(thread, "maps")?).split(b'\n') {
        let it = Region::parse(&String::from_utf8_lossy(&line?)).ok_or(Unseen::Unreadable)?;
        judge(
            it.device,
            it.inode.0,
            Use::Mapping { stores: it.is_shared_and_writable, runs: it.is_executable },
        );
    }
    Ok(())
}
