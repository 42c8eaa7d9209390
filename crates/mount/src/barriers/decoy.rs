//! Taking back the attributes in a lookup's reply that the kernel has not taken in yet.
//!
//! No notification reaches an inode that the kernel does not have, and a caller can be any time late
//! in bringing it in. But the kernel distrusts a new inode's attributes if it has evicted any other
//! since it asked. So it is given a made-up file, the *decoy*, which is evicted for that purpose.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use glockworks_fs::interface::InodeId;
use glockworks_fuse::abi::{DECOY_NODE, EntryOut, ROOT_NODE, Stat};
use glockworks_machine::Machine;
use glockworks_runtime::{Instant, now, random, sleep, timeout};

use super::guards::start_guard;
use super::own_calls::{OwnCalls, Purpose};

/// Planting takes a job and three requests. Meanwhile each lookup costs only one request more.
const REST: Duration = Duration::from_millis(100);
/// Another call may have the root locked for long.
const PATIENCE: Duration = Duration::from_millis(250);
const LOOK_AGAIN: Duration = Duration::from_millis(1);

#[derive(Clone)]
pub struct Decoy {
    machine: Rc<dyn Machine>,
    state: Rc<Cell<State>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Missing {
        until: Instant,
    },
    /// Our thread may be holding it, so it could not be evicted.
    Planting,
    Planted,
    /// Before Linux 6.18, nothing evicts an inode without waiting for its directory's lock.
    Useless,
}

impl Decoy {
    pub fn new(machine: Rc<dyn Machine>) -> Self {
        Self { machine, state: Rc::new(State::Missing { until: Instant::ORIGIN }.into()) }
    }

    /// The reply to the lookup that plants it. Only the eviction of a file with a link counts.
    pub fn entry() -> EntryOut {
        let stat = Stat { inode: DECOY_NODE, mode: libc::S_IFREG, links: 1, ..Stat::default() };
        EntryOut { node: DECOY_NODE, name_seconds: u32::MAX.into(), stat, ..EntryOut::default() }
    }

    /// Whether its eviction, for whatever reason, will count against every lookup that has come so far.
    pub fn is_ready(&self) -> bool {
        if self.state.get() == State::Planted && !self.is_in_the_kernel() {
            self.state.set(State::Missing { until: now() + REST });
        }
        self.state.get() == State::Planted
    }

    /// Our thread keeps the mount busy, so it must work while a program's call does that anyway.
    /// Await this in an open, whose caller has no directory locked.
    pub async fn plant_if_due(&self, own_calls: &OwnCalls) {
        if matches!(self.state.get(), State::Missing { until } if until <= now()) {
            Box::pin(self.plant(own_calls.clone())).await;
        }
    }

    /// Returns false if it has not gone yet, because a shortage of memory is dropping it just now.
    pub fn evict(&self) -> bool {
        self.state.get() != State::Planted
            || self.machine.prune(DECOY_NODE).is_err()
            || !self.is_in_the_kernel()
    }

    pub async fn see_evicted(self) {
        while !self.evict() {
            sleep(LOOK_AGAIN).await;
        }
    }

    fn is_in_the_kernel(&self) -> bool {
        self.machine.invalidate_attributes(DECOY_NODE).is_ok()
    }

    async fn plant(&self, own_calls: OwnCalls) {
        if self.machine.prune(DECOY_NODE).is_err() {
            return self.state.set(State::Useless);
        }
        self.state.set(State::Planting);
        // A program that knew the name could keep it in the kernel.
        let name = format!("{:016x}{:016x}", random(), random());
        let planted = self.machine.start(async move |worker| {
            let _own = own_calls.enter(worker, InodeId(DECOY_NODE), Purpose::Plant);
            let _the_next_lookup_finds_out = worker.look_up((ROOT_NODE, name.as_bytes())).await;
        });
        let state = Rc::clone(&self.state);
        let planted = start_guard(None, async move {
            planted.await;
            state.set(State::Planted);
        });
        let _it_goes_on = timeout(PATIENCE, planted).await;
    }
}
