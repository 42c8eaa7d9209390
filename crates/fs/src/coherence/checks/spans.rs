//! No page is in use on two nodes unless both only read it, and no call waits for ever. A span has two pages.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use glockworks_cluster::Mode::{Exclusive, Shared};
use glockworks_cluster::{Kind, LockId, Mode};

use self::Call::*;
use super::search::{FILE, Model, Node, Work, digest, explore};
use crate::coherence::glocks::Glocks;
use crate::coherence::spans::{PageLocks, Purpose};

#[derive(Clone, Copy, Debug)]
enum Call {
    /// A fill of these pages that is only tried for.
    Window(u64, u64),
    PatientWindow,
    /// A fill of the first, which claims the others.
    Fault(u64, u64, Mode),
    /// A fill of the first, which guesses the others, and whether it tries for all of them first.
    Run(u64, u64, bool),
    /// A fill of the last, which claims the others.
    Backwards(u64, u64),
    /// A read or a write, which caches nothing.
    Transfer(u64, u64, Mode),
    /// What `runs_to_lock` is there to prevent.
    TakeSpanTwice,
    Close,
    Evict(Kind, u64),
}

#[derive(Default)]
struct File {
    locks: [PageLocks; 3],
    /// By page and node.
    cached: RefCell<BTreeMap<(u64, usize), Mode>>,
    skips_splits: bool,
}

impl File {
    fn check(&self, node: &Node, pages: Range<u64>, mode: Mode) {
        for (&(page, other), its) in self.cached.borrow().range((pages.start, 0)..(pages.end, 0)) {
            assert!(
                other == node.index || its.is_compatible_with(mode),
                "two nodes have page {page}"
            );
        }
    }

    async fn surrender(&self, node: &Node, pages: Range<u64>, to: Mode) {
        let goes = |&(page, at): &(u64, usize), mode: &Mode| {
            at == node.index && pages.contains(&page) && *mode != to
        };
        if node.note(self.cached.borrow().iter().any(|(key, mode)| goes(key, mode))) {
            node.dawdle().await;
            self.cached.borrow_mut().retain(|key, mode| !goes(key, mode));
        }
    }

    async fn make(&self, node: &Node, call: Call) {
        let locks = &self.locks[node.index];
        let taker = |mode| locks.taker(node, FILE, (mode, Purpose::Fill));
        let (first, mode, held) = match call {
            Window(first, end) => {
                (first, Exclusive, taker(Exclusive).try_window(None, first..end, end - first).await)
            }
            PatientWindow => (0, Exclusive, taker(Exclusive).try_patiently(0..2, 2).await),
            Fault(first, end, mode) => (first, mode, taker(mode).claim(first..end).await),
            Run(first, end, goes_on) => {
                (first, Exclusive, taker(Exclusive).take_run(first..end, goes_on).await)
            }
            Backwards(first, end) => {
                let held = taker(Exclusive).claim_backwards(first..end).await;
                (end - held.as_ref().unwrap().count(), Exclusive, held)
            }
            Transfer(first, end, mode) => (first, mode, taker(mode).take(first..end).await),
            TakeSpanTwice => {
                let _earlier = taker(Exclusive).take(0..1).await;
                (1, Exclusive, taker(Exclusive).take(1..2).await)
            }
            Close => return locks.release(node, FILE),
            Evict(kind, page) => return node.give_back(LockId::new(kind, FILE.0, page)),
        };
        let held = held.unwrap();
        let pages = first..first + held.count();
        self.check(node, pages.clone(), mode);
        node.dawdle().await;
        self.check(node, pages.clone(), mode);
        match call {
            Transfer(_, end, _) => return assert_eq!(pages.end, end),
            Fault(..) | Run(..) | Backwards(..) => assert!(!pages.is_empty()),
            _ => {}
        }
        self.cached.borrow_mut().extend(pages.map(|page| ((page, node.index), mode)));
    }

    fn run(self: Rc<Self>, node: Node, calls: &'static [Call]) -> Work {
        Box::pin(async move {
            for (done, &call) in calls.iter().enumerate() {
                if done > 0 {
                    node.dawdle().await;
                }
                self.make(&node, call).await;
            }
        })
    }
}

impl Model for File {
    fn demote(self: Rc<Self>, node: Node, lock: LockId, to: Mode) -> Work {
        Box::pin(async move {
            let (locks, page) = (&self.locks[node.index], lock.index);
            if lock.kind == Kind::Page {
                locks.note_demote_of_page(page, to);
                self.surrender(&node, page..page + 1, to).await;
            } else if !(self.skips_splits && to == Shared) {
                let surrender = async |span| self.surrender(&node, span, Mode::Unlocked).await;
                locks.demote_span(&node, FILE, (page, to), surrender).await;
            }
        })
    }

    fn digest(&self) -> u64 {
        digest((self.locks.each_ref().map(PageLocks::contents), &*self.cached.borrow()))
    }
}

const PROGRAMS: [&[Call]; 12] = [
    &[Window(0, 2), Close],
    &[Window(1, 3)],
    &[PatientWindow],
    &[Window(1, 3), Transfer(0, 1, Exclusive)],
    &[Fault(0, 2, Exclusive)],
    &[Fault(1, 2, Exclusive), Evict(Kind::Span, 0)],
    &[Fault(1, 2, Shared)],
    &[Transfer(0, 2, Shared)],
    &[Transfer(1, 3, Exclusive)],
    &[Run(0, 2, false)],
    &[Run(1, 3, true)],
    &[Backwards(0, 2)],
];

#[test]
fn every_pair_of_programs_on_two_nodes() {
    let mut states = 0;
    for (index, &one) in PROGRAMS.iter().enumerate() {
        for &other in &PROGRAMS[index..] {
            states += explore(File::default, &[(0, one), (1, other)], File::run);
        }
    }
    println!("{states} states");
    assert!(states > 10_000);
}

#[test]
fn each_program_beside_a_split_on_either_node_or_a_third() {
    let mut states = 0;
    for (node, program) in (0..3).flat_map(|node| PROGRAMS.map(|it| (node, it))) {
        let programs = [(0, &[Window(0, 2)][..]), (1, &[Fault(1, 2, Exclusive)]), (node, program)];
        states += explore(File::default, &programs, File::run);
    }
    println!("{states} states");
    assert!(states > 10_000);
}

#[test]
#[should_panic(expected = "two nodes have page")]
fn a_span_must_be_split_before_it_is_shared() {
    let model = || File { skips_splits: true, ..File::default() };
    explore(model, &[(0, PROGRAMS[1]), (1, PROGRAMS[6])], File::run);
}

#[test]
#[should_panic(expected = "wait for ever")]
fn a_call_must_not_take_a_span_twice() {
    explore(File::default, &[(0, &[Window(0, 2), TakeSpanTwice][..])], File::run);
}
