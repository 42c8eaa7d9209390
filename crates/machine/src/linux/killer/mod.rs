//! Finding and killing the processes that have lost a [`Stake`].
//!
//! A look at a process can block: in the middle of an `exec` it may be waiting for this very mount.
//! So each look is a job of its own, and the search goes on without those that do not end in time.
//! Doubt counts as holding. But those who certainly hold die first, since a description that is
//! closed by their deaths has no other holder.

mod families;
mod looks;

use std::cell::RefCell;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use glockworks_fuse::abi::opcode;
use glockworks_fuse::request::Request;
use rustc_hash::FxHashSet;

pub use self::families::Tree;
use self::families::{Families, Identity, Loser};
use self::looks::Losses;
use super::blocking::Lane;
use super::procfs::{self, Unseen, field_of};
use super::stakes::{Stake, Suspect, Verdict};
use super::tags;
use crate::linux::census;

/// The node serves no call meanwhile.
const LONGEST_SEARCH: Duration = Duration::from_secs(5);
/// A look that takes this long is stuck.
const LONGEST_LOOK: Duration = Duration::from_secs(1);
/// For the killed to close their files.
const LONGEST_DEATH: Duration = Duration::from_secs(1);
/// The search counts its time in these, so that a pause of our own makes no look seem stuck.
const NAP: Duration = Duration::from_millis(1);
/// A program can keep forking, and the later rounds look only at new processes.
const MOST_ROUNDS: usize = 20;
const MOST_GENERATIONS: usize = 256;

struct Case {
    process: u32,
    /// Its threads if it has been killed, and none if it has been cleared.
    killed: OnceLock<Vec<u32>>,
    findings: Mutex<Findings>,
}

#[derive(Default)]
struct Findings {
    /// Once it is known that it could have lost something.
    suspect: Option<(Suspect, Arc<Identity>)>,
    /// The oldest of its certain losses.
    loss: Option<Stake>,
    /// See [`Verdict::LostUnlessClosed`].
    doubts: Vec<Stake>,
    /// By the search's count.
    began: Option<Duration>,
    is_complete: bool,
    /// The search has gone on, so the look must act by itself.
    is_late: bool,
    /// Meanwhile it may hold a lock, so all below it are barred too, but for these and theirs.
    bars_all_but: Option<[u32; 3]>,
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

    pub fn add(&mut self, more: Self) {
        self.cases.extend(more.cases);
        self.has_missed_some |= more.has_missed_some;
    }

    /// An open or a change may have been asked for under a lock that has since gone to another node.
    pub fn forbids(&self, request: &Request) -> bool {
        !self.cases.is_empty()
            && (request.header.opcode == opcode::OPEN || request.nodes_to_change() != [None; 2])
            && (self.has(request.header.thread) || self.has_ancestor_of(request.header.thread))
    }

    /// One who cannot be traced counts as a descendant.
    fn has_ancestor_of(&self, thread: u32) -> bool {
        let unjudged = self.cases.iter().filter(|case| case.killed.get().is_none());
        let mut elders = unjudged.filter_map(|it| Some((it.process, it.findings().bars_all_but?)));
        let Some((first, spared)) = elders.next().filter(|_| thread != 0) else { return false };
        let (elders, mut next) = (Vec::from_iter(elders.map(|it| it.0).chain([first])), thread);
        for _ in 0..MOST_GENERATIONS {
            let numbers =
                procfs::status_of(next, ["Tgid:", "PPid:"]).map(|it| it.map(|it| it.parse()));
            match numbers {
                Ok([Ok(process), _]) if elders.contains(&process) => break,
                Ok([Ok(process), Ok(parent)]) if parent == 0 || spared.contains(&process) => {
                    return false;
                }
                Ok([_, Ok(parent)]) => next = parent,
                _ => break,
            }
        }
        true
    }

