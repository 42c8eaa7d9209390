//! Killing those who have lost something, with whatever they have started under a lost lock.
//!
//! A holder often leaves the work to a child that has no descriptor of the lock. A death gives the
//! children another parent, so the whole family is found first. It is not stopped meanwhile, since
//! `su` and its kin stop themselves when their child does.

use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::Duration;

use nix::time::ClockId;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open, pidfd_send_signal};

use super::looks::unless_ended;
use super::{LONGEST_LOOK, MOST_GENERATIONS, MOST_ROUNDS, has_kill};
use crate::linux::blocking::Lane;
use crate::linux::census;
use crate::linux::procfs::{self, Unseen};
use crate::linux::stakes::{Stake, ticks};
use crate::linux::tags;

/// Made before a process is judged, so that no later owner of its number is killed.
pub struct Identity {
    pub process: u32,
    /// To lack a descriptor for it must spare nobody.
    handle: Result<OwnedFd, Errno>,
}

impl Identity {
    pub fn of(process: u32) -> Arc<Self> {
        Arc::new(Self { process, handle: pidfd_open(pid(process), PidfdFlags::empty()) })
    }

    fn kill(&self) -> Result<(), Errno> {
        match &self.handle {
            Ok(handle) => pidfd_send_signal(handle, Signal::KILL),
            Err(_) => kill_process(pid(self.process), Signal::KILL),
        }
    }
}

fn pid(process: u32) -> Pid {
    Pid::from_raw(process as i32).expect("/proc lists no process 0")
}

pub type Loser = (Arc<Identity>, Stake);

/// Why a process dies: `loser`, which is itself or an ancestor, has lost `stake`.
#[derive(Clone, Copy)]
struct Cause {
    loser: u32,
    stake: Stake,
}

#[derive(Clone, Copy)]
struct Kin {
    parent: u32,
    group: u32,
    session: u32,
    /// When it had that parent, in [`ticks`].
    seen_at: u64,
}

/// All the living processes at one moment. Take one before calls begin to fail, since a holder that
/// ends on such an error leaves orphans.
#[derive(Default)]
pub struct Tree(FxHashMap<u32, Kin>);

