//! Finding and killing the processes that have lost a [`Stake`].
//!
//! A look at a process can block: in the middle of an `exec` it may be waiting for this very mount.
//! So each look is a job of its own, and the search goes on without those that do not end in time.

use std::os::fd::OwnedFd;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use rustc_hash::{FxHashMap, FxHashSet};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open, pidfd_send_signal};

use super::blocking::Lane;
use super::procfs::{self, Unseen, field_of};
use super::regions::Region;
use super::stakes::{Generation, Kind, Stake, Suspect, Use, loss_of};
use super::subordinates::Subordinates;

/// The node serves no call meanwhile.
const LONGEST_SEARCH: Duration = Duration::from_secs(5);
/// If no look has ended for this long, those that are left are stuck.
const LONGEST_SILENCE: Duration = Duration::from_secs(1);
/// A program can keep forking, and the later rounds look only at new processes.
const MOST_ROUNDS: usize = 20;
const MOST_GENERATIONS: usize = 256;

/// A device and an inode.
type File = (u64, u64);

struct Case {
    process: u32,
    /// Its threads if it has been killed, and none if it has been cleared.
    killed: OnceLock<Vec<u32>>,
}

/// The processes that were killed and may still have a request waiting, and those yet to be judged.
#[derive(Default)]
pub struct Barred {
    cases: Vec<Arc<Case>>,
    /// A search could not list every process.
    has_missed_some: bool,
}

impl Barred {
    pub fn is_everybody_judged(&self) -> bool {
        !self.has_missed_some && self.cases.iter().all(|case| case.killed.get().is_some())
    }

    pub fn is_empty(&self) -> bool {
        self.cases.is_empty()
    }

    pub fn add(&mut self, more: Self) {
        self.cases.extend(more.cases);
        self.has_missed_some |= more.has_missed_some;
    }

    /// A killed process is known by its pending signal, which a later owner of its number lacks.
    pub fn has(&self, thread: u32) -> bool {
        if self.cases.is_empty() {
            return false;
        }
        match procfs::status_of(thread, ["Tgid:"]) {
            Ok([process]) => self.cases.iter().any(|case| {
                process.parse() == Ok(case.process)
                    && (case.killed.get().is_none() || !is_alive(thread))
            }),
            Err(_) => {
                self.cases.iter().filter_map(|it| it.killed.get()).any(|it| it.contains(&thread))
            }
        }
    }

