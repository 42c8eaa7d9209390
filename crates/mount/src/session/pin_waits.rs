//! Waiting for the calls that have dropped pages pinned, before anybody else gets those pages.
//!
//! A late store is neither late nor in conflict if it is merged while its page's lock is still here,
//! and before the page is filled again. So a recall and a fill both wait for such calls to end.
//!
//! A call can outlast the wait, or need the very lock that is leaving, for a later page of its buffer.
//! The lock then goes, and we ask for it again at once, so that the next to want it must come to us.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_fs::interface::{InodeId, Operations, PAGE_BYTES};
use glockworks_runtime::{Instant, now, sleep, timeout};
use rustc_hash::FxHashMap;
use tokio::sync::Mutex;

use super::Session;
use super::intents::{Pins, Scope};

/// Far less than gets a node blamed for keeping a lock.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// A thread that is ready to run hardly ever has a pin, and may be starved.
const LONGEST_WAIT_FOR_A_TURN: Duration = Duration::from_millis(100);
/// The pause between two searches grows from the first to the second.
const PAUSES: Range<Duration> = Duration::from_millis(1)..Duration::from_millis(8);
const LOCKED_AT_ONCE: usize = 32;

#[derive(Default)]
pub struct PinWaits {
    /// One search of a file's users serves all the waits that came before it began.
    searches: RefCell<FxHashMap<InodeId, Rc<Mutex<Search>>>>,
    /// The file of each recall whose pinned pages are being locked again.
    relocking: RefCell<Vec<InodeId>>,
}

#[derive(Default)]
struct Search {
    pins: Pins,
    number: u64,
    searched_at: Instant,
}

impl<F: Operations> Session<F> {
    /// Has each recall end only when its pages' late stores are in the file.
    pub fn settle_recalls(self: &Rc<Self>) {
        let session = Rc::downgrade(self);
        self.cache.settler.replace(Some(Box::new(move |inode, pages, done| {
            let Some(session) = session.upgrade() else { return };
            Rc::clone(&session).start(None, async move {
                let pinned = session.outwait_pins(inode, &pages).await;
                session.merge_into_file(inode, &pages);
                drop(done);
                if !pinned.is_empty() {
                    session.lock_again(inode, Vec::from_iter(pinned)).await;
                }
            });
        })));
    }

    async fn lock_again(&self, inode: InodeId, pages: Vec<u64>) {
        let lock = async |&page: &u64| {
            let pages = page..page + 1;
            if let Ok((parts, true)) = self.fetch_pages(inode, &pages).await
                && self.cache.punch_over(inode, &pages).is_none()
                && !self.cache.may_be_dirty(inode, page)
                && !self.retained().has_contents(inode, &pages)
            {
                self.retained().note_contents(inode, page, &parts.concat());
            }
        };
        let relocking = &self.pin_waits.relocking;
        relocking.borrow_mut().push(inode);
        for some in pages.chunks(LOCKED_AT_ONCE) {
            join_all(some.iter().map(lock)).await;
        }
        let place = relocking.borrow().iter().position(|&it| it == inode);
        relocking.borrow_mut().swap_remove(place.expect("it was listed above"));
    }

    /// For a fill that began at that time, which may be the last that a call with pinned pages needs.
    /// Returns whether it has had to wait.
    pub(super) async fn outwait_relocking(&self, inode: InodeId, began: Instant) -> bool {
        let must_wait =
            || self.pin_waits.relocking.borrow().contains(&inode) && began.elapsed() < LONGEST_WAIT;
        let has_to = must_wait();
        while must_wait() {
            sleep(PAUSES.start).await;
        }
        has_to
    }

    fn merge_into_file(self: &Rc<Self>, inode: InodeId, pages: &Range<u64>) {
        let contents = self.retained().take_contents(inode, pages);
        // A page that is lent must not be written before the kernel sends it.
        if self.cache.punch_over(inode, pages).and_then(|it| it.being_wiped()).is_some() {
            return;
        }
        // After a recall that takes no lock, the kernel may have been given a page again.
        for (page, data) in contents.iter().filter(|it| !self.cache.may_be_dirty(inode, it.0)) {
            let mut data = data.to_vec();
            if let Some(changed) = self.merge_into(inode, &(*page..page + 1), &mut data) {
                self.retained().taken += 1;
                let offset = page * PAGE_BYTES + changed.start as u64;
                self.store_in_the_background(inode, offset, data[changed].to_vec().into());
            }
        }
    }

    /// For pages that have been dropped. Returns those that may still be pinned.
    pub(super) async fn outwait_pins(&self, inode: InodeId, pages: &Range<u64>) -> BTreeSet<u64> {
        let (awaited, began) = (self.retained().awaited(inode, pages), now());
        if awaited.is_empty() {
            return awaited;
        }
        let search = Rc::clone(self.pin_waits.searches.borrow_mut().entry(inode).or_default());
        let search = scopeguard::guard(search, |search| {
            if Rc::strong_count(&search) == 2 {
                self.pin_waits.searches.borrow_mut().remove(&inode);
            }
        });
        let wait = Box::pin(self.search_until_unpinned(&search, inode, &awaited));
        let pinned = timeout(LONGEST_WAIT, wait).await.unwrap_or_else(|_| awaited.clone());
        for &page in &awaited {
            match pinned.contains(&page) {
                true => _ = self.retained().pinned_since.entry((inode, page)).or_insert(began),
                false => self.retained().end_wait(inode, page, began),
            }
        }
        pinned
    }

    /// Returns the pages that are in transfers for which it is no use waiting.
    async fn search_until_unpinned(
        &self,
        search: &Mutex<Search>,
        inode: InodeId,
        awaited: &BTreeSet<u64>,
    ) -> BTreeSet<u64> {
        let (cache, began) = (&self.cache, now());
        let (mut first_search, mut pause) = (None, PAUSES.start);
        loop {
            let (arrival, mut search) = (cache.number(), search.lock().await);
            let Search { pins, number, searched_at } = &mut *search;
            if *number <= arrival {
                let (next, scope) =
                    (cache.number(), Scope::Processes(self.retained().users(inode)));
                *searched_at = now();
                pins.search(&cache.machine, cache.device.get(), next, scope).await;
                *number = next;
            }
            let may_end_in_time = |&page: &u64| {
                let seen = self.retained().pinned_since.get(&(inode, page)).copied();
                pins.goes_on_unaided(inode, page)
                    && seen.is_none_or(|it| it.elapsed() < LONGEST_WAIT)
            };
            // A thread that is ready to run shows nothing, and may have lost its processor with a pin.
            let awaits_a_turn = pins.has_not_run_since(*first_search.get_or_insert(*number))
                && began.elapsed() < LONGEST_WAIT_FOR_A_TURN;
            let is_pinned = |&page: &u64| pins.transfer_since(inode, page).is_some();
            let pinned = BTreeSet::from_iter(awaited.iter().copied().filter(is_pinned));
            // A call that was seen to wait for a page may have been given it.
            let has_moved = !pinned.is_empty() && cache.has_filled_since(inode, *searched_at);
            if !awaits_a_turn && !has_moved && !pinned.iter().any(may_end_in_time) {
                return pinned;
            }
            drop(search);
            sleep(pause).await;
            pause = PAUSES.end.min(2 * pause);
        }
    }
}