impl Tree {
    /// No program can block this.
    pub fn at_present() -> Result<Self, Unseen> {
        let mut tree = Self::default();
        for process in census::processes()? {
            let fields = ["State:", "Threads:", "PPid:", "NSpgid:", "NSsid:"];
            if let Some([state, threads, kin @ ..]) =
                unless_ended(procfs::status_of(process, fields))?
                && !(state.starts_with(['Z', 'X']) && threads == "1")
            {
                // The first is the number in our namespace.
                let first = |it: String| it.split_whitespace().next()?.parse().ok();
                let [parent, group, session] = kin.map(|it| first(it).unwrap_or(0));
                tree.0.insert(process, Kin { parent, group, session, seen_at: ticks(uptime()) });
            }
        }
        Ok(tree)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Gives each orphan its earlier parent back. A process born since then has only reused a number.
    pub fn recall(&mut self, earlier: Self) {
        let has_moved = |(process, kin): &(&u32, &Kin)| {
            self.0.get(process).is_some_and(|now| now.parent != kin.parent)
        };
        let births = births_of(earlier.0.iter().filter(has_moved).map(|(&process, _)| process));
        for (process, kin) in earlier.0 {
            if births.get(&process).is_none_or(|&born| born <= kin.seen_at) {
                let now = self.0.entry(process).or_insert(kin);
                if now.parent != kin.parent {
                    (now.parent, now.seen_at) = (kin.parent, kin.seen_at);
                }
            }
        }
    }

    /// The taker, or if that has handed the lock on, all below it but the children that came later.
    fn heirs_of(&self, taker: u32, cause: Cause) -> Vec<(u32, Cause)> {
        let Some(end) = cause.stake.taker_let_go_at() else { return vec![(taker, cause)] };
        let mut heirs = self.children().remove(&taker).unwrap_or_default();
        let births = births_of(heirs.iter().copied().filter(|it| self.0[it].parent == taker));
        heirs.retain(|it| births.get(it).is_none_or(|&born| born <= end));
        heirs.into_iter().map(|it| (it, cause)).collect()
    }

    /// A process has its parent's session, unless it has made its own or has been adopted.
    fn is_orphan(&self, process: u32) -> bool {
        let Kin { parent, session, .. } = self.0[&process];
        session != process
            && (parent == 1 || self.0.get(&parent).is_some_and(|it| it.session != session))
    }

    /// An orphan counts as a child of those who lead its group and its session too.
    fn children(&self) -> FxHashMap<u32, Vec<u32>> {
        let mut children = FxHashMap::<u32, Vec<u32>>::default();
        for (&process, kin) in &self.0 {
            let leaders = self.is_orphan(process).then_some([kin.group, kin.session]);
            for elder in leaders.into_iter().flatten().chain([kin.parent]) {
                children.entry(elder).or_default().push(process);
            }
        }
        children
    }

    /// The `elders` and all below them, each with the oldest of the causes above it.
    fn below(&self, mut elders: Vec<(u32, Cause)>, spared: &[u32]) -> FxHashMap<u32, Cause> {
        let (children, mut found) = (self.children(), FxHashMap::default());
        elders.sort_by_key(|(_, cause)| cause.stake.since);
        for (elder, cause) in elders.into_iter().filter(|(_, it)| it.stake.since != u64::MAX) {
            let mut queue = VecDeque::from([elder]);
            while let Some(process) = queue.pop_front() {
                if !spared.contains(&process) && !found.contains_key(&process) {
                    found.insert(process, cause);
                    queue.extend(children.get(&process).into_iter().flatten());
                }
            }
        }
        found
    }

    fn depth(&self, process: u32) -> usize {
        let line = std::iter::successors(self.0.get(&process), |it| self.0.get(&it.parent));
        line.take(MOST_GENERATIONS).count()
    }
}

pub struct Families {
    /// What these have started is spared with them.
    spared: [u32; 3],
    earlier: Tree,
    /// Their descendants die at the next kill, even if they themselves have closed the file or ended.
    takers: Vec<(u32, Cause)>,
    /// Each with its threads, or with `None` if it could not be killed.
    pub condemned: FxHashMap<u32, Option<Vec<u32>>>,
    pub has_missed_some: bool,
}

impl Families {
    pub fn sparing(spared: [u32; 3]) -> Self {
        let (earlier, takers, condemned) = Default::default();
        Self { spared, earlier, takers, condemned, has_missed_some: false }
    }

    pub fn note_takers(&mut self, stakes: &[Stake], earlier: Tree) {
        let locks = || stakes.iter().filter(|stake| stake.since != u64::MAX && stake.taker != 0);
        let births = births_of(FxHashSet::from_iter(locks().map(|it| it.taker)).into_iter());
        let is_the_taker = |stake: &&Stake| match births.get(&stake.taker) {
            Some(&born) => born <= stake.since,
            None => earlier.0.contains_key(&stake.taker),
        };
        // With no earlier tree, a description that is closed was so before the fault, and its release is on its way.
        let was_held = |stake: &&Stake| !earlier.0.is_empty() || !tags::is_closed(stake.tag);
        let takers = locks().filter(is_the_taker).filter(was_held);
        self.takers =
            takers.map(|&stake| (stake.taker, Cause { loser: stake.taker, stake })).collect();
        self.earlier = earlier;
    }