    pub fn sweep(&mut self) {
        let is_dying = |thread| fate_of(thread) == Ok(Fate::Dying);
        self.cases.retain(|case| match case.killed.get() {
            Some(threads) => {
                !threads.is_empty() && procfs::threads_of(case.process).into_iter().any(is_dying)
            }
            None => fate_of(case.process) != Err(Unseen::Ended),
        });
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Alive,
    Dying,
    Zombie,
}

/// Linux drops a signal to a process that is already ending, as after Ctrl-C or another thread's
/// `exit`. But each thread that still waits in a call then has a `SIGKILL` of its own.
fn fate_of(thread: u32) -> Result<Fate, Unseen> {
    let [state, own, shared] = procfs::status_of(thread, ["State:", "SigPnd:", "ShdPnd:"])?;
    let has_kill =
        |set: &str| u64::from_str_radix(set, 16).is_ok_and(|it| it & 1 << (libc::SIGKILL - 1) != 0);
    Ok(match state.starts_with('Z') {
        true => Fate::Zombie,
        false if has_kill(&own) || has_kill(&shared) => Fate::Dying,
        false => Fate::Alive,
    })
}

/// One look at each process that has appeared since the last round.
struct Round {
    stakes: Arc<FxHashMap<File, Vec<Stake>>>,
    inodes: FxHashSet<u64>,
    subordinates: Subordinates,
    living: FxHashSet<u32>,
}

/// A process that has lost something. It is killed when this is dropped, which the search puts off
/// until the end of the round, since a death gives its children another parent.
struct Sentence {
    case: Arc<Case>,
    /// Made before the look, so that no later owner of the number is killed. To lack a descriptor
    /// for it must spare nobody.
    identity: Result<OwnedFd, Errno>,
    loss: (File, Kind),
}

impl Drop for Sentence {
    fn drop(&mut self) {
        let (process, ((_, inode), kind)) = (self.case.process, self.loss);
        let threads = procfs::threads_of(process);
        let [name] = procfs::status_of(process, ["Name:"]).unwrap_or_default();
        let killed = match &self.identity {
            Ok(identity) => pidfd_send_signal(identity, Signal::KILL),
            Err(_) => kill_process(pid(process), Signal::KILL),
        };
        match killed {
            Ok(()) => tracing::warn!(process, name, inode, "killed a program: {}", kind.reason()),
            Err(Errno::SRCH) => {}
            // It is never judged, and so stays barred.
            Err(error) => {
                return tracing::error!(process, name, inode, %error, "cannot kill a program");
            }
        }
        self.case.killed.get_or_init(|| threads);
    }
}

fn pid(process: u32) -> Pid {
    Pid::from_raw(process as i32).expect("/proc lists no process 0")
}

/// Returns within [`LONGEST_SEARCH`]. A process that is not judged by then still will be.
pub fn kill_losers(stakes: Vec<Stake>) -> Barred {
    if !stakes.iter().any(|it| it.kind.is_loss()) {
        return Barred::default();
    }
    let (began, mut by_file) = (Instant::now(), FxHashMap::<File, Vec<Stake>>::default());
    stakes.iter().for_each(|it| by_file.entry((it.device, it.inode)).or_default().push(*it));
    let named = FxHashSet::from_iter(stakes.iter().flat_map(|it| [it.opener, it.taker]));
    let (stakes, subordinates) = (Arc::new(by_file), Subordinates::at_present());
    let (mut seen, mut barred) = (FxHashSet::from_iter([1, std::process::id()]), Barred::default());
    for _ in 0..MOST_ROUNDS {
        let Ok(mut new) = procfs::processes() else {
            barred.has_missed_some = true;
            std::thread::sleep(LONGEST_SILENCE / 10);
            continue;
        };
        barred.has_missed_some = false;
        new.retain(|&process| seen.insert(process));
        if new.is_empty() {
            break;
        }
        let living = named.iter().copied().filter(|&thread| is_alive(thread)).collect();
        let inodes = stakes.keys().map(|&(_, inode)| inode).collect();
        let round =
            Round { stakes: stakes.clone(), inodes, subordinates: subordinates.clone(), living };
        let (round, (tell, told)) = (Arc::new(round), channel());
        for process in new {
            barred.cases.push(round.start_look(process, tell.clone()));
        }
        drop(tell);
        let patience = || LONGEST_SEARCH.checked_sub(began.elapsed());
        let next = || told.recv_timeout(patience()?.min(LONGEST_SILENCE)).ok();
        let sentences = Vec::from_iter(std::iter::from_fn(next).flatten());
        // They may have forked since the listing.
        barred.has_missed_some = !sentences.is_empty();
    }
    if barred.has_missed_some {
        tracing::error!("cannot list every process, so some may outlive their locks");
    }
    barred.cases.retain(|case| case.killed.get().is_none_or(|threads| !threads.is_empty()));
    let unjudged = barred.cases.iter().filter(|it| it.killed.get().is_none()).map(|it| it.process);
    if let processes @ [_, ..] = &Vec::from_iter(unjudged)[..] {
        tracing::warn!(
            processes = ?processes[..processes.len().min(10)],
            count = processes.len(),
            "cannot yet tell whether these have lost a lock; their opens and changes fail meanwhile"
        );
    }
    tracing::info!(processes = seen.len(), took = ?began.elapsed(), "searched for programs to kill");
    barred
}

fn is_alive(thread: u32) -> bool {
    fate_of(thread) == Ok(Fate::Alive)
}

impl Round {
    fn start_look(self: &Arc<Self>, process: u32, tell: Sender<Option<Sentence>>) -> Arc<Case> {
        let case = Arc::new(Case { process, killed: OnceLock::new() });
        let (round, own) = (Arc::clone(self), Arc::clone(&case));
        drop(Lane::Memory.start(move || drop(tell.send(round.judge(own)))));
        case
    }