    /// A killed process is known by its pending signal, which a later owner of its number lacks.
    fn has(&self, thread: u32) -> bool {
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
        self.cases.retain(|case| match case.killed.get() {
            Some(threads) => !threads.is_empty() && is_dying(case.process),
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
pub fn has_been_killed(status: &[u8]) -> bool {
    ["SigPnd:", "ShdPnd:"].into_iter().filter_map(|name| field_of(status, name)).any(has_kill)
}

/// As [`has_been_killed`], and also while a program that another signal has ended closes its files.
/// That signal stays pending.
pub fn is_ending_by_signal(status: &[u8]) -> bool {
    use libc::{SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH};
    let set = |name| field_of(status, name).and_then(|it| u64::from_str_radix(it, 16).ok());
    let union =
        |names: &[&'static str]| names.iter().fold(0, |all, &it| all | set(it).unwrap_or(0));
    let harmless = [SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH];
    let spared = harmless
        .iter()
        .fold(union(&["SigBlk:", "SigIgn:", "SigCgt:"]), |all, it| all | 1 << (it - 1));
    union(&["SigPnd:", "ShdPnd:"]) & !spared != 0
}

fn has_kill(signals: &str) -> bool {
    u64::from_str_radix(signals, 16).is_ok_and(|it| it & 1 << (libc::SIGKILL - 1) != 0)
}

fn fate_of(thread: u32) -> Result<Fate, Unseen> {
    let status = procfs::read_about_thread(thread, "status")?;
    Ok(match field_of(&status, "State:").is_some_and(|it| it.starts_with('Z')) {
        true => Fate::Zombie,
        false if has_been_killed(&status) => Fate::Dying,
        false => Fate::Alive,
    })
}

fn is_alive(thread: u32) -> bool {
    fate_of(thread) == Ok(Fate::Alive)
}

fn is_dying(process: u32) -> bool {
    procfs::threads_of(process).into_iter().any(|thread| fate_of(thread) == Ok(Fate::Dying))
}

/// Those of its `locks` whose descriptions the taker is seen not to have. None unless it is running.
pub fn locks_let_go(taker: u32, locks: Vec<Stake>) -> FxHashSet<Stake> {
    let clear = RefCell::new(FxHashSet::from_iter(locks.iter().copied()));
    let losses = Losses::new(locks);
    let Ok(Some((taker, threads))) = losses.suspect(taker) else { return FxHashSet::default() };
    let note = |lock, verdict| {
        if verdict != Verdict::Clear {
            clear.borrow_mut().remove(&lock);
        }
    };
    losses.examine(&taker, &threads, note).map(|()| clear.take()).unwrap_or_default()
}

/// A process that is not judged within [`LONGEST_SEARCH`] still will be. `daemon` is the node's.
pub fn kill_losers(stakes: Vec<Stake>, earlier: Tree, daemon: u32) -> Barred {
    if stakes.is_empty() {
        return Barred::default();
    }
    let (began, spared) = (Instant::now(), [1, daemon, std::process::id()]);
    let mut families = Families::sparing(spared);
    families.note_takers(&stakes, earlier);
    let search = Arc::new(Search { losses: Losses::new(stakes), spared, waited: Mutex::default() });
    let (mut seen, mut barred) = (FxHashSet::from_iter(spared), Barred::default());
    for _ in 0..MOST_ROUNDS {
        let Ok(mut new) = census::processes() else {
            barred.has_missed_some = true;
            std::thread::sleep(LONGEST_LOOK / 10);
            continue;
        };
        barred.has_missed_some = false;
        new.retain(|&process| seen.insert(process));
        if new.is_empty() {
            break;
        }
        let cases = Vec::from_iter(new.into_iter().map(|process| search.start_look(process)));
        let before = families.condemned.len();
        search.try_cases(&cases, &mut families);
        barred.cases.extend(cases.into_iter().filter(|case| case.killed.get().is_none()));
        // They may have passed a descriptor on since the listing.
        barred.has_missed_some = families.condemned.len() > before;
    }
    barred.has_missed_some |= families.has_missed_some;
    if barred.has_missed_some {
        tracing::error!("cannot list every process, so some may outlive their locks");
    }
    for (process, threads) in families.condemned {
        let killed = threads.map_or_else(OnceLock::new, OnceLock::from);
        barred.cases.push(Arc::new(Case { process, killed, findings: Mutex::default() }));
    }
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

struct Search {
    losses: Losses,
    spared: [u32; 3],
    waited: Mutex<Duration>,
}

impl Case {
    fn findings(&self) -> MutexGuard<'_, Findings> {
        self.findings.lock().expect("a panic ends the process")
    }
}

impl Findings {
    fn note(&mut self, stake: Stake, verdict: Verdict) {
        match verdict {
            Verdict::Lost if self.loss.is_none_or(|it| stake.since < it.since) => {
                self.loss = Some(stake)
            }
            Verdict::LostUnlessClosed if !self.doubts.contains(&stake) => self.doubts.push(stake),
            _ => {}
        }
    }

    fn as_loser_of(&self, stake: Option<Stake>) -> Option<Loser> {
        Some((Arc::clone(&self.suspect.as_ref()?.1), stake?))
    }
}

enum Ruling {
    Kill(Loser),
    Clear,
    /// It is barred until its look ends.
    Wait {
        may_hold_a_lock: bool,
    },
}

impl Search {
    fn waited(&self) -> MutexGuard<'_, Duration> {
        self.waited.lock().expect("a panic ends the process")
    }

    fn wait_while(&self, longest: Duration, mut condition: impl FnMut() -> bool) {
        let end = LONGEST_SEARCH.min(*self.waited() + longest);
        while condition() && *self.waited() < end {
            std::thread::sleep(NAP);
            *self.waited() += NAP;
        }
    }

    fn is_stuck(&self, findings: &Findings) -> bool {
        !findings.is_complete
            && findings.began.is_some_and(|it| *self.waited() >= it + LONGEST_LOOK)
    }

    fn start_look(self: &Arc<Self>, process: u32) -> Arc<Case> {
        let case = Arc::new(Case { process, killed: OnceLock::new(), findings: Mutex::default() });
        let (search, own) = (Arc::clone(self), Arc::clone(&case));
        drop(Lane::Memory.start(move || search.look_until_seen(own)));
        case
    }

    fn look_until_seen(&self, case: Arc<Case>) {
        let (began, mut pause) = (*self.waited(), NAP);
        case.findings().began = Some(began);
        while case.killed.get().is_none() && self.look(&case) == Err(Unseen::Unreadable) {
            std::thread::sleep(pause);
            pause = LONGEST_LOOK.min(2 * pause);
        }
        let mut findings = case.findings();
        findings.is_complete = true;
        if findings.loss.is_none() && findings.doubts.is_empty() {
            // There may be more processes than we can have descriptors.
            findings.suspect = None;
        }
        if findings.is_late && case.killed.get().is_none() {
            drop(findings);
            self.close_cases(&[case], &mut Families::sparing(self.spared));
        }
    }

    fn look(&self, case: &Case) -> Result<(), Unseen> {
        let identity = Identity::of(case.process);
        let Some((suspect, threads)) = self.losses.suspect(case.process)? else { return Ok(()) };
        case.findings().suspect = Some((suspect.clone(), identity));
        self.losses
            .examine(&suspect, &threads, |stake, verdict| case.findings().note(stake, verdict))
    }

    fn try_cases(&self, cases: &[Arc<Case>], families: &mut Families) {
        let mut awaited = Vec::from_iter(cases);
        self.wait_while(LONGEST_SEARCH, || {
            awaited.retain(|case| {
                let findings = case.findings();
                !findings.is_complete && !self.is_stuck(&findings)
            });
            !awaited.is_empty()
        });
        let findings = || cases.iter().map(|case| (case.process, case.findings()));
        families.kill(findings().filter_map(|(_, it)| it.as_loser_of(it.loss)).collect());
        let mut others =
            findings().filter(|(process, _)| !families.condemned.contains_key(process));
        if others
            .any(|(_, it)| !it.is_complete || it.doubts.iter().any(|it| tags::can_close(it.tag)))
        {
            let mut dying = Vec::from_iter(families.condemned.keys().copied());
            self.wait_while(LONGEST_DEATH, || {
                while dying.pop_if(|process| !is_dying(*process)).is_some() {}
                !dying.is_empty()
            });
        }
        self.close_cases(cases, families);
    }

    fn close_cases(&self, cases: &[Arc<Case>], families: &mut Families) {
        let mut losers = Vec::new();
        for case in cases.iter().filter(|it| !families.condemned.contains_key(&it.process)) {
            let mut findings = case.findings();
            match self.rule_on(&findings) {
                Ruling::Kill(loser) => losers.push(loser),
                Ruling::Clear => _ = case.killed.set(Vec::new()),
                Ruling::Wait { may_hold_a_lock } => {
                    findings.is_late = true;
                    findings.bars_all_but = may_hold_a_lock.then_some(self.spared);
                }
            }
        }
        families.kill(losers);
        for case in cases {
            // One that could not be killed is never judged, and so stays barred.
            if let Some(Some(threads)) = families.condemned.get(&case.process) {
                case.killed.get_or_init(|| threads.clone());
            }
        }
    }

    fn rule_on(&self, findings: &Findings) -> Ruling {
        let Some((suspect, _)) = &findings.suspect else {
            let wait = Ruling::Wait { may_hold_a_lock: false };
            return if findings.is_complete { Ruling::Clear } else { wait };
        };
        let is_open = |stake: &Stake| !tags::is_closed(stake.tag);
        let unseen =
            self.losses.concerning(suspect).filter(|it| !findings.is_complete && is_open(it));
        let (unseen, is_stuck) = (Vec::from_iter(unseen), self.is_stuck(findings));
        let presumed = unseen.iter().copied().filter(|it| is_stuck && it.points_to(suspect));
        let lost =
            findings.doubts.iter().copied().filter(is_open).chain(presumed).chain(findings.loss);
        match findings.as_loser_of(lost.min_by_key(|stake| stake.since)) {
            Some(loser) => Ruling::Kill(loser),
            None if unseen.is_empty() => Ruling::Clear,
            None => Ruling::Wait { may_hold_a_lock: unseen.iter().any(|it| it.since != u64::MAX) },
        }
    }
}
