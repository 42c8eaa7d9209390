//! Waking the programs that wait on a mutex, semaphore or condition variable in a mapped file.
//!
//! A wake-up stays within its kernel. But another node can change the word only by taking its page.
//! So after a recall the daemon looks for waiters, and a short-lived process, the *waker*, fetches
//! their words and wakes those whose word has changed. See journal/bugs/futex-stays-on-its-node.md.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ffi::OsString;
use std::io;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use glockworks_machine::linux::blocking::Lane;
use glockworks_machine::linux::futexes::{Waiter, waiters_in};
use glockworks_machine::linux::{census, procfs};
use glockworks_runtime::{block_on, now, random, sleep, sleep_until};
use tokio::sync::Notify;

use super::{channel, reap, start_as};

/// Its first argument, by which this program knows its part.
pub const NAME: &str = "waker";
/// A look at a word takes its page from another node, whose waker then takes it back. So the pause
/// doubles while nobody is woken.
const SHORTEST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// Searches of the whole machine get one part in so many of a processor.
const SEARCH_SHARE: u32 = 100;
/// After the last recall. A search misses a thread that is only on its way to sleep.
const SEARCHES: u32 = 3;
/// A waiter keeps its file open. So a job that maps, stores and closes within this time needs no search.
const BRIEF_USE: Duration = Duration::from_secs(1);

/// For how long an inode's oldest handle has been open.
type OpenFor<'a> = &'a dyn Fn(u64) -> Option<Duration>;

/// The files that have lost a writable page since the last search.
#[derive(Default)]
pub struct Departures {
    files: RefCell<BTreeSet<u64>>,
    noted: Notify,
}

impl Departures {
    pub fn note(&self, inode: u64) {
        if self.files.borrow_mut().insert(inode) {
            self.noted.notify_one();
        }
    }

    /// Whether any is worth a search. Keeps only those that may yet be.
    fn take_any(&self, open_for: OpenFor) -> bool {
        let mut is_due = false;
        self.files.borrow_mut().retain(|&inode| {
            let is_old = open_for(inode).map(|time| time >= BRIEF_USE);
            is_due |= is_old == Some(true);
            is_old == Some(false)
        });
        is_due
    }

    async fn await_any(&self, open_for: OpenFor<'_>) {
        while !self.take_any(open_for) {
            if self.files.borrow().is_empty() {
                self.noted.notified().await;
            } else {
                sleep(BRIEF_USE / 4).await;
            }
        }
    }
}

/// Between searches of the whole machine, it looks only at the processes that have been seen waiting.
pub async fn tend(
    arguments: &[OsString],
    device: u64,
    departures: &Departures,
    open_for: OpenFor<'_>,
) -> Infallible {
    let mut search_at = now();
    loop {
        departures.await_any(open_for).await;
        // A slow second makes files old on every node of a crowd, whose searches would then prolong it.
        search_at = search_at.max(now() + census::rest() / 1024 * (random() % 1024) as u32);
        let (mut searches_owed, mut pause, mut known) = (SEARCHES, SHORTEST_PAUSE, BTreeSet::new());
        while searches_owed > 0 {
            sleep(pause).await;
            if known.is_empty() {
                sleep_until(search_at).await;
            }
            if departures.take_any(open_for) {
                searches_owed = SEARCHES;
            }
            let is_whole = now() >= search_at;
            let among = (!is_whole).then(|| Vec::from_iter(known.iter().copied()));
            let Ok((waiters, cost)) = Lane::Search.start(move || search(among, device)).await
            else {
                pause = LONGEST_PAUSE;
                continue;
            };
            if is_whole {
                search_at = now() + LONGEST_PAUSE.max(SEARCH_SHARE * cost).max(census::rest());
                searches_owed -= 1;
                known.retain(|&process| procfs::status_of(process, []).is_ok());
            }
            known.extend(waiters.iter().map(|waiter| waiter.process));
            if !waiters.is_empty() {
                let has_woken = wake(arguments, waiters).await;
                // It may have failed for an outage, after which no recall need come.
                searches_owed = searches_owed.max(has_woken.is_none().into());
                pause = if has_woken == Some(true) {
                    SHORTEST_PAUSE
                } else {
                    LONGEST_PAUSE.min(2 * pause)
                };
            }
        }
    }
}

/// With the processor time that it took.
fn search(among: Option<Vec<u32>>, device: u64) -> io::Result<(Vec<Waiter>, Duration)> {
    let (before, processes) = (census::time_used(), among.map_or_else(census::processes, Ok)?);
    let waiters = processes.into_iter().flat_map(|process| waiters_in(process, device)).collect();
    Ok((waiters, census::time_used() - before))
}

/// Whether any word had changed. `None` if none was seen to, but some could not be looked at.
async fn wake(arguments: &[OsString], mut waiters: Vec<Waiter>) -> Option<bool> {
    waiters.sort_by_key(Waiter::cause);
    waiters.dedup_by_key(|waiter| waiter.cause());
    let (process, socket) = start_as(NAME.as_ref(), arguments).ok()?;
    drop(reap(process));
    let (orders, mut answers) = channel::open::<Vec<Waiter>, Option<bool>>(socket).ok()?;
    orders.send(waiters).ok()?;
    answers.recv().await?
}

/// The whole life of the process. To the mount it is a program like any other.
pub fn run(socket: UnixStream) -> io::Result<()> {
    block_on(async {
        let (answers, mut orders) = channel::open::<Option<bool>, Vec<Waiter>>(socket)?;
        while let Some(waiters) = orders.recv().await {
            let changes = Vec::from_iter(waiters.iter().map(|it| it.wake_if_changed().ok()));
            let has_woken = changes.contains(&Some(true));
            let _has_gone =
                answers.send((has_woken || !changes.contains(&None)).then_some(has_woken));
        }
        Ok(())
    })
}