    fn judge(&self, case: Arc<Case>) -> Option<Sentence> {
        let identity = pidfd_open(pid(case.process), PidfdFlags::empty());
        let Some(loss) = self.loss_of(case.process) else {
            case.killed.get_or_init(Vec::new);
            return None;
        };
        Some(Sentence { case, identity, loss })
    }

    fn loss_of(&self, process: u32) -> Option<(File, Kind)> {
        // A thread that has ended shows nothing, and the first may end before the others.
        let (thread, users) = procfs::threads_of(process).into_iter().find_map(|thread| {
            let [users, memory] = procfs::status_of(thread, ["Uid:", "VmSize:"]).ok()?;
            (!memory.is_empty()).then_some((thread, users))
        })?;
        let users = users.split_whitespace().flat_map(str::parse);
        let accounts = users.map(|user| self.subordinates.account_of(user)).collect();
        let suspect = Suspect { process, accounts };
        self.stakes.values().flatten().find(|it| it.concerns(&suspect))?;
        let mut uses = FxHashMap::<File, Vec<Use>>::default();
        for (file, how) in
            uses_of(thread, &self.inodes).filter(|(file, _)| self.stakes.contains_key(file))
        {
            uses.entry(file).or_default().push(how);
        }
        let (line, lives) = (|| line_of(process), |thread| self.living.contains(&thread));
        uses.into_iter().find_map(|(file, uses)| {
            Some((file, loss_of(&suspect, &self.stakes[&file], &uses, line, lives)?))
        })
    }
}

/// Descriptors of other files than these `inodes`, on any device, are left out.
fn uses_of(thread: u32, inodes: &FxHashSet<u64>) -> impl Iterator<Item = (File, Use)> {
    let opened = move |descriptor| {
        let about = procfs::read_about_thread(thread, &format!("fdinfo/{descriptor}")).ok()?;
        let flags = i32::from_str_radix(field_of(&about, "flags:")?, 8).ok()?;
        let inode = field_of(&about, "ino:")?.parse().ok().filter(|it| inodes.contains(it))?;
        let file = (procfs::device_behind(thread, descriptor).ok()?, inode);
        // Linux takes the fourth mode for reading and writing, and so do our handles.
        let access = (flags & libc::O_ACCMODE).min(libc::O_RDWR) as u16;
        (flags & libc::O_PATH == 0).then_some((file, Use::Descriptor { access }))
    };
    let mapped = |it: Region| {
        let how = Use::Mapping { stores: it.is_shared_and_writable, runs: it.is_executable };
        ((it.device, it.inode.0), how)
    };
    let maps = procfs::read_about_thread(thread, "maps").unwrap_or_default();
    let regions = Vec::from_iter(String::from_utf8_lossy(&maps).lines().filter_map(Region::parse));
    let descriptors = procfs::descriptors_of(thread).into_iter().filter_map(opened);
    descriptors.chain(regions.into_iter().map(mapped))
}

/// With its parent.
fn generation(process: u32) -> Option<(Generation, u32)> {
    let figures = procfs::read_about_thread(process, "stat").ok()?;
    let figures = String::from_utf8_lossy(&figures);
    let mut figures = figures.rsplit(')').next()?.split_whitespace();
    let (parent, born) = (figures.nth(1)?.parse().ok()?, figures.nth(17)?.parse().ok()?);
    Some((Generation { process, threads: procfs::threads_of(process), born }, parent))
}

fn line_of(process: u32) -> Vec<Generation> {
    let line = std::iter::successors(generation(process), |&(_, parent)| generation(parent));
    line.map(|(generation, _)| generation).take(MOST_GENERATIONS).collect()
}
