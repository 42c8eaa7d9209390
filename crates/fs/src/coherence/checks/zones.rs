//! No node has a page cached while another changes it, and no call waits for ever. A zone has one page.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use glockworks_cluster::Mode::{Deferred, Exclusive, Shared};
use glockworks_cluster::{Kind, LockId, Mode};

use self::Call::*;
use super::search::{FILE, Model, Node, Work, digest, explore};
use crate::coherence::glocks::Glocks;
use crate::coherence::zones::ZoneState;
use crate::interface::PAGE_BYTES;
use crate::node::{lock_of, patient};

const SIZE: u64 = 2 * PAGE_BYTES;

#[derive(Clone, Copy, Debug)]
enum Call {
    Map,
    Write(u64, u64, Mode),
    Evict(Kind),
}

#[derive(Default)]
struct File {
    zones: [ZoneState; 3],
    /// A call has taken up the inode's lock, shared or exclusive, and it has not begun to leave.
    is_covered: [Cell<bool>; 3],
    /// By node and page.
    cached: RefCell<BTreeSet<(usize, u64)>>,
    clears_only_once: bool,
}

impl File {
    async fn make(&self, node: &Node, call: Call) {
        let mode = match call {
            Map => Shared,
            Write(.., mode) => mode,
            Evict(kind) => return node.give_back(lock_of(kind, FILE)),
        };
        let _holder = node.acquire(lock_of(Kind::Inode, FILE), patient(mode)).await.unwrap();
        self.is_covered[node.index].set(mode != Deferred);
        let Write(first, end, _) = call else {
            return self.cached.borrow_mut().extend([(node.index, 0), (node.index, 1)]);
        };
        let (zones, pages) = (self.zones[node.index].zones(node, FILE, 1), first..end);
        if !node.note(zones.are_clear(&pages)) {
            assert!(zones.clear(&pages, SIZE).await.is_ok());
        }
        node.dawdle().await;
        let is_stale = |(at, page): &(usize, u64)| *at != node.index && pages.contains(page);
        assert!(!self.cached.borrow().iter().any(is_stale), "a cached page has been changed");
    }

    async fn recall(&self, node: &Node, goes: impl Fn(u64) -> bool) {
        let goes = |&(at, page): &(usize, u64)| at == node.index && goes(page);
        let going = node.note(Vec::from_iter(self.cached.borrow().iter().copied().filter(goes)));
        if !going.is_empty() {
            node.dawdle().await;
            self.cached.borrow_mut().retain(|it| !going.contains(it));
        }
    }

    fn run(self: Rc<Self>, node: Node, calls: &'static [Call]) -> Work {
        Box::pin(async move {
            for &call in calls {
                self.make(&node, call).await;
                node.dawdle().await;
            }
        })
    }
}

impl Model for File {
    fn demote(self: Rc<Self>, node: Node, lock: LockId, to: Mode) -> Work {
        Box::pin(async move {
            let (state, is_covered) = (&self.zones[node.index], &self.is_covered[node.index]);
            let zones = state.zones(&node, FILE, 1);
            if lock.kind == Kind::Zone {
                if let Some(pages) = zones.stop_keeping(lock.index).filter(|_| !is_covered.get()) {
                    self.recall(&node, |page| pages.contains(&page)).await;
                }
                return;
            }
            if to != Shared {
                if node.note(is_covered.replace(false)) {
                    let has = |page: &u64| self.cached.borrow().contains(&(node.index, *page));
                    let cached = Vec::from_iter((0..2).filter(has).map(|page| page..page + 1));
                    zones.start_keeping(&cached, SIZE).await;
                }
                self.recall(&node, |page| !zones.kept_pages().contains(&page)).await;
            }
            if !self.clears_only_once {
                state.end_tenure();
            }
        })
    }

    fn digest(&self) -> u64 {
        let zones = self.zones.each_ref().map(ZoneState::contents);
        digest((zones, self.is_covered.each_ref().map(Cell::get), &*self.cached.borrow()))
    }
}

const KEEPERS: [&[Call]; 4] = [
    &[Map, Map],
    &[Map, Evict(Kind::Zone), Map],
    &[Map, Write(0, 1, Exclusive)],
    &[Map, Write(0, 1, Deferred)],
];
const WRITERS: [&[Call]; 3] = [
    &[Write(0, 1, Exclusive), Write(0, 1, Exclusive)],
    &[Write(1, 2, Exclusive), Write(0, 2, Deferred)],
    &[Map, Write(0, 2, Exclusive)],
];

#[test]
fn every_keeper_beside_every_writer_and_beside_two_at_once() {
    let mut states = 0;
    for keeper in KEEPERS {
        for writer in WRITERS {
            states += explore(File::default, &[(0, keeper), (1, writer)], File::run);
        }
        let hot: &[Call] = &[Write(0, 1, Deferred)];
        for node in [1, 2] {
            states += explore(File::default, &[(0, keeper), (1, hot), (node, hot)], File::run);
        }
    }
    println!("{states} states");
    assert!(states > 10_000);
}

#[test]
#[should_panic(expected = "a cached page has been changed")]
fn zones_must_be_cleared_in_each_tenure() {
    let model = || File { clears_only_once: true, ..File::default() };
    explore(model, &[(0, KEEPERS[0]), (1, WRITERS[0])], File::run);
}