    pub fn kill(&mut self, losers: Vec<Loser>) {
        if losers.is_empty() && self.takers.is_empty() {
            return;
        }
        let own = |(it, stake): Loser| (it.process, (Cause { loser: it.process, stake }, it));
        let mut doomed = FxHashMap::from_iter(losers.into_iter().map(own));
        let mut tree = self.list();
        let living = FxHashSet::from_iter(tree.0.keys().copied());
        tree.recall(std::mem::take(&mut self.earlier));
        let takers = self.takers.drain(..).flat_map(|(taker, cause)| tree.heirs_of(taker, cause));
        let elders = doomed.iter().map(|(&it, &(cause, _))| (it, cause)).chain(takers);
        let mut family = tree.below(elders.collect(), &self.spared);
        family.retain(|process, cause| living.contains(process) && *process != cause.loser);
        let births = births_of(family.keys().copied().filter(|it| !doomed.contains_key(it)));
        for (process, cause) in family {
            if births.get(&process).is_none_or(|&born| born >= cause.stake.since) {
                doomed.entry(process).or_insert_with(|| (cause, Identity::of(process)));
            }
        }
        let (mut killed, mut sessions) = (FxHashMap::default(), FxHashMap::default());
        for _ in 0..MOST_ROUNDS {
            // A shell that saw its child die would go on to its next command.
            let mut eldest_first = Vec::from_iter(doomed.drain());
            eldest_first.sort_by_cached_key(|&(process, _)| tree.depth(process));
            for (process, (cause, identity)) in eldest_first {
                self.kill_one(&identity, cause);
                if cause.stake.since != u64::MAX {
                    killed.insert(process, cause);
                    sessions.extend(tree.0.get(&process).map(|kin| (kin.session, cause)));
                }
            }
            // They may have forked since the listing, and that child may be an orphan by now.
            let earlier = std::mem::replace(&mut tree, self.list());
            let newcomers = tree
                .0
                .iter()
                .filter(|(it, _)| !earlier.0.is_empty() && !earlier.0.contains_key(it));
            let late = newcomers.filter_map(|(&process, kin)| {
                let as_orphan = sessions.get(&kin.session).filter(|_| tree.is_orphan(process));
                Some((process, *killed.get(&kin.parent).or(as_orphan)?))
            });
            let late = tree.below(late.collect(), &self.spared);
            doomed.extend(late.into_iter().map(|(it, cause)| (it, (cause, Identity::of(it)))));
            if doomed.is_empty() {
                return;
            }
        }
        self.has_missed_some = true;
    }

    /// Empty if it cannot be had.
    fn list(&mut self) -> Tree {
        Tree::at_present().inspect_err(|_| self.has_missed_some = true).unwrap_or_default()
    }

    fn kill_one(&mut self, identity: &Identity, Cause { loser, stake }: Cause) {
        let (process, inode, reason) = (identity.process, stake.inode, stake.kind.reason());
        if self.condemned.contains_key(&process) {
            return;
        }
        let mut threads = Some(procfs::threads_of(process));
        let [name, pending] = procfs::status_of(process, ["Name:", "ShdPnd:"]).unwrap_or_default();
        match identity.kill() {
            // Another of the node's processes may have said so.
            Ok(()) if has_kill(&pending) => {}
            Ok(()) if loser == process => {
                tracing::warn!(process, name, inode, "killed a program: {reason}")
            }
            Ok(()) => {
                tracing::warn!(
                    process,
                    name,
                    inode,
                    "killed a program that {loser} started: {reason}"
                );
            }
            Err(Errno::SRCH) => {}
            Err(error) => {
                tracing::error!(process, name, inode, %error, "cannot kill a program");
                threads = None;
            }
        }
        self.condemned.insert(process, threads);
    }
}

fn uptime() -> Duration {
    ClockId::CLOCK_BOOTTIME.now().expect("Linux has this clock").into()
}

/// In ticks since boot. It leaves out those that do not say in time, as in the middle of an `exec`.
fn births_of(processes: impl Iterator<Item = u32>) -> FxHashMap<u32, u64> {
    let birth_of = |process| Some((process, procfs::birth_of(process)?));
    let (tell, told) = channel();
    for process in processes {
        let tell = tell.clone();
        drop(Lane::Memory.start(move || tell.send(birth_of(process))));
    }
    drop(tell);
    std::iter::from_fn(|| told.recv_timeout(LONGEST_LOOK).ok()).flatten().collect()
}
